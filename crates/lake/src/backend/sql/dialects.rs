//! What differs between SQLite and PostgreSQL.
//!
//! Every statement is sent as one text with its values in it. With parameters, `sqlx` would parse a
//! statement in one transaction and bind it in the next. A pooler such as PgBouncer may then bind our
//! values to another client's statement, which may be a `DELETE`.

use std::os::unix::fs::MetadataExt;
use std::str::FromStr;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use sqlx::pool::{Pool, PoolConnection, PoolOptions};
use sqlx::postgres::{PgConnectOptions, PgSslMode};
use sqlx::sqlite::SqliteConnectOptions;
use sqlx::{AssertSqlSafe, ColumnIndex, Connection, Database, Decode, Postgres, Sqlite, Type};
use tracing::subscriber::{NoSubscriber, with_default};

use super::{STATEMENT_LIMIT, Uri, relay};
use crate::backend::pointer::LONGEST_TURN;
use crate::backend::{CatalogConfig, ListedTable};
use crate::{Error, Instance, Result, TableName};

/// A row that a statement returns, by the columns that we read.
#[derive(Serialize, Deserialize)]
pub struct CatalogRow {
    pub catalog: Option<String>,
    /// None if the row is a view's.
    pub table: Option<ListedTable>,
}

type UrlOptions<D> = <<D as Database>::Connection as Connection>::Options;

#[async_trait]
pub trait Dialect: Database {
    /// Whether a server holds the locks, and so can end those of a client that is paused.
    const HAS_SERVER: bool;

    /// Selects what [`Self::instance`] needs, as a `catalog_name`.
    const SELECT_INSTANCE: &str;

    /// What tells the database from its copies.
    fn instance(selected: String) -> Option<Instance> {
        let (run, database) = selected.split_once(' ')?;
        Some(Instance { database: database.into(), run: run.into() })
    }

    /// Reads the URI, which is spelled as SQLAlchemy does.
    fn options(config: &CatalogConfig) -> Result<UrlOptions<Self>>;

    /// Keeps a connection from outliving what the URI names, which would show an old table for ever.
    fn pool() -> PoolOptions<Self>;

    async fn acquire(pool: &Pool<Self>) -> sqlx::Result<PoolConnection<Self>> {
        pool.acquire().await
    }

    /// The constant whose value is `text`.
    fn literal(text: &str) -> String;

    /// Begins the transaction in which a table's row is locked.
    fn begin() -> String;

    async fn run(
        connection: &mut Self::Connection,
        statement: String,
    ) -> sqlx::Result<Vec<CatalogRow>>;
}

#[async_trait]
impl Dialect for Postgres {
    const HAS_SERVER: bool = true;
    /// A physical copy has the same ids, but its server has started at another time.
    const SELECT_INSTANCE: &str =
        "SELECT concat_ws(' ', extract(epoch FROM pg_postmaster_start_time()),
        oid, 'iceberg_tables'::regclass::oid) AS catalog_name
        FROM pg_database WHERE datname = current_database()";

    fn options(config: &CatalogConfig) -> Result<PgConnectOptions> {
        let url = Uri::parse(&config.uri).postgres_url().map_err(bad_uri)?;
        let parse = || PgConnectOptions::from_str(&url);
        // The parser logs each parameter that it ignores with its value, such as `sslpassword`.
        let options = with_default(NoSubscriber::default(), parse).map_err(bad_uri)?;
        // PgBouncer refuses a client that sets this.
        Ok(relay::with_libpqs_authorities(options).extra_float_digits(None))
    }

    fn pool() -> PoolOptions<Self> {
        PoolOptions::new().max_lifetime(crate::backend::CONNECTION_LIFE)
    }

    async fn acquire(pool: &Pool<Self>) -> sqlx::Result<PoolConnection<Self>> {
        // `sqlx` would let a leaf vouch for others, and a public authority for any name.
        let mode = pool.connect_options().get_ssl_mode();
        if matches!(mode, PgSslMode::VerifyCa | PgSslMode::VerifyFull) {
            relay::start(pool)?;
        }
        relay::forget_certificates(pool);
        match pool.acquire().await {
            Err(cause) if cause.to_string().contains("UnsupportedCertVersion") => {
                relay::start(pool)?;
                pool.acquire().await
            }
            outcome => outcome,
        }
    }

    /// With `E`, backslashes mean the same whatever `standard_conforming_strings` says.
    fn literal(text: &str) -> String {
        format!("E'{}'", text.replace('\\', r"\\").replace('\'', "''"))
    }

    /// The server frees the row even if this process is paused or cut off.
    fn begin() -> String {
        let limit_ms = LONGEST_TURN.as_millis();
        format!("BEGIN; SET LOCAL idle_in_transaction_session_timeout = {limit_ms}")
    }

    /// The server gives up before we do. It would not notice that we had left while it waited for a
    /// lock, and each try would cost it one more connection.
    async fn run(
        connection: &mut Self::Connection,
        statement: String,
    ) -> sqlx::Result<Vec<CatalogRow>> {
        let limit_ms = STATEMENT_LIMIT.as_millis() * 7 / 8;
        let limited = format!(
            "SET LOCAL lock_timeout = {limit_ms}; SET LOCAL statement_timeout = {limit_ms}; {statement}"
        );
        let rows = sqlx::raw_sql(AssertSqlSafe(limited)).fetch_all(connection).await?;
        Ok(rows.iter().map(read).collect())
    }
}

#[async_trait]
impl Dialect for Sqlite {
    const HAS_SERVER: bool = false;
    const SELECT_INSTANCE: &str =
        "SELECT file AS catalog_name FROM pragma_database_list WHERE name = 'main'";

    /// A copy of a whole disk has the same inodes, but is another device or on another machine.
    fn instance(file: String) -> Option<Instance> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let file = std::fs::metadata(file).ok()?;
        let run = format!("{} {}", boot.trim(), file.dev());
        Some(Instance { database: file.ino().to_string(), run })
    }

    fn options(config: &CatalogConfig) -> Result<SqliteConnectOptions> {
        let uri = Uri::parse(&config.uri);
        let Some(path) = uri.sqlite_file() else {
            let forms = "sqlite:///relative/path or sqlite:////absolute";
            return Err(Error::Config(format!("write {forms}")));
        };
        let path = std::path::absolute(path).map_err(bad_uri)?;
        if !config.create && !path.is_file() {
            return Err(Error::Config(format!(
                "there is no SQLite catalog at {} (an absolute path takes four slashes: sqlite:////…)",
                path.display()
            )));
        }
        let options = SqliteConnectOptions::new().filename(path);
        Ok(options.create_if_missing(config.create).read_only(uri.is_read_only_sqlite()))
    }

    /// A restore may put another file in the catalog's place. A connection to the old one would even
    /// take the new one's journal for its own.
    fn pool() -> PoolOptions<Self> {
        PoolOptions::new().after_release(|_, _| Box::pin(async { Ok(false) }))
    }

    fn literal(text: &str) -> String {
        format!("'{}'", text.replace('\'', "''"))
    }

    fn begin() -> String {
        "BEGIN".to_owned()
    }

    async fn run(
        connection: &mut Self::Connection,
        statement: String,
    ) -> sqlx::Result<Vec<CatalogRow>> {
        let rows = sqlx::raw_sql(AssertSqlSafe(statement)).fetch_all(connection).await?;
        Ok(rows.iter().map(read).collect())
    }
}

fn read<R: sqlx::Row>(row: &R) -> CatalogRow
where
    for<'a> &'a str: ColumnIndex<R>,
    for<'a> String: Decode<'a, R::Database> + Type<R::Database>,
{
    let text = |column| row.try_get::<Option<String>, _>(column).ok().flatten();
    let is_table = text("iceberg_type").is_none_or(|kind| kind == "TABLE");
    let name = text("table_namespace").zip(text("table_name")).filter(|_| is_table);
    let table = name.map(|(namespace, name)| ListedTable {
        name: TableName { namespace: namespace.split('.').map(str::to_owned).collect(), name },
        location: text("metadata_location"),
    });
    CatalogRow { catalog: text("catalog_name"), table }
}

fn bad_uri(cause: impl std::fmt::Display) -> Error {
    Error::Config(format!("bad catalog URI: {cause}"))
}
