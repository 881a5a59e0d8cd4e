//! How long a server asks its clients to wait.

use std::time::Duration;

use reqwest::header::{HeaderMap, RETRY_AFTER};

/// A longer `Retry-After` is cut to this, so that one wrong header cannot stop us for good.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(600);

/// The header gives either seconds or a date.
pub fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = headers.get(RETRY_AFTER)?.to_str().ok()?.trim();
    let until_date = || {
        let date = chrono::DateTime::parse_from_rfc2822(text).ok()?;
        date.signed_duration_since(chrono::Utc::now()).to_std().ok()
    };
    let pause = text.parse().ok().map(Duration::from_secs).or_else(until_date)?;
    Some(pause.min(LONGEST_RETRY_AFTER))
}
