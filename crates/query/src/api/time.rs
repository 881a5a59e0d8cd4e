//! Times as people write them.

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime, Utc};

/// Reads an ISO 8601 time. One without a zone is in UTC, and a date alone means its start.
pub fn parse_time(text: &str) -> Result<DateTime<Utc>, String> {
    let plain = text.to_ascii_uppercase();
    let plain = plain.trim().trim_end_matches("UTC").trim_end().replacen(' ', "T", 1);
    let with_format = |format: &str| {
        let zoned = DateTime::parse_from_str(&plain, &format!("{format} %#z"));
        let in_utc = || NaiveDateTime::parse_from_str(&plain, format).map(|time| time.and_utc());
        zoned.map(|time| time.to_utc()).or_else(|_| in_utc()).ok()
    };
    let date = || Some(plain.parse::<NaiveDate>().ok()?.and_time(NaiveTime::MIN).and_utc());
    let formats = ["%Y-%m-%dT%H:%M:%S%.f", "%Y-%m-%dT%H:%M", "%Y%m%dT%H%M%S%.f"];
    formats
        .into_iter()
        .find_map(with_format)
        .or_else(date)
        .ok_or_else(|| format!("{text:?} is not an ISO 8601 time, such as 2027-01-04T10:00:00Z"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_spellings_give_the_same_moment() {
        let midnight = parse_time("2027-01-04T00:00:00Z").unwrap();
        assert_eq!(midnight.timestamp(), 1_799_020_800);
        for text in [
            "2027-01-04",
            " 2027-01-04 00:00 ",
            "2027-01-04 00:00:00 UTC",
            "2027-01-04t00:00:00.000z",
            "2027-01-04T01:00:00+01:00",
            "2027-01-04 01:00:00 +0100",
            "2027-01-03T19:00-05",
            "20270104T000000Z",
        ] {
            assert_eq!(parse_time(text), Ok(midnight), "{text}");
        }
        for text in ["", "yesterday", "1799020800", "04/01/2027", "2027-02-30"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
