//! What a node remembers of the calls that it has taken for a part.

use std::time::{Duration, Instant};

/// A part that a node has not been asked about for this long is being answered elsewhere.
const ASKED_FOR: Duration = Duration::from_secs(2);
/// A copy that queries are missing moves so many bytes a second.
const COPY_RATE: f64 = 400e6;
/// A cold call waits this long for the store anyway.
const WAVE: Duration = Duration::from_millis(120);

/// An unbroken series of calls for one part.
#[derive(Debug, Clone, Copy)]
pub struct Asked {
    first: Instant,
    last: Instant,
    /// Whether the last had to read the store.
    pub was_cold: bool,
}

impl Asked {
    /// The series after one more call.
    pub fn again(earlier: Option<Self>, now: Instant, was_cold: bool) -> Self {
        let first = earlier.filter(|it| it.is_recent(now)).map_or(now, |it| it.first);
        Self { first, last: now, was_cold }
    }

    /// Whether the series is still going on.
    pub fn is_recent(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.last) < ASKED_FOR
    }

    /// Whether the node at `rank` on the part's route should hold all its `bytes`. The second owner
    /// copies them only once the calls have lasted as long as that takes, since the first may just
    /// have paused.
    pub fn is_worth_holding(&self, rank: usize, bytes: u64) -> bool {
        let lasted = self.last - self.first + WAVE;
        rank != 1 || !self.was_cold || bytes as f64 <= COPY_RATE * lasted.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_part_is_copied_only_for_calls_that_go_on() {
        let (start, second, large) = (Instant::now(), Duration::from_secs(1), 500 << 20);
        let once = Asked::again(None, start, true);
        assert!(once.is_worth_holding(1, 10 << 20) && !once.is_worth_holding(1, large));
        assert!(Asked::again(None, start, false).is_worth_holding(1, large));
        assert!(once.is_worth_holding(0, large) && once.is_worth_holding(2, large));
        let thrice = (1..3).fold(once, |it, at| Asked::again(Some(it), start + at * second, true));
        assert!(thrice.is_worth_holding(1, large));
        assert!(!Asked::again(Some(thrice), start + 9 * second, true).is_worth_holding(1, large));
    }
}
