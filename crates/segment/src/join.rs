//! Joins segments end to end, without their table's files.
//!
//! Every cell stays as it is, with its dead rows. That takes segments whose centroids are measured from one
//! centre, since a centroid's rounding is part of its rows' codes.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectRef, ObjectWriter, Reads, Result, all};

use crate::filter::{FilterPart, StoredFilter};
use crate::segment::SegmentHeader;
use crate::text::{StoredText, TextPart};
use crate::vector::VectorPart;
use crate::{JoinedRows, MAX_SEGMENT_ROWS, Segment};

/// Segments that can be joined.
pub struct Join<'a> {
    inputs: &'a [Segment],
    vectors: Vec<&'a VectorPart>,
    pieces: Vec<JoinedRows>,
}

/// Consecutive cells of one input, which are read together.
pub struct CellLot {
    /// The input's index.
    pub input: usize,
    cells: Range<u32>,
    block: Block,
}

/// All that a join needs of one input beside its cells.
pub struct JoinedRest {
    entries: Vec<Bytes>,
    filters: Vec<StoredFilter>,
    texts: Vec<StoredText>,
}

impl<'a> Join<'a> {
    /// A join of `inputs`, which have no supplements, if they are alike and each has one vector column.
    pub fn of(inputs: &'a [Segment]) -> Option<Self> {
        let only = |input: &'a Segment| input.vectors().exactly_one().ok();
        let vectors: Vec<_> = inputs.iter().map(only).collect::<Option<_>>()?;
        let columns = |it: &Segment| (it.texts().parts.len(), it.fields().collect_vec());
        let are_alike = inputs.iter().map(columns).all_equal_value().is_ok()
            && inputs.iter().map(|it| u64::from(it.rows())).sum::<u64>() <= MAX_SEGMENT_ROWS.into()
            && VectorPart::can_join(&vectors)
            && (0..inputs[0].texts().parts.len())
                .all(|at| TextPart::can_join(inputs.iter().map(|it| &*it.texts().parts[at].1)))
            && inputs.iter().flat_map(Segment::filters).all(|(_, part)| part.can_join());
        // Rows without a score come last.
        let ranked = vectors.iter().map(|part| 0..part.rankable_rows()).enumerate();
        let unranked = vectors.iter().zip(inputs).map(|(part, it)| part.rankable_rows()..it.rows());
        let mut end = 0;
        let piece = |(input, rows): (usize, Range<u32>)| {
            let start = end;
            end += rows.len() as u32;
            JoinedRows { input, rows, start }
        };
        let pieces = ranked.chain(unranked.enumerate()).filter(|(_, rows)| !rows.is_empty());
        let pieces = are_alike.then(|| pieces.map(piece).collect())?;
        Some(Self { inputs, vectors, pieces })
    }

    /// All rows, in their new order.
    pub fn pieces(&self) -> &[JoinedRows] {
        &self.pieces
    }

    /// All cells in their order, in lots of about so many `bytes`.
    pub fn lots(&self, bytes: u32) -> impl Iterator<Item = CellLot> {
        self.vectors.iter().enumerate().flat_map(move |(input, part)| {
            part.lots(bytes).map(move |(cells, block)| CellLot { input, cells, block })
        })
    }

    /// The blocks of a `lot`. Those of all lots are the start of the new segment. Takes one wave.
    pub fn blocks_of(&self, reads: &Reads, lot: &CellLot) -> Result<Vec<Bytes>> {
        let object = self.inputs[lot.input].id();
        reads.hint(object, lot.block);
        self.vectors[lot.input].blocks_of_cells(reads, object, lot.cells.clone())
    }

    /// The rest of one `input`. Takes one wave.
    pub fn rest_of(&self, reads: &Reads, input: usize) -> Result<JoinedRest> {
        let segment = &self.inputs[input];
        let entries = self.vectors[input].blocks_of_entries(reads, segment.id());
        let filters =
            all(segment.filters().map(|(_, it)| StoredFilter::of(reads, segment.id(), it)));
        let texts = all(segment.texts().parts.iter().map(|(_, it)| StoredText::of(reads, it)));
        Ok(JoinedRest { entries: entries?, filters: filters?, texts: texts? })
    }

    /// The new segment, if all of the inputs are at hand.
    pub fn whole(&self, reads: &Reads) -> Result<(ObjectRef, Bytes)> {
        let mut out = ObjectWriter::default();
        for lot in self.lots(1 << 20) {
            self.blocks_of(reads, &lot)?.iter().for_each(|block| _ = out.block(block));
        }
        self.finish(&all((0..self.inputs.len()).map(|input| self.rest_of(reads, input)))?, out)
    }

    /// Ends the new segment, given the rest of each input. `out` has been given the blocks of all lots.
    pub fn finish(
        &self,
        rests: &[JoinedRest],
        mut out: ObjectWriter,
    ) -> Result<(ObjectRef, Bytes)> {
        let (first, rows) = (&self.inputs[0], self.inputs.iter().map(Segment::rows).sum());
        let entries = rests.iter().flat_map(|rest| &rest.entries);
        let vector = VectorPart::join(&self.vectors, entries, &mut out)?;
        let mut header = SegmentHeader::new(rows, first.fields().zip([vector]).collect());
        for (at, (field, _)) in first.filters().enumerate() {
            let stored = rests.iter().map(|rest| &rest.filters[at]).collect_vec();
            header.add_filter(field, FilterPart::join(&stored, &self.pieces, &mut out)?);
        }
        for (at, (field, _)) in first.texts().parts.iter().enumerate() {
            let stored = rests.iter().map(|rest| &rest.texts[at]).collect_vec();
            header.texts.push((*field, TextPart::join(&stored, &self.pieces, &mut out)?));
        }
        Ok(out.finish(&header))
    }
}
