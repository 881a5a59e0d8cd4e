//! The SQL catalog of PyIceberg and of Java's `JdbcCatalog`, on SQLite or PostgreSQL.

mod certificate;
mod child;
mod curves;
mod deputy;
mod dialects;
mod holder;
mod relay;
mod rounds;
mod uri;
mod verifier;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use sqlx::Pool;
use sqlx::pool::PoolConnection;

use self::deputy::Deputy;
pub use self::deputy::{RUN_STATEMENTS, run_statements};
use self::dialects::{CatalogRow, Dialect};
use self::holder::HeldRow;
pub use self::holder::{HOLD_LOCK, hold_lock};
use self::rounds::Rounds;
pub(super) use self::uri::Uri;
pub use self::verifier::verify_pinned_certificate;
use super::pointer::{PointerLock, Pointers, Swap};
use super::{CatalogConfig, ListedTable};
use crate::{Error, Instance, Result, TableName};

/// Longer than the 5 s for which SQLite waits for another process's lock.
const STATEMENT_LIMIT: Duration = Duration::from_secs(8);
/// A connection that is silent for this long on its way back to the pool is closed.
const PING_LIMIT: Duration = Duration::from_secs(2);
/// How long a start may wait for what is only a hint.
const HINT_LIMIT: Duration = Duration::from_secs(1);
/// Most nodes need a connection only to open a table, and must leave room for the writers.
const IDLE_LIMIT: Duration = Duration::from_secs(5);
/// A cluster has many processes that read without pause, so each does so on one connection.
const READING_CONNECTIONS: u32 = 1;
/// Changes have others, since they may wait for a row.
const CHANGING_CONNECTIONS: u32 = 3;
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
const SELECT: &str = "SELECT * FROM iceberg_tables";
const SELECT_NAMES: &str = "SELECT DISTINCT catalog_name FROM iceberg_tables ORDER BY 1";
/// It changes nothing, and holds its rows until its transaction ends.
const TOUCH: &str = "UPDATE iceberg_tables SET metadata_location = metadata_location";

pub(super) struct Sql<D: Dialect> {
    for_reads: Arc<Connections<D>>,
    rounds: Rounds,
    for_changes: Connections<D>,
    name: String,
    is_name_unchecked: AtomicBool,
    /// The program that holds our locks, and the URI to give it, if no server can end them.
    lock_holder: Option<(PathBuf, String)>,
}

impl<D: Dialect> Sql<D> {
    pub async fn open(config: &CatalogConfig) -> Result<Self> {
        let catalog = Self {
            for_reads: Connections::new(config, READING_CONNECTIONS)?.into(),
            rounds: Rounds::default(),
            for_changes: Connections::new(config, CHANGING_CONNECTIONS)?,
            name: if config.name.is_empty() { "default" } else { &config.name }.to_owned(),
            is_name_unchecked: config.is_service.into(),
            lock_holder: lock_holder::<D>(config),
        };
        for statement in CREATE_TABLES.into_iter().filter(|_| config.create) {
            // PostgreSQL fails the statement if another process created the table while it ran.
            if catalog.change(statement.to_owned()).await.is_err() {
                catalog.change(statement.to_owned()).await?;
            }
        }
        // A service waits for its first listing, since many start at once and few list.
        if !config.create && !config.is_service {
            catalog.warn_of_other_names().await;
        }
        Ok(catalog)
    }

    /// Under a name that no writer uses, the catalog looks empty. A failure is left to the next call.
    async fn warn_of_other_names(&self) {
        let select = self.read(SELECT_NAMES.to_owned());
        let Ok(Ok(rows)) = tokio::time::timeout(HINT_LIMIT, select).await else { return };
        let names: Vec<String> = rows.into_iter().filter_map(|row| row.catalog).collect();
        if !names.is_empty() && !names.contains(&self.name) {
            let name = &self.name;
            tracing::warn!(
                "catalog {name:?} has no tables: set --catalog-name to one of {names:?}"
            );
        }
    }

    /// The values of a table's primary key. No row can have a NUL, which would end the statement.
    fn key(&self, table: &TableName) -> Result<[String; 3]> {
        let key = [&self.name, &table.namespace.join("."), &table.name];
        if key.iter().any(|part| part.contains('\0')) {
            return Err(Error::NoSuchTable(table.clone()));
        }
        Ok(key.map(|part| D::literal(part)))
    }

    /// The clause that picks a table's row.
    fn row_of(&self, table: &TableName) -> Result<String> {
        let [catalog, namespace, name] = self.key(table)?;
        Ok(format!(
            "WHERE catalog_name = {catalog} AND table_namespace = {namespace} AND table_name = {name}"
        ))
    }

    /// Runs a statement, and says whether it returned a row.
    async fn change(&self, statement: String) -> Result<bool> {
        Ok(!self.for_changes.run(statement, Error::CommitUnknown).await?.is_empty())
    }

    async fn read(&self, statement: String) -> Result<Vec<CatalogRow>> {
        self.for_reads.run(statement, Error::Catalog).await
    }
}

#[async_trait]
impl<D: Dialect> Pointers for Sql<D> {
    async fn list(&self) -> Result<Vec<ListedTable>> {
        let select = format!("{SELECT} WHERE catalog_name = {}", D::literal(&self.name));
        let rows = self.read(select).await?;
        if self.is_name_unchecked.swap(false, Ordering::Relaxed) && rows.is_empty() {
            self.warn_of_other_names().await;
        }
        Ok(rows.into_iter().filter_map(|row| row.table).collect())
    }

    async fn get(&self, name: &TableName) -> Result<Option<String>> {
        match self.rounds.pointer(&self.for_reads, name, self.key(name)?).await? {
            // The database may match a row that spells the name otherwise.
            None => Ok(pointer_in(self.read(format!("{SELECT} {}", self.row_of(name)?)).await?)),
            found => Ok(found),
        }
    }

    async fn instance(&self, _: &TableName) -> Result<Option<Instance>> {
        let rows = self.read(D::SELECT_INSTANCE.to_owned()).await?;
        let found = rows.into_iter().find_map(|row| D::instance(row.catalog?));
        Ok(found.map(|it| Instance { database: format!("{} {}", it.database, self.name), ..it }))
    }

    async fn is_first_pointer(&self, name: &TableName) -> Result<bool> {
        let select =
            format!("{SELECT} {} AND previous_metadata_location IS NULL", self.row_of(name)?);
        Ok(!self.read(select).await?.is_empty())
    }

    async fn hang_up(&self) {
        let pool = &self.for_reads.pool;
        if pool.size() > 0 {
            // It may still be on its way back to the pool.
            let close = async { D::acquire(pool).await?.close().await };
            _ = tokio::time::timeout(PING_LIMIT, close).await;
        }
    }

    async fn rehearse(&self, _: &TableName) -> Result<()> {
        self.for_changes.run(format!("{TOUCH} WHERE 1 = 0"), Error::Catalog).await.map(drop)
    }

    async fn take_turn(&self, name: &TableName) -> Result<Option<Box<dyn PointerLock>>> {
        if let Some((program, uri)) = self.lock_holder.clone() {
            let row = holder::RowToLock { uri, catalog: self.name.clone(), table: name.clone() };
            return Ok(Some(Box::new(HeldRow::take(&program, &row).await?)));
        }
        let row = self.row_of(name)?;
        let lock = async {
            let mut connection = D::acquire(&self.for_changes.pool).await?;
            // That also rolls back a transaction that is given up.
            connection.close_on_drop();
            let locking = format!("{}; {TOUCH} {row} RETURNING *", D::begin());
            let rows = D::run(&mut connection, locking).await?;
            Ok(LockedRow::<D> { connection, location: pointer_in(rows), row })
        };
        Ok(Some(Box::new(in_time(lock, Error::Catalog).await?)))
    }

    async fn swap(&self, swap: &mut Swap, _: &mut Option<i64>) -> Result<bool> {
        // This shows nearly every lost race while the new file may still be deleted.
        if self.get(&swap.name).await?.as_ref() != Some(&swap.old) {
            return Ok(false);
        }
        swap.is_sent = true;
        self.change(update::<D>(&self.row_of(&swap.name)?, swap)).await
    }

    async fn insert(&self, name: &TableName, _: &str, metadata_file: &str) -> Result<bool> {
        let ([catalog, namespace, name], file) = (self.key(name)?, D::literal(metadata_file));
        self.change(format!(
            "INSERT INTO iceberg_namespace_properties
            (catalog_name, namespace, property_key, property_value)
            VALUES ({catalog}, {namespace}, 'exists', 'true') ON CONFLICT DO NOTHING"
        ))
        .await?;
        self.change(format!(
            "INSERT INTO iceberg_tables (catalog_name, table_namespace, table_name, metadata_location)
            VALUES ({catalog}, {namespace}, {name}, {file}) ON CONFLICT DO NOTHING RETURNING *"
        ))
        .await
    }

    async fn remove(&self, name: &TableName) -> Result<bool> {
        self.change(format!("DELETE FROM iceberg_tables {} RETURNING *", self.row_of(name)?)).await
    }
}

struct LockedRow<D: Dialect> {
    /// It is in a transaction.
    connection: PoolConnection<D>,
    location: Option<String>,
    /// The clause that picks it.
    row: String,
}

#[async_trait]
impl<D: Dialect> PointerLock for LockedRow<D> {
    fn metadata_file(&self) -> Option<String> {
        self.location.clone()
    }

    async fn swap(self: Box<Self>, swap: &mut Swap) -> Result<bool> {
        let Self { mut connection, row, .. } = *self;
        let updating = D::run(&mut connection, update::<D>(&row, swap));
        let changed = in_time(updating, Error::Catalog).await?;
        // Until now, the transaction could only have been rolled back.
        swap.is_sent = true;
        in_time(D::run(&mut connection, "COMMIT".to_owned()), Error::CommitUnknown).await?;
        Ok(!changed.is_empty())
    }
}

/// The statement that makes `swap` in the `row`, and returns that if it did.
fn update<D: Dialect>(row: &str, swap: &Swap) -> String {
    let (old, new) = (D::literal(&swap.old), D::literal(&swap.new));
    format!(
        "UPDATE iceberg_tables SET metadata_location = {new}, previous_metadata_location = {old}
        {row} AND metadata_location = {old} RETURNING *"
    )
}

fn pointer_in(rows: Vec<CatalogRow>) -> Option<String> {
    rows.into_iter().find_map(|row| row.table?.location)
}

/// A connection that is out of its pool.
struct Lent<D: Dialect>(PoolConnection<D>);

/// The pool would wait without limit for the server to answer a ping, and so lose a place for good.
impl<D: Dialect> Drop for Lent<D> {
    fn drop(&mut self) {
        let returning = self.0.return_to_pool();
        tokio::spawn(async move { tokio::time::timeout(PING_LIMIT, returning).await.ok() });
    }
}

/// Where the statements of one kind run.
struct Connections<D: Dialect> {
    pool: Pool<D>,
    deputy: Option<Deputy>,
}

impl<D: Dialect> Connections<D> {
    fn new(config: &CatalogConfig, most: u32) -> Result<Self> {
        let limited = D::pool().max_connections(most).idle_timeout(IDLE_LIMIT);
        let pool = limited.acquire_timeout(STATEMENT_LIMIT).connect_lazy_with(D::options(config)?);
        let holder = lock_holder::<D>(config).filter(|_| !config.create);
        Ok(Self { pool, deputy: holder.map(|(program, uri)| Deputy::new(program, uri)) })
    }

    async fn run(&self, statement: String, failed: fn(String) -> Error) -> Result<Vec<CatalogRow>> {
        if let Some(deputy) = &self.deputy
            && let Some(rows) = deputy.run(&statement, failed).await?
        {
            return Ok(rows);
        }
        let mut lent = Lent(D::acquire(&self.pool).await.map_err(|cause| blame(cause, failed))?);
        in_time(D::run(&mut lent.0, statement), failed).await
    }
}

fn lock_holder<D: Dialect>(config: &CatalogConfig) -> Option<(PathBuf, String)> {
    let program = config.lock_holder.clone().filter(|_| !D::HAS_SERVER)?;
    Some((program, config.uri.clone()))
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
