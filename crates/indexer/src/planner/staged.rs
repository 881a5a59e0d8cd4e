//! Takes up work that was done before a commit reached `main`.
//!
//! A snapshot on another branch gets its version in the background, like any that `main` skipped.
//! When `main` is moved to it, the planner goes on from that version. When it is cherry-picked,
//! or the version lacks a column that an alter has added, the segments that hold its files are
//! borrowed from there. No other commit borrows, since a file that merely has the name of a staged
//! one may have been written anew.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{LiveFile, Snapshot};
use lakepin_version::{SegmentEntry, VersionEntry, Versions};

use super::load::VersionLoader;
use super::reuse::can_reuse;
use super::supplementer::{Gain, Supplementer};
use super::tasks::Tasks;
use super::version::Base;
use crate::Result;
use crate::jobs::Built;
use crate::plan::contents::Contents;
use crate::plan::holes::Holes;
use crate::site::Site;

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

/// A snapshot whose files have reached `main`.
#[derive(Clone, Copy)]
struct Staged {
    source: i64,
    /// Its cherry-pick, unless `main` has the snapshot itself.
    copy: Option<i64>,
}

impl Staged {
    /// The one that the summary of `snapshot` names, if that is a cherry-pick.
    fn picked_by(snapshot: &Snapshot) -> Option<Self> {
        let source = snapshot.summary().picked_from?;
        Some(Self { source, copy: Some(snapshot.snapshot_id()) })
    }

    fn may_have(self, file: &LiveFile) -> bool {
        self.copy.is_none() || file.added_by == self.copy
    }

    /// Whether its `own` file has the rows of a `file` of `main`.
    fn is_same(self, own: &LiveFile, file: &LiveFile) -> bool {
        let mut as_staged = file.clone();
        if self.copy.is_some() {
            as_staged.added_by = Some(self.source);
            as_staged.facts.sequence_number = own.facts.sequence_number;
        }
        own.has_rows_of(&as_staged)
    }
}

/// The versions of some staged snapshots.
#[derive(Clone)]
pub struct StagedSegments {
    loader: Arc<VersionLoader>,
    staged: Vec<Staged>,
}

impl StagedSegments {
    /// That for the cherry-picks among `snapshots`, and for the last of their own `versions`.
    pub fn new(
        loader: Arc<VersionLoader>,
        snapshots: &[Snapshot],
        versions: &[VersionEntry],
    ) -> Self {
        let reached = versions.last().and_then(|entry| entry.snapshot_id);
        let reached = reached.map(|source| Staged { source, copy: None });
        let picked = snapshots.iter().filter_map(Staged::picked_by);
        Self { loader, staged: picked.chain(reached).collect() }
    }

    /// What those versions have built of `files`, which have no deletes. The segments that `main`
    /// already `has`, or that its directories still cover, are of no use. Nor is one twice.
    pub async fn holding(
        &self,
        files: &[&LiveFile],
        has: &Contents,
        tasks: &Tasks,
    ) -> Result<Vec<Built>> {
        let (mut borrowed, mut in_main) = (Vec::<Built>::new(), HashSet::new());
        let mut found = HashSet::new();
        for &staged in &self.staged {
            let wanted =
                files.iter().filter(|it| staged.may_have(it) && !found.contains(&it.location));
            let wanted: HashMap<_, _> = wanted.map(|file| (&*file.location, *file)).collect();
            if !wanted.is_empty()
                && let Some(entry) = versions_of(&tasks.site, &[staged.source]).await?.pop()
                && let Some(Base { version, .. }) = self.loader.load(entry.root).await?
                && can_reuse(&tasks.site, &tasks.shape.narrowed_to(&version.root), &version).await?
            {
                let gain = Gain::of(&version.root, &tasks.shape);
                // The pipeline could have started from this version, and chose another.
                if staged.copy.is_none() && gain.columns.is_empty() {
                    continue;
                }
                if in_main.is_empty() {
                    in_main.extend(has.parts());
                }
                let mut built =
                    borrow_from((staged, &version.contents), &wanted, &in_main, tasks).await?;
                if !gain.columns.is_empty() {
                    let supplementer = Supplementer::new(gain, tasks.clone());
                    let wide = supplementer.supplement_uncovered(built.segments).await?;
                    let Some(wide) = wide else { continue };
                    built.segments = wide;
                }
                in_main.extend(built.segments.iter().map(|it| it.segment.id));
                found.extend(built.pieces.iter().map(|(location, ..)| location.clone()));
                borrowed.push(built);
            }
        }
        borrowed.retain(|built| !built.pieces.is_empty());
        Ok(borrowed)
    }
}

/// The segments of `staged` that hold only `wanted` files, and between them all rows of those.
async fn borrow_from(
    (snapshot, staged): (Staged, &Contents),
    wanted: &HashMap<&str, &LiveFile>,
    in_main: &HashSet<ObjectId>,
    tasks: &Tasks,
) -> Result<Built> {
    let locations = wanted.values().map(|file| file.location.clone()).collect();
    let records = staged.files().find(locations).await?;
    let is_whole = |file: &&LiveFile| {
        let record = records.get(&file.location);
        record.is_some_and(|one| snapshot.is_same(&one.file, file) && one.live == file.rows)
            && !staged.inventory.distrusts(&file.location)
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
    Ok(Built {
        vectors: vectors.try_collect().await?,
        segments,
        files,
        pieces,
        holes: Holes::new(),
    })
}
