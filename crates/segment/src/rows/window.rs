//! A few neighbouring rows of a set, in registers.

use std::ops::Range;

use super::{RowSet, WORD_ROWS};

/// Some of 256 neighbouring rows, such as the matches of a cell.
#[derive(Clone, Copy)]
pub struct RowWindow([u64; 4]);

impl RowWindow {
    /// How many it holds.
    #[inline(always)]
    pub fn count(self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Their distances from its start, ascending. Only its end takes a branch that is hard to foresee.
    #[inline(always)]
    pub fn iter(self) -> impl Iterator<Item = u32> {
        let half = |at: usize| u128::from(self.0[at + 1]) << WORD_ROWS | u128::from(self.0[at]);
        let (mut bits, mut later, mut first) = (half(0), half(2), 0u32);
        std::iter::from_fn(move || {
            if bits == 0 {
                if later == 0 {
                    return None;
                }
                (bits, later, first) = (later, 0, u128::BITS);
            }
            let row = first | bits.trailing_zeros();
            bits &= bits.wrapping_sub(1);
            Some(row)
        })
    }
}

impl RowSet {
    /// Gives its rows within ranges of 256 at most, as bits that count from the start of each. The ranges
    /// must not descend.
    #[inline(always)]
    pub fn windows(&self) -> impl FnMut(Range<u32>) -> RowWindow {
        const SPANNED_WORDS: usize = 5;
        let (stored, mut next) = (&self.0.words[..], 0);
        #[inline(always)]
        move |range| {
            let (first, shift) = (range.start / WORD_ROWS, range.start % WORD_ROWS);
            // The last one takes the words that lie beyond.
            let mut words = [0; SPANNED_WORDS + 1];
            match &self.0.places {
                None => {
                    let from = stored.get(first as usize..).unwrap_or_default();
                    words.iter_mut().zip(from).for_each(|(word, stored)| *word = *stored);
                }
                Some(places) => {
                    next = places.below_from(next, first);
                    let from = places.list[next..].iter().zip(&stored[next..]);
                    for (place, word) in from.take(SPANNED_WORDS) {
                        words[(place.wrapping_sub(first) as usize).min(SPANNED_WORDS)] = *word;
                    }
                }
            }
            let mut window = [0; 4];
            for (at, bits) in window.iter_mut().enumerate() {
                let pair = u128::from(words[at + 1]) << WORD_ROWS | u128::from(words[at]);
                *bits = (pair >> shift) as u64 & super::bits_below(at as u32, range.len() as u32);
            }
            RowWindow(window)
        }
    }
}
