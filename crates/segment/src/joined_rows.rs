//! Where the rows of a join's inputs go.

use std::ops::Range;

/// Some rows of one input, which follow one another in the joined segment too.
#[derive(Debug, Clone)]
pub struct JoinedRows {
    /// The input's index.
    pub input: usize,
    /// Their numbers there.
    pub rows: Range<u32>,
    /// The new number of the first.
    pub start: u32,
}

impl JoinedRows {
    /// The new number of one of its rows.
    #[inline]
    pub fn moved(&self, row: u32) -> u32 {
        row.wrapping_sub(self.rows.start).wrapping_add(self.start)
    }

    /// Where its rows are in an ascending list of the input's.
    pub(crate) fn among(&self, rows: &[u32]) -> Range<usize> {
        let [start, end] =
            [self.rows.start, self.rows.end].map(|it| rows.partition_point(|row| *row < it));
        start..end
    }
}
