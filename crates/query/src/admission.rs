//! Admits the queries that a node can finish, and sheds the rest.
//!
//! Most of a query's time is spent waiting for the store, so the number in flight says little about
//! load. The signal is time spent in queues: on the way to and from each peer, and for this node, how
//! late its runtime wakes a sleeping task. A queue that stands means that some node's cores are full.
//! The bound on queries in flight then shrinks, and otherwise it grows.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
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
const ROUND: Duration = Duration::from_millis(100);
/// A query waits in about six such queues, one after another.
const TOLERATED_DELAY: Duration = Duration::from_millis(25);
/// A queue must stand through this many rounds, so that one pause sheds nothing.
const ROUNDS_TO_STAND: u32 = 5;
/// The bound stays high enough for the best recent rate of answers, if each takes this long.
const QUERY_TIME: Duration = Duration::from_millis(260);
/// How fast a peer's shortest delay is forgotten, each round.
const DISTANCE_DRIFT: Duration = Duration::from_micros(200);
const CONGESTED_FOR: Duration = Duration::from_secs(2);
const HOT_FOR: Duration = Duration::from_secs(30);
const HEDGE_SPACING: Duration = Duration::from_millis(50);

/// A node's bound on the queries that it coordinates at once.
pub struct Admission {
    me: NodeId,
    in_flight: AtomicUsize,
    finished: AtomicUsize,
    bound: AtomicUsize,
    queues: Mutex<HashMap<NodeId, Queue>>,
    busy: Notify,
    hedged_at: Mutex<Option<Instant>>,
}

/// One admitted query.
pub struct Ticket<'a>(&'a Admission);

/// The delays that one node has caused lately.
#[derive(Default)]
struct Queue {
    /// The shortest, which is the network's and not a queue's.
    distance: Option<Duration>,
    late_this_round: u32,
    prompt_this_round: u32,
    late_rounds: u32,
    stood_at: Option<Instant>,
}

impl Admission {
    pub fn start(me: NodeId) -> Arc<Self> {
        let admission = Arc::new(Self {
            me,
            in_flight: AtomicUsize::new(0),
            finished: AtomicUsize::new(0),
            bound: AtomicUsize::new(MOST_IN_FLIGHT),
            queues: Mutex::default(),
            busy: Notify::new(),
            hedged_at: Mutex::default(),
        });
        tokio::spawn(admission.clone().steer());
        admission
    }

    pub fn admit(&self) -> Result<Ticket<'_>, QueryError> {
        self.busy.notify_one();
        let admit = |in_flight| (in_flight < self.bound.load(Relaxed)).then_some(in_flight + 1);
        self.in_flight.fetch_update(Relaxed, Relaxed, admit).map(|_| Ticket(self)).map_err(|_| {
            ErrorCode::Overloaded.because("this node has all the queries that it can finish")
        })
    }

    /// Notes the part of a call to `node` that was not spent on its answer. Nodes never shed a query
    /// that is under way, so their queues count against the coordinator's bound.
    pub fn note_delay(&self, node: NodeId, delay: Duration) {
        self.queues.lock().entry(node).or_default().note(delay);
    }

    /// Whether `node` is known to be working through a queue, which would explain its silence.
    pub fn is_congested(&self, node: NodeId) -> bool {
        self.queues.lock().get(&node).is_some_and(|queue| queue.stood_within(CONGESTED_FOR))
    }

    /// The nodes that were congested lately.
    pub fn hot_nodes(&self) -> Vec<NodeId> {
        let queues = self.queues.lock();
        let hot = queues.iter().filter(|(_, queue)| queue.stood_within(HOT_FOR));
        hot.map(|(node, _)| *node).collect()
    }

    /// Whether a slow call may be doubled. When all are slow, that would only add to the cause.
    pub fn may_hedge(&self) -> bool {
        let mut hedged_at = self.hedged_at.lock();
        let is_shedding = self.bound.load(Relaxed) < MOST_IN_FLIGHT;
        let may = !is_shedding && hedged_at.is_none_or(|at| at.elapsed() > HEDGE_SPACING);
        if may {
            *hedged_at = Some(Instant::now());
        }
        may
    }

    async fn steer(self: Arc<Self>) {
        let mut sustained = 0;
        loop {
            let began = Instant::now();
            self.finished.store(0, Relaxed);
            while began.elapsed() < ROUND {
                let due = Instant::now() + PROBE_EVERY;
                sleep(PROBE_EVERY).await;
                self.note_delay(self.me, due.elapsed());
            }
            let standing = self.queues.lock().values_mut().map(Queue::end_round).max();
            let finished = self.finished.load(Relaxed) as f64;
            let latest = (finished * QUERY_TIME.div_duration_f64(began.elapsed())) as usize;
            // A stall lowers the rate for a moment, which says nothing of what the cores can do.
            sustained = latest.max(sustained * 15 / 16);
            let (bound, in_flight) = (self.bound.load(Relaxed), self.in_flight.load(Relaxed));
            let bound = next_bound(bound, in_flight, standing.unwrap_or(0), sustained);
            self.bound.store(bound, Relaxed);
            if bound == MOST_IN_FLIGHT && in_flight == 0 {
                self.busy.notified().await;
            }
        }
    }
}

impl Queue {
    fn note(&mut self, delay: Duration) {
        let distance = self.distance.map_or(delay, |distance| distance.min(delay));
        self.distance = Some(distance);
        if delay - distance > TOLERATED_DELAY {
            self.late_this_round += 1;
        } else {
            self.prompt_this_round += 1;
        }
    }

    /// Returns for how many rounds now most delays have been long.
    fn end_round(&mut self) -> u32 {
        let late = std::mem::take(&mut self.late_this_round);
        let prompt = std::mem::take(&mut self.prompt_this_round);
        if late + prompt == 0 {
            return 0;
        }
        self.distance = self.distance.map(|distance| distance + DISTANCE_DRIFT);
        self.late_rounds = if late >= prompt { self.late_rounds + 1 } else { 0 };
        if self.late_rounds >= ROUNDS_TO_STAND {
            self.stood_at = Some(Instant::now());
        }
        self.late_rounds
    }

    fn stood_within(&self, time: Duration) -> bool {
        self.stood_at.is_some_and(|at| at.elapsed() < time)
    }
}

/// A cut shows only once the queue has drained, so cuts stop at what keeps the cores `sustained`.
fn next_bound(bound: usize, in_flight: usize, late_rounds: u32, sustained: usize) -> usize {
    let next = match late_rounds {
        0 => bound + bound / 12 + 1,
        1..ROUNDS_TO_STAND => bound,
        _ => (bound.min(in_flight) * 3 / 4).max(sustained),
    };
    next.clamp(FEWEST_IN_FLIGHT, MOST_IN_FLIGHT)
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        self.0.in_flight.fetch_sub(1, Relaxed);
        self.0.finished.fetch_add(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn sheds_past_its_bound_and_admits_again() {
        let admission = Admission::start(NodeId(([127, 0, 0, 1], 1).into()));
        let mut tickets: Vec<_> = (0..MOST_IN_FLIGHT).map(|_| admission.admit().unwrap()).collect();
        assert_eq!(admission.admit().err().unwrap().code, ErrorCode::Overloaded);
        tickets.pop();
        assert!(admission.admit().is_ok());
    }

    #[test]
    fn a_queue_stands_but_a_far_peer_or_one_pause_does_not() {
        let late_rounds = |rounds: &[[u64; 3]]| {
            let mut queue = Queue::default();
            let end = |delays_ms: &[u64; 3]| {
                delays_ms.iter().for_each(|ms| queue.note(Duration::from_millis(*ms)));
                queue.end_round()
            };
            rounds.iter().map(end).collect::<Vec<_>>()
        };
        assert_eq!(late_rounds(&[[1, 1, 1], [90, 2, 80], [70, 99, 60]]), [0, 1, 2]);
        assert_eq!(late_rounds(&[[1, 1, 1], [900, 900, 900], [1, 50, 1]]), [0, 1, 0]);
        assert_eq!(late_rounds(&[[80, 82, 81], [83, 80, 90]]), [0, 0]);
    }

    #[test]
    fn the_bound_falls_to_what_the_cores_sustain_and_recovers() {
        let cut = |bound, _| next_bound(bound, 400, ROUNDS_TO_STAND, 120);
        assert_eq!(next_bound(MOST_IN_FLIGHT, 400, 1, 120), MOST_IN_FLIGHT);
        assert_eq!((0..100).fold(MOST_IN_FLIGHT, cut), 120);
        assert_eq!((0..100).fold(120, |bound, _| next_bound(bound, 0, 0, 0)), MOST_IN_FLIGHT);
    }
}
