//! A moment in a table's history, and which snapshots came after it.

use std::cell::LazyCell;
use std::collections::HashSet;

use lakepin_lake::{Snapshot, TableMetadata};
use serde::{Deserialize, Serialize};

/// The table at one moment, such as when the index was created.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Since {
    pub head: Option<i64>,
    last_sequence_number: i64,
    last_commit_ms: i64,
}

impl Since {
    /// The moment that no snapshot follows.
    pub const NEVER: Self =
        Self { head: None, last_sequence_number: i64::MAX, last_commit_ms: i64::MAX };

    pub fn of(table: &TableMetadata) -> Self {
        Self {
            head: table.current_snapshot_id(),
            last_sequence_number: table.last_sequence_number(),
            last_commit_ms: table.last_snapshot_ms().unwrap_or(0),
        }
    }

    /// The test of whether a snapshot of `table` came later. Version 1 has no sequence numbers, a
    /// restored table gives them out again, and writers' clocks differ, so any of three signs counts.
    pub fn followers(self, table: &TableMetadata) -> impl Fn(&Snapshot) -> bool {
        let descendants = LazyCell::new(move || self.descendants(table));
        move |snapshot| {
            snapshot.sequence_number() > self.last_sequence_number
                || snapshot.timestamp_ms() > self.last_commit_ms
                || descendants.contains(&snapshot.snapshot_id())
        }
    }

    /// The snapshots of `main` that descend from the head of that moment.
    fn descendants(self, table: &TableMetadata) -> HashSet<i64> {
        let line = table.line_from(table.current_snapshot_id().filter(|id| Some(*id) != self.head));
        let is_child = |it: &Snapshot| self.head.is_some() && it.parent_snapshot_id() == self.head;
        let later = line.clone().position(is_child);
        line.take(later.map_or(0, |oldest| oldest + 1)).map(Snapshot::snapshot_id).collect()
    }
}
