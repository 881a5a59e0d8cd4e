//! Checks the served version against the table itself, trusting none of the planner's bookkeeping.
//!
//! It goes from segment to segment, and scans each data file once it has read all that list it.

mod checklist;
mod rows;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_cells::{Shard, ShardSupplement};
use lakepin_directory::Run;
use lakepin_lake::{Deletes, LiveFile, Table, Weight};
use lakepin_version::{
    CellDirectory, FileEntry, FileList, Index, IndexState, IndexStore, Root, SegmentEntry,
    Versions, report_damage,
};
use parking_lot::Mutex;
use serde::Serialize;

use self::checklist::Checklist;
use self::rows::{Comparison, Rows};
use crate::jobs::Layout;
use crate::plan::contents::Holdings;
use crate::{Error, Result};

/// More are scanned at once where they are small.
const PARALLEL_FILES: usize = 8;
/// Files are scanned once this many are ready.
const FILES_A_ROUND: usize = 1024;
const PARALLEL_OBJECTS: usize = 64;

/// What [`verify`] found.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The snapshot of the version that was checked.
    pub snapshot_id: Option<i64>,
    /// That snapshot's data files.
    pub files: usize,
    /// The version's segments.
    pub segments: usize,
    /// The snapshot's live rows.
    pub rows: u64,
    /// The index objects whose checksums were checked.
    pub objects: usize,
    /// Their size.
    pub bytes: u64,
    /// What is wrong, if anything.
    pub problems: Vec<String>,
    /// The objects that are lost or corrupt. Clean-up also removes those of a replaced version.
    pub lost: Vec<ObjectId>,
}

/// Checks every byte of the served version's objects, that every live row of its snapshot is mapped
/// exactly once, and that the row at each place has the values that were indexed for it. A damaged
/// object is also reported to the indexers, which build it again.
pub async fn verify(index: &Index) -> Result<Report> {
    verify_with_progress(index, &|_, _| {}).await
}

/// The same. It tells `progress` how many data files it has scanned, and how many there are.
pub async fn verify_with_progress(
    index: &Index,
    progress: &(dyn Fn(usize, usize) + Sync),
) -> Result<Report> {
    let Index { table, state, store, .. } = index;
    let current =
        state.current.ok_or_else(|| Error::Refused("no version is published yet".into()))?;
    let report = Mutex::new(Report { snapshot_id: current.snapshot_id, ..Report::default() });
    let check =
        Check { table, state, store: store.clone(), report, progress, scanned: Mutex::new(0) };
    match Versions::load(state, store).await {
        Err(error) if error.is_loss() => check.problem(error.to_string()),
        loaded => drop(loaded?),
    }
    if let Some(reads) = check.read([current.root]).await? {
        check.version(&Root::open(&reads, current.root)?).await?;
    }
    Ok(check.report.into_inner())
}

struct Check<'a> {
    table: &'a Table,
    state: &'a IndexState,
    store: IndexStore,
    report: Mutex<Report>,
    progress: &'a (dyn Fn(usize, usize) + Sync),
    scanned: Mutex<usize>,
}

/// The comparison of a version's segments with its data files, while it is under way.
struct Pass {
    comparison: Arc<Comparison>,
    deletes: Deletes,
    checklist: Checklist,
    /// What the segments so far hold of the files that have yet to be scanned.
    mapped: BTreeMap<Arc<str>, Rows>,
    /// Those of which no later segment holds any rows.
    ready: Vec<LiveFile>,
}

impl Check<'_> {
    async fn version(&self, root: &Root) -> Result<()> {
        let mut digests = Vec::new();
        let deletes =
            self.table.for_each_file(root.snapshot_id(), |it| digests.push(it.digest())).await?;
        self.report.lock().files = digests.len();
        self.report.lock().segments = root.segments.len();
        let id = root.schema.schema_id();
        let listed = self.table.metadata.schema_by_id(id);
        if listed.is_some_and(|listed| listed.as_struct() != root.schema.as_struct()) {
            self.problem(format!("the version has other columns than the table's schema {id}"));
        }
        let mut checklist = Checklist::new(digests);
        if !self.file_lists(root, &mut checklist).await? {
            return Ok(());
        }
        for object in root.indexers_objects().collect_vec() {
            self.get(object).await?;
        }
        let comparison = Arc::new(Comparison::new(self.table, root)?);
        let mut pass =
            Pass { comparison, deletes, checklist, mapped: BTreeMap::new(), ready: Vec::new() };
        if !self.segments(root, &mut pass).await? {
            return Ok(());
        }
        let unlisted = |file: &LiveFile| {
            pass.ready.extend((!pass.checklist.is_done(file)).then(|| file.clone()))
        };
        self.table.for_each_file(root.snapshot_id(), unlisted).await?;
        self.scan_ready(&mut pass).await?;
        for (file, rows) in pass.mapped {
            self.is_covered(&file, &rows, &Rows::default());
        }
        Ok(())
    }

    async fn scan_ready(
        &self,
        Pass { comparison, deletes, mapped, ready, .. }: &mut Pass,
    ) -> Result<()> {
        let files: Vec<_> = ready.drain(..).map(|file| deletes.attach(file)).try_collect()?;
        let at_once = Layout::ahead(files.iter().map(|file| file.size)).max(PARALLEL_FILES);

        let scan = |file: LiveFile| {
            let (table, comparison) = (self.table.clone(), comparison.clone());
            let indexed = mapped.remove(&file.location).unwrap_or_default();
            tokio::spawn(async move {
                let scanned = comparison.scan(&table, &file, &indexed).await;
                scanned.map(|(live, differing)| (file.location, indexed, live, differing))
            })
        };
        let mut scans = stream::iter(files).map(scan).buffered(at_once);
        while let Some(scanned) = scans.next().await {
            let (file, indexed, live, differing) = scanned??;
            self.report.lock().rows += live.count;
            *self.scanned.lock() += 1;
            (self.progress)(*self.scanned.lock(), self.report.lock().files);
            if self.is_covered(&file, &indexed, &live) {
                for values in differing {
                    self.problem(format!("{file}: {values} differ from those that were indexed"));
                }
            }
        }
        Ok(())
    }

    /// Reports the rows that are not `mapped` exactly once.
    fn is_covered(&self, file: &str, mapped: &Rows, live: &Rows) -> bool {
        let faults = [
            (live.positions.difference_len(&mapped.positions), "live rows are not indexed"),
            (mapped.positions.difference_len(&live.positions), "indexed rows are not live"),
            (mapped.count - mapped.positions.len(), "rows are indexed twice"),
        ];
        for (rows, fault) in faults.iter().filter(|(rows, _)| *rows > 0) {
            self.problem(format!("{file}: {rows} {fault}"));
        }
        faults.iter().all(|(rows, _)| *rows == 0)
    }

    /// Returns false if a list is damaged.
    async fn file_lists(&self, root: &Root, checklist: &mut Checklist) -> Result<bool> {
        let read =
            |list: ObjectRef| async move { self.read([list]).await.map(|reads| (list, reads)) };
        let mut lists =
            stream::iter(root.file_lists().map(read).collect_vec()).buffered(PARALLEL_FILES);
        let (mut packs, mut is_whole, mut has_others) = (HashSet::new(), true, false);
        while let Some((list, reads)) = lists.try_next().await? {
            let Some(reads) = reads else {
                is_whole = false;
                continue;
            };
            for FileEntry { file, page_map } in FileList::open(&reads, list)? {
                has_others |= !checklist.has(&file);
                packs.insert(page_map.pack);
                if root.shared_lists.is_empty() {
                    checklist.expect(&file);
                }
            }
        }
        if has_others {
            self.problem("the version lists other data files than its snapshot".into());
        }
        let checks = stream::iter(packs).map(|pack| self.get(pack));
        checks.buffer_unordered(PARALLEL_OBJECTS).try_for_each(|_| async { Ok(()) }).await?;
        Ok(is_whole)
    }

    /// For each segment that a sound run covers, that run and the segment's number in it.
    async fn runs(&self, root: &Root) -> Result<HashMap<ObjectId, (Arc<Run>, usize)>> {
        let mut covered = HashMap::new();
        for entry in &root.runs {
            let Some(reads) = self.read(entry.objects()).await? else { continue };
            let run = Arc::new(Run::open(&reads, entry.outline)?);
            if !run.bodies().eq(entry.bodies()) || *run.segments() != *entry.segments {
                self.problem(format!(
                    "run {} has other segments than the root says",
                    entry.outline.id
                ));
            }
            covered
                .extend(run.segments().iter().enumerate().map(|(at, id)| (*id, (run.clone(), at))));
        }
        Ok(covered)
    }

    /// By column and segment, the entries in the sound levels of the directories of cells.
    async fn entries(&self, root: &Root) -> Result<HashMap<(i32, ObjectId), usize>> {
        let mut entries = HashMap::new();
        for directory in &root.cells {
            self.read([directory.tree]).await?;
            'levels: for level in &directory.levels {
                let key = |segment: &ObjectId| (directory.column.field, *segment);
                let mut counts: HashMap<_, _> =
                    level.segments.iter().map(|it| (key(it), 0)).collect();
                for (number, &object) in level.shards.iter().enumerate() {
                    let supplements = level.supplements_of(number);
                    let objects = supplements.iter().copied().chain([object]);
                    let Some(reads) = self.read(objects).await? else { continue 'levels };
                    for supplement in supplements {
                        if ShardSupplement::open(&reads, supplement)?.shard() != object.id {
                            self.problem(format!("{} supplements another shard", supplement.id));
                        }
                    }
                    let shard = Shard::open(&reads, object)?;
                    for (number, _) in (0..shard.entries()).map(|entry| shard.cell_of(entry)) {
                        *counts.entry(key(&shard.segments()[number as usize])).or_default() += 1;
                    }
                }
                counts
                    .into_iter()
                    .for_each(|(key, count)| *entries.entry(key).or_default() += count);
            }
        }
        Ok(entries)
    }

    /// Returns false if a segment is damaged.
    async fn segments(&self, root: &Root, pass: &mut Pass) -> Result<bool> {
        let read = |entry: SegmentEntry| async move {
            self.read(entry.objects()).await.map(|r| (entry, r))
        };
        let (runs, entries) = (self.runs(root).await?, self.entries(root).await?);
        let ahead = Layout::ahead(root.segments.iter().map(|entry| entry.rows.into()));
        // No read is under way while files are scanned, since it would time out.
        let lots = root
            .segments
            .chunks(ahead)
            .map(|lot| try_join_all(lot.iter().cloned().map(read)))
            .collect_vec();
        let mut segments = std::pin::pin!(
            stream::iter(lots)
                .buffered(1)
                .map_ok(|lot| stream::iter(lot).map(Ok::<_, Error>))
                .try_flatten()
        );
        let mut is_whole = true;
        while let Some((entry, reads)) = segments.try_next().await? {
            let Some(reads) = reads else {
                is_whole = false;
                continue;
            };
            let (segment, layout) = (entry.open(&reads)?, Layout::read(&reads, &entry)?);
            for CellDirectory { column, dimensions, .. } in &root.cells {
                let part =
                    segment.vector(column.field).filter(|it| it.dimensions() == Some(*dimensions));
                let cells = part.map_or(0, |part| part.cells());
                if entries.get(&(column.field, segment.id())).is_some_and(|count| *count != cells) {
                    self.problem(format!(
                        "the directory of cells miscounts segment {}",
                        segment.id()
                    ));
                }
            }
            let live: u32 = layout.spans.iter().map(|span| span.len).sum();
            if (segment.rows(), layout.rows, live) != (entry.rows, entry.rows, entry.live) {
                self.problem(format!("segment {} has other rows than the root says", segment.id()));
            }
            if runs
                .get(&segment.id())
                .is_some_and(|(run, at)| !run.agrees_with(*at, &segment, &root.columns))
            {
                self.problem(format!("the directory misstates segment {}", segment.id()));
            }
            pass.comparison.add_segment(&reads, (&entry, &segment, &layout), &mut pass.mapped)?;
            if let Some(list) = entry.files {
                let listed = FileList::open(&reads, list.object)?;
                let files = listed.iter().map(|it| &it.file);
                pass.ready.extend(files.filter(|file| pass.checklist.tick(file)).cloned());
                let weigh = |files: Holdings| {
                    files.iter().map(|(it, live)| it.file.weight(*live)).sum::<Weight>()
                };
                if layout.holdings(listed).map(weigh).ok() != Some(entry.weight) {
                    self.problem(format!("segment {} has other files than it lists", segment.id()));
                }
            }
            if is_whole && pass.ready.len() >= FILES_A_ROUND {
                self.scan_ready(pass).await?;
            }
        }
        Ok(is_whole)
    }

    /// Whole objects, unless one is damaged.
    async fn read(&self, objects: impl IntoIterator<Item = ObjectRef>) -> Result<Option<Reads>> {
        let objects = objects.into_iter().collect_vec();
        let stored = try_join_all(objects.iter().map(|object| self.get(*object))).await?;
        let stored: Option<Vec<Bytes>> = stored.into_iter().collect();
        Ok(stored.map(|stored| Reads::of_objects(objects.iter().map(|o| o.id).zip(stored))))
    }

    async fn get(&self, object: ObjectRef) -> Result<Option<Bytes>> {
        self.report.lock().objects += 1;
        self.report.lock().bytes += object.size();
        match self.store.get_verified(object).await {
            Err(error) if error.is_loss() => {
                self.problem(error.to_string());
                self.report.lock().lost.push(object.id);
                if let Err(error) = report_damage(&self.store, self.state, object.id).await {
                    tracing::warn!(%error, "cannot tell the indexers of the damage");
                }
                Ok(None)
            }
            stored => Ok(Some(stored?)),
        }
    }

    fn problem(&self, text: String) {
        self.report.lock().problems.push(text);
    }
}
