//! How busy this process is.

use std::time::{Duration, Instant};

use lakepin_serving::residency::CoreUse;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::admission::thread_clock;

/// A shorter time would show single queries.
const SHORTEST_SPAN: Duration = Duration::from_millis(250);

/// A rise counts at once, but a fall takes about this long. Copies would otherwise come in bursts.
const FALLING: Duration = Duration::from_secs(1);

/// Holds the counts at which the present span began, and what the earlier ones have shown.
pub struct CpuUsage(Mutex<(Counts, CoreUse)>);

struct Counts {
    at: Instant,
    worked: Duration,
    /// It falls when a thread ends.
    waited: Duration,
}

impl Default for CpuUsage {
    fn default() -> Self {
        Self(Mutex::new((Counts::now(), CoreUse::default())))
    }
}

impl CpuUsage {
    /// What it has used or waited for, on average since an earlier call.
    pub fn recent(&self) -> CoreUse {
        let (before, usage) = &mut *self.0.lock();
        if before.at.elapsed() >= SHORTEST_SPAN {
            let now = Counts::now();
            let span = now.at - before.at;
            let [worked, waited] =
                [now.worked - before.worked, now.waited.saturating_sub(before.waited)]
                    .map(|time| time.div_duration_f64(span));
            let kept = match worked + waited < usage.wanted() {
                true => (-span.div_duration_f64(FALLING)).exp(),
                false => 0.0,
            };
            usage.worked = worked + kept * (usage.worked - worked);
            usage.waited = waited + kept * (usage.waited - waited);
            *before = now;
        }
        *usage
    }
}

impl Counts {
    fn now() -> Self {
        Self {
            at: Instant::now(),
            worked: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
            waited: thread_clock::all_waited_for_cores(),
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::AtomicBool;
    use std::sync::atomic::Ordering::Relaxed;
    use std::thread;

    use super::*;

    /// H454.
    #[test]
    fn threads_that_wait_for_cores_count_for_more_cores_than_there_are() {
        let (usage, has_ended) = (CpuUsage::default(), AtomicBool::new(false));
        let cores = thread::available_parallelism().unwrap().get();
        let spin = || {
            rustix::process::setpriority_process(None, 19).unwrap();
            while !has_ended.load(Relaxed) {
                thread::yield_now();
            }
        };
        let is_counted = thread::scope(|scope| {
            (0..3 * cores).for_each(|_| _ = scope.spawn(spin));
            let is_counted = (0..400).any(|_| {
                thread::sleep(SHORTEST_SPAN);
                usage.recent().wanted() > 1.5 * cores as f64
            });
            has_ended.store(true, Relaxed);
            is_counted
        });
        assert!(is_counted || thread_clock::all_waited_for_cores().is_zero());
    }
}
