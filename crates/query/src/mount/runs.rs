//! The runs of a version's directory: their outlines on every node, and their lists on their owners.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{OptionFuture, join_all, try_join_all};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_directory::{Directory, LiveRows, Run};
use lakepin_segment::{Mask, RowMap};
use lakepin_version::{Root, RunEntry, SegmentEntry};

use super::{Kind, Objects, Part, Version};
use crate::failure::Result;

/// Longer lists are read from the disk or the store, like the rest of a run.
const MOST_MOUNTED_BYTES: u64 = 64 << 20;

/// The directory of `root`. A run that cannot be read is left out, and its segments are asked directly.
pub(super) async fn directory(objects: &Arc<Objects>, root: &Root) -> Directory {
    let runs = join_all(root.runs.iter().map(|run| objects.open_relayed(run.outline, Run::open)));
    let warn = |failure: &_| tracing::warn!(%failure, "cannot read a run of the directory");
    let runs = runs.await.into_iter().filter_map(|run| run.inspect_err(warn).ok());
    Directory::new(root.segments.iter().map(|entry| entry.segment.id), runs)
}

/// A run as its owners hold it. Its lists of terms and values locate all that a query reads next, so
/// they stay in memory, where they cost a cold query no wave.
pub struct MountedRun {
    pub run: Arc<Run>,
    /// Each with its body and its offset there.
    lists: Vec<(ObjectId, u64, Bytes)>,
}

impl MountedRun {
    pub(super) fn mount_key(outline: ObjectRef) -> ObjectId {
        outline.id
    }

    pub(super) async fn mount(objects: &Arc<Objects>, outline: ObjectRef) -> Result<Arc<Self>> {
        let read = async |(body, range): (ObjectId, Range<u64>)| {
            let (start, read) = (range.start, objects.ranges.read(body, range));
            let read = objects.store_health.observe(read).await;
            Result::Ok((body, start, read.inspect_err(|failure| objects.note_loss(body, failure))?))
        };
        let open = async || {
            let run = objects.open_relayed(outline, Run::open).await?;
            let lists = run
                .lists()
                .filter(|(_, it)| (1..=MOST_MOUNTED_BYTES).contains(&(it.end - it.start)));
            let lists = try_join_all(lists.map(read).collect_vec()).await?;
            Ok(Self { run, lists })
        };
        objects.mounts.get_or_open(Self::mount_key(outline), open).await
    }

    /// Puts the blocks that it holds at hand.
    pub fn supply(&self, reads: &Reads) {
        self.lists
            .iter()
            .for_each(|(body, start, bytes)| reads.supply(*body, *start, bytes.clone()));
    }
}

/// Mounts a segment's row map and mask, for the owner of its run.
pub(super) async fn live_rows(
    objects: &Arc<Objects>,
    entry: &SegmentEntry,
) -> Result<Arc<LiveRows>> {
    objects.mounts.get_or_open(live_rows_key(entry), || open_live_rows(objects, entry)).await
}

pub(super) fn live_rows_key(entry: &SegmentEntry) -> ObjectId {
    ObjectId::derived((entry.row_map.id, entry.mask.map(|mask| mask.id)))
}

pub(super) async fn open_live_rows(
    objects: &Arc<Objects>,
    entry: &SegmentEntry,
) -> Result<LiveRows> {
    let mask = OptionFuture::from(entry.mask.map(|mask| objects.open(mask, Mask::open)));
    let (row_map, mask) = tokio::join!(objects.open(entry.row_map, RowMap::open), mask);
    Ok(LiveRows { row_map: row_map?, mask: mask.transpose()? })
}

impl Version {
    /// The row maps and masks of the segments at these indexes in the root.
    pub async fn live_rows(&self, indexes: &[u32]) -> Result<Vec<&LiveRows>> {
        let all = self.mount_live_rows(indexes).await?;
        let row_maps = indexes.iter().zip(&all).map(|(index, it)| (*index, &it.row_map)).collect();
        self.check_files_of(row_maps).await?;
        Ok(all)
    }

    async fn mount_live_rows(&self, indexes: &[u32]) -> Result<Vec<&LiveRows>> {
        let known = |index: &u32| self.live_rows.get(*index as usize)?.get().map(|it| &**it);
        if let Some(all) = indexes.iter().map(known).collect() {
            return Ok(all);
        }
        try_join_all(indexes.iter().map(async |&index| {
            self.part(Kind::Segment, index)?;
            let rows = live_rows(&self.objects, &self.root.segments[index as usize]).await?;
            Ok(&**self.live_rows[index as usize].get_or_init(|| rows))
        }))
        .await
    }

    /// What the owners of `part` hold beside it. A run that ranks by BM25 needs to know which rows of
    /// its segments are live, and where they lie.
    pub fn companions(&self, part: &Part) -> Vec<Part> {
        let Part::Run { body, .. } = part else { return Vec::new() };
        let segments = self.directory.segments_posted_in(body.id);
        let rows = |index: u32| Part::LiveRows {
            run: *body,
            of: self.root.segments[index as usize].clone(),
        };
        segments.filter(|_| !self.root.columns.texts.is_empty()).map(rows).collect()
    }

    /// The run at this index in the root.
    pub fn run_entry(&self, index: u32) -> Result<&RunEntry> {
        self.part(Kind::Run, index).map(|_| &self.root.runs[index as usize])
    }

    /// The same as its owners hold it.
    pub async fn run(&self, index: u32) -> Result<Arc<MountedRun>> {
        MountedRun::mount(&self.objects, self.run_entry(index)?.outline).await
    }
}
