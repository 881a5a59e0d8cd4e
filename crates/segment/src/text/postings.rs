//! What a segment stores for one term.
//!
//! Most terms occur once in most of their rows. So a term has three entries, and a query reads only
//! those that it needs: the rows that hold it; its *repeats*, the rows that hold it more than once,
//! with a count for each; and its positions, the first in each row and then the further ones.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Error, Result, Weight, go_on};
use multiversion::multiversion;

use crate::packed::Packed;
use crate::rows::{RankCursor, Ranks, encode_sorted};
use crate::{JoinedRows, RowSet};

/// One token of one row.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Occurrence {
    pub row: u32,
    pub position: u32,
}

/// A term's three entries, as they are stored.
#[derive(Default)]
pub struct Encoded {
    pub rows: Vec<u8>,
    /// Empty if the term has no repeats.
    pub repeats: Vec<u8>,
    pub positions: Vec<u8>,
}

/// Encodes one term after another, reusing its buffers.
#[derive(Default)]
pub struct PostingsEncoder {
    rows: Vec<u32>,
    firsts: Vec<u32>,
    repeats: Vec<u32>,
    counts: Vec<u32>,
    further: Vec<u32>,
    listed: Vec<u32>,
}

impl PostingsEncoder {
    /// Encodes a term's `occurrences`, which are sorted by row and then position.
    pub fn encode(&mut self, occurrences: &[Occurrence]) -> Encoded {
        let Self { rows, firsts, repeats, counts, further, .. } = self;
        for in_row in occurrences.chunk_by(|a, b| a.row == b.row) {
            rows.push(in_row[0].row);
            firsts.push(in_row[0].position);
            if in_row.len() > 1 {
                repeats.push(in_row[0].row);
                counts.push(in_row.len() as u32);
                further.extend(in_row[1..].iter().map(|occurrence| occurrence.position));
            }
        }
        self.finish()
    }

    /// Encodes the positions that a term has in some pieces of segments, which are in their new order.
    pub fn join<'a>(
        &mut self,
        pieces: impl Iterator<Item = (&'a Positions, &'a JoinedRows)>,
    ) -> Encoded {
        let Self { rows, firsts, repeats, counts, further, listed } = self;
        for (term, piece) in pieces {
            let mut move_rows = |set: &RowSet, moved: &mut Vec<u32>| {
                set.list_into(listed);
                let ranks = piece.among(listed);
                moved.extend(listed[ranks.clone()].iter().map(|row| piece.moved(*row)));
                ranks
            };
            let copy = |from: &Packed, places: Range<usize>, to: &mut Vec<u32>| {
                to.extend(places.map(|place| from.get(place) as u32));
            };
            copy(&term.firsts, move_rows(term.rows.rows(), rows), firsts);
            let ranks = move_rows(term.repeats.rows(), repeats);
            let [start, end] = [ranks.start, ranks.end].map(|it| term.further_starts[it] as usize);
            copy(&term.repeats.counts, ranks, counts);
            copy(&term.further, start..end, further);
        }
        self.finish()
    }

    fn finish(&mut self) -> Encoded {
        let Self { rows, firsts, repeats, counts, further, .. } = self;
        let mut encoded = Encoded::default();
        encode_sorted(rows, &mut encoded.rows);
        Packed::put(firsts, &mut encoded.positions);
        if !repeats.is_empty() {
            Ranks::put(repeats, &mut encoded.repeats);
            Packed::put(counts, &mut encoded.repeats);
            Packed::put(further, &mut encoded.positions);
        }
        [rows, firsts, repeats, counts, further].into_iter().for_each(Vec::clear);
        encoded
    }
}

/// The rows that hold a term more than once.
pub struct Repeats {
    ranks: Ranks,
    counts: Packed,
}

impl Repeats {
    /// Decodes a term's entry, if it has one, in a segment of `rows` rows.
    pub fn decode(entry: Option<&[u8]>, rows: u32) -> Result<Self> {
        let Some(mut bytes) = entry else {
            return Ok(Self { ranks: Ranks::new(RowSet::empty()), counts: Packed::default() });
        };
        let ranks = Ranks::take(&mut bytes, rows)?;
        let counts = Packed::take(&mut bytes, ranks.rows().len() as usize)?;
        if counts.iter().any(|count| !(2..=u32::MAX.into()).contains(&count)) {
            return Err(Error::corrupt("a repeated term has an impossible count"));
        }
        Ok(Self { ranks, counts })
    }

    /// Those of a term that each row holds `counts` times.
    pub fn of_counts(counts: &[u32]) -> Result<Self> {
        let (rows, counts): (Vec<u32>, Vec<u32>) =
            (0..).zip(counts).filter(|(_, count)| **count > 1).unzip();
        let mut packed = Vec::new();
        Packed::put(&counts, &mut packed);
        let counts = Packed::take(&mut &packed[..], rows.len())?;
        Ok(Self { ranks: Ranks::new(RowSet::from_sorted(rows)), counts })
    }

    /// The rows.
    pub fn rows(&self) -> &RowSet {
        self.ranks.rows()
    }

    /// Each of its rows, ascending, with the term's count in it.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u32)> {
        self.rows().iter().zip(self.counts.iter().map(|count| count as u32))
    }

    /// A function from ascending rows that hold the term to its count in them.
    pub fn counter(&self) -> impl FnMut(u32) -> u32 {
        let mut cursor = self.ranks.cursor();
        move |row| match cursor.seek(row) {
            (rank, true) => self.counts.get(rank) as u32,
            (_, false) => 1,
        }
    }
}

impl Weight for Repeats {
    fn weight(&self) -> usize {
        self.ranks.weight() + self.counts.weight()
    }
}

/// Where a term lies within each of its rows.
pub struct Positions {
    rows: Ranks,
    firsts: Packed,
    repeats: Arc<Repeats>,
    /// Where each repeat's share of `further` starts, and then where the last ends.
    further_starts: Vec<u32>,
    further: Packed,
}

impl Positions {
    /// Decodes the entry of a term that has `rows` and `repeats`.
    pub fn decode(mut bytes: &[u8], rows: RowSet, repeats: Arc<Repeats>) -> Result<Self> {
        let mut take =
            |len| if len == 0 { Ok(Packed::default()) } else { Packed::take(&mut bytes, len) };
        let firsts = take(rows.len() as usize)?;
        let mut further_starts = Vec::with_capacity(repeats.rows().len() as usize + 1);
        let mut total = 0u32;
        for count in repeats.counts.iter() {
            further_starts.push(total);
            total = total.saturating_add(count as u32 - 1);
        }
        further_starts.push(total);
        let further = take(total as usize)?;
        Ok(Self { rows: Ranks::new(rows), firsts, repeats, further_starts, further })
    }

    /// All of them, by row and then position.
    pub fn occurrences(&self) -> impl Iterator<Item = Occurrence> {
        let mut cursor = PositionCursor::new(self);
        self.rows.rows().iter().flat_map(move |row| {
            cursor.positions(row).map(move |at| Occurrence { row, position: at as u32 })
        })
    }
}

impl Weight for Positions {
    fn weight(&self) -> usize {
        let lists = self.firsts.weight() + self.further_starts.weight() + self.further.weight();
        self.rows.weight() + self.repeats.weight() + lists
    }
}

/// The rows in which the terms of `phrase` follow one another, of the `few` or else of all.
#[multiversion(targets("x86_64+avx2+popcnt+bmi1+bmi2"))]
pub fn rows_with_phrase(phrase: &[Arc<Positions>], few: Option<&RowSet>) -> Result<RowSet> {
    let candidates = RowSet::intersection(phrase.iter().map(|term| term.rows.rows()).chain(few));
    let mut cursors = phrase.iter().map(|term| PositionCursor::new(term)).collect_vec();
    let Some((first, rest)) = cursors.split_first_mut() else { return Ok(candidates) };
    let (mut found, mut ends) = (Vec::new(), Vec::new());
    'rows: for row in candidates.iter() {
        // The positions at which the terms so far end a match.
        ends.clear();
        ends.extend(first.positions(row));
        for cursor in &mut *rest {
            let (positions, mut read, mut kept) = (cursor.positions(row), 0, 0);
            go_on(positions.size_hint().0 + ends.len())?;
            for position in positions {
                while ends.get(read).is_some_and(|end| end.wrapping_add(1) < position) {
                    read += 1;
                }
                if ends.get(read).is_some_and(|end| end.wrapping_add(1) == position) {
                    ends[kept] = position;
                    (read, kept) = (read + 1, kept + 1);
                }
            }
            if kept == 0 {
                continue 'rows;
            }
            ends.truncate(kept);
        }
        found.push(row);
    }
    Ok(RowSet::from_sorted(found))
}

/// One pass over ascending rows that hold a term.
struct PositionCursor<'a> {
    term: &'a Positions,
    rows: RankCursor<'a>,
    repeats: RankCursor<'a>,
}

impl<'a> PositionCursor<'a> {
    fn new(term: &'a Positions) -> Self {
        Self { term, rows: term.rows.cursor(), repeats: term.repeats.ranks.cursor() }
    }

    #[inline(always)]
    fn positions(&mut self, row: u32) -> impl Iterator<Item = u64> + use<'a> {
        let term = self.term;
        let first = term.firsts.get(self.rows.seek(row).0);
        let (rank, repeated) = self.repeats.seek(row);
        let further = term.further_starts[rank]..term.further_starts[rank + usize::from(repeated)];
        std::iter::once(first).chain(further.map(|index| term.further.get(index as usize)))
    }
}
