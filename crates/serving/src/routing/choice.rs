//! Chooses the node to ask about each item: the one in turn among those with a copy, unless another of
//! them is clearly quicker. Only when all of them are lost does one agreed node read the store.

use std::ops::Range;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;

use super::copies::{Lack, Question};
use super::router::{ABSENT, Router};
use super::work::RoundWork;
use super::{Routes, Seat, Turn};
use crate::placement::{LEAST_OWNERS, Placement};

/// About what a call takes that has to read the store: two waves.
pub(super) const COLD: Duration = Duration::from_millis(250);
/// It takes this many times the work of a warm one, and so feels a queue this many times over.
const COLD_WORK: u32 = 8;
/// A node is lost once it has been silent for this long, and for this many times the queues' delay.
const LOST_AFTER: Duration = Duration::from_secs(1);
const SILENT_QUEUES: u32 = 20;
/// Even an idle node tells of a wait of up to this long, since its timers are no finer.
const USUAL_WAIT: Duration = Duration::from_millis(2);
/// A node that may hold up a round for longer than this is unsteady.
const STEADY: Duration = Duration::from_millis(10);
/// How much quicker a node must be to take over from the one in turn. Each round draws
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
    /// Whether a round would rather not wait for `node`, whatever its queue.
    pub fn is_unreliable(&self, node: NodeId) -> bool {
        let Self { router, now, .. } = self;
        self.is_silent(node)
            || router.unsteadiness(node, *now).max(router.feared_wait(node, *now)) > STEADY
    }

    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        (self.silent_since)(node).is_some()
    }

    /// Whether `node` is away, and not just swamped. The longer the queues are, the less its silence proves.
    pub(super) fn is_lost(&self, node: NodeId, placement: &Placement) -> bool {
        let Self { router, now, .. } = self;
        let is_too_long = |since| {
            let queue = router.delay(node, *now).max(router.usual_delay(*now));
            // Without room for second copies, every pause of one node would otherwise stop all queries.
            let least = if placement.is_short_of_room() { Duration::ZERO } else { LOST_AFTER };
            *now >= since + least.max(SILENT_QUEUES * queue.saturating_sub(USUAL_WAIT))
        };
        router.was_absent(node, *now) || (self.silent_since)(node).is_some_and(is_too_long)
    }

    fn state_of(&self, node: NodeId, placement: &Placement) -> NodeState {
        let Self { router, now, .. } = self;
        let known = match self.is_silent(node) {
            true => ABSENT,
            false if node == router.me => (self.own_queue)(),
            false => Duration::ZERO,
        };
        let known = known.max(router.feared_wait(node, *now));
        let queue = router.shown_delay(node, *now).max(known);
        NodeState {
            queue,
            least_queue: if router.may_be_idle(node, *now) { known } else { queue },
            unsteadiness: router.unsteadiness(node, *now),
            is_lost: self.is_lost(node, placement),
        }
    }
}

/// What a call can expect of one node.
#[derive(Clone, Copy)]
struct NodeState {
    queue: Duration,
    /// The same without what is out of date, which must keep no call from leaving an earlier node's queue.
    least_queue: Duration,
    unsteadiness: Duration,
    is_lost: bool,
}

/// A node to ask about an item.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Choice {
    pub node: NodeId,
    /// Whether it is to take the call even if it is cold, since no other node would do better.
    pub insist: bool,
    /// Whether it is asked only in case it has a copy.
    pub is_try: bool,
}

impl Choice {
    pub fn insisting_on(node: NodeId) -> Self {
        Self { node, insist: true, is_try: false }
    }
}

/// What has become of the earlier calls about some items.
#[derive(Default)]
pub(super) struct ChoiceLimits {
    /// The nodes that are still being waited for, or had no room for the work.
    pub busy: Vec<NodeId>,
    /// Whether one of them is still being waited for.
    pub is_under_way: bool,
    pub declined: Vec<NodeId>,
    pub failed: Vec<NodeId>,
}

impl ChoiceLimits {
    fn is_untried(&self, node: NodeId) -> bool {
        !self.busy.contains(&node) && !self.failed.contains(&node)
    }
}

/// Chooses for many items, and looks up each node's state once.
pub(super) struct Chooser<'a, R> {
    view: &'a View<'a>,
    limits: &'a ChoiceLimits,
    routes: &'a R,
    turn: Turn,
    margin: Duration,
    group: Option<usize>,
    states: HashMap<NodeId, NodeState>,
    /// The items for which each owner was passed over, since it is not known to have them.
    doubts: HashMap<NodeId, Vec<ObjectId>>,
}

impl<'a, R: Routes> Chooser<'a, R> {
    pub fn new(
        view: &'a View<'a>,
        limits: &'a ChoiceLimits,
        routes: &'a R,
        work: RoundWork,
    ) -> Self {
        let (placement, seed) = (routes.placement(), work.seed);
        Self {
            view,
            limits,
            routes,
            turn: if work.is_wide { Turn::FIRST } else { placement.turn(seed) },
            margin: Duration::from_micros(
                MARGIN_US.start + seed % (MARGIN_US.end - MARGIN_US.start),
            ),
            group: view.router.group_in(placement.spread(), seed, view.now),
            states: HashMap::default(),
            doubts: HashMap::default(),
        }
    }

    /// There is none if the round has to make do with its earlier calls.
    pub fn choose(&mut self, item: u32) -> Option<Choice> {
        let routes = self.routes;
        if let Ok((node, _)) = routes.placement().members().iter().exactly_one() {
            return self.limits.is_untried(node).then(|| Choice::insisting_on(node));
        }
        // Any other node would have to read the store again, which takes longer than most queues.
        let resumed = routes.resumed_at(item).filter(|node| self.is_free(*node));
        if let Some(node) = resumed.filter(|node| self.state(*node).queue < COLD) {
            return Some(Choice::insisting_on(node));
        }
        if let Some(node) = self.quickest_holder(item) {
            return Some(Choice { node, insist: false, is_try: false });
        }
        if self.awaits_living() {
            return None;
        }
        let tried =
            self.possible_holder(item).map(|node| Choice { node, insist: false, is_try: true });
        tried.or_else(|| self.reader(item).map(Choice::insisting_on))
    }

    /// Compares as many living nodes with a copy as the item has owners. A later one takes over only if it
    /// would be quicker with twice its queue. When all are busy, nothing therefore moves or is doubled.
    fn quickest_holder(&mut self, item: u32) -> Option<NodeId> {
        let Self { view, limits, routes, turn, margin, .. } = *self;
        let (id, placement) = (routes.id(item), routes.placement());
        let replica = self.replica(item);
        let mut left = placement.owners(routes.part(item)).count() + usize::from(replica.is_some());
        // A call that is under way is repeated only on a prompt node, and a refused one on any that is not full.
        let is_repeat = self.awaits_living();
        let (mut best, mut to_beat) = (None, (is_repeat && limits.is_under_way).then_some(COLD));
        for seat @ Seat { node, .. } in replica.into_iter().chain(routes.seats(item, turn)) {
            if left == 0 || to_beat.is_some_and(|it| it <= margin) {
                break;
            }
            let is_full = || 2 * view.router.shown_delay(node, view.now) >= COLD;
            if !self.is_free(node) || best == Some(node) || is_repeat && is_full() {
                continue;
            }
            // Dozens of nodes have owned something while the cluster started, and would all decline.
            let may_guess = seat.is_owner || !(is_repeat || placement.has_left_behind(node));
            let is_likely_warm = seat.is_likely_warm && may_guess;
            if !view.router.copies.holds(Seat { is_likely_warm, ..seat }, id) {
                seat.is_owner.then(|| self.doubts.entry(node).or_default().push(id));
                continue;
            }
            let NodeState { queue, least_queue, unsteadiness, .. } = self.state(node);
            let queue = if best.is_some() { least_queue } else { queue };
            let delay = queue.max(unsteadiness);
            if to_beat.is_none_or(|to_beat| delay + queue + margin < to_beat) {
                (best, to_beat) = (Some(node), Some(delay));
            }
            left -= 1;
        }
        best
    }

    /// A node of the route that may have made a copy since it was last heard of.
    fn possible_holder(&mut self, item: u32) -> Option<NodeId> {
        let Self { view, limits, routes, .. } = *self;
        let members = routes.placement().members();
        let has_disk =
            |node| members.index_of(node).is_some_and(|at| members.profile(at).size.disk_mib > 0);
        let may_hold =
            |node: &NodeId| match view.router.copies.lack(*node, routes.id(item), view.now) {
                Some((Lack::Room, _)) if !has_disk(*node) => false,
                Some((_, is_sure)) => !is_sure && !limits.declined.contains(node),
                None => true,
            };
        let nodes = routes.placement().nodes(routes.part(item)).filter(may_hold);
        nodes.filter(|node| !view.is_silent(*node)).find(|node| self.is_free(*node))
    }

    /// The node to make read the store, from a list that all coordinators agree on. Lost ones come next
    /// unless a call is waiting, and nodes off the route only after those.
    fn reader(&mut self, item: u32) -> Option<NodeId> {
        let Self { view, limits, routes, .. } = *self;
        let (placement, part, me) = (routes.placement(), routes.part(item), view.router.me);
        let living = self.living_reader(item);
        if living.is_some() || !limits.busy.is_empty() {
            return living;
        }
        let lost = placement.readers(part).filter(|node| *node != me);
        let further = placement.further_readers(part).filter(|node| !view.is_silent(*node));
        lost.chain(further).chain([me]).find(|node| !limits.failed.contains(node))
    }

    /// The first that lives, unless a later one has room for a copy, or is clearly quicker.
    fn living_reader(&mut self, item: u32) -> Option<NodeId> {
        let Self { view: view @ View { router, now, .. }, routes, margin, .. } = *self;
        let (placement, part) = (routes.placement(), routes.part(item));
        // A node that hears nobody is probably the one in trouble, and stands in for nobody.
        let others = || placement.nodes(part).filter(|node| *node != router.me);
        let is_cut_off = !placement.owners(part).contains(&router.me)
            && others().count() > LEAST_OWNERS
            && others().all(|node| view.is_silent(node));
        // While all nodes start, most reads wait for their node's copy, and the first owner's comes first.
        let is_serving = placement.members().is_serving();
        let delays = |node| {
            let lack = router.copies.lack(node, routes.id(item), *now).map(|(lack, _)| lack);
            // Without room it would be cold for every later query too.
            let handicap = match lack {
                Some(Lack::Room) if placement.owners(part).contains(&node) => COLD / COLD_WORK,
                // Only owners keep the headers, which any other node has to read first.
                Some(Lack::Room) => COLD,
                _ => Duration::ZERO,
            };
            let queue = if is_serving { router.delay(node, *now) } else { Duration::ZERO };
            (node, handicap + queue, queue)
        };
        let readers = placement.readers(part).filter(|node| !is_cut_off || *node != router.me);
        let mut readers = readers.filter(|node| self.is_free(*node)).collect_vec();
        // An owner with room is making its copy already, and may lack only the last of a stripe's levels.
        let is_at_it = |node: &NodeId| {
            placement.owners(part).contains(node)
                && matches!(router.copies.lack(*node, routes.id(item), *now), Some((Lack::Copy, _)))
        };
        if !placement.is_short_of_room() && readers.iter().any(is_at_it) {
            readers.retain(|node| placement.owners(part).contains(node));
        }
        let readers = readers.into_iter().map(delays);
        let quicker = |best @ (_, to_beat, _), next @ (_, delay, queue)| {
            if delay + queue + margin < to_beat { next } else { best }
        };
        readers.reduce(quicker).map(|(node, ..)| node)
    }

    /// Whether a node that stands before `node` on the item's route could answer from its copy too.
    pub fn is_spare(&mut self, item: u32, node: NodeId) -> bool {
        let Self { view, routes, .. } = *self;
        let before = routes.seats(item, Turn::FIRST).take_while(|seat| seat.node != node);
        let mut holders = before.filter(|seat| view.router.copies.holds(*seat, routes.id(item)));
        self.replica(item).is_none_or(|it| it.node != node)
            && holders.any(|it| self.is_free(it.node))
    }

    /// The questions to the owners that were passed over.
    pub fn questions(self) -> Vec<Question> {
        let (spread, is_in_group) = (self.routes.placement().spread(), self.group.is_some());
        let question = |(node, items)| {
            let replica_of = (is_in_group && spread.has_seat(node)).then(|| spread.table());
            Question { node, items, replica_of }
        };
        self.doubts.into_iter().map(question).sorted_unstable_by_key(|it| it.node).collect()
    }

    fn replica(&self, item: u32) -> Option<Seat> {
        self.routes.replica(item, self.group?)
    }

    fn awaits_living(&mut self) -> bool {
        self.limits.busy.iter().any(|node| !self.state(*node).is_lost)
    }

    /// Whether `node` lives, and has neither failed nor got a call about these items already.
    fn is_free(&mut self, node: NodeId) -> bool {
        self.limits.is_untried(node) && !self.state(node).is_lost
    }

    fn state(&mut self, node: NodeId) -> NodeState {
        *self
            .states
            .entry(node)
            .or_insert_with(|| self.view.state_of(node, self.routes.placement()))
    }
}
