//! Keeps the directory of cells up to date beside the fresh work. Like a run, it says nothing that a
//! later commit could make false, so what is built goes into whatever version is newest by then.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::VectorColumn;
use lakepin_version::{CellDirectory, Level, SegmentEntry};
use tokio::time::sleep;

use super::chores::{Chores, Ended};
use super::merger::{UNHURRIED, notice};
use super::tasks::Tasks;
use super::training::train;
use crate::Result;
use crate::demand::Urgency;
use crate::jobs::Job;
use crate::plan::contents::Contents;
use crate::plan::levels::{DirectoryStep, Sizing, steps};
use crate::plan::roster::{Roster, rows_of};
use crate::work::TaskBatch;

const WHAT: &str = "build the directory of cells";

/// The steps that are under way.
#[derive(Default)]
pub struct Registrar {
    /// Each makes the directory with its new level alone. Their inputs are segments, levels, and a
    /// name for each column that is in training.
    chores: Chores<StepPlan, CellDirectory>,
    /// What is finished, and waits for query nodes to mount it.
    pub announced: Vec<CellDirectory>,
}

/// What a step was started with.
pub struct StepPlan {
    is_training: bool,
    /// The rows that it enters, without those that a merge has only moved.
    new_rows: u64,
    tasks: Tasks,
}

impl Registrar {
    /// Starts the steps that `contents` need for `roster`, each with `new_tasks`. Says whether there are any.
    pub fn start(
        &mut self,
        roster: &Arc<Roster>,
        contents: &Contents,
        new_tasks: impl Fn(Urgency) -> Tasks,
    ) -> bool {
        // All columns plan first, since they enter the same segments.
        let mut planned = Vec::new();
        for &column in &new_tasks(Urgency::Background).shape.columns.vectors {
            let Some(&dimensions) = contents.dimensions.0.get(&column.field) else { continue };
            let is_current =
                |it: &&CellDirectory| (it.column, it.dimensions) == (column, dimensions);
            let directory = contents.cells.iter().find(is_current);
            let steps = steps(roster, directory, self.chores.busy()).into_iter();
            planned.extend(steps.map(|step| (step, (column, dimensions), directory)));
        }
        let before = self.chores.count();
        for (step, column, directory) in planned {
            let training = ObjectId::derived(column.0.field);
            let (inputs, urgency, new_rows) = match &step {
                DirectoryStep::Train if self.chores.busy().contains(&training) => continue,
                DirectoryStep::Train => (vec![training], Urgency::Background, 0),
                DirectoryStep::Enter(new) => {
                    let served = new.iter().filter(|entry| contents.segments.contains(entry));
                    (new.iter().map(|it| it.segment.id).collect(), Urgency::Prompt, rows_of(served))
                }
                DirectoryStep::Merge(levels) => {
                    let rows = levels.iter().map(|level| roster.rows(&level.segments)).sum();
                    (levels.iter().map(Level::id).collect(), Urgency::of_directory(rows), 0)
                }
            };
            let plan = StepPlan {
                is_training: step == DirectoryStep::Train,
                new_rows,
                tasks: new_tasks(urgency),
            };
            let work =
                carry_out(step, column, directory.cloned(), roster.clone(), plan.tasks.clone());
            self.chores.start(WHAT, inputs, plan, work);
        }
        self.chores.count() > before
    }

    /// The next step to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Ended<StepPlan, CellDirectory>>> {
        self.chores.next().await
    }

    /// Puts what a step made into `contents` in place of its inputs, and returns the batch to publish
    /// it with. A large level is first only announced, since queries would wait too long for it.
    pub fn adopt(
        &mut self,
        Ended { inputs, plan, made }: Ended<StepPlan, CellDirectory>,
        contents: &mut Arc<Contents>,
    ) -> Option<Arc<TaskBatch>> {
        let made = made?;
        let was_announced = self.announced.extract_if(.., |it| *it == made).count() > 0;
        let stripe_bytes = made.shards_of(0).map(ObjectRef::size).sum();
        // A stripe has several times a segment's owners.
        let mut levels = contents.cells.iter().flat_map(|directory| &directory.levels);
        let times = if levels.any(|old| inputs.contains(&old.id())) { 2 * UNHURRIED } else { 1 };
        if let Some(notice) = notice(&plan.tasks, stripe_bytes, times).filter(|_| !was_announced) {
            self.announced.push(made.clone());
            self.chores.start(WHAT, inputs, plan, sleep(notice).map(|()| Ok(made)));
            return None;
        }
        let cells = &mut Arc::make_mut(contents).cells;
        if plan.is_training {
            let shards = made.levels.iter().map(|level| level.shards.len()).sum::<usize>();
            tracing::info!(shards, stripe_bytes, "the directory of cells is ready");
            cells.retain(|old| old.column.field != made.column.field);
            cells.push(made);
        } else {
            let directory = cells.iter_mut().find(|directory| directory.tree == made.tree)?;
            directory.levels.retain(|level| !inputs.contains(&level.id()));
            directory.levels.extend(made.levels);
            directory.rows_until_training =
                directory.rows_until_training.saturating_sub(plan.new_rows);
        }
        Some(plan.tasks.batch)
    }
}

/// The directory with only the level that `step` makes.
async fn carry_out(
    step: DirectoryStep,
    (column, dimensions): (VectorColumn, usize),
    directory: Option<CellDirectory>,
    roster: Arc<Roster>,
    tasks: Tasks,
) -> Result<CellDirectory> {
    let sizing = Sizing { memory_bytes: tasks.site.machine.task_memory_bytes() };
    let directory = match directory.filter(|_| step != DirectoryStep::Train) {
        Some(directory) => directory,
        None => train(&tasks, sizing, column, dimensions, roster.segments()).await?,
    };
    let builder = Builder { tasks, sizing, directory: &directory };
    let level = match step {
        DirectoryStep::Train => builder.enter(roster.segments()).await?,
        DirectoryStep::Enter(segments) => builder.enter(&segments).await?,
        DirectoryStep::Merge(levels) => {
            let bytes = levels.iter().map(Level::bytes).sum();
            builder.merge(&levels, |segment| roster.has(segment), bytes).await?
        }
    };
    Ok(CellDirectory { levels: vec![level], ..directory })
}

struct Builder<'a> {
    tasks: Tasks,
    sizing: Sizing,
    directory: &'a CellDirectory,
}

impl Builder<'_> {
    async fn enter(&self, segments: &[SegmentEntry]) -> Result<Level> {
        let jobs = self.sizing.enter(self.directory, segments);
        let entered: Vec<(Vec<ObjectRef>, u64)> =
            self.tasks.run_all(jobs.iter().cloned().map(Job::Enter)).await?;
        let bytes = entered.iter().map(|(_, bytes)| bytes).sum();
        let levels = jobs.iter().zip(entered).map(|(job, (shards, _))| {
            Level::new(job.segments.iter().map(|entry| entry.segment.id).collect(), shards.into())
        });
        match <[Level; 1]>::try_from(levels.collect_vec()) {
            Ok([level]) => Ok(level),
            Err(levels) => self.merge(&levels, |_| true, bytes).await,
        }
    }

    async fn merge(
        &self,
        levels: &[Level],
        is_kept: impl Fn(&ObjectId) -> bool,
        bytes: u64,
    ) -> Result<Level> {
        let segments = levels.iter().flat_map(|level| level.segments.iter().copied());
        let (kept, mut gone): (Vec<_>, Vec<_>) = segments.partition(is_kept);
        gone.sort_unstable();
        let jobs = self
            .sizing
            .merge(self.directory, levels, &gone, bytes)
            .into_iter()
            .map(Job::MergeShards);
        let shards: Vec<Vec<ObjectRef>> = self.tasks.run_all(jobs).await?;
        Ok(Level::new(kept.into(), shards.concat().into()))
    }
}
