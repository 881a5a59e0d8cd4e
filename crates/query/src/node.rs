//! A query node, and its answers to other nodes.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::Patience;
use lakepin_cluster::{Charge, Cluster, Handler, NodeCache};
use lakepin_lake::Catalog;
use lakepin_pages::Fetcher;
use lakepin_serving::residency::BUSY_FROM;
use lakepin_serving::routing::Router;
use parking_lot::Mutex;

use crate::activity::Books;
use crate::activity::outcomes::start_outcome_counts;
use crate::admission::{Admission, meter};
use crate::api::{ErrorCode, QueryError};
use crate::calls::{self, Peers, reply};
use crate::encoder::Encoders;
use crate::failure::{Failure, Result};
use crate::follow::FollowedTables;
use crate::key_lists::KeyLists;
use crate::leaf::Searcher;
use crate::mount::{PartKind, home_id};
use crate::parking::Parking;
use crate::protocol::{Call, Stock};
use crate::residency::{Need, Residency, Sender, SenderState};
use crate::sampler::{RecallSampler, start_recall_counts};

/// One stateless query node.
pub struct Node {
    pub(crate) tables: Arc<FollowedTables>,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) cache: Arc<NodeCache>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) books: Arc<Books>,
    pub(crate) peers: Peers,
    pub(crate) router: Arc<Mutex<Router>>,
    sender: Sender,
    searcher: Searcher,
    pub(crate) recall: RecallSampler,
    pub(crate) parking: Parking,
    pub(crate) key_lists: KeyLists,
    pub(crate) encoders: Encoders,
}

impl Node {
    /// Starts to follow the catalog's indexed tables and to answer peers. It needs a multi-threaded
    /// runtime, and lasts as long as that does.
    pub fn start(
        catalog: Catalog,
        cluster: Arc<Cluster>,
        cache: Arc<NodeCache>,
        encoders: Encoders,
    ) -> Arc<Self> {
        let fetcher = Fetcher::new(cache.clone());
        let admission = Admission::start();
        tokio::spawn(admission.clone().follow(cluster.watch()));
        let peers = Peers::new(cluster.clone());
        let (residency, sender) = Residency::start(cluster.clone(), cache.clone(), fetcher.clone());
        let node = Arc::new(Self {
            searcher: Searcher::start(cache.clone(), admission.clone(), &fetcher),
            key_lists: KeyLists::new(cache.clone(), admission.clone(), peers.clone()),
            admission,
            books: Books::start(),
            tables: FollowedTables::start(catalog, peers.clone(), cache.clone(), residency),
            peers,
            router: Arc::new(Mutex::new(Router::new(cluster.me(), Instant::now()))),
            sender,
            cluster,
            cache,
            recall: RecallSampler::default(),
            parking: Parking::default(),
            encoders,
        });
        start_outcome_counts();
        node.cluster.serve(Arc::new(CallHandler(node.clone())));
        node
    }

    /// Whether a query for the newest snapshot of this indexed table would be refused now.
    pub fn refuses(&self, table: &str) -> bool {
        let mut named = self.tables.all().into_iter().filter(|it| *it.name == *table);
        named.any(|table| table.subscribe().borrow().fresh().is_none())
    }

    /// Brings the metrics of the node's lanes up to date, and starts those of new tables.
    pub fn record_metrics(&self) {
        self.admission.record_metrics();
        for table in self.tables.all() {
            Books::start_counts(&table.name);
            start_recall_counts(&table.name);
        }
    }

    /// Sets the counters of each client. They need a new recorder each time, so that idle clients can vanish.
    pub fn record_clients(&self) {
        self.books.record_clients();
    }

    /// Why another node would serve better than this one, if it would.
    pub fn handicap(&self) -> Option<QueryError> {
        let lags = self.peers.waits.lock().lags_behind(Instant::now());
        let cause = "this node waits for its cores far longer than its peers do";
        self.tables.handicap().or_else(|| lags.then(|| ErrorCode::Overloaded.because(cause)))
    }

    /// Gives up the node's share, and waits until the queries that come do without it.
    pub async fn hand_over(&self) {
        self.tables.hand_over().await;
    }

    /// Runs `compute` right here if it `is_brief`, and otherwise where it holds up no other work.
    pub(crate) async fn compute<T>(&self, is_brief: bool, compute: impl FnOnce() -> T) -> T {
        self.admission.cores.compute(is_brief, compute).await
    }

    fn sender_state(&self) -> SenderState {
        SenderState {
            is_relied_on: self.tables.all().iter().any(|table| table.share.is_relied_on()),
            is_busy: self.admission.wait_for_core() >= BUSY_FROM,
            stage: self.cluster.stage(),
        }
    }

    async fn answer(self: &Arc<Self>, call: Call, spare: Vec<u32>) -> Result<Bytes> {
        let need = |may_decline| Need { may_decline, spare: &spare };
        match call {
            Call::StoreWait { session } => Ok(reply(self.searcher.waits.of(session))),
            Call::Activity => Ok(reply(self.books.activity(self.cluster.me()))),
            Call::Cancel { id } => Ok(reply(self.books.cancel(&id))),
            Call::Tables => Ok(reply(self.tables.listed_tables()?)),
            Call::BeginTurn { node } => {
                self.tables.links.begin_turn(node).await?;
                Ok(reply(()))
            }
            Call::EndTurn { node } => {
                self.tables.links.end_turn(node);
                Ok(reply(()))
            }
            Call::MetadataFile(request) => {
                Ok(reply(self.tables.links.catalog.patch_for(&request).await))
            }
            Call::Observe { table, known, stand_in, is_used } => {
                let table = self.tables.table_for_peer(&table).await?;
                is_used.then(|| table.observer.uses.note_peers());
                Ok(reply(table.observer.report_to_peer(known, stand_in).await))
            }
            Call::Warmed { table, generation } => {
                self.tables.table_for_peer(&table).await?.holds(generation).await;
                Ok(reply(()))
            }
            Call::Resolve { table, wanted, generation } => {
                let table = self.tables.table_for_peer(&table).await?;
                Ok(reply(Box::pin(table.observer.resolve_here(&wanted, generation)).await?))
            }
            Call::Relay { table, object, base } => Ok(reply(
                self.tables.table_for_peer(&table).await?.objects().relay(object, base).await?,
            )),
            Call::Holds { table, object } => {
                let table = self.tables.all().into_iter().find(|it| it.name == table);
                let unopened = if self.tables.is_stuck() { Stock::Lacking } else { Stock::Coming };
                Ok(reply(table.map_or(unopened, |table| table.share.stock_of(object))))
            }
            Call::Copies { items, replica_of } => {
                let tables = self.tables.all();
                let called = tables.iter().filter(|it| replica_of == Some(home_id(&it.name)));
                called.for_each(|table| table.share.note_called_as_replica());
                let held = tables.iter().flat_map(|table| table.share.held_beside(&items));
                Ok(reply(held.collect_vec()))
            }
            Call::Chunk { object, range, urgency } => {
                self.sender.chunk((object, range), urgency, self.sender_state()).await
            }
            Call::Pages { pages, urgency } => {
                self.sender.pages(&pages, urgency, self.sender_state()).await
            }
            Call::KeyPage { list, number } => Ok(reply(self.key_lists.page(list, number)?)),
            Call::ReadsStore { table } => {
                Ok(reply(self.tables.table_for_peer(&table).await?.probe.can_read_store().await))
            }
            Call::Opens { table } => Ok(reply(Box::pin(self.tables.could_open(&table)).await)),
            Call::Prepare { version, generation } => {
                let (table, version) = self.tables.version_named(&version, false).await?;
                if version.objects.store_health.is_cut_off() {
                    return Err(Failure::NoStore);
                }
                table.share.expect(generation, version);
                table.share.prepared(generation).await;
                Ok(reply(()))
            }
            Call::Search { version, segments, step, may_decline } => {
                let _listed = self.searcher.waits.list(step.session);
                let (table, version) =
                    meter::reading(pin!(self.tables.version_named(&version, may_decline))).await?;
                if table.share.take_parts(
                    &version,
                    PartKind::Segment,
                    &segments,
                    need(may_decline),
                )? && step.task.is_only_if_warm()
                    && version.objects.ranges.is_at_ease()
                {
                    return Err(Failure::NotWarm);
                }
                let _keys = self.key_lists.supply(step.lists()).await?;
                let search = self.searcher.search_segments(&version, segments, &step);
                version.objects.store_health.observe(search).await
            }
            Call::RunBlocks { version, blocks, may_decline, if_warm } => {
                let (table, version) = self.tables.version_named(&version, may_decline).await?;
                let runs = blocks.iter().map(|(run, ..)| *run).dedup().collect_vec();
                if table.share.take_parts(&version, PartKind::Run, &runs, need(may_decline))?
                    && if_warm
                {
                    return Err(Failure::NotWarm);
                }
                version
                    .objects
                    .store_health
                    .observe(self.searcher.read_runs(&version, &blocks))
                    .await
            }
            Call::SearchRuns { version, runs, query, may_decline } => {
                let (table, version) = self.tables.version_named(&version, may_decline).await?;
                let indexes = runs.iter().map(|step| step.run).collect_vec();
                table.share.take_parts(&version, PartKind::Run, &indexes, need(may_decline))?;
                self.searcher.search_runs(&version, &runs, &query).await
            }
            Call::ListCells { version, copies, search, only, may_decline } => {
                let (table, version) = self.tables.version_named(&version, may_decline).await?;
                table.share.take_parts(&version, PartKind::Stripe, &copies, need(may_decline))?;
                let _keys = self
                    .key_lists
                    .supply(search.filter.iter().flat_map(|it| it.lists()).collect())
                    .await?;
                let list = self.searcher.list_cells(&version, &copies, &search, only.as_deref());
                version.objects.store_health.observe(list).await
            }
            Call::LowestAddresses { version, segments, may_decline } => {
                let (table, version) = self.tables.version_named(&version, may_decline).await?;
                table.share.take_parts(
                    &version,
                    PartKind::Segment,
                    &segments,
                    need(may_decline),
                )?;
                version
                    .objects
                    .store_health
                    .observe(self.searcher.lowest_addresses(&version, &segments))
                    .await
            }
            Call::Rows {
                version,
                columns,
                files,
                most_bytes,
                is_read_once,
                is_late,
                may_decline,
            } => {
                let (table, version) = self.tables.version_named(&version, may_decline).await?;
                table.share.take_files(&version, &files, need(may_decline))?;
                let fetch = self.searcher.fetch_rows(
                    &version,
                    &columns,
                    &files,
                    most_bytes,
                    is_read_once,
                    is_late,
                );
                version.objects.store_health.observe(fetch).await
            }
        }
    }
}

struct CallHandler(Arc<Node>);

#[async_trait]
impl Handler for CallHandler {
    fn pay(&self, bytes: usize, start: &[u8]) -> std::result::Result<Charge, Bytes> {
        calls::pay(&self.0.admission, bytes, start)
    }

    async fn handle(&self, request: Bytes, patience: Patience) -> Bytes {
        let node = self.0.clone();
        let answer = |call, spare| async move { node.answer(call, spare).await };
        calls::serve(
            self.0.admission.clone(),
            self.0.peers.waits.clone(),
            request,
            patience,
            answer,
        )
        .await
    }
}
