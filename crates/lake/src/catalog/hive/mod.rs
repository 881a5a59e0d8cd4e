//! The Hive metastore, over Thrift.

mod calls;
mod thrift;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;

use self::thrift::Connection;
use super::metastore::database;
use super::pointer::Pointers;
use super::{CatalogConfig, Listed, Namespaces};
use crate::storage::settings::flag;
use crate::{Error, Properties, Result, TableName};

const DEFAULT_PORT: u16 = 9083;
const MAX_IDLE_CONNECTIONS: usize = 4;
/// A setting of the catalog, and a property of a table that goes before it.
const TAKES_LOCKS: &str = "engine.hive.lock-enabled";
/// The pauses before each search for a lock whose request got no reply, and may still be under way.
const LOCK_SEARCH_PAUSES_S: [u64; 4] = [0, 1, 2, 4];

pub(super) struct Hive {
    pool: Arc<Pool>,
    takes_locks: bool,
}

struct Pool {
    /// Each is `host:port`.
    servers: Vec<String>,
    idle: Mutex<Vec<Connection>>,
}

impl Pool {
    fn connect(&self) -> Result<Connection> {
        Connection::open(&self.servers).map_err(|cause| Error::Catalog(calls::unanswered(cause)))
    }

    /// Makes calls that do no harm twice, on an idle connection. If that fails, as after a restart
    /// of the metastore, a new one takes its place.
    fn repeatable<T>(&self, calls: impl Fn(&mut Connection) -> Result<T>) -> Result<T> {
        let on = |mut connection| {
            let result = calls(&mut connection)?;
            let mut idle = self.idle.lock();
            if idle.len() < MAX_IDLE_CONNECTIONS {
                idle.push(connection);
            }
            Ok(result)
        };
        let idle = self.idle.lock().pop();
        match idle.map(on) {
            None | Some(Err(Error::Catalog(_))) => on(self.connect()?),
            Some(outcome) => outcome,
        }
    }

    /// Asks for a table's lock. If the reply is lost, the lock is looked for, since it would hold up
    /// the table's writers for minutes.
    fn request_lock(&self, database: &str, name: &str) -> Result<i64> {
        let agent = format!("lakepin-{}", uuid::Uuid::new_v4());
        self.connect()?.request_lock(database, name, &agent).or_else(|error| {
            let search = |pause_s| {
                std::thread::sleep(Duration::from_secs(pause_s));
                self.repeatable(|hive| hive.find_lock(database, name, &agent)).ok()?
            };
            let may_exist = error.is_transient();
            may_exist
                .then(|| LOCK_SEARCH_PAUSES_S.into_iter().find_map(search))
                .flatten()
                .ok_or(error)
        })
    }
}

impl Hive {
    /// The URI is `thrift://host:port`, or several of those with commas between them.
    pub fn new(config: &CatalogConfig) -> Result<Self> {
        let server = |uri: &str| {
            let uri: reqwest::Url = uri.trim().parse().ok()?;
            Some(format!("{}:{}", uri.host_str()?, uri.port().unwrap_or(DEFAULT_PORT)))
        };
        let servers = config.uri.split(',').map(server).collect::<Option<_>>();
        let servers = servers.ok_or_else(|| Error::Config("write thrift://host:port".into()))?;
        let settings = config.properties();
        if flag(&settings, "hive.kerberos-authentication") == Some(true) {
            return Err(Error::Config("a metastore that needs Kerberos is not supported".into()));
        }
        Ok(Self {
            pool: Arc::new(Pool { servers, idle: Mutex::default() }),
            takes_locks: flag(&settings, TAKES_LOCKS).unwrap_or(true),
        })
    }

    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Pool) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let pool = self.pool.clone();
        let done = tokio::task::spawn_blocking(move || work(&pool)).await;
        done.unwrap_or_else(|lost| Err(Error::CommitUnknown(lost.to_string())))
    }

    async fn databases(&self) -> Result<Vec<String>> {
        self.blocking(|pool| pool.repeatable(Connection::databases)).await
    }
}

fn parts(name: &TableName) -> Result<(String, String)> {
    Ok((database(name)?.to_lowercase(), name.name.to_lowercase()))
}

#[async_trait]
impl Pointers for Hive {
    async fn list(&self) -> Result<Vec<Listed>> {
        super::listing::all(self).await
    }

    async fn get(&self, name: &TableName) -> Result<Option<String>> {
        let Ok((database, name)) = parts(name) else { return Ok(None) };
        self.blocking(move |pool| pool.repeatable(|hive| hive.pointer(&database, &name))).await
    }

    async fn lock(
        &self,
        name: &TableName,
        properties: &Properties,
        lock: &mut Option<i64>,
    ) -> Result<()> {
        if !flag(properties, TAKES_LOCKS).unwrap_or(self.takes_locks) {
            return Ok(());
        }
        let (database, name) = parts(name)?;
        let request = move |pool: &Pool| pool.request_lock(&database, &name);
        let id = match *lock {
            Some(id) => id,
            None => *lock.insert(self.blocking(request).await?),
        };
        self.blocking(move |pool| pool.repeatable(|hive| hive.await_lock(id))).await
    }

    async fn unlock(&self, lock: i64) -> Result<()> {
        self.blocking(move |pool| pool.repeatable(|hive| hive.unlock(lock))).await
    }

    async fn swap(&self, name: &TableName, old: &str, new: &str) -> Result<bool> {
        let ((database, name), old, new) = (parts(name)?, old.to_owned(), new.to_owned());
        self.blocking(move |pool| pool.connect()?.swap(&database, &name, &old, &new)).await
    }

    async fn insert(&self, name: &TableName, folder: &str, metadata_file: &str) -> Result<bool> {
        let ((database, name), folder) = (parts(name)?, folder.to_owned());
        let file = metadata_file.to_owned();
        self.blocking(move |pool| pool.connect()?.create(&database, &name, &folder, &file)).await
    }

    async fn remove(&self, name: &TableName) -> Result<bool> {
        let (database, name) = parts(name)?;
        self.blocking(move |pool| pool.connect()?.drop_table(&database, &name)).await
    }

    fn namespaces(&self) -> Option<&dyn Namespaces> {
        Some(self)
    }
}

#[async_trait]
impl Namespaces for Hive {
    async fn namespaces_in(&self, parent: &[String]) -> Result<Vec<Vec<String>>> {
        let databases = if parent.is_empty() { self.databases().await? } else { Vec::new() };
        Ok(databases.into_iter().map(|database| vec![database]).collect())
    }

    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<Listed>> {
        let database = namespace.join(".");
        self.blocking(move |pool| pool.repeatable(|hive| hive.tables(&database))).await
    }
}
