//! One process's knowledge of an index, and its changes to it.
//!
//! The state changes only by a conditional write of its file, so of two changes that overlap in time
//! one fails. A change is thus a loop: decide, write, and if that fails read and decide again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use lakepin_lake::{Catalog, Error as LakeError, Found, Revision, Table, TableName};
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

use super::{Index, Standing, StateFile};
use crate::admin::list_in_marker;
use crate::definition::is_folder_of;
use crate::dropping::has_given_up;
use crate::lag::{LONGEST_CATALOG_LAG, precedes};
use crate::owner::{Owner, original};
use crate::state_file::{Contents, definitions_in, marker_beside, marker_of, record_in};
use crate::tags::wall_clock_ms;
use crate::{Entry, Error, IndexState, Result, Versions, properties};

/// How long no planner must tend an index before an indexer takes it from a rival catalog. The rival's
/// own indexers take a free lease sooner.
const VACANCY: Duration = Duration::from_secs(10);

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
    /// The [kept versions](crate::readings) in the last state that this process wrote.
    written_readings: Arc<parking_lot::Mutex<BTreeMap<i64, Entry>>>,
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
        let (reading_table, table_before_state, has_written, written_readings, held) =
            Default::default();
        let follower = Self {
            catalog: catalog.clone(),
            latest,
            reading_table,
            table_before_state,
            has_written,
            written_readings,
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
        let is_fresh = self.has_written.load(Relaxed)
            && index.state.is_continued_by(&index.table)
            && !index.state.can_show_its_move(&index.table);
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
                self.outwait(Index::may_lag).await?;
            } else if base.has_rival() && !std::mem::replace(&mut has_waited, true) {
                base.require_vacancy().await?;
                tokio::time::sleep(VACANCY).await;
                self.refresh().await?;
            } else if self.write(&base, base.state.clone(), true).await? {
                return Ok(());
            }
        }
    }

    /// Waits while the index `shows_lag`, but not for longer than a catalog can lag.
    pub(crate) async fn outwait(&self, shows_lag: impl Fn(&Index) -> bool) -> Result<()> {
        let began = Instant::now();
        while shows_lag(&self.latest.borrow()) && self.latest.borrow().may_predate(began) {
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
        let (known, began) = (self.latest(), Instant::now());
        let table = self.catalog.load(&known.table.name).await?;
        if table.metadata_location == known.table.metadata_location {
            self.latest.send_if_modified(|index| {
                index.note_order(&table, began);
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
        } else if known.is_recorded()
            && !is_named
            && !known.outlasts_reset(&self.catalog, &table).await?
        {
            let found = Index::find(&self.catalog, table.clone()).await?;
            if !matches!(found, Standing::Owns(it) if it.store.location() == location) {
                // A replica of the catalog may show the table from before it had the index.
                self.latest.send_if_modified(|index| {
                    if index.receded.as_ref().is_none_or(|(later, _)| precedes(later, &index.table))
                    {
                        index.note_order(&table, began);
                    }
                    index.table_read_at = began;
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
            index.note_order(&table, began);
            index.table = table;
            if let Some(stored) = index.file.foreign.take() {
                index.choose_state(Arc::unwrap_or_clone(stored));
            } else if index.state.parked.is_some() {
                index.choose_state(index.state.clone());
            }
            index.state.follow_alters(&index.table);
            index.state.recall_tags(&index.table);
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
        let changes_alters = next.last_alter() != base.state.last_alter();
        if base.may_lag() || (changes_alters && base.may_lack_alter()) {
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
        // Only an indexer follows a catalog onto another course. Otherwise any command of an outdated
        // clone would make that seem to have every commit, and so let it drop the index.
        let is_continued = base.state.is_continued_by(&base.table);
        let may_follow =
            is_continued || !self.catalog.is_command() || !base.state.knows(&base.address);
        // The table of a marked alter may be a clone's, behind which the original's would seem to lag.
        let is_marked_alter = changes_alters && next.has_open_alter() && next.seen.is_some();
        let follows = may_follow && !is_marked_alter;
        if follows && !is_continued {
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
        if base.is_recorded() && !self.has_written.load(Relaxed) {
            list_if_beside(&self.catalog, base).await;
        }
        if follows {
            next.rest_on(&base.table);
        }
        next.owner = Some(Owner::of(&self.catalog, &base.table));
        next.replaced = base.state.generation;
        // If our clock is behind, that of the table's writers may not be.
        let now_ms = wall_clock_ms().max(base.table.metadata.last_updated_ms());
        next.generation = (next.replaced + 1).max(now_ms.unsigned_abs());
        let StateFile { location, revision: before, .. } = &base.file;
        let bytes = Contents::of(next.clone()).encode();
        let cause = match base.storage().replace(location, bytes.clone(), before.as_ref()).await {
            Ok(Some(revision)) => {
                if base.state.has_alter_unknown_to(&base.table) && !next.has_open_alter() {
                    let table = &base.table.name;
                    tracing::warn!(%table, "discarded an alter whose commit the catalog does not show");
                }
                // The last writer may have died before it had made its copy.
                let is_first = !self.has_written.swap(true, Relaxed);
                let readings = next.kept_readings(&base.table);
                let earlier =
                    std::mem::replace(&mut *self.written_readings.lock(), readings.clone());
                let is_due = !next.has_the_definitions_of(&base.state)
                    || readings != earlier
                    || properties::name_no_index(&base.table)
                    || (is_first && next.has_several_definitions());
                self.take(before.as_ref(), Some(next), Some(revision));
                let copy = match base.is_recorded() {
                    true => is_due.then(|| definitions_in(base.store.location())),
                    false => Some(record_in(base.store.location())),
                };
                if let Some(copy) = copy
                    && let Err(error) = base.store.storage().put(&copy, bytes).await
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

/// Earlier releases listed no index in its marker, which alone leads to it if its record is reset.
async fn list_if_beside(catalog: &Catalog, index: &Index) {
    let (table, folder) = (&index.table, index.store.location());
    if marker_of(catalog, table) == Some(marker_beside(folder, table.metadata.uuid()))
        && let Err(error) = list_in_marker(catalog, table, folder).await
    {
        tracing::warn!(%error, "cannot list the index in its table's marker");
    }
}

/// A store that refuses us an index that exists is treated like one that fails.
fn passing(error: LakeError) -> LakeError {
    match error {
        LakeError::Denied(cause) => LakeError::Store(cause),
        error => error,
    }
}
