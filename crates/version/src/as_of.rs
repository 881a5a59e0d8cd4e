//! Which snapshot was the head of `main` at a time, by the table's own log of heads.
//!
//! Java's expiry cuts that log before the last entry that it removes. PyIceberg's leaves holes, and
//! the entry before a hole says nothing of the time in it. So an entry answers for the time until
//! the next one only if something shows that the two were always neighbours.

use iceberg::spec::{SnapshotLog, SnapshotRef, TableMetadata};
use itertools::Itertools;
use lakepin_lake::{Error as LakeError, Table};

use crate::{Resolution, Result};

/// The snapshot's id, or why it cannot be told.
pub(crate) async fn head_at(
    table: &Table,
    at_ms: i64,
) -> Result<std::result::Result<i64, Resolution>> {
    let (metadata, heads) = (&table.metadata, table.metadata.history());
    let found = heads.iter().rposition(|entry| entry.timestamp_ms <= at_ms);
    let Some(found) = found else {
        let was_empty = heads.first().is_none_or(|first| is_first_commit(metadata, first));
        return Ok(Err(if was_empty { Resolution::Unknown } else { Resolution::Expired }));
    };
    let before = &heads[found];
    let is_certain = match heads.get(found + 1) {
        Some(after) if before.timestamp_ms < at_ms => are_neighbours(table, before, after).await?,
        Some(_) => true,
        None => metadata.current_snapshot_id() == Some(before.snapshot_id),
    };
    Ok(if is_certain { Ok(before.snapshot_id) } else { Err(Resolution::Expired) })
}

fn is_first_commit(table: &TableMetadata, entry: &SnapshotLog) -> bool {
    let is_it =
        |it: &SnapshotRef| it.sequence_number() == 1 && entry.timestamp_ms <= it.timestamp_ms();
    has_lost_none(table) || table.snapshot_by_id(entry.snapshot_id).is_some_and(is_it)
}

async fn are_neighbours(table: &Table, before: &SnapshotLog, after: &SnapshotLog) -> Result<bool> {
    let metadata = &table.metadata;
    let is_commit_on_it = metadata.snapshot_by_id(after.snapshot_id).is_some_and(|next| {
        next.parent_snapshot_id() == Some(before.snapshot_id)
            && next.timestamp_ms() == after.timestamp_ms
    });
    if is_commit_on_it || has_lost_none(metadata) {
        return Ok(true);
    }
    // `main` was moved, and may have visited a snapshot that has expired without a trace. Only the
    // metadata file from just before names the head that it left.
    let mut files = metadata.metadata_log().iter().rev();
    let Some(file) = files.find(|file| file.timestamp_ms < after.timestamp_ms) else {
        return Ok(false);
    };
    match table.earlier_metadata(&file.metadata_file).await {
        Ok(earlier) => Ok(earlier.history().last() == Some(before)),
        Err(LakeError::Missing(_)) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// Whether no snapshot has ever expired. Format 1 has no sequence numbers that would show it.
fn has_lost_none(table: &TableMetadata) -> bool {
    let numbers = table.snapshots().map(|it| it.sequence_number()).filter(|&number| number > 0);
    let count = table.snapshots().len();
    numbers.unique().count() == count && table.last_sequence_number() == count as i64
}
