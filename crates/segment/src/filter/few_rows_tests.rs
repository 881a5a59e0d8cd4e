//! Columns whose values are too large to be decoded for a few rows. Their answers are those of a scan,
//! and leave next to nothing in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, Int64Array, ListArray, StringArray};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Type};
use itertools::{Itertools, izip};
use lakepin_blocks::{Cache, ObjectId, ObjectWriter, Reads, Result, UnboundedCache};

use super::bound::{Condition, Function, Measure};
use super::tests::named;
use super::*;
use crate::{Numbering, RowSet};

const ROWS: u32 = 8000;
/// The fields. The segment lacks the last.
const TEXT: i32 = 0;
const LABEL: i32 = 1;
const LIST: i32 = 2;
const RARE_LIST: i32 = 3;
const LACKING: i32 = 4;

struct Large {
    /// By field and row. An empty list has no value, and null is one.
    values: Vec<Vec<Vec<Option<Key>>>>,
    parts: Vec<FilterPart>,
    object: (ObjectId, Bytes),
}

static LARGE: LazyLock<Large> = LazyLock::new(|| {
    let mut rng = Rng::with_seed(1);
    let text = |row: u32| {
        let number = if rng.u8(..) < 30 { 7 } else { row / 2 + rng.u32(..2) * ROWS };
        let mut letters = Rng::with_seed(number.into());
        let text: String = (0..4000).map(|_| letters.alphabetic()).collect();
        (rng.u8(..) > 9).then_some(text)
    };
    let texts = (0..ROWS).map(text).collect_vec();
    let labels = (0..ROWS).map(|_| (rng.u8(..) > 9).then(|| rng.i64(-3..3))).collect_vec();
    let mut list =
        |length| (rng.u8(..) > 9).then(|| (0..length).map(|_| rng.i64(..400_000)).collect_vec());
    let lists = (0..ROWS).map(|row| list(row % 25)).collect_vec();
    let rare_lists = (0..ROWS).map(|row| Some(vec![1; usize::from(row % 100 == 9)])).collect_vec();

    let (mut out, mut parts) = (ObjectWriter::default(), Vec::new());
    let mut index = |kind: Type, array: &dyn Array| {
        let mut builder = FilterBuilder::new(&kind);
        builder.push(array).unwrap();
        parts.push(builder.finish(&Numbering::by_arrival(ROWS), &mut out));
    };
    index(PrimitiveType::String.into(), &StringArray::from(texts.clone()));
    index(PrimitiveType::Long.into(), &Int64Array::from(labels.clone()));
    let number = |number: i64| Key::Number(number.into());
    let mut values = vec![
        texts.into_iter().map(|it| vec![it.map(|it| Key::Bytes(it.into_bytes().into()))]).collect(),
        labels.into_iter().map(|it| vec![it.map(number)]).collect_vec(),
    ];
    for lists in [lists, rare_lists] {
        let element = NestedField::list_element(9, PrimitiveType::Long.into(), false);
        let elements = lists.iter().map(|it| Some(it.as_ref()?.iter().copied().map(Some)));
        let array = ListArray::from_iter_primitive::<Int64Type, _, _>(elements);
        index(Type::List(ListType::new(element.into())), &array);
        let keys = |list: Vec<i64>| list.into_iter().unique().map(|it| Some(number(it))).collect();
        values.push(lists.into_iter().map(|it| it.map_or(vec![None], keys)).collect());
    }
    values.push(vec![vec![None]; ROWS as usize]);
    let (object, bytes) = out.finish(&());
    Large { values, parts, object: (object.id, bytes) }
});

/// What `compute` gives. If it is for `few` rows, it must keep no values of the others.
fn search<T>(few: &RowSet, compute: impl FnOnce(FilterColumns) -> Result<T>) -> T {
    let (cache, (object, bytes)) = (Arc::new(UnboundedCache::default()), LARGE.object.clone());
    cache.keep_stored(object, 0, bytes);
    let (reads, part_of) = (&Reads::new(cache.clone()), &|field| LARGE.parts.get(field as usize));
    let value = compute(FilterColumns { reads, object, rows: ROWS, part_of }).unwrap();
    assert!(few.len() > ROWS / 16 || cache.weight() < 100_000, "{} are kept", cache.weight());
    value
}

fn values(field: i32, row: u32) -> &'static [Option<Key>] {
    &LARGE.values[field as usize][row as usize]
}

fn tuple(fields: &[i32], row: u32) -> Vec<u8> {
    let mut tuple = Vec::new();
    write_tuple(fields.iter().map(|field| &values(*field, row)[0]), &mut tuple);
    tuple
}

/// Few rows and many, scattered and side by side.
fn choices() -> impl Iterator<Item = RowSet> {
    let mut rng = Rng::with_seed(2);
    [(1, 1), (10, 1), (1, 100), (300, 1), (4, 100), (15, 100)].into_iter().map(
        move |(runs, rows)| {
            (0..runs)
                .map(|_| rng.u32(..ROWS - rows))
                .flat_map(|start| start..start + rows)
                .collect()
        },
    )
}

fn grouped(grouping: &Grouping, among: &RowSet, most_groups: usize) -> Totals {
    let (mut totals, room) = (Totals::default(), Room { most_groups, covers: &mut |_| true });
    search(among, |columns| grouping.add_rows(columns, among, &mut totals, room));
    totals
}

fn counting(by: &[i32]) -> Grouping {
    let mut grouping = Grouping::default();
    grouping.by.extend(by.iter().copied().map(Expression::column));
    grouping.place_of(Measure::Count(Predicate(Condition::Constant(true))));
    grouping
}

#[test]
fn groups_and_their_measures_are_those_of_a_scan() {
    let lower = Expression { field: TEXT, functions: vec![Function::Lower] };
    for (among, by) in choices().cartesian_product([&[TEXT][..], &[LABEL], &[LIST], &[LIST, TEXT]])
    {
        if by.len() > 1 && among.len() > 100 {
            continue;
        }
        let mut grouping = counting(by);
        if by != [LIST] {
            grouping.place_of(Measure::Distinct(Expression::column(TEXT)));
            grouping.place_of(Measure::Bytes { is_least: true, of: lower.clone() });
        }
        let keys = |row| by.iter().map(move |it| values(*it, row)).multi_cartesian_product();
        let expected = among.iter().flat_map(|row| keys(row).map(move |key| (key, row)));
        let (expected, totals) = (expected.into_group_map(), grouped(&grouping, &among, 100_000));
        assert_eq!(totals.count(), expected.len());
        for (key, totals) in totals.in_any_order() {
            assert_eq!(totals[0], Total::Sum(Some(expected[&key].len() as i128)));
            let [_, Total::Distinct(distinct), Total::Least(least)] = totals else { continue };
            let texts = expected[&key].iter().filter_map(|row| values(TEXT, *row)[0].as_ref());
            assert_eq!(distinct.count(), texts.clone().unique().count());
            assert!(*least == texts.map(|it| lower.value(it.as_ref())).min());
        }
    }
}

#[test]
fn a_list_stops_early_only_if_it_has_too_many_groups() {
    for (among, by) in choices().cartesian_product([&[LIST][..], &[LIST, RARE_LIST]]) {
        let keys = |row| by.iter().map(move |it| values(*it, row)).multi_cartesian_product();
        let groups = among.iter().flat_map(keys).unique().count();
        assert_eq!(grouped(&counting(by), &among, groups).count(), groups);
        assert!(groups < 2 || grouped(&counting(by), &among, groups / 2).count() > groups / 2);
    }
}

#[test]
fn facets_are_those_of_a_scan_or_end_after_their_limit() {
    let remainder = Expression { field: LIST, functions: vec![Function::Remainder(5000)] };
    for among in choices() {
        let facets = |of: &Expression, most| {
            let part = &LARGE.parts[of.field as usize];
            let facets =
                search(&among, |it| part.facets(it.reads, it.object, &among, (of, most), None));
            facets
                .into_iter()
                .map(|(value, count)| (value, count.rows as usize))
                .collect::<BTreeMap<_, _>>()
        };
        for of in [Expression::column(TEXT), Expression::column(LIST), remainder.clone()] {
            let keys = among.iter().flat_map(|row| values(of.field, row));
            let counts = keys.map(|key| Some(of.value(key.as_ref()?.as_ref()))).counts();
            let counts = BTreeMap::from_iter(counts);
            assert!(facets(&of, counts.len()) == counts);
            assert!((counts.len().min(11)..=12).contains(&facets(&of, 10).len()));
        }
    }
}

#[test]
fn the_keys_of_joins_are_those_of_a_scan() {
    let keys = [&[TEXT, LABEL][..], &[LABEL, LACKING, TEXT]];
    for (among, fields) in choices().cartesian_product(keys) {
        let expected: BTreeSet<_> = among.iter().map(|row| tuple(fields, row)).collect();
        let mut found = KeyUnion::default();
        search(&among, |it| it.select_tuples((fields, &among), &mut found, &mut |_| true));
        let found = found.finish().unwrap();
        assert!(found.iter().eq(expected.iter().map(|it| Key::Bytes(&it[..]))));

        let rows = (0..ROWS).filter(|row| expected.contains(&tuple(fields, *row))).collect();
        assert_eq!(search(&among, |it| it.rows_with_tuples(fields, &found)), rows);

        let numbers: BTreeMap<_, _> = izip!(expected, 0..).step_by(2).collect();
        let list =
            KeyUnion::of_bytes(numbers.iter().map(|(it, number)| lookup::entry(it, *number)));
        let lookup = Lookup { fields: fields.into(), list: named(list.unwrap()), place: 0 };
        let runs = search(&among, |it| it.looked_up(&lookup, &among));
        for row in among.iter() {
            let expected = numbers.get(&tuple(fields, row)).map(|it| Key::Number(*it));
            assert_eq!(runs.value(runs.rank_at(row / 64, row % 64)), expected);
        }
    }
}

#[test]
fn the_groups_of_clips_and_the_keys_of_mined_rows_are_those_of_a_scan() {
    for among in choices() {
        let (mut groups, mut found, mut keyed) = (Vec::new(), Vec::new(), Vec::new());
        let visit = |(group, first): (usize, Option<Vec<Key>>), number, row| {
            groups.extend(first);
            found.push((groups[group][0].clone(), Key::Number(number), row));
            true
        };
        search(&among, |it| it.for_each_in_group((&[TEXT], Some(LABEL)), &among, visit));
        let of = |field, row| values(field, row)[0].clone();
        let expected = among.iter().filter_map(|row| Some((of(TEXT, row)?, of(LABEL, row)?, row)));
        assert!(expected.eq(found));

        let (part, visit) = (&LARGE.parts[0], |key: &Key, row| keyed.push((key.clone(), row)));
        search(&among, |it| part.for_each_keyed_row(it.reads, it.object, &among, visit));
        assert!(among.iter().filter_map(|row| Some((of(TEXT, row)?, row))).sorted().eq(keyed));
    }
}
