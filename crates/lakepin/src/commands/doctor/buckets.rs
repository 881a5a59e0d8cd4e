//! The settings of buckets that cost money or files.

use futures::future::try_join_all;
use lakepin_lake::{Habits, LiveFile, Result, Storage, Table};

use super::{Check, Finding};

const CHECK: Check = Check("buckets");
/// So many data files are looked at, from the oldest to the newest.
const SAMPLED_FILES: usize = 32;
const KMS_COST: &str = "so each read calls KMS, which costs seven times as much as the read";

/// What the index's bucket does with the `probe`, a file that has just been written there.
pub async fn of_index(storage: &Storage, probe: &str) -> Result<Vec<Finding>> {
    let Habits { keeps_versions, calls_kms, expires, bills_stray_parts, .. } =
        storage.habits(probe).await?;
    let mut findings = Vec::new();
    if keeps_versions {
        findings.push(CHECK.warning(
            "the index's bucket keeps versions, so deleted files stay billed, and the indexers' heartbeats make millions of versions within days, for which S3 throttles the bucket",
            "give an --index-location in a bucket without versioning, or let a lifecycle rule expire the folder's noncurrent versions after a day",
        ));
    }
    if calls_kms {
        findings.push(CHECK.warning(
            format!("the index's bucket has SSE-KMS without Bucket Keys, {KMS_COST}"),
            "turn Bucket Keys on before the index is built",
        ));
    }
    if expires {
        findings.push(CHECK.warning(
            "a lifecycle rule will delete the index's files, and queries fail until they are built again",
            "leave the index's folder out of that rule, since the indexers remove what is unused",
        ));
    }
    if bills_stray_parts && !storage.removes_stray_parts(probe).await? {
        findings.push(CHECK.warning(
            "the parts that a killed indexer has uploaded stay billed for ever",
            "let a lifecycle rule abort the index folder's incomplete multipart uploads after a day",
        ));
    }
    Ok(findings)
}

/// What the table's bucket does with a sample of its `files`, which come oldest first.
pub async fn of_table(table: &Table, files: &[LiveFile]) -> Result<Vec<Finding>> {
    let sample = Vec::from_iter(files.iter().step_by(files.len().div_ceil(SAMPLED_FILES).max(1)));
    let habits = try_join_all(sample.iter().map(|it| table.storage.habits(&it.location))).await?;
    let such = |has: fn(&Habits) -> bool| {
        let (first, count) =
            (habits.iter().position(has)?, habits.iter().filter(|it| has(it)).count());
        Some(format!(
            "{count} of {} sampled data files, such as {},",
            sample.len(),
            sample[first].location
        ))
    };
    let archived = such(|it| it.is_archived).map(|files| {
        CHECK.fault(
            format!(
                "{files} are archived, so they cannot be indexed, and queries that need them fail"
            ),
            "restore them, and keep the table's data out of the archive tiers",
        )
    });
    let expiring = such(|it| it.expires).map(|files| {
        CHECK.warning(
            format!("{files} will be deleted by a lifecycle rule, whether or not the table still has them"),
            "leave the table's folder out of that rule, and let the expiry of snapshots remove its files",
        )
    });
    let costly = such(|it| it.calls_kms).map(|files| {
        CHECK.warning(
            format!("{files} have SSE-KMS without Bucket Keys, {KMS_COST}"),
            "turn Bucket Keys on, and compact the table, since they cover only new files",
        )
    });
    Ok([archived, expiring, costly].into_iter().flatten().collect())
}
