//! The rotated rows of a batch that is not full yet. Large batches wait in a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Range;

use itertools::Itertools;

use super::floats::{median, write_difference};
use super::metric::{Metric, norm};

/// A batch of fewer bytes than this never reaches the disk.
const SPILL_FROM_BYTES: usize = 100 << 20;
/// Rows go to and from the file in pieces that stay in the processor's cache.
const PIECE_VALUES: usize = 64 << 10;
const SMALL_BATCH_VALUES: usize = 8 * PIECE_VALUES;
const SAMPLE_ROWS: usize = 256;

pub(super) struct WaitingRows {
    pub width: usize,
    pub arrivals: Vec<u32>,
    stored: StoredValues,
    /// The last rows, which are not stored yet.
    piece: Vec<f32>,
    /// Rows drawn evenly from all so far, each with its distance from the row before it.
    sample: Vec<(Vec<f32>, f32)>,
    rng: fastrand::Rng,
}

impl WaitingRows {
    /// A batch that is not small will probably have so many `rows`.
    pub fn new(width: usize, rows: usize) -> Self {
        Self {
            width,
            arrivals: Vec::new(),
            stored: StoredValues { memory: Vec::new(), file: None, usual_len: rows * width },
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
        let (rows, width) = (self.arrivals.len(), self.width);
        let (mut kept, mut room, mut piece) = (0, Vec::new(), Vec::new());
        let first_wanted = (0..rows).find(|&row| wanted(row)).unwrap_or(rows);
        for some in pieces(first_wanted..rows, width) {
            let values = self.stored.get(some.start * width..some.end * width, &mut room)?;
            let start = kept * width;
            piece.clear();
            for (row, values) in some.zip(values.chunks(width)).filter(|(row, _)| wanted(*row)) {
                piece.extend_from_slice(values);
                self.arrivals[kept] = self.arrivals[row];
                kept += 1;
            }
            self.stored.put(start, &piece)?;
        }
        self.arrivals.truncate(kept);
        Ok(())
    }

    /// Whether most rows are much nearer to the one before than to another at random.
    pub fn is_ordered(&self) -> bool {
        let pairs = self.sample.iter().zip(self.sample.iter().rev());
        let near = pairs.filter(|((row, step), (other, _))| *step < distance(row, other) / 2.0);
        near.count() > self.sample.len() * 3 / 4
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stored.put(self.arrivals.len() * self.width - self.piece.len(), &self.piece)?;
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
        let (width, mut room, mut row) = (self.width, Vec::new(), vec![0.0; self.width]);
        for some in pieces(0..self.arrivals.len(), width) {
            let values = self.stored.get(some.start * width..some.end * width, &mut room)?;
            for (index, values) in some.zip(values.chunks_exact(width)) {
                write_difference(&mut row, values, centre);
                visit(index, &mut row);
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

/// Values in memory, or in a temporary file once they are many.
struct StoredValues {
    memory: Vec<f32>,
    file: Option<File>,
    usual_len: usize,
}

impl StoredValues {
    /// Those of a file are read into `room`.
    fn get<'a>(
        &'a mut self,
        places: Range<usize>,
        room: &'a mut Vec<f32>,
    ) -> io::Result<&'a [f32]> {
        let Some(file) = &mut self.file else { return Ok(&self.memory[places]) };
        room.resize(places.len(), 0.0);
        file.seek(SeekFrom::Start((places.start * size_of::<f32>()) as u64))?;
        file.read_exact(bytemuck::cast_slice_mut(room))?;
        Ok(room)
    }

    /// Writes `values` from `start` on, which leaves no gap.
    fn put(&mut self, start: usize, values: &[f32]) -> io::Result<()> {
        let (end, most) = (start + values.len(), SPILL_FROM_BYTES / size_of::<f32>());
        if self.file.is_none() && end > most {
            let memory = std::mem::take(&mut self.memory);
            self.file.insert(tempfile::tempfile()?).write_all(bytemuck::cast_slice(&memory))?;
        }
        if let Some(file) = &mut self.file {
            file.seek(SeekFrom::Start((start * size_of::<f32>()) as u64))?;
            return file.write_all(bytemuck::cast_slice(values));
        }
        if end > self.memory.capacity() && end > SMALL_BATCH_VALUES {
            // Doubling would copy them again and again.
            let room = if end <= self.usual_len { self.usual_len.min(most) } else { most };
            self.memory.reserve_exact(room - self.memory.len());
        }
        let (old, new) = values.split_at(values.len().min(self.memory.len() - start));
        self.memory[start..][..old.len()].copy_from_slice(old);
        self.memory.extend_from_slice(new);
        Ok(())
    }
}

/// Cuts `rows` of this `width` into pieces.
fn pieces(rows: Range<usize>, width: usize) -> impl Iterator<Item = Range<usize>> {
    let (each, end) = (PIECE_VALUES.div_ceil(width), rows.end);
    rows.step_by(each).map(move |first| first..end.min(first + each))
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    Metric::L2.distance(a, b).sqrt() as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_come_back_from_the_disk_also_after_a_longer_batch() {
        let (mut waiting, width) = (WaitingRows::new(1024, 1000), 1024);
        for (rows, centre) in [(SPILL_FROM_BYTES / 4 / width + 100, 1.0), (77, 2.0)] {
            for row in 0..rows as u32 {
                waiting.push(row, |values| values.fill(row as f32 + centre)).unwrap();
            }
            assert!(waiting.stored.file.is_some() && waiting.is_ordered());
            let mut seen = Vec::new();
            waiting.replay(&vec![centre; width], |_, row| seen.push(row[width - 1])).unwrap();
            assert_eq!(seen, (0..rows).map(|row| row as f32).collect_vec());
            waiting.retain(|_| false).unwrap();
        }
    }

    #[test]
    fn rows_that_are_kept_come_back_before_the_new_ones() {
        let (mut waiting, is_kept) =
            (WaitingRows::new(1024, 1000), |row: usize| row > 70 && !row.is_multiple_of(3));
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
