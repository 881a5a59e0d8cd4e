//! One term's rows in one segment, split by length class and count.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Result, StoredInput, Weight};

use super::Term;
use super::lengths::{Class, Lengths};
use super::part::TextReader;
use super::postings::Repeats;
use crate::RowSet;

/// What ranking needs of a term.
pub struct TermRows<'a> {
    reader: TextReader<'a>,
    term: &'a Term,
    pub rows: RowSet,
    pub repeats: Arc<Repeats>,
    peaks: Arc<Peaks>,
    levels: HashMap<Class, Arc<Levels>>,
}

/// A term's highest count in each length class, where it repeats.
struct Peaks(Vec<u32>);

impl Weight for Peaks {
    fn weight(&self) -> usize {
        self.0.weight()
    }
}

/// The rows of one length class in which a term repeats, by ascending count.
pub struct Levels(Vec<(u32, RowSet)>);

impl Levels {
    /// The rows that hold the term `count` times.
    pub fn rows(&self, count: u32) -> RowSet {
        let index = self.0.binary_search_by_key(&count, |level| level.0);
        index.map_or_else(|_| RowSet::empty(), |index| self.0[index].1.clone())
    }

    /// The highest count below `count` that a row may have.
    pub fn count_below(&self, count: u32) -> u32 {
        let lower = &self.0[..self.0.partition_point(|level| level.0 < count)];
        lower.last().map_or(1, |level| level.0)
    }
}

impl Weight for Levels {
    fn weight(&self) -> usize {
        self.0.iter().map(|level| size_of_val(level) + level.1.weight()).sum()
    }
}

impl<'a> TermRows<'a> {
    /// Asks for the term's blocks even while `lengths` is pending.
    pub fn load(
        reader: TextReader<'a>,
        term: &'a Term,
        lengths: &Result<Arc<Lengths>>,
    ) -> Result<Self> {
        let (rows, repeats) = (reader.rows(term), reader.repeats(term));
        let (rows, repeats, lengths) = (rows?, repeats?, lengths.as_ref().map_err(Clone::clone)?);
        let peaks = reader.memo(
            StoredInput(term, (&repeats, lengths)),
            |_, StoredInput(_, (repeats, lengths))| {
                let mut peaks = Vec::new();
                for (row, count) in repeats.iter() {
                    let class = lengths.class_of(row).index();
                    peaks.resize(peaks.len().max(class + 1), 1);
                    peaks[class] = count.max(peaks[class]);
                }
                Ok(Peaks(peaks))
            },
        )?;
        Ok(Self { reader, term, rows, repeats, peaks, levels: HashMap::default() })
    }

    /// No row of `class` holds the term more often.
    pub fn peak(&self, class: Class) -> u32 {
        self.peaks.0.get(class.index()).copied().unwrap_or(u32::from(!self.rows.is_empty()))
    }

    /// Its repeats in `class`.
    pub fn levels(&mut self, lengths: &Lengths, class: Class) -> Result<&Levels> {
        let slot = match self.levels.entry(class) {
            Entry::Occupied(levels) => return Ok(levels.into_mut()),
            Entry::Vacant(slot) => slot,
        };
        let inputs = (StoredInput(self.term, (&self.repeats, lengths)), class);
        let levels =
            self.reader.memo(inputs, |reader, (StoredInput(_, (repeats, lengths)), class)| {
                let rows = repeats.rows().and(&reader.class_rows(lengths, class)?);
                let mut count_in = repeats.counter();
                let counted =
                    rows.iter().map(|row| (count_in(row), row)).sorted_by_key(|row| row.0);
                let level = |rows: &[(u32, u32)]| {
                    (rows[0].0, RowSet::from_sorted(rows.iter().map(|&(_, row)| row)))
                };
                Ok(Levels(counted.as_slice().chunk_by(|a, b| a.0 == b.0).map(level).collect()))
            })?;
        Ok(slot.insert(levels))
    }

    /// A function from ascending rows to the term's count in them.
    pub fn counter(&self) -> impl FnMut(u32) -> u32 {
        let mut count_in = self.repeats.counter();
        move |row| if self.rows.contains(row) { count_in(row) } else { 0 }
    }
}
