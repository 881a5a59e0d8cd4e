//! A shard's sets of the entries that hold each value of a filter column.

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result, all};
use lakepin_segment::filter::bound::KeyRanges;
use lakepin_segment::filter::{FilterPart, Key, KeySet};
use serde::{Deserialize, Serialize};

/// So many values of a column have their own numbers of rows. The others share one.
const COMMON_LABELS: usize = 64;
/// The most blocks that one test reads, unless it is of a subquery. Beyond that, every entry passes it.
pub const MOST_BLOCKS: usize = 128;
/// The keys that fail a test are few if those that pass it take over so many times their blocks.
const FEW_OTHERS: usize = 4;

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

    /// So many entries at least have one of `keys`, if the few other keys tell that for less than it takes to find
    /// them. A test such as `episode <> 7` would otherwise gather nearly all labels anew for each query.
    pub fn least_with(&self, reads: &Reads, object: ObjectId, keys: KeySet) -> Result<Option<u32>> {
        let blocks = self.part.blocks_with(keys);
        let are_few = |it: &KeyRanges| FEW_OTHERS * self.part.blocks_with(it.as_set()) < blocks;
        let others = (FEW_OTHERS + 1..=MOST_BLOCKS).contains(&blocks).then(|| keys.others());
        let Some(others) = others.flatten().filter(are_few) else { return Ok(None) };
        let entries = |keys: KeyRanges| {
            let entries = self.part.rows_with(reads, object, keys.as_set(), usize::MAX)?;
            Ok(entries.map_or(0, |it| it.len()))
        };
        let counts = all([KeyRanges::all(), others].map(entries))?;
        Ok(Some(counts[0].saturating_sub(counts[1])))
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lakepin_blocks::UnboundedCache;

    use super::*;

    #[test]
    fn all_but_a_few_labels_are_counted_from_those_few() {
        const ENTRIES: u32 = 60_000;
        let mut rng = fastrand::Rng::with_seed(1);
        // Some entries have no label, and some have two.
        let held = (0..ENTRIES).map(|_| (rng.i128(0..30_000), rng.u32(..ENTRIES))).collect_vec();
        let by_key = held.iter().copied().sorted().dedup().chunk_by(|it| it.0);
        let labels = by_key.into_iter().map(|(key, own)| Label {
            key: Key::Number(key),
            entries: own.map(|it| it.1).collect(),
            rows_a_cell: 9.0,
        });
        let mut out = ObjectWriter::default();
        let labels = Labels::write(1, ENTRIES, &labels.collect_vec(), &mut out);
        let (object, bytes) = out.finish(&());
        let cache = Arc::new(UnboundedCache::default());
        for round in 0..50 {
            let (first, length) = (rng.i128(0..30_000), rng.i128(1..100));
            let few = first..first + length;
            let few_keys = KeyRanges::new([(Key::Number(few.start), Some(Key::Number(few.end)))]);
            let (keys, reads) = (few_keys.clone().complement(), Reads::new(cache.clone()));
            let least = |keys: &KeyRanges| labels.least_with(&reads, object.id, keys.as_set());
            assert_eq!(least(&few_keys).unwrap(), None);
            assert!(least(&keys).is_err());
            let blocks = reads.take_wanted().len();
            assert!(
                if round == 0 { blocks > 10 } else { blocks <= 2 },
                "{blocks} in round {round}"
            );
            reads.supply(object.id, 0, bytes.clone());
            let passing = held.iter().filter(|it| !few.contains(&it.0)).map(|it| it.1).unique();
            let (least, exact) = (least(&keys).unwrap().unwrap(), passing.count() as u32);
            assert!(least <= exact && least + 300 > exact, "{least} for {exact}");
        }
    }
}
