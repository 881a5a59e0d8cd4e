//! Dates and times as DuckDB reads them in a UTC session, in nanoseconds.
//!
//! Chrono's and Arrow's parsers differ from it in what they take and in what they make of offsets.

use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZoneDatabase};
use lakepin_segment::filter::bound::{
    Day, INFINITE_DATE, INFINITE_MICROS, INFINITE_NANOS, NANOS_PER_DAY, NANOS_PER_MICRO,
    NANOS_PER_SECOND,
};

/// The start of the day that `text` names. A time of day after it is dropped.
pub(crate) fn date(text: &str) -> Option<i128> {
    special(text, INFINITE_DATE).or_else(|| Some(Written::parse(text)?.day))
}

/// The instant that `text` names. Unless the type is `zoned`, an offset or zone is dropped.
pub(crate) fn timestamp(text: &str, nanos: bool, zoned: bool) -> Option<i128> {
    special(text, if nanos { INFINITE_NANOS } else { INFINITE_MICROS }).or_else(|| {
        let Written { day, time, zone } = Written::parse(text)?;
        let local = day + if nanos { time } else { time - time % NANOS_PER_MICRO };
        let offset = offset_seconds(zone, local)?;
        Some(if zoned { local - offset * NANOS_PER_SECOND } else { local })
    })
}

/// The time of day in `text`. After a date, `24:00` is the start of the next day.
pub(crate) fn time(mut text: &str) -> Option<i128> {
    let time = match Written::parse(text) {
        Some(written) => written.time % NANOS_PER_DAY,
        None => take_time(&mut text).filter(|_| offset_seconds(text, 0).is_some())?,
    };
    Some(time - time % NANOS_PER_MICRO)
}

/// Whether [`date`] drops nothing of `text`.
pub(crate) fn is_exact_date(text: &str) -> bool {
    is_exact_timestamp(text, true, false) && Written::parse(text).is_none_or(|it| it.time == 0)
}

/// Whether [`timestamp`] drops nothing of `text`.
pub(crate) fn is_exact_timestamp(text: &str, nanos: bool, zoned: bool) -> bool {
    let is_utc = |it: Written| offset_seconds(it.zone, it.day + it.time) == Some(0);
    holds_fraction(text, nanos) && (zoned || Written::parse(text).is_none_or(is_utc))
}

/// Whether [`time`] drops nothing of `text`.
pub(crate) fn is_exact_time(mut text: &str) -> bool {
    holds_fraction(text, false)
        && take_time(&mut text).is_some()
        && offset_seconds(text, 0) == Some(0)
}

/// Whether microseconds, or else `nanos`, hold the fraction of a second in `text`.
fn holds_fraction(text: &str, nanos: bool) -> bool {
    let (_, mut fraction) = text.split_once('.').unwrap_or_default();
    take_digits(&mut fraction).trim_end_matches('0').len() <= if nanos { 9 } else { 6 }
}

fn special(text: &str, infinity: i128) -> Option<i128> {
    let words = [("infinity", infinity), ("-infinity", -infinity), ("epoch", 0)];
    words.into_iter().find(|(word, _)| word.eq_ignore_ascii_case(text)).map(|(_, nanos)| nanos)
}

/// The parts of `2025-03-01 12:30:00.5+09:00`.
struct Written<'a> {
    day: i128,
    time: i128,
    zone: &'a str,
}

impl<'a> Written<'a> {
    fn parse(mut text: &'a str) -> Option<Self> {
        let sign = if take_symbol(&mut text, &['-', '+']) == Some('-') { -1 } else { 1 };
        let year = sign * i128::from(take_number(&mut text, 2..=7)?);
        let separator = take_symbol(&mut text, &['-', '/'])?;
        let month = take_number(&mut text, 1..=2)?;
        take_symbol(&mut text, &[separator])?;
        let day = Day { year, month, day: take_number(&mut text, 1..=2)? }.midnight()?;
        if text.is_empty() {
            return Some(Self { day, time: 0, zone: text });
        }
        take_symbol(&mut text, &[' ', 'T'])?;
        text = text.trim_ascii_start();
        let time = take_time(&mut text)?;
        offset_seconds(text, 0).map(|_| Self { day, time, zone: text })
    }
}

/// Takes `12:30`, `12:30:00` or `12:30:00.5`.
fn take_time(text: &mut &str) -> Option<i128> {
    let hour = take_number(text, 1..=2)?;
    take_symbol(text, &[':'])?;
    let minute = take_number(text, 1..=2)?;
    let (mut second, mut nanos) = (0, 0);
    if take_symbol(text, &[':']).is_some() {
        second = take_number(text, 1..=2)?;
        if take_symbol(text, &['.']).is_some() {
            nanos = format!("{:0<9.9}", take_digits(text)).parse().ok()?;
        }
    }
    let time = i128::from((hour * 60 + minute) * 60 + second) * NANOS_PER_SECOND + nanos;
    (minute < 60 && second < 60 && time <= NANOS_PER_DAY).then_some(time)
}

/// How far ahead of UTC `zone` is when its clocks show `local`.
fn offset_seconds(zone: &str, local: i128) -> Option<i128> {
    let mut zone = zone.trim_ascii_start();
    if matches!(zone, "" | "Z") {
        return Some(0);
    }
    let Some(sign) = take_symbol(&mut zone, &['+', '-']) else {
        return named_offset_seconds(zone, local);
    };
    let mut seconds = i128::from(take_number(&mut zone, 2..=2)?) * 3_600;
    for unit in [60, 1] {
        if !zone.is_empty() {
            take_symbol(&mut zone, &[':']);
            seconds += i128::from(take_number(&mut zone, 2..=2)?) * unit;
        }
    }
    zone.is_empty().then_some(if sign == '-' { -seconds } else { seconds })
}

/// A time that clocks show twice is the later. One that they skip has the offset from before.
fn named_offset_seconds(name: &str, local: i128) -> Option<i128> {
    // The machines' own rules may be of several editions, and their nodes would then disagree.
    let zone = TimeZoneDatabase::bundled().get(name).ok().filter(|zone| !zone.is_unknown())?;
    let seconds = i64::try_from(in_a_near_year(local)?.div_euclid(NANOS_PER_SECOND)).ok()?;
    let local = Offset::UTC.to_datetime(Timestamp::from_second(seconds).ok()?);
    let (AmbiguousOffset::Unambiguous { offset }
    | AmbiguousOffset::Fold { after: offset, .. }
    | AmbiguousOffset::Gap { before: offset, .. }) = zone.to_ambiguous_timestamp(local).offset();
    Some(offset.seconds().into())
}

/// A time with the same offset in a year of four digits, which is all that Jiff takes. No zone has
/// a change before 1600 or a new rule after 2400, and the calendar repeats itself every 400 years.
fn in_a_near_year(local: i128) -> Option<i128> {
    let Day { year, month, day } = Day::of(local);
    let year = match year {
        ..1600 => 1200 + year.rem_euclid(400),
        2400.. => 2400 + year % 400,
        _ => year,
    };
    Some(Day { year, month, day }.midnight()? + local.rem_euclid(NANOS_PER_DAY))
}

fn take_symbol(text: &mut &str, symbols: &[char]) -> Option<char> {
    let symbol = text.chars().next()?;
    *text = text.strip_prefix(symbols)?;
    Some(symbol)
}

fn take_digits<'a>(text: &mut &'a str) -> &'a str {
    let digits;
    (digits, *text) = text.split_at(text.bytes().take_while(u8::is_ascii_digit).count());
    digits
}

/// Takes a number of as many digits as there are, up to the most that `digits` allows.
fn take_number(text: &mut &str, digits: std::ops::RangeInclusive<usize>) -> Option<u32> {
    let len = text.bytes().take(*digits.end()).take_while(u8::is_ascii_digit).count();
    let number = text[..len].parse().ok().filter(|_| digits.contains(&len))?;
    *text = &text[len..];
    Some(number)
}
