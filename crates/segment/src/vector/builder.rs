//! Turns a column of vectors into cells of codes.
//!
//! Rotated rows wait in a temporary file until a batch is full. Each batch is clustered and encoded
//! alone, so that memory and the cost of a row do not grow with the segment.

use std::io::{self, Read, Seek, Write};

use arrow::array::Array;
use itertools::Itertools;
use lakepin_blocks::ObjectWriter;
use tempfile::SpooledTempFile;

use super::codes::{self, Coarse, coarse_bytes, fine_bytes};
use super::floats::{add_bytes, subtract};
use super::metric::{Lists, Metric, norm};
use super::part::{Cell, FINE_BLOCK_ROWS, Header, MAX_DIMENSIONS, VectorPart};
use super::points::Points;
use super::rotation::{Rotation, width_for};
use super::simd::{Rows, prefetch};
use super::{clustering, order};
use crate::{BuildError, Numbering};

const MAX_BATCH_ROWS: usize = 1 << 20;
const MAX_BATCH_VALUES: usize = 1 << 29;
/// A batch of fewer bytes than this never reaches the disk.
const SPILL_FROM_BYTES: usize = 32 << 20;
/// Rows go to and from the file in pieces that stay in the processor's cache.
const PIECE_VALUES: usize = 64 << 10;
const SAMPLE_ROWS: usize = 256;
const CELLS_A_PROBE: usize = 4;
const MAX_PROBES: usize = 256;

/// Builds the vector part of a segment from one column.
pub struct VectorBuilder {
    metric: Metric,
    rows: u32,
    /// The rows that have no score, by arrival.
    unrankable: Vec<u32>,
    /// Absent until a vector shows the dimensions.
    encoder: Option<Encoder>,
}

impl VectorBuilder {
    /// A builder with no rows.
    pub fn new(metric: Metric) -> Self {
        Self { metric, rows: 0, unrankable: Vec::new(), encoder: None }
    }

    /// Adds the next rows, from a list of floats or doubles.
    pub fn push(&mut self, array: &dyn Array) -> Result<(), BuildError> {
        let lists = Lists::of(array).ok_or_else(|| {
            BuildError(format!("vectors are lists of floats or doubles, not {}", array.data_type()))
        })?;
        let mut converted = Vec::new();
        for row in 0..array.len() {
            let vector = lists.get(row, &mut converted).unwrap_or_default();
            match self.metric.scale_of(vector) {
                Some(scale) => self.push_rankable(vector, scale)?,
                None => self.unrankable.push(self.rows),
            }
            self.rows += 1;
        }
        Ok(())
    }

    fn push_rankable(&mut self, vector: &[f32], scale: f64) -> Result<(), BuildError> {
        let found = vector.len();
        if found > MAX_DIMENSIONS {
            let message = format!("a vector has {found} dimensions: the most is {MAX_DIMENSIONS}");
            return Err(BuildError(message));
        }
        let encoder = self.encoder.get_or_insert_with(|| Encoder::new(found));
        let expected = encoder.header.dimensions;
        if found != expected {
            let message = format!("a vector has {found} dimensions, and earlier ones {expected}");
            return Err(BuildError(message));
        }
        encoder.push(vector, scale, self.rows).map_err(spill_error)
    }

    /// Writes the part, and numbers the segment's rows in the order of its cells.
    pub fn finish_first(
        self,
        out: &mut ObjectWriter,
    ) -> Result<(VectorPart, Numbering), BuildError> {
        let (header, arrivals) = self.write_cells(out)?;
        Ok((VectorPart::new(header), Numbering::new(arrivals)))
    }

    /// Writes the part of a segment whose rows are already numbered.
    pub fn finish(
        self,
        numbering: &Numbering,
        out: &mut ObjectWriter,
    ) -> Result<VectorPart, BuildError> {
        let (mut header, arrivals) = self.write_cells(out)?;
        let numbers = arrivals.iter().map(|&arrival| numbering.number_of[arrival as usize]);
        header.order = Some(order::write(numbers, out));
        Ok(VectorPart::new(header))
    }

    /// Also returns every row's arrival, in the order of the cells. Unrankable rows come last.
    fn write_cells(self, out: &mut ObjectWriter) -> Result<(Header, Vec<u32>), BuildError> {
        let (header, mut arrivals) = match self.encoder {
            Some(encoder) => encoder.finish(out).map_err(spill_error)?,
            None => Default::default(),
        };
        arrivals.extend(self.unrankable);
        Ok((header, arrivals))
    }
}

fn spill_error(error: io::Error) -> BuildError {
    let folder = tempfile::env::temp_dir();
    BuildError(format!("cannot keep vectors in {} (set TMPDIR): {error}", folder.display()))
}

/// Takes rankable vectors of one length.
struct Encoder {
    header: Header,
    rotation: Rotation,
    waiting: Waiting,
    /// Both layers of each row of each finished batch, by arrival, and the batch's rows by cell.
    batches: Vec<(Vec<u8>, Vec<u32>)>,
    /// The arrival of each row of the finished batches, by cell.
    arrivals: Vec<u32>,
}

impl Encoder {
    fn new(dimensions: usize) -> Self {
        Self {
            header: Header { dimensions, ..Header::default() },
            rotation: Rotation::new(dimensions),
            waiting: Waiting::new(width_for(dimensions)),
            batches: Vec::new(),
            arrivals: Vec::new(),
        }
    }

    fn push(&mut self, vector: &[f32], scale: f64, arrival: u32) -> io::Result<()> {
        self.waiting.push(arrival, |rotated| self.rotation.apply(vector, scale, rotated))?;
        let rows = self.waiting.arrivals.len();
        if rows >= MAX_BATCH_ROWS.min(MAX_BATCH_VALUES / self.waiting.width) {
            self.finish_batch()?;
        }
        Ok(())
    }

    fn finish_batch(&mut self) -> io::Result<()> {
        let width = self.waiting.width;
        let mut batch = std::mem::replace(&mut self.waiting, Waiting::new(width));
        if self.header.centre.is_empty() {
            self.header.centre = batch.median();
        }
        let (centre, rows) = (&self.header.centre, batch.arrivals.len());
        let unit = batch.typical_distance(centre);
        let mut points = Points::with_capacity(width, rows);
        batch.replay(centre, |_, row| points.push(row, unit))?;
        let cells = clustering::cells(&points);
        let centroids = points.means(&cells);
        drop(points);

        let mut cell_of = vec![0; rows];
        for (cell, members) in (0..).zip(&cells) {
            members.iter().for_each(|&row| cell_of[row as usize] = cell);
        }
        let stride = coarse_bytes(width) + fine_bytes(width);
        let (mut codes, mut radii) = (vec![0; rows * stride], Vec::with_capacity(rows));
        let mut levels = vec![0.0; width];
        batch.replay(centre, |index, row| {
            let (centroid, step) = centroids.get(cell_of[index]);
            add_bytes(row, centroid, -step * unit);
            let (coarse, fine) =
                codes[index * stride..][..stride].split_at_mut(coarse_bytes(width));
            codes::encode(row, &mut levels, coarse, fine);
            radii.push(Coarse::of(coarse).radius);
        })?;

        for (cell, members) in (0..).zip(&cells) {
            let (centroid, step) = centroids.get(cell);
            let radii = members.iter().map(|&row| radii[row as usize]).collect_vec();
            self.header.cells.push(Cell::new(step * unit, radii));
            self.header.centroids.extend_from_slice(centroid);
        }
        let by_cell = cells.concat();
        self.arrivals.extend(by_cell.iter().map(|&row| batch.arrivals[row as usize]));
        self.batches.push((codes, by_cell));
        Ok(())
    }

    fn finish(mut self, out: &mut ObjectWriter) -> io::Result<(Header, Vec<u32>)> {
        if !self.waiting.arrivals.is_empty() {
            self.finish_batch()?;
        }
        let width = self.waiting.width;
        let (split, stride) = (coarse_bytes(width), coarse_bytes(width) + fine_bytes(width));
        let Header { cells, probes, offset, .. } = &mut self.header;
        *offset = out.position();
        let rows_a_probe =
            self.arrivals.len().div_ceil((cells.len() / CELLS_A_PROBE).clamp(1, MAX_PROBES));
        let (mut cells, mut block) = (cells.iter(), Vec::new());
        for (codes, by_cell) in self.batches {
            let (codes, mut rest) = (Rows { bytes: &codes, stride }, &by_cell[..]);
            let sampled = by_cell.iter().skip(rows_a_probe / 2).step_by(rows_a_probe);
            probes.extend(sampled.flat_map(|&row| &codes.get(row)[..width / 8]));
            while !rest.is_empty() {
                let cell = cells.next().expect("every row is in a cell");
                let members = rest.split_off(..cell.rows.into()).expect("a cell is in one batch");
                members.iter().for_each(|&row| prefetch(codes.get(row)));
                let fine_blocks =
                    members.chunks(FINE_BLOCK_ROWS as usize).map(|rows| (rows, split..stride));
                for (rows, layer) in [(members, 0..split)].into_iter().chain(fine_blocks) {
                    block.clear();
                    rows.iter().for_each(|&row| block.extend(&codes.get(row)[layer.clone()]));
                    out.block(&block);
                }
            }
        }
        Ok((self.header, self.arrivals))
    }
}

/// The rotated rows of a batch that is not full yet.
struct Waiting {
    width: usize,
    arrivals: Vec<u32>,
    file: SpooledTempFile,
    /// The last rows, which are not in the file.
    piece: Vec<f32>,
    /// Rows drawn evenly from all so far.
    sample: Vec<Vec<f32>>,
    rng: fastrand::Rng,
}

impl Waiting {
    fn new(width: usize) -> Self {
        Self {
            width,
            arrivals: Vec::new(),
            file: SpooledTempFile::new(SPILL_FROM_BYTES),
            piece: Vec::new(),
            sample: Vec::new(),
            rng: fastrand::Rng::with_seed(0),
        }
    }

    fn push(&mut self, arrival: u32, fill: impl FnOnce(&mut [f32])) -> io::Result<()> {
        let start = self.piece.len();
        self.piece.resize(start + self.width, 0.0);
        let row = &mut self.piece[start..];
        fill(row);
        self.arrivals.push(arrival);
        if self.sample.len() < SAMPLE_ROWS {
            self.sample.push(row.to_vec());
        } else if let Some(kept) =
            self.sample.get_mut(self.rng.u32(..self.arrivals.len() as u32) as usize)
        {
            kept.copy_from_slice(row);
        }
        if self.piece.len() >= PIECE_VALUES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(bytemuck::cast_slice(&self.piece))?;
        self.piece.clear();
        Ok(())
    }

    /// Shows `visit` each row's index, and the row less `centre`.
    fn replay(
        &mut self,
        centre: &[f32],
        mut visit: impl FnMut(usize, &mut [f32]),
    ) -> io::Result<()> {
        self.flush()?;
        self.file.rewind()?;
        let (rows, mut piece) = (self.arrivals.len(), Vec::new());
        let rows_a_piece = PIECE_VALUES.div_ceil(self.width);
        for first in (0..rows).step_by(rows_a_piece) {
            piece.resize(rows_a_piece.min(rows - first) * self.width, 0.0);
            self.file.read_exact(bytemuck::cast_slice_mut(&mut piece))?;
            for (index, row) in (first..).zip(piece.chunks_exact_mut(self.width)) {
                subtract(row, centre);
                visit(index, row);
            }
        }
        Ok(())
    }

    /// A centre that a few wild rows cannot move.
    fn median(&self) -> Vec<f32> {
        let of_column = |column: usize| median(self.sample.iter().map(|row| row[column]).collect());
        (0..self.width).map(of_column).collect()
    }

    /// The distance from `centre` of a typical row that does not lie on it.
    fn typical_distance(&self, centre: &[f32]) -> f32 {
        let distances = self.sample.iter().map(|row| Metric::L2.distance(row, centre).sqrt());
        let distances = distances
            .map(|distance| distance as f32)
            .filter(|&distance| distance > 0.0)
            .collect_vec();
        let typical = if distances.is_empty() { norm(centre) as f32 } else { median(distances) };
        typical.max(1e-30)
    }
}

fn median(mut values: Vec<f32>) -> f32 {
    let middle = values.len() / 2;
    *values.select_nth_unstable_by(middle, f32::total_cmp).1
}
