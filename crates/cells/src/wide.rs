//! A mounted shard's wide entries, which every search tests for whether they surround its query.
//!
//! An entry is filed by its centroid. If its cell is wider than its way to its group, as a cell of unrelated
//! rows is, the cell's rows lie in other groups than the entry. A query near one of them would never come by.
//! A mixed cell counts as wide too, since it ranks no better than its neighbours for one of its own rows.
//!
//! Groups get tighter as a table grows, until its ordinary cells are wider than their ways to them. But a search
//! then opens many more groups around its query. So an ordinary cell that fits its region does not count as wide.

use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{CellId, Move};

use crate::codes::{First, Second, end_of};
use crate::lanes::{append, with_lanes};
use crate::meter::Stage;
use crate::picks::{LOT, Picks, Scored};
use crate::scan::Scan;
use crate::shard::Shard;
use crate::stripe::Member;
use crate::tree::Tree;

/// The rows of an ordinary cell lie within so many times the length of the table's long residuals.
const ORDINARY_RADIUS: f32 = 1.5;

pub struct Wide {
    entry: u32,
    /// The shard's number for its group.
    group: u32,
    /// The greatest radius of its rows.
    radius: f32,
    /// Under dot, its centroid's distance from zero.
    length: f32,
    is_mixed: bool,
}

/// The wide entries of a `shard` of `tree`, in ascending order.
pub fn entries(tree: &Tree, shard: &Shard) -> Vec<Wide> {
    let (space, layers, mut wide) = (&tree.space, shard.layers(), Vec::new());
    let from_region = tree.habits.usual_offset + tree.groups.usual_offset(space);
    let ordinary = tree.marking().map_or(0.0, |it| ORDINARY_RADIUS * space.length(it.long));
    for (group, (&start, &end)) in (0..).zip(shard.starts.iter().tuple_windows()) {
        let mut anchor = None;
        for entry in start..end {
            let codes = layers.map(|layer| layer.rows.get(entry));
            let (first, second): (First, Second) = (end_of(codes[0]), end_of(codes[1]));
            let [typical, radius] = second.radii(first.radius(), space.axis().is_some());
            let squared_offset = space.squared_offset(first.factor());
            let width = typical.powi(2).max(radius.powi(2) / 2.0);
            let is_found = width <= squared_offset.min(tree.habits.usual_offset)
                || radius <= ordinary && width <= from_region;
            if is_found && !second.is_mixed() {
                continue;
            }
            let length = space.axis().map_or(0.0, |_| {
                let of_group = || tree.groups.anchor(shard.groups().start + group, space);
                let centroid = anchor.get_or_insert_with(of_group).child(codes);
                centroid.length_from(-dot(&space.centre, &space.centre).sqrt() / space.unit)
            });
            wide.push(Wide { entry, group, radius, length, is_mixed: second.is_mixed() });
        }
    }
    wide.shrink_to_fit();
    wide
}

impl Scan<'_> {
    /// The matching wide entries whose kin keys are within the limit, each after that key.
    pub fn surrounding(&mut self) -> Vec<(f32, CellId)> {
        let (mut found, tree) = (Vec::new(), self.stripe.tree);
        let origin = (self.ranking.origin / tree.space.unit) as f32;
        let moved = self.moved();
        let key_of = |wide: &Wide, score: f32| {
            let moved = moved.and(if wide.is_mixed { f32::INFINITY } else { 0.0 });
            match tree.space.axis() {
                Some(_) => {
                    moved.kin_key_of_direction(-origin - score, wide.length, wide.radius) - origin
                }
                None => moved.kin_key(score, wide.radius),
            }
        };
        for (member, matches) in self.members() {
            let matching = member.shard.wide(tree).iter().filter(|it| matches.contains(it.entry));
            for some in &matching.chunks(LOT) {
                let some = some.collect_vec();
                for (wide, score) in some.iter().zip(self.scores(member, &some)) {
                    let key = key_of(wide, score);
                    if key <= self.sieve.limit {
                        let (segment, cell) = member.shard.cell_of(wide.entry);
                        let segment = member.indexes[segment as usize];
                        found.extend(segment.map(|segment| (key, CellId { segment, cell })));
                    }
                }
            }
        }
        found
    }

    /// How far the query may have been moved from its kin.
    fn moved(&self) -> Move {
        let (Tree { space, habits, .. }, ranking) = (self.stripe.tree, &self.ranking);
        let from_centre = match space.axis() {
            Some(_) => (dot(&space.centre, &space.centre) - ranking.origin.powi(2)).max(0.0).sqrt(),
            None => f64::from(ranking.probe.squared_length).sqrt() * space.unit,
        };
        Move::of(&self.search.request, from_centre, habits.spread.from_centre(), space.unit)
    }

    /// What both layers say of the centroids of `some` entries of a `member`.
    fn scores(&mut self, member: &Member, some: &[&Wide]) -> Vec<f32> {
        let (probe, first) = (&self.ranking.probe, self.stripe.first_group(member));
        let (mut picks, mut scores) = (Picks::with_room_for_a_lot(), Vec::with_capacity(2 * LOT));
        for wide in some {
            picks.push(wide.entry, self.ranking.scores[(first + wide.group) as usize]);
        }
        with_lanes!(probe, |lanes| picks.score_both(
            lanes,
            probe.terms,
            (member.shard.layers(), 0),
            #[inline(always)]
            |Scored { scores: own, count, .. }, _| append(&mut scores, own, count),
        ));
        self.sieve.scanned += some.len();
        self.meter.lap(Stage::Second, &|| (0, 2 * some.len()));
        scores
    }
}
