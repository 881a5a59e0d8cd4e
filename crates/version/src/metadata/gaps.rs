//! When a table must not be left with a single ref.
//!
//! Before release 1.10, Java's expiry then takes each expired snapshot to which no line of parents leads for
//! one that was rolled back, and deletes the files that it added. A tag that holds a snapshot through one
//! expiry leaves such a *gap* for the next. The line starts at any of the refs that the expiry began with,
//! so our last tag must not go during an expiry either. An expiry's start leaves no trace, so only an operator
//! can tell when that tag may go.

use std::collections::HashSet;

use iceberg::spec::{SnapshotRef, TableMetadata};
use itertools::Itertools;
use lakepin_lake::Table;

use crate::metadata::snapshots::{line_from, order_of};

/// How a user can remove our tags without that danger.
pub const SAFE_REMOVAL: &str = "first give the head a tag of your own that never ages, since an expiry by \
    Iceberg before 1.10 can otherwise delete live data files";

/// The snapshots whose ref could be the last one: that of `main`, or without it, of any that is not `going`.
pub(crate) fn heads(table: &Table, going: impl Fn(&str) -> bool) -> Vec<i64> {
    let staying = table.refs.iter().filter(|(name, _)| !going(name)).map(|(_, it)| it.snapshot_id);
    table.metadata.current_snapshot_id().map_or_else(|| staying.collect(), |head| vec![head])
}

/// Whether a snapshot lies behind a gap, and has no ref but those that are `going`. A gap behind such a
/// snapshot counts too, since `main` can be set to it.
pub(crate) fn leaves_a_gap(table: &Table, going: impl Fn(&str) -> bool) -> bool {
    let metadata = &table.metadata;
    // Another branch may owe its older snapshots to a tag of ours, and can be dropped.
    let staying = table.refs.iter().filter(|(name, _)| !going(name)).map(|(_, it)| it.snapshot_id);
    let held: HashSet<_> =
        staying.chain(line_from(metadata, metadata.current_snapshot_id())).collect();
    let is_loose = |it: &&SnapshotRef| !held.contains(&it.snapshot_id());
    let is_root = |it: &&SnapshotRef| {
        it.parent_snapshot_id().is_none_or(|id| metadata.snapshot_by_id(id).is_none())
    };
    let roots = metadata.snapshots().filter(is_root).collect_vec();
    // Format 1 has no sequence numbers, and its writers' clocks prove no order.
    let has_an_older = |root: &SnapshotRef| {
        roots.iter().filter(|it| it.sequence_number() <= root.sequence_number()).nth(1).is_some()
    };
    let oldest = |head| order_of(metadata, line_from(metadata, Some(head)).last()?);
    let start = heads(table, &going).into_iter().filter_map(oldest).max();
    let is_behind = |it: &SnapshotRef| start.is_some_and(|start| it.sequence_number() <= start.0);
    metadata.snapshots().filter(is_loose).any(is_behind)
        || roots.iter().copied().filter(is_loose).any(has_an_older)
}

/// Whether this snapshot is the head, and has had a ref ever since it was made, so that no expiry can have
/// chosen it. One that `main` went back to, or that was staged, has been without.
pub(crate) fn is_a_new_head(table: &Table, id: i64) -> bool {
    let metadata = &table.metadata;
    let is_later = |other| order_of(metadata, other) > order_of(metadata, id);
    let log = metadata.history().iter().rev().map(|it| it.snapshot_id);
    let head = metadata.current_snapshot().filter(|it| it.snapshot_id() == id);
    head.is_some_and(|it| !it.summary().additional_properties.contains_key("wap.id"))
        && !log.skip_while(|&it| it == id).any(|it| it == id || is_later(it))
        && !may_hide_a_rollback(metadata)
}

/// Whether an expiry may have cut a rollback to the head from the snapshot log. An entry has its snapshot's
/// own time if one commit made both, so the log is whole from that snapshot's birth on.
fn may_hide_a_rollback(metadata: &TableMetadata) -> bool {
    let log = metadata.history();
    let made_at = |id| metadata.snapshot_by_id(id).map(|it| it.timestamp_ms());
    let is_newest = |it: &SnapshotRef| it.sequence_number() == metadata.last_sequence_number();
    // A `main` that only follows a branch has no such entry.
    let has_advanced = log.len() > 1 && metadata.current_snapshot().is_some_and(is_newest);
    !has_advanced && !log.iter().any(|it| made_at(it.snapshot_id) == Some(it.timestamp_ms))
}
