//! Merges the runs of the key index in the background, so that a key is looked up in few of them.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, ObjectWriter};
use lakepin_lake::Inventory;

use super::Keys;
use super::run::Run;
use crate::Result;
use crate::jobs::{Job, MergeKeys};
use crate::key_run::{self, KeyedFile, RunHeader};
use crate::planner::chores::{Chores, Ended};
use crate::planner::tasks::Tasks;
use crate::work::Batch;

/// Runs of like size merge once there are this many.
const FAN_IN: usize = 4;
/// Runs below this size share the lowest tier.
const LOWEST_TIER_ROWS: u64 = 4096;
/// The most entries of a merged shard, which a task holds in memory.
const SHARD_ROWS: u64 = 4_000_000;

/// The merges under way.
#[derive(Default)]
pub struct KeyMerger {
    chores: Chores<Plan, Arc<Run>>,
    /// The runs whose files have been looked up.
    checked: HashSet<ObjectId>,
    /// The digests of those files that the table no longer has.
    gone: HashSet<u128>,
}

struct Plan {
    inputs: Vec<Arc<Run>>,
    batch: Arc<Batch>,
}

/// The version whose files a merge keeps. It also keeps those of later commits.
pub struct Head<'a> {
    /// Its files.
    pub inventory: &'a Inventory,
    /// Its snapshot's sequence number.
    pub sequence_number: i64,
    /// The digests of the files that only the version before had.
    pub gone_digests: HashSet<u128>,
}

impl Head<'_> {
    /// The digests of the files of `run` that it has lost.
    async fn gone_of(&self, run: &Run) -> Result<Vec<u128>> {
        let earlier =
            run.header.files.iter().filter(|it| it.sequence_number <= self.sequence_number);
        let earlier = earlier.collect_vec();
        let locations = earlier.iter().map(|file| file.location.clone()).collect();
        let now = self.inventory.files_at(locations).await?;
        let is_gone =
            |file: &&KeyedFile| now.get(&file.location).is_none_or(|it| it.digest() != file.digest);
        Ok(earlier.into_iter().filter(is_gone).map(|file| file.digest).collect())
    }
}

impl KeyMerger {
    /// Starts the merges that `keys` call for, each with `new_tasks`.
    pub async fn start(
        &mut self,
        keys: &Keys,
        head: Head<'_>,
        new_tasks: impl Fn() -> Tasks,
    ) -> Result<()> {
        let (runs, known) = (keys.0.lock().runs.clone(), self.gone.len());
        for run in &runs {
            if !self.checked.contains(&run.objects[0].id) {
                self.gone.extend(head.gone_of(run).await?);
            }
        }
        self.checked = runs.iter().map(|run| run.objects[0].id).collect();
        self.gone.extend(head.gone_digests);
        let lost_files = self.gone.len() > known;
        if lost_files {
            self.gone.retain(|digest| runs.iter().any(|run| run.holds(digest)));
        }
        self.choose(keys, runs, lost_files, new_tasks);
        Ok(())
    }

    /// The rows of the files of `run` that a merge would keep.
    fn kept_rows(&self, run: &Run) -> u64 {
        let kept = run.header.files.iter().filter(|file| !self.gone.contains(&file.digest));
        kept.map(|file| file.rows).sum()
    }

    fn choose(
        &mut self,
        keys: &Keys,
        mut free: Vec<Arc<Run>>,
        lost_files: bool,
        new_tasks: impl Fn() -> Tasks,
    ) {
        free.retain(|run| !self.chores.busy().contains(&run.objects[0].id));
        let is_gone = |run: &mut Arc<Run>| lost_files && self.kept_rows(run) == 0;
        keys.0.lock().replace(&free.extract_if(.., is_gone).collect_vec(), None);
        let tier = |run: &Arc<Run>| {
            (run.header.kind.clone(), (run.rows() / LOWEST_TIER_ROWS).checked_ilog(FAN_IN as u64))
        };
        for mut peers in free.into_iter().into_group_map_by(tier).into_values() {
            let ends = peers.iter().scan(0, |end, run| {
                *end += run.rows();
                Some(*end)
            });
            let fitting = ends.take_while(|end| *end <= key_run::MOST_ROWS).count();
            if fitting >= FAN_IN {
                self.spawn(peers.drain(..fitting).collect(), new_tasks());
            }
            peers.retain(|run| lost_files && 2 * self.kept_rows(run) < run.rows());
            for run in peers {
                self.spawn(vec![run], new_tasks());
            }
        }
    }

    /// Waits for a merge to succeed, puts its run into `keys`, and returns the batch to publish it
    /// with. Returns `None` if no merge is under way.
    pub async fn adopt_next(&mut self, keys: &Keys) -> Option<Result<Arc<Batch>>> {
        loop {
            match self.chores.next().await? {
                Ok(Ended { made: None, .. }) => {}
                Ok(Ended { plan, made, .. }) => {
                    self.checked.extend(made.as_ref().map(|run| run.objects[0].id));
                    keys.0.lock().replace(&plan.inputs, made);
                    return Some(Ok(plan.batch));
                }
                Err(error) => return Some(Err(error)),
            }
        }
    }

    fn spawn(&mut self, inputs: Vec<Arc<Run>>, tasks: Tasks) {
        let mut header = RunHeader { kind: inputs[0].header.kind.clone(), files: Vec::new() };
        let mut rows = 0;
        let mut keep = |file: &KeyedFile| {
            (!self.gone.contains(&file.digest)).then(|| {
                header.files.push(file.clone());
                rows += file.rows;
                (rows - file.rows) as u32
            })
        };
        let new_starts = inputs.iter().map(|run| run.header.files.iter().map(&mut keep).collect());
        let new_starts = new_starts.collect();
        let shards = rows.div_ceil(SHARD_ROWS).next_power_of_two();
        let job = MergeKeys {
            inputs: inputs.iter().map(|run| run.objects.clone()).collect(),
            new_starts,
            shard: 0,
            shards: shards as usize,
            rows: rows / shards,
        };
        let ids = inputs.iter().map(|run| run.objects[0].id).collect();
        let plan = Plan { inputs, batch: tasks.batch.clone() };
        self.chores.start("merge keys", ids, plan, async move { merge(header, job, &tasks).await });
    }
}

async fn merge(header: RunHeader, job: MergeKeys, tasks: &Tasks) -> Result<Arc<Run>> {
    let (object, bytes) = ObjectWriter::default().finish(&header);
    let shard = |shard| tasks.run::<ObjectRef>(Job::MergeKeys(MergeKeys { shard, ..job.clone() }));
    let shards = try_join_all((0..job.shards).map(shard));
    let (shards, ()) = tokio::try_join!(shards, tasks.batch.put(vec![(object, bytes)]))?;
    Ok(Run::new([vec![object], shards].concat(), header))
}
