//! Keeps the queue at a store short, however many processes read and write in bulk.
//!
//! A store that is merely slow asks nobody to slow down. Its queue would grow until signs of life came too
//! late, and until it served only requests that had been given up.

mod lane;
mod line;
#[cfg(test)]
mod simulation;
mod steering;
mod store;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use object_store::ObjectStore;
use parking_lot::Mutex;

use self::lane::Lane;
pub(super) use self::line::Timeouts;
use self::line::Window;
use self::store::WindowedStore;
use super::Storage;
use super::location::Bucket;
use crate::Result;

/// A window on each bucket, for all the bulk reads and writes of one kind of work. Clones share the windows,
/// and count as one task.
#[derive(Clone, Default)]
pub struct Windows {
    by_bucket: Arc<Mutex<HashMap<Bucket, Window>>>,
    lanes: Arc<Mutex<HashMap<Bucket, Lane>>>,
    other_users: Arc<AtomicU32>,
}

impl Windows {
    /// The same windows for another task, which does not wait for the stalled files of this one.
    pub fn for_another_task(&self) -> Self {
        Self { lanes: Arc::default(), ..self.clone() }
    }

    /// Tells them about how many tasks other processes run on the same stores. The more there are, the
    /// longer a delay is blamed on a queue, and not on a store that has become slower.
    pub fn share_with(&self, other_users: usize) {
        self.other_users.store(other_users.try_into().unwrap_or(u32::MAX), Ordering::Relaxed);
    }

    fn on(&self, bucket: &Bucket) -> Window {
        let new = || Window::new(self.other_users.clone());
        self.by_bucket.lock().entry(bucket.clone()).or_insert_with(new).clone()
    }

    pub(super) fn around(
        &self,
        bucket: &Bucket,
        inner: Arc<dyn ObjectStore>,
    ) -> Arc<dyn ObjectStore> {
        let new = || Lane::new(self.on(bucket));
        let lane = self.lanes.lock().entry(bucket.clone()).or_insert_with(new).clone();
        Arc::new(WindowedStore { inner, lane })
    }
}

impl Storage {
    /// This storage, with its reads and writes of contents going through `windows`.
    pub fn through(&self, windows: &Windows) -> Self {
        Self { windows: Some(windows.clone()), ..self.clone() }
    }

    /// Awaits a `write` of so many `bytes` to `location` only in its turn, so that its timers start when
    /// it is sent. It must use a storage without windows, and go on whether or not its caller awaits it yet.
    pub async fn in_turn<T, E: From<crate::Error>>(
        &self,
        location: &str,
        bytes: usize,
        write: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        match self.windows.as_ref().zip(self.locate(location)?.bucket) {
            Some((windows, bucket)) => windows.on(&bucket).write(bytes as u64, write).await,
            None => write.await,
        }
    }
}
