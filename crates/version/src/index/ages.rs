//! How long this process has seen things. They are at least that old, whatever any wall clock says.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use lakepin_lake::Table;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::metadata::tags::{guard_post, kept};
use crate::stored::holds::{HeldSnapshot, ReadSnapshot};
use crate::stored::state::IndexState;
use crate::times::LONGEST_READING_HOLDS;

/// What one process knows of one index. It outlasts a planner, so that one which keeps stepping down
/// still lets go of what it holds.
#[derive(Default)]
pub(crate) struct HoldAges {
    /// How long each tag has held a snapshot back.
    pub tags: Mutex<Ages<String>>,
    /// How long each snapshot has been superseded.
    pub superseded: Mutex<Ages<HeldSnapshot>>,
    /// How long the snapshot of the current version has not been the head.
    pub behind: Mutex<Ages<i64>>,
    pub readers: Mutex<ReaderAges>,
}

pub(crate) struct Ages<K>(HashMap<K, Instant>);

impl<K> Default for Ages<K> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

impl<K: Eq + Hash> Ages<K> {
    /// Takes in all that is there now.
    pub fn observe(&mut self, present: impl IntoIterator<Item = K>) {
        let since = |key| {
            let since = self.0.get(&key).copied().unwrap_or_else(Instant::now);
            (key, since)
        };
        self.0 = present.into_iter().map(since).collect();
    }

    /// Counts the age of `key` from zero again.
    pub fn forget(&mut self, key: &K) {
        self.0.remove(key);
    }

    /// How old `key` was known to be at `time`.
    pub fn at(&self, time: Instant, key: &K) -> Duration {
        self.0.get(key).map_or(Duration::ZERO, |&since| time - since)
    }
}

/// What one process knows of the readers of one index.
#[derive(Default)]
pub(crate) struct ReaderAges {
    /// How long each entry has gone without a request, or has been closed.
    silences: Ages<(i64, Option<u64>)>,
    /// How long each retained snapshot had been kept for them when it was last `counted_at`.
    kept_for: HashMap<i64, Duration>,
    counted_at: Option<Instant>,
}

impl ReaderAges {
    /// Closes the entries for which no request has come lately, and drops those that have been closed
    /// for the `hold`. It lists the snapshots whose time is spent.
    pub fn age(&mut self, state: &mut IndexState, table: &Table, hold: Duration) {
        let now = Instant::now();
        let passed = self.counted_at.replace(now).map_or(Duration::ZERO, |at| (now - at).min(hold));
        self.kept_for.retain(|&id, _| table.metadata.snapshot_by_id(id).is_some());
        let ids = state.holds.readings().iter().map(ReadSnapshot::snapshot_id);
        let stays_anyway =
            |id| Some(id) == guard_post(table) || kept(table).iter().any(|it| it.snapshot_id == id);
        for id in ids.filter(|&id| !stays_anyway(id)) {
            *self.kept_for.entry(id).or_default() += passed;
        }
        let spent = self.kept_for.keys().copied().filter(|&id| !self.has_time(id, hold));
        state.holds.set_spent(spent.collect());
        self.silences.observe(state.holds.readings().iter().map(ReadSnapshot::key));
        state.holds.close_silent(|it| self.silences.at(now, &it.key()), hold, state.generation);
    }

    /// Takes in a request, and says whether the snapshot may still be kept.
    pub fn renew(&mut self, snapshot_id: i64, hold: Duration) -> bool {
        let has_time = self.has_time(snapshot_id, hold);
        if has_time {
            self.silences.forget(&(snapshot_id, None));
        }
        has_time
    }

    fn has_time(&self, snapshot_id: i64, hold: Duration) -> bool {
        self.kept_for.get(&snapshot_id).is_none_or(|&time| time < hold * LONGEST_READING_HOLDS)
    }
}
