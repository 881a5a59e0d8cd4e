//! Connections to whichever of several metastores answers.

use std::time::Duration;

use parking_lot::Mutex;

use super::calls::unanswered;
use super::thrift::Connection;
use crate::backend::CONNECTION_LIFE;
use crate::{Error, Result};

/// These start the names of our requests for a lock.
pub const INDEXER: &str = "lakepin-indexer-";
pub const COMMAND: &str = "lakepin-command-";
/// That of a command which swaps only where the metastore checks that.
pub const CHECKED_COMMAND: &str = "lakepin-checked-command-";
const MAX_IDLE_CONNECTIONS: usize = 4;
/// The pauses before each search for a lock whose request got no reply, and may still be under way.
const LOCK_SEARCH_PAUSES_S: [u64; 4] = [0, 1, 2, 4];

pub struct Pool {
    /// Each is `host:port`.
    servers: Vec<String>,
    current: Mutex<Current>,
}

/// The server that is in use until a call to it fails.
#[derive(Default)]
struct Current {
    server: usize,
    idle: Vec<Connection>,
}

impl Pool {
    pub fn new(servers: Vec<String>) -> Self {
        Self { servers, current: Mutex::default() }
    }

    /// Makes calls that do no harm twice, and returns their connection for calls that would. If an
    /// idle connection fails, as after a restart of the metastore, each server gets a new one.
    pub fn prepare<T>(
        &self,
        calls: impl Fn(&mut Connection) -> Result<T>,
    ) -> Result<(T, Borrowed)> {
        let mut servers_left = self.servers.len();
        loop {
            let (server, idle) = {
                let mut current = self.current.lock();
                current.idle.retain(|it| it.opened_at.elapsed() < CONNECTION_LIFE);
                (current.server, current.idle.pop())
            };
            servers_left -= usize::from(idle.is_none());
            let opened = idle.map_or_else(|| Connection::open(&self.servers[server]), Ok);
            let outcome = opened
                .map_err(|cause| Error::Catalog(unanswered(cause)))
                .and_then(|mut connection| Ok((calls(&mut connection)?, connection)));
            match outcome {
                Ok((result, connection)) => return Ok((result, Borrowed { connection, server })),
                Err(error @ Error::Catalog(_)) => {
                    self.turn_from(server);
                    if servers_left == 0 {
                        return Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Makes calls that do no harm twice.
    pub fn repeatable<T>(&self, calls: impl Fn(&mut Connection) -> Result<T>) -> Result<T> {
        let (result, borrowed) = self.prepare(calls)?;
        self.give_back(borrowed);
        Ok(result)
    }

    /// A new connection, for a call that must not be repeated.
    pub fn connect(&self) -> Result<Connection> {
        self.current.lock().idle.clear();
        Ok(self.prepare(|_| Ok(()))?.1.connection)
    }

    /// Takes back a connection whose last call was answered.
    pub fn give_back(&self, Borrowed { connection, server }: Borrowed) {
        let mut current = self.current.lock();
        if current.server == server && current.idle.len() < MAX_IDLE_CONNECTIONS {
            current.idle.push(connection);
        }
    }

    fn turn_from(&self, server: usize) {
        let mut current = self.current.lock();
        if current.server == server {
            *current = Current { server: (server + 1) % self.servers.len(), idle: Vec::new() };
        }
    }

    /// Asks for a table's lock. If the reply is lost, the lock is looked for, since it would hold up
    /// the table's writers for minutes.
    pub fn request_lock(&self, database: &str, name: &str, role: &str) -> Result<i64> {
        let agent = format!("{role}{}", uuid::Uuid::new_v4());
        let (_, mut borrowed) = self.prepare(|hive| hive.pointer(database, name))?;
        let asked = borrowed.connection.request_lock(database, name, &agent);
        asked.inspect(|_| self.give_back(borrowed)).or_else(|error| {
            let search = |pause_s| {
                std::thread::sleep(Duration::from_secs(pause_s));
                let locks = self.repeatable(|hive| hive.locks(Some((database, name)))).ok()?;
                Some(locks.iter().find(|lock| lock.agent == agent)?.id)
            };
            let may_exist = error.is_transient();
            may_exist
                .then(|| LOCK_SEARCH_PAUSES_S.into_iter().find_map(search))
                .flatten()
                .ok_or(error)
        })
    }
}

/// A connection that is out of the pool.
pub struct Borrowed {
    pub connection: Connection,
    server: usize,
}
