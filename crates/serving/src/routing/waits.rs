//! How long calls wait before this node's threads run at all, beside how long they do on the usual node.
//! That tells of a host which takes the node's cores away. A queue of searches does not count.
//!
//! A coordinator has too few replies to tell such a node from an unlucky call. The node itself sees all of
//! its calls, so it tells their mean wait in each reply. Each call in turn tells the mean of those.

use std::time::{Duration, Instant};

use crate::fading::FadingMean;

/// A node's mean is over about this long.
pub(super) const WAIT_MEMORY: Duration = Duration::from_secs(3);
/// No call counts for a longer wait.
const LONGEST: Duration = Duration::from_millis(100);
/// It takes about so many calls to prove anything. A node's mean has as many more that did not wait.
/// The usual wait is of no more, so that it keeps up when all nodes get busy at once.
const CALLS: f64 = 32.0;
/// A mean wait is too long beyond so many times the usual one, and this much more.
const TIMES_USUAL: f64 = 1.5;
const HARMLESS: Duration = Duration::from_millis(2);
/// A node lags behind once that has lasted for so long. It no longer does when it has had no call for
/// a quarter of this, since there may be no other node left to take its queries.
const LASTING: Duration = Duration::from_secs(1);

/// The waits that one node knows of, in seconds.
pub struct Waits {
    own: FadingMean,
    of_callees: FadingMean,
    /// The usual wait, by this node's callers. Its own callees tell it nothing once it gets no queries.
    usual: FadingMean,
    /// Its own mean on the way that the usual one takes, through a slow caller's mean and then this node's.
    echo: [FadingMean; 2],
    kept_up_at: Instant,
}

impl Waits {
    /// Those of a node that has had no call.
    pub fn new(now: Instant) -> Self {
        let none = FadingMean::new(now);
        Self { own: none, of_callees: none, usual: none, echo: [none; 2], kept_up_at: now }
    }

    /// Takes in that a call has `waited` here, whose caller told of this `usual` wait.
    pub fn note_call(&mut self, waited: Duration, usual: Duration, now: Instant) {
        self.own.add(waited.min(LONGEST).as_secs_f64(), now, WAIT_MEMORY);
        add_recent(&mut self.usual, usual, now);
        let (own, [told, heard]) = (self.own(now), &mut self.echo);
        told.add(own.as_secs_f64(), now, LASTING);
        add_recent(heard, Duration::from_secs_f64(told.unfaded()), now);
        if excess(own, self.usual).is_zero() {
            self.kept_up_at = now;
        }
    }

    /// Takes in the mean wait that a reply has told of. Returns by how much that is too long.
    pub fn note_reply(&mut self, mean_wait: Duration, now: Instant) -> Duration {
        add_recent(&mut self.of_callees, mean_wait, now);
        excess(mean_wait, self.of_callees)
    }

    /// What its replies tell: the mean wait of its recent calls.
    pub fn own(&self, now: Instant) -> Duration {
        Duration::from_secs_f64(self.own.among(CALLS, now, WAIT_MEMORY))
    }

    /// What its calls tell: the mean of what the last replies told.
    pub fn of_callees(&self) -> Duration {
        Duration::from_secs_f64(self.of_callees.unfaded())
    }

    /// Whether other nodes would coordinate its queries far sooner. However busy the cluster is, that cannot
    /// hold for all of its nodes.
    pub fn lags_behind(&self, now: Instant) -> bool {
        let called_at = self.own.count.since;
        // The usual wait is old news, so a wait that rises on all nodes seems too long on each at first.
        let as_old = Duration::from_secs_f64(self.echo[1].unfaded());
        called_at > self.kept_up_at + LASTING
            && now < called_at + LASTING / 4
            && !excess(as_old, self.usual).is_zero()
    }
}

fn add_recent(usual: &mut FadingMean, wait: Duration, now: Instant) {
    usual.limit(CALLS);
    usual.add(wait.as_secs_f64(), now, LASTING);
}

fn excess(wait: Duration, usual: FadingMean) -> Duration {
    wait.saturating_sub(Duration::from_secs_f64(TIMES_USUAL * usual.unfaded()) + HARMLESS)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    /// The nodes that ever lag if, after a calm time, calls wait on each for so long. The first one calls
    /// each that has a wait 100 times a second.
    fn lagging(waits_ms: &[Option<u64>]) -> Vec<usize> {
        lagging_at(100, waits_ms)
    }

    fn lagging_at(calls_a_second: u32, waits_ms: &[Option<u64>]) -> Vec<usize> {
        let (mut now, mut lagging) = (Instant::now(), Vec::new());
        let mut nodes = waits_ms.iter().map(|_| Waits::new(now)).collect_vec();
        for step in 0..1500 {
            now += Duration::from_secs(1) / calls_a_second;
            for (node, ms) in waits_ms.iter().enumerate().filter_map(|it| Some((it.0, (*it.1)?))) {
                let waited = Duration::from_millis(if step < 500 { 1 } else { ms });
                let usual = nodes[0].of_callees();
                nodes[node].note_call(waited, usual, now);
                let told = nodes[node].own(now);
                nodes[0].note_reply(told, now);
            }
            lagging.extend(nodes.iter().positions(|node| node.lags_behind(now)));
        }
        lagging.into_iter().unique().collect()
    }

    /// H454.
    #[test]
    fn only_a_node_that_waits_for_far_longer_than_most_lags_behind() {
        assert_eq!(lagging(&[4, 5, 30, 3, 6, 4].map(Some)), [2]);
        assert_eq!(lagging(&[0, 0, 3, 0, 0, 0].map(Some)), [0; 0]);
    }

    #[test]
    fn trouble_that_all_called_nodes_share_makes_none_lag_even_as_it_begins() {
        assert_eq!(lagging(&[300, 80, 900, 200].map(Some)), [0; 0]);
        assert_eq!(lagging(&[None, Some(40), Some(50), None, None]), [0; 0]);
    }

    #[test]
    fn h792_shared_trouble_makes_none_lag_at_any_rate_of_calls() {
        for rate in [1, 5, 10, 15, 25, 40, 100, 1000] {
            for nodes in 1..=6 {
                assert_eq!(lagging_at(rate, &vec![Some(40); nodes]), [0; 0], "{rate} {nodes}");
            }
        }
    }

    #[test]
    fn a_node_that_no_other_calls_does_not_lag() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut waits = Waits::new(start);
        for call in 0..200 {
            waits.note_call(second, Duration::ZERO, start + call * second / 100);
        }
        assert!(waits.lags_behind(start + 2 * second) && !waits.lags_behind(start + 3 * second));
    }
}
