//! Walks a table's snapshots by their parents, never by time.

use lakepin_lake::{Snapshot, TableMetadata};
use lakepin_version::SnapshotInfo;

/// `snapshot`, then its ancestors for as far as they are retained.
pub fn lineage<'a>(
    metadata: &'a TableMetadata,
    snapshot: Option<&'a Snapshot>,
) -> impl Iterator<Item = &'a Snapshot> {
    metadata.line_from(snapshot.map(Snapshot::snapshot_id))
}

/// Where a snapshot stands among the table's. Version 1 has no sequence numbers.
pub fn age_order(snapshot: &Snapshot) -> (i64, i64, i64) {
    (snapshot.sequence_number(), snapshot.timestamp_ms(), snapshot.snapshot_id())
}

/// Whether the head's line is lost to expiry before it gets back to `snapshot`. It may then descend
/// from it, which it does not after a rollback.
pub fn is_cut_off(metadata: &TableMetadata, snapshot: &SnapshotInfo) -> bool {
    let oldest = lineage(metadata, metadata.current_snapshot()).last();
    oldest.is_some_and(|oldest| is_after(oldest, snapshot))
}

/// Whether `one` was committed after `other`.
pub fn is_after(one: &Snapshot, other: &SnapshotInfo) -> bool {
    age_order(one) > (other.sequence_number, other.committed_at_ms, other.id)
}

/// Whether `one` was committed before `other`.
pub fn is_before(one: &Snapshot, other: &SnapshotInfo) -> bool {
    one.snapshot_id() != other.id && !is_after(one, other)
}

/// The snapshots that lead from `tip` to the head, oldest first. `None` if the head is not known to
/// descend from it.
pub fn since(metadata: &TableMetadata, tip: Option<i64>) -> Option<Vec<Snapshot>> {
    let mut new = Vec::new();
    let mut reached = metadata.current_snapshot_id();
    for snapshot in lineage(metadata, metadata.current_snapshot()) {
        if reached == tip {
            break;
        }
        reached = snapshot.parent_snapshot_id();
        new.push(snapshot.clone());
    }
    new.reverse();
    (reached == tip).then_some(new)
}
