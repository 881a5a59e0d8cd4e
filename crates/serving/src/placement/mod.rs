//! Which nodes own each part of an index, and which others may have a copy.
//!
//! Owners follow from the members and the [`Lineup`] alone, so every node computes the same ones. A part's slot
//! goes to the nodes that rank highest for it, unless earlier slots have filled them. This is
//! rendezvous hashing with bounded loads. A part has one owner on each side of the table's home, and no
//! two in one zone. They take turns, so all are always warm.
//!
//! The one exception follows a loss of nodes. The others then have the least room and time to move
//! parts among themselves. So the lost nodes keep their places until some node joins or begins to leave,
//! and others only stand in for them.

mod lineup;
mod loads;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;

use arrayvec::ArrayVec;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{LifeStage, Members, NodeId};

pub use crate::owners::LEAST_OWNERS;
use crate::owners::{MOST_OWNERS, Seat, Turn};
use crate::spread::{Room, Spread};
pub use lineup::Lineup;
use loads::Loads;

/// A route has room for the owners, one more than as many former owners, and two other nodes.
const LONGEST_ROUTE: usize = 2 * MOST_OWNERS + 3;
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
    /// Each side's chance of a turn is in proportion to this.
    side_weights: [f64; MOST_OWNERS],
    /// Whether some member has yet to copy its share.
    has_joining: bool,
}

/// What a node on a part's route is to that part.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// Its first owner, which reads the store if no node has a copy.
    First,
    /// Another owner.
    Owner,
    /// A former owner, or one that may stand in.
    Other,
}

struct Slot {
    name: ObjectId,
    ranking: Nodes<RANKING_LENGTH>,
    /// Its owners, if no node has been lost.
    assigned: Nodes<MOST_OWNERS>,
}

struct Placed {
    id: ObjectId,
    slot: usize,
    /// The owners, then the former owners from the latest back, then the nodes that rank highest.
    route: Nodes<LONGEST_ROUTE>,
    /// How many at the start of the route are owners.
    owners: usize,
    /// How many at its start are or were.
    ever_owners: usize,
    /// The sides of the owners that would be owners without a loss of nodes too. The others replace lost ones.
    sides: ArrayVec<u8, MOST_OWNERS>,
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
        // The home would not tell, since it lists all other nodes as leaving.
        let joining = spread.members().iter().filter(|(_, it)| it.stage == LifeStage::Joining);
        let joining: HashSet<_> = joining.map(|(node, _)| node).collect();
        let still_warm = |nodes: &[u32], then: &Arc<Members>| -> Nodes<LONGEST_ROUTE> {
            let index = |node: &u32| match are_same_members && Arc::ptr_eq(then, before) {
                true => Some(*node as usize),
                false => members.index_of(then.node(*node as usize)),
            };
            let is_warm = |node: &usize| !joining.contains(&members.node(*node));
            nodes.iter().filter_map(index).filter(is_warm).map(|node| node as u32).collect()
        };
        let ranked = previous.filter(|_| are_same_members).map_or(&[][..], |it| &it.slots);
        let slots = assign_slots(&spread, lineup, ranked);
        let place = |(index, &(id, slot)): (usize, &(ObjectId, usize))| {
            let (known, Slot { ranking, assigned, .. }) = (known.get(&id), &slots[slot]);
            let (mut route, sides): (Nodes<LONGEST_ROUTE>, _) = match &before_loss {
                Some(it) => it.survivors(index, members).unzip(),
                None => assigned.iter().copied().zip(spread.sides().of_owners(assigned)).unzip(),
            };
            let mut replacements = assigned.clone();
            replacements.sort_by_key(|node| spread.sides().clashes(*node, &route));
            extend(&mut route, replacements.into_iter(), assigned.len());
            let owners = route.len();
            let former = match (known, &established) {
                (Some(known), _) => still_warm(known.former_owners(), before),
                (None, Some(it)) => still_warm(it.parts[index].former_owners(), &it.members),
                (None, None) => Nodes::new(),
            };
            let most_owners = 2 * owners.max(LEAST_OWNERS) + 1;
            extend(&mut route, former.into_iter(), most_owners);
            let ever_owners = route.len();
            let others = ranking.iter().take(STAND_INS).chain(assigned);
            extend(&mut route, others.copied(), most_owners + 2);
            Placed { id, slot, route, owners, ever_owners, sides }
        };
        let usual = before_loss.as_ref().map_or(&spread, |it| &it.spread);
        let size = |side| usual.sides().sizes.get(side).map_or(1.0, |size| *size as f64);
        let side_weights = std::array::from_fn(size);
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
            side_weights,
            has_joining: !joining.is_empty(),
            spread,
        }
    }

    /// Those owners of the part at `index` that are among the `members`, by their indexes there, with their
    /// sides. A node that was taken for lost may be heard of again while it leaves, and then owns nothing.
    fn survivors(&self, index: usize, members: &Members) -> impl Iterator<Item = (u32, u8)> {
        let Placed { route, sides, .. } = &self.parts[index];
        route.iter().zip(sides).filter_map(|(node, side)| {
            let node = members.index_of(self.members.node(*node as usize))?;
            (node < members.nodes().len()).then_some((node as u32, *side))
        })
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
        self.spread.room() != Room::Lacking
            && (1..self.parts[index as usize].sides.len()).contains(&rank)
    }

    /// Whether that node would own no such part without a loss of nodes.
    pub fn replaces_lost(&self, index: u32, rank: usize) -> bool {
        rank >= self.parts[index as usize].sides.len()
    }

    /// What that node is to the part.
    pub fn standing(&self, index: u32, rank: usize) -> Standing {
        match rank {
            0 => Standing::First,
            _ if rank < self.parts[index as usize].owners => Standing::Owner,
            _ => Standing::Other,
        }
    }

    /// The table's home and groups.
    pub fn spread(&self) -> &Spread {
        &self.spread
    }

    /// Whether some parts have one copy although no node is yet to make its own.
    pub(crate) fn is_short_of_room(&self) -> bool {
        self.before_loss.as_deref().unwrap_or(self).spread.room() != Room::Ample
            && !self.has_joining
    }

    /// Whether `node` is no longer in the home, and so may have dropped its parts: no heir is yet to copy them.
    pub(crate) fn has_left_behind(&self, node: NodeId) -> bool {
        !self.has_joining && self.spread.has_seat(node)
    }

    /// The order of the sides for a round with this random `seed`.
    pub(crate) fn turn(&self, seed: u64) -> Turn {
        // Of waits that are drawn like this, each is the least with a chance in proportion to its weight.
        let wait = |side: usize| {
            let draw = u128::from_le_bytes(ObjectId::derived((seed, side)).0) as u32;
            -((f64::from(draw) + 1.0) / 2f64.powi(32)).ln() / self.side_weights[side]
        };
        if self.spread.room() != Room::Lacking {
            Turn(std::array::from_fn(|side| wait(side) as f32))
        } else {
            Turn::FIRST
        }
    }

    /// The route of the part at `index`: its owners, and then the nodes that may stand in for them.
    pub fn nodes(&self, index: u32) -> impl Iterator<Item = NodeId> {
        self.parts[index as usize].route.iter().map(|node| self.members.node(*node as usize))
    }

    /// The node at `rank` on that route.
    pub fn seat(&self, index: u32, rank: usize) -> Seat {
        let Placed { route, owners, ever_owners, sides, .. } = &self.parts[index as usize];
        let node = route[rank] as usize;
        let is_settled = rank < sides.len() || (*owners..*ever_owners).contains(&rank);
        Seat {
            node: self.members.node(node),
            is_owner: rank < *owners,
            is_likely_warm: is_settled && self.members.profile(node).stage != LifeStage::Joining,
        }
    }

    /// The nodes of that route that may be made to read the store, in an order that every node agrees on.
    /// Former owners may not, since they follow from one node's history. One that was cut off has owned everything.
    pub(crate) fn readers(&self, index: u32) -> impl Iterator<Item = NodeId> {
        let Placed { route, owners, slot, .. } = &self.parts[index as usize];
        let stand_ins = self.slots[*slot].ranking.iter().take(STAND_INS);
        let others = stand_ins.filter(|node| route[*owners..].contains(node));
        route[..*owners].iter().chain(others).map(|node| self.members.node(*node as usize))
    }

    /// Likewise, the nodes to go on with when all of those have failed.
    pub(crate) fn further_readers(&self, index: u32) -> impl Iterator<Item = NodeId> {
        let name = self.slots[self.parts[index as usize].slot].name;
        let ranked = self.members.ranking(name, FURTHEST_RANK).map(|it| self.members.node(it));
        ranked.filter(move |node| !self.readers(index).contains(node))
    }

    /// The node of a `group` that answers for the part at `index`, once it has a copy.
    pub fn replica(&self, index: u32, group: usize) -> Option<Seat> {
        let node = self.spread.seated(self.seat_of(index)?, group)?;
        Some(Seat { node, is_owner: true, is_likely_warm: false })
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
        self.nodes(index).take(self.parts[index as usize].owners)
    }

    /// Those that copy the part at `index` if it is new: its owners, and one of those that it would
    /// have had before nodes began to join and leave. Others may not have heard of that yet.
    pub fn receivers(&self, index: u32) -> impl Iterator<Item = NodeId> {
        let Placed { owners, ever_owners, .. } = self.parts[index as usize];
        self.nodes(index).take(ever_owners.min(owners + 1))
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

    /// The name of the part at `index`.
    pub fn id(&self, index: u32) -> ObjectId {
        self.parts[index as usize].id
    }

    /// The seats of its route, in the order of a `turn`.
    pub fn seats(&self, index: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        let Placed { route, owners, ever_owners, sides, .. } = &self.parts[index as usize];
        // Former owners share the turns too, while they answer for the present ones.
        let side =
            move |rank: usize| sides.get(rank).map_or(rank % owners, |side| usize::from(*side));
        let in_turn = move |ranks: Range<usize>| {
            let mut ranks: ArrayVec<_, LONGEST_ROUTE> = ranks.collect();
            ranks.sort_by(|a, b| turn.0[side(*a)].total_cmp(&turn.0[side(*b)]));
            ranks
        };
        let groups = [0..sides.len(), sides.len()..*owners, *owners..*ever_owners];
        let ranks = groups.into_iter().flat_map(in_turn).chain(*ever_owners..route.len());
        ranks.map(move |rank| self.seat(index, rank))
    }
}

/// Chooses the owners of each slot in turn. Those that are `ranked` on the same members keep their rankings.
fn assign_slots(spread: &Spread, lineup: &Lineup, ranked: &[Slot]) -> Vec<Slot> {
    let members = spread.home();
    let rankings: HashMap<_, _> = ranked.iter().map(|slot| (slot.name, &slot.ranking)).collect();
    let founding = lineup.slots.iter().take(lineup.founding);
    let founding = founding.map(|(_, size)| *size).sum();
    let (mut loads, mut total) = (Loads::new(members, spread.sides(), founding), 0.0);
    let assign = |(index, &(name, size)): (usize, &(ObjectId, u64))| {
        let ranking = match rankings.get(&name) {
            Some(ranking) => Nodes::clone(ranking),
            None => members.ranking(name, RANKING_LENGTH).map(|node| node as u32).collect(),
        };
        let weight = size.max(1) as f64;
        total += weight;
        if index >= lineup.founding {
            loads.make_room(total);
        }
        Slot { name, assigned: loads.assign(name, weight, &ranking), ranking }
    };
    lineup.slots.iter().enumerate().map(assign).collect()
}

/// Adds those of `nodes` that `route` lacks, until it has `length` nodes.
fn extend(route: &mut Nodes<LONGEST_ROUTE>, nodes: impl Iterator<Item = u32>, length: usize) {
    for node in nodes {
        if route.len() < length && !route.contains(&node) {
            route.push(node);
        }
    }
}
