//! A node's cores, the calls that wait for them, and the times when something else has them.

use lakepin_serving::admission::RunQueue;

use crate::queries::{Request, SILENT_AFTER};
use crate::schedule::{MS, Time, Trouble};
use crate::world::{NodeEvent, World};

/// A trouble that stops all of a node's cores now and then, with the mean stop and the mean time between.
const STALLS: [(Trouble, Time, Time); 4] = [
    (Trouble::IsStolenFrom, 15 * MS, 45 * MS),
    (Trouble::HasChores, 100 * MS, 3000 * MS),
    (Trouble::IsHaltedOften, 20 * MS, 30 * MS),
    (Trouble::IsHaltedLong, 60 * MS, 90 * MS),
];

const BUSY_LASTS: f64 = (250 * MS) as f64;

pub struct Cores {
    pub count: usize,
    pub free: usize,
    /// Each with the time when it came.
    pub queue: RunQueue<(Request, Time)>,
    /// The CPU time that those will take.
    pub backlog: Time,
    /// All stalls so far, to the end of the last.
    pub stolen: Time,
    stalled_until: Time,
    /// The last time that a call would not have waited for long.
    prompt_at: Time,
    /// The cores that were in use on average, as of some time.
    busy: (f64, Time),
}

impl Cores {
    pub fn new(count: usize) -> Self {
        Self {
            count,
            free: count,
            queue: RunQueue::default(),
            backlog: 0,
            stolen: 0,
            stalled_until: 0,
            prompt_at: 0,
            busy: (0.0, 0),
        }
    }

    /// The next call, if a core can start on one.
    pub fn next(&mut self, now: Time) -> Option<(Request, Time)> {
        (self.free > 0 && now >= self.stalled_until).then(|| self.queue.pop())?
    }

    /// The cores that were in use in about the last quarter of a second.
    pub fn busy(&self, now: Time) -> f64 {
        self.busy.0 * (-((now - self.busy.1) as f64) / BUSY_LASTS).exp()
    }

    pub fn note_work(&mut self, cpu: Time, now: Time) {
        self.busy = (self.busy(now) + cpu as f64 / BUSY_LASTS, now);
    }

    /// How long a task waits for a core, if one stall is left out.
    pub fn lag(&self) -> Time {
        self.backlog / self.count as Time
    }

    /// How long a call that comes now would wait.
    pub fn delay(&self, now: Time) -> Time {
        self.lag() + self.stall_left(now)
    }

    pub fn stall_left(&self, now: Time) -> Time {
        self.stalled_until.saturating_sub(now)
    }

    /// To be called before the delay grows.
    pub fn note_delay(&mut self, now: Time) {
        if self.delay(now) <= SILENT_AFTER {
            self.prompt_at = now;
        }
    }

    /// For how long it has seemed silent, if it does. No ping waits for longer than a call.
    pub fn silent_for(&self, now: Time) -> Option<Time> {
        (self.delay(now) > SILENT_AFTER).then(|| self.delay(now).min(now - self.prompt_at))
    }

    /// Stops all cores for some more `time`. Returns how long they then stand still.
    fn stop(&mut self, time: Time, now: Time) -> Time {
        self.note_delay(now);
        self.stalled_until = self.stalled_until.max(now) + time;
        self.stolen += time;
        self.stall_left(now)
    }
}

impl World {
    /// Lets a node's cores run until the next stall, if `trouble` is one that stalls them.
    pub fn end_stall(&mut self, node: usize, trouble: Trouble) {
        self.start_work(node);
        if let Some((.., between)) = STALLS.iter().find(|it| it.0 == trouble) {
            let delay = self.exponential(*between as f64);
            self.after(delay, node, NodeEvent::Stalls(trouble));
        }
    }

    pub fn stall(&mut self, node: usize, trouble: Trouble) {
        let stall = STALLS.iter().find(|it| it.0 == trouble && self.nodes[node].has(trouble));
        let Some((_, mean, _)) = stall else { return };
        let time = self.exponential(*mean as f64);
        let delay = self.nodes[node].cores.stop(time, self.now);
        self.after(delay, node, NodeEvent::Resumes(trouble));
    }

    /// Takes `cpu` time from the node's calls, for a thread that waits in no queue but shares the
    /// cores equally with them. Returns how long that takes.
    pub fn interrupt(&mut self, node: usize, cpu: Time) -> Time {
        let it = &mut self.nodes[node];
        let time = cpu * it.slowness() / it.cores.count as Time;
        let delay = it.cores.stop(time, self.now);
        it.cores.note_work(cpu, self.now);
        self.after(delay, node, NodeEvent::InterruptionEnds);
        2 * delay
    }
}
