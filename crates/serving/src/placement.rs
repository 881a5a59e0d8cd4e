//! Which nodes own each part of an index, and which others may have a copy.
//!
//! Owners follow from the members and the parts alone, so every node computes the same ones. A part
//! goes to the nodes that rank highest for it, unless earlier parts have filled them. This is
//! rendezvous hashing with bounded loads. The second owner lies in another zone than the first.

use std::sync::Arc;

use arrayvec::ArrayVec;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Members, NodeId, Stage};

use crate::routing::Routes;
use crate::spread::Spread;

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
/// A route always has this many of the nodes that rank highest for its part, if it has room.
const STAND_INS: usize = 4;
pub(crate) const LONGEST_ROUTE: usize = 7;
/// When a whole route has failed, the nodes down to this rank are asked.
const FURTHEST_RANK: usize = 16;
/// This many of the highest-ranking nodes are remembered for each part. When all of them are full,
/// the others are ranked too.
const RANKING_LENGTH: usize = 8;
/// How far above the mean a node's load may rise before a part passes it over. Less slack balances
/// better, but moves more parts when the members change.
const LOAD_SLACK: f64 = 1.03;
/// The bound on a node's load follows only this many leading bits of the total weight.
const TOTAL_BITS: u32 = 5;

/// Nodes, as indexes into the members.
type Nodes<const MOST: usize> = ArrayVec<u32, MOST>;

/// The routes of a list of parts on one set of members.
pub struct Placement {
    spread: Arc<Spread>,
    /// Its home.
    members: Arc<Members>,
    parts: Vec<Placed>,
    /// The parts on the seats of a group, if there are groups.
    on_seats: Option<Box<Self>>,
}

struct Placed {
    id: ObjectId,
    ranking: Nodes<RANKING_LENGTH>,
    /// The owners, then the former owners from the latest back, then the nodes that rank highest.
    route: Nodes<LONGEST_ROUTE>,
    /// How many at the start of the route are or were owners.
    ever_owners: usize,
}

impl Placement {
    /// Places `parts`, each with its weight. List the long-lived ones first, since a change of the
    /// members or of the later parts then leaves them where they are.
    ///
    /// The `previous` placement changes no owner. It names the former owners, which are still warm.
    /// On the same members it also saves ranking its parts again, which takes time for each node.
    /// A part that it lacks takes the owners from before the present nodes began to join and leave.
    pub fn on(spread: Arc<Spread>, parts: &[(ObjectId, u64)], previous: Option<&Self>) -> Self {
        let members = spread.home();
        let known: HashMap<_, _> =
            previous.iter().flat_map(|it| &it.parts).map(|part| (part.id, part)).collect();
        let before = previous.map_or(members, |previous| &previous.members);
        let are_same_members = before.ranks_like(members);
        let has_new_parts = parts.iter().any(|(id, _)| !known.contains_key(id));
        let established = has_new_parts.then(|| spread.established()).flatten();
        let established = established.map(|spread| Self::on(spread, parts, None));
        let mut loads = Loads::new(members, parts.iter().map(|(_, weight)| *weight).sum());
        let place = |(index, &(id, weight)): (usize, &(ObjectId, u64))| {
            let known = known.get(&id);
            let ranking = match known {
                Some(known) if are_same_members => known.ranking.clone(),
                _ => members.ranking(id, RANKING_LENGTH).map(|node| node as u32).collect(),
            };
            let mut route = Nodes::from_iter(loads.assign(id, weight.max(1) as f64, &ranking));
            let (former, then) = match (known, &established) {
                (Some(known), _) => (&known.route[..known.ever_owners], before),
                (None, Some(it)) => {
                    (&it.parts[index].route[..it.parts[index].ever_owners], &it.members)
                }
                (None, None) => (&[][..], members),
            };
            let still_member = |node: &u32| match are_same_members && known.is_some() {
                true => Some(*node),
                false => Some(members.index_of(then.node(*node as usize))? as u32),
            };
            // Nodes that join together own many parts for a moment, and would crowd out the warm ones.
            let former = former.iter().filter_map(still_member);
            let former =
                former.filter(|node| members.profile(*node as usize).stage != Stage::Joining);
            extend(&mut route, former, LONGEST_ROUTE - OWNERS);
            let ever_owners = route.len();
            extend(&mut route, ranking.iter().copied().take(STAND_INS), LONGEST_ROUTE);
            Placed { id, ranking, route, ever_owners }
        };
        let on_seats = spread.has_groups().then(|| {
            Box::new(Self::new(
                spread.seats(),
                parts,
                previous.and_then(|it| it.on_seats.as_deref()),
            ))
        });
        Self {
            members: members.clone(),
            parts: parts.iter().enumerate().map(place).collect(),
            on_seats,
            spread,
        }
    }

    /// The same on all the `members`.
    pub fn new(members: &Arc<Members>, parts: &[(ObjectId, u64)], previous: Option<&Self>) -> Self {
        Self::on(Spread::whole(members), parts, previous)
    }

    /// The members for which it was made.
    pub fn members(&self) -> &Arc<Members> {
        self.spread.members()
    }

    /// The nodes that the parts are placed on.
    pub fn home(&self) -> &[NodeId] {
        self.members.nodes()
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

    /// Whether `node` is in one of the groups.
    pub fn has_seat(&self, node: NodeId) -> bool {
        self.spread.seat_of(node).is_some()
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

    /// Former owners may not, since they follow from one node's history. One that was cut off has
    /// owned everything.
    fn may_read(&self, item: u32, node: NodeId) -> bool {
        let Placed { route, ranking, .. } = &self.parts[item as usize];
        let mut agreed = route.iter().take(OWNERS).chain(ranking.iter().take(STAND_INS));
        agreed.any(|other| self.members.node(*other as usize) == node)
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
        let ranked = self.members.ranking(self.id(item), FURTHEST_RANK);
        ranked.map(|node| self.members.nodes()[node]).filter(|it| !has_had_its_turn(it)).collect()
    }
}

/// Each node's zone, if it must not own a part together with another node of that zone.
///
/// The nodes of a zone that has over two thirds of all may. The few others would otherwise be second
/// owners of more than their disks hold, and most parts would have one copy.
fn zones_apart(members: &Members) -> Vec<Option<u32>> {
    let zones = (0..members.nodes().len()).map(|node| members.profile(node).zone);
    let sizes = zones.clone().flatten().counts();
    zones.map(|zone| zone.filter(|zone| 3 * sizes[zone] <= 2 * members.nodes().len())).collect()
}

/// Adds those of `nodes` that `route` lacks, until it has `length` nodes.
fn extend(route: &mut Nodes<LONGEST_ROUTE>, nodes: impl Iterator<Item = u32>, length: usize) {
    for node in nodes {
        if route.len() < length && !route.contains(&node) {
            route.push(node);
        }
    }
}

/// What the parts that are placed so far weigh on each node.
struct Loads<'a> {
    members: &'a Members,
    zones: Vec<Option<u32>>,
    /// One node's even share of one copy of all parts.
    share: f64,
    unplaced: f64,
    held: Vec<f64>,
    /// What each node is the first owner of.
    led: Vec<f64>,
}

impl<'a> Loads<'a> {
    fn new(members: &'a Members, total: u64) -> Self {
        // The total is rounded up by at most a sixteenth, so most new parts leave the bound as it was.
        let step = 1 << total.max(1).ilog2().saturating_sub(TOTAL_BITS - 1);
        let (unplaced, nodes) = (total.next_multiple_of(step) as f64, members.nodes().len());
        let (held, led) = (vec![0.0; nodes], vec![0.0; nodes]);
        Self {
            members,
            zones: zones_apart(members),
            share: unplaced / nodes as f64,
            unplaced,
            held,
            led,
        }
    }

    /// Chooses the owners of the next part.
    fn assign(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Nodes<OWNERS> {
        let copies = OWNERS.min(self.held.len());
        let even_load = self.share * copies as f64;
        // A node has room if half the part fits under the bound, or if it is empty.
        let max_load = f64::max(LOAD_SLACK * even_load - weight / 2.0, 0.0);
        // One that needs all the remaining parts goes first, or the others would overflow.
        let lagging_load = even_load / LOAD_SLACK - (self.unplaced - weight / 2.0);
        self.unplaced -= weight;
        let mut owners = Nodes::new();
        for _ in 0..copies {
            let best = |max_load| self.best_within(id, ranking, max_load, &owners);
            let free = (0..self.held.len() as u32).filter(|node| self.is_apart(*node, &owners));
            let load = |node: &u32| self.held[*node as usize];
            let name = |node: &u32| self.members.profile(*node as usize).name;
            let node = (best(lagging_load).or_else(|| best(max_load)))
                .or_else(|| {
                    free.min_by(|a, b| load(a).total_cmp(&load(b)).then(name(a).cmp(&name(b))))
                })
                .expect("a part has no more owners than there are nodes");
            self.held[node as usize] += weight;
            owners.push(node);
        }
        // No node leads more than its share, or fills up with what others lead.
        if let Some((first, second)) = owners.iter().map(|node| *node as usize).collect_tuple()
            && self.led[second] < self.led[first]
            && (self.led[first] + weight > self.share
                || self.held[second] - self.led[second] > self.share)
        {
            owners.swap(0, 1);
        }
        owners.first().inspect(|first| self.led[**first as usize] += weight);
        owners
    }

    /// Whether `node` would outlive a failure of any of `owners`.
    fn is_apart(&self, node: u32, owners: &[u32]) -> bool {
        let zone = self.zones[node as usize];
        owners.iter().all(|it| *it != node && (zone.is_none() || zone != self.zones[*it as usize]))
    }

    /// The best-ranked node within `max_load` that is apart from those that are `taken`.
    fn best_within(
        &self,
        id: ObjectId,
        ranking: &[u32],
        max_load: f64,
        taken: &[u32],
    ) -> Option<u32> {
        if max_load < 0.0 {
            return None;
        }
        let has_room =
            |node: &u32| self.held[*node as usize] <= max_load && self.is_apart(*node, taken);
        let beyond_ranking = || {
            let roomy = (0..self.held.len() as u32).filter(has_room);
            Some(self.members.best_of(id, roomy.map(|node| node as usize))? as u32)
        };
        ranking.iter().copied().find(has_room).or_else(beyond_ranking)
    }
}

#[cfg(test)]
mod tests {
    use lakepin_cluster::Profile;

    use super::*;

    fn members(count: u16) -> Arc<Members> {
        Arc::new((0..count).map(|i| NodeId(([127, 0, 0, 1], 7000 + i).into())).collect())
    }

    fn equal_items(salt: u64, count: u64) -> Vec<(ObjectId, u64)> {
        (0..count).map(|i| (ObjectId::derived((salt, i)), 1000)).collect()
    }

    fn owners_in(placement: &Placement) -> Vec<Vec<NodeId>> {
        (0..placement.parts.len() as u32).map(|index| placement.owners(index).collect()).collect()
    }

    fn place(members: &Arc<Members>, items: &[(ObjectId, u64)]) -> Vec<Vec<NodeId>> {
        owners_in(&Placement::new(members, items, None))
    }

    fn sorted_loads(members: &Members, placed: &[Vec<NodeId>], ranks: usize) -> Vec<usize> {
        let load = |node| placed.iter().filter(|owners| owners[..ranks].contains(node)).count();
        members.nodes().iter().map(load).sorted_unstable().collect()
    }

    /// The copies that `after` has on nodes that lacked them `before`.
    fn new_copies(before: &[Vec<NodeId>], after: &[Vec<NodeId>]) -> usize {
        let of_item = |(old, new): (&Vec<NodeId>, &Vec<NodeId>)| {
            new.iter().filter(|node| !old.contains(node)).count()
        };
        before.iter().zip(after).map(of_item).sum()
    }

    #[test]
    fn twelve_equal_items_on_three_nodes_come_out_even() {
        let members = members(3);
        for salt in 0..200 {
            let placed = place(&members, &equal_items(salt, 12));
            assert!(sorted_loads(&members, &placed, 1)[2] <= 5);
            assert_eq!(sorted_loads(&members, &placed, 2), [8, 8, 8]);
            assert!(placed.iter().all(|owners| owners[0] != owners[1]));
        }
    }

    #[test]
    fn uneven_weights_stay_within_one_item_of_the_bound() {
        let mut rng = fastrand::Rng::with_seed(1);
        for node_count in [2, 7, 50] {
            let members = members(node_count);
            let items: Vec<_> =
                (0..300).map(|i| (ObjectId::derived(i), 1 << rng.u32(0..12))).collect();
            let mean = items.iter().map(|item| item.1).sum::<u64>() as f64 / f64::from(node_count);
            let placed = place(&members, &items);
            for node in members.nodes() {
                let held = items.iter().zip(&placed).filter(|(_, owners)| owners.contains(node));
                let load: u64 = held.map(|(item, _)| item.1).sum();
                assert!(load as f64 <= 2.0 * 1.1 * mean + 2048.0);
            }
        }
    }

    #[test]
    fn a_lone_node_owns_everything() {
        let members = members(1);
        assert_eq!(place(&members, &equal_items(0, 2)), [members.nodes(), members.nodes()]);
    }

    #[test]
    fn growth_moves_items_seldom_and_fewer_than_it_adds() {
        let (members, items) = (members(12), equal_items(0, 400));
        let placed: Vec<_> = (200..=400).map(|count| place(&members, &items[..count])).collect();
        let moved: Vec<_> = placed.windows(2).map(|pair| new_copies(&pair[0], &pair[1])).collect();
        assert!(moved.iter().filter(|copies| **copies > 0).count() <= 17);
        assert!(moved.iter().sum::<usize>() < 2 * 200);
    }

    #[test]
    fn a_lost_node_moves_little_more_than_its_share() {
        for (nodes, items, most_shares) in [(3, 15, 1.1), (12, 120, 1.6), (10, 2000, 1.1)] {
            let moved = (0..20).map(|salt| {
                let items = equal_items(salt, items);
                new_copies(&place(&members(nodes), &items), &place(&members(nodes - 1), &items))
            });
            let shares = moved.sum::<usize>() as f64 / (20 * 2 * items) as f64 * f64::from(nodes);
            assert!(shares <= most_shares, "{shares} shares moved on {nodes} nodes");
        }
    }

    #[test]
    fn a_new_node_among_a_thousand_moves_few_items() {
        let items = equal_items(0, 2000);
        assert!(new_copies(&place(&members(1000), &items), &place(&members(1001), &items)) <= 60);
    }

    #[test]
    fn history_changes_no_owner_and_former_owners_follow_while_they_are_members() {
        let mut random = fastrand::Rng::with_seed(1);
        let items = equal_items(0, 300);
        let mut previous = Placement::new(&members(20), &items[..200], None);
        for _ in 0..50 {
            let members = if random.bool() { members(random.u16(15..25)) } else { members(20) };
            let items = &items[..random.usize(200..300)];
            let next = Placement::new(&members, items, Some(&previous));
            assert_eq!(owners_in(&next), place(&members, items));
            for index in 0..200 {
                let former = previous.owners(index).filter(|node| members.contains(*node));
                let expected = next.owners(index).chain(former).unique().collect_vec();
                let route = next.nodes(index).collect_vec();
                assert!(route.starts_with(&expected) && route.iter().all_unique());
            }
            previous = next;
        }
    }

    /// So many nodes in each zone.
    fn zoned(sizes: &[u16]) -> Arc<Members> {
        let zones = sizes.iter().enumerate().flat_map(|(zone, size)| (0..*size).map(move |_| zone));
        let member = |((node, _), zone): ((_, _), usize)| {
            (node, Profile::new(node, None, Some(&zone.to_string())))
        };
        Arc::new(members(sizes.iter().sum()).iter().zip(zones).map(member).collect())
    }

    #[test]
    fn owners_lie_in_different_zones_and_the_nodes_of_equal_zones_have_even_loads() {
        for sizes in [&[1, 1, 1][..], &[4, 4, 4], &[5, 5], &[30, 30, 30], &[2, 1], &[8, 3, 1]] {
            let members = zoned(sizes);
            let zone = |node| members.profile(members.index_of(node).unwrap()).zone;
            for salt in 0..20 {
                let placed = place(&members, &equal_items(salt, 15 * members.nodes().len() as u64));
                assert!(placed.iter().all(|owners| zone(owners[0]) != zone(owners[1])));
                let most = sorted_loads(&members, &placed, 2).pop().unwrap();
                assert!(most <= if sizes.iter().all_equal() { 33 } else { 49 }, "{sizes:?} {most}");
            }
        }
    }

    #[test]
    fn one_node_in_a_second_zone_does_not_stand_by_for_all_others() {
        let members = zoned(&[11, 1]);
        assert!(sorted_loads(&members, &place(&members, &equal_items(0, 180)), 2)[11] <= 33);
    }

    #[test]
    fn a_named_node_has_the_same_share_at_any_address() {
        let shares = [7000, 9000].map(|first_port| {
            let node = |number| NodeId(([127, 0, 0, 1], first_port ^ number).into());
            let member = |it: u16| (node(it), Profile::new(node(it), Some(&it.to_string()), None));
            let members = Arc::new((0..12).map(member).collect());
            let placement = Placement::new(&members, &equal_items(0, 40), None);
            (0..12).map(|number| placement.share_of(node(number)).collect_vec()).collect_vec()
        });
        assert_eq!(shares[0], shares[1]);
    }

    #[test]
    fn a_node_without_history_routes_to_the_owners_from_before_nodes_joined_and_began_to_leave() {
        let items = equal_items(0, 100);
        let stage = |number| match number {
            0..4 => Stage::Leaving,
            4..12 => Stage::Serving,
            _ => Stage::Joining,
        };
        let staged = |(number, (node, it))| (node, Profile { stage: stage(number), ..it });
        let changing: Arc<Members> = Arc::new(members(24).iter().enumerate().map(staged).collect());
        // A part that is new to a node with history is like any part to one without.
        for previous in [None, Some(&Placement::new(&changing, &[], None))] {
            let placement = Placement::new(&changing, &items, previous);
            for (index, former) in (0..).zip(place(&members(12), &items)) {
                assert!(placement.owners(index).all(|node| changing.contains(node)));
                assert!(former.iter().all(|node| placement.rank_of(*node, index).is_some()));
            }
        }
    }
}
