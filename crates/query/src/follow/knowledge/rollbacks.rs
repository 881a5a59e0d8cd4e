//! Notices that `main` has left a snapshot which nodes may still serve, without the indexers' help.

use std::collections::VecDeque;

use iceberg::spec::{SnapshotRef, TableMetadata};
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
    place: Place,
}

/// Where a snapshot is known to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Place {
    OnMain,
    Abandoned,
    Unknown,
}

/// A table of format 1 has no sequence numbers.
fn order_of(snapshot: &SnapshotRef) -> (i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms())
}

/// Whether `from` and all that was committed between it and `to` is retained. No line between them
/// can then be hidden, although an expiry may erase the ids of parents.
fn is_whole_between(table: &TableMetadata, from: &SnapshotRef, to: &SnapshotRef) -> bool {
    let numbers = from.sequence_number()..to.sequence_number();
    let retained = table.snapshots().filter(|it| numbers.contains(&it.sequence_number()));
    numbers.start > 0 && retained.count() as i64 == numbers.end - numbers.start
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
            self.0.push_front(known.unwrap_or(Watched { id, order: None, place: Place::Unknown }));
        }
        self.0.truncate(WATCHED);
        if !has_changed {
            return;
        }
        let parent = |snapshot: &&SnapshotRef| table.snapshot_by_id(snapshot.parent_snapshot_id()?);
        for Watched { id, order, place } in &mut self.0 {
            *order = order.or_else(|| table.snapshot_by_id(*id).map(order_of));
            let leads_to_it =
                |it: &SnapshotRef| it.snapshot_id() == *id || it.parent_snapshot_id() == Some(*id);
            let main = || std::iter::successors(table.current_snapshot(), parent);
            let ends = || table.snapshot_by_id(*id).zip(main().last());
            *place = if main().any(leads_to_it) {
                Place::OnMain
            } else if *place == Place::Abandoned
                || main().any(|snapshot| Some(order_of(snapshot)) < *order)
                || ends().is_some_and(|(it, oldest)| is_whole_between(table, it, oldest))
                || index.has_left(*id)
            {
                Place::Abandoned
            } else {
                Place::Unknown
            };
        }
    }

    /// The watched snapshots in that `place`.
    pub fn ids_in(&self, place: Place) -> Vec<i64> {
        self.0.iter().filter(|watched| watched.place == place).map(|watched| watched.id).collect()
    }
}
