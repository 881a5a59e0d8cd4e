//! The state of an index: its definitions, and which versions exist.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use iceberg::spec::{NameMapping, Schema};
use lakepin_blocks::{ObjectId, ObjectRef, since_format_4};
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Definition;
use crate::altering::Declared;
use crate::definition::Retired;
use crate::handover::{Handover, Parked};
use crate::lag::{Seen, SetAside};
use crate::lineage::Link;
use crate::owner::Owner;
use crate::properties::json;
use crate::readers::Reading;
use crate::reigns::Reign;
use crate::served::Served;
use crate::tagged::Tagged;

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
    /// Of that schema and the name mapping. Formats 1 to 3 did not say.
    #[serde(default, deserialize_with = "since_format_4")]
    pub columns: Option<ColumnsDigest>,
    /// As in [`crate::Root::is_trusted`].
    #[serde(default, deserialize_with = "since_format_4")]
    pub is_trusted: bool,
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
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexState {
    /// The definition that serves.
    pub definition: Definition,
    /// The definition that takes over once a version of it is published.
    pub pending: Option<Definition>,
    /// The version for queries that ask for no other. It may lag behind the table.
    pub current: Option<Entry>,
    /// Rises with each change, and at least to the time in milliseconds. So it also rises above the
    /// generations that were lost with a file, or when an older file was put back.
    pub generation: u64,
    /// The generation that this one replaced.
    #[serde(default)]
    pub replaced: u64,
    /// The indexer's last error, until it publishes again.
    pub error: Option<IndexerError>,
    /// The table that the index serves. Formats 1 and 2 did not say.
    #[serde(default)]
    pub(crate) owner: Option<Owner>,
    /// The addresses of the catalog from which it was written before.
    #[serde(default)]
    pub(crate) addresses: BTreeSet<String>,
    /// Its last passing to a new address, unless that is settled.
    #[serde(default)]
    pub(crate) handover: Option<Box<Handover>>,
    /// The states of the catalogs from which it has since been taken.
    #[serde(default)]
    pub(crate) parked: Option<Parked>,
    /// The addresses that have dropped it without a commit, and the marks of what format 3 took for
    /// clones.
    #[serde(default)]
    pub(crate) disowned: BTreeSet<String>,
    /// The table's last sequence number when this state was written.
    #[serde(default)]
    pub(crate) table_sequence_number: i64,
    /// The table when this state was written. Formats 1 to 3 did not say.
    #[serde(default)]
    pub(crate) seen: Option<Seen>,
    /// The generation of that table's record. It shows a restore after the table's log no longer does.
    #[serde(default)]
    pub(crate) seen_record: u64,
    /// Whether that table had a guard for this index, which a replace would have kept.
    #[serde(default)]
    pub(crate) seen_guard: bool,
    /// The versions that a catalog may show again, since it has lagged or was restored.
    #[serde(default)]
    pub(crate) set_aside: Option<SetAside>,
    /// The definitions before and after each alter that no planner has settled yet, oldest first.
    #[serde(default)]
    pub(crate) declared: Vec<Declared>,
    /// The marks of settled alters, which the next one removes from the table.
    #[serde(default)]
    pub(crate) spent_marks: BTreeSet<String>,
    /// The earlier definitions that retained snapshots still have, oldest first.
    pub(crate) retired: Vec<Retired>,
    /// The versions that tags keep, although their snapshots were indexed again with another
    /// definition.
    pub(crate) bound: BTreeMap<String, Entry>,
    /// The definition of each tag, once the index has had more than one.
    #[serde(default)]
    pub(crate) tagged: BTreeMap<String, Tagged>,
    /// The same for the tags that came with a record of formats 1 to 3, which does not name their
    /// definitions. They stay after a release, since a backup may bring them back with that record.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) inherited: BTreeMap<String, Tagged>,
    /// The snapshots whose files queries may be reading, oldest first.
    #[serde(default)]
    pub(crate) served: Vec<Served>,
    /// The snapshots that nodes have asked to keep for their cursors and batches.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) readings: Vec<Reading>,
    /// The snapshots that the planner keeps for readers no longer, so that nodes wait for no pin.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) spent: BTreeSet<i64>,
    /// The snapshots that are about to get a version of another definition. Their tags have no
    /// version until they are bound, since the planner may have missed them.
    #[serde(default)]
    pub(crate) redefining: BTreeSet<i64>,
    /// The latest entries by snapshot. They go before those in `log`.
    pub(crate) recent: BTreeMap<i64, Entry>,
    /// The ancestry that is not in `log` yet.
    pub(crate) links: Vec<Link>,
    /// The same for the snapshots that `main` has not held.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) side_links: Vec<Link>,
    /// The times of the heads that are not in `log` yet.
    #[serde(default)]
    pub(crate) reigns: Vec<Reign>,
    /// The chunks of the log, oldest first.
    pub(crate) log: Vec<ObjectRef>,
    /// The list of objects that clean-up may delete at any time.
    pub(crate) condemned: Option<ObjectRef>,
}

impl IndexState {
    pub(crate) fn new(definition: Definition) -> Self {
        Self {
            definition,
            pending: None,
            current: None,
            generation: 0,
            replaced: 0,
            error: None,
            owner: None,
            addresses: BTreeSet::new(),
            handover: None,
            parked: None,
            disowned: BTreeSet::new(),
            table_sequence_number: 0,
            seen: None,
            seen_record: 0,
            seen_guard: false,
            set_aside: None,
            declared: Vec::new(),
            spent_marks: BTreeSet::new(),
            retired: Vec::new(),
            bound: BTreeMap::new(),
            tagged: BTreeMap::new(),
            inherited: BTreeMap::new(),
            served: Vec::new(),
            readings: Vec::new(),
            spent: BTreeSet::new(),
            redefining: BTreeSet::new(),
            recent: BTreeMap::new(),
            links: Vec::new(),
            side_links: Vec::new(),
            reigns: Vec::new(),
            log: Vec::new(),
            condemned: None,
        }
    }

    /// Whether any version was published. The record of `keep` has versions, but names no current one.
    pub(crate) fn has_versions(&self) -> bool {
        self.current.is_some() || !self.recent.is_empty()
    }

    /// Whether the current version is that of `table`'s head, current schema and name mapping.
    pub fn is_caught_up(&self, table: &Table) -> bool {
        let head = (table.metadata.current_snapshot_id(), table.metadata.current_schema_id());
        self.current.is_some_and(|current| {
            (current.snapshot_id, current.schema_id) == head
                && current.columns.is_none_or(|it| Some(it) == ColumnsDigest::current(table))
        })
    }

    /// Whether the current version is one that [must be built again](crate::Root::is_trusted).
    pub fn needs_rebuild(&self) -> bool {
        self.current.is_some_and(|current| !current.is_trusted)
    }

    /// The definition that is built in the background, to take over from the current version.
    /// A pending one that cannot be built does not hold up a rebuild.
    pub fn upcoming(&self) -> Option<&Definition> {
        let has_failed = |id| self.error.as_ref().is_some_and(|error| error.definition == id);
        let pending = self.pending.as_ref();
        let rebuilt = self.needs_rebuild().then_some(&self.definition);
        pending.filter(|pending| !has_failed(pending.id)).or(rebuilt).or(pending)
    }

    /// Whether `id` is that of the served or the pending definition.
    pub fn is_defined(&self, id: ObjectId) -> bool {
        self.definition.id == id || self.pending.as_ref().is_some_and(|pending| pending.id == id)
    }

    /// The definition with which to build a version of an older snapshot: that of the `replaced`
    /// version, or else that of its tag, or else the one that served when the snapshot was committed.
    pub fn definition_for(
        &self,
        table: &iceberg::spec::TableMetadata,
        snapshot: &iceberg::spec::Snapshot,
        replaced: Option<Entry>,
    ) -> &Definition {
        let in_its_time = || self.retired.iter().find(|old| old.served(table)(snapshot));
        let found = match replaced {
            Some(entry) => self.known(entry.definition),
            None => self.tagged_definition(snapshot).or_else(|| Some(&in_its_time()?.definition)),
        };
        found.unwrap_or(&self.definition)
    }

    /// A version of the pending definition makes that the one that serves.
    pub(crate) fn make_current(&mut self, entry: Entry, table: &Table, retained: &[Entry]) {
        if let Some(pending) = self.pending.take_if(|pending| pending.id == entry.definition) {
            let old = std::mem::replace(&mut self.definition, pending);
            self.retired.retain(|old| {
                retained.iter().any(|entry| entry.definition == old.definition.id)
                    || self.tagged.values().any(|tagged| tagged.definition == old.definition.id)
                    || table.metadata.snapshots().map(|it| &**it).any(old.served(&table.metadata))
            });
            self.retired.push(Retired::new(old, table));
        }
        self.current = Some(entry);
    }

    /// Whether it is announced that `entry`'s snapshot gets a version of another definition.
    pub(crate) fn is_redefining(&self, entry: &Entry) -> bool {
        entry.snapshot_id.is_some_and(|id| self.redefining.contains(&id))
    }
}
