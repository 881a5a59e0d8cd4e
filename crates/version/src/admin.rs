//! Creates, alters and drops an index.

use std::time::Duration;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Properties, Table, TableName};

use crate::commit::{Base, Committer};
use crate::definition::is_folder_of;
use crate::state::{DEFINITION, PREFIX};
use crate::{Definition, Error, IndexSpec, IndexState, IndexStore, Result, Timing, tags};

/// Starts the name of a property that holds the folder of a dropped index, until that is removed.
pub(crate) const DROPPING_PREFIX: &str = "lakepin.dropping.";
/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);

/// The tables that have an index, sorted by name. It is cheap to call every second or so.
pub async fn indexed_tables(catalog: &Catalog) -> Result<Vec<TableName>> {
    Ok(catalog.indexed_tables(DEFINITION, Duration::ZERO).await?)
}

/// Declares the index of a table, for the indexers to build. Declaring the same one again is fine.
pub async fn create(catalog: &Catalog, name: &TableName, spec: &IndexSpec) -> Result<Definition> {
    let mut committer = committer(catalog, name);
    loop {
        let table = catalog.load(name).await?;
        let definition = Definition::new(&table, spec)?;
        if let Some(state) = IndexState::of(&table)? {
            let existing = state.pending.unwrap_or(state.definition);
            let folder = |location: &str| location.rsplitn(3, '/').last().map(str::to_owned);
            let is_there = spec.location.is_none()
                || folder(&existing.location) == folder(&definition.location);
            let is_same = is_there && existing.is_like(&definition);
            return is_same.then_some(existing).ok_or_else(|| Error::AlreadyIndexed(name.clone()));
        }
        // Finds a location that is unsupported or closed to us now, and not first in an indexer.
        IndexStore::new(&table, &definition).list().await?;
        let state = IndexState::new(definition.clone());
        if committer.commit(&table, None, state, true).await?.is_some() {
            return Ok(definition);
        }
    }
}

/// Declares the definition that replaces the index's present one, which serves until the new one
/// is built. `spec` is the whole of it. Asking for the present one calls off a pending change.
pub async fn alter(catalog: &Catalog, name: &TableName, spec: &IndexSpec) -> Result<Definition> {
    if spec.location.is_some() {
        return Err(Error::Invalid("an index cannot move: drop it and create it again".into()));
    }
    let mut committer = committer(catalog, name);
    loop {
        let Base { table, state, .. } = committer.load().await?;
        let altered = state.definition.altered(&table, spec)?;
        let latest = state.pending.as_ref().unwrap_or(&state.definition);
        if latest.is_like(&altered) {
            return Ok(latest.clone());
        }
        let mut next = state.clone();
        if state.current.is_none() {
            (next.definition, next.pending) = (altered, None);
        } else {
            next.pending = Some(altered).filter(|altered| !altered.is_like(&state.definition));
        }
        let definition = next.pending.clone().unwrap_or_else(|| next.definition.clone());
        if committer.commit(&table, Some(&state), next, true).await?.is_some() {
            return Ok(definition);
        }
    }
}

/// Removes the index's properties, tags and files. If it is interrupted, another call finishes it.
pub async fn drop_index(catalog: &Catalog, name: &TableName) -> Result<()> {
    let mut committer = committer(catalog, name);
    let mut table = catalog.load(name).await?;
    if our_keys(&table).next().is_none() && tags(&table).is_empty() {
        return Err(Error::NotIndexed(name.clone()));
    }
    while our_keys(&table).any(|key| !key.starts_with(DROPPING_PREFIX)) || !tags(&table).is_empty()
    {
        if let Some(erased) = committer.erase(&table, folder_to_remove(&table)).await? {
            table = erased;
            break;
        }
        table = catalog.load(name).await?;
    }
    tokio::time::sleep(DROP_NOTICE).await;
    let removals: Vec<_> =
        our_keys(&table).filter(|key| key.starts_with(DROPPING_PREFIX)).cloned().collect();
    for location in removals.iter().filter_map(|key| table.metadata.properties().get(key)) {
        if is_folder_of(&table, location) {
            IndexStore::at(table.storage_for(location), location).delete_all().await?;
        }
    }
    if !removals.is_empty() {
        catalog
            .commit(&table, Vec::new(), vec![TableUpdate::RemoveProperties { removals }])
            .await?;
    }
    Ok(())
}

/// A person waits for these commits, and they are too rare to get in the way of writers.
fn committer(catalog: &Catalog, name: &TableName) -> Committer {
    let timing = Timing { commit_gap: Duration::ZERO, ..Timing::default() };
    Committer::new(catalog.clone(), name.clone(), timing)
}

fn our_keys(table: &Table) -> impl Iterator<Item = &String> {
    table.metadata.properties().keys().filter(|key| key.starts_with(PREFIX))
}

/// The property that remembers the index's folder. It does without the rest of the definition, so
/// that an index can be dropped even if its properties no longer parse.
fn folder_to_remove(table: &Table) -> Properties {
    let folder = || {
        let definition: serde_json::Value =
            serde_json::from_str(table.metadata.properties().get(DEFINITION)?).ok()?;
        let location = definition.get("location")?.as_str()?;
        Some((format!("{DROPPING_PREFIX}{}", location.rsplit('/').next()?), location.to_owned()))
    };
    folder().into_iter().collect()
}
