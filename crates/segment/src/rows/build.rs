//! Gathers rows into a [`RowSet`].

use std::ops::Range;

use lakepin_blocks::Result;

use super::encoding::{any_word, for_each_word};
use super::{RowSet, WORD_ROWS, bits_below};

/// Gathers a segment's rows in any order, in one bit a row.
pub struct RowBits {
    rows: u32,
    words: Vec<u64>,
}

impl RowBits {
    /// Starts with none of `rows` rows.
    pub fn new(rows: u32) -> Self {
        Self { rows, words: vec![0; rows.div_ceil(WORD_ROWS) as usize] }
    }

    /// Starts with the rows of `set`, out of `rows` rows.
    pub fn of(set: &RowSet, rows: u32) -> Self {
        Self { rows, words: set.to_words(rows) }
    }

    /// Whether it holds `row`, which must be one of the segment's.
    #[inline]
    pub fn contains(&self, row: u32) -> bool {
        self.words[(row / WORD_ROWS) as usize] >> (row % WORD_ROWS) & 1 == 1
    }

    /// Adds `row`, which must be one of the segment's.
    #[inline]
    pub fn insert(&mut self, row: u32) {
        self.words[(row / WORD_ROWS) as usize] |= 1 << (row % WORD_ROWS);
    }

    /// Adds the rows of a set as [`RowSet::encode`] wrote it.
    #[inline]
    pub fn insert_encoded(&mut self, bytes: &[u8]) -> Result<()> {
        for_each_word(bytes, self.rows, |place, word| self.words[place as usize] |= word)
    }

    /// How many rows of an encoded set it holds.
    #[inline]
    pub fn count_encoded(&self, bytes: &[u8]) -> Result<u32> {
        let mut count = 0;
        let add = |place, word: u64| count += (self.words[place as usize] & word).count_ones();
        for_each_word(bytes, self.rows, add).map(|()| count)
    }

    /// Whether it holds any row of an encoded set.
    #[inline]
    pub fn meets_encoded(&self, bytes: &[u8]) -> Result<bool> {
        any_word(bytes, self.rows, |(place, word)| self.words[place as usize] & word != 0)
    }

    /// Adds the rows of `set`.
    pub fn insert_set(&mut self, set: &RowSet) {
        set.apply_to(&mut self.words, |word, added| word | added);
    }

    /// Drops the rows that `set` lacks.
    pub fn retain_set(&mut self, set: &RowSet) {
        let mut next = 0;
        for &place in set.places().unwrap_or_default() {
            self.words.iter_mut().take(place as usize).skip(next).for_each(|word| *word = 0);
            next = place as usize + 1;
        }
        self.words.iter_mut().skip(set.span()).for_each(|word| *word = 0);
        set.apply_to(&mut self.words, |word, kept| word & kept);
    }

    /// Adds the rows of `other`.
    pub fn insert_all(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, added)| *word |= added);
    }

    /// Drops the rows of `other`.
    pub fn remove_all(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, removed)| *word &= !removed);
    }

    /// The rows that it holds.
    pub fn finish(self) -> RowSet {
        RowSet::from_words(self.words)
    }
}

/// Gathers words whose places never descend.
#[derive(Default)]
pub(super) struct SortedWords {
    pub places: Vec<u32>,
    pub words: Vec<u64>,
}

impl SortedWords {
    pub fn with_capacity(words: usize) -> Self {
        Self { places: Vec::with_capacity(words), words: Vec::with_capacity(words) }
    }

    /// Adds the rows of `word`, which is not zero.
    #[inline]
    pub fn add(&mut self, place: u32, word: u64) {
        match (self.places.last(), self.words.last_mut()) {
            (Some(&last), Some(gathered)) if last == place => *gathered |= word,
            (last, _) => {
                assert!(last.is_none_or(|&last| last < place), "rows must not descend");
                self.places.push(place);
                self.words.push(word);
            }
        }
    }

    pub fn finish(mut self) -> RowSet {
        self.places.shrink_to_fit();
        self.words.shrink_to_fit();
        RowSet::of_places(self.places, self.words)
    }
}

/// The words that make up `run`, each with its place.
#[inline]
pub(super) fn words_of_run(run: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    let places = run.start / WORD_ROWS..run.end.div_ceil(WORD_ROWS);
    places.map(move |place| (place, bits_below(place, run.end) & !bits_below(place, run.start)))
}
