//! Values of any scalar type, in a form that orders them.

use base64::prelude::{BASE64_STANDARD, Engine};
use iceberg::spec::{PrimitiveType, Type};
use lakepin_blocks::{Result, heap};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::calendar::{INFINITE_DATE, INFINITE_MICROS, INFINITE_NANOS, INFINITY};
use super::iso;

/// A value that is not null. Keys of one column order as SQL orders its values, and Iceberg's type
/// promotions leave them as they are.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Key<B = Box<[u8]>> {
    /// A boolean, an integer, a decimal's digits, a date or time in nanoseconds, or the rank of a
    /// float among all doubles.
    Number(i128),
    /// A string, a UUID or a binary value.
    Bytes(B),
}

/// A key whose bytes lie elsewhere.
pub type KeyRef<'a> = Key<&'a [u8]>;

impl Key {
    /// Is below every value.
    pub(super) const LEAST: Self = Self::Number(i128::MIN);

    /// The same key, which borrows these bytes.
    pub fn as_ref(&self) -> KeyRef<'_> {
        match self {
            Self::Number(number) => Key::Number(*number),
            Self::Bytes(bytes) => Key::Bytes(bytes),
        }
    }

    /// The length of its bytes, of which a number has none.
    pub fn text_len(&self) -> usize {
        match self {
            Self::Number(_) => 0,
            Self::Bytes(bytes) => bytes.len(),
        }
    }

    /// The least key above this one.
    pub fn successor(&self) -> Self {
        match self {
            Self::Number(number) => Self::Number(number.saturating_add(1)),
            Self::Bytes(bytes) => Self::Bytes([bytes, &[0][..]].concat().into()),
        }
    }

    /// The least key above all that start with `prefix`, if there is one.
    pub fn after_prefix(prefix: &[u8]) -> Option<Self> {
        let last = prefix.iter().rposition(|&byte| byte < u8::MAX)?;
        Some(Self::Bytes([&prefix[..last], &[prefix[last] + 1]].concat().into()))
    }

    /// The value as a row's JSON shows it, for a column or list of type `column`.
    pub fn to_json(&self, column: &Type) -> Value {
        match (self, column) {
            (_, Type::List(list)) => self.to_json(&list.element_field.field_type),
            (Self::Number(number), Type::Primitive(kind)) => {
                number_to_json(*number, kind).unwrap_or_else(|| number.to_string().into())
            }
            (Self::Number(number), _) => number.to_string().into(),
            (Self::Bytes(bytes), Type::Primitive(PrimitiveType::String)) => {
                String::from_utf8_lossy(bytes).into()
            }
            (Self::Bytes(bytes), _) => match uuid::Uuid::from_slice(bytes) {
                Ok(uuid) if *column == PrimitiveType::Uuid.into() => uuid.to_string().into(),
                _ => BASE64_STANDARD.encode(bytes).into(),
            },
        }
    }
}

impl<'a> KeyRef<'a> {
    /// Those of a number are none.
    pub(super) fn bytes(self) -> &'a [u8] {
        if let Self::Bytes(bytes) = self { bytes } else { &[] }
    }

    pub(super) fn owned(self) -> Key {
        match self {
            Self::Number(number) => Key::Number(number),
            Self::Bytes(bytes) => Key::Bytes(bytes.into()),
        }
    }

    /// A hash that is the same in every segment and process.
    pub(super) fn digest(self) -> u64 {
        match self {
            Self::Number(number) => xxh3_64(&number.to_le_bytes()),
            Self::Bytes(bytes) => xxh3_64(bytes),
        }
    }
}

/// The rank of `value` among all doubles. As in DuckDB, both zeros are equal, and so are all NaNs,
/// which are above infinity.
pub fn float_rank(value: f64) -> i64 {
    const NAN_RANK: i64 = 0x7FF8 << 48;
    match value.abs().to_bits() as i64 {
        _ if value.is_nan() => NAN_RANK,
        magnitude if value < 0.0 => -magnitude,
        magnitude => magnitude,
    }
}

/// The inverse of [`float_rank`].
#[inline]
pub fn float_of_rank(rank: i128) -> f64 {
    let rank = rank as i64;
    f64::from_bits(rank.unsigned_abs() | rank as u64 & 1 << 63)
}

fn number_to_json(number: i128, kind: &PrimitiveType) -> Option<Value> {
    let is_infinite = number.saturating_abs() == INFINITY;
    let stored = |infinity| if is_infinite { number.signum() * infinity } else { number };
    Some(match kind {
        PrimitiveType::Boolean => (number != 0).into(),
        PrimitiveType::Float => float_to_json((float_of_rank(number) as f32).to_string()),
        PrimitiveType::Double if float_of_rank(number).is_finite() => float_of_rank(number).into(),
        PrimitiveType::Double => float_to_json(float_of_rank(number).to_string()),
        PrimitiveType::Decimal { scale: 0, .. } => number.to_string().into(),
        PrimitiveType::Decimal { scale, .. } => {
            let (sign, scale) = (if number < 0 { "-" } else { "" }, *scale as usize);
            let digits = format!("{:01$}", number.unsigned_abs(), scale + 1);
            let (whole, fraction) = digits.split_at(digits.len() - scale);
            format!("{sign}{whole}.{fraction}").into()
        }
        PrimitiveType::Date => iso::date(stored(INFINITE_DATE)).into(),
        PrimitiveType::Time => iso::time(number).into(),
        PrimitiveType::Timestamp => iso::timestamp(stored(INFINITE_MICROS)).into(),
        PrimitiveType::TimestampNs => iso::timestamp(stored(INFINITE_NANOS)).into(),
        PrimitiveType::Timestamptz => (iso::timestamp(stored(INFINITE_MICROS)) + "Z").into(),
        PrimitiveType::TimestamptzNs => (iso::timestamp(stored(INFINITE_NANOS)) + "Z").into(),
        _ => i64::try_from(number).ok()?.into(),
    })
}

/// Going through the shortest digits shows a 32-bit 0.1 as 0.1.
fn float_to_json(digits: String) -> Value {
    match digits.parse::<f64>() {
        Ok(number) if number.is_finite() => number.into(),
        _ => digits.replace("inf", "Infinity").into(),
    }
}

/// Ascending keys of one column, without an allocation for each.
#[derive(Default)]
pub(super) struct SortedKeys {
    numbers: Vec<i128>,
    bytes: Vec<u8>,
    /// Where each key of `bytes` ends. Either this or `numbers` is empty.
    ends: Vec<usize>,
}

impl SortedKeys {
    pub fn of_numbers(numbers: Vec<i128>) -> Self {
        Self { numbers, ..Self::default() }
    }

    /// Makes room for so many more `keys`, which are numbers unless they have `text_bytes`.
    #[inline]
    pub fn reserve(&mut self, keys: usize, text_bytes: Option<usize>) -> Result<()> {
        let Some(text_bytes) = text_bytes else { return heap::reserve(&mut self.numbers, keys) };
        heap::reserve(&mut self.bytes, text_bytes)?;
        heap::reserve(&mut self.ends, keys)
    }

    /// The same for one `key`.
    #[inline]
    pub fn reserve_for(&mut self, key: KeyRef<'_>) -> Result<()> {
        self.reserve(1, matches!(key, Key::Bytes(_)).then_some(key.bytes().len()))
    }

    pub fn shrink_to_fit(&mut self) {
        self.numbers.shrink_to_fit();
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
    }

    #[inline]
    pub fn push(&mut self, key: KeyRef<'_>) {
        match key {
            Key::Number(number) => self.numbers.push(number),
            Key::Bytes(bytes) => {
                self.bytes.extend_from_slice(bytes);
                self.ends.push(self.bytes.len());
            }
        }
    }

    pub fn len(&self) -> usize {
        self.numbers.len().max(self.ends.len())
    }

    /// Their memory, without the room to grow.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.numbers[..]) + self.bytes.len() + size_of_val(&self.ends[..])
    }

    #[inline]
    pub fn get(&self, index: usize) -> KeyRef<'_> {
        if let Some(&number) = self.numbers.get(index) {
            return Key::Number(number);
        }
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before]);
        Key::Bytes(&self.bytes[start..self.ends[index]])
    }

    /// The first index from `start` on whose key is not below `key`, or the length.
    pub fn first_from(&self, key: KeyRef<'_>, mut start: usize) -> usize {
        let mut end = self.len();
        while start < end {
            let middle = start.midpoint(end);
            if self.get(middle) < key { start = middle + 1 } else { end = middle }
        }
        start
    }
}
