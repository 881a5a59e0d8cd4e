//! The protocol's times, and the wall clock.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// A catalog that shows an older table is a replica that lags. If a read still does so after this
/// long with no one writing the state, it was restored from a backup instead.
pub(crate) const LONGEST_CATALOG_LAG: Duration = Duration::from_secs(30);
/// How long files are spared for a catalog that may come back.
pub(crate) const LAPSE_MS: i64 = 30 * 24 * 3_600_000;
/// For how long a drop, or an alter that may have been a clone's, can be undone without a rebuild.
pub(crate) const GRACE_MS: i64 = 7 * 24 * 3_600_000;
/// A planner renews its lease at least every 20 s, in every release.
pub(crate) const LEASE_LIFE: Duration = Duration::from_secs(45);
/// Another indexer takes a free lease within this time, in every release. It is quicker if work waits.
pub(crate) const IDLE_TAKEOVER: Duration = Duration::from_secs(12);
/// Readers keep one snapshot for at most this many holds in all, so that they cannot stop expiry.
pub(crate) const LONGEST_READING_HOLDS: u32 = 166;

/// The protocol's two times.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Timing {
    /// How long a superseded version and its snapshot's files are kept: the bound on staleness,
    /// plus the longest deadline, plus slack.
    pub hold: Duration,
    /// The least time between two publications. Commits to a busy table are four times as far apart.
    pub commit_gap: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { hold: Duration::from_secs(130), commit_gap: Duration::from_secs(1) }
    }
}

pub(crate) fn wall_clock_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

/// What is held waits a little past its time, so that several go in one write.
pub(crate) fn overdue(hold: Duration) -> Duration {
    hold + hold / 13
}
