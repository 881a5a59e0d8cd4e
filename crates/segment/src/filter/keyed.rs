//! Goes from some rows to their keys, and from a key to those that lie around it.

use std::ops::RangeInclusive;

use lakepin_blocks::{ObjectId, Reads, Result};
use serde::{Deserialize, Serialize};

use super::expression::Expression;
use super::key::{Key, float_of_rank, float_rank};
use super::part::FilterPart;
use super::predicate::Condition;
use super::ranges::KeyRanges;
use super::{Predicate, real_reach};
use crate::RowSet;

impl FilterPart {
    /// Shows `visit` each row of `among` that is not null, by ascending key. Until its last wave it may leave some out.
    pub fn for_each_keyed_row(
        &self,
        reads: &Reads,
        object: ObjectId,
        among: &RowSet,
        mut visit: impl FnMut(&Key, u32),
    ) -> Result<()> {
        self.for_each_alike(reads, object, (&Expression::KEY, &self.sought(among)), |key, alike| {
            let key = key.owned();
            alike.for_each(self.rows, |row| visit(&key, row)).map(|()| true)
        })
    }
}

impl Predicate {
    /// Lets the rows through whose single value of `field` is one of `keys`.
    pub fn one_of<'a>(field: i32, keys: impl Iterator<Item = &'a Key>) -> Self {
        let keys = KeyRanges::new(keys.map(|key| (key.clone(), Some(key.successor()))));
        Self(Condition::within(field, false, keys))
    }
}

/// How far from a value of some column another may lie.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ValueReach {
    /// In the units of the keys.
    Whole(i128),
    /// For a column of dates or times.
    Time {
        /// The length of time.
        nanos: i128,
        /// The key of the column's `'infinity'`.
        infinity: i128,
    },
    /// For a column of floats or doubles.
    Real(f64),
}

impl ValueReach {
    /// From the least to the greatest key that `key` [reaches](Self::reaches).
    /// Only its equals are near one that is infinite or not a number.
    pub fn around(self, key: &Key) -> Option<RangeInclusive<i128>> {
        let &Key::Number(number) = key else { return None };
        match self {
            Self::Whole(reach) => Some(number.saturating_sub(reach)..=number.saturating_add(reach)),
            Self::Time { nanos, infinity } if number.abs() < infinity => {
                Some((number - nanos).max(1 - infinity)..=(number + nanos).min(infinity - 1))
            }
            Self::Real(reach) if float_of_rank(number).is_finite() => {
                let values = real_reach::around(float_of_rank(number), reach);
                Some(float_rank(*values.start()).into()..=float_rank(*values.end()).into())
            }
            _ => Some(number..=number),
        }
    }

    /// Whether the key `other` lies within reach of the key `own`.
    pub fn reaches(self, own: i128, other: i128) -> bool {
        match self {
            Self::Real(reach) if float_of_rank(own).is_finite() => {
                real_reach::is_near(float_of_rank(own), float_of_rank(other), reach)
            }
            _ => self.around(&Key::Number(own)).is_some_and(|keys| keys.contains(&other)),
        }
    }
}
