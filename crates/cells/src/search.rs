//! Lists the best cells of one stripe.
//!
//! All groups are ranked. The entries of the best are then scanned in steps, until the search's goal is met.
//! The `wide` entries of the other groups are scanned too, and for an odd query their outliers.

use itertools::Itertools;
use lakepin_nearest::{CellListing, ListedCell, floor_margin};

use crate::meter::WorkKind;
use crate::scan::ShardScan;
use crate::sieve::Sieve;

/// Codes cannot rank cells that lie nearer to the query than this share of their way to their groups. Where
/// the tree fits, the best cells lie at least twice as far.
const BLURRED_OFFSET: f64 = 0.5;
/// The usual offset of the best entries is that of so many.
const SAMPLED_OFFSETS: usize = 31;

impl ShardScan<'_> {
    /// The best cells of the stripe.
    pub fn list(mut self) -> CellListing {
        self.best_groups();
        if !self.ranking.has_ended() && self.may_be_odd() {
            self.outliers();
        }
        self.finish()
    }

    /// Whether the query may lie as far from its group as outliers do. Any other shares too little with an outlier
    /// of a far group to rank it well, and finds it by its marks.
    fn may_be_odd(&self) -> bool {
        let tree = self.stripe.tree;
        let reach = tree.habits.outlying_offset + self.goal.radius.powi(2);
        self.stripe.lists().count() < self.stripe.members.len()
            || self.ranking.probe.terms.is_dot
            || self.ranking.has_no_group_within(tree, reach)
    }

    /// Scans the best groups until the goal is met.
    fn best_groups(&mut self) {
        for share in self.goal.steps() {
            self.groups_up_to(share);
            self.count();
            if self.goal.is_met(share, self.sieve.scanned) {
                return;
            }
        }
        self.rest();
    }

    /// The key within which the codes of the best entries say too little, as those of a tight scene do that
    /// the tree has never seen.
    fn blur_of_codes(&self) -> f64 {
        let (space, found) = (&self.stripe.tree.space, self.sieve.found.iter());
        let best =
            found.k_smallest_by(SAMPLED_OFFSETS, |a, b| a.listed.key.total_cmp(&b.listed.key));
        let factors = best.map(|entry| entry.factor).sorted_by(f32::total_cmp).collect_vec();
        let factor = factors.get(factors.len() / 2).copied().unwrap_or(0.0);
        BLURRED_OFFSET * f64::from(space.squared_offset(factor)).sqrt() * space.unit
    }

    fn finish(mut self) -> CellListing {
        self.goal.prune(&mut self.sieve.found, &mut self.sieve.limit);
        self.move_cut();
        let surrounding = self.surrounding();
        let Sieve { reach, lean, least_limit, .. } = self.sieve;
        let floor = |it: &ListedCell| it.plain - floor_margin(it.plain - it.key, it.error, lean);
        let behind =
            self.sieve.reaching.iter().filter(|it| it.key > least_limit && floor(it) <= reach);
        let (tree, matching, Self { ranking, sieve, .. }) =
            (self.stripe.tree, self.matching(), &self);
        let from_centre = f64::from(ranking.probe.squared_length).sqrt() * tree.space.unit;
        let listing = CellListing {
            prospect: self.goal.prospect(sieve.cosine),
            is_complete: sieve.found.len() == matching
                || ranking.has_ended() && sieve.limit == f32::MAX,
            cells: sieve.found.iter().map(|entry| entry.listed).collect(),
            behind: behind.copied().collect(),
            surrounding,
            reach,
            lean,
            origin: ranking.origin,
            unit: tree.space.unit,
            blur: match ranking.probe.terms.is_dot {
                true => f64::NEG_INFINITY,
                false => tree.habits.spread.blur(from_centre).max(self.blur_of_codes()),
            },
            effort: tree.habits.effort.times(matching as f64),
            scanned: sieve.scanned as u64,
        };
        self.meter.lap(WorkKind::Odds, &|| (0, 0));
        listing
    }
}
