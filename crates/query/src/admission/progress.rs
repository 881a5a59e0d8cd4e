//! Tells when long work has stalled.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// When some work last made progress.
#[derive(Default)]
pub struct LastProgress(Mutex<Option<Instant>>);

impl LastProgress {
    /// It has just made some.
    pub fn note(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    /// Waits until the work has made none for as long as `patience`, from now on.
    pub async fn stalled(&self, patience: Duration) {
        let began = Instant::now();
        let due = || self.0.lock().map_or(began, |last| last.max(began)) + patience;
        while Instant::now() < due() {
            sleep_until(due()).await;
        }
    }
}
