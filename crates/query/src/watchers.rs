//! The few nodes that read the catalog and the store for all others.

use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakepin_cluster::NodeId;
use lakepin_lake::{MetadataPeers, Patch, PatchRequest, TableName};
use tokio::time::timeout;

use crate::calls::Peers;
use crate::protocol::Call;

pub const WATCHERS: usize = 3;
/// A watcher that has not sent a metadata file by then may have lost the store, so the next is asked too.
const NEXT_WATCHER_AFTER: Duration = Duration::from_secs(1);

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

#[async_trait]
impl MetadataPeers for Peers {
    fn reads_store(&self, table: &TableName) -> bool {
        self.watchers_to_ask(&table.to_string()).is_empty()
    }

    /// Each watcher reads the file anyway, so asking several costs the store nothing.
    async fn patch(&self, request: PatchRequest) -> Option<Patch> {
        let watchers = self.watchers_to_ask(&request.table.to_string());
        let (call, mut under_way) = (Call::MetadataFile(request), FuturesUnordered::new());
        for watcher in watchers {
            under_way.push(self.call::<Option<Patch>>(watcher, &call));
            if let Ok(Some(Ok(Some(patch)))) = timeout(NEXT_WATCHER_AFTER, under_way.next()).await {
                return Some(patch);
            }
        }
        None
    }
}
