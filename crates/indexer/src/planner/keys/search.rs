//! Looks the keys of equality deletes up in the runs.
//!
//! They are sorted by their hashes and then taken a part at a time, so each part reads only its own
//! stretch of each run, and no backlog takes more memory.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::{Delete, Diff, Inventory, KeyRanges, LiveFile, Table};
use lakepin_pages::{FileFacts, Projection, Scan, ScanOptions};
use tokio::sync::Semaphore;

use super::KeyIndex;
use super::keying::Keying;
use super::run::{self, OpenKeyRun};
use super::sorter::{Sorted, Sorter};
use crate::plan::key_files::FileName;
use crate::plan::sizes::groups;
use crate::planner::tasks::{Positions, Tasks};
use crate::site::Site;
use crate::{Result, fingerprint, key_run};

const PARALLEL_DELETE_FILES: usize = 256;
/// The files that are read at once have so many bytes for each key that may be held.
const READ_BYTES_A_KEY: u64 = 16;
/// The permits for look-ups. The most keys that are looked up at once take half of them.
const ROOM: usize = 1024;

/// Equality deletes with one kind of key, and the files that they are to be applied to.
struct DeleteSearch<'a> {
    keying: Keying<'a>,
    inventory: &'a Inventory,
    /// The only files that matter, unless all do.
    among: Option<Vec<&'a LiveFile>>,
}

/// Is shared by the searches of one line of versions, of which many may be under way after a backlog.
pub struct LookupRoom(Semaphore);

impl Default for LookupRoom {
    fn default() -> Self {
        Self(Semaphore::new(ROOM))
    }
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
        for (fields, mut deletes) in deletes.iter().into_group_map_by(fields) {
            // The newest is the likeliest to reach a row.
            deletes.sort_by_key(|delete| Reverse(delete.file.sequence_number));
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

impl DeleteSearch<'_> {
    async fn run(self) -> Result<Positions> {
        let Keying { keys: index, tasks, .. } = &self.keying;
        let (table, projection) = (tasks.site.table(), tasks.shape.projection()?);
        let runs = async {
            match &self.among {
                Some(files) => self.keying.runs_for(files.clone()).await,
                None => {
                    let ranges = self.ranges(&table, &projection).boxed();
                    self.keying.runs_for_all(self.inventory, ranges).await
                }
            }
        };
        let (mut rest, runs) = tokio::try_join!(self.keys(&table, &projection).boxed(), runs)?;
        let among = self.among.as_ref().map(|it| it.iter().map(|it| FileName::of(it)).collect());
        let (most, mut deleted) = (self.most_keys() / 2, Positions::new());
        while let (keys, others) = rest.split(most).await?
            && !keys.is_empty()
        {
            rest = others;
            let share = (keys.len() * ROOM / 2).div_ceil(most) as u32;
            let _room = index.lookups.0.acquire_many(share).await;
            let ranges = keys.iter().copied().map(key_run::entries_of).dedup().collect_vec();
            let mut finds = run::find(&tasks.site, &runs, &ranges);
            let (mut found, mut count, mut is_last) = (Vec::new(), 0, false);
            while !is_last {
                let next = finds.try_next().await?;
                is_last = next.is_none();
                count += next.as_ref().map_or(0, |(_, entries)| entries.len());
                found.extend(next);
                if is_last || count >= most {
                    let found = std::mem::take(&mut found);
                    self.delete(found, (&keys, among.as_ref()), &mut deleted).boxed().await?;
                    count = 0;
                }
            }
        }
        Ok(deleted)
    }

    fn most_keys(&self) -> usize {
        self.keying.tasks.site.machine.deleted_keys_at_once()
    }

    /// Adds to the `deleted` rows those of the `found` entries that a delete of their key reaches.
    async fn delete(
        &self,
        found: Vec<(&OpenKeyRun, Vec<u128>)>,
        (keys, among): (&[u128], Option<&HashSet<FileName>>),
        deleted: &mut Positions,
    ) -> Result<()> {
        let Keying { tasks, deletes, .. } = &self.keying;
        let by_run = found.into_iter().into_group_map_by(|(run, _)| run.id()).into_values();
        let located = try_join_all(by_run.map(|found| locate(&tasks.site, found))).await?;
        let rows = located.iter().flat_map(|(entries, places)| entries.iter().zip(places));
        let rows = rows.filter(|(_, (name, _))| among.is_none_or(|among| among.contains(name)));
        let slots = rows.clone().map(|(_, (name, _))| name.key).unique().collect_vec();
        let files = self.inventory.slots_at(slots).await?.into_values().filter_map(|it| it.file);
        let files: HashMap<_, _> = files.map(|file| (FileName::of(&file), file)).collect();
        for (entry, (name, position)) in rows {
            let (Some(file), of_key) = (files.get(name), key_run::entries_of(*entry)) else {
                continue;
            };
            let later = keys[keys.partition_point(|other| other < of_key.start())..].iter();
            let mut same = later.take_while(|other| of_key.contains(other));
            if same.any(|key| deletes[key_run::ordinal_of(*key) as usize].reaches(file)) {
                deleted.entry(file.location.clone()).or_default().insert((*position).into());
            }
        }
        Ok(())
    }

    /// The hash of each deleted key, with the number of its delete file in the place of an ordinal.
    async fn keys(&self, table: &Table, projection: &Projection) -> Result<Sorted> {
        let (mut batches, mut sorter) =
            (self.batches(table, projection), Sorter::new(self.most_keys()));
        while let Some((delete, batch)) = batches.try_next().await? {
            let hashes =
                fingerprint::of_rows(&self.keying.kind.fields, batch.columns(), batch.num_rows())?;
            let entries = hashes.into_iter().map(|hash| key_run::entry(hash, delete)).collect();
            sorter = sorter.add(entries).await?;
        }
        Ok(sorter.finish())
    }

    /// Where the deleted keys lie. That is seldom needed, so their files are read again for it.
    async fn ranges(&self, table: &Table, projection: &Projection) -> Result<KeyRanges> {
        let (fields, mut batches) = (&self.keying.kind.fields, self.batches(table, projection));
        let (mut ranges, mut held, mut bytes) = (KeyRanges::of(fields, &[]), Vec::new(), 0);
        while let Some((_, batch)) = batches.try_next().await? {
            bytes += batch.get_array_memory_size();
            held.push(batch);
            if bytes >= self.most_keys() * size_of::<u64>() {
                ranges = ranges.and(KeyRanges::of(fields, &std::mem::take(&mut held)));
                bytes = 0;
            }
        }
        Ok(ranges.and(KeyRanges::of(fields, &held)))
    }

    /// The rows of the delete files, each batch with the number of its file.
    fn batches<'a>(
        &'a self,
        table: &'a Table,
        projection: &'a Projection,
    ) -> BoxStream<'a, Result<(u32, RecordBatch)>> {
        let read = move |number: u32| {
            let open = async move {
                let file = &self.keying.deletes[number as usize].file;
                let source = table.storage.source(&file.location, file.size)?;
                let (facts, options) = (FileFacts::default(), ScanOptions::default());
                let scan = Box::pin(Scan::open(&source, projection, &facts, options)).await?;
                let next = move |mut scan: Scan| async move {
                    Ok(scan.next().await?.map(|batch| ((number, batch), scan)))
                };
                Result::Ok(stream::try_unfold(scan, next))
            };
            stream::once(open).try_flatten().boxed()
        };
        let numbers = Vec::from_iter(0..self.keying.deletes.len() as u32);
        let bytes = |number: &u32| self.keying.deletes[*number as usize].file.size.max(1);
        let lots =
            groups(&numbers, bytes, self.most_keys() as u64 * READ_BYTES_A_KEY).collect_vec();
        let read_all =
            move |lot: Vec<u32>| stream::iter(lot).flat_map_unordered(PARALLEL_DELETE_FILES, read);
        stream::iter(lots).flat_map(read_all).boxed()
    }
}

/// The entries that were `found` in one run, and the file and the position of each.
async fn locate(
    site: &Site,
    found: Vec<(&OpenKeyRun, Vec<u128>)>,
) -> Result<(Vec<u128>, Vec<(FileName, u32)>)> {
    let run = found[0].0;
    let entries = found.into_iter().flat_map(|(_, entries)| entries).collect_vec();
    let ordinals = entries.iter().copied().map(key_run::ordinal_of).collect_vec();
    Ok((entries, run.files.locate(site, &ordinals).await?))
}
