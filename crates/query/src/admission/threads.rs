//! Threads of a lower priority, for which no urgent thread ever waits.
//!
//! Their pool has a lock, and the system can stop one of them for long while it holds that. The async
//! threads wake their tasks, and must not stop with it. So a *porter* thread carries the polls to the pool.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;

use async_task::Runnable;
use tokio::runtime::{Builder, Handle, Runtime};

use super::slices::Slices;

pub struct Threads {
    pool: Runtime,
    slices: Slices,
    porter: mpsc::Sender<Box<dyn FnOnce() + Send>>,
}

impl Threads {
    /// Up to `most_threads`, whose long computations take turns at so many `cores`.
    pub fn start(name: &str, niceness: i32, most_threads: usize, cores: usize) -> Self {
        // Other systems give a priority only to a whole process.
        let lower_priority =
            move || _ = cfg!(target_os = "linux").then(|| rustix::process::nice(niceness));
        let mut pool = Builder::new_current_thread();
        pool.thread_name(name).max_blocking_threads(most_threads).on_thread_start(lower_priority);
        let pool = pool.build().expect("a runtime without drivers needs nothing from the system");
        let ((porter, polls), handle) = (mpsc::channel(), pool.handle().clone());
        let carry = move || {
            for poll in polls {
                // A pool that is refused its first thread panics, and runs the poll once it gets one.
                _ = catch_unwind(AssertUnwindSafe(|| drop(handle.spawn_blocking(poll))));
            }
        };
        let thread = std::thread::Builder::new().name("porter".into());
        thread.spawn(carry).expect("a node can start a thread");
        Self { pool, slices: Slices::new(cores), porter }
    }

    /// That of the runtime whose blocking threads these are.
    pub fn handle(&self) -> &Handle {
        self.pool.handle()
    }

    /// Has one of them `poll` a task. Its sockets, timers and spawned tasks stay with the node's `runtime`,
    /// since other queries share them.
    pub fn poll(&'static self, poll: Runnable, runtime: Handle) {
        _ = self.porter.send(Box::new(move || {
            let _entered = runtime.enter();
            self.slices.run(|| poll.run());
        }));
    }
}
