//! Sets of rows as sequences, in which neighbouring rows take two numbers however many they are.
//!
//! Twice a row stands for that row. One more than that also stands for all rows since the number before.

use lakepin_blocks::{Error, ObjectWriter, Result};

use super::cursor::PostingCursor;
use super::sequence::SequenceWriter;

/// In a set with this many numbers for each span that is sought, most look-ups wait for the memory.
const SPARSE_FROM: usize = 32;
/// So many of those look-ups then wait together.
const PREFETCHED: usize = 16;

/// The rows from `start` to just before `end`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RowSpan {
    pub start: u32,
    pub end: u32,
}

impl RowSpan {
    pub fn of(row: u32) -> Self {
        Self { start: row, end: row + 1 }
    }

    pub fn rows(self) -> std::ops::Range<u32> {
        self.start..self.end
    }

    /// Adds it to ascending `spans`.
    #[inline(always)]
    pub fn add_to(self, spans: &mut Vec<Self>) {
        match spans.last_mut() {
            Some(last) if last.end == self.start => last.end = self.end,
            _ => spans.push(self),
        }
    }
}

/// Visits those of the ascending `rows` that are in `set`, or else those that are not `INSIDE` it.
#[inline(always)]
pub fn sift<const INSIDE: bool>(
    set: &mut PostingCursor,
    mut rows: &[RowSpan],
    mut visit: impl FnMut(RowSpan),
) -> Result<()> {
    while let Some(&RowSpan { mut start, end }) = rows.split_off_first() {
        'span: while start < end {
            let numbers = set.seek(2 * start)?;
            if numbers.is_empty() {
                break;
            }
            for &number in numbers {
                let last = number / 2;
                let first = if number % 2 == 1 { start } else { last };
                if first >= end {
                    break 'span;
                } else if last < start {
                    return Err(Error::corrupt("a run's postings do not ascend"));
                } else if INSIDE {
                    visit(RowSpan { start: first, end: end.min(last + 1) });
                } else if first > start {
                    visit(RowSpan { start, end: first });
                }
                start = last + 1;
                if start >= end {
                    break;
                }
            }
        }
        if !INSIDE && start < end {
            visit(RowSpan { start, end });
        }
        let missed;
        (missed, rows) = rows.split_at(set.misses(rows, |span| (2 * span.start, 2 * span.end)));
        if !INSIDE {
            missed.iter().copied().for_each(&mut visit);
        }
    }
    Ok(())
}

/// The same as a list. `set` has `len` numbers.
pub fn sifted<const INSIDE: bool>(
    set: &mut PostingCursor,
    len: u32,
    rows: &[RowSpan],
) -> Result<Vec<RowSpan>> {
    let mut part = Vec::new();
    let is_sparse = rows.len() * SPARSE_FROM < len as usize;
    for rows in rows.chunks(if is_sparse { PREFETCHED } else { usize::MAX }) {
        if is_sparse && rows.len() > 1 {
            set.will_seek(rows.iter().map(|span| 2 * span.start))?;
        }
        sift::<INSIDE>(set, rows, |span| span.add_to(&mut part))?;
    }
    Ok(part)
}

/// How far the copying of a set has come.
pub struct Moving<'a> {
    /// The ascending spans of its rows that are kept, each with the new number of its first.
    moves: &'a [(RowSpan, u32)],
    /// The row after the last that was copied.
    next: u32,
}

impl<'a> Moving<'a> {
    pub fn new(moves: &'a [(RowSpan, u32)]) -> Self {
        Self { moves, next: 0 }
    }
}

/// Writes one set after another.
#[derive(Default)]
pub struct SetWriter {
    numbers: SequenceWriter,
    room: Vec<u32>,
}

impl SetWriter {
    /// Writes a whole set, of ascending `rows`.
    pub fn write(&mut self, rows: &[u32], head: &mut Vec<u8>, out: &mut ObjectWriter) {
        self.room.resize(self.room.len().max(rows.len() + 1), 0);
        // Every number is written. One replaces the one before if both are odd, which needs no branch.
        let (room, mut count, mut next, mut was_odd) =
            (&mut self.room[..], 0usize, u32::MAX, false);
        for &row in rows {
            let is_odd = row == next;
            count = count.wrapping_sub(usize::from(is_odd & was_odd));
            room[count] = row << 1 | u32::from(is_odd);
            (count, next, was_odd) = (count + 1, row.wrapping_add(1), is_odd);
        }
        self.numbers.extend(&room[..count], 0, out);
        self.finish(head, out);
    }

    /// Adds the rows of the next `numbers` of another set, as `moving` numbers them. They then lie beyond
    /// all earlier ones.
    pub fn copy(
        &mut self,
        mut numbers: &[u32],
        Moving { moves, next }: &mut Moving,
        out: &mut ObjectWriter,
    ) -> Result<()> {
        let below = |numbers: &[u32], row: u32| match numbers.last() {
            Some(last) if last / 2 < row => numbers.len(),
            _ => numbers.partition_point(|number| number / 2 < row),
        };
        while let (Some(&number), Some(&(kept, start))) = (numbers.first(), moves.first()) {
            let (last, shift) = (number / 2, start.wrapping_sub(kept.start));
            if last < kept.start {
                numbers = &numbers[below(numbers, kept.start).max(1)..];
                continue;
            } else if last < *next {
                return Err(Error::corrupt("a run's postings do not ascend"));
            }
            let first = if number % 2 == 1 { kept.start.max(*next) } else { last };
            if first < kept.end {
                let [start, end] = [first, kept.end.min(last + 1)].map(|it| it.wrapping_add(shift));
                self.push(RowSpan { start, end }, out);
            }
            if last >= kept.end {
                *moves = &moves[1..];
                continue;
            }
            (numbers, *next) = (&numbers[1..], last + 1);
            // No later span touches the one before it, so their numbers need only be shifted.
            if numbers.first().is_some_and(|number| number % 2 == 0) {
                let inside;
                (inside, numbers) = numbers.split_at(below(numbers, kept.end));
                self.numbers.extend(inside, shift << 1, out);
                *next = inside.last().map_or(*next, |last| last / 2 + 1);
            }
        }
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// See [`SequenceWriter::finish`].
    pub fn finish(&mut self, head: &mut Vec<u8>, out: &mut ObjectWriter) {
        self.numbers.finish(head, out);
    }

    /// Adds rows beyond all earlier ones.
    fn push(&mut self, RowSpan { start, end }: RowSpan, out: &mut ObjectWriter) {
        match self.numbers.last_mut().filter(|last| **last / 2 + 1 == start) {
            Some(last) if *last % 2 == 1 => *last = 2 * end - 1,
            Some(_) => self.numbers.push(2 * end - 1, out),
            None if end - start == 1 => self.numbers.push(2 * start, out),
            None => self.numbers.extend(&[2 * start, 2 * end - 1], 0, out),
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use lakepin_blocks::Reads;

    use super::super::sequence::{Sequence, StoredSequence, Unpacker};
    use super::*;

    #[test]
    fn sifting_and_copying_equal_a_test_of_each_row() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let [set, rows] = [(); 2].map(|()| {
                let (odds, mut is_in) = ([(); 2].map(|()| 1 << rng.u32(0..9)), rng.bool());
                let flip = |_: &u32| {
                    is_in ^= rng.u32(..odds[usize::from(is_in)]) == 0;
                    is_in
                };
                (0..6_000).filter(flip).collect_vec()
            });
            let (mut writer, mut out, mut head) =
                (SetWriter::default(), ObjectWriter::default(), Vec::new());
            writer.write(&set, &mut head, &mut out);
            let (object, bytes) = out.finish(&());
            let reads = Reads::of_objects([(object.id, bytes)]);
            let (sequence, mut spans) = (Sequence::take(&mut &head[..], 2).unwrap(), Vec::new());
            rows.iter().for_each(|row| RowSpan::of(*row).add_to(&mut spans));

            let cursor = || PostingCursor::new(&sequence, &reads, object.id);
            let (mut inside, mut outside) = (Vec::new(), Vec::new());
            sift::<true>(&mut cursor(), &spans, |span| inside.extend(span.rows())).unwrap();
            sift::<false>(&mut cursor(), &spans, |span| outside.extend(span.rows())).unwrap();
            let expected = rows.iter().partition(|row| set.binary_search(row).is_ok());
            assert_eq!((inside, outside), expected);

            let set_head = head;
            // The spans' rows are numbered anew, so those of neighbouring spans meet.
            let stored = |write: &mut dyn FnMut(&mut Vec<u8>, &mut ObjectWriter)| {
                let (mut head, mut out) = (Vec::new(), ObjectWriter::named(object.id));
                write(&mut head, &mut out);
                (head, out.finish(&()))
            };
            let copied = stored(&mut |head, out| {
                let lens = spans.iter().map(|span| span.end - span.start);
                let starts = lens.scan(0, |next, len| Some(std::mem::replace(next, *next + len)));
                let moves = spans.iter().copied().zip(starts).collect_vec();
                let (from, moving) =
                    (StoredSequence::take(&mut &set_head[..]).unwrap(), &mut Moving::new(&moves));
                let copy = |numbers: &[u32]| writer.copy(numbers, moving, out);
                Unpacker::default().for_each_group(&from, (&reads, object.id), copy).unwrap();
                writer.finish(head, out);
            });
            let kept = rows.iter().positions(|row| set.binary_search(row).is_ok());
            let kept = kept.map(|row| row as u32).collect_vec();
            assert_eq!(copied, stored(&mut |head, out| writer.write(&kept, head, out)));
        }
    }
}
