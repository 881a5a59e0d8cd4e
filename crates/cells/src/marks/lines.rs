//! The marks' signs as lines of the processor's cache, and the loop that turns nearly all of them away.
//!
//! A probe waits for the memory, and its lists are too short for the processor to see a pattern. So they are first
//! written out as one run of lines' numbers. The loop over those has no branch to mispredict, and asks far ahead.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use itertools::izip;

use crate::lanes::probe::ones;
use crate::lanes::{LANES, ask_for, each};

/// The run is cut into so many parts, which are read in turn. The memory serves several lists sooner than one.
const STREAMS: usize = 8;
/// So many lines are tested together, since they can share the sums across a register.
const TOGETHER: usize = 4;
/// Lines are asked of the memory so many turns of their part before they are read.
const TURNS_AHEAD: usize = 3;
/// The numbers of a list's lines are written so many at a time, which is mostly all at once.
const LINES_AT_ONCE: usize = LANES;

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
    /// Only so many of those count.
    count: usize,
    /// For each, a bit for every word that is in its list.
    words: Vec<u8>,
    passed: Vec<u32>,
}

impl LineCourse {
    /// Writes out the lines of `lists` of marks that have so many `WORDS`.
    #[inline(always)]
    fn lay<const WORDS: usize>(&mut self, lists: &[Range<u32>]) {
        // No sum here can wrap, and checks for that would double the instructions.
        let (marks_a_line, mut end) = (8 / WORDS as u32, 0usize);
        let lines = |list: &Range<u32>| list.start / marks_a_line..list.end.div_ceil(marks_a_line);
        let lists = lists.iter().filter(|list| !list.is_empty());
        let count = lists.clone().map(|list| lines(list).len()).fold(0, usize::wrapping_add);
        self.lines.resize(self.lines.len().max(count + LINES_AT_ONCE), 0);
        self.words.clear();
        self.words.resize(count, u8::MAX);
        let (all, words) = (&mut self.lines[..], &mut self.words[..]);
        for list in lists {
            let (own, first) = (lines(list), end);
            end = end.wrapping_add(own.len());
            let (mut line, mut place) = (own.start, first);
            while place < end {
                let some: [u32; LINES_AT_ONCE] = each(|it| line.wrapping_add(it as u32));
                all[place..][..LINES_AT_ONCE].copy_from_slice(&some);
                line = line.wrapping_add(LINES_AT_ONCE as u32);
                place = place.wrapping_add(LINES_AT_ONCE);
            }
            let [before, behind] = [list.start, list.end.wrapping_neg()];
            words[first] = u8::MAX << (before % marks_a_line * WORDS as u32);
            words[end.wrapping_sub(1)] &= u8::MAX >> (behind % marks_a_line * WORDS as u32);
        }
        // The last few lines are filled up with one that has no word in a list.
        self.count = count.next_multiple_of(TOGETHER);
        self.lines[count..self.count].fill(0);
        self.words.resize(count.next_multiple_of(64), 0);
    }

    /// How many marks pass, given a function that sets a bit for the first word of each such mark of some lines.
    #[inline(always)]
    fn run<const WORDS: usize>(
        &mut self,
        lines: &[SignLine],
        passing: impl Fn([&SignLine; TOGETHER]) -> u32,
    ) -> usize {
        let picks = &self.lines[..self.count];
        let turns = picks.as_chunks::<TOGETHER>().0;
        let words = &mut self.words.as_chunks_mut::<TOGETHER>().0[..turns.len()];
        let length = turns.len().div_ceil(STREAMS);
        let ask = |place: usize| {
            if let Some(some) = turns.get(place) {
                some.iter().for_each(|line| ask_for(lines.as_ptr().wrapping_add(*line as usize)));
            }
        };
        for step in 0..TURNS_AHEAD.min(length) {
            (0..STREAMS).for_each(|stream| ask(stream * length + step));
        }
        // A store to a place that depends on a line would hold up the reads after it. So this loop has none.
        for step in 0..length {
            let mut place = step;
            while place < turns.len() {
                ask(place.wrapping_add(TURNS_AHEAD));
                let [a, b, c, d] = turns[place].map(|line| line as usize);
                let firsts = passing([&lines[a], &lines[b], &lines[c], &lines[d]]);
                words[place] = (u32::from_le_bytes(words[place]) & firsts).to_le_bytes();
                place = place.wrapping_add(length);
            }
        }
        // Few lines have a mark that passes, so 64 are tested with one branch.
        self.passed.clear();
        for (picks, words) in picks.chunks(64).zip(self.words.as_chunks::<64>().0) {
            let has_any = (0..64).fold(0, |any, line| any | u64::from(words[line] != 0) << line);
            for line in ones(has_any) {
                let number = |word: usize| picks[line] * (8 / WORDS as u32) + (word / WORDS) as u32;
                for word in ones(words[line].into()) {
                    self.passed.push(number(word));
                }
            }
        }
        self.passed.len()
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
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") {
            // SAFETY: as above.
            return unsafe { with_avx2::<WORDS>(self, lines, course) };
        }
        word_by_word::<WORDS>(self, lines, course)
    }
}

fn word_by_word<const WORDS: usize>(
    test: &Test,
    lines: &[SignLine],
    course: &mut LineCourse,
) -> usize {
    let (signs, counted) = (&test.signs.0[..WORDS], &test.counted.0[..WORDS]);
    let passing = |line: &SignLine| {
        let mut firsts = 0;
        for mark in line.0.as_chunks::<WORDS>().0.iter().rev() {
            let mut differences = 0;
            for (word, own, counted) in izip!(mark, signs, counted) {
                differences += ((u64::from_le(*word) ^ own) & counted).count_ones();
            }
            firsts = firsts << WORDS | u8::from(differences <= test.most);
        }
        firsts
    };
    course.run::<WORDS>(lines, |lines| u32::from_le_bytes(lines.map(passing)))
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,bmi1")]
fn with_avx2<const WORDS: usize>(
    test: &Test,
    lines: &[SignLine],
    course: &mut LineCourse,
) -> usize {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    let [[signs, _], [counted, _]]: [[__m256i; 2]; 2] = cast([test.signs, test.counted]);
    // Each half of a byte looks up how many of its counted signs differ.
    let ones = cast(std::array::from_fn::<u8, 32, _>(|half| (half % 16).count_ones() as u8));
    let (of_halves, most) = (_mm256_set1_epi8(15), test.most.min(64 * WORDS as u32));
    let of_low = _mm256_and_si256(counted, of_halves);
    let of_high = _mm256_and_si256(_mm256_srli_epi16::<4>(counted), of_halves);
    let counts = |words| {
        let bits = _mm256_xor_si256(words, signs);
        let low = _mm256_shuffle_epi8(ones, _mm256_and_si256(bits, of_low));
        let high =
            _mm256_shuffle_epi8(ones, _mm256_and_si256(_mm256_srli_epi16::<4>(bits), of_high));
        _mm256_sad_epu8(_mm256_add_epi8(low, high), _mm256_setzero_si256())
    };
    let of_line = |line: &SignLine| {
        let [first, last]: [__m256i; 2] = cast(*line);
        _mm256_packus_epi16(counts(first), counts(last))
    };
    let in_order = cast([[0u8, 1, 8, 9, 2, 3, 10, 11, 4, 5, 12, 13, 6, 7, 14, 15]; 2]);
    course.run::<WORDS>(lines, |[a, b, c, d]| {
        // Each word's count becomes a byte, and those are put back into the order of the words.
        let halves = [
            _mm256_packus_epi16(of_line(a), of_line(b)),
            _mm256_packus_epi16(of_line(c), of_line(d)),
        ];
        let packed = _mm256_packus_epi16(halves[0], halves[1]);
        let counts =
            _mm256_shuffle_epi8(_mm256_permute4x64_epi64::<0b11_01_10_00>(packed), in_order);
        let pairs = _mm256_maddubs_epi16(counts, _mm256_set1_epi8(1));
        let fours = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
        let failing = match WORDS {
            1 => _mm256_cmpgt_epi8(counts, _mm256_set1_epi8(most as i8)),
            2 => _mm256_cmpgt_epi16(pairs, _mm256_set1_epi16(most as i16)),
            _ => _mm256_cmpgt_epi32(fours, _mm256_set1_epi32(most as i32)),
        };
        !_mm256_movemask_epi8(failing) as u32 & (u32::MAX / ((1 << WORDS) - 1))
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
    let passing = |line: &SignLine| {
        let differences = _mm512_and_si512(_mm512_xor_si512(cast(*line), signs), counted);
        let mut counts = _mm512_popcnt_epi64(differences);
        if WORDS > 1 {
            counts = _mm512_add_epi64(counts, _mm512_shuffle_epi32::<0b01_00_11_10>(counts));
        }
        if WORDS > 2 {
            counts = _mm512_add_epi64(counts, _mm512_permutex_epi64::<0b01_00_11_10>(counts));
        }
        _mm512_mask_cmple_epi64_mask(u8::MAX / ((1 << WORDS) - 1), counts, most)
    };
    course.run::<WORDS>(lines, |[a, b, c, d]| {
        u32::from_le_bytes([passing(a), passing(b), passing(c), passing(d)])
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
        let counts = (0..32 * WORDS as u32).chain([64 * WORDS as u32, 300]).map(|most| {
            let test = Test { most, ..test };
            let passing = test.passing((64 * WORDS, &lines), &lists, course).to_vec();
            course.lay::<WORDS>(&lists);
            let count = word_by_word::<WORDS>(&test, &lines, course);
            assert_eq!(passing, course.passed[..count]);
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") {
                course.lay::<WORDS>(&lists);
                // SAFETY: the processor has the features that the function is compiled for.
                let count = unsafe { with_avx2::<WORDS>(&test, &lines, course) };
                assert_eq!(passing, course.passed[..count]);
            }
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
