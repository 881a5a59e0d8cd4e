//! Chooses each slot's owners by their ranks, within a bound on each node's load.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::Members;

use super::sides::{Side, sides_of};
use super::{Nodes, OWNERS};

/// How far above the mean a node's load may rise before a part passes it over. Less slack balances
/// better, but moves more parts when the members change.
const LOAD_SLACK: f64 = 1.03;
/// The bound on a node's load follows only this many leading bits of the founding slots' weight.
const TOTAL_BITS: u32 = 5;
/// A later slot may exceed the bound by its own size for each so many nodes. Without that, a node that
/// comes or goes would move most of them. On few nodes that is little, and the balance matters more.
const NODES_FOR_LEEWAY: f64 = 20.0;
/// It may do so by at most this many times its size.
const MOST_LEEWAY: f64 = 2.0;

/// What the parts that are placed so far weigh on each node.
pub(super) struct Loads<'a> {
    members: &'a Members,
    zones: Vec<Option<u32>>,
    sides: Vec<Side>,
    /// One node's even share of one copy of all parts.
    share: f64,
    /// How far the next part may exceed the bound.
    leeway: f64,
    unplaced: f64,
    held: Vec<f64>,
    /// What each node is the first owner of.
    led: Vec<f64>,
    /// What each node would take over from each zone, if there are three or more and none has most nodes.
    inherited: Option<HashMap<(u32, Option<u32>), f64>>,
}

impl<'a> Loads<'a> {
    /// Those before any slot is placed. The founding slots have this `total` weight.
    pub fn new(members: &'a Members, total: u64) -> Self {
        // The total is rounded up by at most a sixteenth, so that parts without stored slots seldom change the bound.
        let step = 1 << total.max(1).ilog2().saturating_sub(TOTAL_BITS - 1);
        let (unplaced, nodes) = (total.next_multiple_of(step) as f64, members.nodes().len());
        let (held, led) = (vec![0.0; nodes], vec![0.0; nodes]);
        let zones = zones_apart(members);
        let sizes = zones.iter().flatten().counts();
        let spans_zones = sizes.len() > OWNERS && sizes.values().all(|size| 2 * size <= nodes);
        Self {
            members,
            sides: sides_of(members, &zones),
            zones,
            inherited: spans_zones.then(HashMap::default),
            share: unplaced / nodes as f64,
            leeway: 0.0,
            unplaced,
            held,
            led,
        }
    }

    /// Raises the bound for a slot after the founding ones, which brings the weight so far to `total`.
    pub fn make_room(&mut self, total: f64, weight: f64) {
        let nodes = self.held.len() as f64;
        self.share = total / nodes;
        self.leeway = weight * f64::min(nodes / NODES_FOR_LEEWAY, MOST_LEEWAY);
        self.unplaced = weight + self.leeway * nodes;
    }

    /// Chooses the owners of the next slot.
    pub fn assign(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Nodes<OWNERS> {
        match &self.inherited {
            Some(_) => self.assign_across_zones(id, weight, ranking),
            None => self.assign_as_pair(id, weight, ranking),
        }
    }

    /// The load up to which a node has room: half the part must fit under the bound, or the node be empty.
    fn bound(&self, shares: f64, weight: f64) -> f64 {
        f64::max(LOAD_SLACK * (self.share * shares) + self.leeway - weight / 2.0, 0.0)
    }

    /// Shares each zone's parts evenly among the second owners in the others. By chance alone, a zone's
    /// loss would leave some node 1.4 times the mean, which neither its cores nor its disk could take.
    fn assign_across_zones(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Nodes<OWNERS> {
        let mut inherited = self.inherited.take().unwrap_or_default();
        let choose = |shares, load: &dyn Fn(u32) -> f64, taken: &[u32]| {
            let is_full = |node| self.held[node as usize] > self.bound(OWNERS as f64, weight);
            let has_room = |node| !is_full(node) && load(node) <= self.bound(shares, weight);
            let burden = |node| (load(node), self.led[node as usize]);
            let best = self.best_with(id, ranking, has_room, taken);
            best.unwrap_or_else(|| self.least_by(burden, taken))
        };
        let first = choose(1.0, &|node| self.led[node as usize], &[]);
        let zone = self.zones[first as usize];
        let lost = self.zones.iter().filter(|it| **it == zone).count();
        let shares = lost as f64 / (self.zones.len() - lost) as f64;
        let second =
            choose(shares, &|node| *inherited.get(&(node, zone)).unwrap_or(&0.0), &[first]);
        *inherited.entry((second, zone)).or_default() += weight;
        self.inherited = Some(inherited);
        self.led[first as usize] += weight;
        self.held[first as usize] += weight;
        self.held[second as usize] += weight;
        [first, second].into()
    }

    /// Balances what the nodes hold, and then which of the two owners leads.
    fn assign_as_pair(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Nodes<OWNERS> {
        let copies = OWNERS.min(self.held.len());
        let even_load = self.share * copies as f64;
        let max_load = self.bound(copies as f64, weight);
        // One that needs all the remaining parts goes first, or the others would overflow.
        let lagging_load = even_load / LOAD_SLACK - (self.unplaced - weight / 2.0);
        self.unplaced -= weight;
        let mut owners = Nodes::new();
        for _ in 0..copies {
            let load = |node| self.held[node as usize];
            let best = |max_load| self.best_with(id, ranking, |it| load(it) <= max_load, &owners);
            let node = (best(lagging_load).or_else(|| best(max_load)))
                .unwrap_or_else(|| self.least_by(load, &owners));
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

    /// Whether `node` would fail together with one of `owners`, and whether it is on the side of one.
    pub fn clashes(&self, node: u32, owners: &[u32]) -> (bool, bool) {
        let (zone, side) = (self.zones[node as usize], self.side(node));
        let shares_fate =
            |it: &u32| *it == node || zone.is_some() && zone == self.zones[*it as usize];
        let shares_side = |it: &u32| side != Side::Both && side == self.side(*it);
        (owners.iter().any(shares_fate), owners.iter().any(shares_side))
    }

    pub fn side(&self, node: u32) -> Side {
        self.sides[node as usize]
    }

    fn is_apart(&self, node: u32, owners: &[u32]) -> bool {
        self.clashes(node, owners) == (false, false)
    }

    /// The node with the least `load` that is apart from those that are `taken`.
    fn least_by<T: PartialOrd>(&self, load: impl Fn(u32) -> T, taken: &[u32]) -> u32 {
        let free = (0..self.held.len() as u32).filter(|node| self.is_apart(*node, taken));
        let ranked = free.map(|node| (load(node), self.members.profile(node as usize).name, node));
        let least = ranked.reduce(|least, other| if other < least { other } else { least });
        least.expect("a part has no more owners than there are nodes").2
    }

    /// The best-ranked node that `has_room`, and is apart from those that are `taken`.
    fn best_with(
        &self,
        id: ObjectId,
        ranking: &[u32],
        has_room: impl Fn(u32) -> bool,
        taken: &[u32],
    ) -> Option<u32> {
        let has_room = |node: &u32| self.is_apart(*node, taken) && has_room(*node);
        let beyond_ranking = || {
            let roomy = (0..self.held.len() as u32).filter(has_room);
            Some(self.members.best_of(id, roomy.map(|node| node as usize))? as u32)
        };
        ranking.iter().copied().find(has_room).or_else(beyond_ranking)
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
