//! Catalogs that only point at each table's metadata file: SQL databases, Glue and Hive. We read and
//! write those files ourselves, and a commit swaps the pointer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{Backend, CatalogConfig, Listed, Loaded, Namespaces, metadata_file};
use crate::{Error, Properties, Result, Storage, TableName};

/// How often a commit starts over because another got in between its read and its swap.
const COMMIT_TRIES: usize = 8;
/// It starts over only within this time, so that its caller hears of the lost races.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
/// How long we may hold a table's row. Writers on SQLite fail after 5 s.
pub(super) const LONGEST_TURN: Duration = Duration::from_secs(4);

/// A lock on a table's pointer that ends with this value. Writers wait for it at their own swap.
#[async_trait]
pub(super) trait Turn: Send {
    /// As [`Pointers::get`]. It needs no second connection, for which others may be waiting.
    fn metadata_file(&self) -> Option<String>;

    /// As [`Pointers::swap`].
    async fn swap(self: Box<Self>, old: &str, new: &str) -> Result<bool>;
}

/// Where a catalog keeps the locations of its tables' metadata files.
#[async_trait]
pub(super) trait Pointers: Send + Sync + 'static {
    /// Every Iceberg table, in every namespace.
    async fn list(&self) -> Result<Vec<Listed>>;

    /// The table's metadata file, unless there is no such Iceberg table.
    async fn get(&self, name: &TableName) -> Result<Option<String>>;

    /// Where writers take turns by a lock, waits for the table's and puts its id in `lock`. If one
    /// is there already, makes sure that it is still ours. The table's properties may waive the lock.
    async fn lock(&self, _: &TableName, _: &Properties, _lock: &mut Option<i64>) -> Result<()> {
        Ok(())
    }

    /// Gives up a lock, or the wait for it.
    async fn unlock(&self, _lock: i64) -> Result<()> {
        Ok(())
    }

    /// Locks the table's pointer, if the catalog can do so although writers ask for no lock.
    async fn take_turn(&self, _: &TableName) -> Result<Option<Box<dyn Turn>>> {
        Ok(None)
    }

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
    pointers: Arc<P>,
    warehouse: Option<String>,
    storage: Storage,
    writers_waits: Arc<Mutex<HashMap<TableName, Duration>>>,
}

/// A commit that is under way.
struct Commit<'a> {
    name: &'a TableName,
    known: Option<Loaded>,
    requirements: Vec<TableRequirement>,
    updates: Vec<TableUpdate>,
    lock: Option<i64>,
    /// The metadata files to delete once no writer waits for us.
    unused: Vec<String>,
}

impl<P: Pointers> PointerCatalog<P> {
    pub fn new(pointers: P, config: &CatalogConfig) -> Self {
        let (storage, warehouse) = (config.storage(), config.warehouse.clone());
        Self { pointers: Arc::new(pointers), warehouse, storage, writers_waits: Arc::default() }
    }

    /// At first a lock is taken only for the swap, if at all, so that writers hardly wait for us.
    /// After a lost race we hold one throughout, and so win the next.
    async fn see_through(&self, commit: &mut Commit<'_>) -> Result<Loaded> {
        let (began, mut landed) = (Instant::now(), self.try_once(commit, None).await?);
        for _ in 1..COMMIT_TRIES {
            if landed.is_some() || began.elapsed() > COMMIT_PATIENCE {
                break;
            }
            let turn = self.pointers.take_turn(commit.name).await?;
            let (is_locked, since) = (turn.is_some() || commit.lock.is_some(), Instant::now());
            let outcome = self.try_once(commit, turn).await;
            if is_locked {
                *self.writers_waits.lock().entry(commit.name.clone()).or_default() +=
                    since.elapsed();
            }
            landed = outcome?;
        }
        landed.ok_or_else(|| Error::Conflict("other commits kept getting in first".into()))
    }

    /// None if another commit got in between.
    async fn try_once(
        &self,
        commit: &mut Commit<'_>,
        turn: Option<Box<dyn Turn>>,
    ) -> Result<Option<Loaded>> {
        let Commit { name, known, requirements, updates, lock, unused } = commit;
        let locked = turn.as_ref().map(|turn| turn.metadata_file());
        let staging = async {
            let base = match locked {
                Some(location) => self.load_from(location, name, known.clone()).await?,
                None => self.load(name, known.clone()).await?,
            };
            Ok((metadata_file::stage(&base, requirements, updates).await?, base))
        };
        let limit = if turn.is_some() { LONGEST_TURN } else { Duration::MAX };
        let too_slow = |_| Error::Conflict(format!("the metadata took over {limit:?} to rewrite"));
        let (staged, base) = timeout(limit, staging).await.map_err(too_slow).flatten()?;
        let (old, new) = (&base.location, &staged.loaded.location);
        let swap = async {
            self.pointers.lock(name, &staged.properties, lock).await?;
            match turn {
                Some(turn) => turn.swap(old, new).await,
                None => self.pointers.swap(name, old, new).await,
            }
        };
        let swapped = swap.await;
        match swapped {
            Ok(true) => unused.extend(staged.obsolete),
            // The table may point at the new file, now or soon.
            Err(Error::CommitUnknown(_)) => {}
            _ => unused.push(new.clone()),
        }
        Ok(swapped?.then_some(staged.loaded))
    }

    async fn load_from(
        &self,
        location: Option<String>,
        name: &TableName,
        known: Option<Loaded>,
    ) -> Result<Loaded> {
        let location = location.ok_or_else(|| Error::NoSuchTable(name.clone()))?;
        if let Some(known) = known.filter(|known| known.location == location) {
            return Ok(known);
        }
        let json = self.storage.get_json(&location).await?;
        Ok(Loaded { location, json, storage: self.storage.clone(), etag: None })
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
    fn has_races(&self) -> bool {
        true
    }

    fn take_writers_wait(&self, name: &TableName) -> Duration {
        self.writers_waits.lock().remove(name).unwrap_or_default()
    }

    async fn list(&self) -> Result<Vec<Listed>> {
        self.pointers.list().await
    }

    async fn load(&self, name: &TableName, known: Option<Loaded>) -> Result<Loaded> {
        self.load_from(self.pointers.get(name).await?, name, known).await
    }

    async fn commit(
        &self,
        name: &TableName,
        known: Option<Loaded>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<Loaded> {
        let (pointers, storage) = (self.pointers.clone(), self.storage.clone());
        let catalog =
            Self { pointers, storage, warehouse: None, writers_waits: self.writers_waits.clone() };
        let (name, requirements, updates) = (name.clone(), requirements.to_vec(), updates.to_vec());
        // A task of its own runs to the end even if the caller gives up, and so leaves no lock behind.
        let commit = tokio::spawn(async move {
            let mut commit = Commit {
                name: &name,
                known,
                requirements,
                updates,
                lock: None,
                unused: Vec::new(),
            };
            let outcome = catalog.see_through(&mut commit).await;
            if let Some(lock) = commit.lock
                && let Err(error) = catalog.pointers.unlock(lock).await
            {
                tracing::warn!(table = %name, %error, "cannot unlock, so writers wait until the lock lapses");
            }
            catalog.discard(&commit.unused).await;
            outcome
        });
        commit.await.unwrap_or_else(|lost| Err(Error::CommitUnknown(lost.to_string())))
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
