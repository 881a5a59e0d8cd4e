//! How fast a node reads the store for what no query is waiting for.
//!
//! A store limits the requests of all its clients together, and tells of the limit only by refusing
//! some, those of queries too. So such reads start slowly, speed up, and give way at the first refusal.

use std::time::{Duration, Instant};

/// Reads a second: after a rest at most, and at any time at least and at most.
const FIRST_RATE: f64 = 16.0;
const LEAST_RATE: f64 = 1.0;
const GREATEST_RATE: f64 = 2000.0;
/// What a read adds to the rate, which thus doubles in a third of a second, or else in three seconds.
const BOLD_GROWTH: f64 = 2.0;
const WARY_GROWTH: f64 = 0.25;
const WARY_FOR: Duration = Duration::from_secs(30);
/// After a refusal, the queries get this long to repeat their reads.
const REST: Duration = Duration::from_secs(1);

/// The turns of one node's reads.
pub struct ReadPace {
    per_second: f64,
    next_at: Instant,
    refusals: u64,
    /// When it last gave way.
    refused_at: Option<Instant>,
    has_just_rested: bool,
}

impl ReadPace {
    /// That of a node which has read nothing.
    pub fn new(now: Instant) -> Self {
        let (per_second, next_at) = (FIRST_RATE, now);
        Self { per_second, next_at, refusals: 0, refused_at: None, has_just_rested: false }
    }

    /// Takes the turn of one read, or else says when to ask again. The store has made so many
    /// `refusals` of any of this node's requests. If no node `is_serving`, no query needs the store.
    pub fn take(&mut self, refusals: u64, is_serving: bool, now: Instant) -> Result<(), Instant> {
        if now < self.next_at {
            return Err(self.next_at);
        }
        let was_idle = now > self.next_at + REST;
        let is_refused = std::mem::replace(&mut self.refusals, refusals) < refusals && !was_idle;
        // One read follows each rest, so that a store which always refuses a few is still read.
        self.has_just_rested = is_refused && !self.has_just_rested;
        if self.has_just_rested {
            self.per_second = LEAST_RATE.max(self.per_second / 4.0);
            (self.refused_at, self.next_at) = (Some(now), now + REST);
            return Err(self.next_at);
        }
        let is_wary = self.refused_at.is_some_and(|at| now < at + WARY_FOR);
        self.per_second = GREATEST_RATE.min(match (is_wary, is_serving) {
            (false, false) => GREATEST_RATE,
            _ if was_idle => self.per_second.min(FIRST_RATE),
            (true, _) => self.per_second + WARY_GROWTH,
            (false, true) => self.per_second + BOLD_GROWTH,
        });
        // Timers are coarser than the gap between quick reads, so a little lateness is made up for.
        let lateness = (now - self.next_at).min(Duration::from_millis(10));
        self.next_at = now - lateness + Duration::from_secs_f64(1.0 / self.per_second);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A store takes `limit` reads a second, with a second's worth in reserve, and queries use over
    /// half of that. Returns the paced reads of a minute, and the share of the queries' that failed.
    fn beside_queries(nodes: usize, limit: f64) -> (f64, f64) {
        let (start, mut random) = (Instant::now(), fastrand::Rng::with_seed(1));
        let mut nodes: Vec<_> = (0..nodes).map(|_| (ReadPace::new(start), 0)).collect();
        let (mut reserve, mut paced, mut queries, mut failed) = (limit, 0.0, 0.0, 0.0);
        for step in 0..600_000 {
            let now = start + Duration::from_micros(100 * step);
            reserve = limit.min(reserve + limit / 1e4);
            let mut read = || (reserve >= 1.0).then(|| reserve -= 1.0).is_some();
            if random.f64() < 0.55 * limit / 1e4 {
                (queries, failed) = (queries + 1.0, failed + f64::from(!read()));
            }
            for (pace, refusals) in &mut nodes {
                if pace.take(*refusals, true, now).is_ok() {
                    if read() { paced += 1.0 } else { *refusals += 1 }
                }
            }
        }
        (paced, failed / queries)
    }

    #[test]
    fn reads_take_much_of_what_queries_leave_of_a_stores_limit_and_few_queries_are_refused() {
        for (nodes, limit) in [(1, 22.0), (4, 22.0), (1, 1000.0), (30, 5500.0)] {
            let (paced, failed) = beside_queries(nodes, limit);
            let used = paced / (60.0 * 0.45 * limit);
            assert!(used > 0.6 && failed < 0.08, "{nodes} nodes, {limit}: {used} {failed}");
        }
    }

    #[test]
    fn a_store_that_keeps_refusing_is_still_read() {
        let (start, mut reads) = (Instant::now(), 0);
        let mut pace = ReadPace::new(start);
        for ms in 0..60_000 {
            reads += u32::from(pace.take(ms, true, start + Duration::from_millis(ms)).is_ok());
        }
        assert!((25..=60).contains(&reads), "{reads}");
    }
}
