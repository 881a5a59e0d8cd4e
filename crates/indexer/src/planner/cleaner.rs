//! Has the objects deleted that no version needs.

use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_version::{Collector, Publisher};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{CHORE_PAUSE, complain};
use crate::Result;
use crate::demand::Urgency;
use crate::jobs::{Job, Task};
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;
use crate::work::{Cohort, Exchange};

/// One task deletes so many objects, which is what S3 takes in one request.
const TASK_OBJECTS: usize = 1000;
/// More of those at once would make a store throttle the other work in its folder.
const PARALLEL_TASKS: usize = 16;

/// How many objects the tasks of a clean-up have deleted, and how many they are to.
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
        let mut collector = Collector::new(publisher);
        loop {
            sleep(CHORE_PAUSE).await;
            complain("clean up", self.collect(&mut collector).await);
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
        if objects.len() <= TASK_OBJECTS {
            return Ok(self.site.store.delete(&objects).await?);
        }
        tracing::info!(objects = objects.len(), "deleting many objects");
        *self.deletions.lock() = [0, objects.len() as u64];
        let _shown = scopeguard::guard((), |()| *self.deletions.lock() = [0; 2]);
        let shape =
            AppliedDefinition::without_columns(self.site.table().metadata.current_schema().clone());
        let mut deletions = Vec::new();
        for some in objects.chunks(TASK_OBJECTS) {
            let task = Task {
                shape: shape.clone(),
                job: Job::CleanUp(some.to_vec()),
                widths: Default::default(),
            };
            deletions.push(async move {
                let batch = self.exchange.batch(Urgency::Prompt, 0);
                batch.run::<()>(task, &Cohort::of(1), |_| false).await?;
                batch.close().await;
                self.deletions.lock()[0] += some.len() as u64;
                Ok(())
            });
        }
        stream::iter(deletions).buffer_unordered(PARALLEL_TASKS).try_collect().await
    }
}
