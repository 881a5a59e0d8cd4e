//! The files of a snapshot, and the rows that are deleted from them.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, bail};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    DataContentType, DataFile, DataFileFormat, Manifest, ManifestEntry, ManifestFile, ManifestList,
    Snapshot,
};
use lakepin_lake::Table;
use roaring::RoaringTreemap;

use super::{GeneratedTable, read_columns};

const CONCURRENT_READS: usize = 64;

/// A data file of a snapshot.
#[derive(Clone, PartialEq)]
pub struct LiveFile {
    pub data: DataFile,
    /// The position delete files that refer to it.
    pub deletes: Vec<DataFile>,
}

impl GeneratedTable {
    /// A snapshot's manifests, each with the entries of its live files.
    pub async fn manifests(
        &self,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<Vec<(ManifestFile, Arc<[ManifestEntry]>)>> {
        let list = table.storage.get(snapshot.manifest_list()).await?;
        let list = ManifestList::parse_with_version(&list, table.metadata.format_version())?;
        let read = |manifest: ManifestFile| async move {
            let entries = self.live_entries(table, &manifest).await?;
            Ok((manifest, entries))
        };
        stream::iter(list.entries().to_vec())
            .map(read)
            .buffered(CONCURRENT_READS)
            .try_collect()
            .await
    }

    async fn live_entries(&self, table: &Table, of: &ManifestFile) -> Result<Arc<[ManifestEntry]>> {
        if let Some(entries) = self.manifests.lock().get(&of.manifest_path) {
            return Ok(entries.clone());
        }
        let manifest = Manifest::parse_avro(&table.storage.get(&of.manifest_path).await?)?;
        let inherit = |entry: &Arc<ManifestEntry>| {
            let mut entry = ManifestEntry::clone(entry);
            entry.snapshot_id.get_or_insert(of.added_snapshot_id);
            entry.sequence_number.get_or_insert(of.sequence_number);
            entry.file_sequence_number.get_or_insert(of.sequence_number);
            entry
        };
        let live = manifest.entries().iter().filter(|entry| entry.is_alive());
        let entries: Arc<[_]> = live.map(inherit).collect();
        self.manifests.lock().insert(of.manifest_path.clone(), entries.clone());
        Ok(entries)
    }

    /// A snapshot's data files by location. It knows only the deletes that `sandbox write` makes.
    pub async fn live_files(
        &self,
        table: &Table,
        snapshot: &Snapshot,
    ) -> Result<BTreeMap<String, LiveFile>> {
        let manifests = self.manifests(table, snapshot).await?;
        let files = manifests.iter().flat_map(|(_, entries)| entries.iter().map(|e| e.data_file()));
        let (data, deletes): (Vec<_>, Vec<_>) =
            files.partition(|file| file.content_type() == DataContentType::Data);
        let mut live = BTreeMap::new();
        for file in data {
            live.insert(file.file_path().into(), LiveFile { data: file.clone(), deletes: vec![] });
        }
        for file in deletes {
            let (Some(target), DataFileFormat::Parquet) =
                (file.referenced_data_file(), file.file_format())
            else {
                bail!("{} is not a position delete file of one data file", file.file_path());
            };
            if let Some(target) = live.get_mut(&target) {
                target.deletes.push(file.clone());
            }
        }
        for file in live.values_mut() {
            file.deletes.sort_by(|a, b| a.file_path().cmp(b.file_path()));
        }
        Ok(live)
    }

    /// The data files of the table's current snapshot.
    pub async fn current_files(&self, table: &Table) -> Result<BTreeMap<String, LiveFile>> {
        let Some(snapshot) = table.metadata.current_snapshot() else { return Ok(BTreeMap::new()) };
        self.live_files(table, snapshot).await
    }

    /// The positions that are deleted from a file.
    pub async fn deleted(&self, table: &Table, file: &LiveFile) -> Result<RoaringTreemap> {
        let reads = file.deletes.iter().map(|deletes| self.positions_in(table, deletes));
        let parts = futures::future::try_join_all(reads).await?;
        Ok(parts.iter().fold(RoaringTreemap::new(), |all, part| all | &**part))
    }

    async fn positions_in(&self, table: &Table, deletes: &DataFile) -> Result<Arc<RoaringTreemap>> {
        if let Some(positions) = self.delete_files.lock().get(deletes.file_path()) {
            return Ok(positions.clone());
        }
        let mut positions = RoaringTreemap::new();
        for batch in read_columns(table, deletes, |column| column == "pos").await? {
            let column = batch?["pos"].as_primitive::<Int64Type>().clone();
            positions.extend(column.values().iter().map(|position| *position as u64));
        }
        let positions = Arc::new(positions);
        self.delete_files.lock().insert(deletes.file_path().into(), positions.clone());
        Ok(positions)
    }
}
