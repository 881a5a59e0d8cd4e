//! A run of the key index: for every row of some data files, a hash of its key and where it lies.
//!
//! An entry is 128 bits. The upper 96 are from the hash, and the lower 32 are the row's *ordinal*:
//! its place once the run's files are laid end to end. The entries are sorted, and dealt by their
//! leading bits into shards of a size that one task can merge. So any key takes one read of a run.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectKind, ObjectRef, Reads, Result, all};
use serde::{Deserialize, Serialize};

use crate::fingerprint::{self, Fingerprint, ROWS_PER_BLOCK};

/// The most rows of a run.
pub const MOST_ROWS: u64 = u32::MAX as u64;
const ORDINAL_BITS: u128 = u32::MAX as u128;

/// What keys are made of. Only keys of one kind can be compared.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyKind {
    /// The key's fields, ascending.
    pub fields: Vec<i32>,
    /// A hash of the name mapping and of the fields' defaults, which decide the values in files that
    /// lack their ids.
    pub reading: u64,
}

/// The entry of the row at `ordinal`, whose key has this fingerprint or is that of this entry.
pub fn entry(key: Fingerprint, ordinal: u32) -> u128 {
    key & !ORDINAL_BITS | u128::from(ordinal)
}

/// The ordinal of an entry's row.
pub fn ordinal_of(entry: u128) -> u32 {
    entry as u32
}

/// All entries that a key may have.
pub fn entries_of(key: Fingerprint) -> RangeInclusive<u128> {
    entry(key, 0)..=entry(key, u32::MAX)
}

/// Which of so many `shards` holds an entry.
pub fn shard_of(entry: u128, shards: usize) -> usize {
    (((entry >> 64) * shards as u128) >> 64) as usize
}

/// All entries that one of so many `shards` may hold.
pub fn entries_in(shard: usize, shards: usize) -> RangeInclusive<u128> {
    let last_of_first = u128::MAX >> shards.ilog2();
    let start = last_of_first.wrapping_add(1).wrapping_mul(shard as u128);
    start..=start + last_of_first
}

/// The range from the first of some ascending `ranges` to the last.
fn span_of(ranges: &[RangeInclusive<u128>]) -> Option<RangeInclusive<u128>> {
    Some(*ranges.first()?.start()..=*ranges.last()?.end())
}

/// A shard's header.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeyShard {
    /// The leading bits of each block's first entry.
    fences: Vec<u64>,
}

impl ObjectKind for KeyShard {
    const NAME: &str = "shard of keys";
    const FORMAT: u32 = 4;
}

impl KeyShard {
    /// Lays out sorted `entries` as a new object.
    pub fn write(entries: &[u128]) -> (ObjectRef, Bytes) {
        let fences = entries.iter().step_by(ROWS_PER_BLOCK as usize).map(|one| (one >> 64) as u64);
        let header = Self { fences: fences.collect() };
        fingerprint::blocks_of(entries).finish(&header)
    }

    /// Whether ascending `ranges` outnumber the entries among which they lie.
    pub fn is_outnumbered_by(&self, ranges: &[RangeInclusive<u128>]) -> bool {
        let entries = |span| self.blocks_of(&span).len() * ROWS_PER_BLOCK as usize;
        span_of(ranges).is_some_and(|span| ranges.len() > entries(span).max(1))
    }

    fn blocks_of(&self, range: &RangeInclusive<u128>) -> Range<usize> {
        let (low, high) = ((range.start() >> 64) as u64, (range.end() >> 64) as u64);
        let first = self.fences.partition_point(|&fence| fence < low).saturating_sub(1);
        first..self.fences.partition_point(|&fence| fence <= high)
    }

    /// The entries of `object` that lie in each of the ascending `ranges`, one range after another. Takes one wave.
    pub fn find(
        &self,
        reads: &Reads,
        object: ObjectRef,
        ranges: &[RangeInclusive<u128>],
    ) -> Result<Vec<u128>> {
        // After a backlog there are many runs, and each has few of the keys.
        if self.is_outnumbered_by(ranges) {
            let mut found = self.find(reads, object, span_of(ranges).as_slice())?;
            found.retain(|entry| {
                ranges[ranges.partition_point(|range| range.end() < entry)].contains(entry)
            });
            return Ok(found);
        }
        let blocks_of = |range: &RangeInclusive<u128>| self.blocks_of(range);
        let indexes = ranges.iter().flat_map(blocks_of).sorted().dedup().collect_vec();
        let blocks =
            all(indexes.iter().map(|index| fingerprint::block(reads, object, *index as u32)))?;
        let mut found = Vec::new();
        for range in ranges {
            for index in blocks_of(range) {
                let stored = blocks[indexes.partition_point(|other| *other < index)].as_chunks().0;
                let start =
                    stored.partition_point(|one| u128::from_le_bytes(*one) < *range.start());
                let later = stored[start..].iter().map(|one| u128::from_le_bytes(*one));
                found.extend(later.take_while(|one| one <= range.end()));
            }
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_finds_what_a_scan_finds() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let keys = (0..random.usize(1..3000)).map(|_| random.u128(..)).collect_vec();
            // A few keys fill several blocks.
            let key =
                |ordinal| entry(keys[(random.f64().powi(8) * keys.len() as f64) as usize], ordinal);
            let entries = (0..seed as u32 * 500).map(key).sorted().collect_vec();
            let (object, bytes) = KeyShard::write(&entries);
            let reads = Reads::of_objects([(object.id, bytes)]);
            let shard: KeyShard = reads.header(object).unwrap();
            let ranges = keys.iter().take(50).map(|key| entries_of(*key));
            for range in ranges.chain([entries_in(0, 1), entries_in(3, 4)]) {
                let expected = entries.iter().copied().filter(|one| range.contains(one));
                let found = shard.find(&reads, object, std::slice::from_ref(&range)).unwrap();
                assert_eq!(found, expected.collect_vec());
            }
            let absent = (0..12_000).map(|_| random.u128(..));
            let many = keys.iter().copied().step_by(2).chain(absent).map(|key| entry(key, 0));
            let many = many.sorted().collect_vec();
            let ranges = many.iter().copied().map(entries_of).collect_vec();
            let is_wanted = |one: &u128| many.binary_search(&entry(*one, 0)).is_ok();
            assert!(shard.is_outnumbered_by(&ranges));
            let found = shard.find(&reads, object, &ranges).unwrap();
            assert_eq!(found, entries.iter().copied().filter(is_wanted).collect_vec());
            for shards in [1, 2, 64] {
                let holds = |one: &u128| entries_in(shard_of(*one, shards), shards).contains(one);
                assert!(entries.iter().chain(&[0, u128::MAX]).all(holds));
            }
        }
    }
}
