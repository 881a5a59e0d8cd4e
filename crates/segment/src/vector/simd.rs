//! The integer inner loops, on the vector instructions that the processor has.
//!
//! Every version of a loop gives exactly the same sums, so nodes of different kinds agree.

/// Codes are padded to a multiple of this many dimensions, which is one register of bytes.
pub(super) const WIDTH_STEP: usize = 64;

/// Compiles a plain function once for each kind of processor, and picks one at run time.
#[macro_export]
macro_rules! vectorised {
    ($function:item) => {
        #[multiversion::multiversion(targets(
            "x86_64+avx512f+avx512bw+avx512dq+avx512vl+popcnt+bmi1+bmi2",
            "x86_64+avx2+fma+popcnt+bmi1+bmi2"
        ))]
        $function
    };
}
pub(super) use vectorised;

/// Rows of equal length that lie one after another.
#[derive(Clone, Copy)]
pub struct FlatRows<'a> {
    /// All of them.
    pub bytes: &'a [u8],
    /// The length of each.
    pub stride: usize,
}

impl<'a> FlatRows<'a> {
    /// One of them.
    #[inline(always)]
    pub fn get(self, row: u32) -> &'a [u8] {
        &self.bytes[row as usize * self.stride..][..self.stride]
    }
}

/// For each of `picks`, the sum of the `query` values whose bits are set at the start of that row.
pub fn masked_sums(query: &[i8], rows: FlatRows, picks: &[u32], sums: &mut [i32]) {
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx512() {
        // SAFETY: the processor has the features that the function is compiled for.
        return unsafe { x86::masked_sums_avx512(query, rows, picks, sums) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return unsafe { x86::masked_sums_avx2(query, rows, picks, sums) };
    }
    #[cfg(target_arch = "aarch64")]
    if std::arch::is_aarch64_feature_detected!("neon") {
        // SAFETY: the processor has the feature that the function is compiled for.
        return unsafe { arm::masked_sums(query, rows, picks, sums) };
    }
    masked_sums_plain(query, rows, picks, sums);
}

fn masked_sums_plain(query: &[i8], rows: FlatRows, picks: &[u32], sums: &mut [i32]) {
    for (sum, &pick) in sums.iter_mut().zip(picks) {
        let bytes = query.as_chunks::<8>().0.iter().zip(rows.get(pick));
        let masked = bytes.flat_map(|(values, &bits)| {
            (0..8).map(move |bit| i32::from(values[bit]) * i32::from(bits >> bit & 1))
        });
        *sum = masked.sum();
    }
}

/// For each of `picks`, the inner product of `query` with that row, which holds signed bytes.
pub fn byte_products(query: &[i8], rows: FlatRows, picks: &[u32], products: &mut [i32]) {
    #[cfg(target_arch = "x86_64")]
    if x86::has_avx512() {
        // SAFETY: the processor has the features that the function is compiled for.
        return unsafe { x86::byte_products_avx512(query, rows, picks, products) };
    } else if is_x86_feature_detected!("avx2") {
        // SAFETY: as above.
        return unsafe { x86::byte_products_avx2(query, rows, picks, products) };
    }
    byte_products_plain(query, rows, picks, products);
}

fn byte_products_plain(query: &[i8], rows: FlatRows, picks: &[u32], products: &mut [i32]) {
    for (product, &pick) in products.iter_mut().zip(picks) {
        let pairs = query.iter().zip(rows.get(pick));
        *product = pairs.map(|(&a, &b)| i32::from(a) * i32::from(b as i8)).sum();
    }
}

/// The inner product of one pair of vectors. No value may be -128.
pub(super) fn byte_product(a: &[i8], b: &[i8]) -> i32 {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has the feature that the function is compiled for.
        return unsafe { x86::byte_product_avx2(a, b) };
    }
    a.iter().zip(b).map(|(&a, &b)| i32::from(a) * i32::from(b)).sum()
}

/// A bit for each of `values`, which is set if its sign is.
#[inline(always)]
pub fn sign_bits(values: &[f32; 32]) -> u32 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE2.
    return unsafe {
        use std::arch::x86_64::*;
        let sixteen = |[a, b, c, d]: [__m128i; 4]| {
            _mm_movemask_epi8(_mm_packs_epi16(_mm_packs_epi32(a, b), _mm_packs_epi32(c, d))) as u32
        };
        let [low, high] = bytemuck::cast(*values);
        sixteen(low) | sixteen(high) << 16
    };
    #[cfg(not(target_arch = "x86_64"))]
    (0..).zip(values).fold(0, |word, (bit, value)| word | (value.to_bits() >> 31) << bit)
}

/// A bit for each of `bytes`, which is set if it is negative.
#[inline(always)]
pub(super) fn negative_bits(bytes: &[i8; 64]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE2.
    return unsafe {
        use std::arch::x86_64::*;
        let parts: [__m128i; 4] = bytemuck::cast(*bytes);
        parts.into_iter().rev().fold(0, |word, part| word << 16 | _mm_movemask_epi8(part) as u64)
    };
    #[cfg(not(target_arch = "x86_64"))]
    (0..).zip(bytes).fold(0, |word, (bit, byte)| word | u64::from(*byte < 0) << bit)
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::FlatRows;

    /// Rows go through the loops together, so that they share the sums across lanes.
    const TOGETHER: usize = 8;

    pub fn has_avx512() -> bool {
        is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("avx512vnni")
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    pub fn masked_sums_avx512(query: &[i8], rows: FlatRows, picks: &[u32], sums: &mut [i32]) {
        check(rows, picks, query.len() / 8);
        let query = query.as_chunks::<64>().0;
        for (picks, sums) in picks.chunks(TOGETHER).zip(sums.chunks_mut(TOGETHER)) {
            let starts = group(rows, picks);
            let mut totals = [_mm512_setzero_si512(); TOGETHER];
            for (step, &values) in query.iter().enumerate() {
                for (total, start) in totals.iter_mut().zip(starts) {
                    // SAFETY: `check` showed that each picked row has a word for each step.
                    let bits = cast(unsafe { *start.cast::<[u8; 8]>().wrapping_add(step) });
                    let ones = _mm512_maskz_mov_epi8(bits, _mm512_set1_epi8(1));
                    *total = _mm512_dpbusd_epi32(*total, ones, cast(values));
                }
            }
            store(add_lanes(totals), sums);
        }
    }

    #[target_feature(enable = "avx512bw,avx512vnni")]
    pub fn byte_products_avx512(query: &[i8], rows: FlatRows, picks: &[u32], products: &mut [i32]) {
        check(rows, picks, query.len());
        // One side of the instruction is unsigned, so rows are raised by 128 and the sums lowered.
        let (query, raise) = (query.as_chunks::<64>().0, _mm512_set1_epi8(i8::MIN));
        let add_excess = |excess, &values| _mm512_dpbusd_epi32(excess, raise, cast(values));
        let excess = query.iter().fold(_mm512_setzero_si512(), add_excess);
        let start = _mm512_sub_epi32(_mm512_setzero_si512(), excess);
        for (picks, products) in picks.chunks(TOGETHER).zip(products.chunks_mut(TOGETHER)) {
            let starts = group(rows, picks);
            let mut totals = [start; TOGETHER];
            for (step, &values) in query.iter().enumerate() {
                for (total, start) in totals.iter_mut().zip(starts) {
                    // SAFETY: `check` showed that each picked row has a register for each step.
                    let row = cast(unsafe { *start.cast::<[u8; 64]>().wrapping_add(step) });
                    *total =
                        _mm512_dpbusd_epi32(*total, _mm512_xor_si512(row, raise), cast(values));
                }
            }
            store(add_lanes(totals), products);
        }
    }

    /// Checks once that every picked row is there and has `bytes`, so that the loops need not.
    #[inline(always)]
    fn check(rows: FlatRows, picks: &[u32], bytes: usize) {
        let last = picks.iter().copied().fold(0, u32::max);
        assert!(picks.is_empty() || rows.get(last).len() >= bytes);
    }

    /// Where each picked row starts. A short group repeats its last row.
    #[inline(always)]
    fn group(rows: FlatRows, picks: &[u32]) -> [*const u8; TOGETHER] {
        let start = |pick: u32| rows.bytes.as_ptr().wrapping_add(pick as usize * rows.stride);
        let mut starts = [start(picks[picks.len() - 1]); TOGETHER];
        if let Some(picks) = picks.first_chunk::<TOGETHER>() {
            for index in 0..TOGETHER {
                starts[index] = start(picks[index]);
            }
        } else {
            starts.iter_mut().zip(picks).for_each(|(to, &pick)| *to = start(pick));
        }
        starts
    }

    #[inline(always)]
    fn store<const ROWS: usize>(sums: [i32; ROWS], out: &mut [i32]) {
        match out.first_chunk_mut() {
            Some(out) => *out = sums,
            None => out.iter_mut().zip(sums).for_each(|(out, sum)| *out = sum),
        }
    }

    /// The sum of each register's lanes.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn add_lanes([a, b, c, d, e, f, g, h]: [__m512i; TOGETHER]) -> [i32; TOGETHER] {
        let two = |a, b| _mm512_add_epi32(_mm512_unpacklo_epi32(a, b), _mm512_unpackhi_epi32(a, b));
        let four =
            |a, b| _mm512_add_epi32(_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b));
        let (low, high) = (four(two(a, b), two(c, d)), four(two(e, f), two(g, h)));
        let halves = _mm512_add_epi32(
            _mm512_shuffle_i32x4::<0b01_00_01_00>(low, high),
            _mm512_shuffle_i32x4::<0b11_10_11_10>(low, high),
        );
        let sums = _mm256_add_epi32(
            _mm512_castsi512_si256(_mm512_shuffle_i32x4::<0b10_00>(halves, halves)),
            _mm512_castsi512_si256(_mm512_shuffle_i32x4::<0b11_01>(halves, halves)),
        );
        cast(sums)
    }

    #[target_feature(enable = "avx2")]
    pub fn masked_sums_avx2(query: &[i8], rows: FlatRows, picks: &[u32], sums: &mut [i32]) {
        check(rows, picks, query.len() / 8);
        let query = query.as_chunks::<64>().0;
        for (picks, sums) in picks.chunks(TOGETHER).zip(sums.chunks_mut(TOGETHER)) {
            let starts @ [a, b, c, d, ..] = group(rows, picks);
            // SAFETY: `check` showed that each picked row has a word for each step.
            match picks.len() {
                ..=4 => store(add_lanes_avx2(unsafe { lane_sums(query, [a, b, c, d]) }), sums),
                _ => {
                    let [a, b, c, d, e, f, g, h] = unsafe { lane_sums(query, starts) };
                    let halves = [add_lanes_avx2([a, b, c, d]), add_lanes_avx2([e, f, g, h])];
                    store::<TOGETHER>(cast(halves), sums);
                }
            }
        }
    }

    /// For each row, a register whose lanes add up to its masked sum.
    ///
    /// Each quarter of a register gets a copy of 64 signs, and keeps one bit of each half of their bytes. That bit
    /// stays where it is, so a quarter's sums are 1, 2, 4 or 8 times too great until the end.
    ///
    /// # Safety
    /// Each of `starts` has a bit for each value of the `query`.
    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn lane_sums<const ROWS: usize>(
        query: &[[i8; 64]],
        starts: [*const u8; ROWS],
    ) -> [__m256i; ROWS] {
        let bit_of_quarter = cast(std::array::from_fn::<u8, 32, _>(|byte| 1 << (byte / 8)));
        let (mut totals, mut step) = ([_mm256_setzero_si256(); ROWS], 0usize);
        // So many steps cannot overflow 16 bits.
        for steps in query.chunks(8) {
            let mut pairs = [_mm256_setzero_si256(); ROWS];
            for &values in steps {
                let [low, high] = by_bit(values);
                for (pairs, start) in pairs.iter_mut().zip(starts) {
                    // SAFETY: the caller's promise.
                    let word = cast(unsafe { *start.cast::<[u8; 8]>().wrapping_add(step) });
                    let word = _mm256_set1_epi64x(word);
                    let sum = |word, values| {
                        _mm256_maddubs_epi16(_mm256_and_si256(word, bit_of_quarter), values)
                    };
                    let both =
                        _mm256_add_epi16(sum(word, low), sum(_mm256_srli_epi64::<4>(word), high));
                    *pairs = _mm256_add_epi16(*pairs, both);
                }
                step = step.wrapping_add(1);
            }
            for (total, pairs) in totals.iter_mut().zip(pairs) {
                *total = _mm256_add_epi32(*total, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
            }
        }
        for total in &mut totals {
            *total = _mm256_srav_epi32(*total, cast([0, 0, 1, 1, 2, 2, 3, 3]));
        }
        totals
    }

    /// Puts the values of eight bytes' first bits first, then those of their second bits, and so on.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn by_bit(values: [i8; 64]) -> [__m256i; 2] {
        let [a, b, c, d]: [__m128i; 4] = cast(values);
        let in_pairs = cast(std::array::from_fn::<u8, 32, _>(|at| (at % 2 * 8 + at / 2 % 8) as u8));
        let even = _mm256_shuffle_epi8(_mm256_set_m128i(c, a), in_pairs);
        let odd = _mm256_shuffle_epi8(_mm256_set_m128i(d, b), in_pairs);
        let joined = |fours| _mm256_permutevar8x32_epi32(fours, cast([0, 4, 1, 5, 2, 6, 3, 7]));
        [joined(_mm256_unpacklo_epi16(even, odd)), joined(_mm256_unpackhi_epi16(even, odd))]
    }

    /// No value may be -128, whose negation wraps.
    #[target_feature(enable = "avx2")]
    pub fn byte_products_avx2(query: &[i8], rows: FlatRows, picks: &[u32], products: &mut [i32]) {
        check(rows, picks, query.len());
        let query = query.as_chunks::<32>().0;
        for (picks, products) in picks.chunks(TOGETHER).zip(products.chunks_mut(TOGETHER)) {
            let (starts, mut totals) = (group(rows, picks), [_mm256_setzero_si256(); TOGETHER]);
            for (step, &values) in query.iter().enumerate() {
                let sizes = _mm256_abs_epi8(cast(values));
                for (total, start) in totals.iter_mut().zip(starts) {
                    // SAFETY: `check` showed that each picked row has a register for each step.
                    let row = cast(unsafe { *start.cast::<[u8; 32]>().wrapping_add(step) });
                    let pairs = _mm256_maddubs_epi16(sizes, _mm256_sign_epi8(row, cast(values)));
                    *total =
                        _mm256_add_epi32(*total, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
                }
            }
            let [low, high] = cast(totals);
            store::<TOGETHER>(cast([add_lanes_avx2(low), add_lanes_avx2(high)]), products);
        }
    }

    #[target_feature(enable = "avx2")]
    pub fn byte_product_avx2(a: &[i8], b: &[i8]) -> i32 {
        let mut total = _mm256_setzero_si256();
        for (&a, &b) in a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0) {
            let (sizes, signed) = (_mm256_abs_epi8(cast(a)), _mm256_sign_epi8(cast(b), cast(a)));
            let pairs = _mm256_maddubs_epi16(sizes, signed);
            total = _mm256_add_epi32(total, _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)));
        }
        cast::<_, [i32; 8]>(total).into_iter().fold(0, i32::wrapping_add)
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn add_lanes_avx2([a, b, c, d]: [__m256i; 4]) -> [i32; 4] {
        let halves = _mm256_hadd_epi32(_mm256_hadd_epi32(a, b), _mm256_hadd_epi32(c, d));
        cast(_mm_add_epi32(_mm256_castsi256_si128(halves), _mm256_extracti128_si256::<1>(halves)))
    }
}

#[cfg(target_arch = "aarch64")]
mod arm {
    use std::arch::aarch64::*;

    use bytemuck::cast;

    use super::FlatRows;

    #[target_feature(enable = "neon")]
    pub fn masked_sums(query: &[i8], rows: FlatRows, picks: &[u32], sums: &mut [i32]) {
        let bit_of_lane: uint8x16_t = cast([[1u8, 2, 4, 8, 16, 32, 64, 128]; 2]);
        for (sum, &pick) in sums.iter_mut().zip(picks) {
            let mut total = vdupq_n_s32(0);
            for (&values, &[low, high]) in
                query.as_chunks::<16>().0.iter().zip(rows.get(pick).as_chunks().0)
            {
                let mask = vtstq_u8(vcombine_u8(vdup_n_u8(low), vdup_n_u8(high)), bit_of_lane);
                let masked = vandq_s8(cast(values), vreinterpretq_s8_u8(mask));
                total = vpadalq_s16(total, vpaddlq_s8(masked));
            }
            *sum = vaddvq_s32(total);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Kernel = fn(&[i8], FlatRows, &[u32], &mut [i32]);

    /// Each vector version that this processor can run, with the plain one.
    fn versions() -> Vec<(Kernel, Kernel)> {
        let mut versions: Vec<(Kernel, Kernel)> =
            vec![(masked_sums, masked_sums_plain), (byte_products, byte_products_plain)];
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has AVX2.
            let masked: Kernel = |a, b, c, d| unsafe { x86::masked_sums_avx2(a, b, c, d) };
            // SAFETY: as above.
            let bytes: Kernel = |a, b, c, d| unsafe { x86::byte_products_avx2(a, b, c, d) };
            versions.push((masked, masked_sums_plain));
            versions.push((bytes, byte_products_plain));
        }
        versions
    }

    #[test]
    fn each_value_has_the_bit_of_its_sign() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let values =
                [(); _].map(|()| f32::from_bits(rng.u32(..) >> rng.u32(..32) << 31 | rng.u32(..9)));
            let bytes = [(); _].map(|()| rng.i8(..));
            let (of_values, of_bytes) = (sign_bits(&values), negative_bits(&bytes));
            assert!((0..32).all(|at| (of_values >> at & 1 == 1) == values[at].is_sign_negative()));
            assert!((0..64).all(|at| (of_bytes >> at & 1 == 1) == (bytes[at] < 0)));
        }
    }

    #[test]
    fn every_version_equals_the_plain_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..300 {
            let width = WIDTH_STEP * rng.choice([1, 2, 3, 12, 65]).unwrap();
            let stride = width + rng.usize(0..9);
            let picks: Vec<u32> = (0..rng.usize(0..30)).map(|_| rng.u32(0..20)).collect();
            let mut value = || match round % 3 {
                0 => rng.choice([-127, 127, 127, 127]).unwrap(),
                _ => rng.i8(-127..=127),
            };
            let query: Vec<i8> = (0..width).map(|_| value()).collect();
            let bytes: Vec<u8> = (0..20 * stride).map(|_| value() as u8).collect();
            let mut first = [0];
            byte_products_plain(&query, FlatRows { bytes: &bytes, stride }, &[0], &mut first);
            assert_eq!([byte_product(&query, bytemuck::cast_slice(&bytes[..width]))], first);
            for (fast, plain) in versions() {
                let (mut found, mut expected) = (vec![1; picks.len()], vec![2; picks.len()]);
                fast(&query, FlatRows { bytes: &bytes, stride }, &picks, &mut found);
                plain(&query, FlatRows { bytes: &bytes, stride }, &picks, &mut expected);
                assert_eq!(found, expected);
            }
        }
    }
}
