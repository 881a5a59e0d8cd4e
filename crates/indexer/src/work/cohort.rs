//! Tasks that are awaited together. Some machine of a crowd is always slow, so the last of them to be
//! running are also offered to the workers that have become idle.

use std::sync::atomic::{AtomicUsize, Ordering};

use tokio_util::sync::CancellationToken;

/// One task in so many gets such a backup at most.
const TASKS_A_BACKUP: usize = 8;

/// Counts those tasks.
pub struct Cohort {
    tasks: usize,
    left: AtomicUsize,
    ending: CancellationToken,
}

impl Cohort {
    /// One of so many `tasks`.
    pub fn of(tasks: usize) -> Self {
        Self { tasks, left: tasks.into(), ending: CancellationToken::new() }
    }

    /// Takes note that one is done, and of the size of any `crowd`.
    pub(super) fn count_done(&self, crowd: Option<usize>) {
        let most_backups = (self.tasks / TASKS_A_BACKUP).min(crowd.unwrap_or(0) / 2);
        if self.left.fetch_sub(1, Ordering::Relaxed) - 1 <= most_backups {
            self.ending.cancel();
        }
    }

    /// Returns once those that are left should get backups.
    pub(super) async fn is_ending(&self) {
        self.ending.cancelled().await;
    }
}
