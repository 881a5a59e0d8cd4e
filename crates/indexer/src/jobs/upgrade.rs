//! Reads the lists of format 4, which all segments of a version share.

use std::collections::{HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::key_of;
use lakepin_version::{FileEntry, FileList, LedgerRun, SegmentEntry};
use serde::{Deserialize, Serialize};

use super::ledger::{share, store};
use super::{Context, SegmentLayout};
use crate::Result;
use crate::ledger_run::{FileRecord, Filing};

const PARALLEL_LISTS: usize = 64;

/// Gives some segments lists of their own.
#[derive(Clone, Serialize, Deserialize)]
pub struct Unshare {
    /// The segments.
    pub segments: Vec<SegmentEntry>,
    /// All lists of their version.
    pub lists: Vec<ObjectRef>,
}

impl Unshare {
    /// A lost list takes the segments of its files with it.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Vec<SegmentEntry>> {
        let ahead = SegmentLayout::ahead(self.segments.iter().map(SegmentLayout::cost));
        let layouts = stream::iter(&self.segments).map(|entry| SegmentLayout::load(context, entry));
        let layouts: Vec<_> = layouts.buffered(ahead).try_collect().await?;
        let wanted: HashSet<_> = layouts.iter().flat_map(|layout| &layout.files).collect();
        let (mut found, mut listed) = (HashMap::new(), Vec::new());
        let keep =
            |entry: FileEntry| found.extend(wanted.get(&entry.file.location).zip(Some(entry)));
        read(context, &self.lists, keep).await?;
        for (mut entry, layout) in self.segments.into_iter().zip(&layouts) {
            let known = layout.files.iter().filter_map(|file| found.get(&file).cloned());
            if let Ok(holdings) = layout.holdings(known) {
                context.put(entry.list_files(holdings)).await?;
                listed.push(entry);
            }
        }
        Ok(listed)
    }
}

/// Records for the files of some `lists`, as if none had a live row. Also gives the lists that are lost.
pub async fn record(
    context: &Context<'_>,
    lists: Vec<ObjectRef>,
) -> Result<(Option<LedgerRun>, Vec<ObjectId>)> {
    let mut filing = Filing::new();
    let file = |FileEntry { file, .. }| {
        share(filing.entry(key_of(&file.location)).or_default(), &FileRecord::new(&file, 0));
    };
    let lost = read(context, &lists, file).await?;
    Ok((store(context, filing).await?, lost))
}

/// Hands each file of some `lists` to `take`, and returns the lists that are lost.
async fn read(
    context: &Context<'_>,
    lists: &[ObjectRef],
    mut take: impl FnMut(FileEntry),
) -> Result<Vec<ObjectId>> {
    let open = async |&list: &ObjectRef| {
        (list.id, context.read(list, |reads| FileList::open(reads, list)).await)
    };
    let mut opened = std::pin::pin!(stream::iter(lists).map(open).buffered(PARALLEL_LISTS));
    let mut lost = Vec::new();
    while let Some((list, files)) = opened.next().await {
        match files {
            Err(_) if context.site.damaged.borrow().contains(&list) => lost.push(list),
            files => files?.into_iter().for_each(&mut take),
        }
    }
    Ok(lost)
}
