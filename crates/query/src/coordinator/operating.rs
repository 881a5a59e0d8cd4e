//! What an operator asks of the whole cluster, through any of its nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use crate::activity::{ListedQuery, QueryRecord, merged};
use crate::api::{Activity, Cancelled, ErrorCode, QueryError};
use crate::node::Node;
use crate::protocol::Call;

/// A node that is slower is left out, since an operator asks when something is wrong.
const PATIENCE: Duration = Duration::from_secs(2);

impl Node {
    /// Lists a query for as long as the entry lasts, and then logs it.
    pub fn enter(&self, record: Arc<QueryRecord>) -> ListedQuery {
        self.books.enter(record)
    }

    /// The cluster's queries under way, and its costliest clients.
    pub async fn activity(&self) -> Activity {
        let (parts, silent) = self.ask_all(Call::Activity).await;
        let silent_nodes = silent.iter().map(NodeId::to_string).collect();
        Activity { silent_nodes, ..merged(parts) }
    }

    /// Cancels the queries with this `id`, whichever nodes received them.
    pub async fn cancel(&self, id: String) -> Result<Cancelled, QueryError> {
        let (counts, silent) = self.ask_all::<usize>(Call::Cancel { id }).await;
        match (counts.into_iter().sum(), silent.first()) {
            (0, None) => Err(ErrorCode::NotFound.because("no query with this id is under way")),
            (0, Some(node)) => Err(ErrorCode::NodeUnavailable
                .because(format!("node {node} did not answer, and no other has this query"))),
            (cancelled, _) => Ok(Cancelled { cancelled }),
        }
    }

    /// The replies, and the nodes that gave none.
    async fn ask_all<T: DeserializeOwned>(&self, call: Call) -> (Vec<T>, Vec<NodeId>) {
        let (members, call) = (self.cluster.members(), &call);
        let asked = members.nodes().iter().map(|&node| async move {
            timeout(PATIENCE, self.peers.call(node, call))
                .await
                .ok()
                .and_then(Result::ok)
                .ok_or(node)
        });
        join_all(asked).await.into_iter().partition_result()
    }
}
