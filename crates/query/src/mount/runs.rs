//! The runs of a version's directory: their outlines on every node, and their lists on their owners.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_directory::{Directory, Run};
use lakepin_version::Root;

use super::{Objects, Version};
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

impl Version {
    /// Its directory with all runs, if some could not be read when it was opened.
    pub async fn reopen_directory(&self) -> Result<Option<Directory>> {
        let Root { runs, segments, .. } = &*self.root;
        if self.directory.runs() == runs.len() {
            return Ok(None);
        }
        let runs = runs.iter().map(|run| self.objects.open_relayed(run.outline, Run::open));
        let runs = try_join_all(runs.collect_vec()).await?;
        Ok(Some(Directory::new(segments.iter().map(|entry| entry.segment.id), runs)))
    }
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
            Result::Ok((body, range.start, objects.read_to_mount(body, range).await?))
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
