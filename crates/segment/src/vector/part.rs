//! The vector part's header, and where it says that each cell's blocks lie.
//!
//! A cell is one range of the object: a block with the first layer of all its rows, then the second
//! layer in small blocks, of which a warm search reads only a few.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, all};
use serde::{Deserialize, Deserializer, Serialize};

use super::clustering::MAX_CELL_ROWS;
use super::codes::{self, Coarse, coarse_bytes, fine_bytes};
use super::entries::BLOCK_CELLS;
use super::floats::{add_bytes, median};
use super::metric::{dot, norm};
use super::order::RowOrder;
use super::overlaps::{self, Overlap};
use super::query::ROUNDING;
use super::resident::Resident;
use super::rotation::{Rotation, SHRINK, width_for};
use super::rounds::CellId;
use super::shelf::{SHELF_CELLS, Shelved};
use super::simd::FlatRows;
use crate::prefetch::{prefetch, prefetch_line};
use crate::{Partition, RowSet};

/// With more, a sum of products of bytes could overflow.
pub(super) const MAX_DIMENSIONS: usize = 1 << 16;
pub(super) const FINE_BLOCK_ROWS: u32 = 16;
/// A centroid's rounding distorts its key by a few percent at this many times its own length.
pub(super) const BLUR_REACH: f64 = 4.0;
const SAMPLED_ROWS: usize = 64;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct VectorHeader {
    /// Zero if no row is rankable.
    pub dimensions: usize,
    /// Centroids are stored relative to this. Like them, it is rotated.
    pub centre: Vec<f32>,
    pub cells: Vec<Cell>,
    /// Each cell's centroid, in its `step`s. Residuals are taken against exactly this.
    #[serde(deserialize_with = "signed_bytes")]
    pub centroids: Vec<i8>,
    /// Where the first cell starts.
    pub offset: u64,
    /// The permutation, if the segment's rows are not numbered in the order of these cells.
    pub order: Option<Block>,
    /// The blocks of the cells' entries.
    pub entries: Vec<Block>,
}

/// They are stored just as plain bytes are, which can be read at once.
fn signed_bytes<'a, D: Deserializer<'a>>(from: D) -> std::result::Result<Vec<i8>, D::Error> {
    Ok(bytemuck::cast_vec(Vec::from(Bytes::deserialize(from)?)))
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Cell {
    pub rows: u16,
    pub step: f32,
    /// The least, median and greatest distance of its rows from its centroid.
    pub inner: f32,
    pub typical: f32,
    pub outer: f32,
}

impl Cell {
    pub fn new(step: f32, mut radii: Vec<f32>) -> Self {
        let (rows, inner) = (radii.len(), radii.iter().copied().fold(f32::MAX, f32::min));
        let outer = radii.iter().copied().fold(0.0, f32::max);
        let typical = *radii.select_nth_unstable_by(rows / 2, f32::total_cmp).1;
        Self { rows: rows as u16, step, inner, typical, outer }
    }

    /// A radius that most of its rows are within.
    fn ordinary_radius(&self) -> f32 {
        self.typical + (self.outer - self.typical) / 8.0
    }

    /// Within this distance of its centroid, the centroid's rounding is a notable part of any offset.
    pub fn blur(&self, width: usize) -> f64 {
        BLUR_REACH * (width as f64 / 12.0).sqrt() * f64::from(self.step)
    }

    fn is_valid(&self) -> bool {
        (1..=MAX_CELL_ROWS).contains(&self.rows.into())
            && [0.0, self.inner, self.typical, self.outer, f32::MAX].is_sorted()
            && self.step.is_finite()
    }
}

/// All that a scan needs of a cell beside its centroid and its rows, in half a line of the processor's cache.
#[derive(Debug, Clone, Copy)]
#[repr(align(32))]
pub(super) struct CellFacts {
    pub stored: Cell,
    pub first_place: u32,
    /// Its centroid's distances from the centre, and from zero.
    pub length: f32,
    pub norm: f32,
}

/// The centroids at one bit a value, which is little enough to scan for every query.
///
/// Signs err at random only for a vector that owes nothing to their axes. The centre is a median along the stored axes,
/// and centroids are rounded along them. So these are the signs after a further [turn](Rotation::turn).
#[derive(Debug)]
pub(super) struct Sketch {
    pub signs: Vec<u8>,
    /// Each centroid's distance from the centre.
    pub lengths: Vec<f32>,
    /// Each centroid's distance from zero.
    pub norms: Vec<f32>,
    /// What a set bit of each stands for.
    pub scales: Vec<f32>,
    pub outer_radii: Vec<f32>,
    pub typical_radii: Vec<f32>,
    /// How much further a query may lie from its kin in each: without limit if the cell overlaps another.
    pub overlaps: Vec<f32>,
    pub is_mixed: Vec<bool>,
}

/// The vector part of a segment, as far as it lives in the segment's header.
#[derive(Debug, Deserialize)]
#[serde(try_from = "VectorHeader")]
pub struct VectorPart {
    pub(super) header: VectorHeader,
    pub(super) width: usize,
    pub(super) centre_length: f64,
    /// About how far rows lie from the centre.
    pub(super) typical_length: f32,
    /// About three rows in four lie within this of their centroids.
    pub(super) ordinary_radius: f32,
    /// About half of the rows lie in cells that have more.
    pub(super) usual_cell_rows: u16,
    /// The places of each cell's rows.
    pub(super) partition: Partition,
    pub(super) facts: Vec<CellFacts>,
    /// Where each cell starts in the object, and then where the last ends.
    offsets: Vec<u64>,
    pub(super) sketch: Sketch,
    pub(super) resident: Resident,
}

impl Serialize for VectorPart {
    fn serialize<S: serde::Serializer>(&self, to: S) -> std::result::Result<S::Ok, S::Error> {
        self.header.serialize(to)
    }
}

impl TryFrom<VectorHeader> for VectorPart {
    type Error = &'static str;

    fn try_from(header: VectorHeader) -> std::result::Result<Self, Self::Error> {
        let width = width_for(header.dimensions.min(MAX_DIMENSIONS));
        let is_valid = header.dimensions <= MAX_DIMENSIONS
            && (width == 0) == header.cells.is_empty()
            && header.centre.len() == width
            && header.centroids.len() == width * header.cells.len()
            && header.cells.len() < u32::MAX as usize / MAX_CELL_ROWS
            && header.cells.iter().all(Cell::is_valid)
            && [0, header.cells.len().div_ceil(BLOCK_CELLS)].contains(&header.entries.len())
            && header.offset < u64::MAX / 2;
        is_valid.then(|| Self::new(header)).ok_or("a vector part's header contradicts itself")
    }
}

/// A vector that was decoded from the index.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Approximate {
    /// Its values. Under cosine they stand for the vector scaled to length 1.
    pub values: Vec<f32>,
    /// Its greatest distance from the true vector.
    pub error: f32,
}

impl VectorPart {
    pub(super) fn new(mut header: VectorHeader) -> Self {
        header.cells.shrink_to_fit();
        header.centroids.shrink_to_fit();
        let (width, cells) = (width_for(header.dimensions), &header.cells);
        let partition = Partition::new(cells.iter().map(|cell| cell.rows.into()));
        let mut offsets = vec![header.offset; cells.len() + 1];
        let column = || Vec::with_capacity(cells.len());
        let signs = Vec::with_capacity(cells.len() * width / 8);
        let overlaps = overlaps::of_cells(&header, width);
        let mut sketch = Sketch {
            signs,
            lengths: column(),
            norms: column(),
            scales: column(),
            outer_radii: column(),
            typical_radii: cells.iter().map(|cell| cell.typical).collect(),
            overlaps: overlaps
                .iter()
                .map(|&it| if it == Overlap::None { 0.0 } else { f32::INFINITY })
                .collect(),
            is_mixed: overlaps.iter().map(|&it| it == Overlap::Mixed).collect(),
        };
        let centre_length = norm(&header.centre);
        let (mut centroid, mut code) = (vec![0.0; width], vec![0; coarse_bytes(width)]);
        for (index, cell) in cells.iter().enumerate() {
            let rows = u32::from(cell.rows);
            let checksums = (1 + rows.div_ceil(FINE_BLOCK_ROWS)) * Block::OVERHEAD;
            let bytes = rows * (coarse_bytes(width) + fine_bytes(width)) as u32 + checksums;
            offsets[index + 1] = offsets[index] + u64::from(bytes);

            centroid.fill(0.0);
            add_bytes(&mut centroid, &header.centroids[index * width..][..width], cell.step);
            let from_centre = 2.0 * dot(&centroid, &header.centre) + dot(&centroid, &centroid);
            sketch.norms.push((centre_length.powi(2) + from_centre).max(0.0).sqrt() as f32);
            Rotation::new(width).turn(&mut centroid);
            codes::encode_coarse(&mut centroid, &mut code);
            sketch.signs.extend(&code[..width / 8]);
            sketch.lengths.push(Coarse::of(&code).radius);
            sketch.scales.push(Coarse::of(&code).scale);
            sketch.outer_radii.push(cell.outer);
        }
        let length_at = |place| {
            let cell = partition.part_of(place) as usize;
            sketch.lengths[cell].hypot(cells[cell].typical)
        };
        let sampled = (0..partition.rows()).step_by(partition.rows() as usize / SAMPLED_ROWS + 1);
        let typical_length =
            if cells.is_empty() { 0.0 } else { median(sampled.clone().map(length_at).collect()) };
        let typical_length = typical_length.max(1e-35);
        let rows = sampled.clone().map(|place| cells[partition.part_of(place) as usize].rows);
        let usual_cell_rows = rows.clone().sorted_unstable().nth(rows.count() / 2).unwrap_or(0);
        let radii = sampled.map(|place| cells[partition.part_of(place) as usize].ordinary_radius());
        let radii = radii.sorted_by(f32::total_cmp).collect_vec();
        let ordinary_radius = radii.get(radii.len() * 3 / 4).copied().unwrap_or(0.0);
        let resident = Resident::default();
        let facts = (0..cells.len()).map(|cell| CellFacts {
            stored: cells[cell],
            first_place: partition.range(cell as u32).start,
            length: sketch.lengths[cell],
            norm: sketch.norms[cell],
        });
        Self {
            facts: facts.collect(),
            centre_length,
            typical_length,
            ordinary_radius,
            usual_cell_rows,
            header,
            width,
            partition,
            offsets,
            sketch,
            resident,
        }
    }

    /// The length of its vectors, unless no row is rankable.
    pub fn dimensions(&self) -> Option<usize> {
        Some(self.header.dimensions).filter(|&dimensions| dimensions > 0)
    }

    /// The number of its cells.
    pub fn cells(&self) -> usize {
        self.header.cells.len()
    }

    /// Adds to the next wave, should there be one, what a search needs before it can choose cells.
    pub fn hint(&self, reads: &Reads, object: ObjectId) {
        // A miss puts the block in the wave, and any other error comes again when it is needed.
        let _ = self.order(reads, object);
    }

    /// The rows that have a score.
    pub fn rankable(&self, reads: &Reads, object: ObjectId) -> Result<RowSet> {
        Ok(self.order(reads, object)?.numbers_at(&RowSet::all(self.rankable_rows())))
    }

    /// The rows of some of its `cells`, which are in ascending order.
    pub fn rows_of(&self, reads: &Reads, object: ObjectId, cells: &[CellId]) -> Result<RowSet> {
        let cells = &cells[..cells.partition_point(|id| (id.cell as usize) < self.cells())];
        cells.iter().for_each(|id| self.prefetch_facts(id.cell));
        let places = RowSet::from_ranges(cells.iter().map(|id| self.places(id.cell)));
        Ok(self.order(reads, object)?.numbers_at(&places))
    }

    /// Tells which cell a row is in, unless it has no score.
    pub fn cell_finder(
        &self,
        reads: &Reads,
        object: ObjectId,
    ) -> Result<impl Fn(u32) -> Option<u32>> {
        let order = self.order(reads, object)?;
        Ok(move |row| {
            let place = order.place_of(row).filter(|&place| place < self.rankable_rows())?;
            Some(self.partition.part_of(place))
        })
    }

    /// Tells which cells some rows are in, in ascending order.
    pub fn cells_finder(
        &self,
        reads: &Reads,
        object: ObjectId,
    ) -> Result<impl Fn(&RowSet) -> Vec<u32>> {
        let order = self.order(reads, object)?;
        Ok(move |rows: &RowSet| self.partition.touched_by(&order.places_of(rows)))
    }

    /// Adds some `cells` to the next wave, should there be one. `will_need` hears of their rows.
    pub fn hint_cells(
        &self,
        reads: &Reads,
        object: ObjectId,
        cells: &[CellId],
        will_need: impl Fn(Range<u32>),
    ) {
        for cell in cells.iter().map(|id| id.cell).filter(|&cell| (cell as usize) < self.cells()) {
            reads.hint(object, self.whole_cell(cell));
            if self.header.order.is_none() {
                will_need(self.places(cell));
            }
        }
    }

    /// A row's vector as its code gives it, unless it has no score.
    pub fn approximate(
        &self,
        reads: &Reads,
        object: ObjectId,
        row: u32,
    ) -> Result<Option<Approximate>> {
        let place = self.order(reads, object)?.place_of(row);
        let Some(place) = place.filter(|&place| place < self.rankable_rows()) else {
            return Ok(None);
        };
        let cell = self.partition.part_of(place);
        let index = place - self.places(cell).start;
        let coarse = self.coarse_block(reads, object, cell);
        let fine_place = [self.fine_place(cell, index / FINE_BLOCK_ROWS)];
        let fine = all(Self::fine_blocks(reads, object, &fine_place))?.swap_remove(0);
        let (coarse, mut rotated) = (coarse?, vec![0.0; self.width]);
        let coarse = self.coarse_rows(&coarse).get(index);
        let fine = self.fine_rows(&fine).get(index % FINE_BLOCK_ROWS);
        let error = f64::from(codes::decode(coarse, fine, &mut rotated));
        let (centroid, step) = self.centroid(cell);
        add_bytes(&mut rotated, centroid, step);
        let rounding = ROUNDING * (self.reach(cell) + norm(&rotated)) + 1e-40;
        rotated.iter_mut().zip(&self.header.centre).for_each(|(value, centre)| *value += centre);
        let dimensions = self.header.dimensions;
        Ok(Some(Approximate {
            values: Rotation::new(dimensions).invert(rotated, dimensions),
            error: (((error + rounding) / SHRINK) as f32).min(f32::MAX),
        }))
    }

    pub(super) fn order(&self, reads: &Reads, object: ObjectId) -> Result<RowOrder> {
        RowOrder::read(reads, object, self.header.order, self.rankable_rows())
    }

    /// How many rows have a score.
    pub fn rankable_rows(&self) -> u32 {
        self.partition.rows()
    }

    #[inline]
    pub(super) fn places(&self, cell: u32) -> Range<u32> {
        let CellFacts { first_place, stored, .. } = self.facts[cell as usize];
        first_place..first_place + u32::from(stored.rows)
    }

    /// A cell's centroid less the centre, as bytes and what each counts.
    #[inline]
    pub fn centroid(&self, cell: u32) -> (&[i8], f32) {
        let bytes = &self.header.centroids[cell as usize * self.width..][..self.width];
        (bytes, self.facts[cell as usize].stored.step)
    }

    /// Whether a cell mixes so many streams that its centroid hardly differs from its neighbours'.
    pub fn is_mixed(&self, cell: u32) -> bool {
        self.sketch.is_mixed[cell as usize]
    }

    /// A cell's centroid.
    pub fn rotated_centroid(&self, cell: u32) -> Vec<f32> {
        let (mut rotated, (centroid, step)) = (self.header.centre.clone(), self.centroid(cell));
        add_bytes(&mut rotated, centroid, step);
        rotated
    }

    /// Starts to bring what the header holds of `cell` into the processor's cache.
    #[inline]
    pub(super) fn prefetch(&self, cell: u32) {
        prefetch(&self.header.centroids[cell as usize * self.width..][..self.width]);
        self.prefetch_facts(cell);
    }

    /// The same without its centroid.
    #[inline]
    pub(super) fn prefetch_facts(&self, cell: u32) {
        prefetch_line(&self.facts[cell as usize]);
    }

    /// The same for where its second layer lies.
    #[inline]
    pub(super) fn prefetch_offset(&self, cell: u32) {
        prefetch_line(&self.offsets[cell as usize]);
    }

    /// No vector on the way to a residual of `cell` is longer than this.
    #[inline]
    pub(super) fn reach(&self, cell: u32) -> f64 {
        let CellFacts { length, stored, .. } = self.facts[cell as usize];
        self.centre_length + f64::from(length) + f64::from(stored.outer)
    }

    /// About the length of [`VectorPart::whole_cell`], from what a scan has at hand anyway.
    #[inline]
    pub(super) fn cell_bytes(&self, cell: u32) -> u64 {
        (self.places(cell).len() * (coarse_bytes(self.width) + fine_bytes(self.width))) as u64
    }

    /// All its cells in lots of about so many `bytes`, each with the range of the object that holds it.
    pub fn lots(&self, bytes: u32) -> impl Iterator<Item = (Range<u32>, Block)> {
        let mut first = 0;
        std::iter::from_fn(move || {
            let offset = *self.offsets[..self.cells()].get(first)?;
            let end =
                self.offsets[..self.cells()].partition_point(|it| *it <= offset + u64::from(bytes));
            let cells = std::mem::replace(&mut first, end) as u32..end as u32;
            Some((cells, Block { offset, len: (self.offsets[end] - offset) as u32 }))
        })
    }

    pub(super) fn whole_cell(&self, cell: u32) -> Block {
        let offset = self.offsets[cell as usize];
        Block { offset, len: (self.offsets[cell as usize + 1] - offset) as u32 }
    }

    fn coarse_place(&self, cell: u32) -> Block {
        let bytes = self.places(cell).len() * coarse_bytes(self.width);
        Block { offset: self.offsets[cell as usize], len: bytes as u32 + Block::OVERHEAD }
    }

    pub(super) fn coarse_block(&self, reads: &Reads, object: ObjectId, cell: u32) -> Result<Bytes> {
        let block = self.coarse_place(cell);
        let bytes = reads.bytes(object, block)?;
        check_length(block, &bytes).map(|()| bytes)
    }

    /// The same, kept in the memory cache.
    pub(super) fn shelved(&self, reads: &Reads, object: ObjectId, cell: u32) -> Result<Shelved> {
        let (first, slot) = (cell - cell % SHELF_CELLS, cell % SHELF_CELLS);
        let read = || self.coarse_block(reads, object, cell);
        Shelved::kept(reads.cache(), (object, self.offsets[first as usize]), slot, read)
    }

    /// The payloads of some of a cell's [`VectorPart::fine_place`]s, which ascend.
    pub(super) fn fine_blocks(
        reads: &Reads,
        object: ObjectId,
        places: &[Block],
    ) -> impl Iterator<Item = Result<Bytes>> {
        reads.each(object, places).zip(places).map(|(bytes, &place)| {
            bytes.and_then(|bytes| check_length(place, &bytes).map(|()| bytes))
        })
    }

    /// Where the second layer of a cell's rows lies, from `block` times [`FINE_BLOCK_ROWS`] on.
    pub(super) fn fine_place(&self, cell: u32, block: u32) -> Block {
        let stored_bytes = |rows: u32| rows * fine_bytes(self.width) as u32 + Block::OVERHEAD;
        let rows = FINE_BLOCK_ROWS.min(self.places(cell).len() as u32 - block * FINE_BLOCK_ROWS);
        let offset =
            self.coarse_place(cell).range().end + u64::from(block * stored_bytes(FINE_BLOCK_ROWS));
        Block { offset, len: stored_bytes(rows) }
    }

    #[inline]
    pub(super) fn coarse_rows<'a>(&self, bytes: &'a [u8]) -> FlatRows<'a> {
        FlatRows { bytes, stride: coarse_bytes(self.width) }
    }

    pub(super) fn fine_rows<'a>(&self, bytes: &'a [u8]) -> FlatRows<'a> {
        FlatRows { bytes, stride: fine_bytes(self.width) }
    }
}

fn check_length(block: Block, payload: &[u8]) -> Result<()> {
    if payload.len() + Block::OVERHEAD as usize == block.len as usize {
        return Ok(());
    }
    Err(Error::corrupt(format!("the cell at byte {} has the wrong length", block.offset)))
}
