//! Merges the runs of the key index in the background, so that a key is looked up in few of them.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use roaring::RoaringBitmap;

use super::KeyIndex;
use super::run::OpenKeyRun;
use crate::Result;
use crate::jobs::{Job, MergeKeyFiles, MergeKeys};
use crate::key_run;
use crate::plan::key_files::RunFiles;
use crate::plan::key_notes::Gone;
use crate::planner::chores::{Chores, Ended};
use crate::planner::tasks::Tasks;
use crate::work::TaskBatch;

/// Runs of like size merge once there are this many,
const FAN_IN: usize = 4;
/// and up to this many at a time.
const MOST_FAN_IN: usize = 64;
/// Runs below this size share the lowest tier.
const LOWEST_TIER_ROWS: u64 = 4096;
/// The most entries of a merged shard, which a task holds in memory.
const SHARD_ROWS: u64 = 4_000_000;
/// The most files of a merged run, which one task holds too.
const MOST_FILES: u64 = 1 << 22;

/// A run, and what had gone of it when it was looked at.
type MergeInput = (Arc<OpenKeyRun>, Arc<Gone>);

/// The merges under way.
#[derive(Default)]
pub struct KeyMerger {
    chores: Chores<KeyMergePlan, Arc<OpenKeyRun>>,
}

/// What a merge was started with.
pub struct KeyMergePlan {
    inputs: Vec<MergeInput>,
    tasks: Tasks,
}

impl KeyMerger {
    /// Starts the merges that `keys` call for, each with `new_tasks`.
    pub fn start(&mut self, keys: &KeyIndex, new_tasks: impl Fn() -> Tasks) {
        let mut free = keys.runs(|_| true);
        free.retain(|(run, _)| !self.chores.busy().contains(&run.id()));
        let spent = free.extract_if(.., |(run, gone)| gone.rows == run.rows());
        keys.state.lock().remove(&spent.map(|(run, _)| run).collect_vec());
        let tier = |(run, _): &MergeInput| {
            (run.kind().clone(), (run.rows() / LOWEST_TIER_ROWS).checked_ilog(FAN_IN as u64))
        };
        for mut peers in free.into_iter().into_group_map_by(tier).into_values() {
            while let count @ FAN_IN.. = fitting(&peers) {
                self.spawn(peers.drain(..count).collect(), new_tasks());
            }
            for input in peers.into_iter().filter(|(run, gone)| 2 * gone.rows > run.rows()) {
                self.spawn(vec![input], new_tasks());
            }
        }
    }

    /// The next merge to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Ended<KeyMergePlan, Arc<OpenKeyRun>>>> {
        self.chores.next().await
    }

    /// Puts a merged run into `keys`, and returns the batch to publish it with. No file may be
    /// forgotten meanwhile.
    pub async fn adopt(
        Ended { plan: KeyMergePlan { inputs, tasks }, made, .. }: Ended<
            KeyMergePlan,
            Arc<OpenKeyRun>,
        >,
        keys: &KeyIndex,
    ) -> Result<Option<Arc<TaskBatch>>> {
        let Some(merged) = made else { return Ok(None) };
        let (site, notes) = (&tasks.site, keys.state.lock().notes.clone());
        let mut gone_since = Vec::new();
        for (run, then) in &inputs {
            let numbers = &notes.gone(run.id()).files - &then.files;
            gone_since.extend(run.files.numbered(site, &numbers).await?.iter().map(|it| it.name));
        }
        gone_since.sort_unstable();
        let gone = merged.files.named(site, &gone_since, &RoaringBitmap::new()).await?;
        let mut state = keys.state.lock();
        state.remove(&inputs.into_iter().map(|(run, _)| run).collect_vec());
        state.notes.set_gone(merged.id(), Gone::of(&gone));
        state.runs.push(merged);
        Ok(Some(tasks.batch.clone()))
    }

    fn spawn(&mut self, inputs: Vec<MergeInput>, tasks: Tasks) {
        let ids = inputs.iter().map(|(run, _)| run.id()).collect();
        let work = merge(inputs.clone(), tasks.clone());
        self.chores.start("merge keys", ids, KeyMergePlan { inputs, tasks }, work);
    }
}

/// How many of the first `runs` can become one.
fn fitting(runs: &[MergeInput]) -> usize {
    let (mut rows, mut files) = (0, 0);
    let fits = |(run, _): &&MergeInput| {
        (rows, files) = (rows + run.rows(), files + u64::from(run.files.header.files));
        rows <= key_run::MOST_ROWS && files <= MOST_FILES
    };
    runs.iter().take(MOST_FAN_IN).take_while(fits).count()
}

async fn merge(inputs: Vec<MergeInput>, tasks: Tasks) -> Result<Arc<OpenKeyRun>> {
    let listing = MergeKeyFiles {
        inputs: inputs.iter().map(|(run, gone)| (run.files.object, gone.files.clone())).collect(),
        files: inputs.iter().map(|(run, _)| u64::from(run.files.header.files)).sum(),
    };
    let (files, renumbering): (RunFiles, ObjectRef) =
        tasks.run(Job::MergeKeyFiles(listing)).await?;
    let shards = files.header.rows.div_ceil(SHARD_ROWS).next_power_of_two();
    let job = MergeKeys {
        inputs: inputs.iter().map(|(run, _)| run.objects().split_off(1)).collect(),
        renumbering,
        shard: 0,
        shards: shards as usize,
        rows: files.header.rows / shards,
    };
    let jobs = (0..job.shards).map(|shard| Job::MergeKeys(MergeKeys { shard, ..job.clone() }));
    Ok(OpenKeyRun::new(files, tasks.run_all(jobs.collect_vec()).await?))
}
