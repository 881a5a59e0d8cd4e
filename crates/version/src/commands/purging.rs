//! Removes the files of dropped indexes. That is final, and never happens while an indexer holds on to them.

use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Table, TableName};

use crate::error::{Error, Result};
use crate::index::find::indexes_of;
use crate::storage::registry_file::RegistryFile;
use crate::storage::store::IndexStore;
use crate::storage::upgrade::{self, Occasion};
use crate::stored::registry::{Life, Registration, Registry};
use crate::witness;

/// What is left to do for a table's dropped indexes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Remains {
    /// None has its files.
    Nothing,
    /// Their files are yet to be purged.
    Waiting,
    /// An objection to a purge has to be renewed, since a clone of the catalog may have made the drop.
    Disputed,
}

/// An `indexer`'s care for the indexes that were dropped from the table `name` or from its copies. It
/// purges those whose seven days are over.
pub async fn tend_drops(catalog: &Catalog, name: &TableName, indexer: ObjectId) -> Result<Remains> {
    let table = catalog.load(name).await?;
    let mut dropped = indexes_of(catalog, &table).await?;
    dropped.retain(|index| index.life.dropped_at_ms().is_some());
    let (due, waiting): (_, Vec<_>) = dropped.into_iter().partition(|index| index.life.is_over());
    let is_done = purge_all(catalog, &table, due).await?.is_empty() && waiting.is_empty();
    let mut remains = if is_done { Remains::Nothing } else { Remains::Waiting };
    for index in &waiting {
        if witness::object(catalog, &table, index, indexer).await? {
            remains = Remains::Disputed;
        }
    }
    Ok(remains)
}

/// Ends what [`tend_drops`] has disputed, for an `indexer` that stops. It would lapse as a lease does.
pub async fn withdraw_objections(
    catalog: &Catalog,
    name: &TableName,
    indexer: ObjectId,
) -> Result<()> {
    let table = catalog.load(name).await?;
    for index in indexes_of(catalog, &table).await?.iter().filter(|index| !index.is_live()) {
        witness::withdraw(&table, index, indexer).await?;
    }
    Ok(())
}

/// Returns the `indexes` that stay.
pub(crate) async fn purge_all(
    catalog: &Catalog,
    table: &Table,
    indexes: Vec<Arc<Registration>>,
) -> Result<Vec<Arc<Registration>>> {
    let mut staying = Vec::new();
    for index in indexes {
        let store = IndexStore::at(table.storage_for(&index.location), &index.location);
        let file = RegistryFile::beside(table, &index.location);
        let is_free = match upgrade::store(catalog, table, &file, Occasion::Change(index.id)).await
        {
            Err(Error::InUse(_)) => false,
            stored => stored.map(|()| true)?,
        };
        if !(is_free && purge(&file, &store, &index).await?) {
            staying.push(index);
        }
    }
    Ok(staying)
}

/// Ends `index` for good and removes its files. Says no if an indexer holds on to it, or if anything has
/// been decided about it since it was read.
pub(crate) async fn purge(
    file: &RegistryFile,
    store: &IndexStore,
    index: &Registration,
) -> Result<bool> {
    if index.life != Life::Purged && store.may_be_tended().await? {
        return Ok(false);
    }
    let decide = |registry: &mut Registry| {
        let stored = registry.get(index.id).map_or(index, |stored| stored);
        if stored.life == Life::Purged || !index.is_up_to(stored) {
            return Ok(stored.life == Life::Purged);
        }
        let mut purged = stored.with_copy(index);
        purged.end(Life::Purged);
        registry.put(purged);
        Ok(true)
    };
    let is_purged = file.update(decide).await?;
    if is_purged {
        store.purge().await?;
    }
    Ok(is_purged)
}
