//! Drops an index.
//!
//! One commit erases the index's properties and tags, and leaves a *reminder* that names its folder.
//! A process at the index's own catalog address then replaces the state with a tombstone. Only that
//! allows the files to be removed, and it stays, so that the index can never come back.

use std::time::Duration;

use iceberg::TableUpdate;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Storage, Table, TableName};
use tokio::time::Instant;
use uuid::Uuid;

use crate::admin::{MAX_TRIES, confirm, guarded, is_worth_another_try};
use crate::copies::{spare_its_twins, spare_the_original, twin_with};
use crate::definition::is_folder_of;
use crate::given_up::{note_drop, note_parting};
use crate::owner::original;
use crate::properties::{DROPPING_PREFIX, PREFIX, is_mark};
use crate::record::erase;
use crate::state_file::{Contents, file_in, is_same_index, marker_beside, marker_of};
use crate::store::LEASE_LIFE;
use crate::tags::tags;
use crate::{Error, Index, IndexState, IndexStore, Result, Standing, properties};

/// Running indexers and nodes learn of a drop within this time, and use its files until then.
const DROP_NOTICE: Duration = Duration::from_secs(2);

/// Removes the index's properties, tags and files. If it is interrupted, another call finishes it.
/// A copy of a table loses only the properties and tags that it has inherited.
///
/// Returns the folders whose files stay, since another catalog may use them.
pub async fn drop_index(catalog: &Catalog, name: &TableName) -> Result<Vec<String>> {
    let table = catalog.load(name).await?;
    // An index can be dropped even if its properties no longer parse.
    let standing = match properties::recorded(&table) {
        Ok(_) => Index::find(catalog, table.clone()).await?,
        Err(_) => Standing::Unindexed,
    };
    let (own, state) = match yielding_to_twins(catalog, standing).await? {
        Standing::Owns(index) if index.is_recorded() => {
            // The marker was read after the table, and may lead to an index that is younger than the call.
            let named = properties::folder(&table);
            if named.as_deref() != Some(index.store.location())
                && properties::folder(&catalog.load(name).await?) != named
            {
                return Err(Error::Invalid(format!("{name} has got another index meanwhile")));
            }
            (Some(index.store.location().to_owned()), Some(index.state))
        }
        Standing::Owns(index) => return drop_unrecorded(catalog, &index).await,
        Standing::CopyOf(_) if our_keys(&table).next().is_none() && tags(&table).is_empty() => {
            return Err(Error::NotIndexed(name.clone()));
        }
        Standing::CopyOf(original) => {
            spare_the_original(catalog, &table, &original)?;
            (None, None)
        }
        Standing::Unindexed => {
            // A catalog may have taken the guard of `index create`, and then refused its properties.
            let has_remains = our_keys(&table).next().is_some() || !tags(&table).is_empty();
            let was_dropping = match marker_of(catalog, &table) {
                Some(marker) => finish_unrecorded(&table, &marker).await?,
                None => false,
            };
            if !was_dropping && !has_remains {
                return Err(Error::NotIndexed(name.clone()));
            }
            if has_remains {
                spare_its_twins(catalog, &table).await?;
            }
            (properties::folder(&table).filter(|it| is_folder_of(&table, it)), None)
        }
    };
    let erased = erase_all(catalog, table.clone(), own.clone()).await?;
    if own.is_none() {
        note_parting(catalog, &table, &erased).await?;
    }
    remove_reminded(catalog, &erased, state.as_ref()).await
}

/// Until the state names a renamed table, a copy of that has as good a claim, so each counts as the other's.
async fn yielding_to_twins(catalog: &Catalog, standing: Standing) -> Result<Standing> {
    if let Standing::Owns(index) = &standing
        && index.is_recorded()
        && index.state.owner.as_ref().is_some_and(|owner| !owner.is(&index.table))
        && let Some(twin) = twin_with(catalog, &index.table, index.store.location()).await?
    {
        return Ok(Standing::CopyOf(twin));
    }
    Ok(standing)
}

/// Erases what `table` holds of the index that it names now, and leaves a reminder of `own`.
async fn erase_all(catalog: &Catalog, mut table: Table, own: Option<String>) -> Result<Table> {
    let (name, named) = (table.name.clone(), properties::folder(&table));
    let has_remains = |table: &Table| {
        let folder = properties::folder(table);
        let has_successor = folder.is_some() && folder != named && folder != own;
        let is_erased = our_keys(table).all(|key| is_reminder(key) || is_mark(key));
        !has_successor && (!is_erased || !tags(table).is_empty())
    };
    let lacks_reminder = |table: &Table| own.as_ref().is_some_and(|it| !has_given_up(table, it));
    let mut tries = 0;
    while has_remains(&table) || (tries == 0 && lacks_reminder(&table)) {
        tries += 1;
        let erasing = async {
            let guarded = guarded(catalog, &table).await?;
            if properties::folder(&guarded) != properties::folder(&table) {
                return Err(LakeError::Conflict("the index was changed meanwhile".into()));
            }
            // Without a guard this commit may land late, and erase the next index. Its reminder then
            // sends readers to the marker, so no other commit may remove that one.
            let key = format!("{DROPPING_PREFIX}{}", ObjectId::random());
            // The marks still tell whose the state is.
            let mut remains = properties::marks(&guarded);
            remains.insert(key, own.clone().unwrap_or_default());
            erase(catalog, &guarded, remains).await
        };
        match erasing.await {
            Ok(erased) if tries < MAX_TRIES => table = erased,
            Ok(_) => return Err(Error::Invalid("the index's properties keep coming back".into())),
            Err(error) if is_worth_another_try(&error, tries) => {
                table = catalog.load(&name).await?
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(table)
}

/// Removes the files of which `table` has reminders, and then those. Returns the folders that stay.
async fn remove_reminded(
    catalog: &Catalog,
    table: &Table,
    state: Option<&IndexState>,
) -> Result<Vec<String>> {
    let store_of = |folder: &str| IndexStore::at(table.storage_for(folder), folder);
    let is_own = |folder: &&String| is_folder_of(table, folder);
    for folder in reminders(table).map(|(_, folder)| folder).filter(is_own) {
        let began = Instant::now();
        while !bury(catalog, &table.name, &store_of(folder), state).await?
            && began.elapsed() <= LEASE_LIFE + DROP_NOTICE
        {
            tokio::time::sleep(DROP_NOTICE / 8).await;
        }
    }
    // An indexer at another address may write the tombstone meanwhile.
    tokio::time::sleep(DROP_NOTICE).await;
    let (mut removals, mut staying) = (Vec::new(), Vec::new());
    for (key, folder) in reminders(table) {
        if !is_own(&folder) || remove_files(&store_of(folder), table.metadata.uuid()).await? {
            removals.push(key.clone());
        } else if !staying.contains(folder) {
            note_drop(catalog, table, folder).await?;
            staying.push(folder.clone());
        }
    }
    if staying.is_empty() && properties::folder(table).is_none() {
        removals.extend(properties::marks(table).into_keys());
    }
    // If our commit was late, only its reminder still leads to the next index.
    if properties::folder(table).is_none()
        && let Standing::Owns(next) = Index::find(catalog, table.clone()).await?
        && next.is_recorded()
    {
        confirm(catalog, table, &next.state).await?;
    }
    if !removals.is_empty() {
        let removal = TableUpdate::RemoveProperties { removals };
        catalog.commit(table, Vec::new(), vec![removal]).await?;
    }
    Ok(staying)
}

/// Finishes a drop of the index in `store` from the table `name`, if there was one, and removes
/// what was written to its folder since. Without a drop it changes nothing.
pub async fn finish_drop(catalog: &Catalog, name: &TableName, store: &IndexStore) -> Result<()> {
    bury(catalog, name, store, None).await?;
    store.remove_if_dropped().await.map(drop)
}

/// Writes the tombstone, if the index's own table has a reminder of it and no other catalog is known
/// to use it. `last_known` stands in for a state file that is lost.
///
/// Returns false if it has to wait for a planner. One of this catalog leaves as soon as it sees the
/// reminder. One that stays has a table without it, so ours is a clone whose address is the same.
async fn bury(
    catalog: &Catalog,
    name: &TableName,
    store: &IndexStore,
    last_known: Option<&IndexState>,
) -> Result<bool> {
    let (folder, file) = (store.location(), file_in(store.location()));
    let (contents, revision) = Contents::read(store.storage(), &file).await?;
    let is_dropped = contents.has_dropped(folder);
    let last_known = last_known.filter(|it| is_same_index(&it.definition.location, folder));
    let state = contents.state_of(folder).or(last_known.cloned());
    let Some(state) = state.filter(|_| !is_dropped) else { return Ok(true) };
    let table = match catalog.load(name).await {
        Err(LakeError::NoSuchTable(_)) => return Ok(true),
        table => table?,
    };
    if !has_given_up(&table, folder) || !is_only_of(catalog, &table, &state).await? {
        return Ok(true);
    }
    let tombstone = Contents::tombstone(folder).encode();
    Ok(!store.is_tended().await?
        && store.storage().replace(&file, tombstone, revision.as_ref()).await?.is_some())
}

/// Whether nothing suggests that the index serves another table than `table`, or another catalog.
/// A table that lacks commits which the index has seen may be in a clone whose address is the same.
async fn is_only_of(catalog: &Catalog, table: &Table, state: &IndexState) -> Result<bool> {
    Ok(state.is_only_for(catalog.fingerprint(), table)
        && state.is_continued_by(table)
        && original(catalog, table, state).await?.is_none())
}

/// Drops an index whose state is in its table's marker.
async fn drop_unrecorded(catalog: &Catalog, index: &Index) -> Result<Vec<String>> {
    let (folder, marker, address) = (index.store.location(), index.file(), catalog.fingerprint());
    let storage = index.table.storage_for(marker);
    let (before, _) = Contents::read(&storage, marker).await?;
    // It is read after the state, so it has every commit unless the catalog has gone back.
    let table = &catalog.load(&index.table.name).await?;
    let is_behind = |it: IndexState| it.is_only_for(address, table) && !it.is_continued_by(table);
    if before.state_of(folder).is_some_and(is_behind) {
        return Err(Error::Invalid(format!(
            "{} lacks commits that its index has seen, so this catalog may lag or be a clone: if it \
             was restored, let an indexer catch up first",
            table.name
        )));
    }
    let bury = |found: &Contents| match found.clone().state_of(folder)? {
        state if state.is_only_for(address, table) => Some(Contents::tombstone(folder)),
        state if state.disowned.contains(address) => None,
        state => Some(state.without(address)).filter(|it| !it.knows(address)).map(Contents::of),
    };
    let left = Contents::update(&storage, marker, bury).await?;
    if let Some(state) = left.state_of(folder) {
        let cause = "has passed to another catalog address: drop it there";
        return match state.disowns(address, table) {
            true => Ok(vec![folder.to_owned()]),
            false => Err(Error::Invalid(format!("the index of {} {cause}", table.name))),
        };
    }
    finish_unrecorded(table, marker).await?;
    if !tags(table).is_empty() {
        erase(catalog, table, Default::default()).await?;
    }
    Ok(Vec::new())
}

/// Removes the index of which the `marker` of `table` holds the tombstone, and says whether there is one.
async fn finish_unrecorded(table: &Table, marker: &str) -> Result<bool> {
    let dropped = match Contents::read(&table.storage_for(marker), marker).await {
        Ok((contents, _)) => contents.dropped.filter(|folder| is_folder_of(table, folder)),
        Err(Error::Lake(error)) if !error.is_transient() => None,
        Err(error) => return Err(error),
    };
    let Some(folder) = dropped else { return Ok(false) };
    let store = IndexStore::at(table.storage_for(&folder), &folder);
    store.storage().put(&file_in(&folder), Contents::tombstone(&folder).encode()).await?;
    tokio::time::sleep(DROP_NOTICE).await;
    remove_files(&store, table.metadata.uuid()).await
}

/// If the index in `store` has a tombstone, removes its files and what the marker of its `table`
/// holds of it. Says whether it has.
pub(crate) async fn remove_files(store: &IndexStore, table: Uuid) -> Result<bool> {
    let is_dropped = store.remove_if_dropped().await?;
    if is_dropped {
        unlist(store.storage(), table, store.location()).await?;
    }
    Ok(is_dropped)
}

/// The marker is never deleted, since a deletion that lands late would take the next index's state.
async fn unlist(storage: &Storage, table: Uuid, folder: &str) -> Result<()> {
    let without_it = |found: &Contents| {
        let mut left = found.clone();
        left.folders.retain(|listed| !is_same_index(listed, folder));
        left.given_up.retain(|note| !is_same_index(&note.index, folder));
        left.dropped.take_if(|dropped| is_same_index(dropped, folder));
        Some(left).filter(|left| left != found)
    };
    Contents::update(storage, &marker_beside(folder, table), without_it).await.map(drop)
}

/// Whether `index drop` has erased the index in `folder` from `table`.
pub(crate) fn has_given_up(table: &Table, folder: &str) -> bool {
    reminders(table).any(|(_, reminded)| is_same_index(reminded, folder))
}

/// The properties that name the folder of a dropped index. Those of a copy name none.
pub(crate) fn reminders(table: &Table) -> impl Iterator<Item = (&String, &String)> {
    table.metadata.properties().iter().filter(|(key, _)| is_reminder(key)).sorted_by_key(|it| it.1)
}

fn is_reminder(key: &str) -> bool {
    key.starts_with(DROPPING_PREFIX)
}

fn our_keys(table: &Table) -> impl Iterator<Item = &String> {
    table.metadata.properties().keys().filter(|key| key.starts_with(PREFIX))
}
