//! Threads of a lower priority, for which no urgent thread ever waits.
//!
//! Their pool has a lock, and the system can stop one of them for long while it holds that. The async
//! threads wake their tasks, and must not stop with it. So they put the polls in a queue without a lock.
//! A *porter* thread waits for a turn and carries a poll to the pool, whose thread then takes further ones
//! until its slice is over.

use std::panic::{AssertUnwindSafe, catch_unwind};

use async_task::Runnable;
use crossbeam_channel::{Receiver, Sender};
use futures::future::BoxFuture;
use lakepin_pages::BackgroundThreads;
use tokio::runtime::{Builder, Handle, Runtime};

use super::slices::{TimeSlices, has_time_left};

pub struct Threads {
    pool: Runtime,
    polls: Sender<ReadyTask>,
}

/// A task that is ready, and the node's runtime. Its sockets, timers and spawned tasks stay with that,
/// since other queries share them.
type ReadyTask = (Runnable, Handle);

impl Threads {
    /// Up to `most_threads`, which take turns at so many `cores`. They last as long as the process.
    pub fn start(name: &str, niceness: i32, most_threads: usize, cores: usize) -> Self {
        // Other systems give a priority only to a whole process.
        let lower_priority =
            move || _ = cfg!(target_os = "linux").then(|| rustix::process::nice(niceness));
        let mut pool = Builder::new_current_thread();
        pool.thread_name(name).on_thread_start(lower_priority);
        let pool = pool.build().expect("a runtime without drivers needs nothing from the system");
        let ((polls, ready), handle) = (crossbeam_channel::unbounded(), pool.handle().clone());
        let slices = &*Box::leak(Box::new(TimeSlices::new(cores)));
        let porter = std::thread::Builder::new().name("porter".into());
        let carry = move || carry(&ready, slices, &handle, most_threads);
        porter.spawn(carry).expect("a node can start a thread");
        Self { pool, polls }
    }

    /// Starts a task on them, which stops if its handle is dropped.
    pub fn run<T: Send + 'static>(&self, work: BoxFuture<'static, T>) -> async_task::Task<T> {
        let (polls, runtime) = (self.polls.clone(), Handle::current());
        let tasks = async_task::Builder::new().propagate_panic(true);
        let (first_poll, task) =
            tasks.spawn(|()| work, move |poll| _ = polls.send((poll, runtime.clone())));
        first_poll.schedule();
        task
    }
}

impl BackgroundThreads for Threads {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.run(task).detach();
    }

    fn blocking_threads(&self) -> &Handle {
        self.pool.handle()
    }
}

/// The porter's work.
fn carry(
    ready: &Receiver<ReadyTask>,
    slices: &'static TimeSlices,
    pool: &Handle,
    most_threads: usize,
) {
    let (take_thread, taken_threads) = crossbeam_channel::bounded(most_threads);
    for first in ready {
        // A turn must not wait for a thread, since all threads may be waiting for turns.
        _ = take_thread.send(());
        let thread = scopeguard::guard(taken_threads.clone(), |taken| _ = taken.recv());
        let (turn, ready) = (slices.first_turn(), ready.clone());
        let poll_for_a_slice = move || {
            let _thread = thread;
            let further = std::iter::from_fn(|| has_time_left().then(|| ready.try_recv().ok())?);
            for (poll, runtime) in [first].into_iter().chain(further) {
                let _entered = runtime.enter();
                poll.run();
            }
        };
        let start = || drop(pool.spawn_blocking(move || slices.run(turn, poll_for_a_slice)));
        // A pool that is refused its first thread panics, and runs the poll once it gets one.
        _ = catch_unwind(AssertUnwindSafe(start));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::time::{Duration, Instant};

    use futures::future::join_all;

    use super::super::slices::LONGEST_FIRST_WAIT;
    use super::*;

    /// A task may not drop their pool.
    fn lasting(most_threads: usize, cores: usize) -> &'static Threads {
        Box::leak(Box::new(Threads::start("test", 0, most_threads, cores)))
    }

    #[tokio::test]
    async fn short_polls_run_on_no_more_threads_than_there_are_cores() {
        let (threads, running) = (lasting(50, 2), Arc::new(AtomicUsize::new(0)));
        let poll = |_| {
            let running = running.clone();
            threads.run(Box::pin(async move {
                let (together, began) = (running.fetch_add(1, Relaxed) + 1, Instant::now());
                std::thread::sleep(Duration::from_millis(2));
                running.fetch_sub(1, Relaxed);
                (together, began)
            }))
        };
        let start = Instant::now();
        for (together, began) in join_all((0..100).map(poll)).await {
            // On a busy machine, the porter may tire of waiting.
            let without_turn = (began - start).div_duration_f64(LONGEST_FIRST_WAIT) as usize;
            assert!(together <= 2 + without_turn);
        }
    }

    /// This is why a process that has such threads never shuts its runtime down.
    #[test]
    #[should_panic = "it is being shutdown"]
    fn a_task_that_outlives_its_runtime_panics_at_its_next_timer() {
        let (runtime, (resume, may_resume)) = (Runtime::new().unwrap(), std::sync::mpsc::channel());
        let task = {
            let _entered = runtime.enter();
            lasting(1, 1).run(Box::pin(async move {
                may_resume.recv().unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }))
        };
        drop(runtime);
        resume.send(()).unwrap();
        Runtime::new().unwrap().block_on(task);
    }

    #[tokio::test]
    async fn polls_that_keep_their_turns_hold_up_no_other_for_ever() {
        let threads = lasting(5, 1);
        let all_run = Arc::new(std::sync::Barrier::new(5));
        let poll = |_| {
            let all_run = all_run.clone();
            threads.run(Box::pin(async move { _ = all_run.wait() }))
        };
        join_all((0..10).map(poll)).await;
    }
}
