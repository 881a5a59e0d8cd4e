//! What a planner leaves for the time when none runs: a copy of the state, and a note of its catalog.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::{Result, contended};
use crate::index::Index;
use crate::index::find::instance_of;
use crate::index::follower::Follower;
use crate::storage::state_file::{StateContents, copy_in};
use crate::storage::store::IndexStore;
use crate::stored::registry::Registration;
use crate::stored::state::IndexState;
use crate::witness::note_database;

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
            copy(state, store).await?;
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

/// The write is conditional, since that of a planner which was paused may land after those of its successor.
async fn copy(state: &IndexState, store: &IndexStore) -> Result<()> {
    let location = copy_in(store.location());
    let (found, revision) = StateContents::read(store.storage(), &location).await?;
    if found.state.is_some_and(|it| it.generation >= state.generation) {
        return Ok(());
    }
    let bytes = StateContents::of(state.clone()).encode();
    let written = store.storage().replace(&location, bytes, revision.as_ref()).await?;
    Ok(written.map(drop).ok_or_else(|| contended(&location))?)
}
