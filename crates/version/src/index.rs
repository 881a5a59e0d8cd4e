//! The file that holds an index's state, and one process's knowledge of it.
//!
//! The state changes only by a conditional write of that file, so of two changes that overlap in
//! time one fails. A change is thus a loop: decide, write, and if that fails read and decide again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakepin_lake::{Catalog, Error as LakeError, Found, Revision, Storage, Table, TableName};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::definition::is_folder_of;
use crate::owner::{Owner, original};
use crate::tags::wall_clock_ms;
use crate::{Error, IndexState, IndexStore, Result, properties};

/// The format of the state file and of the record. A release stops at one that is later than its own.
pub(crate) const STATE_FORMAT: u32 = 4;
/// A catalog that shows an older table than the state rests on is a replica that lags. Once it has
/// done so for this long with no one writing the state, it was restored from a backup instead.
const LONGEST_CATALOG_LAG: Duration = Duration::from_secs(30);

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

#[derive(Serialize, Deserialize)]
struct Stored<S> {
    format: u32,
    state: S,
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
        self.table.metadata.last_sequence_number() < self.state.table_sequence_number
    }

    fn may_lag(&self) -> bool {
        self.has_older_table() && self.file.known_since.elapsed() < LONGEST_CATALOG_LAG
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
        (self.state, self.file.foreign) = match stored.kept_for(&self.table) {
            Some(kept) => (kept, Some(Arc::new(stored))),
            None => (stored, None),
        };
    }

    /// Whether `table` has an index of its own. The state that comes with it may be newer than `table`.
    pub async fn find(catalog: &Catalog, table: Table) -> Result<Standing> {
        let recorded = properties::recorded(&table)?;
        let location = recorded.as_ref().map(|state| file_in(&state.definition.location));
        let Some(location) = location.or_else(|| marker_of(catalog, &table)) else {
            return Ok(Standing::Unindexed);
        };
        let found = table.storage_for(&location).get_if_changed(&location, None).await;
        let (stored, revision) = match found {
            Ok(Found::Changed(bytes, revision)) => (parse(&location, &bytes)?, Some(revision)),
            Err(error) if error.is_transient() => return Err(error.into()),
            // A replica may be unable to reach its original's index. The record then tells whose
            // that is, and no marker of ours can lie where we may not read.
            _ => (None, None),
        };
        let stored = stored.filter(|IndexState { definition, .. }| match &recorded {
            Some(recorded) => definition.location == recorded.definition.location,
            None => is_folder_of(&table, &definition.location),
        });
        let file = StateFile {
            location: location.into(),
            is_marker: recorded.is_none(),
            revision,
            is_whole: stored.is_some(),
            foreign: None,
            known_since: Instant::now(),
        };
        let Some(state) = stored.or(recorded) else { return Ok(Standing::Unindexed) };
        if let Some(original) = original(catalog, &table, &state).await? {
            catalog.pass_over(&table);
            return Ok(Standing::CopyOf(original));
        }
        let store = IndexStore::new(&table, &state.definition);
        let mut index = Self { table, state: state.clone(), store, file };
        index.choose_state(state);
        Ok(Standing::Owns(Box::new(index)))
    }

    /// Whether the index in `store` was dropped from `table`, so that its files are of use to no one.
    pub async fn was_dropped(catalog: &Catalog, table: Table, store: &IndexStore) -> Result<bool> {
        let file = file_in(store.location());
        if let Found::Changed(bytes, _) = store.storage().get_if_changed(&file, None).await?
            && let Some(state) = parse(&file, &bytes)?
            && (state.owner.as_ref().is_some_and(|owner| !owner.is(&table))
                || !state.is_only_of(catalog.fingerprint()))
        {
            return Ok(false);
        }
        Ok(match Self::find(catalog, table).await? {
            Standing::Unindexed => true,
            Standing::CopyOf(_) => false,
            Standing::Owns(index) => index.store.location() != store.location(),
        })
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
}

impl Follower {
    /// Finds and reads the index of the table `name`.
    pub async fn open(catalog: &Catalog, name: &TableName) -> Result<Self> {
        let Standing::Owns(index) = Index::find(catalog, catalog.load(name).await?).await? else {
            return Err(Error::NotIndexed(name.clone()));
        };
        // Before anything is served, and only for a table that exists, since anyone may ask for others.
        catalog.learn_homes(properties::DEFINITION, Duration::from_secs(1)).await?;
        let latest = watch::Sender::new(*index);
        let (reading_table, table_before_state) = Default::default();
        let follower = Self { catalog: catalog.clone(), latest, reading_table, table_before_state };
        follower.refresh().await?;
        Ok(follower)
    }

    /// The index as it was last read or written.
    pub fn latest(&self) -> Index {
        self.latest.borrow().clone()
    }

    /// Whether the state of `index` names its table as that is now.
    pub(crate) fn is_named_in(&self, index: &Index) -> bool {
        index.state.owner == Some(Owner::of(&self.catalog, &index.table))
    }

    /// Makes the index that of this catalog, or takes it back from a clone. An indexer calls it before
    /// it works and now and then after, and it makes no request unless there is a doubt to settle.
    pub async fn claim(&self) -> Result<()> {
        let address = self.catalog.fingerprint();
        loop {
            let base = self.latest();
            let mut next = base.state.clone();
            next.settle(address);
            let is_settled = base.file.foreign.is_none() && next == base.state;
            if is_settled && next.knows(address) {
                return Ok(());
            } else if base.may_lag() {
                tokio::time::sleep(LONGEST_CATALOG_LAG / 30).await;
                self.refresh().await?;
            } else if self.replace(&base, next).await? {
                return Ok(());
            }
        }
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
        self.catalog.keep_homes_fresh(properties::DEFINITION);
        let table = self.catalog.load(&known.table.name).await?;
        if table.metadata_location == known.table.metadata_location {
            return Ok(false);
        }
        let location = known.store.location();
        let recorded = properties::recorded(&table)?;
        let recorded = recorded.filter(|state| state.definition.location == location);
        if !is_folder_of(&table, location) || (known.is_recorded() && recorded.is_none()) {
            return Err(known.dropped());
        }
        if table.metadata.location() != known.table.metadata.location() {
            self.check_owner(&table, &known.state).await?;
        }
        self.latest.send_modify(|index| {
            let is_news = |state: &IndexState| state.generation > index.state.generation;
            if let Some(state) = recorded.filter(|state| !index.file.is_whole && is_news(state)) {
                (index.state, index.file.foreign) = (state, None);
            }
            index.table = table;
            if let Some(stored) = index.file.foreign.take() {
                index.choose_state(Arc::unwrap_or_clone(stored));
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
        let (state, revision) = match found.map_err(passing)? {
            Found::Unchanged => return Ok(false),
            Found::Nothing if before.is_none() => return Ok(false),
            Found::Nothing => (None, None),
            Found::Changed(bytes, revision) => (parse(location, &bytes)?, Some(revision)),
        };
        let state = state.filter(|state| state.definition.location == known.store.location());
        if *is_marker && state.is_none() {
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
    pub(crate) async fn replace(&self, base: &Index, mut next: IndexState) -> Result<bool> {
        if base.may_lag() {
            let cause = "it shows an older table than the index has seen";
            return Err(LakeError::Catalog(cause.into()).into());
        }
        if !base.admits(self.catalog.fingerprint()) {
            let cause =
                "has passed to another catalog: `index drop` and `index create` give it its own";
            return Err(Error::Invalid(format!("the index of {} {cause}", base.table.name)));
        }
        base.hand_over(&self.catalog, &mut next).await?;
        if next.kept_for(&self.latest().table).is_some() {
            // It was marked just now.
            self.refresh_table().await?;
        }
        next.table_sequence_number = base.table.metadata.last_sequence_number();
        next.owner = Some(Owner::of(&self.catalog, &base.table));
        next.replaced = base.state.generation;
        next.generation = (next.replaced + 1).max(wall_clock_ms().unsigned_abs());
        let StateFile { location, revision: before, .. } = &base.file;
        let cause = match base.storage().replace(location, encode(&next), before.as_ref()).await {
            Ok(Some(revision)) => {
                self.take(before.as_ref(), Some(next), Some(revision));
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

/// Where the state of the index in `folder` lies, if the table's metadata names that folder.
pub(crate) fn file_in(folder: &str) -> String {
    format!("{folder}/state.json")
}

pub(crate) fn marker_of(catalog: &Catalog, table: &Table) -> Option<String> {
    catalog.marker_of(table.metadata.uuid(), table.metadata.location())
}

pub(crate) fn encode(state: &IndexState) -> Bytes {
    properties::json(&Stored { format: STATE_FORMAT, state }).into()
}

/// None if the file is empty or damaged.
pub(crate) fn parse(location: &str, bytes: &[u8]) -> Result<Option<IndexState>> {
    match serde_json::from_slice::<Stored<serde::de::IgnoredAny>>(bytes) {
        Ok(Stored { format, .. }) if format > STATE_FORMAT => {
            Err(Error::Invalid(format!("{location} has format {format}: upgrade lakepin")))
        }
        _ => Ok(serde_json::from_slice(bytes).ok().map(|it: Stored<IndexState>| it.state)),
    }
}

/// A store that refuses us an index that exists is treated like one that fails.
fn passing(error: LakeError) -> LakeError {
    match error {
        LakeError::Denied(cause) => LakeError::Store(cause),
        error => error,
    }
}
