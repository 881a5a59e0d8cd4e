//! Keeps a disk that hangs from holding up queries, which the store can answer as well.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::timeout;

use super::reading::READERS;

/// A disk that takes this long for one step of a read is far slower than the store.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// Each read that is stuck holds a share of it.
#[derive(Default)]
pub(super) struct Watchdog(Arc<()>);

impl Watchdog {
    /// Runs `read` on a reader's thread. Before each step it must ask whether it is abandoned. There
    /// is no outcome if a step takes too long, and none for any other read until that step has ended.
    pub async fn run<T: Send + 'static>(
        &self,
        read: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Option<T> {
        if self.is_stuck() {
            return None;
        }
        let (has_moved, (sender, mut outcome)) = (Arc::<AtomicBool>::default(), oneshot::channel());
        let moves = has_moved.clone();
        let thread = READERS.spawn_blocking(move || {
            let outcome = read(&|| {
                moves.store(true, Relaxed);
                sender.is_closed()
            });
            _ = sender.send(outcome);
        });
        let mut still_for = Duration::ZERO;
        // Short waits, so that a pause of the whole process counts as only one of them.
        while still_for < STUCK_AFTER && !self.is_stuck() {
            if let Ok(outcome) = timeout(STUCK_AFTER / 8, &mut outcome).await {
                return Some(outcome.expect("a read does not panic"));
            }
            still_for += STUCK_AFTER / 8;
            if has_moved.swap(false, Relaxed) {
                still_for = Duration::ZERO;
            }
        }
        if !self.is_stuck() {
            tracing::warn!("the cache disk does not answer, so the store is read in its stead");
        }
        let stuck = self.0.clone();
        tokio::spawn(async move { drop((thread.await, stuck)) });
        None
    }

    pub fn is_stuck(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn a_read_that_hangs_gives_way_and_so_do_all_others_until_it_ends() {
        let (watchdog, (end, hang)) = (Watchdog::default(), mpsc::channel::<()>());
        assert_eq!(watchdog.run(move |_| hang.recv()).await, None);
        assert_eq!(watchdog.run(|_| 7).await, None);
        drop(end);
        while watchdog.run(|_| 7).await != Some(7) {
            tokio::task::yield_now().await;
        }
    }
}
