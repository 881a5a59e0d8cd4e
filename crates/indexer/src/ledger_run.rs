//! The stored runs of a ledger: what it has filed for each data file, in the order of their
//! locations' hashes.
//!
//! A run's shards divide the hashes evenly, and a shard's header gives the first hash of each of its
//! blocks. So looking a file up reads one block of each run whose filter passes it.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{
    Block, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, all, from_bytes, to_bytes,
};
use lakepin_lake::{Delete, FileSums, LiveFile, Slot, Weight};
use lakepin_version::Folders;
use serde::{Deserialize, Serialize};

use crate::filter::Filter;
use crate::key_run::shard_of;

/// These take about 16 KiB.
const BLOCK_RECORDS: usize = 128;
/// A task holds this many in memory.
pub const SHARD_RECORDS: u64 = 1 << 17;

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

/// The lot that a task gives to a segment. If another has it too, that only costs look-ups.
pub fn lot_of(segment: ObjectId) -> u64 {
    u128::from_le_bytes(segment.0) as u64 >> 16
}

/// All that the ledger has for one location. If that is nothing, it overrides earlier runs.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Filed {
    /// The record of the data file there.
    pub record: Option<FileRecord>,
    /// The delete files that name only that location.
    pub deletes: Vec<Arc<Delete>>,
}

/// What is filed, by the hashes of the locations.
pub type Filing = HashMap<u128, Filed>;

impl Filed {
    /// That of a `slot` of which nothing is indexed.
    pub fn of(Slot { file, deletes }: Slot) -> Self {
        Self { record: file.map(|file| FileRecord { file, live: 0, lots: Vec::new() }), deletes }
    }

    /// What the manifests say of it.
    pub fn slot(&self) -> Slot {
        Slot { file: self.record.as_ref().map(|it| it.file.clone()), deletes: self.deletes.clone() }
    }

    /// Whether it is nothing.
    pub fn is_empty(&self) -> bool {
        self.record.is_none() && self.deletes.is_empty()
    }

    /// Its bytes in a run, of which an empty one has none.
    pub fn encode(&self) -> Bytes {
        if self.is_empty() { Bytes::new() } else { to_bytes(self).into() }
    }

    /// The inverse of that.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.is_empty() { Ok(Self::default()) } else { from_bytes(bytes) }
    }
}

/// What a root says of all records together.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Over their files.
    pub sums: FileSums,
    /// The weight of those files' deleted rows.
    pub dead_weight: Weight,
    /// Where they lie.
    pub folders: Folders,
}

impl Totals {
    /// Counts the record that a location has `after` a change, in place of that `before`.
    pub fn replace(&mut self, before: Option<&FileRecord>, after: Option<&FileRecord>) {
        if let Some(record) = before {
            self.sums -= FileSums::of(&record.file);
            self.dead_weight -= record.dead_weight();
        }
        if let Some(record) = after {
            self.sums += FileSums::of(&record.file);
            self.dead_weight += record.dead_weight();
        }
        match (before, after) {
            (Some(gone), None) => self.folders.remove(&gone.file.location),
            (None, Some(new)) => self.folders.add(&new.file.location),
            _ => {}
        }
    }

    /// Counts `other` records too.
    pub fn add(&mut self, other: Self) {
        self.sums += other.sums;
        self.dead_weight += other.dead_weight;
        self.folders.add_all(other.folders);
    }
}

/// A hash, and the bytes of what is filed under it.
pub type FiledRecord = (u128, Bytes);

/// How many shards a run of up to so many `records` has.
pub fn shards_for(records: u64) -> usize {
    records.div_ceil(SHARD_RECORDS).next_power_of_two() as usize
}

/// Lays out `filing` as the shards of a run.
pub fn write(
    filing: impl Iterator<Item = (u128, Filed)>,
) -> impl Iterator<Item = (ObjectRef, Bytes)> {
    let entries = filing.map(|(key, filed)| (key, filed.encode())).sorted_unstable().collect_vec();
    let shards = shards_for(entries.len() as u64);
    (0..shards).map(move |shard| {
        let before = |shard| entries.partition_point(|(key, _)| shard_of(*key, shards) < shard);
        LedgerShard::write(&entries[before(shard)..before(shard + 1)])
    })
}

/// The header of a shard.
#[derive(Serialize, Deserialize)]
pub struct LedgerShard {
    /// Each with its first hash.
    blocks: Vec<(u128, Block)>,
    filter: Block,
}

impl ObjectKind for LedgerShard {
    const NAME: &str = "shard of the ledger";
    const FORMAT: u32 = 5;
}

impl LedgerShard {
    /// Lays out ascending `entries` as a new object.
    pub fn write(entries: &[FiledRecord]) -> (ObjectRef, Bytes) {
        let mut out = ObjectWriter::default();
        let write = |some: &[FiledRecord]| (some[0].0, out.block(&to_bytes(some)));
        let blocks = entries.chunks(BLOCK_RECORDS).map(write).collect();
        let filter = out.block(&Filter::of(entries.iter().map(|(key, _)| *key)).to_bytes());
        out.finish(&Self { blocks, filter })
    }

    /// Reads the filter of its hashes.
    pub fn filter(&self, reads: &Reads, object: ObjectId) -> Result<Filter> {
        Ok(Filter::from_bytes(&reads.bytes(object, self.filter)?))
    }

    /// The blocks that may have any of the ascending `keys`.
    pub fn blocks_with(&self, keys: &[u128]) -> Vec<Block> {
        let index = |key| self.blocks.partition_point(|(first, _)| first <= key).checked_sub(1);
        keys.iter().filter_map(index).dedup().map(|index| self.blocks[index].1).collect()
    }

    /// The entries whose hashes lie in a `range`, in one wave.
    pub fn within(
        &self,
        reads: &Reads,
        object: ObjectId,
        range: &RangeInclusive<u128>,
    ) -> Result<Vec<FiledRecord>> {
        let start = self.blocks.partition_point(|(first, _)| first < range.start());
        let end = self.blocks.partition_point(|(first, _)| first <= range.end());
        let blocks = self.blocks[start.saturating_sub(1)..end].iter();
        let blocks = all(blocks.map(|(_, block)| reads.bytes(object, *block)))?;
        entries_in(&blocks, |key| range.contains(&key))
    }
}

/// The entries of some `blocks` that are `wanted`.
pub fn entries_in(blocks: &[Bytes], wanted: impl Fn(u128) -> bool) -> Result<Vec<FiledRecord>> {
    let mut found = Vec::new();
    for block in blocks {
        let entries = from_bytes::<Vec<(u128, &[u8])>>(block)?.into_iter();
        let entries = entries.filter(|(key, _)| wanted(*key));
        found.extend(entries.map(|(key, bytes)| (key, Bytes::copy_from_slice(bytes))));
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key_run;

    #[test]
    fn a_shard_gives_what_a_list_of_its_entries_would() {
        for seed in 0..20 {
            let mut random = fastrand::Rng::with_seed(seed);
            let keys = (0..seed * 60).map(|_| random.u128(..)).sorted().collect_vec();
            let entries = keys.iter().map(|key| (*key, to_bytes(key).into())).collect_vec();
            let (object, bytes) = LedgerShard::write(&entries);
            let reads = Reads::of_objects([(object.id, bytes)]);
            let shard: LedgerShard = reads.header(object).unwrap();
            let some = entries.iter().filter(|_| random.u8(..50) == 0).cloned().collect_vec();
            let asked =
                some.iter().map(|it| it.0).chain([0, random.u128(..)]).sorted().collect_vec();
            let blocks = all(reads.each(object.id, &shard.blocks_with(&asked))).unwrap();
            assert_eq!(entries_in(&blocks, |key| asked.contains(&key)).unwrap(), some);
            let filter = shard.filter(&reads, object.id).unwrap();
            assert!(keys.iter().all(|key| filter.may_hold(*key)));
            for shards in [1, 2, 64] {
                let range = |index| key_run::entries_in(index, shards);
                let part = |index| shard.within(&reads, object.id, &range(index)).unwrap();
                assert_eq!((0..shards).flat_map(part).collect_vec(), entries);
            }
        }
    }
}
