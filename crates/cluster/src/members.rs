//! Who owns what: rendezvous hashing over the members.

use std::cmp::Reverse;
use std::fmt;
use std::hash::Hash;
use std::net::SocketAddr;

use lakepin_blocks::ObjectId;
use serde::{Deserialize, Serialize};

/// How far above the mean a node's load may rise before an item passes it over. Less slack balances
/// better, but moves more items when the members change.
const LOAD_SLACK: f64 = 1.03;
/// The bound on a node's load follows only this many leading bits of the total weight.
const TOTAL_BITS: u32 = 5;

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

    /// Where `node` stands among [`Self::nodes`].
    pub fn index_of(&self, node: NodeId) -> Option<usize> {
        self.nodes.binary_search(&node).ok()
    }

    /// The `n` nodes that rank highest for `key`, best first, or all if there are fewer.
    pub fn ranked(&self, key: impl Hash, n: usize) -> Vec<NodeId> {
        self.ranking(ObjectId::derived(key), n).map(|node| self.nodes[node]).collect()
    }

    /// The indexes of the `n` nodes that rank highest for `item`, best first.
    pub fn ranking(&self, item: ObjectId, n: usize) -> impl Iterator<Item = usize> + use<> {
        let mut best: Vec<(u64, usize)> = Vec::with_capacity(n.min(self.nodes.len()) + 1);
        for node in 0..self.nodes.len() {
            let score = self.score(node, item);
            if best.len() < n || best.last().is_some_and(|(worst, _)| score > *worst) {
                best.insert(best.partition_point(|(other, _)| *other >= score), (score, node));
                best.truncate(n);
            }
        }
        best.into_iter().map(|(_, node)| node)
    }

    /// The one of these `nodes`, given by their indexes, that ranks highest for `item`.
    pub fn best_of(&self, item: ObjectId, nodes: impl Iterator<Item = usize>) -> Option<usize> {
        nodes.min_by_key(|node| Reverse(self.score(*node, item)))
    }

    /// How many nodes outrank the one at index `node` for `item`, if fewer than `n` do. It stops
    /// at the `n`th, so the time that it takes grows only with the logarithm of the members.
    pub fn rank_within(&self, item: ObjectId, node: usize, n: usize) -> Option<usize> {
        let own = self.score(node, item);
        let better = (0..self.nodes.len()).filter(|other| self.score(*other, item) > own);
        Some(better.take(n).count()).filter(|rank| *rank < n)
    }

    fn score(&self, node: usize, item: ObjectId) -> u64 {
        let (node, item) = (self.seeds[node], u128::from_le_bytes(item.0) as u64);
        let product = u128::from(node ^ item) * u128::from(node.wrapping_add(item) | 1);
        (product >> 64) as u64 ^ product as u64
    }

    /// Gives each weighted item `owners` distinct nodes, or all if there are fewer. What the nodes
    /// hold is balanced by weight, and so is what they are the first owners of.
    ///
    /// An item goes to the nodes that rank highest for it, unless earlier items have filled them. So
    /// list the long-lived items first: a change of the members or of the later items leaves those be.
    pub fn place(&self, items: &[(ObjectId, u64)], owners: usize) -> Vec<Vec<NodeId>> {
        let owners = owners.min(self.nodes.len());
        let mut unplaced = in_steps(items.iter().map(|(_, weight)| *weight).sum()) as f64;
        let share = unplaced / self.nodes.len() as f64;
        let (mut held, mut led) = (vec![0.0; self.nodes.len()], vec![0.0; self.nodes.len()]);
        let place_item = |&(item, weight): &(ObjectId, u64)| {
            let weight = weight.max(1) as f64;
            // A node has room if half the item fits under the bound, or if it is empty.
            let max_load = f64::max(LOAD_SLACK * share * owners as f64 - weight / 2.0, 0.0);
            // One that needs all the remaining items goes first, or the others would overflow.
            let lagging_load = share * owners as f64 / LOAD_SLACK - (unplaced - weight / 2.0);
            unplaced -= weight;
            let mut chosen = Vec::with_capacity(owners);
            for _ in 0..owners {
                let best = |max_load| self.best_within(seed(item), &held, max_load, &chosen);
                let free = (0..held.len()).filter(|node| !chosen.contains(node));
                let node = (best(lagging_load).or_else(|| best(max_load)))
                    .or_else(|| free.min_by(|a, b| held[*a].total_cmp(&held[*b])))
                    .expect("an item has no more owners than there are nodes");
                held[node] += weight;
                chosen.push(node);
            }
            // No node leads more than its share, or fills up with what others lead.
            if let [first, second, ..] = chosen[..]
                && led[second] < led[first]
                && (led[first] + weight > share
                    || held[second] - led[second] > share * (owners - 1) as f64)
            {
                chosen.swap(0, 1);
            }
            chosen.first().inspect(|first| led[**first] += weight);
            chosen.into_iter().map(|node| self.nodes[node]).collect()
        };
        items.iter().map(place_item).collect()
    }

    /// The best-ranked node within `max_load` that is not `taken`.
    fn best_within(
        &self,
        key: u64,
        loads: &[f64],
        max_load: f64,
        taken: &[usize],
    ) -> Option<usize> {
        if max_load < 0.0 {
            return None;
        }
        let (mut best, mut best_score) = (None, 0);
        for (node, score) in self.scores(key).enumerate() {
            if score >= best_score && loads[node] <= max_load && !taken.contains(&node) {
                (best, best_score) = (Some(node), score);
            }
        }
        best
    }

    fn scores(&self, key: u64) -> impl Iterator<Item = u64> {
        self.seeds.iter().map(move |node| {
            let product = u128::from(node ^ key) * u128::from(node.wrapping_add(key) | 1);
            (product >> 64) as u64 ^ product as u64
        })
    }
}

/// `total`, rounded up by at most a sixteenth, so that most new items leave the bound as it was.
fn in_steps(total: u64) -> u64 {
    total.next_multiple_of(1 << total.max(1).ilog2().saturating_sub(TOTAL_BITS - 1))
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

    fn sorted_loads(members: &Members, placed: &[Vec<NodeId>], ranks: usize) -> Vec<usize> {
        let load = |node| placed.iter().filter(|owners| owners[..ranks].contains(node)).count();
        let mut loads: Vec<usize> = members.nodes().iter().map(load).collect();
        loads.sort_unstable();
        loads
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
            let placed = members.place(&equal_items(salt, 12), 2);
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
            let placed = members.place(&items, 2);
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
        assert_eq!(members.place(&equal_items(0, 2), 2), [members.nodes(), members.nodes()]);
    }

    #[test]
    fn growth_moves_items_seldom_and_fewer_than_it_adds() {
        let (members, items) = (members(12), equal_items(0, 400));
        let placed: Vec<_> = (200..=400).map(|count| members.place(&items[..count], 2)).collect();
        let moved: Vec<_> = placed.windows(2).map(|pair| new_copies(&pair[0], &pair[1])).collect();
        assert!(moved.iter().filter(|copies| **copies > 0).count() <= 17);
        assert!(moved.iter().sum::<usize>() < 2 * 200);
    }

    #[test]
    fn a_lost_node_moves_little_more_than_its_share() {
        for (nodes, items, most_shares) in [(3, 15, 1.1), (12, 120, 1.6), (10, 2000, 1.1)] {
            let moved = (0..20).map(|salt| {
                let items = equal_items(salt, items);
                new_copies(&members(nodes).place(&items, 2), &members(nodes - 1).place(&items, 2))
            });
            let shares = moved.sum::<usize>() as f64 / (20 * 2 * items) as f64 * f64::from(nodes);
            assert!(shares <= most_shares, "{shares} shares moved on {nodes} nodes");
        }
    }

    #[test]
    fn a_new_node_among_a_thousand_moves_few_items() {
        let items = equal_items(0, 2000);
        assert!(new_copies(&members(1000).place(&items, 2), &members(1001).place(&items, 2)) <= 60);
    }

    #[test]
    fn rankings_are_even_and_keep_their_order_when_a_node_leaves() {
        let (all, fewer) = (members(8), members(7));
        let rankings: Vec<_> = (0..8000).map(|key| all.ranked(key, 99)).collect();
        assert!(sorted_loads(&all, &rankings, 1).iter().all(|load| (880..1120).contains(load)));
        for (key, mut ranking) in (0..8000).zip(rankings) {
            ranking.retain(|node| fewer.contains(*node));
            assert_eq!(fewer.ranked(key, 3), ranking[..3]);
            let rank_of =
                |node| fewer.rank_within(ObjectId::derived(key), fewer.index_of(node)?, 2);
            assert_eq!([0, 1, 2].map(|rank| rank_of(ranking[rank])), [Some(0), Some(1), None]);
        }
    }
}
