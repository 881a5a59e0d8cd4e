//! Walks a table's snapshots by their parents, never by time.

use iceberg::spec::{SnapshotRef, TableMetadata};

/// `snapshot`, then its ancestors for as far as they are retained.
pub fn lineage<'a>(
    metadata: &'a TableMetadata,
    snapshot: Option<&'a SnapshotRef>,
) -> impl Iterator<Item = &'a SnapshotRef> {
    let parent = |child: &&SnapshotRef| metadata.snapshot_by_id(child.parent_snapshot_id()?);
    // A corrupt table's parents may form a circle.
    std::iter::successors(snapshot, parent).take(metadata.snapshots().len())
}

/// The snapshots that lead from `tip` to the head, oldest first. `None` if the head is not known to
/// descend from it.
pub fn since(metadata: &TableMetadata, tip: Option<i64>) -> Option<Vec<SnapshotRef>> {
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
