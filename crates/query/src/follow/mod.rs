//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too.

mod damage;
mod discover;
mod heads;
mod news;
mod serve;
mod sleep;
mod status;
mod table;
mod watch;

pub use table::{State, Table};

use std::sync::Arc;
use std::time::Duration;

use lakepin_cluster::{Members, NodeId};
use tokio::time::timeout;

use crate::node::Node;

const WATCHERS: usize = 3;
const MEMBERS_SETTLE: Duration = Duration::from_millis(500);
const LONGEST_SETTLING: Duration = Duration::from_secs(10);

impl Node {
    /// Waits until the members have been the same for a while. A node that knows only part of a
    /// starting cluster would take on the others' reads.
    async fn members_settled(&self, members: &mut tokio::sync::watch::Receiver<Arc<Members>>) {
        let settled = async {
            while timeout(MEMBERS_SETTLE, members.changed()).await.is_ok() || !self.cluster.joined()
            {
            }
        };
        _ = timeout(LONGEST_SETTLING, settled).await;
    }

    /// The peers to ask about `subject`, each node starting with another. None if this node watches.
    pub(crate) fn watchers(&self, subject: &str) -> Vec<NodeId> {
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
    fn watchers_to_ask(&self, subject: &str) -> Vec<NodeId> {
        let mut watchers = self.watchers(subject);
        watchers.retain(|watcher| !self.cluster.is_suspect(*watcher));
        watchers
    }
}
