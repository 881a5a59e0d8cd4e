//! The marks' signs as lines of the processor's cache, and the loop that turns nearly all of them away.
//!
//! A probe waits for the memory, and its lists are too short for the processor to see a pattern. So they are first
//! written out as one run of lines' numbers. The loop over those has no branch to mispredict, and asks far ahead.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use itertools::izip;

use crate::lanes::probe::ones;

/// A line is asked of the memory so many lines before it is read.
const LINES_AHEAD: usize = 96;
/// The numbers of a list's lines are written so many at a time, which is mostly all at once.
const LINES_AT_ONCE: usize = 16;

/// The signs of two, four or eight marks.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct SignLine(pub [u64; 8]);

impl SignLine {
    /// Room for so many `bytes` of signs.
    pub fn zeroed_for(bytes: usize) -> Vec<Self> {
        vec![Self::default(); bytes.div_ceil(size_of::<Self>())]
    }
}

/// A mark passes if at `most` so many of its `counted` signs differ from these.
pub(super) struct Test {
    /// Both repeat for each mark of a line.
    pub signs: SignLine,
    pub counted: SignLine,
    pub most: u32,
}

/// The lines of some lists, and room for those of their marks that pass.
#[derive(Default)]
pub(super) struct LineCourse {
    lines: Vec<u32>,
    /// For each, a bit for every word that is in its list.
    words: Vec<u8>,
    passed: Vec<u32>,
}

impl LineCourse {
    /// Writes out the lines of `lists` of marks that have so many `WORDS`.
    fn lay<const WORDS: usize>(&mut self, lists: &[Range<u32>]) {
        let words = |list: &Range<u32>| list.start as usize * WORDS..list.end as usize * WORDS;
        let lines = |words: &Range<usize>| words.start / 8..words.end.div_ceil(8);
        let lists = lists.iter().filter(|list| !list.is_empty()).map(words);
        let (count, mut end) = (lists.clone().map(|list| lines(&list).len()).sum::<usize>(), 0);
        self.lines.resize(count + LINES_AT_ONCE, 0);
        self.words.clear();
        self.words.resize(count, u8::MAX);
        for list in lists {
            let own = lines(&list);
            for done in (0..own.len()).step_by(LINES_AT_ONCE) {
                let some = self.lines[end + done..][..LINES_AT_ONCE].iter_mut();
                some.zip((own.start + done) as u32..).for_each(|(place, line)| *place = line);
            }
            self.words[end] = u8::MAX << (list.start % 8);
            end += own.len();
            self.words[end - 1] &= u8::MAX >> (list.end.wrapping_neg() % 8);
        }
        self.lines.truncate(count);
        self.words.resize(count.next_multiple_of(8), 0);
        self.passed.resize(self.passed.len().max(8 * (count / WORDS + 2)), 0);
    }

    /// How many marks pass, given a function that sets a bit for the first word of each such mark of a line.
    #[inline(always)]
    fn run<const WORDS: usize>(
        &mut self,
        lines: &[SignLine],
        passing: impl Fn(&SignLine) -> u8,
    ) -> usize {
        let (picks, passed, mut count) = (&self.lines[..], &mut self.passed[..], 0);
        picks.iter().take(LINES_AHEAD).for_each(|pick| ask_for(&lines[*pick as usize]));
        // A store to a place that depends on a line would hold up the reads after it. So this loop has none.
        for (place, (pick, words)) in picks.iter().zip(&mut self.words).enumerate() {
            if let Some(later) = picks.get(place + LINES_AHEAD) {
                ask_for(&lines[*later as usize]);
            }
            *words &= passing(&lines[*pick as usize]);
        }
        for (picks, firsts) in picks.chunks(8).zip(self.words.as_chunks::<8>().0) {
            for word in ones(u64::from_le_bytes(*firsts)) {
                passed[count] = picks[word / 8] * (8 / WORDS as u32) + (word % 8 / WORDS) as u32;
                count += 1;
            }
        }
        count
    }
}

impl Test {
    /// Those marks of some `lists` among `lines` that pass. Each has so many `axes`.
    pub fn passing<'a>(
        &self,
        (axes, lines): (usize, &[SignLine]),
        lists: &[Range<u32>],
        course: &'a mut LineCourse,
    ) -> &'a [u32] {
        let count = match axes {
            64 => self.passing_of::<1>(lines, lists, course),
            128 => self.passing_of::<2>(lines, lists, course),
            _ => self.passing_of::<4>(lines, lists, course),
        };
        &course.passed[..count]
    }

    fn passing_of<const WORDS: usize>(
        &self,
        lines: &[SignLine],
        lists: &[Range<u32>],
        course: &mut LineCourse,
    ) -> usize {
        course.lay::<WORDS>(lists);
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512vpopcntdq") && is_x86_feature_detected!("popcnt") {
            // SAFETY: the processor has the features that the function is compiled for.
            return unsafe { with_avx512::<WORDS>(self, lines, course) };
        }
        word_by_word::<WORDS>(self, lines, course)
    }
}

/// The second cache can wait for three times as many lines as the first.
#[inline(always)]
fn ask_for(_line: &SignLine) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(_line).cast());
    }
}

#[multiversion::multiversion(targets("x86_64+avx2+popcnt"))]
fn word_by_word<const WORDS: usize>(
    test: &Test,
    lines: &[SignLine],
    course: &mut LineCourse,
) -> usize {
    let (signs, counted) = (&test.signs.0[..WORDS], &test.counted.0[..WORDS]);
    course.run::<WORDS>(lines, |line| {
        let mut firsts = 0;
        for mark in line.0.as_chunks::<WORDS>().0.iter().rev() {
            let mut differences = 0;
            for (word, own, counted) in izip!(mark, signs, counted) {
                differences += ((u64::from_le(*word) ^ own) & counted).count_ones();
            }
            firsts = firsts << WORDS | u8::from(differences <= test.most);
        }
        firsts
    })
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vpopcntdq,popcnt")]
fn with_avx512<const WORDS: usize>(
    test: &Test,
    lines: &[SignLine],
    course: &mut LineCourse,
) -> usize {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    let (signs, counted) = (cast(test.signs), cast(test.counted));
    let most = _mm512_set1_epi64(test.most.into());
    course.run::<WORDS>(lines, |line| {
        let differences = _mm512_and_si512(_mm512_xor_si512(cast(*line), signs), counted);
        let mut counts = _mm512_popcnt_epi64(differences);
        if WORDS > 1 {
            counts = _mm512_add_epi64(counts, _mm512_shuffle_epi32::<0b01_00_11_10>(counts));
        }
        if WORDS > 2 {
            counts = _mm512_add_epi64(counts, _mm512_permutex_epi64::<0b01_00_11_10>(counts));
        }
        _mm512_mask_cmple_epi64_mask(u8::MAX / ((1 << WORDS) - 1), counts, most)
    })
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn compare<const WORDS: usize>(rng: &mut fastrand::Rng) {
        let mut line = |period: usize| {
            let words = [(); 8].map(|()| rng.u64(..));
            SignLine(std::array::from_fn(|word| words[word % period]))
        };
        let test = Test { signs: line(WORDS), counted: line(WORDS), most: 0 };
        let lines = (0..500).map(|_| line(8)).collect_vec();
        let list = |_| Some(rng.u32(..900)).map(|start| start..start + rng.u32(..100));
        let (lists, course) = ((0..30).filter_map(list).collect_vec(), &mut LineCourse::default());
        let counts = (0..32 * WORDS as u32).map(|most| {
            let test = Test { most, ..test };
            let passing = test.passing((64 * WORDS, &lines), &lists, course).to_vec();
            let count = word_by_word::<WORDS>(&test, &lines, course);
            assert_eq!(passing, course.passed[..count]);
            let passes = |mark: &u32| {
                let own = &bytemuck::cast_slice::<_, u64>(&lines)[*mark as usize * WORDS..];
                let words = izip!(&own[..WORDS], test.signs.0, test.counted.0);
                words.map(|(a, b, counted)| ((a ^ b) & counted).count_ones()).sum::<u32>() <= most
            };
            assert_eq!(passing, lists.iter().cloned().flatten().filter(passes).collect_vec());
            passing.len()
        });
        assert!(counts.unique().count() > 5);
    }

    #[test]
    fn every_processor_passes_the_marks_that_a_plain_count_does() {
        let rng = &mut fastrand::Rng::with_seed(1);
        [compare::<1>, compare::<2>, compare::<4>].into_iter().for_each(|compare| compare(rng));
    }
}
