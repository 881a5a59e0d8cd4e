//! What a node has learnt of its peers, and what it may spend on extra calls.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

/// The delay that is expected of a node that is silent, refuses connections or cannot read the store.
pub(super) const ABSENT: Duration = Duration::from_secs(2);
/// What a reply told is remembered for about this long, so a node that was avoided is tried again.
const MEMORY: Duration = Duration::from_secs(1);
/// A reply moves a node's expected delay by this part of the difference, if it is longer or shorter.
/// A queue is thus left soon after it forms, and one lucky call does not bring the load back.
const WEIGHT_OF_LONGER: f64 = 0.5;
const WEIGHT_OF_SHORTER: f64 = 0.1;

/// Each ordinary call earns this part of an extra one.
const EXTRA_PER_CALL: f64 = 0.2;
/// A node with little traffic can still afford this many extra calls a second.
const EXTRA_PER_SECOND: f64 = 10.0;
/// Unspent earnings last for about this long, which pays for the calls that a failure catches.
const SAVINGS_LAST: Duration = Duration::from_secs(10);

/// One node's knowledge for routing, shared by all its queries.
pub struct Router {
    pub(super) me: NodeId,
    /// How long calls to each node have lately waited in queues, in seconds.
    delays: HashMap<NodeId, Fading>,
    /// When each node said that it lacks a copy of an item.
    cold: HashMap<(NodeId, ObjectId), Instant>,
    swept_at: Instant,
    /// The extra calls that can be afforded, beyond those that any node can. It may be negative.
    savings: Fading,
}

/// A number that fades towards zero.
#[derive(Clone, Copy)]
struct Fading {
    value: f64,
    since: Instant,
}

impl Fading {
    fn at(self, now: Instant, lifetime: Duration) -> f64 {
        self.value * (-now.duration_since(self.since).div_duration_f64(lifetime)).exp()
    }
}

impl Router {
    /// The router of the node `me`, which knows nothing yet.
    pub fn new(me: NodeId, now: Instant) -> Self {
        let savings = Fading { value: 0.0, since: now };
        Self { me, delays: HashMap::default(), cold: HashMap::default(), swept_at: now, savings }
    }

    /// How long a call to `node` is expected to wait in queues.
    pub fn delay(&self, node: NodeId, now: Instant) -> Duration {
        Duration::from_secs_f64(self.delays.get(&node).map_or(0.0, |delay| delay.at(now, MEMORY)))
    }

    /// Notes that a call to `node` waited in queues for so long.
    pub fn note_delay(&mut self, node: NodeId, queued: Duration, now: Instant) {
        let expected = self.delay(node, now).as_secs_f64();
        let surprise = queued.min(ABSENT).as_secs_f64() - expected;
        let value =
            expected + surprise * if surprise > 0.0 { WEIGHT_OF_LONGER } else { WEIGHT_OF_SHORTER };
        self.delays.insert(node, Fading { value, since: now });
    }

    pub(super) fn note_absence(&mut self, node: NodeId, now: Instant) {
        self.delays.insert(node, Fading { value: ABSENT.as_secs_f64(), since: now });
    }

    pub(super) fn is_cold(&self, node: NodeId, item: ObjectId, now: Instant) -> bool {
        self.cold.get(&(node, item)).is_some_and(|since| now.duration_since(*since) < MEMORY)
    }

    pub(super) fn note_cold(&mut self, node: NodeId, item: ObjectId, now: Instant) {
        self.cold.insert((node, item), now);
    }

    /// Adds what some ordinary calls earn, and forgets what has faded.
    pub(super) fn earn(&mut self, calls: usize, now: Instant) {
        let value = self.savings.at(now, SAVINGS_LAST) + calls as f64 * EXTRA_PER_CALL;
        self.savings = Fading { value, since: now };
        if now.duration_since(self.swept_at) > 10 * MEMORY {
            self.swept_at = now;
            self.cold.retain(|_, since| now.duration_since(*since) < MEMORY);
            self.delays.retain(|_, delay| now.duration_since(delay.since) < 10 * MEMORY);
        }
    }

    /// Pays for some extra calls, if all of them can be afforded. Retries, hedges and reads in an
    /// owner's stead all pay here, so that together they add little to the load that caused them.
    pub(super) fn spend(&mut self, calls: usize, now: Instant) -> bool {
        let value = self.savings.at(now, SAVINGS_LAST) - calls as f64;
        let can_afford = value >= -EXTRA_PER_SECOND * SAVINGS_LAST.as_secs_f64();
        if can_afford {
            self.savings = Fading { value, since: now };
        }
        can_afford
    }
}
