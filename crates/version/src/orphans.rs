//! Indexes whose table has left the catalog. Nothing else would ever remove their files.
//!
//! No folder can say that its table is gone, and a catalog may say so wrongly. So an index is removed
//! only if two complete looks at the catalog agree, and nothing wrote to its folder between them.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Revision, Storage, StoredFile, Table, TableName};
use uuid::Uuid;

use crate::dropping::{has_given_up, remove_files};
use crate::owner::original;
use crate::state_file::{Contents, file_in, is_same_index};
use crate::store::is_own_file;
use crate::{Error, Index, IndexState, IndexStore, Kept, Result, Standing, kept, properties};

const PARALLEL_LOOKS: usize = 16;

/// An index that no table of the catalog has.
#[derive(Debug, Clone)]
pub struct Orphan {
    /// Where its files lie.
    pub folder: String,
    /// The table that it served, if its state says.
    pub table: Option<TableName>,
    /// The size of its files.
    pub bytes: u64,
    /// Whether it was dropped, or served only this catalog, of whose tables none could need it and all
    /// can be read. If not, it may still be in use.
    pub is_ours: bool,
    uuid: Uuid,
    store: IndexStore,
    source: Source,
    files: Vec<StoredFile>,
}

/// What the folder or the marker says of an index.
#[derive(Debug, Clone, PartialEq)]
struct Source {
    /// None if the index is dropped, of format 1, or has lost its state.
    state: Option<IndexState>,
    is_dropped: bool,
    is_marker: bool,
    /// The file that a tombstone has to replace.
    file: String,
    revision: Option<Revision>,
}

/// The orphans under `parent`, which is a `_lakepin` folder or an `--index-location`. It fails if any
/// table, which might have one of them, cannot be listed or loaded for now.
pub async fn orphans(catalog: &Catalog, storage: &Storage, parent: &str) -> Result<Vec<Orphan>> {
    let mut suspects = Vec::new();
    let of_tables = stream::iter(storage.folders_in(parent).await?);
    let found = of_tables.map(|name| suspects_in(catalog, storage, parent, name));
    let mut found = found.buffered(PARALLEL_LOOKS);
    while let Some(more) = found.try_next().await? {
        suspects.extend(more);
    }
    unused(catalog, suspects).await
}

/// Removes those of the `orphans` whose folders stay as they are for `watch`, and which no table has
/// then. Returns their folders. One that is not [ours](Orphan::is_ours) by then needs `force`.
pub async fn remove_orphans(
    catalog: &Catalog,
    orphans: Vec<Orphan>,
    watch: Duration,
    force: bool,
) -> Result<Vec<String>> {
    if orphans.iter().any(|orphan| !orphan.source.is_dropped) {
        tokio::time::sleep(watch).await;
    }
    let mut removed = Vec::new();
    for orphan in unused(catalog, orphans).await? {
        if (orphan.is_ours || force) && orphan.remove().await? {
            removed.push(orphan.folder);
        }
    }
    Ok(removed)
}

impl Orphan {
    /// Does nothing, and says so, if a file has changed since it was found.
    async fn remove(&self) -> Result<bool> {
        let (storage, Source { file, revision, .. }) = (self.store.storage(), &self.source);
        let tombstone = Contents::tombstone(&self.folder).encode();
        if !self.source.is_dropped
            && (files_of(&self.store).await? != self.files
                || storage.replace(file, tombstone.clone(), revision.as_ref()).await?.is_none())
        {
            return Ok(false);
        }
        if self.source.is_marker {
            storage.put(&file_in(&self.folder), tombstone).await?;
        }
        remove_files(&self.store, self.uuid).await
    }

    /// Takes in the `tables` that have its UUID, and says whether one of them has it.
    async fn is_used_by(&mut self, catalog: &Catalog, tables: &[&Table]) -> Result<bool> {
        let Source { state, is_marker, .. } = &self.source;
        self.is_ours = state.as_ref().is_some_and(|it| it.was_left_by(catalog.fingerprint()));
        for &table in tables {
            let another = match Index::find(catalog, table.clone()).await? {
                Standing::Owns(index) if is_same_index(index.store.location(), &self.folder) => {
                    return Ok(true);
                }
                Standing::Owns(index) => Some(index.state.definition),
                _ => None,
            };
            let is_owner = match state {
                Some(state) => original(catalog, table, state).await?.is_none(),
                None => {
                    properties::folder(table).is_some_and(|it| is_same_index(&it, &self.folder))
                }
            };
            // Its processes have another --index-location, or may read what this one may not.
            if is_owner && (*is_marker || state.is_none()) {
                return Ok(true);
            }
            let is_current = state.as_ref().is_some_and(|state| state.is_continued_by(table));
            let is_done_with_it = is_current && has_given_up(table, &self.folder);
            // Only this index may serve the tags that a table has from before its present one.
            let is_kept = |tag: &Kept| {
                let snapshot = table.metadata.snapshot_by_id(tag.snapshot_id);
                state
                    .as_ref()
                    .zip(snapshot)
                    .is_some_and(|(state, it)| state.definition.covers(&table.metadata)(it))
                    && another
                        .as_ref()
                        .zip(snapshot)
                        .is_some_and(|(own, it)| !own.covers(&table.metadata)(it))
            };
            let is_replaced = !is_owner || (is_current && !kept(table).iter().any(is_kept));
            self.is_ours &= is_done_with_it || (another.is_some() && is_replaced);
        }
        Ok(false)
    }
}

/// Those of the `suspects` that no table has. Any table may, since it may have been renamed.
async fn unused(catalog: &Catalog, suspects: Vec<Orphan>) -> Result<Vec<Orphan>> {
    let living = suspects.iter().filter(|suspect| !suspect.source.is_dropped);
    let uuids = living.map(|suspect| suspect.uuid).collect();
    let (tables, has_gaps) =
        tables_with(catalog, uuids, "cannot tell which indexes are in use").await?;
    let mut orphans = Vec::new();
    for mut suspect in suspects {
        let tables: Vec<_> =
            tables.iter().filter(|it| it.metadata.uuid() == suspect.uuid).collect();
        if suspect.source.is_dropped || !suspect.is_used_by(catalog, &tables).await? {
            suspect.is_ours &= suspect.source.is_dropped || !has_gaps;
            orphans.push(suspect);
        }
    }
    Ok(orphans)
}

/// The tables with one of the `uuids`, and whether there are others that we can never read. If one
/// cannot be read for now, it fails with the `doubt` that this leaves.
pub(crate) async fn tables_with(
    catalog: &Catalog,
    uuids: HashSet<Uuid>,
    doubt: &str,
) -> Result<(Vec<Table>, bool)> {
    if uuids.is_empty() {
        return Ok(Default::default());
    }
    let (names, mut gaps) = catalog.list_with_gaps().await?;
    let loads = stream::iter(names).map(|name| async move { (catalog.load(&name).await, name) });
    let (mut loads, mut tables) = (loads.buffered(PARALLEL_LOOKS), Vec::new());
    while let Some((loaded, name)) = loads.next().await {
        match loaded {
            Ok(table) => tables.extend(uuids.contains(&table.metadata.uuid()).then_some(table)),
            Err(error) if error.is_transient() => {
                gaps.push(LakeError::Catalog(format!("cannot load {name}: {error}")))
            }
            Err(error) => gaps.push(error),
        }
    }
    // A table that has gone since it was listed may have been renamed.
    let may_pass =
        |gap: &&LakeError| gap.is_transient() || matches!(gap, LakeError::NoSuchTable(_));
    if let Some(gap) = gaps.iter().find(may_pass) {
        return Err(LakeError::Catalog(format!("{doubt}: {gap}")).into());
    }
    for error in &gaps {
        tracing::warn!(%error, "a table cannot be read, and is left out");
    }
    Ok((tables, !gaps.is_empty()))
}

/// The indexes in one table's folder under `parent`, but for those that the table in their state has.
async fn suspects_in(
    catalog: &Catalog,
    storage: &Storage,
    parent: &str,
    name: String,
) -> Result<Vec<Orphan>> {
    let uuid = name.split_once('-').and_then(|(_, uuid)| uuid.parse::<Uuid>().ok());
    let Some(uuid) = uuid.filter(|uuid| name.ends_with(&uuid.to_string())) else {
        return Ok(Vec::new());
    };
    let mut suspects = Vec::new();
    let ids = storage.folders_in(&format!("{parent}/{name}")).await?;
    for id in ids.iter().filter(|id| id.parse::<ObjectId>().is_ok()) {
        let folder = format!("{parent}/{name}/{id}");
        let source = Source::of(storage, &folder, format!("{parent}/{uuid}.json")).await?;
        let table = source.state.as_ref().and_then(|it| Some(it.owner.as_ref()?.table.clone()));
        if let Some(table) = &table
            && has_index(catalog, table, &folder).await?
        {
            continue;
        }
        let store = IndexStore::at(storage.clone(), &folder);
        let files = files_of(&store).await?;
        let own = files.iter().filter(|file| is_own_file(&file.name));
        let is_index = match &source {
            Source { state: Some(_), .. } => true,
            Source { is_dropped: true, .. } => own.clone().next().is_some(),
            _ => files.iter().all(|it| is_own_file(&it.name) || it.name == "state.json"),
        };
        if is_index && !files.is_empty() {
            let (bytes, is_ours) = (own.map(|file| file.size).sum(), source.is_dropped);
            suspects.push(Orphan { folder, table, bytes, is_ours, uuid, store, source, files });
        }
    }
    Ok(suspects)
}

impl Source {
    async fn of(storage: &Storage, folder: &str, marker: String) -> Result<Self> {
        let read = async |file: String, is_marker| {
            let (contents, revision) = Contents::read(storage, &file).await?;
            let (is_dropped, state) = (contents.has_dropped(folder), contents.state_of(folder));
            Ok::<_, Error>(Self { state, is_dropped, is_marker, file, revision })
        };
        let says_something = |source: &Self| source.is_dropped || source.state.is_some();
        let own = read(file_in(folder), false).await?;
        if says_something(&own) {
            return Ok(own);
        }
        Ok(Some(read(marker, true).await?).filter(says_something).unwrap_or(own))
    }
}

async fn files_of(store: &IndexStore) -> Result<Vec<StoredFile>> {
    let mut files = store.storage().list(store.location()).await?;
    files.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}

async fn has_index(catalog: &Catalog, name: &TableName, folder: &str) -> Result<bool> {
    let table = match catalog.load(name).await {
        Err(LakeError::NoSuchTable(_)) => return Ok(false),
        table => table?,
    };
    let found = Index::find(catalog, table).await?;
    Ok(matches!(found, Standing::Owns(index) if is_same_index(index.store.location(), folder)))
}
