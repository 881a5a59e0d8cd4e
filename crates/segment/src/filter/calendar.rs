//! Arithmetic on instants, which are nanoseconds since 1970 in UTC.

use chrono::{DateTime, Datelike, NaiveDate, TimeDelta};
use serde::{Deserialize, Serialize};

/// A microsecond.
pub const NANOS_PER_MICRO: i128 = 1_000;
/// A second.
pub const NANOS_PER_SECOND: i128 = 1_000_000_000;
/// A day in UTC.
pub const NANOS_PER_DAY: i128 = 86_400 * NANOS_PER_SECOND;

/// DuckDB stores `infinity` as the largest value of its type, and `-infinity` as the negative of that.
pub const INFINITE_DATE: i128 = i32::MAX as i128 * NANOS_PER_DAY;
/// That of a timestamp with microseconds.
pub const INFINITE_MICROS: i128 = i64::MAX as i128 * NANOS_PER_MICRO;
/// That of a timestamp with nanoseconds.
pub const INFINITE_NANOS: i128 = i64::MAX as i128;
/// The infinity of computed times, which may lie beyond those that their type can store.
pub const INFINITY: i128 = 1 << 120;

/// The calendar repeats itself after this many years, or days.
const YEARS_PER_CYCLE: i128 = 400;
const DAYS_PER_CYCLE: i128 = 146_097;

/// A function of instants.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CalendarStep {
    /// To the start of its unit.
    Truncate(TimeUnit),
    /// Later by an interval.
    Add(Interval),
    /// To the nearest microsecond, and a half away from 1970.
    Round,
}

impl CalendarStep {
    /// Its value for `instant`, which stays infinite if it is as far out as `infinity`.
    pub fn apply(self, instant: i128, infinity: i128) -> i128 {
        match self {
            _ if instant.saturating_abs() >= infinity => instant.signum() * INFINITY,
            Self::Truncate(unit) => unit.truncate(instant),
            Self::Add(interval) => interval.after(instant),
            Self::Round => {
                instant.signum() * TimeUnit::Microsecond.floor(instant.abs() + NANOS_PER_MICRO / 2)
            }
        }
    }

    /// Months end early at a short month's last day, so adding them can swap two times of day.
    pub fn keeps_order(self) -> bool {
        !matches!(self, Self::Add(interval) if interval.months != 0)
    }

    /// The first instant whose value is not below `value`, for a step that keeps the order.
    pub fn first_reaching(self, value: i128, infinity: i128) -> i128 {
        let finite = match self {
            _ if value <= -INFINITY => return i128::MIN,
            _ if value > INFINITY => return i128::MAX,
            Self::Truncate(unit) => unit.first_reaching(value),
            Self::Add(interval) => interval.negated().after(value),
            Self::Round => {
                TimeUnit::Microsecond.ceiling(value) - NANOS_PER_MICRO / 2 + i128::from(value <= 0)
            }
        };
        finite.clamp(1 - infinity, infinity)
    }
}

/// A unit of `date_trunc`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, strum::EnumString)]
#[strum(ascii_case_insensitive)]
#[expect(missing_docs, reason = "each is the unit of that name")]
pub enum TimeUnit {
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
    /// DuckDB drops the last digits of a year, so negative years go to a later decade or century.
    fn truncate(self, instant: i128) -> i128 {
        match self {
            Self::Decade | Self::Century if instant < start_of_month(0) => {
                self.ceiling(Self::Year.floor(instant))
            }
            _ => self.floor(instant),
        }
    }

    /// The first instant that is truncated to `value` or to a later time.
    fn first_reaching(self, value: i128) -> i128 {
        match (self, self.ceiling(value)) {
            (Self::Decade | Self::Century, start) if start <= start_of_month(0) => {
                Self::Year.length().after(self.length().negated().after(start))
            }
            (_, start) => start,
        }
    }

    /// The start of the period that holds `instant`.
    fn floor(self, instant: i128) -> i128 {
        const FIRST_MONDAY: i128 = 4 * NANOS_PER_DAY;
        let Interval { months, nanos } = self.length();
        if months == 0 {
            return instant.saturating_sub(instant.saturating_sub(FIRST_MONDAY).rem_euclid(nanos));
        }
        let month = Day::of(instant).months();
        start_of_month(month - month.rem_euclid(months.into()))
    }

    /// The first start of a period that is not before `instant`.
    fn ceiling(self, instant: i128) -> i128 {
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
pub struct Interval {
    /// They are added first.
    pub months: i32,
    /// The days and all shorter units.
    pub nanos: i128,
}

impl Interval {
    /// As far in the other direction.
    pub fn negated(self) -> Self {
        Self { months: self.months.saturating_neg(), nanos: self.nanos.saturating_neg() }
    }

    /// `instant` plus this. Months come first, and end at the month's last day if it is too short.
    fn after(self, instant: i128) -> i128 {
        if self.months == 0 {
            return instant.saturating_add(self.nanos);
        }
        let date = Day::of(instant);
        let month = date.months() + i128::from(self.months);
        let day = start_of_month(month) + i128::from(date.day - 1) * NANOS_PER_DAY;
        let last_day = start_of_month(month + 1) - NANOS_PER_DAY;
        (day.min(last_day) + instant.rem_euclid(NANOS_PER_DAY)).saturating_add(self.nanos)
    }
}

/// A date of any year. A table can hold some that Chrono cannot, so Chrono sees only one cycle.
pub struct Day {
    /// Year 0 is 1 BC.
    pub year: i128,
    /// From 1.
    pub month: u32,
    /// From 1.
    pub day: u32,
}

impl Day {
    /// The day in UTC in which `instant` lies.
    pub fn of(instant: i128) -> Self {
        let days = instant.div_euclid(NANOS_PER_DAY);
        let alike = DateTime::UNIX_EPOCH + TimeDelta::days(days.rem_euclid(DAYS_PER_CYCLE) as i64);
        let year = i128::from(alike.year()) + YEARS_PER_CYCLE * days.div_euclid(DAYS_PER_CYCLE);
        Self { year, month: alike.month(), day: alike.day() }
    }

    /// The instant at which it starts, if there is such a day.
    pub fn midnight(&self) -> Option<i128> {
        let year = self.year.rem_euclid(YEARS_PER_CYCLE) as i32;
        let days = NaiveDate::from_ymd_opt(year, self.month, self.day)?.to_epoch_days();
        let cycles = self.year.div_euclid(YEARS_PER_CYCLE);
        Some((i128::from(days) + cycles * DAYS_PER_CYCLE) * NANOS_PER_DAY)
    }

    /// The whole months since the start of the year 0.
    fn months(&self) -> i128 {
        self.year * 12 + i128::from(self.month - 1)
    }
}

fn start_of_month(months: i128) -> i128 {
    let first =
        Day { year: months.div_euclid(12), month: months.rem_euclid(12) as u32 + 1, day: 1 };
    first.midnight().expect("every month has a first day")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_a_microsecond_is_rounded_away_from_1970() {
        let round = |instant| CalendarStep::Round.apply(instant, INFINITY);
        assert_eq!([-1500, -500, -499, 499, 500].map(round), [-2000, -1000, 0, 0, 1000]);
        for value in -2500..2500 {
            let first = CalendarStep::Round.first_reaching(value, INFINITY);
            assert!(round(first - 1) < value && value <= round(first), "{value}");
        }
    }

    #[test]
    fn a_truncation_first_reaches_a_value_where_it_says() {
        let mut random = fastrand::Rng::with_seed(39);
        for _ in 0..20_000 {
            let units = [TimeUnit::Week, TimeUnit::Year, TimeUnit::Decade, TimeUnit::Century];
            let step = CalendarStep::Truncate(units[random.usize(..units.len())]);
            let value = start_of_month(6 * random.i128(-500..500)) + random.i128(-1..=1);
            let first = step.first_reaching(value, INFINITY);
            let [before, at] = [first - 1, first].map(|instant| step.apply(instant, INFINITY));
            assert!(before < value && value <= at, "{step:?} of {value}");
        }
    }
}
