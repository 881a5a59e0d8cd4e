//! Keeps the snapshots that cursors and batches are reading, whenever those were served.
//!
//! Nodes make no commits, so a node leaves a request in the indexers' folder. The planner lists the
//! snapshot in the state, and such a snapshot has a pin of its own. Its entry is *open* until the
//! requests have stopped, and stays for a hold after that. So whoever finds an open entry and its pin
//! can count on the snapshot for a hold.

use std::time::Duration;

use bytes::Bytes;
use lakepin_lake::{Error as LakeError, Table};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::ages::Ages;
use crate::served::needs_pin;
use crate::store::LEASE_LIFE;
use crate::tags::tags;
use crate::{
    Error, Index, IndexState, IndexStore, Publisher, Result, WANTED_EXTENSION, properties,
};

/// A request is an empty file in the indexers' folder, named `SNAPSHOT.pin.wanted`. The access policy
/// of query nodes lets them write files with that extension.
pub const PIN_INFIX: &str = "pin";
/// The file that comes with each request. An idle planner looks for it, and seldom lists the folder.
pub const BELL: &str = "bell.wanted";

/// A snapshot that nodes are reading.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub snapshot_id: i64,
    is_open: bool,
    /// Of the state in which it was last opened.
    generation: u64,
}

/// What keeps a snapshot's files from expiry for the next hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protection {
    /// The served snapshot has them all.
    Served,
    /// A pin that a node has asked for.
    Pinned,
    /// Nothing yet.
    Lacking,
    /// Nothing can, since the indexers set no tags in this catalog.
    Impossible,
}

impl Index {
    /// That of a retained snapshot.
    pub(crate) fn protection(&self, snapshot_id: i64) -> Protection {
        let Self { table, state, .. } = self;
        if !needs_pin(&table.metadata, snapshot_id, state.current.and_then(|it| it.snapshot_id)) {
            return Protection::Served;
        }
        let (tags, recorded) = (tags(table), properties::recorded(table).ok().flatten());
        if tags.is_empty() || recorded.is_none_or(|recorded| recorded.current.is_none()) {
            return Protection::Impossible;
        }
        let is_pinned =
            state.is_open(snapshot_id) && tags.iter().any(|tag| tag.snapshot_id == snapshot_id);
        if is_pinned { Protection::Pinned } else { Protection::Lacking }
    }

    /// The retained snapshots that must have a tag of their own. Another tag may keep a snapshot's
    /// files, but not its versions, which a batch needs for however long it runs.
    pub(crate) fn being_read(&self) -> impl Iterator<Item = i64> {
        let ids = self.state.readings.iter().map(|reading| reading.snapshot_id);
        ids.filter(|&id| self.table.metadata.snapshot_by_id(id).is_some())
    }
}

impl IndexState {
    fn is_open(&self, snapshot_id: i64) -> bool {
        self.readings.iter().any(|it| it.snapshot_id == snapshot_id && it.is_open)
    }

    /// Closes the entries for which no request has come lately, and drops those that have been closed
    /// for the `hold`.
    pub(crate) fn age_readings(&mut self, ages: &mut Ages<Reading>, hold: Duration) {
        ages.observe(self.readings.iter().copied());
        self.readings.retain_mut(|reading| {
            let (age, was_open) = (ages.at(Instant::now(), reading), reading.is_open);
            reading.is_open &= age < hold / 2;
            was_open || age < hold
        });
    }
}

impl Publisher {
    /// Takes in the requests for these snapshots. [`Self::tend`] then pins them.
    pub async fn keep_for_readers(&self, snapshot_ids: &[i64]) -> Result<()> {
        let _turn = self.fence.lock().await;
        let ages = &self.follower.held.readings;
        let open = |state: &mut IndexState, table: &Table| {
            ages.lock().forget(|it| snapshot_ids.contains(&it.snapshot_id));
            for &snapshot_id in snapshot_ids {
                if !state.is_open(snapshot_id)
                    && table.metadata.snapshot_by_id(snapshot_id).is_some()
                {
                    state.readings.retain(|it| it.snapshot_id != snapshot_id);
                    let generation = state.generation;
                    state.readings.push(Reading { snapshot_id, is_open: true, generation });
                }
            }
            Ok(())
        };
        self.follower.update(open).await
    }
}

impl IndexStore {
    /// Asks the planner to keep a snapshot from expiry for at least a hold.
    pub async fn request_pin(&self, snapshot_id: i64) -> Result<()> {
        for name in [&format!("{snapshot_id}.{PIN_INFIX}.{WANTED_EXTENSION}"), BELL] {
            self.storage().put(&format!("{}/{name}", self.work_location()), Bytes::new()).await?;
        }
        Ok(())
    }

    /// The same, and says whether a planner is there to see the request. That goes by the store's
    /// clock alone.
    pub async fn request_first_pin(&self, snapshot_id: i64) -> Result<bool> {
        match self.request_pin(snapshot_id).await {
            Err(Error::Lake(LakeError::Denied(_))) => return Ok(false),
            outcome => outcome?,
        }
        let files = self.storage().list(&self.work_location()).await?;
        let now_ms = files.iter().map(|file| file.modified_ms).max().unwrap_or_default();
        let lease = files.iter().find(|file| file.name == "planner");
        Ok(lease.is_some_and(|lease| now_ms - lease.modified_ms < LEASE_LIFE.as_millis() as i64))
    }
}
