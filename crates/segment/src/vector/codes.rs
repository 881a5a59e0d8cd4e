//! The two layers of a residual's code, after RaBitQ (Gao and Long, SIGMOD 2024).
//!
//! Each rotated value gets five bits. The first layer holds their signs, and the second the other
//! four. Each layer has a scale, chosen so that what it decodes to differs from the residual only
//! at right angles to it. An inner product with the decoded vector is then right on average, and
//! its error shrinks with the root of the width.

use itertools::izip;

use super::floats::{LANES, ROUNDER, add_lanes, magnitude, sum_pairs};
use super::simd::{sign_bits, vectorised};

/// The width of a level in standard deviations, which suits 32 even levels on a bell curve.
const LEVEL_DEVIATIONS: f32 = 0.188;
const MIDDLE_LEVEL: f32 = 15.5;
const FACTOR_BYTES: usize = 8;

/// The bytes of a row in the first layer.
pub(super) fn coarse_bytes(width: usize) -> usize {
    width / 8 + FACTOR_BYTES
}

/// The bytes of a row in the second layer.
pub(super) fn fine_bytes(width: usize) -> usize {
    width / 2 + FACTOR_BYTES
}

/// The numbers that end a row of the first layer.
#[derive(Clone, Copy)]
pub(super) struct Coarse {
    /// The length of the residual.
    pub radius: f32,
    /// The value that a set bit stands for. A clear bit stands for its negative.
    pub scale: f32,
}

impl Coarse {
    #[inline(always)]
    pub fn of(row: &[u8]) -> Self {
        let [radius, scale] = factors(row);
        Self { radius, scale }
    }
}

#[inline(always)]
fn factors(row: &[u8]) -> [f32; 2] {
    let bytes = row[row.len() - FACTOR_BYTES..].as_chunks().0;
    [f32::from_le_bytes(bytes[0]), f32::from_le_bytes(bytes[1])]
}

fn put_factors(row: &mut [u8], factors: [f32; 2]) {
    let start = row.len() - FACTOR_BYTES;
    row[start..].copy_from_slice(factors.map(f32::to_le_bytes).as_flattened());
}

vectorised! {
    /// Writes the first layer of `residual`, which is left divided by the number returned.
    pub(super) fn encode_coarse(residual: &mut [f32], coarse: &mut [u8]) -> f32 {
        put_coarse(residual, coarse).0
    }
}

/// The same, which also returns the sum of the squares that are left.
#[inline(always)]
fn put_coarse(residual: &mut [f32], coarse: &mut [u8]) -> (f32, f32) {
    let unit = magnitude(residual);
    let (per_unit, mut squares, mut sizes) = (1.0 / unit, [0.0; LANES], [0.0; LANES]);
    for values in residual.as_chunks_mut::<LANES>().0 {
        for lane in 0..LANES {
            values[lane] *= per_unit;
            squares[lane] += values[lane] * values[lane];
            sizes[lane] += values[lane].abs();
        }
    }
    for (bits, values) in coarse.as_chunks_mut().0.iter_mut().zip(residual.as_chunks().0) {
        *bits = (!sign_bits(values)).to_le_bytes();
    }
    let (squares, sizes) = (add_lanes(squares), add_lanes(sizes));
    put_factors(coarse, [squares.sqrt() * unit, squares / sizes.max(1e-30) * unit]);
    (unit, squares)
}

vectorised! {
    /// Writes both layers of `residual`, which it spoils. `levels` is room for as many values.
    pub(super) fn encode(residual: &mut [f32], levels: &mut [f32], coarse: &mut [u8], fine: &mut [u8]) {
        let (unit, squares) = put_coarse(residual, coarse);
        let per_level = (residual.len() as f32 / squares.max(1e-30)).sqrt() / LEVEL_DEVIATIONS;
        for (level, &value) in levels.iter_mut().zip(&*residual) {
            let size = value.abs() * per_level;
            *level = (if size < 15.0 { size } else { 15.0 }.floor() + 0.5).copysign(value);
        }
        let scale = squares / sum_pairs(residual, levels, |a, b| a * b).max(1e-30);
        let error = sum_pairs(residual, levels, |a, b| (a - scale * b) * (a - scale * b)).sqrt();
        put_factors(fine, [scale * unit, error * unit]);

        let nibble = |level: f32| (level + MIDDLE_LEVEL + ROUNDER).to_bits() & 15;
        let (low, high) = levels.split_at(levels.len() / 2);
        for ((byte, &low), &high) in fine.iter_mut().zip(low).zip(high) {
            *byte = (nibble(low) | nibble(high) << 4) as u8;
        }
    }
}

vectorised! {
    /// Writes the residual that both layers stand for, and returns how far the true one is from it.
    pub(super) fn decode(coarse: &[u8], fine: &[u8], residual: &mut [f32]) -> f32 {
        let [scale, error] = factors(fine);
        let (half, chunks) = (residual.len() / 64, residual.as_chunks_mut::<32>().0);
        for (index, (values, &bits)) in chunks.iter_mut().zip(coarse.as_chunks().0).enumerate() {
            let (place, shift) = if index < half { (index, 0) } else { (index - half, 4) };
            let (signs, nibbles) = (u32::from_le_bytes(bits), &fine.as_chunks::<32>().0[place]);
            for lane in 0..32 {
                let level = (signs >> lane & 1) << 4 | u32::from(nibbles[lane]) >> shift & 15;
                values[lane] = (level as i32 as f32 - MIDDLE_LEVEL) * scale;
            }
        }
        error
    }
}

vectorised! {
    /// The same residual as `bytes`. Returns what a byte of 1 stands for, and the sum of their squares.
    pub(super) fn decode_to_bytes(coarse: &[u8], fine: &[u8], bytes: &mut [i8]) -> (f32, f32) {
        const EACH_BYTE: u64 = u64::MAX / 255;
        let (low, high) = bytes.split_at_mut(bytes.len() / 2);
        let (signs, nibbles) = (coarse.split_at(low.len() / 8), fine.as_chunks::<8>().0);
        for (half, signs, shift) in [(low, signs.0, 0), (high, signs.1, 4)] {
            for (eight, &signs, &nibbles) in izip!(half.as_chunks_mut::<8>().0, signs, nibbles) {
                // Each byte keeps its own bit of the signs, which the sum carries to its top.
                let own = u64::from(signs).wrapping_mul(EACH_BYTE) & 0x8040_2010_0804_0201;
                let tops = own.wrapping_add(127 * EACH_BYTE) & (128 * EACH_BYTE);
                let doubled = tops >> 2 | (u64::from_le_bytes(nibbles) >> shift & (15 * EACH_BYTE)) << 1;
                let less_31 = doubled.wrapping_add(97 * EACH_BYTE) ^ (128 * EACH_BYTE);
                *eight = bytemuck::cast(less_31.to_le_bytes());
            }
        }
        let [scale, error] = factors(fine);
        let step = (scale / 2.0).max(f32::MIN_POSITIVE);
        (step, (Coarse::of(coarse).radius / step).powi(2) + (error / step).powi(2))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::Metric;
    use crate::vector::metric::{dot, norm};

    #[test]
    fn a_code_states_its_own_error() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, size) in [(64, 1.0), (192, 1e30), (256, 1e-30), (768, 1.0), (64, 0.0)] {
            let mut bell = || (0..12).map(|_| rng.f32() - 0.5).sum::<f32>() * size;
            let residual: Vec<f32> = (0..width).map(|_| bell()).collect();
            let (mut coarse, mut fine) = (vec![0; coarse_bytes(width)], vec![0; fine_bytes(width)]);
            let mut decoded = vec![0.0; width];
            encode(&mut residual.clone(), &mut decoded, &mut coarse, &mut fine);
            let error = f64::from(decode(&coarse, &fine, &mut decoded));
            let radius = norm(&residual);
            assert!((f64::from(Coarse::of(&coarse).radius) - radius).abs() <= 1e-6 * radius);
            assert!(
                (Metric::L2.distance(&decoded, &residual).sqrt() - error).abs() <= 1e-6 * radius
            );
            assert!((dot(&decoded, &residual) - radius * radius).abs() <= 1e-5 * radius * radius);
            assert!(error <= 0.08 * radius);

            let mut bytes = vec![0; width];
            let (step, squares) = decode_to_bytes(&coarse, &fine, &mut bytes);
            let of_bytes: Vec<f32> = bytes.iter().map(|byte| step * f32::from(*byte)).collect();
            let length = f64::from(squares.sqrt()) * f64::from(step);
            assert!(Metric::L2.distance(&decoded, &of_bytes).sqrt() <= 1e-6 * radius + 1e-36);
            assert!((length - norm(&decoded)).abs() <= 1e-5 * radius);
        }
    }
}
