//! The Hive metastore, over Thrift.
//!
//! A metastore without HIVE-26882 applies a swap however stale it is. The table's lock cannot make up
//! for that, since it lapses during a pause, and renames and drops take none. So only a command
//! commits there, and only if the operator accepts that risk. It keeps the lock until it knows the
//! outcome.

mod abandoned;
mod calls;
mod own_locks;
mod pool;
mod thrift;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use lakepin_storage::fold;
use lakepin_storage::settings::flag;
use tokio::time::{sleep, timeout};

use self::abandoned::Looks;
pub use self::own_locks::OwnLocks;
use self::pool::{CHECKED_COMMAND, COMMAND, INDEXER, Pool};
use self::thrift::Connection;
use super::metastore::{self, database};
use super::pointer::{Pointers, Swap};
use super::{CatalogConfig, ListedTable, Namespaces};
use crate::{Error, Properties, Result, Risk, Table, TableName};

const DEFAULT_PORT: u16 = 9083;
/// A setting of the catalog, and a property of a table that goes before it.
const TAKES_LOCKS: &str = "engine.hive.lock-enabled";
/// How long a command waits for the reply to a swap that only its lock protects.
const REPLY_LIMIT: Duration = Duration::from_secs(300);
/// How often it renews the lock meanwhile, and looks whether the swap has landed.
const WATCH_PAUSE: Duration = Duration::from_secs(5);
/// How long it goes on looking once no reply can come.
const WATCH_LIMIT: Duration = Duration::from_secs(21);
const UNCHECKED: &str =
    "the metastore lacks HIVE-26882, so a late commit could undo a writer's: upgrade it";

pub(super) struct Hive {
    pool: Arc<Pool>,
    takes_locks: bool,
    is_command: bool,
    /// Whether it swaps where only the table's lock protects the writers.
    relies_on_lock: bool,
    looks: Arc<Looks>,
    own_locks: OwnLocks,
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
            pool: Arc::new(Pool::new(servers)),
            is_command: config.is_command,
            relies_on_lock: config.is_command && Risk::LateCommit.is_accepted_by(&settings),
            looks: Arc::default(),
            own_locks: config.own_locks.clone(),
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

    /// Keeps `lock` from lapsing, and returns once `swap` has landed.
    async fn watch(&self, swap: &Swap, lock: i64) {
        loop {
            sleep(WATCH_PAUSE).await;
            self.check_lock(lock).await.ok();
            if self.get(&swap.name).await.is_ok_and(|now| now.as_ref() == Some(&swap.new)) {
                return;
            }
            tracing::warn!(table = %swap.name, "waiting for the metastore, and holding the table's lock");
        }
    }

    /// Why it makes no swap that the metastore would not check.
    fn refusal(&self) -> Error {
        let can_accept = self.is_command && !self.relies_on_lock;
        Error::Denied(if can_accept { Risk::LateCommit.to_string() } else { UNCHECKED.into() })
    }

    async fn databases(&self) -> Result<Vec<String>> {
        self.blocking(|pool| pool.repeatable(Connection::databases)).await
    }
}

/// As the metastore spells them. It finds a table by other spellings too, but not the table's lock.
fn parts(name: &TableName) -> Result<(String, String)> {
    Ok((fold(database(name)?), fold(&name.name)))
}

#[async_trait]
impl Pointers for Hive {
    fn folds_names(&self) -> bool {
        true
    }

    async fn list(&self) -> Result<Vec<ListedTable>> {
        super::listing::all(self).await
    }

    async fn get(&self, name: &TableName) -> Result<Option<String>> {
        let Ok((database, name)) = parts(name) else { return Ok(None) };
        self.blocking(move |pool| pool.repeatable(|hive| hive.pointer(&database, &name))).await
    }

    async fn rehearse(&self, name: &TableName) -> Result<()> {
        let is_allowed = self.relies_on_lock || self.checks_commits(name).await?;
        is_allowed.then_some(()).ok_or_else(|| self.refusal())
    }

    async fn checks_commits(&self, name: &TableName) -> Result<bool> {
        let (database, name) = parts(name)?;
        // Where it is known to check, the trial still shows whether we may change this table.
        let ask = move |hive: &mut Connection| match hive.checks_swaps {
            Some(false) => Ok(false),
            _ => hive.try_a_stale_swap(&database, &name),
        };
        self.blocking(move |pool| pool.repeatable(ask)).await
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
        let role = match self.is_command {
            true if self.relies_on_lock => COMMAND,
            true => CHECKED_COMMAND,
            false => INDEXER,
        };
        let request = move |pool: &Pool| pool.request_lock(&database, &name, role);
        let id = match *lock {
            Some(id) => id,
            None => {
                self.own_locks.add()?;
                *lock.insert(self.blocking(request).await.inspect_err(|_| self.own_locks.remove())?)
            }
        };
        let own_locks = self.own_locks.clone();
        let wait =
            move |hive: &mut Connection| hive.await_lock_unless(id, || own_locks.is_closed());
        self.blocking(move |pool| pool.repeatable(wait)).await
    }

    async fn check_lock(&self, lock: i64) -> Result<()> {
        self.blocking(move |pool| pool.repeatable(|hive| hive.await_lock(lock))).await
    }

    async fn unlock(&self, lock: i64) -> Result<()> {
        self.blocking(move |pool| pool.repeatable(|hive| hive.unlock(lock))).await?;
        self.own_locks.remove();
        Ok(())
    }

    async fn close(&self) {
        self.own_locks.close().await;
    }

    fn free_abandoned_locks(&self, table: Option<&Table>) {
        let properties = table.and_then(|it| it.metadata.properties().get_key_value(TAKES_LOCKS));
        let properties = properties.into_iter().map(|(key, value)| (key.clone(), value.clone()));
        if flag(&properties.collect(), TAKES_LOCKS).unwrap_or(self.takes_locks)
            && let Ok(table) = table.map(|it| parts(&it.name)).transpose()
            && let Some(before) = self.looks.take_if_due(&table)
        {
            let (looks, pool) = (self.looks.clone(), self.pool.clone());
            tokio::task::spawn_blocking(move || looks.look(&pool, table, &before));
        }
    }

    async fn swap(&self, swap: &mut Swap, lock: &mut Option<i64>) -> Result<bool> {
        let (at, held) = (Arc::new(parts(&swap.name)?), *lock);
        let may_be_freed = held.filter(|_| !self.relies_on_lock);
        let _renewal = may_be_freed.map(|lock| abandoned::renew(self.pool.clone(), lock));
        let place = at.clone();
        let read = move |hive: &mut Connection| {
            let (database, name) = &*place;
            let checks = hive.checks_swaps(database, name)?;
            let table = hive.table(database, name)?;
            // Last of all, since the lock may have lapsed during a pause.
            held.map_or(Ok(()), |lock| hive.await_lock(lock))?;
            Ok((checks, table))
        };
        let ((checks, table), mut borrowed) = self.blocking(move |pool| pool.prepare(read)).await?;
        let only_protection = match held {
            _ if checks => None,
            Some(lock) if self.relies_on_lock => Some(lock),
            _ => return Err(self.refusal()),
        };
        let changed = |table| {
            metastore::swapped(calls::parameters(&table), swap).map(|changed| (table, changed))
        };
        let Some(entry) = table.and_then(changed) else { return Ok(false) };
        swap.is_sent = true;
        let old = swap.old.clone();
        let sending = self.blocking(move |pool| {
            let connection = &mut borrowed.connection;
            let limited = if checks { Ok(()) } else { connection.wait_for(REPLY_LIMIT) };
            let reply = limited.and_then(|()| connection.swap((&at.0, &at.1), entry, &old));
            let reply = reply.map_err(|cause| Error::CommitUnknown(calls::unanswered(cause)))?;
            if checks {
                pool.give_back(borrowed);
            }
            Ok(reply)
        });
        let Some(id) = only_protection else { return sending.await? };
        let mut watching = std::pin::pin!(self.watch(swap, id));
        let silence = tokio::select! {
            () = &mut watching => return Ok(true),
            reply = sending => match reply {
                Ok(outcome) => return outcome,
                Err(silence) => silence,
            },
        };
        timeout(WATCH_LIMIT, watching).await.map(|()| true).map_err(|_| {
            *lock = None;
            tracing::warn!(table = %swap.name, lock = id, "the commit may still land, so writers wait until its lock lapses");
            silence
        })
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

    async fn tables_in(&self, namespace: &[String]) -> Result<Vec<ListedTable>> {
        let database = namespace.join(".");
        self.blocking(move |pool| pool.repeatable(|hive| hive.tables(&database))).await
    }
}
