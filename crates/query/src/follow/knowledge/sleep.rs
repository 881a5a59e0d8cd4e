//! Notices that the machine was suspended, which the monotonic clock does not count.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The two clocks are not read at the same moment.
const NOTICED_FROM: Duration = Duration::from_secs(1);

/// How long the machine had been suspended in all, and when that was last seen to grow.
static SUSPENDED: Mutex<Option<(Duration, Option<Instant>)>> = Mutex::new(None);

/// Whether the machine may have been suspended since `at`. The first call sets the starting point.
pub fn slept_since(at: Instant) -> bool {
    let total = total_suspended();
    let mut suspended = SUSPENDED.lock();
    let (known, woke_at) = suspended.get_or_insert((total, None));
    if total > *known + NOTICED_FROM {
        (*known, *woke_at) = (total, Some(Instant::now()));
    }
    woke_at.is_some_and(|woke_at| woke_at > at)
}

#[cfg(target_os = "linux")]
fn total_suspended() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    // A pause between the two readings can only make the difference smaller.
    let [since_boot, awake] = [ClockId::Boottime, ClockId::Monotonic]
        .map(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default());
    since_boot.saturating_sub(awake)
}

#[cfg(not(target_os = "linux"))]
fn total_suspended() -> Duration {
    Duration::ZERO
}
