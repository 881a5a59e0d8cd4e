//! Chooses each part's owners by their ranks, within a bound on each node's load.

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::Members;

use super::{Nodes, OWNERS};

/// How far above the mean a node's load may rise before a part passes it over. Less slack balances
/// better, but moves more parts when the members change.
const LOAD_SLACK: f64 = 1.03;
/// The bound on a node's load follows only this many leading bits of the total weight.
const TOTAL_BITS: u32 = 5;

/// What the parts that are placed so far weigh on each node.
pub(super) struct Loads<'a> {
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
    pub fn new(members: &'a Members, total: u64) -> Self {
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
    pub fn assign(&mut self, id: ObjectId, weight: f64, ranking: &[u32]) -> Nodes<OWNERS> {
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
    pub fn is_apart(&self, node: u32, owners: &[u32]) -> bool {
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

/// Each node's zone, if it must not own a part together with another node of that zone.
///
/// The nodes of a zone that has over two thirds of all may. The few others would otherwise be second
/// owners of more than their disks hold, and most parts would have one copy.
fn zones_apart(members: &Members) -> Vec<Option<u32>> {
    let zones = (0..members.nodes().len()).map(|node| members.profile(node).zone);
    let sizes = zones.clone().flatten().counts();
    zones.map(|zone| zone.filter(|zone| 3 * sizes[zone] <= 2 * members.nodes().len())).collect()
}
