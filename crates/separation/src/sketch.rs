//! A vector's coordinates on the axes along which the vectors differ most.
//!
//! The axes are at right angles, so two sketches never lie further apart than their vectors. Lengths are
//! measured in the least separation, which makes the limit 1 and keeps any table within single precision.

use std::io;

use itertools::Itertools;
use lakepin_segment::vector::Metric;
use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vectorised;

use crate::{Slot, VectorSlots};

pub const AXES: usize = 64;
/// The axes are fitted to this many vectors, or to fewer that have so many values.
const SAMPLE: (usize, usize) = (2048, 1 << 21);
const ROUNDS: usize = 4;
/// Cutting coordinates off here moves no two apart, and no sum of their squares overflows.
const LONGEST: f64 = 1e12;
/// Rounding moves an exact score under cosine by less than this.
const COSINE_ROUNDING: f64 = 1e-12;

type Coordinates = [f32; AXES];

#[derive(Clone, Copy)]
pub struct Sketch {
    pub coordinates: Coordinates,
    /// The sketch of any vector that is too near lies within this squared distance, whatever the rounding.
    pub reach: f32,
    pub slot: Slot,
}

pub struct Sketcher {
    metric: Metric,
    /// The least separation, as a length.
    unit: f64,
    centre: Vec<f64>,
    /// For each dimension, its weight in each axis.
    axes: Vec<Coordinates>,
}

impl Sketcher {
    /// Finds the principal axes of a `shelf`'s vectors by subspace iteration. Any axes give the same
    /// outcome, and good ones give it sooner.
    pub fn fit(shelf: &VectorSlots, metric: Metric, least: f64) -> io::Result<Self> {
        let dimensions = shelf.dimensions();
        let squared =
            if metric == Metric::Cosine { 2.0 * (least + COSINE_ROUNDING) } else { least };
        let (centre, axes) = (vec![0.0; dimensions], Vec::new());
        let mut sketcher = Self { metric, unit: squared.sqrt(), centre, axes };

        let sample = shelf.sample(SAMPLE.0.min(SAMPLE.1 / dimensions));
        let sample: Vec<_> = sample.map(|slot| shelf.get(slot)).try_collect()?;
        // One wild vector would drag a mean away from all the others.
        let scales = sample.iter().map(|vector| sketcher.scale_of(vector)).collect_vec();
        for (dimension, centre) in sketcher.centre.iter_mut().enumerate() {
            let values =
                sample.iter().zip(&scales).map(|(it, scale)| f64::from(it[dimension]) * scale);
            *centre =
                *values.collect_vec().select_nth_unstable_by(sample.len() / 2, f64::total_cmp).1;
        }
        let direction = |offset: Vec<f32>| {
            let length = dot(&offset, &offset).sqrt().max(1e-30);
            offset.into_iter().map(|value| (f64::from(value) / length) as f32).collect_vec()
        };
        let sample = sample.iter().map(|vector| direction(sketcher.offset(vector))).collect_vec();

        let mut rng = fastrand::Rng::with_seed(0);
        let mut axes = (0..dimensions).map(|_| [(); AXES].map(|()| rng.f32() - 0.5)).collect_vec();
        for _ in 0..ROUNDS {
            // This part keeps the axes apart where the sample spans fewer.
            let mut moved = axes.iter().map(|weights| weights.map(|it| it * 0.01)).collect_vec();
            sample.iter().for_each(|it| add_outer(&mut moved, it, &project(&axes, it)));
            axes = at_right_angles(&moved);
        }
        Ok(Self { axes, ..sketcher })
    }

    pub fn sketch(&self, shelf: &VectorSlots, slot: Slot) -> io::Result<Sketch> {
        let offset = self.offset(&shelf.get(slot)?);
        // A vector that is too near has about the same length, and so at most as much rounding.
        let rounding =
            2.0 * (AXES as f64).sqrt() * (offset.len() + 8) as f64 * f64::from(f32::EPSILON);
        let reach = 1.001 + rounding * (dot(&offset, &offset).sqrt() + 1.0);
        Ok(Sketch {
            coordinates: project(&self.axes, &offset),
            reach: (reach * reach) as f32,
            slot,
        })
    }

    fn scale_of(&self, vector: &[f32]) -> f64 {
        if self.metric == Metric::Cosine { dot(vector, vector).sqrt().recip() } else { 1.0 }
    }

    fn offset(&self, vector: &[f32]) -> Vec<f32> {
        let (scale, per_unit) = (self.scale_of(vector), self.unit.recip());
        let offset =
            |(value, centre): (&f32, &f64)| (f64::from(*value) * scale - centre) * per_unit;
        vector
            .iter()
            .zip(&self.centre)
            .map(|it| offset(it).clamp(-LONGEST, LONGEST) as f32)
            .collect()
    }
}

vectorised! {
    fn project(axes: &[Coordinates], offset: &[f32]) -> Coordinates {
        let mut sums = [0.0; AXES];
        for (weights, &value) in axes.iter().zip(offset) {
            for axis in 0..AXES {
                sums[axis] = weights[axis].mul_add(value, sums[axis]);
            }
        }
        sums
    }
}

vectorised! {
    fn add_outer(axes: &mut [Coordinates], offset: &[f32], coordinates: &Coordinates) {
        for (weights, &value) in axes.iter_mut().zip(offset) {
            for axis in 0..AXES {
                weights[axis] = coordinates[axis].mul_add(value, weights[axis]);
            }
        }
    }
}

/// Gram and Schmidt's method. An axis that those before it span becomes zero.
fn at_right_angles(axes: &[Coordinates]) -> Vec<Coordinates> {
    let product = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
    let mut done: Vec<Vec<f64>> = Vec::new();
    for axis in 0..AXES {
        let mut own = axes.iter().map(|weights| f64::from(weights[axis])).collect_vec();
        let before = product(&own, &own).sqrt();
        // The second pass removes what the rounding of the first has left.
        for other in done.iter().chain(&done) {
            let share = product(&own, other);
            own.iter_mut().zip(other).for_each(|(own, other)| *own -= share * other);
        }
        let length = product(&own, &own).sqrt();
        let scale = if length > 1e-9 * before { length.recip() } else { 0.0 };
        done.push(own.into_iter().map(|value| value * scale).collect());
    }
    (0..axes.len()).map(|at| std::array::from_fn(|axis| done[axis][at] as f32)).collect()
}
