//! When a request is sent again: early if the store has stalled on it, and late if the store has asked
//! its clients to slow down. Both follow from the store's recent replies.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::waits::Wait;

/// The usual time to a reply is the time within which this share of the replies start.
const USUAL_SHARE: f64 = 0.8;
/// How far one reply moves that estimate.
const USUAL_STEP: f64 = 0.02;
/// A read has stalled once it has taken this many times as long.
const STALLED_AFTER_USUAL: f64 = 1.4;
const USUAL_BOUNDS: (Duration, Duration) = (Duration::from_millis(80), Duration::from_millis(700));
/// Each read earns one credit and a hedge costs this many, so hedges add a fifth at most.
const HEDGE_CREDITS: u32 = 5;
const MOST_CREDITS: u32 = 100 * HEDGE_CREDITS;
/// A wave waits for the slowest of its reads. If 5% stall, two tries leave 3% of the waves of twelve
/// reads stalled, and three leave 0.15%.
const MOST_TRIES_AT_ONCE: usize = 4;
/// The mean pause before a retry, if the store throttles every request.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);
/// A store that asks for a longer pause is tried again after this one.
const LONGEST_ASKED_PAUSE: Duration = Duration::from_secs(10);
/// The latest reply counts for this much of the share that is throttled.
const THROTTLE_WEIGHT: f64 = 0.25;
/// While the store throttles more than this share, a retry would only add to the cause.
const HOPELESS_SHARE: f64 = 0.8;

static THROTTLES: AtomicU64 = AtomicU64::new(0);

/// How often a store has asked this process to slow down.
pub fn store_throttles() -> u64 {
    THROTTLES.load(Ordering::Relaxed)
}

/// What a process has learned of one bucket's replies.
pub struct ReplyPace(Mutex<Recent>);

struct Recent {
    usual: Duration,
    credits: u32,
    throttled_share: f64,
}

/// The store has throttled nearly all recent requests.
#[derive(Debug, thiserror::Error)]
#[error("the store keeps answering 503 or 429: it is down, or asks its clients to slow down")]
pub struct Throttled;

impl Default for ReplyPace {
    fn default() -> Self {
        let usual = Duration::from_millis(130);
        Self(Mutex::new(Recent { usual, credits: MOST_CREDITS, throttled_share: 0.0 }))
    }
}

impl ReplyPace {
    /// Sends a read, and again each time that it has stalled. The first success wins, and otherwise
    /// the failure of the latest try.
    pub async fn hedged<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        send: impl Fn() -> F,
    ) -> Result<T, E> {
        let (patience, sent_at) = (self.0.lock().patience(), Instant::now());
        let (mut first, _wait) = (Box::pin(send()), Wait::begin());
        let prompt_reply = timeout(patience, &mut first).await;
        self.0.lock().note_read(sent_at.elapsed());
        if let Ok(reply) = prompt_reply {
            return reply;
        }
        let numbered = async |number: usize, sent| (number, Box::pin(sent).await);
        let (mut tries, mut latest) = (FuturesUnordered::from_iter([numbered(0, first)]), 0);
        loop {
            // A failed try is not replaced, or the latest would never get the time to fail.
            let has_failed = tries.len() <= latest;
            if !has_failed && tries.len() < MOST_TRIES_AT_ONCE && self.0.lock().pay_for_hedge() {
                metrics::counter!("lakepin_store_hedges_total").increment(1);
                latest += 1;
                tries.push(numbered(latest, Box::pin(send())));
            }
            if let Ok(Some((number, reply))) = timeout(patience, tries.next()).await
                && (reply.is_ok() || number == latest)
            {
                return reply;
            }
        }
    }

    /// Notes a reply that did not ask to slow down.
    pub fn note_served(&self) {
        self.0.lock().throttled_share *= 1.0 - THROTTLE_WEIGHT;
    }

    /// Notes a reply that did, and waits: the longer, the more of the recent replies did too. So the
    /// whole process slows down, where each request's own back-off would start again from nothing.
    /// It waits at least as long as the store has `asked`, within a limit.
    pub async fn back_off(&self, asked: Option<Duration>) -> Result<(), Throttled> {
        metrics::counter!("lakepin_store_throttles_total").increment(1);
        THROTTLES.fetch_add(1, Ordering::Relaxed);
        let share = {
            let share = &mut self.0.lock().throttled_share;
            std::mem::replace(share, *share + (1.0 - *share) * THROTTLE_WEIGHT)
        };
        let own = LONGEST_PAUSE.mul_f64(share * (0.5 + fastrand::f64()));
        let pause = own.max(asked.unwrap_or_default().min(LONGEST_ASKED_PAUSE));
        if !pause.is_zero() {
            sleep(pause).await;
        }
        if share > HOPELESS_SHARE { Err(Throttled) } else { Ok(()) }
    }
}

impl Recent {
    fn patience(&self) -> Duration {
        self.usual.mul_f64(STALLED_AFTER_USUAL)
    }

    /// The steps up and down balance where the estimate is the quantile.
    fn note_read(&mut self, took: Duration) {
        let step = if took > self.usual { USUAL_SHARE } else { USUAL_SHARE - 1.0 };
        self.usual =
            self.usual.mul_f64(1.0 + step * USUAL_STEP).clamp(USUAL_BOUNDS.0, USUAL_BOUNDS.1);
        self.credits = (self.credits + 1).min(MOST_CREDITS);
    }

    fn pay_for_hedge(&mut self) -> bool {
        self.credits.checked_sub(HEDGE_CREDITS).map(|left| self.credits = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;

    use super::*;

    /// Runs waves of twelve reads. Returns the 99th percentile of a wave's time, and the tries a read.
    async fn waves(reply_ms: impl Fn() -> u64) -> (Duration, f64) {
        let (pace, tries, mut times) = (ReplyPace::default(), Cell::new(0), Vec::new());
        let send = || async {
            tries.set(tries.get() + 1);
            sleep(Duration::from_millis(reply_ms())).await;
            Ok::<_, ()>(())
        };
        for _ in 0..2000 {
            let began = Instant::now();
            join_all((0..12).map(|_| pace.hedged(send))).await;
            times.push(began.elapsed());
        }
        times.sort();
        (times[1980], f64::from(tries.get()) / 24_000.0)
    }

    #[tokio::test(start_paused = true)]
    async fn stalls_are_hedged_but_a_store_that_is_slow_throughout_is_not() {
        fastrand::seed(1);
        let stalling = || if fastrand::u8(..20) == 0 { 1500 } else { fastrand::u64(30..120) };
        let (p99, tries) = waves(stalling).await;
        assert!(p99 < Duration::from_millis(430) && tries < 1.06, "{p99:?} {tries}");
        assert!(waves(|| fastrand::u64(300..500)).await.1 < 1.01);
        assert!(waves(|| 5000).await.1 < 1.21);
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_throttles_everything_gets_few_retries_until_it_serves_again() {
        let (pace, began) = (ReplyPace::default(), Instant::now());
        let mut retries = 0;
        while pace.back_off(None).await.is_ok() {
            retries += 1;
        }
        assert!(retries == 6 && began.elapsed() > Duration::from_millis(700));
        assert!(pace.back_off(None).await.is_err());
        pace.note_served();
        assert!(pace.back_off(None).await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_that_the_store_asks_for_is_taken_within_a_limit() {
        for (asked_s, taken_s) in [(2, 2), (600, 10)] {
            let began = Instant::now();
            ReplyPace::default().back_off(Some(Duration::from_secs(asked_s))).await.unwrap();
            assert_eq!(began.elapsed().as_secs(), taken_s);
        }
    }
}
