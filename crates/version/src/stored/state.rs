//! The state of an index: which versions exist. Its loss costs a rebuild, and changes no answer.

use lakepin_blocks::ObjectId;
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::metadata::lag::{SeenTable, is_older};
use crate::stored::borrowing::is_borrowing;
use crate::stored::cleanup::Cleanup;
use crate::stored::entry::VersionEntry;
use crate::stored::holds::Holds;
use crate::stored::log::LogHead;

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
    pub current: Option<VersionEntry>,
    /// Rises with each change, and at least to the time in milliseconds. So it also rises above the
    /// generations that were lost with a file, or when an older file was put back. Where a wrong clock
    /// prevents that, readers [ask for it](crate::request_generation).
    pub generation: u64,
    /// The generation that this one replaced.
    pub replaced: u64,
    /// The indexer's last error, until it publishes again.
    pub error: Option<IndexerError>,
    /// The format in which it is stored, if that is an earlier one.
    #[serde(skip)]
    pub(crate) earlier_format: Option<u32>,
    /// Whether it has no version left that an earlier release may have made wrong.
    #[serde(default)]
    pub is_audited: bool,
    /// The catalog address from which it was written.
    pub planner: Option<String>,
    /// The table's last sequence number when this state was written.
    pub(crate) table_sequence_number: i64,
    /// The table when this state was written.
    pub(crate) seen: Option<SeenTable>,
    #[serde(flatten)]
    pub(crate) log: LogHead,
    #[serde(flatten)]
    pub(crate) holds: Holds,
    #[serde(flatten)]
    pub(crate) cleanup: Cleanup,
}

impl IndexState {
    /// The state that follows the loss of all those up to this `generation`.
    pub(crate) fn lost(generation: u64) -> Self {
        Self { generation, ..Self::default() }
    }

    /// Whether the current version is that of `table`'s head, current schema and name mapping.
    pub fn is_caught_up(&self, table: &Table) -> bool {
        self.current.is_some_and(|current| current.is_of_the_head(table))
    }

    /// Whether a version of this snapshot is the current one, or was within the hold.
    pub(crate) fn has_lately_served(&self, snapshot_id: i64) -> bool {
        self.holds.has_served(snapshot_id)
            || self.current.is_some_and(|it| it.snapshot_id == Some(snapshot_id))
    }

    /// Whether both have one definition and one schema, and keep the same versions for tags.
    pub(crate) fn is_read_like(&self, other: &Self) -> bool {
        let reading = |it: &Self| it.current.map(|entry| (entry.definition, entry.schema_id));
        reading(self) == reading(other) && self.log.kept() == other.log.kept()
    }

    /// The last versions of earlier definitions, as far as they are kept for undoing an alter.
    pub fn altered_away(&self) -> impl Iterator<Item = VersionEntry> {
        self.cleanup.altered_away()
    }

    /// Whether it was written for a later state of the table than `table`.
    pub(crate) fn is_ahead_of(&self, table: &Table) -> bool {
        is_older(table, self.table_sequence_number, self.seen.as_ref())
    }

    /// Whether `table` has had every commit of the table for which it was written, as far as shows.
    pub(crate) fn is_continued_by(&self, table: &Table) -> bool {
        !self.is_ahead_of(table) && !self.seen.as_ref().is_some_and(|it| it.is_passed_by(table))
    }

    /// Whether `table` has had the newest indexed snapshot. If that has expired without a trace, it is
    /// enough that the table has gone on from the one for which the state was written. What was indexed
    /// for a borrower does not count.
    pub(crate) fn has_its_newest_in(&self, table: &Table) -> bool {
        let has_had = |id| {
            let mut snapshots = table.metadata.snapshots();
            snapshots.any(|it| it.snapshot_id() == id || it.parent_snapshot_id() == Some(id))
        };
        if self.planner.as_deref().is_some_and(is_borrowing) {
            let mut lent = self.log.lent().filter_map(|entry| entry.snapshot_id).peekable();
            return lent.peek().is_some() && lent.all(has_had);
        }
        self.current.and_then(|entry| entry.snapshot_id).is_some_and(has_had)
            || self.is_continued_by(table)
    }

    /// Notes that it is written for `table`.
    pub(crate) fn rest_on(&mut self, table: &Table) {
        self.table_sequence_number = table.metadata.last_sequence_number();
        self.seen = Some(SeenTable::of(table));
    }
}
