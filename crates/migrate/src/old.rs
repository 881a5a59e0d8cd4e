//! The JSON of formats 1 to 4. What format 5 stores unchanged is carried as a [`Value`].

use std::collections::{BTreeMap, BTreeSet};

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Snapshot, Table, TableName};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::folder;

/// A marker, a state file or one of its copies.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct OldFile {
    pub format: u32,
    pub state: Option<OldState>,
    /// A tombstone.
    pub dropped: Option<String>,
    /// In a marker, the indexes that were declared in the tables with its UUID.
    pub folders: Vec<String>,
    pub given_up: Vec<GivenUp>,
}

/// An index that a table has given up, and whose files stayed for another.
#[derive(Deserialize)]
pub(crate) struct GivenUp {
    pub index: String,
    /// Where it was dropped. None if a copy has given up its original's.
    pub address: Option<String>,
}

#[derive(Clone, Deserialize)]
pub(crate) struct OldState {
    pub definition: Definition,
    pub pending: Option<Definition>,
    pub current: Option<OldVersion>,
    #[serde(default)]
    pub generation: u64,
    #[serde(default)]
    pub replaced: u64,
    pub error: Option<Value>,
    /// Since format 3.
    pub owner: Option<Owner>,
    /// The addresses from which it was written before.
    #[serde(default)]
    pub addresses: BTreeSet<String>,
    pub handover: Option<Box<Handover>>,
    pub parked: Option<Parked>,
    /// The addresses that have dropped it without a commit.
    #[serde(default)]
    pub disowned: BTreeSet<String>,
    #[serde(default)]
    pub table_sequence_number: i64,
    /// The table for which it was written. Since format 4.
    pub seen: Option<OldMetadata>,
    /// The generation of that table's record.
    #[serde(default)]
    pub seen_record: u64,
    pub set_aside: Option<SetAside>,
    /// The definitions before and after each alter that no planner has settled, oldest first.
    #[serde(default)]
    pub declared: Vec<Declared>,
    /// Oldest first. Format 1 kept none.
    #[serde(default)]
    pub retired: Vec<Retired>,
    /// The versions that tags keep, although their snapshots were indexed again.
    #[serde(default)]
    pub bound: BTreeMap<String, OldVersion>,
    #[serde(default)]
    pub tagged: BTreeMap<String, Tagged>,
    /// The tags that a backup from before format 4 may bring back.
    #[serde(default)]
    pub inherited: BTreeMap<String, Tagged>,
    #[serde(default)]
    pub served: Vec<Value>,
    #[serde(default)]
    pub readings: Vec<Value>,
    #[serde(default)]
    pub spent: Vec<i64>,
    #[serde(default)]
    pub recent: BTreeMap<i64, OldVersion>,
    #[serde(default)]
    pub links: Vec<Value>,
    #[serde(default)]
    pub side_links: Vec<Value>,
    #[serde(default)]
    pub reigns: Vec<Value>,
    #[serde(default)]
    pub log: Vec<ObjectRef>,
    pub condemned: Option<ObjectRef>,
}

/// A published version.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct OldVersion {
    pub snapshot_id: Option<i64>,
    pub schema_id: i32,
    pub definition: ObjectId,
    pub root: ObjectRef,
    #[serde(default)]
    pub columns: Option<u64>,
    /// False if it holds work of formats 1 to 3, whose indexers could map or index a row wrongly.
    #[serde(default, skip_serializing)]
    pub is_trusted: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Definition {
    pub id: ObjectId,
    pub columns: Columns,
    pub names: BTreeMap<i32, String>,
    pub location: String,
    /// The table when the index was created.
    pub since: Since,
    #[serde(flatten)]
    pub rest: Map<String, Value>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Columns<A = Analyzer> {
    pub vectors: Vec<VectorColumn>,
    pub texts: Vec<TextColumn<A>>,
    pub filters: Vec<i32>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VectorColumn {
    pub field: i32,
    metric: Metric,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Metric {
    Cosine,
    L2,
    Dot,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TextColumn<A> {
    pub field: i32,
    pub analyzer: A,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Analyzer {
    pub stem: bool,
    #[serde(default)]
    pub words: OldWords,
}

/// Those of formats 1 and 2 had flaws, and are written as the same choice without them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum OldWords {
    #[default]
    #[serde(rename(deserialize = "format1", serialize = "plain"))]
    Format1,
    #[serde(rename = "plain")]
    Plain,
    #[serde(rename(deserialize = "folded", serialize = "folded_visible"))]
    Format2,
    #[serde(rename = "folded_visible")]
    Folded,
}

/// The table at one moment.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Since {
    head: Option<i64>,
    last_sequence_number: i64,
    last_commit_ms: i64,
}

/// A definition that another has replaced.
#[derive(Clone, Deserialize)]
pub(crate) struct Retired {
    pub definition: Definition,
    pub until: Since,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct Tagged {
    pub snapshot_id: i64,
    pub definition: ObjectId,
}

/// The table for which a state was last written.
#[derive(Clone, Deserialize)]
pub(crate) struct Owner {
    /// The address of its catalog.
    pub catalog: String,
    pub table: TableName,
    pub folder: String,
}

/// One metadata file of a table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OldMetadata {
    file: String,
    pub updated_ms: i64,
}

/// The versions that a lagging or restored catalog may show again.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SetAside {
    at_ms: i64,
    pub chunk: ObjectRef,
}

/// An index's passing to an address that was not known to lead to the same catalog.
#[derive(Clone, Deserialize)]
pub(crate) struct Handover {
    pub to: String,
    /// The table property that was committed there, unless that catalog takes no commits.
    pub mark: Option<String>,
    pub marked: Option<OldMetadata>,
    /// The table's `last-updated-ms` there.
    #[serde(default)]
    pub updated_ms: i64,
    pub sequence_number: Option<i64>,
    pub before: OldState,
}

/// The states of the catalogs from which the index was taken back.
#[derive(Clone, Deserialize)]
pub(crate) struct Parked {
    pub states: Vec<OldState>,
}

/// The definitions for the tables that have `mark`, or for all if there is none.
#[derive(Clone, Deserialize)]
pub(crate) struct Declared {
    pub mark: Option<String>,
    pub marked: Option<OldMetadata>,
    pub definition: Definition,
    pub pending: Option<Definition>,
}

impl OldState {
    /// The record of `keep` has versions, but names no current one.
    pub fn has_versions(&self) -> bool {
        self.current.is_some() || !self.recent.is_empty()
    }

    pub fn latest(&self) -> &Definition {
        self.pending.as_ref().unwrap_or(&self.definition)
    }

    /// Oldest first.
    pub fn definitions(&self) -> impl DoubleEndedIterator<Item = &Definition> {
        let retired = self.retired.iter().map(|old| &old.definition);
        retired.chain([&self.definition]).chain(&self.pending)
    }

    pub fn knows_definition(&self, id: ObjectId) -> bool {
        self.definitions().any(|definition| definition.id == id)
    }
}

impl Definition {
    /// Whether the index was created with it.
    pub fn is_first(&self) -> bool {
        folder::id_of(&self.location) == Some(self.id)
    }
}

impl Since {
    /// The table just after `snapshot` was committed.
    pub fn at(snapshot: &Snapshot) -> Self {
        Self {
            head: Some(snapshot.snapshot_id()),
            last_sequence_number: snapshot.sequence_number(),
            last_commit_ms: snapshot.timestamp_ms(),
        }
    }

    /// Whether `snapshot` was the head then, or came later.
    pub fn covers(self, snapshot: &Snapshot) -> bool {
        self.head == Some(snapshot.snapshot_id()) || self.precedes(snapshot)
    }

    pub fn precedes(self, snapshot: &Snapshot) -> bool {
        snapshot.sequence_number() > self.last_sequence_number
            || snapshot.timestamp_ms() > self.last_commit_ms
    }
}

impl OldMetadata {
    /// Whether `table` is this very file or logs it.
    pub fn is_logged_by(&self, table: &Table) -> bool {
        files_of(table).any(|(file, _)| file == self.file)
    }

    /// Likewise, but by its time if the catalog spells its folder in another way.
    pub fn is_known_to(&self, table: &Table) -> bool {
        let folder = |file| str::rsplit_once(file, '/').map(|(folder, _)| folder);
        let is_spelled_alike = |file| folder(file).is_some_and(|it| Some(it) == folder(&self.file));
        files_of(table).any(|(file, updated_ms)| {
            file == self.file || (updated_ms == self.updated_ms && !is_spelled_alike(file))
        })
    }
}

fn files_of(table: &Table) -> impl Iterator<Item = (&str, i64)> {
    let log = table.metadata.metadata_log().iter();
    log.map(|entry| (&*entry.metadata_file, entry.timestamp_ms))
        .chain([(&*table.metadata_location, table.metadata.last_updated_ms())])
}
