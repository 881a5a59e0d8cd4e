//! The state of an index: which versions exist. Its loss costs a rebuild, and changes no answer.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use iceberg::spec::{NameMapping, Schema, TableMetadata};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::lag::{Seen, SetAside};
use crate::lineage::Link;
use crate::readers::Reading;
use crate::reigns::Reign;
use crate::served::Served;

/// A published version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The snapshot that it covers, or none if the table had none.
    pub snapshot_id: Option<i64>,
    /// The table's current schema when it was made.
    pub schema_id: i32,
    /// The id of the definition that it was built for.
    pub definition: ObjectId,
    /// Its root.
    pub root: ObjectRef,
    /// Of that schema and the name mapping.
    pub columns: Option<ColumnsDigest>,
}

impl Entry {
    /// Whether it is that of `table`'s head, current schema and name mapping.
    pub(crate) fn is_of_the_head(&self, table: &Table) -> bool {
        let head = (table.metadata.current_snapshot_id(), table.metadata.current_schema_id());
        (self.snapshot_id, self.schema_id) == head
            && self.columns.is_none_or(|it| Some(it) == ColumnsDigest::current(table))
    }

    /// Its schema, unless that is the one that its snapshot was written with.
    pub(crate) fn later_schema(&self, table: &TableMetadata) -> Option<i32> {
        let written_with = self.snapshot_id.and_then(|id| table.snapshot_by_id(id)?.schema_id());
        (written_with != Some(self.schema_id)).then_some(self.schema_id)
    }
}

/// Tells one way to read a table's columns from another. A schema's id does not: it says nothing of
/// the name mapping, and is given out again once expiry or a restore has removed the schema.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnsDigest(u64);

impl ColumnsDigest {
    /// The digest of a schema's fields and a name mapping.
    pub fn of(schema: &Schema, mapping: Option<&NameMapping>) -> Self {
        Self::of_json(&(schema.as_struct(), mapping))
    }

    /// The digest of any description of columns.
    pub fn of_json(description: &impl Serialize) -> Self {
        Self(xxh3_64(json(description).as_bytes()))
    }

    /// That of `table` as it is now, unless its name mapping does not parse.
    pub fn current(table: &Table) -> Option<Self> {
        Some(Self::of(table.metadata.current_schema(), table.name_mapping().ok()?.as_ref()))
    }
}

impl fmt::Display for ColumnsDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Why the indexer makes no progress.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexerError {
    /// The id of the definition that it cannot build.
    pub definition: ObjectId,
    /// The cause.
    pub message: String,
}

/// One state of an index.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexState {
    /// The version for queries that ask for no other. It may lag behind the table.
    pub current: Option<Entry>,
    /// Rises with each change, and at least to the time in milliseconds. So it also rises above the
    /// generations that were lost with a file, or when an older file was put back.
    pub generation: u64,
    /// The generation that this one replaced.
    pub replaced: u64,
    /// The indexer's last error, until it publishes again.
    pub error: Option<IndexerError>,
    /// The format in which it is stored, if that is an earlier one.
    #[serde(skip)]
    pub(crate) earlier_format: Option<u32>,
    /// The catalog address from which it was written.
    pub planner: Option<String>,
    /// For each address that may be another catalog's, the current version when it last had the planner.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) displaced: BTreeMap<String, Entry>,
    /// The table's last sequence number when this state was written.
    pub(crate) table_sequence_number: i64,
    /// The table when this state was written.
    pub(crate) seen: Option<Seen>,
    /// The versions that a catalog may show again, since it has lagged or was restored.
    pub(crate) set_aside: Option<SetAside>,
    /// The versions that serve only tags, since their snapshots were indexed again in another way.
    pub(crate) kept: Vec<Entry>,
    /// The last versions from before the alters that no [witness](crate::witness) could check, each with the
    /// time at which it was replaced. A second alter starts from them, and so undoes a clone's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) altered_away: Vec<(Entry, i64)>,
    /// The snapshots whose files queries may be reading, oldest first.
    pub(crate) served: Vec<Served>,
    /// The snapshots that nodes have asked to keep for their cursors and batches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) readings: Vec<Reading>,
    /// The snapshots that the planner keeps for readers no longer, so that nodes wait for no pin.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) spent: BTreeSet<i64>,
    /// The latest entries by snapshot. They go before those in `log`.
    pub(crate) recent: BTreeMap<i64, Entry>,
    /// The ancestry that is not in `log` yet.
    pub(crate) links: Vec<Link>,
    /// The same for the snapshots that `main` has not held.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) side_links: Vec<Link>,
    /// The times of the heads that are not in `log` yet.
    pub(crate) reigns: Vec<Reign>,
    /// The chunks of the log, oldest first.
    pub(crate) log: Vec<ObjectRef>,
    /// The list of objects that clean-up may delete at any time.
    pub(crate) condemned: Option<ObjectRef>,
}

impl IndexState {
    /// Whether the current version is that of `table`'s head, current schema and name mapping.
    pub fn is_caught_up(&self, table: &Table) -> bool {
        self.current.is_some_and(|current| current.is_of_the_head(table))
    }

    /// The last versions of earlier definitions, as far as they are kept for undoing an alter.
    pub fn altered_away(&self) -> impl Iterator<Item = Entry> {
        self.altered_away.iter().rev().map(|&(entry, _)| entry)
    }
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}
