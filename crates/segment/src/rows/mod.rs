//! Sets of a segment's row numbers.
//!
//! A set is a bitmap in 64-row words. Where few words hold a row, only those are kept, each with
//! its place. Similar rows have near numbers, so a rare word or label fills few words, and an
//! intersection costs one step for each word of its rarer side.

mod algebra;
mod among;
mod build;
mod count;
mod encoding;
mod partition;
mod places;
mod postings;
mod ranks;
#[cfg(test)]
mod tests;
mod window;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use itertools::{Either, Itertools};
use lakepin_blocks::Weight;

pub use among::{Among, narrowed};
pub use build::RowBits;
use build::{SortedWords, words_of_run};
use count::count_bits_and_words;
pub use encoding::{encode_sorted, for_each_encoded};
pub use partition::Partition;
use places::Places;
pub use postings::Postings;
pub use ranks::{RankCursor, Ranks};
pub use window::RowWindow;

const WORD_ROWS: u32 = u64::BITS;
/// A set keeps its empty words too once one word in this many holds a row.
const DENSE_FROM_ONE_IN: usize = 4;
/// Room for this many unused words is not worth giving back.
const SPARE_WORDS: usize = 256;

/// An immutable set of row numbers, cheap to clone.
#[derive(Clone, Default)]
pub struct RowSet(Arc<BitWords>);

#[derive(Default)]
struct BitWords {
    /// The ascending place of each of `words`, none of them zero. Absent if no word is left out.
    places: Option<Places>,
    /// The last is not zero.
    words: Vec<u64>,
    len: u32,
}

impl RowSet {
    /// The set without rows.
    pub fn empty() -> Self {
        Self::default()
    }

    /// Every row of a segment of `rows` rows.
    pub fn all(rows: u32) -> Self {
        let mut words = vec![u64::MAX; rows.div_ceil(WORD_ROWS) as usize];
        if let Some(last) = words.last_mut() {
            *last >>= rows.wrapping_neg() % WORD_ROWS;
        }
        Self(Arc::new(BitWords { places: None, words, len: rows }))
    }

    /// The set of `rows`, which never descend. To gather rows in any order, use [`RowBits`].
    pub fn from_sorted(rows: impl IntoIterator<Item = u32>) -> Self {
        let mut words = SortedWords::default();
        rows.into_iter().for_each(|row| words.add(row / WORD_ROWS, 1 << (row % WORD_ROWS)));
        words.finish()
    }

    /// The rows of `ranges`, which ascend and are not empty.
    pub fn from_ranges(ranges: impl ExactSizeIterator<Item = Range<u32>>) -> Self {
        let mut words = SortedWords::with_capacity(5 * ranges.len());
        ranges.flat_map(words_of_run).for_each(|(place, word)| words.add(place, word));
        Self::of_places(words.places, words.words)
    }

    /// The set in which bit `row % 64` of `words[row / 64]` tells whether it holds `row`.
    pub fn from_words(mut words: Vec<u64>) -> Self {
        words.truncate(words.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
        let (len, occupied) = count_bits_and_words(&words);
        if occupied * DENSE_FROM_ONE_IN >= words.len() {
            words.shrink_to_fit();
            return Self(Arc::new(BitWords { places: None, words, len }));
        }
        Self::of_occupied(occupied, (0..).zip(words))
    }

    /// Keeps the ascending `words` that are not zero, of which there are `occupied` at most.
    fn of_occupied(occupied: usize, words: impl Iterator<Item = (u32, u64)>) -> Self {
        let (mut places, mut kept, mut count) = (vec![0; occupied + 1], vec![0; occupied + 1], 0);
        // Writing every word and stepping past only the occupied ones needs no branch.
        for (place, word) in words {
            (places[count], kept[count]) = (place, word);
            count += usize::from(word != 0);
        }
        places.truncate(count);
        kept.truncate(count);
        if occupied - count > SPARE_WORDS {
            places.shrink_to_fit();
            kept.shrink_to_fit();
        }
        Self::of_places(places, kept)
    }

    fn of_places(places: Vec<u32>, words: Vec<u64>) -> Self {
        let (len, _) = count_bits_and_words(&words);
        let span = places.last().map_or(0, |&last| last as usize + 1);
        if words.len() * DENSE_FROM_ONE_IN >= span {
            let mut dense = vec![0; span];
            places.iter().zip(words).for_each(|(&place, word)| dense[place as usize] = word);
            return Self(Arc::new(BitWords { places: None, words: dense, len }));
        }
        Self(Arc::new(BitWords { places: Some(Places::new(places)), words, len }))
    }

    /// How many rows it holds.
    pub fn len(&self) -> u32 {
        self.0.len
    }

    /// Whether it holds no row.
    pub fn is_empty(&self) -> bool {
        self.0.len == 0
    }

    /// One more than its highest row, or zero.
    pub fn end(&self) -> u32 {
        let Some(last) = self.0.words.last() else { return 0 };
        (self.span() as u32 - 1) * WORD_ROWS + (WORD_ROWS - last.leading_zeros())
    }

    /// Whether it holds `row`.
    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.word_at(row / WORD_ROWS) >> (row % WORD_ROWS) & 1 == 1
    }

    /// Its rows, ascending.
    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.words().flat_map(rows_of_word)
    }

    /// Puts the same into `rows`, in place of what that held.
    pub fn list_into(&self, rows: &mut Vec<u32>) {
        list_rows(self, rows);
    }

    /// Its rows within `range`, ascending.
    pub fn iter_range(&self, range: Range<u32>) -> impl Iterator<Item = u32> + '_ {
        self.words_within(range).flat_map(rows_of_word)
    }

    /// How many of its rows lie within `range`.
    pub fn count_range(&self, range: Range<u32>) -> u32 {
        self.words_within(range).map(|(_, word)| word.count_ones()).sum()
    }

    /// The words as in [`RowSet::from_words`], for a segment of `rows` rows.
    pub fn to_words(&self, rows: u32) -> Vec<u64> {
        let mut words = vec![0; rows.div_ceil(WORD_ROWS) as usize];
        self.apply_to(&mut words, |_, word| word);
        words
    }

    fn dense(&self) -> Option<&[u64]> {
        self.0.places.is_none().then_some(&self.0.words)
    }

    fn places(&self) -> Option<&[u32]> {
        self.0.places.as_ref().map(|places| &places.list[..])
    }

    /// The number of words up to its last, empty ones included.
    fn span(&self) -> usize {
        let last_place = self.places().and_then(<[u32]>::last);
        last_place.map_or(self.0.words.len(), |&last| last as usize + 1)
    }

    /// Each stored word, with its place.
    pub(crate) fn words(&self) -> impl Iterator<Item = (u32, u64)> + '_ {
        self.stored_words(0..self.0.words.len())
    }

    fn stored_words(&self, indexes: Range<usize>) -> impl Iterator<Item = (u32, u64)> + '_ {
        let words = self.0.words[indexes.clone()].iter().copied();
        match self.places() {
            None => Either::Left((indexes.start as u32..).zip(words)),
            Some(places) => Either::Right(places[indexes].iter().copied().zip(words)),
        }
    }

    /// The stored words that overlap `range`, without their rows outside it.
    fn words_within(&self, range: Range<u32>) -> impl Iterator<Item = (u32, u64)> + '_ {
        let index_of = |place: u32| match &self.0.places {
            None => self.0.words.len().min(place as usize),
            Some(places) => places.find(place).0,
        };
        let start = index_of(range.start / WORD_ROWS);
        let end = if range.is_empty() { start } else { index_of(range.end.div_ceil(WORD_ROWS)) };
        self.stored_words(start..end).map(move |(place, word)| {
            (place, word & bits_below(place, range.end) & !bits_below(place, range.start))
        })
    }

    #[inline(always)]
    fn word_at(&self, place: u32) -> u64 {
        let (index, is_stored) = match &self.0.places {
            None => (place as usize, true),
            Some(places) => places.find(place),
        };
        self.0.words.get(index).map_or(0, |word| word * u64::from(is_stored))
    }

    /// Replaces each of the dense `targets` that it has a word for by `with(target, word)`.
    fn apply_to(&self, targets: &mut [u64], with: impl Fn(u64, u64) -> u64) {
        let words = &self.0.words;
        let Some(places) = self.places() else {
            return targets.iter_mut().zip(words).for_each(|(to, &word)| *to = with(*to, word));
        };
        for (&place, &word) in places.iter().zip(words) {
            let Some(target) = targets.get_mut(place as usize) else { break };
            *target = with(*target, word);
        }
    }
}

/// The bits of the word at `place` that stand for rows below `bound`.
#[inline]
fn bits_below(place: u32, bound: u32) -> u64 {
    !u64::MAX.unbounded_shl(bound.saturating_sub(place * WORD_ROWS))
}

fn rows_of_word((place, mut word): (u32, u64)) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros())?;
        word &= word - 1;
        Some(place * WORD_ROWS + bit)
    })
}

/// A few rows of each word are written whether it has them or not, so most words need no branch.
#[multiversion::multiversion(targets("x86_64+avx2+popcnt+bmi1+bmi2"))]
fn list_rows(set: &RowSet, rows: &mut Vec<u32>) {
    const AT_ONCE: usize = 4;
    rows.resize(set.len() as usize + AT_ONCE, 0);
    let (slots, mut count) = (&mut rows[..], 0);
    for (place, mut word) in set.words() {
        let end = count + word.count_ones() as usize;
        loop {
            for slot in &mut slots[count..][..AT_ONCE] {
                *slot = place.wrapping_mul(WORD_ROWS).wrapping_add(word.trailing_zeros());
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
            count += AT_ONCE;
        }
        count = end;
    }
    rows.truncate(count);
}

impl PartialEq for RowSet {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.and_len(other) == self.len()
    }
}

impl Eq for RowSet {}

impl fmt::Debug for RowSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

impl FromIterator<u32> for RowSet {
    /// Gathers rows in any order.
    fn from_iter<I: IntoIterator<Item = u32>>(rows: I) -> Self {
        Self::from_sorted(rows.into_iter().sorted_unstable())
    }
}

impl Weight for RowSet {
    fn weight(&self) -> usize {
        size_of::<BitWords>()
            + self.0.words.weight()
            + self.0.places.as_ref().map_or(0, Places::weight)
    }
}
