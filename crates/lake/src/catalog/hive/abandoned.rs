//! Frees the locks that an indexer has left, since it was killed, paused or cut off.
//!
//! Its swap may yet arrive, but the metastore checks that, and an indexer mends a commit of its own
//! that a writer overwrites. A command's lock is never freed, since neither holds for it.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::calls::Lock;
use super::pool::{INDEXER, Pool};
use crate::Result;

/// A lock whose holder has shown no sign of life between two looks is abandoned.
const LOOK_GAP: Duration = Duration::from_secs(6);

/// A database, and a table in it.
type Place = (String, String);

/// For each table, when the last look ended and which locks of ours it found.
#[derive(Default)]
pub struct Looks(Mutex<HashMap<Place, (Instant, Vec<Lock>)>>);

impl Looks {
    /// The locks that the last look found, if it is time for the next. The caller then takes that.
    pub fn take_if_due(&self, table: &Place) -> Option<Vec<Lock>> {
        let mut looks = self.0.lock();
        let (at, locks) = looks.entry(table.clone()).or_insert((Instant::now(), Vec::new()));
        (at.elapsed() >= LOOK_GAP).then(|| {
            *at = Instant::now();
            std::mem::take(locks)
        })
    }

    /// Frees those of our locks that are just as they were `before`.
    pub fn look(&self, pool: &Pool, table: Place, before: &[Lock]) -> Result<()> {
        let (database, name) = &table;
        let mut ours = pool.repeatable(|hive| hive.locks(database, name))?;
        ours.retain(|lock| lock.agent.starts_with(INDEXER));
        for lock in ours.iter().filter(|lock| before.contains(lock)) {
            pool.repeatable(|hive| hive.unlock(lock.id))?;
            tracing::warn!(database, name, lock.id, "freed a lock that an indexer had left");
        }
        self.0.lock().insert(table, (Instant::now(), ours));
        Ok(())
    }
}
