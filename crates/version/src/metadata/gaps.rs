//! When a table must not be left with `main` as its only ref.
//!
//! Before release 1.10, Java's expiry then takes each expired snapshot to which no line of parents leads for
//! one that was rolled back, and deletes the files that it added. A tag that holds a snapshot through one
//! expiry leaves such a *gap* for the next. The line starts at any of the refs that the expiry began with,
//! so our last tag must not go during an expiry either.

use std::collections::HashSet;

use lakepin_lake::Table;

use crate::metadata::snapshots::{inherits_no_files, line_from, order_of};

/// How a user can remove our tags without that danger.
pub const SAFE_REMOVAL: &str = "first give the head a tag of your own that never ages, since an expiry by \
    Iceberg before 1.10 can otherwise delete live data files";

/// Whether a snapshot lies behind a gap, and has no ref but those that are `going`.
pub fn leaves_a_gap(table: &Table, going: impl Fn(&str) -> bool) -> bool {
    let metadata = &table.metadata;
    let oldest = line_from(metadata, metadata.current_snapshot_id()).last();
    let Some(oldest) = oldest.filter(|&id| !inherits_no_files(metadata, id)) else { return false };
    let mut held = HashSet::new();
    for (_, staying) in table.refs.iter().filter(|(name, _)| !going(name)) {
        let line = line_from(metadata, Some(staying.snapshot_id));
        held.extend(line.take(if staying.is_branch() { usize::MAX } else { 1 }));
    }
    let mut ids = metadata.snapshots().map(|it| it.snapshot_id());
    ids.any(|id| !held.contains(&id) && order_of(metadata, id) < order_of(metadata, oldest))
}
