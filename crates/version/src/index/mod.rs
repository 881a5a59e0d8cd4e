//! A table with its index, and how a process finds, follows and changes that.

pub(crate) mod ages;
mod as_of;
pub(crate) mod consenting;
pub(crate) mod find;
pub(crate) mod follower;
pub(crate) mod past;
pub(crate) mod protection;
mod registering;
mod releases;
pub(crate) mod resolution;
pub(crate) mod resolve;
pub(crate) mod tagged;
pub(crate) mod tags;
pub(crate) mod upgrading;

use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Revision, Table, TableFolders};
use tokio::time::Instant;

use crate::metadata::lag::precedes;
use crate::rules::properties;
use crate::rules::properties::stand_in;
use crate::storage::registries::RegistryView;
use crate::storage::store::IndexStore;
use crate::stored::definition::Definition;
use crate::stored::entry::VersionEntry;
use crate::stored::holds::HeldSnapshot;
use crate::stored::registry::Registration;
use crate::stored::state::IndexState;
use crate::times::LONGEST_CATALOG_LAG;

/// A registration and a state of an index, and a state of its table that was read no earlier.
#[derive(Debug, Clone)]
pub struct Index {
    /// The table. Unless the catalog lags, every snapshot that `state` names is in it or has expired.
    pub table: Table,
    /// What was decided and noted of the index.
    pub registration: Arc<Registration>,
    /// Its versions.
    pub state: IndexState,
    /// Its objects.
    pub store: IndexStore,
    /// The catalog's fingerprint, or an indexer's [borrowing](crate::stored::borrowing) address.
    address: Arc<str>,
    /// The registry in which `registration` was looked up.
    source: Arc<RegistryView>,
    /// Its entry there, with all else that this process has seen the registry hold. It owes nothing to the table's
    /// record, which a clone or a writer may have made, so any indexer may write it back.
    remembered: Option<Arc<Registration>>,
    file: StateFile,
    /// A later state of the table that this process has seen, and when the catalog went back from it.
    receded: Option<(Table, Instant)>,
    /// When the last good read of the table began.
    table_read_at: Instant,
}

#[derive(Debug, Clone)]
struct StateFile {
    revision: Option<Revision>,
    /// If not, the file is lost, outdated or was never written, and the state is the last one known.
    is_whole: bool,
    /// When this process first had this revision.
    known_since: Instant,
}

impl Index {
    /// One of its definitions.
    pub fn known(&self, id: ObjectId) -> Option<&Definition> {
        self.registration.definition(id, &self.address)
    }

    /// The same with a later `registration`.
    pub(crate) fn with_registration(&self, registration: &Registration) -> Self {
        Self { registration: Arc::new(registration.clone()), ..self.clone() }
    }

    /// The definition that was asked for last.
    pub fn latest(&self) -> &Definition {
        let latest = self.registration.latest();
        self.known(latest.id).unwrap_or(latest)
    }

    /// The definition that serves: that of the current version, or else the latest.
    pub fn definition(&self) -> &Definition {
        let served = self.state.current.and_then(|entry| self.known(entry.definition));
        served.unwrap_or_else(|| self.latest())
    }

    /// The definition that takes over once a version of it is published.
    pub fn pending(&self) -> Option<&Definition> {
        Some(self.latest()).filter(|latest| latest.id != self.definition().id)
    }

    /// Whether `id` is that of the served or the pending definition.
    pub fn is_defined(&self, id: ObjectId) -> bool {
        self.definition().id == id || self.latest().id == id
    }

    /// The version for the queries of this table that ask for no other. While an indexer at another
    /// address plans for a clone, that is the one which it found.
    pub fn current(&self) -> Option<VersionEntry> {
        let Self { state, table, .. } = self;
        let is_ours =
            |it: &VersionEntry| it.is_of_the_head(table) && it.definition == self.definition().id;
        // No indexer may be following an older table under another name.
        if !self.registration.binding.has_name(&table.name) && self.has_older_table() {
            let recorded = properties::versions_of(table, &self.registration);
            let mut known = state.log.recent().chain(recorded.and_then(|it| it.current));
            return known.find(is_ours).or(state.current);
        }
        if state.planner.as_deref() == Some(&self.address) || state.is_caught_up(table) {
            return state.current;
        }
        state.log.displaced().find(is_ours).or(state.current)
    }

    /// The snapshots that later versions have superseded, and that of the current version.
    pub(crate) fn served(&self) -> (&[HeldSnapshot], Option<HeldSnapshot>) {
        self.state.holds.served(self.state.current, &self.table.metadata)
    }

    /// The highest sequence number that the table is known to have given out.
    pub fn last_sequence_number(&self) -> i64 {
        self.table.metadata.last_sequence_number().max(self.state.table_sequence_number)
    }

    /// Where it may read its table's files, beside the folders that every table may use.
    pub fn folders(&self) -> TableFolders {
        self.accepted_folders().unwrap_or_else(|| self.table.storage.present_folders())
    }

    fn accepted_folders(&self) -> Option<TableFolders> {
        self.registration.notes.folders.as_ref().map(|it| it.folders(&self.table))
    }

    /// Keeps every read of this process from the table to those.
    fn confine_table(&self) {
        self.table.storage.accept(self.accepted_folders());
    }

    /// The address of the table's catalog.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Whether that address is bound.
    pub fn is_bound(&self) -> bool {
        self.registration.binding.has_address(&self.address)
    }

    /// Whether another index of this very table has taken the stamp from it, as where each of two
    /// addresses has one. It leaves the table to that one, or the two would take turns for ever.
    pub fn is_displaced(&self) -> bool {
        properties::have_displaced(&self.table, self.registration.id)
    }

    /// Whether the announced takeover counts only because the state file seems lost. To confirm it would
    /// void that file, so the stand-in is stored first, which fails if the file is there after all.
    pub(crate) fn presumes_a_takeover(&self) -> bool {
        let Self { registration, state, file, .. } = self;
        !file.is_whole && registration.notes.unconfirmed(state.current, state.generation).is_some()
    }

    /// A state file below this generation is an older one that was put back. The generation of an empty
    /// stand-in is only presumed, so it does not count.
    fn least_generation_of_its_file(&self) -> u64 {
        let Self { table, registration, state, file, .. } = self;
        match !file.is_whole && state.current.is_none() && state.replaced == 0 {
            true => stand_in(table, registration, registration.notes.least_generation).generation,
            false => state.generation,
        }
    }

    /// Whether the catalog has shown an older table than the one that the state was written for.
    pub(crate) fn has_older_table(&self) -> bool {
        self.state.is_ahead_of(&self.table)
    }

    /// Whether the catalog has lately gone back to an older table, so that nothing may be written.
    pub(crate) fn may_lag(&self) -> bool {
        self.receded.as_ref().is_some_and(|(_, since)| self.may_predate(*since))
            || (self.has_older_table()
                && !self.outranks_its_planner()
                && self.may_predate(self.file.known_since))
    }

    /// Whether the state was written at an address that yields the lease to ours. That may be a clone's, whose
    /// later commits say nothing of our catalog.
    fn outranks_its_planner(&self) -> bool {
        let rank = |address| self.registration.rank_of(address);
        let is_worse = |address| rank(address) > rank(&self.address);
        self.changes_catalog() && self.state.planner.as_deref().is_some_and(is_worse)
    }

    /// Whether the last read of the table may have missed what was committed at `time`. Only a later
    /// read shows that a lag has lasted, and time that passes without one does not.
    fn may_predate(&self, time: Instant) -> bool {
        self.table_read_at < time + LONGEST_CATALOG_LAG
    }

    /// Whether a snapshot that has a version, and is not in the table, has really expired.
    pub(crate) fn shows_expiry(&self) -> bool {
        !self.may_lag() && self.state.is_continued_by(&self.table) && !self.changes_catalog()
    }

    /// Whether the state was last written at an address that may lead to another catalog than ours.
    pub(crate) fn changes_catalog(&self) -> bool {
        self.state.planner.as_deref().is_some_and(|address| !self.is_same_catalog(address))
    }

    /// Whether `address` is known to lead to our catalog.
    fn is_same_catalog(&self, address: &str) -> bool {
        address == self.address()
            || (self.is_bound() && self.registration.binding.has_address(address))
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
}
