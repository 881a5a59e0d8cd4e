//! The principal axes of long vectors.
//!
//! Most of what sets embeddings apart lies along a few hundred axes. The space is turned so that its first
//! coordinates, the *head*, span those, and a first layer then needs a bit for the head's alone. Within
//! the head the axes are mixed at random, so that each bit is worth as much as any other.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vectorised;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::direction::direction;

/// A head has the first of these lengths that holds this share of the variance, and is at most half of all.
const HEADS: [usize; 2] = [256, 512];
const LEAST_VARIANCE_SHARE: f64 = 0.7;
/// So many points are enough to find it in. One in so many of them only judges the result.
const WANTED_POINTS: usize = 16_384;
const JUDGING_ONE_IN: usize = 8;
const ROUNDS: usize = 4;

/// A rotation, as one reflection for each axis of the head (Householder, 1958).
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Axes {
    /// The direction of each. It leaves the coordinates of the ones before it alone, and lacks those.
    mirrors: Vec<Vec<f32>>,
}

impl Axes {
    /// Whether points of this `width` can have a head.
    pub fn may_suit(width: usize) -> bool {
        2 * HEADS[0] <= width
    }

    /// Those of some `points`, unless no head holds enough of them. A wild point counts like any other.
    pub fn of(points: impl Iterator<Item = Vec<f32>>) -> Option<Self> {
        let points = points.take(WANTED_POINTS).map(|point| direction(&point)).collect_vec();
        let (judges, rest) = points.split_at(points.len() / JUDGING_ONE_IN);
        let (width, rng) = (judges.first()?.len(), &mut Rng::with_seed(0));
        HEADS.into_iter().filter(|head| 2 * head <= width.min(rest.len())).find_map(|head| {
            let mut axes = (0..head).map(|_| random(rng, width)).collect_vec();
            for _ in 0..ROUNDS {
                let moved = |axis: &Vec<f32>| {
                    let mut moved = blend(rest, rest.iter().map(|it| dot(it, axis) as f32));
                    // This keeps the axes apart where the points span fewer.
                    add(&mut moved, 0.01 * rest.len() as f32 / width as f32, axis);
                    moved
                };
                axes = at_right_angles(axes.par_iter().map(moved).collect());
            }
            let held =
                judges.iter().cartesian_product(&axes).map(|(it, axis)| dot(it, axis).powi(2));
            (held.sum::<f64>() >= LEAST_VARIANCE_SHARE * judges.len() as f64).then(|| {
                Self::spanning((0..head).map(|_| blend(&axes, random(rng, head).into_iter())))
            })
        })
    }

    /// The rotation whose head spans some `vectors`.
    fn spanning(vectors: impl Iterator<Item = Vec<f32>>) -> Self {
        let mut axes = Self { mirrors: Vec::new() };
        for mut vector in vectors {
            axes.turn(&mut vector);
            let rest = &mut vector[axes.head()..];
            rest[0] += (dot(rest, rest).sqrt() as f32).copysign(rest[0]);
            axes.mirrors.push(direction(rest));
        }
        axes
    }

    /// The length of the head.
    pub fn head(&self) -> usize {
        self.mirrors.len()
    }

    pub fn turn(&self, vector: &mut [f32]) {
        self.mirrors.iter().for_each(|mirror| reflect(vector, mirror));
    }

    pub fn turn_back(&self, vector: &mut [f32]) {
        self.mirrors.iter().rev().for_each(|mirror| reflect(vector, mirror));
    }

    pub fn fit(&self, width: usize) -> bool {
        HEADS.contains(&self.head())
            && self.mirrors.iter().enumerate().all(|(done, mirror)| done + mirror.len() == width)
    }
}

vectorised! {
    /// Each reflection waits for the one before, so its sum is kept short. It has the same lanes on every processor.
    fn reflect(vector: &mut [f32], mirror: &[f32]) {
        let done = vector.len() - mirror.len();
        let (own_rest, own) = vector[done..].as_rchunks_mut::<32>();
        let ((rest, mirror), mut sums) = (mirror.as_rchunks::<32>(), [0.0; 32]);
        for (own, mirror) in own.iter().zip(mirror) {
            for lane in 0..32 {
                sums[lane] += own[lane] * mirror[lane];
            }
        }
        // Seeing the lanes added up, the compiler would stop keeping them in registers.
        let sums = std::hint::black_box(sums);
        let four = |lane: usize| (sums[lane] + sums[lane + 8]) + (sums[lane + 16] + sums[lane + 24]);
        let of_rest: f32 = own_rest.iter().zip(rest).map(|(a, b)| a * b).sum();
        let weight = -2.0 * ((0..8).map(four).sum::<f32>() + of_rest);
        for (own, mirror) in [(own_rest, rest), (own.as_flattened_mut(), mirror.as_flattened())] {
            own.iter_mut().zip(mirror).for_each(|(own, mirror)| *own += weight * mirror);
        }
    }
}

fn random(rng: &mut Rng, width: usize) -> Vec<f32> {
    (0..width).map(|_| rng.f32() - 0.5).collect()
}

/// The sum of some `vectors`, each times its weight.
fn blend(vectors: &[Vec<f32>], weights: impl Iterator<Item = f32>) -> Vec<f32> {
    let mut sum = vec![0.0; vectors[0].len()];
    vectors.iter().zip(weights).for_each(|(vector, weight)| add(&mut sum, weight, vector));
    sum
}

/// Directions that span what the `vectors` do. The second pass removes what roundings left of the first.
fn at_right_angles(mut vectors: Vec<Vec<f32>>) -> Vec<Vec<f32>> {
    for index in 0..vectors.len() {
        let (done, rest) = vectors.split_at_mut(index);
        for earlier in done.iter().chain(&*done) {
            let along = dot(earlier, &rest[0]) as f32;
            add(&mut rest[0], -along, earlier);
        }
        rest[0] = direction(&rest[0]);
    }
    vectors
}

vectorised! {
    pub fn add(sum: &mut [f32], weight: f32, vector: &[f32]) {
        sum.iter_mut().zip(vector).for_each(|(sum, value)| *sum += weight * value);
    }
}

pub fn minus(one: &[f32], other: &[f32]) -> Vec<f32> {
    one.iter().zip(other).map(|(one, other)| one - other).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const WIDTH: usize = 576;

    /// Every `step`th axis has a deviation of 1, and the others of `rest`.
    fn points(step: usize, rest: f32) -> Vec<Vec<f32>> {
        let rng = &mut Rng::with_seed(1);
        let value =
            |(axis, value): (usize, f32)| if axis % step == 0 { value } else { rest * value };
        (0..2_000)
            .map(|_| random(rng, WIDTH).into_iter().enumerate().map(value).collect())
            .collect()
    }

    #[test]
    fn the_head_gets_the_variance_evenly_and_products_stay() {
        for (step, rest) in [(3, 0.1), (100, 0.0)] {
            let points = points(step, rest);
            let (axes, mut turned) = (Axes::of(points.iter().cloned()).unwrap(), points.clone());
            turned.iter_mut().for_each(|point| axes.turn(point));
            assert!(axes.fit(WIDTH) && !axes.fit(WIDTH + 64));
            for (a, b) in (0..50).tuple_combinations() {
                assert!((dot(&points[a], &points[b]) - dot(&turned[a], &turned[b])).abs() < 1e-4);
            }
            let of_axis = |axis: usize| turned.iter().map(|it| it[axis] * it[axis]).sum::<f32>();
            let variances = (0..WIDTH).map(of_axis).collect_vec();
            let (head, all) = (&variances[..axes.head()], variances.iter().sum::<f32>());
            assert!(
                head.iter().sum::<f32>() > 0.95 * all && head.iter().all(|it| *it < 0.02 * all)
            );
        }
    }

    #[test]
    fn points_that_spread_evenly_or_not_at_all_have_no_head() {
        for points in
            [points(1, 1.0), vec![vec![0.0; WIDTH]; 2_000], points(3, 0.1)[..300].to_vec()]
        {
            assert!(Axes::of(points.into_iter()).is_none());
        }
    }
}
