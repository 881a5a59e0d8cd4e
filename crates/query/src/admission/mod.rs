//! Admits the queries that a node can finish, and sheds the rest.
//!
//! Most of a query's time is spent waiting for the store, so the number in flight says little about
//! load. The signal is time spent in queues: on the way to and from each peer, and for this node, how
//! late its runtime wakes a sleeping task. A queue that stands means that some node's cores are full.
//! The bound on queries in flight then shrinks. Otherwise it grows while queries wait for it, so a
//! burst waits here, where it holds up no other node's queries.

mod places;
mod queues;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakepin_cluster::NodeId;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::{ErrorCode, QueryError};
use places::{Place, Places};
use queues::Queues;

const FEWEST_IN_FLIGHT: usize = 16;
/// The bound of a quiet node.
const RESTING_IN_FLIGHT: usize = 64;
const MOST_IN_FLIGHT: usize = 2048;
/// While no query waits, the bound sinks to this many times the queries in flight.
const HEADROOM: usize = 3;
const PROBE_EVERY: Duration = Duration::from_millis(10);
const ROUND: Duration = Duration::from_millis(50);
/// A queue stands once it has lasted this many rounds. One pause lasts one.
const ROUNDS_TO_STAND: u32 = 2;
/// The bound stays high enough for the best recent rate of answers, if each takes this long.
const QUERY_TIME: Duration = Duration::from_millis(200);
/// A query waits this long to be admitted, which lets a burst or a failover pass.
const PATIENCE: Duration = Duration::from_secs(1);
/// For that time after a refusal or an overlong line, it waits only this long.
const PATIENCE_WHILE_SHEDDING: Duration = Duration::from_millis(20);
/// While a node is congested, a line of this many queries a place would take half that patience.
const LONGEST_LINE: usize = 2;
const HEDGE_SPACING: Duration = Duration::from_millis(50);

/// A node's bound on the queries that it coordinates at once.
pub struct Admission {
    me: NodeId,
    places: Places,
    in_flight: AtomicUsize,
    finished: AtomicUsize,
    overrun_at: Mutex<Option<Instant>>,
    queues: Mutex<Queues>,
    busy: Notify,
    hedged_at: Mutex<Option<Instant>>,
}

/// One admitted query.
pub struct Ticket<'a> {
    admission: &'a Admission,
    _place: Place<'a>,
}

impl Admission {
    pub fn start(me: NodeId) -> Arc<Self> {
        let admission = Arc::new(Self {
            me,
            places: Places::new(RESTING_IN_FLIGHT),
            in_flight: AtomicUsize::new(0),
            finished: AtomicUsize::new(0),
            overrun_at: Mutex::default(),
            queues: Mutex::new(Queues::new(me)),
            busy: Notify::new(),
            hedged_at: Mutex::default(),
        });
        tokio::spawn(admission.clone().steer());
        admission
    }

    pub async fn admit(&self, deadline: Instant) -> Result<Ticket<'_>, QueryError> {
        self.busy.notify_one();
        let patience = if self.is_shedding() { PATIENCE_WHILE_SHEDDING } else { PATIENCE };
        let patient_until = Instant::now() + patience;
        let Ok(_place) = timeout_at(patient_until.min(deadline), self.places.take()).await else {
            if patient_until <= deadline {
                *self.overrun_at.lock() = Some(Instant::now());
            }
            let cause = "this node has all the queries that it can finish";
            return Err(ErrorCode::Overloaded.because(cause));
        };
        self.in_flight.fetch_add(1, Relaxed);
        Ok(Ticket { admission: self, _place })
    }

    fn is_shedding(&self) -> bool {
        self.overrun_at.lock().is_some_and(|at| at.elapsed() < PATIENCE)
    }

    /// Notes the part of a call to `node` that was not spent on its answer. Nodes never shed a query
    /// that is under way, so their queues count against the coordinator's bound.
    pub fn note_delay(&self, node: NodeId, delay: Duration) {
        self.queues.lock().note(node, delay);
    }

    /// Whether `node` is known to be working through a queue, which would explain its silence.
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.queues.lock().is_congested(node)
    }

    /// The nodes that were congested lately, while others were not.
    pub fn hot_nodes(&self) -> Vec<NodeId> {
        self.queues.lock().hot_nodes()
    }

    /// Whether a slow call may be doubled. When all are slow, that would only add to the cause.
    pub fn may_hedge(&self) -> bool {
        let mut hedged_at = self.hedged_at.lock();
        let is_full = self.places.are_all_taken() || self.is_shedding();
        let may = !is_full && hedged_at.is_none_or(|at| at.elapsed() > HEDGE_SPACING);
        if may {
            *hedged_at = Some(Instant::now());
        }
        may
    }

    async fn steer(self: Arc<Self>) {
        let (mut bound, mut sustained) = (RESTING_IN_FLIGHT, 0);
        loop {
            let began = Instant::now();
            self.finished.store(0, Relaxed);
            while began.elapsed() < ROUND {
                let due = Instant::now() + PROBE_EVERY;
                sleep(PROBE_EVERY).await;
                self.note_delay(self.me, due.elapsed());
            }
            let standing = self.queues.lock().end_round();
            let finished = self.finished.load(Relaxed) as f64;
            let latest = (finished * QUERY_TIME.div_duration_f64(began.elapsed())) as usize;
            // A stall lowers the rate for a moment, which says nothing of what the cores can do.
            sustained = latest.max(sustained * 31 / 32);
            let in_flight = self.in_flight.load(Relaxed);
            let next = next_bound(bound, in_flight, standing, sustained);
            self.places.resize(std::mem::replace(&mut bound, next), next);
            if self.places.waiting() > LONGEST_LINE * bound && self.queues.lock().is_any_congested()
            {
                *self.overrun_at.lock() = Some(Instant::now());
            }
            if bound == RESTING_IN_FLIGHT && in_flight == 0 {
                self.busy.notified().await;
            }
        }
    }
}

/// A cut shows only once the queue has drained, so cuts stop at what keeps the cores `sustained`.
fn next_bound(bound: usize, in_flight: usize, late_rounds: u32, sustained: usize) -> usize {
    let next = match late_rounds {
        0 if in_flight >= bound => bound + bound / 4,
        0 => (bound + bound / 12)
            .min((bound - bound / 32).max(HEADROOM * in_flight).max(RESTING_IN_FLIGHT)),
        1..ROUNDS_TO_STAND => bound,
        _ => (bound.min(in_flight) * 7 / 8).max(sustained.min(bound)),
    };
    next.clamp(FEWEST_IN_FLIGHT, MOST_IN_FLIGHT)
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.admission.in_flight.fetch_sub(1, Relaxed);
        self.admission.finished.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, try_join_all};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_waits_and_is_admitted_and_past_the_limit_refusals_are_quick() {
        let admission = Admission::start(NodeId(([127, 0, 0, 1], 1).into()));
        let admit = || admission.admit(Instant::now() + 10 * PATIENCE);
        let mut tickets = try_join_all((0..MOST_IN_FLIGHT).map(|_| admit())).await.unwrap();
        for patience in [PATIENCE, PATIENCE_WHILE_SHEDDING] {
            let asked_at = Instant::now();
            assert_eq!(admit().await.err().unwrap().code, ErrorCode::Overloaded);
            assert_eq!(asked_at.elapsed(), patience);
        }
        tickets.pop();
        assert!(admit().await.is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn behind_a_long_line_for_full_cores_even_the_first_refusal_is_quick() {
        let [me, peer] = [1, 2].map(|port| NodeId(([127, 0, 0, 1], port).into()));
        let admission = Admission::start(me);
        let admit = || admission.admit(Instant::now() + 10 * PATIENCE);
        let late_comer = async {
            admission.note_delay(peer, Duration::ZERO);
            for _ in 0..60 {
                admission.note_delay(peer, ROUND);
                sleep(PROBE_EVERY).await;
            }
            let asked_at = Instant::now();
            assert_eq!(admit().await.err().unwrap().code, ErrorCode::Overloaded);
            assert_eq!(asked_at.elapsed(), PATIENCE_WHILE_SHEDDING);
        };
        tokio::join!(join_all((0..10 * RESTING_IN_FLIGHT).map(|_| admit())), late_comer);
    }

    #[test]
    fn the_bound_falls_to_what_the_cores_sustain_and_recovers() {
        let cut = |bound, _| next_bound(bound, 400, ROUNDS_TO_STAND, 120);
        assert_eq!(next_bound(MOST_IN_FLIGHT, 400, 1, 120), MOST_IN_FLIGHT);
        assert_eq!((0..100).fold(MOST_IN_FLIGHT, cut), 120);
        assert_eq!((0..100).fold(120, |bound, _| next_bound(bound, bound, 0, 0)), MOST_IN_FLIGHT);
        for (from, in_flight, rest) in [(16, 0, 64), (MOST_IN_FLIGHT, 0, 64), (120, 100, 300)] {
            assert_eq!((0..200).fold(from, |bound, _| next_bound(bound, in_flight, 0, 0)), rest);
        }
    }
}
