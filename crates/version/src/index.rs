//! The file that holds an index's state, and one process's knowledge of it.
//!
//! The state changes only by a conditional write of that file, so of two changes that overlap in
//! time one fails. A change is thus a loop: decide, write, and if that fails read and decide again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lakepin_lake::{Catalog, Error as LakeError, Found, Revision, Storage, Table, TableName};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::admin::list_in_marker;
use crate::definition::is_folder_of;
use crate::dropping::{has_given_up, reminders};
use crate::lag::{LONGEST_CATALOG_LAG, precedes};
use crate::owner::{Owner, original};
use crate::state_file::{Contents, earlier_markers, file_in, marker_of, record_in};
use crate::tags::wall_clock_ms;
use crate::{Error, IndexState, IndexStore, Result, Versions, properties};

/// How long no planner must tend an index before an indexer takes it from a rival catalog. The rival's
/// own indexers take a free lease sooner.
const VACANCY: Duration = Duration::from_secs(10);

/// A state of an index, and a state of its table that was read no earlier.
#[derive(Debug, Clone)]
pub struct Index {
    /// The table. Unless the catalog lags, every snapshot that `state` names is in it or has expired.
    pub table: Table,
    /// The index's state.
    pub state: IndexState,
    /// The index's objects.
    pub store: IndexStore,
    file: StateFile,
    /// The catalog's fingerprint.
    pub(crate) address: Arc<str>,
    /// A later state of the table that this process has seen, and when the catalog went back from it.
    receded: Option<(Table, Instant)>,
}

/// How a table stands to the index that it names, or that its marker holds.
pub enum Standing {
    /// There is none.
    Unindexed,
    /// The index is that of this other table, of which it is a copy.
    CopyOf(TableName),
    /// The index is its own.
    Owns(Box<Index>),
}

#[derive(Debug, Clone)]
struct StateFile {
    location: Arc<str>,
    /// Whether it is the table's marker, since the table's metadata does not name the index.
    is_marker: bool,
    revision: Option<Revision>,
    /// If not, the file is lost, outdated or was never written, and the state is the last one known.
    is_whole: bool,
    /// What it holds, if that is another catalog's state, within which ours is kept.
    foreign: Option<Arc<IndexState>>,
    /// When this process first had this revision.
    known_since: Instant,
}

impl StateFile {
    async fn read(table: &Table, location: String, is_marker: bool) -> Result<(Contents, Self)> {
        let (contents, revision) =
            match Contents::read(&table.storage_for(&location), &location).await {
                // A replica may be unable to reach its original's index. The record then tells whose
                // that is, and no marker of ours can lie where we may not read.
                Err(Error::Lake(error)) if !error.is_transient() => Default::default(),
                read => read?,
            };
        let (location, is_whole) = (location.into(), contents.state.is_some());
        let known_since = Instant::now();
        Ok((contents, Self { location, is_marker, revision, is_whole, foreign: None, known_since }))
    }
}

impl Index {
    /// The index of the table `name`. Fails with [`Error::NotIndexed`] if it has none.
    pub async fn load(catalog: &Catalog, name: &TableName) -> Result<Self> {
        let follower = Follower::open(catalog, name).await?;
        Ok(follower.latest())
    }

    /// Whether the table's metadata names the index and records its versions.
    pub fn is_recorded(&self) -> bool {
        !self.file.is_marker
    }

    /// Whether the catalog has shown an older table than the one that the state was written for.
    pub(crate) fn has_older_table(&self) -> bool {
        self.state.is_ahead_of(&self.table)
    }

    /// Whether the catalog has lately gone back to an older table, so that nothing may be written.
    pub(crate) fn may_lag(&self) -> bool {
        let is_ours =
            |it: &&IndexState| it.owner.as_ref().is_some_and(|it| it.catalog == *self.address);
        let state = self.of_another_catalog().filter(is_ours).unwrap_or(&self.state);
        let is_recent = |since: &Instant| since.elapsed() < LONGEST_CATALOG_LAG;
        self.receded.as_ref().is_some_and(|(_, since)| is_recent(since))
            || (state.is_ahead_of(&self.table) && is_recent(&self.file.known_since))
    }

    /// Whether a snapshot that has a version, and is not in the table, has really expired.
    pub(crate) fn shows_expiry(&self) -> bool {
        !self.may_lag() && self.state.is_continued_by(&self.table)
    }

    /// Notes whether the catalog goes back by showing `table`.
    fn note_order(&mut self, table: &Table) {
        let is_over = |(later, since): &mut (Table, Instant)| {
            !precedes(table, later) || since.elapsed() >= LONGEST_CATALOG_LAG
        };
        self.receded.take_if(is_over);
        if self.receded.is_none() && precedes(table, &self.table) {
            self.receded = Some((self.table.clone(), Instant::now()));
        }
    }

    /// Where the state lies.
    pub(crate) fn file(&self) -> &str {
        &self.file.location
    }

    pub(crate) fn has_whole_file(&self) -> bool {
        self.file.is_whole
    }

    /// The stored state, if [`Self::state`] is only kept within it.
    pub(crate) fn of_another_catalog(&self) -> Option<&IndexState> {
        self.file.foreign.as_deref()
    }

    /// Takes, of the `stored` state and those that it keeps, the one that is for our table.
    fn choose_state(&mut self, stored: IndexState) {
        (self.state, self.file.foreign) = match stored.kept_for(&self.address, &self.table) {
            Some(kept) => (kept, Some(Arc::new(stored))),
            None => (stored, None),
        };
    }

    /// Whether `table` has an index of its own. The state that comes with it may be newer than `table`.
    pub async fn find(catalog: &Catalog, table: Table) -> Result<Standing> {
        let recorded = properties::recorded(&table)?;
        let mut was_dropped = reminders(&table).next().is_some();
        if let Some(recorded) = recorded {
            let folder = recorded.definition.location.clone();
            let (contents, mut file) = StateFile::read(&table, file_in(&folder), false).await?;
            if !contents.has_dropped(&folder) && !has_given_up(&table, &folder) {
                // An older file that was put back counts as lost.
                let stored = contents.state_of(&folder);
                let stored = stored.filter(|stored| stored.generation >= recorded.generation);
                file.is_whole = stored.is_some();
                return Self::judge(catalog, table, stored.unwrap_or(recorded), file).await;
            }
            was_dropped = true;
        }
        let Some(marker) = marker_of(catalog, &table) else { return Ok(Standing::Unindexed) };
        let (Contents { state, folders, .. }, file) =
            StateFile::read(&table, marker.clone(), true).await?;
        let is_its_kind = |state: &IndexState| is_folder_of(&table, &state.definition.location);
        if let Some(state) = state.filter(is_its_kind) {
            return Self::judge(catalog, table, state, file).await;
        }
        for earlier in earlier_markers(catalog, &table, &folders).filter(|it| *it != marker) {
            let (contents, file) = StateFile::read(&table, earlier, true).await?;
            if let Some(state) = contents.state.filter(is_its_kind)
                && let own @ Standing::Owns(_) =
                    Self::judge(catalog, table.clone(), state, file).await?
            {
                return Ok(own);
            }
        }
        // What a drop has left in the table may have come late, and replaced the next index's record.
        let may_be_its =
            |folder: &&String| is_folder_of(&table, folder) && !has_given_up(&table, folder);
        for folder in folders.iter().rev().filter(|_| was_dropped).filter(may_be_its) {
            let (contents, file) = StateFile::read(&table, file_in(folder), false).await?;
            let is_its =
                |state: &IndexState| state.is_confirmed() && state.is_written_for(catalog, &table);
            if let Some(state) = contents.state_of(folder).filter(is_its) {
                return Self::judge(catalog, table, state, file).await;
            }
        }
        if was_dropped || !folders.is_empty() {
            catalog.pass_over(&table);
        }
        Ok(Standing::Unindexed)
    }

    async fn judge(
        catalog: &Catalog,
        table: Table,
        state: IndexState,
        file: StateFile,
    ) -> Result<Standing> {
        if let Some(original) = original(catalog, &table, &state).await? {
            catalog.pass_over(&table);
            return Ok(Standing::CopyOf(original));
        }
        let (store, address) =
            (IndexStore::new(&table, &state.definition), catalog.fingerprint().into());
        let mut index = Self { table, state: state.clone(), store, file, address, receded: None };
        index.choose_state(state);
        Ok(Standing::Owns(Box::new(index)))
    }

    fn storage(&self) -> Storage {
        self.table.storage_for(&self.file.location)
    }

    fn dropped(&self) -> Error {
        Error::NotIndexed(self.table.name.clone())
    }
}

/// Follows one index. It is cheap to clone, and what it knows only ever gets newer.
///
/// Its reads fail with [`Error::NotIndexed`] once the index is dropped, also if another has taken
/// its place, and once the index has passed to another table.
#[derive(Clone)]
pub struct Follower {
    pub(crate) catalog: Catalog,
    latest: watch::Sender<Index>,
    /// Keeps an older read of the catalog from replacing a newer one.
    reading_table: Arc<Mutex<()>>,
    /// The table as it was known before the last read of the state.
    table_before_state: Arc<parking_lot::Mutex<Option<Table>>>,
    has_written: Arc<AtomicBool>,
    pub(crate) held: Arc<crate::ages::Held>,
}

impl Follower {
    /// Finds and reads the index of the table `name`.
    pub async fn open(catalog: &Catalog, name: &TableName) -> Result<Self> {
        let Standing::Owns(index) = Index::find(catalog, catalog.load(name).await?).await? else {
            return Err(Error::NotIndexed(name.clone()));
        };
        // Before anything is served, and only for a table that exists, since anyone may ask for others.
        catalog.learn_homes(properties::DEFINITION).await?;
        let latest = watch::Sender::new(*index);
        let (reading_table, table_before_state, has_written, held) = Default::default();
        let follower = Self {
            catalog: catalog.clone(),
            latest,
            reading_table,
            table_before_state,
            has_written,
            held,
        };
        follower.refresh().await?;
        Ok(follower)
    }

    /// The index as it was last read or written.
    pub fn latest(&self) -> Index {
        self.latest.borrow().clone()
    }

    /// Whether the state of `index` names its table as that is now, and rests on its history.
    ///
    /// Not before this process has written it once: the file may have been put back from a backup, and
    /// running nodes take only a generation above those that were lost.
    pub(crate) fn is_named_in(&self, index: &Index) -> bool {
        let is_fresh = self.has_written.load(Relaxed) && index.state.is_continued_by(&index.table);
        index.state.owner == Some(Owner::of(&self.catalog, &index.table))
            && (is_fresh || index.may_lag())
    }

    /// Makes the index that of this catalog, or takes it back from a clone. An indexer calls it before
    /// it works and now and then after, and it makes no request unless there is a doubt to settle.
    ///
    /// Fails with [`Error::InUse`] while a planner with as good a claim tends the index.
    pub async fn claim(&self) -> Result<()> {
        let (address, mut has_waited) = (self.catalog.fingerprint(), false);
        loop {
            let base = self.latest();
            let mut next = base.state.clone();
            next.settle(address, &base.table);
            let is_settled = base.file.foreign.is_none() && next == base.state;
            if is_settled && next.knows(address) {
                return Ok(());
            } else if base.may_lag() {
                self.outwait_lag().await?;
            } else if base.has_rival() && !std::mem::replace(&mut has_waited, true) {
                base.require_vacancy().await?;
                tokio::time::sleep(VACANCY).await;
                self.refresh().await?;
            } else if self.write(&base, base.state.clone(), true).await? {
                return Ok(());
            }
        }
    }

    /// Waits while the catalog may lag, but not for longer than it can.
    pub(crate) async fn outwait_lag(&self) -> Result<()> {
        let began = Instant::now();
        while self.latest.borrow().may_lag() && began.elapsed() <= LONGEST_CATALOG_LAG {
            tokio::time::sleep(LONGEST_CATALOG_LAG / 30).await;
            self.refresh().await?;
        }
        Ok(())
    }

    async fn check_owner(&self, table: &Table, state: &IndexState) -> Result<()> {
        let original = original(&self.catalog, table, state).await?;
        original.map_or(Ok(()), |_| Err(Error::NotIndexed(table.name.clone())))
    }

    /// Tells of each change to the table or the state.
    pub fn subscribe(&self) -> watch::Receiver<Index> {
        self.latest.subscribe()
    }

    /// Reads the state, and then the table.
    pub async fn refresh(&self) -> Result<Index> {
        if !self.refresh_state().await? {
            self.refresh_table().await?;
        }
        Ok(self.latest())
    }

    /// Reads the table from the catalog, and says whether it has changed.
    pub async fn refresh_table(&self) -> Result<bool> {
        let _turn = self.reading_table.lock().await;
        let known = self.latest();
        let table = self.catalog.load(&known.table.name).await?;
        if table.metadata_location == known.table.metadata_location {
            self.latest.send_if_modified(|index| {
                index.note_order(&table);
                false
            });
            return Ok(false);
        }
        let location = known.store.location();
        let recorded = properties::recorded(&table)?;
        let recorded = recorded.filter(|state| state.definition.location == location);
        let is_named = recorded.is_some() && !has_given_up(&table, location);
        if !is_folder_of(&table, location) {
            return Err(known.dropped());
        } else if known.is_recorded() && !is_named {
            let found = Index::find(&self.catalog, table.clone()).await?;
            if !matches!(found, Standing::Owns(it) if it.store.location() == location) {
                // A replica of the catalog may show the table from before it had the index.
                self.latest.send_if_modified(|index| {
                    if index.receded.as_ref().is_none_or(|(later, _)| precedes(later, &index.table))
                    {
                        index.note_order(&table);
                    }
                    false
                });
                let may_lag = precedes(&table, &known.table) && self.latest.borrow().may_lag();
                return if may_lag { Ok(false) } else { Err(known.dropped()) };
            }
        }
        if table.metadata.location() != known.table.metadata.location() {
            self.check_owner(&table, &known.state).await?;
        }
        self.latest.send_modify(|index| {
            let is_news = |state: &IndexState| state.generation > index.state.generation;
            if let Some(state) = recorded.filter(|state| !index.file.is_whole && is_news(state)) {
                (index.state, index.file.foreign) = (state, None);
            }
            index.note_order(&table);
            index.table = table;
            if let Some(stored) = index.file.foreign.take() {
                index.choose_state(Arc::unwrap_or_clone(stored));
            } else if index.state.parked.is_some() {
                index.choose_state(index.state.clone());
            }
        });
        Ok(true)
    }

    /// Reads the state file, and says whether it has changed. If so, it also reads the table.
    pub async fn refresh_state(&self) -> Result<bool> {
        let known = self.latest();
        let has_changed = self.read_state_after(&known).await?;
        *self.table_before_state.lock() = Some(known.table);
        Ok(has_changed)
    }

    /// Whether the state has been read since the tag `name` was set, if there is one. An earlier
    /// state may give it a definition that it does not keep.
    pub fn has_state_for(&self, name: &str) -> bool {
        let tag = |table: &Table| table.refs.get(name).filter(|it| !it.is_branch()).cloned();
        let before = self.table_before_state.lock().as_ref().and_then(tag);
        before == tag(&self.latest.borrow().table)
    }

    async fn read_state_after(&self, known: &Index) -> Result<bool> {
        let StateFile { location, revision: before, is_marker, .. } = &known.file;
        let found = known.storage().get_if_changed(location, before.as_ref()).await;
        let (contents, revision) = match found.map_err(passing)? {
            Found::Unchanged => return Ok(false),
            Found::Nothing if before.is_none() => return Ok(false),
            Found::Nothing => Default::default(),
            Found::Changed(bytes, revision) => (Contents::parse(location, &bytes)?, Some(revision)),
        };
        let folder = known.store.location();
        let is_lost = contents == Contents::default();
        let is_dropped = contents.has_dropped(folder);
        let state = contents.state_of(folder);
        // A drop empties the marker only after it has left a tombstone in the folder.
        if is_dropped
            || (*is_marker && state.is_none() && (!is_lost || known.store.is_dropped().await?))
        {
            return Err(known.dropped());
        }
        // An older file that was put back may name objects that are gone, so it counts as lost.
        let state = state.filter(|state| state.generation >= known.state.generation);
        self.refresh_table().await?;
        let has_passed = |new: &&IndexState| {
            new.owner != known.state.owner || new.disowned != known.state.disowned
        };
        if let Some(state) = state.as_ref().filter(has_passed) {
            self.check_owner(&self.latest().table, state).await?;
        }
        self.take(before.as_ref(), state, revision);
        Ok(true)
    }

    /// Replaces the state of `base` with `next`. False means that the state has changed, perhaps by
    /// this very write, and that [`Self::latest`] is newer now.
    pub(crate) async fn replace(&self, base: &Index, next: IndexState) -> Result<bool> {
        self.write(base, next, false).await
    }

    async fn write(&self, base: &Index, mut next: IndexState, is_claim: bool) -> Result<bool> {
        if base.may_lag() {
            let cause = "it shows an older table than the index has seen";
            return Err(LakeError::Catalog(cause.into()).into());
        }
        if let Err(error) = base.hand_over(&self.catalog, &mut next, is_claim).await {
            // Another process at our address may have been quicker.
            let now = self.refresh().await?;
            let is_overtaken = now.file.revision != base.file.revision
                || (matches!(error, Error::Lake(LakeError::Conflict(_)))
                    && now.table.metadata_location != base.table.metadata_location);
            return if is_overtaken { Ok(false) } else { Err(error) };
        }
        if !base.state.is_continued_by(&base.table) {
            Versions::set_aside(base, &mut next).await?;
        }
        if next.kept_for(&base.address, &self.latest().table).is_some() {
            // It was marked just now.
            self.refresh_table().await?;
        }
        let has_moved = |owner: &Owner| owner.folder != base.table.metadata.location();
        if !base.is_recorded() && base.state.owner.as_ref().is_some_and(has_moved) {
            list_in_marker(&self.catalog, &base.table, base.store.location()).await?;
        }
        next.rest_on(&base.table);
        next.owner = Some(Owner::of(&self.catalog, &base.table));
        next.replaced = base.state.generation;
        // If our clock is behind, that of the table's writers may not be.
        let now_ms = wall_clock_ms().max(base.table.metadata.last_updated_ms());
        next.generation = (next.replaced + 1).max(now_ms.unsigned_abs());
        let StateFile { location, revision: before, .. } = &base.file;
        let bytes = Contents::of(next.clone()).encode();
        let cause = match base.storage().replace(location, bytes.clone(), before.as_ref()).await {
            Ok(Some(revision)) => {
                self.take(before.as_ref(), Some(next), Some(revision));
                self.has_written.store(true, Relaxed);
                let record = record_in(base.store.location());
                if !base.is_recorded()
                    && let Err(error) = base.store.storage().put(&record, bytes).await
                {
                    tracing::warn!(%error, "cannot keep a copy of the index's state");
                }
                return Ok(true);
            }
            Ok(None) => LakeError::Store(format!("{location}: a write met another operation")),
            Err(error) => error,
        };
        self.refresh_state().await?;
        let has_changed = self.latest.borrow().file.revision != *before;
        if has_changed { Ok(false) } else { Err(cause.into()) }
    }

    /// Applies `change` to the latest state, until that changes nothing or has been written.
    pub(crate) async fn update<T>(
        &self,
        mut change: impl FnMut(&mut IndexState, &Table) -> Result<T>,
    ) -> Result<T> {
        loop {
            let base = self.latest();
            let mut next = base.state.clone();
            let outcome = change(&mut next, &base.table)?;
            if next == base.state || self.replace(&base, next).await? {
                return Ok(outcome);
            }
        }
    }

    /// Takes in what followed the revision `before`, unless something newer is known by now.
    fn take(&self, before: Option<&Revision>, state: Option<IndexState>, now: Option<Revision>) {
        self.latest.send_if_modified(|index| {
            let is_newer = index.file.revision.as_ref() == before
                || state.as_ref().is_some_and(|new| new.generation > index.state.generation);
            if is_newer {
                (index.file.revision, index.file.is_whole) = (now, state.is_some());
                index.file.known_since = Instant::now();
                state.into_iter().for_each(|state| index.choose_state(state));
            }
            is_newer
        });
    }
}

/// A store that refuses us an index that exists is treated like one that fails.
fn passing(error: LakeError) -> LakeError {
    match error {
        LakeError::Denied(cause) => LakeError::Store(cause),
        error => error,
    }
}
