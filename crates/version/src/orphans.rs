//! Indexes whose table has left the catalog. Nothing else would ever remove their files.

use std::collections::HashSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Found, Storage, TableName};
use uuid::Uuid;

use crate::admin::remove_files;
use crate::index::{file_in, parse};
use crate::{Index, IndexState, Result, Standing, indexed_tables};

const PARALLEL_LOOKS: usize = 16;

/// An index that no table of the catalog has.
#[derive(Debug, Clone)]
pub struct Orphan {
    /// Where its files lie.
    pub folder: String,
    /// The table that it served, if its state says.
    pub table: Option<TableName>,
    /// Whether that table was in this catalog. If not, another may still use the index.
    pub is_ours: bool,
    uuid: Uuid,
    storage: Storage,
}

impl Orphan {
    /// The size of its files.
    pub async fn bytes(&self) -> Result<u64> {
        Ok(self.storage.list(&self.folder).await?.iter().map(|file| file.size).sum())
    }

    /// Removes its files, and the marker that held its state.
    pub async fn remove(&self) -> Result<()> {
        remove_files(&self.storage, self.uuid, &self.folder).await
    }
}

/// The orphans under `parent`, which is a `_lakepin` folder or an `--index-location`.
pub async fn orphans(catalog: &Catalog, storage: &Storage, parent: &str) -> Result<Vec<Orphan>> {
    let of_tables = stream::iter(storage.folders_in(parent).await?);
    let suspects = of_tables.map(|name| suspects_in(catalog, storage, parent, name));
    let mut suspects = suspects.buffered(PARALLEL_LOOKS).try_concat().await?;
    if suspects.is_empty() {
        return Ok(suspects);
    }
    // A table may have been renamed since its state was written.
    let names = stream::iter(indexed_tables(catalog, Duration::ZERO).await?);
    let used = names.map(|name| index_of(catalog, name)).buffered(PARALLEL_LOOKS);
    let used: HashSet<_> = used.try_collect().await?;
    suspects.retain(|suspect| !used.contains(&id_of(&suspect.folder)));
    Ok(suspects)
}

/// The indexes in one table's folder under `parent` whose state names no table that has them.
async fn suspects_in(
    catalog: &Catalog,
    storage: &Storage,
    parent: &str,
    name: String,
) -> Result<Vec<Orphan>> {
    let Some(Ok(uuid)) = name.split_once('-').map(|(_, uuid)| uuid.parse()) else {
        return Ok(Vec::new());
    };
    let mut suspects = Vec::new();
    for id in storage.folders_in(&format!("{parent}/{name}")).await? {
        let folder = format!("{parent}/{name}/{id}");
        let Some(id) = id_of(&folder) else { continue };
        let files = [file_in(&folder), format!("{parent}/{uuid}.json")];
        let state = state_in(storage, files, id).await?.filter(|state| state.owner.is_some());
        let address = catalog.fingerprint();
        let is_ours = state.as_ref().is_some_and(|it| it.knows(address) && it.is_only_of(address));
        let table = state.and_then(|state| Some(state.owner?.table));
        if let Some(table) = &table
            && index_of(catalog, table.clone()).await? == Some(id)
        {
            continue;
        }
        suspects.push(Orphan { folder, table, is_ours, uuid, storage: storage.clone() });
    }
    Ok(suspects)
}

/// The state of the index `id`, if one of the `files` holds it.
async fn state_in(
    storage: &Storage,
    files: [String; 2],
    id: ObjectId,
) -> Result<Option<IndexState>> {
    for file in files {
        if let Found::Changed(bytes, _) = storage.get_if_changed(&file, None).await?
            && let Some(state) = parse(&file, &bytes)?
            && id_of(&state.definition.location) == Some(id)
        {
            return Ok(Some(state));
        }
    }
    Ok(None)
}

async fn index_of(catalog: &Catalog, name: TableName) -> Result<Option<ObjectId>> {
    let table = match catalog.load(&name).await {
        Err(LakeError::NoSuchTable(_)) => return Ok(None),
        table => table?,
    };
    Ok(match Index::find(catalog, table).await? {
        Standing::Owns(index) => id_of(index.store.location()),
        _ => None,
    })
}

/// What names the index in `folder`, however that is spelled.
pub(crate) fn id_of(folder: &str) -> Option<ObjectId> {
    folder.rsplit('/').next()?.parse().ok()
}
