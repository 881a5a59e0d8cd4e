//! A stored set of rows that can be tested on a few rows without being decoded.
//!
//! A [`RowSet`] takes twelve bytes for each scattered row, and the stored form under two. A table
//! of skips adds a third to that, so thousands of words of every segment fit in memory.

use std::ops::Range;

use lakepin_blocks::{Result, Weight};

use super::encoding::{bitmap, take_run};
use super::{RowSet, WORD_ROWS, bits_below};
use crate::prefetch_line;

/// A skip passes over about this many bytes of runs at least, and under twice as many.
const SKIPPED_BYTES: usize = 16;

/// A set of rows in its stored form.
pub struct Postings(PostingsForm);

enum PostingsForm {
    Bitmap(RowSet),
    Runs(RowRuns),
}

struct RowRuns {
    bytes: Box<[u8]>,
    /// For each stretch of rows, the first run that ends beyond its start.
    skips: Box<[Skip]>,
    /// A stretch has two to the power of this many words.
    shift: u32,
}

#[derive(Clone, Copy)]
struct Skip {
    offset: u32,
    /// Where the run before it ends.
    end: u32,
}

impl Postings {
    /// Checks what [`RowSet::encode`] wrote for a segment of `rows` rows.
    pub fn new(stored: &[u8], rows: u32) -> Result<Self> {
        if bitmap(stored, rows)?.is_some() {
            return RowSet::decode(stored, rows).map(PostingsForm::Bitmap).map(Self);
        }
        let stretches = (stored.len() / SKIPPED_BYTES).max(1) as u32;
        let shift = (rows.div_ceil(WORD_ROWS) / stretches).next_power_of_two().ilog2();
        let mut skips = Vec::with_capacity(stretches as usize + 1);
        let (mut rest, mut end) = (stored, 0);
        while !rest.is_empty() {
            let skip = Skip { offset: (stored.len() - rest.len()) as u32, end };
            end = take_run(&mut rest, end, rows)?.end;
            skips.resize((((end - 1) / WORD_ROWS) >> shift) as usize + 1, skip);
        }
        Ok(Self(PostingsForm::Runs(RowRuns { bytes: stored.into(), skips: skips.into(), shift })))
    }

    /// Those of its rows that are in `among`. It takes a step for each word of that.
    pub fn among(&self, among: &RowSet) -> RowSet {
        let runs = match &self.0 {
            PostingsForm::Bitmap(set) => return among.and(set),
            PostingsForm::Runs(runs) => runs,
        };
        // These loads do not wait for each other, as those between the runs would.
        among.words().for_each(|(place, _)| {
            prefetch_line(runs.skips.as_ptr().wrapping_add((place >> runs.shift) as usize));
        });
        among.words().filter_map(|(place, _)| runs.skip_to(place)).for_each(|skip| {
            let start = runs.bytes.as_ptr().wrapping_add(skip.offset as usize);
            prefetch_line(start);
            prefetch_line(start.wrapping_add(SKIPPED_BYTES));
        });
        let mut cursor = WordCursor { runs, rest: &runs.bytes, run: 0..0 };
        among.masked_by(|place| cursor.word_at(place))
    }
}

impl RowRuns {
    #[inline(always)]
    fn skip_to(&self, place: u32) -> Option<Skip> {
        self.skips.get((place >> self.shift) as usize).copied()
    }
}

/// One pass over ascending words.
struct WordCursor<'a> {
    runs: &'a RowRuns,
    /// What follows `run`.
    rest: &'a [u8],
    run: Range<u32>,
}

impl WordCursor<'_> {
    #[inline(always)]
    fn word_at(&mut self, place: u32) -> u64 {
        let Some(Skip { offset, end }) = self.runs.skip_to(place) else { return 0 };
        if end > self.run.end {
            (self.rest, self.run) = (&self.runs.bytes[offset as usize..], end..end);
        }
        let mut word = 0;
        loop {
            word |= bits_below(place, self.run.end) & !bits_below(place, self.run.start);
            if self.run.end >= (place + 1) * WORD_ROWS || self.rest.is_empty() {
                return word;
            }
            if self.take_lone_rows(place, &mut word) {
                continue;
            }
            self.run = take_run(&mut self.rest, self.run.end, u32::MAX).expect("it was checked");
        }
    }

    /// Adds to the `word` at a `place` the next runs, as long as they are single rows of two bytes at most. The
    /// rows of a common word mostly are, and their lengths are too random to branch on. Tells whether it took any.
    #[inline(always)]
    fn take_lone_rows(&mut self, place: u32, word: &mut u64) -> bool {
        let (before, limit) = (self.rest.len(), (place + 1) * WORD_ROWS);
        while self.run.end < limit
            && let &[low, high, ..] = self.rest
        {
            let has_two = low >> 7;
            let high = high & has_two.wrapping_neg();
            // The varint of a single row is odd.
            if (high >> 7) | (!low & 1) == 1 {
                break;
            }
            let skipped = u32::from(low & 0x7F) >> 1 | u32::from(high) << 6;
            let row = self.run.end.wrapping_add(skipped);
            self.run = row..row.wrapping_add(1);
            self.rest = &self.rest[1 + usize::from(has_two)..];
            *word |= u64::from(row / WORD_ROWS == place) << (row % WORD_ROWS);
        }
        self.rest.len() < before
    }
}

impl Weight for Postings {
    fn weight(&self) -> usize {
        match &self.0 {
            PostingsForm::Bitmap(set) => set.weight(),
            PostingsForm::Runs(runs) => runs.bytes.len() + size_of_val(&*runs.skips),
        }
    }
}
