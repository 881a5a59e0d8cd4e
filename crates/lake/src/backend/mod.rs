//! The kinds of catalog, behind one trait.

mod config;
mod glue;
mod hive;
mod http;
pub(crate) mod listing;
mod metadata_file;
mod metastore;
mod pointer;
mod rest;
mod rest_session;
mod sql;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use sqlx::{Postgres, Sqlite};

pub use self::config::CatalogConfig;
pub use self::hive::OwnLocks;
use self::pointer::PointerCatalog;
pub use self::pointer::UNLOCK_PATIENCE;
use self::sql::Sql;
pub use self::sql::{
    HOLD_LOCK, RUN_STATEMENTS, hold_lock, run_statements, verify_pinned_certificate,
};
use crate::{Error, LoadedTable, Result, Risk, Storage, Table, TableMetadata, TableName};

/// The longest that any call about one table takes. Its single steps have shorter limits.
const CALL_LIMIT: Duration = Duration::from_secs(30);
/// A connection is not used for longer, since the catalog's address may lead to another server by then.
const CONNECTION_LIFE: Duration = Duration::from_secs(20);

/// What tells a catalog from its clones.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Instance {
    /// What outlasts a restart. A copy of a whole disk has it too.
    pub database: String,
    /// What no copy shares, but a restart changes.
    pub run: String,
}

/// A table in a listing.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct ListedTable {
    /// Its name.
    pub name: TableName,
    /// Its metadata file, if the listing says.
    pub location: Option<String>,
}

/// Judges the very state of a table that a commit is about to change, and fits the updates to it. That
/// state is given by its file's location and contents.
pub type Review = Arc<dyn Fn(&str, Arc<TableMetadata>, Vec<TableUpdate>) -> Reviewed + Send + Sync>;
type Reviewed = BoxFuture<'static, Result<Vec<TableUpdate>>>;

/// One kind of catalog.
#[async_trait]
pub trait Backend: Send + Sync {
    /// Whether a commit replaces the metadata that we read, rather than being applied by a server.
    fn has_races(&self) -> bool {
        false
    }

    /// What commits risk on every server of its kind.
    fn risk_of_commits(&self) -> Option<Risk> {
        None
    }

    /// See [`Catalog::stamps_commits`](crate::Catalog::stamps_commits).
    fn stamps_commits(&self) -> bool {
        false
    }

    /// Whether it is known to keep every name in lower case, however that is spelled.
    fn folds_names(&self) -> bool {
        false
    }

    /// See [`Catalog::free_abandoned_locks`](crate::Catalog::free_abandoned_locks).
    fn free_abandoned_locks(&self, _: Option<&Table>) {}

    /// See [`Catalog::hang_up`](crate::Catalog::hang_up).
    async fn hang_up(&self) {}

    /// See [`Catalog::close`](crate::Catalog::close).
    async fn close(&self) {}

    /// For how long our commits have kept the table's writers waiting at a lock since the last call.
    fn take_writers_wait(&self, _: &TableName) -> Duration {
        Duration::ZERO
    }

    /// Every table, in every namespace that can be listed.
    async fn list(&self) -> Result<Vec<ListedTable>>;

    /// The table's present state. An earlier one, if `known`, only saves work.
    async fn load(&self, name: &TableName, known: Option<LoadedTable>) -> Result<LoadedTable>;

    /// The table's present metadata file, if the catalog only points at one and we read it ourselves.
    async fn pointer(&self, _: &TableName) -> Result<Option<String>> {
        Ok(None)
    }

    /// The table's present state with only the snapshots that refs name, if the catalog can be asked for that.
    async fn load_briefly(&self, _: &TableName) -> Result<Option<LoadedTable>> {
        Ok(None)
    }

    /// The state of a table that is [restricted](Error::Restricted), only to learn where its files lie.
    async fn locate(&self, name: &TableName) -> Result<LoadedTable> {
        self.load(name, None).await
    }

    /// Applies `updates` to the table's present state if that meets `requirements`, atomically.
    async fn commit(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<LoadedTable>;

    /// As [`Self::commit`], but each try has to pass `review` first, unless a server applies the updates.
    async fn commit_reviewed(
        &self,
        name: &TableName,
        known: Option<LoadedTable>,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
        _review: Option<Review>,
    ) -> Result<LoadedTable> {
        self.commit(name, known, requirements, updates).await
    }

    /// Whether the catalog itself refuses a commit that would undo another, however late it arrives.
    async fn checks_commits(&self, _: &TableName) -> Result<bool> {
        Ok(true)
    }

    /// See [`Catalog::instance`](crate::Catalog::instance).
    async fn instance(&self, _: &TableName) -> Result<Option<Instance>> {
        Ok(None)
    }

    /// Whether the table's entry is known to have pointed at no other metadata file.
    async fn is_first_pointer(&self, _: &TableName) -> Result<bool> {
        Ok(false)
    }

    /// Where writers take turns by a lock, the state of `table` at a moment when none of them held it.
    async fn load_between_writers(
        &self,
        _: &Table,
        _known: Option<LoadedTable>,
    ) -> Result<Option<LoadedTable>> {
        Ok(None)
    }

    /// Creates a table, and its namespace if need be.
    async fn create(&self, name: &TableName, creation: TableCreation) -> Result<LoadedTable>;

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
    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<ListedTable>>;
}

/// The catalog that `config` names.
pub(crate) async fn connect(config: &CatalogConfig) -> Result<Arc<dyn Backend>> {
    let scheme = config.uri.split([':', '+']).next().unwrap_or_default();
    Ok(match scheme {
        "sqlite" => {
            let sqlite = Sql::<Sqlite>::open(config).await?;
            Arc::new(PointerCatalog::new(sqlite, config))
        }
        "postgres" | "postgresql" => {
            Arc::new(PointerCatalog::new(Sql::<Postgres>::open(config).await?, config))
        }
        "glue" => Arc::new(PointerCatalog::new(glue::Glue::new(config)?, config)),
        "thrift" => Arc::new(PointerCatalog::new(hive::Hive::new(config)?, config)),
        "http" | "https" => Arc::new(rest::Rest::new(config)?),
        _ => {
            let schemes = "sqlite:///, postgres://, http://, https://, glue:// or thrift://";
            return Err(Error::Config(format!("a catalog's URI starts with {schemes}")));
        }
    })
}

impl CatalogConfig {
    /// Reaches files that are no table's as an index's files are reached: with the operator's settings, and those
    /// that a REST catalog gives for all tables and for the `table` at hand. Only such a catalog is asked.
    pub async fn storage_beside(&self, table: Option<&TableName>) -> Result<Storage> {
        match self.uri.split([':', '+']).next() {
            Some("http" | "https") => {
                limited(rest::Rest::new(self)?.storage_beside(table), Error::Catalog).await
            }
            _ => Ok(self.storage()),
        }
    }
}

/// Gives `call` its time limit, after which it fails with the error that `late` makes.
pub(crate) async fn limited<T>(
    call: impl Future<Output = Result<T>>,
    late: fn(String) -> Error,
) -> Result<T> {
    let outcome = tokio::time::timeout(CALL_LIMIT, call).await;
    outcome.unwrap_or_else(|_| Err(late(format!("no answer within {CALL_LIMIT:?}"))))
}
