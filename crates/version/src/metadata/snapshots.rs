//! The order of a table's snapshots, and which of them keep each other's files.

use std::collections::HashSet;

use lakepin_lake::{Snapshot, Table, TableMetadata};

pub(crate) fn oldest_first(table: &Table) -> Vec<i64> {
    let mut snapshots: Vec<_> = table.metadata.snapshots().collect();
    snapshots.sort_unstable_by_key(|s| (s.sequence_number(), s.timestamp_ms(), s.snapshot_id()));
    snapshots.iter().map(|snapshot| snapshot.snapshot_id()).collect()
}

/// Format 1 has no sequence numbers.
pub(crate) fn order_of(table: &TableMetadata, snapshot_id: i64) -> Option<(i64, i64)> {
    table.snapshot_by_id(snapshot_id).map(|it| (it.sequence_number(), it.timestamp_ms()))
}

/// The snapshot `head` and its ancestors, up to the first that has expired.
pub(crate) fn line_from(table: &TableMetadata, head: Option<i64>) -> impl Iterator<Item = i64> {
    table.line_from(head).map(Snapshot::snapshot_id)
}

/// The first retained snapshot after this `order` that is not of another branch than `main`. Expiry may
/// have cut it off from the head.
pub(crate) fn next_on_main(table: &Table, order: (i64, i64)) -> Option<i64> {
    let metadata = &table.metadata;
    let line = |head| line_from(metadata, head);
    let branches = table.refs.values().filter(|it| it.is_branch());
    let mut aside: HashSet<_> = branches.flat_map(|it| line(Some(it.snapshot_id))).collect();
    line(metadata.current_snapshot_id()).for_each(|id| _ = aside.remove(&id));
    let is_next = |id: &i64| order_of(metadata, *id) > Some(order) && !aside.contains(id);
    oldest_first(table).into_iter().find(is_next)
}

/// Whether `snapshot_id` is retained, and may have a data file that `successor` lacks. Expiry frees
/// no file of a snapshot from which only additions lead to one that is kept.
pub(crate) fn needs_pin(table: &TableMetadata, snapshot_id: i64, successor: Option<i64>) -> bool {
    let added_to = |id: &i64| {
        let snapshot = table.snapshot_by_id(*id)?;
        let parent = table.snapshot_by_id(snapshot.parent_snapshot_id()?);
        let only_adds = snapshot.summary().is_append
            || parent.is_some_and(|parent| counts_show_no_removal(parent, snapshot));
        snapshot.parent_snapshot_id().filter(|_| only_adds)
    };
    let mut line = std::iter::successors(successor, added_to).take(table.snapshots().len());
    table.snapshot_by_id(snapshot_id).is_some() && !line.any(|id| id == snapshot_id)
}

/// An upsert by delete files calls itself an overwrite, although it keeps every data file.
fn counts_show_no_removal(parent: &Snapshot, child: &Snapshot) -> bool {
    let added = child.summary().added_files.unwrap_or(0);
    let totals = parent.summary().total_files.zip(child.summary().total_files);
    child.summary().deleted_files.unwrap_or(0) == 0
        && totals
            .is_some_and(|(before, after)| before > 0 && before.checked_add(added) == Some(after))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn format_1_with(mut child: Value) -> TableMetadata {
        let snapshot =
            |id: i64| json!({"snapshot-id": id, "timestamp-ms": id, "manifest-list": "list"});
        child["parent-snapshot-id"] = 1.into();
        child.as_object_mut().unwrap().extend(snapshot(2).as_object().unwrap().clone());
        let table = json!({
            "format-version": 1, "location": "s3://lake/t", "last-updated-ms": 2, "last-column-id": 0,
            "table-uuid": "d20125c8-7284-442c-9aea-15fee620737c",
            "schema": {"type": "struct", "fields": []}, "partition-spec": [],
            "current-snapshot-id": 2, "snapshots": [snapshot(1), child],
        });
        TableMetadata::parse("t", table.to_string().as_bytes(), None).unwrap()
    }

    /// B121.
    #[test]
    fn a_snapshot_without_a_summary_may_have_removed_files() {
        let append = json!({"summary": {"operation": "append", "added-data-files": "1"}});
        assert!(!needs_pin(&format_1_with(append), 1, Some(2)));
        assert!(needs_pin(&format_1_with(json!({})), 1, Some(2)));
    }
}
