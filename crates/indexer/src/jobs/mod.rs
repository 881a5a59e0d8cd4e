//! The work that any indexer can do for a planner. A task names only immutable inputs, writes only
//! new objects and deletes only condemned ones, so it may run any number of times.

mod build;
mod bury;
mod cells;
mod compare;
mod context;
mod cover;
mod keys;
mod layout;
mod ledger;
mod manifests;
mod merge;
mod packs;
mod pass;
mod remap;
mod sample;
mod scan;
mod spill;
mod supplement;
mod survey;
mod tree;
mod upgrade;

pub use build::{Build, Built, RowsByFile, vectors_of};
pub use bury::{Buried, Bury, KillBuried};
pub use compare::{Compare, Compared, Difference, Doubts};
pub use keys::{BuildKeys, Holding, KeyedBy, MergeKeyFiles, MergeKeys};
pub use layout::SegmentLayout;
pub use ledger::{MergeLedger, MergedShard, Overlap};
pub use manifests::{BuildRange, BuiltRange, ListManifests, ListedFiles};
pub use merge::Merge;
pub use remap::{Kill, Killed, Rebase, Remap, Remapped};
pub use sample::Recognise;
pub use scan::FilePiece;
pub use supplement::{SupplementRun, SupplementSegment, SupplementShards, Supplemented};
pub use survey::Surveyed;
pub use tree::{Grow, Trained, TreeStage, Written};
pub use upgrade::Unshare;

use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{FORMAT_VERSION, ObjectId, ObjectRef, to_bytes};
use lakepin_lake::{LiveFile, Manifest};
use lakepin_version::SegmentEntry;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use self::context::Context;
use self::pass::Skips;
use crate::Result;
use crate::demand::{Demand, Urgency};
use crate::machine::Permit;
use crate::plan::directory_jobs::{Cover, Enter, MergeShards, Train};
use crate::plan::matching::Unclaimed;
use crate::plan::shape::AppliedDefinition;
use crate::plan::sizes;
use crate::site::Site;

/// Part of each task's name. It changes whenever a job's inputs or its value change their meaning.
const REVISION: u32 = 2;

/// One core masks or matches this many rows in about half a second.
const QUICK_MATCHED_ROWS: u64 = 2_000_000;

/// An entry of the key index is held up to three times: as it is read, sorted and stored.
const KEY_BYTES_PER_ROW: u64 = 48;
/// A record of the ledger takes about the time and the memory of this many matched rows.
const ROWS_A_RECORD: u64 = 8;
/// What a build holds of each of its files.
const BYTES_A_FILE: u64 = 2 << 10;
/// About what a file takes in a list of format 4.
pub const SHARED_BYTES_A_FILE: u64 = 120;

/// What a task does. Each variant names the type of its value.
#[derive(Clone, Serialize, Deserialize)]
pub enum Job {
    /// Indexes rows. Yields [`Built`].
    Build(Build),
    /// Makes one segment of several. Yields its entry.
    Merge(Merge),
    /// Reads files that may hold moved rows. Yields a [`Surveyed`] or a hole for each.
    Survey(Vec<FilePiece>),
    /// Points segments at the new places of their rows. Yields [`Remapped`].
    Remap(Remap),
    /// Brings a merged segment up to date with its inputs. Yields its new entry.
    Rebase(Rebase),
    /// Reads delete files. Yields the deleted positions of each data file.
    Deletes(Vec<LiveFile>),
    /// Masks rows. Yields [`Killed`].
    Kill(Kill),
    /// Reads the keys of some files. Yields a run's files and its shard, if it has rows.
    BuildKeys(BuildKeys),
    /// Merges one range of the keys of some runs. Yields a shard.
    MergeKeys(MergeKeys),
    /// Builds runs of the directory. Yields their entries.
    Cover(Cover),
    /// Trains a tree for the directory of cells. Yields [`Trained`], if there are vectors.
    Train(Train),
    /// Gives that tree more groups. Yields [`Written`].
    Grow(Grow),
    /// Makes a level of that directory. Yields its shards, and the bytes that they add to a merged level.
    Enter(Enter),
    /// Makes one shard from others. Yields a list of it.
    MergeShards(MergeShards),
    /// Indexes further columns of a segment. Yields [`Supplemented`], if that fits its memory.
    SupplementSegment(SupplementSegment),
    /// The same for a run. Yields its new entry, likewise.
    SupplementRun(SupplementRun),
    /// The same for some shards. Yields an object for each.
    SupplementShards(SupplementShards),
    /// Reads a few rows. Yields their fingerprints.
    Sample(Vec<FilePiece>),
    /// Looks for those among the indexed rows. Yields whether it found any.
    Recognise(Recognise),
    /// Packs the page maps that a segment has from format 4. Yields its new entry.
    Pack(SegmentEntry),
    /// Merges one range of the records of some runs of the ledger. Yields [`MergedShard`].
    MergeLedger(MergeLedger),
    /// Reads manifests. Yields [`ListedFiles`], unless one is gone.
    List(ListManifests),
    /// Indexes a range of manifests. Yields [`BuiltRange`].
    BuildRange(BuildRange),
    /// Compares one range of records with a snapshot's files. Yields [`Compared`], if they differ.
    Compare(Compare),
    /// Makes records from some segments. Yields their run, and the segments that it left out.
    Restore(Vec<SegmentEntry>),
    /// Merges the files of some runs of keys. Yields them, and how their rows are renumbered.
    MergeKeyFiles(MergeKeyFiles),
    /// Ends the records of very many files. Yields [`Buried`].
    Bury(Bury),
    /// Masks the rows of those. Yields the segments' new entries.
    KillBuried(KillBuried),
    /// Makes records from some lists of format 4. Yields their run, and the lists that are lost.
    RecordShared(Vec<ObjectRef>),
    /// Gives segments of format 4 lists of their own. Yields their new entries.
    Unshare(Unshare),
}

impl Job {
    /// Its name in logs.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Build(_) => "build",
            Self::Merge(_) => "merge",
            Self::Survey(_) => "survey",
            Self::Remap(_) => "remap",
            Self::Rebase(_) => "rebase",
            Self::Deletes(_) => "deletes",
            Self::Kill(_) => "kill",
            Self::BuildKeys(_) => "build keys",
            Self::MergeKeys(_) => "merge keys",
            Self::Cover(_) => "cover",
            Self::Train(_) => "train",
            Self::Grow(_) => "grow",
            Self::Enter(_) => "enter",
            Self::MergeShards(_) => "merge shards",
            Self::SupplementSegment(_) => "supplement a segment",
            Self::SupplementRun(_) => "supplement a run",
            Self::SupplementShards(_) => "supplement shards",
            Self::Sample(_) => "sample",
            Self::Recognise(_) => "recognise",
            Self::Pack(_) => "pack",
            Self::MergeLedger(_) => "merge ledger",
            Self::List(_) => "list",
            Self::BuildRange(_) => "build range",
            Self::Compare(_) => "compare",
            Self::Restore(_) => "restore",
            Self::MergeKeyFiles(_) => "merge key files",
            Self::Bury(_) => "bury",
            Self::KillBuried(_) => "kill the buried",
            Self::RecordShared(_) => "record shared lists",
            Self::Unshare(_) => "unshare",
        }
    }

    /// Whether it only helps to read a published version, so that all who read that may share its outcome.
    pub fn reads_a_version(&self) -> bool {
        matches!(self, Self::RecordShared(_) | Self::Unshare(_) | Self::Restore(_))
    }

    /// Whether it goes through records of files, and no rows of the table.
    pub fn is_about_files(&self) -> bool {
        matches!(
            self,
            Self::MergeLedger(_)
                | Self::List(_)
                | Self::Compare(_)
                | Self::MergeKeyFiles(_)
                | Self::Bury(_)
                | Self::RecordShared(_)
        )
    }
}

/// A job with all that is needed to run it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Task {
    /// How rows are read and indexed.
    pub shape: Arc<AppliedDefinition>,
    /// What to do.
    pub job: Job,
    /// The lengths of a row's vectors, as far as they are known.
    pub widths: sizes::Widths,
    /// The tree of the first vector column, whose centre new segments are offered.
    pub tree: Option<ObjectRef>,
}

/// What came of a task.
#[derive(Serialize, Deserialize)]
pub struct TaskOutcome {
    /// The job's value, encoded.
    pub value: Bytes,
    /// The objects that it wrote.
    pub objects: Vec<ObjectRef>,
    /// Whether it went past a file that it could not read, which another try may.
    pub has_holes: bool,
}

impl Task {
    /// The same on every planner that asks for this task.
    pub fn name(&self) -> ObjectId {
        let inputs = to_bytes(&(FORMAT_VERSION, REVISION, &self.shape, &self.job));
        ObjectId(xxh3_128(&inputs).to_le_bytes())
    }

    /// What it needs of a machine.
    pub fn demand(&self, urgency: Urgency) -> Demand {
        let rows = match &self.job {
            Job::Build(build) => build.pieces.iter().map(FilePiece::cost).sum(),
            Job::Merge(merge) => merge.inputs.iter().map(|input| u64::from(input.live)).sum(),
            Job::Survey(pieces) => pieces.iter().map(|piece| piece.file.rows).sum(),
            Job::BuildKeys(build) => build.rows(),
            Job::MergeKeys(merge) => merge.rows,
            Job::Enter(enter) => enter.cost(),
            // It takes about as long as a build that needs as much memory.
            Job::Cover(cover) => cover.memory_bytes() / sizes::TEXT_BYTES_A_ROW,
            Job::Train(train) => train.memory_bytes / sizes::TEXT_BYTES_A_ROW,
            Job::Grow(grow) => grow.memory_bytes() / sizes::TEXT_BYTES_A_ROW,
            Job::MergeShards(merge) => merge.memory_bytes() / sizes::TEXT_BYTES_A_ROW,
            Job::SupplementSegment(job) => job.entry.rows.into(),
            Job::SupplementRun(SupplementRun { memory_bytes, .. })
            | Job::SupplementShards(SupplementShards { memory_bytes, .. }) => {
                memory_bytes / sizes::TEXT_BYTES_A_ROW
            }
            Job::Remap(remap) => {
                let arriving: u64 = remap.arrivals.iter().map(|file| file.live.len()).sum();
                arriving.max(remap.costs().sum())
            }
            Job::Rebase(Rebase { merged, gone_rows, .. }) => {
                (2 * SegmentLayout::cost(merged)).max(*gone_rows).min(merged.rows.into())
            }
            Job::Kill(kill) => kill.segments.iter().map(SegmentLayout::cost).sum(),
            Job::Recognise(one) => one.donors.iter().map(|donor| u64::from(donor.live)).sum(),
            Job::MergeLedger(merge) => merge.records() * ROWS_A_RECORD,
            Job::List(list) => Manifest::files_in(&list.manifests).saturating_mul(ROWS_A_RECORD),
            Job::BuildRange(build) => build.range.rows,
            Job::Compare(compare) => compare.records() * ROWS_A_RECORD,
            Job::Bury(bury) => bury.files * ROWS_A_RECORD,
            Job::RecordShared(lists) => {
                lists.iter().map(|list| list.size() / SHARED_BYTES_A_FILE * ROWS_A_RECORD).sum()
            }
            Job::Restore(segments)
            | Job::Unshare(Unshare { segments, .. })
            | Job::KillBuried(KillBuried { segments, .. }) => {
                segments.iter().map(SegmentLayout::cost).sum()
            }
            Job::MergeKeyFiles(merge) => merge.files,
            Job::Pack(entry) => SegmentLayout::cost(entry),
            // Mostly waiting for the store, whatever the size of the data files.
            Job::Deletes(_) | Job::Sample(_) => 0,
        };
        let memory_bytes = match &self.job {
            &Job::Build(Build { segment_rows, text_bytes, .. }) => {
                sizes::build_bytes(rows.min(segment_rows.into()), self.widths, text_bytes)
            }
            Job::BuildRange(BuildRange { range, segment_rows, text_bytes }) => {
                let rows = rows.min((*segment_rows).into());
                sizes::build_bytes(rows, self.widths, *text_bytes) + range.files * BYTES_A_FILE
            }
            Job::Merge(merge) => {
                let text_bytes = merge.inputs.iter().map(sizes::live_text_bytes).sum();
                sizes::build_bytes(rows, self.widths, text_bytes)
            }
            Job::Cover(cover) => sizes::SCAN_BYTES + cover.memory_bytes(),
            Job::Train(train) => sizes::SCAN_BYTES + train.memory_bytes,
            Job::Grow(grow) => sizes::SCAN_BYTES + grow.memory_bytes(),
            Job::Enter(enter) => sizes::SCAN_BYTES + enter.memory_bytes(),
            Job::MergeShards(merge) => merge.memory_bytes(),
            Job::SupplementSegment(SupplementSegment { memory_bytes, .. })
            | Job::SupplementRun(SupplementRun { memory_bytes, .. })
            | Job::SupplementShards(SupplementShards { memory_bytes, .. }) => {
                sizes::SCAN_BYTES + memory_bytes
            }
            Job::BuildKeys(_) | Job::MergeKeys(_) => sizes::SCAN_BYTES + rows * KEY_BYTES_PER_ROW,
            _ => sizes::SCAN_BYTES + rows * Unclaimed::BYTES_PER_ROW,
        };
        Demand { urgency, rows, memory_bytes }
    }

    /// Whether it takes about as long as handing it to another indexer would, or less.
    pub fn is_quick(&self, demand: Demand) -> bool {
        match self.job {
            Job::Kill(_) | Job::Remap(_) | Job::Rebase(_) => demand.rows <= QUICK_MATCHED_ROWS,
            _ => !demand.is_busy(),
        }
    }

    /// Runs the task on this machine. There is no outcome if it had to give way to another table.
    pub async fn run(self, site: &Arc<Site>, permit: Permit) -> Result<Option<TaskOutcome>> {
        let site = site.for_task(permit.urgency());
        permit
            .run(async move |pool| {
                let context = Context::new(&site, &self.shape, self.tree, pool)?;
                let value = match self.job {
                    Job::Build(build) => to_bytes(&build.run(&context, Skips::Unreadable).await?),
                    Job::Merge(merge) => to_bytes(&merge.run(&context).await?),
                    Job::Survey(pieces) => to_bytes(&survey::run(&context, pieces).await?),
                    Job::Remap(remap) => to_bytes(&remap.run(&context).await?),
                    Job::Rebase(rebase) => to_bytes(&rebase.run(&context).await?),
                    Job::Deletes(files) => to_bytes(&scan::deletes(&context, files).await?),
                    Job::Kill(kill) => to_bytes(&kill.run(&context).await?),
                    Job::BuildKeys(build) => to_bytes(&build.run(&context).await?),
                    Job::Cover(cover) => to_bytes(&cover.run(&context).await?),
                    Job::Train(train) => to_bytes(&train.run(&context).await?),
                    Job::Grow(grow) => to_bytes(&grow.run(&context).await?),
                    Job::Enter(enter) => to_bytes(&enter.run(&context).await?),
                    Job::MergeShards(merge) => to_bytes(&merge.run(&context).await?),
                    Job::SupplementSegment(job) => to_bytes(&job.run(&context).await?),
                    Job::SupplementRun(job) => to_bytes(&job.run(&context).await?),
                    Job::SupplementShards(job) => to_bytes(&job.run(&context).await?),
                    Job::MergeKeys(merge) => to_bytes(&merge.run(&context).await?),
                    Job::Pack(entry) => to_bytes(&packs::pack(&context, entry).await?),
                    Job::MergeLedger(merge) => to_bytes(&merge.run(&context).await?),
                    Job::List(list) => to_bytes(&list.run(&context).await?),
                    Job::BuildRange(build) => to_bytes(&build.run(&context).await?),
                    Job::Compare(compare) => to_bytes(&compare.run(&context).await?),
                    Job::Restore(segments) => to_bytes(&ledger::restore(&context, segments).await?),
                    Job::MergeKeyFiles(merge) => to_bytes(&merge.run(&context).await?),
                    Job::Bury(bury) => to_bytes(&bury.run(&context).await?),
                    Job::KillBuried(kill) => to_bytes(&kill.run(&context).await?),
                    Job::RecordShared(lists) => to_bytes(&upgrade::record(&context, lists).await?),
                    Job::Unshare(unshare) => to_bytes(&unshare.run(&context).await?),
                    Job::Sample(pieces) => {
                        to_bytes(&sample::fingerprints(&context, &pieces).await?)
                    }
                    Job::Recognise(recognise) => to_bytes(&recognise.run(&context).await?),
                };
                let has_holes = context.has_holes.get();
                Ok(TaskOutcome { value: value.into(), objects: context.finish().await?, has_holes })
            })
            .await
    }
}
