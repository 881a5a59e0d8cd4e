//! One indexer's view of one index: what its planner and its worker share.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};
use lakepin_version::{IndexState, IndexStore, Timing};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::machine::Machine;
use crate::work::{Folder, Listing};
use crate::{Error, Result};

/// How often the planner reads the catalog. It is the first part of every commit's delay.
const PLANNER_POLL_PAUSE: Duration = Duration::from_millis(150);
/// How often the other indexers do, to learn when tasks are likely.
const WORKER_POLL_PAUSE: Duration = Duration::from_millis(400);
/// An indexer that has not reached the catalog for this long leaves the planning to others.
const CATALOG_SILENCE: Duration = Duration::from_secs(6);
/// The pauses before each removal of a dropped index's folder.
const SWEEP_PAUSES_S: [u64; 9] = [0, 1, 2, 4, 8, 15, 30, 60, 120];

/// One index, for as long as it exists.
pub struct Site {
    /// Tells this site from those of other indexers and other tables.
    pub me: ObjectId,
    /// The table's catalog.
    pub catalog: Catalog,
    /// The times of publishing and clean-up.
    pub timing: Timing,
    /// Where tasks run.
    pub machine: Arc<Machine>,
    /// The index's objects.
    pub store: IndexStore,
    /// The index's tasks and lease.
    pub folder: Folder,
    /// The table as it was last read.
    pub table: watch::Sender<Table>,
    /// The folder as it was last listed.
    pub listing: watch::Sender<Option<Arc<Listing>>>,
    /// Cuts short the pause before the next listing.
    pub look_now: Notify,
    /// Objects that are known to be lost or corrupt. No new version may name them.
    pub damaged: watch::Sender<HashSet<ObjectId>>,
    /// Whether this indexer holds the lease.
    pub is_planner: AtomicBool,
    heard_catalog_at: Mutex<Instant>,
    /// Keeps an older read of the catalog from replacing a newer one.
    reading_catalog: tokio::sync::Mutex<()>,
}

impl Site {
    /// The site of a table's index, if it has one.
    pub async fn open(
        catalog: &Catalog,
        name: &TableName,
        machine: &Arc<Machine>,
        timing: Timing,
    ) -> Result<Option<Arc<Self>>> {
        let table = match catalog.load(name).await {
            Err(LakeError::NoSuchTable(_)) => return Ok(None),
            table => table?,
        };
        let Some(state) = IndexState::of(&table)? else { return Ok(None) };
        let store = IndexStore::new(&table, &state.definition);
        Ok(Some(Arc::new(Self {
            me: ObjectId::random(),
            catalog: catalog.clone(),
            timing,
            machine: machine.clone(),
            folder: Folder::of(&store),
            store,
            table: watch::Sender::new(table),
            listing: watch::Sender::default(),
            look_now: Notify::new(),
            damaged: watch::Sender::default(),
            is_planner: AtomicBool::new(false),
            heard_catalog_at: Mutex::new(Instant::now()),
            reading_catalog: tokio::sync::Mutex::default(),
        })))
    }

    /// The table as it was last read.
    pub fn table(&self) -> Table {
        self.table.borrow().clone()
    }

    /// The state of this index in `table`.
    pub fn state_of(&self, table: &Table) -> Result<IndexState> {
        let state = IndexState::of(table)?;
        let state = state.filter(|state| state.definition.location == self.store.location());
        state.ok_or_else(|| Error::Outdated("the index was dropped".into()))
    }

    /// Reads the table from the catalog. Fails with [`Error::Outdated`] once the index is gone.
    pub async fn refresh(&self) -> Result<Table> {
        let _turn = self.reading_catalog.lock().await;
        let known = self.table();
        let table = self.catalog.load(&known.name).await.map_err(|error| match error {
            LakeError::NoSuchTable(_) => Error::Outdated(error.to_string()),
            error => error.into(),
        })?;
        *self.heard_catalog_at.lock() = Instant::now();
        if table.metadata_location != known.metadata_location {
            self.state_of(&table)?;
            self.table.send_replace(table.clone());
        }
        Ok(table)
    }

    /// Keeps the table up to date, and returns once the index is gone.
    pub async fn follow_catalog(&self) {
        let mut was_failing = false;
        loop {
            let is_planner = self.is_planner.load(Ordering::Relaxed) && !was_failing;
            sleep(if is_planner { PLANNER_POLL_PAUSE } else { WORKER_POLL_PAUSE }).await;
            let result = self.refresh().await;
            match &result {
                Err(Error::Outdated(_)) => return,
                Err(error) if !was_failing => tracing::warn!(%error, "cannot read the table"),
                _ => {}
            }
            was_failing = result.is_err();
        }
    }

    /// Removes what was written after `index drop`. A write that was given up may still land, so
    /// this goes on for longer than one can take. The files of a table that was renamed or dropped
    /// as a whole are left, whatever later takes its name.
    pub async fn remove_late_files(&self) {
        for pause_s in SWEEP_PAUSES_S {
            sleep(Duration::from_secs(pause_s)).await;
            let swept = match self.catalog.load(&self.table().name).await {
                Err(LakeError::NoSuchTable(_)) => return,
                Err(error) => Err(error.into()),
                Ok(table) => self.sweep(&table).await,
            };
            if let Err(error) = swept {
                tracing::warn!(%error, "cannot remove the files of a dropped index");
            }
        }
    }

    async fn sweep(&self, table: &Table) -> Result<()> {
        // Properties that do not parse may be a later release's, whose index lives on.
        let is_dropped = matches!(self.state_of(table), Err(Error::Outdated(_)));
        if table.metadata.uuid() == self.table().metadata.uuid() && is_dropped {
            self.store.delete_all().await?;
        }
        Ok(())
    }

    /// Whether this indexer would notice a commit.
    pub fn hears_catalog(&self) -> bool {
        self.heard_catalog_at.lock().elapsed() < CATALOG_SILENCE
    }

    /// Whether the served version is not yet that of the head, the schema and the latest
    /// definition.
    pub fn is_behind(&self) -> bool {
        let table = self.table();
        let Ok(state) = self.state_of(&table) else { return false };
        let head = (table.metadata.current_snapshot_id(), table.metadata.current_schema_id());
        let served = state.current.map(|entry| (entry.snapshot_id, entry.schema_id));
        served != Some(head) || state.pending.is_some()
    }

    /// The latest listing, once there is one.
    pub async fn first_listing(&self) -> Arc<Listing> {
        let mut listings = self.listing.subscribe();
        loop {
            if let Some(listing) = listings.borrow_and_update().clone() {
                return listing;
            }
            listings.changed().await.ok();
        }
    }

    /// Whether the store has an object that is not known to be damaged.
    pub async fn holds(&self, object: ObjectRef) -> Result<bool> {
        let size = self.store.storage().size(&self.store.location_of(object.id)).await?;
        Ok(size == Some(object.size()) && !self.damaged.borrow().contains(&object.id))
    }

    /// A whole object, with every byte checked. One that is lost or corrupt is noted for repair.
    pub async fn get_verified(&self, object: ObjectRef) -> Result<Bytes> {
        let read = self.store.get_verified(object).await;
        if read.as_ref().is_err_and(lakepin_version::Error::is_loss) {
            self.note_damage([object.id]);
        }
        Ok(read?)
    }

    /// What `compute` makes of those parts of `object` that it asks for.
    pub async fn read<T>(
        &self,
        object: ObjectRef,
        compute: impl FnMut(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        let computed = self.store.run(compute).await;
        if computed.is_err() {
            // Tells damage from a store that fails.
            self.get_verified(object).await?;
        }
        Ok(computed?)
    }

    /// Records objects as lost or corrupt.
    pub fn note_damage(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.damaged.send_if_modified(|damaged| {
            let known = damaged.len();
            for object in objects.into_iter().filter(|object| damaged.insert(*object)) {
                tracing::warn!(%object, "an index file is lost or corrupt");
            }
            damaged.len() > known
        });
    }
}
