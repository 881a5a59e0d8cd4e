//! Notices that `main` has left a snapshot which nodes may still serve, without the indexers' help.

use std::collections::VecDeque;

use iceberg::spec::SnapshotRef;
use lakepin_version::Index;

/// Peers most often serve the newest version, or one shortly before it while that is mounted.
const WATCHED: usize = 16;

/// The snapshots that were last in use. What is known of each outlasts the expiry of the history.
#[derive(Default)]
pub struct Rollbacks(VecDeque<Watched>);

struct Watched {
    id: i64,
    /// Known once a read has shown the snapshot.
    order: Option<(i64, i64)>,
    is_abandoned: bool,
}

/// A table of format 1 has no sequence numbers.
fn order_of(snapshot: &SnapshotRef) -> (i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms())
}

impl Rollbacks {
    /// Takes in a read of the table, and watches the snapshots that are `in_use`.
    pub fn note(
        &mut self,
        index: &Index,
        mut has_changed: bool,
        in_use: impl IntoIterator<Item = i64>,
    ) {
        let table = &index.table.metadata;
        for id in in_use {
            let known = self.0.iter().position(|it| it.id == id).and_then(|at| self.0.remove(at));
            has_changed |= known.is_none();
            self.0.push_front(known.unwrap_or(Watched { id, order: None, is_abandoned: false }));
        }
        self.0.truncate(WATCHED);
        if !has_changed {
            return;
        }
        let parent = |snapshot: &&SnapshotRef| table.snapshot_by_id(snapshot.parent_snapshot_id()?);
        for Watched { id, order, is_abandoned } in &mut self.0 {
            *order = order.or_else(|| table.snapshot_by_id(*id).map(order_of));
            let leads_to_it =
                |it: &SnapshotRef| it.snapshot_id() == *id || it.parent_snapshot_id() == Some(*id);
            let main = || std::iter::successors(table.current_snapshot(), parent);
            *is_abandoned = !main().any(leads_to_it)
                && (*is_abandoned
                    || main().any(|snapshot| Some(order_of(snapshot)) < *order)
                    || index.has_left(*id));
        }
    }

    /// Those that a rollback is known to have abandoned.
    pub fn abandoned(&self) -> Vec<i64> {
        self.0.iter().filter(|watched| watched.is_abandoned).map(|watched| watched.id).collect()
    }
}
