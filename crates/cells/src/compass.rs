//! The directions that marks are probed with, and the backgrounds that they are taken from.

use std::f32::consts::FRAC_2_PI;

use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{Piece, residual};
use serde::{Deserialize, Serialize};

use crate::axes::add;
use crate::marks::{Marking, Signs};
use crate::space::direction;
use crate::stripe::Stripe;
use crate::tree::Tree;

/// The centroids that are near a query are sought in so many of a stripe's groups, and in so many of the
/// entries that each has in a shard.
const NEAR_GROUPS: usize = 3;
const NEAR_ENTRIES: usize = 256;

/// The direction of a whitened residual, at length 1. It is the same in all stripes of a tree.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Direction(pub(crate) Vec<f32>);

impl Direction {
    /// The direction of the sum of `some`.
    pub fn mean<'a>(some: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Vec::new();
        for one in some {
            sum.resize(one.0.len(), 0.0);
            add(&mut sum, 1.0, &one.0);
        }
        Self(direction(&sum))
    }

    /// Its cosine with an `other`.
    pub fn cosine(&self, other: &Self) -> f32 {
        dot(&self.0, &other.0) as f32
    }

    /// An estimate of its cosine with the residual that has these `signs`, which is right on average.
    pub fn cosine_with(&self, signs: &Signs) -> f32 {
        dot(&self.0, &signs.direction()) as f32 / FRAC_2_PI.sqrt()
    }
}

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
        Direction(direction(&self.marking.whitening.colour(&direction(rotated), 1.0)))
    }

    /// The true direction of the mark of a `piece`, given [its trace](lakepin_segment::vector::VectorPart::trace).
    pub fn of_trace(&self, piece: Piece, trace: &[f32]) -> Direction {
        match piece == Piece::Offset && trace.len() == self.tree.space.width() {
            true => self.from_background(trace, &self.nearest_group(trace)),
            false => self.of_residual(trace.to_vec()),
        }
    }

    /// The agreement of a mark whose residual has just this `direction`. Any other's is about that times
    /// its cosine. It is low where residuals span few axes, since chance then goes further.
    pub fn full_agreement(&self, direction: &Direction) -> f32 {
        self.marking.aim(0, &direction.0).full_agreement()
    }

    fn of_residual(&self, mut residual: Vec<f32>) -> Direction {
        residual.resize(self.tree.space.width(), 0.0);
        Direction(direction(&self.marking.whitening.whiten(&residual, self.tree.space.unit)))
    }
}

impl Stripe<'_> {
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
