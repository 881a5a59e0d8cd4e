//! Finds out why a stage is late, so that it can give up on what has stalled, and its error can name the cause.

use std::time::Duration;

use foldhash::HashSet;
use futures::FutureExt;
use futures::future::join_all;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use tokio::time::{Instant, timeout};

use crate::api::{ErrorCode, QueryError};
use crate::calls::{Calls, Ended, Peers};
use crate::protocol::{Call, StoreWait};

/// The store is to blame if one read has taken at least one part in this many of a stage's time.
const BLAMED_SHARE: u32 = 4;
/// A read that the store has not begun to answer by now has stalled. It is sent anew a little later.
const STALLED_READ: Duration = Duration::from_secs(1);
/// A healthy store takes up to this long, so no shorter read has stalled, however short the deadline is.
const ORDINARY_READ: Duration = Duration::from_millis(200);

/// Asks the nodes that a stage is waiting for whether they are waiting for the store.
pub struct Inquiry<'a> {
    calls: Calls<'a>,
    unanswered: usize,
    /// How long the stage had lasted when it asked.
    lasted: Duration,
    waits: Vec<(NodeId, StoreWait)>,
}

impl<'a> Inquiry<'a> {
    /// For a stage of `session` that `began` then, and still waits for these `nodes`.
    pub fn begin(
        peers: &'a Peers,
        nodes: impl Iterator<Item = NodeId>,
        session: u64,
        began: Instant,
    ) -> Self {
        let (mut calls, call) = (peers.calls(None), Call::StoreWait { session });
        let unanswered = nodes.unique().map(|node| calls.send(node, &call, &[])).count();
        Self { calls, unanswered, lasted: began.elapsed(), waits: Vec::new() }
    }

    /// Takes in the replies that have come since the last time.
    fn new_waits(&mut self) -> &[(NodeId, StoreWait)] {
        let known = self.waits.len();
        while self.unanswered > 0
            && let Some(Ended { node, reply, .. }) = self.calls.next().now_or_never()
        {
            self.unanswered -= 1;
            self.waits.extend(reply.ok().map(|wait| (node, wait)));
        }
        &self.waits[known..]
    }

    /// The nodes that have since told of a read that has stalled. Only for a stage that `is_search` do they
    /// know whether it is its own.
    pub fn newly_stalled(&mut self, is_search: bool) -> Vec<NodeId> {
        let half = self.lasted / 2;
        let has_stalled =
            |it: &StoreWait| has_stalled_read(it, half) && (it.idle >= half || !is_search);
        self.new_waits().iter().filter(|(_, wait)| has_stalled(wait)).map(|it| it.0).collect()
    }

    /// The nodes that have told of a long wait by now, and how long it was.
    pub fn store_waits(mut self) -> Vec<(NodeId, Duration)> {
        self.new_waits();
        let waits = self.waits.into_iter().map(|(node, wait)| (node, wait.oldest_read));
        waits.filter(|(_, wait)| *wait >= self.lasted / BLAMED_SHARE).collect()
    }
}

fn has_stalled_read(wait: &StoreWait, half_of_stage: Duration) -> bool {
    wait.oldest_read >= half_of_stage.clamp(ORDINARY_READ, STALLED_READ)
}

/// Whether all of the `nodes` have stalled on a stage of `session` that `began` then. One has if it does
/// not answer, or if the store has given its searches nothing for half of the stage's time. Nodes that are
/// computing, or reading much, have not.
pub async fn have_stalled(
    peers: &Peers,
    nodes: HashSet<NodeId>,
    session: u64,
    began: Instant,
) -> bool {
    let (half, call) = (began.elapsed() / 2, Call::StoreWait { session });
    let has_stalled = async |node| match timeout(half / 2, peers.call(node, &call)).await {
        Ok(Ok(wait)) => has_stalled_read(&wait, half) && wait.idle >= half,
        _ => true,
    };
    !join_all(nodes.into_iter().map(has_stalled)).await.contains(&false)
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

#[cfg(test)]
mod tests {
    use super::*;

    /// H623.
    #[test]
    fn an_ordinary_read_is_no_stall_however_short_the_stage_is() {
        let ms = Duration::from_millis;
        let wait = |read_ms| StoreWait { oldest_read: ms(read_ms), idle: ms(read_ms) };
        assert!(!has_stalled_read(&wait(120), ms(45)));
        assert!(has_stalled_read(&wait(300), ms(45)));
    }
}
