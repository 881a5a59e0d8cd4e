//! Gives each row the number that a list has for its key, so that it can be grouped or measured by another table's columns.

use std::sync::Arc;

use foldhash::HashMap;
use indexmap::IndexSet;
use lakepin_blocks::{ITEM_STEPS, Result, StoredInput, go_on, heap};

use super::by_row::{ValueRuns, WORD_ROWS, bits_of};
use super::grouping::FilterColumns;
use super::key::Key;
use super::key_list::KeyList;
use super::totals::Lookup;
use super::tuples::{read_part, write_part};
use crate::RowSet;

/// The numbers of no more keys are remembered. Where most rows have a key of their own, few come again.
const MOST_KNOWN: usize = 1 << 18;

/// The key in a [`Lookup`]'s list that gives a `tuple` this `number`.
pub(super) fn entry(tuple: &[u8], number: i128) -> Vec<u8> {
    let mut entry = tuple.to_vec();
    write_part(Some(Key::Number(number)), &mut entry);
    entry
}

/// The last of a tuple's first numbers, of which none `is_text`. No tuple is the start of another.
fn number_of(tuple: &[u8], list: &KeyList, is_text: &[bool]) -> Option<Key> {
    let entry = list.seeker().first_from(Key::Bytes(tuple))?.bytes();
    Some(read_part(entry.strip_prefix(tuple)?, is_text)??.owned())
}

impl FilterColumns<'_> {
    /// The number of each row `among` some. Those of all rows are kept in memory, unless these are few
    /// and the key's values are not small.
    pub(super) fn looked_up(self, lookup: &Lookup, among: &RowSet) -> Result<Arc<ValueRuns>> {
        if self.if_few(among).is_some() && !self.large_columns(&lookup.fields)?.is_empty() {
            return self.numbers_of(lookup, among).map(Arc::new);
        }
        let inputs = (self.object, self.rows, StoredInput((), self.part_of), lookup);
        self.reads.memo(inputs, |reads, (object, rows, part_of, lookup)| {
            let columns = FilterColumns { reads, object, rows, part_of: &|field| part_of.1(field) };
            columns.numbers_of(lookup, &RowSet::all(rows))
        })
    }

    fn numbers_of(self, lookup: &Lookup, among: &RowSet) -> Result<ValueRuns> {
        let (values, list) =
            (self.values_of(&lookup.fields, self.if_few(among))?, lookup.list.keys()?);
        let (mut known, mut numbers) = (HashMap::<Box<[u32]>, u32>::default(), IndexSet::default());
        let (mut ranks, mut tuple, columns) = (Vec::new(), Vec::new(), 0..lookup.fields.len());
        let (mut starts, is_text) = (Vec::new(), vec![false; lookup.place + 1]);
        for (place, _) in among.words() {
            heap::reserve(&mut starts, WORD_ROWS as usize)?;
            let mut last = None;
            for row in bits_of(values.starts(place)).map(|bit| place * WORD_ROWS + bit) {
                go_on(ITEM_STEPS)?;
                ranks.clear();
                ranks.extend(columns.clone().map(|column| values.rank(column, row)));
                let found = known.get(&ranks[..]).copied().unwrap_or_else(|| {
                    tuple.clear();
                    values.write(row, columns.clone(), &mut tuple);
                    if known.len() == MOST_KNOWN {
                        known.clear();
                    }
                    let found = number_of(&tuple, list, &is_text)
                        .map_or(0, |it| numbers.insert_full(it).0 + 1);
                    *known.entry(ranks[..].into()).or_insert(found as u32)
                });
                starts.extend((last.replace(found) != Some(found)).then_some((row, found)));
            }
        }
        ValueRuns::of_unsorted(numbers, starts, self.rows)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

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
            let (share, most) = (rng.f32(), rng.choice([1, 20, i128::MAX]).unwrap());
            let listed = (0..rows).map(tuple_of).unique().filter(|_| rng.f32() < share);
            let listed =
                listed.collect_vec().into_iter().map(|tuple| (tuple, rng.i128(-most..most)));
            let numbers: HashMap<_, _> = listed.collect();
            let list = KeyUnion::of_bytes(numbers.iter().map(|(tuple, it)| entry(tuple, *it)));
            let lookup = Lookup { fields: fields[..].into(), list: named(list.unwrap()), place: 0 };
            let runs = table.search(|columns| columns.looked_up(&lookup, &RowSet::all(rows)));
            for row in 0..rows {
                let expected = numbers.get(&tuple_of(row)).map(|it| Key::Number(*it));
                assert_eq!(runs.value(runs.rank_at(row / WORD_ROWS, row % WORD_ROWS)), expected);
            }
        }
    }
}
