//! Looks the keys of equality deletes up in the runs.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{Delete, Diff, Inventory, KeyRanges, LiveFile, Table};
use lakepin_pages::{FileFacts, Projection, Scan, ScanOptions};

use super::keying::Keying;
use super::run::{self, OpenKeyRun};
use super::{KeyIndex, Positions};
use crate::plan::key_files::FileName;
use crate::planner::tasks::Tasks;
use crate::site::Site;
use crate::{Result, fingerprint, key_run};

const PARALLEL_DELETE_FILES: usize = 256;

/// Equality deletes with one kind of key, and the files that they are to be applied to.
struct DeleteSearch<'a> {
    keying: Keying<'a>,
    inventory: &'a Inventory,
    /// The only files that matter, unless all do.
    among: Option<Vec<&'a LiveFile>>,
}

/// What some delete files hold.
#[derive(Default)]
struct DeletedKeys<'a> {
    /// Their hashes, ascending, each with its delete file. The newest of those comes first.
    hashes: Vec<(u128, &'a Delete)>,
    values: Vec<RecordBatch>,
}

/// The rows that the equality deletes of a `diff` remove from the files of its `target`.
pub async fn deleted(
    keys: &KeyIndex,
    diff: &Diff,
    target: &Inventory,
    tasks: &Tasks,
) -> Result<Positions> {
    let (table, mut searches) = (tasks.site.table(), Vec::new());
    for (deletes, are_new) in [(&diff.new_equalities, true), (&diff.old_equalities, false)] {
        let fields = |delete: &&Arc<Delete>| {
            delete.key_fields().unwrap_or_default().iter().copied().sorted().dedup().collect()
        };
        for (fields, deletes) in deletes.iter().into_group_map_by(fields) {
            let (kind, shape) = tasks.shape.of_keys(&table, fields)?;
            // A compaction may leave a delete listed for longer than the table knows its key.
            let is_known = kind.fields.iter().all(|it| shape.schema.field_by_id(*it).is_some());
            if !is_known && !reach_any(&deletes, target, &table).await? {
                continue;
            }
            let is_reached = |file: &&LiveFile| deletes.iter().any(|one| one.reaches(file));
            let unread = diff.added.iter().chain(&diff.doubtful).filter(is_reached);
            let among = (!are_new).then(|| unread.collect());
            let keying = Keying { keys, kind, deletes, tasks: Tasks { shape, ..tasks.clone() } };
            searches.push(DeleteSearch { keying, inventory: target, among }.run());
        }
    }
    let mut deleted = Positions::new();
    for (location, positions) in try_join_all(searches).await?.into_iter().flatten() {
        *deleted.entry(location).or_default() |= positions;
    }
    Ok(deleted)
}

/// Whether any of `deletes` reaches a file of `inventory`.
async fn reach_any(deletes: &[&Arc<Delete>], inventory: &Inventory, table: &Table) -> Result<bool> {
    for manifest in inventory.manifests_reached_by(deletes.iter().copied()) {
        let files = table.entries_once(manifest).await?.files;
        if files.iter().any(|(file, _)| deletes.iter().any(|delete| delete.reaches(file))) {
            return Ok(true);
        }
    }
    Ok(false)
}

impl<'a> DeleteSearch<'a> {
    async fn run(self) -> Result<Positions> {
        let Keying { tasks, kind, .. } = &self.keying;
        let site = &tasks.site;
        let (table, projection) = (site.table(), tasks.shape.projection()?);
        let keys = self.keys(&table, &projection).boxed().shared();
        let ranges = keys.clone().map(|keys| Ok(KeyRanges::of(&kind.fields, &keys?.values)));
        let runs = async {
            match &self.among {
                Some(files) => self.keying.runs_for(files.clone()).await,
                None => self.keying.runs_for_all(self.inventory, ranges).await,
            }
        };
        let (keys, runs) = tokio::try_join!(keys, runs)?;
        let keys = &keys.hashes;
        let ranges =
            keys.iter().map(|(key, _)| *key).dedup().map(key_run::entries_of).collect_vec();
        let found: Vec<_> = run::find(site, &runs, &ranges).try_collect().await?;
        let by_run = found.into_iter().into_group_map_by(|(run, _)| run.id()).into_values();
        let mut rows = try_join_all(by_run.map(|found| locate(site, found))).await?.concat();
        if let Some(files) = &self.among {
            let names: HashSet<_> = files.iter().map(|file| FileName::of(file)).collect();
            rows.retain(|(_, (name, _))| names.contains(name));
        }
        let slots = rows.iter().map(|(_, (name, _))| name.key).unique().collect_vec();
        let files = self.inventory.slots_at(slots).await?.into_values().filter_map(|it| it.file);
        let files: HashMap<_, _> = files.map(|file| (FileName::of(&file), file)).collect();
        let mut deleted = Positions::new();
        for (key, (name, position)) in rows {
            let Some(file) = files.get(&name) else { continue };
            let of_key = keys[keys.partition_point(|(other, _)| *other < key)..].iter();
            if of_key.take_while(|(other, _)| *other == key).any(|(_, by)| by.reaches(file)) {
                deleted.entry(file.location.clone()).or_default().insert(position.into());
            }
        }
        Ok(deleted)
    }

    async fn keys(&self, table: &Table, projection: &Projection) -> Result<Arc<DeletedKeys<'a>>> {
        let reads =
            self.keying.deletes.iter().map(|delete| self.keys_in(delete, table, projection));
        let mut reads = stream::iter(reads.collect_vec()).buffer_unordered(PARALLEL_DELETE_FILES);
        let mut keys = DeletedKeys::default();
        while let Some(DeletedKeys { hashes, values }) = reads.try_next().await? {
            keys.hashes.extend(hashes);
            keys.values.extend(values);
        }
        keys.hashes.sort_unstable_by_key(|(key, by)| (*key, Reverse(by.file.sequence_number)));
        Ok(Arc::new(keys))
    }

    async fn keys_in(
        &self,
        delete: &'a Delete,
        table: &Table,
        projection: &Projection,
    ) -> Result<DeletedKeys<'a>> {
        let source = table.storage.source(&delete.file.location, delete.file.size)?;
        let (facts, options) = (FileFacts::default(), ScanOptions::default());
        let mut scan = Box::pin(Scan::open(&source, projection, &facts, options)).await?;
        let mut keys = DeletedKeys::default();
        while let Some(batch) = scan.next().await? {
            let hashes =
                fingerprint::of_rows(&self.keying.kind.fields, batch.columns(), batch.num_rows())?;
            keys.hashes.extend(hashes.into_iter().map(|hash| (key_run::entry(hash, 0), delete)));
            keys.values.push(batch);
        }
        Ok(keys)
    }
}

/// The key, the file and the position of each entry that was `found` in one run.
async fn locate(
    site: &Site,
    found: Vec<(&OpenKeyRun, Vec<u128>)>,
) -> Result<Vec<(u128, (FileName, u32))>> {
    let entries = found.iter().flat_map(|(_, entries)| entries).copied().collect_vec();
    let ordinals = entries.iter().copied().map(key_run::ordinal_of).collect_vec();
    let places = found[0].0.files.locate(site, &ordinals).await?;
    Ok(entries.into_iter().map(|entry| key_run::entry(entry, 0)).zip(places).collect())
}
