//! What a node has learnt of its peers, and what it may spend on extra calls.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

use super::copies::Copies;
use super::waits::WAIT_MEMORY;
use crate::fading::{Fading, FadingMean};
use crate::spread::Spread;

/// The delay that is expected of a node that is silent, refuses connections or cannot read the store.
pub(super) const ABSENT: Duration = Duration::from_secs(2);
/// What a reply told is remembered for about this long, so a node that was avoided is tried again.
const MEMORY: Duration = Duration::from_secs(1);
/// A reply moves an expected delay by one of these parts of the difference. A node's rises quickly and
/// falls slowly, so a queue is left soon after it forms, and one lucky call brings no load back.
const QUICKLY: f64 = 0.5;
const SLOWLY: f64 = 0.1;

/// A host that stops its node in bursts keeps doing so, and a lucky call says nothing of that.
const HOLD_UP_MEMORY: Duration = Duration::from_secs(10);
/// A node's mean is of no more calls, so that its good past does not hide for long that stops have begun.
const HOLD_UP_CALLS: f64 = 32.0;
/// A round waits for its unluckiest call, which waits or is held up for many times the mean.
const WORST_PER_MEAN: f64 = 8.0;
/// It is far less than a cold node would take.
const MOST_UNSTEADINESS: Duration = Duration::from_millis(80);

/// Each ordinary call earns this part of an extra one.
const EXTRA_PER_CALL: f64 = 0.2;
/// A node with little traffic can still afford this many extra calls a second.
const EXTRA_PER_SECOND: f64 = 10.0;
/// Unspent earnings last for about this long, which pays for the calls that a failure catches.
const SAVINGS_LAST: Duration = Duration::from_secs(10);

/// A table's load is the mean over about this long.
const LOAD_LASTS: Duration = Duration::from_secs(20);

/// One node's knowledge for routing, shared by all its queries.
pub struct Router {
    pub(super) me: NodeId,
    /// How long calls to each node have lately waited in queues, in seconds.
    delays: HashMap<NodeId, Fading>,
    /// The delay of the quickest peers. It includes the queues of this node, which its calls to
    /// itself mostly skip, and it stands for the nodes that have not been asked lately.
    least_delay: Fading,
    usual_delay: FadingMean,
    /// How long each peer's host, link and disk have held up its calls, in seconds, and those of all.
    hold_ups: HashMap<NodeId, FadingMean>,
    usual_hold_up: FadingMean,
    /// By how much the mean wait on each node was too long when it last replied, in seconds.
    excess_waits: HashMap<NodeId, Fading>,
    /// When each node could not be reached, or said that it cannot read the store.
    absent: HashMap<NodeId, Instant>,
    /// What the nodes have said of their copies.
    pub copies: Copies,
    /// The cores that this node's queries keep busy, for each table that has groups for replicas.
    loads: HashMap<ObjectId, Fading>,
    swept_at: Instant,
    /// The extra calls that can be afforded, beyond those that any node can. It may be negative.
    savings: Fading,
}

impl Fading {
    fn move_towards(&mut self, sample: f64, now: Instant, [up, down]: [f64; 2]) {
        let value = self.at(now, MEMORY);
        let weight = if sample > value { up } else { down };
        *self = Self { value: value + weight * (sample - value), since: now };
    }
}

impl Router {
    /// The router of the node `me`, which knows nothing yet.
    pub fn new(me: NodeId, now: Instant) -> Self {
        let (nothing, (delays, absent, loads)) = (Fading::zero(now), Default::default());
        Self {
            me,
            delays,
            least_delay: nothing,
            usual_delay: FadingMean::new(now),
            hold_ups: HashMap::default(),
            usual_hold_up: FadingMean::new(now),
            excess_waits: HashMap::default(),
            absent,
            copies: Copies::default(),
            loads,
            swept_at: now,
            savings: nothing,
        }
    }

    /// How long a call to `node` waits in queues, if it is no quicker than the peers that were asked.
    pub fn delay(&self, node: NodeId, now: Instant) -> Duration {
        self.shown_delay(node, now).max(Duration::from_secs_f64(self.least_delay.at(now, MEMORY)))
    }

    /// The same by its own replies alone, which is nothing if it has not been asked lately.
    pub(super) fn shown_delay(&self, node: NodeId, now: Instant) -> Duration {
        Duration::from_secs_f64(self.delays.get(&node).map_or(0.0, |delay| delay.at(now, MEMORY)))
    }

    /// Whether the queue that `node` last showed has had the time to empty since.
    pub(super) fn may_be_idle(&self, node: NodeId, now: Instant) -> bool {
        self.delays.get(&node).is_none_or(|delay| now - delay.since > self.shown_delay(node, now))
    }

    /// Notes that a call to `node` waited in queues for so long.
    pub fn note_delay(&mut self, node: NodeId, queued: Duration, now: Instant) {
        let queued = queued.min(ABSENT).as_secs_f64();
        let delay = self.delays.entry(node).or_insert(Fading::zero(now));
        delay.move_towards(queued, now, [QUICKLY, SLOWLY]);
        if node != self.me {
            self.least_delay.move_towards(queued, now, [SLOWLY, QUICKLY]);
            self.usual_delay.add(queued, now, MEMORY);
        }
    }

    /// Notes by what `wait` the mean call to `node` is too slow, as [`super::Waits`] has found.
    pub fn note_excess_wait(&mut self, node: NodeId, wait: Duration, now: Instant) {
        self.excess_waits.insert(node, Fading { value: wait.as_secs_f64(), since: now });
    }

    /// How long `node` may keep a round waiting by that, however prompt its last replies were.
    pub(super) fn feared_wait(&self, node: NodeId, now: Instant) -> Duration {
        let excess = self.excess_waits.get(&node).map_or(0.0, |wait| wait.at(now, WAIT_MEMORY));
        Duration::from_secs_f64(WORST_PER_MEAN * excess)
    }

    /// How long the mean call to a peer has lately waited.
    pub(super) fn usual_delay(&self, now: Instant) -> Duration {
        Duration::from_secs_f64(self.usual_delay.at(now, MEMORY))
    }

    /// Notes that something other than its queue held up a call to `node` for so long.
    pub fn note_hold_up(&mut self, node: NodeId, held_up: Duration, now: Instant) {
        if node != self.me {
            let own = self.hold_ups.entry(node).or_insert(FadingMean::new(now));
            own.limit(HOLD_UP_CALLS);
            for mean in [own, &mut self.usual_hold_up] {
                mean.add(held_up.min(MOST_UNSTEADINESS).as_secs_f64(), now, HOLD_UP_MEMORY);
            }
        }
    }

    /// How much longer than others `node` may hold up a round, although its last calls were prompt.
    pub(super) fn unsteadiness(&self, node: NodeId, now: Instant) -> Duration {
        let own = self.hold_ups.get(&node).map_or(0.0, |mean| mean.at(now, HOLD_UP_MEMORY));
        let excess = (own - self.usual_hold_up.at(now, HOLD_UP_MEMORY)).max(0.0);
        Duration::from_secs_f64(WORST_PER_MEAN * excess).min(MOST_UNSTEADINESS)
    }

    /// Notes that a call about a `table` took so much CPU time. Waits do not count: they also come of
    /// faults and of copies, which a replica would only add to.
    pub fn note_work(&mut self, table: ObjectId, worked: Duration, now: Instant) {
        let before = self.loads.get(&table).map_or(0.0, |load| load.at(now, LOAD_LASTS));
        let value = before + worked.div_duration_f64(LOAD_LASTS);
        self.loads.insert(table, Fading { value, since: now });
    }

    /// The group of replicas to ask first, if the table's load calls for any. The `seed` is random.
    pub fn group_in(&self, spread: &Spread, seed: u64, now: Instant) -> Option<usize> {
        let draw = (seed >> 32) as f64 / (1u64 << 32) as f64;
        spread.group_for(self.me, self.loads.get(&spread.table())?.at(now, LOAD_LASTS), draw)
    }

    pub(super) fn note_absence(&mut self, node: NodeId, now: Instant) {
        self.absent.insert(node, now);
        self.delays.insert(node, Fading { value: ABSENT.as_secs_f64(), since: now });
    }

    /// It holds until the node's delay has faded so far that it is tried again.
    pub(super) fn was_absent(&self, node: NodeId, now: Instant) -> bool {
        self.absent.get(&node).is_some_and(|since| now.duration_since(*since) < ABSENT)
    }

    /// Adds what some ordinary calls earn, and forgets what has faded.
    pub(super) fn earn(&mut self, calls: usize, now: Instant) {
        let value = self.savings.at(now, SAVINGS_LAST) + calls as f64 * EXTRA_PER_CALL;
        self.savings = Fading { value, since: now };
        if now.duration_since(self.swept_at) > 10 * MEMORY {
            self.swept_at = now;
            self.absent.retain(|_, since| now.duration_since(*since) < ABSENT);
            self.copies.sweep(now);
            self.loads.retain(|_, load| now.duration_since(load.since) < 10 * LOAD_LASTS);
            self.hold_ups.retain(|_, it| now.duration_since(it.count.since) < 10 * HOLD_UP_MEMORY);
            self.excess_waits.retain(|_, wait| now.duration_since(wait.since) < 10 * WAIT_MEMORY);
            self.delays.retain(|_, delay| now.duration_since(delay.since) < 10 * MEMORY);
        }
    }

    /// Pays for some extra calls, if all of them can be afforded. Retries and hedges pay here, so that
    /// together they add little to the load that caused them.
    pub(super) fn spend(&mut self, calls: u32, now: Instant) -> bool {
        let value = self.savings.at(now, SAVINGS_LAST) - f64::from(calls);
        let can_afford = value >= -EXTRA_PER_SECOND * SAVINGS_LAST.as_secs_f64();
        if can_afford {
            self.savings = Fading { value, since: now };
        }
        can_afford
    }
}
