//! How fast a node takes in copies and sends them. Both take CPU time, much of it in the kernel, where no
//! thread's priority counts. So both share one pace, which follows what queries leave of the cores.

use std::time::{Duration, Instant};

use super::{BUSY_PEER_PAUSE, Urgency};

/// About what a core takes in or sends, if it does nothing else.
const BYTES_PER_CORE_SECOND: f64 = 250e6;
/// No process counts as slower than this.
const LEAST_SPEED: f64 = 0.02;

/// What a process has lately made of its cores.
#[derive(Debug, Clone, Copy, Default)]
pub struct CoreUse {
    /// The cores that it has used, on average.
    pub worked: f64,
    /// Those that it has waited for. The kernel, a proxy, a quota and the host take cores too, so a
    /// process can be starved while it uses under half of them.
    pub waited: f64,
}

impl CoreUse {
    /// The cores that it has used or waited for.
    pub fn wanted(self) -> f64 {
        self.worked + self.waited
    }

    /// The bytes a second that copies of this `urgency` may move, on a node with so many `cores`.
    ///
    /// They take what is spare of the cores, but always a little, so that they end even on a full node. A spare
    /// copy all but stops on one that is as busy as each is after a zone's loss. The rates fall with the share
    /// of its time in which the process gets to run, so that they weigh no more on a slow node.
    fn rate(self, urgency: Urgency, cores: u16) -> f64 {
        let (fills_up_to, least_rate, most_rate) = match urgency {
            Urgency::Missed | Urgency::Awaited => (1.0, 256e6, 256e6),
            Urgency::Later => (1.0, 16e6, 128e6),
            Urgency::Spare => (0.6, 2e6, 128e6),
        };
        let cores = f64::from(cores.max(1));
        let speed = if self.waited > 0.0 { self.worked / self.wanted() } else { 1.0 };
        let rate = (fills_up_to - self.wanted() / cores) * BYTES_PER_CORE_SECOND;
        rate.clamp(least_rate, most_rate) * cores * speed.max(LEAST_SPEED)
    }
}

/// The turns of the chunks that one node takes in and sends. None waits for those of another urgency.
#[derive(Default)]
pub struct CopyPace {
    next_at: [Option<Instant>; Urgency::COUNT],
}

impl CopyPace {
    /// Takes the turn of so many `bytes`, on a node with so many `cores` and this `usage`.
    pub fn take(
        &mut self,
        (bytes, urgency): (u64, Urgency),
        (cores, usage): (u16, CoreUse),
        now: Instant,
    ) -> Instant {
        let next_at = &mut self.next_at[urgency as usize];
        let at = next_at.map_or(now, |at| at.max(now));
        *next_at = Some(at + Duration::from_secs_f64(bytes as f64 / usage.rate(urgency, cores)));
        at
    }

    /// When the turn that was taken last is over.
    pub fn free_at(&self, urgency: Urgency) -> Option<Instant> {
        self.next_at[urgency as usize]
    }

    /// Whether the next turn is near. One that is far off would be taken at a rate that is out of date by then.
    pub fn has_turn_soon(&self, urgency: Urgency, now: Instant) -> bool {
        self.free_at(urgency).is_none_or(|at| at < now + BUSY_PEER_PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H371 and H621. Queries take a `share` of the time of a node whose three cores have this `speed`, and
    /// copies have as many chunks as they get turns for. Returns the share that they come to take.
    fn share_of_copies(share: f64, speed: f64) -> f64 {
        let (start, mut pace, mut copying) = (Instant::now(), CopyPace::default(), 0.0);
        for second in 0..100 {
            let running = 3.0 * f64::min(1.0, share + copying);
            let usage = CoreUse { worked: running * speed, waited: running * (1.0 - speed) };
            let mut bytes = 0;
            for now in (0..100).map(|it| start + Duration::from_millis(1000 * second + 10 * it)) {
                while pace.has_turn_soon(Urgency::Later, now) {
                    pace.take((1 << 16, Urgency::Later), (3, usage), now);
                    bytes += 1 << 16;
                }
            }
            copying = (copying + f64::from(bytes) / BYTES_PER_CORE_SECOND / (3.0 * speed)) / 2.0;
        }
        copying
    }

    #[test]
    fn copies_take_what_queries_leave_however_slow_the_cores_are_and_never_stop() {
        for speed in [1.0, 0.5, 0.05] {
            for share in [0.0, 0.3, 0.6, 0.9, 1.0] {
                let taken = share_of_copies(share, speed);
                let (least, most) = (f64::max(0.05, 0.4 * (1.0 - share)), 1.0 - share);
                assert!(least < taken && taken < most.max(0.08), "{speed} {share}: {taken}");
            }
        }
    }
}
