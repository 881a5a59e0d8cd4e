//! Signs of life: how often they are written, and how long a silence means death.

use std::convert::Infallible;
use std::future::{pending, ready};
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::demand::{Demand, Urgency};
use crate::work_folder::{WorkFile, WorkFolder};

/// Larger fresh tasks are those of a first indexing, which runs too many at once for a quick pace.
const MOST_QUICK_ROWS: u64 = 1_000_000;
const PARALLEL_BEATS: usize = 16;
/// S3 lists times in whole seconds, so the beats of one second differ in length.
const BEAT_LENGTHS: usize = 32;

/// The times of one kind of sign of life.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Heartbeats {
    /// How often its file is written.
    pub interval: Duration,
    /// One whose file has not changed for this long is taken for dead.
    pub timeout: Duration,
}

impl Heartbeats {
    /// For work that holds up new rows.
    pub const QUICK: Self =
        Self { interval: Duration::from_millis(200), timeout: Duration::from_secs(1) };
    /// For all other work.
    pub const SLOW: Self =
        Self { interval: Duration::from_secs(1), timeout: Duration::from_secs(3) };

    /// The quickest that the store of `folder` allows. Google's takes one write a second to an object.
    pub fn quickest_in(folder: &str) -> Self {
        let is_googles = matches!(folder.split_once("://"), Some(("gs" | "gcs", _)));
        if is_googles { Self::SLOW } else { Self::QUICK }
    }

    /// That of a claim on a task.
    pub fn of(Demand { urgency, rows, .. }: Demand, folder: &WorkFolder) -> Self {
        let is_urgent = urgency == Urgency::Fresh && rows <= MOST_QUICK_ROWS;
        if is_urgent { Heartbeats::quickest_in(folder.location()) } else { Self::SLOW }
    }

    /// Rewrites `file` for as long as, and whenever, `is_due`. No write waits for the one before,
    /// so one slow request is no silence.
    pub async fn beat(
        self,
        folder: &WorkFolder,
        file: WorkFile,
        is_due: impl Fn() -> bool,
    ) -> Infallible {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn googles_store_gets_one_write_a_second_to_an_object() {
        assert!(Heartbeats::quickest_in("gs://lake/work").interval >= Duration::from_secs(1));
        assert_eq!(Heartbeats::quickest_in("s3://gs/work"), Heartbeats::QUICK);
    }
}
