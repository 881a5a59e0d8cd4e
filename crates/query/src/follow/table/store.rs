//! Finds out whether this node has lost a table's store while other nodes still have it.
//!
//! Such a node declines calls and is not ready. If no node has the store, none would do better, so
//! all stay ready and answer what they can.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::follow::knowledge::state::TableState;
use crate::mount::Objects;
use crate::protocol::Call;

const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A probe makes this many reads, spread over one period, and asks this many peers.
const TRIES: u32 = 3;
const PROBE_WAIT: Duration = Duration::from_secs(3);

pub struct StoreProbe {
    table: Arc<str>,
    objects: Arc<Objects>,
    state: watch::Receiver<TableState>,
}

impl StoreProbe {
    pub(super) fn new(
        table: Arc<str>,
        objects: Arc<Objects>,
        state: watch::Receiver<TableState>,
    ) -> Self {
        Self { table, objects, state }
    }

    pub(super) async fn watch(&self) {
        let health = &self.objects.store_health;
        loop {
            health.doubted().await;
            loop {
                let is_readable = self.can_read_store().await;
                let is_cut_off = !is_readable && self.can_only_others_read_store().await;
                if health.set_cut_off(is_cut_off) {
                    tracing::warn!(table = %self.table, is_cut_off, "this node's access to the store changed");
                }
                sleep(PROBE_EVERY).await;
                if is_readable {
                    break;
                }
            }
        }
    }

    /// Whether this node cannot read the store now, while a peer can.
    pub(super) async fn is_cut_off(&self) -> bool {
        !self.can_read_store().await && self.can_only_others_read_store().await
    }

    /// The store may have come back for all between this node's probe and its peers'.
    async fn can_only_others_read_store(&self) -> bool {
        self.can_a_peer_read_store().await
            && timeout(PROBE_EVERY, self.can_read_store()).await != Ok(true)
    }

    /// Reads one byte of the newest root. A store that says that it is missing has answered too.
    pub async fn can_read_store(&self) -> bool {
        let Some(root) = self.state.borrow().observation.facts.root else { return true };
        let read = async |attempt| {
            sleep(PROBE_EVERY * attempt / TRIES).await;
            match self.objects.store().get(root.id, 0..1).await {
                Err(error) if !error.is_loss() => Err(error),
                _ => Ok(()),
            }
        };
        let reads = select_ok((0..TRIES).map(|attempt| read(attempt).boxed()));
        timeout(PROBE_WAIT, reads).await.is_ok_and(|read| read.is_ok())
    }

    async fn can_a_peer_read_store(&self) -> bool {
        let peers = &self.objects.peers;
        let (cluster, call) = (&peers.cluster, Call::ReadsStore { table: self.table.clone() });
        let others = cluster.members().ranked(fastrand::u64(..), 2 * TRIES as usize).into_iter();
        let others = others.filter(|node| *node != cluster.me() && !cluster.is_suspect(*node));
        let answers: FuturesUnordered<_> =
            others.take(TRIES as usize).map(|node| peers.call::<bool>(node, &call)).collect();
        let any_can = answers.any(|answer| std::future::ready(answer.unwrap_or(false)));
        timeout(PROBE_WAIT, any_can).await.unwrap_or(false)
    }
}
