//! Serves and stores the indexes of earlier formats, as [`lakepin_migrate`] gives them.
//!
//! Until an index is stored in today's format, every process migrates it in memory, and the earlier
//! release may go on indexing. Each index of a registry is stored by itself, through its own table.

use std::collections::BTreeMap;

use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Revision, Table};
use lakepin_migrate::{Depth, Migrated, OldIndex, OldRegistry, gather, migrate};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::error::{Error, Result, contended};
use crate::metadata::locations::homes_of;
use crate::rules::lookup::is_at_home;
use crate::storage::old_indexers::{outwait, require_no_planner};
use crate::storage::registry_file::RegistryFile;
use crate::storage::state_file::{StateContents, file_in};
use crate::storage::store::IndexStore;
use crate::stored::encoding::{WORK_FORMAT, encode};
use crate::stored::entry::VersionEntry;
use crate::stored::log::StoredChunk;
use crate::stored::registry::{Registration, Registry};
use crate::stored::state::{IndexState, IndexerError};

const MAX_TRIES: usize = 6;

/// A registry with the indexes that it does not hold yet, and their states.
pub(crate) struct Upgraded {
    pub registry: Registry,
    pub states: BTreeMap<ObjectId, IndexState>,
}

/// A migrated index. It is also its first state file, whose write stops the earlier release, and from
/// which the registry is written even if the writer dies in between.
#[derive(Serialize, Deserialize)]
struct Migration {
    state: IndexState,
    registration: Registration,
}

/// What is about to be written to a registry.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Occasion {
    /// A new index.
    Create,
    /// A change to this one.
    Change(ObjectId),
    /// A `bind` of this one, which says whose definition counts.
    Bind(ObjectId),
}

/// Migrates in memory, unless no index of an earlier format lies beside `file`. If that no longer has the
/// `known` revision, another process may just have stored the migration, and that is returned.
pub(crate) async fn read(
    catalog: &Catalog,
    table: &Table,
    file: &RegistryFile,
    known: Option<&Revision>,
) -> Result<Option<Upgraded>> {
    let depth = if catalog.is_command() { Depth::History } else { Depth::States };
    let marker = gather(catalog, table, file.location(), depth).await?;
    let mut upgraded = Upgraded::begun_in(file, &marker, catalog.fingerprint()).await?;
    for old in &marker.indexes {
        let migrated = migrate(old, table, catalog.fingerprint());
        let mut new = Migration::of(table, file, old, &migrated).await?;
        if migrated.is_in_doubt && new.state.earlier_format.is_some() && catalog.is_command() {
            let (definition, message) = (new.registration.latest().id, doubt(table));
            new.state.error = Some(IndexerError { definition, message });
        }
        upgraded.add(new, catalog.fingerprint());
    }
    let is_stored = marker.registry.is_some() && marker.revision.as_ref() != known;
    let has_news = is_stored || !upgraded.states.is_empty() || !marker.earlier.is_empty();
    Ok(has_news.then_some(upgraded))
}

/// Makes `file` a registry that holds the index of the `occasion`, and remembers the others.
pub(crate) async fn store(
    catalog: &Catalog,
    table: &Table,
    file: &RegistryFile,
    occasion: Occasion,
) -> Result<()> {
    for _ in 0..MAX_TRIES {
        if try_to_store(catalog, table, file, occasion).await? {
            return Ok(());
        }
    }
    Err(contended(file.location()).into())
}

async fn try_to_store(
    catalog: &Catalog,
    table: &Table,
    file: &RegistryFile,
    occasion: Occasion,
) -> Result<bool> {
    let marker = gather(catalog, table, file.location(), Depth::History).await?;
    let mut upgraded = Upgraded::begun_in(file, &marker, catalog.fingerprint()).await?;
    for old in &marker.indexes {
        let is_bound = occasion == Occasion::Bind(old.id);
        if !(is_bound || occasion == Occasion::Change(old.id) || old.is_in_marker) {
            upgraded.registry.unmigrated.insert(old.folder.clone());
            continue;
        }
        let migrated = migrate(old, table, catalog.fingerprint());
        let mut new = Migration::of(table, file, old, &migrated).await?;
        if new.state.earlier_format.is_some() {
            let store = IndexStore::at(table.storage_for(&old.folder), &old.folder);
            require_no_planner(&store, &table.name).await?;
            if migrated.is_in_doubt && !is_bound {
                return Err(Error::Invalid(doubt(table)));
            }
            outwait(&store, &table.name, !new.state.is_caught_up(table)).await?;
            let aside: Vec<VersionEntry> = parse(&migrated.aside)?;
            if !aside.is_empty() {
                new.state.log.set_aside(store.keep_header(&StoredChunk::of(aside)).await?);
            }
            new.state.replaced = new.state.generation;
            new.state.generation += 1;
            // Where the marker holds the state, it is the write of the registry that counts.
            let bytes = match old.is_in_marker {
                true => StateContents::of(new.state.clone()).encode(),
                false => encode(WORK_FORMAT, &new),
            };
            let location = file_in(&old.folder);
            if store.storage().replace(&location, bytes, old.revision.as_ref()).await?.is_none() {
                return Ok(false);
            }
        }
        upgraded.add(new, catalog.fingerprint());
    }
    let found = registry_in(&marker);
    Ok(upgraded.registry == found
        || file.replace(&found, &upgraded.registry, marker.revision.as_ref()).await?)
}

/// Stores a `state` of formats 5 to 7, whose file has this `revision`, in today's. That stops the earlier
/// indexers. One that stands in for a lost file is left to the next planner.
pub(crate) async fn store_state(
    store: &IndexStore,
    table: &Table,
    (state, revision): (&IndexState, Option<&Revision>),
) -> Result<()> {
    let location = file_in(store.location());
    let is_stored = async || {
        let (contents, _) = StateContents::read(store.storage(), &location).await?;
        Result::Ok(contents.state.is_some_and(|it| it.earlier_format.is_none()))
    };
    if is_stored().await? {
        return Ok(());
    }
    outwait(store, &table.name, !state.is_caught_up(table)).await?;
    if state.earlier_format.is_none() {
        return Ok(());
    }
    let (replaced, generation) = (state.generation, state.generation + 1);
    let bytes = StateContents::of(IndexState { replaced, generation, ..state.clone() }).encode();
    if store.storage().replace(&location, bytes, revision).await?.is_some() || is_stored().await? {
        return Ok(());
    }
    Err(Error::InUse(table.name.clone()))
}

impl Upgraded {
    /// The registry in `marker`, with the indexes of which only the state file was written.
    async fn begun_in(file: &RegistryFile, marker: &OldRegistry, address: &str) -> Result<Self> {
        let mut upgraded = Self { registry: registry_in(marker), states: BTreeMap::new() };
        upgraded.registry.unmigrated.clear();
        upgraded.registry.earlier.extend(marker.earlier.iter().cloned());
        for begun in &marker.begun {
            upgraded.add(parse::<Migration>(begun)?.with_later_decisions(file).await?, address);
        }
        Ok(upgraded)
    }

    fn add(&mut self, Migration { state, registration }: Migration, address: &str) {
        self.states.insert(registration.id, state);
        self.registry.add_migrated(registration, address);
    }
}

impl Migration {
    /// The `old` index as it was `migrated`, unless it is stored in today's format by now.
    async fn of(
        table: &Table,
        file: &RegistryFile,
        old: &OldIndex,
        migrated: &Migrated,
    ) -> Result<Self> {
        let mut new =
            Self { state: parse(&migrated.state)?, registration: parse(&migrated.registration)? };
        // Earlier formats noted only the last location, and a restore can bring back any other.
        let (shown, index) = (homes_of(table, true), &mut new.registration);
        if !index.notes.homes.is_empty()
            && index.binding.has_name(&table.name)
            && is_at_home(&shown, index)
        {
            index.notes.homes.extend(shown);
        }
        let stored = old
            .upgraded
            .as_ref()
            .map(|json| StateContents::parse(&old.folder, json.to_string().as_bytes()));
        let stored = stored.transpose()?.and_then(|contents| contents.state);
        let stored = stored.map(|state| IndexState { earlier_format: None, ..state });
        let Some(state) = stored.filter(|it| it.generation > new.state.generation) else {
            new.state.earlier_format = Some(old.format);
            return new.with_later_decisions(file).await;
        };
        // It was stored just now, or else the registry has lost it since.
        let registered = file.read().await?.get(old.id).map(|it| Registration::clone(it));
        let registration = registered.or(file.copy(&old.folder).await?).unwrap_or(new.registration);
        Ok(Self { state, registration })
    }

    /// If the migration was stored before and is lost, the copy in its folder has what was decided since.
    async fn with_later_decisions(self, file: &RegistryFile) -> Result<Self> {
        let copy = file.copy(&self.registration.location).await?;
        let copy = copy.filter(|it| it.has_news_for(&self.registration));
        Ok(Self { registration: copy.unwrap_or(self.registration), state: self.state })
    }
}

fn registry_in(marker: &OldRegistry) -> Registry {
    marker
        .registry
        .as_ref()
        .and_then(|it| parse(it).ok())
        .filter(Registry::is_sound)
        .unwrap_or_default()
}

fn parse<T: DeserializeOwned>(json: &Value) -> Result<T> {
    T::deserialize(json)
        .map_err(|cause| Error::Invalid(format!("cannot read an earlier release's index: {cause}")))
}

fn doubt(Table { name, .. }: &Table) -> String {
    format!(
        "the index of {name} cannot be upgraded yet, since a clone or an earlier address of the catalog \
         has given it another definition: run `lakepin index bind {name}` in the catalog whose \
         definition counts"
    )
}
