//! Runs merges beside the fresh work, and puts their results into whatever version is newest by
//! then.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_version::{Coming, SegmentEntry};
use tokio::time::{Instant, sleep};

use super::chores::{Chores, Ended};
use super::tasks::Tasks;
use crate::jobs::{Job, Merge, Rebase};
use crate::plan::contents::Contents;
use crate::plan::sizes::{self, SegmentSize};
use crate::work::TaskBatch;
use crate::{Error, Result};

/// The most merges that are under way at once.
const MOST_MERGES: usize = 64;
/// Query nodes copy a segment of up to this size in the time that any new version waits for them.
pub const LARGEST_UNANNOUNCED_BYTES: u64 = 128 << 20;
/// How fast they are taken to copy a larger one, beside their other work.
const COPY_BYTES_PER_SECOND: f64 = 100e6;
/// What only replaces other parts gets so many times as long. It goes from one owner to the others, in the time
/// that their queries leave.
pub const UNHURRIED: u32 = 5;
/// A merged segment waits for the directories for at most so many times its notice, in case they cannot be built.
const NOTICES_FOR_DIRECTORIES: u32 = 4;

/// The merges under way.
#[derive(Default)]
pub struct Merger {
    chores: Chores<MergePlan, SegmentEntry>,
    /// The merges that are finished, and wait for query nodes to copy them.
    pub announced: Vec<Coming>,
}

/// What a merge was started with.
pub struct MergePlan {
    /// The inputs as they were when their rows were last looked at.
    inputs: Vec<SegmentEntry>,
    /// The [`Contents::gone_rows`] of the version that they were then part of.
    seen: u64,
    was_rebased: bool,
    /// Until when it waits for the directories, once it is announced.
    waits_until: Option<Instant>,
    tasks: Tasks,
}

impl Merger {
    /// Starts the merges that `contents` call for, each with `new_tasks`.
    pub fn start(&mut self, contents: &Arc<Contents>, new_tasks: impl Fn() -> Tasks) {
        let sizing = new_tasks();
        let most_rows = sizing.largest_task_rows().min(sizing.shape.max_segment_rows.into());
        let is_free = |entry: &&SegmentEntry| !self.chores.busy().contains(&entry.segment.id);
        let free = contents.segments.iter().filter(is_free).collect_vec();
        let widths = sizing.dimensions.estimate(&sizing.shape.columns);
        let memory_bytes = sizing.site.machine.task_memory_bytes();
        let size = |entry: &&SegmentEntry| SegmentSize::of(entry, most_rows, widths, memory_bytes);
        // A segment's vectors have one length.
        let lengths = |index: &usize| {
            let columns = contents.strays.get(&free[*index].segment.id).into_iter().flatten();
            columns.map(|(field, vectors)| (*field, vectors.dimensions)).collect_vec()
        };
        let mut groups = Vec::new();
        for alike in (0..free.len()).into_group_map_by(lengths).into_values() {
            let sizes = alike.iter().map(|index| size(&free[*index])).collect_vec();
            let merges = sizes::merges(&sizes, most_rows).into_iter();
            groups.extend(merges.map(|group| group.into_iter().map(|at| alike[at]).collect_vec()));
        }
        for group in groups.into_iter().take(MOST_MERGES.saturating_sub(self.chores.count())) {
            let inputs = group.into_iter().map(|index| free[index].clone()).collect_vec();
            let (seen, tasks) = (contents.gone_rows, new_tasks());
            let (job, own_tasks) = (Job::Merge(Merge { inputs: inputs.clone() }), tasks.clone());
            let work = async move { own_tasks.run(job).await };
            self.spawn(
                MergePlan { inputs, seen, was_rebased: false, waits_until: None, tasks },
                work,
            );
        }
    }

    /// The next merge to end, or `None` if none is under way.
    pub async fn next(&mut self) -> Option<Result<Ended<MergePlan, SegmentEntry>>> {
        self.chores.next().await
    }

    /// Returns `contents` with a merged segment in place of its inputs, and the batch to publish it
    /// with. Returns `None` if the merge is of no use, or not yet.
    ///
    /// A large segment is first only announced, since queries on it would be cold for too long. It then
    /// waits for the directories too, without which every query would ask its owners.
    ///
    /// If rows of the inputs died or moved during the merge, it is rebased in the background. If
    /// they do so again, it is rebased while the versions wait, or a busy table would never merge.
    pub async fn adopt(
        &mut self,
        Ended { plan, made, .. }: Ended<MergePlan, SegmentEntry>,
        contents: &Arc<Contents>,
        fresh_tasks: impl Fn() -> Tasks,
    ) -> Result<Option<(Contents, Vec<Arc<TaskBatch>>)>> {
        let ids: HashSet<ObjectId> = plan.inputs.iter().map(|entry| entry.segment.id).collect();
        let is_input = |entry: &SegmentEntry| ids.contains(&entry.segment.id);
        let inputs =
            contents.segments.iter().filter(|entry| is_input(entry)).cloned().collect_vec();
        let announcement = self.announced.extract_if(.., |one| ids.contains(&one.inputs[0])).last();
        let Some(merged) = made.filter(|_| !inputs.is_empty()) else {
            return Ok(None);
        };
        let input_ids = plan.inputs.iter().map(|entry| entry.segment.id).collect();
        let mut coming = Coming { merged: merged.clone(), inputs: input_ids };
        if announcement.is_none()
            && let Some(notice) = notice(&plan.tasks, merged.segment.size(), UNHURRIED)
        {
            let waits_until = Some(Instant::now() + NOTICES_FOR_DIRECTORIES * notice);
            self.announced.push(coming);
            self.spawn(MergePlan { waits_until, ..plan }, sleep(notice).map(move |()| Ok(merged)));
            return Ok(None);
        }
        if plan.waits_until.is_some_and(|at| Instant::now() < at) && uncovers(&coming, contents) {
            let pause = sleep(plan.tasks.site.timing.commit_gap / 2);
            self.announced.extend(announcement);
            self.spawn(plan, pause.map(move |()| Ok(merged)));
            return Ok(None);
        }
        let mut batches = vec![plan.tasks.batch.clone()];
        if inputs != plan.inputs {
            tracing::debug!(again = plan.was_rebased, "rows died or moved during a merge");
            let gone_rows = contents.gone_rows - plan.seen;
            let job =
                Job::Rebase(Rebase { merged: merged.clone(), inputs: inputs.clone(), gone_rows });
            if !plan.was_rebased {
                self.announced.extend(announcement);
                let (seen, tasks) = (contents.gone_rows, plan.tasks.clone());
                let again = MergePlan { inputs, seen, was_rebased: true, ..plan };
                self.spawn(again, async move { tasks.run(job).await });
                return Ok(None);
            }
            let tasks = fresh_tasks();
            coming.merged = tasks.run(job).await?;
            batches.push(tasks.batch);
        }
        let mut next = Contents::clone(contents);
        next.merge(&coming);
        if inputs.iter().any(|entry| contents.strays.contains_key(&entry.segment.id)) {
            let vectors = plan.tasks.segments.vectors_of(&merged).await?;
            plan.tasks.settle_dimensions(&mut next, [(merged.segment.id, vectors)].into()).await?;
        }
        if next.live_rows() != contents.live_rows() {
            // Its fingerprints lack those columns, so it cannot follow rows that have moved.
            if !plan.tasks.removed_columns(&inputs).await?.is_empty() {
                return Ok(None);
            }
            return Err(Error::Bug("a merged segment has other rows than its inputs".into()));
        }
        next.check_coverage()?;
        metrics::counter!("lakepin_merges_total").increment(1);
        Ok(Some((next, batches)))
    }

    fn spawn(
        &mut self,
        plan: MergePlan,
        work: impl Future<Output = Result<SegmentEntry>> + Send + 'static,
    ) {
        let inputs = plan.inputs.iter().map(|entry| entry.segment.id).collect();
        self.chores.start("merge segments", inputs, plan, work);
    }
}

/// Whether some directory has an input of a merge, and not yet the merged segment.
fn uncovers(Coming { merged, inputs }: &Coming, contents: &Contents) -> bool {
    let lags = |covered: HashSet<ObjectId>| {
        !covered.contains(&merged.segment.id) && inputs.iter().any(|it| covered.contains(it))
    };
    lags(contents.runs.iter().flat_map(|run| run.segments.iter().copied()).collect())
        || contents.cells.iter().any(|directory| lags(directory.segments().collect()))
}

/// How long before its use something is announced of which a query node must copy so many `bytes`, if
/// that may take so many `times` as long as it must.
pub fn notice(tasks: &Tasks, bytes: u64, times: u32) -> Option<Duration> {
    let copying = times * Duration::from_secs_f64(bytes as f64 / COPY_BYTES_PER_SECOND);
    (bytes > LARGEST_UNANNOUNCED_BYTES).then(|| tasks.site.timing.commit_gap + copying)
}

#[cfg(test)]
mod tests {
    use lakepin_version::RunEntry;

    use super::*;
    use crate::plan::roster::tests::{object, segment};
    use crate::planner::testing::empty_index;

    fn run_of(segments: &[SegmentEntry]) -> RunEntry {
        let (outline, body) = (object(0), object(0));
        let segments = segments.iter().map(|it| it.segment.id).collect();
        RunEntry { outline, body, supplements: Vec::new(), segments, posting_bytes: 0 }
    }

    /// How long a merge of a gigabyte stays announced, if the directory gets it after so many seconds.
    async fn seconds_announced(covered_after: u64) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let (mut version, tasks) = empty_index(&folder).await;
        let inputs = vec![segment(0), segment(0)];
        let merged = SegmentEntry { segment: object(1_000_000_000), ..segment(0) };
        let contents = Arc::make_mut(&mut version.contents);
        (contents.segments, contents.runs) = (inputs.clone(), vec![run_of(&inputs)]);
        let (mut merger, covering) = (Merger::default(), run_of(std::slice::from_ref(&merged)));
        let plan = MergePlan {
            inputs,
            seen: 0,
            was_rebased: false,
            waits_until: None,
            tasks: tasks.clone(),
        };
        merger.spawn(plan, std::future::ready(Ok(merged)));
        tokio::time::pause();
        let began = Instant::now();
        while let Some(ended) = merger.next().await {
            if began.elapsed().as_secs() >= covered_after {
                Arc::make_mut(&mut version.contents).runs.push(covering.clone());
            }
            let adopted = merger.adopt(ended.unwrap(), &version.contents, || tasks.clone()).await;
            assert_eq!(adopted.unwrap().is_none(), merger.announced.len() == 1);
        }
        tokio::time::resume();
        began.elapsed().as_secs()
    }

    /// H621.
    #[tokio::test]
    async fn a_large_merge_waits_for_all_owners_and_for_the_directory_but_not_for_ever() {
        assert!((50..60).contains(&seconds_announced(0).await));
        assert!((100..110).contains(&seconds_announced(100).await));
        assert!((200..240).contains(&seconds_announced(u64::MAX).await));
    }
}
