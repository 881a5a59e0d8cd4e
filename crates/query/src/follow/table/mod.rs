//! One indexed table on one node.

mod damage;
mod expiry;
mod mounted;
mod pins;
mod serve;
mod status;
mod store;

use std::iter::successors;
use std::sync::Arc;
use std::time::Duration;

use iceberg::spec::MAIN_BRANCH;
use lakepin_blocks::ObjectRef;
use lakepin_cluster::NodeCache;
use lakepin_lake::TableName;
use lakepin_version::{Index, Resolution, WantedSnapshot};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use self::mounted::MountedVersions;
pub use self::pins::ASK_EVERY;
use self::pins::Pins;
use self::store::StoreProbe;
use super::knowledge::state::TableState;
use super::links::Links;
use super::observer::Observer;
use crate::api::ErrorCode;
use crate::failure::Result;
use crate::mount::{Objects, Version};
use crate::residency::{NodeShare, Residency};

/// An observation comes at least every second to a node that runs and has peers or the catalog.
const AWAY_AFTER: Duration = Duration::from_secs(3);
/// Time enough to hear of the snapshot that replaced a file.
const NEWER_VERSION_WAIT: Duration = Duration::from_secs(3);

pub struct FollowedTable {
    pub name: Arc<str>,
    pub observer: Arc<Observer>,
    pub mounted: MountedVersions,
    pub pins: Arc<Pins>,
    pub probe: StoreProbe,
    pub share: Arc<NodeShare>,
    /// The observer's, to which this adds what it serves.
    state: watch::Sender<TableState>,
    objects: Arc<Objects>,
}

impl FollowedTable {
    pub(super) async fn open(
        links: &Arc<Links>,
        cache: &Arc<NodeCache>,
        residency: &Residency,
        name: &TableName,
    ) -> Result<Arc<Self>> {
        let observer = Arc::new(Observer::open(links, name).await?);
        let (name, state) = (observer.name.clone(), observer.state.clone());
        let Index { table, store, .. } = observer.index();
        let pins = Arc::new(Pins::new(observer.clone(), store.clone()));
        let objects =
            Objects::new(name.clone(), store, table.storage, cache.clone(), links.peers.clone());
        Ok(Arc::new(Self {
            mounted: MountedVersions::new(observer.clone(), objects.clone()),
            probe: StoreProbe::new(name.clone(), objects.clone(), state.subscribe()),
            share: residency.share_of(objects.clone()),
            name,
            observer,
            pins,
            state,
            objects,
        }))
    }

    /// Keeps up with the table until it or its index is dropped.
    pub(super) async fn follow(&self) {
        let mut state = self.subscribe();
        let gone = async { state.wait_for(|state| state.gone).await.is_ok() };
        tokio::select! {
            _ = gone => {}
            () = self.observer.watch(|| self.objects.store_health.doubt()) => {}
            () = self.hold_newest(&self.objects.peers) => {}
            () = self.serve_newest() => {}
            () = self.mounted.retire(self.subscribe()) => {}
            () = self.probe.watch() => {}
            () = damage::report(&self.observer, &self.objects) => {}
        }
        tracing::info!(table = %self.name, "the table or its index was dropped");
        self.share.drop_all();
    }

    pub(super) fn is_gone(&self) -> bool {
        self.state.borrow().gone
    }

    /// The version with this root, mounted on first use.
    pub async fn version(&self, root: ObjectRef) -> Result<Arc<Version>> {
        self.mounted.version(root).await
    }

    pub fn objects(&self) -> &Arc<Objects> {
        &self.objects
    }

    pub fn subscribe(&self) -> watch::Receiver<TableState> {
        self.state.subscribe()
    }

    /// Whether this node is new to the table or has heard nothing of it for a while, and has not mounted `root`.
    pub fn has_missed(&self, root: ObjectRef) -> bool {
        let heard_at = self.state.borrow().held().map(|(.., heard_at)| heard_at);
        heard_at.is_none_or(|at| at.elapsed() > AWAY_AFTER) && !self.mounted.has(root)
    }

    /// Whether the snapshot `from` is an ancestor of the snapshot `to`. It fails if nothing shows that.
    pub async fn has_line(&self, from: i64, to: i64) -> Result<bool> {
        let metadata = self.observer.index().table.metadata;
        let parent_of = |id: &i64| metadata.snapshot_by_id(*id)?.parent_snapshot_id();
        let mut line = successors(Some(to), parent_of).take(metadata.snapshots().len() + 1);
        if line.any(|id| id == from) {
            return Ok(true);
        }
        // The index's log also knows the snapshots that have expired.
        let lost = format!("the history between snapshots {from} and {to} has expired");
        let refusal = match self.observer.resolve(&WantedSnapshot::Descent { from, to }).await? {
            Resolution::Root(_) => return Ok(true),
            Resolution::Stranded => return Ok(false),
            Resolution::Expired => ErrorCode::SnapshotExpired.because(format!(
                "{lost} before an indexer saw it, or the table was replaced, so nothing shows that the one \
                 descends from the other"
            )),
            _ => self.state.borrow().behind(format!("{lost}, and is not recovered yet")),
        };
        Err(refusal.into())
    }

    /// Reads the catalog and the index's state, and waits until no version that they have replaced is served.
    pub async fn catch_up(&self) -> Result<()> {
        self.observer.uses.note();
        self.observer.resolve_anew(&WantedSnapshot::Ref(MAIN_BRANCH.to_owned())).await?;
        let mut state = self.subscribe();
        let newest = state.borrow().observation.facts.generation;
        let is_level = |state: &TableState| {
            state.gone || state.served.as_ref().is_none_or(|served| served.generation >= newest)
        };
        tokio::select! {
            biased;
            _ = state.wait_for(is_level) => Ok(()),
            never = self.observer.check_versions_now() => match never {},
        }
    }

    /// Waits for this node to serve another version than that of `root`: a little, or for as long as the
    /// table is known to have moved on.
    pub async fn moves_on_from(&self, root: ObjectRef, deadline: Instant) -> bool {
        let is_other = |state: &TableState| {
            state.served.as_ref().is_some_and(|served| served.version.name.root != root)
        };
        // An idle table may not be read for longer than that.
        let read_table = async {
            _ = self.observer.resolve(&WantedSnapshot::Ref(MAIN_BRANCH.to_owned())).await;
            self.observer.check_versions_now().await
        };
        let (mut state, mut read_table) = (self.subscribe(), Box::pin(read_table));
        loop {
            let until = deadline.min(Instant::now() + NEWER_VERSION_WAIT);
            let has_moved = tokio::select! {
                biased;
                moved = timeout_at(until, state.wait_for(is_other)) => moved.is_ok(),
                never = &mut read_table => match never {},
            };
            if has_moved {
                return true;
            }
            let facts = &state.borrow().observation.facts;
            let is_coming = facts.indexer_error.is_none()
                && (!facts.is_up_to_date() || facts.root != Some(root));
            if until == deadline || !is_coming {
                return false;
            }
        }
    }
}
