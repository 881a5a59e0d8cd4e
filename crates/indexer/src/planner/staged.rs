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
use lakepin_blocks::ObjectId;
use lakepin_lake::LiveFile;
use lakepin_version::{SegmentEntry, VersionEntry, Versions};

use super::load::VersionLoader;
use super::reuse::can_reuse;
use super::tasks::Tasks;
use crate::Result;
use crate::jobs::Built;
use crate::plan::contents::Contents;
use crate::site::Site;

/// The property of a snapshot's summary that names the one that it was cherry-picked from.
const SOURCE_SNAPSHOT: &str = "source-snapshot-id";
const PARALLEL_HEADERS: usize = 32;

/// The published versions of any of `snapshots`.
pub async fn versions_of(site: &Site, snapshots: &[i64]) -> Result<Vec<VersionEntry>> {
    if snapshots.is_empty() {
        return Ok(Vec::new());
    }
    let mut state = site.state();
    let versions = Versions::load_what_is_left(&mut state, &site.store).await?;
    Ok(snapshots.iter().filter_map(|id| versions.entry(*id)).collect())
}

/// A snapshot that was cherry-picked from another.
#[derive(Clone, Copy)]
struct Pick {
    source: i64,
    copy: i64,
}

impl Pick {
    /// What the summary of `snapshot` says, if it is such a one.
    fn of(snapshot: &SnapshotRef) -> Option<Self> {
        let source = snapshot.summary().additional_properties.get(SOURCE_SNAPSHOT)?.parse().ok()?;
        Some(Self { source, copy: snapshot.snapshot_id() })
    }
}

/// The versions of the sources of some cherry-picks.
#[derive(Clone)]
pub struct Lender {
    loader: Arc<VersionLoader>,
    picks: Vec<Pick>,
}

impl Lender {
    /// That for the cherry-picks among `snapshots`.
    pub fn new(loader: Arc<VersionLoader>, snapshots: &[SnapshotRef]) -> Self {
        Self { loader, picks: snapshots.iter().filter_map(Pick::of).collect() }
    }

    /// What those versions have built of `files`, which have no deletes. The segments that `main`
    /// already `has`, or that its directories still cover, are of no use. Nor is one twice.
    pub async fn lend(
        &self,
        files: &[&LiveFile],
        has: &Contents,
        tasks: &Tasks,
    ) -> Result<Vec<Built>> {
        let (mut borrowed, mut in_main) = (Vec::<Built>::new(), HashSet::new());
        for &Pick { source, copy } in &self.picks {
            let picked = files.iter().filter(|file| file.added_by == Some(copy));
            let wanted: HashMap<_, _> = picked.map(|file| (&*file.location, *file)).collect();
            if !wanted.is_empty()
                && let Some(entry) = versions_of(&tasks.site, &[source]).await?.pop()
                && let Some(staged) = self.loader.load(entry.root).await?
                && can_reuse(&tasks.site, &tasks.shape, &staged.version).await?
            {
                let staged = (source, &*staged.version.contents);
                match borrowed.last() {
                    None => in_main.extend(has.parts()),
                    Some(last) => in_main.extend(last.segments.iter().map(|it| it.segment.id)),
                }
                borrowed.push(borrow_from(staged, &wanted, &in_main, tasks).await?);
            }
        }
        borrowed.retain(|built| !built.pieces.is_empty());
        Ok(borrowed)
    }
}

/// The segments of `staged` that hold only `wanted` files, and between them all rows of those.
async fn borrow_from(
    (source, staged): (i64, &Contents),
    wanted: &HashMap<&str, &LiveFile>,
    in_main: &HashSet<ObjectId>,
    tasks: &Tasks,
) -> Result<Built> {
    let locations = wanted.values().map(|file| file.location.clone()).collect();
    let records = staged.files().find(locations).await?;
    let is_whole = |file: &&LiveFile| {
        records.get(&file.location).is_some_and(|one| {
            let mut as_staged = LiveFile { added_by: Some(source), ..LiveFile::clone(file) };
            as_staged.facts.sequence_number = one.file.facts.sequence_number;
            one.file.has_rows_of(&as_staged) && one.live == file.rows
        }) && !staged.inventory.distrusts(&file.location)
    };
    let mut files: HashSet<&str> =
        wanted.values().copied().filter(is_whole).map(|file| &*file.location).collect();
    if files.is_empty() {
        return Ok(Built::default());
    }
    let candidates =
        staged.holders(records.values()).into_iter().map(|(entry, _)| entry).collect_vec();
    let lists = candidates.iter().map(|entry| tasks.site.files_of(entry)).collect_vec();
    let lists: Vec<_> = stream::iter(lists).buffered(PARALLEL_HEADERS).try_collect().await?;
    let mut holders = candidates.iter().zip(&lists).collect_vec();
    // A segment that cannot be borrowed rules out its files, and they their other segments.
    while let Some(index) = holders.iter().position(|(entry, listed)| {
        in_main.contains(&entry.segment.id)
            || !listed.iter().all(|it| files.contains(&*it.file.location))
    }) {
        holders.remove(index).1.iter().for_each(|it| _ = files.remove(&*it.file.location));
    }
    let pieces =
        files.iter().map(|at| (wanted[at].location.clone(), wanted[at].rows, None)).collect_vec();
    let segments = holders.into_iter().map(|(entry, _)| entry.clone()).collect_vec();
    let held: u64 = segments.iter().map(|entry| u64::from(entry.live)).sum();
    // They differ if the version has lost a segment.
    if held != pieces.iter().map(|(_, rows, _)| rows).sum::<u64>() {
        return Ok(Built::default());
    }
    let (segments, files): (Vec<_>, _) = tasks.restate(segments, wanted).await?.into_iter().unzip();
    let read = async |entry: SegmentEntry| {
        tasks.segments.vectors_of(&entry).await.map(|v| (entry.segment.id, v))
    };
    let vectors = stream::iter(segments.clone()).map(read).buffered(PARALLEL_HEADERS);
    Ok(Built { vectors: vectors.try_collect().await?, segments, files, pieces })
}
