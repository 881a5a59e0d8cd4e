//! Chooses the node to ask about each item: the owner whose turn it is, unless another is clearly quicker.
//!
//! Only the first two nodes of a route that can answer from a copy are compared, unless both are unsteady or
//! slower than the store. So while both owners are well, nobody else is asked, and no overload makes a call cost more.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

use super::Routes;
use super::router::{ABSENT, Lack, Router};
use super::work::{RoundWork, Turn};
use crate::owners::{LONGEST_ROUTE, OWNERS};

/// The delay that is expected of a node that has to read an item from the store: two waves.
pub(super) const COLD: Duration = Duration::from_millis(250);
/// A cold call takes this many times the work of a warm one, and so feels a queue this many times over.
pub(super) const COLD_WORK: u32 = 8;
/// A node whose queue was this long when it last replied may be silent only because it is busy,
/// though not for longer than another takes to read the store.
const BUSY: Duration = Duration::from_millis(25);
/// A node whose calls wait less than this has cores to spare.
const CROWDED: Duration = Duration::from_millis(10);
/// Admission keeps queues far shorter than this, so no overload makes a node silent for so long.
const LOST_AFTER: Duration = Duration::from_secs(1);
/// How much quicker a node must be to take over from one that is earlier on a route. Each round draws
/// its margin from this range, so a node sheds more rounds the longer its queue is. It sheds whole
/// rounds and not some items of each, since a query is as slow as its slowest call.
const MARGIN_US: Range<u64> = 5_000..15_000;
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
        self.is_silent(node) || self.router.unsteadiness(node, self.now) > CROWDED
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        (self.silent_since)(node).is_some()
    }

    /// Whether `node` does none of the work that it is given, so that giving it to another adds no load.
    pub(super) fn is_away(&self, node: NodeId) -> bool {
        self.router.was_absent(node, self.now) || self.delay(node) >= ABSENT
    }

    /// Whether its queue is longer than a cold call. Admission keeps a mere overload's far shorter.
    fn is_crawling(&self, node: NodeId) -> bool {
        self.router.delay(node, self.now) >= COLD
    }

    /// Whether it is surely away, and not just swamped.
    fn is_lost(&self, node: NodeId) -> bool {
        self.router.was_absent(node, self.now)
            || (self.silent_since)(node).is_some_and(|since| self.now > since + LOST_AFTER)
    }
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
}

impl Choice {
    fn insisting_on(node: NodeId) -> Self {
        Self { node, insist: true, is_cold: false, stands_in: false }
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
    work: RoundWork,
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
    is_away: bool,
    is_crawling: bool,
    is_lost: bool,
}

impl<'a> Chooser<'a> {
    pub fn new(
        view: &'a View<'a>,
        limits: &'a ChoiceLimits,
        routes: &impl Routes,
        work @ RoundWork { seed, .. }: RoundWork,
    ) -> Self {
        let margin =
            Duration::from_micros(MARGIN_US.start + seed % (MARGIN_US.end - MARGIN_US.start));
        let group = routes.spread().and_then(|spread| view.router.group_in(spread, seed, view.now));
        let are_cores_to_spare = view.router.usual_delay(view.now) < CROWDED;
        Self { view, limits, margin, group, work, are_cores_to_spare, delays: HashMap::default() }
    }

    /// A later node takes over only if it would be quicker with twice its queue. When all nodes are
    /// busy, nothing therefore moves.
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
        let id = routes.id(item);
        let replica = self.group.and_then(|group| Some((0, routes.replica(item, group)?)));
        let is_second_in_turn = routes.second_turn(item).is_some_and(|turn| self.work.is_of(turn));
        let in_turn = is_second_in_turn.then(|| routes.nodes(item).enumerate().nth(1)).flatten();
        let in_turn = in_turn.filter(|(_, node)| !view.router.has_lacked(*node, id, view.now));
        let others = routes.nodes(item).enumerate().filter(|it| Some(*it) != in_turn);
        let (mut best, mut to_beat) = (None, limits.to_beat);
        let (mut warm_nodes, mut is_any_sound, mut has_deputy) = (0, false, false);
        for (rank, node) in replica.into_iter().chain(in_turn).chain(others) {
            if to_beat.is_some_and(|it| it <= margin) || warm_nodes >= OWNERS && is_any_sound {
                break;
            }
            let (lack, is_tried) =
                (view.router.lack(node, id, view.now), limits.tried.contains(&node));
            let Delays { presumed, shown, least, unsteadiness, is_away, is_crawling, is_lost } =
                self.delays_of(node);
            let is_unlikely =
                best.is_some() && to_beat < Some(COLD) && !routes.is_likely_warm(item, node);
            if is_unlikely && !self.may_relieve((node, id), to_beat, &mut has_deputy) {
                continue;
            }
            let has_failed = is_tried && limits.to_beat.is_none();
            if lack.is_none() && !is_lost && !has_failed && replica != Some((rank, node)) {
                let is_steady = unsteadiness <= BUSY || !self.are_cores_to_spare;
                warm_nodes += 1;
                is_any_sound |= is_steady && !is_away && !is_crawling && !is_tried;
            }
            let stands_in = match lack {
                _ if is_tried => continue,
                None => false,
                Some(lack) => match self.as_reader(routes, item, (rank, node), lack) {
                    Some(stands_in) => stands_in,
                    None => continue,
                },
            };
            let shown = if best.is_some() { least } else { shown };
            let (delay, queue) = match lack {
                None => (shown.max(unsteadiness), shown),
                Some(lack) => (view.cold_delay(lack, rank) + COLD_WORK * presumed, presumed),
            };
            if to_beat.is_none_or(|to_beat| delay + queue + margin < to_beat) {
                let has_to = limits.declined.contains(&node) && !self.is_spare(routes, item, node);
                let is_cold = lack.is_some();
                let insist = is_cold || has_to || routes.nodes(item).nth(1).is_none();
                (best, to_beat) = (Some(Choice { node, insist, is_cold, stands_in }), Some(delay));
            }
        }
        best.or_else(|| self.last_resort(routes, item))
    }

    /// Whether the `node` at `rank` would stand in for another that could read the store for an item.
    /// There is no answer if it must not read it.
    fn as_reader(
        &self,
        routes: &impl Routes,
        item: u32,
        (rank, node): (usize, NodeId),
        lack: Lack,
    ) -> Option<bool> {
        let Self { view, limits, .. } = *self;
        let could_read = |other| {
            let has_room = view.router.lack(other, routes.id(item), view.now) != Some(Lack::Room);
            routes.may_read(item, other) && !view.is_away(other) && (has_room || lack == Lack::Room)
        };
        let stands_in = rank >= OWNERS && routes.nodes(item).take(rank).any(could_read);
        // Without room it would need a wave more than an owner, for this query and every later one.
        let stays_colder = lack == Lack::Room && limits.tried.is_empty();
        // An owner that is only swamped falls silent too, and cold calls would swamp the next node.
        let will_answer = |owner| {
            let has_failed = limits.to_beat.is_none() && limits.tried.contains(&owner);
            let queue = view.router.delay(owner, view.now).max(view.router.usual_delay(view.now));
            let may_be_swamped = queue > CROWDED && !view.is_lost(owner);
            !has_failed
                && (may_be_swamped || !view.is_away(owner))
                && !view.is_crawling(owner)
                && view.router.lack(owner, routes.id(item), view.now).is_none()
        };
        let is_stranger = rank >= OWNERS || !routes.is_likely_warm(item, node);
        let must_not = self.is_left_to_earlier(routes, item, rank)
            || (is_stranger && routes.nodes(item).take(rank.min(OWNERS)).any(will_answer))
            || !routes.may_read(item, node)
            || (stands_in && (limits.without_stand_ins || stays_colder));
        (!must_not).then_some(stands_in)
    }

    /// Whether to consider a node that probably lacks an item, beside a warm one with a delay `to_beat`.
    /// It would decline and begin a copy, so only one *deputy* is asked, and only if it can really help.
    fn may_relieve(
        &mut self,
        (node, item): (NodeId, ObjectId),
        to_beat: Option<Duration>,
        has_deputy: &mut bool,
    ) -> bool {
        let Delays { shown, is_away, .. } = self.delays_of(node);
        let is_deputy = !is_away && !std::mem::replace(has_deputy, true);
        is_deputy && to_beat > Some(BUSY) && shown < CROWDED
            || self.view.router.is_relieving(node, item, self.view.now)
    }

    /// Whether a node that stands before `node` on the item's route could answer from its copy too.
    pub fn is_spare(&mut self, routes: &impl Routes, item: u32, node: NodeId) -> bool {
        let Self { view, limits, .. } = *self;
        let is_replica = self.group.is_some_and(|it| routes.replica(item, it) == Some(node));
        let is_first_joining = routes.second_turn(item) == Some(Turn::Every);
        let could_answer = |other| {
            !limits.tried.contains(&other)
                && view.router.lack(other, routes.id(item), view.now).is_none()
                && self.delays_of(other).shown < COLD
        };
        let before = routes.nodes(item).take_while(|other| *other != node);
        !is_replica && before.skip(is_first_joining.into()).any(could_answer)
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
                shown: shown.max(known),
                least: if is_outdated { known } else { shown.max(known) },
                unsteadiness: router.unsteadiness(node, *now),
                is_away: view.is_away(node),
                is_crawling: view.is_crawling(node),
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
