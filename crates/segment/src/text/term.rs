//! One term's rows in one segment, split by length class and count.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Result, Weight};

use super::lengths::{Class, Lengths};
use super::part::Reader;
use super::postings::Repeats;
use crate::RowSet;

/// What ranking needs of a term.
pub struct Term<'a> {
    text: &'a str,
    pub rows: RowSet,
    pub repeats: Arc<Repeats>,
    peaks: Arc<Peaks>,
}

/// A term's highest count in each length class, where it repeats.
struct Peaks(Vec<u32>);

impl Weight for Peaks {
    fn weight(&self) -> usize {
        self.0.weight()
    }
}

/// The rows of one length class in which a term repeats, by ascending count.
struct Levels(Vec<(u32, RowSet)>);

impl Weight for Levels {
    fn weight(&self) -> usize {
        self.0.iter().map(|level| size_of_val(level) + level.1.weight()).sum()
    }
}

impl<'a> Term<'a> {
    /// Asks for the term's blocks even while `lengths` is pending.
    pub fn load(reader: Reader, text: &'a str, lengths: &Result<Arc<Lengths>>) -> Result<Self> {
        let (rows, repeats) = (reader.rows(text), reader.repeats(text));
        let (rows, repeats, lengths) = (rows?, repeats?, lengths.as_ref().map_err(Clone::clone)?);
        let peaks = reader.memo(text, || {
            let mut peaks = Vec::new();
            for (row, count) in repeats.iter() {
                let class = lengths.class_of(row).index();
                peaks.resize(peaks.len().max(class + 1), 1);
                peaks[class] = count.max(peaks[class]);
            }
            Ok(Peaks(peaks))
        })?;
        Ok(Self { text, rows, repeats, peaks })
    }

    /// No row of `class` holds the term more often.
    pub fn peak(&self, class: Class) -> u32 {
        self.peaks.0.get(class.index()).copied().unwrap_or(u32::from(!self.rows.is_empty()))
    }

    /// The rows of `class` that hold the term `count` times, at least once, and the next lower
    /// count that a row of the class may have.
    pub fn level(
        &self,
        reader: Reader,
        lengths: &Lengths,
        class: Class,
        count: u32,
    ) -> Result<(RowSet, u32)> {
        if count == 1 {
            let once = reader.memo((self.text, class), || {
                let in_class = self.rows.and(&reader.class_rows(lengths, class)?);
                Ok(Levels(vec![(1, in_class.and_not(self.repeats.rows()))]))
            })?;
            return Ok((once.0[0].1.clone(), 0));
        }
        let levels = reader.memo((class, self.text, "repeats"), || {
            let rows = self.repeats.rows().and(&reader.class_rows(lengths, class)?);
            let mut count_in = self.repeats.counter();
            let by_count = rows.iter().map(|row| (count_in(row), row)).into_group_map();
            let levels =
                by_count.into_iter().map(|(count, rows)| (count, RowSet::from_sorted(rows)));
            Ok(Levels(levels.sorted_by_key(|level| level.0).collect()))
        })?;
        let (lower, rest) = levels.0.split_at(levels.0.partition_point(|level| level.0 < count));
        let rows = rest.first().map(|level| level.1.clone()).unwrap_or_default();
        Ok((rows, lower.last().map_or(1, |level| level.0)))
    }

    /// A function from ascending rows to the term's count in them.
    pub fn counter(&self) -> impl FnMut(u32) -> u32 {
        let mut count_in = self.repeats.counter();
        move |row| if self.rows.contains(row) { count_in(row) } else { 0 }
    }
}
