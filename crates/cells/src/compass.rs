//! The directions that marks are probed with, and the backgrounds that they are taken from.

use itertools::Itertools;
use lakepin_nearest::{Bearings, Direction, Seed, Tier};
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{Piece, residual};

use crate::axes::add;
use crate::marks::Marking;
use crate::matching::Matches;
use crate::space::direction;
use crate::stripe::Stripe;
use crate::tree::Tree;

/// A query that is no row takes its background from up to so many centroids.
const NEAR_CENTROIDS: usize = 8;
/// The centroids that are near a query are sought in so many of a stripe's groups, and in so many of the
/// entries that each has in a shard.
const NEAR_GROUPS: usize = 3;
const NEAR_ENTRIES: usize = 256;

/// Makes directions of rotated vectors.
#[derive(Clone, Copy)]
pub struct Compass<'a> {
    tree: &'a Tree,
    marking: &'a Marking,
}

impl Tree {
    /// A tree that was trained before format 5 has none, and its shards have no marks.
    pub fn compass(&self) -> Option<Compass<'_>> {
        Some(Compass { tree: self, marking: self.marking()? })
    }
}

impl Compass<'_> {
    /// The direction of a query's residual from a `background`.
    pub fn from_background(&self, rotated: &[f32], background: &[f32]) -> Direction {
        self.of_residual(residual(rotated, background))
    }

    /// The mean of the group that is nearest to a query, in any stripe.
    pub fn nearest_group(&self, rotated: &[f32]) -> Vec<f32> {
        self.tree.nearest_centre(rotated)
    }

    /// The direction of the residuals that have the greatest product with a query.
    pub fn of_product(&self, rotated: &[f32]) -> Direction {
        Direction::of(self.marking.whitening.colour(&direction(rotated), 1.0))
    }

    /// The true direction of the mark of a `piece`, given [its trace](lakepin_segment::vector::VectorPart::trace).
    pub fn of_trace(&self, piece: Piece, trace: &[f32]) -> Direction {
        match piece == Piece::Offset && trace.len() == self.tree.space.width() {
            true => self.from_background(trace, &self.nearest_group(trace)),
            false => self.of_residual(trace.to_vec()),
        }
    }

    fn seed(&self, direction: Direction) -> Seed {
        Seed { full_agreement: self.marking.aim(0, direction.values()).full_agreement(), direction }
    }

    fn of_residual(&self, mut residual: Vec<f32>) -> Direction {
        residual.resize(self.tree.space.width(), 0.0);
        Direction::of(self.marking.whitening.whiten(&residual, self.tree.space.unit))
    }
}

impl Stripe<'_> {
    /// Where to probe for a query, unless some entries have no marks. It may know its `background`.
    pub(crate) fn bearings(
        &self,
        rotated: &[f32],
        background: Option<&[f32]>,
        matches: &[Matches],
    ) -> Option<Bearings> {
        let compass = self.tree.compass().filter(|_| self.lists().count() == self.members.len())?;
        let squared = |values: &[f32]| dot(values, values);
        let from_group = residual(rotated, &compass.nearest_group(rotated));
        let from_cell = match background.filter(|it| it.len() == rotated.len()) {
            Some(background) => residual(rotated, background),
            None => {
                let mut mean = vec![0.0; rotated.len()];
                let near = (1..).zip(self.near_centroids(rotated, NEAR_CENTROIDS));
                let residuals = near.map(|(count, (_, mut centroid)): (u8, _)| {
                    add(&mut centroid, -1.0, &mean);
                    add(&mut mean, f32::from(count).recip(), &centroid);
                    residual(rotated, &mean)
                });
                let all = residuals.chain([from_group.clone()]);
                all.min_by(|a, b| squared(a).total_cmp(&squared(b)))?
            }
        };
        let largest = self.lists().max_by_key(|lists| lists.count(Tier::Bulk));
        let entries: u64 = self.members.iter().map(|it| u64::from(it.shard.entries())).sum();
        let residual_length = squared(&from_cell).sqrt();
        Some(Bearings {
            census: self.census(),
            reach: largest.map(|lists| self.reach(lists, Tier::Bulk)).unwrap_or_default(),
            matching_share: matches.iter().map(|it| it.count as f32).sum::<f32>()
                / entries.max(1) as f32,
            is_remote: residual_length > self.tree.space.unit,
            of_product: compass.seed(compass.of_product(&from_cell)),
            from_cell: compass.seed(compass.of_residual(from_cell)),
            from_group: compass.seed(compass.of_residual(from_group)),
            residual_length,
        })
    }

    /// About the `count` centroids of the stripe that are nearest to a query, whatever its filter, each after
    /// its distance. They are rotated, and as their codes give them.
    pub fn near_centroids(&self, rotated: &[f32], count: usize) -> Vec<(f64, Vec<f32>)> {
        let (Tree { space, groups, .. }, mut near) = (self.tree, Vec::new());
        let point = space.point(rotated.to_vec());
        for group in groups.nearest_of_stripe(&point, self.number, NEAR_GROUPS) {
            let anchor = groups.anchor(group, space);
            for shard in self.members.iter().map(|it| it.shard) {
                let entries = shard.entries_of_group(group);
                let some = entries.clone().step_by(entries.len() / NEAR_ENTRIES + 1).collect_vec();
                let distances = anchor.squared_distances(shard.layers(), &some, &point);
                near.extend(
                    distances.into_iter().zip(some).map(|(it, entry)| (it, group, shard, entry)),
                );
            }
        }
        let nearest = near.into_iter().k_smallest_by(count, |a, b| a.0.total_cmp(&b.0));
        let decoded = nearest.map(|(squared, group, shard, entry)| {
            let codes = shard.layers().map(|layer| layer.rows.get(entry));
            let centroid = space.rotated(groups.anchor(group, space).child(codes).point);
            (f64::from(squared.max(0.0)).sqrt() * space.unit, centroid)
        });
        decoded.collect()
    }
}
