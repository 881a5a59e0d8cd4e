//! Which nodes a table lies on. Each call has a cost, so a query should ask no more nodes than it must.
//!
//! A table's *home* is as many nodes as its bytes need. The other nodes form *groups* of that size,
//! each of which can hold a replica. A coordinator turns to its group when it expects the cluster's
//! queries to be too many for the home, and the group copies the table when it is first asked.

use std::net::Ipv4Addr;
use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Capacity, LifeStage, Members, NodeId, Profile};

use crate::owners::{LEAST_OWNERS, MOST_OWNERS};
use crate::sides::Sides;

/// A home has at least so many nodes. They bear a sudden load while the groups are still cold.
const LEAST_WIDTH: usize = 16;
/// For each copy, a home has disks of this many times the index. A node also holds its stripes and its
/// rows' narrow columns, and the parts that merges are about to replace.
const DISK_PER_COPY: f64 = 2.0;
/// Disks of this many times the index are sure to hold a copy, so a zone that has them takes one of its own.
const DISK_FOR_A_COPY: f64 = 1.4;
/// Owners take turns if the disks have this many times the index for each copy.
const DISK_FOR_TURNS: f64 = 1.1;
/// For each copy, a home has memory caches of this many times the index, as under the reference conditions.
const MEMORY_PER_COPY: f64 = 0.25;
/// Queries are spread over so many groups that they keep this share of their cores busy.
const BUSY_SHARE: f64 = 0.25;

/// One table's home and groups, which follow from the members and the table's bytes alone.
pub struct Spread {
    table: ObjectId,
    members: Arc<Members>,
    /// The members, of which those outside the home count as leaving.
    home: Arc<Members>,
    /// Stand for the nodes of any group, in a placement that all groups share.
    seats: Arc<Members>,
    /// The node on each seat of each group, by seat. The last group may have empty seats.
    seated: Vec<Vec<NodeId>>,
    home_cores: f64,
    /// Those of the index that it was made for.
    bytes: u64,
    sides: Sides,
    room: Room,
}

/// How well the disks of a home hold two copies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    /// They do not, so the first owners answer alone.
    Lacking,
    /// The owners take turns, but some parts have one copy.
    Tight,
    Ample,
}

impl Spread {
    /// That of a `table` whose index has so many `bytes`. It is the `known` one if that still holds.
    pub fn new(
        members: &Arc<Members>,
        table: ObjectId,
        bytes: u64,
        known: Option<Arc<Self>>,
    ) -> Arc<Self> {
        let order = in_turns_of_zones(members, table);
        let is_on_members = |it: &Arc<Self>| Arc::ptr_eq(&it.members, members);
        let (home, others) = order.split_at(width(members, &order, bytes));
        let holds = |it: &Arc<Self>| {
            let (sides, room) = divide(&it.home, bytes);
            it.width() == home.len() && (&it.sides, it.room) == (&sides, room)
        };
        let new = || Arc::new(Self::of(members, table, bytes, home, others));
        known.filter(is_on_members).filter(holds).unwrap_or_else(new)
    }

    /// A home of all the `members`, for a table that takes no room.
    pub fn whole(members: &Arc<Members>) -> Arc<Self> {
        let all = (0..members.nodes().len()).collect_vec();
        Arc::new(Self { bytes: u64::MAX, ..Self::of(members, ObjectId::derived(()), 0, &all, &[]) })
    }

    fn of(
        members: &Arc<Members>,
        table: ObjectId,
        bytes: u64,
        home: &[usize],
        others: &[usize],
    ) -> Self {
        let home_cores =
            home.iter().map(|it| f64::from(members.profile(*it).size.cores.max(1))).sum();
        let seat = |seat| NodeId((Ipv4Addr::from_bits(seat as u32), 0).into());
        let seats: Members = (0..home.len()).filter(|_| !others.is_empty()).map(seat).collect();
        let seated = seat_nodes(members, others, &seats);
        let mut narrowed = members.iter().collect_vec();
        others.iter().for_each(|node| narrowed[*node].1.stage = LifeStage::Leaving);
        let home = if others.is_empty() {
            members.clone()
        } else {
            Arc::new(Members::from_iter(narrowed))
        };
        let (sides, room) = divide(&home, bytes);
        Self {
            table,
            members: members.clone(),
            home,
            seats: Arc::new(seats),
            seated,
            home_cores,
            bytes,
            sides,
            room,
        }
    }

    /// Names the table.
    pub fn table(&self) -> ObjectId {
        self.table
    }

    /// All nodes of the cluster.
    pub fn members(&self) -> &Arc<Members> {
        &self.members
    }

    /// How many nodes the home has.
    pub fn width(&self) -> usize {
        self.home.nodes().len()
    }

    /// How many owners a part has.
    pub fn copies(&self) -> usize {
        self.sides.count().min(self.width())
    }

    /// The disk that the zones lack together for a third copy, if there are three.
    pub fn lacking_for_three_copies(&self) -> u64 {
        let disks = self.members.iter().map(|(_, it)| (it.zone, u64::from(it.size.disk_mib)));
        let zones = disks.into_grouping_map().sum();
        let largest =
            zones.iter().filter(|it| it.0.is_some()).map(|it| it.1).k_largest(MOST_OWNERS);
        let lacking =
            largest.map(|mib| zone_mib(self.bytes).saturating_sub(*mib) << 20).collect_vec();
        if lacking.len() > self.copies() && lacking.len() == MOST_OWNERS {
            lacking.iter().sum()
        } else {
            0
        }
    }

    pub(crate) fn sides(&self) -> &Sides {
        &self.sides
    }

    pub(crate) fn room(&self) -> Room {
        self.room
    }

    pub(crate) fn home(&self) -> &Arc<Members> {
        &self.home
    }

    /// The spread from before the present nodes began to join and to leave, if any do and others do not.
    pub(crate) fn established(&self) -> Option<Arc<Self>> {
        if self.members.iter().all(|(_, profile)| profile.stage == LifeStage::Serving) {
            return None;
        }
        let warm = self.members.iter().filter(|(_, profile)| profile.stage != LifeStage::Joining);
        let serving = |(node, profile)| (node, Profile { stage: LifeStage::Serving, ..profile });
        let members = Arc::new(Members::from_iter(warm.map(serving)));
        let order = in_turns_of_zones(&members, self.table);
        let (home, others) = order.split_at(width(&members, &order, self.bytes));
        (!home.is_empty() && members != self.members)
            .then(|| Self::of(&members, self.table, self.bytes, home, others).into())
    }

    /// Whether some nodes lie outside the home.
    pub fn has_groups(&self) -> bool {
        !self.seated.is_empty()
    }

    pub(crate) fn seats(&self) -> &Arc<Members> {
        &self.seats
    }

    /// Whether `node` is in one of the groups.
    pub fn has_seat(&self, node: NodeId) -> bool {
        !self.home.contains(node) && self.members.contains(node)
    }

    pub(crate) fn seat_of(&self, node: NodeId) -> Option<usize> {
        self.seated.iter().position(|nodes| nodes.contains(&node))
    }

    pub(crate) fn seated(&self, seat: usize, group: usize) -> Option<NodeId> {
        self.seated[seat].get(group).copied()
    }

    /// The group that a `coordinator` turns to, if its calls keep so many `cores` busy or wait for them.
    ///
    /// It assumes that all nodes get as many queries as it does, which errs towards more groups. It
    /// keeps to one group, so that it needs few connections. Only a load that is large for one group
    /// reaches into the next ones, by a `draw` from 0 to 1.
    pub(crate) fn group_for(&self, coordinator: NodeId, cores: f64, draw: f64) -> Option<usize> {
        let nodes = self.members.nodes().len();
        let own = cores / (BUSY_SHARE * self.home_cores);
        let groups = (own * nodes as f64).clamp(1.0, nodes.div_ceil(self.width()) as f64);
        // Multiples of the golden ratio lie evenly between 0 and 1, also those of a few nodes.
        let place = (self.members.index_of(coordinator)? as f64 * 0.618_034).fract();
        (((place * groups + draw * own) % groups) as usize).checked_sub(1)
    }
}

fn zone_mib(bytes: u64) -> u64 {
    (DISK_FOR_A_COPY * (bytes >> 20) as f64) as u64
}

/// The sides of a `home` for an index of so many `bytes`, and their room.
fn divide(home: &Members, bytes: u64) -> (Sides, Room) {
    let disk_mib = (0..home.nodes().len()).map(|it| f64::from(home.profile(it).size.disk_mib));
    let for_each_copy = disk_mib.sum::<f64>() / (LEAST_OWNERS as u64 * (bytes >> 20)) as f64;
    let room = match for_each_copy {
        _ if bytes == 0 => Room::Ample,
        DISK_FOR_A_COPY.. => Room::Ample,
        DISK_FOR_TURNS.. => Room::Tight,
        _ => Room::Lacking,
    };
    (Sides::of(home, zone_mib(bytes)), room)
}

/// The indexes of the nodes as they rank for `table`, but with a node of each zone in turn.
fn in_turns_of_zones(members: &Members, table: ObjectId) -> Vec<usize> {
    let mut turns = HashMap::<_, usize>::default();
    let with_turn = |node| {
        (*turns.entry(members.profile(node).zone).and_modify(|it| *it += 1).or_default(), node)
    };
    let ranked = members.ranking(table, members.nodes().len()).map(with_turn);
    ranked.sorted_by_key(|(turn, _)| *turn).map(|(_, node)| node).collect()
}

/// How many of the nodes, in this `order`, it takes to hold so many `bytes`. Each further node moves several
/// nodes' shares, so a home grows in only four steps for each doubling.
fn width(members: &Members, order: &[usize], bytes: u64) -> usize {
    let copies = Sides::of(members, zone_mib(bytes)).count();
    let mut lacking_mib = copies as f64 * (bytes >> 20) as f64;
    let is_needed = |node: &&usize| {
        let Capacity { disk_mib, memory_mib, .. } = members.profile(**node).size;
        let is_needed = lacking_mib > 0.0;
        lacking_mib -=
            (f64::from(disk_mib) / DISK_PER_COPY).min(f64::from(memory_mib) / MEMORY_PER_COPY);
        is_needed
    };
    let needed = order.iter().take_while(is_needed).count().max(LEAST_WIDTH);
    needed.next_multiple_of(1 << (needed.ilog2() - 2)).min(order.len())
}

/// Gives each of `nodes` the seat that ranks highest for it and is not full. So a node that comes or
/// goes moves few others, where cutting the list into groups would move them all.
fn seat_nodes(members: &Members, nodes: &[usize], seats: &Members) -> Vec<Vec<NodeId>> {
    let mut seated = vec![Vec::new(); seats.nodes().len()];
    for (number, &node) in nodes.iter().enumerate() {
        let groups = (nodes.len() / seated.len()).max(number / seated.len() + 1);
        let free = seated.iter().positions(|nodes| nodes.len() < groups);
        let seat = seats.best_of(ObjectId::derived(members.profile(node).name), free);
        seated[seat.expect("there are seats for all")].push(members.node(node));
    }
    seated
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: u64 = 1 << 30;

    /// Nodes in three zones, each with room for three copies of 2 GiB of an index.
    fn spread(nodes: impl Iterator<Item = u16>, bytes: u64) -> Arc<Spread> {
        let member = |number: u16| {
            let node = NodeId(([127, 0, 0, 1], number).into());
            let size = Capacity { disk_mib: 15 << 10, memory_mib: 3 << 9, cores: 4 };
            (
                node,
                Profile { size, zone: Some((number % 3).into()), ..Profile::new(node, None, None) },
            )
        };
        Spread::new(&Arc::new(nodes.map(member).collect()), ObjectId::derived(1), bytes, None)
    }

    #[test]
    fn a_home_grows_with_the_bytes_and_has_as_many_nodes_in_each_zone() {
        for (nodes, bytes, width) in
            [(4, 0, 4), (1000, GIB, 16), (1000, 60 * GIB, 32), (100, 900 * GIB, 100)]
        {
            let home = spread(0..nodes, bytes).home.clone();
            let zones = (0..width).counts_by(|node| home.profile(node).zone);
            assert_eq!(home.nodes().len(), width);
            assert!(zones.values().all(|count| *count <= width.div_ceil(3)));
        }
    }

    #[test]
    fn a_table_that_doubles_widens_its_home_four_times() {
        let widths = (64..=128).map(|gib| spread(0..1000, gib * GIB).width()).dedup();
        assert_eq!(widths.collect_vec(), [32, 40, 48, 56, 64]);
    }

    /// H451.
    #[test]
    fn the_home_from_before_most_nodes_began_to_leave_is_the_one_that_the_table_had() {
        let before = spread(0..24, GIB);
        let staged = |(number, (node, it)): (usize, _)| {
            (node, Profile { stage: [LifeStage::Serving, LifeStage::Leaving][number % 2], ..it })
        };
        let members = Arc::new(before.members.iter().enumerate().map(staged).collect());
        let established = Spread::new(&members, before.table, GIB, None).established().unwrap();
        assert_eq!(established.home.nodes(), before.home.nodes());
    }

    #[test]
    fn coordinators_share_as_many_groups_as_their_load_needs_evenly() {
        let spread = spread(0..1000, GIB);
        for (busy_cores, groups) in [(1.0, 1), (15.0, 1), (64.0, 4), (1e6, 63)] {
            let group = |node: &NodeId| spread.group_for(*node, busy_cores / 1000.0, 0.0);
            let counts = spread.members.nodes().iter().counts_by(group);
            assert_eq!(counts.len(), groups);
            assert!(counts.values().all(|count| *count <= 1000 / groups + 3));
        }
    }

    #[test]
    fn any_coordinator_that_has_all_the_load_uses_as_many_groups_as_that_needs() {
        let spread = spread(0..1000, GIB);
        for &node in spread.members.nodes() {
            let group = |draw| spread.group_for(node, 64.0, f64::from(draw) / 100.0);
            assert!((4..=5).contains(&(0..100).map(group).unique().count()));
        }
    }

    #[test]
    fn most_nodes_keep_their_seats_when_a_tenth_are_lost() {
        let (all, most) = (spread(0..1000, GIB), spread((0..1000).filter(|it| it % 10 > 0), GIB));
        let moved =
            most.members.nodes().iter().filter(|it| all.seat_of(**it) != most.seat_of(**it));
        assert!(moved.count() < 90);
        for &node in all.members.nodes() {
            assert_eq!(most.has_seat(node), most.seat_of(node).is_some());
        }
        assert!(most.seated.iter().all(|nodes| (55..=56).contains(&nodes.len())));
    }
}
