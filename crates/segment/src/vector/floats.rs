//! Arithmetic on vectors whose length is a multiple of [`WIDTH_STEP`](super::simd::WIDTH_STEP).
//!
//! Each loop names its lanes, so its result does not depend on the instructions it runs on. None
//! squares a raw value in single precision, which would overflow or vanish for some tables.

use super::simd::vectorised;

pub(super) const LANES: usize = 16;

/// Adding this to a small number leaves it, rounded, in the low bits.
pub(super) const ROUNDER: f32 = 12_582_912.0;

/// A number that `values` can be divided by to bring them between -1 and 1.
#[inline(always)]
pub(super) fn magnitude(values: &[f32]) -> f32 {
    size_by_bits(values).max(1e-35)
}

vectorised! {
    /// The greatest absolute value. It is not finite if any value is not.
    pub(super) fn largest_size(values: &[f32]) -> f32 {
        size_by_bits(values)
    }
}

#[inline(always)]
fn size_by_bits(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().map(|value| value.to_bits() & (u32::MAX >> 1)).fold(0, u32::max))
}

#[inline(always)]
pub(super) fn add_lanes<T: Copy + std::ops::Add<Output = T>>(lanes: [T; LANES]) -> T {
    // Seeing the lanes added up, the compiler would stop keeping them in one register.
    let lanes = std::hint::black_box(lanes);
    let four =
        |first: usize| (lanes[first] + lanes[first + 4]) + (lanes[first + 8] + lanes[first + 12]);
    (four(0) + four(2)) + (four(1) + four(3))
}

/// The sum of `term` over the pairs of `a` and `b`.
#[inline(always)]
pub(super) fn sum_pairs<A: Copy, B: Copy>(a: &[A], b: &[B], term: impl Fn(A, B) -> f32) -> f32 {
    let mut sums = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        for lane in 0..LANES {
            sums[lane] += term(a[lane], b[lane]);
        }
    }
    add_lanes(sums)
}

/// What [`quantise`] knows of the bytes that it wrote.
#[derive(Clone, Copy, Default)]
pub struct Quantised {
    /// The value that a byte of 1 stands for.
    pub step: f32,
    /// The sum of the bytes.
    pub sum: i32,
    /// The sum of their squares.
    pub sum_of_squares: i32,
}

/// Rounds `values` to `bytes` from -127 to 127.
pub fn quantise(values: &[f32], bytes: &mut [i8]) -> Quantised {
    quantise_to(127.0, values, bytes)
}

vectorised! {
    /// Rounds `values` to `bytes` from `-most` to `most`.
    pub fn quantise_to(most: f32, values: &[f32], bytes: &mut [i8]) -> Quantised {
        let largest = magnitude(values);
        let (per_step, mut sum, mut sum_of_squares) = (most / largest, 0, 0);
        for (byte, value) in bytes.iter_mut().zip(values) {
            let rounded = (value * per_step + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i32;
            *byte = rounded as i8;
            sum = rounded.wrapping_add(sum);
            sum_of_squares = rounded.wrapping_mul(rounded).wrapping_add(sum_of_squares);
        }
        Quantised { step: largest / most, sum, sum_of_squares }
    }
}

vectorised! {
    /// Adds `step` times `bytes` to `values`.
    pub fn add_bytes(values: &mut [f32], bytes: &[i8], step: f32) {
        for (value, &byte) in values.iter_mut().zip(bytes) {
            *value += step * f32::from(byte);
        }
    }
}

/// Some `values`, plus so many times any `other`, plus `step` times `bytes`.
#[derive(Clone, Copy)]
pub(super) struct Combination<'a> {
    pub values: &'a [f32],
    pub other: Option<(f32, &'a [f32])>,
    pub bytes: &'a [i8],
    pub step: f32,
}

vectorised! {
    /// Works out a combination in some `room`, and rounds it as [`quantise`] does. Returns the step and the sum.
    pub(super) fn quantise_combination(sum: Combination, room: &mut [f32], rounded: &mut [i8]) -> (f32, i32) {
        let Combination { values, other, bytes, step } = sum;
        let mut largest = 0;
        let mut put = |place: &mut f32, value: f32| {
            (*place, largest) = (value, largest.max(value.to_bits() & (u32::MAX >> 1)));
        };
        if let Some((times, other)) = other {
            for (place, value, other, &byte) in itertools::izip!(&mut *room, values, other, bytes) {
                put(place, value + times * other + step * f32::from(byte));
            }
        } else {
            for (place, value, &byte) in itertools::izip!(&mut *room, values, bytes) {
                put(place, value + step * f32::from(byte));
            }
        }
        let largest = f32::from_bits(largest).max(1e-35);
        let (per_step, mut sum) = (127.0 / largest, 0);
        for (byte, value) in rounded.iter_mut().zip(&*room) {
            let rounded = (value * per_step + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i32;
            (*byte, sum) = (rounded as i8, rounded.wrapping_add(sum));
        }
        (largest / 127.0, sum)
    }
}

vectorised! {
    pub(super) fn subtract(values: &mut [f32], other: &[f32]) {
        for (value, other) in values.iter_mut().zip(other) {
            *value -= other;
        }
    }
}

vectorised! {
    pub(super) fn write_difference(difference: &mut [f32], values: &[f32], other: &[f32]) {
        for (difference, value, other) in itertools::izip!(difference, values, other) {
            *difference = value - other;
        }
    }
}

vectorised! {
    /// The distance from `values` to `step` times `bytes`. Neither is much longer than `unit`.
    pub(super) fn distance_to_bytes(values: &[f32], bytes: &[i8], step: f32, unit: f32) -> f64 {
        let per_unit = 1.0 / unit;
        let squares = sum_pairs(values, bytes, |value, byte| {
            let gap = (value - step * f32::from(byte)) * per_unit;
            gap * gap
        });
        f64::from(squares.sqrt()) * f64::from(unit)
    }
}

vectorised! {
    /// The inner product of `values` and `bytes`. `values` is not much longer than `unit`.
    pub(super) fn product_with_bytes(values: &[f32], bytes: &[i8], unit: f32) -> f64 {
        let per_unit = 1.0 / unit;
        let product = sum_pairs(values, bytes, |value, byte| value * per_unit * f32::from(byte));
        f64::from(product) * f64::from(unit)
    }
}

vectorised! {
    /// The inner product of `a` and `b`, which are not much longer than their `units`.
    pub(super) fn product(a: &[f32], b: &[f32], units: [f32; 2]) -> f64 {
        let [of_a, of_b] = [units[0].max(1e-35), units[1].max(1e-35)];
        let (per_a, per_b) = (1.0 / of_a, 1.0 / of_b);
        f64::from(sum_pairs(a, b, |a, b| a * per_a * (b * per_b))) * f64::from(of_a) * f64::from(of_b)
    }
}

/// The middle of `values`, which are not empty.
pub(super) fn median(mut values: Vec<f32>) -> f32 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
