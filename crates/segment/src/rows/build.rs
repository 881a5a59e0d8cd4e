//! Gathers rows into a [`RowSet`].

use std::ops::Range;

use lakepin_blocks::Result;

use super::encoding::for_each_word;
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

    /// The rows that were added.
    pub fn finish(self) -> RowSet {
        RowSet::from_words(self.words)
    }
}

/// Gathers words whose places never descend.
#[derive(Default)]
pub(super) struct SortedWords {
    places: Vec<u32>,
    words: Vec<u64>,
}

impl SortedWords {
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

    pub fn finish(self) -> RowSet {
        RowSet::of_places(self.places, self.words)
    }
}

/// The words that make up `run`, each with its place.
#[inline]
pub(super) fn words_of_run(run: Range<u32>) -> impl Iterator<Item = (u32, u64)> {
    let places = run.start / WORD_ROWS..run.end.div_ceil(WORD_ROWS);
    places.map(move |place| (place, bits_below(place, run.end) & !bits_below(place, run.start)))
}
