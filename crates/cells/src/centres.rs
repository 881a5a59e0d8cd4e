//! The centres of what lies around a point, from the whole table's down to that of a few groups.
//!
//! Scenes may be of kinds, and those of further kinds. What sets a row apart from the scenes that it competes with is
//! then its way from their centre, which is lost in its longer way from the table's. Nothing tells which scale a
//! query will need, so each centre counts that is much nearer than the last that did.

use std::iter::successors;

use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;

use crate::axes::{add, minus};
use crate::tree::Tree;

/// Each centre is the mean of so many times fewer regions or groups than the one before.
const FEWER: usize = 4;
/// It counts if it leaves at most this share of a point's squared distance.
const NEARER: f32 = 0.7;

/// What the points of one region share.
pub struct Centres {
    /// The table's centre, and then the means of ever fewer of the nearest regions.
    of_regions: Vec<Vec<f32>>,
    groups: Vec<Vec<f32>>,
}

impl Centres {
    pub fn of_region(tree: &Tree, region: usize) -> Self {
        let (space, regions) = (&tree.space, &tree.groups.regions);
        let distances = regions.distances(&regions.get(region)).1;
        let mut of_regions = vec![vec![0.0; space.width()]];
        of_regions.extend(means(&distances, [regions.len() / 2, 1], |it| regions.get(it)));
        let groups = (0..tree.stripes as usize).flat_map(|it| tree.groups.of_region(it, region));
        Self { of_regions, groups: groups.map(|it| tree.groups.anchor(it, space).point).collect() }
    }

    /// Those that count for the points that lie a squared `spread` from this `point`, the table's first.
    pub fn around(&self, point: &[f32], spread: f32) -> Vec<Vec<f32>> {
        let distances = self.groups.iter().map(|it| squared_distance(it, point)).collect_vec();
        let of_groups = means(&distances, [distances.len() / FEWER, 2], |it| &self.groups[it]);
        let mut last = None;
        let counts = |centre: &&Vec<f32>| {
            let distance = squared_distance(centre, point) + spread;
            let counts = last.is_none_or(|last| distance < NEARER * last);
            last = if counts { Some(distance) } else { last };
            counts
        };
        self.of_regions.iter().chain(&of_groups).filter(counts).cloned().collect()
    }
}

/// The means of the `most` nearest of some points at these `distances`, and of ever fewer down to the `fewest`.
fn means<P: AsRef<[f32]>>(
    distances: &[f32],
    [most, fewest]: [usize; 2],
    point: impl Fn(usize) -> P,
) -> Vec<Vec<f32>> {
    let fewer = |count: &usize| (*count > fewest).then(|| (count / FEWER).max(fewest));
    let counts = successors(Some(most).filter(|it| *it >= fewest), fewer).collect_vec();
    let by_distance = |a: &usize, b: &usize| distances[*a].total_cmp(&distances[*b]).then(a.cmp(b));
    let (mut sum, mut means) = (Vec::new(), Vec::new());
    for (count, index) in (1..).zip((0..distances.len()).k_smallest_relaxed_by(most, by_distance)) {
        let point = point(index);
        sum.resize(point.as_ref().len(), 0.0);
        add(&mut sum, 1.0, point.as_ref());
        if counts.contains(&count) {
            means.insert(0, sum.iter().map(|it| it / count as f32).collect());
        }
    }
    means
}

fn squared_distance(one: &[f32], other: &[f32]) -> f32 {
    let way = minus(one, other);
    dot(&way, &way) as f32
}
