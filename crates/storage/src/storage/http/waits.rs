//! The reads of this process that are waiting for a store's reply.

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use metrics::{Histogram, histogram};
use parking_lot::Mutex;

static WAITS: Mutex<BTreeSet<(Instant, u64)>> = Mutex::new(BTreeSet::new());
static BEGUN: AtomicU64 = AtomicU64::new(0);
static SECONDS: LazyLock<Histogram> = LazyLock::new(|| histogram!("lakepin_store_wait_seconds"));

/// One read, until its reply begins or it is given up.
pub(super) struct Wait((Instant, u64));

impl Wait {
    pub fn begin() -> Self {
        let key = (Instant::now(), BEGUN.fetch_add(1, Ordering::Relaxed));
        WAITS.lock().insert(key);
        Self(key)
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        WAITS.lock().remove(&self.0);
        SECONDS.record(self.0.0.elapsed());
    }
}

/// How long the oldest of this process's reads has been waiting for a store to begin its reply.
pub fn longest_store_wait() -> Duration {
    WAITS.lock().first().map_or(Duration::ZERO, |(began, _)| began.elapsed())
}
