//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too.

mod discover;
mod heads;
mod news;
mod serve;
mod status;
mod table;
mod watch;

pub use table::{State, Table};

use lakepin_cluster::NodeId;

use crate::node::Node;

const WATCHERS: usize = 3;

impl Node {
    /// The peers to ask about `subject`, each node starting with another. None if this node watches.
    fn watchers_to_ask(&self, subject: &str) -> Vec<NodeId> {
        let mut watchers = self.cluster.members().ranked(subject, WATCHERS);
        if watchers.contains(&self.cluster.me()) {
            return Vec::new();
        }
        let first = usize::from(self.cluster.me().0.port()) % watchers.len().max(1);
        watchers.rotate_left(first);
        watchers.retain(|watcher| !self.cluster.is_suspect(*watcher));
        watchers
    }
}
