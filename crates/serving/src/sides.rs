//! Divides a home into *sides*, each of which holds one whole copy. A query keeps to one side.
//!
//! Three zones with room for a copy each are three sides, so a lost zone leaves every part two owners.
//! Otherwise there are two sides: two zones, or else two halves of every zone.

use arrayvec::ArrayVec;
use itertools::Itertools;
use lakepin_cluster::Members;

use crate::owners::{LEAST_OWNERS, MOST_OWNERS};

/// Where each node of a home stands, by its index.
#[derive(PartialEq, Eq)]
pub(crate) struct Sides {
    /// Its zone, if it must not own a part together with another node of that zone.
    pub zones: Vec<Option<u32>>,
    /// The odd node of a zone that is halved has none, and gives half of itself to each side.
    pub of_node: Vec<Option<u8>>,
    /// How many nodes each side has, if the sides are whole zones.
    pub sizes: ArrayVec<usize, MOST_OWNERS>,
}

impl Sides {
    /// Those of some `members`, where a side of whole zones needs disks of so many MiB.
    pub fn of(members: &Members, copy_mib: u64) -> Self {
        let zones = (0..members.nodes().len()).map(|node| members.profile(node).zone).collect_vec();
        let with_room = |count| Self::of_zones(members, &zones, count, copy_mib.max(1));
        let zones_apart = apart(&zones);
        let are_two = zones_apart.iter().unique().count() == LEAST_OWNERS;
        (with_room(MOST_OWNERS).or_else(|| with_room(LEAST_OWNERS)))
            .or_else(|| Self::of_zones(members, &zones_apart, LEAST_OWNERS, 0).filter(|_| are_two))
            .unwrap_or_else(|| Self::of_halves(members, zones_apart))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.sizes.len().max(LEAST_OWNERS)
    }

    /// Deals the zones out to so many sides, if each then has room. Those with room of their own come
    /// first, so a zone that returns node by node joins one side, and moves nothing on the other.
    fn of_zones(
        members: &Members,
        zones: &[Option<u32>],
        count: usize,
        copy_mib: u64,
    ) -> Option<Self> {
        let zones: Vec<u32> = zones.iter().copied().collect::<Option<_>>()?;
        let disks = (0..zones.len()).map(|node| u64::from(members.profile(node).size.disk_mib));
        let by_zone = zones.iter().copied().zip(disks.clone()).into_grouping_map().sum();
        let order = by_zone.into_iter().sorted_by_key(|(zone, mib)| (*mib < copy_mib, *zone));
        let side_of: foldhash::HashMap<_, _> =
            order.map(|(zone, _)| zone).zip((0..count as u8).cycle()).collect();
        let (mut sizes, mut rooms) = (ArrayVec::from_iter((0..count).map(|_| 0)), vec![0; count]);
        for (zone, mib) in zones.iter().zip(disks) {
            sizes[usize::from(side_of[zone])] += 1;
            rooms[usize::from(side_of[zone])] += mib;
        }
        (side_of.len() >= count && rooms.iter().all(|mib| *mib >= copy_mib)).then(|| Self {
            of_node: zones.iter().map(|zone| Some(side_of[zone])).collect(),
            zones: zones.into_iter().map(Some).collect(),
            sizes,
        })
    }

    /// Cuts each zone at the median of its nodes' names. So the work of a lost zone spreads evenly over
    /// the others, and a node that comes or goes moves at most one other, and that only by half.
    fn of_halves(members: &Members, zones: Vec<Option<u32>>) -> Self {
        let mut of_node = vec![None; zones.len()];
        for mut nodes in (0..zones.len()).into_group_map_by(|node| zones[*node]).into_values() {
            nodes.sort_unstable_by_key(|node| members.profile(*node).name);
            for (left, right) in nodes.iter().zip(nodes.iter().rev()).take(nodes.len() / 2) {
                (of_node[*left], of_node[*right]) = (Some(0), Some(1));
            }
        }
        Self { zones, of_node, sizes: ArrayVec::new() }
    }

    /// Whether `node` would fail together with one of `owners`, and whether it is on the side of one.
    pub fn clashes(&self, node: u32, owners: &[u32]) -> (bool, bool) {
        let (zone, side) = (self.zones[node as usize], self.of_node[node as usize]);
        let shares_fate =
            |it: &u32| *it == node || zone.is_some() && zone == self.zones[*it as usize];
        let shares_side = |it: &u32| side.is_some() && side == self.of_node[*it as usize];
        (owners.iter().any(shares_fate), owners.iter().any(shares_side))
    }

    /// The side for which each of a part's `owners` answers.
    pub fn of_owners(&self, owners: &[u32]) -> ArrayVec<u8, MOST_OWNERS> {
        let own = |rank: usize| self.of_node[*owners.get(rank)? as usize];
        let first = own(0).or(own(1).map(|second| 1 - second.min(1))).unwrap_or(0);
        let side = |rank| if rank == 0 { first } else { own(rank).unwrap_or_else(|| 1 - first) };
        (0..owners.len()).map(side).collect()
    }
}

/// The `zones` that keep owners apart. One with over two thirds of the nodes does not. The few others would
/// otherwise be second owners of more than their disks hold, and most parts would have one copy.
fn apart(zones: &[Option<u32>]) -> Vec<Option<u32>> {
    let sizes = zones.iter().flatten().counts();
    zones.iter().map(|zone| zone.filter(|zone| 3 * sizes[zone] <= 2 * zones.len())).collect()
}
