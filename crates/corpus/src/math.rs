//! Arithmetic on vectors. Several rows lie one after another in a slice.

pub use lakepin_segment::vector::kernels::dot;
use ndarray::{Array2, ArrayView2};

pub fn length(values: &[f32]) -> f32 {
    dot(values, values).sqrt() as f32
}

pub fn add(out: &mut [f32], weight: f32, other: &[f32]) {
    out.iter_mut().zip(other).for_each(|(value, other)| *value += weight * other);
}

pub fn scale(out: &mut [f32], factor: f32) {
    out.iter_mut().for_each(|value| *value *= factor);
}

pub fn multiply(out: &mut [f32], factors: &[f32]) {
    out.iter_mut().zip(factors).for_each(|(value, factor)| *value *= factor);
}

pub fn normalise(values: &mut [f32]) {
    scale(values, length(values).max(1e-20).recip());
}

pub fn unit(mut values: Vec<f32>) -> Vec<f32> {
    normalise(&mut values);
    values
}

pub fn times(factor: f32, mut values: Vec<f32>) -> Vec<f32> {
    scale(&mut values, factor);
    values
}

pub fn plus(mut values: Vec<f32>, weight: f32, other: &[f32]) -> Vec<f32> {
    add(&mut values, weight, other);
    values
}

pub fn mean(rows: &[f32], dimensions: usize) -> Vec<f32> {
    let weight = dimensions as f32 / rows.len() as f32;
    rows.chunks(dimensions).fold(vec![0.0; dimensions], |sum, row| plus(sum, weight, row))
}

/// The deviations of axes whose variance falls off, as that of image features does.
pub fn spectrum(dimensions: usize, knee: f32, power: f32) -> Vec<f32> {
    unit((0..dimensions).map(|axis| (axis as f32 + knee).powf(power)).collect())
}

/// For each row of `a`, its inner product with each row of `b`.
pub fn products(a: &[f32], b: &[f32], dimensions: usize) -> Array2<f32> {
    let [a, b] = [a, b].map(|rows| {
        ArrayView2::from_shape((rows.len() / dimensions, dimensions), rows).expect("rows are whole")
    });
    a.dot(&b.t())
}
