//! Catalogs that only point at each table's metadata file: SQL databases, Glue and Hive. We read and
//! write those files ourselves, and a commit swaps the pointer.
//!
//! A commit deletes only a file that it has written and has never named to the catalog. No reply
//! proves that a swap did not land, since a gateway may have repeated it or a listener may have
//! failed after it. Older files are left to the table's writers, since a copy may share them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::metadata_file::{self, Staged};
use super::{Backend, CatalogConfig, ListedTable, LoadedTable, Namespaces, Review};
use crate::{Error, Instance, Properties, Result, Risk, Storage, Table, TableName};

/// How often a commit starts over because another got in between its read and its swap.
const COMMIT_TRIES: usize = 8;
/// Without a lock it starts over only within this time, so that its caller hears of the lost races.
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);
/// How long we may hold a table's row. Writers on SQLite fail after 5 s.
pub(super) const LONGEST_TURN: Duration = Duration::from_secs(4);
/// A lock that cannot be given up is tried again at this pace, for as long as the process runs.
const UNLOCK_PAUSE: Duration = Duration::from_millis(500);
/// How long a process that stops waits to give up a lock. So does a commit, since a command may exit
/// straight after it.
pub const UNLOCK_PATIENCE: Duration = Duration::from_secs(15);

/// A change of a table's pointer from one metadata file to another.
#[derive(serde::Serialize, serde::Deserialize)]
pub(super) struct Swap {
    pub name: TableName,
    pub old: String,
    pub new: String,
    /// It is set before any request that could make the change.
    pub is_sent: bool,
}

/// A lock on a table's pointer that ends with this value. Writers wait for it at their own swap.
#[async_trait]
pub(super) trait PointerLock: Send {
    /// As [`Pointers::get`]. It needs no second connection, for which others may be waiting.
    fn metadata_file(&self) -> Option<String>;

    /// As [`Pointers::swap`].
    async fn swap(self: Box<Self>, swap: &mut Swap) -> Result<bool>;
}

/// Where a catalog keeps the locations of its tables' metadata files.
#[async_trait]
pub(super) trait Pointers: Send + Sync + 'static {
    /// Every Iceberg table, in every namespace.
    async fn list(&self) -> Result<Vec<ListedTable>>;

    /// The table's metadata file, unless there is no such Iceberg table.
    async fn get(&self, name: &TableName) -> Result<Option<String>>;

    /// Fails with [`Error::Denied`] if a swap would, and changes nothing. A swap that is denied
    /// leaves its file behind, so a table gets none until this has passed.
    async fn rehearse(&self, name: &TableName) -> Result<()>;

    /// As [`Backend::risk_of_commits`].
    fn risk_of_commits(&self) -> Option<Risk> {
        None
    }

    /// As [`Backend::checks_commits`].
    async fn checks_commits(&self, _: &TableName) -> Result<bool> {
        Ok(true)
    }

    /// As [`Backend::instance`].
    async fn instance(&self, _: &TableName) -> Result<Option<Instance>> {
        Ok(None)
    }

    /// As [`Backend::is_first_pointer`].
    async fn is_first_pointer(&self, _: &TableName) -> Result<bool> {
        Ok(false)
    }

    /// Where writers take turns by a lock, waits for the table's and puts its id in `lock`. If one
    /// is there already, makes sure that it is still ours. The table's properties may waive the lock.
    async fn lock(&self, _: &TableName, _: &Properties, _lock: &mut Option<i64>) -> Result<()> {
        Ok(())
    }

    /// Fails unless a lock that we were given is still ours.
    async fn check_lock(&self, _lock: i64) -> Result<()> {
        Ok(())
    }

    /// Gives up a lock, or the wait for it.
    async fn unlock(&self, _lock: i64) -> Result<()> {
        Ok(())
    }

    /// Takes no more locks that would outlast the process, and waits a while until it has none.
    async fn close(&self) {}

    /// As [`Backend::hang_up`].
    async fn hang_up(&self) {}

    /// As [`Backend::folds_names`].
    fn folds_names(&self) -> bool {
        false
    }

    /// As [`Backend::free_abandoned_locks`].
    fn free_abandoned_locks(&self, _: Option<&Table>) {}

    /// Locks the table's pointer, if the catalog can do so although writers ask for no lock.
    async fn take_turn(&self, _: &TableName) -> Result<Option<Box<dyn PointerLock>>> {
        Ok(None)
    }

    /// Points the table at the new file if it points at the old one, atomically, and says whether the
    /// catalog reports that it did. It empties `lock` if that must not be given up.
    async fn swap(&self, swap: &mut Swap, lock: &mut Option<i64>) -> Result<bool>;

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
    /// The tables that have passed a [rehearsal](Pointers::rehearse) since their last denial.
    rehearsed: Arc<Mutex<HashSet<TableName>>>,
}

/// A commit that is under way.
struct Commit {
    name: TableName,
    known: Option<LoadedTable>,
    requirements: Vec<TableRequirement>,
    updates: Vec<TableUpdate>,
    review: Option<Review>,
    lock: Option<i64>,
    /// The file of the last swap, if the catalog was sent that and said that it had lost a race.
    refused: Option<String>,
    /// The files that the catalog was never told of, to delete once no writer waits for us.
    unsent: Vec<String>,
}

impl<P: Pointers> PointerCatalog<P> {
    pub fn new(pointers: P, config: &CatalogConfig) -> Self {
        let (storage, warehouse) = (config.storage(), config.warehouse.clone());
        let (writers_waits, rehearsed) = Default::default();
        Self { pointers: Arc::new(pointers), warehouse, storage, writers_waits, rehearsed }
    }

    async fn carry_out(self, mut commit: Commit) -> Result<LoadedTable> {
        if !self.rehearsed.lock().contains(&commit.name) {
            self.pointers.rehearse(&commit.name).await?;
            self.rehearsed.lock().insert(commit.name.clone());
        }
        let mut outcome = self.see_through(&mut commit).await;
        if let Err(Error::Denied(_)) = outcome {
            self.rehearsed.lock().remove(&commit.name);
        }
        if let Some(lock) = commit.lock {
            if outcome.is_ok()
                && let Err(error) = self.pointers.check_lock(lock).await
            {
                let doubt = format!("its lock may have gone to a writer before it landed: {error}");
                outcome = Err(Error::CommitUnknown(doubt));
            }
            give_up(self.pointers.clone(), &commit.name, lock).await;
        }
        for location in &commit.unsent {
            if let Err(error) = self.storage.delete(location).await {
                tracing::warn!(%error, "cannot remove an unused metadata file");
            }
        }
        outcome
    }

    /// At first a lock is taken only for the swap, if at all, so that writers hardly wait for us.
    /// After a lost race we hold one throughout, and so win the next.
    async fn see_through(&self, commit: &mut Commit) -> Result<LoadedTable> {
        let (began, mut landed) = (Instant::now(), self.try_once(commit, None).await?);
        for _ in 1..COMMIT_TRIES {
            if landed.is_some() {
                break;
            }
            let turn = self.pointers.take_turn(&commit.name).await?;
            let (is_locked, since) = (turn.is_some() || commit.lock.is_some(), Instant::now());
            if !is_locked && began.elapsed() > COMMIT_PATIENCE {
                break;
            }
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
        commit: &mut Commit,
        turn: Option<Box<dyn PointerLock>>,
    ) -> Result<Option<LoadedTable>> {
        let is_locked = turn.is_some() || commit.lock.is_some();
        let staging = self.stage(commit, turn.as_ref().map(|turn| turn.metadata_file()));
        let limit = if is_locked { LONGEST_TURN } else { Duration::MAX };
        // That is no lost race, of which enough would let versions go without their tags.
        let too_slow = |_| Error::Store(format!("the metadata took over {limit:?} to rewrite"));
        let (base, staged) = timeout(limit, staging).await.map_err(too_slow).flatten()?;
        let Some(staged) = staged else { return Ok(Some(base)) };
        let (name, new) = (commit.name.clone(), staged.loaded.location.clone());
        let mut swap = Swap { name, old: base.location, new, is_sent: false };
        let swapping = async {
            self.pointers.lock(&swap.name, &staged.properties, &mut commit.lock).await?;
            match turn {
                Some(turn) => turn.swap(&mut swap).await,
                None => self.pointers.swap(&mut swap, &mut commit.lock).await,
            }
        };
        let has_landed = match swapping.await {
            Ok(true) => true,
            outcome if !swap.is_sent => {
                commit.unsent.push(swap.new);
                outcome?
            }
            Ok(false) => {
                commit.refused = Some(swap.new);
                false
            }
            Err(error) => self.confirm(&swap, error).await.map(|()| true)?,
        };
        Ok(has_landed.then_some(staged.loaded))
    }

    /// The table's present state, and the next one unless the commit has landed in it after all.
    /// `locked` is its pointer, if that is known.
    async fn stage(
        &self,
        commit: &mut Commit,
        locked: Option<Option<String>>,
    ) -> Result<(LoadedTable, Option<Staged>)> {
        let base = match locked {
            Some(location) => self.load_from(location, &commit.name, commit.known.clone()).await?,
            None => self.load(&commit.name, commit.known.clone()).await?,
        };
        if commit.refused.take().is_some_and(|file| metadata_file::has_had(&base, &file)) {
            return Ok((base, None));
        }
        let Commit { requirements, updates, review, .. } = &*commit;
        let staged = metadata_file::stage(&base, requirements, updates, review.as_ref()).await?;
        Ok((base, Some(staged)))
    }

    /// Succeeds if `swap` has landed although it ended with `error`.
    async fn confirm(&self, swap: &Swap, error: Error) -> Result<()> {
        match self.pointers.get(&swap.name).await {
            Ok(Some(now)) if now == swap.new => Ok(()),
            Ok(Some(now)) if now == swap.old => Err(error),
            _ if matches!(error, Error::CommitUnknown(_)) => Err(error),
            _ => Err(Error::CommitUnknown(error.to_string())),
        }
    }

    async fn load_from(
        &self,
        location: Option<String>,
        name: &TableName,
        known: Option<LoadedTable>,
    ) -> Result<LoadedTable> {
        let location = location.ok_or_else(|| Error::NoSuchTable(name.clone()))?;
        if let Some(known) = known.filter(|known| known.location == location) {
            return Ok(known);
        }
        let json = self.storage.get_json(&location).await?;
        Ok(LoadedTable { location, json, storage: self.storage.clone(), etag: None })
    }
}

async fn give_up(pointers: Arc<impl Pointers>, table: &TableName, lock: i64) {
    let unlocking = tokio::spawn(async move {
        while pointers.unlock(lock).await.is_err() {
            sleep(UNLOCK_PAUSE).await;
        }
    });
    if timeout(UNLOCK_PATIENCE, unlocking).await.is_err() {
        tracing::warn!(%table, lock, "cannot unlock yet, so writers wait");
    }
}

#[async_trait]
impl<P: Pointers> Backend for PointerCatalog<P> {
    fn folds_names(&self) -> bool {
        self.pointers.folds_names()
    }

    fn risk_of_commits(&self) -> Option<Risk> {
        self.pointers.risk_of_commits()
    }

    fn has_races(&self) -> bool {
        true
    }

    fn take_writers_wait(&self, name: &TableName) -> Duration {
        self.writers_waits.lock().remove(name).unwrap_or_default()
    }

    fn free_abandoned_locks(&self, table: Option<&Table>) {
        self.pointers.free_abandoned_locks(table);
    }

    async fn close(&self) {
        self.pointers.close().await;
    }

    async fn hang_up(&self) {
        self.pointers.hang_up().await;
    }

    async fn list(&self) -> Result<Vec<ListedTable>> {
        self.pointers.list().await
    }

    async fn load(&self, name: &TableName, known: Option<LoadedTable>) -> Result<LoadedTable> {
        self.load_from(self.pointers.get(name).await?, name, known).await
    }

    async fn pointer(&self, name: &TableName) -> Result<Option<String>> {
        self.pointers.get(name).await?.ok_or_else(|| Error::NoSuchTable(name.clone())).map(Some)
    }

    async fn commit(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<LoadedTable> {
        self.commit_reviewed(name, known, requirements, updates, None).await
    }

    async fn commit_reviewed(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
        review: Option<Review>,
    ) -> Result<LoadedTable> {
        let catalog = Self {
            pointers: self.pointers.clone(),
            warehouse: None,
            storage: self.storage.clone(),
            writers_waits: self.writers_waits.clone(),
            rehearsed: self.rehearsed.clone(),
        };
        // A task of its own runs to the end even if the caller gives up, and so leaves no lock behind.
        let commit = tokio::spawn(catalog.carry_out(Commit {
            name: name.clone(),
            known,
            requirements: requirements.to_vec(),
            updates: updates.to_vec(),
            review,
            lock: None,
            refused: None,
            unsent: Vec::new(),
        }));
        commit.await.unwrap_or_else(|lost| Err(Error::CommitUnknown(lost.to_string())))
    }

    async fn checks_commits(&self, name: &TableName) -> Result<bool> {
        self.pointers.checks_commits(name).await
    }

    async fn instance(&self, name: &TableName) -> Result<Option<Instance>> {
        self.pointers.instance(name).await
    }

    async fn is_first_pointer(&self, name: &TableName) -> Result<bool> {
        self.pointers.is_first_pointer(name).await
    }

    async fn load_between_writers(
        &self,
        table: &Table,
        known: Option<LoadedTable>,
    ) -> Result<Option<LoadedTable>> {
        let (pointers, name) = (self.pointers.clone(), table.name.clone());
        let properties: Properties = table.metadata.properties().clone().into_iter().collect();
        // As for a commit, a task of its own leaves no lock behind.
        let read = tokio::spawn(async move {
            let mut lock = None;
            let locked = pointers.lock(&name, &properties, &mut lock).await;
            let Some(lock) = lock else { return locked.map(|()| None) };
            let location = match locked {
                Ok(()) => pointers.get(&name).await,
                Err(error) => Err(error),
            };
            give_up(pointers, &name, lock).await;
            location.map(Some)
        });
        match read.await.map_err(|lost| Error::Catalog(lost.to_string()))?? {
            Some(location) => self.load_from(location, &table.name, known).await.map(Some),
            None => Ok(None),
        }
    }

    async fn create(&self, name: &TableName, mut creation: TableCreation) -> Result<LoadedTable> {
        let under = |root: &str| {
            format!("{}/{}/{}", root.trim_end_matches('/'), name.namespace.join("."), name.name)
        };
        creation.location = creation.location.or(self.warehouse.as_deref().map(under));
        let folder = creation.location.clone().unwrap_or_default();
        let loaded = metadata_file::first(&self.storage, name, creation).await?;
        if !self.pointers.insert(name, &folder, &loaded.location).await? {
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
