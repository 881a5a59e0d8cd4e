//! The values that a row has in several columns, as one key.

use foldhash::HashMap;
use itertools::{Either, Itertools};
use lakepin_blocks::{ITEM_STEPS, Result, all, go_on};

use super::by_row::{ValueRuns, WORD_ROWS};
use super::expression::Expression;
use super::grouping::FilterColumns;
use super::key::{Key, KeyRef};
use super::key_list::{KeyList, KeyUnion};
use crate::RowSet;

/// So many tuples are sorted at a time.
const SORTED_AT_ONCE: usize = 1 << 16;

/// Each row's values in some columns. A column that the segment lacks is null.
pub(super) struct RowValues(Vec<Option<std::sync::Arc<ValueRuns>>>);

impl FilterColumns<'_> {
    /// About the most memory that it takes to find the rows' values of `fields`.
    pub fn bytes_for_tuples(self, fields: &[i32]) -> usize {
        fields.iter().filter_map(|field| (self.part_of)(*field)).map(|it| it.bytes_for_runs()).sum()
    }

    /// Adds the tuple of `fields` of each row `among` some to `tuples`, for as long as those `may_grow`.
    /// Takes one wave.
    pub fn select_tuples(
        self,
        (fields, among): (&[i32], &RowSet),
        tuples: &mut KeyUnion,
        may_grow: &mut dyn FnMut(&KeyUnion) -> bool,
    ) -> Result<()> {
        let values = self.values_of(fields)?;
        for rows in &among.iter().chunks(SORTED_AT_ONCE) {
            go_on(SORTED_AT_ONCE)?;
            if !may_grow(tuples) {
                break;
            }
            let (mut bytes, mut ends) = (Vec::new(), vec![0]);
            for row in rows {
                values.write(row, 0..fields.len(), &mut bytes);
                ends.push(bytes.len());
            }
            let sorted = ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]).sorted_unstable();
            sorted.into_iter().try_for_each(|tuple| tuples.push(Key::Bytes(tuple)))?;
        }
        Ok(())
    }

    /// Shows `visit` each row `among` some that has a value in all of `by` and a number in `order`, while it
    /// returns true. It gets the number of the row's group, the group's values at its first row, that
    /// number of `order`, or 0 without one, and the row. Groups are numbered from 0 as they come. Takes two waves at most.
    pub fn for_each_in_group(
        self,
        (by, order): (&[i32], Option<i32>),
        among: &RowSet,
        mut visit: impl FnMut((usize, Option<Vec<Key>>), i128, u32) -> bool,
    ) -> Result<()> {
        let few = order
            .and_then(self.part_of)
            .map(|it| it.numbers_of_few(self.reads, self.object, among));
        let values = self.values_of(by);
        let few = few.transpose()?.flatten();
        let of_order = self.values_of(order.filter(|_| few.is_none()).as_slice());
        let (values, of_order) = (values?, of_order?);
        let number_of =
            |row| match order.map_or(Some(Key::Number(0)), |_| of_order.value(0, row))? {
                Key::Number(number) => Some((row, number)),
                Key::Bytes(_) => None,
            };
        let numbers = match few {
            Some(few) => Either::Left(few.into_iter()),
            None => Either::Right(among.iter().filter_map(number_of)),
        };
        let (mut groups, mut ranks) = (HashMap::<Vec<u32>, usize>::default(), Vec::new());
        let (mut last_ranks, mut last_group) = (Vec::new(), 0);
        go_on(among.len() as usize)?;
        for (row, value) in numbers {
            ranks.clear();
            ranks.extend((0..by.len()).map(|column| values.rank(column, row)));
            if ranks.contains(&0) {
                continue;
            }
            let known =
                ranks.iter().eq(&last_ranks).then_some(last_group).filter(|_| !groups.is_empty());
            let known = known.or_else(|| groups.get(&ranks).copied());
            let group = known.map(|number| (number, None)).unwrap_or_else(|| {
                groups.insert(ranks.clone(), groups.len());
                let keys = (0..by.len()).map(|column| Some(values.value(column, row)?.owned()));
                (groups.len() - 1, keys.collect())
            });
            last_group = group.0;
            std::mem::swap(&mut ranks, &mut last_ranks);
            if !visit(group, value, row) {
                break;
            }
        }
        Ok(())
    }

    /// The rows whose tuple of `fields` is `listed`. Takes one wave.
    pub(super) fn rows_with_tuples(self, fields: &[i32], listed: &KeyList) -> Result<RowSet> {
        let (values, mut found) = (self.values_of(fields)?, Vec::new());
        let (mut tuple, mut last_tuple) = (Vec::new(), Vec::new());
        // The first column, such as an episode's, rules most rows out, and tells where the others' tuples lie.
        let (mut by_first, mut run) = (HashMap::default(), None);
        for row in 0..self.rows {
            if row.is_multiple_of(WORD_ROWS) {
                go_on(ITEM_STEPS)?;
            }
            let rank = values.rank(0, row);
            if run.is_none_or(|(of_run, _)| of_run != rank) {
                let start = by_first.entry(rank).or_insert_with(|| {
                    tuple.clear();
                    values.write(row, 0..1, &mut tuple);
                    let mut seeker = listed.seeker();
                    let first = seeker.first_from(Key::Bytes(&tuple));
                    first.is_some_and(|it| it.bytes().starts_with(&tuple)).then_some(seeker)
                });
                run = Some((rank, start.map(|start| [start; 2])));
            }
            let Some((_, Some([start, seeker]))) = &mut run else { continue };
            tuple.clear();
            values.write(row, 0..fields.len(), &mut tuple);
            if tuple < last_tuple {
                *seeker = *start;
            }
            let next = seeker.first_from(Key::Bytes(&tuple));
            found.extend((next == Some(Key::Bytes(&tuple))).then_some(row));
            std::mem::swap(&mut tuple, &mut last_tuple);
        }
        Ok(RowSet::from_sorted(found))
    }

    pub(super) fn values_of(self, fields: &[i32]) -> Result<RowValues> {
        let runs = |field: &i32| {
            let (part, column) = ((self.part_of)(*field), Expression::column(*field));
            part.map(|part| part.runs_of(self.reads, self.object, &column)).transpose()
        };
        all(fields.iter().map(runs)).map(RowValues)
    }
}

impl RowValues {
    /// The rows of the word at `place` that may differ from the row before, as its first does.
    pub fn starts(&self, place: u32) -> u64 {
        self.0.iter().flatten().fold(1, |starts, runs| starts | runs.starts(place))
    }

    #[inline]
    pub fn rank(&self, column: usize, row: u32) -> u32 {
        self.0[column].as_ref().map_or(0, |it| it.rank_at(row / WORD_ROWS, row % WORD_ROWS))
    }

    fn value(&self, column: usize, row: u32) -> Option<KeyRef<'_>> {
        self.0[column].as_ref()?.value(self.rank(column, row))
    }

    pub fn write(&self, row: u32, columns: std::ops::Range<usize>, tuple: &mut Vec<u8>) {
        for column in columns {
            write_part(self.value(column, row), tuple);
        }
    }
}

/// Makes `tuple` that of a row which has these `values`.
pub fn write_tuple<'a>(values: impl IntoIterator<Item = &'a Option<Key>>, tuple: &mut Vec<u8>) {
    tuple.clear();
    values.into_iter().for_each(|value| write_part(value.as_ref().map(Key::as_ref), tuple));
}

/// No part is the start of another, so tuples are equal only if all their parts are.
fn write_part(value: Option<KeyRef<'_>>, tuple: &mut Vec<u8>) {
    const NULL: u8 = u8::MAX;
    let number = match value {
        None => return tuple.push(NULL),
        Some(Key::Number(number)) => (number << 1 ^ number >> 127) as u128,
        Some(Key::Bytes(bytes)) => bytes.len() as u128,
    };
    let width = size_of::<u128>() - number.leading_zeros() as usize / 8;
    tuple.push(width as u8);
    tuple.extend(&number.to_le_bytes()[..width]);
    tuple.extend(value.map(KeyRef::bytes).unwrap_or_default());
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use iceberg::spec::PrimitiveType;
    use lakepin_blocks::{ObjectWriter, Reads};

    use super::*;
    use crate::Numbering;
    use crate::filter::FilterBuilder;

    #[test]
    fn few_rows_and_many_get_the_groups_and_numbers_of_a_scan() {
        const ROWS: u32 = 200_000;
        let (mut rng, mut out) = (fastrand::Rng::with_seed(1), ObjectWriter::default());
        let mut column = |value: fn(i64) -> i64| {
            (0..ROWS.into()).map(|row| (rng.u8(..) > 5).then(|| value(row))).collect_vec()
        };
        // Times rise within an episode and tie, and one time is so common that it has a bin of its own.
        let time = |row| if row % 100 == 7 { -1 } else { (row ^ 0x5400) / 2 };
        let columns = [column(|row| row / 300), column(time)];
        let parts = columns.each_ref().map(|values| {
            let mut builder = FilterBuilder::new(&PrimitiveType::Long.into());
            builder.push(&Int64Array::from(values.clone())).unwrap();
            builder.finish(&Numbering::new((0..ROWS).collect()), &mut out)
        });
        let (object, bytes) = out.finish(&());
        let (reads, object) = (&Reads::of_objects([(object.id, bytes)]), object.id);
        let (part_of, mut were_few) = (&|field| parts.get(field as usize), Vec::new());
        for stretches in [0, 1, 2, 5, 20, 100] {
            let starts = (0..stretches).map(|_| rng.u32(..ROWS - 300));
            let among: RowSet = starts.flat_map(|start| start..start + 300).collect();
            let (mut groups, mut found) = (Vec::new(), Vec::new());
            let visit = |(group, first): (usize, Option<Vec<Key>>), number, row| {
                groups.extend(first);
                found.push((groups[group].clone(), number, row));
                true
            };
            let filters = FilterColumns { reads, object, rows: ROWS, part_of };
            filters.for_each_in_group((&[0], Some(1)), &among, visit).unwrap();
            let expected = among.iter().filter_map(|row| {
                let [episode, time] = columns.each_ref().map(|it| it[row as usize].map(i128::from));
                Some((vec![Key::Number(episode?)], time?, row))
            });
            assert_eq!(found, expected.collect_vec());
            assert!(groups.iter().all_unique());
            were_few.push(parts[1].numbers_of_few(reads, object, &among).unwrap().is_some());
        }
        assert!(were_few[1] && !were_few[5], "{were_few:?}");
    }
}
