//! Rows that follow one another both in a segment and in a file.

use std::ops::Range;

/// Consecutive row numbers at consecutive positions of one file.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// The first row number.
    pub row: u32,
    /// How many rows there are.
    pub len: u32,
    /// The file, by its index in some list.
    pub file: u32,
    /// The first row's position in it.
    pub position: u64,
}

impl Span {
    /// Adds a `row` that is above those of `spans`, and lies at a `position` of a `file`.
    #[inline]
    pub fn push(spans: &mut Vec<Self>, row: u32, (file, position): (u32, u64)) {
        match spans.last_mut() {
            Some(last)
                if (last.rows().end, last.file, last.positions().end) == (row, file, position) =>
            {
                last.len += 1;
            }
            _ => spans.push(Self { row, len: 1, file, position }),
        }
    }

    /// Its row numbers.
    pub fn rows(self) -> Range<u32> {
        self.row..self.row + self.len
    }

    /// Their positions.
    pub fn positions(self) -> Range<u64> {
        self.position..self.position + u64::from(self.len)
    }

    /// Each row number, with its file and position.
    pub fn places(self) -> impl Iterator<Item = (u32, (u32, u64))> {
        self.rows().zip(self.positions().map(move |position| (self.file, position)))
    }

    /// The part of it that has the `rows`, which must start within it.
    pub fn part(self, rows: Range<u32>) -> Self {
        let len = rows.end.min(self.rows().end) - rows.start;
        let position = self.position + u64::from(rows.start - self.row);
        Self { row: rows.start, len, file: self.file, position }
    }
}
