//! A shard's sets of the entries that hold each value of a filter column.

use itertools::Itertools;
use lakepin_blocks::ObjectWriter;
use lakepin_segment::filter::{FilterPart, Key, KeySet};
use serde::{Deserialize, Serialize};

/// So many values of a column have their own numbers of rows. The others share one.
const COMMON_LABELS: usize = 64;

/// One value, with its entries and the rows that have it in each, on average.
pub struct Label {
    pub key: Key,
    pub entries: Vec<u32>,
    pub rows_a_cell: f32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Labels {
    pub field: i32,
    /// A list column whose rows are the entries.
    pub part: FilterPart,
    /// The values that most entries hold, each with the number of those and its rows in each.
    common: Vec<(Key, u32, f32)>,
    /// The rows that any other value has in a cell that holds it.
    other_rows_a_cell: f32,
}

impl Labels {
    /// Writes the ascending `labels` of a shard of so many `entries`.
    pub fn write(field: i32, entries: u32, labels: &[Label], out: &mut ObjectWriter) -> Self {
        let postings = labels.iter().map(|label| (&label.key, &label.entries[..]));
        let part = FilterPart::of_postings(entries, postings, out);
        let mut labels = labels.iter().sorted_by_key(|label| label.entries.len()).rev();
        let summary = |it: &Label| (it.key.clone(), it.entries.len() as u32, it.rows_a_cell);
        let common = labels.by_ref().take(COMMON_LABELS).map(summary).collect();
        let (cells, rows) = labels.fold((0.0, 0.0), |(cells, rows), label| {
            let own = label.entries.len() as f64;
            (cells + own, rows + own * f64::from(label.rows_a_cell))
        });
        Self { field, part, common, other_rows_a_cell: (rows / cells.max(1.0)) as f32 }
    }

    /// About how many rows have any of `keys`, if so many `entries` do.
    pub fn rows_with(&self, keys: KeySet, entries: u32) -> f32 {
        let own = self.common.iter().filter(|(key, ..)| keys.overlaps(&(key.clone(), key.clone())));
        let (others, rows) = own.fold((entries, 0.0), |(others, rows), (_, own, rows_a_cell)| {
            (others.saturating_sub(*own), rows + *own as f32 * rows_a_cell)
        });
        rows + others as f32 * self.other_rows_a_cell
    }

    /// About how many rows have `key`, in a cell that holds it.
    pub fn rows_a_cell(&self, key: &Key) -> f32 {
        self.common.iter().find(|it| it.0 == *key).map_or(self.other_rows_a_cell, |it| it.2)
    }
}
