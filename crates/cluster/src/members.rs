//! Who owns what: rendezvous hashing over the members.

use std::cmp::Reverse;
use std::hash::Hash;
use std::ops::Range;

use lakepin_blocks::ObjectId;

use crate::{LifeStage, NodeId, Profile};

/// The nodes that are up. Nodes that hold equal sets compute equal owners.
///
/// Those that are leaving rank for nothing, but have indexes too, after all the others.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Members {
    nodes: Vec<NodeId>,
    profiles: Vec<Profile>,
    /// How many are not leaving.
    staying: usize,
}

impl FromIterator<(NodeId, Profile)> for Members {
    fn from_iter<I: IntoIterator<Item = (NodeId, Profile)>>(members: I) -> Self {
        let mut members = Vec::from_iter(members);
        members
            .sort_unstable_by_key(|(node, profile)| (profile.stage == LifeStage::Leaving, *node));
        members.dedup_by_key(|(node, _)| *node);
        let staying = members.partition_point(|(_, profile)| profile.stage != LifeStage::Leaving);
        // If all are leaving, nobody can take over.
        let staying = if staying == 0 { members.len() } else { staying };
        let (nodes, profiles) = members.into_iter().unzip();
        Self { nodes, profiles, staying }
    }
}

impl FromIterator<NodeId> for Members {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        nodes.into_iter().map(|node| (node, Profile::new(node, None, None))).collect()
    }
}

impl Members {
    /// The nodes that are not leaving, sorted.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes[..self.staying]
    }

    /// Whether `node` is one of them.
    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes().binary_search(&node).is_ok()
    }

    /// The indexes of the nodes that are leaving.
    pub fn leaving(&self) -> Range<usize> {
        self.staying..self.nodes.len()
    }

    /// The index of `node`, also if it is leaving.
    pub fn index_of(&self, node: NodeId) -> Option<usize> {
        let leaving = || Some(self.staying + self.nodes[self.leaving()].binary_search(&node).ok()?);
        self.nodes().binary_search(&node).ok().or_else(leaving)
    }

    /// The node at `index`.
    pub fn node(&self, index: usize) -> NodeId {
        self.nodes[index]
    }

    /// What the node at `index` has told of itself.
    pub fn profile(&self, index: usize) -> &Profile {
        &self.profiles[index]
    }

    /// All that are up, in the order of their indexes.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Profile)> + Clone {
        self.nodes.iter().copied().zip(self.profiles.iter().copied())
    }

    /// How many are at this `stage`.
    pub fn count(&self, stage: LifeStage) -> usize {
        self.profiles.iter().filter(|profile| profile.stage == stage).count()
    }

    /// False while the cluster starts as a whole, which is until half of the nodes have their shares.
    pub fn is_serving(&self) -> bool {
        2 * self.count(LifeStage::Joining) <= self.nodes.len()
    }

    /// Whether the `other` members have the same indexes and rankings.
    pub fn ranks_like(&self, other: &Self) -> bool {
        let name = |(node, profile): (NodeId, Profile)| (node, profile.name);
        self.staying == other.staying && self.iter().map(name).eq(other.iter().map(name))
    }

    /// The `n` nodes that rank highest for `key`, best first, or all if there are fewer.
    pub fn ranked(&self, key: impl Hash, n: usize) -> Vec<NodeId> {
        self.ranking(ObjectId::derived(key), n).map(|node| self.nodes[node]).collect()
    }

    /// The indexes of the `n` nodes that rank highest for `item`, best first.
    pub fn ranking(&self, item: ObjectId, n: usize) -> impl Iterator<Item = usize> + use<> {
        let mut best: Vec<(u64, usize)> = Vec::with_capacity(n.min(self.staying) + 1);
        for node in 0..self.staying {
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
        let better = (0..self.staying).filter(|other| self.score(*other, item) > own);
        Some(better.take(n).count()).filter(|rank| *rank < n)
    }

    fn score(&self, node: usize, item: ObjectId) -> u64 {
        let (node, item) = (self.profiles[node].name, u128::from_le_bytes(item.0) as u64);
        let product = u128::from(node ^ item) * u128::from(node.wrapping_add(item) | 1);
        (product >> 64) as u64 ^ product as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn members(count: u16) -> Members {
        (0..count).map(|i| NodeId(([127, 0, 0, 1], 7000 + i).into())).collect()
    }

    fn sorted_loads(members: &Members, placed: &[Vec<NodeId>], ranks: usize) -> Vec<usize> {
        let load = |node| placed.iter().filter(|owners| owners[..ranks].contains(node)).count();
        let mut loads: Vec<usize> = members.nodes().iter().map(load).collect();
        loads.sort_unstable();
        loads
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
