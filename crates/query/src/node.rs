//! A query node, and the calls between nodes.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lakepin_blocks::to_bytes;
use lakepin_cluster::{Cluster, Handler, NodeCache, NodeId};
use lakepin_lake::Catalog;
use lakepin_pages::Fetcher;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::Admission;
use crate::api::without_panic;
use crate::api::{QueryError, TableStatus};
use crate::coordinator::RecallSampler;
use crate::failure::{Failure, Result};
use crate::follow::Table;
use crate::leaf::Sessions;
use crate::protocol::{Call, Choice};
use crate::room::Room;

/// A longer reply takes time to send, which says nothing of queues.
const PROMPT_REPLY_BYTES: usize = 256 << 10;

/// One stateless query node.
pub struct Node {
    pub(crate) catalog: Catalog,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) cache: Arc<NodeCache>,
    pub(crate) fetcher: Fetcher,
    pub(crate) admission: Arc<Admission>,
    pub(crate) sessions: Arc<Sessions>,
    pub(crate) index_room: Room,
    pub(crate) row_room: Room,
    pub(crate) recall: RecallSampler,
    /// One for each core, for the tasks that are not light.
    heavy_turns: Semaphore,
    /// The indexed tables, by name.
    pub(crate) tables: RwLock<BTreeMap<Arc<str>, Arc<Table>>>,
    /// Whether `tables` has been filled from a listing of the catalog.
    pub(crate) listed: AtomicBool,
}

impl Node {
    /// Starts to follow the catalog's indexed tables and to answer peers. It needs a multi-threaded
    /// runtime, and lasts as long as that does.
    pub fn start(catalog: Catalog, cluster: Arc<Cluster>, cache: Arc<NodeCache>) -> Arc<Self> {
        let node = Arc::new(Self {
            admission: Admission::start(cluster.me()),
            catalog,
            cluster,
            fetcher: Fetcher::new(cache.clone()),
            cache,
            sessions: Sessions::start(),
            index_room: Room::new("uncached index: retry, or give the nodes more cache"),
            row_room: Room::new("rows: retry, or `select` fewer columns"),
            recall: RecallSampler::default(),
            heavy_turns: Semaphore::new(Handle::current().metrics().num_workers()),
            tables: RwLock::default(),
            listed: AtomicBool::new(false),
        });
        node.cluster.serve(Arc::new(Peers(node.clone())));
        tokio::spawn(node.clone().discover_tables());
        tokio::spawn(node.clone().follow_storage_settings());
        node
    }

    /// The indexed tables.
    pub fn tables(&self) -> Vec<TableStatus> {
        self.tables.read().values().map(|table| table.status(self)).collect()
    }

    /// One indexed table.
    pub async fn table(
        self: &Arc<Self>,
        name: &str,
    ) -> std::result::Result<TableStatus, QueryError> {
        Ok(self.table_named(name).await?.status(self))
    }

    /// Whether every indexed table is mounted.
    pub fn ready(&self) -> bool {
        self.listed.load(Relaxed) && self.tables.read().values().all(|table| table.is_ready())
    }

    /// Runs `compute` right here if it is `light`, which saves two thread switches. Otherwise it waits
    /// its turn, and then runs where it holds up none of the node's other work.
    pub(crate) async fn compute<T>(&self, light: bool, compute: impl FnOnce() -> T) -> T {
        if light {
            return compute();
        }
        let _turn = self.heavy_turns.acquire().await;
        block_in_place(compute)
    }

    /// Asks `peer`, which may be this node, for the reply that `call` names.
    pub(crate) async fn call<T: DeserializeOwned>(&self, peer: NodeId, call: &Call) -> Result<T> {
        let is_poll = matches!(call, Call::News { .. } | Call::Served { .. });
        let (cluster, call, sent_at) =
            (self.cluster.clone(), to_bytes(call).into(), Instant::now());
        let call = async move {
            if is_poll { cluster.poll(peer, call).await } else { cluster.call(peer, call).await }
        };
        let is_remote = peer != self.cluster.me();
        // This node's own part is a task of its own, so that it holds up no call to a peer.
        let reply = if is_remote {
            call.await
        } else {
            AbortOnDropHandle::new(tokio::spawn(call)).await.map_err(unanswered)?
        };
        let reply = reply.map_err(unanswered)?;
        let (body, work_us) =
            reply.split_last_chunk().ok_or_else(|| unanswered("a reply is cut short"))?;
        if is_remote && body.len() <= PROMPT_REPLY_BYTES {
            let work = Duration::from_micros(u64::from_le_bytes(*work_us));
            self.admission.note_delay(peer, sent_at.elapsed().saturating_sub(work));
        }
        decode(body)?
    }

    async fn answer(self: &Arc<Self>, call: Call) -> Result<Bytes> {
        match call {
            Call::Tables => Ok(reply(self.listed_tables()?)),
            Call::News { table, known } => {
                Ok(reply(self.table_named(&table).await?.report_news(known).await))
            }
            Call::Served { table, generation } => {
                self.table_named(&table).await?.serves(generation).await;
                Ok(reply(()))
            }
            Call::Resolve { table, wanted } => {
                Ok(reply(self.table_named(&table).await?.resolve_here(self, &wanted).await?))
            }
            Call::Relay { table, object } => {
                Ok(reply(self.table_named(&table).await?.objects().whole(object).await?))
            }
            Call::Prepare { version, segments } => {
                self.version_named(&version, Choice::Last).await?.warm(self, &segments).await;
                Ok(reply(()))
            }
            Call::Search { version, segments, step, choice } => {
                let version = self.version_named(&version, choice).await?;
                version.take_call(self, &segments, choice)?;
                self.search_segments(&version, segments, &step).await
            }
            Call::Rows { version, columns, files, most_bytes, choice } => {
                let version = self.version_named(&version, choice).await?;
                self.fetch_rows(&version, &columns, &files, most_bytes).await
            }
        }
    }
}

struct Peers(Arc<Node>);

#[async_trait]
impl Handler for Peers {
    async fn handle(&self, call: Bytes) -> Bytes {
        let began = Instant::now();
        let answer = async { self.0.answer(decode(&call)?).await };
        let answer = without_panic(answer).await;
        let reply = answer.unwrap_or_else(|failure| to_bytes(&Result::<()>::Err(failure)).into());
        // The caller takes this from its round trip, and is left with the time spent in queues.
        let mut reply = Vec::from(reply);
        reply.extend((began.elapsed().as_micros() as u64).to_le_bytes());
        reply.into()
    }
}

/// The bytes of a call's success.
pub(crate) fn reply(value: impl Serialize) -> Bytes {
    to_bytes(&Result::Ok(value)).into()
}

fn unanswered(cause: impl Display) -> Failure {
    Failure::Unanswered(cause.to_string())
}

fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    let foreign = |_| unanswered("a peer runs a release whose calls this one cannot read");
    lakepin_blocks::from_bytes(message).map_err(foreign)
}
