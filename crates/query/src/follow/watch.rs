//! Keeps a table's news current: from the catalog, or from a node that reads it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use iceberg::spec::SnapshotRef;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::TableName;
use lakepin_version::{IndexState, IndexStore, Resolution, Wanted};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::Table;
use super::heads::{Head, Heads, Indexed, Sighting};
use super::news::{Facts, News, Report};
use crate::api::{ErrorCode, SnapshotName};
use crate::failure::{Failure, Result};
use crate::node::Node;
use crate::protocol::Call;

const READ_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Queries that need a new read share one, and reads begin at least this far apart.
const READ_SPACING: Duration = Duration::from_millis(40);
/// A watcher holds a call for news this long, unless a new version comes.
const NEWS_HELD: Duration = Duration::from_secs(1);
/// A watcher whose news is older has lost the catalog, which this node may still reach.
const WATCHER_BEHIND: Duration = Duration::from_secs(5);
const LISTED_SNAPSHOTS: usize = 20;

/// This node's own reads of the table.
pub struct Reader {
    pub table: lakepin_lake::Table,
    pub store: IndexStore,
    read_at: Instant,
    heads: Heads,
}

impl Reader {
    pub async fn open(node: &Node, name: &TableName) -> Result<(Self, News)> {
        let read_at = Instant::now();
        let (table, index) = load(node, name).await?;
        let store = IndexStore::new(&table, &index.definition);
        let mut reader = Self { table, store, read_at, heads: Heads::default() };
        let news = reader.news(index);
        Ok((reader, news))
    }

    async fn read(&mut self, node: &Node) -> Result<News> {
        sleep_until(self.read_at + READ_SPACING).await;
        let read_at = Instant::now();
        let (table, index) = load(node, &self.table.name).await?;
        (self.table, self.read_at) = (table, read_at);
        Ok(self.news(index))
    }

    fn news(&mut self, index: IndexState) -> News {
        let metadata = &self.table.metadata;
        let head = Head {
            snapshot_id: metadata.current_snapshot_id(),
            schema_id: metadata.current_schema_id(),
        };
        let last_sequence_number = metadata.last_sequence_number();
        self.heads.note(Sighting { head, last_sequence_number }, self.read_at);
        let indexed = index.current.map(|entry| {
            let snapshot = entry.snapshot_id.and_then(|id| metadata.snapshot_by_id(id));
            Indexed {
                head: Head { snapshot_id: entry.snapshot_id, schema_id: entry.schema_id },
                sequence_number: snapshot.map(|snapshot| snapshot.sequence_number()),
            }
        });
        let proof = indexed.and_then(|indexed| self.heads.proof(indexed));
        let parent =
            |snapshot: &&SnapshotRef| metadata.snapshot_by_id(snapshot.parent_snapshot_id()?);
        let snapshots = std::iter::successors(metadata.current_snapshot(), parent)
            .take(LISTED_SNAPSHOTS)
            .map(|snapshot| {
                let schema_id = snapshot.schema_id().unwrap_or(head.schema_id);
                SnapshotName::new(
                    snapshot.snapshot_id(),
                    snapshot.sequence_number(),
                    schema_id,
                    snapshot.timestamp_ms(),
                )
            });
        let facts = Facts {
            identity: ObjectId::derived((metadata.uuid(), &index.definition.location)),
            generation: index.generation,
            root: index.current.map(|entry| entry.root),
            indexed,
            up_to_date: indexed.is_some_and(|indexed| indexed.head == head),
            snapshots: snapshots.collect(),
            indexer_error: index.error.map(|error| error.message),
        };
        News { facts, read_at: self.read_at, proof }
    }
}

async fn load(node: &Node, name: &TableName) -> Result<(lakepin_lake::Table, IndexState)> {
    metrics::counter!("lakepin_catalog_reads_total").increment(1);
    let table = node.catalog.load(name).await.map_err(|error| match error {
        lakepin_lake::Error::NoSuchTable(_) => ErrorCode::NotFound.because(error),
        _ => ErrorCode::CatalogUnavailable.because(error),
    })?;
    let unindexed = || {
        ErrorCode::NotFound
            .because(format!("table {name} has no index: declare one with `lakepin index create`"))
    };
    let index = IndexState::of(&table)?.ok_or_else(unindexed)?;
    Ok((table, index))
}

impl Table {
    pub(super) async fn watch(&self, node: &Node) {
        loop {
            if !self.hear_from_watcher(node).await {
                // A read that began while this node was cut off may hang long after it is back.
                let mut members = node.cluster.watch();
                let changed = async { tokio::join!(sleep(RETRY_AFTER), members.changed()) };
                let is_read = tokio::select! {
                    is_read = self.hear_from_catalog(node) => is_read,
                    _ = changed => false,
                };
                if !is_read && node.cluster.is_alone() {
                    self.state.send_modify(|state| state.cut_off_at = Some(Instant::now()));
                }
            }
            self.retire_versions();
        }
    }

    async fn hear_from_catalog(&self, node: &Node) -> bool {
        let is_read = self.read_since(node, Instant::now()).await.is_ok();
        let pause = if is_read { READ_EVERY } else { RETRY_AFTER };
        tokio::join!(sleep(pause), self.hear_from_other_watchers(node, is_read));
        is_read
    }

    /// Returns false if this node has to read the catalog itself.
    async fn hear_from_watcher(&self, node: &Node) -> bool {
        for watcher in node.peers.watchers_to_ask(&self.name) {
            let (sent_at, known) = (Instant::now(), self.state.borrow().news.facts.root);
            let call = Call::News { table: self.name.clone(), known };
            let report = timeout(NEWS_HELD * 2, node.call::<Report>(watcher, &call)).await;
            let news = report.ok().and_then(Result::ok).and_then(|report| report.news(sent_at));
            if news.is_some_and(|news| news.read_at.elapsed() < WATCHER_BEHIND && self.accept(news))
            {
                if self.state.borrow().news.facts.root == known {
                    sleep_until(sent_at + READ_EVERY).await;
                }
                return true;
            }
        }
        // Silent watchers may only be busy, and every node would turn to the catalog at once.
        let can_wait = self.state.borrow().news.read_at.elapsed() < WATCHER_BEHIND
            && !node.peers.watchers(&self.name).is_empty();
        if can_wait {
            sleep(READ_EVERY).await;
        }
        can_wait
    }

    /// They may know more than a watcher that has lost the catalog, or that started while the index
    /// was behind and so has seen nothing that proves it fresh.
    async fn hear_from_other_watchers(&self, node: &Node, reads_catalog: bool) {
        let lacks_proof = |news: &News| news.facts.root.is_some() && news.proof.is_none();
        if reads_catalog && !lacks_proof(&self.state.borrow().news) {
            return;
        }
        let call = Call::News { table: self.name.clone(), known: None };
        let others = node.peers.other_watchers(&self.name).into_iter();
        join_all(others.map(async |watcher| {
            let sent_at = Instant::now();
            if let Ok(Ok(report)) = timeout(NEWS_HELD, node.call::<Report>(watcher, &call)).await
                && let Some(news) = report.news(sent_at)
            {
                self.accept(news);
            }
        }))
        .await;
    }

    /// The table as a read that began after `since` showed it.
    async fn read_since(&self, node: &Node, since: Instant) -> Result<lakepin_lake::Table> {
        let mut reader = self.reader.lock().await;
        if reader.read_at < since {
            let read = reader.read(node).await.and_then(|news| match self.accept(news) {
                true => Ok(()),
                false => Err(ErrorCode::NotFound
                    .because(format!("table {} was just replaced", self.name))
                    .into()),
            });
            let error = read.clone().err().map(|failure| failure.for_client(false));
            let gone = error.as_ref().is_some_and(|error| error.code == ErrorCode::NotFound);
            if gone {
                node.tables.write().retain(|_, table| !std::ptr::eq(&**table, self));
            }
            self.state
                .send_modify(|state| (state.read_error, state.gone) = (error, state.gone || gone));
            read?;
        }
        Ok(reader.table.clone())
    }

    /// Takes in `news`, unless it is about another table or index of this name.
    fn accept(&self, news: News) -> bool {
        let same = news.facts.identity == self.state.borrow().news.facts.identity;
        self.state.send_if_modified(|state| {
            if !same {
                return false;
            }
            state.news.merge(news);
            let news = &state.news;
            if let Some(served) = state
                .served
                .as_mut()
                .filter(|served| Some(served.version.name.root) == news.facts.root)
            {
                served.proved_at = served.proved_at.max(news.proved_at());
                (served.generation, served.heard_at) = (news.facts.generation, news.read_at);
            }
            true
        });
        same
    }

    /// The news for a peer, once the newest root is not the `known` one or some time has passed.
    pub async fn report_news(&self, known: Option<ObjectRef>) -> Report {
        let asked_at = Instant::now();
        let mut state = self.subscribe();
        _ = timeout(NEWS_HELD, state.wait_for(|state| state.news.facts.root != known)).await;
        state.borrow().news.clone().report(asked_at)
    }

    /// What the catalog now says of a snapshot, and the generation of the index at that time.
    pub async fn resolve(
        self: &Arc<Self>,
        node: &Node,
        wanted: &Wanted,
    ) -> Result<(Resolution, u64)> {
        let call = Call::Resolve { table: self.name.clone(), wanted: wanted.clone() };
        for watcher in node.peers.watchers_to_ask(&self.name) {
            let sent_at = Instant::now();
            if let Ok((resolution, report)) =
                node.call::<(Resolution, Report)>(watcher, &call).await
                && let Some(news) = report.news(sent_at)
                && let generation = news.facts.generation
                && self.accept(news)
            {
                return Ok((resolution, generation));
            }
        }
        let (resolution, _) = self.resolve_here(node, wanted).await?;
        Ok((resolution, self.state.borrow().news.facts.generation))
    }

    pub async fn resolve_here(&self, node: &Node, wanted: &Wanted) -> Result<(Resolution, Report)> {
        let asked_at = Instant::now();
        let table = self.read_since(node, asked_at).await?;
        let resolution = lakepin_version::resolve(&table, self.objects().store(), wanted)
            .await
            .map_err(Failure::from)?;
        Ok((resolution, self.state.borrow().news.clone().report(asked_at)))
    }
}
