//! The map from a residual to the axes that marks have signs for.
//!
//! Most residuals lie along the few axes in which frames drift, so they would agree by chance and crowd a
//! few lists. Whitening gives every direction the same variance. A random rotation follows, of which only
//! the first axes are kept. Dropping principal axes instead would drop just what is rare.

use fastrand::Rng;
use itertools::{Itertools, izip};
use lakepin_segment::vector::kernels::{
    FlatRows, add_bytes, byte_products, dot, hadamard_of_products, quantise,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::mark::MOST_AXES;
use crate::axes::add;
use crate::direction::direction;
use crate::space::Space;

/// Of longer vectors, only so many values count. They are rotated, so those are as good as any.
const MOST_INPUTS: usize = 1024;
/// This share of the mean variance is added to every axis, so that the codes' errors are not magnified.
const SHRINKAGE: f32 = 0.1;
/// The covariance is summed over so many residuals at a time.
const SUMMED_AT_ONCE: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
pub struct Whitening {
    whitens: Matrix,
    /// Its product with a query, times a whitened residual, estimates the query times that residual.
    colours: Matrix,
    /// The share of a residual's axes that are kept.
    pub kept: f32,
}

/// How many values of a vector of this `width` count.
pub fn inputs_of(width: usize) -> usize {
    width.min(MOST_INPUTS)
}

/// How many signs its marks have.
pub fn axes_of(width: usize) -> usize {
    width.next_power_of_two().clamp(64, MOST_AXES)
}

impl Whitening {
    /// That of some `residuals` of this `width`. A long one counts like any other.
    pub fn of(residuals: impl Iterator<Item = Vec<f32>>, width: usize, rng: &mut Rng) -> Self {
        let (inputs, axes) = (inputs_of(width), axes_of(width));
        let lower = cholesky(&covariance(residuals, inputs));
        let span = inputs.next_power_of_two();
        let kept = axes as f32 / span as f32 * inputs as f32 / width as f32;
        let rounds = [(); 2].map(|()| random_signs(rng, span));
        // The matrix that has these `columns`, followed by the rotation.
        let mixed = |mut columns: Vec<Vec<f32>>, scale: f32| {
            for column in &mut columns {
                column.resize(span, 0.0);
                rounds.iter().for_each(|signs| turn(column, signs));
            }
            Matrix::new((0..axes).map(|axis| columns.iter().map(|it| scale * it[axis]).collect()))
        };
        let inverse = invert(&lower);
        let columns = (0..inputs).map(|input| inverse.iter().map(|row| row[input]).collect());
        Self { whitens: mixed(columns.collect(), 1.0), colours: mixed(lower, kept.recip()), kept }
    }

    pub fn axes(&self) -> usize {
        self.whitens.steps.len()
    }

    /// The whitened `residual`, divided by `unit`.
    pub fn whiten(&self, residual: &[f32], unit: f64) -> Vec<f32> {
        self.whitens.times(residual, unit)
    }

    /// What whitens the way between two points of a `space`, without turning that back first.
    pub(super) fn of_points(&self, space: &Space) -> Matrix {
        let Matrix { bytes, steps } = &self.whitens;
        Matrix::new(bytes.chunks(bytes.len() / steps.len()).zip(steps).map(|(bytes, step)| {
            let mut row = vec![0.0; space.width()];
            add_bytes(&mut row, bytemuck::cast_slice(bytes), *step);
            space.turned(row)
        }))
    }

    pub fn colour(&self, query: &[f32], unit: f64) -> Vec<f32> {
        self.colours.times(query, unit)
    }

    pub fn fits(&self, width: usize) -> bool {
        let shape = (axes_of(width), axes_of(width) * inputs_of(width));
        [&self.whitens, &self.colours].iter().all(|it| (it.steps.len(), it.bytes.len()) == shape)
    }
}

/// Signs for [`turn`], scaled so that it keeps lengths.
pub fn random_signs(rng: &mut Rng, count: usize) -> Vec<f32> {
    let size = (count as f32).sqrt().recip();
    (0..count).map(|_| if rng.bool() { size } else { -size }).collect()
}

/// A random rotation: the `signs`, and then a Walsh-Hadamard transform.
pub fn turn(values: &mut [f32], signs: &[f32]) {
    hadamard_of_products(values, signs);
}

/// Rows at one byte a value, so that products are the same on every processor.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Matrix {
    bytes: bytes::Bytes,
    steps: Vec<f32>,
}

impl Matrix {
    fn new(rows: impl Iterator<Item = Vec<f32>>) -> Self {
        let (mut bytes, mut steps) = (Vec::<u8>::new(), Vec::new());
        for row in rows {
            let start = bytes.len();
            bytes.resize(start + row.len(), 0);
            steps.push(quantise(&row, bytemuck::cast_slice_mut(&mut bytes[start..])).step);
        }
        Self { bytes: bytes.into(), steps }
    }

    /// Its product with the start of `vector`, divided by `unit`.
    pub fn times(&self, vector: &[f32], unit: f64) -> Vec<f32> {
        let rows = FlatRows { bytes: &self.bytes, stride: self.bytes.len() / self.steps.len() };
        let (mut bytes, mut sums) = (vec![0; rows.stride], vec![0; self.steps.len()]);
        let step = f64::from(quantise(&vector[..rows.stride], &mut bytes).step) / unit;
        byte_products(&bytes, rows, &(0..sums.len() as u32).collect_vec(), &mut sums);
        // The squares of the result must neither overflow nor vanish.
        let step = step.clamp(1e-15, 1e10) as f32;
        izip!(sums, &self.steps).map(|(sum, own)| sum as f32 * own * step).collect()
    }
}

/// That of the directions of `residuals`, shrunk, and scaled to a mean variance of about 1.
fn covariance(residuals: impl Iterator<Item = Vec<f32>>, inputs: usize) -> Vec<Vec<f32>> {
    let (mut sums, mut count) = (vec![vec![0.0; inputs]; inputs], 0);
    for some in &residuals.map(|it| direction(&it[..inputs])).chunks(SUMMED_AT_ONCE) {
        let some = some.collect_vec();
        let column = |input: usize| {
            some.iter().map(|it| it[input]).pad_using(SUMMED_AT_ONCE, |_| 0.0).collect_vec()
        };
        let columns = (0..inputs).map(column).collect_vec();
        let matrix = Matrix::new(columns.iter().cloned());
        let rows = sums.par_iter_mut().zip(&columns);
        rows.for_each(|(sums, column)| add(sums, 1.0, &matrix.times(column, 1.0)));
        count += some.len();
    }
    // A small sample misses directions, so it is trusted less.
    let scale = inputs as f32 / (count + inputs) as f32;
    for (input, row) in sums.iter_mut().enumerate() {
        row.iter_mut().for_each(|sum| *sum *= scale);
        row[input] += SHRINKAGE + scale;
    }
    sums
}

/// The rows of the lower triangle whose product with its transpose is `matrix`.
fn cholesky(matrix: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let mut lower: Vec<Vec<f32>> = Vec::new();
    for (index, given) in matrix.iter().enumerate() {
        let mut row = vec![0.0; given.len()];
        for (at, earlier) in lower.iter().enumerate() {
            row[at] = (given[at] - dot(&row[..at], &earlier[..at]) as f32) / earlier[at];
        }
        row[index] = (given[index] - dot(&row, &row) as f32).max(SHRINKAGE).sqrt();
        lower.push(row);
    }
    lower
}

fn invert(lower: &[Vec<f32>]) -> Vec<Vec<f32>> {
    let mut inverse: Vec<Vec<f32>> = Vec::new();
    for (index, given) in lower.iter().enumerate() {
        let mut row = vec![0.0; given.len()];
        row[index] = given[index].recip();
        for (at, earlier) in inverse.iter().enumerate() {
            add(&mut row[..=at], -given[at] / given[index], earlier);
        }
        inverse.push(row);
    }
    inverse
}
