//! Takes an index from one set of files to another.
//!
//! A transition has two halves. [`Transition::prepare`] does all that depends only on the
//! snapshot's files, so many transitions prepare at once. [`Prepared::apply`] needs the version
//! before, so transitions apply in order.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Diff, Inventory, LiveFile, key_of};

use super::draft::VersionDraft;
use super::keys::{self, KeyIndex};
use super::staged::StagedSegments;
use super::tasks::{Positions, Tasks};
use crate::Result;
use crate::jobs::{Built, FilePiece, Surveyed};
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

/// Whether `files` were all holes of a `recent` version, so that it has no row that could have moved.
async fn are_holes(files: &BTreeSet<Arc<str>>, recent: &Contents) -> Result<bool> {
    if !files.iter().all(|file| recent.inventory.distrusts(file)) {
        return Ok(false);
    }
    let records = recent.files().find(files.iter().cloned().collect()).await?;
    Ok(records.values().all(|record| record.live == 0))
}
