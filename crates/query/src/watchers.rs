//! The few nodes that read the catalog and the store for all others.

use lakepin_cluster::NodeId;

use crate::calls::Peers;

pub const WATCHERS: usize = 3;

impl Peers {
    /// The peers to ask about `subject`, each node starting with another. None if this node watches.
    pub fn watchers(&self, subject: &str) -> Vec<NodeId> {
        let (members, me) = (self.cluster.members(), self.cluster.me());
        let mut watchers = members.ranked(subject, WATCHERS);
        if watchers.contains(&me) {
            return Vec::new();
        }
        let first = members.nodes().partition_point(|node| *node < me) % watchers.len().max(1);
        watchers.rotate_left(first);
        watchers
    }

    /// Those of them that are not silent.
    pub fn watchers_to_ask(&self, subject: &str) -> Vec<NodeId> {
        let mut watchers = self.watchers(subject);
        watchers.retain(|watcher| !self.cluster.is_suspect(*watcher));
        watchers
    }

    /// The watchers of `subject` but for this node, whether or not it is one.
    pub fn other_watchers(&self, subject: &str) -> Vec<NodeId> {
        let mut watchers = self.cluster.members().ranked(subject, WATCHERS);
        watchers.retain(|watcher| *watcher != self.cluster.me());
        watchers
    }
}
