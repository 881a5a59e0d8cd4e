//! Which nodes own each part of an index, and which others may have a copy.
//!
//! Owners follow from the members and the [`Lineup`] alone, so every node computes the same ones. A part's slot
//! goes to the nodes that rank highest for it, unless earlier slots have filled them. This is
//! rendezvous hashing with bounded loads. The two owners lie in different zones, and on different
//! [`sides`] of the table's home. They take turns, so both are always warm.
//!
//! The one exception follows a loss of nodes. The others then have the least room and time to move
//! parts among themselves. So the lost nodes keep their places until some node joins or begins to leave,
//! and others only stand in for them.

mod lineup;
mod loads;
mod sides;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrayvec::ArrayVec;
use foldhash::HashMap;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{LifeStage, Members, NodeId};

use crate::owners::LONGEST_ROUTE;
pub use crate::owners::OWNERS;
use crate::routing::{Routes, Turn};
use crate::spread::Spread;
pub use lineup::Lineup;
use loads::Loads;

/// A route always has this many of the nodes that rank highest for its part, if it has room.
const STAND_INS: usize = 4;
/// When a whole route has failed, the nodes down to this rank are asked.
const FURTHEST_RANK: usize = 16;
/// This many of the highest-ranking nodes are remembered for each slot. When all of them are full,
/// the others are ranked too.
const RANKING_LENGTH: usize = 8;

/// Nodes, as indexes into the members.
type Nodes<const MOST: usize> = ArrayVec<u32, MOST>;

/// The routes of a list of parts on one set of members.
pub struct Placement {
    spread: Arc<Spread>,
    /// Its home.
    members: Arc<Members>,
    slots: Vec<Slot>,
    parts: Vec<Placed>,
    /// The parts on the seats of a group, if there are groups.
    on_seats: Option<Box<Self>>,
    /// The parts on the members from before some were lost, if any were.
    before_loss: Option<Box<Self>>,
    is_starting: bool,
}

struct Slot {
    name: ObjectId,
    ranking: Nodes<RANKING_LENGTH>,
    /// Its owners, if no node has been lost.
    assigned: Nodes<OWNERS>,
}

struct Placed {
    id: ObjectId,
    slot: usize,
    /// The owners, then the former owners from the latest back, then the nodes that rank highest.
    route: Nodes<LONGEST_ROUTE>,
    /// How many at the start of the route are or were owners.
    ever_owners: usize,
    /// How many at its start would be owners without a loss of nodes too, if there has been one.
    survivors: Option<usize>,
    /// The rounds that ask the second owner first, if it can be expected to have a copy.
    second_turn: Option<Turn>,
}

/// What has become of the nodes of an earlier placement.
#[derive(Clone, Copy)]
enum MemberChange {
    None,
    /// Some are gone without having handed their parts over, and that is all.
    Loss,
    /// Some have joined or have begun to leave, or the table needs another number of them.
    Other,
}

impl MemberChange {
    fn between(before: &Spread, after: &Spread) -> Self {
        let (then, now) = (before.members().nodes(), after.members());
        let is_leaving = |node: &NodeId| now.index_of(*node) >= Some(now.nodes().len());
        let has_joined = |node: &NodeId| !before.members().contains(*node);
        match then.len() == now.nodes().len() {
            // A node that has started again at its address knows of no loss.
            _ if now.count(LifeStage::Joining) > 0 => Self::Other,
            true if before.width() == after.width() && then == now.nodes() => Self::None,
            false if !then.iter().any(is_leaving) && !now.nodes().iter().any(has_joined) => {
                Self::Loss
            }
            _ => Self::Other,
        }
    }
}

impl Placed {
    fn former_owners(&self) -> &[u32] {
        &self.route[..self.ever_owners]
    }
}

impl Placement {
    /// Places the parts of a `lineup`.
    ///
    /// The `previous` placement names the former owners, which are still warm, and those that outlive a loss.
    /// On the same members it also saves ranking its slots again, which takes time for each node.
    /// A part that it lacks takes the owners from before the present nodes began to join and leave.
    pub fn on(spread: Arc<Spread>, lineup: &Lineup, previous: Option<&Self>) -> Self {
        let members = spread.home();
        let known: HashMap<_, _> =
            previous.iter().flat_map(|it| &it.parts).map(|part| (part.id, part)).collect();
        let before = previous.map_or(members, |previous| &previous.members);
        let are_same_members = before.ranks_like(members);
        let has_new_parts = lineup.parts.iter().any(|(id, _)| !known.contains_key(id));
        let established = has_new_parts.then(|| spread.established()).flatten();
        let established = established.map(|spread| Self::on(spread, lineup, None));
        let change =
            previous.map_or(MemberChange::Other, |it| MemberChange::between(&it.spread, &spread));
        let before_loss = previous.and_then(|previous| match change {
            MemberChange::None => previous.before_loss.as_deref(),
            MemberChange::Loss => Some(previous.before_loss.as_deref().unwrap_or(previous)),
            MemberChange::Other => None,
        });
        let before_loss =
            before_loss.map(|it| Box::new(Self::on(it.spread.clone(), lineup, Some(it))));
        // Nodes that join together own many parts for a moment, and would crowd out the warm ones.
        let still_warm = |nodes: &[u32], then: &Arc<Members>| -> Nodes<LONGEST_ROUTE> {
            let index = |node: &u32| match are_same_members && Arc::ptr_eq(then, before) {
                true => Some(*node as usize),
                false => members.index_of(then.node(*node as usize)),
            };
            let is_warm = |node: &usize| members.profile(*node).stage != LifeStage::Joining;
            nodes.iter().filter_map(index).filter(is_warm).map(|node| node as u32).collect()
        };
        let ranked = previous.filter(|_| are_same_members).map_or(&[][..], |it| &it.slots);
        let (slots, loads) = assign_slots(members, lineup, ranked);
        let place = |(index, &(id, slot)): (usize, &(ObjectId, usize))| {
            let (known, ranking) = (known.get(&id), &slots[slot].ranking);
            let staying = before_loss.as_ref().map(|it| {
                let route = &it.parts[index].route;
                let mut owners = still_warm(&route[..OWNERS.min(route.len())], &it.members);
                // A node that was taken for lost may be heard of again while it leaves.
                owners.retain(|node| !members.leaving().contains(&(*node as usize)));
                owners
            });
            let survivors = staying.as_ref().map(Nodes::len);
            let mut route = staying.unwrap_or_default();
            let mut assigned = slots[slot].assigned.clone();
            assigned.sort_by_key(|node| loads.clashes(*node, &route));
            extend(&mut route, assigned.iter().copied(), OWNERS);
            let is_whole = spread.holds_two_copies() && survivors.is_none_or(|it| it == OWNERS);
            let second_turn = is_whole.then(|| second_turn(&route, members, &loads)).flatten();
            let former = match (known, &established) {
                (Some(known), _) => still_warm(known.former_owners(), before),
                (None, Some(it)) => still_warm(it.parts[index].former_owners(), &it.members),
                (None, None) => Nodes::new(),
            };
            extend(&mut route, former.into_iter(), LONGEST_ROUTE - OWNERS);
            let ever_owners = route.len();
            let others = ranking.iter().take(STAND_INS).chain(&assigned);
            extend(&mut route, others.copied(), LONGEST_ROUTE);
            Placed { id, slot, route, ever_owners, survivors, second_turn }
        };
        let on_seats = spread.has_groups().then(|| {
            let previous = previous.and_then(|it| it.on_seats.as_deref());
            Box::new(Self::on(Spread::whole(spread.seats()), lineup, previous))
        });
        Self {
            members: members.clone(),
            parts: lineup.parts.iter().enumerate().map(place).collect(),
            slots,
            on_seats,
            before_loss,
            is_starting: !spread.members().is_serving(),
            spread,
        }
    }

    /// The same on all the `members`, for `parts` that have weights and no slots.
    pub fn new(members: &Arc<Members>, parts: &[(ObjectId, u64)], previous: Option<&Self>) -> Self {
        Self::on(Spread::whole(members), &Lineup::of(parts), previous)
    }

    /// The members for which it was made.
    pub fn members(&self) -> &Arc<Members> {
        self.spread.members()
    }

    /// The nodes that the parts are placed on.
    pub fn home(&self) -> &[NodeId] {
        self.members.nodes()
    }

    /// Whether the node at `rank` on the route of the part at `index` has turns beside its first owner.
    pub fn takes_turns(&self, index: u32, rank: usize) -> bool {
        rank == 1 && self.second_turn(index).is_some()
    }

    /// How many nodes the parts are placed on.
    pub fn width(&self) -> usize {
        self.spread.width()
    }

    /// The indexes of the parts that `node` answers for when its group is asked.
    pub fn replicas_of(&self, node: NodeId) -> Vec<u32> {
        let Some(seat) = self.spread.seat_of(node) else { return Vec::new() };
        (0..self.parts.len() as u32).filter(|index| self.seat_of(*index) == Some(seat)).collect()
    }

    fn seat_of(&self, index: u32) -> Option<usize> {
        Some(self.on_seats.as_ref()?.parts[index as usize].route[0] as usize)
    }

    /// The owners of the part at `index`, the first owner first.
    pub fn owners(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.nodes(index).take(OWNERS)
    }

    /// Those that copy the part at `index` if it is new: its owners, and one of those that it would
    /// have had before nodes began to join and leave. Others may not have heard of that yet.
    pub fn receivers(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.nodes(index).take(self.parts[index as usize].ever_owners.min(OWNERS + 1))
    }

    /// Where `node` stands on the route of the part at `index`. The first owner stands at 0.
    pub fn rank_of(&self, node: NodeId, index: u32) -> Option<usize> {
        self.nodes(index).position(|other| other == node)
    }

    /// The index of each part on whose route `node` stands, and its rank there.
    pub fn share_of(&self, node: NodeId) -> impl DoubleEndedIterator<Item = (u32, usize)> {
        let node = self.members.index_of(node).map(|node| node as u32);
        self.parts.iter().enumerate().filter_map(move |(index, part)| {
            Some((index as u32, part.route.iter().position(|other| Some(*other) == node)?))
        })
    }
}

impl Routes for Placement {
    fn id(&self, item: u32) -> ObjectId {
        self.parts[item as usize].id
    }

    fn nodes(&self, item: u32) -> impl Iterator<Item = NodeId> {
        self.parts[item as usize].route.iter().map(|node| self.members.node(*node as usize))
    }

    fn second_turn(&self, item: u32) -> Option<Turn> {
        self.parts[item as usize].second_turn
    }

    /// The nodes that replace lost owners copy only while they are idle, which they may not be for long.
    fn is_likely_warm(&self, item: u32, node: NodeId) -> bool {
        let Placed { ever_owners, survivors, .. } = self.parts[item as usize];
        let replaces = |rank| survivors.is_some_and(|left| (left..OWNERS).contains(&rank));
        self.rank_of(node, item).is_some_and(|rank| rank < ever_owners && !replaces(rank))
    }

    /// Former owners may not, since they follow from one node's history. One that was cut off has
    /// owned everything.
    fn may_read(&self, item: u32, node: NodeId) -> bool {
        let Placed { route, slot, .. } = &self.parts[item as usize];
        let ranking = &self.slots[*slot].ranking;
        let mut agreed = route.iter().take(OWNERS).chain(ranking.iter().take(STAND_INS));
        agreed.any(|other| self.members.node(*other as usize) == node)
    }

    fn is_starting(&self) -> bool {
        self.is_starting
    }

    fn spread(&self) -> Option<&Spread> {
        self.spread.has_groups().then_some(&self.spread)
    }

    fn replica(&self, item: u32, group: usize) -> Option<NodeId> {
        self.spread.seated(self.seat_of(item)?, group)
    }

    fn further_nodes(&self, item: u32) -> Vec<NodeId> {
        let has_had_its_turn =
            |node: &NodeId| self.may_read(item, *node) && self.rank_of(*node, item).is_some();
        let name = self.slots[self.parts[item as usize].slot].name;
        let ranked = self.members.ranking(name, FURTHEST_RANK);
        ranked.map(|node| self.members.nodes()[node]).filter(|it| !has_had_its_turn(it)).collect()
    }
}

/// Chooses the owners of each slot in turn. Those that are `ranked` on the same members keep their rankings.
fn assign_slots<'a>(
    members: &'a Members,
    lineup: &Lineup,
    ranked: &[Slot],
) -> (Vec<Slot>, Loads<'a>) {
    let rankings: HashMap<_, _> = ranked.iter().map(|slot| (slot.name, &slot.ranking)).collect();
    let founding = lineup.slots.iter().take(lineup.founding);
    let (mut loads, mut total) = (Loads::new(members, founding.map(|(_, size)| *size).sum()), 0.0);
    let assign = |(index, &(name, size)): (usize, &(ObjectId, u64))| {
        let ranking = match rankings.get(&name) {
            Some(ranking) => Nodes::clone(ranking),
            None => members.ranking(name, RANKING_LENGTH).map(|node| node as u32).collect(),
        };
        let weight = size.max(1) as f64;
        total += weight;
        if index >= lineup.founding {
            loads.make_room(total, weight);
        }
        Slot { name, assigned: loads.assign(name, weight, &ranking), ranking }
    };
    (lineup.slots.iter().enumerate().map(assign).collect(), loads)
}

/// The rounds that ask the second of these `owners` first. A node that is joining has no turn.
fn second_turn(owners: &[u32], members: &Members, loads: &Loads) -> Option<Turn> {
    let &[first, second] = owners else { return None };
    let is_joining = |node: u32| members.profile(node as usize).stage == LifeStage::Joining;
    match (is_joining(first), is_joining(second)) {
        (_, true) => None,
        (true, _) => Some(Turn::Every),
        _ if loads.side(second) < loads.side(first) => Some(Turn::Left),
        _ => Some(Turn::Right),
    }
}

/// Adds those of `nodes` that `route` lacks, until it has `length` nodes.
fn extend(route: &mut Nodes<LONGEST_ROUTE>, nodes: impl Iterator<Item = u32>, length: usize) {
    for node in nodes {
        if route.len() < length && !route.contains(&node) {
            route.push(node);
        }
    }
}
