//! Where work runs. Light queries share the async threads. Each piece of a heavy or bulk query gets a
//! thread of its own at a lower priority, so the operating system interrupts it for more urgent work
//! and gives it every core that is spare. A piece that waits holds no thread.

use std::future::poll_fn;
use std::panic::resume_unwind;
use std::sync::{Arc, LazyLock};
use std::task::Poll;
use std::thread::{ScopedJoinHandle, available_parallelism};
use std::time::Duration;

use futures::future::BoxFuture;
use lakepin_blocks::Patience;
use lakepin_pages::Fetcher;
use metrics::{Histogram, histogram};
use tokio::runtime::Handle;
use tokio::task::block_in_place;
use tracing::Instrument;

use super::decoding::CallDecoding;
use super::meter::{self, Meter};
use super::overtime::watched;
use super::thread_shares::ThreadShares;
use super::threads::Threads;
use super::turns::Turns;
use super::{Lane, Priority, thread_clock};

/// A node has so many async threads beside one for each core. While searches fill the cores, calls are
/// still read, and so wait in an order that the node chooses and not in their sockets.
pub const SPARE_WORKERS: usize = 1;

/// A lane has so many threads beside one for each core, so that short pieces need not wait for long ones
/// or for streams of pages. Each thread's stack maps 2 MiB.
const SPARE_THREADS: usize = 48;

/// Beside a light query on one core, these get a tenth and a twentieth of it.
static HEAVY_THREADS: LazyLock<Threads> = LazyLock::new(|| threads("heavy", 10, lane_threads()));
static BULK_THREADS: LazyLock<Threads> = LazyLock::new(|| threads("bulk", 13, lane_threads()));
static CHORE_THREADS: LazyLock<Threads> = LazyLock::new(|| threads("chores", 10, 4));

/// A node's cores.
pub struct Cores {
    pub count: usize,
    /// One for each core, for the longer computations of light queries.
    turns: Turns,
    /// One for each core, for their brief searches, which must not wait for those.
    brief_turns: Turns,
    turn_wait: Histogram,
    thread_shares: ThreadShares,
}

impl Cores {
    pub fn new() -> Self {
        let count = Handle::current().metrics().num_workers().saturating_sub(SPARE_WORKERS).max(1);
        Self {
            count,
            turns: Turns::new(count),
            brief_turns: Turns::new(count),
            turn_wait: histogram!("lakepin_core_wait_seconds"),
            thread_shares: ThreadShares::new(lane_threads()),
        }
    }

    /// The same as [`Self::compute`] for a call's search, which takes most of a node's time. When brief
    /// ones fill the cores, those of the query that came first go first.
    pub async fn search<T>(&self, is_brief: bool, search: impl FnOnce() -> T) -> T {
        let Priority { client, lane } = meter::priority();
        if !is_brief || lane != Lane::Light {
            return self.compute(is_brief, search).await;
        }
        let (turn, waited) = self.brief_turns.take(client, meter::query_came()).await;
        waited.inspect(|waited| self.note_wait(*waited));
        watched(Some(turn), search)
    }

    /// A `fetcher` for the running task. The other lanes decode on threads of their own.
    pub fn sharing_with(&self, fetcher: Fetcher) -> Fetcher {
        match meter::current().filter(|meter| meter.priority.lane == Lane::Light) {
            Some(meter) => {
                fetcher.decoding_in(Arc::new(CallDecoding::new(self.turns.clone(), meter)))
            }
            None => fetcher,
        }
    }

    /// How long the brief search that is next has waited for a core.
    pub(super) fn backlog(&self) -> Duration {
        self.brief_turns.wait_of_next()
    }

    /// How long all computations of light queries that wait will take.
    pub(super) fn waiting_work(&self) -> Duration {
        self.brief_turns.backlog().max(self.turns.backlog())
    }

    fn note_wait(&self, waited: Duration) {
        meter::note_queued(waited);
        self.turn_wait.record(waited);
    }

    /// Runs `compute` right here if it `is_brief`, which saves two thread switches. Otherwise it runs
    /// where it holds up none of the node's other work.
    pub async fn compute<T>(&self, is_brief: bool, compute: impl FnOnce() -> T) -> T {
        if is_brief {
            return briefly(compute);
        }
        let priority = meter::priority();
        if priority.lane != Lane::Light {
            let _thread = self.thread_shares.take(priority).await;
            return watched(None, compute);
        }
        let (turn, waited) = self.turns.take(priority.client, meter::query_came()).await;
        self.note_wait(waited.unwrap_or_default());
        let compute = || watched(Some(turn), compute);
        // Handing this worker's tasks to another thread leaves both with cold caches.
        if self.turns.free() < self.count.div_ceil(2) {
            return block_in_place(compute);
        }
        rouse_another_worker().await;
        compute()
    }
}

/// Runs `compute`, which is expected to be brief, right here and without a turn.
pub fn briefly<T>(compute: impl FnOnce() -> T) -> T {
    watched(None, compute)
}

/// Has another worker watch the sockets and timers. A task that wakes itself goes behind this worker's
/// other tasks, and the runtime calls for help with it. `tokio::task::yield_now` would call nobody.
async fn rouse_another_worker() {
    let mut has_yielded = false;
    poll_fn(|context| match std::mem::replace(&mut has_yielded, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await;
}

/// Runs `work` in the lane of `meter`, and charges it there. If the caller stops waiting, the
/// computations of `work` stop, and it is dropped the next time that it waits.
///
/// `work` is boxed, since each wrapper around a future doubles its size and copies it.
pub async fn run<T: Send + 'static>(meter: Arc<Meter>, work: BoxFuture<'static, T>) -> T {
    let Some(threads) = threads_of(meter.priority.lane) else {
        return meter.measure(work).await;
    };
    let patience = meter.patience.clone();
    scopeguard::defer!(patience.end());
    threads.run(Box::pin(meter.measure(work).in_current_span())).await
}

/// Runs a node's own `work` as a heavy query's would be.
pub async fn run_aside<T: Send + 'static>(work: BoxFuture<'static, T>) -> T {
    let priority = Priority { lane: Lane::Heavy, ..Priority::default() };
    run(Meter::new(priority, Patience::default()), work).await
}

/// The same on only a few threads, for work that comes in many short pieces at once.
pub async fn run_chore<T: Send + 'static>(work: BoxFuture<'static, T>) -> T {
    CHORE_THREADS.run(work).await
}

/// Those of a node's chores.
pub fn chore_threads() -> &'static Threads {
    &CHORE_THREADS
}

/// Calls `work` on up to so many `threads` at once, this one among them. The others get its niceness, and
/// the running task is charged for their time.
pub fn on_threads(threads: usize, work: &(dyn Fn() + Sync)) {
    let help = || {
        work();
        thread_clock::worked()
    };
    let worked = std::thread::scope(|scope| {
        let spawn = |_| std::thread::Builder::new().spawn_scoped(scope, help).ok();
        let helpers: Vec<_> = (1..threads).filter_map(spawn).collect();
        work();
        let join = |it: ScopedJoinHandle<_>| it.join().unwrap_or_else(|panic| resume_unwind(panic));
        helpers.into_iter().map(join).sum::<Duration>()
    });
    meter::note_worked(worked);
}

/// Those of a lane. The light one has none of its own.
pub fn threads_of(lane: Lane) -> Option<&'static Threads> {
    match lane {
        Lane::Light => None,
        Lane::Heavy => Some(&HEAVY_THREADS),
        Lane::Bulk => Some(&BULK_THREADS),
    }
}

fn lane_threads() -> usize {
    SPARE_THREADS + machine_cores()
}

/// Those that the process may run on.
pub fn machine_cores() -> usize {
    available_parallelism().map_or(1, usize::from)
}

fn threads(name: &str, niceness: i32, most_threads: usize) -> Threads {
    Threads::start(name, niceness, most_threads, machine_cores())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::super::ClientId;
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn long_computations_on_every_core_hold_up_no_timer_and_no_task() {
        // There is no spare worker, which would hide a missing hand-over.
        let cores = Arc::new(Cores { count: 4, turns: Turns::new(4), ..Cores::new() });
        let (started, mut has_started) = tokio::sync::mpsc::unbounded_channel();
        let mut running = Vec::new();
        for _ in 0..cores.count {
            let (cores, started, (resume, may_resume)) =
                (cores.clone(), started.clone(), mpsc::channel::<()>());
            let task = tokio::spawn(async move {
                // The worker that a timer has woken is the one that was watching them all.
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
                tokio::spawn(async move { started.send(()) });
                cores.compute(false, move || may_resume.recv()).await
            });
            has_started.recv().await;
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            running.push((resume, task));
        }
        for (resume, task) in running {
            resume.send(()).unwrap();
            task.await.unwrap().unwrap();
        }
    }

    #[tokio::test]
    async fn pieces_that_wait_hold_no_threads() {
        let priority = Priority { client: ClientId(7), lane: Lane::Bulk };
        let all_wait = Arc::new(tokio::sync::Barrier::new(2000));
        let piece = |_| {
            let all_wait = all_wait.clone();
            let work = async move {
                all_wait.wait().await;
                std::thread::current().id()
            };
            run(Meter::new(priority, Patience::default()), Box::pin(work))
        };
        let threads = futures::future::join_all((0..2000).map(piece)).await;
        assert!(foldhash::HashSet::from_iter(threads).len() < 1000);
    }

    #[tokio::test]
    async fn heavy_work_keeps_its_priority_and_can_be_given_up_while_it_computes() {
        let priority = Priority { client: ClientId(7), lane: Lane::Heavy };
        let ((started, has_started), (resume, may_resume)) =
            (tokio::sync::oneshot::channel(), mpsc::channel::<()>());
        let (alive, has_ended) = tokio::sync::oneshot::channel::<()>();
        let work = run(
            Meter::new(priority, Patience::default()),
            Box::pin(async move {
                let _alive = alive;
                started
                    .send((meter::priority(), rustix::process::getpriority_process(None)))
                    .unwrap();
                may_resume.recv().unwrap();
                std::future::pending::<()>().await;
            }),
        );
        let (seen, niceness) = tokio::select! {
            () = work => unreachable!("it never ends"),
            started = has_started => started.unwrap(),
        };
        assert_eq!(seen, priority);
        let own_niceness = rustix::process::getpriority_process(None).unwrap();
        assert!(!cfg!(target_os = "linux") || niceness.unwrap() == (own_niceness + 10).min(19));
        resume.send(()).unwrap();
        assert!(has_ended.await.is_err());
    }
}
