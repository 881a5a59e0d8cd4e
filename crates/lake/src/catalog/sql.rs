//! The SQL catalog of PyIceberg and of Java's `JdbcCatalog`, on SQLite or PostgreSQL.

use std::time::Duration;

use async_trait::async_trait;
use futures::TryStreamExt;
use sqlx::any::{AnyArguments, AnyPoolOptions, AnyRow};
use sqlx::query::Query;
use sqlx::{Any, AnyPool, Executor, Row, Transaction};

use super::pointer::{LONGEST_TURN, Pointers, Turn};
use super::{CatalogConfig, Listed};
use crate::{Error, Result, TableName};

/// Longer than the 5 s for which SQLite waits for another process's lock.
const STATEMENT_LIMIT: Duration = Duration::from_secs(8);
/// How long a start may wait for what is only a hint.
const HINT_LIMIT: Duration = Duration::from_secs(1);
/// Most nodes need a connection only to open a table, and must leave room for the writers.
const IDLE_LIMIT: Duration = Duration::from_secs(5);
const MAX_CONNECTIONS: u32 = 4;
/// PostgreSQL's codes for a missing privilege and a read-only session, and SQLite's for a file and
/// a folder that cannot be written.
const DENIALS: [&str; 4] = ["42501", "25006", "8", "1544"];

const CREATE_TABLES: [&str; 2] = [
    "CREATE TABLE IF NOT EXISTS iceberg_tables (
        catalog_name VARCHAR(255) NOT NULL, table_namespace VARCHAR(255) NOT NULL,
        table_name VARCHAR(255) NOT NULL, metadata_location VARCHAR(1000),
        previous_metadata_location VARCHAR(1000), iceberg_type VARCHAR(5),
        PRIMARY KEY (catalog_name, table_namespace, table_name))",
    "CREATE TABLE IF NOT EXISTS iceberg_namespace_properties (
        catalog_name VARCHAR(255) NOT NULL, namespace VARCHAR(255) NOT NULL,
        property_key VARCHAR(255) NOT NULL, property_value VARCHAR(1000) NOT NULL,
        PRIMARY KEY (catalog_name, namespace, property_key))",
];
// `*`, because only the later of the two schemas has `iceberg_type`.
const SELECT_ALL: &str = "SELECT * FROM iceberg_tables WHERE catalog_name = $1";
const SELECT_ONE: &str = "SELECT * FROM iceberg_tables
    WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3";
const SELECT_NAMES: &str = "SELECT DISTINCT catalog_name FROM iceberg_tables ORDER BY 1";
const SWAP: &str = "UPDATE iceberg_tables
    SET metadata_location = $4, previous_metadata_location = $5
    WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3 AND metadata_location = $5";
/// It changes nothing, and holds the row until its transaction ends.
const LOCK: &str = "UPDATE iceberg_tables SET metadata_location = metadata_location
    WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3";
const INSERT: &str = "INSERT INTO iceberg_tables
    (catalog_name, table_namespace, table_name, metadata_location) VALUES ($1, $2, $3, $4)
    ON CONFLICT DO NOTHING";
const INSERT_NAMESPACE: &str = "INSERT INTO iceberg_namespace_properties
    (catalog_name, namespace, property_key, property_value) VALUES ($1, $2, 'exists', 'true')
    ON CONFLICT DO NOTHING";
const DELETE: &str = "DELETE FROM iceberg_tables
    WHERE catalog_name = $1 AND table_namespace = $2 AND table_name = $3";

type Statement = Query<'static, Any, AnyArguments>;

pub(super) struct Sql {
    pool: AnyPool,
    name: String,
}

impl Sql {
    pub async fn open(config: &CatalogConfig) -> Result<Self> {
        sqlx::any::install_default_drivers();
        let pool = AnyPoolOptions::new()
            .max_connections(MAX_CONNECTIONS)
            .idle_timeout(IDLE_LIMIT)
            .acquire_timeout(STATEMENT_LIMIT)
            .connect_lazy(&driver_url(&config.uri, config.create)?)
            .map_err(|cause| Error::Config(format!("bad catalog URI: {cause}")))?;
        let catalog = Self {
            pool,
            name: if config.name.is_empty() { "default" } else { &config.name }.to_owned(),
        };
        for statement in CREATE_TABLES.into_iter().filter(|_| config.create) {
            catalog.change(sqlx::query(statement)).await?;
        }
        if !config.create {
            catalog.warn_of_other_names().await;
        }
        Ok(catalog)
    }

    /// Under a name that no writer uses, the catalog looks empty. A failure is left to the next call.
    async fn warn_of_other_names(&self) {
        let select = self.run(sqlx::query(SELECT_NAMES), Error::Catalog);
        let Ok(Ok((rows, _))) = tokio::time::timeout(HINT_LIMIT, select).await else { return };
        let names: Vec<String> = rows.iter().filter_map(|row| row.try_get(0).ok()).collect();
        if !names.is_empty() && !names.contains(&self.name) {
            let name = &self.name;
            tracing::warn!(
                "catalog {name:?} has no tables: set --catalog-name to one of {names:?}"
            );
        }
    }

    fn about(&self, statement: &'static str, table: &TableName) -> Statement {
        sqlx::query(statement)
            .bind(self.name.clone())
            .bind(table.namespace.join("."))
            .bind(table.name.clone())
    }

    async fn tables(&self, select: Statement) -> Result<Vec<Listed>> {
        let (rows, _) = self.run(select, Error::Catalog).await?;
        Ok(rows.iter().filter_map(table_in).collect())
    }

    /// Runs a statement, and says whether it changed a row.
    async fn change(&self, statement: Statement) -> Result<bool> {
        let (_, changed) = self.run(statement, Error::CommitUnknown).await?;
        Ok(changed > 0)
    }

    /// The rows that a statement returns, and the number that it changes.
    async fn run(
        &self,
        statement: Statement,
        failed: fn(String) -> Error,
    ) -> Result<(Vec<AnyRow>, u64)> {
        let mut connection = self.pool.acquire().await.map_err(|cause| blame(cause, failed))?;
        // PostgreSQL fails a cached `SELECT *` once the catalog's schema has been migrated.
        let results = connection.fetch_many(statement.persistent(false)).try_collect::<Vec<_>>();
        let Ok(results) = tokio::time::timeout(STATEMENT_LIMIT, results).await else {
            // Back in the pool, it would hold its place for as long as the server stays silent.
            drop(connection.detach());
            return Err(silence(failed));
        };
        let results = results.map_err(|cause| blame(cause, failed))?;
        let changed = results.iter().filter_map(|result| result.as_ref().left());
        let changed = changed.map(|done| done.rows_affected()).sum();
        Ok((results.into_iter().filter_map(|result| result.right()).collect(), changed))
    }
}

#[async_trait]
impl Pointers for Sql {
    async fn list(&self) -> Result<Vec<Listed>> {
        self.tables(sqlx::query(SELECT_ALL).bind(self.name.clone())).await
    }

    async fn get(&self, name: &TableName) -> Result<Option<String>> {
        Ok(self.tables(self.about(SELECT_ONE, name)).await?.pop().and_then(|table| table.location))
    }

    async fn take_turn(&self, name: &TableName) -> Result<Option<Box<dyn Turn>>> {
        let lock = async {
            let mut transaction = self.pool.begin().await?;
            if transaction.backend_name() == "PostgreSQL" {
                // The server then frees the row even if this process is paused or cut off.
                let limit = "SELECT set_config('idle_in_transaction_session_timeout', $1, true)";
                let limit = sqlx::query(limit).bind(LONGEST_TURN.as_millis().to_string());
                transaction.execute(limit.persistent(false)).await?;
            }
            transaction.execute(self.about(LOCK, name).persistent(false)).await?;
            let rows =
                transaction.fetch_all(self.about(SELECT_ONE, name).persistent(false)).await?;
            let location = rows.iter().find_map(table_in).and_then(|table| table.location);
            Ok(LockedRow { transaction, location, swap: self.about(SWAP, name) })
        };
        Ok(Some(Box::new(in_time(lock, Error::Catalog).await?)))
    }

    async fn swap(&self, name: &TableName, old: &str, new: &str) -> Result<bool> {
        self.change(self.about(SWAP, name).bind(new.to_owned()).bind(old.to_owned())).await
    }

    async fn insert(&self, name: &TableName, _: &str, metadata_file: &str) -> Result<bool> {
        let namespace = name.namespace.join(".");
        self.change(sqlx::query(INSERT_NAMESPACE).bind(self.name.clone()).bind(namespace)).await?;
        self.change(self.about(INSERT, name).bind(metadata_file.to_owned())).await
    }

    async fn remove(&self, name: &TableName) -> Result<bool> {
        self.change(self.about(DELETE, name)).await
    }
}

struct LockedRow {
    transaction: Transaction<'static, Any>,
    location: Option<String>,
    swap: Statement,
}

#[async_trait]
impl Turn for LockedRow {
    fn metadata_file(&self) -> Option<String> {
        self.location.clone()
    }

    async fn swap(self: Box<Self>, old: &str, new: &str) -> Result<bool> {
        let Self { mut transaction, swap, .. } = *self;
        let swap = swap.bind(new.to_owned()).bind(old.to_owned()).persistent(false);
        let done = in_time(transaction.execute(swap), Error::Catalog).await?;
        in_time(transaction.commit(), Error::CommitUnknown).await?;
        Ok(done.rows_affected() > 0)
    }
}

async fn in_time<T>(
    statement: impl Future<Output = sqlx::Result<T>>,
    failed: fn(String) -> Error,
) -> Result<T> {
    let outcome = tokio::time::timeout(STATEMENT_LIMIT, statement).await;
    outcome.map_err(|_| silence(failed))?.map_err(|cause| blame(cause, failed))
}

fn silence(failed: fn(String) -> Error) -> Error {
    failed(format!("the database did not answer within {STATEMENT_LIMIT:?}"))
}

fn blame(cause: sqlx::Error, failed: fn(String) -> Error) -> Error {
    let code = cause.as_database_error().and_then(|cause| cause.code());
    match &cause {
        sqlx::Error::PoolTimedOut => silence(failed),
        _ if code.is_some_and(|code| DENIALS.contains(&&*code)) => Error::Denied(cause.to_string()),
        _ => failed(cause.to_string()),
    }
}

/// None if the row is a view's.
fn table_in(row: &AnyRow) -> Option<Listed> {
    let text = |column| row.try_get::<Option<String>, _>(column).ok().flatten();
    if text("iceberg_type").is_some_and(|kind| kind != "TABLE") {
        return None;
    }
    let namespace = text("table_namespace")?.split('.').map(str::to_owned).collect();
    let name = TableName { namespace, name: text("table_name")? };
    Some(Listed { name, location: text("metadata_location") })
}

/// Turns a URI as SQLAlchemy spells it into one for `sqlx`.
fn driver_url(uri: &str, create: bool) -> Result<String> {
    let rest = uri.split_once("://").map(|(_, rest)| rest);
    if !uri.starts_with("sqlite") {
        return Ok(format!("postgres://{}", rest.unwrap_or_default()));
    }
    let Some(path) = rest.and_then(|rest| rest.strip_prefix('/')) else {
        return Err(Error::Config("write sqlite:///relative/path or sqlite:////absolute".into()));
    };
    let path = std::path::absolute(path.split('?').next().unwrap_or(path))
        .map_err(|cause| Error::Config(format!("bad catalog URI: {cause}")))?;
    if !create && !path.is_file() {
        return Err(Error::Config(format!(
            "there is no SQLite catalog at {} (an absolute path takes four slashes: sqlite:////…)",
            path.display()
        )));
    }
    let escaped = path.to_string_lossy().replace('%', "%25").replace('#', "%23");
    Ok(format!("sqlite://{escaped}?mode={}", if create { "rwc" } else { "rw" }))
}
