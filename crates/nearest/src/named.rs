//! What a ranker has named, in one form for the segments and for each stripe of the directory. A search knows cells
//! only in this form, so each of its safeguards holds whoever has ranked them.
//!
//! A key hopes for a row that leans to the query, in proportion to the cell's radius. So wide cells lead a ranking, and
//! their gaps decide how far it is scanned. Those say nothing of *tight* cells, which rank far behind although their
//! rows may be nearer. So every cell also has a *floor*. It grants a tight cell all that is hoped of it, and a wide one
//! a part of that. No search ends while any cell's floor beats its last hit, whether that cell was named or not.

use lakepin_segment::vector::{CellId, Ends, KeyedCell, keep_best};

use crate::rule::{GROWTH, Rule};
use crate::{CellListing, ListedCell, order};

/// How far a cell's floor lies before its plain key, of which its key lies so much `hope` ahead. Its ranker may have
/// put it so much `error` too far away, and grants no cell more than this `lean`.
#[inline(always)]
pub fn floor_margin(hope: f32, error: f32, lean: f32) -> f32 {
    let lean = if hope < lean { hope } else { lean };
    (error * error + if lean > 0.0 { lean * lean } else { 0.0 }).sqrt()
}

/// A cell, and its floor.
pub(crate) struct NamedCell {
    pub keyed: KeyedCell,
    pub floor: f64,
}

impl NamedCell {
    /// Its `error` and `lean` are in this `unit`, so that their squares are floats.
    fn new(keyed @ (key, _, plain): KeyedCell, error: f32, lean: f32, unit: f64) -> Self {
        let margin = floor_margin(((f64::from(plain) - key) / unit) as f32, error, lean);
        Self { keyed, floor: f64::from(plain) - unit * f64::from(margin) }
    }
}

/// The cells that one ranker has named. All scores are keys, as segments measure them.
pub(crate) struct Named {
    /// Those with the least keys, in no order.
    pub best: Vec<NamedCell>,
    /// Others that have low floors.
    pub behind: Vec<NamedCell>,
    /// Those that surround the query, each after its kin key.
    pub surrounding: Vec<(f64, CellId)>,
    /// What the other cells that may match have at least, unless there are none.
    pub unnamed: Option<Unnamed>,
}

#[derive(Clone, Copy)]
pub(crate) struct Unnamed {
    pub key: f64,
    pub floor: f64,
}

impl Unnamed {
    /// All floors within the `reach` were named. Hardly a floor lies more than the ranker's usual `error` before its key.
    fn new(key: f64, reach: f64, error: f64) -> Self {
        Self { key, floor: reach.max(key - error) }
    }
}

impl Named {
    /// What all holders have `ranked` when they were asked for so many cells. It does not depend on who holds what.
    pub fn by_segments(
        mut ranked: Vec<KeyedCell>,
        mut surrounding: Vec<(f64, CellId)>,
        wanted: usize,
        rule: &Rule,
    ) -> Self {
        let ends = keep_best(&mut ranked, wanted);
        let behind = ranked.split_off(wanted.min(ranked.len()));
        let ranked = order::sorted(&ranked);
        let head = &ranked[..ranked.len().div_ceil(GROWTH)];
        let hopes: f64 = head.iter().map(|(key, _, plain)| f64::from(*plain) - key).sum();
        let lean = (f64::from(rule.sure_lean) * hopes / head.len() as f64).max(f64::MIN_POSITIVE);
        surrounding.retain(|(key, _)| ends.is_none_or(|it| *key <= it.key));
        let [best, behind] = [ranked, behind]
            .map(|cells| cells.into_iter().map(|it| NamedCell::new(it, 0.0, 1.0, lean)).collect());
        let unnamed =
            ends.map(|Ends { key, plain }| Unnamed::new(key, f64::from(plain) - lean, 0.0));
        Self { best, behind, surrounding, unnamed }
    }

    pub fn by_stripe(listing: &CellListing) -> Self {
        let CellListing { cells, behind, unit, .. } = listing;
        let named = |it: &ListedCell| {
            let keyed = (listing.scaled(it.key), it.cell, listing.scaled(it.plain) as f32);
            NamedCell::new(keyed, it.error, listing.lean, *unit)
        };
        let unnamed = (!listing.is_complete).then(|| {
            let last = cells.iter().map(|it| it.key).fold(f32::NEG_INFINITY, f32::max);
            let error = cells.iter().map(|it| it.error).sum::<f32>() / cells.len().max(1) as f32;
            Unnamed::new(
                listing.scaled(last),
                listing.scaled(listing.reach),
                unit * f64::from(error),
            )
        });
        let surrounding = listing.surrounding.iter().map(|it| (listing.scaled(it.0), it.1));
        let [best, behind] = [cells, behind].map(|cells| cells.iter().map(named).collect());
        Self { best, behind, surrounding: surrounding.collect(), unnamed }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use itertools::Itertools;

    use super::*;

    #[test]
    fn any_holders_name_the_same_cells_and_bound_the_floors_of_all_others() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let (cells, wanted, holders) = (rng.u32(..900), rng.usize(1..200), rng.u32(1..6));
            let keyed = |cell| {
                let plain = f32::from(rng.u8(..)) / 256.0;
                let key = plain - rng.choice([0.0, 0.01, 0.3, 2.0]).unwrap() * rng.f32();
                (f64::from(key), CellId { segment: rng.u32(..20), cell }, plain)
            };
            let all = (0..cells).map(keyed).collect_vec();
            let held = all.iter().copied().into_group_map_by(|it| it.1.segment % holders);
            let replies = held.into_values().flat_map(|mut own| {
                keep_best(&mut own, wanted);
                own
            });
            let [alone, dealt] = [all.clone(), replies.collect()]
                .map(|ranked| Named::by_segments(ranked, Vec::new(), wanted, &Rule::USUAL));
            let floors = |named: &Named| -> BTreeMap<_, _> {
                named.best.iter().chain(&named.behind).map(|it| (it.keyed.1, it.floor)).collect()
            };
            let named = floors(&alone);
            assert_eq!(named, floors(&dealt));
            let lean = |it: &NamedCell| f64::from(it.keyed.2) - it.floor;
            let lean = alone.best.iter().map(lean).fold(0.0, f64::max);
            for &keyed in all.iter().filter(|it| !named.contains_key(&it.1)) {
                let Unnamed { key, floor } = dealt.unnamed.unwrap();
                assert!(
                    key <= keyed.0
                        && floor <= NamedCell::new(keyed, 0.0, 1.0, lean.max(1e-9)).floor + 1e-6
                );
            }
        }
    }
}
