//! Literals, and the types in which DuckDB compares them with columns.

use std::fmt;
use std::ops::Range;

use iceberg::spec::PrimitiveType;
use lakepin_segment::filter::Key;
use lakepin_segment::filter::bound::{
    Exact, Function, INFINITE_DATE, INFINITE_MICROS, INFINITE_NANOS, INFINITY, digits_cast_to,
    float_of_rank, float_rank, rounded_digits,
};
use sqlparser::ast::{DataType, TimezoneInfo, Value};

use crate::temporal;

/// A type, as far as comparisons tell types apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum ComparedType {
    Boolean,
    /// An integer or a decimal.
    Exact {
        scale: u32,
    },
    Float,
    Double,
    Date,
    Timestamp {
        nanos: bool,
        zoned: bool,
    },
    Time,
    Text,
    Uuid,
    Binary,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) enum Literal {
    Null,
    /// It takes the type of what it is compared with.
    Quoted(String),
    Typed(ComparedType, Key),
}

impl Literal {
    pub fn of(value: &Value) -> Option<Self> {
        Some(match value {
            Value::Null => Self::Null,
            Value::Boolean(value) => {
                Self::Typed(ComparedType::Boolean, Key::Number((*value).into()))
            }
            Value::Number(digits, false) => {
                let digits = digits.replace('_', "");
                match Exact::of_literal(&digits) {
                    Some(Exact { digits, scale }) => {
                        Self::Typed(ComparedType::Exact { scale }, Key::Number(digits))
                    }
                    None => Self::Typed(ComparedType::Double, ComparedType::Double.parse(&digits)?),
                }
            }
            Value::SingleQuotedString(text) => Self::Quoted(text.clone()),
            Value::HexStringLiteral(hex) => {
                let bytes = hex.as_bytes().chunks(2).map(byte_of_hex).collect::<Option<_>>()?;
                Self::Typed(ComparedType::Binary, Key::Bytes(bytes))
            }
            _ => return None,
        })
    }

    /// The literal after a sign, if it is a number.
    pub fn signed(self, negative: bool) -> Option<Self> {
        match self {
            Self::Typed(
                kind @ (ComparedType::Exact { .. } | ComparedType::Double),
                Key::Number(number),
            ) => Some(Self::Typed(kind, Key::Number(if negative { -number } else { number }))),
            _ => None,
        }
    }

    pub fn kind(&self) -> Option<ComparedType> {
        match self {
            Self::Typed(kind, _) => Some(*kind),
            Self::Null | Self::Quoted(_) => None,
        }
    }

    /// Its type and key, unless it is null. Quoted text is read as `context`, and is the error if
    /// it cannot be.
    pub fn typed(&self, context: ComparedType) -> Result<Option<(ComparedType, Key)>, String> {
        Ok(match self {
            Self::Null => None,
            Self::Quoted(text) => Some((context, context.parse(text).ok_or_else(|| text.clone())?)),
            Self::Typed(kind, key) => Some((*kind, key.clone())),
        })
    }
}

impl ComparedType {
    pub fn has_number_keys(self) -> bool {
        !matches!(self, Self::Text | Self::Uuid | Self::Binary)
    }

    pub fn of_column(column: &PrimitiveType) -> Self {
        match column {
            PrimitiveType::Boolean => Self::Boolean,
            PrimitiveType::Int | PrimitiveType::Long => Self::Exact { scale: 0 },
            PrimitiveType::Decimal { scale, .. } => Self::Exact { scale: *scale },
            PrimitiveType::Float => Self::Float,
            PrimitiveType::Double => Self::Double,
            PrimitiveType::Date => Self::Date,
            PrimitiveType::Time => Self::Time,
            PrimitiveType::Timestamp => Self::Timestamp { nanos: false, zoned: false },
            PrimitiveType::Timestamptz => Self::Timestamp { nanos: false, zoned: true },
            PrimitiveType::TimestampNs => Self::Timestamp { nanos: true, zoned: false },
            PrimitiveType::TimestamptzNs => Self::Timestamp { nanos: true, zoned: true },
            PrimitiveType::String => Self::Text,
            PrimitiveType::Uuid => Self::Uuid,
            PrimitiveType::Fixed(_) | PrimitiveType::Binary => Self::Binary,
        }
    }

    /// The types that a literal may name: those without a plainer spelling.
    pub fn of_sql(data_type: &DataType) -> Option<Self> {
        Some(match data_type {
            DataType::Date => Self::Date,
            DataType::Time(None, TimezoneInfo::None) => Self::Time,
            DataType::Datetime(None) => Self::Timestamp { nanos: false, zoned: false },
            DataType::Timestamp(digits @ (None | Some(6 | 9)), zone) => Self::Timestamp {
                nanos: *digits == Some(9),
                zoned: matches!(zone, TimezoneInfo::WithTimeZone | TimezoneInfo::Tz),
            },
            DataType::Uuid => Self::Uuid,
            DataType::Blob(None) | DataType::Bytea => Self::Binary,
            _ => return None,
        })
    }

    /// The type in which values of both types are compared, if they can be.
    pub fn common_with(self, other: Self) -> Option<Self> {
        use ComparedType::{Binary, Boolean, Date, Double, Exact, Float, Timestamp, Uuid};
        let widened = |narrow, wide| match (narrow, wide) {
            (Boolean, Exact { .. }) | (Date, Timestamp { .. }) | (Binary, Uuid) => Some(wide),
            (Exact { .. }, Float) | (Exact { .. } | Float, Double) => Some(wide),
            (Exact { scale: a }, Exact { scale: b }) => Some(Exact { scale: a.max(b) }),
            (Timestamp { nanos: a, zoned: x }, Timestamp { nanos: b, zoned: y }) => {
                ((a, x) <= (b, y)).then_some(wide)
            }
            _ => (narrow == wide).then_some(wide),
        };
        widened(self, other).or_else(|| widened(other, self))
    }

    /// Casts quoted `text` to this type.
    pub fn parse(self, text: &str) -> Option<Key> {
        let trimmed = text.trim_ascii();
        Some(Key::Number(match self {
            Self::Boolean => match trimmed.to_ascii_lowercase().as_str() {
                "true" | "t" | "yes" | "y" | "1" => 1,
                "false" | "f" | "no" | "n" | "0" => 0,
                _ => return None,
            },
            Self::Exact { scale } => rounded_digits(trimmed, scale)?,
            Self::Float => float_rank(trimmed.parse::<f32>().ok()?.into()).into(),
            Self::Double => float_rank(trimmed.parse().ok()?).into(),
            Self::Date => temporal::date(trimmed)?,
            Self::Timestamp { nanos, zoned } => temporal::timestamp(trimmed, nanos, zoned)?,
            Self::Time => temporal::time(trimmed)?,
            Self::Text => return Some(Key::Bytes(text.as_bytes().into())),
            Self::Uuid => {
                return Some(Key::Bytes(uuid::Uuid::try_parse(trimmed).ok()?.into_bytes().into()));
            }
            Self::Binary => return unescaped(text).map(Key::Bytes),
        }))
    }

    /// The value that a column of this type stores for an infinite time.
    pub fn infinity(self) -> Option<i128> {
        match self {
            Self::Date => Some(INFINITE_DATE),
            Self::Timestamp { nanos: false, .. } => Some(INFINITE_MICROS),
            Self::Timestamp { nanos: true, .. } => Some(INFINITE_NANOS),
            _ => None,
        }
    }

    /// A literal's `key` of this type, among times whose infinity lies at `infinity`.
    pub fn with_infinity(self, key: Key, infinity: i128) -> Key {
        match (self.infinity(), key) {
            (Some(own), Key::Number(time)) if [own, INFINITY].contains(&time.saturating_abs()) => {
                Key::Number(time.signum() * infinity)
            }
            (_, key) => key,
        }
    }

    /// The keys of this type that equal `value` when both are cast to `common`.
    pub fn equal_range(self, common: Self, value: (Self, Key)) -> Range<Key> {
        let (kind, Key::Number(number)) = value else {
            let end = value.1.successor();
            return value.1..end;
        };
        let cast = |exact: Exact| exact.to_float(common == Self::Float);
        let float = || match kind.scale() {
            Some(scale) => cast(Exact { digits: number, scale }),
            None => float_of_rank(number),
        };
        let Range { start, end } = match (self.scale(), kind.scale(), common) {
            (Some(scale), _, Self::Float | Self::Double) => digits_cast_to(float(), scale, cast),
            (None, _, Self::Float | Self::Double) => {
                let rank = i128::from(float_rank(float()));
                rank..rank + 1
            }
            (Some(wanted), Some(scale), _) => Exact { digits: number, scale }.equal_digits(wanted),
            _ => number..number + 1,
        };
        Key::Number(start)..Key::Number(end)
    }

    /// The cast that a value of this type needs to become a `common` float or double.
    pub fn cast_to_float(self, common: Self) -> Option<Function> {
        let scale = self.scale().filter(|_| matches!(common, Self::Float | Self::Double))?;
        Some(Function::Float { scale, is_single: common == Self::Float })
    }

    pub fn scale(self) -> Option<u32> {
        match self {
            Self::Boolean => Some(0),
            Self::Exact { scale } => Some(scale),
            _ => None,
        }
    }

    /// What a message calls a value of this type, and a literal of it.
    fn wording(self) -> (&'static str, &'static str) {
        match self {
            Self::Boolean => ("a boolean", "TRUE"),
            Self::Exact { .. } | Self::Float | Self::Double => ("a number", "42"),
            Self::Date => ("a date", "DATE '2025-03-01'"),
            Self::Timestamp { .. } => ("a timestamp", "'2025-03-01 12:30:00'"),
            Self::Time => ("a time", "TIME '12:30:00'"),
            Self::Text => ("a string", "'42', in single quotes"),
            Self::Uuid => ("a UUID", "'f79c3e09-677c-4bbd-a479-3f349cb785e7'"),
            Self::Binary => ("a binary value", "x'00ff'"),
        }
    }

    pub fn example(self) -> &'static str {
        self.wording().1
    }
}

impl fmt::Display for ComparedType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.wording().0)
    }
}

/// The bytes of ASCII `text` in which `\xFF` stands for any byte.
fn unescaped(text: &str) -> Option<Box<[u8]>> {
    let (mut rest, mut bytes) = (text.as_bytes(), Vec::new());
    loop {
        let byte;
        (byte, rest) = match rest {
            [] => return Some(bytes.into()),
            [b'\\', b'x', high, low, rest @ ..] => (byte_of_hex(&[*high, *low])?, rest),
            [byte, rest @ ..] if byte.is_ascii() && *byte != b'\\' => (*byte, rest),
            _ => return None,
        };
        bytes.push(byte);
    }
}

fn byte_of_hex(pair: &[u8]) -> Option<u8> {
    let &[high, low] = pair else { return None };
    Some((char::from(high).to_digit(16)? << 4 | char::from(low).to_digit(16)?) as u8)
}
