//! What a planner leaves for the time when none runs: a copy of the state, and a note of its catalog.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::Result;
use crate::index::Index;
use crate::index::follower::Follower;
use crate::storage::state_file::{StateContents, copy_in};
use crate::stored::registry::Registration;
use crate::witness::{instance_of, note_database};

/// The generation that was last backed up, and when.
#[derive(Default)]
pub(super) struct Backup(Mutex<Option<(u64, Instant)>>);

impl Backup {
    /// Brings both up to date, twice a hold at most. Clean-up waits for longer, so the copy names no
    /// file that is gone. A table that gets commits has a record in its place.
    pub async fn renew(&self, follower: &Follower, hold: Duration) -> Result<()> {
        let (catalog, index) = (&follower.catalog, follower.latest());
        let Index { table, state, store, registration, .. } = &index;
        let is_fresh = |(generation, at): (u64, Instant)| {
            generation == state.generation || at.elapsed() < hold / 2
        };
        if state.current.is_none() || index.may_lag() || self.0.lock().is_some_and(is_fresh) {
            return Ok(());
        }
        if !index.may_commit() {
            let copy = StateContents::of(state.clone()).encode();
            store.storage().put(&copy_in(store.location()), copy).await?;
        }
        *self.0.lock() = Some((state.generation, Instant::now()));
        let mut noted = Registration::clone(registration);
        if index.is_bound() {
            note_database(&mut noted.notes, catalog, instance_of(catalog, table).await);
        }
        if noted != **registration {
            follower.note(&index, noted).await?;
        }
        Ok(())
    }
}
