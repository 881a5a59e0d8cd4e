//! The lanes of a processor with AVX-512. It looks up the sums of four signs at a time in tables.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast};
use lakepin_segment::vector::kernels::FlatRows;

use super::{LANES, LaneScores, Lanes, Sixteen, each, fetch};
use crate::codes::Layer;
use crate::lanes::probe::{CodeProbe, Pass, running_sums};
use crate::lanes::tables::Avx512Tables;

impl Avx512Tables {
    /// No value of `query` is beyond ±63.
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    fn of(query: &[i8]) -> Self {
        const PATTERNS: [u64; 4] = [0xAAAA, 0xCCCC, 0xF0F0, 0xFF00];
        let half = |values: &[i8; 32], half: usize| {
            let values = _mm512_castsi256_si512(cast(*values));
            (0..4).fold(_mm512_setzero_si512(), |sums, bit| {
                let places: [u8; 64] =
                    std::array::from_fn(|at| (at / 16 * 8 + 4 * half + bit) as u8);
                let value = _mm512_permutexvar_epi8(cast(places), values);
                let lifted = _mm512_sub_epi8(sums, _mm512_min_epi8(value, _mm512_setzero_si512()));
                _mm512_mask_add_epi8(lifted, PATTERNS[bit] * 0x0001_0001_0001_0001, lifted, value)
            })
        };
        let words = query.as_chunks().0.iter().map(|values| [half(values, 0), half(values, 1)]);
        Self { words: words.collect(), lifts: running_sums(query, |it| -it.min(0)) }
    }
}

/// There is one only if the processor has every feature that [`Wide::enter`] is compiled for, which
/// makes the instructions in this file safe.
#[derive(Clone, Copy)]
pub struct Wide<'a> {
    probe: &'a CodeProbe,
    /// For each of its passes.
    tables: &'a [Avx512Tables],
}

impl<'a> Wide<'a> {
    pub fn of(probe: &'a CodeProbe) -> Option<Self> {
        let tables = probe.wide_tables.get_or_init(|| {
            let is_able = is_x86_feature_detected!("avx512bw")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("avx512vbmi")
                && is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512vnni")
                && is_x86_feature_detected!("bmi2")
                && is_x86_feature_detected!("popcnt");
            // SAFETY: the processor has the features that the function is compiled for.
            is_able.then(|| {
                probe.passes.iter().map(|it| unsafe { Avx512Tables::of(&it.bytes) }).collect()
            })
        });
        Some(Self { probe, tables: tables.as_deref()? })
    }

    #[inline(always)]
    pub fn enter<T>(self, body: impl FnOnce() -> T) -> T {
        #[target_feature(
            enable = "avx512bw,avx512vl,avx512vbmi,avx512vbmi2,avx512vnni,bmi2,popcnt"
        )]
        fn enter<T>(body: impl FnOnce() -> T) -> T {
            body()
        }
        // SAFETY: see the type.
        unsafe { enter(body) }
    }
}

impl Lanes for Wide<'_> {
    #[inline(always)]
    fn read(self, codes: Layer, picks: &[Sixteen], later: &[Sixteen], reads: &mut [LaneScores]) {
        // SAFETY: see the type.
        unsafe { read(self, codes, picks, later, reads) }
    }

    #[inline(always)]
    fn at_most(self, values: [f32; LANES], bound: f32) -> u16 {
        // SAFETY: see the type.
        unsafe { _mm512_cmp_ps_mask::<_CMP_LE_OQ>(cast(values), _mm512_set1_ps(bound)) }
    }

    #[inline(always)]
    fn kept<T: Pod>(self, values: [T; LANES], mask: u16) -> [T; LANES] {
        // SAFETY: see the type.
        cast(unsafe { _mm512_mask_compress_epi32(cast(values), mask, cast(values)) })
    }

    /// A byte each.
    type Places = __m512i;

    #[inline(always)]
    fn places(self, word: u64) -> __m512i {
        const PLACES: [u8; 64] = {
            let (mut places, mut place) = ([0; 64], 0);
            while place < 64 {
                (places[place], place) = (place as u8, place + 1);
            }
            places
        };
        // SAFETY: see the type.
        unsafe { _mm512_mask_compress_epi8(cast(PLACES), word, cast(PLACES)) }
    }

    #[inline(always)]
    fn next_places(self, places: &mut __m512i) -> [u32; LANES] {
        // SAFETY: see the type.
        unsafe {
            let first = _mm512_castsi512_si128(*places);
            *places = _mm512_alignr_epi32::<4>(*places, *places);
            cast(_mm512_cvtepu8_epi32(first))
        }
    }
}

#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vnni")]
fn read(
    wide: Wide,
    layer: Layer,
    picks: &[Sixteen],
    mut later: &[Sixteen],
    reads: &mut [LaneScores],
) {
    let greatest = picks.as_flattened().iter().copied().fold(0, u32::max);
    let (codes, words) = (layer.rows, layer.signs / 64 * 2);
    assert!(words >= 2 && codes.get(greatest).len() >= 4 * words + 8);
    reads.iter_mut().for_each(|read| read.sums = [0.0; LANES]);
    for (pass, tables) in wide.probe.passes.iter().zip(wide.tables) {
        let (words, lift) = (&tables.words[..words], tables.lifts[words / 2]);
        let (with_stride, work) =
            (|stride| FlatRows { stride, ..codes }, (picks, std::mem::take(&mut later)));
        // SAFETY: the assertion showed that every picked code is there, and has these words and two more.
        unsafe {
            // The commonest shapes are much faster where the compiler knows them.
            match (words.len(), codes.stride) {
                (2, 16) => add_pass(pass, (&words[..2], lift), with_stride(16), work, reads),
                (2, 24) => add_pass(pass, (&words[..2], lift), with_stride(24), work, reads),
                (8, 40) => add_pass(pass, (&words[..8], lift), with_stride(40), work, reads),
                (8, 48) => add_pass(pass, (&words[..8], lift), with_stride(48), work, reads),
                _ => add_pass(pass, (words, lift), codes, work, reads),
            }
        }
    }
}

/// # Safety
/// The processor has the features of [`read`]. Each picked code has a word for each of the `tables`, which
/// come in pairs, and then two more.
#[inline(always)]
unsafe fn add_pass(
    pass: &Pass,
    (tables, lift): (&[[__m512i; 2]], i32),
    codes: FlatRows,
    (picks, later): (&[Sixteen], &[Sixteen]),
    reads: &mut [LaneScores],
) {
    let start =
        |pick: u32| codes.bytes.as_ptr().wrapping_add((pick as usize).wrapping_mul(codes.stride));
    for (index, (picks, read)) in picks.iter().zip(reads).enumerate() {
        if let Some(later) = later.get(index) {
            fetch(codes, later);
        }
        // SAFETY: the caller's promise.
        unsafe {
            // Codes that follow one another need one address, which leaves the registers to the sums.
            if *picks == each(|lane| picks[0].wrapping_add(lane as u32)) {
                let starts =
                    each(|lane| start(picks[0]).wrapping_add(lane.wrapping_mul(codes.stride)));
                add_sixteen(pass, (tables, lift), (&starts, codes.stride), read);
            } else {
                let starts = each(|lane| start(picks[lane]));
                add_sixteen(pass, (tables, lift), (&starts, codes.stride), read);
            }
        }
    }
}

/// # Safety
/// As for [`add_pass`], of the codes of some `length` at these `starts`.
#[inline(always)]
unsafe fn add_sixteen(
    pass: &Pass,
    (tables, lift): (&[[__m512i; 2]], i32),
    (starts, length): (&[*const u8; LANES], usize),
    read: &mut LaneScores,
) {
    let (quads, pair) = tables.as_chunks::<4>();
    // SAFETY: the caller's promise.
    unsafe {
        let mut totals = [_mm512_set1_epi32(-lift), _mm512_setzero_si512()];
        for (index, quad) in quads.iter().enumerate() {
            let words = transposed(starts, 16 * index);
            for word in 0..4 {
                add_word(&mut totals, words[word], &quad[word]);
            }
        }
        if let [first, second] = pair {
            let words = transposed(starts, 16 * quads.len());
            add_word(&mut totals, words[0], first);
            add_word(&mut totals, words[1], second);
        }
        read.ends = cast(transposed(starts, length - 16));
        pass.add(32 * tables.len(), cast(_mm512_add_epi32(totals[0], totals[1])), &mut read.sums);
    }
}

/// The four words at `offset` of each of 16 codes, one word of all of them to a register.
///
/// # Safety
/// The processor has the features of [`read`]. Each code has 16 bytes from there on.
#[inline(always)]
unsafe fn transposed(codes: &[*const u8; LANES], offset: usize) -> [__m512i; 4] {
    // SAFETY: the caller's promise.
    unsafe {
        let mut rows = [_mm512_setzero_si512(); 4];
        for (at, row) in rows.iter_mut().enumerate() {
            let words = |quarter: usize| codes[4 * quarter + at].add(offset).cast();
            *row = _mm512_castsi128_si512(_mm_loadu_si128(words(0)));
            *row = _mm512_inserti32x4::<1>(*row, _mm_loadu_si128(words(1)));
            *row = _mm512_inserti32x4::<2>(*row, _mm_loadu_si128(words(2)));
            *row = _mm512_inserti32x4::<3>(*row, _mm_loadu_si128(words(3)));
        }
        let [a, b, c, d] = rows;
        let low = [_mm512_unpacklo_epi32(a, b), _mm512_unpacklo_epi32(c, d)];
        let high = [_mm512_unpackhi_epi32(a, b), _mm512_unpackhi_epi32(c, d)];
        [
            _mm512_unpacklo_epi64(low[0], low[1]),
            _mm512_unpackhi_epi64(low[0], low[1]),
            _mm512_unpacklo_epi64(high[0], high[1]),
            _mm512_unpackhi_epi64(high[0], high[1]),
        ]
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vnni")]
fn add_word(totals: &mut [__m512i; 2], word: __m512i, tables: &[__m512i; 2]) {
    for (half, bits) in [word, _mm512_srli_epi16::<4>(word)].into_iter().enumerate() {
        // Each byte's low four bits, and which of the word's four tables they look into.
        let (low, table) = (_mm512_set1_epi8(15), _mm512_set1_epi32(0x3020_1000));
        let places = _mm512_ternarylogic_epi32::<0xEA>(bits, low, table);
        let values = _mm512_permutexvar_epi8(places, tables[half]);
        totals[half] = _mm512_dpbusd_epi32(totals[half], values, _mm512_set1_epi8(1));
    }
}
