//! Counts what a query or a call takes. The meter belongs to the running task, so every call that the
//! task makes and every byte that it reserves is charged to the right query.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lakepin_serving::admission::{Priority, Timing, Verdict};
use parking_lot::Mutex;

use super::estimate::Usage;
use super::thread_clock;

tokio::task_local! {
    static METER: Arc<Meter>;
}

/// The account of one query on its coordinator, or of one call on the node that answers it.
pub struct Meter {
    pub priority: Priority,
    /// When the caller stops waiting, for a call of a query.
    deadline: Option<Instant>,
    reading: Mutex<Reading>,
}

/// What has been counted so far.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// The task's own time.
    pub own: Timing,
    longest_poll: Duration,
    /// The thread's CPU time when the latest poll began.
    poll_began: Duration,
    calls: Usage,
    has_met_queue: bool,
}

impl Meter {
    pub fn new(priority: Priority, deadline: Option<Instant>) -> Arc<Self> {
        Arc::new(Self { priority, deadline, reading: Mutex::default() })
    }

    pub fn read(&self) -> Reading {
        *self.reading.lock()
    }

    /// Notes that some node had no memory for the query, which counts as a queue does.
    pub(super) fn note_full(&self) {
        self.reading.lock().has_met_queue = true;
    }

    /// Runs `work` on this account.
    pub(super) async fn measure<T>(self: Arc<Self>, work: impl Future<Output = T>) -> T {
        let mut work = pin!(METER.scope(self.clone(), work));
        std::future::poll_fn(|context| {
            let (began, cpu_before) = (Instant::now(), thread_clock::worked());
            self.reading.lock().poll_began = cpu_before;
            let outcome = work.as_mut().poll(context);
            let (worked, elapsed) = (thread_clock::worked() - cpu_before, began.elapsed());
            let pause = elapsed.saturating_sub(worked);
            let queued = thread_clock::queued_in(pause);
            let Reading { own, longest_poll, .. } = &mut *self.reading.lock();
            own.worked += worked;
            own.queued += queued;
            own.held_up += pause - queued;
            *longest_poll = worked.max(*longest_poll);
            outcome
        })
        .await
    }
}

impl Reading {
    /// A coordinator gives up its core after each round, however many nodes it calls.
    pub fn usage(&self) -> Usage {
        let Usage { total, longest_piece } = self.calls;
        Usage {
            total: total + self.own.worked,
            longest_piece: longest_piece.max(self.longest_poll),
        }
    }

    pub fn verdict(&self) -> Verdict {
        if self.has_met_queue { Verdict::Late } else { self.own.verdict() }
    }
}

/// The priority of the running task. A node's own work has the default.
pub fn priority() -> Priority {
    METER.try_with(|meter| meter.priority).unwrap_or_default()
}

/// When nobody will wait for the running call any longer.
pub fn deadline() -> Option<Instant> {
    METER.try_with(|meter| meter.deadline).ok()?
}

/// The running task's own CPU time so far.
pub fn worked() -> Duration {
    let so_far = |it: Reading| it.own.worked + thread_clock::worked().saturating_sub(it.poll_began);
    METER.try_with(|meter| so_far(meter.read())).unwrap_or_default()
}

/// Charges the running task for a call that it made.
pub fn charge_call(timing: Timing) {
    update(|reading| {
        reading.calls.add_piece(timing.worked);
        reading.has_met_queue |= timing.verdict() == Verdict::Late;
    });
}

/// Notes that the running task waited for a core.
pub(super) fn note_queued(queued: Duration) {
    update(|reading| reading.own.queued += queued);
}

fn update(change: impl FnOnce(&mut Reading)) {
    _ = METER.try_with(|meter| change(&mut meter.reading.lock()));
}
