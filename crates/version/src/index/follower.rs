//! One process's knowledge of an index.

mod writing;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakepin_lake::{Catalog, Error as LakeError, FileLook, Revision, Table, TableName};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::ages::HoldAges;
use crate::index::find::judge;
use crate::index::releases::Releases;
use crate::metadata::lag::precedes;
use crate::rules::lookup::IndexLookup;
use crate::rules::properties;
use crate::storage::registries::RegistryView;
use crate::storage::state_file::{StateContents, file_in};
use crate::stored::registry::{Binding, Registration};
use crate::stored::state::IndexState;

/// Follows one index. It is cheap to clone, and what it knows only ever gets newer.
///
/// Its reads fail with [`Error::NotIndexed`] once the index is dropped, also if another has taken
/// its place, and once the index has passed to another table.
#[derive(Clone)]
pub struct Follower {
    pub(crate) catalog: Catalog,
    latest: watch::Sender<Index>,
    reads: Arc<ReadOrder>,
    has_written: Arc<AtomicBool>,
    /// The binding with which the rules last let indexers follow the table.
    claimed: Arc<parking_lot::Mutex<Option<Binding>>>,
    pub(crate) held: Arc<HoldAges>,
    releases: Arc<parking_lot::Mutex<Releases>>,
}

/// What keeps a follower's reads in order.
struct ReadOrder {
    /// When the last read began that showed the table with its index.
    shown_at: parking_lot::Mutex<Option<Instant>>,
    /// Keeps an older read of the catalog from replacing a newer one.
    table_turn: Mutex<()>,
    /// The registry, and when its read began. It takes effect with the next read of the table.
    source: parking_lot::Mutex<(Arc<RegistryView>, Instant)>,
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
        let (shown_at, table_turn, table_before_state, has_written, claimed, held, releases) =
            Default::default();
        let reads = Arc::new(ReadOrder { shown_at, table_turn, source, table_before_state });
        let (catalog, latest) = (catalog.clone(), watch::Sender::new(index));
        let follower = Self { catalog, latest, reads, has_written, claimed, held, releases };
        follower.refresh().await?;
        Ok(follower)
    }

    /// The index as it was last read or written.
    pub fn latest(&self) -> Index {
        self.latest.borrow().clone()
    }

    /// That of the list of folders to which it has confined the table.
    pub fn folders_digest(&self) -> u64 {
        self.latest.borrow().registration.notes.folders_digest()
    }

    /// Whether the store has a state file that it does not go by, since that is damaged or was put back.
    pub fn ignores_its_file(&self) -> bool {
        let file = &self.latest.borrow().file;
        file.revision.is_some() && !file.is_whole
    }

    /// Tells of each change to the table, the registration or the state.
    pub fn subscribe(&self) -> watch::Receiver<Index> {
        self.latest.subscribe()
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
        let found = match is_settled && !has_changed {
            true => Some((known.registration.clone(), known.remembered.clone())),
            false => self.look_up(&known, &source, &table).await?,
        };
        let Some((registration, remembered)) = found else {
            return self.lose(&known, &table, began);
        };
        self.latest.send_if_modified(|index| {
            if !index.file.is_whole
                && let recorded =
                    properties::stand_in(&table, &registration, registration.least_after_a_loss())
                && recorded.generation > index.state.generation
            {
                index.state = recorded;
            }
            index.note_order(&table, began);
            let is_news = has_changed || registration != index.registration;
            (index.table, index.registration, index.source) = (table, registration, source);
            index.remembered = remembered;
            index.confine_table();
            is_news
        });
        *self.reads.shown_at.lock() = Some(began);
        Ok(has_changed)
    }

    /// Whether a read from `since` on has shown the table that it holds. It keeps a later one for a while
    /// if the catalog goes back to before the index.
    pub fn was_shown_since(&self, since: Instant) -> bool {
        *self.reads.shown_at.lock() >= Some(since)
    }

    /// The registration of the `known` index and what is remembered of it, if it still serves `table`. What this process knows
    /// stands in for what the registry has lost, as a record does, unless the table has another index by now.
    async fn look_up(
        &self,
        known: &Index,
        source: &RegistryView,
        table: &Table,
    ) -> Result<Option<(Arc<Registration>, Option<Arc<Registration>>)>> {
        if table.metadata.uuid() != known.table.metadata.uuid() {
            return Ok(None);
        }
        let id = known.registration.id;
        let is_lost = source.registry.get(id).is_none();
        if is_lost
            && let IndexLookup::Served(other, _) = judge(&self.catalog, table, source).await?
            && other.id != id
        {
            return Ok(None);
        }
        // What only a record has told of must do until the registry has the index again.
        let is_hearsay = is_lost && known.remembered.is_none();
        let memory = if is_hearsay { Some(&known.registration) } else { known.remembered.as_ref() };
        let source = match memory.filter(|it| source.registry.lacks(it)) {
            Some(memory) => &source.remembering(memory),
            None => source,
        };
        let released = source.registry.get(id).and_then(|now| {
            let mut releases = self.releases.lock();
            known.remembered.iter().for_each(|it| releases.note_lost(it, now));
            releases.applied_to(now)
        });
        let source = match &released {
            Some(released) => &source.remembering(released),
            None => source,
        };
        let remembered = source.registry.get(id).filter(|_| !is_hearsay).cloned();
        Ok(match judge(&self.catalog, table, source).await? {
            IndexLookup::Served(index, _) if index.id == id => Some((index, remembered)),
            _ => None,
        })
    }

    /// Fails, since `table` lacks the index, unless a replica may be showing it from before it had that.
    /// It would then not have the stamp of a later index.
    fn lose(&self, known: &Index, table: &Table, began: Instant) -> Result<bool> {
        self.latest.send_if_modified(|index| {
            if index.receded.as_ref().is_none_or(|(later, _)| precedes(later, &index.table)) {
                index.note_order(table, began);
            }
            index.table_read_at = began;
            false
        });
        let (source, stamp) = (self.source(), properties::stamp(table));
        let ids = source.registry.indexes().iter().map(|index| index.id);
        let mut later_ids = ids.skip_while(|id| *id != known.registration.id).skip(1);
        let may_lag = table.metadata.uuid() == known.table.metadata.uuid()
            && !later_ids.any(|id| Some(id) == stamp)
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
            known if known.awaits_migration() => self.refresh_state().await,
            known => self.refresh_after(&known, async { Ok(self.source()) }).await,
        }
    }

    async fn refresh_after(
        &self,
        known: &Index,
        source: impl Future<Output = Result<Arc<RegistryView>>>,
    ) -> Result<bool> {
        let (mut news, mut source) = futures::try_join!(read_state(known), source)?;
        let state = news.as_ref().and_then(|(state, _)| state.as_ref());
        // The registry knows of a takeover, an upgrade or a tag's own version before the state does.
        if state.is_some_and(|it| !it.is_read_like(&known.state) || known.awaits_migration()) {
            source = self.read_registry().await?;
        }
        if let Some(old) = source.old_states.get(&known.registration.id) {
            news = (*old != known.state).then(|| (Some(old.clone()), None));
        }
        let has_changed = news.is_some() || !Arc::ptr_eq(&source, &known.source);
        if has_changed {
            self.refresh_table().await?;
        }
        // So it does of the tags that a restore has brought back.
        if news.is_some() && !known.state.is_continued_by(&self.latest().table) {
            self.read_registry().await?;
            self.refresh_table().await?;
        }
        if let Some((state, revision)) = news {
            // An older file that was put back may name objects that are gone, so it counts as lost.
            let state = state.filter(|it| it.generation >= known.least_generation_of_its_file());
            self.take(known.file.revision.as_ref(), state, revision);
        }
        Ok(has_changed)
    }

    /// Whether no later registry could give the tag `name` another definition, if there is such a tag.
    /// That takes a seal, since a note changes without a commit, and one read since the tag was set.
    pub fn has_state_for(&self, name: &str) -> bool {
        let tag = |table: &Table| table.refs.get(name).filter(|it| !it.is_branch()).cloned();
        let before = self.reads.table_before_state.lock().as_ref().and_then(tag);
        let index = self.latest.borrow();
        before == tag(&index.table) && (before.is_none() || index.by_seal(name).is_some())
    }

    fn source(&self) -> Arc<RegistryView> {
        self.reads.source.lock().0.clone()
    }

    /// The registry as it is now. It is the very same value as before if it has not changed.
    async fn read_registry(&self) -> Result<Arc<RegistryView>> {
        let (known, began) = (self.source(), Instant::now());
        let id = self.latest.borrow().registration.id;
        // An earlier format keeps its news in other files.
        let fetched = match known.old_states.contains_key(&id) {
            false => known.file.fetch_if_changed(known.revision.as_ref()).await,
            true => known.file.fetch_if_changed(None).await.map(|it| Some(it.unwrap_or_default())),
        };
        if let Some(fetched) = fetched.map_err(passing)? {
            let table = self.latest.borrow().table.clone();
            let new = RegistryView::new(&self.catalog, &table, known.file.clone(), fetched).await?;
            let (source, read_at) = &mut *self.reads.source.lock();
            let is_same = (&new.revision, &new.registry, &new.old_states)
                == (&source.revision, &source.registry, &source.old_states);
            if !is_same && (Arc::ptr_eq(source, &known) || began >= *read_at) {
                (*source, *read_at) = (Arc::new(new), began);
            }
        }
        Ok(self.source())
    }

    /// Takes in what followed the revision `before`, unless something newer is known by now.
    fn take(&self, before: Option<&Revision>, state: Option<IndexState>, now: Option<Revision>) {
        self.latest.send_if_modified(|index| {
            let is_newer = index.file.revision.as_ref() == before
                || state.as_ref().is_some_and(|new| new.generation > index.state.generation);
            if is_newer {
                let least = index.least_generation_of_its_file();
                (index.file.revision, index.file.is_whole) = (now, state.is_some());
                index.file.known_since = Instant::now();
                let state = state.filter(|new| new.generation >= least);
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
        FileLook::Unchanged => Ok(None),
        FileLook::Nothing => Ok(before.map(|_| (None, None))),
        FileLook::Changed(bytes, revision) => match StateContents::parse(&location, &bytes)? {
            StateContents { dropped: Some(_), .. } => Err(known.gone()),
            StateContents { state, .. } => Ok(Some((state, Some(revision)))),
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
