//! How busy this process is.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A shorter time would show single queries.
const SHORTEST_SPAN: Duration = Duration::from_millis(250);

/// Holds when the present span began, the CPU time until then, and the cores that the last one used.
pub struct CpuUsage(Mutex<(Instant, Duration, f64)>);

impl Default for CpuUsage {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), cpu_time(), 0.0)))
    }
}

impl CpuUsage {
    /// The cores that it has used on average since an earlier call.
    pub fn busy_cores(&self) -> f64 {
        let (since, used_before, cores) = &mut *self.0.lock();
        let span = since.elapsed();
        if span >= SHORTEST_SPAN {
            let used = cpu_time();
            *cores = (used - *used_before).div_duration_f64(span);
            (*since, *used_before) = (*since + span, used);
        }
        *cores
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
