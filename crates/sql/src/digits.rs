//! DuckDB gives the exact numbers of a list test, or of a subquery's, one decimal type. If that would
//! have over 38 digits, it rounds them, so that unequal ones match. Such a test is refused.

use iceberg::spec::PrimitiveType;
use lakepin_segment::filter::bound::MAX_DIGITS;
use lakepin_segment::filter::{FilterError, Key};
use sqlparser::ast::{Expr, Value};

use crate::literal::{ComparedType, Literal};
use crate::syntax::bare;

const INT: Digits = Digits { whole: 10, fraction: 0 };
const LONG: Digits = Digits { whole: 19, fraction: 0 };
const HUGE: Digits = Digits { whole: MAX_DIGITS as u32, fraction: 0 };

/// How many digits a type has before and after its point. One that is not exact has none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Digits {
    whole: u32,
    fraction: u32,
}

impl Digits {
    pub fn of_column(scalar: &PrimitiveType, kind: ComparedType) -> Self {
        match (scalar, kind) {
            (_, ComparedType::Float | ComparedType::Double) => Self::default(),
            (PrimitiveType::Boolean, _) => Self { whole: 1, fraction: 0 },
            (PrimitiveType::Int, _) => INT,
            (PrimitiveType::Long, _) => LONG,
            (&PrimitiveType::Decimal { precision, scale }, _) => {
                Self { whole: precision.saturating_sub(scale), fraction: scale }
            }
            _ => Self::default(),
        }
    }

    /// Those of the `literal` that `expr` spells. A decimal counts as it is written, and an integer by
    /// its type.
    pub fn of_literal(literal: &Literal, expr: &Expr) -> Self {
        let &Literal::Typed(ComparedType::Exact { scale }, Key::Number(digits)) = literal else {
            return Self::default();
        };
        match written_number(expr).map(|text| text.split_once('.')) {
            Some(Some((whole, _))) => {
                let whole = whole.bytes().filter(u8::is_ascii_digit).count() as u32;
                Self { whole, fraction: scale }
            }
            Some(None) if digits.unsigned_abs() <= i32::MAX as u128 => INT,
            Some(None) if digits.unsigned_abs() <= i64::MAX as u128 => LONG,
            // It is huge, or else computed and may have any type.
            _ => Self { fraction: scale, ..HUGE },
        }
    }

    /// Those of a type that holds both.
    pub fn with(self, other: Self) -> Self {
        Self { whole: self.whole.max(other.whole), fraction: self.fraction.max(other.fraction) }
    }

    /// Refuses a test of the column `name` that needs too many.
    pub fn check(self, name: &str, remedy: &str) -> Result<(), FilterError> {
        let Self { whole, fraction } = self;
        if whole + fraction <= MAX_DIGITS as u32 {
            return Ok(());
        }
        Err(FilterError(format!(
            "the numbers of this test of `{name}` need {whole} digits before the point and \
             {fraction} after it, and past {MAX_DIGITS} digits SQL rounds them; {remedy}"
        )))
    }
}

fn written_number(expr: &Expr) -> Option<&str> {
    match bare(expr) {
        Expr::UnaryOp { expr, .. } => written_number(expr),
        Expr::Value(value) if let Value::Number(text, _) = &value.value => Some(text),
        _ => None,
    }
}
