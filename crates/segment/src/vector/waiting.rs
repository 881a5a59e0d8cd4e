//! The rotated rows of a batch that is not full yet. Large batches wait in a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};

use itertools::Itertools;

use super::floats::{median, write_difference};
use super::metric::{Metric, norm};

/// A batch stays in memory up to so many rows, which is more than a commit's task has...
pub const HELD_ROWS: usize = 1 << 18;
/// ...and up to so many bytes.
pub const HELD_BYTES: usize = 256 << 20;
/// Rows are kept in pieces that stay in the processor's cache.
const PIECE_VALUES: usize = 64 << 10;
const SAMPLE_ROWS: usize = 256;

pub(super) struct WaitingRows {
    pub width: usize,
    pub arrivals: Vec<u32>,
    stored: StoredValues,
    /// Rows drawn evenly from all so far, each with its distance from the row before it.
    sample: Vec<(Vec<f32>, f32)>,
    rng: fastrand::Rng,
}

impl WaitingRows {
    pub fn new(width: usize) -> Self {
        Self {
            width,
            arrivals: Vec::new(),
            stored: StoredValues::new(width),
            sample: Vec::new(),
            rng: fastrand::Rng::with_seed(0),
        }
    }

    pub fn push(&mut self, arrival: u32, fill: impl FnOnce(&mut [f32])) -> io::Result<()> {
        let piece = self.stored.open_piece()?;
        let start = piece.len();
        piece.resize(start + self.width, 0.0);
        let (before, row) = piece.split_at_mut(start);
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
        Ok(())
    }

    /// Forgets the rows whose indices are not `wanted`. The sample still stands for all of them, until
    /// new rows take its places.
    pub fn retain(&mut self, wanted: impl Fn(usize) -> bool) -> io::Result<()> {
        let kept = (0..self.arrivals.len()).filter(|row| wanted(*row)).collect_vec();
        self.arrivals = kept.iter().map(|row| self.arrivals[*row]).collect();
        self.stored.retain(&kept, self.width)
    }

    /// Whether most rows are much nearer to the one before than to another at random.
    pub fn is_ordered(&self) -> bool {
        let pairs = self.sample.iter().zip(self.sample.iter().rev());
        let near = pairs.filter(|((row, step), (other, _))| *step < distance(row, other) / 2.0);
        near.count() > self.sample.len() * 3 / 4
    }

    /// Shows `visit` each row's index, and the row less `centre`.
    pub fn replay(
        &mut self,
        centre: &[f32],
        mut visit: impl FnMut(usize, &mut [f32]),
    ) -> io::Result<()> {
        let (mut row, mut index) = (vec![0.0; self.width], 0);
        self.stored.for_each_piece(|piece| {
            for values in piece.chunks_exact(row.len()) {
                write_difference(&mut row, values, centre);
                visit(index, &mut row);
                index += 1;
            }
        })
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

/// Rows in pieces of one length. The full pieces are in memory, or in a temporary file once they are many.
struct StoredValues {
    piece_len: usize,
    most_held_pieces: usize,
    held: Vec<Vec<f32>>,
    file: Option<File>,
    filed_pieces: usize,
    last: Vec<f32>,
}

impl StoredValues {
    fn new(width: usize) -> Self {
        let piece_len = PIECE_VALUES.next_multiple_of(width);
        let most_held_pieces = (HELD_ROWS * width).min(HELD_BYTES / size_of::<f32>()) / piece_len;
        let (held, file, filed_pieces, last) = Default::default();
        Self { piece_len, most_held_pieces, held, file, filed_pieces, last }
    }

    /// The last piece, which has room for a row.
    fn open_piece(&mut self) -> io::Result<&mut Vec<f32>> {
        if self.last.len() < self.piece_len {
            return Ok(&mut self.last);
        }
        if self.file.is_none() && self.held.len() + 1 >= self.most_held_pieces {
            let file = self.file.insert(tempfile::tempfile()?);
            self.filed_pieces = self.held.len();
            self.held.drain(..).try_for_each(|it| file.write_all(bytemuck::cast_slice(&it)))?;
        }
        if let Some(file) = &mut self.file {
            file.seek(SeekFrom::Start((self.filed_pieces * size_of_val(&self.last[..])) as u64))?;
            file.write_all(bytemuck::cast_slice(&self.last))?;
            self.filed_pieces += 1;
            self.last.clear();
        } else {
            self.held.push(std::mem::replace(&mut self.last, Vec::with_capacity(self.piece_len)));
        }
        Ok(&mut self.last)
    }

    /// The piece of this `index` in the file.
    fn read(&mut self, index: usize, piece: &mut Vec<f32>) -> io::Result<()> {
        let file = self.file.as_mut().expect("some pieces are in it");
        piece.resize(self.piece_len, 0.0);
        file.seek(SeekFrom::Start((index * size_of_val(&piece[..])) as u64))?;
        file.read_exact(bytemuck::cast_slice_mut(piece))
    }

    fn for_each_piece(&mut self, mut visit: impl FnMut(&[f32])) -> io::Result<()> {
        let mut piece = Vec::new();
        for index in 0..self.filed_pieces {
            self.read(index, &mut piece)?;
            visit(&piece);
        }
        self.held.iter().chain([&self.last]).for_each(|piece| visit(piece));
        Ok(())
    }

    /// Keeps only the ascending `rows` of this `width`. No piece of the file is written before it has been read.
    fn retain(&mut self, rows: &[usize], width: usize) -> io::Result<()> {
        let (filed_pieces, piece_rows) =
            (std::mem::take(&mut self.filed_pieces), self.piece_len / width);
        let (mut held, mut piece) = (std::mem::take(&mut self.held), Vec::new());
        held.push(std::mem::take(&mut self.last));
        for rows in rows.chunk_by(|a, b| a / piece_rows == b / piece_rows) {
            let index = rows[0] / piece_rows;
            match index.checked_sub(filed_pieces) {
                Some(index) => piece = std::mem::take(&mut held[index]),
                None => self.read(index, &mut piece)?,
            }
            for row in rows {
                self.open_piece()?.extend_from_slice(&piece[row % piece_rows * width..][..width]);
            }
        }
        Ok(())
    }
}

fn distance(a: &[f32], b: &[f32]) -> f32 {
    Metric::L2.distance(a, b).sqrt() as f32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commit_stays_in_memory_and_a_longer_batch_does_not() {
        let mut waiting = WaitingRows::new(256);
        for row in 0..=HELD_ROWS as u32 {
            assert!(waiting.stored.file.is_none());
            waiting.push(row, |values| values.fill(row as f32)).unwrap();
        }
        assert!(waiting.stored.file.is_some() && waiting.stored.held.is_empty());
        assert!(waiting.is_ordered());
    }

    #[test]
    fn rows_that_are_kept_come_back_before_the_new_ones_from_memory_and_from_the_disk() {
        for seed in 0..40 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let width = rng.choice([960, 4096, 65_536]).unwrap();
            let (mut waiting, mut expected, mut next) = (WaitingRows::new(width), Vec::new(), 0);
            waiting.stored.most_held_pieces = rng.usize(1..12);
            for _ in 0..4 {
                for _ in 0..rng.usize(..=6 * PIECE_VALUES / width) {
                    waiting.push(next, |values| values.fill(next as f32 + 2.0)).unwrap();
                    expected.push(next);
                    next += 1;
                }
                let mut seen = Vec::new();
                let visit = |index, row: &mut [f32]| seen.push((index, row[width - 1] as u32));
                waiting.replay(&vec![2.0; width], visit).unwrap();
                assert_eq!(seen, expected.iter().copied().enumerate().collect_vec());
                assert_eq!(waiting.arrivals, expected);

                let (share, first) = (rng.u8(..5), rng.usize(..=expected.len() / 2));
                let is_kept = |row: &usize| *row >= first && rng.u8(..4) < share;
                let kept = (0..expected.len()).filter(is_kept).collect_vec();
                waiting.retain(|row| kept.contains(&row)).unwrap();
                expected = kept.iter().map(|row| expected[*row]).collect();
            }
        }
    }
}
