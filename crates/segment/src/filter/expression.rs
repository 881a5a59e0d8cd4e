//! A value of each row: a filter column, or a function of one.
//!
//! The index holds only a column's own keys. A test of a function that keeps their order becomes a
//! test of other ranges of keys. Any other function is applied to each distinct key.

use lakepin_blocks::{Result, to_bytes};
use serde::{Deserialize, Serialize};

use super::calendar::CalendarStep;
use super::key::{Key, KeyRef, float_of_rank, float_rank};
use super::key_list::NamedList;
use super::number::Exact;
use super::pattern::Pattern;
use super::ranges::KeyRanges;

/// A filter column, with the functions that are applied to it.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expression {
    /// The field id of its column.
    pub field: i32,
    /// Innermost first.
    pub functions: Vec<Function>,
}

/// A function from a key to a key.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Function {
    /// The value of a map's entry, whose stored keys start with `prefix`.
    Entry {
        /// The map's key, encoded.
        prefix: Box<[u8]>,
        /// Whether the map's values have numbers as their keys.
        is_number: bool,
    },
    /// `lower(text)`.
    Lower,
    /// `upper(text)`.
    Upper,
    /// What is left after a division by this.
    Remainder(i128),
    /// A function of a date or a timestamp.
    Time {
        /// The function.
        step: CalendarStep,
        /// The key of its argument's infinity.
        infinity: i128,
    },
    /// Casts an integer or a decimal to a double or a float.
    Float {
        /// How many digits follow the point.
        scale: u32,
        /// Whether the result is a float.
        is_single: bool,
    },
    /// `floor(value / divisor)` in doubles or in floats.
    Bucket {
        /// The key of the divisor.
        divisor: i128,
        /// Whether it divides floats.
        is_single: bool,
    },
}

impl Expression {
    /// The keys themselves, of whichever column it is applied to.
    pub(super) const KEY: Self = Self { field: 0, functions: Vec::new() };

    /// The column itself.
    pub fn column(field: i32) -> Self {
        Self { field, functions: Vec::new() }
    }

    /// The field id of its column.
    pub fn field(&self) -> i32 {
        self.field
    }

    /// Its value in a row whose column has `key`.
    pub(super) fn value(&self, key: KeyRef<'_>) -> Key {
        let Some((first, others)) = self.functions.split_first() else { return key.owned() };
        others.iter().fold(first.apply(key), |key, function| function.apply(key.as_ref()))
    }

    /// Whether its value never falls as its column's key rises.
    pub(super) fn keeps_order(&self) -> bool {
        self.functions.iter().all(|function| match function {
            Function::Entry { .. } | Function::Float { .. } => true,
            Function::Lower | Function::Upper | Function::Remainder(_) => false,
            Function::Time { step, .. } => step.keeps_order(),
            Function::Bucket { divisor, .. } => *divisor > 0,
        })
    }

    /// Whether its values are dates or times that a function has given.
    pub fn is_computed_time(&self) -> bool {
        matches!(self.functions.last(), Some(Function::Time { .. }))
    }

    pub(super) fn is_of_map(&self) -> bool {
        matches!(self.functions.first(), Some(Function::Entry { .. }))
    }

    /// The column's keys that give it a value.
    pub(super) fn domain(&self) -> KeyRanges {
        let entry = self.functions.first().filter(|_| self.is_of_map());
        entry.and_then(|entry| entry.preimage(&KeyRanges::all())).unwrap_or_else(KeyRanges::all)
    }

    /// The column's keys for which its value is among `values`, if they form ranges.
    pub(super) fn preimage(&self, values: &KeyRanges) -> Option<KeyRanges> {
        self.functions
            .iter()
            .rev()
            .try_fold(values.clone(), |keys, function| function.preimage(&keys))
    }
}

impl Function {
    /// A map's value for `key`.
    pub fn entry(key: &Key, is_number: bool) -> Self {
        Self::Entry { prefix: to_bytes(key).into(), is_number }
    }

    /// Its value for `key`.
    pub fn apply(&self, key: KeyRef<'_>) -> Key {
        match (self, key) {
            (Self::Entry { prefix, is_number }, Key::Bytes(bytes)) => {
                let value = bytes.get(prefix.len()..).unwrap_or_default();
                match value.try_into() {
                    Ok(number) if *is_number => {
                        Key::Number(i128::from_be_bytes(number) ^ i128::MIN)
                    }
                    _ => Key::Bytes(value.into()),
                }
            }
            (Self::Lower, Key::Bytes(text)) => map_letters(text, lower),
            (Self::Upper, Key::Bytes(text)) => map_letters(text, upper),
            (Self::Remainder(divisor), Key::Number(number)) => {
                // Dividing 128 bits takes several times as long.
                let remainder = match (i64::try_from(number), i64::try_from(*divisor)) {
                    (Ok(number), Ok(divisor)) => number.checked_rem(divisor).map(i128::from),
                    _ => number.checked_rem(*divisor),
                };
                Key::Number(remainder.unwrap_or(0))
            }
            (Self::Time { step, infinity }, Key::Number(instant)) => {
                Key::Number(step.apply(instant, *infinity))
            }
            (&Self::Float { scale, is_single }, Key::Number(digits)) => {
                Key::Number(float_rank(Exact { digits, scale }.to_float(is_single)).into())
            }
            (&Self::Bucket { divisor, is_single }, Key::Number(rank)) => {
                let (value, divisor) = (float_of_rank(rank), float_of_rank(divisor));
                let quotient = match is_single {
                    true => f64::from(value as f32 / divisor as f32),
                    false => value / divisor,
                };
                Key::Number(float_rank(quotient.floor()).into())
            }
            _ => key.owned(),
        }
    }

    /// The keys that it maps into `values`, if it keeps the order of keys.
    fn preimage(&self, values: &KeyRanges) -> Option<KeyRanges> {
        match self {
            Self::Entry { prefix, .. } => Some(values.moved(Key::after_prefix(prefix), |edge| {
                let value = if *edge == Key::LEAST { Key::Bytes(&[][..]) } else { edge.as_ref() };
                entry_key(prefix, value)
            })),
            Self::Time { step, infinity } if step.keeps_order() => {
                Some(values.moved(None, |edge| match edge {
                    Key::Number(value) => Key::Number(step.first_reaching(*value, *infinity)),
                    Key::Bytes(_) => edge.clone(),
                }))
            }
            _ => None,
        }
    }
}

/// How the index holds a map's entry. Those of one map key are adjacent, in the order of their values.
pub(super) fn entry_key(prefix: &[u8], value: KeyRef<'_>) -> Key {
    Key::Bytes(match value {
        Key::Number(number) => [prefix, &(number ^ i128::MIN).to_be_bytes()].concat().into(),
        Key::Bytes(bytes) => [prefix, bytes].concat().into(),
    })
}

fn map_letters(text: &[u8], map: impl Fn(char) -> char) -> Key {
    let mut mapped = String::with_capacity(text.len());
    mapped.extend(String::from_utf8_lossy(text).chars().map(map));
    Key::Bytes(mapped.into_bytes().into())
}

/// DuckDB maps each letter to one letter, whatever stands around it.
pub fn lower(letter: char) -> char {
    letter.to_lowercase().next().unwrap_or(letter)
}

fn upper(letter: char) -> char {
    let later = |by: u32| char::from_u32(u32::from(letter) + by).unwrap_or(letter);
    match letter {
        'ß' => 'ẞ',
        'ᾀ'..='ᾇ' | 'ᾐ'..='ᾗ' | 'ᾠ'..='ᾧ' => later(8),
        'ᾳ' | 'ῃ' | 'ῳ' => later(9),
        _ => itertools::Itertools::exactly_one(letter.to_uppercase()).unwrap_or(letter),
    }
}

/// A test that each distinct key of a column has to be put to.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyTest {
    pub expression: Expression,
    pub test: ValueTest,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueTest {
    Within(KeyRanges),
    Matches(Pattern),
    Listed(NamedList),
}

impl KeyTest {
    pub fn list(&self) -> Option<&NamedList> {
        if let ValueTest::Listed(list) = &self.test { Some(list) } else { None }
    }

    pub fn passes(&self, key: KeyRef<'_>) -> Result<bool> {
        let value = (!self.expression.functions.is_empty()).then(|| self.expression.value(key));
        match (&self.test, value.as_ref().map_or(key, Key::as_ref)) {
            (ValueTest::Within(values), value) => Ok(values.at(value).0),
            (ValueTest::Listed(list), value) => {
                Ok(list.keys()?.seeker().first_from(value) == Some(value))
            }
            (ValueTest::Matches(pattern), Key::Bytes(text)) => pattern.is_match(text),
            (ValueTest::Matches(_), Key::Number(_)) => Ok(false),
        }
    }
}
