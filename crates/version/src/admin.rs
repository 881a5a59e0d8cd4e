//! Creates an index.

use std::time::Duration;

use iceberg::TableUpdate;
use lakepin_lake::{Catalog, Error as LakeError, Table, TableName};

use crate::copies::{spare_its_twins, spare_the_original};
use crate::definition::{is_folder_of, parent_of};
use crate::dropping::{has_given_up, remove_files};
use crate::given_up::note_parting;
use crate::lost::lost_index;
use crate::owner::Owner;
use crate::properties::DEFINITION;
use crate::record::commit_guarded;
use crate::state_file::{Contents, file_in, marker_beside, marker_of};
use crate::tags::{guard_post, may_tag, new_guard, tags};
use crate::{
    Definition, Error, Index, IndexSpec, IndexState, IndexStore, Result, Standing, properties,
};

/// How often a commit is tried before its caller hears of the failure.
pub(crate) const MAX_TRIES: u32 = 6;
/// A catalog takes no commits if it refuses so many, with this pause between them. One refusal may
/// be a gateway's.
const DENIALS: u32 = 3;
const DENIAL_PAUSE: Duration = Duration::from_secs(1);

/// The tables that have an index, sorted by name. It is cheap to call every second or so. After the
/// first call, a catalog with a quota gets one request for each `spacing`.
pub async fn indexed_tables(catalog: &Catalog, spacing: Duration) -> Result<Vec<TableName>> {
    Ok(catalog.indexed_tables(DEFINITION, spacing).await?)
}

/// Declares the index of a table, for the indexers to build. Declaring the same one again is fine.
///
/// If the catalog takes no commit from us, the table's marker holds the index's state instead.
pub async fn create(catalog: &Catalog, name: &TableName, spec: &IndexSpec) -> Result<Definition> {
    let (mut written, mut denials): (Option<IndexState>, _) = (None, 0);
    for tries in 1.. {
        let table = catalog.load(name).await?;
        let wanted = Definition::new(catalog, &table, spec)?;
        match Index::find(catalog, table.clone()).await? {
            Standing::Owns(index) => match accept(catalog, *index, &wanted).await {
                Err(Error::Lake(error)) if is_worth_another_try(&error, tries - denials) => {
                    continue;
                }
                accepted => return accepted,
            },
            Standing::CopyOf(original) => spare_the_original(catalog, &table, &original)?,
            Standing::Unindexed if tries == 1 => {
                spare_its_twins(catalog, &table).await?;
                if let Some(state) = Index::abandoned(catalog, &table, &wanted).await? {
                    confirm(catalog, &table, &state).await?;
                    continue;
                }
            }
            Standing::Unindexed => {}
        }
        let mut fresh = IndexState::new(wanted);
        (fresh.generation, fresh.owner) = (1, Some(Owner::of(catalog, &table)));
        fresh.rest_on(&table);
        let declared = if denials < DENIALS {
            // An earlier try may still land, so every try declares the same index.
            if let Some(earlier) = &written
                && IndexStore::new(&table, &earlier.definition).is_dropped().await?
            {
                written = None;
            }
            let state = written.get_or_insert(fresh);
            name_in_table(catalog, &table, state).await.map(|()| state.definition.clone())
        } else {
            name_in_marker(catalog, &table, fresh, written.as_ref()).await
        };
        match declared {
            Err(Error::Lake(LakeError::Denied(cause))) if denials < DENIALS => {
                tracing::debug!(cause, "the catalog has refused a commit");
                denials += 1;
                tokio::time::sleep(DENIAL_PAUSE * u32::from(denials < DENIALS)).await;
            }
            Err(Error::Lake(error)) if is_worth_another_try(&error, tries - denials) => {}
            declared => return declared,
        }
    }
    unreachable!("the tries are counted")
}

/// The definition of the existing `index`, if it is as `wanted`.
async fn accept(catalog: &Catalog, index: Index, wanted: &Definition) -> Result<Definition> {
    if index.has_rival() {
        index.require_vacancy().await?;
    }
    list_in_marker(catalog, &index.table, index.store.location()).await?;
    if index.is_recorded() {
        confirm(catalog, &index.table, &index.state).await?;
    }
    if !is_as_wanted(&index, wanted) {
        return Err(Error::AlreadyIndexed(index.table.name));
    }
    Ok(index.state.latest().clone())
}

/// Whether to declare the `wanted` index would be to declare `index` again.
pub(crate) fn is_as_wanted(index: &Index, wanted: &Definition) -> bool {
    let existing = index.state.latest();
    let parent = parent_of(&wanted.location);
    let is_there = parent.ends_with("/_lakepin") || existing.lies_under(parent);
    let (mut declared, table) = (existing.with_newest_words(wanted), &index.table.metadata);
    declared.columns = declared.columns_in(table, table.current_schema());
    is_there && declared.without_shapes().is_like(&wanted.without_shapes())
}

/// Writes the state file, and sets the index's properties. Of two commands that overlap only one may
/// succeed. A guard ensures that where the table can have one, and else the marker does.
async fn name_in_table(catalog: &Catalog, table: &Table, state: &IndexState) -> Result<()> {
    let folder = &state.definition.location;
    let (storage, file) = (table.storage_for(folder), file_in(folder));
    // This also finds a location that is unsupported or closed to us.
    storage.replace(&file, Contents::of(state.clone()).encode(), None).await?;
    list_in_marker(catalog, table, folder).await?;
    oust_rivals(catalog, table, folder).await?;
    // A copy names the index of its original until now.
    let (inherited, table) = (properties::folder(table), guarded(catalog, table).await?);
    if properties::folder(&table) != inherited {
        return Err(LakeError::Conflict("another index was declared meanwhile".into()).into());
    }
    let mut updates = properties::replacing(&table, properties::of(state));
    // Where indexers make no commits, a guard would never move, and would keep its snapshot for ever.
    if has_guard(&table) && catalog.checks_commits(&table.name).await? {
        updates.extend(next_guard(&table, Some(folder)));
    }
    let named = commit_guarded(catalog, &table, updates).await?;
    confirm(catalog, &named, state).await?;
    note_parting(catalog, &table, &named).await
}

/// Leaves a tombstone on each index that another command has begun to declare in `table`, so that its
/// commit does no harm if it lands after that of the index in `own`.
async fn oust_rivals(catalog: &Catalog, table: &Table, own: &str) -> Result<()> {
    let Some(marker) = marker_of(catalog, table) else { return Ok(()) };
    let taken = || LakeError::Conflict("another index was declared meanwhile".into());
    let (listed, _) = Contents::read(&table.storage_for(&marker), &marker).await?;
    for folder in listed.folders.iter().filter(|it| *it != own && is_folder_of(table, it)) {
        let (store, file) = (IndexStore::at(table.storage_for(folder), folder), file_in(folder));
        let (contents, revision) = Contents::read(store.storage(), &file).await?;
        let is_rival = |state: &IndexState| state.owner.as_ref().is_some_and(|it| it.is(table));
        let Some(rival) = contents.state_of(folder).filter(is_rival) else { continue };
        if properties::folder(&catalog.load(&table.name).await?) != properties::folder(table) {
            return Err(taken().into());
        }
        if !rival.is_confirmed() {
            let tombstone = Contents::tombstone(folder).encode();
            store
                .storage()
                .replace(&file, tombstone, revision.as_ref())
                .await?
                .ok_or_else(taken)?;
            remove_files(&store, table.metadata.uuid()).await?;
        }
    }
    Ok(())
}

/// Puts the index with this `state`, which `table` has named, beyond the reach of its rivals. If a late
/// commit has taken its properties since, they are set again.
pub(crate) async fn confirm(catalog: &Catalog, table: &Table, state: &IndexState) -> Result<()> {
    let folder = &state.definition.location;
    let confirmed = |found: &Contents| {
        let mut new = found.state.clone().filter(|state| !state.is_confirmed())?;
        // Until now it rests on a commit that the table may share with its original.
        if properties::folder(table).as_ref() == Some(folder) {
            new.rest_on(table);
        }
        Some(Contents::of(IndexState { replaced: new.generation, generation: 2, ..new }))
    };
    let held = Contents::update(&table.storage_for(folder), &file_in(folder), confirmed).await?;
    if held.has_dropped(folder) {
        return Err(LakeError::Conflict("the new index was removed meanwhile".into()).into());
    }
    let table = catalog.load(&table.name).await?;
    let is_erased =
        properties::folder(&table).as_ref() != Some(folder) && !has_given_up(&table, folder);
    if is_erased && is_folder_of(&table, folder) && !has_another(catalog, &table, folder).await? {
        let held = held.state.unwrap_or_else(|| state.clone());
        let held = held.kept_for(catalog.fingerprint(), &table).unwrap_or(held);
        let record = properties::recording(&table, &held, false);
        catalog.commit(&table, Vec::new(), record).await?;
    }
    Ok(())
}

async fn has_another(catalog: &Catalog, table: &Table, folder: &str) -> Result<bool> {
    let found = Index::find(catalog, table.clone()).await?;
    Ok(matches!(found, Standing::Owns(index) if index.store.location() != folder))
}

impl IndexState {
    /// Whether a table is known to have named it. Until then it has its first generation.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.generation > 1
    }
}

/// Lets running processes find the index in `folder` sooner, and find it at all if a late commit
/// replaces its properties with those of a dropped one, or if its state is in an earlier marker.
pub(crate) async fn list_in_marker(catalog: &Catalog, table: &Table, folder: &str) -> Result<()> {
    let Some(marker) = marker_of(catalog, table) else { return Ok(()) };
    let with_it = |found: &Contents| {
        let is_due = found.state.is_none() && !found.folders.iter().any(|listed| listed == folder);
        let folders = found.folders.iter().cloned().chain([folder.to_owned()]).collect();
        is_due.then(|| Contents { folders, dropped: None, ..found.clone() })
    };
    Contents::update(&table.storage_for(&marker), &marker, with_it).await.map(drop)
}

/// The table with a guard for the next commit to assert, if it can have one.
pub(crate) async fn guarded(catalog: &Catalog, table: &Table) -> lakepin_lake::Result<Table> {
    let Some(guard) = next_guard(table, None).filter(|_| may_tag(table) && !has_guard(table))
    else {
        return Ok(table.clone());
    };
    match catalog.commit(table, Vec::new(), vec![guard]).await {
        Err(LakeError::Denied(_)) => Ok(table.clone()),
        guarded => guarded,
    }
}

pub(crate) fn next_guard(table: &Table, folder: Option<&str>) -> Option<TableUpdate> {
    guard_post(table).map(|post| new_guard(table, folder, 1, post))
}

pub(crate) fn has_guard(table: &Table) -> bool {
    tags(table).iter().any(|tag| tag.is_guard)
}

/// The index whose commit was `refused` gets a tombstone first, in case that commit lands after all.
async fn name_in_marker(
    catalog: &Catalog,
    table: &Table,
    state: IndexState,
    refused: Option<&IndexState>,
) -> Result<Definition> {
    if let Some(folder) = refused.map(|state| &state.definition.location) {
        let bury = |found: &Contents| {
            let is_unused = found.state.as_ref().is_some_and(|it| !it.is_confirmed());
            is_unused.then(|| Contents::tombstone(folder))
        };
        Contents::update(&table.storage_for(folder), &file_in(folder), bury).await?;
    }
    if let Standing::CopyOf(original) = Index::find(catalog, table.clone()).await? {
        let (name, remedy) = (&table.name, "allow commits, or give an --index-location of its own");
        let cause = format!("{name} is a copy of {original}, and the catalog takes no commit");
        return Err(Error::Invalid(format!("{cause}: {remedy}")));
    }
    // The caller's next try finds an index that has come back, and compares it with the wanted one.
    let declared = lost_index(catalog, table).await?.unwrap_or_else(|| state.clone());
    let marker = marker_beside(&declared.definition.location, table.metadata.uuid());
    let declare = |found: &Contents| found.state.is_none().then(|| Contents::of(declared.clone()));
    let held = Contents::update(&table.storage_for(&marker), &marker, declare).await?;
    let ours = held.state_of(&state.definition.location).map(|_| state.definition);
    ours.ok_or_else(|| LakeError::Conflict("another index was declared meanwhile".into()).into())
}

pub(crate) fn is_worth_another_try(error: &LakeError, tries: u32) -> bool {
    matches!(error, LakeError::Conflict(_) | LakeError::CommitUnknown(_)) && tries < MAX_TRIES
}
