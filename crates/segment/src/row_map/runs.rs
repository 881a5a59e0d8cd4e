//! One block of a row map: runs of consecutive ordinals.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{Error, Result, Weight};

use crate::packed::Packed;
use crate::rows::{RankCursor, Ranks};

/// The row numbers that one block covers: about eight cells.
pub const BLOCK_ROWS: u32 = 1024;

/// One block. A row's *shift* is its ordinal plus its distance from the block's end, so it is the
/// same all through a run, and never zero. Zero marks rows without an address.
pub struct AddressRuns {
    /// Where each run starts, counted from the block's first row.
    starts: Ranks,
    shifts: Packed,
}

impl AddressRuns {
    /// The stored form of a `block` of rows. Each of the ascending `runs` has its first ordinal.
    pub fn encode(block: Range<u32>, runs: &[(Range<u32>, u64)]) -> Vec<u8> {
        let (mut shifted, mut next_row) = (Vec::with_capacity(runs.len()), block.start);
        for (rows, ordinal) in runs {
            shifted.extend((next_row < rows.start).then_some((next_row - block.start, 0)));
            let offset = rows.start - block.start;
            shifted.push((offset, ordinal + u64::from(BLOCK_ROWS - offset)));
            next_row = rows.end;
        }
        shifted.extend((next_row < block.end).then_some((next_row - block.start, 0)));
        let (starts, shifts): (Vec<u32>, Vec<u64>) =
            shifted.into_iter().dedup_by(|a, b| a.1 == b.1).unzip();
        let mut bytes = Vec::new();
        Ranks::put(&starts, &mut bytes);
        Packed::put(&shifts, &mut bytes);
        bytes
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self> {
        let starts = Ranks::take(&mut bytes, BLOCK_ROWS)?;
        if !starts.rows().contains(0) {
            return Err(Error::corrupt("a block of a row map lacks its first row"));
        }
        let shifts = Packed::take(&mut bytes, starts.rows().len() as usize)?;
        Ok(Self { starts, shifts })
    }

    /// The runs that have addresses, each with its first ordinal, if this covers `block`.
    pub fn iter(&self, block: Range<u32>) -> impl Iterator<Item = (Range<u32>, u64)> {
        let bounds = self.starts.rows().iter().chain([BLOCK_ROWS]).tuple_windows();
        bounds.zip(self.shifts.iter()).filter_map(move |((start, end), shift)| {
            let ordinal = shift.checked_sub(u64::from(BLOCK_ROWS - start))?;
            Some((block.start + start..block.end.min(block.start + end), ordinal))
        })
    }

    pub fn cursor(&self) -> RunCursor<'_> {
        RunCursor { starts: self.starts.cursor(), shifts: &self.shifts }
    }
}

impl Weight for AddressRuns {
    fn weight(&self) -> usize {
        self.starts.weight() + self.shifts.weight()
    }
}

/// One pass over a block's rows, which must not descend.
pub struct RunCursor<'a> {
    starts: RankCursor<'a>,
    shifts: &'a Packed,
}

impl RunCursor<'_> {
    /// The ordinal of a `row` of the segment that this block covers.
    #[inline]
    pub fn ordinal(&mut self, row: u32) -> Option<u64> {
        let offset = row % BLOCK_ROWS;
        let (runs_begun, _) = self.starts.seek(offset + 1);
        self.shifts.get(runs_begun - 1).checked_sub(u64::from(BLOCK_ROWS - offset))
    }
}
