//! Joins the vector parts of segments, cell after cell.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, all};

use super::encoder::{FULL_CELL_ROWS, ORDERED_BATCH_ROWS};
use super::entries::EntriesBuilder;
use super::part::{FINE_BLOCK_ROWS, VectorHeader, VectorPart};

impl VectorPart {
    /// A part of fewer rows never takes an offered centre.
    pub const LEAST_JOINED_ROWS: u64 = ORDERED_BATCH_ROWS as u64;

    /// Whether most rows lie in full cells. If they also arrived stream after stream, then clustering
    /// them with more rows would give no better ones.
    pub fn has_full_cells(&self) -> bool {
        usize::from(self.usual_cell_rows) >= FULL_CELL_ROWS
    }

    pub(crate) fn can_join(parts: &[&Self]) -> bool {
        let headers = || parts.iter().map(|part| &part.header);
        headers().all(|it| it.order.is_none())
            && parts.iter().all(|part| u64::from(part.rankable_rows()) >= Self::LEAST_JOINED_ROWS)
            && headers().map(|it| (it.dimensions, &it.centre, it.entries.is_empty())).all_equal()
    }

    /// The payloads of some `cells`, in their stored order. Takes one wave.
    pub(crate) fn blocks_of_cells(
        &self,
        reads: &Reads,
        object: ObjectId,
        cells: Range<u32>,
    ) -> Result<Vec<Bytes>> {
        let mut blocks = Vec::new();
        for cell in cells {
            blocks.push(self.coarse_block(reads, object, cell)?);
            for fine in 0..self.cell_rows(cell).div_ceil(FINE_BLOCK_ROWS) {
                blocks.push(reads.bytes(object, self.fine_place(cell, fine))?);
            }
        }
        Ok(blocks)
    }

    /// Takes one wave.
    pub(crate) fn blocks_of_entries(&self, reads: &Reads, object: ObjectId) -> Result<Vec<Bytes>> {
        all(self.header.entries.iter().map(|block| reads.bytes(object, *block)))
    }

    /// Writes the `entries` of `parts`. Their cells are all that `out` has been given.
    pub(crate) fn join<'a>(
        parts: &[&Self],
        mut entries: impl Iterator<Item = &'a Bytes>,
        out: &mut ObjectWriter,
    ) -> Result<Self> {
        let (first, mut joined) = (&parts[0].header, EntriesBuilder::default());
        let cells_end = out.position();
        entries.try_for_each(|block| joined.push_stored(block))?;
        joined.rows = parts.iter().map(|part| part.rankable_rows() as usize).sum();
        let part = Self::new(VectorHeader {
            dimensions: first.dimensions,
            centre: first.centre.clone(),
            cells: parts.iter().flat_map(|part| &part.header.cells).copied().collect(),
            centroids: parts.iter().map(|part| &part.header.centroids[..]).collect_vec().concat(),
            offset: 0,
            order: None,
            entries: joined.finish(parts[0].width, out),
        });
        let last = part.whole_cell(part.cells() as u32 - 1);
        assert_eq!(last.range().end, cells_end, "a join is given each of its cells once");
        Ok(part)
    }
}
