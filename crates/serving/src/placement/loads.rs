//! Chooses each slot's owners by their ranks, within a bound on each node's load.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::Members;

use super::{LEAST_OWNERS, MOST_OWNERS, Nodes};
use crate::sides::Sides;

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

type Owners = Nodes<MOST_OWNERS>;

/// What the parts that are placed so far weigh on each node.
pub(super) struct Loads<'a> {
    members: &'a Members,
    sides: &'a Sides,
    /// The weight of one copy of all parts.
    total: f64,
    /// That of the founding slots which are yet to be placed, until a later one is.
    unplaced: Option<f64>,
    held: Vec<f64>,
    /// What each node is the first owner of.
    led: Vec<f64>,
    /// What each node would take over from each zone, if three or more are halved and none has most nodes.
    inherited: Option<HashMap<(u32, Option<u32>), f64>>,
}

impl<'a> Loads<'a> {
    /// Those before any slot is placed. The founding slots have this `total` weight.
    pub fn new(members: &'a Members, sides: &'a Sides, total: u64) -> Self {
        // The total is rounded up by at most a sixteenth, so that parts without stored slots seldom change the bound.
        let step = 1 << total.max(1).ilog2().saturating_sub(TOTAL_BITS - 1);
        let (total, nodes) = (total.next_multiple_of(step) as f64, members.nodes().len());
        let sizes = sides.zones.iter().flatten().counts();
        let spans_zones = sizes.len() > LEAST_OWNERS && sizes.values().all(|it| 2 * it <= nodes);
        Self {
            members,
            sides,
            total,
            unplaced: Some(total),
            held: vec![0.0; nodes],
            led: vec![0.0; nodes],
            inherited: spans_zones.then(HashMap::default),
        }
    }

    /// Raises the bound for a slot after the founding ones, which brings the weight so far to `total`.
    pub fn make_room(&mut self, total: f64) {
        (self.total, self.unplaced) = (total, None);
    }

    /// Chooses the owners of the next slot.
    pub fn assign(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Owners {
        let owners = match &self.inherited {
            _ if !self.sides.sizes.is_empty() => self.assign_in_each_side(id, weight, ranking),
            Some(_) => self.assign_across_zones(id, weight, ranking),
            None => self.assign_as_pair(id, weight, ranking),
        };
        owners.iter().for_each(|node| self.held[*node as usize] += weight);
        owners.first().inspect(|first| self.led[**first as usize] += weight);
        self.unplaced = self.unplaced.map(|it| it - weight);
        owners
    }

    /// How far a slot of this `weight` may exceed the bound on so many `nodes`.
    fn leeway(&self, weight: f64, nodes: usize) -> f64 {
        let parts = f64::min(nodes as f64 / NODES_FOR_LEEWAY, MOST_LEEWAY);
        if self.unplaced.is_some() { 0.0 } else { weight * parts }
    }

    /// The load up to which a node has room: half the part must fit under the bound, or the node be empty.
    fn bound(&self, even_load: f64, weight: f64, nodes: usize) -> f64 {
        f64::max(LOAD_SLACK * even_load + self.leeway(weight, nodes) - weight / 2.0, 0.0)
    }

    /// Each side places its copy as if there were no other, so its nodes come and go without moving theirs.
    fn assign_in_each_side(&self, id: ObjectId, weight: f64, ranking: &[u32]) -> Owners {
        let in_side = |(side, &size): (u8, &usize)| {
            let is_in = |node: u32| self.sides.of_node[node as usize] == Some(side);
            self.balanced(
                id,
                weight,
                ranking,
                (self.total / size as f64, MOST_OWNERS * size),
                is_in,
            )
        };
        let mut owners: Owners = (0..).zip(&self.sides.sizes).map(in_side).collect();
        owners.sort_by(|a, b| self.led[*a as usize].total_cmp(&self.led[*b as usize]));
        owners
    }

    /// Shares each zone's parts evenly among the second owners in the others. By chance alone, a zone's
    /// loss would leave some node 1.4 times the mean, which neither its cores nor its disk could take.
    fn assign_across_zones(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Owners {
        let (mut inherited, nodes) = (self.inherited.take().unwrap_or_default(), self.held.len());
        let bound = |shares: f64| self.bound(self.total / nodes as f64 * shares, weight, nodes);
        let choose = |shares, load: &dyn Fn(u32) -> f64, taken: &[u32]| {
            let is_full = |node| self.held[node as usize] > bound(LEAST_OWNERS as f64);
            let is_apart = |node| self.is_apart(node, taken);
            let has_room = |node| is_apart(node) && !is_full(node) && load(node) <= bound(shares);
            let burden = |node| (load(node), self.led[node as usize]);
            self.best_with(id, ranking, has_room).unwrap_or_else(|| self.least_by(burden, is_apart))
        };
        let first = choose(1.0, &|node| self.led[node as usize], &[]);
        let zone = self.sides.zones[first as usize];
        let lost = self.sides.zones.iter().filter(|it| **it == zone).count();
        let shares = lost as f64 / (nodes - lost) as f64;
        let second =
            choose(shares, &|node| *inherited.get(&(node, zone)).unwrap_or(&0.0), &[first]);
        *inherited.entry((second, zone)).or_default() += weight;
        self.inherited = Some(inherited);
        [first, second].into_iter().collect()
    }

    /// Balances what the nodes hold, and then which of the two owners leads.
    fn assign_as_pair(&self, id: ObjectId, weight: f64, ranking: &[u32]) -> Owners {
        let (nodes, mut owners) = (self.held.len(), Owners::new());
        let (copies, share) = (LEAST_OWNERS.min(nodes), self.total / nodes as f64);
        for _ in 0..copies {
            let is_apart = |node| self.is_apart(node, &owners);
            let node = self.balanced(id, weight, ranking, (share * copies as f64, nodes), is_apart);
            owners.push(node);
        }
        // No node leads more than its share, or fills up with what others lead.
        if let Some((first, second)) = owners.iter().map(|node| *node as usize).collect_tuple()
            && self.led[second] < self.led[first]
            && (self.led[first] + weight > share
                || self.held[second] + weight - self.led[second] > share)
        {
            owners.swap(0, 1);
        }
        owners
    }

    /// The best-ranked node that `is_free` and keeps near the `even_load`, with the leeway of so many `nodes`.
    fn balanced(
        &self,
        id: ObjectId,
        weight: f64,
        ranking: &[u32],
        (even_load, nodes): (f64, usize),
        is_free: impl Fn(u32) -> bool,
    ) -> u32 {
        let unplaced = self.unplaced.unwrap_or(weight + self.leeway(weight, nodes) * nodes as f64);
        // One that needs all the remaining parts goes first, or the others would overflow.
        let lagging_load = even_load / LOAD_SLACK - (unplaced - weight / 2.0);
        let load = |node| self.held[node as usize];
        let best = |most| self.best_with(id, ranking, |it| load(it) <= most && is_free(it));
        (best(lagging_load).or_else(|| best(self.bound(even_load, weight, nodes))))
            .unwrap_or_else(|| self.least_by(load, &is_free))
    }

    fn is_apart(&self, node: u32, owners: &[u32]) -> bool {
        self.sides.clashes(node, owners) == (false, false)
    }

    /// The node with the least `load` that `is_free`.
    fn least_by<T: PartialOrd>(
        &self,
        load: impl Fn(u32) -> T,
        is_free: impl Fn(u32) -> bool,
    ) -> u32 {
        let free = (0..self.held.len() as u32).filter(|node| is_free(*node));
        let ranked = free.map(|node| (load(node), self.members.profile(node as usize).name, node));
        let least = ranked.reduce(|least, other| if other < least { other } else { least });
        least.expect("a part has no more owners than there are nodes").2
    }

    /// The best-ranked node that `has_room`.
    fn best_with(
        &self,
        id: ObjectId,
        ranking: &[u32],
        has_room: impl Fn(u32) -> bool,
    ) -> Option<u32> {
        let beyond_ranking = || {
            let roomy = (0..self.held.len() as u32).filter(|node| has_room(*node));
            Some(self.members.best_of(id, roomy.map(|node| node as usize))? as u32)
        };
        ranking.iter().copied().find(|node| has_room(*node)).or_else(beyond_ranking)
    }
}
