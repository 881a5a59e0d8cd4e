//! The values that a row has in several columns, as one key.

use foldhash::HashMap;
use itertools::{Either, Itertools};
use lakepin_blocks::{ITEM_STEPS, Result, all, go_on, heap};

use super::alike::FEW_FROM_ONE_IN;
use super::by_row::{ValueRuns, WORD_ROWS};
use super::expression::Expression;
use super::grouping::FilterColumns;
use super::key::{Key, KeyRef};
use super::key_list::{KeyList, KeyUnion};
use super::part::FilterPart;
use super::ranges::KeyRanges;
use crate::{RowBits, RowSet};

/// Tuples of so many bytes are sorted at a time.
const SORTED_BYTES: usize = 1 << 20;
/// What a tuple has in place of a part that is null.
const NULL: u8 = u8::MAX;

/// Each row's values in some columns. A column that the segment lacks is null.
pub(super) struct RowValues(Vec<Option<std::sync::Arc<ValueRuns>>>);

impl<'a> FilterColumns<'a> {
    /// Adds the tuple of `fields` of each row `among` some to `tuples`, for as long as those `may_grow`.
    pub fn select_tuples(
        self,
        (fields, among): (&[i32], &RowSet),
        tuples: &mut KeyUnion,
        may_grow: &mut dyn FnMut(&KeyUnion) -> bool,
    ) -> Result<()> {
        let (values, mut rows) =
            (self.values_of(fields, self.if_few(among))?, among.iter().peekable());
        while rows.peek().is_some() && may_grow(tuples) {
            go_on(SORTED_BYTES)?;
            let (mut bytes, mut ends) = (Vec::new(), vec![0]);
            while let Some(row) = rows.next_if(|_| bytes.len() < SORTED_BYTES) {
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
    /// number of `order`, or 0 without one, and the row. Groups are numbered from 0 as they come.
    pub fn for_each_in_group(
        self,
        (by, order): (&[i32], Option<i32>),
        among: &RowSet,
        mut visit: impl FnMut((usize, Option<Vec<Key>>), i128, u32) -> bool,
    ) -> Result<()> {
        let (numbers, values) =
            (self.numbers_by_row(order, among), self.values_of(by, self.if_few(among)));
        let (numbers, values) = (numbers?, values?);
        let (mut groups, mut ranks) = (HashMap::<Vec<u32>, usize>::default(), Vec::new());
        let (mut last_ranks, mut last_group) = (Vec::new(), 0);
        for (row, value) in numbers {
            go_on(by.len())?;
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

    /// The rows `among` some that have a number in `field`, ascending and with that. Without a field all have 0.
    fn numbers_by_row(
        self,
        field: Option<i32>,
        among: &RowSet,
    ) -> Result<impl Iterator<Item = (u32, i128)>> {
        let Self { reads, object, part_of, .. } = self;
        let (mut few, mut all) = (Vec::new(), None);
        if let Some((field, part)) =
            field.zip(field.and_then(part_of)).filter(|it| !it.1.has_texts())
        {
            match part.numbers_of_few(reads, object, among)? {
                Some(numbers) => few = numbers,
                None => {
                    let nulls = part.null_rows(reads, object);
                    all =
                        Some((part.numbers_of(reads, object, &Expression::column(field))?, nulls?));
                }
            }
        }
        let number_of = move |row| match &all {
            Some((numbers, nulls)) => (!nulls.contains(row)).then(|| (row, numbers.of_row(row))),
            None => field.is_none().then_some((row, 0)),
        };
        Ok(match few.is_empty() {
            true => Either::Left(among.iter().filter_map(number_of)),
            false => Either::Right(few.into_iter()),
        })
    }

    /// The rows whose tuple of `fields` is `listed`.
    pub(super) fn rows_with_tuples(self, fields: &[i32], listed: &KeyList) -> Result<RowSet> {
        let mut few = None;
        if listed.count() <= (self.rows / FEW_FROM_ONE_IN) as usize {
            let large = self.large_columns(fields)?.into_iter();
            let rows = all(large.map(|column| self.rows_with_parts(fields, column, listed)))?;
            few = rows.into_iter().reduce(|rows, more| rows.and(&more));
        }
        let (values, mut found) = (self.values_of(fields, few.as_ref())?, RowBits::new(self.rows));
        let among = few.unwrap_or_else(|| RowSet::all(self.rows));
        let (mut tuple, mut last_tuple) = (Vec::new(), Vec::new());
        // The first column, such as an episode's, rules most rows out, and tells where the others' tuples lie.
        let (mut by_first, mut run) = (HashMap::default(), None);
        for row in among.iter() {
            go_on(ITEM_STEPS / WORD_ROWS as usize)?;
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
            if next == Some(Key::Bytes(&tuple)) {
                found.insert(row);
            }
            std::mem::swap(&mut tuple, &mut last_tuple);
        }
        Ok(found.finish())
    }

    /// The rows that have in one `column` of `fields` what any `listed` tuple has there.
    fn rows_with_parts(
        self,
        fields: &[i32],
        (column, part): (usize, &FilterPart),
        listed: &KeyList,
    ) -> Result<RowSet> {
        let has_texts =
            fields.iter().map(|it| (self.part_of)(*it).is_some_and(FilterPart::has_texts));
        let (has_texts, mut keys, mut has_null) = (has_texts.collect_vec(), Vec::new(), false);
        for tuple in listed.iter() {
            go_on(tuple.bytes().len())?;
            match read_part(tuple.bytes(), &has_texts[..=column]) {
                Some(Some(key)) => keys.push(key),
                Some(None) => has_null = true,
                None => {}
            }
        }
        let keys = keys.into_iter().sorted_unstable().dedup().map(KeyRef::owned);
        heap::make_room(2 * listed.bytes())?;
        let keys = KeyRanges::new(keys.map(|key| (key.clone(), Some(key.successor()))));
        let (nulls, keys) =
            (has_null.then(|| part.null_rows(self.reads, self.object)), keys.as_set());
        let rows = part.gather(self.reads, self.object, keys, &part.stretches(keys))?;
        Ok(rows.or(&nulls.transpose()?.unwrap_or_default()))
    }

    /// Those of `fields` whose values are not small, with their places.
    pub(super) fn large_columns(self, fields: &[i32]) -> Result<Vec<(usize, &'a FilterPart)>> {
        let large = fields.iter().enumerate().filter_map(|(column, &field)| {
            let part = (self.part_of)(field)?;
            let small = part.small_runs(self.reads, self.object, &Expression::column(field));
            small.map(|it| it.is_none().then_some((column, part))).transpose()
        });
        all(large)
    }

    /// Those of all rows, or at least of a `few`.
    pub(super) fn values_of(self, fields: &[i32], few: Option<&RowSet>) -> Result<RowValues> {
        let runs = |field: &i32| {
            let (part, column) = ((self.part_of)(*field), Expression::column(*field));
            part.map(|part| part.runs_of(self.reads, self.object, &column, few)).transpose()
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
pub(super) fn write_part(value: Option<KeyRef<'_>>, tuple: &mut Vec<u8>) {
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

/// The part of a `tuple` for the last of some columns, of which these `have_texts`. If its parts are of
/// other kinds, no row has that tuple, and this may give anything.
pub(super) fn read_part<'a>(
    mut tuple: &'a [u8],
    have_texts: &[bool],
) -> Option<Option<KeyRef<'a>>> {
    let mut part = None;
    for &is_text in have_texts {
        let (width, mut digits) = (*tuple.split_off_first()?, [0; size_of::<u128>()]);
        if width == NULL {
            part = None;
            continue;
        }
        digits.get_mut(..width.into())?.copy_from_slice(tuple.split_off(..usize::from(width))?);
        let number = u128::from_le_bytes(digits);
        part = Some(match is_text {
            true => Key::Bytes(tuple.split_off(..usize::try_from(number).ok()?)?),
            false => Key::Number((number >> 1) as i128 ^ -((number & 1) as i128)),
        });
    }
    Some(part)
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
