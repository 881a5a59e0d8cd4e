//! Turns rankable vectors of one length into cells of codes.
//!
//! Rows are clustered and encoded in batches, so that neither the memory beyond the codes nor the
//! cost of a row grows with the segment. The rows of streams that go on are left for the next batch.

use std::io;

use itertools::Itertools;
use lakepin_blocks::ObjectWriter;

use super::clustering;
use super::codes::{self, Coarse, coarse_bytes, fine_bytes};
use super::entries::EntriesBuilder;
use super::floats::add_bytes;
use super::metric::Metric;
use super::outliers;
use super::part::{Cell, FINE_BLOCK_ROWS, MAX_DIMENSIONS, VectorHeader};
use super::points::Points;
use super::rotation::{Rotation, width_for};
use super::simd::FlatRows;
use super::waiting::WaitingRows;
use crate::prefetch;

const MAX_BATCH_ROWS: usize = 1 << 21;
const MAX_BATCH_VALUES: usize = 1 << 29;
/// Where streams arrive one after another, a larger batch than this gives no better cells.
pub(super) const ORDERED_BATCH_ROWS: usize = 1 << 15;
/// If most rows of such a batch get smaller cells than this, their streams may go on later.
pub(super) const FULL_CELL_ROWS: usize = 64;
/// A stream has ended once this many of its rows are overdue.
const OVERDUE_ROWS: usize = 3;
/// An offered centre is taken within this share of the rows' distance from their own, which makes them 3%
/// longer. Two batches of one table have centres about half as far apart by chance.
const NEAR_CENTRE: f32 = 0.25;

pub(super) struct PointEncoder {
    header: VectorHeader,
    /// Empty if there is none.
    offered_centre: Vec<f32>,
    rotation: Rotation,
    waiting: WaitingRows,
    /// Those that are not written yet, and where the first one was.
    batches: Vec<PointBatch>,
    offset: Option<u64>,
    entries: EntriesBuilder,
    /// The arrival of each row of the finished batches, by cell.
    arrivals: Vec<u32>,
}

struct PointBatch {
    /// Both layers of each row that is in a cell, by arrival.
    codes: Vec<u8>,
    /// The rows of each cell, as indices of those.
    cells: Vec<Vec<u32>>,
}

/// The waiting rows in cells.
struct Clustered {
    points: Points,
    /// What `points` are measured in.
    unit: f32,
    cells: Vec<Vec<u32>>,
}

impl PointEncoder {
    pub fn new(dimensions: usize, offered_centre: Vec<f32>) -> Self {
        Self {
            offered_centre,
            header: VectorHeader { dimensions, ..VectorHeader::default() },
            rotation: Rotation::new(dimensions),
            waiting: WaitingRows::new(width_for(dimensions)),
            batches: Vec::new(),
            offset: None,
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
        if rows >= most_batch_rows(self.waiting.width) {
            let clustered = self.cluster()?;
            self.finish_batch(clustered, |cell| goes_on(cell, rows))?;
        } else if rows == ORDERED_BATCH_ROWS && self.waiting.is_ordered() {
            if self.header.centre.is_empty() {
                self.header.centre = self.offered_or_own_centre();
            }
            let clustered = self.cluster()?;
            let full = clustered.cells.iter().map(Vec::len).filter(|&len| len >= FULL_CELL_ROWS);
            if full.sum::<usize>() > rows / 2 {
                self.finish_batch(clustered, |cell| goes_on(cell, rows))?;
            }
        }
        Ok(())
    }

    /// Whether so many more `rows` may end a batch of an `encoder`, which is absent before the first.
    pub fn may_end_batch(encoder: Option<&Self>, rows: usize) -> bool {
        let (held, width) =
            encoder.map_or((0, MAX_DIMENSIONS), |it| (it.waiting.arrivals.len(), it.waiting.width));
        let ends = [ORDERED_BATCH_ROWS, most_batch_rows(width)];
        ends.iter().any(|end| (held + 1..=held + rows).contains(end))
    }

    fn offered_or_own_centre(&mut self) -> Vec<f32> {
        let (offered, own) = (std::mem::take(&mut self.offered_centre), self.waiting.median());
        let most = f64::from(NEAR_CENTRE * self.waiting.typical_distance(&own));
        let is_near =
            offered.len() == own.len() && Metric::L2.distance(&offered, &own).sqrt() <= most;
        if is_near { offered } else { own }
    }

    fn cluster(&mut self) -> io::Result<Clustered> {
        if self.header.centre.is_empty() {
            self.header.centre = self.waiting.median();
        }
        let unit = self.waiting.typical_distance(&self.header.centre);
        let mut points = Points::with_capacity(self.waiting.width, self.waiting.arrivals.len());
        self.waiting.replay(&self.header.centre, |_, row| points.push(row, unit))?;
        Ok(Clustered { cells: clustering::cells(&points), points, unit })
    }

    /// Encodes the cells, but for those that are to `wait` for more rows.
    fn finish_batch(
        &mut self,
        Clustered { points, unit, cells }: Clustered,
        wait: impl Fn(&[u32]) -> bool,
    ) -> io::Result<()> {
        let (mut cells, ordinary) = outliers::set_apart(&points, cells);
        cells.retain(|cell| !wait(cell));
        let mut centroids = Points::with_capacity(self.waiting.width, cells.len());
        let (mut cell_of, mut sum) = (vec![None; points.len()], Vec::new());
        for (cell, rows) in (0..).zip(&cells) {
            centroids.push_mean(&points, rows, &mut sum);
            self.entries.push(&points, rows, centroids.get(cell), ordinary, unit);
            let in_order = rows.iter().sorted_unstable();
            self.arrivals.extend(in_order.map(|&row| self.waiting.arrivals[row as usize]));
            rows.iter().for_each(|&row| cell_of[row as usize] = Some(cell));
        }
        drop(points);

        let batch = self.encode(&cell_of, &centroids, unit)?;
        let codes = FlatRows { bytes: &batch.codes, stride: code_bytes(self.waiting.width) };
        let split = coarse_bytes(self.waiting.width);
        for (cell, members) in (0..).zip(&batch.cells) {
            let (centroid, step) = centroids.get(cell);
            let radii = members.iter().map(|&row| Coarse::of(&codes.get(row)[..split]).radius);
            self.header.cells.push(Cell::new(step * unit, radii.collect()));
            self.header.centroids.extend_from_slice(centroid);
        }
        self.batches.push(batch);
        self.waiting.retain(|row| cell_of[row].is_none())
    }

    /// Encodes each waiting row that has a cell. `centroids` are measured in `unit`s.
    fn encode(
        &mut self,
        cell_of: &[Option<u32>],
        centroids: &Points,
        unit: f32,
    ) -> io::Result<PointBatch> {
        let width = self.waiting.width;
        let mut codes = vec![0; cell_of.iter().flatten().count() * code_bytes(width)];
        let (mut cells, mut levels) = (vec![Vec::new(); centroids.len()], vec![0.0; width]);
        let mut slots = (0..).zip(codes.chunks_exact_mut(code_bytes(width)));
        self.waiting.replay(&self.header.centre, |index, row| {
            cell_of.get(index + 2).copied().flatten().inspect(|it| centroids.prefetch(&[*it]));
            let Some(cell) = cell_of[index] else { return };
            let (slot, code) = slots.next().expect("the rows were counted");
            let (centroid, step) = centroids.get(cell);
            add_bytes(row, centroid, -step * unit);
            let (coarse, fine) = code.split_at_mut(coarse_bytes(width));
            codes::encode(row, &mut levels, coarse, fine);
            cells[cell as usize].push(slot);
        })?;
        Ok(PointBatch { codes, cells })
    }

    /// Writes the cells that are finished, and frees their codes. No other block may follow until all are written.
    pub fn write_finished(&mut self, out: &mut ObjectWriter) {
        self.header.offset = *self.offset.get_or_insert(out.position());
        let (split, stride) = (coarse_bytes(self.waiting.width), code_bytes(self.waiting.width));
        let mut block = Vec::new();
        for PointBatch { codes, cells } in self.batches.drain(..) {
            let codes = FlatRows { bytes: &codes, stride };
            for members in &cells {
                members.iter().for_each(|&row| prefetch(codes.get(row)));
                let fine =
                    members.chunks(FINE_BLOCK_ROWS as usize).map(|rows| (rows, split..stride));
                for (rows, layer) in [(&members[..], 0..split)].into_iter().chain(fine) {
                    block.clear();
                    rows.iter()
                        .for_each(|&row| block.extend_from_slice(&codes.get(row)[layer.clone()]));
                    out.block(&block);
                }
            }
        }
    }

    /// Writes the other cells. Also returns each row's arrival, in the order of all.
    pub fn finish(mut self, out: &mut ObjectWriter) -> io::Result<(VectorHeader, Vec<u32>)> {
        if !self.waiting.arrivals.is_empty() {
            let clustered = self.cluster()?;
            self.finish_batch(clustered, |_| false)?;
        }
        if out.position() == 0 {
            // All of a segment's other parts usually take less than half as much as its codes.
            out.reserve(self.batches.iter().map(|it| it.codes.len()).sum::<usize>() * 3 / 2);
        }
        self.write_finished(out);
        self.header.entries = self.entries.finish(self.waiting.width, out);
        Ok((self.header, self.arrivals))
    }
}

fn most_batch_rows(width: usize) -> usize {
    MAX_BATCH_ROWS.min(MAX_BATCH_VALUES / width)
}

fn code_bytes(width: usize) -> usize {
    coarse_bytes(width) + fine_bytes(width)
}

/// Whether a cell's rows, at their pace so far, will go on after a batch of so many `rows`. Those
/// that began in its first half do not count, so that each batch makes headway.
fn goes_on(cell: &[u32], rows: usize) -> bool {
    let ends = cell.iter().map(|&row| row as usize).minmax();
    let Some((first, last)) = ends.into_option() else { return false };
    let pause = (last - first).checked_div(cell.len() - 1);
    first > rows / 2 && pause.is_some_and(|pause| last + OVERDUE_ROWS * pause >= rows)
}
