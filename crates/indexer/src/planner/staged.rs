//! Takes up work that was done before a commit reached `main`.
//!
//! A snapshot on another branch gets its version in the background, like any that `main` skipped.
//! When `main` is moved to it, the planner goes on from that version. When it is cherry-picked,
//! the segments that hold its files are borrowed from there. No other commit borrows, since a file
//! that merely has the name of a staged one may have been written anew.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::SnapshotRef;
use itertools::Itertools;
use lakepin_lake::LiveFile;
use lakepin_version::{SegmentEntry, VersionEntry, Versions};

use super::Planner;
use super::tasks::Tasks;
use crate::Result;
use crate::jobs::Built;
use crate::plan::contents::Contents;

/// The property of a snapshot's summary that names the one that it was cherry-picked from.
const SOURCE_SNAPSHOT: &str = "source-snapshot-id";
const PARALLEL_HEADERS: usize = 32;

impl Planner {
    /// The published versions of any of `snapshots`.
    pub(super) async fn versions_of(&self, snapshots: &[i64]) -> Result<Vec<VersionEntry>> {
        if snapshots.is_empty() {
            return Ok(Vec::new());
        }
        let mut state = self.site.state();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store).await?;
        Ok(snapshots.iter().filter_map(|id| versions.entry(*id)).collect())
    }
}

/// A snapshot that was cherry-picked from another.
#[derive(Clone, Copy)]
pub struct Pick {
    source: i64,
    copy: i64,
}

impl Pick {
    /// What the summary of `snapshot` says, if it is such a one.
    pub fn of(snapshot: &SnapshotRef) -> Option<Self> {
        let source = snapshot.summary().additional_properties.get(SOURCE_SNAPSHOT)?.parse().ok()?;
        Some(Self { source, copy: snapshot.snapshot_id() })
    }
}

impl Tasks {
    /// What the versions of the sources of `picks` have built of `files`, which have no deletes. The
    /// segments that `main` already `has` are of no use.
    pub async fn borrow(
        &self,
        picks: &[Pick],
        files: &[&LiveFile],
        has: &Contents,
    ) -> Result<Vec<Built>> {
        let mut borrowed = Vec::new();
        for &Pick { source, copy } in picks {
            let picked = files.iter().filter(|file| file.added_by == Some(copy));
            let wanted: HashMap<_, _> = picked.map(|file| (&*file.location, *file)).collect();
            if !wanted.is_empty()
                && let Some(entry) = self.planner.versions_of(&[source]).await?.pop()
                && let Some(staged) = self.planner.load(entry.root).await?
                && self.planner.can_reuse(&self.shape, &staged.version).await?
            {
                let staged = (source, &*staged.version.contents);
                borrowed.push(self.borrow_from(staged, &wanted, has).await?);
            }
        }
        borrowed.retain(|built| !built.pieces.is_empty());
        Ok(borrowed)
    }

    /// The segments of `staged` that hold only `wanted` files, and between them all rows of those.
    async fn borrow_from(
        &self,
        (source, staged): (i64, &Contents),
        wanted: &HashMap<&str, &LiveFile>,
        has: &Contents,
    ) -> Result<Built> {
        let damaged = self.planner.site.damaged.borrow().clone();
        let is_whole = |file: &&LiveFile| {
            let entry = staged.files().get(&file.location);
            entry.is_some_and(|one| {
                let mut as_staged = LiveFile { added_by: Some(source), ..LiveFile::clone(file) };
                as_staged.facts.sequence_number = one.facts.sequence_number;
                one.listed().has_rows_of(&as_staged) && !damaged.contains(&one.page_map.id)
            }) && staged.live_rows_of(&file.location) == file.rows
        };
        let mut files: HashSet<&str> =
            wanted.values().copied().filter(is_whole).map(|file| &*file.location).collect();
        if files.is_empty() {
            return Ok(Built::default());
        }
        let in_main: HashSet<_> = has.segments.iter().map(|entry| entry.segment.id).collect();
        let finders = self.planner.row_finders(&staged.segments).await?;
        let mut holders = staged.segments.iter().zip(&finders).collect_vec();
        // A segment that cannot be borrowed rules out its files, and they their other segments.
        while let Some(index) = holders.iter().position(|(entry, finder)| {
            in_main.contains(&entry.segment.id)
                || !finder.files().iter().all(|at| files.contains(&**at))
        }) {
            holders.remove(index).1.files().iter().for_each(|at| _ = files.remove(&**at));
        }
        let piece = |location: &&str| {
            let entry = staged.files().get(location).expect("it is whole");
            (entry.location.clone(), entry.rows, Some(entry.page_map))
        };
        let pieces: Vec<(Arc<str>, _, _)> = files.iter().map(piece).collect();
        let segments = holders.into_iter().map(|(entry, _)| *entry).collect_vec();
        let held: u64 = segments.iter().map(|entry| u64::from(entry.live)).sum();
        // They differ if the version has lost a segment.
        if held != pieces.iter().map(|(_, rows, _)| rows).sum::<u64>() {
            return Ok(Built::default());
        }
        let read = async |entry: SegmentEntry| {
            self.vectors_of(&entry).await.map(|v| (entry.segment.id, v))
        };
        let vectors = stream::iter(segments.clone()).map(read).buffered(PARALLEL_HEADERS);
        Ok(Built { vectors: vectors.try_collect().await?, segments, pieces })
    }
}
