//! Has the objects deleted that no version needs.

use std::convert::Infallible;
use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_version::{Collector, Publisher};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{CHORE_PAUSE, complain};
use crate::Result;
use crate::backoff::Backoff;
use crate::site::Site;
use crate::work::Exchange;

/// A clean-up of more objects shows its progress, in such steps.
const SHOWN_OBJECTS: usize = 1000;

/// How many objects a large clean-up has deleted, and how many it is to.
pub type Deletions = Mutex<[u64; 2]>;

/// Cleans up, and spares the work that the `exchange` has under way.
pub struct Cleaner<'a> {
    pub site: &'a Site,
    pub exchange: &'a Arc<Exchange>,
    pub deletions: &'a Deletions,
}

impl Cleaner<'_> {
    /// Runs each round when it is due.
    pub async fn run(&self, publisher: Publisher) -> Infallible {
        let (mut collector, mut backoff) = (Collector::new(publisher), Backoff::default());
        loop {
            sleep(CHORE_PAUSE).await;
            match self.collect(&mut collector).await {
                Ok(()) => backoff = Backoff::default(),
                failure => {
                    complain("clean up", failure);
                    backoff.wait().await;
                }
            }
        }
    }

    /// Clean-up lists every object anyway, so it is also what notices lost ones.
    async fn collect(&self, collector: &mut Collector) -> Result<()> {
        let keep = self.exchange.unpublished();
        if let Some(collected) = collector.collect_by(&keep, |doomed| self.delete(doomed)).await? {
            tracing::debug!(collected.deleted, collected.condemned, "cleaned up");
            let table = self.site.table().name.to_string();
            metrics::gauge!("lakepin_condemned_objects", "table" => table)
                .set(collected.condemned as f64);
            metrics::counter!("lakepin_deleted_objects_total").increment(collected.deleted as u64);
            self.site.note_damage(collected.lost);
        }
        Ok(())
    }

    async fn delete(&self, objects: Vec<ObjectId>) -> Result<()> {
        if objects.len() <= SHOWN_OBJECTS {
            return Ok(self.site.store.delete(&objects).await?);
        }
        tracing::info!(objects = objects.len(), "deleting many objects");
        *self.deletions.lock() = [0, objects.len() as u64];
        let _shown = scopeguard::guard((), |()| *self.deletions.lock() = [0; 2]);
        let mut outcome = Ok(());
        for some in objects.chunks(SHOWN_OBJECTS) {
            let of_these = self.site.store.delete(some).await;
            self.deletions.lock()[0] += if of_these.is_ok() { some.len() as u64 } else { 0 };
            outcome = outcome.and(of_these);
        }
        Ok(outcome?)
    }
}
