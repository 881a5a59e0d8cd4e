//! A query node, and its answers to other nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::Joining;
use lakepin_cluster::{Cluster, Handler, NodeCache, NodeId};
use lakepin_lake::Catalog;
use lakepin_pages::Fetcher;
use lakepin_serving::routing::Router;
use parking_lot::{Mutex, RwLock};
use serde::de::DeserializeOwned;

use crate::admission::{Admission, Lane, cores};
use crate::api::{QueryError, TableStatus};
pub(crate) use crate::calls::reply;
use crate::calls::{self, Peers};
use crate::coordinator::RecallSampler;
use crate::failure::Result;
use crate::follow::Table;
use crate::leaf::Sessions;
use crate::mount::Kind;
use crate::protocol::Call;
use crate::residency::Residency;

/// One stateless query node.
pub struct Node {
    pub(crate) catalog: Catalog,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) cache: Arc<NodeCache>,
    /// One for each [`Lane`].
    pub(crate) fetchers: [Fetcher; 3],
    pub(crate) admission: Arc<Admission>,
    pub(crate) peers: Peers,
    pub(crate) router: Mutex<Router>,
    pub(crate) residency: Residency,
    pub(crate) sessions: Arc<Sessions>,
    pub(crate) recall: RecallSampler,
    /// The indexed tables, by name.
    pub(crate) tables: RwLock<BTreeMap<Arc<str>, Arc<Table>>>,
    /// Whether `tables` has been filled from a listing of the catalog.
    pub(crate) listed: AtomicBool,
}

impl Node {
    /// Starts to follow the catalog's indexed tables and to answer peers. It needs a multi-threaded
    /// runtime, and lasts as long as that does.
    pub fn start(catalog: Catalog, cluster: Arc<Cluster>, cache: Arc<NodeCache>) -> Arc<Self> {
        let fetcher = Fetcher::new(cache.clone());
        let fetcher_of = |lane| match cores::threads_of(lane) {
            Some(threads) if lane == Lane::Bulk => {
                fetcher.in_background(threads.clone()).joining(Joining::THRIFTY)
            }
            Some(threads) => fetcher.in_background(threads.clone()),
            None => fetcher.clone(),
        };
        let node = Arc::new(Self {
            admission: Admission::start(),
            peers: Peers::new(cluster.clone()),
            router: Mutex::new(Router::new(cluster.me(), Instant::now())),
            residency: Residency::start(cluster.clone(), cache.clone(), fetcher.clone()),
            catalog,
            cluster,
            fetchers: Lane::ALL.map(fetcher_of),
            cache,
            sessions: Sessions::start(),
            recall: RecallSampler::default(),
            tables: RwLock::default(),
            listed: AtomicBool::new(false),
        });
        node.cluster.serve(Arc::new(Answers(node.clone())));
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

    /// Whether every indexed table is mounted, and this node has not lost the store of any.
    pub fn ready(&self) -> bool {
        self.listed.load(Relaxed) && self.tables.read().values().all(|table| table.is_ready())
    }

    /// Runs `compute` right here if it `is_brief`, and otherwise where it holds up no other work.
    pub(crate) async fn compute<T>(&self, is_brief: bool, compute: impl FnOnce() -> T) -> T {
        self.admission.cores.compute(is_brief, compute).await
    }

    /// Asks `peer`, which may be this node, for the reply that `call` names.
    pub(crate) async fn call<T: DeserializeOwned>(&self, peer: NodeId, call: &Call) -> Result<T> {
        self.peers.call(peer, call).await
    }

    async fn answer(self: &Arc<Self>, call: Call) -> Result<Bytes> {
        match call {
            Call::Tables => Ok(reply(self.listed_tables()?)),
            Call::Observe { table, known } => {
                Ok(reply(self.table_named(&table).await?.report_observation(known).await))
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
            Call::ReadsStore { table } => {
                Ok(reply(self.table_named(&table).await?.can_read_store().await))
            }
            Call::Prepare { version, generation } => {
                let (table, version) = self.version_named(&version, false).await?;
                table.share.expect(generation, version);
                table.share.prepared(generation).await;
                Ok(reply(()))
            }
            Call::Search { version, segments, step, may_decline } => {
                let (table, version) = self.version_named(&version, may_decline).await?;
                table.share.take_parts(&version, Kind::Segment, &segments, may_decline)?;
                let search = self.search_segments(&version, segments, &step);
                version.objects.store_health.observe(search).await
            }
            Call::RunBlocks { version, blocks, may_decline } => {
                let (table, version) = self.version_named(&version, may_decline).await?;
                let runs = blocks.iter().map(|(run, _)| *run).dedup().collect_vec();
                table.share.take_parts(&version, Kind::Run, &runs, may_decline)?;
                version.objects.store_health.observe(self.read_runs(&version, &blocks)).await
            }
            Call::RankCells { version, runs, search, may_decline } => {
                let (table, version) = self.version_named(&version, may_decline).await?;
                table.share.take_parts(&version, Kind::Run, &runs, may_decline)?;
                version
                    .objects
                    .store_health
                    .observe(self.rank_cells(&version, &runs, &search))
                    .await
            }
            Call::LowestAddresses { version, segments, may_decline } => {
                let (table, version) = self.version_named(&version, may_decline).await?;
                table.share.take_parts(&version, Kind::Segment, &segments, may_decline)?;
                version
                    .objects
                    .store_health
                    .observe(self.lowest_addresses(&version, &segments))
                    .await
            }
            Call::Rows { version, columns, files, most_bytes, may_decline } => {
                let (table, version) = self.version_named(&version, may_decline).await?;
                table.share.take_files(&version, &files, may_decline)?;
                let fetch = self.fetch_rows(&version, &columns, &files, most_bytes);
                version.objects.store_health.observe(fetch).await
            }
        }
    }
}

struct Answers(Arc<Node>);

#[async_trait]
impl Handler for Answers {
    async fn handle(&self, request: Bytes) -> Bytes {
        let node = self.0.clone();
        let answer = |call| async move { node.answer(call).await };
        calls::serve(self.0.admission.clone(), request, answer).await
    }
}
