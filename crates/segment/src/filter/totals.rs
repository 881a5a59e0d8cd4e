//! What is measured of each group of rows, in a form that adds up over segments and nodes.

use std::ops::{AddAssign, Range};
use std::sync::Arc;

use foldhash::fast::RandomState;
use iceberg::spec::{PrimitiveType, Type};
use indexmap::IndexSet;
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::distinct::Distinct;
use super::expression::Expression;
use super::float_sum::FloatSum;
use super::key::{Key, float_of_rank, float_rank};
use super::key_list::NamedList;
use super::numbered::Numbered;
use super::predicate::Predicate;

/// What a query groups by, and what it measures of each group.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Grouping {
    /// Without any, all rows are one group.
    pub by: Vec<Expression>,
    /// The further parts of a group's key.
    pub lookups: Vec<Lookup>,
    pub(super) measures: Vec<Measure>,
}

/// A number that is looked up for each row. It is null for a row whose key is not listed.
#[derive(Debug, Clone, PartialEq, Hash, Serialize, Deserialize)]
pub struct Lookup {
    /// The columns of the key.
    pub fields: Arc<[i32]>,
    /// Each of its keys is a [tuple](super::write_tuple) with its numbers.
    pub list: NamedList,
    /// Which of those it is. It is null for a key that has fewer.
    pub place: usize,
}

/// Something that is worked out for each group.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Measure {
    /// The rows that pass.
    Count(Predicate),
    /// Of the values that are numbers or times.
    Numbers(Fold, Expression),
    /// The least of the values that are bytes, or else the greatest.
    Bytes {
        /// Whether it is the least.
        is_least: bool,
        /// What has those values.
        of: Expression,
    },
    /// The values that are not null, each once.
    Distinct(Expression),
    /// Of the numbers that another table has for the rows.
    LookedUp(Fold, Lookup),
}

/// How the numbers of many rows become one.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Fold {
    /// Their exact sum.
    Sum,
    /// Their sum as doubles.
    SumOfFloats,
    /// The least.
    Least,
    /// The greatest.
    Greatest,
}

/// One measure of some rows.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Total {
    /// A count or an exact sum. Absent once it has overflowed.
    Sum(Option<i128>),
    /// A sum of floats.
    SumOfFloats(FloatSum),
    /// Absent while there is no value.
    Least(Option<Key>),
    /// Likewise.
    Greatest(Option<Key>),
    /// The values that are not null.
    Distinct(Box<Distinct>),
}

/// Each group that has rows, with its total of each measure. Groups can far outnumber the values that
/// they combine, so each value is held once, and a group takes no allocation of its own.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Those of each part of a key.
    values: Vec<Numbered<Option<Key>>>,
    /// For each group, the numbers of its values.
    keys: Numbered<u32>,
    /// Those of one group after those of another.
    totals: Vec<Total>,
    /// The length of each group's texts and sums of floats, added up.
    varying_bytes: usize,
}

/// How one of a query's aggregates follows from the totals of a group.
#[derive(Debug, Clone)]
pub struct Aggregate {
    /// The place of its measure.
    pub measure: usize,
    /// What is done with that.
    pub form: AggregateForm,
}

/// The kinds of aggregates. A sum or a mean of no values is null.
#[derive(Debug, Clone)]
pub enum AggregateForm {
    /// The measure itself.
    Count,
    /// The sum of the values.
    Sum {
        /// The place of the measure that counts the values.
        known: usize,
        /// Their scale, if they are decimals.
        decimal_scale: Option<u32>,
    },
    /// Their mean.
    Mean {
        /// The place of the measure that counts the values.
        known: usize,
        /// How many of their digits follow the point.
        scale: u32,
    },
    /// The least or the greatest value, which has this type.
    Extreme(Type),
}

impl Aggregate {
    /// The place of its total among those of a group, if that is a least or a greatest value.
    pub fn place_of_extreme(&self) -> Option<usize> {
        matches!(self.form, AggregateForm::Extreme(_)).then_some(self.measure)
    }
}

impl Grouping {
    /// The lists that need their keys before rows can be grouped.
    pub fn lists(&self) -> impl Iterator<Item = &NamedList> {
        let counted = self.measures.iter().flat_map(|measure| match measure {
            Measure::Count(predicate) => predicate.lists(),
            Measure::LookedUp(_, lookup) => vec![&lookup.list],
            _ => Vec::new(),
        });
        counted.chain(self.lookups.iter().map(|lookup| &lookup.list))
    }

    /// The number of parts of a group's key.
    pub fn parts(&self) -> usize {
        self.by.len() + self.lookups.len()
    }

    /// The totals of no rows.
    pub fn zeros(&self) -> Vec<Total> {
        self.measures.iter().map(Measure::zero).collect()
    }

    /// The place of `measure`, which it adds unless it has it.
    pub fn place_of(&mut self, measure: Measure) -> usize {
        self.measures.iter().position(|it| *it == measure).unwrap_or_else(|| {
            self.measures.push(measure);
            self.measures.len() - 1
        })
    }
}

impl Measure {
    /// Its total of no rows.
    pub fn zero(&self) -> Total {
        match self {
            Self::Count(_) => Total::Sum(Some(0)),
            Self::Numbers(fold, _) | Self::LookedUp(fold, _) => fold.zero(),
            Self::Bytes { is_least: true, .. } => Total::Least(None),
            Self::Bytes { .. } => Total::Greatest(None),
            Self::Distinct(_) => Total::Distinct(Box::default()),
        }
    }
}

impl Fold {
    fn zero(self) -> Total {
        match self {
            Self::Sum => Total::Sum(Some(0)),
            Self::SumOfFloats => Total::SumOfFloats(FloatSum::default()),
            Self::Least => Total::Least(None),
            Self::Greatest => Total::Greatest(None),
        }
    }
}

impl Total {
    /// Adds so many `rows`, at least one, all of which have this `value`.
    #[inline]
    pub(super) fn add_equal_rows(&mut self, value: Key, rows: i128) {
        match (&mut *self, value) {
            (Self::Sum(_), Key::Number(number)) => *self += Self::Sum(number.checked_mul(rows)),
            (Self::SumOfFloats(sum), Key::Number(rank)) => sum.add_times(float_of_rank(rank), rows),
            (Self::Least(_), value) => *self += Self::Least(Some(value)),
            (Self::Greatest(_), value) => *self += Self::Greatest(Some(value)),
            (Self::Distinct(values), value) => values.add(value),
            _ => {}
        }
    }

    /// The memory that it takes beside its own size.
    pub(super) fn varying_bytes(&self) -> usize {
        match self {
            Self::Least(key) | Self::Greatest(key) => length(key),
            Self::SumOfFloats(sum) => sum.bytes(),
            Self::Distinct(values) => values.bytes(),
            Self::Sum(_) => 0,
        }
    }
}

impl AddAssign for Total {
    #[inline(always)]
    fn add_assign(&mut self, more: Self) {
        match (self, more) {
            (Self::Sum(sum), Self::Sum(more)) => {
                *sum = sum.zip(more).and_then(|(sum, more)| sum.checked_add(more));
            }
            (Self::SumOfFloats(sum), Self::SumOfFloats(more)) => sum.take_in(&more),
            (Self::Distinct(values), Self::Distinct(more)) => values.take_in(*more),
            (Self::Least(least), Self::Least(more @ Some(_)))
                if least.is_none() || more < *least =>
            {
                *least = more;
            }
            (Self::Greatest(greatest), Self::Greatest(more)) if more > *greatest => {
                *greatest = more
            }
            _ => {}
        }
    }
}

impl Totals {
    /// Groups whose `keys` are numbers of those `values`, with the `totals` of one after those of another.
    pub(super) fn new(
        values: Vec<Numbered<Option<Key>>>,
        keys: Numbered<u32>,
        totals: Vec<Total>,
    ) -> Self {
        let varying_bytes = varying_bytes(&values, keys.items(), &totals);
        Self { values, keys, totals, varying_bytes }
    }

    /// Some `groups`, each with its key of so many `parts` and its totals.
    pub(super) fn of_groups(
        parts: usize,
        groups: impl IntoIterator<Item = (Vec<Option<Key>>, Vec<Total>)>,
    ) -> Self {
        let mut values = vec![IndexSet::<_, RandomState>::default(); parts];
        let (mut count, mut keys, mut totals) = (0, Vec::new(), Vec::new());
        for (key, more) in groups {
            keys.extend(izip!(&mut values, key).map(|(known, it)| known.insert_full(it).0 as u32));
            totals.extend(more);
            count += 1;
        }
        let numbered = |it: IndexSet<_, _>| Numbered::of_distinct(it.len(), Vec::from_iter(it));
        Self::new(
            values.into_iter().map(numbered).collect(),
            Numbered::of_distinct(count, keys),
            totals,
        )
    }

    /// Each group's key and totals.
    pub fn in_any_order(&self) -> impl Iterator<Item = (Vec<&Option<Key>>, &[Total])> {
        self.numbered().map(|(key, totals)| (values_of(&self.values, key).collect(), totals))
    }

    /// The same, with indexes among its [`Self::values`] as keys.
    pub(super) fn numbered(&self) -> impl Iterator<Item = (&[u32], &[Total])> {
        let (keys, totals, count) = (self.keys.items(), &self.totals, self.count());
        let [parts, measures] = [keys.len(), totals.len()].map(|cells| cells / count.max(1));
        (0..count)
            .map(move |it| (&keys[it * parts..][..parts], &totals[it * measures..][..measures]))
    }

    /// The number of groups.
    pub fn count(&self) -> usize {
        self.keys.count()
    }

    /// An estimate of its memory, which holds even if no two groups share a value.
    pub fn bytes(&self) -> usize {
        Self::bytes_of(self.keys.items().len() + self.totals.len() + self.count())
            + self.varying_bytes
    }

    /// That of so many keys and totals in lists that grow, without their texts.
    pub(super) fn bytes_of(cells: usize) -> usize {
        2 * cells * size_of::<Total>()
    }

    /// Each group's values that are bytes: those of its key, and those of its totals with their places.
    pub fn texts(&self) -> impl Iterator<Item = (Option<usize>, &[u8])> {
        let places = (0..self.totals.len() / self.count().max(1)).cycle();
        let of_totals = izip!(places, &self.totals).filter_map(|(place, total)| match total {
            Total::Least(key) | Total::Greatest(key) => Some((Some(place), key)),
            Total::Sum(_) | Total::SumOfFloats(_) | Total::Distinct(_) => None,
        });
        let of_keys = values_of(&self.values, self.keys.items()).map(|key| (None, key));
        of_keys.chain(of_totals).filter_map(|(place, key)| match key {
            Some(Key::Bytes(text)) => Some((place, &text[..])),
            _ => None,
        })
    }

    /// The values of each part of a key.
    pub fn values(&self) -> impl Iterator<Item = &[Option<Key>]> {
        self.values.iter().map(Numbered::items)
    }

    /// Each group's indexes among those, and its totals. They ascend by their values, with nulls last.
    pub fn groups(&self) -> impl Iterator<Item = (&[u32], &[Total])> {
        let (keys, totals, count) = (self.keys.items(), &self.totals, self.count());
        let ranks = self.values().map(ranks_with_null_last).collect_vec();
        let place = |group: &usize| {
            let parts = izip!(&keys[cells(keys, count, *group)], &ranks);
            parts.fold(0, |place, (&value, ranks)| {
                place * ranks.len() as u128 + u128::from(ranks[value as usize])
            })
        };
        let ascending = (0..count).sorted_by_cached_key(place);
        ascending.map(move |it| (&keys[cells(keys, count, it)], &totals[cells(totals, count, it)]))
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, more: Self) {
        if self.count() == 0 {
            *self = more;
            return;
        }
        let Some(measures) = more.totals.len().checked_div(more.count()) else { return };
        let numbers = izip!(&mut self.values, &more.values).map(|(own, more)| own.take_in(more));
        let numbers = numbers.collect_vec();
        let keys = izip!(more.keys.items(), numbers.iter().cycle());
        let keys = keys.map(|(&value, numbers)| numbers[value as usize]).collect();
        let keys = Numbered::of_distinct(more.count(), keys);
        let mut added = more.totals.into_iter();
        for (there, here) in self.keys.take_in(&keys).into_iter().enumerate() {
            let (start, added) = (here as usize * measures, added.by_ref().take(measures));
            if start < self.totals.len() {
                for (more, sum) in izip!(added, &mut self.totals[start..]) {
                    self.varying_bytes -= sum.varying_bytes();
                    *sum += more;
                    self.varying_bytes += sum.varying_bytes();
                }
                continue;
            }
            self.totals.extend(added);
            let key = &keys.items()[cells(keys.items(), keys.count(), there)];
            self.varying_bytes += varying_bytes(&self.values, key, &self.totals[start..]);
        }
    }
}

/// Where those of a `group` lie among `all` that so many `groups` have.
fn cells<T>(all: &[T], groups: usize, group: usize) -> Range<usize> {
    let each = all.len() / groups;
    group * each..(group + 1) * each
}

/// The length of some groups' `keys`, which are numbers of `values`, and of their `totals`.
fn varying_bytes(values: &[Numbered<Option<Key>>], keys: &[u32], totals: &[Total]) -> usize {
    values_of(values, keys).map(length).chain(totals.iter().map(Total::varying_bytes)).sum()
}

fn values_of<'a>(
    values: &'a [Numbered<Option<Key>>],
    keys: &'a [u32],
) -> impl Iterator<Item = &'a Option<Key>> {
    izip!(keys, values.iter().cycle()).map(|(&value, values)| &values.items()[value as usize])
}

fn length(key: &Option<Key>) -> usize {
    key.as_ref().map_or(0, Key::text_len)
}

/// The place of each of some distinct `values` in their order.
fn ranks_with_null_last(values: &[Option<Key>]) -> Vec<u32> {
    let mut ranks = vec![0; values.len()];
    let order = |&index: &usize| (values[index].is_none(), &values[index]);
    for (rank, index) in (0..).zip((0..values.len()).sorted_unstable_by_key(order)) {
        ranks[index] = rank;
    }
    ranks
}

impl Aggregate {
    /// The type of its values, if it is one of this `grouping`.
    pub fn kind(&self, grouping: &Grouping) -> Type {
        match (&self.form, &grouping.measures[self.measure]) {
            (AggregateForm::Extreme(kind), _) => kind.clone(),
            (AggregateForm::Mean { .. }, _) | (_, Measure::Numbers(Fold::SumOfFloats, _)) => {
                PrimitiveType::Double.into()
            }
            (&AggregateForm::Sum { decimal_scale: Some(scale), .. }, _) => {
                PrimitiveType::Decimal { precision: 38, scale }.into()
            }
            _ => PrimitiveType::Long.into(),
        }
    }

    /// Its value in a group with these `totals`. There is none if its sum has overflowed.
    pub fn value(&self, totals: &[Total]) -> Option<Figure> {
        let count_at = |place: usize| match totals.get(place) {
            Some(Total::Sum(count)) => count.unwrap_or(0),
            _ => 0,
        };
        let double = |value: f64| {
            Key::Number(float_rank(value).into()).to_json(&PrimitiveType::Double.into())
        };
        Some(Figure::Other(match (&self.form, totals.get(self.measure)?) {
            (AggregateForm::Sum { known, .. } | AggregateForm::Mean { known, .. }, _)
                if count_at(*known) == 0 =>
            {
                Value::Null
            }
            (&AggregateForm::Mean { known, scale }, Total::Sum(sum)) => {
                double((*sum)? as f64 / (count_at(known) as f64 * 10f64.powi(scale as i32)))
            }
            (&AggregateForm::Mean { known, .. }, Total::SumOfFloats(sum)) => {
                double(sum.rounded() / count_at(known) as f64)
            }
            (&AggregateForm::Sum { decimal_scale: Some(scale), .. }, Total::Sum(sum)) => {
                Key::Number((*sum)?)
                    .to_json(&PrimitiveType::Decimal { precision: 38, scale }.into())
            }
            (_, Total::Sum(sum)) => return sum.map(Figure::Whole),
            (_, Total::Distinct(values)) => values.count().into(),
            (_, Total::SumOfFloats(sum)) => double(sum.rounded()),
            (
                AggregateForm::Extreme(kind),
                Total::Least(Some(key)) | Total::Greatest(Some(key)),
            ) => key.to_json(kind),
            (_, Total::Least(_) | Total::Greatest(_)) => Value::Null,
        }))
    }
}

/// The value of an aggregate, as the JSON of a row would have it.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Figure {
    /// A sum may have more digits than any other number.
    Whole(i128),
    /// Anything else.
    Other(Value),
}
