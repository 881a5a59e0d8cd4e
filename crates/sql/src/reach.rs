//! Distances between the values of a column.

use iceberg::spec::{PrimitiveType, Type};
use lakepin_segment::filter::bound::{INFINITE_DATE, INFINITE_MICROS, INFINITE_NANOS, excerpt};
use lakepin_segment::filter::{FilterError, ValueReach};

use crate::interval::length_in_nanos;

/// Reads a number for a numeric `column`, and a length of time for one of dates or times.
pub fn reach(text: &str, column: &Type) -> Result<ValueReach, FilterError> {
    use PrimitiveType::*;
    const NUMBER: &str = "a number from 0 up";
    let number = text.trim().parse().ok().filter(|it: &f64| (0.0..f64::INFINITY).contains(it));
    let (reach, wanted) = match column.as_primitive_type() {
        Some(Float | Double) => (number.map(ValueReach::Real), NUMBER),
        Some(Int | Long) => (number.and_then(|it| digits(text, it, 0)), NUMBER),
        Some(Decimal { scale, .. }) => (number.and_then(|it| digits(text, it, *scale)), NUMBER),
        Some(kind @ (Date | Time | Timestamp | Timestamptz | TimestampNs | TimestamptzNs)) => {
            let infinity = match kind {
                Date => INFINITE_DATE,
                TimestampNs | TimestamptzNs => INFINITE_NANOS,
                _ => INFINITE_MICROS,
            };
            let nanos =
                length_in_nanos(text.trim()).filter(|nanos| *nanos >= 0 && number.is_none());
            (
                nanos.map(|nanos| ValueReach::Time { nanos, infinity }),
                "a length of time with a unit of up to weeks, such as `2s` or `500ms`",
            )
        }
        _ => {
            return Err(FilterError(format!(
                "a column of type {column} has no distances: order by a number or a time"
            )));
        }
    };
    reach.ok_or_else(|| {
        FilterError(format!("a column of type {column} needs {wanted}, not `{}`", excerpt(text)))
    })
}

/// Refuses a `column` that holds neither numbers nor times.
pub fn check_has_distances(column: &Type) -> Result<(), FilterError> {
    reach("0", column).or_else(|_| reach("0s", column)).map(drop)
}

/// The whole part of a number times ten to the `scale`. It goes by the `text` unless that has an exponent.
fn digits(text: &str, number: f64, scale: u32) -> Option<ValueReach> {
    let text = if text.contains(['e', 'E']) { number.to_string() } else { text.trim().to_owned() };
    let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
    let scaled =
        format!("0{}{fraction:0<1$.1$}", whole.trim_start_matches(['+', '-']), scale as usize);
    Some(ValueReach::Whole(scaled.parse().unwrap_or(i128::MAX)))
}

#[cfg(test)]
mod tests {
    use lakepin_segment::filter::Key;

    use super::*;

    #[test]
    fn an_infinite_time_is_near_no_finite_one() {
        let (last, week) = (INFINITE_NANOS, length_in_nanos("1 week").unwrap());
        let reach = super::reach("1 week", &PrimitiveType::TimestampNs.into()).unwrap();
        assert_eq!(reach.around(&Key::Number(last)), Some(last..=last));
        assert_eq!(reach.around(&Key::Number(-last)), Some(-last..=-last));
        assert_eq!(reach.around(&Key::Number(last - 1)), Some(last - 1 - week..=last - 1));
    }

    #[test]
    fn a_reach_is_read_in_the_units_of_its_column() {
        use PrimitiveType::*;
        let cents = Decimal { precision: 9, scale: 2 };
        for (text, column, expected) in [
            ("2s", Timestamptz, Some(2_000_000_000)),
            (" 1.5 minutes", Time, Some(90_000_000_000)),
            ("500ms", TimestampNs, Some(500_000_000)),
            // W923.
            ("0.033333334s", TimestampNs, Some(33_333_334)),
            ("33.3334ms", TimestampNs, Some(33_333_400)),
            ("33333 microseconds 334 nanoseconds", TimestampNs, Some(33_333_334)),
            ("1.5us", TimestampNs, Some(1500)),
            ("0.25 days", Timestamp, Some(21_600_000_000_000)),
            ("1.5 weeks", Timestamp, Some(907_200_000_000_000)),
            ("0.1 hours", Time, Some(360_000_000_000)),
            ("1 day", Date, Some(86_400_000_000_000)),
            ("2", Timestamp, None),
            ("1 month", Date, None),
            ("-2s", Timestamp, None),
            ("2.9", Long, Some(2)),
            ("9007199254740993", Long, Some(9_007_199_254_740_993)),
            ("1e300", Int, Some(i128::MAX)),
            ("0.29", cents.clone(), Some(29)),
            ("1.5e1", cents, Some(1500)),
            ("2s", Long, None),
            ("-1", Int, None),
            ("NaN", Double, None),
            ("1", String, None),
        ] {
            let reach = super::reach(text, &column.into()).ok();
            let around_zero = reach.and_then(|reach| reach.around(&Key::Number(0)));
            assert_eq!(around_zero, expected.map(|reach: i128| -reach..=reach), "{text}");
        }
    }
}
