//! Reads a version's objects with every checksum, and keeps the report.

use std::collections::HashSet;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_version::{Index, report_damage};
use parking_lot::Mutex;
use serde::Serialize;

use crate::Result;

const PARALLEL_OBJECTS: usize = 16;

/// What [`verify`](super::verify) found.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize)]
pub struct Verification {
    /// The snapshot of the version that was checked.
    pub snapshot_id: Option<i64>,
    /// That snapshot's data files.
    pub files: usize,
    /// The version's segments.
    pub segments: usize,
    /// The snapshot's live rows.
    pub rows: u64,
    /// The index objects whose checksums were checked.
    pub objects: usize,
    /// Their size.
    pub bytes: u64,
    /// What is wrong, if anything.
    pub problems: Vec<String>,
    /// The objects that are lost or corrupt. Clean-up also removes those of a replaced version.
    pub lost: Vec<ObjectId>,
}

pub struct VersionReader<'a> {
    pub index: &'a Index,
    pub report: Mutex<Verification>,
    counted: Mutex<HashSet<ObjectId>>,
}

impl<'a> VersionReader<'a> {
    pub fn new(index: &'a Index, snapshot_id: Option<i64>) -> Self {
        let report = Mutex::new(Verification { snapshot_id, ..Verification::default() });
        Self { index, report, counted: Mutex::default() }
    }

    /// Whole objects, unless one is damaged.
    pub async fn read(
        &self,
        objects: impl IntoIterator<Item = ObjectRef>,
    ) -> Result<Option<Reads>> {
        let objects = objects.into_iter().collect_vec();
        let stored = try_join_all(objects.iter().map(|object| self.get(*object))).await?;
        let stored: Option<Vec<Bytes>> = stored.into_iter().collect();
        Ok(stored.map(|stored| Reads::of_objects(objects.iter().map(|o| o.id).zip(stored))))
    }

    /// Reads those of `objects` that it has not read yet.
    pub async fn check(&self, objects: impl IntoIterator<Item = ObjectRef>) -> Result<()> {
        let unread = objects.into_iter().filter(|it| !self.counted.lock().contains(&it.id));
        let checks = stream::iter(unread.map(|object| self.get(object)).collect_vec());
        checks.buffer_unordered(PARALLEL_OBJECTS).try_for_each(|_| async { Ok(()) }).await
    }

    async fn get(&self, object: ObjectRef) -> Result<Option<Bytes>> {
        if self.counted.lock().insert(object.id) {
            let mut report = self.report.lock();
            (report.objects, report.bytes) = (report.objects + 1, report.bytes + object.size());
        } else if self.report.lock().lost.contains(&object.id) {
            return Ok(None);
        }
        match self.index.store.get_verified(object).await {
            Err(error) if error.is_loss() => {
                self.report_damage(object.id, error.to_string()).await;
                Ok(None)
            }
            stored => Ok(Some(stored?)),
        }
    }

    /// Notes a `fault` of an `object`, and tells the indexers.
    pub async fn report_damage(&self, object: ObjectId, fault: String) {
        self.problem(fault);
        self.report.lock().lost.push(object);
        if let Err(error) = report_damage(&self.index.store, &self.index.state, object).await {
            tracing::warn!(%error, "cannot tell the indexers of the damage");
        }
    }

    pub fn problem(&self, text: String) {
        self.report.lock().problems.push(text);
    }
}
