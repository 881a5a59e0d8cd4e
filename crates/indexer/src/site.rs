//! One indexer's view of one index: what its planner and its worker share.

use std::collections::{HashMap, HashSet};
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::{Block, ObjectId, ObjectRef, Reads, all};
use lakepin_cells::Tree;
use lakepin_lake::{Catalog, Error as LakeError, Storage, Table, TableName, Windows};
use lakepin_version::{
    Error as VersionError, FileEntry, FileList, Follower, Index, IndexState, IndexStore,
    Registration, SegmentEntry, Timing, finish_choice,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::demand::Urgency;
use crate::machine::Machine;
use crate::uploads::Uploads;
use crate::work_folder::{FolderContents, WorkFolder};
use crate::{Error, Result};

/// How often the planner reads the catalog. It is the first part of every commit's delay.
const PLANNER_POLL_PAUSE: Duration = Duration::from_millis(150);
/// How often the other indexers do, to learn when tasks are likely. As a multiple, it lets the reads
/// of all tables fall together.
const WORKER_POLL_PAUSE: Duration = PLANNER_POLL_PAUSE.saturating_mul(3);
/// An index with nothing to do rests after this time. A commit, a task or the bell ends that.
const REST_AFTER: Duration = Duration::from_secs(10);
/// How often its state and its registry are read meanwhile. It is less than a lease lasts.
const RESTING_STATE_PAUSE: Duration = Duration::from_secs(30);
/// On a catalog with a quota, both pauses are longer once nothing has changed for this long.
const IDLE_AFTER: Duration = Duration::from_secs(3);
const IDLE_PLANNER_POLL_PAUSE: Duration = Duration::from_secs(1);
const IDLE_WORKER_POLL_PAUSE: Duration = Duration::from_secs(5);
/// An indexer that has not reached the catalog for this long leaves the planning to others.
const CATALOG_SILENCE: Duration = Duration::from_secs(8);
/// How often an indexer looks whether those of an earlier release have left an index.
const IN_USE_PAUSE: Duration = Duration::from_secs(1);
/// The pauses before each removal of a purged index's folder.
const SWEEP_PAUSES_S: [u64; 9] = [0, 1, 2, 4, 8, 15, 30, 60, 120];

/// One index, for as long as it exists. Tasks have [views](Self::for_task) of their own.
pub struct Site {
    /// The index's objects.
    pub store: IndexStore,
    /// Those of the task whose view this is.
    own_windows: Option<Windows>,
    shared: Arc<SharedSite>,
}

/// What all views of a site have in common.
pub struct SharedSite {
    /// Tells this site from those of other indexers and other tables.
    pub me: ObjectId,
    /// The table's catalog.
    pub catalog: Catalog,
    /// The times of publishing and clean-up.
    pub timing: Timing,
    /// Where tasks run.
    pub machine: Arc<Machine>,
    /// The index's objects, past the windows.
    direct_store: IndexStore,
    /// Watches the uploads of those objects.
    pub uploads: Uploads,
    /// Those of its tasks, by urgency, so that no commit waits for a merge.
    pub windows: [Windows; Urgency::ALL.len()],
    /// The index's tasks and lease.
    pub folder: WorkFolder,
    /// The table and the index's state.
    pub follower: Follower,
    /// The table as it was last read. It is also sent again for each change of the index.
    pub table: watch::Sender<Table>,
    /// The folder as it was last listed.
    pub listing: watch::Sender<Option<Arc<FolderContents>>>,
    /// Cuts short the pause before the next listing.
    pub look_now: Notify,
    /// Objects that are known to be lost or corrupt. No new version may name them.
    pub damaged: watch::Sender<HashSet<ObjectId>>,
    /// The tree that a task read last for each vector column, by field id.
    pub trees: Mutex<HashMap<i32, (ObjectId, Arc<Tree>)>>,
    /// Whether this indexer holds the lease.
    pub is_planner: AtomicBool,
    /// The definition over which it last gave the lease up.
    pub stepped_down_over: Mutex<Option<ObjectId>>,
    /// Whether it does, and its commits to the catalog do not get through.
    pub is_stalled: AtomicBool,
    heard_catalog_at: Mutex<Instant>,
    stirred_at: Mutex<Instant>,
    /// The state's generation and the registration when `table` was last sent, and when that was.
    announced: Mutex<((u64, Arc<Registration>), Instant)>,
}

impl Deref for Site {
    type Target = SharedSite;

    fn deref(&self) -> &SharedSite {
        &self.shared
    }
}

impl Site {
    /// The site of a table's index, if it has one.
    pub async fn open(
        catalog: &Catalog,
        name: &TableName,
        machine: &Arc<Machine>,
        timing: Timing,
    ) -> Result<Option<Arc<Self>>> {
        let open = async {
            let follower = Follower::open(catalog, name).await?;
            let claim = async {
                if Box::pin(finish_choice(catalog, &follower.latest())).await? {
                    follower.refresh().await?;
                }
                follower.claim().await
            };
            let claimed = claim.await;
            if let Err(error @ (VersionError::InUse(_) | VersionError::Undecided(_))) = &claimed {
                tracing::warn!(%error, "cannot work on the index yet");
                sleep(IN_USE_PAUSE).await;
            }
            claimed.map(|()| follower)
        };
        let follower = match open.await.map_err(unless_gone) {
            Err(Error::Outdated(_)) => return Ok(None),
            follower => follower?,
        };
        let Index { table, registration, state, store, .. } = follower.latest();
        let shared = Arc::new(SharedSite {
            me: ObjectId::random(),
            catalog: catalog.clone(),
            timing,
            machine: machine.clone(),
            folder: WorkFolder::of(&store),
            direct_store: store.clone(),
            uploads: Uploads::default(),
            windows: Default::default(),
            table: watch::Sender::new(table),
            listing: watch::Sender::default(),
            look_now: Notify::new(),
            damaged: watch::Sender::default(),
            trees: Mutex::default(),
            is_planner: AtomicBool::new(false),
            stepped_down_over: Mutex::default(),
            is_stalled: AtomicBool::new(false),
            heard_catalog_at: Mutex::new(Instant::now()),
            stirred_at: Mutex::new(Instant::now()),
            announced: Mutex::new(((state.generation, registration), Instant::now())),
            follower,
        });
        Ok(Some(Arc::new(Self { store, own_windows: None, shared })))
    }

    /// The view of a task of an `urgency`, whose reads and writes of data files, delete files and index
    /// objects go through its windows. The planner's own requests and all signs of life pass those.
    pub fn for_task(&self, urgency: Urgency) -> Arc<Self> {
        let windows = self.windows[urgency as usize].for_another_task();
        let store =
            IndexStore::at(self.direct_store.storage().through(&windows), self.store.location());
        Arc::new(Self { store, own_windows: Some(windows), shared: self.shared.clone() })
    }

    /// The table as it was last read.
    pub fn table(&self) -> Table {
        let mut table = self.table.borrow().clone();
        if let Some(windows) = &self.own_windows {
            table.storage = table.storage.through(windows);
        }
        table
    }

    /// The latest state of the index. It may be newer than a table that was read earlier.
    pub fn state(&self) -> IndexState {
        self.follower.latest().state
    }

    /// The index as it was last read or written.
    pub fn index(&self) -> Index {
        self.follower.latest()
    }

    /// Reads the state and the table. Fails with [`Error::Outdated`] once the index is gone.
    pub async fn refresh(&self) -> Result<Index> {
        let index = self.follower.refresh().await.map_err(unless_gone)?;
        *self.heard_catalog_at.lock() = Instant::now();
        self.announce();
        Ok(index)
    }

    /// Sends the table on, if it or the state has changed.
    pub fn announce(&self) {
        self.table.send_if_modified(|known| {
            let (Index { table, registration, state, .. }, mut announced) =
                (self.index(), self.announced.lock());
            let index = (state.generation, registration);
            let is_new = table.metadata_location != known.metadata_location || index != announced.0;
            if is_new {
                (*known, *announced) = (table, (index, Instant::now()));
            }
            is_new
        });
    }

    /// Keeps the table and the state up to date, and returns once the index is gone.
    pub async fn follow(&self) {
        let read_table = || async {
            // Every indexer does, since the lock may be the planner's.
            self.catalog.free_abandoned_locks(Some(&self.table()));
            self.follower.refresh_table().await?;
            *self.heard_catalog_at.lock() = Instant::now();
            Ok(true)
        };
        let read_state = || async {
            let has_changed = self.follower.refresh_state().await?;
            self.follower.claim().await.map(|()| has_changed)
        };
        let state_pause =
            || if self.is_resting() { RESTING_STATE_PAUSE } else { WORKER_POLL_PAUSE };
        let announce = async {
            let mut changes = self.follower.subscribe();
            while changes.changed().await.is_ok() {
                self.announce();
            }
        };
        tokio::select! {
            () = poll("table", read_table, |at| self.catalog.next_poll(at, self.table_pause())) => {}
            () = poll("index's state", read_state, |at| at + state_pause()) => {}
            () = announce => {}
            never = self.uploads.probe(&self.store) => match never {},
        }
    }

    /// Whether the index has had nothing to do for a while, so that the store is read seldom.
    pub fn is_resting(&self) -> bool {
        let stirred_at = *self.stirred_at.lock();
        let changed_at = self.announced.lock().1.max(stirred_at);
        changed_at.elapsed() > REST_AFTER && !self.needs_planner()
    }

    /// Ends a rest.
    pub fn stir(&self) {
        *self.stirred_at.lock() = Instant::now();
    }

    /// Whether anything waits for a planner.
    pub fn needs_planner(&self) -> bool {
        let has_work = |listing: &FolderContents| {
            !listing.damaged.is_empty()
                || !listing.wanted.is_empty()
                || listing.tasks.values().any(|task| task.offer.is_some())
        };
        self.is_behind() || self.listing.borrow().as_deref().is_some_and(has_work)
    }

    fn table_pause(&self) -> Duration {
        let is_idle = self.catalog.has_quota() && self.announced.lock().1.elapsed() > IDLE_AFTER;
        match (self.is_planner.load(Ordering::Relaxed), is_idle) {
            (true, false) => PLANNER_POLL_PAUSE,
            (true, true) => IDLE_PLANNER_POLL_PAUSE,
            (false, false) => WORKER_POLL_PAUSE,
            (false, true) => IDLE_WORKER_POLL_PAUSE,
        }
    }

    /// Leaves an index that is gone from the table. If it was purged, removes what was written since.
    /// A write that was given up may still land, so this goes on for longer than one can take.
    pub async fn remove_late_files(&self) {
        for pause_s in SWEEP_PAUSES_S {
            sleep(Duration::from_secs(pause_s)).await;
            if let Err(error) = self.store.remove_if_dropped().await {
                tracing::warn!(%error, "cannot remove the files of a dropped index");
            }
        }
    }

    /// Whether a task would hang here, and perhaps not elsewhere.
    pub fn hangs(&self) -> bool {
        self.machine.scratch.hangs() || self.uploads.hang()
    }

    /// Whether this indexer would notice a commit, and would not hang in indexing or tagging it.
    /// Pins need no upload, so one whose uploads hang is still better than no planner.
    pub fn is_fit_to_plan(&self) -> bool {
        let has_planner = || self.listing.borrow().as_ref().is_some_and(|it| it.planner.is_some());
        let would_hang = self.machine.scratch.hangs()
            || (self.uploads.hang() && has_planner())
            || (self.is_stalled.load(Ordering::Relaxed) && self.is_behind());
        self.heard_catalog_at.lock().elapsed() < CATALOG_SILENCE && !would_hang
    }

    /// Whether the served version is not yet that of the head, the schema and the latest
    /// definition.
    pub fn is_behind(&self) -> bool {
        let index = self.index();
        !index.state.is_caught_up(&index.table) || index.pending().is_some()
    }

    /// Whether indexers at another catalog address have ever planned.
    pub fn has_rivals(&self) -> bool {
        let index = self.index();
        index.registration.notes.planners.iter().any(|it| it != index.address())
    }

    /// The latest listing, once there is one.
    pub async fn first_listing(&self) -> Arc<FolderContents> {
        let mut listings = self.listing.subscribe();
        loop {
            if let Some(listing) = listings.borrow_and_update().clone() {
                return listing;
            }
            listings.changed().await.ok();
        }
    }

    /// Stores an object. The time limits of one that takes a single request start when that is sent.
    pub async fn put(&self, object: ObjectId, bytes: Bytes) -> Result<()> {
        if bytes.len() > Storage::PART_BYTES {
            return Ok(self.uploads.watch(self.store.put(object, bytes)).await?);
        }
        let (location, length) = (self.store.location_of(object), bytes.len());
        let put = self.uploads.watch(self.direct_store.put(object, bytes));
        Ok(self.store.storage().in_turn(&location, length, put).await?)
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
        self.read_among(&[object], compute).await
    }

    /// The same for several `objects`.
    pub async fn read_among<T>(
        &self,
        objects: &[ObjectRef],
        compute: impl FnMut(&Reads) -> lakepin_blocks::Result<T>,
    ) -> Result<T> {
        let computed = self.store.run(compute).await;
        if computed.as_ref().is_err_and(lakepin_version::Error::is_loss) {
            // Tells damage from a reply that was garbled on its way.
            for object in objects {
                self.get_verified(*object).await?;
            }
        }
        Ok(computed?)
    }

    /// Some `blocks` of an object, in one wave unless they were read lately.
    pub async fn blocks(&self, object: ObjectRef, blocks: &[Block]) -> Result<Vec<Bytes>> {
        let (cache, mut found, mut missing) = (&self.machine.blocks, Vec::new(), Vec::new());
        for (index, block) in blocks.iter().enumerate() {
            let cached = cache.get(&(object.id, block.offset)).await;
            missing.extend(cached.is_none().then_some(index));
            found.push(cached.unwrap_or_default());
        }
        let read =
            |reads: &Reads| all(missing.iter().map(|at| reads.bytes(object.id, blocks[*at])));
        for (index, bytes) in missing.iter().zip(self.read(object, read).await?) {
            // A copy, since it was read with its neighbours.
            found[*index] = Bytes::copy_from_slice(&bytes);
            cache.insert((object.id, blocks[*index].offset), found[*index].clone()).await;
        }
        Ok(found)
    }

    /// The data files on a segment's list, in one wave.
    pub async fn files_of(&self, entry: &SegmentEntry) -> Result<Vec<FileEntry>> {
        let list = entry.files.ok_or_else(|| Error::Bug("a segment lists no files".into()))?.object;
        self.read(list, |reads| FileList::open(reads, list)).await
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

/// Repeats `read` until the index is gone. When the `next` is due after one may change meanwhile.
async fn poll<F>(what: &str, read: impl Fn() -> F, next: impl Fn(Instant) -> Instant)
where
    F: Future<Output = lakepin_version::Result<bool>>,
{
    let mut was_failing = false;
    loop {
        let ended_at = Instant::now();
        let least = if was_failing { IDLE_PLANNER_POLL_PAUSE } else { Duration::ZERO };
        let due_at = || next(ended_at).max(ended_at + least);
        while Instant::now() < due_at() {
            sleep_until(due_at().min(Instant::now() + PLANNER_POLL_PAUSE)).await;
        }
        let result = read().await.map_err(unless_gone);
        match &result {
            Err(Error::Outdated(_)) => return,
            Err(error) if !was_failing => tracing::warn!(%error, "cannot read the {what}"),
            _ => {}
        }
        was_failing = result.is_err();
    }
}

fn unless_gone(error: VersionError) -> Error {
    match error {
        VersionError::Lake(LakeError::NoSuchTable(_)) => Error::Outdated(error.to_string()),
        error => error.into(),
    }
}
