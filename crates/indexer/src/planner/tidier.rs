//! Merges the runs of the ledger and packs the page maps of format 4, in the background.

use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_version::{LedgerRun, SegmentEntry};

use super::chores::{Chores, Ended};
use super::tasks::Tasks;
use crate::Result;
use crate::jobs::{Job, MergeLedger, MergedShard, Overlap};
use crate::ledger_run::Totals;
use crate::plan::contents::Contents;
use crate::plan::pages::{merged_shards, to_merge};
use crate::site::Site;
use crate::work::TaskBatch;

const MOST_CHORES: usize = 8;
/// Each task of a merge reads from each of its inputs, of which there are at most this many.
const MOST_FAN_IN: u64 = 64;

/// That work, while it is under way.
#[derive(Default)]
pub struct Tidier {
    chores: Chores<Tasks, Tidied>,
}

/// What a chore has made.
pub enum Tidied {
    /// A merged run.
    Ledger(MergedRuns),
    /// A segment before and after its page maps were packed.
    Packed(Box<[SegmentEntry; 2]>),
}

/// A run of the ledger, and those that it replaces.
pub struct MergedRuns {
    inputs: Vec<LedgerRun>,
    merged: LedgerRun,
}

impl Tidier {
    /// Starts the chores that `contents` call for, each with `new_tasks`.
    pub fn start(&mut self, contents: &Contents, new_tasks: impl Fn() -> Tasks) {
        let runs = contents.files().runs();
        let is_busy = |run: &LedgerRun| self.chores.busy().contains(&run.shards[0].id);
        let free = runs.iter().rposition(is_busy).map_or(0, |last| last + 1);
        if let inputs @ [_, ..] = to_merge(&runs[free..]) {
            let ids = inputs.iter().map(|run| run.shards[0].id).collect();
            let (tasks, is_oldest, inputs) =
                (new_tasks(), inputs.len() == runs.len(), inputs.to_vec());
            self.chores.start("merge the ledger", ids, tasks.clone(), async move {
                Ok(Tidied::Ledger(tasks.merge_runs(inputs, is_oldest).await?))
            });
        }
        for entry in &contents.segments {
            if entry.files.is_some_and(|it| it.has_loose_maps)
                && self.chores.count() < MOST_CHORES
                && !self.chores.busy().contains(&entry.segment.id)
            {
                let (tasks, entry) = (new_tasks(), entry.clone());
                self.chores.start(
                    "pack page maps",
                    vec![entry.segment.id],
                    tasks.clone(),
                    async move {
                        let packed = tasks.run(Job::Pack(entry.clone())).await?;
                        Ok(Tidied::Packed(Box::new([entry, packed])))
                    },
                );
            }
        }
    }

    /// The next chore to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Ended<Tasks, Tidied>>> {
        self.chores.next().await
    }

    /// Puts what a chore has made into `contents`, and returns the batch to publish that with.
    pub fn adopt(
        Ended { plan: tasks, made, .. }: Ended<Tasks, Tidied>,
        contents: &mut Arc<Contents>,
    ) -> Option<Arc<TaskBatch>> {
        match made? {
            Tidied::Ledger(merged) => merged.adopt(&tasks.site, Arc::make_mut(contents)),
            Tidied::Packed(entries) => {
                let ([before, after], segments) = (*entries, &mut Arc::make_mut(contents).segments);
                segments.iter_mut().find(|entry| entry.files == before.files)?.files = after.files;
            }
        }
        Some(tasks.batch)
    }
}

impl MergedRuns {
    /// Puts the run in the place of its inputs, unless a stepwise change has merged those meanwhile.
    pub fn adopt(self, site: &Arc<Site>, contents: &mut Contents) {
        let mut runs = contents.files().runs().to_vec();
        let Some(first) = runs.windows(self.inputs.len()).position(|it| it == self.inputs) else {
            return;
        };
        runs.splice(
            first..first + self.inputs.len(),
            Some(self.merged).filter(|it| it.records > 0),
        );
        contents.repage(site, contents.files().clone(), runs);
    }
}

impl Tasks {
    /// Stores the records that `contents` hold in memory as a run, if they are many.
    pub async fn page_out(&self, contents: &mut Contents) -> Result<()> {
        if contents.files().recent() as u64 >= self.site.machine.recent_files() {
            self.page_out_all(contents).await?;
        }
        Ok(())
    }

    /// The same, however few they are.
    pub async fn page_out_all(&self, contents: &mut Contents) -> Result<()> {
        let (site, records) = (&self.site, contents.files().recent());
        if records > 0 {
            let (mut files, mut shards) = (contents.files().clone(), Vec::new());
            for shard in files.take_recent() {
                shards.push(shard.0);
                self.batch.put(vec![shard]).await?;
            }
            let mut runs = files.runs().to_vec();
            runs.push(LedgerRun { records: records as u64, shards: shards.into() });
            contents.repage(site, files, runs);
        }
        Ok(())
    }

    /// Does the merge that a ledger's `runs` call for, if any.
    pub async fn merge_ledger(&self, runs: &[LedgerRun]) -> Result<Option<MergedRuns>> {
        match to_merge(runs) {
            [] => Ok(None),
            inputs => self.merge_runs(inputs.to_vec(), inputs.len() == runs.len()).await.map(Some),
        }
    }

    /// Makes at most one run of any number that `overlap` without overriding each other.
    pub async fn join_runs(
        &self,
        mut runs: Vec<LedgerRun>,
        overlap: Overlap,
    ) -> Result<(Vec<LedgerRun>, Totals)> {
        let fan_in = MOST_FAN_IN.min(self.site.machine.files_at_once()) as usize;
        loop {
            let merges = runs.chunks(fan_in).map(|some| self.merge_shards(some, overlap));
            let (merged, mut totals): (Vec<_>, Vec<_>) =
                try_join_all(merges.collect_vec()).await?.into_iter().unzip();
            if merged.len() <= 1 {
                return Ok((merged, totals.pop().unwrap_or_default()));
            }
            runs = merged;
        }
    }

    async fn merge_runs(&self, inputs: Vec<LedgerRun>, is_oldest: bool) -> Result<MergedRuns> {
        let (merged, _) = self.merge_shards(&inputs, Overlap::Overrides { is_oldest }).await?;
        Ok(MergedRuns { inputs, merged })
    }

    async fn merge_shards(
        &self,
        inputs: &[LedgerRun],
        overlap: Overlap,
    ) -> Result<(LedgerRun, Totals)> {
        let shards = merged_shards(inputs);
        let job = |shard| {
            Job::MergeLedger(MergeLedger { inputs: inputs.to_vec(), overlap, shard, shards })
        };
        let made = self.run_all::<MergedShard>((0..shards).map(job).collect_vec()).await?;
        let (records, mut totals) =
            (made.iter().map(|shard| shard.records).sum(), Totals::default());
        let run = LedgerRun { records, shards: made.iter().map(|shard| shard.object).collect() };
        made.into_iter().for_each(|shard| totals.add(shard.totals));
        Ok((run, totals))
    }
}
