//! Takes an index from one set of files to another.
//!
//! A step has two halves. [`Step::prepare`] does all that depends only on the snapshot's files, so
//! many steps prepare at once. [`Prepared::apply`] needs the version before, so steps apply in
//! order.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::LiveFile;
use roaring::RoaringTreemap;

use super::tasks::Tasks;
use crate::jobs::{Built, Piece, Remap, Surveyed};
use crate::plan::contents::{Contents, Dimensions};
use crate::plan::diff::{Diff, Inventory, entry_of};
use crate::{Error, Result};

/// A change that the index is to follow.
pub struct Step {
    /// The change.
    pub diff: Diff,
    /// The digest of the [`Inventory`] that it leads to.
    target_digest: u128,
    /// Whether it starts from nothing.
    pub is_first: bool,
}

/// A step whose new files have been read.
pub struct Prepared {
    step: Step,
    /// The added files, indexed. Empty if they were surveyed instead.
    built: Vec<Built>,
    surveyed: Vec<Surveyed>,
    /// For each changed file, what its unread delete files name.
    deleted: Vec<RoaringTreemap>,
}

impl Step {
    /// The step from `base` to a snapshot's `files`, and the inventory that it leads to.
    pub fn between(base: &Inventory, files: &[LiveFile]) -> Result<(Self, Inventory)> {
        let target = Inventory::of_snapshot(files)?;
        Ok((
            Self {
                diff: base.diff(files),
                target_digest: target.digest(),
                is_first: *base == Inventory::default(),
            },
            target,
        ))
    }

    /// Reads the new data files and delete files.
    pub async fn prepare(self, tasks: &Tasks) -> Result<Prepared> {
        let added = &self.diff.added[..];
        let (new, moved) =
            if self.diff.may_move_rows() { (&[][..], added) } else { (added, &[][..]) };
        let (built, surveyed, deleted) = tokio::try_join!(
            tasks.build(new.iter().cloned().map(Piece::whole).collect()),
            tasks.survey(moved),
            tasks.deletes(self.diff.changed.iter().map(|changed| changed.unread()).collect()),
        )?;
        Ok(Prepared { step: self, built, surveyed, deleted })
    }
}

impl Prepared {
    /// The version that follows `base`, checked for coverage.
    pub async fn apply(self, base: &Contents, tasks: &Tasks) -> Result<Contents> {
        let Self { step: Step { diff, target_digest, .. }, mut built, mut surveyed, deleted } =
            self;
        let mut contents = base.clone();
        contents.files.retain(|location, _| !diff.removed.contains(location));
        let revived = mask(&mut contents, &diff, deleted, tasks).await?;

        // A mask never shrinks. A file whose rows have come back is taken as removed and added.
        let mut gone = if diff.may_move_rows() { diff.removed } else { BTreeSet::new() };
        gone.extend(revived.iter().map(|file| file.location.clone()));
        surveyed.extend(tasks.survey(&revived).await?);
        let files: HashMap<&str, &LiveFile> =
            diff.added.iter().chain(&revived).map(|file| (&*file.location, file)).collect();

        let pieces = built.iter().flat_map(|built| &built.pieces);
        for (location, pieces) in pieces.into_group_map_by(|(location, ..)| location) {
            let page_map = pieces.iter().find_map(|(_, _, page_map)| *page_map);
            let page_map =
                page_map.ok_or_else(|| Error::Bug(format!("{location} is not mapped")))?;
            let live = pieces.iter().map(|(_, live, _)| live).sum();
            contents.set_file(entry_of(files[&**location], page_map, live));
        }
        for file in &surveyed {
            contents.set_file(entry_of(files[&*file.location], file.page_map, file.live.len()));
        }
        let gone_rows = base.live_rows_in(&gone);
        let unmatched = remap(&mut contents, (gone, gone_rows), surveyed, tasks).await?;
        let piece = |(location, positions): (Arc<str>, RoaringTreemap)| {
            let file = LiveFile { deletes: Vec::new(), ..files[&*location].clone() };
            Piece { file, positions, map_pages: false }
        };
        built.extend(tasks.build(unmatched.into_iter().map(piece).collect()).await?);

        add_segments(&mut contents, built, tasks).await?;
        contents.check_coverage(target_digest)?;
        Ok(contents)
    }
}

/// Masks the `deleted` positions, and the rows of removed files unless they may have moved. Returns
/// the files that have rows which were dead before and are no longer deleted.
async fn mask(
    contents: &mut Contents,
    diff: &Diff,
    deleted: Vec<RoaringTreemap>,
    tasks: &Tasks,
) -> Result<Vec<LiveFile>> {
    if !diff.touches_old_rows() {
        return Ok(Vec::new());
    }
    let locations = diff.changed.iter().map(|changed| changed.file.location.clone());
    let dying: BTreeMap<Arc<str>, RoaringTreemap> = locations.zip(deleted).collect();
    let no_files = BTreeSet::new();
    let gone = if diff.may_move_rows() { &no_files } else { &diff.removed };
    if !gone.is_empty() {
        let files = &contents.files;
        contents.segments = tasks.holding(&contents.segments, |f| files.contains_key(f)).await?;
    }
    let killed = tasks.kill(&contents.segments, &dying, gone).await?;
    contents.update_segments(killed.segments);
    let deaths = killed.deaths.into_iter().into_grouping_map().sum();

    let mut revived = Vec::new();
    for changed in &diff.changed {
        let (file, location) = (&changed.file, &changed.file.location);
        let before = contents.files[location].clone();
        let live = before.live.saturating_sub(deaths.get(location).copied().unwrap_or(0));
        contents.set_file(entry_of(file, before.page_map, live));
        if changed.kept_deletes.is_none() && live != file.rows - dying[location].len() {
            revived.push(file.clone());
        }
    }
    Ok(revived)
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
        let donors = tasks.holding(&contents.segments, |file| gone.contains(file)).await?;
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
    let with_new = |mut dimensions: Dimensions| -> Result<Dimensions> {
        for built in &built {
            let file = built.pieces.last().map_or("", |(location, ..)| location);
            dimensions.add(&built.dimensions, file, &tasks.shape)?;
        }
        Ok(dimensions)
    };
    contents.dimensions = match with_new(contents.dimensions.clone()) {
        Ok(dimensions) if !contents.segments.is_empty() => dimensions,
        // The vectors of the old length may all have been deleted.
        _ => with_new(tasks.dimensions_of(&contents.segments).await?)?,
    };
    contents.segments.extend(built.into_iter().flat_map(|built| built.segments));
    Ok(())
}
