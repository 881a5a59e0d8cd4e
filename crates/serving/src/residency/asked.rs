//! What a node remembers of the calls that it has taken for a part.

use std::time::{Duration, Instant};

use crate::placement::Standing;

/// A part that a node has not been asked about for this long is being answered elsewhere.
const ASKED_FOR: Duration = Duration::from_secs(2);
/// A part that a node has not been asked about for this long gives way to one that is in use. It is
/// long, so that parts which are used in turn do not displace each other at every turn.
const USED_FOR: Duration = Duration::from_secs(600);
/// A copy that queries are missing moves so many bytes a second.
const COPY_RATE: f64 = 400e6;
/// Any copy takes a few waves, and so about as long as so many bytes would at that rate.
const LEAST_COPY_BYTES: u64 = 120_000_000;
/// A cold call waits this long for the store anyway.
const WAVE: Duration = Duration::from_millis(120);

/// An unbroken series of calls for one part.
#[derive(Debug, Clone, Copy)]
pub struct Asked {
    first: Instant,
    last: Instant,
    /// As of the last call.
    calls_per_second: f64,
    /// Whether the last had to read the store.
    pub was_cold: bool,
}

impl Asked {
    /// The series after so many more `calls`.
    pub fn again(earlier: Option<Self>, calls: u32, now: Instant, was_cold: bool) -> Self {
        let first = earlier.filter(|it| it.is_recent(now)).map_or(now, |it| it.first);
        let calls_per_second =
            f64::from(calls) + earlier.map_or(0.0, |it| it.calls_per_second(now));
        Self { first, last: now, calls_per_second, was_cold }
    }

    /// The rate of the calls of the last second or so.
    pub fn calls_per_second(&self, now: Instant) -> f64 {
        self.calls_per_second * (-now.saturating_duration_since(self.last).as_secs_f64()).exp()
    }

    /// Whether the node should plan again at once, now that the series has grown from `earlier` to this.
    /// It should when the calls turn cold, and whenever cold ones have lasted twice as long, since a
    /// larger part is then worth its copy.
    pub fn is_news(&self, earlier: Option<Self>) -> bool {
        let state = |it: Self| {
            (it.was_cold, it.first, (it.lasted().div_duration_f64(WAVE) as u64).checked_ilog2())
        };
        self.was_cold && earlier.map(state) != Some(state(*self))
    }

    /// Whether the series is still going on.
    pub fn is_recent(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.last) < ASKED_FOR
    }

    /// Whether queries are being answered from the node's copy.
    pub fn is_relied_on(&self, now: Instant) -> bool {
        self.is_recent(now) && !self.was_cold
    }

    /// Whether the part still counts as in use. After that the series can be forgotten.
    pub fn is_in_use(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.last) < USED_FOR
    }

    /// Whether a node of this `standing` should hold all the part's `bytes`. Any but the first owner copies
    /// them only once the calls have lasted as long as that takes, since the first may just have paused.
    pub fn is_worth_holding(&self, standing: Standing, bytes: u64) -> bool {
        let bytes = if standing == Standing::Other { bytes.max(LEAST_COPY_BYTES) } else { bytes };
        let copied = COPY_RATE * self.lasted().as_secs_f64();
        standing == Standing::First || !self.was_cold || bytes as f64 <= copied
    }

    fn lasted(&self) -> Duration {
        self.last - self.first + WAVE
    }
}

/// Whether a node is to hold its share of a replica.
#[derive(Clone, Default)]
pub struct Demand {
    calls: Option<Asked>,
    /// The last series that lasted.
    needed: Option<Asked>,
}

impl Demand {
    /// Takes in that a coordinator's load has called for it, and returns whether the node should now plan
    /// again. Once is no reason for a copy, since a coordinator only guesses that the owners need help.
    pub fn note_call(&mut self, now: Instant) -> bool {
        let (was_needed, calls) = (self.is_needed(now), Asked::again(self.calls, 1, now, false));
        self.calls = Some(calls);
        self.needed = self.calls.filter(|calls| calls.lasted() > ASKED_FOR).or(self.needed);
        self.is_needed(now) && !was_needed
    }

    /// Takes in a call that it has answered. That keeps a replica, and starts none.
    pub fn note_use(&mut self, now: Instant) {
        if self.is_needed(now) {
            self.needed = Some(Asked::again(None, 1, now, false));
        }
    }

    /// Whether it is to.
    pub fn is_needed(&self, now: Instant) -> bool {
        self.needed.is_some_and(|calls| calls.is_in_use(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_plans_soon_after_a_copy_has_become_worth_it_but_not_for_every_call() {
        let (start, large) = (Instant::now(), 200 << 20);
        let (mut earlier, mut plans) = (None, Vec::new());
        for ms in 0..1000 {
            let asked = Asked::again(earlier, 1, start + Duration::from_millis(ms), true);
            plans.extend(
                asked.is_news(earlier).then(|| asked.is_worth_holding(Standing::Owner, large)),
            );
            earlier = Some(asked);
        }
        assert_eq!(plans, [false, false, false, true]);
    }

    #[test]
    fn a_large_part_is_copied_only_for_calls_that_go_on() {
        use Standing::*;
        let (start, second, large) = (Instant::now(), Duration::from_secs(1), 500 << 20);
        let once = Asked::again(None, 1, start, true);
        assert!(once.is_worth_holding(Owner, 10 << 20) && !once.is_worth_holding(Owner, large));
        assert!(Asked::again(None, 1, start, false).is_worth_holding(Owner, large));
        assert!(once.is_worth_holding(First, large) && !once.is_worth_holding(Other, 10 << 20));
        let thrice =
            (1..3).fold(once, |it, at| Asked::again(Some(it), 1, start + at * second, true));
        assert!(thrice.is_worth_holding(Other, large));
        let much_later = Asked::again(Some(thrice), 1, start + 9 * second, true);
        assert!(!much_later.is_worth_holding(Owner, large));
    }

    /// H373.
    #[test]
    fn calls_that_a_node_answers_keep_its_replica_and_start_none() {
        let (start, mut demand) = (Instant::now(), Demand::default());
        let at = |second| start + Duration::from_secs(second);
        (0..9).for_each(|second| demand.note_use(at(second)));
        assert!(!demand.is_needed(at(9)));
        assert!((9..12).any(|second| demand.note_call(at(second))));
        demand.note_use(at(600));
        assert!(demand.is_needed(at(1100)) && !demand.is_needed(at(1300)));
    }
}
