//! Takes an index from one set of files to another.
//!
//! A transition has two halves. [`Transition::prepare`] does all that depends only on the
//! snapshot's files, so many transitions prepare at once. [`Prepared::apply`] needs the version
//! before, so transitions apply in order.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Diff, Inventory, LiveFile, key_of};
use lakepin_version::Strays;
use roaring::RoaringTreemap;

use super::keys::{self, KeyIndex};
use super::lists::ByLocation;
use super::staged::StagedSegments;
use super::tasks::{Positions, Tasks};
use crate::Result;
use crate::jobs::{Built, FilePiece, Remap, Surveyed};
use crate::ledger_run::FileRecord;
use crate::plan::contents::Contents;
use crate::plan::files::{Records, records_in};
use crate::plan::holes::Holes;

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
    /// Whether it is part of a stepwise change, which checks the coverage at its end.
    pub is_step: bool,
    /// Has the rows that any cherry-picks which it spans have added.
    pub staged: Option<StagedSegments>,
}

/// A transition whose new files have been read.
pub struct Prepared {
    transition: Transition,
    keys: Arc<KeyIndex>,
    /// Each added file is either indexed, or surveyed because it may hold rows of removed ones.
    built: Vec<Built>,
    surveyed: (Vec<Surveyed>, Holes),
    /// What the deletes that were read remove from the files that stay.
    dying: Positions,
}

impl Transition {
    /// The `tasks`, sized for it.
    pub async fn size(&self, mut tasks: Tasks) -> Result<Tasks> {
        tasks.table_rows = self.target.sums().rows;
        if self.is_first {
            tasks.size_for_first(tasks.table_rows, self.diff.added.first()).await?;
        }
        Ok(tasks)
    }

    /// The version that it leads to from `base`.
    pub async fn take(
        self,
        base: &Contents,
        keys: &Arc<KeyIndex>,
        tasks: &Tasks,
    ) -> Result<Contents> {
        self.prepare(keys, base, tasks).await?.apply(base, tasks).await
    }

    /// Reads the new data files and delete files. The `recent` version need not be the one that the
    /// transition is applied to, since it only helps to choose the quickest way.
    pub async fn prepare(
        self,
        keys: &Arc<KeyIndex>,
        recent: &Contents,
        tasks: &Tasks,
    ) -> Result<Prepared> {
        let diff = &self.diff;
        let by_key = keys::deleted(keys, diff, &self.target, tasks);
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
        Ok(Prepared { transition: self, keys: keys.clone(), built, surveyed, dying })
    }

    /// Indexes the added files, or surveys them if their rows may be indexed already.
    async fn read_added(
        &self,
        dead: &Positions,
        recent: &Contents,
        tasks: &Tasks,
    ) -> Result<(Vec<Built>, (Vec<Surveyed>, Holes))> {
        let Diff { added, removed, .. } = &self.diff;
        let is_whole =
            |file: &&LiveFile| file.deletes.is_empty() && !dead.contains_key(&file.location);
        let whole = added.iter().filter(is_whole).collect_vec();
        let mut built = match &self.staged {
            Some(staged) => staged.holding(&whole, recent, tasks).await?,
            None => Vec::new(),
        };
        let borrowed: HashSet<_> =
            built.iter().flat_map(|one| &one.pieces).map(|one| &one.0).collect();
        let piece =
            |file: &LiveFile| FilePiece::whole(file.clone()).without(dead.get(&file.location));
        let unread = added.iter().filter(|file| !borrowed.contains(&file.location));
        let pieces = unread.map(piece).collect_vec();

        let rows: u64 = pieces.iter().map(|piece| piece.positions.len()).sum();
        let is_sampled = rows > LARGEST_UNSAMPLED_ROWS;
        if !removed.is_empty()
            && !are_holes(removed, recent).await?
            && (!is_sampled || tasks.recognises_any(&pieces, recent, removed).await?)
        {
            return Ok((built, tasks.survey(&pieces).await?));
        }
        built.extend(tasks.build(pieces).await?);
        Ok((built, Default::default()))
    }
}

impl Prepared {
    /// The version that follows `base`, checked for coverage.
    pub async fn apply(mut self, base: &Contents, tasks: &Tasks) -> Result<Contents> {
        if self.transition.staged.is_some() && self.has_segments_of(base) {
            // A transition that was prepared beside this one has borrowed the same segment.
            self = Box::pin(self.transition.prepare(&self.keys, base, tasks)).await?;
        }
        let Self {
            transition: Transition { diff, target, is_step, .. },
            keys,
            mut built,
            surveyed: (mut surveyed, holes),
            dying,
        } = self;
        let doubtful = diff.doubtful.iter().map(|file| &file.location);
        let refiled = diff.slots.iter().filter(|(_, [old, _])| old.file.is_some()).map(|it| *it.0);
        let touched = dying.keys().chain(doubtful).map(|location| key_of(location)).chain(refiled);
        let (before, ()) = tokio::try_join!(
            base.files().filed(touched.unique().collect()),
            keys.forget(&tasks.site, &diff.replaced, &target),
        )?;
        let mut draft =
            VersionDraft { contents: base.clone(), records: records_in(&before), tasks };
        draft.contents.begin(&diff, target);
        draft.contents.holes.extend(holes);

        let lost = if surveyed.is_empty() { diff.removed.clone() } else { BTreeSet::new() };
        draft.mask(&lost, &dying).await?;
        let revived = draft.restate(&diff.doubtful, &dying).await?;
        // A mask never shrinks. A file whose rows have come back is taken as removed and added.
        let gone = diff.removed.iter().chain(revived.iter().map(|file| &file.location));
        let mut gone: Records = gone.filter_map(|at| draft.records.remove_entry(at)).collect();
        gone.retain(|location, _| !lost.contains(location));
        let piece =
            |file: &&LiveFile| FilePiece::whole((*file).clone()).without(dying.get(&file.location));
        let (more, holes) = tasks.survey(&revived.iter().map(piece).collect_vec()).await?;
        surveyed.extend(more);
        draft.contents.holes.extend(holes);

        let new = diff.added.iter().chain(revived);
        draft.records.extend(new.map(|file| (file.location.clone(), FileRecord::new(file, 0))));
        for (location, live, _) in built.iter().flat_map(|built| &built.pieces) {
            draft.record(location).live += live;
        }
        for Surveyed { entry, live, .. } in &surveyed {
            draft.record(&entry.file.location).live = live.len();
        }
        let unmatched = draft.remap(&gone, surveyed).await?;
        built.extend(draft.build_unmatched(unmatched).await?);
        draft.add_segments(built).await?;

        let VersionDraft { mut contents, records, .. } = draft;
        contents.refile(before, records, &diff.slots);
        if is_step { contents.check_coverage_so_far() } else { contents.check_coverage() }?;
        tasks.page_out(&mut contents).await?;
        Ok(contents)
    }

    fn has_segments_of(&self, base: &Contents) -> bool {
        let segments = self.built.iter().flat_map(|built| &built.segments);
        let own: HashSet<_> = segments.map(|entry| entry.segment.id).collect();
        base.parts().any(|part| own.contains(&part))
    }
}

/// A version in the making.
struct VersionDraft<'a> {
    contents: Contents,
    /// Those of the files that the transition touches.
    records: Records,
    tasks: &'a Tasks,
}

impl VersionDraft<'_> {
    fn record(&mut self, location: &str) -> &mut FileRecord {
        self.records.get_mut(location).expect("the inventory has it")
    }

    /// Masks the `dying` positions, and all rows of the `gone` files.
    async fn mask(&mut self, gone: &BTreeSet<Arc<str>>, dying: &Positions) -> Result<()> {
        let losing = dying.iter().filter(|(_, rows)| !rows.is_empty()).map(|(file, _)| file);
        let holders =
            self.contents.holders(losing.chain(gone).filter_map(|at| self.records.get(at)));
        let killed = self.tasks.kill(holders, dying, gone).await?;
        self.contents.update_segments(killed.segments);
        for (location, rows) in killed.deaths {
            match gone.contains(&location) {
                true => self.contents.gone_rows += rows,
                false => self.record(&location).live -= rows,
            }
        }
        Ok(())
    }

    /// Brings what it says of `doubtful` files up to date with their manifests. Returns those that have
    /// rows which were dead before and are not among the `deleted` now.
    async fn restate<'a>(
        &mut self,
        doubtful: &'a [LiveFile],
        deleted: &Positions,
    ) -> Result<Vec<&'a LiveFile>> {
        let (mut revived, mut restated) = (Vec::new(), ByLocation::new());
        for file in doubtful {
            let record = self.record(&file.location);
            if record.file.digest() != file.digest() {
                record.file = Arc::new(file.without_deletes());
                restated.insert(&file.location, file);
            }
            if record.live + deleted.get(&file.location).map_or(0, RoaringTreemap::len) != file.rows
            {
                revived.push(file);
            }
        }
        let holders = self.contents.holders(restated.keys().map(|at| &self.records[*at]));
        let holders = holders.into_iter().map(|(entry, _)| entry).collect();
        let relisted = self.tasks.restate(holders, &restated).await?;
        self.contents.update_segments(relisted.into_iter().map(|(entry, _)| entry));
        Ok(revived)
    }

    /// Moves the rows of the files of some `records`, which have gone, to their places in `arrivals`, and
    /// masks those that have none. Returns the arrivals' rows that no segment holds.
    async fn remap(
        &mut self,
        records: &Records,
        arrivals: Vec<Surveyed>,
    ) -> Result<Vec<FilePiece>> {
        let gone: BTreeSet<_> = records.keys().cloned().collect();
        let gone_rows = records.values().map(|record| record.live).sum();
        self.contents.gone_rows += gone_rows;
        let (mut rounds, mut unmatched) =
            (rounds(arrivals, &gone, self.tasks.match_rows()).into_iter(), Vec::new());
        while let Some(arrivals) = rounds.next() {
            let donors = self.contents.holders(records.values());
            let donors = donors.into_iter().map(|(entry, _)| entry).collect();
            let files = arrivals.iter().map(|it| it.entry.clone()).collect_vec();
            let remap =
                Remap { donors, gone: gone.clone(), gone_rows, arrivals, last: rounds.len() == 0 };
            let remapped = self.tasks.remap(remap).await?;
            for (entry, taken) in remapped.segments.iter().zip(remapped.taken) {
                let lot = self.contents.lot_for(entry.segment.id);
                for index in taken {
                    self.record(&files[index as usize].file.location).lots.push(lot);
                }
            }
            self.contents.update_segments(remapped.segments);
            let rest =
                files.into_iter().zip(remapped.unmatched).filter(|(_, rows)| !rows.is_empty());
            unmatched.extend(rest.map(|(it, rows)| FilePiece {
                page_map: Some(it.page_map),
                ..FilePiece::of(it.file, rows)
            }));
        }
        Ok(unmatched)
    }

    /// Indexes the surveyed rows that no segment holds. Their files' records count them already.
    async fn build_unmatched(&mut self, pieces: Vec<FilePiece>) -> Result<Vec<Built>> {
        let rows =
            pieces.iter().map(|it| (it.file.location.clone(), it.positions.len())).collect_vec();
        let built = self.tasks.build(pieces).await?;
        let holes: HashSet<_> = built.iter().flat_map(|it| it.holes.keys()).collect();
        for (location, rows) in rows.iter().filter(|(location, _)| holes.contains(location)) {
            self.record(location).live -= rows;
        }
        Ok(built)
    }

    async fn add_segments(&mut self, built: Vec<Built>) -> Result<()> {
        let mut new = Strays::new();
        for Built { segments, files, vectors, holes, .. } in built {
            self.contents.holes.extend(holes);
            for (entry, files) in segments.iter().zip(files) {
                let lot = self.contents.lot_for(entry.segment.id);
                files.iter().for_each(|(location, _)| self.record(location).lots.push(lot));
            }
            self.contents.segments.extend(segments);
            new.extend(vectors);
        }
        self.tasks.settle_dimensions(&mut self.contents, new).await
    }
}

/// Whether `files` were all holes of a `recent` version, so that it has no row that could have moved.
async fn are_holes(files: &BTreeSet<Arc<str>>, recent: &Contents) -> Result<bool> {
    if !files.iter().all(|file| recent.inventory.distrusts(file)) {
        return Ok(false);
    }
    let records = recent.files().find(files.iter().cloned().collect()).await?;
    Ok(records.values().all(|record| record.live == 0))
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
    for file in arrivals.into_iter().sorted_by_key(|it| gone.contains(&it.entry.file.location)) {
        if rounds.is_empty() || (rows + file.live.len() > most_rows && !is_last) {
            rounds.push(Vec::new());
            rows = 0;
        }
        rows += file.live.len();
        is_last = gone.contains(&file.entry.file.location);
        rounds.last_mut().expect("a round was begun").push(file);
    }
    rounds
}
