//! A segment's rows, cut into consecutive parts.

use std::ops::Range;

use multiversion::multiversion;

use super::{RowSet, WORD_ROWS};

/// The index has an entry for this many rows.
const ENTRY_ROWS: u32 = 512;
/// So many ends are compared with a row at once.
const WINDOW: usize = 8;

/// Consecutive ranges of rows from zero on, such as cells.
#[derive(Debug)]
pub struct Partition {
    /// Zero, the end of each part, and then a window of ends that no row reaches.
    bounds: Vec<u32>,
    /// The part of each entry's first row.
    index: Vec<u32>,
}

impl Partition {
    /// Parts of these `lengths`, none of which is zero.
    pub fn new(lengths: impl ExactSizeIterator<Item = u32>) -> Self {
        let (mut bounds, mut index) = (Vec::with_capacity(1 + lengths.len() + WINDOW), Vec::new());
        let mut end = 0;
        bounds.push(end);
        for (part, length) in (0..).zip(lengths) {
            end += length;
            bounds.push(end);
            index.resize(end.div_ceil(ENTRY_ROWS) as usize, part);
        }
        bounds.extend([u32::MAX; WINDOW]);
        index.shrink_to_fit();
        Self { bounds, index }
    }

    /// The rows of all parts together.
    pub fn rows(&self) -> u32 {
        self.bounds[self.bounds.len() - WINDOW - 1]
    }

    /// The rows of one part.
    #[inline]
    pub fn range(&self, part: u32) -> Range<u32> {
        self.bounds[part as usize]..self.bounds[part as usize + 1]
    }

    /// The part that holds `row`, which is below [`Partition::rows`].
    #[inline(always)]
    pub fn part_of(&self, row: u32) -> u32 {
        let mut part = self.index[(row / ENTRY_ROWS) as usize];
        loop {
            // Counting within a window has no branch that depends on the data.
            let ends = &self.bounds[part as usize + 1..][..WINDOW];
            let passed: u32 = ends.iter().map(|&end| u32::from(end <= row)).sum();
            part += passed;
            if passed < WINDOW as u32 {
                return part;
            }
        }
    }

    /// The parts that hold a row of `set`, ascending. It takes a step for each word of the set.
    pub fn touched_by(&self, set: &RowSet) -> Vec<u32> {
        if set.end() > self.rows() {
            return touched_by(self, &set.and(&RowSet::all(self.rows())));
        }
        touched_by(self, set)
    }
}

#[multiversion(targets("x86_64+avx2+popcnt+bmi1+bmi2+lzcnt"))]
fn touched_by(partition: &Partition, set: &RowSet) -> Vec<u32> {
    // Every part is written, and stepped past only if it is new, which needs no branch.
    let mut parts = vec![0; partition.bounds.len().min(set.len() as usize + 1)];
    let (mut count, mut previous) = (0, u32::MAX);
    for (place, word) in set.words() {
        if word == 0 {
            continue;
        }
        let first = partition.part_of(place * WORD_ROWS + word.trailing_zeros());
        let last = partition.part_of(place * WORD_ROWS + word.ilog2());
        parts[count] = first;
        count += usize::from(first != previous);
        for between in first + 1..last {
            parts[count] = between;
            count += usize::from(set.count_range(partition.range(between)) > 0);
        }
        parts[count] = last;
        count += usize::from(last != first);
        previous = last;
    }
    parts.truncate(count);
    parts
}
