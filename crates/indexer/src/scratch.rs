//! Notices that this machine's temporary folder hangs. A task that spills there is then stuck in a
//! system call, and looks from outside like one that computes.

use std::convert::Infallible;
use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const PROBE_PAUSE: Duration = Duration::from_secs(2);
const HUNG_AFTER: Duration = Duration::from_secs(10);

/// When the write began that has not returned yet, if there is one.
#[derive(Default)]
pub struct Scratch(Arc<Mutex<Option<Instant>>>);

impl Scratch {
    /// Whether a small write has been waiting for long.
    pub fn hangs(&self) -> bool {
        self.0.lock().is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }

    /// Keeps trying small writes, one at a time. One that fails does not hang, and a task that needs
    /// the folder then fails with the reason.
    pub async fn probe(&self) -> Infallible {
        let mut has_warned = false;
        loop {
            sleep(PROBE_PAUSE).await;
            if self.hangs() && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(folder = ?tempfile::env::temp_dir(), "the temporary folder hangs");
            }
            let mut since = self.0.lock();
            if since.is_none() {
                *since = Some(Instant::now());
                let since = self.0.clone();
                std::thread::spawn(move || {
                    tempfile::tempfile().and_then(|mut file| file.write_all(&[0])).ok();
                    *since.lock() = None;
                });
            }
        }
    }
}
