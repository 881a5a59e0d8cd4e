//! What the operating system says of this process's threads.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A shorter pause is not worth asking about.
const NOTABLE_PAUSE: Duration = Duration::from_millis(1);

thread_local! {
    static LAST_WAITED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Opening it takes many times as long as reading it.
    static COUNTS: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

/// How long the thread has run.
pub fn worked() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// How much of a `pause` that has just ended the thread can have waited for a core. In the rest it
/// waited for something else, such as a disk. Where the system does not tell, all of it counts.
pub fn queued_in(pause: Duration) -> Duration {
    let waited = (pause >= NOTABLE_PAUSE).then(waited_for_cores).flatten();
    waited.map_or(pause, |waited| pause.min(waited.saturating_sub(LAST_WAITED.replace(waited))))
}

fn waited_for_cores() -> Option<Duration> {
    let mut line = [0; 64];
    let len = COUNTS.with(|file| file.as_ref()?.read_at(&mut line, 0).ok())?;
    waited_by(str::from_utf8(&line[..len]).ok()?)
}

/// How long all living threads together have waited for a core, as far as the system tells.
pub fn all_waited_for_cores() -> Duration {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let counts = threads.flat_map(|thread| fs::read_to_string(thread.path().join("schedstat")));
    counts.filter_map(|counts| waited_by(&counts)).sum()
}

fn waited_by(counts: &str) -> Option<Duration> {
    let [_, waited_ns, turns] = counts.split_whitespace().collect::<Vec<_>>()[..] else {
        return None;
    };
    // A kernel that keeps no such counts gives zeros.
    (turns != "0").then_some(Duration::from_nanos(waited_ns.parse().ok()?))
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_slept_did_not_queue_for_that_time() {
        let hour = Duration::from_secs(3600);
        let queued = queued_in(hour);
        assert!(waited_for_cores().is_none_or(|waited| queued <= waited));
        assert_eq!(queued == hour, waited_for_cores().is_none());
    }
}
