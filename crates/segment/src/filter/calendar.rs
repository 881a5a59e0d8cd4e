//! Arithmetic on instants, which are nanoseconds since 1970 in UTC.

use chrono::{DateTime, Datelike, Months, NaiveDate};
use serde::{Deserialize, Serialize};

use super::key::{NANOS_PER_DAY, NANOS_PER_MICRO, NANOS_PER_SECOND};

/// A unit of `date_trunc`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumString)]
#[strum(ascii_case_insensitive)]
pub(super) enum TimeUnit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
}

impl TimeUnit {
    /// The start of the period that holds `instant`. One beyond the calendar stays as it is.
    pub fn floor(self, instant: i128) -> i128 {
        const FIRST_MONDAY: i128 = 4 * NANOS_PER_DAY;
        let Interval { months, nanos } = self.length();
        if months == 0 {
            return instant.saturating_sub(instant.saturating_sub(FIRST_MONDAY).rem_euclid(nanos));
        }
        let first_day = date_of(instant).and_then(|date| {
            let month = date.year() * 12 + date.month0() as i32;
            let month = month - month.rem_euclid(months);
            NaiveDate::from_ymd_opt(month.div_euclid(12), month.rem_euclid(12) as u32 + 1, 1)
        });
        first_day.map_or(instant, midnight)
    }

    /// The first start of a period that is not before `instant`.
    pub fn ceiling(self, instant: i128) -> i128 {
        match self.floor(instant) {
            start if start == instant => start,
            start => self.length().after(start),
        }
    }

    fn length(self) -> Interval {
        let (months, nanos) = match self {
            Self::Microsecond => (0, NANOS_PER_MICRO),
            Self::Millisecond => (0, 1_000 * NANOS_PER_MICRO),
            Self::Second => (0, NANOS_PER_SECOND),
            Self::Minute => (0, 60 * NANOS_PER_SECOND),
            Self::Hour => (0, 3_600 * NANOS_PER_SECOND),
            Self::Day => (0, NANOS_PER_DAY),
            Self::Week => (0, 7 * NANOS_PER_DAY),
            Self::Month => (1, 0),
            Self::Quarter => (3, 0),
            Self::Year => (12, 0),
            Self::Decade => (120, 0),
            Self::Century => (1_200, 0),
        };
        Interval { months, nanos }
    }
}

/// SQL's `INTERVAL`. In UTC every day is equally long, but months are not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Interval {
    pub months: i32,
    pub nanos: i128,
}

impl Interval {
    pub fn negated(self) -> Self {
        Self { months: self.months.saturating_neg(), nanos: self.nanos.saturating_neg() }
    }

    /// `instant` plus this. Months come first, and end at the month's last day if it is too short.
    pub fn after(self, instant: i128) -> i128 {
        let months = Months::new(self.months.unsigned_abs());
        let date = date_of(instant).filter(|_| self.months != 0);
        let moved = date.map(|date| {
            let moved = match self.months {
                ..0 => date.checked_sub_months(months).unwrap_or(NaiveDate::MIN),
                _ => date.checked_add_months(months).unwrap_or(NaiveDate::MAX),
            };
            midnight(moved) + instant.rem_euclid(NANOS_PER_DAY)
        });
        moved.unwrap_or(instant).saturating_add(self.nanos)
    }
}

fn date_of(instant: i128) -> Option<NaiveDate> {
    let seconds = i64::try_from(instant.div_euclid(NANOS_PER_SECOND)).ok()?;
    Some(DateTime::from_timestamp(seconds, 0)?.date_naive())
}

/// The instant at which `date` starts.
pub(super) fn midnight(date: NaiveDate) -> i128 {
    i128::from((date - DateTime::UNIX_EPOCH.date_naive()).num_days()) * NANOS_PER_DAY
}
