//! Gives a version further filter and text columns, without building its other columns again.
//!
//! The served version moves on meanwhile, so this is done for one version after another. What was
//! made for a segment holds for as long as its task would be the same, so until a row moves or its files
//! change. A later version need not descend from an earlier one: a rollback brings rows back.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::{Columns, Mask, RowSet};
use lakepin_version::{Level, Root, RunEntry, SegmentEntry, Supplement};
use serde::de::DeserializeOwned;

use super::PARALLEL_READS;
use super::tasks::Tasks;
use super::version::Base;
use crate::jobs::{Job, SupplementRun, SupplementSegment, SupplementShards, Supplemented};
use crate::plan::contents::Contents;
use crate::plan::cover::{RunLimits, first_runs, segment_memory_bytes};
use crate::plan::shape::AppliedDefinition;
use crate::plan::sizes::supplement_bytes;
use crate::{Error, Result};

/// One task reads no more shards, so that many indexers share a large level.
const MOST_TASK_SHARDS: usize = 16;

/// The columns that a version is to gain.
#[derive(Clone, PartialEq, Eq)]
pub struct Gain {
    /// None of them is a vector column.
    pub columns: Columns,
    /// Those of their fields that the version does not index in any way.
    pub new_fields: Vec<i32>,
}

/// The work for one [`Gain`], as far as it has come.
pub struct Supplementer {
    gain: Gain,
    /// For all columns.
    whole: Tasks,
    /// For the new columns alone.
    tasks: Tasks,
    /// By the digest of the task that made it.
    segments: HashMap<ObjectId, Supplemented>,
    /// Sets of unread rows, each with a mask that was found to hold them all.
    masked: HashSet<(ObjectRef, Option<ObjectRef>)>,
    /// By its outline, what takes a run's place.
    runs: HashMap<ObjectId, Made<Vec<RunEntry>>>,
    /// By its id, the objects of a level's supplement.
    levels: HashMap<ObjectId, Made<Arc<[ObjectRef]>>>,
    /// Whether some segment has too many rows for so much text.
    has_outgrown: bool,
}

/// What was made from some segments' supplements. It holds for as long as no other takes part.
struct Made<T> {
    from: HashSet<ObjectId>,
    value: T,
}

/// The supplement of each segment of one version.
type BySegment<'a> = HashMap<ObjectId, &'a Supplemented>;

impl Supplementer {
    /// Starts with nothing made. The shape of `whole` has all columns.
    pub fn new(gain: Gain, whole: Tasks) -> Self {
        let shape = Arc::new(AppliedDefinition {
            columns: gain.columns.clone(),
            ..AppliedDefinition::clone(&whole.shape)
        });
        let (segments, masked, runs, levels) = Default::default();
        let tasks = Tasks { shape, ..whole.clone() };
        Self { gain, whole, tasks, segments, masked, runs, levels, has_outgrown: false }
    }

    /// Whether it makes this `gain`, as `shape` reads it.
    pub fn is_for(&self, gain: &Gain, shape: &AppliedDefinition) -> bool {
        self.gain == *gain && self.whole.shape.reads_like(&shape.schema, &shape.name_mapping)
    }

    /// `base` with all columns, or nothing if its segments are too large to take them within memory.
    pub async fn supplement(&mut self, mut base: Base) -> Result<Option<Base>> {
        self.forget_damaged();
        let mut contents = Contents::clone(&base.version.contents);
        let shape = self.whole.shape.clone();
        contents.cells.retain(|directory| shape.columns.vectors.contains(&directory.column));
        self.make_for_segments(&contents).await?;
        if self.has_outgrown {
            return Ok(None);
        }
        self.check_coverage(&contents).await?;
        let (root, directories) = (&mut base.version.root, directories_of(&contents));
        root.columns = shape.columns.with_dropped(&root.columns, &shape.schema);
        contents.keep_only(&root.columns);
        let Self { gain, whole, tasks, segments, runs, levels, .. } = self;
        let mut made = BySegment::new();
        for entry in &mut contents.segments {
            let supplemented = &segments[&ObjectId::derived(gain.task_for(entry, &directories))];
            gain.add_to(entry, supplemented);
            made.insert(entry.segment.id, supplemented);
        }
        let layers = Layers { whole, tasks, contents: &contents, made: &made };
        let (for_runs, for_levels) = tokio::join!(layers.runs(runs), layers.levels(levels));
        for_runs.and(for_levels)?;
        contents.runs =
            contents.runs.iter().flat_map(|it| runs[&it.outline.id].value.clone()).collect();
        for level in contents.cells.iter_mut().flat_map(|directory| &mut directory.levels) {
            let stored = levels[&level.id()].value.clone();
            level.supplements.push(Supplement { columns: gain.columns.clone(), stored });
        }
        base.version.contents = Arc::new(contents);
        base.batches.push(tasks.batch.clone());
        Ok(Some(base))
    }

    /// The same for `segments` that no run or level covers yet.
    pub async fn supplement_uncovered(
        mut self,
        segments: Vec<SegmentEntry>,
    ) -> Result<Option<Vec<SegmentEntry>>> {
        let mut contents = Contents::default();
        contents.segments = segments;
        self.make_for_segments(&contents).await?;
        if self.has_outgrown {
            return Ok(None);
        }
        self.check_coverage(&contents).await?;
        contents.keep_only(&self.whole.shape.columns);
        for entry in &mut contents.segments {
            let made = &self.segments[&ObjectId::derived(self.gain.task_for(entry, &[]))];
            self.gain.add_to(entry, made);
        }
        Ok(Some(contents.segments))
    }

    /// Fails unless every row that a supplement has left unread is dead in `contents`.
    async fn check_coverage(&mut self, contents: &Contents) -> Result<()> {
        let (site, directories) = (&self.tasks.site, directories_of(contents));
        let rows_of = |mask: Option<ObjectRef>| async move {
            let Some(mask) = mask else { return Ok(RowSet::empty()) };
            site.read(mask, |reads| Ok(Mask::open(reads, mask)?.dead().clone())).await
        };
        let mut checks = Vec::new();
        for entry in &contents.segments {
            let made = &self.segments[&ObjectId::derived(self.gain.task_for(entry, &directories))];
            let Some(unread) = made.unread.filter(|it| !self.masked.contains(&(*it, entry.mask)))
            else {
                continue;
            };
            checks.push(async move {
                let (rows, dead) = tokio::try_join!(rows_of(Some(unread)), rows_of(entry.mask))?;
                match rows.and_not(&dead).len() {
                    0 => Ok((unread, entry.mask)),
                    live => Err(Error::Bug(format!("a supplement lacks {live} live rows"))),
                }
            });
        }
        let checks = stream::iter(checks).buffer_unordered(PARALLEL_READS);
        self.masked.extend(checks.try_collect::<Vec<_>>().await?);
        Ok(())
    }

    async fn make_for_segments(&mut self, contents: &Contents) -> Result<()> {
        let (directories, tasks, mut work) = (directories_of(contents), &self.tasks, Vec::new());
        for entry in contents.segments.iter().filter(|_| !self.has_outgrown) {
            let job = self.gain.task_for(entry, &directories);
            let source = ObjectId::derived(&job);
            if self.segments.contains_key(&source) {
                continue;
            }
            let usual_bytes = supplement_bytes(entry.rows.into(), &self.gain.columns);
            let job = move |memory_bytes| {
                Job::SupplementSegment(SupplementSegment { memory_bytes, ..job.clone() })
            };
            work.push(async move { Ok((source, within_memory(tasks, usual_bytes, job).await?)) });
        }
        let keep = |(source, made): (_, Option<_>)| {
            self.has_outgrown |= made.is_none();
            self.segments.extend(made.map(|made| (source, made)));
            !self.has_outgrown
        };
        gather(work, keep).await
    }

    fn forget_damaged(&mut self) {
        let damaged = self.tasks.site.damaged.borrow();
        let is_sound = |object: ObjectRef| !damaged.contains(&object.id);
        self.segments.retain(|_, Supplemented { object, unread, fingerprints, cell_sets, .. }| {
            let others = fingerprints.values().chain(cell_sets.values().map(|(sets, _)| sets));
            others.chain(&*unread).chain([&*object]).copied().all(is_sound)
        });
        self.runs.retain(|_, made| made.value.iter().flat_map(RunEntry::objects).all(is_sound));
        self.levels.retain(|_, made| made.value.iter().copied().all(is_sound));
    }
}

impl Gain {
    /// What the version with `root` lacks of `shape`.
    pub fn of(root: &Root, shape: &AppliedDefinition) -> Self {
        let (columns, indexed) = (shape.lacking_in(root), root.columns_in(&shape.schema).fields());
        let new_fields = columns.only(|field| !indexed.contains(&field)).fields();
        Self { columns, new_fields }
    }

    /// The task for a segment, which has yet to be given memory.
    fn task_for(&self, entry: &SegmentEntry, directories: &[i32]) -> SupplementSegment {
        let SegmentEntry { segment, row_map, fingerprints, files, rows, .. } = *entry;
        SupplementSegment {
            entry: SegmentEntry {
                files,
                ..SegmentEntry::new(segment, row_map, fingerprints, rows)
            },
            new_fields: self.new_fields.clone(),
            directories: directories.to_vec(),
            memory_bytes: 0,
        }
    }

    fn add_to(&self, entry: &mut SegmentEntry, made: &Supplemented) {
        entry.supplements.push(Supplement { columns: self.columns.clone(), stored: made.object });
        entry.added_fingerprints.extend(&made.fingerprints);
        // A text that is only analysed anew takes the place of what it was.
        entry.text_bytes = match self.new_fields.is_empty() && self.columns.filters.is_empty() {
            true => entry.text_bytes.max(made.text_bytes),
            false => entry.text_bytes + made.text_bytes,
        };
    }
}

/// The work on the runs and levels of a version whose segments have their supplements.
struct Layers<'a> {
    whole: &'a Tasks,
    tasks: &'a Tasks,
    contents: &'a Contents,
    made: &'a BySegment<'a>,
}

impl Layers<'_> {
    async fn runs(&self, known: &mut HashMap<ObjectId, Made<Vec<RunEntry>>>) -> Result<()> {
        let runs = self.contents.runs.iter();
        self.update(known, runs.map(|run| (run.outline.id, &run.segments, self.run(run)))).await
    }

    async fn levels(&self, known: &mut HashMap<ObjectId, Made<Arc<[ObjectRef]>>>) -> Result<()> {
        let mut levels = Vec::new();
        for directory in &self.contents.cells {
            for level in &directory.levels {
                levels.push((
                    level.id(),
                    &level.segments,
                    self.level(directory.column.field, level),
                ));
            }
        }
        self.update(known, levels).await
    }

    /// Does the work of those `layers` for which nothing is `known` that holds for their segments.
    async fn update<'a, K: Hash + Eq, T>(
        &self,
        known: &mut HashMap<K, Made<T>>,
        layers: impl IntoIterator<Item = (K, &'a Arc<[ObjectId]>, impl Future<Output = Result<T>>)>,
    ) -> Result<()> {
        let mut lacking = Vec::new();
        for (key, segments, work) in layers {
            let from: HashSet<_> =
                segments.iter().filter_map(|id| Some(self.made.get(id)?.object.id)).collect();
            if !known.get(&key).is_some_and(|made| from.is_subset(&made.from)) {
                lacking.push(async move { Ok((key, Made { from, value: work.await? })) });
            }
        }
        let keep = |(key, made)| {
            known.insert(key, made);
            true
        };
        gather(lacking, keep).await
    }

    /// A run that would outgrow an indexer's memory is replaced by smaller ones.
    async fn run(&self, run: &RunEntry) -> Result<Vec<RunEntry>> {
        let made = run.segments.iter().map(|id| self.made.get(id));
        let supplements = made.map(|made| Some(made?.object)).collect_vec();
        let is_in_run: HashSet<_> = run.segments.iter().collect();
        let segments =
            self.contents.segments.iter().filter(|it| is_in_run.contains(&it.segment.id));
        let segments = segments.cloned().collect_vec();
        let usual_bytes = segments.iter().map(|entry| {
            let text_bytes = self.made[&entry.segment.id].text_bytes;
            segment_memory_bytes(&SegmentEntry { text_bytes, ..entry.clone() })
        });
        let job = |memory_bytes| {
            let (outline, supplements) = (run.outline, supplements.clone());
            Job::SupplementRun(SupplementRun { outline, supplements, memory_bytes })
        };
        if let Some(run) = within_memory(self.tasks, usual_bytes.sum(), job).await? {
            return Ok(vec![run]);
        }
        let jobs = first_runs(segments, RunLimits::of(memory_of(self.whole), &self.whole.shape));
        Ok(self.whole.run_all::<Vec<_>>(jobs.into_iter().map(Job::Cover)).await?.concat())
    }

    async fn level(&self, field: i32, level: &Level) -> Result<Arc<[ObjectRef]>> {
        let made = level.segments.iter().filter_map(|id| self.made.get(id)?.cell_sets.get(&field));
        let (cell_sets, bytes): (Vec<_>, Vec<_>) = made.copied().unzip();
        let bytes_a_shard = bytes.iter().sum::<u64>().div_ceil(level.shards.len() as u64).max(1);
        // A task holds the codes of one shard at a time, as they are read and as they are joined.
        let reading_bytes = 2 * level.shards.iter().map(|shard| shard.size()).max().unwrap_or(0);
        let fitting = memory_of(self.tasks).saturating_sub(reading_bytes) / bytes_a_shard;
        let job = |shards: &[ObjectRef]| {
            Job::SupplementShards(SupplementShards {
                shards: shards.to_vec(),
                cell_sets: cell_sets.clone(),
                memory_bytes: reading_bytes + shards.len() as u64 * bytes_a_shard,
            })
        };
        let jobs = level.shards.chunks((fitting as usize).clamp(1, MOST_TASK_SHARDS)).map(job);
        Ok(self.tasks.run_all::<Vec<_>>(jobs.collect_vec()).await?.concat().into())
    }
}

/// The vector columns that have a directory of cells.
fn directories_of(contents: &Contents) -> Vec<i32> {
    contents.cells.iter().map(|directory| directory.column.field).sorted().collect()
}

fn memory_of(tasks: &Tasks) -> u64 {
    tasks.site.machine.task_memory_bytes()
}

/// Runs a `job` that learns only from its input how much memory it needs. If the usual is too little,
/// it gets all that a task may have.
async fn within_memory<T: DeserializeOwned>(
    tasks: &Tasks,
    usual_bytes: u64,
    job: impl Fn(u64) -> Job,
) -> Result<Option<T>> {
    let most_bytes = memory_of(tasks);
    match tasks.run(job(usual_bytes.min(most_bytes))).await? {
        None if usual_bytes < most_bytes => tasks.run(job(most_bytes)).await,
        made => Ok(made),
    }
}

/// Hands each outcome of `work` to `keep`, for as long as that wants more. A failure that may pass,
/// as when a file has gone meanwhile, does not keep the rest from being done.
async fn gather<T>(
    work: Vec<impl Future<Output = Result<T>>>,
    mut keep: impl FnMut(T) -> bool,
) -> Result<()> {
    let (mut work, mut failure) = (FuturesUnordered::from_iter(work), Ok(()));
    while let Some(outcome) = work.next().await {
        match outcome.map(&mut keep) {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error @ (Error::Unavailable(_) | Error::Missing(_) | Error::Outdated(_))) => {
                failure = Err(error)
            }
            Err(error) => return Err(error),
        }
    }
    failure
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::roster::tests::{object, segment};
    use crate::planner::testing::empty_index;

    /// Whatever lets a supplement be reused for a later version, as in W116, it must not lose rows.
    #[tokio::test]
    async fn a_supplement_is_refused_if_a_row_that_it_left_unread_is_alive() {
        let folder = tempfile::tempdir().unwrap();
        let (version, tasks) = empty_index(&folder).await;
        let mask_of = async |rows: &[u32]| {
            let mask = Mask::write(&RowSet::from_sorted(rows.iter().copied()));
            Some(tasks.site.store.keep(mask).await.unwrap())
        };
        let gain = Gain { columns: tasks.shape.columns.clone(), new_fields: vec![1] };
        let (entry, (fingerprints, text_bytes, cell_sets)) = (segment(10), Default::default());
        let unread = mask_of(&[1, 2]).await;
        let made = Supplemented { object: object(0), unread, fingerprints, text_bytes, cell_sets };
        let mut supplementer = Supplementer::new(gain.clone(), tasks.clone());
        supplementer.segments.insert(ObjectId::derived(gain.task_for(&entry, &[])), made);

        let mut refusal = async |mask| {
            let mut version = version.clone();
            Arc::make_mut(&mut version.contents).segments =
                vec![SegmentEntry { mask, ..entry.clone() }];
            let outcome = supplementer.supplement(Base { version, batches: Vec::new() }).await;
            outcome.err().map(|error| error.to_string())
        };
        assert_eq!(refusal(mask_of(&[1, 2, 3]).await).await, None);
        assert!(refusal(mask_of(&[1, 3]).await).await.unwrap().contains("lacks 1 live rows"));
        assert!(refusal(None).await.unwrap().contains("lacks 2 live rows"));
    }
}
