//! Follows indexed rows as they die or move, with new masks and row maps and no new segments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::{ObjectRef, Reads};
use lakepin_segment::{Mask, RowMap, RowSet};
use lakepin_version::SegmentEntry;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::{Context, Surveyed};
use crate::fingerprint::{self, Fingerprint};
use crate::plan::matching::{Place, Unclaimed};
use crate::{Error, Result};

/// How many segments' or files' objects are read ahead of their use.
const READS_AHEAD: usize = 16;
/// Fewer are, where they have more rows than this between them.
const ROWS_AHEAD: u64 = 4_000_000;

/// Where the live rows of a segment lie.
pub struct Layout {
    /// The files that places refer to.
    pub files: Vec<Arc<str>>,
    /// By row number. A dead row has none.
    pub places: Vec<Option<Place>>,
}

impl Layout {
    /// The objects that [`Self::read`] needs.
    pub fn objects(entry: &SegmentEntry) -> impl Iterator<Item = ObjectRef> + use<> {
        entry.mask.into_iter().chain([entry.row_map])
    }

    /// Reads a segment's row map and mask.
    pub fn read(reads: &Reads, entry: &SegmentEntry) -> lakepin_blocks::Result<Self> {
        let map = RowMap::open(reads, entry.row_map)?;
        let mut places = map.read_all(reads)?;
        if let Some(mask) = entry.mask {
            for row in Mask::open(reads, mask)?.dead().iter_range(0..places.len() as u32) {
                places[row as usize] = None;
            }
        }
        Ok(Self { files: map.files().to_vec(), places })
    }

    /// How many segments or files of these sizes to read ahead of their use.
    pub fn ahead(rows: impl Iterator<Item = u64>) -> usize {
        ((ROWS_AHEAD / rows.max().unwrap_or(0).max(1)) as usize).clamp(1, READS_AHEAD)
    }

    /// How many live rows each of the files holds.
    pub fn count(self) -> Vec<(Arc<str>, u64)> {
        let mut counts = vec![0; self.files.len()];
        self.places.iter().flatten().for_each(|(file, _)| counts[*file as usize] += 1);
        self.files.into_iter().zip(counts).collect()
    }

    /// The positions of the live rows in each of the files.
    pub fn positions_by_file(&self) -> Vec<RoaringTreemap> {
        let mut positions = vec![RoaringTreemap::new(); self.files.len()];
        for (file, position) in self.places.iter().flatten() {
            positions[*file as usize].insert(*position);
        }
        positions
    }

    /// Gives each live row in a file that `has_gone` one of the `unclaimed` places in `new_files`.
    /// A row that finds none dies if these are the `last` places. Returns how many found one.
    fn move_rows(
        &mut self,
        fingerprints: &[Fingerprint],
        has_gone: impl Fn(&Arc<str>) -> bool,
        (unclaimed, new_files): (&mut Unclaimed, &[Arc<str>]),
        last: bool,
    ) -> usize {
        let gone: Vec<bool> = self.files.iter().map(has_gone).collect();
        let first_new = self.files.len() as u32;
        self.files.extend_from_slice(new_files);
        let mut moved = 0;
        for (place, fingerprint) in self.places.iter_mut().zip(fingerprints) {
            if place.is_some_and(|(file, _)| gone[file as usize]) {
                let found = unclaimed.claim(*fingerprint).map(|(file, at)| (first_new + file, at));
                moved += usize::from(found.is_some());
                *place = found.or(place.filter(|_| !last));
            }
        }
        moved
    }

    /// Stores this as the new layout of `entry`. Its row map is kept unless rows have `moved`.
    async fn write(
        &self,
        context: &Context<'_>,
        mut entry: SegmentEntry,
        moved: bool,
    ) -> Result<SegmentEntry> {
        let dead = (0..).zip(&self.places).filter(|(_, place)| place.is_none());
        let dead = RowSet::from_sorted(dead.map(|(row, _)| row));
        let live = entry.rows - dead.len();
        if live != entry.live && live > 0 {
            entry.mask = Some(context.put(Mask::write(&dead)).await?);
        }
        if moved {
            entry.row_map = context.put(RowMap::write(&self.files, &self.places)).await?;
        }
        Ok(SegmentEntry { live, ..entry })
    }
}

async fn read_rows(
    context: &Context<'_>,
    entry: &SegmentEntry,
) -> Result<(Layout, Vec<Fingerprint>)> {
    let reads = context.get(Layout::objects(entry).chain([entry.fingerprints])).await?;
    Ok((Layout::read(&reads, entry)?, fingerprint::read(&reads, entry.fingerprints)?))
}

/// Masks the rows at some positions.
#[derive(Clone, Serialize, Deserialize)]
pub struct Kill {
    /// The segments that may hold them.
    pub segments: Vec<SegmentEntry>,
    /// The positions, by file. Some may be dead already.
    pub dying: BTreeMap<Arc<str>, RoaringTreemap>,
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
        let read = async |entry: &SegmentEntry| {
            Ok::<_, Error>(Layout::read(&context.get(Layout::objects(entry)).await?, entry)?)
        };
        let ahead = Layout::ahead(self.segments.iter().map(|entry| entry.rows.into()));
        let mut layouts = std::pin::pin!(stream::iter(&self.segments).map(read).buffered(ahead));
        let mut killed = Killed::default();
        while let Some(mut layout) = layouts.try_next().await? {
            let dying: Vec<_> = layout.files.iter().map(|file| self.dying.get(file)).collect();
            let gone: Vec<_> = layout.files.iter().map(|file| self.gone.contains(file)).collect();
            let is_dying = |(file, position): &mut Place| {
                gone[*file as usize]
                    || dying[*file as usize].is_some_and(|positions| positions.contains(*position))
            };
            let mut deaths = vec![0; layout.files.len()];
            for (file, _) in layout.places.iter_mut().filter_map(|place| place.take_if(is_dying)) {
                deaths[file as usize] += 1;
            }
            let deaths = layout.files.iter().cloned().zip(deaths);
            killed.deaths.extend(deaths.filter(|(_, rows)| *rows > 0));
            let entry = self.segments[killed.segments.len()];
            killed.segments.push(layout.write(context, entry, false).await?);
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
            joined.unmatched.iter_mut().zip(part.unmatched).for_each(|(rows, more)| *rows &= more);
            joined
        })?;
        (taken(&joined) == taken_apart).then_some(joined)
    }
}

impl Remap {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Remapped> {
        let mut unclaimed = self.read_arrivals(context).await?;
        let new_files: Vec<_> = self.arrivals.iter().map(|file| file.location.clone()).collect();
        let donors = stream::iter(&self.donors).map(|donor| read_rows(context, donor));
        let ahead = Layout::ahead(self.donors.iter().map(|donor| donor.rows.into()));
        let mut donors = std::pin::pin!(donors.buffered(ahead));
        let mut segments = Vec::new();
        while let Some((mut layout, fingerprints)) = donors.try_next().await? {
            let has_gone = |file: &Arc<str>| self.gone.contains(file);
            let places = (&mut unclaimed, &new_files[..]);
            let moved = layout.move_rows(&fingerprints, has_gone, places, self.last);
            let donor = self.donors[segments.len()];
            segments.push(layout.write(context, donor, moved > 0).await?);
        }
        Ok(Remapped { segments, unmatched: unclaimed.into_rest(new_files.len()) })
    }

    async fn read_arrivals(&self, context: &Context<'_>) -> Result<Unclaimed> {
        let rows = || self.arrivals.iter().map(|file| file.live.len());
        let mut unclaimed = Unclaimed::with_capacity(rows().sum::<u64>() as usize);
        let read = async |(index, file): (u32, &Surveyed)| {
            let reads = context.get([file.fingerprints]).await?;
            Ok::<_, Error>((index, fingerprint::read(&reads, file.fingerprints)?))
        };
        let files =
            stream::iter((0..).zip(&self.arrivals)).map(read).buffered(Layout::ahead(rows()));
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
}

impl Rebase {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<SegmentEntry> {
        let mut unclaimed = Unclaimed::with_capacity(self.merged.live as usize);
        let mut files = Vec::new();
        for input in &self.inputs {
            let (layout, fingerprints) = read_rows(context, input).await?;
            for (place, fingerprint) in layout.places.into_iter().zip(fingerprints) {
                if let Some((file, position)) = place {
                    unclaimed.insert(fingerprint, (files.len() as u32 + file, position));
                }
            }
            files.extend(layout.files);
        }
        let (mut layout, fingerprints) = read_rows(context, &self.merged).await?;
        layout.move_rows(&fingerprints, |_| true, (&mut unclaimed, &files), true);
        layout.write(context, self.merged, true).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaving(unmatched: &[u64]) -> Remapped {
        Remapped { segments: Vec::new(), unmatched: vec![unmatched.iter().copied().collect()] }
    }

    #[test]
    fn parts_join_only_if_they_took_different_places() {
        let joined = Remapped::join(vec![leaving(&[2, 3]), leaving(&[0, 1, 3])], 4).unwrap();
        assert_eq!(joined.unmatched, leaving(&[3]).unmatched);
        assert!(Remapped::join(vec![leaving(&[2, 3]), leaving(&[0, 3])], 4).is_none());
    }
}
