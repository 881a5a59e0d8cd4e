//! Builds the directory's runs beside the fresh work, and puts them into whatever version is newest
//! by then. A run says nothing that a later commit could make false, so it never needs rebasing.

use std::sync::Arc;

use lakepin_version::RunEntry;

use super::chores::{Chores, Ended};
use super::tasks::Tasks;
use crate::Result;
use crate::jobs::Job;
use crate::machine::Urgency;
use crate::plan::contents::Contents;
use crate::plan::cover::{Limits, covers};
use crate::plan::roster::Roster;
use crate::work::Batch;

/// The runs that are being built.
#[derive(Default)]
pub struct Coverer(Chores<Arc<Batch>, Vec<RunEntry>>);

/// A job that has ended. Its inputs are segments, or the outlines of the runs that it replaces.
pub type Finished = Ended<Arc<Batch>, Vec<RunEntry>>;

impl Coverer {
    /// Starts the jobs that `runs` need for `roster`, each with `new_tasks`. Says whether there are any.
    pub fn start(
        &mut self,
        roster: &Roster,
        runs: &[RunEntry],
        new_tasks: impl Fn(Urgency) -> Tasks,
    ) -> bool {
        let (sizing, before) = (new_tasks(Urgency::Background), self.0.count());
        let limits = Limits::of(sizing.planner.site.machine.task_memory_bytes(), &sizing.shape);
        for job in covers(roster, runs, self.0.busy(), limits) {
            let runs = job.runs.iter().map(|run| run.outline.id);
            let inputs = runs.chain(job.segments.iter().map(|it| it.segment.id)).collect();
            let merged_rows = job.runs.iter().map(|run| roster.rows(&run.segments)).sum();
            let tasks = new_tasks(Urgency::of_directory(merged_rows));
            let batch = tasks.batch.clone();
            let work = async move { tasks.run(Job::Cover(job)).await };
            self.0.start("build a run of the directory", inputs, batch, work);
        }
        self.0.count() > before
    }

    /// The next job to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Finished>> {
        self.0.next().await
    }

    /// Puts new runs into `contents` in place of their inputs, and returns the batch to publish them with.
    pub fn adopt(finished: Finished, contents: &mut Arc<Contents>) -> Option<Arc<Batch>> {
        let Ended { inputs, plan: batch, made } = finished;
        let (made, runs) = (made?, &mut Arc::make_mut(contents).runs);
        runs.retain(|old| !inputs.contains(&old.outline.id));
        runs.extend(made);
        Some(batch)
    }
}
