//! What a table's manifest lists tell of [the writers that mishandle a conflict](crate::Risk::OldTrino).

use futures::{StreamExt, stream};
use iceberg::spec::{Snapshot, SnapshotRef};

use crate::metadata::manifests_without_list;
use crate::{Result, Table};

const PARALLEL_READS: usize = 32;
/// The header of a manifest list is shorter.
const HEADER_BYTES: u64 = 32 << 10;
/// Only Iceberg's Java library writes this key into that header. Its length comes first.
const JAVAS_KEY: &[u8] = b"\x1ciceberg.schema";
/// The writes that name a job use no transaction that is applied again.
const JOB_KEYS: [&str; 2] = ["spark.app.id", "flink.job-id"];

impl Table {
    /// Whether one of these `snapshots` may come from a transaction of Iceberg 1.4.0 to 1.4.2.
    pub async fn shows_old_java(&self, snapshots: Vec<SnapshotRef>) -> Result<bool> {
        let suspects = snapshots.iter().filter(|it| may_be_of_old_java(it));
        let reads: Vec<_> = suspects
            .map(|it| self.storage.get_range(it.manifest_list(), 0..HEADER_BYTES))
            .collect();
        let mut headers = stream::iter(reads).buffer_unordered(PARALLEL_READS);
        while let Some(header) = headers.next().await {
            match header {
                Ok(bytes) if is_of_java(&bytes) => return Ok(true),
                Err(error) if error.is_transient() && !error.is_out_of_reach() => {
                    return Err(error);
                }
                _ => {}
            }
        }
        Ok(false)
    }
}

/// Java counts the changed partitions even of a table that has none, and names its version only since the fix.
fn may_be_of_old_java(snapshot: &Snapshot) -> bool {
    let summary = &snapshot.summary().additional_properties;
    // A staged write is published by a cherry-pick, which does use such a transaction.
    let is_plain_job =
        JOB_KEYS.iter().any(|key| summary.contains_key(*key)) && !summary.contains_key("wap.id");
    summary.contains_key("changed-partition-count")
        && !summary.contains_key("iceberg-version")
        && !is_plain_job
        && manifests_without_list(snapshot.manifest_list()).is_none()
}

fn is_of_java(header: &[u8]) -> bool {
    header.windows(JAVAS_KEY.len()).any(|it| it == JAVAS_KEY)
}
