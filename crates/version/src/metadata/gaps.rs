//! When a table must not be left with a single ref.
//!
//! Before release 1.10, Java's expiry then takes each expired snapshot to which no line of parents leads for
//! one that was rolled back, and deletes the files that it added. A tag that holds a snapshot through one
//! expiry leaves such a *gap* for the next. The line starts at any of the refs that the expiry began with,
//! so our last tag must not go during an expiry either.

use std::collections::HashSet;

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

/// Whether a snapshot lies behind a gap, and has no ref but those that are `going`.
pub fn leaves_a_gap(table: &Table, going: impl Fn(&str) -> bool) -> bool {
    let metadata = &table.metadata;
    let oldest = |head| order_of(metadata, line_from(metadata, Some(head)).last()?);
    let Some(start) = heads(table, &going).into_iter().filter_map(oldest).max() else {
        return false;
    };
    let mut held = HashSet::new();
    for (_, staying) in table.refs.iter().filter(|(name, _)| !going(name)) {
        let line = line_from(metadata, Some(staying.snapshot_id));
        held.extend(line.take(if staying.is_branch() { usize::MAX } else { 1 }));
    }
    // Format 1 has no sequence numbers, and its writers' clocks prove no order.
    let may_be_older = |id| order_of(metadata, id).is_some_and(|order| order.0 <= start.0);
    let mut ids = metadata.snapshots().map(|it| it.snapshot_id());
    ids.any(|id| !held.contains(&id) && may_be_older(id))
}
