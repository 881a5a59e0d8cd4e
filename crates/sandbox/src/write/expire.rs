//! Snapshot expiry that honours tags and deletes files.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::SnapshotRef;
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::Table;
use serde_json::json;

use super::Writer;
use super::commit::MAX_ATTEMPTS;

const CONCURRENT_REQUESTS: usize = 32;

impl Writer {
    /// Removes the snapshots that are older than `retention` and that no branch or tag names, and
    /// deletes the files that only they used.
    pub(super) async fn expire(&self, retention: Duration) -> Result<()> {
        let start = Instant::now();
        let (table, expired, failed_attempts) = self.remove_snapshots(retention).await?;
        if expired.is_empty() {
            return Ok(());
        }
        let commit_ms = start.elapsed().as_millis();
        let retained: Vec<_> = table.metadata.snapshots().cloned().collect();
        let unused =
            &self.files_of(&table, &expired).await? - &self.files_of(&table, &retained).await?;
        let deletions: Vec<_> = unused.iter().map(|file| table.storage.delete(file)).collect();
        stream::iter(deletions).buffer_unordered(CONCURRENT_REQUESTS).try_collect::<()>().await?;
        let line = json!({
            "operation": "expire",
            "snapshots": expired.len(),
            "files": unused.len(),
            "commit_ms": commit_ms,
            "failed_attempts": failed_attempts,
        });
        println!("{line}");
        Ok(())
    }

    async fn remove_snapshots(
        &self,
        retention: Duration,
    ) -> Result<(Table, Vec<SnapshotRef>, u32)> {
        let _turn = self.turn.lock().await;
        let oldest_ms = chrono::Utc::now().timestamp_millis() - retention.as_millis() as i64;
        let mut failed_attempts = 0;
        loop {
            let table = self.generated.load().await?;
            let is_named = |id| table.refs.values().any(|named| named.snapshot_id == id);
            let old =
                table.metadata.snapshots().filter(|snapshot| snapshot.timestamp_ms() <= oldest_ms);
            let expired: Vec<_> = old.filter(|old| !is_named(old.snapshot_id())).cloned().collect();
            if expired.is_empty() {
                return Ok((table, expired, failed_attempts));
            }
            let unmoved =
                table.refs.iter().map(|(name, named)| TableRequirement::RefSnapshotIdMatch {
                    r#ref: name.clone(),
                    snapshot_id: Some(named.snapshot_id),
                });
            let snapshot_ids = expired.iter().map(|snapshot| snapshot.snapshot_id()).collect();
            let updates = vec![TableUpdate::RemoveSnapshots { snapshot_ids }];
            match self.generated.catalog.commit(&table, unmoved.collect(), updates).await {
                Ok(table) => return Ok((table, expired, failed_attempts)),
                Err(error) if error.is_transient() && failed_attempts + 1 < MAX_ATTEMPTS => {
                    failed_attempts += 1;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The manifest lists, manifests, data files and delete files that some snapshots need.
    async fn files_of(&self, table: &Table, snapshots: &[SnapshotRef]) -> Result<HashSet<String>> {
        let mut files: HashSet<_> =
            snapshots.iter().map(|s| s.manifest_list().to_owned()).collect();
        let reads: Vec<_> = snapshots.iter().map(|s| self.generated.manifests(table, s)).collect();
        let mut lists = stream::iter(reads).buffer_unordered(CONCURRENT_REQUESTS);
        while let Some(manifests) = lists.try_next().await? {
            for (manifest, entries) in manifests {
                if files.insert(manifest.manifest_path) {
                    files.extend(entries.iter().map(|entry| entry.file_path().to_owned()));
                }
            }
        }
        Ok(files)
    }
}
