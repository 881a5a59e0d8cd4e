//! The lanes of a processor with AVX2. It looks up the sums of four signs at a time in tables.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast};
use lakepin_segment::vector::kernels::FlatRows;

use super::{Ends, LANES, LaneScores, Lanes, Plain, Sixteen, fetch};
use crate::codes::Layer;
use crate::lanes::probe::{CodeProbe, Pass};
use crate::lanes::tables::{Avx2Tables, OfWord};

/// For each byte, the places of its set bits, a byte each.
const PLACES: [u64; 256] = {
    let (mut all, mut byte) = ([0; 256], 1usize);
    while byte < 256 {
        all[byte] = all[byte & (byte - 1)] << 8 | byte.trailing_zeros() as u64;
        byte += 1;
    }
    all
};

/// There is one only if the processor has every feature that [`Narrow::enter`] is compiled for, which
/// makes the instructions in this file safe.
#[derive(Clone, Copy)]
pub struct Narrow<'a> {
    probe: &'a CodeProbe,
    /// For each of its passes.
    tables: &'a [Avx2Tables],
}

impl<'a> Narrow<'a> {
    pub fn of(probe: &'a CodeProbe) -> Option<Self> {
        let tables = probe.narrow_tables.get_or_init(|| {
            let is_able = is_x86_feature_detected!("avx2")
                && is_x86_feature_detected!("bmi1")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("popcnt");
            // SAFETY: the processor has AVX2.
            let of_word = |values| unsafe { OfWord::new(values) };
            let of_pass =
                |it: &'a Pass| Avx2Tables(it.bytes.as_chunks().0.iter().map(of_word).collect());
            is_able.then(|| probe.passes.iter().map(of_pass).collect())
        });
        Some(Self { probe, tables: tables.as_deref()? })
    }

    #[inline(always)]
    pub fn enter<T>(self, body: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
        fn enter<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        // SAFETY: see the type.
        unsafe { enter(body) }
    }
}

impl Lanes for Narrow<'_> {
    #[inline(always)]
    fn read(self, codes: Layer, picks: &[Sixteen], later: &[Sixteen], reads: &mut [LaneScores]) {
        // SAFETY: see the type.
        unsafe { read(self, codes, picks, later, reads) }
    }

    #[inline(always)]
    fn at_most(self, values: [f32; LANES], bound: f32) -> u16 {
        let [low, high]: [__m256; 2] = cast(values);
        // SAFETY: see the type.
        unsafe {
            let low = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LE_OQ>(low, _mm256_set1_ps(bound)));
            let high = _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LE_OQ>(high, _mm256_set1_ps(bound)));
            (low | high << 8) as u16
        }
    }

    #[inline(always)]
    fn kept<T: Pod>(self, values: [T; LANES], mask: u16) -> [T; LANES] {
        let ([low, high], [first, last]) = (mask.to_le_bytes(), cast::<_, [__m256; 2]>(values));
        // SAFETY: see the type.
        unsafe {
            let places = |mask: u8| _mm_cvtsi64_si128(PLACES[usize::from(mask)] as i64);
            let first = _mm256_permutevar8x32_ps(first, _mm256_cvtepu8_epi32(places(low)));
            let last = _mm256_permutevar8x32_ps(last, _mm256_cvtepu8_epi32(places(high)));
            // The last eight move up to just behind those that are kept of the first.
            let count = _mm256_set1_epi32(low.count_ones() as i32);
            let from = _mm256_sub_epi32(cast([0, 1, 2, 3, 4, 5, 6, 7]), count);
            let last = _mm256_permutevar8x32_ps(last, from);
            cast([_mm256_blendv_ps(last, first, _mm256_castsi256_ps(from)), last])
        }
    }

    type Places = u64;

    #[inline(always)]
    fn places(self, word: u64) -> u64 {
        word
    }

    #[inline(always)]
    fn next_places(self, word: &mut u64) -> [u32; LANES] {
        if word.count_ones() > 8 {
            return Plain(self.probe).next_places(word);
        }
        // How many they are is too random to branch on. They are gathered as bytes, which stay in a register.
        let mut places = 0;
        for byte in 0..8 {
            places |= u64::from(word.trailing_zeros() % 64) << (8 * byte);
            *word &= word.wrapping_sub(1);
        }
        // SAFETY: see the type.
        cast([unsafe { _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(places as i64)) }; 2])
    }
}

#[inline(never)]
#[target_feature(enable = "avx2")]
fn read(
    narrow: Narrow,
    layer: Layer,
    picks: &[Sixteen],
    mut later: &[Sixteen],
    reads: &mut [LaneScores],
) {
    let greatest = picks.as_flattened().iter().copied().fold(0, u32::max);
    let (codes, words) = (layer.rows, layer.signs / 64);
    assert!(words >= 1 && codes.get(greatest).len() >= 8 * words + 8);
    reads.iter_mut().for_each(|read| read.sums = [0.0; LANES]);
    for (pass, Avx2Tables(tables)) in narrow.probe.passes.iter().zip(narrow.tables) {
        let (with_stride, work) =
            (|stride| FlatRows { stride, ..codes }, (picks, std::mem::take(&mut later)));
        // SAFETY: the assertion showed that every picked code is there, and has these words and one more.
        unsafe {
            // The commonest shapes are much faster where the compiler knows them.
            match (words, codes.stride) {
                (4, 40) => add_pass(pass, &tables[..4], with_stride(40), work, reads),
                (4, 48) => add_pass(pass, &tables[..4], with_stride(48), work, reads),
                _ => add_pass(pass, &tables[..words], codes, work, reads),
            }
        }
    }
}

/// # Safety
/// The processor has AVX2. Each picked code has a word for each of the `tables`, and then one more.
#[inline(always)]
unsafe fn add_pass(
    pass: &Pass,
    tables: &[OfWord],
    codes: FlatRows,
    (picks, later): (&[Sixteen], &[Sixteen]),
    reads: &mut [LaneScores],
) {
    for (index, (picks, read)) in picks.iter().zip(reads).enumerate() {
        if let Some(later) = later.get(index) {
            fetch(codes, later);
        }
        // SAFETY: the caller's promise.
        unsafe {
            let mut totals = [_mm256_setzero_si256(); 2];
            for (step, pair) in tables.chunks(2).enumerate() {
                let [first, second] = transposed(loaded(codes, picks, 16 * step));
                let mut sums = pair[0].sums(first);
                if let Some(word) = pair.get(1) {
                    sums = _mm256_add_epi16(sums, word.sums(second));
                }
                for (total, half) in totals.iter_mut().zip(cast::<_, [__m128i; 2]>(sums)) {
                    *total = _mm256_add_epi32(*total, _mm256_cvtepi16_epi32(half));
                }
            }
            read.ends = ends(codes, picks);
            pass.add(64 * tables.len(), cast(totals), &mut read.sums);
        }
    }
}

/// The 16 bytes at `offset` of each of two codes.
///
/// # Safety
/// The processor has AVX2, and both codes have those bytes.
#[inline(always)]
unsafe fn two(codes: FlatRows, [low, high]: [u32; 2], offset: usize) -> __m256i {
    let start = codes.bytes.as_ptr().wrapping_add(offset);
    let of = |pick: u32| start.wrapping_add((pick as usize).wrapping_mul(codes.stride)).cast();
    // SAFETY: the caller's promise.
    unsafe { _mm256_loadu2_m128i(of(high), of(low)) }
}

/// Those of the first eight `picks`, each beside those of one of the last eight.
///
/// # Safety
/// As for [`two`].
#[inline(always)]
unsafe fn loaded(codes: FlatRows, picks: &Sixteen, offset: usize) -> [__m256i; 8] {
    let mut rows: [__m256i; 8] = bytemuck::Zeroable::zeroed();
    for (lane, row) in rows.iter_mut().enumerate() {
        // SAFETY: the caller's promise.
        *row = unsafe { two(codes, [picks[lane], picks[lane + 8]], offset) };
    }
    rows
}

/// # Safety
/// The processor has AVX2, and each picked code has 16 bytes.
#[inline(always)]
unsafe fn ends(codes: FlatRows, picks: &Sixteen) -> Ends {
    let (mut ends, offset): ([[__m256i; 2]; 4], _) =
        (bytemuck::Zeroable::zeroed(), codes.stride - 16);
    for (half, picks) in picks.as_chunks::<8>().0.iter().enumerate() {
        // SAFETY: the caller's promise.
        let words = unsafe {
            by_word(
                two(codes, [picks[0], picks[4]], offset),
                two(codes, [picks[1], picks[5]], offset),
                two(codes, [picks[2], picks[6]], offset),
                two(codes, [picks[3], picks[7]], offset),
            )
        };
        ends.iter_mut().zip(words).for_each(|(halves, word)| halves[half] = word);
    }
    cast(ends)
}

/// Transposes four by four numbers of 32 bits, in each half of the registers.
#[inline]
#[target_feature(enable = "avx2")]
fn by_word(a: __m256i, b: __m256i, c: __m256i, d: __m256i) -> [__m256i; 4] {
    let low = [_mm256_unpacklo_epi32(a, b), _mm256_unpacklo_epi32(c, d)];
    let high = [_mm256_unpackhi_epi32(a, b), _mm256_unpackhi_epi32(c, d)];
    [
        _mm256_unpacklo_epi64(low[0], low[1]),
        _mm256_unpackhi_epi64(low[0], low[1]),
        _mm256_unpacklo_epi64(high[0], high[1]),
        _mm256_unpackhi_epi64(high[0], high[1]),
    ]
}

/// Each half of each of `rows` holds two words of a code. It gives each quarter of those words a register.
#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d, e, f, g, h]: [__m256i; 8]) -> [[__m256i; 4]; 2] {
    let (low, high) = (|a, b| _mm256_unpacklo_epi16(a, b), |a, b| _mm256_unpackhi_epi16(a, b));
    [
        by_word(low(a, b), low(c, d), low(e, f), low(g, h)),
        by_word(high(a, b), high(c, d), high(e, f), high(g, h)),
    ]
}

impl OfWord {
    /// None of the `values` is beyond ±63.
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
