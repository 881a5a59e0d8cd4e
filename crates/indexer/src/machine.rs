//! This process's cores and memory, which the tasks of all tables share.

use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use lakepin_blocks::ObjectId;
use moka::future::Cache;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{self, Handle, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::context::TokioContext;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::demand::{Demand, SHARES_PER_CORE, Urgency};
use crate::scratch::Scratch;
use crate::sharing::{Room, RunningTasks};
use crate::{Error, IndexerConfig, Result};

/// A commit looks most of its files up twice, and the next commits often the same ones.
const BLOCK_CACHE_BYTES: u64 = 16 << 20;
/// An optimised build copies a planner's nested futures on the stack, which can take most of the usual 2 MiB.
const PLANNER_STACK_BYTES: usize = 8 << 20;
const LOWEST_PRIORITY: i32 = 19;
/// Each task holds a thread while its reads need others, so none may wait for one.
const MOST_BLOCKING_THREADS: usize = 1 << 16;

/// The threads of one urgency. Those of the background compute only when a core would idle.
struct Threads {
    runtime: Handle,
    pool: ThreadPool,
    _stop: oneshot::Sender<()>,
}

impl Threads {
    fn start(urgency: Urgency, cores: usize) -> std::io::Result<Self> {
        let on_start = move || {
            // Only Linux keeps a niceness for each thread.
            if urgency == Urgency::Background
                && cfg!(target_os = "linux")
                && let Err(error) = rustix::process::setpriority_process(None, LOWEST_PRIORITY)
            {
                tracing::debug!(%error, "cannot lower a thread's priority");
            }
        };
        // The background's sockets are driven by the one thread below, whose priority is normal,
        // because fresh work draws on the same pool of connections.
        let mut builder = match urgency {
            Urgency::Fresh | Urgency::Prompt => runtime::Builder::new_multi_thread(),
            Urgency::Background => runtime::Builder::new_current_thread(),
        };
        builder.worker_threads(cores).max_blocking_threads(MOST_BLOCKING_THREADS);
        let runtime = builder.on_thread_start(on_start).enable_all().build()?;
        let (runtime, _stop) = keep_running(runtime)?;
        let pool = ThreadPoolBuilder::new().num_threads(cores).start_handler(move |_| on_start());
        Ok(Self { runtime, pool: pool.build().map_err(std::io::Error::other)?, _stop })
    }
}

/// Drives a `runtime` until the sender is dropped.
fn keep_running(runtime: Runtime) -> std::io::Result<(Handle, oneshot::Sender<()>)> {
    let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
    std::thread::Builder::new().spawn(move || {
        runtime.block_on(stopped).ok();
        runtime.shutdown_background();
    })?;
    Ok((handle, stop))
}

/// Huge pages get a quarter of `memory_bytes`.
fn huge_page_mib(memory_bytes: u64) -> u32 {
    ((memory_bytes / 4) >> 20).clamp(1, u32::MAX.into()) as u32
}

/// Admits tasks while they fit, and runs them off the async threads.
pub struct Machine {
    files_in_memory: Option<usize>,
    /// Segments and trees are built as for a table of at least so many rows.
    pub least_table_rows: u64,
    /// How many cores its tasks keep busy.
    pub cores: usize,
    /// It is watched while tasks run.
    pub scratch: Scratch,
    /// The blocks in which files were looked up lately, by object and offset.
    pub blocks: Cache<(ObjectId, u64), Bytes>,
    memory_bytes: u64,
    /// A permit for each MiB of huge pages that scans may hold together.
    huge_pages: Arc<Semaphore>,
    /// By urgency, as are the threads.
    loads: Mutex<[RunningTasks; 3]>,
    threads: [Threads; 3],
    planners: (Handle, oneshot::Sender<()>),
}

impl Machine {
    /// Starts the threads.
    pub fn new(config: &IndexerConfig) -> Result<Arc<Self>> {
        let cores = config.cores.get();
        let failed = |error| Error::Unavailable(format!("cannot start threads: {error}"));
        let start = |urgency| Threads::start(urgency, cores).map_err(failed);
        let planners = runtime::Builder::new_multi_thread()
            .worker_threads(cores)
            .thread_stack_size(PLANNER_STACK_BYTES)
            .build();
        Ok(Arc::new(Self {
            files_in_memory: config.files_in_memory,
            least_table_rows: config.least_table_rows,
            cores,
            scratch: Scratch::default(),
            blocks: Cache::builder()
                .max_capacity(BLOCK_CACHE_BYTES)
                .weigher(|_, block: &Bytes| block.len() as u32)
                .build(),
            memory_bytes: config.memory_bytes,
            huge_pages: Arc::new(Semaphore::new(huge_page_mib(config.memory_bytes) as usize)),
            loads: Mutex::default(),
            threads: [start(Urgency::Fresh)?, start(Urgency::Prompt)?, start(Urgency::Background)?],
            planners: planners.and_then(keep_running).map_err(failed)?,
        }))
    }

    /// Runs a planner's `work`, which may compute for seconds between awaits. Its sockets and timers stay
    /// with the caller's threads, which thus go on sending heartbeats.
    pub fn plan<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        let (work, callers) = (Box::pin(work).in_current_span(), Handle::current());
        // What it holds may start tasks when it is dropped, as a catalog's connection does.
        let mut work = scopeguard::guard((work, callers.clone()), |(work, callers)| {
            let _context = callers.enter();
            drop(work);
        });
        let work = async move { TokioContext::new(&mut work.0, callers).await };
        AbortOnDropHandle::new(self.planners.0.spawn(work))
    }

    /// The most memory that the tasks of each urgency but the first take together, and so the most that one should need.
    pub fn task_memory_bytes(&self) -> u64 {
        self.memory_bytes / 2
    }

    /// Waits until a scan may hold pages of so many `bytes`, which only their file's footer tells. One
    /// scan always may, whatever its pages take.
    pub async fn hold_huge_pages(&self, bytes: u64) -> OwnedSemaphorePermit {
        let mib = (bytes >> 20).min(huge_page_mib(self.memory_bytes).into()) as u32;
        self.huge_pages.clone().acquire_many_owned(mib).await.expect("it is never closed")
    }

    /// The most memory for the filters with which the planner of a table looks up keys.
    pub fn key_filter_bytes(&self) -> u64 {
        self.memory_bytes / 8
    }

    /// How many records of data files a planner gathers before it stores them as a run.
    /// A first indexing of more is left to tasks.
    pub fn recent_files(&self) -> u64 {
        self.files_in_memory.map_or(1 << 14, |files| files as u64)
    }

    /// How many files one transition may hold.
    pub fn files_at_once(&self) -> u64 {
        const BYTES_A_FILE: u64 = 8 << 10;
        let fitting = self.files_in_memory.map_or(self.memory_bytes / BYTES_A_FILE, |_| 0);
        fitting.max(self.removals_at_once())
    }

    /// How many keys of equality deletes it may hold. The others wait in the temporary folder.
    pub fn deleted_keys_at_once(&self) -> usize {
        8 * self.files_at_once() as usize
    }

    /// How many files it may lose. Tasks remove more in less time.
    pub fn removals_at_once(&self) -> u64 {
        4 * self.recent_files()
    }

    /// The running tasks a core that a new one of this `urgency` would compete with. Any other task
    /// shares only the network with those of the background, so they count half.
    pub fn load(&self, urgency: Urgency) -> f64 {
        let [fresh, prompt, background] = self.loads.lock().each_ref().map(|it| it.shares() as f64);
        let weight = if urgency == Urgency::Background { 1.0 } else { 0.5 };
        (fresh + prompt + weight * background) / (SHARES_PER_CORE * self.cores as u64) as f64
    }

    /// Room for a task of `table`, if there is any now.
    pub fn try_admit(self: &Arc<Self>, table: ObjectId, demand: Demand) -> Option<Permit> {
        let mut loads = self.loads.lock();
        let used_bytes: u64 = loads.iter().map(RunningTasks::memory_bytes).sum();
        let load = &mut loads[demand.urgency as usize];
        let mut free_bytes = self.memory_bytes.saturating_sub(used_bytes);
        if demand.urgency != Urgency::Fresh {
            free_bytes =
                free_bytes.min(self.task_memory_bytes().saturating_sub(load.memory_bytes()));
        }
        // One task more than cores, so that none idles while a task waits for the store, and a
        // share that only a small task can take.
        let most_shares = (self.cores as u64 + 1) * SHARES_PER_CORE + 1;
        let recall = load.admit(table, demand, Room { most_shares, free_bytes })?;
        Some(Permit { machine: self.clone(), table, demand, recall })
    }
}

/// The room of one task, given back when this is dropped.
pub struct Permit {
    machine: Arc<Machine>,
    table: ObjectId,
    demand: Demand,
    recall: Arc<CancellationToken>,
}

impl Permit {
    /// That of its task.
    pub fn urgency(&self) -> Urgency {
        self.demand.urgency
    }

    /// Runs `task` on a thread of its own, where it may compute for long between awaits. Dropping
    /// the returned future stops the task at its next await. So does another table that needs
    /// the room, and then there is no value.
    pub async fn run<T: Send + 'static>(
        self,
        task: impl AsyncFnOnce(&ThreadPool) -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (mut sender, receiver) = oneshot::channel();
        let (machine, urgency) = (self.machine.clone(), self.demand.urgency as usize);
        machine.threads[urgency].runtime.spawn_blocking(move || {
            let Threads { runtime, pool, .. } = &self.machine.threads[urgency];
            let result = runtime.block_on(async {
                tokio::select! {
                    biased;
                    () = sender.cancellation() => None,
                    result = self.recall.run_until_cancelled(task(pool)) => Some(result.transpose()),
                }
            });
            drop(self);
            result.map(|result| sender.send(result).ok());
        });
        tokio::select! {
            ended = receiver => ended.unwrap_or_else(|_| Err(Error::Bug("a task panicked".into()))),
            never = machine.scratch.probe() => match never {},
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.machine.loads.lock()[self.demand.urgency as usize].end(self.table, &self.recall);
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZero;

    use super::*;
    use crate::demand::BUSY_TASK_ROWS;
    use crate::sharing::{PATIENCE, WAITING_TIME};

    const TABLES: [ObjectId; 2] = [ObjectId([0; 16]), ObjectId([1; 16])];

    fn two_cores() -> Arc<Machine> {
        let config = IndexerConfig::with_cores(NonZero::new(2).unwrap());
        Machine::new(&IndexerConfig { memory_bytes: 100, ..config }).unwrap()
    }

    fn fill(
        machine: &Arc<Machine>,
        table: usize,
        urgency: Urgency,
        memory_bytes: u64,
    ) -> Vec<Permit> {
        let demand = Demand { urgency, rows: BUSY_TASK_ROWS, memory_bytes };
        std::iter::from_fn(|| machine.try_admit(TABLES[table], demand)).collect()
    }

    #[tokio::test]
    async fn a_planner_that_computes_holds_up_no_heartbeat() {
        let (machine, (began, has_begun)) = (two_cores(), oneshot::channel());
        let (beat, beats) = std::sync::mpsc::channel();
        let planning = machine.plan(async move {
            began.send(()).unwrap();
            beats.recv_timeout(std::time::Duration::from_secs(60))
        });
        has_begun.await.unwrap();
        beat.send(()).unwrap();
        planning.await.unwrap().unwrap();
    }

    #[tokio::test]
    async fn a_planner_that_is_stopped_leaves_its_last_tasks_to_the_callers_threads() {
        let (machine, (sender, context)) = (two_cores(), oneshot::channel());
        let held =
            scopeguard::guard(sender, |sender| _ = sender.send(Handle::current().runtime_flavor()));
        drop(machine.plan(async move {
            std::future::pending::<()>().await;
            drop(held);
        }));
        assert_eq!(context.await.unwrap(), runtime::RuntimeFlavor::CurrentThread);
    }

    #[test]
    fn background_work_leaves_room_for_fresh_work() {
        let machine = two_cores();
        let background = fill(&machine, 0, Urgency::Background, 20);
        assert_eq!(background.len(), 2, "half the memory");
        assert_eq!(fill(&machine, 0, Urgency::Fresh, 30).len(), 2, "the rest of the memory");
        assert_eq!(fill(&machine, 0, Urgency::Fresh, 1).len(), 3, "one more than the cores");
        assert_eq!(fill(&machine, 0, Urgency::Fresh, 500).len(), 1, "too large, but alone");
    }

    #[test]
    fn new_segments_are_covered_however_full_the_machine_is() {
        let machine = two_cores();
        let others = [Urgency::Background, Urgency::Fresh].map(|it| fill(&machine, 0, it, 50));
        assert_eq!(others.each_ref().map(Vec::len), [1, 1]);
        assert_eq!(fill(&machine, 0, Urgency::Prompt, 1).len(), 1);
        drop(others);
        let _merges = fill(&machine, 0, Urgency::Background, 1);
        assert_eq!(fill(&machine, 0, Urgency::Prompt, 1).len(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_table_cannot_keep_the_machine_to_itself() {
        let machine = two_cores();
        let mut busy = fill(&machine, 0, Urgency::Fresh, 30);
        assert!(fill(&machine, 1, Urgency::Fresh, 30).is_empty());
        busy.pop();
        assert!(fill(&machine, 0, Urgency::Fresh, 30).is_empty());
        assert_eq!(fill(&machine, 1, Urgency::Fresh, 30).len(), 1);
        tokio::time::advance(WAITING_TIME).await;
        assert_eq!(fill(&machine, 0, Urgency::Fresh, 30).len(), 1);
    }

    #[test]
    fn a_table_gets_its_share_of_the_cores_before_the_long_tasks_of_another_end() {
        let machine = two_cores();
        let long = fill(&machine, 0, Urgency::Fresh, 1);
        assert_eq!((long.len(), fill(&machine, 1, Urgency::Fresh, 1).len()), (3, 1));
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_youngest_task_gives_its_memory_to_a_table_that_has_waited() {
        for (wanted_bytes, expected) in [(30, [false, false, true]), (80, [false; 3])] {
            let machine = two_cores();
            let (long, began) =
                (fill(&machine, 0, Urgency::Fresh, 30), tokio::time::Instant::now());
            let recalled = || long.iter().map(|it| it.recall.is_cancelled()).collect::<Vec<_>>();
            while began.elapsed() < 3 * PATIENCE {
                assert!(began.elapsed() >= PATIENCE || recalled() == [false; 3]);
                assert!(fill(&machine, 1, Urgency::Fresh, wanted_bytes).is_empty());
                tokio::time::advance(WAITING_TIME / 4).await;
            }
            assert_eq!(recalled(), expected);
        }
    }
}
