//! Whether the table's expiry leaves running queries time, as far as its earlier metadata files show.

use std::time::Duration;

use futures::{StreamExt, stream};
use indicatif::HumanDuration;
use itertools::Itertools;
use lakepin_lake::{Table, TableMetadata};
use lakepin_version::{Index, Withheld, tags};

use super::{Check, Finding};
use crate::commands::index::EXPIRY_REMEDY;
use crate::commands::shell_word;

/// For this long after it was the head, queries may still read a snapshot.
const NEEDED_GRACE: Duration = Duration::from_secs(300);
/// Iceberg's default length of the metadata log.
const MOST_FILES: usize = 100;
const PARALLEL_READS: usize = 8;

/// There is nothing to say of a table whose snapshots our tags protect.
pub async fn check(table: &Table, index: Option<&Index>) -> Option<Finding> {
    if index.is_some_and(Index::may_commit) && !tags(table).is_empty() {
        return None;
    }
    let (check, name) = (Check("expiry"), shell_word(&table.name.to_string()));
    let (least, commits) = least_grace(table).await;
    let Some(least) = least else {
        return Some(check.ok(format!(
            "the last {commits} commits expired no former head. Unless lakepin commits, {EXPIRY_REMEDY}"
        )));
    };
    let finding = format!("a snapshot was expired {} after it was the head", HumanDuration(least));
    if least >= NEEDED_GRACE {
        return Some(check.ok(format!("{finding}, and none sooner, so queries need no tags")));
    }
    let with_tags = match index.map(Index::withheld) {
        None => ". Or give --commits to `lakepin index create`".to_owned(),
        Some(Some(it @ Withheld::NoConsent)) => format!(". Or, {}", it.remedy(&name)),
        Some(_) => String::new(),
    };
    let finding = format!("{finding}, so cursors can end, and queries can fail after a compaction");
    Some(check.warning(finding, format!("{EXPIRY_REMEDY}{with_tags}")))
}

/// The least [grace](graces) in the commits whose files can still be read, and their number.
async fn least_grace(table: &Table) -> (Option<Duration>, usize) {
    let files = table.metadata.metadata_log().iter().rev().take(MOST_FILES);
    let reads = files.map(|file| table.earlier_metadata(&file.metadata_file)).collect_vec();
    let mut earlier = stream::iter(reads).buffered(PARALLEL_READS);
    let (mut after, mut least, mut commits) = (TableMetadata::clone(&table.metadata), None, 0);
    while let Some(Ok(before)) = earlier.next().await {
        least = graces(&before, &after).chain(least).min();
        (after, commits) = (before, commits + 1);
    }
    (least, commits)
}

/// For each former head that one commit has expired, how long before that it was superseded.
fn graces(before: &TableMetadata, after: &TableMetadata) -> impl Iterator<Item = Duration> {
    let (heads, now_ms) = (before.history(), after.last_updated_ms());
    let ends = heads.iter().skip(1).map(|next| next.timestamp_ms).chain([now_ms]);
    let is_expired = |id| before.snapshot_by_id(id).is_some() && after.snapshot_by_id(id).is_none();
    let expired = heads.iter().zip(ends).filter(move |(head, _)| is_expired(head.snapshot_id));
    expired.map(move |(_, end_ms)| Duration::from_millis((now_ms - end_ms).max(0).unsigned_abs()))
}
