//! Signs of life: how often they are written, and how long a silence means death.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use super::folder::{File, Folder};
use crate::machine::{Demand, Urgency};

/// Larger fresh tasks are those of a first indexing, which runs too many at once for a quick pace.
const MOST_QUICK_ROWS: u64 = 4_000_000;
const PARALLEL_BEATS: usize = 16;
/// S3 lists times in whole seconds, so the beats of one second differ in length.
const BEAT_LENGTHS: usize = 32;

/// The times of one kind of sign of life.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Pace {
    /// How often its file is written.
    pub interval: Duration,
    /// One whose file has not changed for this long is taken for dead.
    pub timeout: Duration,
}

impl Pace {
    /// For work that holds up new rows.
    pub const QUICK: Self =
        Self { interval: Duration::from_millis(200), timeout: Duration::from_secs(1) };
    /// For all other work.
    pub const SLOW: Self =
        Self { interval: Duration::from_secs(1), timeout: Duration::from_secs(3) };

    /// That of a claim on a task.
    pub fn of(Demand { urgency, rows, .. }: Demand) -> Self {
        if urgency == Urgency::Fresh && rows <= MOST_QUICK_ROWS { Self::QUICK } else { Self::SLOW }
    }

    /// Rewrites `file` for as long as, and whenever, `is_due`. No write waits for the one before,
    /// so one slow request is no silence.
    pub async fn beat(self, folder: &Folder, file: File, is_due: impl Fn() -> bool) -> Infallible {
        let write = async |length| {
            if let Err(error) = folder.put(file, &vec![0u8; length]).await {
                tracing::debug!(?file, %error, "cannot write a sign of life");
            }
        };
        let lengths = stream::iter((0..BEAT_LENGTHS).cycle());
        let ticks = lengths.then(|length| async move {
            sleep(self.interval).await;
            length
        });
        ticks.filter(|_| ready(is_due())).for_each_concurrent(PARALLEL_BEATS, write).await;
        pending().await
    }
}
