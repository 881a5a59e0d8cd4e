//! A few neighbouring rows of a set, in registers.

use std::ops::Range;

use super::{RowSet, WORD_ROWS, rows_of_word};

/// Some of 256 neighbouring rows, such as the matches of a cell.
#[derive(Clone, Copy)]
pub struct RowWindow([u64; 4]);

impl RowWindow {
    /// How many it holds.
    #[inline]
    pub fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Their distances from its start, ascending.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = u32> {
        (0..).zip(self.0).flat_map(rows_of_word)
    }
}

impl RowSet {
    /// Its rows within a `range` of 256 at most, as bits that count from the start of that.
    #[inline]
    pub fn window(&self, range: Range<u32>) -> RowWindow {
        let (first, shift, mut words) = (range.start / WORD_ROWS, range.start % WORD_ROWS, [0; 5]);
        self.words_within(range).for_each(|(place, word)| words[(place - first) as usize] = word);
        let pair = |at: usize| u128::from(words[at + 1]) << WORD_ROWS | u128::from(words[at]);
        RowWindow(std::array::from_fn(|at| (pair(at) >> shift) as u64))
    }
}
