//! Admits the queries that a node can finish, and sheds the rest.
//!
//! Most of a query's time is spent waiting for the store, so the number in flight says little about
//! load. The signal is how late the runtime wakes a sleeping task: work that is always queued means
//! that the cores are full. The bound on queries in flight then shrinks, and otherwise it grows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use foldhash::HashMap;
use lakepin_cluster::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::api::{ErrorCode, QueryError};

const FEWEST_IN_FLIGHT: usize = 16;
const MOST_IN_FLIGHT: usize = 2048;
const PROBE_EVERY: Duration = Duration::from_millis(10);
/// A queue must stand through this many probes, so that one pause sheds nothing.
const PROBES_PER_VERDICT: usize = 6;
/// A query waits in about eight such queues, one after another.
const TOLERATED_DELAY: Duration = Duration::from_millis(12);
const HOT_FOR: Duration = Duration::from_secs(30);
const HEDGE_SPACING: Duration = Duration::from_millis(50);

/// A node's bound on the queries that it coordinates at once.
pub struct Admission {
    in_flight: AtomicUsize,
    bound: AtomicUsize,
    congested: AtomicBool,
    /// When each peer last said that it was congested.
    hot_peers: Mutex<HashMap<NodeId, Instant>>,
    busy: Notify,
    hedged_at: Mutex<Option<Instant>>,
}

/// One admitted query.
pub struct Ticket<'a>(&'a Admission);

impl Admission {
    pub fn start() -> Arc<Self> {
        let admission = Arc::new(Self {
            in_flight: AtomicUsize::new(0),
            bound: AtomicUsize::new(MOST_IN_FLIGHT),
            congested: AtomicBool::new(false),
            hot_peers: Mutex::default(),
            busy: Notify::new(),
            hedged_at: Mutex::default(),
        });
        tokio::spawn(admission.clone().steer());
        admission
    }

    pub fn admit(&self) -> Result<Ticket<'_>, QueryError> {
        let ticket = Ticket(self);
        if self.in_flight.fetch_add(1, Relaxed) >= self.bound.load(Relaxed) {
            return Err(
                ErrorCode::Overloaded.because("this node has all the queries that it can finish")
            );
        }
        Ok(ticket)
    }

    /// Whether this node's cores are full. Asking keeps the measurement going.
    pub fn is_congested(&self) -> bool {
        self.busy.notify_one();
        self.congested.load(Relaxed)
    }

    /// Whether a slow call may be doubled. When all are slow, that would only add to the cause.
    pub fn may_hedge(&self) -> bool {
        let mut hedged_at = self.hedged_at.lock();
        let may = !self.is_congested() && hedged_at.is_none_or(|at| at.elapsed() > HEDGE_SPACING);
        if may {
            *hedged_at = Some(Instant::now());
        }
        may
    }

    /// Peers never shed a query that is under way, so their congestion counts as this node's.
    pub fn note_congested_peer(&self, peer: NodeId) {
        self.hot_peers.lock().insert(peer, Instant::now());
    }

    /// The peers that were congested lately.
    pub fn hot_peers(&self) -> Vec<NodeId> {
        let mut peers = self.hot_peers.lock();
        peers.retain(|_, congested_at| congested_at.elapsed() < HOT_FOR);
        peers.keys().copied().collect()
    }

    async fn steer(self: Arc<Self>) {
        loop {
            let (began, mut least_delay) = (Instant::now(), Duration::MAX);
            for _ in 0..PROBES_PER_VERDICT {
                let due = Instant::now() + PROBE_EVERY;
                sleep(PROBE_EVERY).await;
                least_delay = least_delay.min(due.elapsed());
            }
            let congested = least_delay > TOLERATED_DELAY;
            self.congested.store(congested, Relaxed);
            let of_peers =
                if self.hot_peers.lock().values().any(|at| *at >= began) { 1.0 } else { 0.0 };
            let excess = least_delay.div_duration_f64(TOLERATED_DELAY).max(of_peers);
            let bound = next_bound(self.bound.load(Relaxed), self.in_flight.load(Relaxed), excess);
            self.bound.store(bound, Relaxed);
            if bound == MOST_IN_FLIGHT && !congested {
                self.busy.notified().await;
            }
        }
    }
}

/// `excess` is the standing delay as a multiple of the tolerated one. The longer, the deeper the cut.
fn next_bound(bound: usize, in_flight: usize, excess: f64) -> usize {
    let next = match excess {
        ..1.0 => bound + bound / 16 + 1,
        _ => (bound.min(in_flight) as f64 * (0.9 / excess.sqrt()).max(0.5)) as usize,
    };
    next.clamp(FEWEST_IN_FLIGHT, MOST_IN_FLIGHT)
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.in_flight.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn sheds_past_its_bound_and_admits_again() {
        let admission = Admission::start();
        let mut tickets: Vec<_> = (0..MOST_IN_FLIGHT).map(|_| admission.admit().unwrap()).collect();
        assert_eq!(admission.admit().err().unwrap().code, ErrorCode::Overloaded);
        tickets.pop();
        assert!(admission.admit().is_ok());
    }

    #[test]
    fn the_bound_falls_below_the_load_that_filled_the_cores_and_recovers() {
        let cut = next_bound(MOST_IN_FLIGHT, 400, 1.0);
        assert!(cut < 400 && next_bound(MOST_IN_FLIGHT, 400, 3.0) < cut);
        assert_eq!((0..100).fold(cut, |bound, _| next_bound(bound, 400, 1.0)), FEWEST_IN_FLIGHT);
        assert_eq!((0..100).fold(cut, |bound, _| next_bound(bound, 0, 0.1)), MOST_IN_FLIGHT);
    }
}
