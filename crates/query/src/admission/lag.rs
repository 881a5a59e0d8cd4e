//! How long a task that has become ready waits for one of this node's async threads.
//!
//! A call waits that long in its socket before any code sees it, so a timer measures it instead.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const PROBE_EVERY: Duration = Duration::from_millis(25);

/// A node's lag. The timer runs only while somebody asks, so an idle node does not wake.
#[derive(Clone, Default)]
pub struct Lag(Arc<Mutex<Option<LagProbe>>>);

struct LagProbe {
    due: Instant,
    /// Those of the last two timers, the later one first.
    lags: [Duration; 2],
    is_wanted: bool,
}

impl Lag {
    /// The lesser of the last two timers' lags. One stall alone is no queue that admitting less would cure.
    pub fn at(&self, now: Instant) -> Duration {
        let mut probe = self.0.lock();
        let probe = probe.get_or_insert_with(|| {
            tokio::spawn(self.clone().probe());
            LagProbe { due: now, lags: [Duration::ZERO; 2], is_wanted: true }
        });
        probe.is_wanted = true;
        let [last, earlier] = probe.lags;
        last.min(earlier.max(now - probe.due))
    }

    /// The lag of the latest timer, whether it lasts or not.
    pub fn latest(&self, now: Instant) -> Duration {
        self.0.lock().as_ref().map_or(Duration::ZERO, |probe| probe.lags[0].max(now - probe.due))
    }

    async fn probe(self) {
        while let Some(due) = self.note_wake(Instant::now()) {
            sleep_until(due).await;
        }
    }

    /// Returns when to wake again. A node that was late goes on, since those who ask may be waiting.
    fn note_wake(&self, now: Instant) -> Option<Instant> {
        let mut probe = self.0.lock();
        let wanted = probe.take().filter(|it| it.is_wanted || now - it.due > PROBE_EVERY)?;
        metrics::histogram!("lakepin_thread_lag_seconds").record(now - wanted.due);
        let next = LagProbe {
            due: now + PROBE_EVERY,
            lags: [now - wanted.due, wanted.lags[0]],
            is_wanted: false,
        };
        Some(probe.insert(next).due)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lag_that_lasts_counts_and_the_timer_stops_when_nobody_asks() {
        let lag = Lag::default();
        assert_eq!(lag.at(Instant::now()), Duration::ZERO);
        for expected in [Duration::ZERO, 5 * PROBE_EVERY] {
            tokio::task::yield_now().await;
            advance(6 * PROBE_EVERY).await;
            tokio::task::yield_now().await;
            assert_eq!(lag.at(Instant::now()), expected);
        }
        sleep(10 * PROBE_EVERY).await;
        assert!(lag.0.lock().is_none());
    }
}
