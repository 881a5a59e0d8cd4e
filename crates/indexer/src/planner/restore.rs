//! Makes the records of a version's files from its segments. Unless its ledger is at hand, the next
//! transition then compares all files.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::Item;
use lakepin_segment::{Columns, MAX_SEGMENT_ROWS};
use lakepin_version::{FileEntry, FileList, LedgerRun, Root, SegmentEntry};

use super::{PARALLEL_READS, Planner};
use crate::jobs::{Job, Layout, Overlap};
use crate::ledger_run::{FileRecord, SHARD_RECORDS};
use crate::machine::Urgency;
use crate::plan::contents::Contents;
use crate::plan::files::Records;
use crate::plan::ledger::Ledger;
use crate::plan::shape::Shape;
use crate::plan::sizes::groups;
use crate::work::Batch;
use crate::{Error, Result};

/// The contents of a version that has lost its ledger, and the work that they are made of.
pub async fn from_lists(
    planner: &Arc<Planner>,
    root: &Root,
    mut segments: Vec<SegmentEntry>,
) -> Result<(Contents, Arc<Batch>)> {
    let (schema, columns) = (root.schema.clone(), Columns::default());
    let shape = Shape { schema, name_mapping: None, columns, max_segment_rows: MAX_SEGMENT_ROWS };
    let mut contents = Contents::default();
    let tasks = planner.tasks(&Arc::new(shape), Urgency::Fresh, root, &contents);
    let files = |entry: &SegmentEntry| entry.files.map_or(0, |list| list.count.into());
    let most_files = planner.site.machine.files_at_once().min(SHARD_RECORDS);
    let jobs = groups(&segments, files, most_files).map(Job::Restore).collect_vec();
    let (runs, unlisted): (Vec<Option<LedgerRun>>, Vec<Vec<ObjectId>>) =
        tasks.run_all(jobs).await?.into_iter().unzip();
    let unlisted: HashSet<_> = unlisted.into_iter().flatten().collect();
    segments.retain(|entry| !unlisted.contains(&entry.segment.id));
    let (runs, totals) =
        tasks.join_runs(runs.into_iter().flatten().collect(), Overlap::Shares).await?;
    let sums = totals.sums;
    contents.fill(&planner.site, segments, runs, totals);
    contents.list(sums, Vec::new());
    Ok((contents, tasks.batch))
}

/// The contents of a version of format 4, whose every reader held all its files too.
pub async fn from_format_4(
    planner: &Planner,
    root: &Root,
    segments: Vec<SegmentEntry>,
    mut ledger: Option<Ledger>,
) -> Result<Contents> {
    let lists = root.shared_lists.iter().map(|list| shared_list(planner, *list)).collect_vec();
    let lists: Vec<_> = stream::iter(lists).buffered(PARALLEL_READS).try_collect().await?;
    ledger.take_if(|_| lists.iter().any(Option::is_none));
    let shared = lists.into_iter().flatten().flatten();
    let shared: &HashMap<_, _> = &shared.map(|it| (it.file.location.clone(), it)).collect();
    let ahead = Layout::ahead(segments.iter().map(Layout::cost));
    let read = |entry: SegmentEntry| async move {
        let layout = planner.layout_of(&entry).await?;
        let known = layout.files.iter().filter_map(|file| shared.get(file).cloned());
        Ok::<_, Error>((entry, layout.holdings(known)))
    };
    let mut segments = stream::iter(segments.into_iter().map(read).collect_vec()).buffered(ahead);

    let (mut contents, mut unlisted) = (Contents::default(), HashMap::new());
    let mut records: Records =
        shared.iter().map(|(at, it)| (at.clone(), FileRecord::new(&it.file, 0))).collect();
    while let Some((entry, holdings)) = segments.try_next().await? {
        // A lost list takes the segments of its files with it.
        let Ok(holdings) = holdings else {
            ledger = None;
            continue;
        };
        let lot = contents.lot_for(entry.segment.id);
        for (FileEntry { file, .. }, live) in &holdings {
            let record = records.get_mut(&file.location).expect("a list has it");
            record.live += live;
            record.lots.push(lot);
        }
        unlisted.insert(entry.segment.id, holdings);
        contents.segments.push(entry);
    }
    contents.unlisted = Arc::new(unlisted);
    let items = ledger.iter().flat_map(Ledger::items).collect();
    contents.restore(records, Item::with_outlined_equalities(items, &planner.site.table()).await?);
    Ok(contents)
}

/// A list of format 4, unless it is damaged.
async fn shared_list(planner: &Planner, list: ObjectRef) -> Result<Option<Vec<FileEntry>>> {
    match planner.site.read(list, |reads| FileList::open(reads, list)).await {
        Err(_) if planner.site.damaged.borrow().contains(&list.id) => Ok(None),
        files => files.map(Some),
    }
}
