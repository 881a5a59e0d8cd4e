//! Cuts the work for one version into tasks, and gathers their values.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Arc, LazyLock};

use arrow::array::AsArray;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, to_bytes};
use lakepin_lake::LiveFile;
use lakepin_pages::{Scan, ScanOptions};
use lakepin_version::SegmentEntry;
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::de::DeserializeOwned;

use super::segment_reader::SegmentReader;
use crate::Result;
use crate::jobs::{Build, Built, FilePiece, Job, Recognise, Remap, Remapped, Surveyed, Task};
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::holes::Holes;
use crate::plan::matching::Unclaimed;
use crate::plan::shape::AppliedDefinition;
use crate::plan::sizes::{self, Slice, groups};
use crate::site::Site;
use crate::work::{Cohort, TaskBatch};

/// The most rows that one task surveys, unless one file has more.
const SCAN_TASK_ROWS: u64 = 500_000;
/// A smaller compaction is surveyed in this many tasks, since later snapshots wait for it.
const SCAN_TASKS: u64 = 8;
const LEAST_SCAN_TASK_ROWS: u64 = 200_000;
/// The most rows that one task goes through to mask some, unless one segment or file has more.
pub const KILL_TASK_ROWS: u64 = 4_000_000;
/// The most files whose deletes one task reads, since each takes round trips to the store,
const TASK_FILES: u64 = 128;
/// unless there would then be more tasks than this.
const MOST_DELETE_TASKS: u64 = 256;

/// A file that is cut into more tasks is mapped first, since each would read a row group from its start.
const MOST_UNMAPPED_CUTS: u64 = 3;

/// How many rows of a file are read to learn what its rows are like.
const PROBED_ROWS: u64 = 1024;
/// How many of the files of a large rewrite are sampled so.
const SAMPLED_FILES: usize = 32;

/// A planner goes on with a first indexing whose tasks are up to this many times its own. A usual one is half
/// as large as it may be, and so still fits in all its memory.
const MOST_INHERITED_FACTOR: u64 = 4;
/// The log shows each step of at least so many tasks.
const LEAST_LOGGED_TASKS: usize = 100;

/// Positions by the location of their data file.
pub type Positions = BTreeMap<Arc<str>, RoaringTreemap>;

/// Segments that are stored. One that has only the start of some file may lack its list of files.
pub type Finished = Mutex<Vec<SegmentEntry>>;

/// Some objects, which are gathered only if a task writes any.
type LazyObjects = LazyLock<HashSet<ObjectId>, Box<dyn FnOnce() -> HashSet<ObjectId> + Send>>;

/// Gets the tasks of one version done.
#[derive(Clone)]
pub struct Tasks {
    /// The index.
    pub site: Arc<Site>,
    /// Reads what is too little for a task.
    pub segments: Arc<SegmentReader>,
    /// Keeps the outcomes until the version is published.
    pub batch: Arc<TaskBatch>,
    /// How rows are read and indexed.
    pub shape: Arc<AppliedDefinition>,
    /// What the version is made of already. No outcome may bring any of it a second time.
    pub in_base: Arc<LazyObjects>,
    /// The lengths of the vectors, as far as they are known.
    pub dimensions: Dimensions,
    /// The tree of the first vector column, if that has one.
    pub tree: Option<ObjectRef>,
    /// The rows of the table.
    pub table_rows: u64,
    /// The most rows of a build, once that is settled for a first indexing.
    pub first_task_rows: Option<u64>,
    /// Whether no served query waits, so that large segments matter more than a quick result.
    pub prefers_large: bool,
    /// Takes each new segment as soon as it is stored.
    pub finished: Arc<Finished>,
}

impl Tasks {
    /// Sizes them for the first indexing of a table of so many `rows`, whose files are like an `example`.
    pub async fn size_for_first(&mut self, rows: u64, example: Option<&LiveFile>) -> Result<()> {
        (self.table_rows, self.prefers_large) = (rows, true);
        let has_vectors = !self.shape.columns.vectors.is_empty();
        if let Some(file) = example.filter(|_| has_vectors && rows > sizes::FRESH_TASK_ROWS) {
            self.dimensions = self.probe(file).await?;
        }
        if self.wanted_segment_rows() > sizes::FRESH_TASK_ROWS {
            let (name, own) = (ObjectId::derived(to_bytes(&self.shape)), self.largest_task_rows());
            let choose = |earlier: Option<u64>| {
                earlier.filter(|rows| *rows <= MOST_INHERITED_FACTOR * own).unwrap_or(own)
            };
            self.first_task_rows = Some(self.batch.choose(name, choose).await?);
        }
        Ok(())
    }

    /// The lengths of the first vectors of a file. They decide how many rows fit in memory.
    async fn probe(&self, file: &LiveFile) -> Result<Dimensions> {
        let source = self.site.table().storage.source(&file.location, file.size)?;
        let options = ScanOptions {
            rows: Some(0..file.rows.min(PROBED_ROWS)),
            map_pages: false,
            page_map: None,
        };
        let mut scan = Scan::open(&source, &self.shape.projection()?, &file.facts, options).await?;
        let Some(batch) = scan.next().await? else { return Ok(Dimensions::default()) };
        let lengths = self.shape.columns.vectors.iter().zip(batch.columns()).filter_map(
            |(vector, column)| {
                let longest = column.as_list_opt::<i32>()?.offsets().lengths().max()?;
                (longest > 0).then_some((vector.field, longest))
            },
        );
        Ok(Dimensions(lengths.collect()))
    }

    /// The most rows of a build or a merge.
    pub fn largest_task_rows(&self) -> u64 {
        let widths = self.dimensions.estimate(&self.shape.columns);
        let (rows, memory_bytes) =
            (self.wanted_segment_rows(), self.site.machine.task_memory_bytes());
        self.first_task_rows.unwrap_or_else(|| sizes::within_memory(rows, widths, memory_bytes))
    }

    fn wanted_segment_rows(&self) -> u64 {
        sizes::segment_rows(self.table_rows.max(self.site.machine.least_table_rows))
    }

    /// Runs one job.
    pub async fn run<T: DeserializeOwned>(&self, job: Job) -> Result<T> {
        self.run_among(job, &Cohort::of(1)).await
    }

    async fn run_among<T: DeserializeOwned>(&self, job: Job, cohort: &Cohort) -> Result<T> {
        let widths = self.dimensions.estimate(&self.shape.columns);
        let task = Task { shape: self.shape.clone(), job, widths, tree: self.tree };
        self.batch.run(task, cohort, |object| self.in_base.contains(&object)).await
    }

    /// Indexes `pieces`. No segment has a live row in a file that is a hole of any build.
    pub async fn build(&self, pieces: Vec<FilePiece>) -> Result<Vec<Built>> {
        let mut task_rows = self.largest_task_rows();
        if !self.prefers_large {
            let rows = pieces.iter().map(|piece| piece.positions.len()).sum();
            task_rows = task_rows.min(sizes::fresh_task_rows(rows));
        }
        let is_large = |piece: &FilePiece| {
            piece.map_pages && piece.positions.len() > MOST_UNMAPPED_CUTS * task_rows
        };
        let build = async |lot: &[FilePiece]| match lot {
            [piece] if is_large(piece) => self.map_and_build(piece.clone(), task_rows).await,
            _ => self.build_in_tasks(lot, task_rows).await,
        };
        let lots = pieces.chunk_by(|one, next| !is_large(one) && !is_large(next));
        let mut built =
            try_join_all(lots.map(build).collect_vec()).await?.into_iter().flatten().collect_vec();
        Box::pin(self.mask_holes(&pieces, &mut built)).await?;
        self.list_built(&pieces, &mut built).await?;
        Ok(built)
    }

    /// A file may have failed after some of its rows, or in another task than that which has those.
    async fn mask_holes(&self, pieces: &[FilePiece], built: &mut [Built]) -> Result<()> {
        let holes: &Holes = &built.iter().flat_map(|it| it.holes.clone()).collect();
        let mask = async |built: &mut Built| {
            if let Some(kill) = built.masking(holes, pieces) {
                built.leave_out(holes, self.run(Job::Kill(kill)).await?);
            }
            Ok(())
        };
        try_join_all(built.iter_mut().map(mask).collect_vec()).await.map(drop)
    }

    async fn build_in_tasks(&self, pieces: &[FilePiece], task_rows: u64) -> Result<Vec<Built>> {
        let rows = || pieces.iter().map(|piece| piece.positions.len());
        let segment_rows = self.shape.max_segment_rows.min(task_rows as u32);
        let cut = |Slice { input, rows }| {
            let mut piece = pieces[input].clone();
            if let Some(end) = piece.positions.select(rows.end) {
                piece.positions.remove_range(end..);
            }
            piece.positions.remove_range(..piece.positions.select(rows.start).unwrap_or(0));
            // Mapping reads the whole file, which the last piece comes closest to doing anyway.
            piece.map_pages &= rows.end == pieces[input].positions.len();
            piece
        };
        let job = |slices: Vec<Slice>| {
            let rows: u64 = slices.iter().map(|slice| slice.rows.end - slice.rows.start).sum();
            let text_bytes = sizes::text_allowance(rows.min(segment_rows.into()));
            let pieces = slices.into_iter().map(cut).collect();
            Build { pieces, segment_rows, text_bytes }
        };
        let mut groups = sizes::pack(rows(), task_rows);
        // Every query pays for each segment of a commit until it is merged.
        if !self.prefers_large && groups.len() > 1 && rows().sum::<u64>() <= task_rows {
            groups = vec![groups.concat()];
        }
        let cohort = &Cohort::of(groups.len());
        let build = async |job: Build| {
            let pieces = (!self.prefers_large).then(|| job.pieces.clone());
            let mut built: Built = self.run_among(Job::Build(job), cohort).await?;
            // Query nodes can then prepare for the rows too, if the segment is announced.
            if let Some(pieces) = pieces.filter(|_| built.pieces.iter().all(|it| it.2.is_some())) {
                Box::pin(self.list_built(&pieces, std::slice::from_mut(&mut built))).await?;
            }
            self.finished.lock().extend_from_slice(&built.segments);
            Ok(built)
        };
        try_join_all(groups.into_iter().map(job).map(build).collect_vec()).await
    }

    /// Maps the pages of `piece` first, so that the tasks that share it can each start at their own rows.
    async fn map_and_build(&self, mut piece: FilePiece, task_rows: u64) -> Result<Vec<Built>> {
        let pieces = vec![FilePiece { positions: RoaringTreemap::new(), ..piece.clone() }];
        let built: Built =
            self.run(Job::Build(Build { pieces, segment_rows: 1, text_bytes: 0 })).await?;
        if !built.holes.is_empty() {
            return Ok(vec![built]);
        }
        piece.page_map = built.pieces.iter().find_map(|(_, _, page_map)| *page_map);
        piece.map_pages = false;
        Ok([built].into_iter().chain(self.build_in_tasks(&[piece], task_rows).await?).collect())
    }

    /// Maps the pages of the files of `pieces`, and takes the fingerprints of their rows.
    pub async fn survey(&self, pieces: &[FilePiece]) -> Result<(Vec<Surveyed>, Holes)> {
        let rows: u64 = pieces.iter().map(|piece| piece.file.rows).sum();
        let task_rows = (rows / SCAN_TASKS).clamp(LEAST_SCAN_TASK_ROWS, SCAN_TASK_ROWS);
        let jobs = groups(pieces, |piece| piece.file.rows, task_rows).map(Job::Survey);
        let (surveyed, holes): (Vec<Vec<_>>, Vec<Holes>) =
            self.run_all::<(_, _)>(jobs).await?.into_iter().unzip();
        Ok((surveyed.concat(), holes.into_iter().flatten().collect()))
    }

    /// The positions that the delete files of `files` name, for those that have any.
    pub async fn deletes(&self, files: impl Iterator<Item = &LiveFile>) -> Result<Positions> {
        let files = files.filter(|file| !file.deletes.is_empty()).cloned().collect_vec();
        let task_files = TASK_FILES.max(files.len() as u64 / MOST_DELETE_TASKS);
        let jobs = groups(&files, |_| 1, task_files).map(Job::Deletes);
        let positions = self.run_all::<Vec<RoaringTreemap>>(jobs).await?.concat();
        Ok(files.into_iter().map(|file| file.location).zip(positions).collect())
    }

    /// Whether a sample of the rows of `pieces` has any that `base` holds in the `gone` files. It
    /// says yes if `base` is too old to tell, or has fingerprints of other columns.
    pub async fn recognises_any(
        &self,
        pieces: &[FilePiece],
        base: &Contents,
        gone: &BTreeSet<Arc<str>>,
    ) -> Result<bool> {
        let records = base.files().find(gone.iter().cloned().collect()).await?;
        if records.len() < gone.len() {
            return Ok(true);
        }
        let start_of = |piece: &FilePiece| {
            let positions = piece.positions.iter().take(PROBED_ROWS as usize).collect();
            FilePiece::of(piece.file.clone(), positions)
        };
        let sampled = pieces.iter().step_by(pieces.len().div_ceil(SAMPLED_FILES)).map(start_of);
        let sample: Vec<_> = self.run(Job::Sample(sampled.collect())).await?;
        let donors = base.holders(records.values());
        let donors = donors.into_iter().map(|(entry, _)| entry).collect_vec();
        if !self.removed_columns(&donors).await?.is_empty() {
            return Ok(true);
        }
        let job = |donors| {
            Job::Recognise(Recognise { donors, gone: gone.clone(), sample: sample.clone() })
        };
        let jobs = groups(&donors, |donor| donor.live.into(), KILL_TASK_ROWS).map(job);
        Ok(self.run_all::<bool>(jobs.collect_vec()).await?.contains(&true))
    }

    /// Runs `whole`. Where its donors cost much more than what arrives, they are shared among tasks,
    /// unless two of these then take the same place, as equal rows in different segments do.
    pub async fn remap(&self, whole: Remap) -> Result<Remapped> {
        let arriving: u64 = whole.arrivals.iter().map(|file| file.live.len()).sum();
        let most_rows = KILL_TASK_ROWS.max(2 * arriving);
        let donors = whole.donors.iter().cloned().zip(whole.costs()).collect_vec();
        let part = |donors: Vec<(SegmentEntry, u64)>| {
            let donors = donors.into_iter().map(|(donor, _)| donor).collect();
            Job::Remap(Remap { donors, ..whole.clone() })
        };
        let parts = groups(&donors, |(_, cost)| *cost, most_rows).map(part).collect_vec();
        if parts.len() > 1
            && let Some(joined) = Remapped::join(self.run_all(parts).await?, arriving)
        {
            return Ok(joined);
        }
        self.run(Job::Remap(whole)).await
    }

    /// The most rows of new files that one task matches.
    pub fn match_rows(&self) -> u64 {
        self.site.machine.task_memory_bytes() / Unclaimed::BYTES_PER_ROW
    }

    /// Runs jobs at once, and gives their values in their order.
    pub async fn run_all<T: DeserializeOwned>(
        &self,
        jobs: impl IntoIterator<Item = Job>,
    ) -> Result<Vec<T>> {
        let jobs = Vec::from_iter(jobs);
        if jobs.len() >= LEAST_LOGGED_TASKS {
            tracing::info!(job = jobs[0].kind(), count = jobs.len(), "starting many tasks");
        }
        let cohort = &Cohort::of(jobs.len());
        try_join_all(jobs.into_iter().map(|job| self.run_among(job, cohort))).await
    }
}
