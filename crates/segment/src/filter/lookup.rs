//! Gives each row the number that a list has for its key, so that it can be grouped by another table's columns.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ITEM_STEPS, Result, StoredInput, go_on};

use super::by_row::{ValueRuns, WORD_ROWS, bits_of};
use super::grouping::FilterColumns;
use super::key::{Key, SortedKeys};
use super::key_list::KeyList;
use super::totals::Lookup;

/// What it takes to remember one key's number, beside the key's own columns.
const BYTES_A_KEY: usize = 96;

/// The key in a [`Lookup`]'s list that gives a `tuple` this `number`.
pub(super) fn entry(tuple: &[u8], number: u32) -> Vec<u8> {
    [tuple, &number.to_le_bytes()].concat()
}

/// No tuple is the start of another.
fn number_of(tuple: &[u8], list: &KeyList) -> Option<u32> {
    let entry = list.seeker().first_from(Key::Bytes(tuple))?.bytes();
    Some(u32::from_le_bytes(entry.strip_prefix(tuple)?.try_into().ok()?))
}

impl FilterColumns<'_> {
    /// About the most memory that it takes to find each row's number.
    pub(super) fn bytes_for_lookup(self, Lookup { fields, .. }: &Lookup) -> usize {
        let parts = fields.iter().filter_map(|field| (self.part_of)(*field));
        let keys = parts.map(|it| it.key_count as usize + 1).fold(1, usize::saturating_mul);
        2 * self.bytes_for_tuples(fields) + BYTES_A_KEY * keys.min(self.rows as usize)
    }

    /// Each row's number. Takes one wave, and is kept in memory.
    pub(super) fn looked_up(self, lookup: &Lookup) -> Result<Arc<ValueRuns>> {
        let inputs = (self.object, self.rows, StoredInput((), self.part_of), lookup);
        self.reads.memo(inputs, |reads, (object, rows, part_of, lookup)| {
            let columns = FilterColumns { reads, object, rows, part_of: &|field| part_of.1(field) };
            let starts = columns.runs_of_numbers(lookup)?;
            let numbers = starts.iter().filter_map(|it| it.1).sorted_unstable().dedup();
            let numbers = numbers.collect_vec();
            let rank_of = |number| numbers.partition_point(|it| Some(*it) <= number) as u32;
            let starts =
                starts.into_iter().map(|(row, number)| (row, rank_of(number))).collect_vec();
            let values = SortedKeys::of_numbers(numbers.into_iter().map(i128::from).collect());
            Ok(ValueRuns::new(values, &starts, rows))
        })
    }

    /// The first row of each run that has one number, with that. Each word starts a run.
    fn runs_of_numbers(self, lookup: &Lookup) -> Result<Vec<(u32, Option<u32>)>> {
        let (values, list) = (self.values_of(&lookup.fields)?, lookup.list.keys()?);
        let (mut known, mut runs) = (HashMap::<Box<[u32]>, _>::default(), Vec::new());
        let (mut ranks, mut tuple, columns) = (Vec::new(), Vec::new(), 0..lookup.fields.len());
        for place in 0..self.rows.div_ceil(WORD_ROWS) {
            let mut last = None;
            for row in bits_of(values.starts(place)).map(|bit| place * WORD_ROWS + bit) {
                go_on(ITEM_STEPS)?;
                ranks.clear();
                ranks.extend(columns.clone().map(|column| values.rank(column, row)));
                let number = known.get(&ranks[..]).copied().unwrap_or_else(|| {
                    tuple.clear();
                    values.write(row, columns.clone(), &mut tuple);
                    *known.entry(ranks[..].into()).or_insert(number_of(&tuple, list))
                });
                runs.extend((last.replace(number) != Some(number)).then_some((row, number)));
            }
        }
        Ok(runs)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{Columns, named};
    use super::super::{KeyUnion, write_tuple};
    use super::*;

    #[test]
    fn each_row_gets_the_number_of_its_key() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..60 {
            let rows = rng.u32(1..9000);
            let table = Columns::random(&mut rng, rows);
            let fields = table.some_fields(&mut rng);
            let tuple_of = |row: u32| {
                let (keys, mut tuple) = (fields.iter().map(|it| table.key(*it, row)), Vec::new());
                write_tuple(&keys.collect_vec(), &mut tuple);
                tuple
            };
            let (share, most) = (rng.f32(), rng.choice([1, 20, u32::MAX]).unwrap());
            let listed = (0..rows).map(tuple_of).unique().filter(|_| rng.f32() < share);
            let listed = listed.collect_vec().into_iter().map(|tuple| (tuple, rng.u32(..most)));
            let numbers: HashMap<_, _> = listed.collect();
            let list = KeyUnion::of_bytes(numbers.iter().map(|(tuple, it)| entry(tuple, *it)));
            let lookup = Lookup { fields: fields[..].into(), list: named(list.unwrap()) };
            let runs = table.search(|columns| columns.looked_up(&lookup));
            for row in 0..rows {
                let expected = numbers.get(&tuple_of(row)).map(|it| Key::Number((*it).into()));
                assert_eq!(runs.value(runs.rank_at(row / WORD_ROWS, row % WORD_ROWS)), expected);
            }
        }
    }
}
