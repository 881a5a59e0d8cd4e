//! Finds, loads and commits to tables, whatever kind of catalog holds them.

mod committing;
mod spellings;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use iceberg::TableCreation;
use lakepin_storage::{Allowed, TableStorages};
use tokio::time::Instant;

use self::committing::Permit;
pub use self::committing::Replan;
use crate::backend::{self, Backend, CatalogConfig, Instance, limited, listing};
use crate::discovery::{Discovery, Homes, TableSearch};
use crate::loader::Loader;
use crate::{Error, MetadataPeers, Patch, PatchRequest, Result, Table, TableName};

/// A connection to a catalog. It is cheap to clone, and every request has a time limit. It makes no commit
/// unless it is [permitted](Self::permitting) to.
#[derive(Clone)]
pub struct Catalog {
    loader: Arc<Loader>,
    discovery: Arc<Discovery>,
    homes: Arc<Homes>,
    fingerprint: Arc<str>,
    is_command: bool,
    replan: Option<Replan>,
    /// A writer needs none.
    permit: Option<Permit>,
}

impl Catalog {
    /// Checks the settings. A server is first contacted by the first call, so that a process can
    /// start while its catalog is down.
    pub async fn connect(config: &CatalogConfig) -> Result<Self> {
        let catalog = Self::with_locations(backend::connect(config).await?, config)?;
        Ok(catalog.for_command(config.is_command).with_fingerprint(&config.fingerprint()))
    }

    /// A catalog of another kind.
    pub fn over(backend: impl Backend + 'static) -> Self {
        let (storages, plain, settings) = Default::default();
        Self::of(Loader::new(Arc::new(backend), storages, plain, None, &settings))
    }

    fn with_locations(backend: Arc<dyn Backend>, config: &CatalogConfig) -> Result<Self> {
        let index_location = config.index_location.as_deref();
        let allowed = Allowed::new(&config.allowed_locations, index_location)?;
        let storages = TableStorages::new(allowed, config.readers.clone());
        let settings = config.properties();
        Ok(Self::of(Loader::new(backend, storages, config.storage(), index_location, &settings)))
    }

    fn of(loader: Loader) -> Self {
        let loader = Arc::new(loader);
        let discovery = Arc::new(Discovery::new(loader.clone()));
        let homes = Arc::new(Homes::new(discovery.clone()));
        Self {
            loader,
            discovery,
            homes,
            fingerprint: Arc::default(),
            is_command: false,
            replan: None,
            permit: Some(Arc::new(|_| {
                Box::pin(async { Ok(Some("nobody has consented to commits".into())) })
            })),
        }
    }

    /// This catalog, as a [command](CatalogConfig::is_command) uses it, or else as other processes do.
    pub fn for_command(self, is_command: bool) -> Self {
        Self { is_command, ..self }
    }

    /// This catalog, with commits to any table against which `objection` has none.
    pub fn permitting<F: Future<Output = Result<Option<String>>> + Send + 'static>(
        &self,
        objection: impl Fn(Table) -> F + Send + Sync + 'static,
    ) -> Self {
        Self { permit: Some(Arc::new(move |table| Box::pin(objection(table)))), ..self.clone() }
    }

    /// This catalog, for a program that writes the tables itself, and so needs nobody's consent.
    pub fn for_writer(&self) -> Self {
        Self { permit: None, ..self.clone() }
    }

    /// This catalog, with `replan` applied to each try of a commit if it [has races](Self::has_races).
    pub fn replanning(self, replan: Replan) -> Self {
        Self { replan: Some(replan), ..self }
    }

    /// This catalog, as reached at the address with this [fingerprint](Self::fingerprint).
    pub fn with_fingerprint(self, fingerprint: &str) -> Self {
        Self { fingerprint: fingerprint.into(), ..self }
    }

    /// This catalog, with indexes kept under `folder` and not beside each table.
    pub fn with_index_location(self, folder: Option<&str>) -> Result<Self> {
        let index_location = folder.map(str::to_owned);
        let config = CatalogConfig { index_location, ..CatalogConfig::default() };
        let moved = Self::with_locations(self.loader.backend.clone(), &config)?;
        Ok(Self {
            is_command: self.is_command,
            fingerprint: self.fingerprint,
            permit: self.permit,
            ..moved
        })
    }

    /// The folder under which the table at `location` gets a new index. By default it is beside the
    /// table and not in it, because engines remove unknown files in a table's folder.
    pub fn index_location_of(&self, location: &str) -> Option<String> {
        self.loader.index_location_of(location)
    }

    /// The file by which the index of a table is found if the table's metadata cannot name it.
    pub fn marker_of(&self, table: uuid::Uuid, location: &str) -> Option<String> {
        self.loader.marker_of(table, location)
    }

    /// Where that file may lie for a table that has had these `homes`, with this process's
    /// `--index-location` and without.
    pub fn markers_of(&self, table: &Table, homes: &[String]) -> Vec<String> {
        self.loader.markers_of(table.metadata.uuid(), homes, &table.storage)
    }

    /// Where a process without an `--index-location` looks for that file, unless the catalog vends
    /// the table's credentials.
    pub fn usual_marker_of(&self, Table { metadata, storage, .. }: &Table) -> Option<String> {
        self.loader.usual_marker_of(metadata.uuid(), metadata.location(), storage)
    }

    /// Whether the user has chosen the folder for new indexes.
    pub fn has_index_location(&self) -> bool {
        self.loader.has_index_location()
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
        self.loader.backend.has_races()
    }

    /// Whether the catalog itself refuses a commit that would undo another, however late it arrives.
    /// If not, only [commands](CatalogConfig::is_command) commit, and only if they accept that risk.
    pub async fn checks_commits(&self, name: &TableName) -> Result<bool> {
        limited(self.loader.backend.checks_commits(name), Error::Catalog).await
    }

    /// What tells the catalog that now serves `name` from any clone at its address, if its kind shows that.
    pub async fn instance(&self, name: &TableName) -> Result<Option<Instance>> {
        limited(self.loader.backend.instance(name), Error::Catalog).await
    }

    /// Whether `table` is known to have been registered from an existing metadata file, with no commit since.
    pub async fn is_merely_registered(&self, table: &Table) -> Result<bool> {
        let is_first = limited(self.loader.backend.is_first_pointer(&table.name), Error::Catalog);
        Ok(!table.metadata.metadata_log().is_empty() && is_first.await?)
    }

    /// Whether our commits to `table` make the catalog's server delete its oldest metadata files,
    /// which a copy shares with its original.
    pub fn commits_delete_files(&self, table: &Table) -> bool {
        !self.has_races() && table.deletes_metadata_files()
    }

    /// Whether its server gives our commits the present time. It then refuses a writer's snapshot that
    /// was staged over a minute before one of them.
    pub fn stamps_commits(&self) -> bool {
        self.loader.backend.stamps_commits()
    }

    /// Frees the locks on `table` that dead or paused indexers have left, in the background. Without
    /// a table, it looks at all of them. It is meant to be called often, and makes a request only now and then.
    pub fn free_abandoned_locks(&self, table: Option<&Table>) {
        self.loader.backend.free_abandoned_locks(table);
    }

    /// For how long our commits have kept the table's writers waiting at a lock since the last call.
    pub fn take_writers_wait(&self, name: &TableName) -> Duration {
        self.loader.backend.take_writers_wait(name)
    }

    /// Waits a while for the commits whose locks would outlast the process, which is about to end.
    /// Those that have no lock yet give up.
    pub async fn close(&self) {
        self.loader.backend.close().await;
    }

    /// Closes an idle connection to a database, which has room for few. The next call opens another.
    pub async fn hang_up(&self) {
        self.loader.backend.hang_up().await;
    }

    /// Whether its requests are scarce, so that an idle table should be loaded seldom.
    pub fn has_quota(&self) -> bool {
        self.loader.has_quota()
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
        let listed = self.loader.backend.list().await?;
        let mut names: Vec<_> = listed.into_iter().map(|table| table.name).collect();
        names.sort();
        Ok(names)
    }

    /// The tables in no order, and why each namespace that is left out could not be listed.
    pub async fn list_with_gaps(&self) -> Result<(Vec<TableName>, Vec<Error>)> {
        let (listed, gaps) = match self.loader.backend.namespaces() {
            Some(namespaces) => listing::with_gaps(namespaces).await?,
            None => (self.loader.backend.list().await?, Vec::new()),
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
        let tables = TableSearch::new(&self.discovery, property).indexed_tables(spacing).await?;
        self.loader.keep_only(&tables);
        self.homes.publish().await;
        Ok(tables)
    }

    /// Where tables have different readers, learns where all of them lie, and goes on doing so in the
    /// background. `property` is the one for [`Self::indexed_tables`].
    pub async fn learn_homes(&self, property: &str) -> Result<()> {
        self.homes.learn(property).await
    }

    /// The table as it is now. If it has not changed, this costs one small catalog request. If the
    /// catalog lacks `a.b.c`, the table `b.c` in `a` stands for it.
    pub async fn load(&self, name: &TableName) -> Result<Table> {
        let mut readings: Vec<_> = self.spelled(name).readings().collect();
        readings.sort_by_cached_key(|reading| !self.loader.knows(reading));
        for reading in readings {
            match self.discovery.load(&reading).await {
                Err(Error::NoSuchTable(_)) => {}
                outcome => return outcome,
            }
        }
        Err(Error::NoSuchTable(name.clone()))
    }

    /// The same for a table that may be none of our business. It fails with [`Error::Denied`] also if it is the
    /// store that refuses, or that lacks the bucket.
    pub async fn load_if_open(&self, name: &TableName) -> Result<Table> {
        match self.load(name).await {
            Err(failure @ Error::Store(_)) => {
                let file = limited(self.loader.backend.pointer(name), Error::Catalog).await;
                Err(self.loader.plain.as_denial(failure, file.ok().flatten().as_deref()).await)
            }
            loaded => loaded,
        }
    }

    /// Has it and all its clones get tables' new metadata files from `peers`.
    pub fn read_through(&self, peers: impl MetadataPeers + 'static) {
        _ = self.loader.relay.peers.set(Box::new(peers));
    }

    /// What a process that [reads through](Self::read_through) this one asks for. None if it is to read the store.
    pub async fn patch_for(&self, request: &PatchRequest) -> Option<Patch> {
        self.loader.patch_for(request).await
    }

    /// `table`, or another state of it, such that no writer can still overwrite the commits that it shows.
    /// On Hive, a swap that has outlived its lock can land under a writer's, and last only until that
    /// writer's own. What [`Self::commit`] returns is settled already.
    pub async fn settled(&self, table: &Table) -> Result<Table> {
        let name = &table.name;
        let load = self.loader.backend.load_between_writers(table, self.loader.known(name));
        let loaded = if self.is_command { load.await } else { limited(load, Error::Catalog).await };
        let Some(loaded) = loaded? else { return Ok(table.clone()) };
        let settled = self.discovery.remember(name, loaded).await?;
        let is_same = settled.metadata.uuid() == table.metadata.uuid();
        is_same.then_some(settled).ok_or_else(|| Error::NoSuchTable(name.clone()))
    }

    /// Creates a table, and its namespace if need be. The name in `creation` is ignored.
    pub async fn create_table(&self, name: &TableName, creation: TableCreation) -> Result<Table> {
        let loaded =
            limited(self.loader.backend.create(name, creation), Error::CommitUnknown).await?;
        self.discovery.remember(name, loaded).await
    }

    /// Forgets a table and leaves its files.
    pub async fn drop_table(&self, name: &TableName) -> Result<()> {
        limited(self.loader.backend.drop_table(name), Error::CommitUnknown).await
    }
}
