//! What is measured of each group of rows, in a form that adds up over segments and nodes.

use std::hash::{BuildHasher, Hash, Hasher};
use std::ops::{AddAssign, Range};
use std::sync::LazyLock;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use iceberg::spec::{PrimitiveType, Type};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::expression::Expression;
use super::key::{Key, KeyRef, float_rank};
use super::predicate::Predicate;

/// What a query groups by, and what it measures of each group.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Grouping {
    /// Without any, all rows are one group.
    pub by: Vec<Expression>,
    pub(super) measures: Vec<Measure>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) enum Measure {
    /// The rows that pass.
    Count(Predicate),
    /// Of the values that are numbers or times.
    Numbers(Fold, Expression),
    /// The least of the values that are bytes, or else the greatest.
    Bytes { is_least: bool, of: Expression },
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Fold {
    Sum,
    SumOfFloats,
    Least,
    Greatest,
}

/// One measure of some rows.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Total {
    /// A count or an exact sum. Absent once it has overflowed.
    Sum(Option<i128>),
    /// A sum of floats.
    SumOfFloats(f64),
    /// Absent while there is no value.
    Least(Option<Key>),
    /// Likewise.
    Greatest(Option<Key>),
}

/// The values by which a row is grouped.
pub(super) type GroupKey<'a> = [Option<KeyRef<'a>>];

/// Each group that has rows, with its total of each measure. A group takes no allocation of its own.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    count: usize,
    /// Those of one group after those of another.
    keys: Vec<Option<Key>>,
    /// Likewise.
    totals: Vec<Total>,
    /// The length of the texts among those.
    text_bytes: usize,
    /// The numbers of the groups by their keys, once any has been added here.
    #[serde(skip)]
    numbers: HashTable<usize>,
}

/// How one of a query's aggregates follows from the totals of a group.
#[derive(Debug, Clone)]
pub struct Aggregate {
    /// The place of its measure.
    pub(super) measure: usize,
    pub(super) form: Form,
}

/// `known` is the place of the measure that counts the values, and without any the aggregate is null.
#[derive(Debug, Clone)]
pub(super) enum Form {
    Count,
    Sum { known: usize, decimal_scale: Option<u32> },
    Mean { known: usize, scale: u32 },
    Extreme(Type),
}

impl Grouping {
    /// The conditions whose rows it counts.
    pub fn predicates(&self) -> impl Iterator<Item = &Predicate> {
        self.measures.iter().filter_map(|measure| match measure {
            Measure::Count(predicate) => Some(predicate),
            _ => None,
        })
    }

    /// The totals of no rows.
    pub fn zeros(&self) -> Vec<Total> {
        self.measures.iter().map(Measure::zero).collect()
    }

    /// The place of `measure`, which it adds unless it has it.
    pub(super) fn place_of(&mut self, measure: Measure) -> usize {
        self.measures.iter().position(|it| *it == measure).unwrap_or_else(|| {
            self.measures.push(measure);
            self.measures.len() - 1
        })
    }
}

impl Measure {
    pub fn zero(&self) -> Total {
        match self {
            Self::Count(_) | Self::Numbers(Fold::Sum, _) => Total::Sum(Some(0)),
            Self::Numbers(Fold::SumOfFloats, _) => Total::SumOfFloats(0.0),
            Self::Numbers(Fold::Least, _) | Self::Bytes { is_least: true, .. } => {
                Total::Least(None)
            }
            Self::Numbers(Fold::Greatest, _) | Self::Bytes { .. } => Total::Greatest(None),
        }
    }
}

impl AddAssign for Total {
    #[inline]
    fn add_assign(&mut self, more: Self) {
        match (self, more) {
            (Self::Sum(sum), Self::Sum(more)) => {
                *sum = sum.zip(more).and_then(|(sum, more)| sum.checked_add(more));
            }
            (Self::SumOfFloats(sum), Self::SumOfFloats(more)) => *sum += more,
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
    /// The number of groups.
    pub fn count(&self) -> usize {
        self.count
    }

    /// An estimate of its memory.
    pub fn bytes(&self) -> usize {
        Self::bytes_of(self.keys.len() + self.totals.len() + self.count) + self.text_bytes
    }

    /// That of so many keys and totals in lists that grow, without their texts.
    pub(super) fn bytes_of(cells: usize) -> usize {
        2 * cells * size_of::<Total>()
    }

    /// The key and the totals of each group, in any order.
    pub fn groups(&self) -> impl Iterator<Item = (&[Option<Key>], &[Total])> {
        let (keys, totals, count) = (&self.keys, &self.totals, self.count);
        (0..count).map(move |it| (&keys[cells(keys, count, it)], &totals[cells(totals, count, it)]))
    }

    /// Adds the `totals` of some rows of the group `key`.
    pub(super) fn add(&mut self, key: &GroupKey, totals: impl Iterator<Item = Total>) {
        let Self { count, keys, numbers, .. } = self;
        let key_of = |group: usize| keys[group * key.len()..][..key.len()].iter().map(borrowed);
        let hash = |group: &usize| hash_of(key_of(*group));
        while numbers.len() < *count {
            numbers.insert_unique(hash(&numbers.len()), numbers.len(), hash);
        }
        let is_its = |group: &usize| key_of(*group).eq(key.iter().copied());
        let group =
            *numbers.entry(hash_of(key.iter().copied()), is_its, hash).or_insert(*count).get();
        if group < self.count {
            let own = cells(&self.totals, self.count, group);
            return self.totals[own].iter_mut().zip(totals).for_each(|(sum, more)| *sum += more);
        }
        self.count += 1;
        self.text_bytes += key.iter().flatten().map(|it| it.bytes().len()).sum::<usize>();
        self.keys.extend(key.iter().map(|it| it.map(KeyRef::owned)));
        self.totals.extend(totals.inspect(|total| {
            if let Total::Least(Some(key)) | Total::Greatest(Some(key)) = total {
                self.text_bytes += key.as_ref().bytes().len();
            }
        }));
    }
}

impl AddAssign for Totals {
    fn add_assign(&mut self, more: Self) {
        if self.count == 0 {
            *self = more;
            return;
        }
        let mut key = Vec::new();
        for (own, totals) in more.groups() {
            key.clear();
            key.extend(own.iter().map(borrowed));
            self.add(&key, totals.iter().cloned());
        }
    }
}

/// Where those of a `group` lie among `all` that so many `groups` have.
fn cells<T>(all: &[T], groups: usize, group: usize) -> Range<usize> {
    let each = all.len() / groups;
    group * each..(group + 1) * each
}

fn borrowed(key: &Option<Key>) -> Option<KeyRef<'_>> {
    key.as_ref().map(Key::as_ref)
}

fn hash_of<'a>(key: impl Iterator<Item = Option<KeyRef<'a>>>) -> u64 {
    static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::default);
    let mut hasher = SEED.build_hasher();
    key.for_each(|part| part.hash(&mut hasher));
    hasher.finish()
}

impl Aggregate {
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
            (Form::Sum { known, .. } | Form::Mean { known, .. }, _) if count_at(*known) == 0 => {
                Value::Null
            }
            (&Form::Mean { known, scale }, Total::Sum(sum)) => {
                double((*sum)? as f64 / (count_at(known) as f64 * 10f64.powi(scale as i32)))
            }
            (&Form::Mean { known, .. }, Total::SumOfFloats(sum)) => {
                double(sum / count_at(known) as f64)
            }
            (&Form::Sum { decimal_scale: Some(scale), .. }, Total::Sum(sum)) => {
                Key::Number((*sum)?)
                    .to_json(&PrimitiveType::Decimal { precision: 38, scale }.into())
            }
            (_, Total::Sum(sum)) => return sum.map(Figure::Whole),
            (_, Total::SumOfFloats(sum)) => double(*sum),
            (Form::Extreme(kind), Total::Least(Some(key)) | Total::Greatest(Some(key))) => {
                key.to_json(kind)
            }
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
