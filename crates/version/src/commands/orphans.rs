//! Indexes whose table has left the catalog. Nothing else would ever remove their files.
//!
//! No folder can say that its table is gone, and a catalog may say so wrongly. So an index is removed
//! only if two complete looks at the catalog agree, and nothing wrote to its folder between them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Error as LakeError, Storage, StoredFile, Table, TableName};
use uuid::Uuid;

use crate::commands::purging::purge;
use crate::error::{Error, Result};
use crate::index::Index;
use crate::index::find::Standing;
use crate::metadata::tags::{KeptTag, kept};
use crate::rules::properties;
use crate::storage::registry_file::RegistryFile;
use crate::storage::store::{IndexStore, is_own_file};
use crate::stored::registry::{Life, Registration};

const PARALLEL_LOOKS: usize = 16;

/// Why the catalog is looked at.
#[derive(Clone, Copy)]
enum Purpose {
    Listing,
    /// A table whose metadata the store refuses us stops that, since expired keys look the same.
    Removal,
}

/// An index that no table of the catalog has.
#[derive(Debug, Clone)]
pub struct Orphan {
    /// Where its files lie.
    pub folder: String,
    /// The table that it served, unless it is of an earlier format or its registration is lost.
    pub table: Option<TableName>,
    /// The size of its files.
    pub bytes: u64,
    /// Whether it was dropped.
    pub life: Life,
    /// Whether it was dropped over seven days ago, or served only this catalog, of whose tables none
    /// could need it and all can be read. If not, it may still be wanted.
    pub is_ours: bool,
    /// Whether it would be ours, were it not for the tables that cannot be read.
    pub is_in_doubt: bool,
    /// Which index it is.
    pub id: ObjectId,
    uuid: Uuid,
    registry: String,
    registration: Option<Arc<Registration>>,
    store: IndexStore,
    files: Vec<StoredFile>,
}

/// The orphans under `parent`, which is a `_lakepin` folder or an `--index-location`. It fails if any
/// table, which might have one of them, cannot be listed or loaded for now, and with
/// [`LakeError::Denied`] if the folder is closed to us.
pub async fn orphans(catalog: &Catalog, storage: &Storage, parent: &str) -> Result<Vec<Orphan>> {
    let mut suspects = Vec::new();
    let of_tables = match storage.folders_in(parent).await {
        Ok(names) => stream::iter(names),
        Err(failure) => return Err(denial_in(storage, parent, failure).await.into()),
    };
    let found = of_tables.map(|name| async move {
        let folder = format!("{parent}/{name}");
        match suspects_in(catalog, storage, parent, name).await {
            Err(Error::Lake(failure)) => match denial_in(storage, &folder, failure).await {
                error if error.is_transient() => Err(error.into()),
                error => {
                    tracing::warn!(%error, folder, "an index or its table cannot be read, and is left out");
                    Ok(Vec::new())
                }
            },
            found => found,
        }
    });
    let mut found = found.buffered(PARALLEL_LOOKS);
    while let Some(more) = found.try_next().await? {
        suspects.extend(more);
    }
    unused(catalog, suspects, Purpose::Listing).await
}

/// A failed listing does not say whether it was denied. A read of a file that is not there does.
async fn denial_in(storage: &Storage, folder: &str, failure: LakeError) -> LakeError {
    storage.as_denial(failure, Some(&format!("{folder}/{}.json", Uuid::nil()))).await
}

/// Removes those of the `orphans` whose folders stay as they are for `watch`, and which no table has
/// then. Returns their folders. One that is not [ours](Orphan::is_ours) by then needs `force`.
pub async fn remove_orphans(
    catalog: &Catalog,
    orphans: Vec<Orphan>,
    watch: Duration,
    force: bool,
) -> Result<Vec<String>> {
    if orphans.iter().any(|orphan| orphan.life == Life::Live) {
        tokio::time::sleep(watch).await;
    }
    let mut removed = Vec::new();
    for orphan in unused(catalog, orphans, Purpose::Removal).await? {
        if let Some(table) = orphan.table.as_ref().filter(|_| orphan.life == Life::Live)
            && has_index(catalog, table, orphan.id).await?
        {
            continue;
        }
        if (orphan.is_ours || force) && orphan.remove().await? {
            removed.push(orphan.folder);
        }
    }
    Ok(removed)
}

impl Orphan {
    /// Whether a drop has ended it for good. Any other may serve a table that this process is not shown,
    /// so it goes only if the user names it or forces that.
    pub fn is_due(&self) -> bool {
        self.life.is_over()
    }

    /// Does nothing, and says so, if a file has changed since it was found or an indexer holds on to it.
    async fn remove(&self) -> Result<bool> {
        if self.life != Life::Purged && files_of(&self.store).await? != self.files {
            return Ok(false);
        }
        let Some(index) = &self.registration else { return self.store.purge().await.map(|_| true) };
        let file = RegistryFile::at(self.store.storage().clone(), &self.registry);
        purge(&file, &self.store, index).await
    }

    /// Takes in the `tables` that have its UUID, and says whether one of them has it.
    async fn is_used_by(&mut self, catalog: &Catalog, tables: &[&Table]) -> Result<bool> {
        let index = self.registration.as_deref();
        self.is_ours = index.is_some_and(|it| it.binding.has_address(catalog.fingerprint()))
            && index
                .iter()
                .flat_map(|it| it.binding.addresses.iter().chain(it.notes.planners.last()))
                .all(|it| it == catalog.fingerprint());
        for &table in tables {
            let its = match index_of(catalog, table.clone()).await {
                Err(Error::Lake(LakeError::Denied(_))) => return Ok(true),
                its => its?,
            };
            // Its processes may have another --index-location, or read what this one may not.
            let may_have_it = match index {
                Some(Registration { binding, .. }) => {
                    binding.has_name(&table.name)
                        && !(binding.expects_a_stamp && properties::stamp(table).is_some())
                }
                None => properties::stamp(table) == Some(self.id),
            };
            if may_have_it || its.as_ref().is_some_and(|its| its.id == self.id) {
                return Ok(true);
            }
            self.is_ours &= index.zip(its).is_some_and(|(old, new)| replaces(&new, old, table));
        }
        Ok(false)
    }
}

/// Whether the `new` index can serve every kept snapshot of `table` that the `old` one could.
fn replaces(new: &Registration, old: &Registration, table: &Table) -> bool {
    let (is_old, is_new) =
        (old.latest().covers(&table.metadata), new.latest().covers(&table.metadata));
    let snapshot = |tag: KeptTag| table.metadata.snapshot_by_id(tag.snapshot_id);
    kept(table).into_iter().filter_map(snapshot).all(|it| is_new(it) || !is_old(it))
}

/// Those of the `suspects` that no table has. Any table may, since it may have been renamed.
async fn unused(catalog: &Catalog, suspects: Vec<Orphan>, purpose: Purpose) -> Result<Vec<Orphan>> {
    let living = suspects.iter().filter(|suspect| suspect.life == Life::Live);
    let uuids = living.map(|suspect| suspect.uuid).collect();
    let (tables, has_gaps) = tables_with(catalog, uuids, purpose).await?;
    let mut orphans = Vec::new();
    for mut suspect in suspects {
        let tables: Vec<_> =
            tables.iter().filter(|it| it.metadata.uuid() == suspect.uuid).collect();
        if suspect.life != Life::Live || !suspect.is_used_by(catalog, &tables).await? {
            suspect.is_in_doubt = suspect.is_ours && suspect.life == Life::Live && has_gaps;
            suspect.is_ours &= !suspect.is_in_doubt;
            orphans.push(suspect);
        }
    }
    Ok(orphans)
}

/// The tables with one of the `uuids`, and whether there are others that we can never read. It fails if
/// one cannot be read for now.
async fn tables_with(
    catalog: &Catalog,
    uuids: HashSet<Uuid>,
    purpose: Purpose,
) -> Result<(Vec<Table>, bool)> {
    if uuids.is_empty() {
        return Ok(Default::default());
    }
    let (names, mut gaps) = catalog.list_with_gaps().await?;
    let loads = stream::iter(names).map(|name| async move {
        match purpose {
            Purpose::Listing => (catalog.load_if_open(&name).await, name),
            Purpose::Removal => (catalog.load(&name).await, name),
        }
    });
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
        return Err(
            LakeError::Catalog(format!("cannot tell which indexes are in use: {gap}")).into()
        );
    }
    for error in &gaps {
        tracing::warn!(%error, "a table cannot be read, and is left out");
    }
    Ok((tables, !gaps.is_empty()))
}

/// The indexes in one table's folder under `parent`, but for those that their bound table has.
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
    let registry = format!("{parent}/{uuid}.json");
    let file = RegistryFile::at(storage.clone(), &registry);
    let mut indexes = file.read().await?.indexes().to_vec();
    if indexes.is_empty() {
        indexes = file.recover(uuid).await?.indexes().to_vec();
    }
    indexes.retain(|index| file.governs(index));
    let mut suspects = Vec::new();
    let ids = storage.folders_in(&format!("{parent}/{name}")).await?;
    for id in ids.iter().filter_map(|id| id.parse::<ObjectId>().ok()) {
        let registration = indexes.iter().find(|index| index.id == id).cloned();
        let table = registration
            .as_ref()
            .map(|it| it.binding.name.as_ref().unwrap_or(&it.created_in).clone());
        if let Some(table) = &table
            && has_index(catalog, table, id).await?
        {
            continue;
        }
        let folder = format!("{parent}/{name}/{id}");
        let store = IndexStore::at(storage.clone(), &folder);
        let files = files_of(&store).await?;
        let life = match store.is_dropped().await? {
            true => Life::Purged,
            false => registration.as_ref().map_or(Life::Live, |index| index.life),
        };
        let own = files.iter().filter(|file| is_own_file(&file.name));
        let is_index = match life {
            Life::Purged => own.clone().next().is_some(),
            _ if registration.is_some() => true,
            _ => files.iter().all(|it| is_own_file(&it.name) || it.name == "state.json"),
        };
        if is_index && !files.is_empty() {
            let (bytes, is_ours) = (own.map(|file| file.size).sum(), life.is_over());
            let registry = registry.clone();
            suspects.push(Orphan {
                folder,
                table,
                bytes,
                life,
                is_ours,
                is_in_doubt: false,
                id,
                uuid,
                registry,
                registration,
                store,
                files,
            });
        }
    }
    Ok(suspects)
}

async fn files_of(store: &IndexStore) -> Result<Vec<StoredFile>> {
    let mut files = store.storage().list(store.location()).await?;
    files.sort_unstable_by(|a, b| a.name.cmp(&b.name));
    Ok(files)
}

async fn has_index(catalog: &Catalog, name: &TableName, id: ObjectId) -> Result<bool> {
    let table = match catalog.load_if_open(name).await {
        Err(LakeError::NoSuchTable(_)) => return Ok(false),
        table => table?,
    };
    Ok(index_of(catalog, table).await?.is_some_and(|index| index.id == id))
}

async fn index_of(catalog: &Catalog, table: Table) -> Result<Option<Arc<Registration>>> {
    Ok(match Index::find(catalog, table).await? {
        Standing::Owns(index) => Some(index.registration),
        _ => None,
    })
}
