//! The first rows of a sample in one segment.

use lakepin_blocks::{Reads, Result};
use lakepin_segment::RowSet;
use lakepin_segment::filter::{FilterColumns, HashedRow, SampleKey};

use crate::mount::MountedSegment;

/// Gathers the rows that tie at a `start`, and the first `depth` beyond it up to a `last` hash, in whole ties.
pub(super) struct FirstHashes {
    start: Option<u64>,
    last: u64,
    depth: usize,
    held: Vec<HashedRow>,
}

pub(super) fn sample_key(
    reads: &Reads,
    mounted: &MountedSegment,
    key: &[i32],
) -> Result<SampleKey> {
    let (object, rows) = (mounted.id(), mounted.segment.rows());
    FilterColumns { reads, object, rows, part_of: &|it| mounted.segment.filter(it) }.sample_key(key)
}

impl FirstHashes {
    pub fn new(start: Option<u64>, last: u64, depth: usize) -> Self {
        Self { start, last, depth, held: Vec::new() }
    }

    /// Those of some `rows`, in order, for a `seed` and a `key`. There are none once it may not hold them: it asks
    /// whether there `is_room` for so many bytes.
    pub fn of_rows(
        mut self,
        rows: &RowSet,
        (seed, key): (u64, &SampleKey),
        is_room: impl Fn(usize) -> bool,
    ) -> Result<Vec<HashedRow>> {
        key.for_each_lot((seed, rows), self.start.unwrap_or(0)..=self.last, |lot| {
            self.add(lot.iter().copied(), &is_room).then_some(self.last)
        })?;
        Ok(self.finish())
    }

    /// If there is no room, it drops all rows and is false.
    fn add(
        &mut self,
        rows: impl Iterator<Item = HashedRow>,
        is_room: impl Fn(usize) -> bool,
    ) -> bool {
        let least = self.start.unwrap_or(0);
        for row @ (hash, _) in rows {
            if hash > self.last || hash < least {
                continue;
            }
            if self.held.len() == self.held.capacity() {
                self.keep_first();
                self.held.reserve_exact(self.held.len().max(64));
                if !is_room(self.held.capacity() * size_of::<HashedRow>()) {
                    self.held = Vec::new();
                    return false;
                }
            }
            self.held.extend((hash <= self.last).then_some(row));
        }
        true
    }

    fn finish(mut self) -> Vec<HashedRow> {
        self.keep_first();
        self.held.sort_unstable();
        self.held
    }

    fn keep_first(&mut self) {
        let Self { start, last, depth, held } = self;
        let wanted = *depth + held.iter().filter(|(hash, _)| Some(*hash) == *start).count();
        if held.len() > wanted {
            *last = held.select_nth_unstable(wanted.saturating_sub(1)).1.0;
            held.retain(|(hash, _)| hash <= last);
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn the_first_rows_are_those_of_a_sort() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let hashes = random.choice([3, 200, 1 << 40]).unwrap();
            let rows = (0..random.u32(..2000)).map(|row| (random.u64(..hashes), row)).collect_vec();
            let start = random.bool().then(|| random.u64(..hashes));
            let (last, depth) = (random.u64(..2 * hashes), random.usize(1..300));
            let sorted = rows.iter().filter(|it| Some(it.0) >= start && it.0 <= last).sorted();
            let end = sorted.clone().filter(|it| Some(it.0) > start).nth(depth - 1);
            let expected = sorted.filter(|it| end.is_none_or(|end| it.0 <= end.0)).copied();
            let mut first = FirstHashes::new(start, last, depth);
            assert!(rows.chunks(300).all(|rows| first.add(rows.iter().copied(), |_| true)));
            assert_eq!(first.finish(), expected.collect_vec());
        }
        let mut first = FirstHashes::new(None, 9, 1);
        assert!(!first.add((0..10_000).map(|row| (7, row)), |bytes| bytes < 9000));
        assert_eq!(first.finish(), []);
    }
}
