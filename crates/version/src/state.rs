//! What a table's properties say of its index.

use std::collections::BTreeMap;

use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Properties, Table};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::definition::is_folder_of;
use crate::lineage::Link;
use crate::{Definition, Error, Result};

pub(crate) const PREFIX: &str = "lakepin.";
pub(crate) const DEFINITION: &str = "lakepin.index";
const PENDING: &str = "lakepin.pending";
const HEAD: &str = "lakepin.head";
const UNGUARDED: &str = "lakepin.empty";
const ERROR: &str = "lakepin.error";
const VERSION_PREFIX: &str = "lakepin.version.";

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
}

/// Why the indexer makes no progress.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexerError {
    /// The id of the definition that it cannot build.
    pub definition: ObjectId,
    /// The cause.
    pub message: String,
}

/// A table's index, as of one state of the table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexState {
    /// The definition that serves.
    pub definition: Definition,
    /// The definition that takes over once a version of it is published.
    pub pending: Option<Definition>,
    /// The version for queries that ask for no other. It may lag behind the table.
    pub current: Option<Entry>,
    /// Counts the commits to this index.
    pub generation: u64,
    /// The indexer's last error, until it publishes again.
    pub error: Option<IndexerError>,
    /// The latest entries by snapshot. They go before those in `log`.
    pub(crate) recent: BTreeMap<i64, Entry>,
    /// The ancestry that is not in `log` yet.
    pub(crate) links: Vec<Link>,
    /// The chunks of the log, oldest first.
    pub(crate) log: Vec<ObjectRef>,
    /// The list of objects that clean-up may delete at any time.
    pub(crate) condemned: Option<ObjectRef>,
    /// The generation of the last guarded commit.
    guarded_generation: u64,
}

/// The property that only guarded commits write.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    location: String,
    generation: u64,
    current: Option<Entry>,
    links: Vec<Link>,
    log: Vec<ObjectRef>,
    condemned: Option<ObjectRef>,
}

/// The current version of a table that has no snapshot, and so can have no guard tag. The commit
/// that wrote it may have been stale, so it counts only if no guarded commit has come in between.
#[derive(Serialize, Deserialize)]
struct Unguarded {
    location: String,
    after_generation: u64,
    generation: u64,
    current: Option<Entry>,
}

impl IndexState {
    /// The index of `table`, if it has one.
    pub fn of(table: &Table) -> Result<Option<Self>> {
        let definition = property::<Definition>(table, DEFINITION)?;
        let Some(definition) = definition.filter(|found| is_folder_of(table, &found.location))
        else {
            return Ok(None);
        };
        let location = definition.location.clone();
        let head = property::<Head>(table, HEAD)?.filter(|head| head.location == location);
        let head = head.unwrap_or_default();
        let unguarded = property::<Unguarded>(table, UNGUARDED)?
            .filter(|late| late.location == location && late.after_generation == head.generation);
        let (generation, current) = unguarded
            .map_or((head.generation, head.current), |late| (late.generation, late.current));
        let mut state = Self {
            pending: property::<Definition>(table, PENDING)?.filter(|p| p.location == location),
            generation,
            error: property(table, ERROR)?,
            links: head.links,
            log: head.log,
            condemned: head.condemned,
            guarded_generation: head.generation,
            ..Self::new(definition)
        };
        if let Some(current) = current.filter(|entry| state.is_defined(entry.definition)) {
            state.make_current(current);
        }
        state.error = state.error.take().filter(|error| state.is_defined(error.definition));
        let keys = table.metadata.properties().keys().filter(|_| head.generation > 0);
        for key in keys.filter(|key| key.starts_with(VERSION_PREFIX)) {
            let entry = property::<Entry>(table, key)?;
            state.recent.extend(entry.and_then(|entry| Some((entry.snapshot_id?, entry))));
        }
        Ok(Some(state))
    }

    pub(crate) fn new(definition: Definition) -> Self {
        Self {
            definition,
            pending: None,
            current: None,
            generation: 0,
            error: None,
            recent: BTreeMap::new(),
            links: Vec::new(),
            log: Vec::new(),
            condemned: None,
            guarded_generation: 0,
        }
    }

    /// Whether the current version is that of `table`'s head and current schema.
    pub fn is_caught_up(&self, table: &Table) -> bool {
        let head = (table.metadata.current_snapshot_id(), table.metadata.current_schema_id());
        self.current.is_some_and(|current| (current.snapshot_id, current.schema_id) == head)
    }

    /// Whether `id` is that of the served or the pending definition.
    pub fn is_defined(&self, id: ObjectId) -> bool {
        self.definition.id == id || self.pending.as_ref().is_some_and(|pending| pending.id == id)
    }

    /// A version of the pending definition makes that the one that serves.
    pub(crate) fn make_current(&mut self, entry: Entry) {
        if let Some(pending) = self.pending.take_if(|pending| pending.id == entry.definition) {
            self.definition = pending;
        }
        self.current = Some(entry);
    }

    /// All properties of the index after a guarded commit.
    pub(crate) fn guarded_properties(&self) -> Properties {
        let head = Head {
            location: self.definition.location.clone(),
            generation: self.generation,
            current: self.current,
            links: self.links.clone(),
            log: self.log.clone(),
            condemned: self.condemned,
        };
        let versions = self.recent.iter().map(|(id, e)| (format!("{VERSION_PREFIX}{id}"), json(e)));
        let mut properties: Properties = versions.collect();
        properties.insert(HEAD.to_owned(), json(&head));
        properties.extend(self.declaration().into_iter().filter_map(|(k, v)| Some((k.into(), v?))));
        properties.extend(self.error.iter().map(|error| (ERROR.to_owned(), json(error))));
        properties
    }

    /// The properties that an unguarded commit sets or removes. It touches the definitions only if
    /// `redefines`, so that a stale indexer cannot bring back an index that was dropped.
    pub(crate) fn unguarded_edits(&self, redefines: bool) -> Vec<(&'static str, Option<String>)> {
        let unguarded = Unguarded {
            location: self.definition.location.clone(),
            after_generation: self.guarded_generation,
            generation: self.generation,
            current: self.current,
        };
        let mut edits =
            vec![(UNGUARDED, Some(json(&unguarded))), (ERROR, self.error.as_ref().map(json))];
        edits.extend(self.declaration().into_iter().filter(|_| redefines));
        edits
    }

    fn declaration(&self) -> [(&'static str, Option<String>); 2] {
        [(DEFINITION, Some(json(&self.definition))), (PENDING, self.pending.as_ref().map(json))]
    }
}

fn property<T: DeserializeOwned>(table: &Table, key: &str) -> Result<Option<T>> {
    let parsed = table.metadata.properties().get(key).map(|json| serde_json::from_str(json));
    parsed.transpose().map_err(|cause| {
        let remedy = "upgrade lakepin, or drop the index and create it again";
        Error::Invalid(format!("cannot read property {key} of {} ({cause}): {remedy}", table.name))
    })
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("every key is a string or a number")
}
