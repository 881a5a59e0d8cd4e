//! Counts what a query or a call takes. The meter belongs to the running task, so every call that the
//! task makes and every byte that it reserves is charged to the right query.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use lakepin_blocks::Patience;
use lakepin_serving::admission::{Bill, Priority, Timing};
use parking_lot::Mutex;

use super::thread_clock;
use crate::failure::{Failure, Result};

tokio::task_local! {
    static METER: Arc<Meter>;
}

/// The account of one query on its coordinator, or of one call on the node that answers it.
pub struct Meter {
    pub priority: Priority,
    /// That of the client, or of the caller.
    pub(super) patience: Patience,
    /// When the query came to its coordinator.
    pub(super) query_came: Instant,
    /// A query shares it with the calls that it makes to its own node.
    account: AccountId,
    has_outgrown: AtomicBool,
    /// What it has reserved for the results of its searches.
    pub(super) foreseen_bytes: AtomicU64,
    reading: Mutex<MeterTotals>,
}

/// Tells whose memory something is, among the queries on one node.
pub type AccountId = std::num::NonZeroU64;

/// What has been counted so far.
#[derive(Clone, Copy, Default)]
pub struct MeterTotals {
    /// The task's own time.
    pub own: Timing,
    /// The thread's CPU time when the latest poll began.
    poll_began: Duration,
    /// The CPU time of one call or of one step of the task, whichever took longest.
    pub longest_piece: Duration,
    /// The calls that it made.
    pub calls: Bill,
    /// What those read from the store.
    pub store_bytes: u64,
    /// While the task is [`reading`], when it last got something.
    pub reading_since: Option<Instant>,
    /// The latest stage, and when it began, unless it has ended.
    pub stage: Option<(&'static str, Instant)>,
    /// Of those that have ended.
    pub slowest_stage: Option<(Duration, &'static str)>,
}

/// A stage of a query, until this is dropped.
pub struct InStage {
    meter: Arc<Meter>,
    stage: (&'static str, Instant),
}

impl Meter {
    pub fn new(priority: Priority, patience: Patience) -> Arc<Self> {
        Self::of_call(priority, patience, Duration::ZERO, None)
    }

    /// The meter of a call, whose query came to its coordinator `query_age` ago. It has an `account` if that is this node.
    pub fn of_call(
        priority: Priority,
        patience: Patience,
        query_age: Duration,
        account: Option<AccountId>,
    ) -> Arc<Self> {
        let account = account.unwrap_or_else(|| AccountId::MIN | fastrand::u64(..));
        let now = Instant::now();
        let query_came = now.checked_sub(query_age).unwrap_or(now);
        let (has_outgrown, foreseen_bytes, reading) = Default::default();
        Arc::new(Self {
            priority,
            patience,
            query_came,
            account,
            has_outgrown,
            foreseen_bytes,
            reading,
        })
    }

    pub fn read(&self) -> MeterTotals {
        *self.reading.lock()
    }

    /// Notes that work for it on another task has waited for a core.
    pub(super) fn add_queued(&self, queued: Duration) {
        self.reading.lock().own.queued += queued;
    }

    /// Begins a stage.
    pub fn enter(self: Arc<Self>, name: &'static str) -> InStage {
        let stage = *self.reading.lock().stage.insert((name, Instant::now()));
        InStage { meter: self, stage }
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
            let MeterTotals { own, longest_piece, .. } = &mut *self.reading.lock();
            own.worked += worked;
            own.queued += queued;
            own.held_up += pause - queued;
            *longest_piece = worked.max(*longest_piece);
            outcome
        })
        .await
    }
}

impl Drop for InStage {
    fn drop(&mut self) {
        let ((name, began), mut reading) = (self.stage, self.meter.reading.lock());
        reading.stage.take_if(|stage| *stage == self.stage);
        reading.slowest_stage = reading.slowest_stage.max(Some((began.elapsed(), name)));
    }
}

/// Begins a stage of the running query.
pub fn enter(name: &'static str) -> Option<InStage> {
    current().map(|meter| meter.enter(name))
}

/// That of the running task.
pub fn current() -> Option<Arc<Meter>> {
    METER.try_with(Arc::clone).ok()
}

/// Has the running task wait for `work` that may need the store, and notes how long that makes no progress.
pub fn reading<F: Future + Unpin>(mut work: F) -> impl Future<Output = F::Output> {
    std::future::poll_fn(move |context| {
        update(|totals| totals.reading_since = None);
        let outcome = work.poll_unpin(context);
        if outcome.is_pending() {
            update(|totals| totals.reading_since = Some(Instant::now()));
        }
        outcome
    })
}

/// Charges the running task for what a call read from the store.
pub fn charge_read(bytes: u64) {
    update(|reading| reading.store_bytes += bytes);
}

/// The priority of the running task. A node's own work has the default.
pub fn priority() -> Priority {
    METER.try_with(|meter| meter.priority).unwrap_or_default()
}

/// That of the running task.
pub fn account() -> Option<AccountId> {
    METER.try_with(|meter| meter.account).ok()
}

/// What the running task has reserved for the results of its searches.
pub(super) fn foreseen_bytes() -> usize {
    METER.try_with(|meter| meter.foreseen_bytes.load(Relaxed) as usize).unwrap_or_default()
}

/// When the running task's query came to its coordinator. A node's own work is always new.
pub fn query_came() -> Instant {
    METER.try_with(|meter| meter.query_came).unwrap_or_else(|_| Instant::now())
}

/// For how long somebody waits for the running task.
pub(super) fn patience() -> Patience {
    METER.try_with(|meter| meter.patience.clone()).unwrap_or_default()
}

/// Stops the running task, which has turned out too costly for the light lane.
pub fn outgrow() {
    _ = METER.try_with(|meter| {
        meter.has_outgrown.store(true, Relaxed);
        meter.patience.end();
    });
}

/// Whether [`outgrow`] has stopped the running task.
pub fn has_outgrown() -> bool {
    METER.try_with(|meter| meter.has_outgrown.load(Relaxed)).unwrap_or_default()
}

/// Runs a task's `work` until [`outgrow`] stops it. Whatever `work` makes of being stopped is dropped.
pub fn until_outgrown<T>(mut work: BoxFuture<Result<T>>) -> impl Future<Output = Result<T>> {
    std::future::poll_fn(move |context| {
        let outcome = work.as_mut().poll(context);
        if has_outgrown() { Poll::Ready(Err(Failure::Outgrown)) } else { outcome }
    })
}

/// The running task's own CPU time so far.
pub fn worked() -> Duration {
    let so_far =
        |it: MeterTotals| it.own.worked + thread_clock::worked().saturating_sub(it.poll_began);
    METER.try_with(|meter| so_far(meter.read())).unwrap_or_default()
}

/// Charges the running task for a call that it made.
pub fn charge_call(timing: Timing) {
    update(|reading| {
        reading.calls.add_call(timing);
        reading.longest_piece = reading.longest_piece.max(timing.worked);
    });
}

/// Notes that other threads worked for the running task.
pub(super) fn note_worked(worked: Duration) {
    update(|reading| reading.own.worked += worked);
}

/// Notes that the running task waited for a core.
pub(super) fn note_queued(queued: Duration) {
    update(|reading| reading.own.queued += queued);
}

fn update(change: impl FnOnce(&mut MeterTotals)) {
    _ = METER.try_with(|meter| change(&mut meter.reading.lock()));
}
