//! Who owns what: rendezvous hashing over the members.

use std::cmp::Reverse;
use std::fmt;
use std::hash::Hash;
use std::net::SocketAddr;

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

/// How far above the mean a node's load may rise before an item passes it over. Less slack balances
/// better, but moves more items when the members change.
const LOAD_SLACK: f64 = 1.1;

/// A node, named by its advertised address, so that it has the same share after a restart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub SocketAddr);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of nodes. Nodes that hold equal sets compute equal owners.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Members {
    nodes: Vec<NodeId>,
    seeds: Vec<u64>,
}

impl FromIterator<NodeId> for Members {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut nodes: Vec<NodeId> = nodes.into_iter().collect();
        nodes.sort_unstable();
        nodes.dedup();
        Self { seeds: nodes.iter().map(seed).collect(), nodes }
    }
}

impl Members {
    /// The nodes, sorted.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Whether `node` is one of them.
    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.binary_search(&node).is_ok()
    }

    /// The `n` nodes that rank highest for `key`, best first, or all if there are fewer.
    pub fn ranked(&self, key: impl Hash, n: usize) -> Vec<NodeId> {
        let mut order: Vec<_> = self.scores(seed(key)).map(Reverse).zip(&self.nodes).collect();
        if n < order.len() {
            order.select_nth_unstable(n);
            order.truncate(n);
        }
        order.sort_unstable();
        order.into_iter().map(|(_, node)| *node).collect()
    }

    /// Gives each weighted item `owners` distinct nodes, or all if there are fewer. First owners are
    /// balanced by weight, and so are second owners, and so on.
    ///
    /// An item's owners depend only on the items before it. So list the long-lived items first, with
    /// weights that do not change: appending then moves nothing.
    pub fn place(&self, items: &[(ObjectId, u64)], owners: usize) -> Vec<Vec<NodeId>> {
        let node_count = self.nodes.len() as f64;
        let mut loads_by_rank = vec![vec![0.0; self.nodes.len()]; owners.min(self.nodes.len())];
        let mut mean_load = 0.0;
        let place_item = |&(item, weight): &(ObjectId, u64)| {
            let weight = weight.max(1) as f64;
            // A node has room if half the item fits under the bound, or if it is below the mean.
            let bound = LOAD_SLACK * (mean_load + weight / node_count);
            let max_load = f64::max(bound - weight / 2.0, mean_load);
            mean_load += weight / node_count;
            let mut chosen = Vec::new();
            for loads in &mut loads_by_rank {
                let node = self.best_with_room(seed(item), loads, max_load, &chosen);
                loads[node] += weight;
                chosen.push(node);
            }
            chosen.into_iter().map(|node| self.nodes[node]).collect()
        };
        items.iter().map(place_item).collect()
    }

    /// The best-ranked node within `max_load` that is not `taken`, or else the least loaded.
    fn best_with_room(&self, key: u64, loads: &[f64], max_load: f64, taken: &[usize]) -> usize {
        let (mut best, mut best_score) = (None, 0);
        for (node, score) in self.scores(key).enumerate() {
            if score >= best_score && loads[node] <= max_load && !taken.contains(&node) {
                (best, best_score) = (Some(node), score);
            }
        }
        let free = (0..loads.len()).filter(|node| !taken.contains(node));
        best.or_else(|| free.min_by(|a, b| loads[*a].total_cmp(&loads[*b])))
            .expect("an item has no more owners than there are nodes")
    }

    fn scores(&self, key: u64) -> impl Iterator<Item = u64> {
        self.seeds.iter().map(move |node| {
            let product = u128::from(node ^ key) * u128::from(node.wrapping_add(key) | 1);
            (product >> 64) as u64 ^ product as u64
        })
    }
}

pub(crate) fn seed(key: impl Hash) -> u64 {
    u128::from_le_bytes(ObjectId::derived(key).0) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(count: u16) -> Members {
        (0..count).map(|i| NodeId(([127, 0, 0, 1], 7000 + i).into())).collect()
    }

    fn equal_items(salt: u64, count: u64) -> Vec<(ObjectId, u64)> {
        (0..count).map(|i| (ObjectId::derived((salt, i)), 1000)).collect()
    }

    fn sorted_loads(members: &Members, placed: &[Vec<NodeId>], rank: usize) -> Vec<usize> {
        let load = |node| placed.iter().filter(|owners| owners[rank] == node).count();
        let mut loads: Vec<usize> = members.nodes().iter().copied().map(load).collect();
        loads.sort_unstable();
        loads
    }

    #[test]
    fn ten_equal_items_on_three_nodes_come_out_even() {
        let members = members(3);
        for salt in 0..200 {
            let placed = members.place(&equal_items(salt, 10), 2);
            assert_eq!(sorted_loads(&members, &placed, 0), [3, 3, 4]);
            assert!(sorted_loads(&members, &placed, 1)[2] <= 5);
            assert!(placed.iter().all(|owners| owners[0] != owners[1]));
        }
    }

    #[test]
    fn uneven_weights_stay_within_one_item_of_the_bound() {
        let mut rng = fastrand::Rng::with_seed(1);
        for node_count in [1, 2, 7, 50] {
            let members = members(node_count);
            let items: Vec<_> =
                (0..300).map(|i| (ObjectId::derived(i), 1 << rng.u32(0..12))).collect();
            let mean = items.iter().map(|item| item.1).sum::<u64>() as f64 / f64::from(node_count);
            let placed = members.place(&items, 2);
            for node in members.nodes() {
                let owned = items.iter().zip(&placed).filter(|(_, owners)| owners[0] == *node);
                let load: u64 = owned.map(|(item, _)| item.1).sum();
                assert!(load as f64 <= LOAD_SLACK * mean + 2048.0);
            }
        }
    }

    #[test]
    fn appending_items_moves_none() {
        let (members, items) = (members(5), equal_items(0, 100));
        assert_eq!(members.place(&items, 2)[..60], members.place(&items[..60], 2));
    }

    #[test]
    fn a_new_node_moves_few_items() {
        for (nodes, items, most_moved) in [(10, 2000, 300), (1000, 2000, 60)] {
            let items = equal_items(0, items);
            let (before, after) =
                (members(nodes).place(&items, 1), members(nodes + 1).place(&items, 1));
            let moved = before.iter().zip(&after).filter(|(old, new)| old != new).count();
            assert!(moved <= most_moved, "{moved} items moved on {nodes} nodes");
        }
    }

    #[test]
    fn rankings_are_even_and_keep_their_order_when_a_node_leaves() {
        let (all, fewer) = (members(8), members(7));
        let rankings: Vec<_> = (0..8000).map(|key| all.ranked(key, 99)).collect();
        assert!(sorted_loads(&all, &rankings, 0).iter().all(|load| (880..1120).contains(load)));
        for (key, mut ranking) in (0..8000).zip(rankings) {
            ranking.retain(|node| fewer.contains(*node));
            assert_eq!(fewer.ranked(key, 3), ranking[..3]);
        }
    }
}
