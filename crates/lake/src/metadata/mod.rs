//! A table's metadata, such that a commit costs what it has changed, however long the history is.
//!
//! The `iceberg` crate parses the *outline*, which is all but the snapshots and the log of heads. Those two
//! are held in pieces, which the states of a table share.

mod cursor;
mod file;
mod outline;
mod pieces;
mod snapshot;
mod snapshots;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use iceberg::spec::{
    FormatVersion, MetadataLog, PartitionSpecRef, SchemaRef, SnapshotLog, SnapshotReference,
};
use itertools::Itertools;
use uuid::Uuid;

pub use self::file::Patch;
pub(crate) use self::file::{Held, parsed};
pub(crate) use self::outline::{Outline, property_is};
use self::pieces::Pieces;
pub use self::snapshot::{Snapshot, Summary};
use self::snapshots::Snapshots;

/// Iceberg lets the times of a log run backwards by so much.
const SKEW_MS: i64 = 60_000;

/// Branches and tags by name.
pub(crate) type Refs = BTreeMap<String, SnapshotReference>;

/// One state of a table, to read from and never to write back: it is a simpler form of the file's.
#[derive(Clone)]
pub struct TableMetadata {
    /// It has no snapshots, refs or head.
    pub(crate) outline: Outline,
    outline_json: Bytes,
    pub(crate) refs: Arc<Refs>,
    head: Option<i64>,
    snapshots: Snapshots,
    log: Pieces<SnapshotLog>,
    /// The same in one piece, once somebody has asked for that.
    history: OnceLock<Vec<SnapshotLog>>,
}

/// Passes on what the `iceberg` crate says of the outline.
macro_rules! of_outline {
    ($($name:ident($($argument:ident: $kind:ty)?) -> $value:ty;)*) => {$(
        #[doc = concat!("See [`iceberg::spec::TableMetadata::", stringify!($name), "`].")]
        pub fn $name(&self, $($argument: $kind)?) -> $value {
            self.outline.$name($($argument)?)
        }
    )*};
}

impl TableMetadata {
    of_outline! {
        format_version() -> FormatVersion;
        uuid() -> Uuid;
        location() -> &str;
        properties() -> &HashMap<String, String>;
        last_sequence_number() -> i64;
        next_sequence_number() -> i64;
        last_updated_ms() -> i64;
        last_column_id() -> i32;
        current_schema_id() -> i32;
        current_schema() -> &SchemaRef;
        schema_by_id(id: i32) -> Option<&SchemaRef>;
        schemas_iter() -> impl ExactSizeIterator<Item = &SchemaRef>;
        partition_spec_by_id(id: i32) -> Option<&PartitionSpecRef>;
        default_partition_spec() -> &PartitionSpecRef;
        metadata_log() -> &[MetadataLog];
    }

    /// The id of the head of `main`.
    pub fn current_snapshot_id(&self) -> Option<i64> {
        self.head
    }

    /// The head of `main`.
    pub fn current_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot_by_id(self.head?)
    }

    /// A retained snapshot.
    pub fn snapshot_by_id(&self, id: i64) -> Option<&Snapshot> {
        self.snapshots.get(id)
    }

    /// All retained snapshots.
    pub fn snapshots(&self) -> impl ExactSizeIterator<Item = &Snapshot> + Clone {
        self.snapshots.iter()
    }

    /// About one in a hundred of them. Among these are the latest by time and by sequence number, and one for
    /// each schema, each folder of manifest lists and each engine that the summaries tell apart.
    pub fn notable_snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.snapshots.pieces.notable()
    }

    /// The latest time that any retained snapshot bears.
    pub fn last_snapshot_ms(&self) -> Option<i64> {
        self.notable_snapshots().map(Snapshot::timestamp_ms).max()
    }

    /// The snapshot `head` and its ancestors, up to the first that has expired.
    pub fn line_from(&self, head: Option<i64>) -> impl Iterator<Item = &Snapshot> + Clone {
        self.snapshots.line_from(head)
    }

    /// The schema that a snapshot was written with, or the current one if it names none.
    pub fn schema_of(&self, snapshot: &Snapshot) -> Option<&SchemaRef> {
        self.schema_by_id(snapshot.schema_id().unwrap_or(self.current_schema_id()))
    }

    /// The log of the heads of `main`. If its times run far backwards, no entry is left later than the next,
    /// which changes for no time which entry is the last to have begun.
    pub fn history(&self) -> &[SnapshotLog] {
        self.history.get_or_init(|| {
            let mut log = self.log.items().cloned().collect_vec();
            let mut steps = log.iter().map(|entry| entry.timestamp_ms).tuple_windows();
            if steps.any(|(before, after)| after < before.saturating_sub(SKEW_MS)) {
                outline::level(log.iter_mut().map(|entry| &mut entry.timestamp_ms));
            }
            log
        })
    }

    /// Whether it is the very state that a catalog has described in `brief`, with only some of the snapshots.
    pub(crate) fn agrees_with(&self, brief: &Self) -> bool {
        let numbers = |it: &Self| (it.format_version(), it.last_sequence_number(), it.uuid());
        numbers(self) == numbers(brief)
            && (self.head, &self.refs) == (brief.head, &brief.refs)
            && (self.location(), self.properties()) == (brief.location(), brief.properties())
            && self.current_schema_id() == brief.current_schema_id()
            && brief.schemas_iter().all(|it| self.schema_by_id(it.schema_id()) == Some(it))
            && brief.snapshots().all(|it| self.snapshot_by_id(it.snapshot_id()) == Some(it))
    }
}
