//! The files of a snapshot, and the rows that are deleted from them.
//!
//! A table may have tens of millions of files, so each reader names the manifests that it needs.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::{Result, bail};
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use iceberg::spec::{
    DataFile, DataFileFormat, Manifest, ManifestContentType, ManifestEntry, ManifestFile,
    ManifestList,
};
use lakepin_lake::{Snapshot, Table};
use roaring::RoaringTreemap;
use tokio::task::spawn_blocking;

use super::{GeneratedTable, insist, read_columns};

const CONCURRENT_READS: usize = 32;
/// An entry takes about 2 kB.
const CACHED_ENTRIES: usize = 250_000;

/// A data file of a snapshot.
#[derive(Clone)]
pub struct LiveFile {
    pub data: DataFile,
    /// The position delete files that refer to it.
    pub deletes: Vec<DataFile>,
    /// The location of the manifest that lists it.
    pub manifest: Arc<str>,
}

/// The live entries of the manifests that were read lately.
#[derive(Default)]
pub struct ManifestCache {
    by_location: HashMap<String, Arc<[ManifestEntry]>>,
    entries: usize,
}

/// The live files of a manifest.
pub fn files_in(manifest: &ManifestFile) -> u64 {
    [manifest.added_files_count, manifest.existing_files_count]
        .into_iter()
        .flatten()
        .map(u64::from)
        .sum()
}

/// Their rows, deleted ones too.
pub fn rows_in(manifest: &ManifestFile) -> u64 {
    [manifest.added_rows_count, manifest.existing_rows_count].into_iter().flatten().sum()
}

pub fn holds_data(manifest: &ManifestFile) -> bool {
    manifest.content == ManifestContentType::Data
}

impl GeneratedTable {
    /// Those of a snapshot's manifests that have live files.
    pub async fn manifests(&self, table: &Table, snapshot: &Snapshot) -> Result<Vec<ManifestFile>> {
        let list = insist(|| table.storage.get(snapshot.manifest_list())).await?;
        let version = table.metadata.format_version();
        let list =
            spawn_blocking(move || ManifestList::parse_with_version(&list, version)).await??;
        Ok(list.consume_entries().into_iter().filter(|it| files_in(it) > 0).collect())
    }

    /// The same of the table's current snapshot.
    pub async fn current_manifests(&self, table: &Table) -> Result<Vec<ManifestFile>> {
        let Some(snapshot) = table.metadata.current_snapshot() else { return Ok(Vec::new()) };
        self.manifests(table, snapshot).await
    }

    /// Each of `manifests` in turn, with the entries of its live files.
    pub fn entries<'a>(
        &'a self,
        table: &'a Table,
        manifests: impl IntoIterator<Item = &'a ManifestFile>,
    ) -> impl Stream<Item = Result<(&'a ManifestFile, Arc<[ManifestEntry]>)>> {
        let read =
            |manifest| async move { Ok((manifest, self.live_entries(table, manifest).await?)) };
        stream::iter(manifests.into_iter().map(read).collect::<Vec<_>>()).buffered(CONCURRENT_READS)
    }

    async fn live_entries(&self, table: &Table, of: &ManifestFile) -> Result<Arc<[ManifestEntry]>> {
        if let Some(entries) = self.manifests.lock().by_location.get(&of.manifest_path) {
            return Ok(entries.clone());
        }
        let manifest = insist(|| table.storage.get(&of.manifest_path)).await?;
        let manifest = spawn_blocking(move || Manifest::parse_avro(&manifest)).await??;
        let inherit = |entry: &Arc<ManifestEntry>| {
            let mut entry = ManifestEntry::clone(entry);
            entry.snapshot_id.get_or_insert(of.added_snapshot_id);
            entry.sequence_number.get_or_insert(of.sequence_number);
            entry.file_sequence_number.get_or_insert(of.sequence_number);
            entry
        };
        let live = manifest.entries().iter().filter(|entry| entry.is_alive());
        let entries: Arc<[_]> = live.map(inherit).collect();
        let mut cache = self.manifests.lock();
        if cache.entries > CACHED_ENTRIES {
            *cache = ManifestCache::default();
        }
        cache.entries += entries.len();
        cache.by_location.insert(of.manifest_path.clone(), entries.clone());
        Ok(entries)
    }

    /// A snapshot's delete files, by the location of their data file. It knows only the deletes that
    /// `sandbox write` makes.
    pub async fn deletes(
        &self,
        table: &Table,
        manifests: &[ManifestFile],
    ) -> Result<HashMap<String, Vec<DataFile>>> {
        let mut deletes: HashMap<_, Vec<_>> = HashMap::new();
        let mut read = self.entries(table, manifests.iter().filter(|it| !holds_data(it)));
        while let Some((_, entries)) = read.try_next().await? {
            for file in entries.iter().map(ManifestEntry::data_file) {
                let (Some(target), DataFileFormat::Parquet) =
                    (file.referenced_data_file(), file.file_format())
                else {
                    bail!("{} is not a position delete file of one data file", file.file_path());
                };
                deletes.entry(target).or_default().push(file.clone());
            }
        }
        for files in deletes.values_mut() {
            files.sort_by(|a, b| a.file_path().cmp(b.file_path()));
        }
        Ok(deletes)
    }

    /// Of a snapshot's `manifests`, it `reads` some, and `keeps` some of their data files by location.
    pub async fn files_where(
        &self,
        table: &Table,
        manifests: &[ManifestFile],
        reads: impl Fn(&ManifestFile) -> bool,
        keeps: impl Fn(&DataFile, &[DataFile]) -> bool,
    ) -> Result<BTreeMap<String, LiveFile>> {
        let (mut deletes, mut live) = (self.deletes(table, manifests).await?, BTreeMap::new());
        let mut read =
            self.entries(table, manifests.iter().filter(|it| holds_data(it) && reads(it)));
        while let Some((manifest, entries)) = read.try_next().await? {
            let manifest: Arc<str> = manifest.manifest_path.as_str().into();
            for data in entries.iter().map(ManifestEntry::data_file) {
                let deletes = deletes.remove(data.file_path()).unwrap_or_default();
                if keeps(data, &deletes) {
                    let file = LiveFile { data: data.clone(), deletes, manifest: manifest.clone() };
                    live.insert(data.file_path().into(), file);
                }
            }
        }
        Ok(live)
    }

    /// All data files of the table's current snapshot.
    pub async fn current_files(&self, table: &Table) -> Result<BTreeMap<String, LiveFile>> {
        self.files_where(table, &self.current_manifests(table).await?, |_| true, |_, _| true).await
    }

    /// The positions that these delete files name.
    pub async fn deleted(&self, table: &Table, deletes: &[DataFile]) -> Result<RoaringTreemap> {
        let reads = deletes.iter().map(|deletes| self.positions_in(table, deletes));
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
