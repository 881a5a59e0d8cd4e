//! How old a proof may be for a request.

use std::time::Duration;

use tokio::time::Instant;

use super::heads::FRESH_FOR;
use super::sleep::slept_since;
use crate::limits::DEFAULT_STALENESS_MS;

const PROMISED: Duration = Duration::from_millis(DEFAULT_STALENESS_MS);

/// A request's `max_staleness_ms`, and when the request arrived. The default is the promise.
#[derive(Debug, Clone, Copy, Default)]
pub struct Freshness(Option<(Duration, Instant)>);

impl Freshness {
    pub fn within(bound: Duration, arrived: Instant) -> Self {
        Self(Some((bound, arrived)))
    }

    /// Whether the request named its bound.
    pub fn is_named(self) -> bool {
        self.0.is_some()
    }

    /// Whether it asks for more than the promise, which the usual reads of the catalog may not show.
    pub fn is_strict(self) -> bool {
        self.0.is_some_and(|(bound, _)| bound < FRESH_FOR)
    }

    /// Whether a snapshot will do that was the head at or after `proved_at`.
    pub(super) fn allows(self, proved_at: Instant) -> bool {
        let beyond = self.0.map_or(Duration::ZERO, |(bound, _)| bound.saturating_sub(PROMISED));
        proved_at.elapsed() < FRESH_FOR + beyond
            && self.0.is_none_or(|(bound, arrived)| arrived - proved_at <= bound)
            && !slept_since(proved_at)
    }
}

/// When a query's snapshot was last known to be the head, if its request has named a bound.
#[derive(Debug, Clone, Copy, Default)]
pub struct Staleness(pub(super) Option<Instant>);

impl Staleness {
    /// The age when a request `arrived`, rounded up.
    pub fn ms_at(self, arrived: Instant) -> Option<u64> {
        Some((arrived - self.0?).as_micros().div_ceil(1000) as u64)
    }

    /// The age, once an answer may be older than the promise by the time that it is read.
    pub fn ms(self) -> Option<u64> {
        let age = self.0?.elapsed();
        (age >= FRESH_FOR).then_some(age.as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_bound_allows_no_older_proof_and_that_of_a_minute_is_the_default() {
        let proved_at = Instant::now();
        for age_s in 0..400 {
            let allows = |bound_s| {
                Freshness::within(Duration::from_secs(bound_s), Instant::now()).allows(proved_at)
            };
            assert_eq!(Freshness::default().allows(proved_at), age_s < 55);
            let expected = [age_s == 0, age_s <= 10, age_s < 55, age_s < 295];
            assert_eq!([0, 10, 60, 300].map(allows), expected);
            assert_eq!(Staleness(Some(proved_at)).ms(), (age_s >= 55).then_some(age_s * 1000));
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
