//! Notices that `main` has left a snapshot which nodes may still serve, without the indexers' help.

use std::collections::VecDeque;

use iceberg::spec::{SnapshotRef, TableMetadata};

/// A node serves the newest version, or one shortly before it while that is mounted.
const WATCHED: usize = 16;

/// The snapshots of the latest versions. What is known of each outlasts the expiry of the history.
#[derive(Default)]
pub struct Rollbacks(VecDeque<Watched>);

struct Watched {
    id: i64,
    order: (i64, i64),
    is_abandoned: bool,
}

/// A table of format 1 has no sequence numbers.
fn order_of(snapshot: &SnapshotRef) -> (i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms())
}

impl Rollbacks {
    /// Takes in a read of the table, whose newest version is of the snapshot `indexed`.
    pub fn note(&mut self, table: &TableMetadata, has_changed: bool, indexed: Option<i64>) {
        let new = indexed.filter(|id| self.0.iter().all(|watched| watched.id != *id));
        if let Some(snapshot) = new.and_then(|id| table.snapshot_by_id(id)) {
            let (id, order) = (snapshot.snapshot_id(), order_of(snapshot));
            self.0.push_front(Watched { id, order, is_abandoned: false });
            self.0.truncate(WATCHED);
        } else if !has_changed {
            return;
        }
        let parent = |snapshot: &&SnapshotRef| table.snapshot_by_id(snapshot.parent_snapshot_id()?);
        for Watched { id, order, is_abandoned } in &mut self.0 {
            let leads_to_it =
                |it: &SnapshotRef| it.snapshot_id() == *id || it.parent_snapshot_id() == Some(*id);
            let main = || std::iter::successors(table.current_snapshot(), parent);
            *is_abandoned = !main().any(leads_to_it)
                && (*is_abandoned || main().any(|snapshot| order_of(snapshot) < *order));
        }
    }

    /// Those that a rollback is known to have abandoned.
    pub fn abandoned(&self) -> Vec<i64> {
        self.0.iter().filter(|watched| watched.is_abandoned).map(|watched| watched.id).collect()
    }
}
