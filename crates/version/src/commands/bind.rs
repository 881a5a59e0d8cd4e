//! Says which table an index belongs to, where no rule can tell.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Table, TableName};

use crate::commands::choosing::finish_choice;
use crate::commands::stamping::{attach, gets_its_stamp, prepare};
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::{Standing, indexes_of, indexes_within, load_as_listed};
use crate::index::past::last_stamp;
use crate::index::upgrading::tags::doubts_on_return;
use crate::metadata::locations::homes_of;
use crate::rules::lookup::is_at_home;
use crate::rules::properties;
use crate::storage::registries::{Reach, restore_registries};
use crate::storage::registry_file::RegistryFile;
use crate::storage::state_file::{StateContents, file_in};
use crate::storage::upgrade;
use crate::storage::upgrade::Occasion;
use crate::stored::consent::Consent;
use crate::stored::registry::{Binding, Life, Registration, Registry};

/// What [`bind`] is asked for.
#[derive(Debug, Clone, Copy, Default)]
pub struct BindOptions {
    /// The index, if the table could have several.
    pub index: Option<ObjectId>,
    /// Whether the other addresses of the catalog stay bound.
    pub adds: bool,
    /// As [for a drop](crate::DropOptions::names_location), unless `index` is given.
    pub names_location: bool,
}

/// Binds an index to the table `name` at this catalog's address, and stamps the table if it may. That undoes
/// a drop, and rebuilds nothing. Returns the index as it was before.
pub async fn bind(
    catalog: &Catalog,
    name: &TableName,
    options: BindOptions,
) -> Result<Arc<Registration>> {
    let table = load_as_listed(catalog, name).await?;
    let (name, address) = (&table.name, catalog.fingerprint());
    restore_registries(catalog, &table).await?;
    let chosen =
        choose(&table, address, candidates(catalog, &table, options.index).await?, options.index)?;
    if let Some(named) = catalog.index_location_of(table.metadata.location())
        && options.names_location
        && options.index.is_none()
        && !chosen.latest().lies_under(&named)
    {
        return Err(Error::Invalid(format!(
            "the index that {name} would get lies in {}, and not under {named}: if you mean it, give \
             --index {}",
            chosen.location, chosen.id
        )));
    }
    if !is_at_home(&homes_of(&table, true), &chosen) {
        return Err(Error::Invalid(format!(
            "{name} shares no folder with the table of that index, which describes other files: give \
             it its own with `lakepin index create`"
        )));
    }
    let file = RegistryFile::beside(&table, &chosen.location);
    upgrade::store(catalog, &table, &file, Occasion::Bind(chosen.id)).await?;
    let generation = generation_of(&table, &chosen).await?;
    let mut planned = Registration::clone(&chosen);
    rebind(&mut planned, &table, address, options.adds);
    prepare(catalog, &table, &mut planned).await?;
    let former = former_index(catalog, &table, chosen.id).await?;
    let (former, former_elsewhere) = match former {
        Some(it) if RegistryFile::beside(&table, &it.location).location() != file.location() => {
            (None, Some(it).filter(|it| it.binding.has_address(address)))
        }
        former => (former, None),
    };
    let doubts = doubts_on_return(catalog, &table, &chosen).await?;
    let decide = |registry: &mut Registry| {
        let stored = registry.with_record(&chosen).get(chosen.id).cloned();
        let mut index = stored
            .filter(|it| it.life != Life::Purged)
            .map(Arc::unwrap_or_clone)
            .ok_or_else(|| Error::NotIndexed(name.clone().into()))?;
        rebind(&mut index, &table, address, options.adds);
        index.binding.waived_generation = generation;
        index.notes = index.notes.with_those_of(&doubts);
        index.notes.databases.extend(planned.notes.databases.clone());
        index.notes.homes.extend(planned.notes.homes.iter().cloned());
        if let Some(former) = &former {
            registry.supersede(former, index.id, address);
        }
        registry.put(index.clone());
        Ok(index)
    };
    let bound = file.update(decide).await?;
    if let Some(former) = &former_elsewhere {
        let supersede = |registry: &mut Registry| {
            registry.supersede(former, bound.id, address);
            Ok(())
        };
        RegistryFile::beside(&table, &former.location).update(supersede).await?;
    }
    if !attach(&bound.consenting(catalog), &table, &bound).await? {
        return Err(Error::Invalid(format!(
            "{name} names another index, and no commit has changed that: run `lakepin index bind \
             {name} --index {}` again with the right to commit",
            chosen.id
        )));
    }
    match Box::pin(finish_choice(catalog, &Index::load(catalog, name).await?)).await {
        // An indexer does that once the earlier ones have stopped.
        Ok(_) | Err(Error::InUse(_)) => Ok(chosen),
        Err(error) => Err(error),
    }
}

/// A consent ends here if the table no longer shows it, since it could not tell against it once it has another stamp.
fn rebind(index: &mut Registration, table: &Table, address: &str, adds: bool) {
    index.bind(table.name.clone(), address, adds);
    let Binding { commits, expects_a_stamp, .. } = index.binding;
    if properties::stamp(table).is_none() && matches!(commits, Consent::On(_)) {
        index.choose(Consent::Off, false);
    } else if expects_a_stamp != gets_its_stamp(index, table, address) {
        index.choose(commits, !expects_a_stamp);
    }
}

/// The indexes to choose from. The registries of other addresses are read only if the index that was
/// asked for, or else one of this name and address, is not found without them.
async fn candidates(
    catalog: &Catalog,
    table: &Table,
    wanted: Option<ObjectId>,
) -> Result<Vec<Arc<Registration>>> {
    let near = indexes_of(catalog, table).await?;
    let is_meant = |it: &Arc<Registration>| match wanted {
        Some(id) => it.id == id,
        None => it.life != Life::Purged && it.binding.is_to(&table.name, catalog.fingerprint()),
    };
    if near.iter().any(is_meant) {
        Ok(near)
    } else {
        indexes_within(Reach::All, catalog, table).await
    }
}

/// The index that indexers follow `table` for, unless that is the `chosen` one.
async fn former_index(
    catalog: &Catalog,
    table: &Table,
    chosen: ObjectId,
) -> Result<Option<Arc<Registration>>> {
    if properties::stamp(table) == Some(chosen) {
        return Ok(None);
    }
    let Standing::Owns(index) = Index::find(catalog, table.clone()).await? else { return Ok(None) };
    let is_former = index.registration.id != chosen
        && Some(index.registration.id) == last_stamp(table).await?
        && index.right(catalog).await?.is_followed();
    Ok(is_former.then_some(index.registration))
}

async fn generation_of(table: &Table, index: &Registration) -> Result<u64> {
    let file = file_in(&index.location);
    let (contents, _) = StateContents::read(&table.storage_for(&file), &file).await?;
    Ok(contents.state.map_or(0, |state| state.generation))
}

/// The `wanted` index. Without one, the index that the stamp or the name points at, or else the one
/// that was last dropped from this name, or else the only one. A clone has its original's name, so
/// another address's index goes by that only if this address has none.
fn choose(
    table: &Table,
    address: &str,
    mut indexes: Vec<Arc<Registration>>,
    wanted: Option<ObjectId>,
) -> Result<Arc<Registration>> {
    let (name, stamp) = (&table.name, properties::stamp(table));
    indexes.retain(|index| index.life != Life::Purged);
    let is_own = |it: &Registration| it.binding.is_to(name, address);
    let has_own = indexes.iter().any(|it| is_own(it));
    let is_named = |it: &Registration| if has_own { is_own(it) } else { it.binding.has_name(name) };
    if indexes.is_empty() {
        return Err(Error::NotIndexed(name.clone().into()));
    }
    let is_meant = |index: &&Arc<Registration>| match wanted {
        Some(id) => index.id == id,
        None => Some(index.id) == stamp || (index.is_live() && is_named(index)),
    };
    let mut meant = indexes.iter().filter(is_meant).collect_vec();
    if meant.is_empty() && wanted.is_none() {
        let dropped = indexes.iter().filter(|index| is_named(index));
        let last = dropped.max_by_key(|index| index.life.dropped_at_ms());
        meant = last.map_or_else(|| indexes.iter().collect(), |last| vec![last]);
    }
    meant.into_iter().exactly_one().cloned().map_err(|_| {
        let choices = indexes.iter().map(|index| describe(index)).join("; ");
        Error::Invalid(format!(
            "choose with `lakepin index bind {name} --index ID` from: {choices}"
        ))
    })
}

fn describe(index: &Registration) -> String {
    let state = match &index.binding.name {
        _ if !index.is_live() => "dropped".to_owned(),
        Some(name) => format!("bound to {name}"),
        None => "bound to no table".to_owned(),
    };
    format!("{}, created in {} and {state}", index.id, index.created_in)
}
