//! The text of an interval, as DuckDB reads it.

use arrow::compute::kernels::cast_utils::{
    IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config,
};
use lakepin_segment::filter::bound::{Interval, NANOS_PER_DAY, NANOS_PER_MICRO};

const MICROS_PER_DAY: i128 = NANOS_PER_DAY / NANOS_PER_MICRO;

/// An interval whose days are told from its hours, since DuckDB does not always take them together.
#[derive(Clone, Copy, Default)]
pub(crate) struct DaysAndTime {
    months: i32,
    days: i128,
    nanos: i128,
}

impl DaysAndTime {
    /// What to add to a time, in order. DuckDB begins with the months, except that it moves a time with
    /// a zone by the hours first if any part of the interval moves it back.
    pub fn to_add(self, is_subtracted: bool, is_zoned: bool) -> Vec<Interval> {
        let Self { months, days, nanos } = self;
        let days = days * NANOS_PER_DAY;
        let back = if is_subtracted { 1 } else { -1 };
        let goes_back = [months.into(), days, nanos].iter().any(|part| part.signum() == back);
        let steps = if is_zoned && goes_back && months != 0 && nanos != 0 {
            vec![Interval { months: 0, nanos }, Interval { months, nanos: days }]
        } else {
            vec![Interval { months, nanos: days + nanos }]
        };
        steps.into_iter().map(|step| if is_subtracted { step.negated() } else { step }).collect()
    }
}

/// Reads amounts and their units, as in `1 day 2.5 hours`. Arrow would round the fractions otherwise
/// than DuckDB, so it gets only the whole parts.
pub(crate) fn parse(text: &str) -> Option<DaysAndTime> {
    let is_digit = |symbol: char| symbol.is_ascii_digit();
    // Only Arrow knows whether the whole text is well formed.
    by_arrow(text)?;
    let mut pieces = text.split('.');
    let mut wholes = pieces.next()?.to_owned();
    let mut fractions = Vec::new();
    for piece in pieces {
        let rest = piece.trim_start_matches(is_digit);
        let digits = piece.strip_suffix(rest)?;
        let sign = if wholes.trim_end_matches(is_digit).ends_with('-') { "-" } else { "" };
        let unit = rest.trim_start().split(|symbol: char| !symbol.is_alphabetic()).next()?;
        let one = by_arrow(&format!("1{unit}"))?;
        fractions.push(part_of(one, format!("{sign}0.{digits}").parse().ok()?));
        if !wholes.ends_with(is_digit) {
            wholes.push('0');
        }
        wholes.push_str(rest);
    }
    fractions.into_iter().try_fold(by_arrow(&wholes)?, |sum, part| {
        Some(DaysAndTime {
            months: sum.months.checked_add(part.months)?,
            days: sum.days + part.days,
            nanos: sum.nanos + part.nanos,
        })
    })
}

/// The length of an interval that has no months, whose length would vary. Unlike DuckDB's, it keeps the
/// nanoseconds of a fraction.
pub fn length_in_nanos(text: &str) -> Option<i128> {
    by_arrow(text).filter(|it| it.months == 0).map(|it| it.days * NANOS_PER_DAY + it.nanos)
}

fn by_arrow(text: &str) -> Option<DaysAndTime> {
    let config = IntervalParseConfig::new(IntervalUnit::Second);
    let parsed = parse_interval_month_day_nano_config(text, config).ok()?;
    let (days, nanos) = (parsed.days.into(), parsed.nanoseconds.into());
    (!text.trim().is_empty()).then_some(DaysAndTime { months: parsed.months, days, nanos })
}

/// A fraction of a year or more is rounded to months, and any other to microseconds, with 30 days to
/// a month. That of a microsecond is dropped.
fn part_of(unit: DaysAndTime, fraction: f64) -> DaysAndTime {
    let micros = match unit {
        DaysAndTime { months: 2.., .. } => {
            let months = (fraction * f64::from(unit.months)).round() as i32;
            return DaysAndTime { months, ..DaysAndTime::default() };
        }
        DaysAndTime { months: 1, .. } => 30 * MICROS_PER_DAY,
        DaysAndTime { days: 1.., .. } => unit.days * MICROS_PER_DAY,
        DaysAndTime { nanos: ..=NANOS_PER_MICRO, .. } => 0,
        DaysAndTime { nanos, .. } => nanos / NANOS_PER_MICRO,
    };
    let nanos = (fraction * micros as f64).round() as i128 * NANOS_PER_MICRO;
    DaysAndTime { months: 0, days: nanos / NANOS_PER_DAY, nanos: nanos % NANOS_PER_DAY }
}
