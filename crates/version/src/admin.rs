//! Creates, alters and drops an index.

use std::time::Duration;

use bytes::Bytes;
use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Error as LakeError, Found, Storage, Table, TableName};
use uuid::Uuid;

use crate::definition::{is_folder_of, parent_of};
use crate::index::{encode, file_in, marker_of, parse};
use crate::orphans::id_of;
use crate::owner::Owner;
use crate::properties::{DEFINITION, DROPPING_PREFIX, PREFIX};
use crate::record::{commit_guarded, erase};
use crate::tags::{guard_post, may_tag, new_guard, tags};
use crate::{
    Definition, Error, Follower, Index, IndexSpec, IndexState, IndexStore, Result, Standing,
    properties,
};

/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);
/// How often a commit is tried before its caller hears of the failure.
const MAX_TRIES: u32 = 6;

/// The tables that have an index, sorted by name. It is cheap to call every second or so. After the
/// first call, a catalog with a quota gets one request for each `spacing`.
pub async fn indexed_tables(catalog: &Catalog, spacing: Duration) -> Result<Vec<TableName>> {
    Ok(catalog.indexed_tables(DEFINITION, spacing).await?)
}

/// Declares the index of a table, for the indexers to build. Declaring the same one again is fine.
///
/// If the catalog takes no commit from us, the table's marker holds the index's state instead.
pub async fn create(catalog: &Catalog, name: &TableName, spec: &IndexSpec) -> Result<Definition> {
    let mut written: Option<IndexState> = None;
    for tries in 1.. {
        let table = catalog.load(name).await?;
        let wanted = Definition::new(catalog, &table, spec)?;
        if let Standing::Owns(index) = Index::find(catalog, table.clone()).await? {
            let existing = index.state.pending.unwrap_or(index.state.definition);
            let parent = parent_of(&wanted.location);
            let is_there = parent.ends_with("/_lakepin") || existing.lies_under(parent);
            let declared = existing.with_newest_folding().without_shapes();
            let is_same = is_there && declared.is_like(&wanted.without_shapes());
            return is_same.then_some(existing).ok_or_else(|| Error::AlreadyIndexed(name.clone()));
        }
        // An earlier try may still land, so every try declares the same index.
        let is_first = written.is_none();
        let owner = Some(Owner::of(catalog, &table));
        let state =
            &*written.get_or_insert(IndexState { generation: 1, owner, ..IndexState::new(wanted) });
        let store = IndexStore::new(&table, &state.definition);
        if is_first {
            // This also finds a location that is unsupported or closed to us.
            store.storage().replace(&file_in(store.location()), encode(state), None).await?;
        }
        let declared = match name_in_table(catalog, &table, state).await {
            Err(LakeError::Denied(cause)) => {
                tracing::debug!(cause, "the catalog takes no commit");
                store.delete_all().await?;
                name_in_marker(catalog, &table, state).await
            }
            declared => declared.map_err(Error::from),
        };
        match declared {
            Ok(()) => return Ok(state.definition.clone()),
            Err(Error::Lake(error)) if is_worth_another_try(&error, tries) => {}
            Err(error) => return Err(error),
        }
    }
    unreachable!("the tries are counted")
}

/// Sets the index's properties. Where the table can have tags, a guard goes first, so that of two
/// commands that overlap only one succeeds.
async fn name_in_table(
    catalog: &Catalog,
    table: &Table,
    state: &IndexState,
) -> lakepin_lake::Result<()> {
    // A copy names the index of its original until now.
    let (inherited, table) = (properties::folder(table), guarded(catalog, table).await?);
    if properties::folder(&table) != inherited {
        return Err(LakeError::Conflict("another index was declared meanwhile".into()));
    }
    let mut updates = properties::replacing(&table, properties::of(state));
    updates.extend(next_guard(&table).filter(|_| has_guard(&table)));
    commit_guarded(catalog, &table, updates).await?;
    // An empty marker only lets running processes find the index sooner.
    if let Some(marker) = marker_of(catalog, &table) {
        table.storage_for(&marker).replace(&marker, Bytes::new(), None).await.ok();
    }
    Ok(())
}

/// The table with a guard for the next commit to assert, if it can have one.
async fn guarded(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let Some(guard) = next_guard(table).filter(|_| may_tag(table) && !has_guard(table)) else {
        return Ok(table.clone());
    };
    match catalog.commit(table, Vec::new(), vec![guard]).await {
        Err(LakeError::Denied(_)) => Ok(table.clone()),
        guarded => guarded,
    }
}

fn next_guard(table: &Table) -> Option<TableUpdate> {
    guard_post(table).map(|post| new_guard(table, 1, post))
}

fn has_guard(table: &Table) -> bool {
    tags(table).iter().any(|tag| tag.is_guard)
}

async fn name_in_marker(catalog: &Catalog, table: &Table, state: &IndexState) -> Result<()> {
    let marker = marker_of(catalog, table).expect("the index has a location");
    if let Standing::CopyOf(original) = Index::find(catalog, table.clone()).await? {
        let (name, remedy) = (&table.name, "allow commits, or give an --index-location of its own");
        let cause = format!("{name} is a copy of {original}, and the catalog takes no commit");
        return Err(Error::Invalid(format!("{cause}: {remedy}")));
    }
    let storage = table.storage_for(&marker);
    let taken = || LakeError::Conflict("another index was declared meanwhile".into());
    let replaced = match storage.get_if_changed(&marker, None).await? {
        Found::Changed(bytes, _) if parse(&marker, &bytes)?.is_some() => return Err(taken().into()),
        Found::Changed(_, revision) => Some(revision),
        _ => None,
    };
    storage.replace(&marker, encode(state), replaced.as_ref()).await?.ok_or_else(taken)?;
    Ok(())
}

fn is_worth_another_try(error: &LakeError, tries: u32) -> bool {
    matches!(error, LakeError::Conflict(_) | LakeError::CommitUnknown(_)) && tries < MAX_TRIES
}

/// Declares the definition that replaces the index's present one, which serves until the new one
/// is built. Asking for the present one calls off a pending change.
///
/// `edit` turns the latest definition into the wanted one. It runs again if another change gets in
/// between, so that none is lost. Returns the definitions before and after.
pub async fn alter(
    catalog: &Catalog,
    name: &TableName,
    edit: impl Fn(IndexSpec, &Table) -> Result<IndexSpec>,
) -> Result<(Definition, Definition)> {
    let mut first = None;
    let change = |state: &mut IndexState, table: &Table| {
        let latest = state.pending.as_ref().unwrap_or(&state.definition).clone();
        // After a write whose reply was lost, the edit is in the state already.
        if let Some((before, _)) = first.as_ref().filter(|(_, id)| *id == latest.id) {
            return Ok((Definition::clone(before), latest));
        }
        let altered =
            state.definition.altered(table, &edit(latest.spec(&table.metadata), table)?)?;
        if latest.is_like(&altered) {
            return Ok((latest.clone(), latest));
        }
        if state.current.is_none() {
            (state.definition, state.pending) = (altered, None);
        } else {
            state.pending = Some(altered).filter(|altered| !altered.is_like(&state.definition));
        }
        state.error = state.error.take().filter(|error| state.is_defined(error.definition));
        let after = state.pending.as_ref().unwrap_or(&state.definition).clone();
        first = Some((latest.clone(), after.id));
        Ok((latest, after))
    };
    Follower::open(catalog, name).await?.update(change).await
}

/// Removes the index's properties, tags and files. If it is interrupted, another call finishes it.
/// A copy of a table loses only the properties and tags that it has inherited.
pub async fn drop_index(catalog: &Catalog, name: &TableName) -> Result<()> {
    let mut table = catalog.load(name).await?;
    let is_copy = may_be_a_copy(catalog, &table).await?;
    let inherited = properties::folder(&table).filter(|_| is_copy);
    if our_keys(&table).next().is_none() {
        if is_copy {
            return Err(Error::NotIndexed(name.clone()));
        }
        // A catalog may have taken the guard of `index create`, and then refused its properties.
        match drop_unrecorded(catalog, &table).await {
            Ok(()) | Err(Error::NotIndexed(_)) if !tags(&table).is_empty() => {}
            dropped => return dropped,
        }
    }
    let mut tries = 0;
    while our_keys(&table).any(|key| !key.starts_with(DROPPING_PREFIX)) || !tags(&table).is_empty()
    {
        tries += 1;
        let erasing = async {
            // Without a guard, this commit could land late, and erase the next index.
            let table = guarded(catalog, &table).await?;
            let own = properties::folder(&table).filter(|it| inherited.as_ref() != Some(it));
            erase(catalog, &table, own.into_iter().map(reminder_of).collect()).await
        };
        match erasing.await {
            Ok(erased) if tries < MAX_TRIES => table = erased,
            Ok(_) => return Err(Error::Invalid("the index's properties keep coming back".into())),
            Err(error) if is_worth_another_try(&error, tries) => table = catalog.load(name).await?,
            Err(error) => return Err(error.into()),
        }
    }
    tokio::time::sleep(DROP_NOTICE).await;
    let removals: Vec<_> =
        our_keys(&table).filter(|key| key.starts_with(DROPPING_PREFIX)).cloned().collect();
    for location in removals.iter().filter_map(|key| table.metadata.properties().get(key)) {
        if is_folder_of(&table, location) {
            remove_files(&table.storage_for(location), table.metadata.uuid(), location).await?;
        }
    }
    if !removals.is_empty() {
        let removal = TableUpdate::RemoveProperties { removals };
        catalog.commit(&table, Vec::new(), vec![removal]).await?;
    }
    Ok(())
}

/// Whether another table may need the files of the index that `table` names.
async fn may_be_a_copy(catalog: &Catalog, table: &Table) -> Result<bool> {
    // An index can be dropped even if its properties no longer parse.
    if properties::recorded(table).is_err() {
        return Ok(false);
    }
    Ok(match Index::find(catalog, table.clone()).await? {
        Standing::CopyOf(_) => true,
        Standing::Owns(index) if index.is_recorded() => {
            let (mut state, address) = (index.state.clone(), catalog.fingerprint());
            state.settle(address);
            index.of_another_catalog().is_some() || !state.is_only_of(address)
        }
        _ => false,
    })
}

/// The marker first gives up the state for the folder's name alone, which a later call can read.
async fn drop_unrecorded(catalog: &Catalog, table: &Table) -> Result<()> {
    let not_indexed = || Error::NotIndexed(table.name.clone());
    let marker = marker_of(catalog, table).ok_or_else(not_indexed)?;
    let storage = table.storage_for(&marker);
    let bytes = match storage.get_if_changed(&marker, None).await {
        Ok(Found::Changed(bytes, _)) => bytes,
        Err(error) if error.is_transient() => return Err(error.into()),
        _ => return Err(not_indexed()),
    };
    let of_state = parse(&marker, &bytes)?.map(|state| state.definition.location);
    let folder = of_state.unwrap_or_else(|| String::from_utf8_lossy(&bytes).into_owned());
    if !is_folder_of(table, &folder) {
        return Err(not_indexed());
    }
    storage.put(&marker, folder.clone().into()).await?;
    tokio::time::sleep(DROP_NOTICE).await;
    remove_files(&table.storage_for(&folder), table.metadata.uuid(), &folder).await
}

/// Removes an index's folder, and the marker of its `table` unless that holds another index by now.
pub(crate) async fn remove_files(storage: &Storage, table: Uuid, folder: &str) -> Result<()> {
    let store = IndexStore::at(storage.clone(), folder);
    store.delete_all().await?;
    let marker = format!("{}/{table}.json", parent_of(folder));
    let is_this = |state: IndexState| id_of(&state.definition.location) == id_of(folder);
    match storage.get_if_changed(&marker, None).await {
        Ok(Found::Changed(bytes, _)) if parse(&marker, &bytes)?.is_none_or(is_this) => {
            storage.delete(&marker).await?;
            store.delete_empty_parents();
            Ok(())
        }
        Err(error) if error.is_transient() => Err(error.into()),
        _ => Ok(()),
    }
}

fn our_keys(table: &Table) -> impl Iterator<Item = &String> {
    table.metadata.properties().keys().filter(|key| key.starts_with(PREFIX))
}

/// The property that remembers an index's `folder` until that is removed.
fn reminder_of(folder: String) -> (String, String) {
    (format!("{DROPPING_PREFIX}{}", folder.rsplit('/').next().unwrap_or_default()), folder)
}
