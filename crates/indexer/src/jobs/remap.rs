//! Follows indexed rows as they die or move, with new masks and row maps and no new segments.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::Weight;
use lakepin_segment::Span;
use lakepin_version::{FileEntry, SegmentEntry};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{Context, SegmentLayout, Surveyed};
use crate::plan::matching::Unclaimed;
use crate::{Error, Result, fingerprint};

/// Masks the rows at some positions.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kill {
    /// The segments that may hold them.
    pub segments: Vec<SegmentEntry>,
    /// By file, the weight of one row and the positions. Some may be dead already.
    pub dying: BTreeMap<Arc<str>, (Weight, RoaringTreemap)>,
    /// Files whose rows all die.
    pub gone: BTreeSet<Arc<str>>,
}

/// What came of masking.
#[derive(Default, Serialize, Deserialize)]
pub struct Killed {
    /// The segments, with their new masks.
    pub segments: Vec<SegmentEntry>,
    /// How many rows died, by file. A file may be listed more than once.
    pub deaths: Vec<(Arc<str>, u64)>,
}

impl Kill {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Killed> {
        let ahead = SegmentLayout::ahead(self.segments.iter().map(SegmentLayout::cost));
        let read = async |entry: &SegmentEntry| {
            let listed =
                OptionFuture::from((!self.gone.is_empty()).then(|| context.site.files_of(entry)));
            let (layout, listed) = tokio::join!(SegmentLayout::load(context, entry), listed);
            Ok::<_, Error>((layout?, listed.transpose()?.unwrap_or_default()))
        };
        let layouts = stream::iter(&self.segments).map(read);
        let mut layouts = std::pin::pin!(layouts.buffered(ahead));
        let mut killed = Killed::default();
        while let Some((mut layout, listed)) = layouts.try_next().await? {
            let dead = layout.take(|file| {
                let (is_gone, dying) = (self.gone.contains(file), self.dying.get(file));
                let dies = move |at| is_gone || dying.is_some_and(|(_, dying)| dying.contains(at));
                (is_gone || dying.is_some()).then_some(dies)
            });
            let deaths = dead.iter().map(|span| (span.file as usize, u64::from(span.len)));
            let deaths = deaths.into_grouping_map().sum().into_iter();
            let mut entry = self.segments[killed.segments.len()].clone();
            for (file, rows) in deaths.map(|(file, rows)| (layout.files[file].clone(), rows)) {
                if let Some((each, _)) = self.dying.get(&file) {
                    entry.weight -= each.0.wrapping_mul(rows.into());
                }
                killed.deaths.push((file, rows));
            }
            killed.segments.push(
                match listed.iter().any(|it| self.gone.contains(&it.file.location)) {
                    true => layout.write_and_list(context, entry, listed).await?,
                    false => layout.write(context, entry).await?,
                },
            );
        }
        Ok(killed)
    }
}

/// Matches the rows of files that a commit removed with those of the files that it added.
#[derive(Clone, Serialize, Deserialize)]
pub struct Remap {
    /// The segments that may have rows in the removed files.
    pub donors: Vec<SegmentEntry>,
    /// The removed files.
    pub gone: BTreeSet<Arc<str>>,
    /// The live rows that they had.
    pub gone_rows: u64,
    /// The added files.
    pub arrivals: Vec<Surveyed>,
    /// Whether no other added files follow, so that the rows that match none of these are dead.
    pub last: bool,
}

/// What came of matching.
#[derive(Serialize, Deserialize)]
pub struct Remapped {
    /// The donors, with their new row maps and masks.
    pub segments: Vec<SegmentEntry>,
    /// For each, the added files in which it now has rows, by their indexes.
    pub taken: Vec<BTreeSet<u32>>,
    /// For each added file, the rows that match nothing and must be indexed.
    pub unmatched: Vec<RoaringTreemap>,
}

impl Remapped {
    /// Joins what came of matching the same `arriving` rows with different donors. Gives `None` if
    /// two of them took the same place.
    pub fn join(parts: Vec<Self>, arriving: u64) -> Option<Self> {
        let taken =
            |part: &Self| arriving - part.unmatched.iter().map(|rows| rows.len()).sum::<u64>();
        let taken_apart: u64 = parts.iter().map(taken).sum();
        let joined = parts.into_iter().reduce(|mut joined, part| {
            joined.segments.extend(part.segments);
            joined.taken.extend(part.taken);
            joined.unmatched.iter_mut().zip(part.unmatched).for_each(|(rows, more)| *rows &= more);
            joined
        })?;
        (taken(&joined) == taken_apart).then_some(joined)
    }
}

impl Remap {
    /// About how many rows it goes through in each donor, if they share the removed rows evenly.
    pub fn costs(&self) -> impl Iterator<Item = u64> {
        let live: u64 = self.donors.iter().map(|donor| u64::from(donor.live)).sum();
        let share = (self.gone_rows as f64 / live as f64).min(1.0);
        let moved = move |donor: &SegmentEntry| (f64::from(donor.live) * share) as u64;
        self.donors.iter().map(move |donor| SegmentLayout::cost(donor).max(moved(donor)))
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<Remapped> {
        let read = async |donor: &SegmentEntry| {
            let (mut layout, listed) = tokio::try_join!(
                SegmentLayout::load(context, donor),
                context.site.files_of(donor)
            )?;
            let moving = layout.take(|file| self.gone.contains(file).then_some(|_| true));
            let fingerprints = context.fingerprints(donor, &moving).await?;
            Ok::<_, Error>((layout, listed, moving, fingerprints))
        };
        let donors =
            stream::iter(&self.donors).map(read).buffered(SegmentLayout::ahead(self.costs()));
        let mut donors = std::pin::pin!(donors.peekable());
        let (unclaimed, _) = tokio::join!(self.read_arrivals(context), donors.as_mut().peek());
        let (mut unclaimed, mut segments, mut taken) = (unclaimed?, Vec::new(), Vec::new());
        let new_files: Vec<_> =
            self.arrivals.iter().map(|it| it.entry.file.location.clone()).collect();
        while let Some((mut layout, listed, moving, fingerprints)) = donors.try_next().await? {
            let mut files = BTreeSet::new();
            let found = fingerprints.into_iter().map(|one| unclaimed.claim(one));
            let found = found.inspect(|place| files.extend(place.map(|(file, _)| file)));
            layout.put_back(&moving, &new_files, found, !self.last);
            let arrived = files.iter().map(|file| self.arrivals[*file as usize].entry.clone());
            let donor = self.donors[segments.len()].clone();
            let known = listed.into_iter().chain(arrived);
            segments.push(layout.write_and_list(context, donor, known).await?);
            taken.push(files);
        }
        Ok(Remapped { segments, taken, unmatched: unclaimed.into_rest(new_files.len()) })
    }

    async fn read_arrivals(&self, context: &Context<'_>) -> Result<Unclaimed> {
        let rows = || self.arrivals.iter().map(|file| file.live.len());
        let mut unclaimed = Unclaimed::with_capacity(rows().sum::<u64>() as usize);
        let read = async |(index, file): (u32, &Surveyed)| {
            let reads = context.get([file.fingerprints]).await?;
            let rows = 0..file.live.len() as u32;
            Ok::<_, Error>((index, fingerprint::read(&reads, file.fingerprints, rows)?))
        };
        let files = stream::iter((0..).zip(&self.arrivals))
            .map(read)
            .buffered(SegmentLayout::ahead(rows()));
        let mut files = std::pin::pin!(files);
        while let Some((file, fingerprints)) = files.try_next().await? {
            let positions = &self.arrivals[file as usize].live;
            for (fingerprint, position) in fingerprints.into_iter().zip(positions) {
                unclaimed.insert(fingerprint, (file, position));
            }
        }
        Ok(unclaimed)
    }
}

/// Gives a merged segment the rows that its inputs have now, after they moved or died meanwhile.
#[derive(Clone, Serialize, Deserialize)]
pub struct Rebase {
    /// The merged segment.
    pub merged: SegmentEntry,
    /// Its inputs as they are now.
    pub inputs: Vec<SegmentEntry>,
    /// At most so many rows lay in files that were removed or replaced meanwhile.
    pub gone_rows: u64,
}

impl Rebase {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<SegmentEntry> {
        let entries = self.inputs.iter().chain([&self.merged]).collect_vec();
        let layouts = entries.iter().map(|entry| SegmentLayout::load(context, entry));
        let lists = entries.iter().map(|entry| context.site.files_of(entry));
        let (mut layouts, mut lists) =
            tokio::try_join!(try_join_all(layouts), try_join_all(lists))?;
        let own = lists.pop().expect("the merged segment comes last");
        let (known, gone) = carry_over(own, lists.concat());
        let (merged, inputs) = layouts.split_last().expect("the merged segment comes last");
        let changed = Self::changed_places(merged, inputs, &gone);
        let take = |layout: &mut SegmentLayout| {
            layout.take(|file| changed.get(file).map(|places| |at| places.contains(at)))
        };
        let taken: Vec<Vec<Span>> = layouts.iter_mut().map(take).collect();
        let read =
            entries.iter().zip(&taken).map(|(entry, rows)| context.fingerprints(entry, rows));
        let mut parts = itertools::izip!(layouts, &taken, try_join_all(read).await?);
        let (mut merged, moving, wanted) = parts.next_back().expect("it is still there");

        let (mut unclaimed, mut files) = (Unclaimed::with_capacity(wanted.len()), Vec::new());
        for (input, arrived, fingerprints) in parts {
            let places = arrived.iter().flat_map(|span| span.places());
            for ((_, (file, position)), fingerprint) in places.zip(fingerprints) {
                unclaimed.insert(fingerprint, (files.len() as u32 + file, position));
            }
            files.extend(input.files);
        }
        merged.put_back(moving, &files, wanted.into_iter().map(|one| unclaimed.claim(one)), false);
        merged.write_and_list(context, self.merged, known).await
    }

    /// The places that do not hold the same row for `merged` as for its `inputs`.
    fn changed_places(
        merged: &SegmentLayout,
        inputs: &[SegmentLayout],
        gone: &BTreeSet<Arc<str>>,
    ) -> HashMap<Arc<str>, RoaringTreemap> {
        let mut changed: HashMap<Arc<str>, RoaringTreemap> = HashMap::new();
        // No two inputs share a place, so one that both sides hold comes up twice.
        for layout in inputs.iter().chain([merged]) {
            for (file, positions) in layout.files.iter().zip(layout.positions_by_file()) {
                let places = changed.entry(file.clone()).or_default();
                if gone.contains(file) { *places |= positions } else { *places ^= positions }
            }
        }
        changed.retain(|_, places| !places.is_empty());
        changed
    }
}

/// The files as the inputs list them `now`, with the page maps that the merge has packed. Also gives
/// those of its `own` that have gone, or were read anew because another may have taken the name.
fn carry_over(
    own: Vec<FileEntry>,
    mut now: Vec<FileEntry>,
) -> (Vec<FileEntry>, BTreeSet<Arc<str>>) {
    let packed: HashMap<_, _> = own.iter().map(|it| (it.page_map.id, it.page_map)).collect();
    let mut gone: BTreeSet<_> = own.into_iter().map(|it| it.file.location).collect();
    for entry in &mut now {
        if let Some(page_map) = packed.get(&entry.page_map.id) {
            entry.page_map = *page_map;
            gone.remove(&entry.file.location);
        }
    }
    (now, gone)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaving(unmatched: &[u64]) -> Remapped {
        Remapped {
            segments: Vec::new(),
            taken: Vec::new(),
            unmatched: vec![unmatched.iter().copied().collect()],
        }
    }

    #[test]
    fn parts_join_only_if_they_took_different_places() {
        let joined = Remapped::join(vec![leaving(&[2, 3]), leaving(&[0, 1, 3])], 4).unwrap();
        assert_eq!(joined.unmatched, leaving(&[3]).unmatched);
        assert!(Remapped::join(vec![leaving(&[2, 3]), leaving(&[0, 3])], 4).is_none());
    }
}
