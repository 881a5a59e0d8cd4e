//! Snapshot expiry that honours tags and deletes files.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{MAIN_BRANCH, ManifestFile, ManifestList};
use iceberg::{TableRequirement, TableUpdate};
use lakepin_lake::{Catalog, Snapshot, Table};
use serde_json::json;

use super::TableWriter;
use super::commit::MAX_ATTEMPTS;

const CONCURRENT_REQUESTS: usize = 32;

impl TableWriter {
    /// Removes the snapshots that are older than `retention` and that no branch or tag names, and
    /// deletes the files that only they used.
    pub(super) async fn expire(&self, retention: Duration) -> Result<()> {
        let start = Instant::now();
        let (table, expired, failed_attempts) = self.remove_snapshots(retention).await?;
        if expired.is_empty() {
            return Ok(());
        }
        let commit_ms = start.elapsed().as_millis();
        let unused = self.unused_files(&table, &expired).await?;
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

    async fn remove_snapshots(&self, retention: Duration) -> Result<(Table, Vec<Snapshot>, u32)> {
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
            match remove(&self.generated.catalog, &table, &expired).await {
                Ok(table) => return Ok((table, expired, failed_attempts)),
                Err(error) if error.is_transient() && failed_attempts + 1 < MAX_ATTEMPTS => {
                    failed_attempts += 1;
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The manifest lists, manifests, data files and delete files that only the `expired` snapshots need.
    async fn unused_files(&self, table: &Table, expired: &[Snapshot]) -> Result<HashSet<String>> {
        let retained: Vec<_> = table.metadata.snapshots().cloned().collect();
        let (old, kept) =
            futures::try_join!(manifests_of(table, expired), manifests_of(table, &retained))?;
        let gone: Vec<_> = old
            .values()
            .map(|(it, _)| it)
            .filter(|it| !kept.contains_key(&it.manifest_path))
            .collect();
        let mut unused: HashSet<_> =
            expired.iter().map(|it| it.manifest_list().to_owned()).collect();
        let mut read = self.generated.entries(table, gone);
        while let Some((manifest, entries)) = read.try_next().await? {
            unused.insert(manifest.manifest_path.clone());
            unused.extend(entries.iter().map(|entry| entry.file_path().to_owned()));
        }
        // No snapshot lists a file twice, so a manifest that all expired ones had lists none of these.
        let was_in_all = |it: &ManifestFile| {
            old.get(&it.manifest_path).is_some_and(|(_, users)| *users == expired.len())
        };
        let mut read = self
            .generated
            .entries(table, kept.values().map(|(it, _)| it).filter(|it| !was_in_all(it)));
        while let Some((_, entries)) = read.try_next().await? {
            entries.iter().for_each(|entry| _ = unused.remove(entry.file_path()));
        }
        Ok(unused)
    }
}

/// Commits the removal of snapshots that `table` showed as `expired`.
pub(super) async fn remove(
    catalog: &Catalog,
    table: &Table,
    expired: &[Snapshot],
) -> lakepin_lake::Result<Table> {
    // Writers move `main` too often for a large table's expiry. If it has gone back to one of these, we
    // cannot build the new metadata, but a server would remove the branch.
    let may_move = |name: &str| name == MAIN_BRANCH && catalog.has_races();
    let unmoved = table.refs.iter().filter(|(name, _)| !may_move(name)).map(|(name, named)| {
        TableRequirement::RefSnapshotIdMatch {
            r#ref: name.clone(),
            snapshot_id: Some(named.snapshot_id),
        }
    });
    let snapshot_ids = expired.iter().map(|snapshot| snapshot.snapshot_id()).collect();
    catalog
        .commit(table, unmoved.collect(), vec![TableUpdate::RemoveSnapshots { snapshot_ids }])
        .await
}

/// By location, the manifests of `snapshots`, each with the number of those that have it.
async fn manifests_of(
    table: &Table,
    snapshots: &[Snapshot],
) -> Result<HashMap<String, (ManifestFile, usize)>> {
    let reads: Vec<_> = snapshots.iter().map(|it| table.storage.get(it.manifest_list())).collect();
    let (mut lists, mut all) =
        (stream::iter(reads).buffer_unordered(CONCURRENT_REQUESTS), HashMap::new());
    while let Some(list) = lists.try_next().await? {
        for manifest in ManifestList::parse_with_version(&list, table.metadata.format_version())?
            .consume_entries()
        {
            all.entry(manifest.manifest_path.clone()).or_insert((manifest, 0)).1 += 1;
        }
    }
    Ok(all)
}
