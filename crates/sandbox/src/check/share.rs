//! One scanner's share of the files of some snapshots.
//!
//! The rows of all their manifests are laid end to end, and each scanner takes an equal stretch. So it
//! reads only a few manifests, however many files the table has.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{DataFile, ManifestFile};
use lakepin_lake::Table;
use roaring::RoaringTreemap;

use crate::table::{GeneratedTable, holds_data, rows_in};
use crate::turn::EveryNth;

const CONCURRENT_SNAPSHOTS: usize = 16;

/// A data file, and what is deleted from it in the snapshots that hold it.
pub struct ScannedFile {
    pub data: DataFile,
    /// For each manifest that lists it, the snapshots that have that manifest.
    holders: Vec<Arc<HashSet<i64>>>,
    pub deleted: HashMap<i64, RoaringTreemap>,
}

impl ScannedFile {
    pub fn is_in(&self, snapshot_id: i64) -> bool {
        self.holders.iter().any(|snapshots| snapshots.contains(&snapshot_id))
    }
}

/// Each file of each snapshot is in the share of exactly one turn.
pub async fn files_of(
    generated: &GeneratedTable,
    table: &Table,
    snapshot_ids: Vec<i64>,
    turn: EveryNth,
) -> Result<Vec<ScannedFile>> {
    let list = |id: i64| async move {
        let snapshot = table.metadata.snapshot_by_id(id);
        let snapshot = snapshot.with_context(|| format!("the table has no snapshot {id}"))?;
        anyhow::Ok((id, generated.manifests(table, snapshot).await?))
    };
    let mut lists = stream::iter(snapshot_ids).map(list).buffered(CONCURRENT_SNAPSHOTS);
    let (mut manifests, mut of_deletes) = (BTreeMap::new(), Vec::new());
    while let Some((id, list)) = lists.try_next().await? {
        let (data, deletes): (Vec<_>, Vec<_>) = list.into_iter().partition(holds_data);
        for manifest in data {
            let location = manifest.manifest_path.clone();
            manifests.entry(location).or_insert((manifest, HashSet::new())).1.insert(id);
        }
        of_deletes.push((id, deletes));
    }
    let mut files = own_files(generated, table, manifests.into_values().collect(), turn).await?;
    for (id, manifests) in of_deletes {
        for (location, deletes) in generated.deletes(table, &manifests).await? {
            if let Some(file) = files.get_mut(&location).filter(|file| file.is_in(id)) {
                file.deleted.insert(id, generated.deleted(table, &deletes).await?);
            }
        }
    }
    Ok(files.into_values().collect())
}

/// The files whose first rows lie in the stretch of `turn`.
async fn own_files(
    generated: &GeneratedTable,
    table: &Table,
    manifests: Vec<(ManifestFile, HashSet<i64>)>,
    turn: EveryNth,
) -> Result<BTreeMap<String, ScannedFile>> {
    let rows: u64 = manifests.iter().map(|(manifest, _)| rows_in(manifest)).sum();
    let stretch = rows * turn.number / turn.of..rows * (turn.number + 1) / turn.of;
    let (mut own, mut end) = (Vec::new(), 0);
    for (manifest, snapshots) in manifests {
        let start = end;
        end += rows_in(&manifest);
        if start < stretch.end && stretch.start < end {
            own.push((manifest, start, Arc::new(snapshots)));
        }
    }
    let mut files = BTreeMap::new();
    let mut read = generated.entries(table, own.iter().map(|(manifest, ..)| manifest));
    for (_, start, snapshots) in &own {
        let (_, entries) = read.try_next().await?.expect("one for each manifest");
        let mut first_row = *start;
        for data in entries.iter().map(|entry| entry.data_file()) {
            if stretch.contains(&first_row) {
                let unseen = || ScannedFile {
                    data: data.clone(),
                    holders: Vec::new(),
                    deleted: HashMap::new(),
                };
                files
                    .entry(data.file_path().to_owned())
                    .or_insert_with(unseen)
                    .holders
                    .push(snapshots.clone());
            }
            first_row += data.record_count();
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::testing::TestLake;

    #[tokio::test]
    async fn the_shares_hold_each_file_of_each_snapshot_once_with_its_deletes() {
        let lake = TestLake::new();
        lake.write("--dimensions 5 --rows 900 --file-rows 50").await;
        for flags in
            ["--rows 30 --relabel --relabel-rows 7", "--delete-share 0.1", "--rows 70 --compact"]
        {
            lake.write(&format!("--file-rows 50 {flags}")).await;
        }
        let generated = lake.open().await;
        let table = generated.load().await.unwrap();
        let ids = table.metadata.snapshots().map(|it| it.snapshot_id()).collect_vec();
        let mut expected = Vec::new();
        for snapshot in table.metadata.snapshots() {
            let manifests = generated.manifests(&table, snapshot).await.unwrap();
            let all = generated.files_where(&table, &manifests, |_| true, |_, _| true);
            for (location, file) in all.await.unwrap() {
                let deleted = generated.deleted(&table, &file.deletes).await.unwrap().len();
                expected.push((snapshot.snapshot_id(), location, deleted));
            }
        }
        expected.sort();
        for of in [1, 2, 7, 100] {
            let mut found = Vec::new();
            for number in 0..of {
                let share = files_of(&generated, &table, ids.clone(), EveryNth { number, of })
                    .await
                    .unwrap();
                for (file, id) in
                    share.iter().cartesian_product(&ids).filter(|(it, id)| it.is_in(**id))
                {
                    let deleted = file.deleted.get(id).map_or(0, RoaringTreemap::len);
                    found.push((*id, file.data.file_path().to_owned(), deleted));
                }
            }
            found.sort();
            assert_eq!(found, expected, "{of} scanners");
        }
    }
}
