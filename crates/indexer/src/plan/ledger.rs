//! What the planner must know of a version to go on from it, and queries need not: its snapshot's
//! manifests and wide delete files, its segments' lots, what was filed last for its data files, and
//! the notes of the key index.
//!
//! A ledger is stored as a few chunks of changes. A new chunk swallows those before it that are not
//! much larger, so there are logarithmically many, and a version seldom writes more than it changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, ObjectWriter, from_bytes};
use lakepin_lake::{InventoryItem, key_of};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::key_notes::Note;
use crate::ledger_run::Filed;

/// One fact of a ledger.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum LedgerRecord {
    /// The snapshot has this manifest or delete file.
    Listed(InventoryItem),
    /// So many rows of the file at this location have died since it was indexed. Only format 4 has it.
    Deaths(Arc<str>, u64),
    /// This is filed under the hash of a location, whatever the runs say.
    File(u128, Arc<Filed>),
    /// This segment holds these lots.
    Lots(ObjectId, Arc<RoaringTreemap>),
    /// The key index has this note, under this key.
    Keys(u128, Note),
    /// Its equality deletes were applied, and its notes made, by a planner that holds no run of keys twice.
    Proven,
}

impl LedgerRecord {
    /// Equal for two records of which the later replaces the earlier.
    pub fn key(&self) -> u128 {
        match self {
            Self::Listed(item) => item.key(),
            Self::Deaths(location, _) => key_of(location),
            Self::File(key, _) | Self::Keys(key, _) => *key,
            Self::Lots(segment, _) => u128::from_le_bytes(segment.0),
            Self::Proven => u128::MAX,
        }
    }

    /// Whether it says that the runs hold the keys of some files.
    pub fn vouches_for_keys(&self) -> bool {
        matches!(self, Self::Keys(_, Note::Unkeyed(_)))
    }

    fn lists_equalities(&self) -> bool {
        matches!(self, Self::Listed(InventoryItem::Manifest(_, it)) if it.equalities.is_some())
    }
}

/// Records by their keys. `None` withdraws a record of an earlier chunk.
pub type Changes = BTreeMap<u128, Option<LedgerRecord>>;

/// What the object of a chunk holds.
#[derive(Serialize, Deserialize)]
pub struct StoredChanges(pub Changes);

impl ObjectKind for StoredChanges {
    const NAME: &str = "chunk of the ledger";
    const FORMAT: u32 = 5;

    /// Format 5 has only added kinds of records.
    fn from_earlier(_format: u32, header: &[u8]) -> lakepin_blocks::Result<Self> {
        from_bytes(header)
    }
}

/// A stored chunk.
pub struct LedgerChunk {
    /// Where it is stored.
    pub object: ObjectRef,
    /// What it holds.
    pub changes: Changes,
}

impl LedgerChunk {
    /// The chunk that is stored as `object`.
    pub fn new(object: ObjectRef, StoredChanges(changes): StoredChanges) -> Self {
        Self { object, changes }
    }
}

/// A version's ledger. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Ledger {
    /// Oldest first.
    chunks: Vec<Arc<LedgerChunk>>,
    unwritten: Changes,
}

impl Ledger {
    /// The ledger that these `chunks` hold, oldest first.
    pub fn of(chunks: Vec<Arc<LedgerChunk>>) -> Self {
        Self { chunks, unwritten: Changes::new() }
    }

    /// The chunks as they were last read or written.
    pub fn chunks(&self) -> &[Arc<LedgerChunk>] {
        &self.chunks
    }

    /// The records in force.
    pub fn records(&self) -> impl Iterator<Item = &LedgerRecord> {
        let changes = self.chunks.iter().flat_map(|chunk| &chunk.changes).chain(&self.unwritten);
        changes.collect::<BTreeMap<_, _>>().into_values().flatten()
    }

    /// The manifests and delete files among them.
    pub fn items(&self) -> impl Iterator<Item = InventoryItem> {
        self.records().filter_map(|record| match record {
            LedgerRecord::Listed(item) => Some(item.clone()),
            _ => None,
        })
    }

    /// Whether its snapshot has equality deletes, and it is from a planner of format 5. Those could lose
    /// the keys of a file, and later versions keep no trace of that but the rows which did not die.
    pub fn may_have_missed_deletes(&self) -> bool {
        !self.is_proven() && self.records().any(LedgerRecord::lists_equalities)
    }

    /// Whether it has [`LedgerRecord::Proven`].
    pub fn is_proven(&self) -> bool {
        let mut changes = self.chunks.iter().map(|it| &it.changes).chain([&self.unwritten]);
        changes.any(|changes| changes.contains_key(&LedgerRecord::Proven.key()))
    }

    /// Adds a record, in place of any earlier one about the same thing.
    pub fn add(&mut self, record: LedgerRecord) {
        if (record.lists_equalities() || record.vouches_for_keys()) && !self.is_proven() {
            self.add(LedgerRecord::Proven);
        }
        self.unwritten.insert(record.key(), Some(record));
    }

    /// Withdraws the record that has this `key`.
    pub fn withdraw(&mut self, key: u128) {
        self.unwritten.insert(key, None);
    }

    /// Brings the chunks up to date, and returns any new one to be stored.
    pub fn write(&mut self) -> Option<(ObjectRef, Bytes)> {
        let mut changes = std::mem::take(&mut self.unwritten);
        while let Some(last) = self.chunks.pop_if(|last| last.changes.len() <= 2 * changes.len()) {
            changes = last.changes.clone().into_iter().chain(changes).collect();
        }
        if self.chunks.is_empty() {
            changes.retain(|_, record| record.is_some());
        }
        if changes.is_empty() {
            return None;
        }
        let stored = StoredChanges(changes);
        let (object, bytes) = ObjectWriter::default().finish(&stored);
        self.chunks.push(Arc::new(LedgerChunk::new(object, stored)));
        Some((object, bytes))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use lakepin_blocks::Reads;

    use super::*;

    #[test]
    fn stored_chunks_give_the_latest_records_and_cost_little_more_than_their_changes() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut ledger, mut model, mut stored) = (Ledger::default(), BTreeMap::new(), Vec::new());
        let mut written = 0;
        for commit in 0..2000 {
            let location: Arc<str> = random.u32(..1000).to_string().into();
            let record = LedgerRecord::Deaths(location, commit);
            if random.u8(..4) == 0 {
                model.remove(&record.key());
                ledger.withdraw(record.key());
            } else {
                model.insert(record.key(), record.clone());
                ledger.add(record);
            }
            if let Some((object, bytes)) = ledger.write() {
                written += ledger.chunks().last().unwrap().changes.len();
                stored.push((object.id, bytes));
            }
            assert!(ledger.chunks().len() <= 10);
        }
        let reads = Reads::of_objects(stored);
        let read = |&object: &ObjectRef| LedgerChunk::new(object, reads.header(object).unwrap());
        let objects = ledger.chunks().iter().map(|chunk| chunk.object).collect_vec();
        let ledger = Ledger::of(objects.iter().map(read).map(Arc::new).collect());
        assert!(ledger.records().eq(model.values()));
        assert!(written < 2000 * 12, "{written}");
    }
}
