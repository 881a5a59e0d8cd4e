//! The directions that marks are probed with, and the backgrounds that they are taken from.

use itertools::Itertools;
use lakepin_nearest::{Bearings, Direction, Seed, Tier};
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::residual;

use crate::axes::{add, minus};
use crate::census::reach;
use crate::centres::Centres;
use crate::codes::Anchor;
use crate::direction::direction;
use crate::matching::Matches;
use crate::stripe::Stripe;
use crate::tree::Tree;

/// A query that is no row takes its background from up to so many centroids.
const NEAR_CENTROIDS: usize = 8;
/// The centroids that are near a query are sought in so many of a stripe's groups, and in so many of the
/// entries that each has in a shard.
const NEAR_GROUPS: usize = 3;
const NEAR_ENTRIES: usize = 256;
/// A query within this share of the rows' distance from the table's centre is much like all others there.
const CENTRAL: f64 = 0.5;
/// The nearest of many unrelated cells and groups leave more than these shares of a query's residual from the centre.
const SCENELESS: (f64, f64) = (0.75, 0.9);

impl Stripe<'_> {
    /// Where to probe for a `rotated` query, unless some entries have no marks. It may know its `background`.
    pub fn bearings(
        &self,
        rotated: &[f32],
        background: Option<&[f32]>,
        matches: &[Matches],
    ) -> Option<Bearings> {
        let marking = self.tree.marking().filter(|_| self.lists().count() == self.members.len())?;
        let (Tree { space, groups, .. }, whitening) = (self.tree, &marking.whitening);
        let point = space.point(rotated.to_vec());
        let near = groups.nearest_of_stripe(&point, self.number, NEAR_GROUPS);
        let near = near.into_iter().map(|group| (group, groups.anchor(group, space))).collect_vec();
        let group = near.first().map_or_else(|| vec![0.0; point.len()], |it| it.1.point.clone());
        let length = |values: &Vec<f32>| dot(values, values).sqrt();
        let from_centre = residual(rotated, &space.centre);
        let centre_length = length(&from_centre);
        let from_group = residual(rotated, &space.rotated(group.clone()));
        let from_group = std::cmp::min_by(from_group, from_centre.clone(), |a, b| {
            length(a).total_cmp(&length(b))
        });
        let from_cell = match background.filter(|it| it.len() == rotated.len()) {
            Some(background) => residual(rotated, background),
            None => residual(rotated, &space.rotated(self.background(&point, &near, group))),
        };

        let seed = |values| {
            let direction = Direction::of(values);
            Seed { full_agreement: marking.full_agreement(direction.values()), direction }
        };
        let centres = Centres::of_region(self.tree, groups.regions.nearest(&point));
        let centres =
            centres.around(&point, 0.0).into_iter().map(|it| space.rotated(it)).collect_vec();
        let scene =
            |centre: &Vec<f32>| seed(whitening.whiten(&residual(rotated, centre), space.unit));
        let nearest_centre = centres.last().filter(|_| space.axis().is_none());
        let largest = self.lists().max_by_key(|lists| lists.count(Tier::Bulk));
        let entries: u64 = self.members.iter().map(|it| u64::from(it.shard.entries())).sum();
        let [residual_length, group_length] = [&from_cell, &from_group].map(length);
        // Under dot, a short query has the same hits as one of the rows' length.
        let row_length = length(&space.centre).hypot(space.unit);
        let scale =
            space.axis().map_or(1.0, |_| (dot(rotated, rotated).sqrt() / row_length).min(1.0));
        let is_remote =
            residual_length > centre_length.min(scale * space.unit) || length(&point) < CENTRAL;
        let whitened = whitening.whiten(&from_group, space.unit);
        Some(Bearings {
            census: self.census(),
            floors: marking.floors,
            reach: largest
                .map(|it| reach(it, Tier::Bulk, self.most_marks(Tier::Bulk)))
                .unwrap_or_default(),
            matching_share: matches.iter().map(|it| it.count() as f32).sum::<f32>()
                / entries.max(1) as f32,
            is_remote,
            lacks_scene: is_remote
                || residual_length > SCENELESS.0 * centre_length
                    && group_length > SCENELESS.1 * centre_length,
            whitened_length: length(&whitened) as f32,
            of_product: is_remote.then(|| seed(whitening.colour(&direction(&from_group), 1.0))),
            from_cell: seed(whitening.whiten(&from_cell, space.unit)),
            from_group: seed(whitened),
            residual_length,
            group_length,
            from_centres: centres.iter().map(scene).collect(),
            nearest_centre: nearest_centre.map(|it| length(&minus(rotated, it))),
            centre_distance: length(&point) * space.unit,
        })
    }

    /// What leaves the shortest residual of a query's `point`: its `group`, or the mean of its few nearest centroids.
    fn background(&self, point: &[f32], near: &[(u32, Anchor)], group: Vec<f32>) -> Vec<f32> {
        let zero = self.tree.space.point(vec![0.0; point.len()]);
        let from_zero = |point: &[f32]| point.iter().zip(&zero).map(|(a, b)| a - b).collect_vec();
        let squared_residual = |background: &[f32]| {
            let residual = residual(&from_zero(point), &from_zero(background));
            dot(&residual, &residual)
        };
        let (mut best, mut mean) = ((squared_residual(&group), group), vec![0.0; point.len()]);
        for (count, mut centroid) in (1u8..).zip(self.near_centroids(point, near)) {
            add(&mut centroid, -1.0, &mean);
            add(&mut mean, f32::from(count).recip(), &centroid);
            let squared = squared_residual(&mean);
            if squared < best.0 {
                best = (squared, mean.clone());
            }
        }
        best.1
    }

    /// The centroids of some `near` groups that are nearest to a `point`, whatever the filter, as their codes give them.
    fn near_centroids(&self, point: &[f32], near: &[(u32, Anchor)]) -> Vec<Vec<f32>> {
        let mut all = Vec::new();
        for ((group, anchor), member) in near.iter().cartesian_product(&self.members) {
            let (entries, shard) = (member.shard.entries_of_group(*group), member.shard);
            if !entries.is_empty() {
                let some = entries.clone().step_by(entries.len() / NEAR_ENTRIES + 1).collect_vec();
                let distances = anchor.squared_distances(shard.layers(), &some, point);
                all.extend(
                    distances.into_iter().zip(some).map(|(it, entry)| (it, anchor, shard, entry)),
                );
            }
        }
        let nearest = all.into_iter().k_smallest_by(NEAR_CENTROIDS, |a, b| a.0.total_cmp(&b.0));
        let decoded = nearest.map(|(_, anchor, shard, entry)| {
            anchor.child(shard.layers().map(|layer| layer.rows.get(entry))).point
        });
        decoded.collect()
    }
}
