//! Frees the locks that an indexer or a command has left, since it was killed, paused or cut off.
//!
//! A live holder renews its lock while it swaps, and no lock is freed before its holder has stopped
//! waiting for a swap. A later swap may yet arrive, but the metastore checks that, and nobody relies on
//! it before it is [settled](crate::Catalog::settled). The lock of a command that may make an unchecked
//! swap is never freed.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::calls::Lock;
use super::pool::{CHECKED_COMMAND, INDEXER, Pool};
use super::thrift::SILENCE_LIMIT;
use crate::Result;

const LOOK_GAP: Duration = Duration::from_secs(2);
/// The locks of all tables can be many, and only those of commands need that look.
const WIDE_LOOK_GAP: Duration = Duration::from_secs(10);
const RENEWAL_PAUSE: Duration = Duration::from_secs(2);
/// A lock whose holder has shown no sign of life for this long is abandoned.
const ABANDONED_AFTER: Duration = SILENCE_LIMIT.saturating_add(RENEWAL_PAUSE);

/// A database and a table in it, or else all tables.
type HiveTable = Option<(String, String)>;

/// Shows that the holder of `lock` is alive, until the result is dropped.
pub fn renew(pool: Arc<Pool>, lock: i64) -> Sender<()> {
    let (renewal, end) = mpsc::channel();
    tokio::task::spawn_blocking(move || {
        while end.recv_timeout(RENEWAL_PAUSE) == Err(RecvTimeoutError::Timeout) {
            pool.repeatable(|hive| hive.await_lock(lock)).ok();
        }
    });
    renewal
}

/// An indexer's lock, and since when it is known to have had no heartbeat.
pub struct SilentLock {
    lock: Lock,
    since: Instant,
}

struct Look {
    ended: Instant,
    found: Vec<SilentLock>,
}

/// The last look at each table, or none while one is under way.
#[derive(Default)]
pub struct Looks(Mutex<HashMap<HiveTable, Option<Look>>>);

impl Looks {
    /// The locks that the last look found, if it is time for the next. The caller then takes that.
    pub fn take_if_due(&self, table: &HiveTable) -> Option<Vec<SilentLock>> {
        let mut looks = self.0.lock();
        let first = || Some(Look { ended: Instant::now(), found: Vec::new() });
        let due = looks.entry(table.clone()).or_insert_with(first).take_if(|last| {
            last.ended.elapsed() >= if table.is_some() { LOOK_GAP } else { WIDE_LOOK_GAP }
                || last.found.iter().any(|seen| seen.since.elapsed() >= ABANDONED_AFTER)
        });
        due.map(|last| last.found)
    }

    /// Frees the abandoned locks. After a failure all start anew, since their holders may have
    /// failed to reach the metastore too.
    pub fn look(&self, pool: &Pool, table: HiveTable, before: &[SilentLock]) {
        let found = free_abandoned(pool, &table, before).unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot look for abandoned locks");
            Vec::new()
        });
        self.0.lock().insert(table, Some(Look { ended: Instant::now(), found }));
    }
}

/// Returns those that may yet be abandoned.
fn free_abandoned(
    pool: &Pool,
    table: &HiveTable,
    before: &[SilentLock],
) -> Result<Vec<SilentLock>> {
    // The wait for the reply must not count as a holder's silence.
    let asked = Instant::now();
    let table = table.as_ref().map(|(database, name)| (&**database, &**name));
    let locks = pool.repeatable(|hive| hive.locks(table))?;
    let mut left = Vec::new();
    let may_go =
        |lock: &Lock| [INDEXER, CHECKED_COMMAND].iter().any(|it| lock.agent.starts_with(it));
    for lock in locks.into_iter().filter(may_go) {
        let unchanged = before.iter().find(|seen| seen.lock == lock);
        let since = unchanged.map_or_else(Instant::now, |seen| seen.since);
        if asked.saturating_duration_since(since) >= ABANDONED_AFTER {
            pool.repeatable(|hive| hive.unlock(lock.id))?;
            tracing::warn!(?table, lock.id, "freed a lock that lakepin had left");
        } else {
            left.push(SilentLock { lock, since });
        }
    }
    Ok(left)
}
