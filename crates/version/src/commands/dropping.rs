//! Drops an index, and later removes its files.
//!
//! A drop is a decision in the registry, which `bind` can undo. Only a *purge* is final, and none
//! happens while an indexer holds on to the index.

use std::sync::Arc;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};
use tokio::time::{Instant, sleep};

use crate::commands::stamping::{has_consent, has_traces, no_consent, reloaded, strip};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::Standing;
use crate::rules::properties;
use crate::storage::registries::indexes_of;
use crate::storage::registry_file::RegistryFile;
use crate::storage::store::IndexStore;
use crate::storage::upgrade;
use crate::storage::upgrade::Occasion;
use crate::stored::registry::{Life, Registration, Registry};
use crate::times::{LEASE_LIFE, wall_clock_ms};
use crate::witness;

/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);

/// What [`drop_index`] has done.
#[derive(Debug, Clone, Default)]
pub struct Dropped {
    /// The dropped indexes of the table that still have their files.
    pub staying: Vec<Arc<Registration>>,
    /// Whether the table keeps the index's properties and tags, since no commit was possible.
    pub leaves_traces: bool,
}

/// Drops the index of the table `name`, and removes its properties and tags. A copy of a table loses
/// only those that it has inherited. If the call is interrupted, another finishes it.
///
/// If it `purges`, it also removes the files of the table's dropped indexes, but for those that an
/// indexer holds on to.
pub async fn drop_index(catalog: &Catalog, name: &TableName, purges: bool) -> Result<Dropped> {
    let table = catalog.load(name).await?;
    let mut stamp = properties::stamp(&table);
    let (has_dropped, is_copy) = match Index::find(catalog, table.clone()).await? {
        Standing::Owns(index) => {
            if stamp != Some(index.registration.id)
                && stamp != properties::stamp(&reloaded(catalog, &table).await?)
            {
                return Err(LakeError::Conflict(
                    "the table has got another index meanwhile".into(),
                )
                .into());
            }
            index.require_decision(catalog).await?;
            let life = Life::Dropped { at_ms: wall_clock_ms() };
            let end = |index: &mut Registration| {
                index.end(life);
                Ok(())
            };
            match index.decide(catalog, end).await {
                // The reply to our write was lost, or another call was quicker.
                Ok(_) | Err(Error::NotIndexed(_)) => stamp = stamp.or(Some(index.registration.id)),
                Err(error) => return Err(error),
            }
            (true, false)
        }
        standing => (false, matches!(standing, Standing::CopyOf(_))),
    };
    let mut dropped = indexes_of(catalog, &table).await?;
    dropped.retain(|it| {
        !it.is_live()
            && it.binding.has_name(&table.name)
            && it.binding.has_address(catalog.fingerprint())
    });
    let is_own = has_dropped || (!is_copy && !dropped.is_empty() && (purges || has_traces(&table)));
    let may_commit =
        has_consent(catalog, &table, dropped.iter().filter(|_| is_own).map(|it| &**it));
    if !is_own && !has_traces(&table) {
        return Err(Error::NotIndexed(table.name.into()));
    } else if !is_own && !may_commit {
        return Err(no_consent(&table, "turn that property off first"));
    }
    let unstamp = async || match may_commit {
        true => match strip(catalog, &table, stamp).await {
            Err(Error::Lake(LakeError::Denied(_))) if is_own => Ok(false),
            outcome => outcome.map(|()| true),
        },
        false => Ok(!has_traces(&table)),
    };
    let leaves_traces = !unstamp().await?;
    if purges && !dropped.is_empty() {
        let until = Instant::now() + LEASE_LIFE + DROP_NOTICE;
        sleep(DROP_NOTICE).await;
        dropped = purge_all(catalog, &table, dropped).await?;
        while !dropped.is_empty() && Instant::now() < until {
            sleep(DROP_NOTICE / 4).await;
            // An indexer's last commit may have landed after ours.
            if !leaves_traces {
                unstamp().await?;
            }
            dropped = purge_all(catalog, &table, dropped).await?;
        }
    }
    dropped.retain(|index| index.life != Life::Purged);
    Ok(Dropped { staying: dropped, leaves_traces })
}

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
async fn purge_all(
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
    if index.life != Life::Purged && store.is_tended().await? {
        return Ok(false);
    }
    let decide = |registry: &mut Registry| {
        let mut stored = registry.get(index.id).map_or(index, |stored| stored).clone();
        if stored.life == Life::Purged || stored.revision > index.revision {
            return Ok(stored.life == Life::Purged);
        }
        stored.revision = index.revision;
        stored.end(Life::Purged);
        registry.put(stored);
        Ok(true)
    };
    let is_purged = file.update(decide).await?;
    if is_purged {
        store.purge().await?;
    }
    Ok(is_purged)
}
