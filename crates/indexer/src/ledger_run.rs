//! The stored runs of a ledger: records of data files, in the order of their locations' hashes.
//!
//! A run's shards divide the hashes evenly, and a shard's header gives the first hash of each of its
//! blocks. So looking a file up reads one block of each run.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{
    Block, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, all, from_bytes, to_bytes,
};
use lakepin_lake::{LiveFile, Weight};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// These take about 16 KiB.
const BLOCK_RECORDS: usize = 128;
/// A task holds this many in memory.
const SHARD_RECORDS: u64 = 1 << 17;

/// What the ledger says of a data file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRecord {
    /// The file as its manifest lists it, without its deletes.
    pub file: Arc<LiveFile>,
    /// How many of its rows are live.
    pub live: u64,
    /// The lots of the segments that took those rows.
    pub lots: Vec<u64>,
}

impl FileRecord {
    /// The record of a `file` whose `live` rows no segment has taken yet.
    pub fn new(file: &LiveFile, live: u64) -> Self {
        Self { file: Arc::new(file.without_deletes()), live, lots: Vec::new() }
    }

    /// The weight of its other rows.
    pub fn dead_weight(&self) -> Weight {
        self.file.weight(self.file.rows.saturating_sub(self.live))
    }
}

/// A hash and its encoded record. No bytes say that the file has gone since an earlier run.
pub type Entry = (u128, Bytes);

/// The hash by which a file is looked up.
pub fn key_of(location: &str) -> u128 {
    xxh3_128(location.as_bytes())
}

/// The entry for the file at `location`.
pub fn entry(location: &str, record: Option<&FileRecord>) -> Entry {
    (key_of(location), record.map(to_bytes).unwrap_or_default().into())
}

/// The record in an entry's `bytes`.
pub fn record(bytes: &[u8]) -> Result<Option<FileRecord>> {
    (!bytes.is_empty()).then(|| from_bytes(bytes)).transpose()
}

/// How many shards a run of up to so many `records` has.
pub fn shards_for(records: u64) -> usize {
    records.div_ceil(SHARD_RECORDS).next_power_of_two() as usize
}

/// Which of so many `shards` holds `key`.
pub fn shard_of(key: u128, shards: usize) -> usize {
    (((key >> 64) * shards as u128) >> 64) as usize
}

/// The header of a shard: its blocks, each with its first hash.
#[derive(Serialize, Deserialize)]
pub struct Shard(Vec<(u128, Block)>);

impl ObjectKind for Shard {
    const NAME: &str = "shard of the ledger";
    const FORMAT: u32 = 5;
}

impl Shard {
    /// Lays out ascending `entries` as a new object.
    pub fn write(entries: &[Entry]) -> (ObjectRef, Bytes) {
        let mut out = ObjectWriter::default();
        let write = |some: &[Entry]| (some[0].0, out.block(&to_bytes(some)));
        let header = Self(entries.chunks(BLOCK_RECORDS).map(write).collect());
        out.finish(&header)
    }

    /// The entries that have any of the ascending `keys`, in one wave.
    pub fn find(&self, reads: &Reads, object: ObjectId, keys: &[u128]) -> Result<Vec<Entry>> {
        let block_of =
            |key: &u128| self.0.partition_point(|(first, _)| first <= key).checked_sub(1);
        let blocks = keys.iter().filter_map(block_of).dedup();
        self.read(reads, object, blocks, |key| keys.binary_search(&key).is_ok())
    }

    /// The entries that belong in one `shard` of a run of so many `shards`, in one wave.
    pub fn part(
        &self,
        reads: &Reads,
        object: ObjectId,
        shard: usize,
        shards: usize,
    ) -> Result<Vec<Entry>> {
        let before = |shard| self.0.partition_point(|(first, _)| shard_of(*first, shards) < shard);
        let blocks = before(shard).saturating_sub(1)..before(shard + 1);
        self.read(reads, object, blocks, |key| shard_of(key, shards) == shard)
    }

    fn read(
        &self,
        reads: &Reads,
        object: ObjectId,
        blocks: impl Iterator<Item = usize>,
        wanted: impl Fn(u128) -> bool,
    ) -> Result<Vec<Entry>> {
        let mut found = Vec::new();
        for block in all(blocks.map(|index| reads.bytes(object, self.0[index].1)))? {
            let entries = from_bytes::<Vec<(u128, &[u8])>>(&block)?.into_iter();
            let entries = entries.filter(|(key, _)| wanted(*key));
            found.extend(entries.map(|(key, bytes)| (key, Bytes::copy_from_slice(bytes))));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_gives_what_a_list_of_its_entries_would() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let keys = (0..seed * 60).map(|_| random.u128(..)).sorted().collect_vec();
            let entries = keys.iter().map(|key| (*key, to_bytes(key).into())).collect_vec();
            let (object, bytes) = Shard::write(&entries);
            let reads = Reads::of_objects([(object.id, bytes)]);
            let shard: Shard = reads.header(object).unwrap();
            let some = entries.iter().filter(|_| random.u8(..50) == 0).cloned().collect_vec();
            let asked =
                some.iter().map(|it| it.0).chain([0, random.u128(..)]).sorted().collect_vec();
            assert_eq!(shard.find(&reads, object.id, &asked).unwrap(), some);
            for shards in [1, 2, 64] {
                let part = |index| shard.part(&reads, object.id, index, shards).unwrap();
                assert_eq!((0..shards).flat_map(part).collect_vec(), entries);
            }
        }
    }
}
