//! Decides how far a search of one stripe goes.
//!
//! All groups are ranked. The entries of the best are then scanned in steps, each of which makes the
//! scanned groups √2 times as many, until the later half of the work has found almost nothing. A query
//! whose best rows are weak also scans the outliers, which their groups hide. One that no group
//! is near scans all entries. Every query tests the `wide` ones.

use itertools::Itertools;
use lakepin_segment::vector::{Listing, Sample, Standing};

use crate::meter::Stage;
use crate::scan::Scan;
use crate::tree::Tree;

/// At least so many groups are scanned, in units of the root of their number.
const LEAST_GROUPS: f32 = 8.0;
/// At least so many matching entries are scanned for each cell that must be listed.
const LEAST_ENTRIES_A_CELL: usize = 16;
/// Codes cannot rank cells that lie nearer to the query than this share of their way to their groups. Where
/// the tree fits, the best cells lie at least twice as far.
const BLURRED_OFFSET: f64 = 0.5;
/// So many groups show how far the table's rows lie.
const SAMPLED_GROUPS: usize = 128;
/// The usual offset of the best entries is that of so many.
const SAMPLED_OFFSETS: usize = 31;

impl Scan<'_> {
    /// The best cells of the stripe.
    pub fn list(mut self) -> Listing {
        self.best_groups();
        if !self.ranking.has_ended() && self.has_weak_hits() {
            // The hits may be rows that are odd in the same way, in any group.
            self.outliers();
        }
        self.finish()
    }

    /// Scans the best groups until the goal is met.
    fn best_groups(&mut self) {
        let (groups, stripes) = (self.ranking.scores.len() as f32, self.stripe.tree.stripes as f32);
        let least_entries = self.goal.asked_cells.saturating_mul(LEAST_ENTRIES_A_CELL);
        let least = (LEAST_GROUPS / (groups * stripes).sqrt())
            .max(least_entries as f32 / self.matching() as f32);
        // The first step is small, and only brings the limit down.
        let steps = [1.0 / 8.0].into_iter().chain((-2..).map(|it| 2f32.powf(it as f32 / 2.0)));
        let is_remote = self.is_remote();
        if is_remote {
            self.goal.lengthen();
        }
        for times in steps.take_while(|times| least.max(times * least) < 1.0) {
            self.groups_up_to(times * least);
            self.count();
            if times >= 1.0 && is_remote {
                break;
            } else if times >= 1.0 && self.goal.is_met(&self.sieve) {
                // The groups say too little of the cells that are nearest to a query that none of them holds.
                if self.is_odd() {
                    break;
                }
                return;
            }
            self.goal.end_step();
        }
        self.rest();
    }

    /// Whether best rows that have this `key` are weak.
    fn is_weak(&self, key: f32, has_groups: bool) -> bool {
        let (tree, metric) = (self.stripe.tree, self.search.request.metric);
        let key = self.ranking.origin + f64::from(key) * tree.space.unit;
        tree.habits.spread.is_weak(metric, key, has_groups)
    }

    /// Whether even the best group is hoped to hold only weak rows, as for a text among images. A cell that
    /// happens to point at such a query gains more than sets the groups apart, so it may be in any.
    fn is_remote(&self) -> bool {
        self.is_weak(self.ranking.probe.terms.key(self.ranking.least_hope), false)
    }

    /// Whether the query lies further from every group than an outlier does from its own. Its nearest
    /// group is mostly in another stripe.
    fn is_odd(&self) -> bool {
        let (Tree { groups, habits, .. }, ranking) = (self.stripe.tree, &self.ranking);
        let odd = habits.outlying_offset + self.goal.radius.powi(2);
        !ranking.probe.terms.is_dot
            && ranking.least_score > odd
            && groups.near(&ranking.probe, &ranking.regions, odd).0 > odd
    }

    fn has_weak_hits(&self) -> bool {
        self.unhoped_cut().is_none_or(|cut| self.is_weak(cut, self.search.is_distinct))
    }

    /// The key of the row that is likely to be the last hit.
    fn unhoped_cut(&self) -> Option<f32> {
        Some(self.goal.cut()? + self.sieve.cosine * self.goal.radius)
    }

    /// A query is ordinary if its nearest group would itself be a strong hit. Under dot, the groups'
    /// scores do not tell.
    fn standing(&self) -> Standing {
        let (tree, metric) = (self.stripe.tree, self.search.request.metric);
        let distance = f64::from(self.ranking.least_score.max(0.0)).sqrt() * tree.space.unit;
        if self.ranking.probe.terms.is_dot || tree.habits.spread.is_weak(metric, distance, false) {
            Standing::MaybeOdd
        } else {
            Standing::Ordinary
        }
    }

    /// How far the rows of some groups lie.
    fn samples(&self) -> impl Iterator<Item = Sample> {
        let (Tree { space, habits, .. }, ranking) = (self.stripe.tree, &self.ranking);
        let (terms, radius) =
            (ranking.probe.terms, (habits.usual_offset + self.goal.radius.powi(2)).sqrt());
        let scores = ranking.scores.iter().step_by(ranking.scores.len() / SAMPLED_GROUPS + 1);
        let keys = scores.map(move |score| terms.key(terms.hope(*score, radius, 0.0)));
        keys.map(|key| (ranking.origin + f64::from(key) * space.unit, 1))
    }

    /// The key within which the codes of the best entries say too little, as those of a tight scene do that
    /// the tree has never seen.
    fn blur_of_codes(&self) -> f64 {
        let (space, found) = (&self.stripe.tree.space, self.sieve.found.iter());
        let best = found.k_smallest_by(SAMPLED_OFFSETS, |a, b| a.key.total_cmp(&b.key));
        let factors = best.map(|entry| entry.factor).sorted_by(f32::total_cmp).collect_vec();
        let factor = factors.get(factors.len() / 2).copied().unwrap_or(0.0);
        BLURRED_OFFSET * f64::from(space.squared_offset(factor)).sqrt() * space.unit
    }

    fn finish(mut self) -> Listing {
        self.goal.prune(&mut self.sieve);
        let surrounding = self.surrounding();
        let (tree, matching, Self { ranking, sieve, .. }) =
            (self.stripe.tree, self.matching(), &self);
        let from_centre = f64::from(ranking.probe.squared_length).sqrt() * tree.space.unit;
        let listing = Listing {
            likely_cut: self
                .unhoped_cut()
                .map_or(f64::INFINITY, |cut| ranking.origin + f64::from(cut) * tree.space.unit),
            head_end: self.goal.head_end(),
            is_complete: sieve.found.len() == matching
                || ranking.has_ended() && sieve.limit == f32::MAX,
            cells: sieve.found.iter().map(|entry| (entry.key, entry.cell, entry.plain)).collect(),
            surrounding,
            standing: self.standing(),
            origin: ranking.origin,
            unit: tree.space.unit,
            spread: match ranking.probe.terms.is_dot {
                true => tree.habits.spread,
                false => tree.habits.spread.seen_from(from_centre),
            }
            .without_far_rows(self.search.request.metric, self.samples()),
            blur: match ranking.probe.terms.is_dot {
                true => f64::NEG_INFINITY,
                false => tree.habits.spread.blur(from_centre).max(self.blur_of_codes()),
            },
            effort: tree.habits.effort.times(matching as f64),
            scanned: sieve.scanned as u64,
        };
        self.meter.lap(Stage::Odds, &|| (0, 0));
        listing
    }
}
