//! Which table an index belongs to.
//!
//! A table that is registered from another's metadata, or replicated, has that table's UUID and
//! properties, and so names its index. The index's state therefore names the one table that it
//! serves, and passes to another name or folder only if the table itself has gone there.

use lakepin_lake::{Catalog, Error as LakeError, Table, TableName, is_within};
use serde::{Deserialize, Serialize};

use crate::admin::has_guard;
use crate::definition::{is_same_place, plain};
use crate::given_up::logs_parting;
use crate::tags::is_guarded_for;
use crate::{IndexState, Result, properties};

/// The table for which an index's state was last written.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owner {
    /// The [fingerprint](Catalog::fingerprint) of the catalog that held it.
    pub catalog: String,
    pub table: TableName,
    pub folder: String,
}

impl Owner {
    pub fn of(catalog: &Catalog, table: &Table) -> Self {
        Self {
            catalog: catalog.fingerprint().to_owned(),
            table: table.name.clone(),
            folder: table.metadata.location().to_owned(),
        }
    }

    /// The owner of a state that names none, as an earlier release wrote it.
    /// Among tables of the index's first name it is the one with every commit that the index has
    /// seen, then the one whose namespace is in its location, and then the one that changed last.
    /// Of two equal ones, each is the other's copy until one changes.
    async fn presumed(catalog: &Catalog, table: &Table, state: &IndexState) -> Result<Self> {
        let claim = |table: &Table| {
            let namespace = table.name.namespace.last().map_or("", |last| last);
            let mut folders = table.metadata.location().rsplit('/').skip(1);
            let is_at_home = folders.any(|it| it.strip_suffix(".db").unwrap_or(it) == namespace);
            let is_named = is_first_name(&table.name, state);
            (is_named, continues(table, state), is_at_home, table.metadata.last_updated_ms())
        };
        let (mut names, gaps) = catalog.list_with_gaps().await?;
        // The original may be in a namespace that cannot be listed for now.
        gaps.into_iter().find(LakeError::is_transient).map_or(Ok(()), Err)?;
        names.sort();
        for name in names {
            if name != table.name
                && is_first_name(&name, state)
                && let Some(other) = holder(catalog, &name, table, state).await?
                && claim(&other) >= claim(table)
            {
                return Ok(Self::of(catalog, &other));
            }
        }
        Ok(Self::of(catalog, table))
    }

    /// Whether this is `table`. The catalog's address does not count, since one catalog may have
    /// several, and gets a new one when it is restored. A [handover](crate::handover) tells a clone.
    pub fn is(&self, table: &Table) -> bool {
        self.table == table.name && self.has_the_folder_of(table)
    }

    fn has_the_folder_of(&self, table: &Table) -> bool {
        is_same_place(table.metadata.location(), &self.folder)
    }
}

impl IndexState {
    /// Whether it names just this `table`, and was written from the address of its `catalog`.
    pub(crate) fn is_written_for(&self, catalog: &Catalog, table: &Table) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.is(table))
            && self.knows(catalog.fingerprint())
    }
}

/// If `table` is only a copy of the table whose index has this `state`, that table's name.
pub(crate) async fn original(
    catalog: &Catalog,
    table: &Table,
    state: &IndexState,
) -> Result<Option<TableName>> {
    let address = catalog.fingerprint();
    let kept = state.kept_for(address, table);
    let state = kept.as_ref().unwrap_or(state);
    let owner = match &state.owner {
        Some(owner) if state.disowns(address, table) => return Ok(Some(owner.table.clone())),
        None if state.disowns(address, table) => return Ok(Some(table.name.clone())),
        Some(owner) if owner.is(table) => return Ok(None),
        Some(owner) => owner.clone(),
        None => Owner::presumed(catalog, table, state).await?,
    };
    let is_in_place = owner.has_the_folder_of(table);
    let has_its_name = catalog.are_spellings_of_one_name(&owner.table, &table.name).await?;
    if is_in_place && has_its_name {
        return Ok(None);
    }
    // The state may have been written since `table` was read.
    let table = &catalog.load(&table.name).await?;
    let has_moved_here = (state.owner.is_none() || state.knows(address))
        && (is_in_place || has_history_in(table, &owner.folder))
        && continues(table, state);
    let is_heir = (has_moved_here || was_owner(table, &owner, state))
        && (has_its_name || holder(catalog, &owner.table, table, state).await?.is_none());
    Ok((!is_heir).then_some(owner.table))
}

/// The index's folder has the name that its table had at first.
fn is_first_name(name: &TableName, state: &IndexState) -> bool {
    let parent = state.definition.location.rsplit('/').nth(1).unwrap_or_default();
    parent.split('-').next() == Some(&plain(&name.name))
}

/// Whether `table` had the index before `owner` did, as after a restore from before a rename or a
/// move. The record that a copy has inherited names its original instead.
fn was_owner(table: &Table, owner: &Owner, state: &IndexState) -> bool {
    match properties::recorded(table) {
        Ok(Some(recorded)) => recorded.owner.is_some_and(|earlier| earlier.is(table)),
        _ => is_first_name(&table.name, state) && owner.has_the_folder_of(table),
    }
}

/// A table that was given a new location still names its earlier files. A replica's are rewritten.
fn has_history_in(table: &Table, folder: &str) -> bool {
    let metadata_files = table.metadata.metadata_log().iter().map(|it| &*it.metadata_file);
    let manifest_lists = table.metadata.snapshots().map(|snapshot| snapshot.manifest_list());
    metadata_files.chain(manifest_lists).any(|file| is_within(file, folder))
}

/// Whether `table` has had every commit that the index has seen.
fn continues(table: &Table, state: &IndexState) -> bool {
    let recorded = properties::recorded(table).ok().flatten();
    let has_had = |id| {
        let mut snapshots = table.metadata.snapshots();
        snapshots.any(|it| it.snapshot_id() == id || it.parent_snapshot_id() == Some(id))
    };
    table.metadata.last_sequence_number() >= state.table_sequence_number
        && ((state.seen.is_some() && state.is_continued_by(table))
            || recorded.is_some_and(|recorded| recorded.current == state.current)
            || state.current.and_then(|entry| entry.snapshot_id).is_none_or(has_had))
}

/// The table `name`, if the catalog still has it, and it is like `twin` and has the index. An outdated copy
/// that has taken the name does not keep it from a `twin` that has had every commit.
async fn holder(
    catalog: &Catalog,
    name: &TableName,
    twin: &Table,
    state: &IndexState,
) -> Result<Option<Table>> {
    let table = match catalog.load(name).await {
        Err(LakeError::NoSuchTable(_)) => return Ok(None),
        table => table?,
    };
    // Where the catalog takes no commits, neither table names the index. An engine may reset a record.
    let folder = &state.definition.location;
    let names_it = |table| properties::folder(table).as_ref() == Some(folder);
    let is_guarded = |table| is_guarded_for(table, folder);
    let has_another = is_guarded(twin)
        && !is_guarded(&table)
        && (has_guard(&table) || properties::folder(&table).is_some());
    let may_have_it = !has_another && (!names_it(twin) || properties::are_absent(&table));
    let holds_it = table.metadata.uuid() == twin.metadata.uuid()
        && (names_it(&table) || (may_have_it && !logs_parting(&table, folder).await?))
        && (continues(&table, state) || !continues(twin, state));
    Ok(holds_it.then_some(table))
}
