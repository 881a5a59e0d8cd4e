//! The Walsh-Hadamard transform. Every version adds in the same order, and so gives the same result.

use super::simd::{WIDTH_STEP, vectorised};

/// With AVX-512, so many values stay in registers for all of their steps.
#[cfg(target_arch = "x86_64")]
const WIDE_BLOCK: usize = 256;

/// Transforms a power of two of `values`, at least 64. It is not scaled.
pub fn hadamard(values: &mut [f32]) {
    transform(values, None);
}

/// The same after each value is multiplied by its factor.
pub fn hadamard_of_products(values: &mut [f32], factors: &[f32]) {
    transform(values, Some(&factors[..values.len()]));
}

fn transform(values: &mut [f32], factors: Option<&[f32]>) {
    #[cfg(target_arch = "x86_64")]
    if values.len() >= WIDE_BLOCK && is_x86_feature_detected!("avx512f") {
        // SAFETY: the processor has the features that the function is compiled for.
        return unsafe { with_avx512(values, factors) };
    } else if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        // SAFETY: as above.
        return unsafe { with_avx2(values, factors) };
    }
    multiply(values, factors.unwrap_or_default());
    plain(values);
}

vectorised! {
    pub(super) fn multiply(values: &mut [f32], factors: &[f32]) {
        for (value, factor) in values.iter_mut().zip(factors) {
            *value *= factor;
        }
    }
}

fn plain(values: &mut [f32]) {
    for four in values.as_chunks_mut().0 {
        let [a, b, c, d] = *four;
        *four = [(a + b) + (c + d), (a - b) + (c - d), (a + b) - (c + d), (a - b) - (c - d)];
    }
    steps_from(4, values);
}

/// The steps between the values that are `half` apart, or further.
#[inline(always)]
fn steps_from(mut half: usize, values: &mut [f32]) {
    while half < values.len() {
        for pair in values.chunks_exact_mut(2 * half) {
            let (low, high) = pair.split_at_mut(half);
            for (low, high) in low.iter_mut().zip(high) {
                (*low, *high) = (*low + *high, *low - *high);
            }
        }
        half *= 2;
    }
}

/// The compiler takes the steps within a register apart into single values, which is five times as slow.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,fma")]
fn with_avx2(values: &mut [f32], factors: Option<&[f32]>) {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    // A product with 1 or -1 is exact, so this rounds as a plain sum does.
    let mix = |own, other, signs: [f32; 8]| _mm256_fmadd_ps(own, cast(signs), other);
    let within = |eight| {
        let swapped = _mm256_permute_ps::<0b10_11_00_01>(eight);
        let eight = mix(eight, swapped, [1.0, -1.0, 1.0, -1.0, 1.0, -1.0, 1.0, -1.0]);
        let swapped = _mm256_permute_ps::<0b01_00_11_10>(eight);
        let eight = mix(eight, swapped, [1.0, 1.0, -1.0, -1.0, 1.0, 1.0, -1.0, -1.0]);
        let swapped = _mm256_permute2f128_ps::<1>(eight, eight);
        mix(eight, swapped, [1.0, 1.0, 1.0, 1.0, -1.0, -1.0, -1.0, -1.0])
    };
    let two = |low, high| (_mm256_add_ps(low, high), _mm256_sub_ps(low, high));
    let four = |[a, b, c, d]: [__m256; 4]| {
        let ((a, b), (c, d)) = (two(a, b), two(c, d));
        let ((a, c), (b, d)) = (two(a, c), two(b, d));
        [a, b, c, d]
    };
    let eights = values.as_chunks_mut::<8>().0;
    for (index, block) in eights.as_chunks_mut::<{ WIDTH_STEP / 8 }>().0.iter_mut().enumerate() {
        let mut all: [__m256; 8] = cast(*block);
        if let Some(factors) = factors {
            let factors: [__m256; 8] = cast(factors.as_chunks::<WIDTH_STEP>().0[index]);
            all.iter_mut().zip(factors).for_each(|(it, by)| *it = _mm256_mul_ps(*it, by));
        }
        all.iter_mut().for_each(|eight| *eight = within(*eight));
        let [low, high] = cast(all);
        let ([a, b, c, d], [e, f, g, h]) = (four(low), four(high));
        let ((a, e), (b, f), (c, g), (d, h)) = (two(a, e), two(b, f), two(c, g), two(d, h));
        *block = cast([a, b, c, d, e, f, g, h]);
    }
    let mut apart = WIDTH_STEP / 8;
    while 4 * apart <= eights.len() {
        for quarters in eights.chunks_exact_mut(4 * apart) {
            let (low, high) = quarters.split_at_mut(2 * apart);
            let ((a, b), (c, d)) = (low.split_at_mut(apart), high.split_at_mut(apart));
            for (a, b, c, d) in itertools::izip!(a, b, c, d) {
                [*a, *b, *c, *d] = cast(four(cast([*a, *b, *c, *d])));
            }
        }
        apart *= 4;
    }
    steps_from(8 * apart, values);
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn with_avx512(values: &mut [f32], factors: Option<&[f32]>) {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    let signs = |highs| _mm512_mask_blend_ps(highs, _mm512_set1_ps(1.0), _mm512_set1_ps(-1.0));
    let mix = |own, other, highs| _mm512_fmadd_ps(own, signs(highs), other);
    let within = |all| {
        let all = mix(all, _mm512_permute_ps::<0b10_11_00_01>(all), 0xAAAA);
        let all = mix(all, _mm512_permute_ps::<0b01_00_11_10>(all), 0xCCCC);
        let all = mix(all, _mm512_shuffle_f32x4::<0b10_11_00_01>(all, all), 0xF0F0);
        mix(all, _mm512_shuffle_f32x4::<0b01_00_11_10>(all, all), 0xFF00)
    };
    let two = |low, high| (_mm512_add_ps(low, high), _mm512_sub_ps(low, high));
    let four = |[a, b, c, d]: [__m512; 4]| {
        let ((a, b), (c, d)) = (two(a, b), two(c, d));
        let ((a, c), (b, d)) = (two(a, c), two(b, d));
        [a, b, c, d]
    };
    for (index, block) in values.as_chunks_mut::<WIDE_BLOCK>().0.iter_mut().enumerate() {
        let stored: &mut [[[f32; 16]; 4]; 4] = bytemuck::cast_mut(block);
        let factors: Option<&[[[f32; 16]; 4]; 4]> =
            factors.map(|all| bytemuck::cast_ref(&all.as_chunks::<WIDE_BLOCK>().0[index]));
        let mut rows = [[_mm512_setzero_ps(); 4]; 4];
        for row in 0..4 {
            let load = |at: usize| match factors {
                Some(factors) => _mm512_mul_ps(cast(stored[row][at]), cast(factors[row][at])),
                None => cast(stored[row][at]),
            };
            rows[row] = four([within(load(0)), within(load(1)), within(load(2)), within(load(3))]);
        }
        for at in 0..4 {
            let column = four([rows[0][at], rows[1][at], rows[2][at], rows[3][at]]);
            [stored[0][at], stored[1][at], stored[2][at], stored[3][at]] = cast(column);
        }
    }
    steps_from(WIDE_BLOCK, values);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_version_equals_the_textbook_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for length in [64, 128, 256, 512, 2048] {
            let values: Vec<_> = (0..length).map(|_| rng.f32() - 0.5).collect();
            let [mut fast, mut portable, mut expected] = [(); 3].map(|()| values.clone());
            hadamard(&mut fast);
            plain(&mut portable);
            steps_from(1, &mut expected);
            assert_eq!([&fast, &portable], [&expected; 2]);

            hadamard_of_products(&mut fast, &values);
            multiply(&mut expected, &values);
            steps_from(1, &mut expected);
            assert_eq!(fast, expected);
        }
    }
}
