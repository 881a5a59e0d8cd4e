//! The one random rotation that all segments share.
//!
//! After it, every vector's values look like draws from one bell curve, which is what the codes are
//! made for. It is rounds of sign flips and Walsh-Hadamard transforms, so it costs `n log n`.

use std::sync::OnceLock;

use xxhash_rust::xxh3::xxh3_64;

use super::hadamard::{hadamard, hadamard_of_products, multiply};
use super::simd::{WIDTH_STEP, vectorised};

/// Rotated vectors are also multiplied by this, so that no sum or difference of them overflows.
pub(super) const SHRINK: f64 = 1.0 / 1024.0;

const ROUNDS: usize = 4;

/// The length of a rotated vector.
pub(super) fn width_for(dimensions: usize) -> usize {
    dimensions.next_multiple_of(WIDTH_STEP)
}

pub(super) struct Rotation {
    /// The length of the transform: the largest power of two that fits.
    span: usize,
    /// For each round, each value's sign, times what keeps the transform from changing lengths.
    factors: &'static [f32],
}

impl Rotation {
    pub fn new(dimensions: usize) -> Self {
        static FACTORS: [OnceLock<Vec<f32>>; usize::BITS as usize] = [const { OnceLock::new() }; _];
        let power = width_for(dimensions).ilog2();
        let span = 1 << power;
        Self { span, factors: FACTORS[power as usize].get_or_init(|| Self::factors(span)) }
    }

    fn factors(span: usize) -> Vec<f32> {
        let size = 1.0 / (span as f32).sqrt();
        let mut factors = vec![size; ROUNDS * span];
        for (word, factors) in (0u64..).zip(factors.chunks_mut(64)) {
            let signs = xxh3_64(&word.to_le_bytes());
            for (bit, factor) in factors.iter_mut().enumerate() {
                *factor = f32::from_bits(factor.to_bits() | ((signs >> bit) as u32) << 31);
            }
        }
        factors
    }

    /// Writes `vector`, multiplied by `scale` and [`SHRINK`] and then rotated, to `rotated`.
    pub fn apply(&self, vector: &[f32], scale: f64, rotated: &mut [f32]) {
        scale_into(vector, scale * SHRINK, rotated);
        rotated[vector.len()..].fill(0.0);
        self.turn(rotated);
    }

    /// Rotates some `values` of the full width where they are.
    pub fn turn(&self, values: &mut [f32]) {
        for (round, factors) in self.factors.chunks(self.span).enumerate() {
            hadamard_of_products(self.part_for(round, values), factors);
            self.mix_halves(values);
        }
    }

    /// The vector of `dimensions` values that `rotated` came from.
    pub fn invert(&self, mut rotated: Vec<f32>, dimensions: usize) -> Vec<f32> {
        for (round, factors) in self.factors.chunks(self.span).enumerate().rev() {
            self.mix_halves(&mut rotated);
            let part = self.part_for(round, &mut rotated);
            hadamard(part);
            multiply(part, factors);
        }
        let restore = |value: &f32| (value / SHRINK as f32).clamp(f32::MIN, f32::MAX);
        rotated[..dimensions].iter().map(restore).collect()
    }

    /// Where the width is no power of two, rounds take turns at its two ends.
    fn part_for<'a>(&self, round: usize, values: &'a mut [f32]) -> &'a mut [f32] {
        let start = (values.len() - self.span) * (round % 2);
        &mut values[start..start + self.span]
    }

    fn mix_halves(&self, values: &mut [f32]) {
        if values.len() > self.span {
            butterfly_halves(values);
        }
    }
}

vectorised! {
    fn scale_into(values: &[f32], scale: f64, scaled: &mut [f32]) {
        for (scaled, &value) in scaled.iter_mut().zip(values) {
            *scaled = (f64::from(value) * scale) as f32;
        }
    }
}

vectorised! {
    fn butterfly_halves(values: &mut [f32]) {
        let (low, high) = values.split_at_mut(values.len() / 2);
        for (low, high) in low.iter_mut().zip(high) {
            let scale = std::f32::consts::FRAC_1_SQRT_2;
            (*low, *high) = ((*low + *high) * scale, (*low - *high) * scale);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::metric::norm;

    fn rotate(vector: &[f32]) -> Vec<f32> {
        let mut rotated = vec![0.0; width_for(vector.len())];
        Rotation::new(vector.len()).apply(vector, 1.0, &mut rotated);
        rotated
    }

    #[test]
    fn keeps_lengths_and_can_be_inverted() {
        let mut rng = fastrand::Rng::with_seed(1);
        for dimensions in [1, 2, 63, 64, 65, 256, 300, 768, 960, 4097] {
            let vector: Vec<f32> = (0..dimensions).map(|_| rng.f32() - 0.3).collect();
            let rotated = rotate(&vector);
            assert!((norm(&rotated) / SHRINK / norm(&vector) - 1.0).abs() < 1e-5);
            let restored = Rotation::new(dimensions).invert(rotated, dimensions);
            assert!(restored.iter().zip(&vector).all(|(a, b)| (a - b).abs() < 1e-5));
        }
    }

    #[test]
    fn spreads_a_single_value_evenly() {
        for dimensions in [64, 192, 256, 960, 1984] {
            for place in (0..dimensions).step_by(7) {
                let mut vector = vec![0.0; dimensions];
                vector[place] = 1.0 / SHRINK as f32;
                let mean_size = rotate(&vector).iter().map(|value| value.abs()).sum::<f32>();
                // A bell curve gives 0.8.
                assert!(mean_size / (dimensions as f32).sqrt() > 0.68, "{place} of {dimensions}");
            }
        }
    }
}
