//! Chooses one planner for a table. The last indexer to write the lease holds it.

use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_version::IndexStore;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::folder::{File, Folder, Listing};
use super::{BEAT_INTERVAL, BEAT_TIMEOUT};
use crate::Result;
use crate::site::Site;

/// How often the planner of an idle table renews the lease.
const IDLE_BEAT_INTERVAL: Duration = Duration::from_secs(20);
/// How long an idle table may go without a planner. Only pins and clean-up wait for one.
const IDLE_BEAT_TIMEOUT: Duration = Duration::from_secs(45);
/// How often the planner looks whether the lease is due.
const TICK: Duration = Duration::from_millis(100);

/// How far a table's planner has come with the work that it has found.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The rows that have been gone through for snapshots that are not served yet.
    pub rows_done: u64,
    /// All the rows to go through for them.
    pub rows: u64,
    /// Like `rows_done`, for merges, skipped snapshots and an altered definition.
    pub background_rows_done: u64,
    /// Like `rows`, for the same.
    pub background_rows: u64,
}

impl Progress {
    /// What the planner last reported, or `None` if no indexer has taken the table up.
    pub async fn read(store: &IndexStore) -> Result<Option<Self>> {
        let record = Folder::of(store).get::<Record>(File::Planner).await?;
        Ok(record.map(|record| record.progress))
    }
}

#[derive(Serialize, Deserialize)]
struct Record {
    holder: ObjectId,
    /// Makes each write differ from the last.
    beat: ObjectId,
    progress: Progress,
}

/// One indexer's view of a table's lease.
pub struct Lease<'a>(pub &'a Site);

impl Lease<'_> {
    /// Returns once this indexer has written the lease, because it was free or its holder is
    /// silent.
    pub async fn acquire(&self) -> Result<()> {
        let mut listings = self.0.listing.subscribe();
        let mut needed_since = None;
        loop {
            listings.changed().await.ok();
            let Some(listing) = listings.borrow_and_update().clone() else { continue };
            needed_since = self.is_needed().then(|| needed_since.unwrap_or(listing.at));
            let is_silent = |beat_at: Instant| {
                listing.at - beat_at > IDLE_BEAT_TIMEOUT
                    || needed_since
                        .is_some_and(|since| listing.at - since.max(beat_at) > BEAT_TIMEOUT)
            };
            if !self.0.hears_catalog() {
                continue;
            }
            let record = self.record(Progress::default());
            match listing.planner {
                None if self.0.folder.create(File::Planner, &record).await? => return Ok(()),
                Some(beat) if is_silent(beat.since) => {
                    return self.0.folder.put(File::Planner, &record).await;
                }
                _ => {}
            }
        }
    }

    /// Renews the lease, and returns when another indexer has taken it.
    pub async fn keep(&self, progress: impl Fn() -> Progress) {
        let (mut reported, mut renewed_at) = (Progress::default(), Instant::now());
        loop {
            sleep(TICK).await;
            let now = progress();
            let is_busy = now != reported || now != Progress::default() || self.is_needed();
            if renewed_at.elapsed() < if is_busy { BEAT_INTERVAL } else { IDLE_BEAT_INTERVAL } {
                continue;
            }
            renewed_at = Instant::now();
            match self.renew(now.clone()).await {
                Ok(true) => reported = now,
                Ok(false) => return,
                Err(error) => tracing::warn!(%error, "cannot renew the lease"),
            }
        }
    }

    /// Lets another indexer take over at once, if this one holds the lease.
    pub async fn release(&self) -> Result<()> {
        if self.holder().await? == Some(self.0.me) {
            self.0.folder.delete(File::Planner).await?;
        }
        Ok(())
    }

    async fn renew(&self, progress: Progress) -> Result<bool> {
        if self.holder().await?.is_some_and(|id| id != self.0.me) {
            return Ok(false);
        }
        // One that is cut off from the catalog lets the lease run out, in case another is not.
        if self.0.hears_catalog() {
            self.0.folder.put(File::Planner, &self.record(progress)).await?;
        }
        Ok(true)
    }

    /// Whether anything waits for a planner.
    fn is_needed(&self) -> bool {
        let has_work = |listing: &Listing| {
            !listing.damaged.is_empty() || listing.tasks.values().any(|task| task.offer.is_some())
        };
        self.0.is_behind() || self.0.listing.borrow().as_deref().is_some_and(has_work)
    }

    async fn holder(&self) -> Result<Option<ObjectId>> {
        Ok(self.0.folder.get::<Record>(File::Planner).await?.map(|record| record.holder))
    }

    fn record(&self, progress: Progress) -> Record {
        Record { holder: self.0.me, beat: ObjectId::random(), progress }
    }
}
