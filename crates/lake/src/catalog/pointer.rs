//! Catalogs that only point at each table's metadata file: SQL databases, Glue and Hive. We read and
//! write those files ourselves, and a commit swaps the pointer.

use async_trait::async_trait;
use iceberg::{TableCreation, TableRequirement, TableUpdate};

use super::{Backend, CatalogConfig, Listed, Loaded, Namespaces, metadata_file};
use crate::{Error, Result, Storage, TableName};

/// How often a commit starts over because another got in between its read and its swap.
const COMMIT_TRIES: usize = 8;

/// Where a catalog keeps the locations of its tables' metadata files.
#[async_trait]
pub(super) trait Pointers: Send + Sync {
    /// Every Iceberg table, in every namespace.
    async fn list(&self) -> Result<Vec<Listed>>;

    /// The table's metadata file, unless there is no such Iceberg table.
    async fn get(&self, name: &TableName) -> Result<Option<String>>;

    /// Points the table at `new` if it points at `old`, atomically, and says whether it did.
    async fn swap(&self, name: &TableName, old: &str, new: &str) -> Result<bool>;

    /// Adds a table whose files lie in `folder`, and its namespace if need be. Returns false if the
    /// table exists.
    async fn insert(&self, name: &TableName, folder: &str, metadata_file: &str) -> Result<bool>;

    /// Forgets a table, and says whether it existed.
    async fn remove(&self, name: &TableName) -> Result<bool>;

    /// As [`Backend::namespaces`].
    fn namespaces(&self) -> Option<&dyn Namespaces> {
        None
    }
}

pub(super) struct PointerCatalog<P> {
    pointers: P,
    warehouse: Option<String>,
    storage: Storage,
}

impl<P: Pointers> PointerCatalog<P> {
    pub fn new(pointers: P, config: &CatalogConfig) -> Self {
        let storage = Storage::default().with_properties(&config.properties());
        Self { pointers, warehouse: config.warehouse.clone(), storage }
    }

    async fn discard(&self, metadata_files: &[String]) {
        for location in metadata_files {
            if let Err(error) = self.storage.delete(location).await {
                tracing::warn!(%error, "cannot remove an unused metadata file");
            }
        }
    }
}

#[async_trait]
impl<P: Pointers> Backend for PointerCatalog<P> {
    async fn list(&self) -> Result<Vec<Listed>> {
        self.pointers.list().await
    }

    async fn load(&self, name: &TableName, known: Option<Loaded>) -> Result<Loaded> {
        let location = self.pointers.get(name).await?;
        let location = location.ok_or_else(|| Error::NoSuchTable(name.clone()))?;
        if let Some(known) = known.filter(|known| known.location == location) {
            return Ok(known);
        }
        let json = self.storage.get_json(&location).await?;
        Ok(Loaded { location, json, storage: self.storage.clone(), etag: None })
    }

    async fn commit(
        &self,
        name: &TableName,
        known: Option<Loaded>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<Loaded> {
        for _ in 0..COMMIT_TRIES {
            let base = self.load(name, known.clone()).await?;
            let staged = metadata_file::stage(&base, requirements, updates).await?;
            let swapped = self.pointers.swap(name, &base.location, &staged.loaded.location).await;
            match swapped {
                Ok(true) => {
                    self.discard(&staged.obsolete).await;
                    return Ok(staged.loaded);
                }
                // The table may point at the new file, now or soon.
                Err(Error::CommitUnknown(_)) => {}
                _ => self.discard(&[staged.loaded.location]).await,
            }
            swapped?;
        }
        Err(Error::Conflict(format!("other commits got in first {COMMIT_TRIES} times")))
    }

    async fn create(&self, name: &TableName, mut creation: TableCreation) -> Result<Loaded> {
        let under = |root: &str| {
            format!("{}/{}/{}", root.trim_end_matches('/'), name.namespace.join("."), name.name)
        };
        creation.location = creation.location.or(self.warehouse.as_deref().map(under));
        let folder = creation.location.clone().unwrap_or_default();
        let loaded = metadata_file::first(&self.storage, name, creation).await?;
        if !self.pointers.insert(name, &folder, &loaded.location).await? {
            self.discard(&[loaded.location]).await;
            return Err(Error::TableExists(name.clone()));
        }
        Ok(loaded)
    }

    async fn drop_table(&self, name: &TableName) -> Result<()> {
        let dropped = self.pointers.remove(name).await?;
        dropped.then_some(()).ok_or_else(|| Error::NoSuchTable(name.clone()))
    }

    fn namespaces(&self) -> Option<&dyn Namespaces> {
        self.pointers.namespaces()
    }
}
