//! The marks' signs as lines of the processor's cache, and the loop that turns nearly all of them away.
//!
//! A probe waits for the memory, and its lists are too short for the processor to see a pattern. So they are first
//! written out as one run of lines' numbers. The loop over those has no branch to mispredict, and asks far ahead.

use bytemuck::{Pod, Zeroable};
use itertools::izip;

/// A line is asked of the memory so many lines before it is read.
const LINES_AHEAD: usize = 96;

/// The signs of two, four or eight marks.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct Line(pub [u64; 8]);

impl Line {
    /// Room for so many `bytes` of signs.
    pub fn zeroed_for(bytes: usize) -> Vec<Self> {
        vec![Self::default(); bytes.div_ceil(size_of::<Self>())]
    }
}

/// A mark passes if at `most` so many of its `counted` signs differ from these.
pub(super) struct Test {
    /// Both repeat for each mark of a line.
    pub signs: Line,
    pub counted: Line,
    pub most: u32,
}

impl Test {
    /// The places of those `picks` among `lines` in which a mark of so many `axes` passes.
    pub fn passing(&self, axes: usize, lines: &[Line], picks: &[u32]) -> Vec<usize> {
        match axes {
            64 => self.passing_of::<1>(lines, picks),
            128 => self.passing_of::<2>(lines, picks),
            _ => self.passing_of::<4>(lines, picks),
        }
    }

    fn passing_of<const WORDS: usize>(&self, lines: &[Line], picks: &[u32]) -> Vec<usize> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vpopcntdq") {
            // SAFETY: the processor has the feature that the function is compiled for.
            return unsafe { with_avx512::<WORDS>(self, lines, picks) };
        }
        word_by_word::<WORDS>(self, lines, picks)
    }
}

#[inline(always)]
fn places_where(lines: &[Line], picks: &[u32], passes: impl Fn(&Line) -> bool) -> Vec<usize> {
    let mut places = Vec::new();
    picks.iter().take(LINES_AHEAD).for_each(|pick| ask_for(&lines[*pick as usize]));
    for (place, pick) in picks.iter().enumerate() {
        if let Some(later) = picks.get(place + LINES_AHEAD) {
            ask_for(&lines[*later as usize]);
        }
        if passes(&lines[*pick as usize]) {
            places.push(place);
        }
    }
    places
}

/// The second cache can wait for three times as many lines as the first.
#[inline(always)]
fn ask_for(_line: &Line) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(_line).cast());
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+popcnt"))]
fn word_by_word<const WORDS: usize>(test: &Test, lines: &[Line], picks: &[u32]) -> Vec<usize> {
    let (signs, counted) = (&test.signs.0[..WORDS], &test.counted.0[..WORDS]);
    places_where(lines, picks, |line| {
        let mut fewest = u32::MAX;
        for mark in line.0.as_chunks::<WORDS>().0 {
            let mut differences = 0;
            for (word, own, counted) in izip!(mark, signs, counted) {
                differences += ((u64::from_le(*word) ^ own) & counted).count_ones();
            }
            fewest = fewest.min(differences);
        }
        fewest <= test.most
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vpopcntdq")]
fn with_avx512<const WORDS: usize>(test: &Test, lines: &[Line], picks: &[u32]) -> Vec<usize> {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    let (signs, counted) = (cast(test.signs), cast(test.counted));
    let most = _mm512_set1_epi64(test.most.into());
    places_where(lines, picks, |line| {
        let differences = _mm512_and_si512(_mm512_xor_si512(cast(*line), signs), counted);
        let mut counts = _mm512_popcnt_epi64(differences);
        if WORDS > 1 {
            counts = _mm512_add_epi64(counts, _mm512_shuffle_epi32::<0b01_00_11_10>(counts));
        }
        if WORDS > 2 {
            counts = _mm512_add_epi64(counts, _mm512_permutex_epi64::<0b01_00_11_10>(counts));
        }
        _mm512_cmple_epi64_mask(counts, most) != 0
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn compare<const WORDS: usize>(rng: &mut fastrand::Rng) {
        let mut line = |period: usize| {
            let words = [(); 8].map(|()| rng.u64(..));
            Line(std::array::from_fn(|word| words[word % period]))
        };
        let test = Test { signs: line(WORDS), counted: line(WORDS), most: 0 };
        let lines = (0..500).map(|_| line(8)).collect_vec();
        let picks = (0..300).map(|_| rng.u32(..500)).collect_vec();
        let counts = (0..32 * WORDS as u32).map(|most| {
            let test = Test { most, ..test };
            let passing = test.passing(64 * WORDS, &lines, &picks);
            assert_eq!(passing, word_by_word::<WORDS>(&test, &lines, &picks));
            passing.len()
        });
        assert!(counts.unique().count() > 5);
    }

    #[test]
    fn every_processor_passes_the_same_lines() {
        let rng = &mut fastrand::Rng::with_seed(1);
        [compare::<1>, compare::<2>, compare::<4>].into_iter().for_each(|compare| compare(rng));
    }
}
