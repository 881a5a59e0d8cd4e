//! Dates and times in ISO 8601, from nanoseconds. A table can hold some that Chrono cannot, such as
//! the largest long, which many writers use for "no end".

use super::calendar::Day;
use super::calendar::{NANOS_PER_DAY, NANOS_PER_SECOND};

/// A year outside 0 to 9999 has a sign.
pub(super) fn date(instant: i128) -> String {
    let Day { year, month, day } = Day::of(instant);
    match year {
        0..=9999 => format!("{year:04}-{month:02}-{day:02}"),
        _ => format!("{year:+05}-{month:02}-{day:02}"),
    }
}

/// The hours go on counting at 24, which some writers use for the end of the day.
pub(super) fn time(nanos: i128) -> String {
    let (sign, nanos) = (if nanos < 0 { "-" } else { "" }, nanos.saturating_abs());
    let (seconds, fraction) = (nanos / NANOS_PER_SECOND, (nanos % NANOS_PER_SECOND) as u32);
    let fraction = match fraction {
        0 => String::new(),
        _ if fraction.is_multiple_of(1_000_000) => format!(".{:03}", fraction / 1_000_000),
        _ if fraction.is_multiple_of(1_000) => format!(".{:06}", fraction / 1_000),
        _ => format!(".{fraction:09}"),
    };
    format!("{sign}{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

pub(super) fn timestamp(instant: i128) -> String {
    format!("{}T{}", date(instant), time(instant.rem_euclid(NANOS_PER_DAY)))
}

#[cfg(test)]
mod tests {
    use chrono::DateTime;

    use super::*;

    #[test]
    fn it_agrees_with_chrono_as_far_as_that_reaches() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let seconds = rng.i64(-8_000_000_000_000..8_000_000_000_000) >> rng.u32(..40);
            let unit = 1000u32.pow(rng.u32(..4));
            let nanos = rng.u32(..1_000_000_000) / unit * unit;
            let expected = DateTime::from_timestamp(seconds, nanos).unwrap().naive_utc();
            let instant = i128::from(seconds) * NANOS_PER_SECOND + i128::from(nanos);
            assert_eq!(timestamp(instant), format!("{expected:?}"));
        }
    }
}
