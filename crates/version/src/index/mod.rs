//! Finds a table's index, and the state that is that table's.

mod follower;
mod reset;

use std::sync::Arc;

use lakepin_lake::{Catalog, Revision, Storage, Table, TableName};
use tokio::time::Instant;

pub use self::follower::Follower;
use crate::definition::is_folder_of;
use crate::dropping::{has_given_up, reminders};
use crate::given_up::logs_parting;
use crate::lag::{LONGEST_CATALOG_LAG, precedes};
use crate::owner::original;
use crate::state_file::{Contents, definitions_in, earlier_markers, file_in, marker_of};
use crate::{Error, IndexState, IndexStore, Result, properties};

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
    /// When the last good read of the table began.
    table_read_at: Instant,
    /// When this process first had a state with the last open alter.
    alter_known_since: Instant,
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
        self.receded.as_ref().is_some_and(|(_, since)| self.may_predate(*since))
            || (state.is_ahead_of(&self.table) && self.may_predate(self.file.known_since))
    }

    /// Whether the mark of the last alter may be on its way to the table, so that the alter may be
    /// neither settled nor followed by another.
    pub(crate) fn may_lack_alter(&self) -> bool {
        self.state.has_alter_unknown_to(&self.table) && self.may_predate(self.alter_known_since)
    }

    /// Whether the last read of the table may have missed what was committed at `time`. Only a later
    /// read shows that a lag has lasted, and time that passes without one does not.
    fn may_predate(&self, time: Instant) -> bool {
        self.table_read_at < time + LONGEST_CATALOG_LAG
    }

    /// Whether a snapshot that has a version, and is not in the table, has really expired.
    pub(crate) fn shows_expiry(&self) -> bool {
        !self.may_lag() && self.state.is_continued_by(&self.table)
    }

    /// Notes whether the catalog goes back by showing `table` to a read that `began` then.
    fn note_order(&mut self, table: &Table, began: Instant) {
        self.table_read_at = began;
        let goes_on =
            |(later, since): &(Table, Instant)| precedes(table, later) && self.may_predate(*since);
        self.receded = self.receded.clone().filter(goes_on);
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
        let last_alter = self.state.last_alter().cloned();
        (self.state, self.file.foreign) = match stored.kept_for(&self.address, &self.table) {
            Some(kept) => (kept, Some(Arc::new(stored))),
            None => (stored, None),
        };
        if self.state.last_alter() != last_alter.as_ref() {
            self.alter_known_since = Instant::now();
        }
        self.state.follow_alters(&self.table);
        self.state.recall_tags(&self.table);
    }

    /// Whether `table` has an index of its own. The state that comes with it may be newer than `table`.
    pub async fn find(catalog: &Catalog, table: Table) -> Result<Standing> {
        let recorded = properties::recorded(&table)?;
        let mut was_dropped = reminders(&table).next().is_some();
        if let Some(recorded) = recorded {
            let folder = recorded.definition.location.clone();
            let ((contents, mut file), (copy, _)) = futures::try_join!(
                StateFile::read(&table, file_in(&folder), false),
                StateFile::read(&table, definitions_in(&folder), false),
            )?;
            if !contents.has_dropped(&folder) && !has_given_up(&table, &folder) {
                let copy = copy.state_of(&folder).filter(|it| it.generation >= recorded.generation);
                let recorded = copy.unwrap_or(recorded);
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
        let mut listed = folders.clone();
        for earlier in earlier_markers(catalog, &table, &folders).filter(|it| *it != marker) {
            let (contents, file) = StateFile::read(&table, earlier, true).await?;
            listed.splice(..0, contents.folders);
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
            let is_its = |state: &IndexState| {
                // A guard keeps a drop from coming late.
                let may_be_erased = !state.seen_guard || state.rests_on_a_commit_of(&table);
                state.is_confirmed()
                    && state.is_written_for(catalog, &table)
                    && (may_be_erased || !properties::name_no_index(&table))
            };
            if let Some(state) = contents.state_of(folder).filter(is_its)
                && !logs_parting(&table, folder).await?
            {
                return Self::judge(catalog, table, state, file).await;
            }
        }
        if let Some(index) = Self::of_reset(catalog, &table, &listed).await? {
            return Ok(Standing::Owns(index));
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
        let mut index = Self {
            table,
            state: state.clone(),
            store,
            address,
            receded: None,
            table_read_at: file.known_since,
            alter_known_since: file.known_since,
            file,
        };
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
