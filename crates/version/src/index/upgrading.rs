//! The one step that takes an index of any earlier format to format 8.
//!
//! Until then, nodes serve it as it is, and the earlier release may go on indexing. The first indexer or
//! command that writes to it takes the step, and the next one finishes a step that was cut short:
//!
//! 1. Once no earlier indexer is left, the state file gets today's format. That stops any that comes back.
//! 2. One write of the registry makes all [other changes](upgraded), and notes that they were made.

pub(crate) mod tags;

use lakepin_lake::Catalog;

use crate::error::Result;
use crate::index::Index;
use crate::index::upgrading::tags::{EarlierRule, keep_given_names};
use crate::storage::old_indexers::require_none_on;
use crate::storage::upgrade::{self, Occasion};
use crate::stored::accepted::Accepted;
use crate::stored::log::versions::Versions;
use crate::stored::registry::{Registration, Registry};

impl Index {
    /// Whether any part of the step is still to be taken.
    pub(crate) fn awaits_upgrade(&self) -> bool {
        self.has_an_earlier_state() || !self.registration.is_of_format_8()
    }

    /// Whether earlier indexers can read its state.
    pub(super) fn has_an_earlier_state(&self) -> bool {
        self.awaits_migration() || self.state.earlier_format.is_some()
    }

    /// Whether its format has no registry.
    pub(crate) fn awaits_migration(&self) -> bool {
        self.source.old_states.contains_key(&self.registration.id)
    }

    /// Takes the step, unless that has been done.
    pub(crate) async fn store_upgrade(&self, catalog: &Catalog) -> Result<()> {
        match self.awaits_upgrade() {
            true => Box::pin(self.upgrade(catalog)).await,
            false => Ok(()),
        }
    }

    async fn upgrade(&self, catalog: &Catalog) -> Result<()> {
        let id = self.registration.id;
        // Earlier releases will refuse the whole registry, with the indexes of the table's copies.
        require_none_on(self.source.file.storage(), &self.source.registry).await?;
        if self.awaits_migration() {
            upgrade::store(catalog, &self.table, &self.source.file, Occasion::Change(id)).await?;
        } else {
            let stored = (&self.state, self.file.revision.as_ref());
            upgrade::store_state(&self.store, &self.table, stored).await?;
        }
        // The earlier release may have written until a moment ago.
        let index = Self::of(catalog, &catalog.load(&self.table.name).await?).await?;
        if index.registration.id != id {
            return Err(self.gone());
        }
        let log = Versions::load_what_is_left(&mut index.state.clone(), &index.store).await?;
        let change = |_: &mut Registry, stored: &mut Registration| {
            if !stored.is_of_format_8() {
                *stored = upgraded(&index.with_registration(stored), &log);
            }
            Ok(())
        };
        require_none_on(index.source.file.storage(), &index.source.registry).await?;
        index.write_registry(catalog, change).await.map(drop)
    }
}

/// The registration of an `index` with this `log` in format 8. An address that is not bound stores only
/// its notes.
fn upgraded(index: &Index, log: &Versions) -> Registration {
    let mut new = Registration::clone(&index.registration);
    if !new.is_of_format_7 {
        new.notes.folders.get_or_insert_with(|| Accepted::present(&index.table));
        EarlierRule::new(index, log).write_down(&mut new.notes);
    }
    keep_given_names(&mut new.notes, &index.table);
    new.raise_format();
    new
}
