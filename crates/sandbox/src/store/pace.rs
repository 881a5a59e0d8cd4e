//! The added delay and the throughput caps.

use std::time::Duration;

use anyhow::ensure;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Tokio's timer fires 0 to 2 ms late; waking this much early centres that error on zero.
const TIMER_LAG: Duration = Duration::from_millis(1);
/// How much idle time a cap may make up for, so that timer lag does not lower the rate.
const BURST: Duration = Duration::from_millis(2);

/// How slow a store process is.
#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize)]
pub struct Speed {
    /// The shortest delay before a read
    #[arg(long, default_value_t = 30)]
    pub min_ms: u32,
    /// The longest delay before a read
    #[arg(long, default_value_t = 120)]
    pub max_ms: u32,
    /// MB/s for one request's body, either way; 0 is no cap
    #[arg(long, default_value_t = 90)]
    pub request_mbps: u32,
    /// MB/s for all of this process's bodies together; 0 is no cap
    #[arg(long, default_value_t = 2000)]
    pub total_mbps: u32,
}

/// The fields of [`Speed`] that are to change.
#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SpeedChange {
    min_ms: Option<u32>,
    max_ms: Option<u32>,
    request_mbps: Option<u32>,
    total_mbps: Option<u32>,
}

pub struct Pacer {
    speed: RwLock<Speed>,
    /// When the link that all requests share has carried everything booked so far.
    link_free: Mutex<Instant>,
}

impl Pacer {
    pub fn new(speed: Speed) -> anyhow::Result<Self> {
        let pacer = Self { speed: RwLock::new(speed), link_free: Mutex::new(Instant::now()) };
        pacer.change(SpeedChange::default())?;
        Ok(pacer)
    }

    /// Applies all of a change or none, and returns the speed now in force.
    pub fn change(&self, change: SpeedChange) -> anyhow::Result<Speed> {
        let mut speed = self.speed.write();
        let changed = Speed {
            min_ms: change.min_ms.unwrap_or(speed.min_ms),
            max_ms: change.max_ms.unwrap_or(speed.max_ms),
            request_mbps: change.request_mbps.unwrap_or(speed.request_mbps),
            total_mbps: change.total_mbps.unwrap_or(speed.total_mbps),
        };
        ensure!(changed.min_ms <= changed.max_ms, "the shortest delay is above the longest");
        *speed = changed;
        Ok(changed)
    }

    pub fn draw_delay(&self) -> Duration {
        let Speed { min_ms, max_ms, .. } = *self.speed.read();
        Duration::from_micros(fastrand::u64(u64::from(min_ms) * 1000..=u64::from(max_ms) * 1000))
    }

    /// Waits until `bytes` more may pass under both caps. `clock` is the request's own schedule.
    pub async fn pace(&self, clock: &mut Instant, bytes: u64) {
        let speed = *self.speed.read();
        let earliest = Instant::now() - BURST;
        let book = |free: &mut Instant, mbps: u32| {
            let nanoseconds = (bytes * 1000).checked_div(mbps.into()).unwrap_or(0);
            *free = earliest.max(*free) + Duration::from_nanos(nanoseconds);
            *free
        };
        let link_due = book(&mut self.link_free.lock(), speed.total_mbps);
        wait_until(book(clock, speed.request_mbps).max(link_due)).await;
    }
}

pub async fn wait_until(due: Instant) {
    if due > Instant::now() + TIMER_LAG {
        tokio::time::sleep_until(due - TIMER_LAG).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_tighter_cap_sets_the_pace() {
        for (requests, expected_ms) in [(1, 100), (8, 400)] {
            let speed = Speed { request_mbps: 10, total_mbps: 20, ..Speed::default() };
            let (pacer, start) = (Pacer::new(speed).unwrap(), Instant::now());
            let transfer = || async {
                let mut clock = Instant::now();
                for _ in 0..10 {
                    pacer.pace(&mut clock, 100_000).await;
                }
            };
            futures::future::join_all((0..requests).map(|_| transfer())).await;
            assert!(start.elapsed().as_millis().abs_diff(expected_ms) <= 2);
        }
    }

    #[test]
    fn delays_fill_their_range() {
        let pacer = Pacer::new(Speed { min_ms: 30, max_ms: 120, ..Speed::default() }).unwrap();
        fastrand::seed(1);
        let delays: Vec<_> = (0..10_000).map(|_| pacer.draw_delay().as_millis()).collect();
        assert_eq!((delays.iter().min(), delays.iter().max()), (Some(&30), Some(&119)));
    }
}
