//! The rotated rows of a batch that is not full yet. Large batches wait in a temporary file.

use std::io::{self, Read, Seek, SeekFrom, Write};

use itertools::Itertools;
use tempfile::SpooledTempFile;

use super::floats::{median, subtract};
use super::metric::{Metric, norm};

/// A batch of fewer bytes than this never reaches the disk.
const SPILL_FROM_BYTES: usize = 100 << 20;
/// Rows go to and from the file in pieces that stay in the processor's cache.
const PIECE_VALUES: usize = 64 << 10;
const SAMPLE_ROWS: usize = 256;

pub(super) struct WaitingRows {
    pub width: usize,
    pub arrivals: Vec<u32>,
    file: SpooledTempFile,
    /// The last rows, which are not in the file.
    piece: Vec<f32>,
    /// Rows drawn evenly from all so far, each with its distance from the row before it.
    sample: Vec<(Vec<f32>, f32)>,
    rng: fastrand::Rng,
}

impl WaitingRows {
    pub fn new(width: usize) -> Self {
        Self {
            width,
            arrivals: Vec::new(),
            file: SpooledTempFile::new(SPILL_FROM_BYTES),
            piece: Vec::new(),
            sample: Vec::new(),
            rng: fastrand::Rng::with_seed(0),
        }
    }

    pub fn push(&mut self, arrival: u32, fill: impl FnOnce(&mut [f32])) -> io::Result<()> {
        let start = self.piece.len();
        self.piece.resize(start + self.width, 0.0);
        let (before, row) = self.piece.split_at_mut(start);
        fill(row);
        self.arrivals.push(arrival);
        let slot = self.rng.u32(..self.arrivals.len() as u32) as usize;
        if slot < SAMPLE_ROWS {
            let step =
                before.rchunks(self.width).next().map_or(f32::MAX, |last| distance(last, row));
            self.sample.push((row.to_vec(), step));
            if self.sample.len() > SAMPLE_ROWS {
                self.sample.swap_remove(slot);
            }
        }
        if self.piece.len() >= PIECE_VALUES { self.flush() } else { Ok(()) }
    }

    /// Forgets the rows whose indices are not `wanted`, but keeps their room. The sample still
    /// stands for all of them, until new rows take its places.
    pub fn retain(&mut self, wanted: impl Fn(usize) -> bool) -> io::Result<()> {
        self.flush()?;
        let row_bytes = self.width * size_of::<f32>();
        let start_of = |row: usize| SeekFrom::Start((row * row_bytes) as u64);
        let (rows, rows_a_piece) = (self.arrivals.len(), PIECE_VALUES.div_ceil(self.width));
        let (mut kept, mut piece) = (0, Vec::new());
        let first_wanted = (0..rows).find(|&row| wanted(row)).unwrap_or(rows);
        for first in (first_wanted..rows).step_by(rows_a_piece) {
            let (some, before) = (first..rows.min(first + rows_a_piece), kept);
            piece.resize(some.len() * row_bytes, 0);
            self.file.seek(start_of(first))?;
            self.file.read_exact(&mut piece)?;
            for row in some.filter(|&row| wanted(row)) {
                let from = (row - first) * row_bytes;
                piece.copy_within(from..from + row_bytes, (kept - before) * row_bytes);
                self.arrivals[kept] = self.arrivals[row];
                kept += 1;
            }
            self.file.seek(start_of(before))?;
            self.file.write_all(&piece[..(kept - before) * row_bytes])?;
        }
        self.arrivals.truncate(kept);
        self.file.seek(start_of(kept)).map(drop)
    }

    /// Whether most rows are much nearer to the one before than to another at random.
    pub fn is_ordered(&self) -> bool {
        let pairs = self.sample.iter().zip(self.sample.iter().rev());
        let near = pairs.filter(|((row, step), (other, _))| *step < distance(row, other) / 2.0);
        near.count() > self.sample.len() * 3 / 4
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(bytemuck::cast_slice(&self.piece))?;
        self.piece.clear();
        Ok(())
    }

    /// Shows `visit` each row's index, and the row less `centre`.
    pub fn replay(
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
    pub fn median(&self) -> Vec<f32> {
        let of_column =
            |column: usize| median(self.sample.iter().map(|(row, _)| row[column]).collect());
        (0..self.width).map(of_column).collect()
    }

    /// The distance from `centre` of a typical row that does not lie on it.
    pub fn typical_distance(&self, centre: &[f32]) -> f32 {
        let distances = self.sample.iter().map(|(row, _)| distance(row, centre));
        let distances = distances.filter(|&distance| distance > 0.0).collect_vec();
        let typical = if distances.is_empty() { norm(centre) as f32 } else { median(distances) };
        typical.max(1e-30)
    }
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    Metric::L2.distance(a, b).sqrt() as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_from_the_disk_also_after_a_longer_batch() {
        let (mut waiting, width) = (WaitingRows::new(1024), 1024);
        for (rows, centre) in [(SPILL_FROM_BYTES / 4 / width + 100, 1.0), (77, 2.0)] {
            for row in 0..rows as u32 {
                waiting.push(row, |values| values.fill(row as f32 + centre)).unwrap();
            }
            assert!(waiting.file.is_rolled() && waiting.is_ordered());
            let mut seen = Vec::new();
            waiting.replay(&vec![centre; width], |_, row| seen.push(row[width - 1])).unwrap();
            assert_eq!(seen, (0..rows).map(|row| row as f32).collect_vec());
            waiting.retain(|_| false).unwrap();
        }
    }

    #[test]
    fn rows_that_are_kept_come_back_before_the_new_ones() {
        let (mut waiting, is_kept) =
            (WaitingRows::new(1024), |row: usize| row > 70 && !row.is_multiple_of(3));
        for row in 0..500 {
            if row == 400 {
                waiting.retain(is_kept).unwrap();
            }
            waiting.push(row, |values| values.fill(row as f32)).unwrap();
        }
        let mut seen = Vec::new();
        waiting.replay(&[0.0; 1024], |_, row| seen.push(row[1023] as u32)).unwrap();
        assert_eq!(seen, (0..500).filter(|&row| row >= 400 || is_kept(row as usize)).collect_vec());
        assert_eq!(seen, waiting.arrivals);
    }
}
