//! One indexed table on one node.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::ObjectRef;
use lakepin_lake::TableName;
use lakepin_version::Progress;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::freshness::{Freshness, Staleness};
use super::keeping::Keeping;
use super::observation::Observation;
use super::sleep::slept_since;
use super::source::Source;
use super::stand_in::StandIn;
use super::uses::Uses;
use super::watch::Reader;
use crate::api::{ErrorCode, QueryError};
use crate::failure::Result;
use crate::follow::Tables;
use crate::mount::{Objects, Version};
use crate::protocol::VersionName;
use crate::residency::Share;

/// A version that is not served stays mounted this long after its last use.
const UNUSED_VERSION_KEPT: Duration = Duration::from_secs(20);
const MOST_VERSIONS: usize = 32;
/// An observation older than this blames the catalog for a stale version, and not the indexer.
const CATALOG_SILENT_AFTER: Duration = Duration::from_secs(10);
/// An observation comes at least every second to a node that runs and has peers or the catalog.
const AWAY_AFTER: Duration = Duration::from_secs(3);
/// Time enough to hear of the snapshot that replaced a file.
const NEWER_VERSION_WAIT: Duration = Duration::from_secs(3);

pub struct Table {
    pub name: Arc<str>,
    pub(super) state: watch::Sender<State>,
    pub(super) reader: tokio::sync::Mutex<Reader>,
    /// Held by the query that reads an outdated state again.
    pub(super) catching_up: tokio::sync::Mutex<()>,
    pub(super) stand_in: Mutex<StandIn>,
    pub(super) source: Arc<Source>,
    pub(super) keeping: Keeping,
    objects: Arc<Objects>,
    pub uses: Uses,
    pub share: Arc<Share>,
    versions: Mutex<HashMap<ObjectRef, Mounting>>,
}

/// What a node knows of a table, and what it serves.
pub struct State {
    pub(super) observation: Observation,
    pub(super) served: Option<Served>,
    /// Why the last catalog read failed.
    pub(super) read_error: Option<QueryError>,
    /// Why the newest version is not mounted.
    pub(super) mount_error: Option<QueryError>,
    /// When this node last found that it had neither the catalog nor any of its peers.
    pub(super) cut_off_at: Option<Instant>,
    /// Whether the table or its index was dropped, so that this value will never change again.
    pub(super) gone: bool,
}

/// The version that queries get when they name no snapshot.
pub(super) struct Served {
    pub version: Arc<Version>,
    pub generation: u64,
    pub proved_at: Option<Instant>,
    /// When it was last known to be the newest.
    pub heard_at: Instant,
}

/// The version that answers a query, and how old it is.
pub type Pinned = (Arc<Version>, Staleness);

struct Mounting {
    used_at: Instant,
    /// When it was last found to be the one that answers for its snapshot's id. A tag's may be another.
    chosen_at: Option<Instant>,
    version: Arc<OnceCell<Arc<Version>>>,
}

impl Table {
    pub(super) async fn open(tables: &Tables, name: &TableName) -> Result<Arc<Self>> {
        slept_since(Instant::now());
        let (reader, observation) = Reader::open(tables, name).await?;
        let name: Arc<str> = reader.table.name.to_string().into();
        let objects = Objects::new(
            name.clone(),
            reader.store.clone(),
            reader.table.storage.clone(),
            tables.cache.clone(),
            tables.peers.clone(),
        );
        let share = tables.residency.share_of(objects.clone());
        let source = reader.source.clone();
        let state = State {
            observation,
            served: None,
            read_error: None,
            mount_error: None,
            cut_off_at: None,
            gone: false,
        };
        let (state, reader) = (watch::Sender::new(state), reader.into());
        let (catching_up, stand_in, keeping, versions) = Default::default();
        Ok(Arc::new(Self {
            name,
            state,
            reader,
            catching_up,
            stand_in,
            source,
            keeping,
            objects,
            uses: Uses::default(),
            share,
            versions,
        }))
    }

    /// Keeps up with the table until it or its index is dropped.
    pub(super) async fn follow(self: Arc<Self>, tables: Arc<Tables>) {
        let mut state = self.state.subscribe();
        let gone = async { state.wait_for(|state| state.gone).await.is_ok() };
        tokio::select! {
            _ = gone => {}
            () = self.watch(&tables) => {}
            () = self.hear_from_other_readers(&tables.peers) => {}
            () = self.serve_newest(&tables.peers) => {}
            () = self.watch_store(&tables.peers) => {}
            () = self.report_damage() => {}
        }
        tracing::info!(table = %self.name, "the table or its index was dropped");
        self.share.drop_all();
    }

    pub fn objects(&self) -> &Arc<Objects> {
        &self.objects
    }

    pub fn subscribe(&self) -> watch::Receiver<State> {
        self.state.subscribe()
    }

    /// The version with this root, mounted on first use.
    pub async fn version(&self, root: ObjectRef) -> Result<Arc<Version>> {
        let version = {
            let mut versions = self.versions.lock();
            let new =
                || Mounting { used_at: Instant::now(), chosen_at: None, version: Arc::default() };
            let mounting = versions.entry(root).or_insert_with(new);
            mounting.used_at = Instant::now();
            mounting.version.clone()
        };
        let name = || VersionName { table: self.name.clone(), root };
        version.get_or_try_init(|| Box::pin(Version::open(&self.objects, name()))).await.cloned()
    }

    /// Notes that the version with this root is the one that answers for its snapshot's id.
    pub fn note_chosen(&self, root: ObjectRef) {
        if let Some(mounting) = self.versions.lock().get_mut(&root) {
            mounting.chosen_at = Some(Instant::now());
        }
    }

    /// The root of the mounted version that last answered for this snapshot's id.
    pub fn chosen_for(&self, snapshot_id: i64) -> Option<ObjectRef> {
        let versions = self.versions.lock();
        let chosen = versions.iter().filter_map(|(root, mounting)| {
            let is_of_it = mounting.version.get()?.snapshot_id() == Some(snapshot_id);
            is_of_it.then_some((mounting.chosen_at?, *root))
        });
        chosen.max_by_key(|(at, _)| *at).map(|(_, root)| root)
    }

    /// Returns once this node has heard nothing from the catalog for a while.
    pub async fn catalog_silence(&self) {
        let silent_at = || self.state.borrow().observation.read_at + CATALOG_SILENT_AFTER;
        while Instant::now() < silent_at() {
            sleep_until(silent_at()).await;
        }
    }

    /// Whether this node is new to the table or has heard nothing of it for a while, and has not mounted `root`.
    pub fn has_missed(&self, root: ObjectRef) -> bool {
        let is_unheard = |served: &Served| served.heard_at.elapsed() > AWAY_AFTER;
        self.state.borrow().served.as_ref().is_none_or(is_unheard)
            && !self.versions.lock().get(&root).is_some_and(|it| it.version.initialized())
    }

    /// Closes the versions that nobody has used lately. Without the catalog, none would be found again.
    pub(super) fn retire_versions(&self) {
        let served = self.state.borrow().served.as_ref().map(|served| served.version.name.root);
        let heard_at = self.state.borrow().observation.read_at;
        let mut versions = self.versions.lock();
        let mut uses: Vec<Instant> = versions.values().map(|mounting| mounting.used_at).collect();
        uses.sort_unstable();
        let oldest_kept = uses.get(uses.len().saturating_sub(MOST_VERSIONS)).copied();
        versions.retain(|root, Mounting { used_at, .. }| {
            Some(*root) == served
                || (heard_at - *used_at < UNUSED_VERSION_KEPT && Some(*used_at) >= oldest_kept)
        });
    }

    /// Waits for this node to serve another version than `version`: a little, or for as long as the
    /// table is known to have moved on.
    pub async fn moves_on_from(&self, version: &Version, deadline: Instant) -> bool {
        let is_other = |state: &State| {
            state
                .served
                .as_ref()
                .is_some_and(|served| served.version.name.root != version.name.root)
        };
        let mut state = self.subscribe();
        loop {
            let until = deadline.min(Instant::now() + NEWER_VERSION_WAIT);
            if timeout_at(until, state.wait_for(is_other)).await.is_ok() {
                return true;
            }
            let facts = &state.borrow().observation.facts;
            let is_coming = facts.indexer_error.is_none()
                && (!facts.up_to_date || facts.root != Some(version.name.root));
            if until == deadline || !is_coming {
                return false;
            }
        }
    }
}

impl State {
    /// The served version, if it was the head recently enough.
    pub fn fresh(&self) -> Option<&Arc<Version>> {
        let served = self.served.as_ref().filter(|_| !self.gone)?;
        is_fresh(served.proved_at).then_some(&served.version)
    }

    /// The served version, if it is as fresh as a request asks.
    pub fn within(&self, freshness: Freshness) -> Option<Pinned> {
        let Served { version, proved_at, .. } = self.served.as_ref().filter(|_| !self.gone)?;
        let proved_at = proved_at.filter(|at| freshness.allows(*at))?;
        let is_named = freshness.is_named();
        (!is_named || !self.is_rolled_back())
            .then(|| (version.clone(), Staleness(is_named.then_some(proved_at))))
    }

    fn is_rolled_back(&self) -> bool {
        let id = self.served.as_ref().and_then(|served| served.version.snapshot_id());
        id.is_some_and(|id| self.observation.facts.abandoned.contains(&id))
    }

    /// Whether the latest observation shows that no rollback has abandoned `version`.
    pub fn is_on_main(&self, version: &Version) -> bool {
        self.observation
            .facts
            .snapshots
            .iter()
            .any(|snapshot| Some(snapshot.id.0) == version.snapshot_id())
    }

    /// When the table last changed, by its writers' clocks.
    pub fn last_commit(&self) -> Option<chrono::DateTime<chrono::Utc>> {
        chrono::DateTime::from_timestamp_millis(self.observation.facts.last_commit_ms)
    }

    /// Whether the newest version, once mounted, can be served.
    pub fn has_fresh_observation(&self, freshness: Freshness) -> bool {
        self.observation.proved_at().is_some_and(|at| freshness.allows(at))
            && !(freshness.is_named() && self.observation.facts.is_rolled_back())
            && self.mount_error.is_none()
            && !self.gone
    }

    /// Whether this node has yet to see the table's index up to date.
    pub fn is_starting(&self) -> bool {
        !self.gone && self.served.as_ref().is_none_or(|served| served.proved_at.is_none())
    }

    /// Why no version is fresh.
    pub fn staleness(&self, freshness: Freshness) -> QueryError {
        let silent_for = self.observation.read_at.elapsed();
        if self.gone {
            return ErrorCode::IndexBehind
                .because("the table or its index was just dropped or replaced");
        }
        if silent_for > CATALOG_SILENT_AFTER {
            let cause = self.read_error.as_ref().map_or("no answer", |error| &error.message);
            let message =
                format!("the catalog was last read {} s ago: {cause}", silent_for.as_secs());
            return ErrorCode::CatalogUnavailable.because(message);
        }
        self.mount_error.clone().unwrap_or_else(|| match self.observation.facts.root {
            Some(_) if self.has_fresh_observation(freshness) => {
                ErrorCode::IndexBehind.because("the newest version is still being mounted")
            }
            Some(_) if freshness.is_named() && self.is_rolled_back() => {
                self.behind("a rollback has abandoned the newest indexed snapshot")
            }
            Some(_) if freshness.is_named() => self.behind(
                "no indexed snapshot is known to have been the head within `max_staleness_ms`",
            ),
            Some(_) => {
                self.behind("no indexed snapshot is known to have been the head in the last 60 s")
            }
            None => self.behind("the index has no version yet"),
        })
    }

    /// An `index_behind` that also gives the indexer's trouble, or else its progress.
    pub fn behind(&self, what: impl std::fmt::Display) -> QueryError {
        let facts = &self.observation.facts;
        ErrorCode::IndexBehind.because(match (&facts.indexer_error, facts.progress) {
            (Some(error), _) => format!("{what}; the indexer reports: {error}"),
            (None, Some(Progress { rows_done, rows: rows @ 1.., .. })) => format!(
                "{what}; the indexers have gone through {rows_done} of {rows} rows ({}%)",
                100 * rows_done / rows
            ),
            _ => format!("{what}; `lakepin index status` shows the indexers' progress"),
        })
    }
}

fn is_fresh(proved_at: Option<Instant>) -> bool {
    proved_at.is_some_and(|at| Freshness::default().allows(at))
}
