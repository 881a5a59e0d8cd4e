//! What the log keeps of a table's history, since expiry takes it from the table.

use iceberg::spec::SnapshotLog;
use lakepin_lake::{Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};

use crate::metadata::heads::first_commit_from;

/// A snapshot's place in the table's history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotLink {
    pub id: i64,
    pub parent: Option<i64>,
    pub sequence_number: i64,
}

impl SnapshotLink {
    pub fn of(snapshot: &Snapshot) -> Self {
        let (id, parent) = (snapshot.snapshot_id(), snapshot.parent_snapshot_id());
        Self { id, parent, sequence_number: snapshot.sequence_number() }
    }

    /// Whether it may have had a parent that it does not name. PyIceberg's expiry clears the
    /// references to the snapshots that it removes.
    pub fn may_be_orphan(&self) -> bool {
        self.parent.is_none() && self.sequence_number != 1
    }
}

/// A time for which a snapshot was the head, by the writers' clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reign {
    pub snapshot_id: i64,
    pub from_ms: i64,
    /// When the next one began.
    pub until_ms: i64,
    /// A snapshot that was committed then or later. A copy or a restore gives a table other reigns, so
    /// only one that has had this snapshot is sure to share this one.
    #[serde(default)]
    pub sequel: Option<i64>,
}

/// A snapshot, and a time at which it became the head or was committed.
pub(crate) type ReignStart = (i64, i64);

impl Reign {
    pub fn between(before: &SnapshotLog, after: &SnapshotLog) -> Self {
        let (snapshot_id, from_ms) = (before.snapshot_id, before.timestamp_ms);
        Self { snapshot_id, from_ms, until_ms: after.timestamp_ms, sequel: None }
    }

    /// With its sequel in `table`, whose reign it must be.
    pub fn in_history_of(self, table: &TableMetadata) -> Self {
        Self { sequel: first_commit_from(table, self.until_ms), ..self }
    }

    pub fn start(&self) -> ReignStart {
        (self.snapshot_id, self.from_ms)
    }
}
