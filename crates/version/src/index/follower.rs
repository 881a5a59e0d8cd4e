//! One process's knowledge of an index, and its changes to it.
//!
//! The state changes only by a conditional write of its file, so of two changes that overlap in time
//! one fails. A change is thus a loop: decide, write, and if that fails read and decide again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use lakepin_lake::{Catalog, Error as LakeError, Found, Revision, Table, TableName};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::Index;
use super::find::{Source, judge, recorded_versions};
use crate::error::{Error, Result};
use crate::lag::precedes;
use crate::log::Versions;
use crate::lookup::{Right, Verdict};
use crate::properties;
use crate::registry::{Registration, Registry};
use crate::registry_file::RegistryFile;
use crate::state::IndexState;
use crate::state_file::{Contents, file_in};
use crate::tags::{tagged_snapshot, wall_clock_ms};

/// Follows one index. It is cheap to clone, and what it knows only ever gets newer.
///
/// Its reads fail with [`Error::NotIndexed`] once the index is dropped, also if another has taken
/// its place, and once the index has passed to another table.
#[derive(Clone)]
pub struct Follower {
    pub(crate) catalog: Catalog,
    latest: watch::Sender<Index>,
    reads: Arc<Reads>,
    has_written: Arc<AtomicBool>,
    /// The revision at which the rules last let indexers follow the table.
    claimed: Arc<AtomicU64>,
    pub(crate) held: Arc<crate::ages::Held>,
}

/// What keeps a follower's reads in order.
struct Reads {
    /// Keeps an older read of the catalog from replacing a newer one.
    table_turn: Mutex<()>,
    /// The registry, and when its read began. It takes effect with the next read of the table.
    source: parking_lot::Mutex<(Arc<Source>, Instant)>,
    /// The table as it was known before the last read of the state and the registry.
    table_before_state: parking_lot::Mutex<Option<Table>>,
}

impl Index {
    /// The index of the table `name`. Fails with [`Error::NotIndexed`] if it has none.
    pub async fn load(catalog: &Catalog, name: &TableName) -> Result<Self> {
        Ok(Follower::open(catalog, name).await?.latest())
    }
}

impl Follower {
    /// Finds and reads the index of the table `name`.
    pub async fn open(catalog: &Catalog, name: &TableName) -> Result<Self> {
        let index = Index::of(catalog, &catalog.load(name).await?).await?;
        // Before anything is served, and only for a table that exists, since anyone may ask for others.
        catalog.learn_homes(properties::STAMP).await?;
        let source = (index.source.clone(), Instant::now()).into();
        let (table_turn, table_before_state, has_written, claimed, held) = Default::default();
        let reads = Arc::new(Reads { table_turn, source, table_before_state });
        let (catalog, latest) = (catalog.clone(), watch::Sender::new(index));
        let follower = Self { catalog, latest, reads, has_written, claimed, held };
        follower.refresh().await?;
        Ok(follower)
    }

    /// The index as it was last read or written.
    pub fn latest(&self) -> Index {
        self.latest.borrow().clone()
    }

    /// Tells of each change to the table, the registration or the state.
    pub fn subscribe(&self) -> watch::Receiver<Index> {
        self.latest.subscribe()
    }

    /// Whether the state of `index` must be written although nothing in it has changed.
    ///
    /// It must once by each process: the file may have been put back from a backup, and running nodes
    /// take only a generation above those that were lost.
    pub(crate) fn owes_a_write(&self, index: &Index) -> bool {
        let is_fresh = self.has_written.load(Relaxed) && index.shows_expiry();
        !index.file.is_whole || !(is_fresh || index.may_lag())
    }

    /// Fails with [`Error::NotIndexed`] unless indexers may follow the table. It stores the index in today's
    /// format, and at a bound address it records a rename and writes back what the registry has lost.
    ///
    /// An indexer calls it before it works and now and then after. It makes no request while none is due.
    pub async fn claim(&self) -> Result<()> {
        let index = self.latest();
        let Index { registration, table, .. } = &index;
        if self.claimed.load(Relaxed) != registration.revision
            && index.right(&self.catalog).await? == Right::Search
        {
            self.catalog.pass_over(table);
            return Err(index.gone());
        }
        let is_renamed = !registration.binding.has_name(&table.name);
        if index.is_bound() && (is_renamed || index.source.registry.lacks(registration)) {
            index.decide(&self.catalog, |_| Ok(())).await?;
            self.refresh().await?;
        } else if index.awaits_upgrade() {
            index.store_upgrade(&self.catalog).await?;
            self.refresh().await?;
        }
        self.claimed.store(registration.revision, Relaxed);
        Ok(())
    }

    /// Reads the state and the registry, and then the table.
    pub async fn refresh(&self) -> Result<Index> {
        if !self.refresh_state().await? {
            self.refresh_table().await?;
        }
        Ok(self.latest())
    }

    /// Reads the table from the catalog and looks its index up. Says whether the table has changed.
    pub async fn refresh_table(&self) -> Result<bool> {
        let _turn = self.reads.table_turn.lock().await;
        let (known, began) = (self.latest(), Instant::now());
        let (source, table) = loop {
            let source = self.source();
            let table = self.catalog.load(&known.table.name).await?;
            // A command writes the registry before it changes the stamp.
            if properties::stamp(&table) == properties::stamp(&known.table)
                || Arc::ptr_eq(&source, &self.read_registry().await?)
            {
                break (source, table);
            }
        };
        let has_changed = table.metadata_location != known.table.metadata_location;
        let is_settled =
            Arc::ptr_eq(&source, &known.source) && known.registration.binding.has_name(&table.name);
        let registration = match is_settled && !has_changed {
            true => Some(known.registration.clone()),
            false => self.look_up(&known, &source, &table).await?,
        };
        let Some(registration) = registration else { return self.lose(&known, &table, began) };
        self.latest.send_if_modified(|index| {
            if !index.file.is_whole
                && let Some(recorded) = recorded_versions(&table, &registration)
                && recorded.generation > index.state.generation
            {
                index.state = recorded;
            }
            index.note_order(&table, began);
            let is_news = has_changed || registration != index.registration;
            (index.table, index.registration, index.source) = (table, registration, source);
            is_news
        });
        Ok(has_changed)
    }

    /// The registration of the `known` index, if that still serves `table`. What this process knows
    /// stands in for what the registry has lost, as a record does.
    async fn look_up(
        &self,
        known: &Index,
        source: &Source,
        table: &Table,
    ) -> Result<Option<Arc<Registration>>> {
        if table.metadata.uuid() != known.table.metadata.uuid() {
            return Ok(None);
        }
        let registry = match source.registry.lacks(&known.registration) {
            true => &source.registry.with_record(&known.registration),
            false => &source.registry,
        };
        Ok(match judge(&self.catalog, table, registry).await? {
            Verdict::Served(index, _) if index.id == known.registration.id => Some(index),
            _ => None,
        })
    }

    /// Fails, since `table` lacks the index, unless a replica may be showing it from before it had that.
    fn lose(&self, known: &Index, table: &Table, began: Instant) -> Result<bool> {
        self.latest.send_if_modified(|index| {
            if index.receded.as_ref().is_none_or(|(later, _)| precedes(later, &index.table)) {
                index.note_order(table, began);
            }
            index.table_read_at = began;
            false
        });
        let may_lag = table.metadata.uuid() == known.table.metadata.uuid()
            && precedes(table, &known.table)
            && self.latest.borrow().may_lag();
        if may_lag { Ok(false) } else { Err(known.gone()) }
    }

    /// Reads the state file and the registry, and says whether either has changed. If so, it also reads
    /// the table.
    pub async fn refresh_state(&self) -> Result<bool> {
        let known = self.latest();
        let has_changed = self.refresh_after(&known, self.read_registry()).await?;
        *self.reads.table_before_state.lock() = Some(known.table);
        Ok(has_changed)
    }

    /// Likewise in one request, since it reads the registry only if the state depends on that.
    pub async fn refresh_versions(&self) -> Result<bool> {
        match self.latest() {
            known if known.awaits_upgrade() => self.refresh_state().await,
            known => self.refresh_after(&known, async { Ok(self.source()) }).await,
        }
    }

    async fn refresh_after(
        &self,
        known: &Index,
        source: impl Future<Output = Result<Arc<Source>>>,
    ) -> Result<bool> {
        let (mut news, mut source) = futures::try_join!(read_state(known), source)?;
        let state = news.as_ref().and_then(|(state, _)| state.as_ref());
        let definition_of = |state: &IndexState| state.current.map(|entry| entry.definition);
        // The registry knows of a takeover or an upgrade before the state does.
        if state.is_some_and(|it| {
            definition_of(it) != definition_of(&known.state) || known.awaits_upgrade()
        }) {
            source = self.read_registry().await?;
        }
        if let Some(old) = source.old_states.get(&known.registration.id) {
            news = (*old != known.state).then(|| (Some(old.clone()), None));
        }
        let has_changed = news.is_some() || !Arc::ptr_eq(&source, &known.source);
        if has_changed {
            self.refresh_table().await?;
        }
        if let Some((state, revision)) = news {
            // An older file that was put back may name objects that are gone, so it counts as lost.
            let state = state.filter(|state| state.generation >= known.state.generation);
            self.take(known.file.revision.as_ref(), state, revision);
        }
        Ok(has_changed)
    }

    /// Whether the registry has been read since the tag `name` was set, if there is one. An earlier
    /// one may give it a definition that it does not keep.
    pub fn has_state_for(&self, name: &str) -> bool {
        let tag = |table: &Table| tagged_snapshot(table, name);
        let before = self.reads.table_before_state.lock().as_ref().and_then(tag);
        before == tag(&self.latest.borrow().table)
    }

    fn source(&self) -> Arc<Source> {
        self.reads.source.lock().0.clone()
    }

    /// The registry as it is now. It is the very same value as before if it has not changed.
    async fn read_registry(&self) -> Result<Arc<Source>> {
        let (known, began) = (self.source(), Instant::now());
        let id = self.latest.borrow().registration.id;
        // An earlier format keeps its news in other files.
        let fetched = match known.old_states.contains_key(&id) {
            false => known.file.fetch_if_changed(known.revision.as_ref()).await,
            true => known.file.fetch_if_changed(None).await.map(|it| Some(it.unwrap_or_default())),
        };
        if let Some(fetched) = fetched.map_err(passing)? {
            let table = self.latest.borrow().table.clone();
            let new = Source::new(&self.catalog, &table, known.file.clone(), fetched).await?;
            let (source, read_at) = &mut *self.reads.source.lock();
            let is_same = (&new.revision, &new.registry, &new.old_states)
                == (&source.revision, &source.registry, &source.old_states);
            if !is_same && (Arc::ptr_eq(source, &known) || began >= *read_at) {
                (*source, *read_at) = (Arc::new(new), began);
            }
        }
        Ok(self.source())
    }

    /// Replaces the registration of `base` with one that has other notes, unless it has changed. Either way,
    /// [`Self::latest`] is newer afterwards.
    pub(crate) async fn note(&self, base: &Index, noted: Registration) -> Result<()> {
        if noted.notes.homes != base.registration.notes.homes {
            self.leave_pointer(base).await;
        }
        let replace = |index: &mut Registration| {
            if *index == *base.registration {
                index.clone_from(&noted);
            }
            Ok(())
        };
        let ((), written) = base.amend(&self.catalog, replace).await?;
        // An address that is not bound cannot write to a registry that has lost the index.
        let turn = self.reads.table_turn.lock().await;
        self.latest.send_if_modified(|index| {
            if index.source.registry.lacks(&written) && index.registration == base.registration {
                index.registration = written;
            }
            false
        });
        drop(turn);
        self.refresh().await.map(drop)
    }

    /// Lets a table that has moved find its registry after its metadata has forgotten the old location.
    async fn leave_pointer(&self, Index { table, source, .. }: &Index) {
        let own = self.catalog.marker_of(table.metadata.uuid(), table.metadata.location());
        let Some(own) = own.filter(|own| own != source.file.location()) else { return };
        let point = |it: &mut Registry| Ok(it.earlier.insert(source.file.location().to_owned()));
        if let Err(error) = RegistryFile::at(table.storage_for(&own), &own).update(point).await {
            tracing::warn!(%error, "cannot write beside the table's new location");
        }
    }

    /// Replaces the state of `base` with `next`. False means that the state has changed, perhaps by
    /// this very write, and that [`Self::latest`] is newer now.
    pub(crate) async fn replace(&self, base: &Index, mut next: IndexState) -> Result<bool> {
        let Index { table, state, store, file, .. } = base;
        if base.may_lag() {
            let cause = "it shows an older table than the index has seen";
            return Err(LakeError::Catalog(cause.into()).into());
        } else if base.awaits_upgrade() {
            return Err(Error::InUse(table.name.clone()));
        }
        if !base.shows_expiry() {
            // A table that has gone back may be one of two that take turns.
            let are_all_in_doubt = base.changes_catalog() || base.has_older_table();
            let set_aside = Versions::set_aside(state, table, store, are_all_in_doubt).await?;
            next.set_aside = set_aside.or(next.set_aside);
        }
        if base.changes_catalog() {
            next.displaced.extend(state.planner.clone().zip(state.current));
            next.displaced.remove(base.address());
        }
        next.rest_on(table);
        (next.planner, next.replaced) = (Some(base.address().to_owned()), state.generation);
        // If our clock is behind, that of the table's writers may not be.
        let now_ms = wall_clock_ms().max(table.metadata.last_updated_ms());
        next.generation = (next.replaced + 1).max(now_ms.unsigned_abs());
        let (location, before) = (file_in(store.location()), file.revision.as_ref());
        let bytes = Contents::of(next.clone()).encode();
        let cause = match store.storage().replace(&location, bytes, before).await {
            Ok(Some(revision)) => {
                self.has_written.store(true, Relaxed);
                self.take(before, Some(next), Some(revision));
                return Ok(true);
            }
            Ok(None) => LakeError::Store(format!("{location}: a write met another operation")),
            Err(error) => error,
        };
        self.refresh_state().await?;
        let has_changed = self.latest.borrow().file.revision.as_ref() != before;
        if has_changed { Ok(false) } else { Err(cause.into()) }
    }

    /// Applies `change` to the latest state, until that changes nothing or has been written.
    pub(crate) async fn update(
        &self,
        mut change: impl FnMut(&mut IndexState, &Index),
    ) -> Result<()> {
        loop {
            let base = self.latest();
            let mut next = base.state.clone();
            change(&mut next, &base);
            if next == base.state || self.replace(&base, next).await? {
                return Ok(());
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
                let state = state.filter(|new| new.generation >= index.state.generation);
                state.into_iter().for_each(|state| index.state = state);
            }
            is_newer
        });
    }
}

/// The state in the file of the `known` index and its revision, if that has changed.
async fn read_state(known: &Index) -> Result<Option<(Option<IndexState>, Option<Revision>)>> {
    let (location, before) = (file_in(known.store.location()), known.file.revision.as_ref());
    let found = known.store.storage().get_if_changed(&location, before).await;
    match found.map_err(|error| passing(error.into()))? {
        Found::Unchanged => Ok(None),
        Found::Nothing => Ok(before.map(|_| (None, None))),
        Found::Changed(bytes, revision) => match Contents::parse(&location, &bytes)? {
            Contents { dropped: Some(_), .. } => Err(known.gone()),
            Contents { state, .. } => Ok(Some((state, Some(revision)))),
        },
    }
}

/// A store that refuses us an index that exists is treated like one that fails.
fn passing(error: Error) -> Error {
    match error {
        Error::Lake(LakeError::Denied(cause)) => LakeError::Store(cause).into(),
        error => error,
    }
}
