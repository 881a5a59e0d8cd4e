//! Merges the runs of the key index in the background, so that a key is looked up in few of them.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, ObjectWriter};
use lakepin_lake::Inventory;
use tokio::task::JoinSet;
use tracing::Instrument;

use super::Keys;
use super::run::Run;
use crate::Result;
use crate::jobs::{Job, MergeKeys};
use crate::key_run::{self, KeyedFile, RunHeader};
use crate::planner::merger::RETRY_PAUSE;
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
    running: JoinSet<Finished>,
    /// The first objects of their inputs.
    busy: HashSet<ObjectRef>,
}

struct Finished {
    inputs: Vec<Arc<Run>>,
    /// None if the merge failed.
    merged: Option<Arc<Run>>,
    batch: Arc<Batch>,
}

/// The version whose files a merge keeps. It also keeps those of later commits.
pub struct Head<'a> {
    /// Its files.
    pub inventory: &'a Inventory,
    /// Its snapshot's sequence number.
    pub sequence_number: i64,
    /// Whether it lacks files of the version before.
    pub lost_files: bool,
}

impl Head<'_> {
    fn keeps(&self, file: &KeyedFile) -> bool {
        file.sequence_number > self.sequence_number
            || self.inventory.file(&file.location).is_some_and(|now| now.digest() == file.digest)
    }

    fn is_mostly_gone(&self, run: &Run) -> bool {
        let kept = run.header.files.iter().filter(|file| self.keeps(file)).map(|file| file.rows);
        self.lost_files && 2 * kept.sum::<u64>() < run.rows()
    }
}

impl KeyMerger {
    /// Starts the merges that `keys` call for, each with `new_tasks`.
    pub fn start(&mut self, keys: &Keys, head: &Head<'_>, new_tasks: impl Fn() -> Tasks) {
        let mut free = keys.0.lock().runs.clone();
        free.retain(|run| !self.busy.contains(&run.objects[0]));
        let is_gone = |run: &mut Arc<Run>| {
            head.lost_files && !run.header.files.iter().any(|file| head.keeps(file))
        };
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
                self.spawn(peers.drain(..fitting).collect(), head, new_tasks());
            }
            for run in peers.into_iter().filter(|run| head.is_mostly_gone(run)) {
                self.spawn(vec![run], head, new_tasks());
            }
        }
    }

    /// Waits for a merge to succeed, puts its run into `keys`, and returns the batch to publish it
    /// with. Returns `None` if no merge is under way.
    pub async fn adopt_next(&mut self, keys: &Keys) -> Option<Result<Arc<Batch>>> {
        loop {
            let Finished { inputs, merged, batch } = match self.running.join_next().await? {
                Ok(finished) => finished,
                Err(error) => return Some(Err(error.into())),
            };
            inputs.iter().for_each(|run| _ = self.busy.remove(&run.objects[0]));
            let Some(merged) = merged else { continue };
            keys.0.lock().replace(&inputs, Some(merged));
            return Some(Ok(batch));
        }
    }

    fn spawn(&mut self, inputs: Vec<Arc<Run>>, head: &Head<'_>, tasks: Tasks) {
        self.busy.extend(inputs.iter().map(|run| run.objects[0]));
        let mut header = RunHeader { kind: inputs[0].header.kind.clone(), files: Vec::new() };
        let mut rows = 0;
        let mut keep = |file: &KeyedFile| {
            head.keeps(file).then(|| {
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
        let run = async move {
            let merged = merge(header, job, &tasks).await;
            if let Err(error) = &merged {
                tracing::warn!(%error, "a merge of keys failed");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Finished { inputs, merged: merged.ok(), batch: tasks.batch }
        };
        self.running.spawn(run.in_current_span());
    }
}

async fn merge(header: RunHeader, job: MergeKeys, tasks: &Tasks) -> Result<Arc<Run>> {
    let (object, bytes) = ObjectWriter::default().finish(&header);
    let shard = |shard| tasks.run::<ObjectRef>(Job::MergeKeys(MergeKeys { shard, ..job.clone() }));
    let shards = try_join_all((0..job.shards).map(shard));
    let (shards, ()) = tokio::try_join!(shards, tasks.batch.put(vec![(object, bytes)]))?;
    Ok(Run::new([vec![object], shards].concat(), header))
}
