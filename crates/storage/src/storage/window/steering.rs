//! Sizes a window by the store's delay above its quickest.
//!
//! All who share a store see the same delay, so all shrink their windows together. The queue that then
//! drains shows each of them again how quick the store is. journal/one-window-a-store.md has the options.

use std::time::Duration;

use tokio::time::Instant;

/// A smaller request counts as this large, since a store is also limited in requests.
const LEAST_COST: u64 = 32 << 10;
/// Hundreds of processes may begin at once, before any knows how slow the store is.
const FIRST_BYTES: u64 = 16 * LEAST_COST;
/// A reply may wait in the store's queue for this long, plus a quarter of the time that it takes without one.
/// That must stay well below the second after which a silent indexer is taken for dead.
const QUEUE_TIME: Duration = Duration::from_millis(250);
/// A queue delays every reply, and chance only some. So the least delay of so many counts.
const RECENT_REPLIES: usize = 8;
/// A store can become slower for good, so its quickest replies are forgotten after one to two periods. A
/// period lasts this long for each user of the store, since the queue of many drains seldom,
const MEMORY_A_USER: Duration = Duration::from_secs(3);
/// and this long at most, or while the window is wide enough to cause a queue itself.
const LONGEST_MEMORY: Duration = Duration::from_secs(300);
/// The mean pause between two requests, at most.
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// Each class of requests is twice as large as the one before.
const CLASSES: usize = 16;

/// Which way a request's bytes go. Writes are sent first, since they end work that is under way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Way {
    Write,
    Read,
}

/// A request that the store has answered.
pub struct Reply {
    pub way: Way,
    pub cost: u64,
    pub took: Duration,
}

/// What a request of so many `bytes` takes of a window.
pub fn cost_of(bytes: u64) -> u64 {
    bytes.max(LEAST_COST)
}

/// A window's size, and what it follows from.
#[derive(Clone)]
pub struct Steering {
    bytes: u64,
    /// By way.
    quickest: [Quickest; 2],
    /// The delays of the latest replies, the last one first.
    delays: [Duration; RECENT_REPLIES],
}

impl Default for Steering {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, quickest: Default::default(), delays: Default::default() }
    }
}

impl Steering {
    /// What may be under way at once. One request always may.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// That of a new window on the same store. It is no larger than this one, or than any that begins.
    pub fn offshoot(&self) -> Self {
        Self { bytes: self.bytes.min(FIRST_BYTES), ..self.clone() }
    }

    /// Takes in a reply, and returns for how long its turn stays taken. A round of replies without delay
    /// doubles a window that `is_full`, and a round of late ones halves any.
    pub fn note_reply(&mut self, reply: Reply, is_full: bool, other_users: u32) -> Duration {
        let Reply { way, cost, took } = reply;
        let has_backed_off = self.bytes <= cost.max(FIRST_BYTES);
        let users = if has_backed_off { other_users.saturating_add(1) } else { u32::MAX };
        let memory = MEMORY_A_USER.saturating_mul(users).min(LONGEST_MEMORY);
        let quickest = self.quickest[way as usize].with(cost, took, memory);
        self.delays.rotate_right(1);
        self.delays[0] = took - quickest;
        let delay = self.delays.into_iter().fold(took, Duration::min);
        let room = 1.0 - delay.div_duration_f64(QUEUE_TIME + quickest / 4);
        if room < 0.0 {
            self.bytes -= cost.min(self.bytes) / 2;
            return self.pause(cost, took);
        }
        if is_full {
            self.bytes += (cost as f64 * room) as u64;
        }
        Duration::ZERO
    }

    /// The same for a read that has timed out. It may be one stalled file or an outage, so it brings
    /// the window no lower than half a request.
    pub fn note_timeout(&mut self, cost: u64, took: Duration) -> Duration {
        self.bytes = (self.bytes / 2).max(self.bytes.min(cost / 2));
        self.pause(cost, took)
    }

    /// A window that is smaller than its request is open for only that share of the time.
    fn pause(&self, cost: u64, took: Duration) -> Duration {
        let pause_s = took.as_secs_f64() * (cost as f64 / self.bytes as f64 - 1.0);
        let mean_s = pause_s.clamp(0.0, LONGEST_PAUSE.as_secs_f64());
        Duration::from_secs_f64(mean_s * (0.5 + fastrand::f64()))
    }
}

/// The quickest recent reply of each class.
#[derive(Clone, Default)]
struct Quickest {
    /// Those of this period, and those of the last.
    periods: [[Option<Duration>; CLASSES]; 2],
    began_at: Option<Instant>,
}

impl Quickest {
    /// Adds a reply, and returns the least time that a request of its cost is known to need. That is no
    /// more than a larger one has taken, or a smaller one for each of its bytes.
    fn with(&mut self, cost: u64, took: Duration, period: Duration) -> Duration {
        if self.began_at.is_none_or(|at| at.elapsed() > period) {
            self.periods = [[None; CLASSES], self.periods[0]];
            self.began_at = Some(Instant::now());
        }
        let class = ((cost / LEAST_COST).ilog2() as usize).min(CLASSES - 1);
        let known = &mut self.periods[0][class];
        *known = Some(known.map_or(took, |known| known.min(took)));
        let all = self.periods.iter().flat_map(|period| period.iter().enumerate());
        let bounds = all.filter_map(|(of, time)| Some((*time)? * (1 << class.saturating_sub(of))));
        bounds.fold(took, Duration::min)
    }
}
