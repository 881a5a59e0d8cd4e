//! Whether two entries of a table's log of heads have always been neighbours, and the earlier metadata
//! files that can show it.

use std::collections::HashSet;

use iceberg::spec::{MetadataLog, SnapshotLog};
use itertools::Itertools;
use lakepin_lake::{Error as LakeError, Snapshot, Table, TableMetadata};

use crate::error::Result;

/// The oldest of the table's earlier metadata files in which `main` has moved after `at_ms`.
pub(crate) async fn first_state_after(table: &Table, at_ms: i64) -> Result<Option<TableMetadata>> {
    let (_, later) = files_around(table, &table.metadata, at_ms).await?;
    for file in later.iter().rev() {
        let has_moved = |state: &TableMetadata| {
            state.history().last().is_some_and(|it| it.timestamp_ms > at_ms)
        };
        if let Some(state) = read(table, file).await?.filter(has_moved) {
            return Ok(Some(state));
        }
    }
    Ok(None)
}

pub(crate) fn is_first_commit(table: &TableMetadata, entry: &SnapshotLog) -> bool {
    let is_it =
        |it: &Snapshot| it.sequence_number() == 1 && entry.timestamp_ms <= it.timestamp_ms();
    has_lost_none(table) || table.snapshot_by_id(entry.snapshot_id).is_some_and(is_it)
}

/// The snapshot whose commit made `entry`, unless `main` was moved to it.
fn commit_of<'a>(metadata: &'a TableMetadata, entry: &SnapshotLog) -> Option<&'a Snapshot> {
    metadata.snapshot_by_id(entry.snapshot_id).filter(|it| it.timestamp_ms() == entry.timestamp_ms)
}

/// The entries of the log of heads from a time on.
fn heads_from(metadata: &TableMetadata, at_ms: i64) -> &[SnapshotLog] {
    let heads = metadata.history();
    &heads[heads.partition_point(|it| it.timestamp_ms < at_ms)..]
}

/// The first retained snapshot that was committed to `main` from a time on.
pub(crate) fn first_commit_from(metadata: &TableMetadata, at_ms: i64) -> Option<i64> {
    heads_from(metadata, at_ms).iter().find_map(|it| Some(commit_of(metadata, it)?.snapshot_id()))
}

/// Whether `main` moved in just that millisecond.
pub(crate) fn has_moved_at(metadata: &TableMetadata, at_ms: i64) -> bool {
    heads_from(metadata, at_ms).first().is_some_and(|it| it.timestamp_ms == at_ms)
}

/// Whether `after` is an ordinary commit on `before`.
pub(crate) fn are_plainly_neighbours(
    metadata: &TableMetadata,
    before: &SnapshotLog,
    after: &SnapshotLog,
) -> bool {
    commit_of(metadata, after).is_some_and(|it| it.parent_snapshot_id() == Some(before.snapshot_id))
}

pub(crate) async fn are_neighbours(
    table: &Table,
    metadata: &TableMetadata,
    before: &SnapshotLog,
    after: &SnapshotLog,
) -> Result<bool> {
    if are_plainly_neighbours(metadata, before, after) || has_lost_none(metadata) {
        return Ok(true);
    }
    // A commit on another snapshot shows a hole, so no long search is made for its file.
    let is_old = |first: &MetadataLog| first.timestamp_ms >= after.timestamp_ms;
    if commit_of(metadata, after).is_some() && metadata.metadata_log().first().is_none_or(is_old) {
        return Ok(false);
    }
    // `main` was moved, and may have visited a snapshot that has expired without a trace. Only the
    // metadata file from just before names the head that it left.
    let (Some(file), _) = files_around(table, metadata, after.timestamp_ms - 1).await? else {
        return Ok(false);
    };
    Ok(read(table, &file).await?.is_some_and(|earlier| earlier.history().last() == Some(before)))
}

/// The last metadata file of at most `at_ms`, and those between it and `metadata`'s own, newest first.
/// A file names only its latest forerunners, so the oldest of those is asked for more.
async fn files_around(
    table: &Table,
    metadata: &TableMetadata,
    at_ms: i64,
) -> Result<(Option<String>, Vec<String>)> {
    let (mut files, mut later) = (metadata.metadata_log().to_vec(), Vec::new());
    // Corrupt metadata may hold a cycle.
    let mut seen = HashSet::new();
    loop {
        while let Some(file) = files.pop() {
            if file.timestamp_ms <= at_ms {
                return Ok((Some(file.metadata_file), later));
            }
            later.push(file.metadata_file);
        }
        let Some(oldest) = later.last().filter(|&file| seen.insert(file.clone())) else {
            return Ok((None, later));
        };
        files = read(table, oldest).await?.map(|it| it.metadata_log().to_vec()).unwrap_or_default();
    }
}

async fn read(table: &Table, file: &str) -> Result<Option<TableMetadata>> {
    match table.earlier_metadata(file).await {
        Err(LakeError::Missing(_)) => Ok(None),
        read => Ok(Some(read?)),
    }
}

/// Whether no snapshot has ever expired. Format 1 has no sequence numbers that would show it.
fn has_lost_none(table: &TableMetadata) -> bool {
    let numbers = table.snapshots().map(|it| it.sequence_number()).filter(|&number| number > 0);
    let count = table.snapshots().len();
    numbers.unique().count() == count && table.last_sequence_number() == count as i64
}
