//! Tests the [wide entries](crate::wide) of a stripe for whether they surround a query.

use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{CellId, Move};

use crate::lanes::{append, with_lanes};
use crate::meter::WorkKind;
use crate::picks::{LOT, Picks, ScoredPicks};
use crate::scan::ShardScan;
use crate::stripe::Member;
use crate::tree::Tree;
use crate::wide::Wide;

impl ShardScan<'_> {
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
            let may_match = matches.test();
            let matching = member.shard.wide(tree).iter().filter(|it| may_match(it.entry));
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
            member.shard.layers(),
            #[inline(always)]
            |ScoredPicks { scores: own, count, .. }| append(&mut scores, own, count),
        ));
        self.sieve.scanned += some.len();
        self.meter.lap(WorkKind::Second, &|| (0, 2 * some.len()));
        scores
    }
}
