//! Finds the indexed tables, at a bounded cost however many the catalog holds.
//!
//! A table is indexed if it has a certain property, or if its [marker](crate::Catalog::marker_of) file lists an
//! index. Any other marker only says that the table is worth loading again.

mod home;
mod homes;
mod search;
mod seen;
mod survey;
mod tries;
mod vacancies;

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::Instant;

pub(crate) use self::homes::Homes;
pub(crate) use self::search::TableSearch;
use self::seen::{DiscoveredTable, KnownCatalog};
use crate::backend::listing::PARALLEL_LISTINGS;
use crate::loader::{Fetched, Loader, Remembered};
use crate::{Error, Result, Table, TableName};

const PARALLEL_VISITS: usize = 32;

/// What is known of a catalog's tables, from searches and from all other loads.
pub(crate) struct Discovery {
    loader: Arc<Loader>,
    known: Mutex<KnownCatalog>,
    /// Tells of the end of each task.
    progress: Notify,
    listings: Semaphore,
    visits: Semaphore,
}

impl Discovery {
    pub fn new(loader: Arc<Loader>) -> Self {
        Self {
            known: Mutex::new(KnownCatalog::new(loader.storages.needs_homes())),
            loader,
            progress: Notify::new(),
            listings: Semaphore::new(PARALLEL_LISTINGS),
            visits: Semaphore::new(PARALLEL_VISITS),
        }
    }

    /// The table of just this name, as it is now.
    pub async fn load(&self, name: &TableName) -> Result<Table> {
        let loaded = self.loader.fetch(name).await;
        if let Err(Error::NoSuchTable(_)) = loaded {
            self.forget(name);
        }
        self.remember(name, loaded?).await
    }

    /// Learns from a state that was loaded for another purpose.
    pub async fn remember(&self, name: &TableName, state: impl Into<Fetched>) -> Result<Table> {
        let Remembered { table, is_new } = self.loader.remember(name, state.into()).await?;
        if is_new {
            self.note(&table);
        }
        Ok(table)
    }

    fn note(&self, table: &Table) {
        let mut known = self.known.lock();
        let seen = known.tables.entry(table.name.clone()).or_default();
        seen.properties = table.metadata.properties().keys().cloned().collect();
        seen.note_metadata_file(&table.metadata_location);
    }

    pub fn pass_over(&self, table: &Table) {
        let now = (table.metadata_location.clone(), Instant::now());
        self.update(&table.name, |seen| seen.passed_over = Some(now));
    }

    fn forget(&self, name: &TableName) {
        let mut known = self.known.lock();
        if known.tables.contains_key(name) {
            known.forget(|other| other == name);
        }
    }

    fn update<T>(
        &self,
        name: &TableName,
        change: impl FnOnce(&mut DiscoveredTable) -> T,
    ) -> Option<T> {
        self.known.lock().tables.get_mut(name).map(change)
    }
}
