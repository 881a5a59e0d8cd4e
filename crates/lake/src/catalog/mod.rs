//! Finds, loads and commits to tables, whatever kind of catalog holds them.

mod config;
mod discovery;
mod glue;
mod hive;
mod homes;
mod listing;
mod metadata_file;
mod metastore;
mod pointer;
mod rest;
mod rest_session;
mod seen;
mod spellings;
mod sql;
mod survey;
mod tries;
mod vacancies;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use parking_lot::Mutex;
use sqlx::{Postgres, Sqlite};
use tokio::time::Instant;

pub use self::config::CatalogConfig;
use self::discovery::{Discovery, Search};
pub use self::hive::OwnLocks;
use self::pointer::PointerCatalog;
pub use self::pointer::UNLOCK_PATIENCE;
use self::sql::Sql;
pub use self::sql::{HOLD_LOCK, RUN_STATEMENTS, hold_lock, run_statements};
use crate::snapshot::ParsedFiles;
use crate::storage::{Allowed, TableStorages, indexes_beside};
use crate::{Error, Result, Storage, Table, TableName};

/// The longest that any call about one table takes. Its single steps have shorter limits.
const CALL_LIMIT: Duration = Duration::from_secs(30);
/// Metadata of this size takes milliseconds to parse, so that leaves the async threads.
const LARGE_METADATA_BYTES: usize = 128 << 10;

/// A table in a listing.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Listed {
    /// Its name.
    pub name: TableName,
    /// Its metadata file, if the listing says.
    pub location: Option<String>,
}

/// A table's state as a catalog gives it.
#[derive(Clone)]
pub struct Loaded {
    /// The metadata file.
    pub location: String,
    /// What it holds.
    pub json: Bytes,
    /// Reaches the table's files.
    pub storage: Storage,
    /// The catalog's token for this state.
    pub etag: Option<String>,
}

impl Loaded {
    /// A REST catalog need not name a metadata file, and then vouches for the table's `folder`.
    pub(crate) fn metadata_file(&self, folder: &str) -> String {
        match &self.location {
            named if named.contains('/') => named.clone(),
            _ => format!("{folder}/metadata/"),
        }
    }
}

/// One kind of catalog.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Whether a commit replaces the metadata that we read, rather than being applied by a server.
    fn has_races(&self) -> bool {
        false
    }

    /// See [`Catalog::stamps_commits`].
    fn stamps_commits(&self) -> bool {
        false
    }

    /// Whether it is known to keep every name in lower case, however that is spelled.
    fn folds_names(&self) -> bool {
        false
    }

    /// See [`Catalog::free_abandoned_locks`].
    fn free_abandoned_locks(&self, _: &Table) {}

    /// See [`Catalog::hang_up`].
    async fn hang_up(&self) {}

    /// See [`Catalog::close`].
    async fn close(&self) {}

    /// For how long our commits have kept the table's writers waiting at a lock since the last call.
    fn take_writers_wait(&self, _: &TableName) -> Duration {
        Duration::ZERO
    }

    /// Every table, in every namespace that can be listed.
    async fn list(&self) -> Result<Vec<Listed>>;

    /// The table's present state. An earlier one, if `known`, only saves work.
    async fn load(&self, name: &TableName, known: Option<Loaded>) -> Result<Loaded>;

    /// Applies `updates` to the table's present state if that meets `requirements`, atomically.
    async fn commit(
        &self,
        name: &TableName,
        known: Option<Loaded>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<Loaded>;

    /// Whether the catalog itself refuses a commit that would undo another, however late it arrives.
    async fn checks_commits(&self, _: &TableName) -> Result<bool> {
        Ok(true)
    }

    /// Creates a table, and its namespace if need be.
    async fn create(&self, name: &TableName, creation: TableCreation) -> Result<Loaded>;

    /// Forgets a table and leaves its files.
    async fn drop_table(&self, name: &TableName) -> Result<()>;

    /// A catalog that is a service with a quota returns itself. It is then listed piece by piece,
    /// and asked less often about a table that is idle.
    fn namespaces(&self) -> Option<&dyn Namespaces> {
        None
    }
}

/// A catalog whose listing takes requests for each namespace.
#[async_trait]
pub trait Namespaces: Send + Sync {
    /// The namespaces directly in `parent`, which is empty for the top level.
    async fn namespaces_in(&self, parent: &[String]) -> Result<Vec<Vec<String>>>;

    /// The tables directly in `namespace`. Fails with [`Error::Denied`] if the catalog says that it
    /// is closed to us. Each request has a time limit, but a large namespace takes many.
    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<Listed>>;
}

/// A connection to a catalog. It is cheap to clone, and every request has a time limit.
#[derive(Clone)]
pub struct Catalog {
    backend: Arc<dyn Backend>,
    known: Arc<Mutex<HashMap<TableName, (Loaded, Table)>>>,
    parsed: Arc<ParsedFiles>,
    storages: Arc<TableStorages>,
    discovery: Arc<Discovery>,
    index_location: Option<Arc<str>>,
    fingerprint: Arc<str>,
    is_command: bool,
    /// Reaches files with the operator's own settings.
    plain: Storage,
    homes: Arc<homes::Learning>,
}

impl Catalog {
    /// Checks the settings. A server is first contacted by the first call, so that a process can
    /// start while its catalog is down.
    pub async fn connect(config: &CatalogConfig) -> Result<Self> {
        let scheme = config.uri.split([':', '+']).next().unwrap_or_default();
        let catalog = match scheme {
            "sqlite" => {
                let sqlite = Sql::<Sqlite>::open(config).await?;
                Self::over(PointerCatalog::new(sqlite, config))
            }
            "postgres" | "postgresql" => {
                Self::over(PointerCatalog::new(Sql::<Postgres>::open(config).await?, config))
            }
            "glue" => Self::over(PointerCatalog::new(glue::Glue::new(config)?, config)),
            "thrift" => Self::over(PointerCatalog::new(hive::Hive::new(config)?, config)),
            "http" | "https" => Self::over(rest::Rest::new(config)?),
            _ => {
                let schemes = "sqlite:///, postgres://, http://, https://, glue:// or thrift://";
                return Err(Error::Config(format!("a catalog's URI starts with {schemes}")));
            }
        };
        let catalog = catalog.for_command(config.is_command);
        catalog.with_fingerprint(&config.fingerprint()).with_locations(config)
    }

    /// A catalog of another kind.
    pub fn over(backend: impl Backend + 'static) -> Self {
        Self {
            backend: Arc::new(backend),
            known: Arc::default(),
            parsed: Arc::default(),
            storages: Arc::default(),
            discovery: Arc::new(Discovery::new(false)),
            index_location: None,
            fingerprint: Arc::default(),
            is_command: false,
            plain: Storage::default(),
            homes: Arc::default(),
        }
    }

    /// This catalog, as a [command](CatalogConfig::is_command) uses it, or else as other processes do.
    pub fn for_command(self, is_command: bool) -> Self {
        Self { is_command, ..self }
    }

    /// This catalog, as reached at the address with this [fingerprint](Self::fingerprint).
    pub fn with_fingerprint(self, fingerprint: &str) -> Self {
        Self { fingerprint: fingerprint.into(), ..self }
    }

    /// This catalog, with indexes kept under `folder` and not beside each table.
    pub fn with_index_location(self, folder: Option<&str>) -> Result<Self> {
        let index_location = folder.map(str::to_owned);
        self.with_locations(&CatalogConfig { index_location, ..CatalogConfig::default() })
    }

    fn with_locations(self, config: &CatalogConfig) -> Result<Self> {
        let index_location = config.index_location.as_deref();
        let allowed = Allowed::new(&config.allowed_locations, index_location)?;
        let storages = Arc::new(TableStorages::new(allowed, config.readers.clone()));
        let index_location = index_location.map(|folder| folder.trim_end_matches('/').into());
        let discovery = Arc::new(Discovery::new(storages.needs_homes()));
        Ok(Self { storages, discovery, index_location, plain: config.storage(), ..self })
    }

    /// The folder under which the table at `location` gets a new index. By default it is beside the
    /// table and not in it, because engines remove unknown files in a table's folder.
    pub fn index_location_of(&self, location: &str) -> Option<String> {
        self.index_location.as_deref().map(str::to_owned).or_else(|| indexes_beside(location))
    }

    /// The file by which the index of a table is found if the table's metadata cannot name it.
    pub fn marker_of(&self, table: uuid::Uuid, location: &str) -> Option<String> {
        Some(format!("{}/{table}.json", self.index_location_of(location)?))
    }

    /// Tells catalogs apart by how they are reached, and holds no secret.
    pub fn fingerprint(&self) -> &str {
        &self.fingerprint
    }

    /// See [`CatalogConfig::is_command`].
    pub fn is_command(&self) -> bool {
        self.is_command
    }

    /// Leaves a table that only seems to be indexed out of [`Self::indexed_tables`] for a while.
    pub fn pass_over(&self, table: &Table) {
        self.discovery.pass_over(table);
    }

    /// Whether a commit is lost if any other lands while it is under way.
    pub fn has_races(&self) -> bool {
        self.backend.has_races()
    }

    /// Whether the catalog itself refuses a commit that would undo another, however late it arrives.
    /// If not, only [commands](CatalogConfig::is_command) commit.
    pub async fn checks_commits(&self, name: &TableName) -> Result<bool> {
        limited(self.backend.checks_commits(name), Error::Catalog).await
    }

    /// Whether our commits to `table` make the catalog's server delete its oldest metadata files,
    /// which a copy shares with its original.
    pub fn commits_delete_files(&self, table: &Table) -> bool {
        !self.has_races() && table.deletes_metadata_files()
    }

    /// Whether its server gives our commits the present time. It then refuses a writer's snapshot that
    /// was staged over a minute before one of them.
    pub fn stamps_commits(&self) -> bool {
        self.backend.stamps_commits()
    }

    /// Frees the locks on `table` that dead or paused indexers have left, in the background.
    /// It is meant to be called often, and makes a request only now and then.
    pub fn free_abandoned_locks(&self, table: &Table) {
        self.backend.free_abandoned_locks(table);
    }

    /// For how long our commits have kept the table's writers waiting at a lock since the last call.
    pub fn take_writers_wait(&self, name: &TableName) -> Duration {
        self.backend.take_writers_wait(name)
    }

    /// Waits a while for the commits whose locks would outlast the process, which is about to end.
    /// Those that have no lock yet give up.
    pub async fn close(&self) {
        self.backend.close().await;
    }

    /// Closes an idle connection to a database, which has room for few. The next call opens another.
    pub async fn hang_up(&self) {
        self.backend.hang_up().await;
    }

    /// Whether its requests are scarce, so that an idle table should be loaded seldom.
    pub fn has_quota(&self) -> bool {
        self.backend.namespaces().is_some()
    }

    /// When to load a table that is polled with this `pause`, and was last loaded `at`. On a SQL
    /// catalog the polls of all tables fall together, and so share one statement.
    pub fn next_poll(&self, at: Instant, pause: Duration) -> Instant {
        static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
        let late = if self.has_quota() { 0 } else { (at - *FIRST).as_nanos() % pause.as_nanos() };
        at + pause - Duration::from_nanos(late as u64)
    }

    /// Every table, sorted by name.
    pub async fn list_tables(&self) -> Result<Vec<TableName>> {
        let listed = self.backend.list().await?;
        let mut names: Vec<_> = listed.into_iter().map(|table| table.name).collect();
        names.sort();
        Ok(names)
    }

    /// The tables in no order, and why each namespace that is left out could not be listed.
    pub async fn list_with_gaps(&self) -> Result<(Vec<TableName>, Vec<Error>)> {
        let (listed, gaps) = match self.backend.namespaces() {
            Some(namespaces) => listing::with_gaps(namespaces).await?,
            None => (self.backend.list().await?, Vec::new()),
        };
        Ok((listed.into_iter().map(|table| table.name).collect(), gaps))
    }

    /// The tables that have `property` or a [marker](Self::marker_of), sorted by name. It is meant to
    /// be called every second or so. A table that cannot be read keeps its last verdict, and holds
    /// up no other. With a `spacing` of zero, the call waits for slow ones too.
    ///
    /// The first call looks at every table. On a catalog with a quota, later calls together make one
    /// request for each `spacing`, and one for each new table.
    pub async fn indexed_tables(
        &self,
        property: &str,
        spacing: Duration,
    ) -> Result<Vec<TableName>> {
        let tables = Search::new(self, property).indexed_tables(spacing).await?;
        self.known.lock().retain(|name, _| tables.binary_search(name).is_ok());
        self.publish_homes().await;
        Ok(tables)
    }

    /// The table as it is now. If it has not changed, this costs one small catalog request. If the
    /// catalog lacks `a.b.c`, the table `b.c` in `a` stands for it.
    pub async fn load(&self, name: &TableName) -> Result<Table> {
        let mut readings: Vec<_> = self.spelled(name).readings().collect();
        readings.sort_by_cached_key(|reading| !self.known.lock().contains_key(reading));
        for reading in readings {
            match self.load_exactly(&reading).await {
                Err(Error::NoSuchTable(_)) => {}
                outcome => return outcome,
            }
        }
        Err(Error::NoSuchTable(name.clone()))
    }

    async fn load_exactly(&self, name: &TableName) -> Result<Table> {
        let loaded = limited(self.backend.load(name, self.known(name)), Error::Catalog).await;
        if let Err(Error::NoSuchTable(_)) = loaded {
            self.discovery.forget(name);
        }
        self.remember(name, loaded?).await
    }

    /// Applies `updates` to the table as it is now, provided that it is still the same table and
    /// meets `requirements`. Fails with [`Error::Conflict`] if not, with [`Error::Denied`] if the
    /// catalog takes no such commit from us, and with [`Error::CommitUnknown`] if there is no telling.
    pub async fn commit(
        &self,
        table: &Table,
        mut requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<Table> {
        requirements.push(TableRequirement::UuidMatch { uuid: table.metadata.uuid() });
        let name = &table.name;
        let commit = self.backend.commit(name, self.known(name), &requirements, &updates);
        // A command that gave up would exit, and so stop renewing a lock that it may hold.
        let loaded = match self.is_command {
            true => commit.await,
            false => limited(commit, Error::CommitUnknown).await,
        };
        self.remember(name, loaded?).await
    }

    /// Creates a table, and its namespace if need be. The name in `creation` is ignored.
    pub async fn create_table(&self, name: &TableName, creation: TableCreation) -> Result<Table> {
        let loaded = limited(self.backend.create(name, creation), Error::CommitUnknown).await?;
        self.remember(name, loaded).await
    }

    /// Forgets a table and leaves its files.
    pub async fn drop_table(&self, name: &TableName) -> Result<()> {
        limited(self.backend.drop_table(name), Error::CommitUnknown).await
    }

    fn known(&self, name: &TableName) -> Option<Loaded> {
        self.known.lock().get(name).map(|(loaded, _)| loaded.clone())
    }

    async fn remember(&self, name: &TableName, loaded: Loaded) -> Result<Table> {
        if let Some((known, table)) = self.known.lock().get_mut(name)
            && known.location == loaded.location
            && (known.json.as_ptr() == loaded.json.as_ptr() || known.json == loaded.json)
        {
            self.storages.update(name, &table.metadata, &loaded);
            *known = loaded;
            return Ok(table.clone());
        }
        let (owned, source, parsed) = (name.clone(), loaded.clone(), self.parsed.clone());
        let storages = self.storages.clone();
        let parse = move || Table::parse(owned, source, parsed, &storages);
        let table = if loaded.json.len() < LARGE_METADATA_BYTES {
            parse()
        } else {
            let parsed = tokio::task::spawn_blocking(parse).await;
            parsed.map_err(|lost| Error::unreadable(&loaded.location, lost))?
        }?;
        self.discovery.note(&table);
        self.known.lock().insert(name.clone(), (loaded, table.clone()));
        Ok(table)
    }
}

async fn limited<T>(call: impl Future<Output = Result<T>>, late: fn(String) -> Error) -> Result<T> {
    let outcome = tokio::time::timeout(CALL_LIMIT, call).await;
    outcome.unwrap_or_else(|_| Err(late(format!("no answer within {CALL_LIMIT:?}"))))
}
