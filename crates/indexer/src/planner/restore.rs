//! Makes the records of a version's files from its segments. Unless its ledger is at hand, the next
//! transition then compares all files.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::InventoryItem;
use lakepin_version::{LedgerRun, Root, SegmentEntry};

use super::dispatcher::Dispatcher;
use super::tasks::{KILL_TASK_ROWS, Tasks};
use crate::Result;
use crate::demand::Urgency;
use crate::jobs::{Job, Overlap, SHARED_BYTES_A_FILE, SegmentLayout, Unshare};
use crate::ledger_run::SHARD_RECORDS;
use crate::plan::contents::Contents;
use crate::plan::ledger::Ledger;
use crate::plan::shape::AppliedDefinition;
use crate::plan::sizes::groups;
use crate::work::TaskBatch;

/// The contents of a version that is of format 4 or has lost its `ledger`, and the work that they are
/// made of.
pub async fn from_lists(
    dispatcher: &Dispatcher,
    root: &Root,
    mut segments: Vec<SegmentEntry>,
    ledger: Option<Ledger>,
) -> Result<(Contents, Arc<TaskBatch>)> {
    let shape = AppliedDefinition::without_columns(root.schema.clone());
    let (mut contents, site) = (Contents::default(), &dispatcher.site);
    let tasks = dispatcher.tasks(&shape, Urgency::Fresh, root, (&Arc::default(), &Arc::default()));
    let most_files = site.machine.files_at_once().min(SHARD_RECORDS);

    let files = |list: &ObjectRef| list.size().div_ceil(SHARED_BYTES_A_FILE);
    let jobs = groups(&root.shared_lists, files, most_files).map(Job::RecordShared).collect_vec();
    let (mut runs, lost_lists) = runs_of(&tasks, jobs).await?;
    site.note_damage(lost_lists.iter().copied());
    if !root.shared_lists.is_empty() {
        let job = |segments| Job::Unshare(Unshare { segments, lists: root.shared_lists.clone() });
        let jobs =
            groups(&segments, SegmentLayout::cost, 2 * KILL_TASK_ROWS).map(job).collect_vec();
        segments = tasks.run_all::<Vec<_>>(jobs).await?.concat();
    }

    let files = |entry: &SegmentEntry| entry.files.map_or(0, |list| list.count.into());
    let jobs = groups(&segments, files, most_files).map(Job::Restore).collect_vec();
    let (of_segments, unlisted) = runs_of(&tasks, jobs).await?;
    segments.retain(|entry| !unlisted.contains(&entry.segment.id));
    runs.extend(of_segments);
    let (runs, totals) = tasks.join_runs(runs, Overlap::Shares).await?;

    let ledger = ledger.filter(|_| lost_lists.is_empty() && segments.len() == root.segments.len());
    let items = ledger.iter().flat_map(Ledger::items).collect();
    contents.fill(site, segments, runs, totals);
    contents.restore(InventoryItem::with_outlined_equalities(items, &site.table()).await?).await?;
    Ok((contents, tasks.batch))
}

/// The runs that some `jobs` make, and the objects that they have left out.
async fn runs_of(tasks: &Tasks, jobs: Vec<Job>) -> Result<(Vec<LedgerRun>, HashSet<ObjectId>)> {
    let (runs, left_out): (Vec<Option<LedgerRun>>, Vec<Vec<ObjectId>>) =
        tasks.run_all(jobs).await?.into_iter().unzip();
    Ok((runs.into_iter().flatten().collect(), left_out.into_iter().flatten().collect()))
}
