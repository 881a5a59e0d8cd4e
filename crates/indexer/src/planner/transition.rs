//! Takes an index from one set of files to another.
//!
//! A transition has two halves. [`Transition::prepare`] does all that depends only on the
//! snapshot's files, so many transitions prepare at once. [`Prepared::apply`] needs the version
//! before, so transitions apply in order.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Diff, Inventory, LiveFile, Manifest, Table};
use lakepin_version::{FileEntry, SegmentEntry, Strays};
use roaring::RoaringTreemap;

use super::keys::{Keys, Positions};
use super::staged::Pick;
use super::tasks::Tasks;
use crate::jobs::{Built, Piece, Remap, Surveyed};
use crate::plan::contents::Contents;
use crate::{Error, Result};

/// A rewrite of more rows than this is sampled. If it keeps none of them, as when every vector is
/// replaced, matching its rows would only put off building them.
const LARGEST_UNSAMPLED_ROWS: u64 = 2_000_000;

/// A change that the index is to follow.
pub struct Transition {
    /// The change.
    pub diff: Diff,
    /// The files that it leads to.
    pub target: Inventory,
    /// Whether it starts from nothing.
    pub is_first: bool,
    /// The cherry-picks that it may span, whose sources' versions have the rows that they add.
    pub picks: Vec<Pick>,
}

/// A transition whose new files have been read.
pub struct Prepared {
    transition: Transition,
    /// Each added file is either indexed, or surveyed because it may hold rows of removed ones.
    built: Vec<Built>,
    surveyed: Vec<Surveyed>,
    /// What the deletes that were read remove from the files that stay.
    dying: Positions,
}

impl Transition {
    /// The transition from `base` to the snapshot of `table` that has these `manifests`.
    pub async fn between(base: &Inventory, table: &Table, manifests: &[Manifest]) -> Result<Self> {
        let (diff, target) = base.diff(table, manifests).await?;
        Ok(Self { diff, target, is_first: base.files().len() == 0, picks: Vec::new() })
    }

    /// Reads the new data files and delete files. The `recent` version need not be the one that the
    /// transition is applied to, since it only helps to choose the quickest way.
    pub async fn prepare(
        self,
        keys: &Arc<Keys>,
        recent: &Contents,
        tasks: &Tasks,
    ) -> Result<Prepared> {
        let diff = &self.diff;
        let by_key = keys.deleted(diff, &self.target, tasks);
        let equalities = diff.new_equalities.iter().chain(&diff.old_equalities);
        let newest_equality = equalities.map(|delete| delete.file.sequence_number).max();
        let oldest_added = diff.added.first().map(|file| file.facts.sequence_number);
        let read = async {
            // An upsert's deletes spare its own rows, which therefore need not wait for them.
            if newest_equality <= oldest_added {
                let none = Positions::new();
                return tokio::try_join!(self.read_added(&none, recent, tasks), by_key);
            }
            let by_key = by_key.await?;
            Ok((self.read_added(&by_key, recent, tasks).await?, by_key))
        };
        let by_position = tasks.deletes(diff.shrunk.iter().chain(&diff.doubtful));
        let (((built, surveyed), mut dying), by_position) = tokio::try_join!(read, by_position)?;
        diff.added.iter().for_each(|file| _ = dying.remove(&file.location));
        for (location, positions) in by_position {
            *dying.entry(location).or_default() |= positions;
        }
        Ok(Prepared { transition: self, built, surveyed, dying })
    }

    /// Indexes the added files, or surveys them if their rows may be indexed already.
    async fn read_added(
        &self,
        dead: &Positions,
        recent: &Contents,
        tasks: &Tasks,
    ) -> Result<(Vec<Built>, Vec<Surveyed>)> {
        let Diff { added, removed, .. } = &self.diff;
        let is_whole =
            |file: &&LiveFile| file.deletes.is_empty() && !dead.contains_key(&file.location);
        let whole = added.iter().filter(is_whole).collect_vec();
        let mut built = tasks.borrow(&self.picks, &whole, recent).await?;
        let borrowed: HashSet<_> =
            built.iter().flat_map(|one| &one.pieces).map(|one| &one.0).collect();
        let piece = |file: &LiveFile| Piece::whole(file.clone()).without(dead.get(&file.location));
        let unread = added.iter().filter(|file| !borrowed.contains(&file.location));
        let pieces = unread.map(piece).collect_vec();

        let rows: u64 = pieces.iter().map(|piece| piece.positions.len()).sum();
        let is_sampled = rows > LARGEST_UNSAMPLED_ROWS
            && removed.iter().all(|file| recent.files().get(file).is_some());
        if !removed.is_empty()
            && (!is_sampled || tasks.recognises_any(&pieces, recent, removed).await?)
        {
            return Ok((built, tasks.survey(&pieces).await?));
        }
        built.extend(tasks.build(pieces).await?);
        Ok((built, Vec::new()))
    }
}

impl Prepared {
    /// The version that follows `base`, checked for coverage.
    pub async fn apply(self, base: &Contents, tasks: &Tasks) -> Result<Contents> {
        let Self { transition: Transition { diff, target, .. }, mut built, mut surveyed, dying } =
            self;
        let mut contents = base.clone();
        contents.begin(&diff, target);
        let (mut gone, lost) = match surveyed[..] {
            [] => (BTreeSet::new(), diff.removed),
            _ => (diff.removed, BTreeSet::new()),
        };
        mask(&mut contents, &lost, &dying, tasks).await?;
        let revived = restate(&mut contents, &diff.doubtful, &dying);

        // A mask never shrinks. A file whose rows have come back is taken as removed and added.
        gone.extend(revived.iter().map(|file| file.location.clone()));
        let piece =
            |file: &&LiveFile| Piece::whole((*file).clone()).without(dying.get(&file.location));
        surveyed.extend(tasks.survey(&revived.iter().map(piece).collect_vec()).await?);
        let files: HashMap<&str, &LiveFile> =
            diff.added.iter().chain(revived).map(|file| (&*file.location, file)).collect();

        let pieces = built.iter().flat_map(|built| &built.pieces);
        for (location, pieces) in pieces.into_group_map_by(|(location, ..)| location) {
            let page_map = pieces.iter().find_map(|(_, _, page_map)| *page_map);
            let page_map =
                page_map.ok_or_else(|| Error::Bug(format!("{location} is not mapped")))?;
            let live = pieces.iter().map(|(_, live, _)| live).sum();
            contents.set_file(FileEntry::new(files[&**location], page_map, live));
        }
        for file in &surveyed {
            contents.set_file(FileEntry::new(
                files[&*file.location],
                file.page_map,
                file.live.len(),
            ));
        }
        let gone_rows = base.live_rows_in(&gone);
        let unmatched = remap(&mut contents, (gone, gone_rows), surveyed, tasks).await?;
        let piece = |(location, positions): (Arc<str>, RoaringTreemap)| {
            let file = LiveFile { deletes: Vec::new(), ..files[&*location].clone() };
            let page_map = contents.files().get(&location).map(|entry| entry.page_map);
            Piece { page_map, ..Piece::of(file, positions) }
        };
        built.extend(tasks.build(unmatched.into_iter().map(piece).collect()).await?);

        add_segments(&mut contents, built, tasks).await?;
        contents.check_coverage()?;
        Ok(contents)
    }
}

/// Masks the `dying` positions, and all rows of the `gone` files.
async fn mask(
    contents: &mut Contents,
    gone: &BTreeSet<Arc<str>>,
    dying: &Positions,
    tasks: &Tasks,
) -> Result<()> {
    let losers = tasks.holding(&contents.segments, gone).await?;
    let is_emptied = |files: &[Arc<str>]| files.iter().all(|at| contents.files().get(at).is_none());
    let emptied = losers.into_iter().filter(|(_, finder)| is_emptied(finder.files()));
    let emptied = emptied.map(|(entry, _)| SegmentEntry { live: 0, ..entry }).collect_vec();
    contents.update_segments(emptied);

    let killed = tasks.kill(&contents.segments, dying, gone).await?;
    contents.update_segments(killed.segments);
    for (location, rows) in killed.deaths.into_iter().filter(|(file, _)| !gone.contains(file)) {
        contents.add_deaths(location, rows);
    }
    Ok(())
}

/// Brings the entries of `doubtful` files up to date with their manifests. Returns those that have
/// rows which were dead before and are not among the `deleted` now.
fn restate<'a>(
    contents: &mut Contents,
    doubtful: &'a [LiveFile],
    deleted: &Positions,
) -> Vec<&'a LiveFile> {
    let mut revived = Vec::new();
    for file in doubtful {
        let live = contents.live_rows_of(&file.location);
        let entry = contents.files().get(&file.location).expect("the inventory had it");
        if entry.listed().digest() != file.digest() {
            contents.set_file(FileEntry::new(file, entry.page_map, live));
        }
        if live + deleted.get(&file.location).map_or(0, RoaringTreemap::len) != file.rows {
            revived.push(file);
        }
    }
    revived
}

/// Moves the rows of `gone` files to their places in `arrivals`, and masks those that have none.
/// Returns the arrivals' rows that no segment holds.
async fn remap(
    contents: &mut Contents,
    (gone, gone_rows): (BTreeSet<Arc<str>>, u64),
    arrivals: Vec<Surveyed>,
    tasks: &Tasks,
) -> Result<Vec<(Arc<str>, RoaringTreemap)>> {
    let mut unmatched = Vec::new();
    for (position, arrivals) in
        rounds(arrivals, &gone, tasks.match_rows()).into_iter().with_position()
    {
        let last = matches!(position, itertools::Position::Last | itertools::Position::Only);
        let donors = tasks.holding(&contents.segments, &gone).await?;
        let donors = donors.into_iter().map(|(entry, _)| entry).collect();
        let locations = arrivals.iter().map(|file| file.location.clone()).collect_vec();
        let remap = Remap { donors, gone: gone.clone(), gone_rows, arrivals, last };
        let remapped = tasks.remap(remap).await?;
        contents.update_segments(remapped.segments);
        unmatched.extend(locations.into_iter().zip(remapped.unmatched));
    }
    unmatched.retain(|(_, positions)| !positions.is_empty());
    Ok(unmatched)
}

/// Splits `arrivals` so that each round's rows fit in memory. Files that are also `gone` all go in
/// the last round, since a later one would take the rows that had moved into them for lost.
fn rounds(
    arrivals: Vec<Surveyed>,
    gone: &BTreeSet<Arc<str>>,
    most_rows: u64,
) -> Vec<Vec<Surveyed>> {
    let mut rounds: Vec<Vec<Surveyed>> = Vec::new();
    let (mut rows, mut is_last) = (0, false);
    for file in arrivals.into_iter().sorted_by_key(|file| gone.contains(&file.location)) {
        if rounds.is_empty() || (rows + file.live.len() > most_rows && !is_last) {
            rounds.push(Vec::new());
            rows = 0;
        }
        rows += file.live.len();
        is_last = gone.contains(&file.location);
        rounds.last_mut().expect("a round was begun").push(file);
    }
    rounds
}

async fn add_segments(contents: &mut Contents, built: Vec<Built>, tasks: &Tasks) -> Result<()> {
    let mut new = Strays::new();
    for Built { segments, vectors, .. } in built {
        contents.segments.extend(segments);
        new.extend(vectors);
    }
    tasks.settle_dimensions(contents, new).await
}
