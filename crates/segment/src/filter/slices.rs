//! Bit slices, which find the rows of many bins without reading them.
//!
//! A column's bins are dealt, in order, into bands that are numbered from 1. Slice `i` holds the
//! rows whose band has bit `i` set, and null rows are in none. This is the bit-sliced index of
//! O'Neil and Quass (SIGMOD 1997), over ranks instead of values.

use std::ops::RangeInclusive;

use crate::{RowBits, RowSet};

/// The number of a run of bins.
pub(super) type Band = u8;

/// Each slice costs a bit a row, and halves the postings that are read at a range's ends.
pub(super) const MAX_SLICES: u32 = 7;

/// The slices of one column, from the lowest bit.
pub(super) struct BitSlices(pub Vec<RowSet>);

impl BitSlices {
    /// Slices `band_of` each row into `count` sets.
    pub fn new(band_of: &[Band], count: u32) -> Self {
        let slice = |bit| {
            let word = |bands: &[Band]| {
                bands.iter().rev().fold(0, |word, band| word << 1 | u64::from(band >> bit & 1))
            };
            RowSet::from_words(band_of.chunks(u64::BITS as usize).map(word).collect())
        };
        Self((0..count).map(slice).collect())
    }

    /// The rows in `bands`, of a segment of `rows` rows.
    pub fn rows_in(&self, bands: RangeInclusive<Band>, rows: u32) -> RowBits {
        let mut bits = self.rows_above(bands.start().saturating_sub(1), rows);
        bits.remove_all(&self.rows_above(*bands.end(), rows));
        bits
    }

    /// The highest bit in which a row's band differs from `band` decides, so it is applied last.
    fn rows_above(&self, band: Band, rows: u32) -> RowBits {
        let mut bits = RowBits::new(rows);
        let slices = (0..Band::BITS).zip(&self.0);
        for (bit, slice) in slices.skip(band.trailing_ones() as usize) {
            match band >> bit & 1 {
                0 => bits.insert_set(slice),
                _ => bits.retain_set(slice),
            }
        }
        bits
    }

    /// The first bands from `first` on that hold rows of `among`, until those beyond `first` hold
    /// `wanted` of them.
    pub fn first_bands(
        &self,
        among: &RowSet,
        descending: bool,
        first: Band,
        wanted: usize,
    ) -> Vec<Band> {
        let (mut bands, mut found) = (Vec::new(), 0);
        // Each task has the rows whose band begins with the bits of `lowest`, `open` bits unknown.
        let mut tasks = vec![(among.clone(), 0, self.0.len().min(MAX_SLICES as usize))];
        while let Some((rows, lowest, open)) = tasks.pop() {
            let highest: Band = lowest | ((1 << open) - 1);
            let passed = if descending { lowest > first } else { highest < first };
            if rows.is_empty() || passed {
                continue;
            }
            let Some(bit) = open.checked_sub(1) else {
                bands.push(lowest);
                found += if lowest == first { 0 } else { rows.len() as usize };
                if found >= wanted {
                    break;
                }
                continue;
            };
            let low = (rows.and_not(&self.0[bit]), lowest, bit);
            let high = (rows.and(&self.0[bit]), lowest | 1 << bit, bit);
            tasks.extend(if descending { [low, high] } else { [high, low] });
        }
        bands
    }
}
