//! Builds the directory's runs beside the fresh work, and puts them into whatever version is newest
//! by then. A run says nothing that a later commit could make false, so it never needs rebasing.

use std::sync::Arc;

use futures::FutureExt;
use lakepin_version::RunEntry;
use tokio::time::sleep;

use super::chores::{Chores, Ended};
use super::merger::{UNHURRIED, notice};
use super::tasks::Tasks;
use crate::Result;
use crate::demand::Urgency;
use crate::jobs::Job;
use crate::plan::contents::Contents;
use crate::plan::cover::{RunLimits, covers};
use crate::plan::roster::Roster;
use crate::work::TaskBatch;

const WHAT: &str = "build a run of the directory";

/// The runs that are being built.
#[derive(Default)]
pub struct Coverer {
    chores: Chores<Tasks, Vec<RunEntry>>,
    /// Those that are finished, and wait for query nodes to copy them.
    pub announced: Vec<RunEntry>,
}

/// A job that has ended. Its inputs are segments, or the outlines of the runs that it replaces.
pub type Finished = Ended<Tasks, Vec<RunEntry>>;

impl Coverer {
    /// Starts the jobs that `runs` need for `roster`, each with `new_tasks`. Says whether there are any.
    pub fn start(
        &mut self,
        roster: &Roster,
        runs: &[RunEntry],
        new_tasks: impl Fn(Urgency) -> Tasks,
    ) -> bool {
        let (sizing, before) = (new_tasks(Urgency::Background), self.chores.count());
        let limits = RunLimits::of(sizing.site.machine.task_memory_bytes(), &sizing.shape);
        for job in covers(roster, runs, self.chores.busy(), limits) {
            let runs = job.runs.iter().map(|run| run.outline.id);
            let inputs = runs.chain(job.segments.iter().map(|it| it.segment.id)).collect();
            let merged_rows = job.runs.iter().map(|run| roster.rows(&run.segments)).sum();
            let tasks = new_tasks(Urgency::of_directory(merged_rows));
            let own_tasks = tasks.clone();
            let work = async move { own_tasks.run(Job::Cover(job)).await };
            self.chores.start(WHAT, inputs, tasks, work);
        }
        self.chores.count() > before
    }

    /// The next job to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Finished>> {
        self.chores.next().await
    }

    /// Puts new runs into `contents` in place of their inputs, and returns the batch to publish them with.
    /// A large run is first only announced, since queries would read the store until it is copied.
    pub fn adopt(
        &mut self,
        finished: Finished,
        contents: &mut Arc<Contents>,
    ) -> Option<Arc<TaskBatch>> {
        let Ended { inputs, plan: tasks, made } = finished;
        let made = made?;
        let was_announced = self.announced.extract_if(.., |it| made.contains(it)).count() > 0;
        let bytes = made.iter().map(|run| run.body.size()).max().unwrap_or(0);
        let replaces = contents.runs.iter().any(|old| inputs.contains(&old.outline.id));
        let times = if replaces { UNHURRIED } else { 1 };
        if let Some(notice) = notice(&tasks, bytes, times).filter(|_| !was_announced) {
            self.announced.extend_from_slice(&made);
            self.chores.start(WHAT, inputs, tasks, sleep(notice).map(|()| Ok(made)));
            return None;
        }
        let runs = &mut Arc::make_mut(contents).runs;
        runs.retain(|old| !inputs.contains(&old.outline.id));
        runs.extend(made);
        Some(tasks.batch)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lakepin_blocks::ObjectId;
    use tokio::time::Instant;

    use super::*;
    use crate::plan::roster::tests::object;
    use crate::planner::testing::empty_index;

    fn run(bytes: u64) -> RunEntry {
        let (outline, body, segments) = (object(0), object(bytes), [ObjectId::random()].into());
        RunEntry { outline, body, supplements: Vec::new(), segments, posting_bytes: 0 }
    }

    #[tokio::test]
    async fn a_large_run_replaces_its_inputs_only_once_nodes_have_had_time_to_copy_it() {
        let folder = tempfile::tempdir().unwrap();
        let (mut version, tasks) = empty_index(&folder).await;
        let (mut coverer, contents) = (Coverer::default(), &mut version.contents);
        let (small, large) = (vec![run(1 << 20)], vec![run(1_000_000_000)]);
        let ended = |inputs, made: &[RunEntry]| Ended {
            inputs,
            plan: tasks.clone(),
            made: Some(made.to_vec()),
        };
        assert!(coverer.adopt(ended(Vec::new(), &small), contents).is_some());
        assert_eq!((&contents.runs, &coverer.announced), (&small, &Vec::new()));

        tokio::time::pause();
        let (input, began) = (small[0].outline.id, Instant::now());
        assert!(coverer.adopt(ended(vec![input], &large), contents).is_none());
        assert_eq!((&contents.runs, &coverer.announced), (&small, &large));
        assert!(coverer.chores.busy().contains(&input), "no other merge may take it meanwhile");

        let waited = coverer.next().await.unwrap().unwrap();
        assert!(began.elapsed() >= Duration::from_secs(10));
        assert!(coverer.adopt(waited, contents).is_some());
        assert_eq!((&contents.runs, &coverer.announced), (&large, &Vec::new()));
    }
}
