//! Finds a row's place within a set, so that a list beside the set can hold a value for each row.

use lakepin_blocks::{Result, Weight, varint};

use super::{Places, RowSet, WORD_ROWS, encode_sorted};

/// A set of rows that also knows how many of them precede any row.
pub struct Ranks {
    rows: RowSet,
    /// How many rows precede each stored word.
    before: Vec<u32>,
}

impl Ranks {
    /// Counts through `rows` once.
    pub fn new(rows: RowSet) -> Self {
        let mut total = 0;
        let count = |word: &u64| {
            total += word.count_ones();
            total - word.count_ones()
        };
        Self { before: rows.0.words.iter().map(count).collect(), rows }
    }

    /// Appends the strictly ascending `rows`, so that more can follow them.
    pub fn put(rows: &[u32], out: &mut Vec<u8>) {
        let mut encoded = Vec::new();
        encode_sorted(rows, &mut encoded);
        varint::put(out, encoded.len() as u64);
        out.extend_from_slice(&encoded);
    }

    /// Removes what [`Ranks::put`] wrote from the front of `bytes`. All its rows are below `end`.
    pub fn take(bytes: &mut &[u8], end: u32) -> Result<Self> {
        let len = varint::take(bytes)?;
        RowSet::decode(varint::take_bytes(bytes, len)?, end).map(Self::new)
    }

    /// The set itself.
    pub fn rows(&self) -> &RowSet {
        &self.rows
    }

    /// Starts a pass over ascending rows.
    pub fn cursor(&self) -> RankCursor<'_> {
        let set = &*self.rows.0;
        let places = set.places.as_ref();
        RankCursor { places, words: &set.words, before: &self.before, len: set.len, index: 0 }
    }
}

impl Weight for Ranks {
    fn weight(&self) -> usize {
        self.rows.weight() + self.before.weight()
    }
}

/// One pass over [`Ranks`].
pub struct RankCursor<'a> {
    places: Option<&'a Places>,
    words: &'a [u64],
    before: &'a [u32],
    len: u32,
    index: usize,
}

impl RankCursor<'_> {
    /// How many rows of the set lie below `row`, and whether it holds `row`. From call to call,
    /// `row` must not descend.
    #[inline(always)]
    pub fn seek(&mut self, row: u32) -> (usize, bool) {
        let place = row / WORD_ROWS;
        let mut stored = true;
        match self.places {
            None => self.index = place as usize,
            Some(places) if places.list.get(self.index) == Some(&place) => {}
            Some(places) => (self.index, stored) = places.find(place),
        }
        let (Some(&word), Some(&before)) =
            (self.words.get(self.index), self.before.get(self.index))
        else {
            return (self.len as usize, false);
        };
        let (word, bit) = (if stored { word } else { 0 }, 1u64 << (row % WORD_ROWS));
        ((before + (word & (bit - 1)).count_ones()) as usize, word & bit != 0)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn ranks_equal_a_binary_search() {
        let mut rng = fastrand::Rng::with_seed(1);
        for len in [0, 1, 20, 200, 5_000] {
            let rows = (0..len).map(|_| rng.u32(..60_000)).sorted().dedup().collect_vec();
            let ranks = Ranks::new(RowSet::from_sorted(rows.iter().copied()));
            let mut cursor = ranks.cursor();
            for row in (0..70_000).filter(|row| rows.contains(row) || rng.u32(..50) == 0) {
                let found = rows.binary_search(&row);
                assert_eq!(cursor.seek(row), (found.unwrap_or_else(|rank| rank), found.is_ok()));
            }
        }
    }
}
