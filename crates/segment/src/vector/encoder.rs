//! Turns rankable vectors of one length into cells of codes.
//!
//! Rows are clustered and encoded in batches, so that neither the memory beyond the codes nor the
//! cost of a row grows with the segment.

use std::io;

use lakepin_blocks::ObjectWriter;

use super::clustering;
use super::codes::{self, Coarse, coarse_bytes, fine_bytes};
use super::entries::EntriesBuilder;
use super::floats::add_bytes;
use super::outliers;
use super::part::{Cell, FINE_BLOCK_ROWS, Header};
use super::points::Points;
use super::rotation::{Rotation, width_for};
use super::simd::{Rows, prefetch};
use super::waiting::Waiting;

const MAX_BATCH_ROWS: usize = 1 << 20;
const MAX_BATCH_VALUES: usize = 1 << 29;
/// Where near rows arrive together, a larger batch than this gives no better cells.
const ORDERED_BATCH_ROWS: usize = 1 << 15;

pub(super) struct Encoder {
    header: Header,
    rotation: Rotation,
    waiting: Waiting,
    batches: Vec<Batch>,
    entries: EntriesBuilder,
    /// The arrival of each row of the finished batches, by cell.
    arrivals: Vec<u32>,
}

struct Batch {
    /// Both layers of each row, by arrival.
    codes: Vec<u8>,
    /// The rows of each cell.
    cells: Vec<Vec<u32>>,
}

impl Encoder {
    pub fn new(dimensions: usize) -> Self {
        Self {
            header: Header { dimensions, ..Header::default() },
            rotation: Rotation::new(dimensions),
            waiting: Waiting::new(width_for(dimensions)),
            batches: Vec::new(),
            entries: EntriesBuilder::default(),
            arrivals: Vec::new(),
        }
    }

    pub fn dimensions(&self) -> usize {
        self.header.dimensions
    }

    /// Adds `scale` times `vector`, as the segment's row that came at `arrival`.
    pub fn push(&mut self, vector: &[f32], scale: f64, arrival: u32) -> io::Result<()> {
        self.waiting.push(arrival, |rotated| self.rotation.apply(vector, scale, rotated))?;
        let rows = self.waiting.arrivals.len();
        if rows >= MAX_BATCH_ROWS.min(MAX_BATCH_VALUES / self.waiting.width)
            || rows.is_multiple_of(ORDERED_BATCH_ROWS) && self.waiting.is_ordered()
        {
            self.finish_batch()?;
        }
        Ok(())
    }

    fn finish_batch(&mut self) -> io::Result<()> {
        if self.header.centre.is_empty() {
            self.header.centre = self.waiting.median();
        }
        let unit = self.waiting.typical_distance(&self.header.centre);
        let mut points = Points::with_capacity(self.waiting.width, self.waiting.arrivals.len());
        self.waiting.replay(&self.header.centre, |_, row| points.push(row, unit))?;
        let (cells, ordinary) = outliers::set_apart(&points, clustering::cells(&points));
        let centroids = points.means(&cells);
        for (cell, rows) in (0..).zip(&cells) {
            self.entries.push(&points, rows, centroids.get(cell), ordinary, unit);
        }
        drop(points);

        let (codes, radii) = self.encode(&cells, &centroids, unit)?;
        for (cell, members) in (0..).zip(&cells) {
            let (centroid, step) = centroids.get(cell);
            let radii = members.iter().map(|&row| radii[row as usize]).collect();
            self.header.cells.push(Cell::new(step * unit, radii));
            self.header.centroids.extend_from_slice(centroid);
            self.arrivals.extend(members.iter().map(|&row| self.waiting.arrivals[row as usize]));
        }
        self.batches.push(Batch { codes, cells });
        self.waiting.clear()
    }

    /// The code and the radius of each waiting row. `centroids` are measured in `unit`s.
    fn encode(
        &mut self,
        cells: &[Vec<u32>],
        centroids: &Points,
        unit: f32,
    ) -> io::Result<(Vec<u8>, Vec<f32>)> {
        let (width, rows) = (self.waiting.width, self.waiting.arrivals.len());
        let mut cell_of = vec![0; rows];
        for (cell, members) in (0..).zip(cells) {
            members.iter().for_each(|&row| cell_of[row as usize] = cell);
        }
        let (split, stride) = (coarse_bytes(width), coarse_bytes(width) + fine_bytes(width));
        let (mut codes, mut radii) = (vec![0; rows * stride], Vec::with_capacity(rows));
        let mut levels = vec![0.0; width];
        self.waiting.replay(&self.header.centre, |index, row| {
            let (centroid, step) = centroids.get(cell_of[index]);
            add_bytes(row, centroid, -step * unit);
            let (coarse, fine) = codes[index * stride..][..stride].split_at_mut(split);
            codes::encode(row, &mut levels, coarse, fine);
            radii.push(Coarse::of(coarse).radius);
        })?;
        Ok((codes, radii))
    }

    /// Writes the cells. Also returns each row's arrival, in their order.
    pub fn finish(mut self, out: &mut ObjectWriter) -> io::Result<(Header, Vec<u32>)> {
        if !self.waiting.arrivals.is_empty() {
            self.finish_batch()?;
        }
        let Self { mut header, waiting: Waiting { width, .. }, batches, arrivals, entries, .. } =
            self;
        header.entries = entries.finish(width, out);
        header.offset = out.position();
        let (split, stride) = (coarse_bytes(width), coarse_bytes(width) + fine_bytes(width));
        let mut block = Vec::new();
        for Batch { codes, cells } in batches {
            let codes = Rows { bytes: &codes, stride };
            for members in &cells {
                members.iter().for_each(|&row| prefetch(codes.get(row)));
                let fine =
                    members.chunks(FINE_BLOCK_ROWS as usize).map(|rows| (rows, split..stride));
                for (rows, layer) in [(&members[..], 0..split)].into_iter().chain(fine) {
                    block.clear();
                    rows.iter().for_each(|&row| block.extend(&codes.get(row)[layer.clone()]));
                    out.block(&block);
                }
            }
        }
        Ok((header, arrivals))
    }
}
