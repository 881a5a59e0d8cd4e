//! What is measured of each group of rows, in a form that adds up over segments and nodes.

use std::ops::AddAssign;

use foldhash::HashMap;
use iceberg::spec::{PrimitiveType, Type};
use serde::{Deserialize, Serialize};

use super::expression::Expression;
use super::key::{Key, float_rank};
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

/// The values by which rows are grouped.
pub type GroupKey = Vec<Option<Key>>;

/// Each group that has rows, with its total of each measure.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    groups: HashMap<GroupKey, Vec<Total>>,
    /// An estimate of their memory.
    bytes: usize,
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
        self.groups.len()
    }

    /// An estimate of its memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds the `totals` of some rows of the group `key`.
    pub fn add(&mut self, key: GroupKey, totals: Vec<Total>) {
        if let Some(sums) = self.groups.get_mut(&key) {
            return sums.iter_mut().zip(totals).for_each(|(sum, more)| *sum += more);
        }
        let extremes = totals.iter().filter_map(|total| match total {
            Total::Least(key) | Total::Greatest(key) => key.as_ref(),
            _ => None,
        });
        let keys = key.iter().flatten().chain(extremes);
        self.bytes += Self::bytes_a_group(key.len() + totals.len());
        self.bytes += keys.map(|key| key.as_ref().bytes().len()).sum::<usize>();
        self.groups.insert(key, totals);
    }

    /// The memory of a group with so many keys and totals, without their texts.
    pub(super) fn bytes_a_group(cells: usize) -> usize {
        2 * size_of::<(GroupKey, Vec<Total>)>() + cells * size_of::<Total>()
    }

    /// Its groups, in any order.
    pub fn into_groups(self) -> impl Iterator<Item = (GroupKey, Vec<Total>)> {
        self.groups.into_iter()
    }
}

impl Aggregate {
    /// Its value in a group with these `totals`, as the JSON of a row would have it. It is text, since
    /// a sum may have 128 bits. There is none if that has overflowed.
    pub fn to_json(&self, totals: &[Total]) -> Option<String> {
        let count_at = |place: usize| match totals.get(place) {
            Some(Total::Sum(count)) => count.unwrap_or(0),
            _ => 0,
        };
        let double = |value: f64| {
            Key::Number(float_rank(value).into()).to_json(&PrimitiveType::Double.into()).to_string()
        };
        Some(match (&self.form, totals.get(self.measure)?) {
            (Form::Sum { known, .. } | Form::Mean { known, .. }, _) if count_at(*known) == 0 => {
                "null".into()
            }
            (&Form::Mean { known, scale }, Total::Sum(sum)) => {
                double((*sum)? as f64 / (count_at(known) as f64 * 10f64.powi(scale as i32)))
            }
            (&Form::Mean { known, .. }, Total::SumOfFloats(sum)) => {
                double(sum / count_at(known) as f64)
            }
            (&Form::Sum { decimal_scale: Some(scale), .. }, Total::Sum(sum)) => {
                let kind = PrimitiveType::Decimal { precision: 38, scale };
                Key::Number((*sum)?).to_json(&kind.into()).to_string()
            }
            (_, Total::Sum(sum)) => (*sum)?.to_string(),
            (_, Total::SumOfFloats(sum)) => double(*sum),
            (Form::Extreme(kind), Total::Least(Some(key)) | Total::Greatest(Some(key))) => {
                key.to_json(kind).to_string()
            }
            (_, Total::Least(_) | Total::Greatest(_)) => "null".into(),
        })
    }
}
