//! Entries on their way into a shard: those of a segment, or of another shard.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads, Result, all};
use lakepin_segment::filter::Key;
use lakepin_segment::vector::VectorPart;
use lakepin_segment::{RowSet, Segment};
use rayon::prelude::*;

use crate::codes::Second;
use crate::marks::{MarkMaker, Unfiled};
use crate::sets::{self, Name, SetKind};
use crate::shard::Shard;
use crate::tree::Tree;

/// A cell with under this share of the usual rows was set apart from its neighbours, so it is an
/// outlier wherever it lies.
const OUTLYING_ROWS_SHARE: f32 = 0.1;
/// One thread makes the marks of so many cells at a time.
const MARKED_AT_ONCE: usize = 64;
/// Stands for the group of an entry that is left out.
pub(crate) const LEFT_OUT: u32 = u32::MAX;

/// Entries on their way into a shard.
#[derive(Default)]
pub struct IncomingEntries {
    /// By the numbers that its entries have for them. Those that are left out are absent.
    pub(crate) segments: Vec<Option<ObjectId>>,
    pub(crate) groups: Vec<u32>,
    pub(crate) layers: [Vec<u8>; 2],
    pub(crate) outliers: Bytes,
    pub(crate) sets: Vec<(Name, Bytes)>,
    /// Absent until those of all entries have been added.
    pub(crate) marks: Option<Vec<Unfiled>>,
}

impl IncomingEntries {
    /// The cells of a `segment`, with their terms and labels but no marks yet. Takes two waves at most.
    pub fn of_segment(reads: &Reads, tree: &Tree, segment: &Segment) -> Result<Self> {
        let Some(part) = tree.part_of(segment) else { return Ok(Self::default()) };
        let sets = Self::sets_of(reads, (segment.id(), part), segment)?;
        Ok(Self { sets, ..Self::of_part(tree, segment.id(), part) })
    }

    /// The cells of the vector `part` of an `object` that hold each term of `segment`, and each value
    /// of its columns that have few.
    pub(crate) fn sets_of(
        reads: &Reads,
        (object, part): (ObjectId, &VectorPart),
        segment: &Segment,
    ) -> Result<Vec<(Name, Bytes)>> {
        let mut bare = Self { groups: vec![LEFT_OUT; part.cells()], ..Self::default() };
        let cells_of = part.cells_finder(reads, object)?;
        let worded = segment.texts().for_each_term(reads, |field, term, rows| {
            bare.add_term(field, &term, &cells_of(rows), rows.len().into());
        });
        let few_keys = segment.filters().filter(|(_, column)| column.has_listable_keys());
        let labelled = all(few_keys.map(|(field, column)| {
            column.for_each_key(reads, segment.id(), |key, rows| {
                bare.add_label(
                    field,
                    key.into_owned(),
                    &cells_of(&RowSet::from_sorted(rows.iter().copied())),
                    rows.len() as u64,
                );
            })?;
            bare.end_labels(field, !column.is_list() && !column.extent().has_nulls);
            Ok(())
        }));
        worded.and(labelled).map(|_| bare.sets)
    }

    /// Notes the ascending `cells` in which so many `rows` hold a `term` of a text column.
    pub fn add_term(&mut self, field: i32, term: &[u8], cells: &[u32], rows: u64) {
        self.sets
            .push((Name::Keyed(SetKind::Term.key(field, term)), sets::encode(cells, rows).into()));
    }

    /// Notes the ascending `cells` in which so many `rows` hold a value of a filter column.
    pub fn add_label(&mut self, field: i32, key: Key, cells: &[u32], rows: u64) {
        self.sets.push((Name::Label(field, key), sets::encode(cells, rows).into()));
    }

    /// Notes that all values of a filter column have been added, and whether each row has exactly one.
    pub fn end_labels(&mut self, field: i32, is_single_valued: bool) {
        let every_cell = Bytes::from(sets::encode(&(0..self.groups.len() as u32).collect_vec(), 0));
        for kind in
            [SetKind::Listed].into_iter().chain(is_single_valued.then_some(SetKind::SingleValued))
        {
            self.sets.push((Name::Keyed(kind.key(field, &[])), every_cell.clone()));
        }
    }

    /// The cells of the vector `part` of a `segment` that has no other columns.
    pub fn of_part(tree: &Tree, segment: ObjectId, part: &VectorPart) -> Self {
        let enter = |cell: u32| {
            let (point, mut layers) =
                (tree.space.point(part.rotated_centroid(cell)), [Vec::new(), Vec::new()]);
            let (offset, group) = tree.groups.nearest(&point, tree.habits.usual_offset);
            let anchor = tree.groups.anchor(group, &tree.space);
            let radii @ [typical, outer] = part.radii(cell);
            // Under dot, the longest residual can gain the most.
            let radius =
                tree.space.length(if tree.space.axis().is_some() { outer } else { typical });
            anchor.encode_first(&point, radius, &mut layers[0]);
            anchor.encode_second(
                &point,
                [0, Second::word(cell, radii, part.is_mixed(cell))],
                &mut layers[1],
            );
            let is_small =
                (part.cell_rows(cell) as f32) < OUTLYING_ROWS_SHARE * tree.habits.cell_rows;
            (group, layers, is_small || offset > tree.habits.outlying_offset)
        };
        let entries: Vec<_> = (0..part.cells() as u32).into_par_iter().map(enter).collect();
        let outliers = entries.iter().positions(|entry| entry.2).map(|entry| entry as u32);
        Self {
            segments: vec![Some(segment)],
            groups: entries.iter().map(|entry| entry.0).collect(),
            layers: [0, 1]
                .map(|layer| entries.iter().flat_map(|it| &it.1[layer]).copied().collect()),
            outliers: sets::encode(&outliers.collect_vec(), 0).into(),
            sets: Vec::new(),
            marks: None,
        }
    }

    /// The marks of some `cells` of the `part` that it was made of. Takes one wave, which reads all their rows.
    pub fn marks_of(
        &self,
        reads: &Reads,
        tree: &Tree,
        part: &VectorPart,
        cells: Range<u32>,
    ) -> Result<Vec<Unfiled>> {
        let (Some(marking), &[Some(object)]) = (tree.marking(), &self.segments[..]) else {
            return Ok(Vec::new());
        };
        let of_lot = |cells: &[u32]| {
            let mut marker = MarkMaker::new(&tree.space, marking);
            all(cells.iter().map(|&cell| {
                let (outline, group) =
                    (part.outline(reads, object, cell)?, self.groups[cell as usize]);
                marker.add(cell, tree.groups.stripe_of(group), outline, &tree.group_centre(group));
                Ok(())
            }))?;
            Ok(marker.finish())
        };
        all(cells.collect_vec().par_chunks(MARKED_AT_ONCE).map(of_lot).collect::<Vec<_>>())
    }

    /// Adds the `marks` of all its entries.
    pub fn add_marks(&mut self, marks: Vec<Unfiled>) {
        self.marks = Some(marks);
    }

    /// Makes and adds the marks of all cells at once.
    pub fn with_marks(mut self, reads: &Reads, tree: &Tree, part: &VectorPart) -> Result<Self> {
        self.add_marks(self.marks_of(reads, tree, part, 0..part.cells() as u32)?);
        Ok(self)
    }

    /// About how much it adds to the shards.
    pub fn bytes(&self) -> u64 {
        let sets = self.sets.iter().map(|(_, set)| set.len());
        let marks = self.marks.iter().flatten().map(Unfiled::bytes);
        self.layers.iter().map(Vec::len).chain(sets).chain(marks).sum::<usize>() as u64
    }

    /// The entries of a shard whose segments are `wanted`. The whole `object` must be at hand.
    pub fn of_shard(
        reads: &Reads,
        object: ObjectRef,
        wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<Self> {
        let shard = Shard::open(reads, object)?;
        let segments = shard.segments().iter().map(|&id| wanted(id).then_some(id)).collect_vec();
        let spans = shard.groups().zip(shard.starts.iter().tuple_windows());
        let groups =
            spans.flat_map(|(group, (&start, &end))| (start..end).map(move |entry| (group, entry)));
        let kept =
            |(group, entry)| segments[shard.cell_of(entry).0 as usize].map_or(LEFT_OUT, |_| group);
        let sets = shard.sets().all(reads)?;
        let stored = shard.marks().zip(shard.header.marks.as_ref());
        let marks =
            stored.map(|(own, stored)| Unfiled::of_lists(reads, shard.id, &own.place().0, stored));
        Ok(Self {
            marks: marks.transpose()?.map(|marks| vec![marks]),
            groups: groups.map(kept).collect(),
            segments,
            layers: shard.layers().map(|layer| layer.rows.bytes.to_vec()),
            outliers: shard.header.outliers.into(),
            sets,
        })
    }
}
