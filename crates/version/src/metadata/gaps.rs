//! When a table must not be left with a single ref.
//!
//! Before release 1.10, Java's expiry then takes each expired snapshot to which no line of parents leads for
//! one that was rolled back, and deletes the files that it added. A tag that holds a snapshot through one
//! expiry leaves such a *gap* for the next. The line starts at any of the refs that the expiry began with,
//! so our last tag must not go during an expiry either. An expiry's start leaves no trace, so only an operator
//! can tell when that tag may go.

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_lake::{Snapshot, Table};

use crate::metadata::snapshots::{line_from, order_of};

/// How a user can remove tags without that danger.
pub const SAFE_REMOVAL: &str = "first give the head two tags of your own that never age, since an expiry \
    by Iceberg before 1.10 can otherwise delete live data files";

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
    let is_loose = |it: &&Snapshot| !held.contains(&it.snapshot_id());
    let is_root = |it: &&Snapshot| {
        it.parent_snapshot_id().is_none_or(|id| metadata.snapshot_by_id(id).is_none())
    };
    let roots = metadata.snapshots().filter(is_root).collect_vec();
    // Format 1 has no sequence numbers, and its writers' clocks prove no order.
    let has_an_older = |root: &Snapshot| {
        roots.iter().filter(|it| it.sequence_number() <= root.sequence_number()).nth(1).is_some()
    };
    let oldest = |head| order_of(metadata, line_from(metadata, Some(head)).last()?);
    let start = heads(table, &going).into_iter().filter_map(oldest).max();
    let is_behind = |it: &Snapshot| start.is_some_and(|start| it.sequence_number() <= start.0);
    metadata.snapshots().filter(is_loose).any(is_behind)
        || roots.iter().copied().filter(is_loose).any(has_an_older)
}
