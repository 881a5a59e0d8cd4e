//! The sums of 16 codes' signs on a processor with AVX2, looked up four signs at a time in tables.

use std::arch::x86_64::*;

use bytemuck::cast;
use lakepin_segment::vector::kernels::FlatRows;

use super::{LANES, Sixteen};

/// For each four values of a query, their sum under each of the 16 patterns of bits. There are tables only if the
/// processor has AVX2.
pub struct Avx2Tables(Vec<OfWord>);

/// The tables of 64 values.
struct OfWord {
    /// Each is lifted, so that none of its sums is negative.
    tables: [__m128i; 16],
    lift: i16,
}

impl Avx2Tables {
    /// No value of `query` is beyond ±63.
    pub fn of(query: &[i8]) -> Option<Self> {
        is_x86_feature_detected!("avx2").then(|| {
            // SAFETY: the processor has AVX2.
            Self(query.as_chunks().0.iter().map(|values| unsafe { OfWord::new(values) }).collect())
        })
    }

    /// For each of `picks`, the sum of the values whose bits are set among its first so many `signs`.
    #[inline(always)]
    pub fn masked_sums(&self, signs: usize, codes: FlatRows, picks: &Sixteen) -> [i32; LANES] {
        // SAFETY: see the type.
        unsafe { masked_sums(&self.0[..signs / 64], codes, picks) }
    }
}

impl OfWord {
    #[target_feature(enable = "avx2")]
    fn new(values: &[i8; 64]) -> Self {
        let (mut tables, mut lift) = ([_mm_setzero_si128(); 16], 0);
        for (table, four) in tables.iter_mut().zip(values.as_chunks::<4>().0) {
            for (bit, &value) in four.iter().enumerate() {
                let patterns: [i8; 16] = std::array::from_fn(|bits| -((bits >> bit & 1) as i8));
                let masked = _mm_and_si128(_mm_set1_epi8(value), cast(patterns));
                *table = _mm_sub_epi8(_mm_add_epi8(*table, masked), _mm_set1_epi8(value.min(0)));
                lift -= i16::from(value.min(0));
            }
        }
        Self { tables, lift }
    }

    /// The sums of 16 words, each of whose `quarters` share a register.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn sums(&self, quarters: [__m256i; 4]) -> __m256i {
        // The high byte of each number finds the sum under no bits, which is the table's lift.
        let mut sums = _mm256_set1_epi16(self.lift.wrapping_mul(-0x0101));
        for (mut bits, tables) in quarters.into_iter().zip(self.tables.as_chunks::<4>().0) {
            for &table in tables {
                let places = _mm256_and_si256(bits, _mm256_set1_epi16(15));
                let found = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table), places);
                (sums, bits) = (_mm256_add_epi16(sums, found), _mm256_srli_epi16::<4>(bits));
            }
        }
        sums
    }
}

#[target_feature(enable = "avx2")]
fn masked_sums(words: &[OfWord], codes: FlatRows, picks: &Sixteen) -> [i32; LANES] {
    assert!(codes.get(picks.iter().copied().fold(0, u32::max)).len() >= 8 * words.len() + 8);
    let mut totals = [_mm256_setzero_si256(); 2];
    for (step, pair) in words.chunks(2).enumerate() {
        let start = codes.bytes.as_ptr().wrapping_add(16 * step);
        let of = |lane: usize| start.wrapping_add(picks[lane] as usize * codes.stride).cast();
        let mut rows = [_mm256_setzero_si256(); 8];
        for (lane, row) in rows.iter_mut().enumerate() {
            // SAFETY: the assertion showed that each picked code is there, and has one word more than these.
            *row = unsafe { _mm256_loadu2_m128i(of(lane + 8), of(lane)) };
        }
        let [first, second] = transposed(rows);
        let mut sums = pair[0].sums(first);
        if let Some(word) = pair.get(1) {
            sums = _mm256_add_epi16(sums, word.sums(second));
        }
        for (total, half) in totals.iter_mut().zip(cast::<_, [__m128i; 2]>(sums)) {
            *total = _mm256_add_epi32(*total, _mm256_cvtepi16_epi32(half));
        }
    }
    cast(totals)
}

/// Each half of each of `rows` holds two words of a code. It gives each quarter of those words a register.
#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d, e, f, g, h]: [__m256i; 8]) -> [[__m256i; 4]; 2] {
    let quarters = |a, b, c, d| {
        let low = [_mm256_unpacklo_epi32(a, b), _mm256_unpacklo_epi32(c, d)];
        let high = [_mm256_unpackhi_epi32(a, b), _mm256_unpackhi_epi32(c, d)];
        [
            _mm256_unpacklo_epi64(low[0], low[1]),
            _mm256_unpackhi_epi64(low[0], low[1]),
            _mm256_unpacklo_epi64(high[0], high[1]),
            _mm256_unpackhi_epi64(high[0], high[1]),
        ]
    };
    let (low, high) = (|a, b| _mm256_unpacklo_epi16(a, b), |a, b| _mm256_unpackhi_epi16(a, b));
    [
        quarters(low(a, b), low(c, d), low(e, f), low(g, h)),
        quarters(high(a, b), high(c, d), high(e, f), high(g, h)),
    ]
}

#[cfg(test)]
mod tests {
    use lakepin_segment::vector::kernels;

    use super::*;

    #[test]
    fn tables_give_the_sums_of_the_plain_loop() {
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..400 {
            let values = [-63..=63, -63..=-63, 63..=63, -1..=0][round % 4].clone();
            let query = Vec::from_iter((0..768).map(|_| rng.i8(values.clone())));
            let signs = 64 * rng.usize(1..=12);
            let (stride, least) = (signs / 8 + rng.usize(8..=16), rng.choice([0, 255]).unwrap());
            let bytes = Vec::from_iter((0..20 * stride).map(|_| rng.u8(least..)));
            let (codes, picks) =
                (FlatRows { bytes: &bytes, stride }, [(); LANES].map(|()| rng.u32(..20)));
            let mut expected = [0; LANES];
            kernels::masked_sums(&query[..signs], codes, &picks, &mut expected);
            let sums =
                Avx2Tables::of(&query).map(|tables| tables.masked_sums(signs, codes, &picks));
            assert_eq!(sums, is_x86_feature_detected!("avx2").then_some(expected));
        }
    }
}
