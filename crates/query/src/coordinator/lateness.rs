//! Finds out why a stage is late, so that it can give up on what has stalled, and its error can name the cause.

use std::time::Duration;

use foldhash::HashSet;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use lakepin_cluster::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::api::{ErrorCode, QueryError};
use crate::calls::{Calls, Ended, Peers};
use crate::protocol::Call;

/// The store is to blame if one read has taken at least one part in this many of a stage's time.
const BLAMED_SHARE: u32 = 4;

/// Asks the nodes that a stage is waiting for whether they are waiting for the store.
pub struct Inquiry<'a> {
    calls: Calls<'a>,
    asked: usize,
    long_wait: Duration,
}

impl<'a> Inquiry<'a> {
    /// For a stage that `began` then, and still waits for these `nodes`.
    pub fn begin(peers: &'a Peers, nodes: impl Iterator<Item = NodeId>, began: Instant) -> Self {
        let mut calls = peers.calls(None);
        let asked = nodes.unique().map(|node| calls.send(node, &Call::StoreWait, None)).count();
        Self { calls, asked, long_wait: began.elapsed() / BLAMED_SHARE }
    }

    /// The nodes that have told of a long wait by now, and how long it was.
    pub fn store_waits(mut self) -> Vec<(NodeId, Duration)> {
        let replies = (0..self.asked).map_while(|_| self.calls.next().now_or_never());
        let waits = replies.filter_map(|Ended { node, reply, .. }| Some((node, reply.ok()?)));
        waits.filter(|(_, wait)| *wait >= self.long_wait).collect()
    }
}

/// Ends once one of the `nodes` does not answer, or has waited for one read for half as long as a stage
/// that `began` then has lasted. Nodes that are only computing, or reading much, have not stalled.
pub async fn await_stall(peers: &Peers, nodes: HashSet<NodeId>, began: Instant) {
    let of_node = async |node| {
        let ask = || timeout(began.elapsed() / 4, peers.call::<Duration>(node, &Call::StoreWait));
        while matches!(ask().await, Ok(Ok(wait)) if wait < began.elapsed() / 2) {
            sleep(began.elapsed() / 16).await;
        }
    };
    FuturesUnordered::from_iter(nodes.into_iter().map(of_node)).next().await;
}

/// The error of a stage whose deadline has passed. A `node` that answers pings is not at fault by that alone.
pub fn late(
    peers: &Peers,
    stage: &str,
    node: NodeId,
    store_waits: &[(NodeId, Duration)],
) -> QueryError {
    let waited = format!("the deadline passed while the stage `{stage}` still waited for");
    ErrorCode::DeadlineExceeded.because(match store_waits.iter().max_by_key(|(_, wait)| *wait) {
        _ if peers.cluster.is_suspect(node) => {
            format!("node {node} did not answer within the deadline")
        }
        Some((_, wait)) => {
            format!(
                "{waited} the store, which had left a read unanswered for {} ms",
                wait.as_millis()
            )
        }
        None => format!("{waited} the store or for a core"),
    })
}
