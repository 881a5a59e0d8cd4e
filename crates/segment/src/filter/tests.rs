//! Compares the index of large columns with a scan of their values.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use fastrand::Rng;
use iceberg::spec::{ListType, NestedField, PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::{
    Error, ObjectId, ObjectWriter, Reads, Result, UnboundedCache, from_bytes, run_in_memory,
    to_bytes,
};

use super::*;
use crate::{Numbering, RowSet};

/// The binder links another build of this crate, so what it has bound comes over as from another node.
fn sent<T: serde::de::DeserializeOwned>(bound: &impl serde::Serialize) -> T {
    from_bytes(&to_bytes(bound)).unwrap()
}

/// One column, `c`, of a segment.
struct Indexed {
    column: Type,
    part: FilterPart,
    object: ObjectId,
    bytes: Bytes,
}

impl Indexed {
    fn new(column: impl Into<Type>, array: &dyn Array, numbering: &Numbering) -> Self {
        let column = column.into();
        let (mut builder, mut out) = (FilterBuilder::new(&column), ObjectWriter::default());
        for start in (0..array.len()).step_by(7_000) {
            builder.push(&array.slice(start, 7_000.min(array.len() - start))).unwrap();
        }
        let part = builder.finish(numbering, &mut out);
        let (object, bytes) = out.finish(&());
        Self { column, part, object: object.id, bytes }
    }

    fn in_arrival_order(column: PrimitiveType, array: &dyn Array) -> Self {
        Self::new(column, array, &Numbering::by_arrival(array.len() as u32))
    }

    fn parse(&self, sql: &str) -> Predicate {
        let field = NestedField::optional(1, "c", self.column.clone());
        let schema = Schema::builder().with_fields([field.into()]).build().unwrap();
        sent(&lakepin_sql::predicate(sql, &schema, &[1]).unwrap())
    }

    fn evaluate(&self, reads: &Reads, sql: &str) -> Result<RowSet> {
        self.parse(sql).evaluate(reads, self.object, self.part.rows, &|_| Some(&self.part))
    }

    /// The result with nothing cached, and its waves.
    fn cold<T>(&self, compute: impl FnMut(&Reads) -> Result<T>) -> (T, usize) {
        run_in_memory(&[(self.object, self.bytes.clone())], compute).unwrap()
    }

    fn facets(&self, reads: &Reads, among: &RowSet) -> Result<Vec<(Option<Key>, u64)>> {
        let facets = self.part.facets(
            reads,
            self.object,
            among,
            (&Expression::column(1), usize::MAX),
            None,
        )?;
        Ok(facets.into_iter().map(|(key, count)| (key, count.rows)).collect())
    }

    fn rows(&self, sql: &str) -> (Vec<u32>, usize) {
        self.cold(|reads| Ok(self.evaluate(reads, sql)?.iter().collect()))
    }
}

/// Some columns of one segment, whose fields are their places. The segment lacks the next.
pub(super) struct Columns {
    values: Vec<Vec<Option<Key>>>,
    parts: Vec<FilterPart>,
    object: (ObjectId, Bytes),
}

impl Columns {
    pub fn random(rng: &mut Rng, rows: u32) -> Self {
        let samples = [(); 3].map(|()| Sample::random(rng, rows));
        let (mut out, numbering) = (ObjectWriter::default(), Numbering::by_arrival(rows));
        let part_of = |Sample { values, padding, indexed }: &Sample| {
            let mut builder = FilterBuilder::new(&indexed.column);
            let strings = |padding| values.iter().map(move |it| Some(padded((*it)?, padding)));
            match *padding {
                None => builder.push(&Int64Array::from(values.clone())).unwrap(),
                Some(padding) => builder.push(&StringArray::from_iter(strings(padding))).unwrap(),
            }
            builder.finish(&numbering, &mut out)
        };
        let parts = samples.iter().map(part_of).collect();
        let values = samples.iter().map(|it| it.values.iter().map(|v| it.key(*v)).collect());
        let (object, bytes) = out.finish(&());
        Self { values: values.collect(), parts, object: (object.id, bytes) }
    }

    pub fn some_fields(&self, rng: &mut Rng) -> Vec<i32> {
        let mut fields = (0..=self.parts.len() as i32).collect_vec();
        rng.shuffle(&mut fields);
        fields[..rng.usize(1..=3)].to_vec()
    }

    pub fn key(&self, field: i32, row: u32) -> Option<Key> {
        self.values.get(field as usize)?[row as usize].clone()
    }

    /// What `compute` gives with nothing cached, which must take one wave at most.
    pub fn search<T>(&self, mut compute: impl FnMut(FilterColumns) -> Result<T>) -> T {
        let (object, rows) = (self.object.0, self.parts[0].rows);
        let on_columns = |reads: &Reads| {
            compute(FilterColumns {
                reads,
                object,
                rows,
                part_of: &|it| self.parts.get(it as usize),
            })
        };
        let (value, waves) = run_in_memory(std::slice::from_ref(&self.object), on_columns).unwrap();
        assert!(waves <= 1);
        value
    }
}

pub(super) fn named(keys: KeyList) -> NamedList {
    let (id, holder) = (ObjectId::derived(&keys), ([127, 0, 0, 1], 0).into());
    NamedList::new(ListName { id, pages: keys.0.len() as u32, bytes: 0, holder }, keys.into())
}

/// Values by row number, and their index. As strings they keep their order.
struct Sample {
    values: Vec<Option<i64>>,
    padding: Option<usize>,
    indexed: Indexed,
}

impl Sample {
    fn random(rng: &mut Rng, rows: u32) -> Self {
        let distinct = rng.choice([1, 3, 40, 900, 1_000_000_000]).unwrap();
        let run = rng.choice([1, 1, 70]).unwrap();
        let [nulls, common] = [(); 2].map(|()| rng.choice([0.0, 0.0, 0.1, 0.6]).unwrap());
        let ascending = rng.u8(0..4) == 0;
        let mut draw = |row: u32| match rng.f64() {
            _ if rng.f64() < nulls => None,
            chance if chance < common => Some(distinct / 3 * rng.i64(0..3)),
            _ => Some(if ascending { i64::from(row) * 3 } else { rng.i64(0..distinct) }),
        };
        let values =
            (0..rows).flat_map(|row| vec![draw(row); run]).take(rows as usize).collect_vec();
        let mut arrival_of = (0..rows).collect_vec();
        rng.shuffle(&mut arrival_of);
        let numbering = Numbering::new(arrival_of);
        let arrived = numbering.number_of.iter().map(|&number| values[number as usize]);
        let padding = rng.choice([None, None, None, Some(0), Some(90), Some(120)]).unwrap();
        let indexed = match padding {
            None => Indexed::new(PrimitiveType::Long, &Int64Array::from_iter(arrived), &numbering),
            Some(padding) => {
                let strings = StringArray::from_iter(arrived.map(|v| Some(padded(v?, padding))));
                Indexed::new(PrimitiveType::String, &strings, &numbering)
            }
        };
        Self { values, padding, indexed }
    }

    fn key(&self, value: Option<i64>) -> Option<Key> {
        Some(match self.padding {
            None => Key::Number(value?.into()),
            Some(padding) => Key::Bytes(padded(value?, padding).into_bytes().into()),
        })
    }

    /// A value of the column or one next to it, and its literal.
    fn literal(&self, rng: &mut Rng) -> (i64, String) {
        let near = rng.choice(&self.values).copied().flatten().unwrap_or(0);
        let value = (near + rng.i64(-1..=1)).max(0);
        (value, self.padding.map_or(value.to_string(), |n| format!("'{}'", padded(value, n))))
    }

    /// A filter, and the rows that a scan finds for it.
    fn random_filter(&self, rng: &mut Rng) -> (String, Vec<u32>) {
        let ((a, low), (b, high)) = (self.literal(rng), self.literal(rng));
        let (listed, list): (Vec<_>, Vec<_>) = (0..30).map(|_| self.literal(rng)).unzip();
        let shape = rng.usize(0..8);
        let sql = [
            format!("c = {low}"),
            format!("c <> {low}"),
            format!("c > {low}"),
            format!("c <= {low} OR c IS NULL"),
            format!("c BETWEEN {low} AND {high}"),
            format!("NOT (c >= {low} AND c < {high})"),
            format!("c IN ({})", list.join(",")),
            format!("(c IN ({})) IS NOT TRUE", list.join(",")),
        ];
        let passes = |value: Option<i64>| {
            let Some(c) = value else { return matches!(shape, 3 | 7) };
            let (inside, listed) = ((a..b).contains(&c), shape >= 6 && listed.contains(&c));
            [c == a, c != a, c > a, c <= a, a <= c && c <= b, !inside, listed, !listed][shape]
        };
        let rows = self.values.iter().positions(|&value| passes(value));
        (sql[shape].clone(), rows.map(|row| row as u32).collect())
    }

    /// Some rows, scattered or chosen by value.
    fn random_rows(&self, rng: &mut Rng) -> RowSet {
        if rng.bool() {
            return RowSet::from_sorted(self.random_filter(rng).1);
        }
        let share = rng.choice([0.0002, 0.03, 1.0]).unwrap();
        (0..self.values.len() as u32).filter(|_| rng.f64() < share).collect()
    }

    /// The rows of `among` by value, with null last.
    fn ties(&self, among: &RowSet, descending: bool) -> Vec<(Option<i64>, Vec<u32>)> {
        let groups = among.iter().into_group_map_by(|&row| self.values[row as usize]);
        groups.into_iter().sorted_by_key(|(value, _)| place(*value, descending)).collect()
    }
}

fn padded(value: i64, padding: usize) -> String {
    format!("{}{value:010}{}", "/".repeat(padding), ".".repeat(padding / 10))
}

fn place(value: Option<i64>, descending: bool) -> i64 {
    value.map_or(i64::MAX, |value| if descending { -value } else { value })
}

fn samples(seed: u64) -> impl Iterator<Item = (Sample, Rng)> {
    let mut rng = Rng::with_seed(seed);
    let sizes = [0, 1, 700, 5_000, 40_000, 80_000].into_iter().cycle().take(72);
    sizes.map(move |rows| (Sample::random(&mut rng, rows), rng.fork()))
}

#[test]
fn filters_equal_a_scan_in_one_wave_and_when_cached() {
    let mut sliced = 0;
    for (sample, mut rng) in samples(1) {
        let indexed = &sample.indexed;
        sliced += usize::from(!indexed.part.slices.is_empty());
        let warm = Reads::new(Arc::new(UnboundedCache::default()));
        warm.supply(indexed.object, 0, indexed.bytes.clone());
        for _ in 0..30 {
            let (sql, expected) = sample.random_filter(&mut rng);
            let (rows, waves) = indexed.rows(&sql);
            assert!(rows == expected && waves <= 1, "{sql} in {waves} waves");
            let (few, filter) = (sample.random_rows(&mut rng), indexed.parse(&sql));
            let part_of = |_| Some(&indexed.part);
            let (passing, waves) = indexed.cold(|reads| {
                filter.evaluate_among(reads, indexed.object, indexed.part.rows, &few, &part_of)
            });
            let expected = expected.into_iter().filter(|&row| few.contains(row));
            assert!(passing.iter().eq(expected) && waves <= 1, "{sql} among a few, {waves} waves");
            for _ in 0..2 {
                assert!(indexed.evaluate(&warm, &sql).unwrap().iter().eq(rows.clone()), "{sql}");
            }
        }
    }
    assert!(sliced >= 4, "only {sliced} samples had slices");
}

#[test]
fn facets_and_columns_equal_a_scan() {
    for (sample, mut rng) in samples(2) {
        let Indexed { part, object, .. } = &sample.indexed;
        let among = sample.random_rows(&mut rng);
        let ties = sample.ties(&among, false);
        let counts = ties.iter().map(|(value, rows)| (sample.key(*value), rows.len() as u64));
        let (facets, waves) = sample.indexed.cold(|reads| sample.indexed.facets(reads, &among));
        assert!(facets == counts.collect_vec() && waves <= 1);

        let (column, waves) = sample.indexed.cold(|reads| part.column(reads, *object));
        assert!(waves <= 1);
        for (row, &value) in (0..).zip(&sample.values) {
            let digest = sample.key(value).map(|key| key.as_ref().digest());
            assert_eq!(column.group(row), digest.unwrap_or(KeyColumn::NULL_GROUP));
        }
    }
}

#[test]
fn functions_of_a_large_column_equal_a_scan() {
    const ROWS: u32 = 60_000;
    const MICROS_PER_HOUR: i64 = 3_600_000_000;
    let (mut rng, numbering) = (Rng::with_seed(6), Numbering::by_arrival(ROWS));
    let ids = (0..ROWS).map(|_| rng.i64(..) % 100_000).collect_vec();
    let ids_indexed =
        Indexed::in_arrival_order(PrimitiveType::Long, &Int64Array::from(ids.clone()));
    let odd = ids.iter().positions(|id| id % 2 == 1).map(|row| row as u32);
    assert_eq!(ids_indexed.rows("c % 2 = 1"), (odd.collect(), 1));

    let episodes = Int64Array::from_iter_values((0..ROWS).map(|row| i64::from(row / 70)));
    let episodes = Indexed::new(PrimitiveType::Long, &episodes, &numbering);
    let (groups, _) = episodes.cold(|reads| episodes.part.column(reads, episodes.object));
    let field = NestedField::optional(1, "c", PrimitiveType::Timestamptz.into());
    let schema = Schema::builder().with_fields([field.into()]).build().unwrap();
    let now = lakepin_sql::Context::at(Default::default());
    let (hour, _) = lakepin_sql::expression("date_trunc('hour', c)", &schema, &[1], &now).unwrap();
    let hour: Expression = sent(&hour);
    for hours in [1, 3, 500] {
        let time = |_| (rng.u8(..) > 9).then(|| rng.i64(-hours..hours * MICROS_PER_HOUR));
        let times = (0..ROWS).map(time).collect_vec();
        let array =
            arrow::array::TimestampMicrosecondArray::from(times.clone()).with_timezone("+00:00");
        let indexed = Indexed::new(PrimitiveType::Timestamptz, &array, &numbering);
        let among: RowSet = (0..ROWS).filter(|_| rng.u8(..) < 40).collect();
        let mut expected = BTreeMap::<_, Count>::new();
        for row in among.iter() {
            let start = times[row as usize].map(|time| time - time.rem_euclid(MICROS_PER_HOUR));
            let key = start.map(|micros| Key::Number(i128::from(micros) * 1_000));
            let count = Count { rows: 1, groups: [groups.group(row)].into_iter().collect() };
            *expected.entry((key.is_none(), key)).or_default() += count;
        }
        let expected = expected.into_iter().map(|((_, key), count)| (key, count)).collect_vec();
        let facets = |reads: &Reads| {
            indexed.part.facets(reads, indexed.object, &among, (&hour, usize::MAX), Some(&groups))
        };
        assert!(indexed.cold(facets) == (expected, 1), "over {hours} hours");
    }
}

#[test]
fn rows_in_order_equal_a_sort() {
    for (sample, mut rng) in samples(3) {
        let Indexed { part, object, .. } = &sample.indexed;
        for _ in 0..12 {
            let (among, descending) = (sample.random_rows(&mut rng), rng.bool());
            let at_least = rng.choice([1, 10, 3_000]).unwrap();
            let value = Some(Some(sample.literal(&mut rng).0));
            let from = rng.choice([None, None, value, value, Some(None)]).unwrap();
            let (mut expected, mut found) = (Vec::new(), 0);
            for (value, rows) in sample.ties(&among, descending) {
                let ahead = |from| place(value, descending) >= place(from, descending);
                if found < at_least && from.is_none_or(ahead) {
                    found += rows.len();
                    expected.push((sample.key(value), RowSet::from_sorted(rows)));
                }
            }
            let from = from.map(|from| sample.key(from));
            let (ties, waves) = sample.indexed.cold(|reads| {
                part.in_order(reads, *object, &among, descending, from.as_ref(), at_least)
            });
            assert!(ties == expected && waves <= 2, "from {from:?} in {waves} waves");
        }
    }
}

#[test]
fn lists_match_and_count_each_element_once() {
    let mut rng = Rng::with_seed(4);
    let mut element =
        || (rng.u8(..) > 9).then(|| rng.i64(0..4).pow(rng.u32(1..3)) * rng.i64(1..900));
    let lists = (0..30_000)
        .map(|row| (row % 11 > 0).then(|| (0..row % 4).map(|_| element()).collect_vec()));
    let lists = lists.collect_vec();
    let element = NestedField::list_element(2, PrimitiveType::Long.into(), false);
    let array = ListArray::from_iter_primitive::<Int64Type, _, _>(lists.clone());
    let indexed =
        Indexed::new(ListType::new(element.into()), &array, &Numbering::by_arrival(30_000));
    for (a, b) in [(0, 12), (12, 7), (-1, 0)] {
        let passes = |list: &Vec<_>| list.contains(&Some(a)) || !list.contains(&Some(b));
        let rows = lists.iter().positions(|list| list.as_ref().is_some_and(passes));
        let sql = format!("list_contains(c, {a}) OR NOT list_contains(c, {b})");
        assert_eq!(indexed.rows(&sql), (rows.map(|row| row as u32).collect(), 1));
    }
    let mut counts = BTreeMap::new();
    for value in lists.iter().flatten().flat_map(|list| list.iter().flatten().unique()) {
        *counts.entry(Some(Key::Number((*value).into()))).or_insert(0) += 1;
    }
    let expected = counts.into_iter().chain([(None, array.null_count() as u64)]).collect_vec();
    let facets = |reads: &Reads| indexed.facets(reads, &RowSet::all(30_000));
    assert_eq!(indexed.cold(facets).0, expected);
}

#[test]
fn the_header_alone_skips_or_accepts_a_segment() {
    let ids =
        Indexed::in_arrival_order(PrimitiveType::Long, &Int64Array::from_iter_values(0..9_000));
    assert_eq!(ids.rows("c = 9000 OR c < 0 OR c IS NULL"), (vec![], 0));
    assert_eq!(ids.rows("c = 17 AND c IS NULL"), (vec![], 0));
    assert_eq!(ids.rows("c BETWEEN 0 AND 8999"), ((0..9_000).collect(), 0));
    assert!(to_bytes(&ids.part).len() < 100);
    let nulls = Indexed::in_arrival_order(PrimitiveType::Long, &NullArray::new(3));
    assert_eq!(nulls.rows("c IS NULL"), (vec![0, 1, 2], 0));
    assert_eq!(nulls.rows("c <> 1"), (vec![], 0));
}

#[test]
fn old_segments_answer_after_a_promotion() {
    use PrimitiveType::*;
    let decimal = |precision| Decimal { precision, scale: 2 };
    let cents = Decimal128Array::from(vec![-1, 125]).with_precision_and_scale(5, 2).unwrap();
    let days = Date32Array::from(vec![-1, 20_148]);
    let promotions: [(_, &dyn Array, _, _); 5] = [
        (Int, &Int32Array::from(vec![-1, 7]), Long, "c = 7"),
        (Float, &Float32Array::from(vec![0.1, 0.5]), Double, "c IN (0.1, 0.5)"),
        (decimal(5), &cents, decimal(30), "c = 1.25"),
        (Date, &days, Timestamp, "c = '2025-03-01 00:00:00'"),
        (Date, &days, TimestampNs, "c > '1969-12-31 00:00:00.000000001'"),
    ];
    for (old, values, new, sql) in promotions {
        let promoted = Indexed { column: new.into(), ..Indexed::in_arrival_order(old, values) };
        assert_eq!(promoted.rows(sql).0, [1], "{sql}");
    }
}

#[test]
fn half_a_microsecond_before_a_day_of_1969_is_not_yet_in_it() {
    let day = -86_400_000_000_000;
    let times = arrow::array::TimestampNanosecondArray::from(vec![day - 500, day - 499]);
    let indexed = Indexed::in_arrival_order(PrimitiveType::TimestampNs, &times);
    assert_eq!(indexed.rows("c::DATE = '1969-12-31'").0, [1]);
}

#[test]
fn damaged_blocks_with_right_checksums_never_panic() {
    let mut refused = 0;
    for (sample, mut rng) in samples(5) {
        let Indexed { part, object, bytes, .. } = &sample.indexed;
        let blocks = part.bins.iter().map(|bin| bin.block);
        let blocks = part.nulls.into_iter().chain(blocks).chain(part.slices.clone()).collect_vec();
        for _ in 0..10 {
            let mut out = ObjectWriter::named(*object);
            for block in &blocks {
                let stored = bytes.slice(block.offset as usize..block.range().end as usize);
                let mut payload = block.verify(*object, stored).unwrap().to_vec();
                if rng.usize(..blocks.len()) == 0 {
                    let start = rng.usize(..payload.len());
                    let damaged = payload[start..].iter_mut().take(rng.usize(1..24));
                    damaged.for_each(|byte| *byte = if start % 3 == 0 { 0xFF } else { rng.u8(..) });
                }
                out.block(&payload);
            }
            let reads = Reads::of_objects([(*object, out.finish(&()).1)]);
            let among = sample.random_rows(&mut rng);
            let results = [
                sample.indexed.evaluate(&reads, &sample.random_filter(&mut rng).0).map(drop),
                sample.indexed.facets(&reads, &among).map(drop),
                part.in_order(&reads, *object, &among, rng.bool(), None, 100_000).map(drop),
                part.column(&reads, *object).map(drop),
            ];
            refused += results.iter().filter(|r| matches!(r, Err(Error::Corrupt(_)))).count();
        }
    }
    assert!(refused > 100, "only {refused} searches met the damage");
}
