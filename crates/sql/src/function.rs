//! Functions and arithmetic, on a column or on literals.

use lakepin_segment::filter::bound::{
    CalendarStep, Function, Interval, NANOS_PER_DAY, TimeUnit, float_of_rank,
};
use lakepin_segment::filter::{FilterError, Key};
use sqlparser::ast::{self, BinaryOperator, DataType, DateTimeField, Expr, Value};

use crate::binder::Binder;
use crate::elements::COUNTED;
use crate::literal::{ComparedType, Literal};
use crate::operand::Operand;
use crate::syntax::{bare, is_list_filter, plain_arguments};
use crate::{interval, unsupported};

pub(crate) const FUNCTIONS: &str = "the functions are lower, upper, floor, date_trunc, now, today, len, list_contains, \
    list_has_any, list_has_all and list_filter";
pub(crate) const ARITHMETIC: &str =
    "an integer takes % n, and a date or timestamp takes + or - INTERVAL 7 DAY";
const TIMESTAMP: ComparedType = ComparedType::Timestamp { nanos: false, zoned: false };
const ZONED: ComparedType = ComparedType::Timestamp { nanos: false, zoned: true };

type BoundOperand = Result<Operand, FilterError>;

impl Binder<'_> {
    pub fn call(&self, call: &ast::Function, depth: usize) -> BoundOperand {
        let refused = |remedy| unsupported(call, remedy);
        let argument = |expr| self.scalar_at(expr, depth + 1);
        let arguments = plain_arguments(call).ok_or_else(|| refused(FUNCTIONS))?;
        let not_a_time = || refused("it takes a date or a timestamp");
        match (call.name.to_string().to_lowercase().as_str(), &arguments[..]) {
            ("now" | "current_timestamp", []) => {
                Ok(Operand::Literal(self.context.now.as_literal(ZONED)))
            }
            ("today" | "current_date", []) => {
                as_date(Operand::Literal(self.context.now.as_literal(ZONED))).ok_or_else(not_a_time)
            }
            ("len" | "length" | "array_length", [list]) => {
                self.length(call, list).map(Operand::Column)
            }
            ("list_transform" | "list_apply" | "array_transform", [list, lambda]) => {
                self.transformed(call, list, lambda).map(Operand::Column)
            }
            ("date", [time]) => as_date(argument(time)?).ok_or_else(not_a_time),
            (name @ ("lower" | "upper"), [text]) => match argument(text)? {
                text if text.kind().is_none_or(|kind| kind == ComparedType::Text) => {
                    let function = if name == "lower" { Function::Lower } else { Function::Upper };
                    Ok(text.applying(function, ComparedType::Text))
                }
                _ => Err(refused("it takes a string")),
            },
            ("date_trunc", [unit, time]) => {
                let unit = quoted(unit).and_then(|unit| {
                    unit.parse().or_else(|_| unit.trim_end_matches(['s', 'S']).parse()).ok()
                });
                let unit = unit.ok_or_else(|| {
                    refused("the units are 'second', 'minute', 'hour', 'day', 'week', 'month', 'quarter' and 'year'")
                })?;
                truncated(argument(time)?, unit).ok_or_else(not_a_time)
            }
            _ if is_list_filter(call) => Err(refused(COUNTED)),
            _ => Err(refused(FUNCTIONS)),
        }
    }

    /// `floor(value / number)`, which DuckDB works out in floats or in doubles.
    pub fn floor(&self, quotient: &Expr, depth: usize) -> Result<Option<Operand>, FilterError> {
        let (value, divisor) = match bare(quotient) {
            Expr::BinaryOp { left, op: BinaryOperator::Divide, right } => {
                (&**left, Some(self.operand_at(right, depth + 1)?))
            }
            value => (value, None),
        };
        let value = self.scalar_at(value, depth + 1)?;
        let divisor = match (divisor, value.kind()) {
            (Some(divisor @ Operand::Literal(_)), _) => divisor,
            (None, Some(ComparedType::Float | ComparedType::Double)) => {
                Operand::Literal(Literal::Typed(ComparedType::Exact { scale: 0 }, Key::Number(1)))
            }
            _ => return Ok(None),
        };
        let kind = match (value.kind(), divisor.kind()) {
            (Some(ComparedType::Float), Some(ComparedType::Exact { .. })) => ComparedType::Float,
            (
                Some(ComparedType::Exact { .. } | ComparedType::Float | ComparedType::Double),
                Some(ComparedType::Exact { .. } | ComparedType::Double),
            ) => ComparedType::Double,
            _ => return Ok(None),
        };
        let cast = |operand: Operand| match operand.kind().and_then(|own| own.cast_to_float(kind)) {
            Some(cast) => operand.applying(cast, kind),
            None => operand,
        };
        Ok(match cast(divisor) {
            Operand::Literal(Literal::Typed(_, Key::Number(divisor)))
                if divisor != 0 && float_of_rank(divisor).is_finite() =>
            {
                let bucket = Function::Bucket { divisor, is_single: kind == ComparedType::Float };
                Some(cast(value).applying(bucket, kind))
            }
            _ => None,
        })
    }

    /// `None` if filters lack this operation.
    pub fn arithmetic(
        &self,
        (left, operator, right): (&Expr, &BinaryOperator, &Expr),
        depth: usize,
    ) -> Result<Option<Operand>, FilterError> {
        use BinaryOperator::{Minus, Modulo, Plus};
        let (subject, amount) = match operator {
            Plus if interval_text(left).is_some() => (right, left),
            Plus | Minus | Modulo => (left, right),
            _ => return Ok(None),
        };
        let subject = self.scalar_at(subject, depth + 1)?;
        let add = |interval: Interval| {
            CalendarStep::Add(if *operator == Minus { interval.negated() } else { interval })
        };
        if let Some(text) = interval_text(amount) {
            let kind = match subject.kind() {
                _ if *operator == Modulo => return Ok(None),
                Some(ComparedType::Date) => TIMESTAMP,
                Some(kind @ ComparedType::Timestamp { .. }) => kind,
                _ => return Ok(None),
            };
            let remedy = "write one such as INTERVAL 7 DAY or INTERVAL '1 hour 30 minutes'";
            let interval = interval::parse(&text).ok_or_else(|| unsupported(amount, remedy))?;
            let is_zoned = matches!(kind, ComparedType::Timestamp { zoned: true, .. });
            let steps =
                interval.to_add(*operator == Minus, is_zoned).into_iter().map(CalendarStep::Add);
            return Ok(Some(steps.fold(subject, |subject, step| subject.stepping(step, kind))));
        }
        let Operand::Literal(Literal::Typed(ComparedType::Exact { scale: 0 }, Key::Number(number))) =
            self.operand_at(amount, depth + 1)?
        else {
            return Ok(None);
        };
        Ok(match (operator, subject.kind()) {
            (Modulo, _) if number == 0 => {
                return Err(FilterError(
                    "the filter takes the remainder of a division by zero".into(),
                ));
            }
            (Modulo, Some(kind @ ComparedType::Exact { scale })) => {
                let divisor = number.saturating_mul(10i128.saturating_pow(scale));
                Some(subject.applying(Function::Remainder(divisor), kind))
            }
            (Plus | Minus, Some(ComparedType::Date)) if i32::try_from(number).is_ok() => {
                let days = Interval { months: 0, nanos: number * NANOS_PER_DAY };
                Some(subject.stepping(add(days), ComparedType::Date))
            }
            _ => None,
        })
    }
}

/// The day of a date or a timestamp.
pub(crate) fn as_date(time: Operand) -> Option<Operand> {
    Some(truncated(time, TimeUnit::Day)?.with_kind(ComparedType::Date))
}

fn truncated(time: Operand, unit: TimeUnit) -> Option<Operand> {
    let (time, kind) = match time.kind()? {
        ComparedType::Timestamp { zoned: true, .. } => (time, ZONED),
        // DuckDB first rounds these to the nearest microsecond.
        ComparedType::Timestamp { nanos: true, .. } => {
            (time.stepping(CalendarStep::Round, TIMESTAMP), TIMESTAMP)
        }
        ComparedType::Timestamp { .. } | ComparedType::Date => (time, TIMESTAMP),
        _ => return None,
    };
    Some(time.stepping(CalendarStep::Truncate(unit), kind))
}

/// An interval's amounts and units, as in `7 DAY`, if `expr` is one.
fn interval_text(expr: &Expr) -> Option<String> {
    match bare(expr) {
        Expr::Cast { expr, data_type: DataType::Interval { .. }, .. } => {
            quoted(expr).map(Into::into)
        }
        Expr::Interval(ast::Interval { value, leading_field, last_field: None, .. }) => {
            let amount = quoted(value).map_or_else(|| bare(value).to_string(), Into::into);
            // Before a unit that stands outside the quotes, DuckDB drops a fraction.
            Some(match (leading_field, amount.trim().parse::<i32>().map(i64::from)) {
                (None, _) => amount,
                (Some(DateTimeField::Quarter), Ok(quarters)) => format!("{} months", 3 * quarters),
                (Some(unit), Ok(count)) => format!("{count} {unit}"),
                (Some(_), Err(_)) => String::new(),
            })
        }
        _ => None,
    }
}

fn quoted(expr: &Expr) -> Option<&str> {
    let Expr::Value(value) = bare(expr) else { return None };
    if let Value::SingleQuotedString(text) = &value.value { Some(text) } else { None }
}
