//! Where a segment's live rows lie, in a form that costs what changes rather than what there is.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use lakepin_blocks::{ObjectRef, Reads};
use lakepin_segment::{JoinedRows, Mask, RowMap, RowSet, Span};
use lakepin_version::{FileEntry, SegmentEntry};
use roaring::RoaringTreemap;

use super::Context;
use crate::plan::contents::Holdings;
use crate::plan::matching::FileRow;
use crate::{Error, Result};

/// How many segments' or files' objects are read ahead of their use.
const READS_AHEAD: usize = 32;
/// Fewer are, where they have more rows than this between them.
const ROWS_AHEAD: u64 = 4_000_000;
/// A row map takes at least about this much for each span.
const STORED_SPAN_BYTES: u64 = 2;

/// Where the live rows of a segment lie.
pub struct SegmentLayout {
    /// The files that spans refer to.
    pub files: Vec<Arc<str>>,
    /// How many rows the segment numbers, dead ones included.
    pub rows: u32,
    /// The live rows, in order.
    pub spans: Vec<Span>,
    /// Whether the stored row map lacks any of these places.
    has_moved: bool,
}

impl SegmentLayout {
    /// The objects that [`Self::read`] needs.
    pub fn objects(entry: &SegmentEntry) -> impl Iterator<Item = ObjectRef> + use<> {
        entry.mask.into_iter().chain([entry.row_map])
    }

    /// About how many spans a segment's layout has, which is what going through it costs.
    pub fn cost(entry: &SegmentEntry) -> u64 {
        (entry.row_map.size() / STORED_SPAN_BYTES).min(entry.rows.into())
    }

    /// How many segments or files of these sizes to read ahead of their use.
    pub fn ahead(rows: impl Iterator<Item = u64>) -> usize {
        ((ROWS_AHEAD / rows.max().unwrap_or(0).max(1)) as usize).clamp(1, READS_AHEAD)
    }

    /// Reads a segment's row map and mask.
    pub fn read(reads: &Reads, entry: &SegmentEntry) -> lakepin_blocks::Result<Self> {
        let map = RowMap::open(reads, entry.row_map)?;
        let mut spans = map.spans(reads)?;
        if let Some(mask) = entry.mask {
            spans = without(spans, Mask::open(reads, mask)?.dead());
        }
        Ok(Self { files: map.files().to_vec(), rows: map.rows(), spans, has_moved: false })
    }

    /// Reads them from the store, in one wave.
    pub(super) async fn load(context: &Context<'_>, entry: &SegmentEntry) -> Result<Self> {
        Ok(Self::read(&context.get(Self::objects(entry)).await?, entry)?)
    }

    /// That of a segment which has these `pieces` of some `inputs`. None of it is stored yet.
    pub(super) fn joined(inputs: &[Self], pieces: &[JoinedRows]) -> Self {
        let mut spans = Vec::new();
        for piece in pieces {
            let (input, rows) = (&inputs[piece.input], &piece.rows);
            let first_file: usize = inputs[..piece.input].iter().map(|it| it.files.len()).sum();
            for span in
                input.spans.iter().filter(|it| it.row < rows.end && it.rows().end > rows.start)
            {
                let span = span.part(span.row.max(rows.start)..rows.end);
                spans.push(Span {
                    row: piece.moved(span.row),
                    file: span.file + first_file as u32,
                    ..span
                });
            }
        }
        let files = inputs.iter().flat_map(|input| input.files.iter().cloned()).collect();
        Self { files, rows: inputs.iter().map(|input| input.rows).sum(), spans, has_moved: true }
    }

    /// Those of the `known` files that hold its live rows. Of two with one location, the later counts.
    pub fn holdings(&self, known: impl IntoIterator<Item = FileEntry>) -> Result<Holdings> {
        let mut counts = vec![0; self.files.len()];
        self.spans.iter().for_each(|span| counts[span.file as usize] += u64::from(span.len));
        let mut live = BTreeMap::<_, u64>::new();
        for (file, rows) in self.files.iter().zip(counts).filter(|(_, rows)| *rows > 0) {
            *live.entry(file).or_default() += rows;
        }
        let mut known: HashMap<_, _> =
            known.into_iter().map(|it| (it.file.location.clone(), it)).collect();
        let holding = |(file, rows): (&Arc<str>, u64)| {
            let unlisted =
                || Error::Bug(format!("a segment has rows in {file}, but does not list it"));
            Ok((known.remove(file).ok_or_else(unlisted)?, rows))
        };
        live.into_iter().map(holding).collect()
    }

    /// The positions of the live rows in each of the files.
    pub fn positions_by_file(&self) -> Vec<RoaringTreemap> {
        let mut positions = vec![RoaringTreemap::new(); self.files.len()];
        for span in &self.spans {
            let in_file = &mut positions[span.file as usize];
            match span.len {
                1 => _ = in_file.insert(span.position),
                _ => _ = in_file.insert_range(span.positions()),
            }
        }
        positions
    }

    /// Takes rows out. For each file that may lose any, `choose` gives a test of its positions.
    pub fn take<Test: Fn(u64) -> bool>(
        &mut self,
        choose: impl Fn(&Arc<str>) -> Option<Test>,
    ) -> Vec<Span> {
        let tests: Vec<_> = self.files.iter().map(choose).collect();
        let mut taken = Vec::new();
        for span in std::mem::take(&mut self.spans) {
            let Some(is_taken) = &tests[span.file as usize] else {
                self.spans.push(span);
                continue;
            };
            for (row, place) in span.places() {
                let spans = if is_taken(place.1) { &mut taken } else { &mut self.spans };
                Span::push(spans, row, place);
            }
        }
        taken
    }

    /// Puts back rows that were `taken`, each where `find` says among `new_files`. One that has no
    /// place there stays where it was if it `may_stay`, and is otherwise dead.
    pub fn put_back(
        &mut self,
        taken: &[Span],
        new_files: &[Arc<str>],
        found: impl Iterator<Item = Option<FileRow>>,
        may_stay: bool,
    ) {
        let first_new = self.files.len() as u32;
        self.files.extend_from_slice(new_files);
        for ((row, old), new) in taken.iter().flat_map(|span| span.places()).zip(found) {
            self.has_moved |= new.is_some();
            let new = new.map(|(file, position)| (first_new + file, position));
            if let Some(place) = new.or(may_stay.then_some(old)) {
                Span::push(&mut self.spans, row, place);
            }
        }
        self.spans.sort_by_key(|span| span.row);
    }

    /// Stores what differs from `entry`, which this was read from.
    pub(super) async fn write(
        &self,
        context: &Context<'_>,
        mut entry: SegmentEntry,
    ) -> Result<SegmentEntry> {
        let live = self.spans.iter().map(|span| span.len).sum();
        if live != entry.live && live > 0 {
            entry.mask = Some(context.put(Mask::write(&self.dead())).await?);
        }
        if self.has_moved {
            let row_map = RowMap::write_spans(&self.files, self.rows, &self.spans);
            entry.row_map = context.put(row_map).await?;
        }
        Ok(SegmentEntry { live, ..entry })
    }

    /// The same, with a new list of those `known` files that hold its rows.
    pub(super) async fn write_and_list(
        &self,
        context: &Context<'_>,
        entry: SegmentEntry,
        known: impl IntoIterator<Item = FileEntry>,
    ) -> Result<SegmentEntry> {
        let mut entry = self.write(context, entry).await?;
        if entry.live > 0 {
            context.put(entry.list_files(self.holdings(known)?)).await?;
        }
        Ok(entry)
    }

    fn dead(&self) -> RowSet {
        let ends = [0].into_iter().chain(self.spans.iter().map(|span| span.rows().end));
        let starts = self.spans.iter().map(|span| span.row).chain([self.rows]);
        RowSet::from_sorted(ends.zip(starts).flat_map(|(end, start)| end..start))
    }
}

fn without(spans: Vec<Span>, dead: &RowSet) -> Vec<Span> {
    let (mut live, mut dead) = (Vec::with_capacity(spans.len()), dead.iter().peekable());
    for span in spans {
        let (mut start, end) = (span.row, span.rows().end);
        while let Some(row) = dead.next_if(|row| *row < end) {
            live.extend((start < row).then(|| span.part(start..row)));
            start = start.max(row + 1);
        }
        live.extend((start < end).then(|| span.part(start..end)));
    }
    live
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn places(layout: &SegmentLayout) -> Vec<Option<FileRow>> {
        let mut places = vec![None; layout.rows as usize];
        let live = layout.spans.iter().flat_map(|span| span.places()).collect_vec();
        assert!(live.iter().tuple_windows().all(|(a, b)| a.0 < b.0));
        live.into_iter().for_each(|(row, place)| places[row as usize] = Some(place));
        places
    }

    #[test]
    fn rows_die_and_move_as_in_a_list_of_places() {
        for seed in 0..200 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut model, mut spans) = (Vec::new(), Vec::new());
            while model.len() < 300 {
                let (file, start, is_mapped) = (random.u32(..3), random.u64(..50), random.bool());
                model.extend(
                    (start..start + random.u64(1..20)).map(|at| is_mapped.then_some((file, at))),
                );
            }
            let mapped = (0..).zip(&model).filter_map(|(row, place)| Some((row, (*place)?)));
            mapped.for_each(|(row, place)| Span::push(&mut spans, row, place));
            let rows = model.len() as u32;
            let dead = RowSet::from_sorted((0..rows).filter(|_| random.u8(..4) == 0));
            dead.iter().for_each(|row| model[row as usize] = None);
            let (files, spans) = (["a", "b", "c"].map(Arc::from).into(), without(spans, &dead));
            let mut layout = SegmentLayout { files, rows, spans, has_moved: false };
            assert_eq!(places(&layout), model);

            let is_taken = |position: u64| position % 7 < 5;
            let taken = layout.take(|file| (&**file == "b").then_some(is_taken));
            let (may_stay, mut found) = (random.bool(), Vec::new());
            for place in &mut model {
                if place.is_some_and(|(file, position)| file == 1 && is_taken(position)) {
                    let new = random.bool().then_some(found.len() as u64);
                    found.push(new.map(|position| (0, position)));
                    *place = new.map(|position| (3, position)).or(place.filter(|_| may_stay));
                }
            }
            layout.put_back(&taken, &["d".into()], found.into_iter(), may_stay);
            assert_eq!(places(&layout), model);
            let dead = model.iter().positions(Option::is_none).map(|row| row as u32);
            assert_eq!(layout.dead().iter().collect_vec(), dead.collect_vec());
        }
    }
}
