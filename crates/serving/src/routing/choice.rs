//! Chooses, for each item, the node on its route with the least expected delay.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_cluster::NodeId;
use serde::{Deserialize, Serialize};

use super::Routes;
use super::router::{ABSENT, CROWDED, Lack, Router};
use crate::owners::{LONGEST_ROUTE, OWNERS};

/// The delay that is expected of a node that has to read an item from the store: two waves.
pub(super) const COLD: Duration = Duration::from_millis(250);
/// A cold call takes this many times the work of a warm one, and so feels a queue this many times over.
pub(super) const COLD_WORK: u32 = 8;
/// A node whose queue was this long when it last replied may be silent only because it is busy,
/// though not for longer than another takes to read the store.
const BUSY: Duration = Duration::from_millis(25);
/// Admission keeps queues far shorter than this, so no overload makes a node silent for so long.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// How much quicker a node must be to take over from one that is earlier on a route. Each round draws
/// its margin from this range, so a node sheds more rounds the longer its queue is. It sheds whole
/// rounds and not some items of each, since a query is as slow as its slowest call.
const MARGIN_US: Range<u64> = 10_000..30_000;
/// Admission counts a node's own queue against all its queries, wherever their calls go. So rounds must
/// leave that queue before it reaches admission's target, which is less than the widest margin.
const OWN_QUEUE_WEIGHT: u32 = 2;

/// What is known of the nodes at one moment.
pub struct View<'a> {
    /// What replies have told.
    pub router: &'a mut Router,
    /// When a node stopped answering even pings, if it has.
    pub silent_since: &'a dyn Fn(NodeId) -> Option<Instant>,
    /// How long a call to this node itself would wait for a core. No reply has to tell that.
    pub own_queue: &'a dyn Fn() -> Duration,
    /// The moment.
    pub now: Instant,
}

impl View<'_> {
    pub(super) fn delay(&self, node: NodeId) -> Duration {
        let lateness = || self.router.store_lateness(self.now);
        match (self.router.delay(node, self.now), (self.silent_since)(node)) {
            (queue, None) => queue,
            (queue, Some(since)) if queue > BUSY && self.now < since + COLD => queue.max(COLD),
            // The later the store is, the more it costs to take a swamped node for a dead one.
            (queue, Some(since)) if self.now < since + lateness() / 2 => queue.max(COLD),
            // However slow the store is, a cold node does better.
            _ => ABSENT + 3 * lateness(),
        }
    }

    /// What reading the store adds for the node at `rank` on a route. The slower the store is, the less
    /// it helps to share out cold calls, and the more it matters that only one node makes a copy.
    fn cold_delay(&self, lack: Lack, rank: usize) -> Duration {
        let lateness = self.router.store_lateness(self.now);
        let spreading = lateness.mul_f64(rank as f64 / LONGEST_ROUTE as f64);
        match lack {
            Lack::Copy => COLD + lateness + spreading,
            // It would be cold for every later query too.
            Lack::Room => 2 * (COLD + lateness) + spreading,
        }
    }

    /// Whether a round would rather not wait for `node`, whatever its queue.
    pub fn is_unreliable(&self, node: NodeId) -> bool {
        self.is_silent(node)
            || self.router.unsteadiness(node, self.now).as_micros() > MARGIN_US.start.into()
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        (self.silent_since)(node).is_some()
    }

    /// Whether `node` does none of the work that it is given, so that giving it to another adds no load.
    pub(super) fn is_away(&self, node: NodeId) -> bool {
        self.router.was_absent(node, self.now) || self.delay(node) >= ABSENT
    }

    /// Whether it is surely away, and not just swamped.
    fn is_lost(&self, node: NodeId) -> bool {
        self.router.was_absent(node, self.now)
            || (self.silent_since)(node).is_some_and(|since| self.now > since + LOST_AFTER)
    }
}

/// Why a call passes over a node that is up and warm. Such a call must cost no more where it goes, and
/// displace nothing there. Otherwise an overload would add to itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Detour {
    /// The hosts of its owners keep stopping them, and others have the cores for a further copy.
    Stalls,
    /// Some such node only has a queue, or all nodes have.
    Queue,
    /// One owner is away, and the other cannot keep up. This node is to copy the item at once.
    Loss,
}

/// A node to ask about an item.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Choice {
    pub node: NodeId,
    /// Whether it is to take the call even if it is cold, since no other node would do better.
    pub insist: bool,
    /// Whether it has said that it is.
    pub is_cold: bool,
    /// Whether it will read the store for an item that it does not own, although an earlier node on
    /// the route is there to answer.
    pub stands_in: bool,
    pub detour: Option<Detour>,
}

impl Choice {
    fn insisting_on(node: NodeId) -> Self {
        Self { node, insist: true, is_cold: false, stands_in: false, detour: None }
    }
}

/// What limits the choice for some items, given what has been tried for them.
#[derive(Default)]
pub(super) struct ChoiceLimits {
    /// The nodes that have failed, or are still being waited for.
    pub tried: Vec<NodeId>,
    /// The nodes that have declined once.
    pub declined: Vec<NodeId>,
    /// The delay that a node has to beat, if there is a call to beat.
    pub to_beat: Option<Duration>,
    pub without_stand_ins: bool,
}

/// Chooses for many items, and looks up each node's delay once.
pub(super) struct Chooser<'a> {
    view: &'a View<'a>,
    limits: &'a ChoiceLimits,
    margin: Duration,
    group: Option<usize>,
    are_cores_to_spare: bool,
    delays: HashMap<NodeId, Delays>,
}

/// What a call can expect of one node.
#[derive(Clone, Copy)]
struct Delays {
    /// The queue for a cold call, which costs too much to be sent in the hope that a node is idle.
    presumed: Duration,
    /// The queue for a warm call. An owner that nobody asks would otherwise seem as busy as the one
    /// that gets all calls, and so never be asked.
    shown: Duration,
    /// The same without what is out of date, which must keep no call from leaving an earlier node's queue.
    least: Duration,
    unsteadiness: Duration,
    is_lost: bool,
}

impl<'a> Chooser<'a> {
    pub fn new(
        view: &'a View<'a>,
        limits: &'a ChoiceLimits,
        routes: &impl Routes,
        seed: u64,
    ) -> Self {
        let margin =
            Duration::from_micros(MARGIN_US.start + seed % (MARGIN_US.end - MARGIN_US.start));
        let group = routes.spread().and_then(|spread| view.router.group_in(spread, seed, view.now));
        let are_cores_to_spare = view.router.are_cores_to_spare(view.now);
        Self { view, limits, margin, group, are_cores_to_spare, delays: HashMap::default() }
    }

    /// A node further along the route has less of the item in memory, so it takes over only if it
    /// would be quicker with twice its queue. When all nodes are busy, nothing therefore moves.
    pub fn choose(&mut self, routes: &impl Routes, item: u32) -> Option<Choice> {
        let Self { view, limits, margin, .. } = *self;
        // Any other node would have to read the store again, which takes longer than most queues.
        if let Some(node) = routes.resumed_at(item)
            && limits.to_beat.is_none()
            && !limits.tried.contains(&node)
            && self.delays_of(node).presumed < COLD
        {
            return Some(Choice::insisting_on(node));
        }
        let (mut best, mut to_beat, mut detour) = (None, limits.to_beat, None);
        let (mut stalls, mut has_deputy) = (self.are_cores_to_spare, false);
        let replica = self.group.and_then(|group| Some((0, routes.replica(item, group)?)));
        for (rank, node) in replica.into_iter().chain(routes.nodes(item).enumerate()) {
            if to_beat.is_some_and(|delay| delay <= margin) {
                break;
            }
            let mut reason = detour;
            if detour == Some(Detour::Queue) && rank >= OWNERS {
                let is_deputy = !has_deputy && self.could_deputise(routes, item, node);
                has_deputy |= is_deputy;
                if is_deputy && to_beat > Some(BUSY) && self.delays_of(node).shown < CROWDED {
                    reason = Some(Detour::Loss);
                } else if !routes.has_owned(item, node)
                    && !view.router.is_relieving(node, routes.id(item), view.now)
                {
                    // It would probably decline, and busy nodes can least afford a wasted call.
                    continue;
                }
            }
            let lack_of = |node| view.router.lack(node, routes.id(item), view.now);
            let lack = lack_of(node);
            let is_cold = lack.is_some();
            let could_read = |other| {
                routes.may_read(item, other)
                    && !view.is_away(other)
                    && (lack_of(other) != Some(Lack::Room) || lack == Some(Lack::Room))
            };
            let stands_in =
                is_cold && rank >= OWNERS && routes.nodes(item).take(rank).any(could_read);
            // Without room it would need a wave more than an owner, for this query and every later one.
            let stays_colder = lack == Some(Lack::Room) && limits.tried.is_empty();
            if limits.tried.contains(&node)
                || (is_cold && self.is_left_to_earlier(routes, item, rank))
                || (is_cold && !routes.may_read(item, node))
                || (stands_in && (limits.without_stand_ins || stays_colder))
            {
                continue;
            }
            let Delays { presumed, shown, least, unsteadiness, .. } = self.delays_of(node);
            let shown = if best.is_some() { least } else { shown };
            let (delay, queue) = match lack {
                None => (shown.max(unsteadiness), shown),
                Some(lack) => (view.cold_delay(lack, rank) + COLD_WORK * presumed, presumed),
            };
            if to_beat.is_none_or(|to_beat| delay + queue + margin < to_beat) {
                let (is_alone, detour) =
                    (routes.nodes(item).nth(1).is_none(), reason.filter(|_| !is_cold));
                let insist =
                    is_cold || is_alone || detour.is_none() && limits.declined.contains(&node);
                (best, to_beat) =
                    (Some(Choice { node, insist, is_cold, stands_in, detour }), Some(delay));
            }
            stalls &= rank < OWNERS && unsteadiness > margin;
            let cause = if stalls { Detour::Stalls } else { Detour::Queue };
            detour = (detour.is_some() || delay < COLD).then_some(cause);
        }
        best.or_else(|| self.last_resort(routes, item))
    }

    /// Whether an owner of the item is lost, and all coordinators could turn to `node` in its place.
    fn could_deputise(&mut self, routes: &impl Routes, item: u32, node: NodeId) -> bool {
        routes.nodes(item).take(OWNERS).any(|owner| self.delays_of(owner).is_lost)
            && routes.may_read(item, node)
            && !self.delays_of(node).is_lost
    }

    /// Whether the node at `rank` must not be made to read the store, however busy the earlier ones are.
    /// While all nodes start, most reads wait for their node's copy, and the first owner's comes first.
    fn is_left_to_earlier(&self, routes: &impl Routes, item: u32, rank: usize) -> bool {
        let (view, limits) = (self.view, self.limits);
        let will_answer = |node| {
            let has_failed = limits.to_beat.is_none() && limits.tried.contains(&node);
            let has_room = view.router.lack(node, routes.id(item), view.now) != Some(Lack::Room);
            routes.may_read(item, node) && has_room && !has_failed && !view.is_lost(node)
        };
        routes.is_starting() && routes.nodes(item).take(rank).any(will_answer)
    }

    fn delays_of(&mut self, node: NodeId) -> Delays {
        let view @ View { router, now, .. } = self.view;
        let look_up = || {
            let (presumed, is_silent) = (view.delay(node), view.is_silent(node));
            let known = if node == router.me { (view.own_queue)() } else { Duration::ZERO };
            let shown = if is_silent { presumed } else { router.shown_delay(node, *now) };
            let is_outdated = !is_silent && router.may_be_idle(node, *now);
            Delays {
                presumed,
                shown: shown.max(OWN_QUEUE_WEIGHT * known),
                least: if is_outdated { known } else { shown.max(known) },
                unsteadiness: router.unsteadiness(node, *now),
                is_lost: view.is_lost(node),
            }
        };
        *self.delays.entry(node).or_insert_with(look_up)
    }

    /// The next node in rank once the whole route has failed, so that all coordinators turn to the same
    /// one, and this node only after those. Nodes that are only silent may be busy, and have not failed.
    fn last_resort(&self, routes: &impl Routes, item: u32) -> Option<Choice> {
        let (view, ChoiceLimits { tried, to_beat, without_stand_ins, .. }) =
            (self.view, self.limits);
        if to_beat.is_some() || *without_stand_ins {
            return None;
        }
        let heard = routes.further_nodes(item).into_iter().filter(|node| !view.is_silent(*node));
        let node = heard.chain([view.router.me]).find(|node| !tried.contains(node))?;
        Some(Choice { stands_in: true, ..Choice::insisting_on(node) })
    }
}
