//! Has a task send fewer reads at once to a store that answers too late.
//!
//! A store that is merely slow asks nobody to slow down. If all reads that time out were sent again, it
//! would soon serve only those that have been given up.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::error::{Error, Result};

/// Hundreds of tasks may begin at once, before any knows how slow the store is.
const FIRST_READS: f64 = 16.0;
/// No task sends so many.
const MOST_READS: f64 = 1024.0;
/// A store whose line adds no more than this to a read could take twice as many reads before one times out.
const PROMPT_READ: Duration = Duration::from_secs(1);

/// In a request's extensions, it hears of each try that times out.
#[derive(Clone, Default)]
pub struct Timeouts(Arc<Notify>);

/// How many reads each task of a table may have under way. A new task starts with what the others have learned.
pub struct ReadLimit {
    reads: Mutex<f64>,
    /// What a read takes without a line.
    quickest: Mutex<Duration>,
}

/// The reads of one task. Each task has its own, so that none waits for another's stalled files.
pub struct ReadWindow {
    limit: Arc<ReadLimit>,
    line: Mutex<ReadLine>,
}

#[derive(Default)]
struct ReadLine {
    under_way: usize,
    waiting: VecDeque<oneshot::Sender<Result<ReadTurn>>>,
}

struct ReadTurn(Arc<ReadWindow>);

impl Timeouts {
    /// Tells of one, and lets the reader withdraw before the next try is sent.
    pub async fn tell(&self) {
        self.0.notify_one();
        tokio::task::yield_now().await;
    }
}

impl Default for ReadLimit {
    fn default() -> Self {
        Self { reads: Mutex::new(FIRST_READS), quickest: Mutex::new(Duration::MAX) }
    }
}

impl ReadLimit {
    fn reads(&self) -> usize {
        *self.reads.lock() as usize
    }

    fn is_prompt(&self, took: Duration) -> bool {
        let mut quickest = self.quickest.lock();
        *quickest = took.min(*quickest);
        took <= PROMPT_READ + *quickest
    }

    fn change(&self, change: impl FnOnce(f64) -> f64) {
        let mut reads = self.reads.lock();
        *reads = change(*reads).clamp(1.0, MOST_READS);
    }
}

impl ReadWindow {
    /// For a task whose reads all go on by themselves, whether or not it awaits them yet.
    pub fn new(limit: Arc<ReadLimit>) -> Arc<Self> {
        Arc::new(Self { limit, line: Mutex::default() })
    }

    /// Makes a read in its turn. If it times out while too many are under way, it waits for another.
    pub(crate) async fn read<T, F: Future<Output = Result<T>>>(
        self: &Arc<Self>,
        send: impl Fn(Timeouts) -> F,
    ) -> Result<T> {
        'turns: loop {
            let _turn = self.await_turn().await?;
            let (timeouts, began) = (Timeouts::default(), Instant::now());
            let mut read = pin!(send(timeouts.clone()));
            let outcome = loop {
                tokio::select! {
                    biased;
                    () = timeouts.0.notified() => self.limit.change(|reads| reads / 2.0),
                    outcome = &mut read => break outcome,
                }
                if self.line.lock().under_way > self.limit.reads() {
                    continue 'turns;
                }
            };
            match &outcome {
                Ok(_) if self.limit.is_prompt(began.elapsed()) => {
                    self.limit.change(|reads| reads + 1.0)
                }
                Ok(_) => self.limit.change(|reads| reads + 1.0 / reads),
                Err(error @ Error::Unavailable { .. }) => self.fail_waiting(error),
                Err(_) => {}
            }
            return outcome;
        }
    }

    async fn await_turn(self: &Arc<Self>) -> Result<ReadTurn> {
        let (give, turn) = oneshot::channel();
        self.line.lock().waiting.push_back(give);
        self.give_turns();
        turn.await.expect("none leaves the line without an answer")
    }

    fn give_turns(self: &Arc<Self>) {
        while let Some(give) = self.next_in_line() {
            _ = give.send(Ok(ReadTurn(self.clone())));
        }
    }

    fn next_in_line(&self) -> Option<oneshot::Sender<Result<ReadTurn>>> {
        let line = &mut *self.line.lock();
        while line.waiting.pop_front_if(|give| give.is_closed()).is_some() {}
        let next = line.waiting.pop_front_if(|_| line.under_way < self.limit.reads())?;
        line.under_way += 1;
        Some(next)
    }

    /// The task has failed, and must not find that out by one read after another.
    fn fail_waiting(&self, error: &Error) {
        let waiting = std::mem::take(&mut self.line.lock().waiting);
        waiting.into_iter().for_each(|give| _ = give.send(Err(error.clone())));
    }
}

impl Drop for ReadTurn {
    fn drop(&mut self) {
        self.0.line.lock().under_way -= 1;
        self.0.give_turns();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep_until, timeout};

    use super::*;

    /// Serves one read after another, also those that were given up.
    struct SlowStore {
        a_read: Duration,
        busy_until: Mutex<Instant>,
    }

    impl SlowStore {
        fn new(a_read: Duration) -> Self {
            Self { a_read, busy_until: Mutex::new(Instant::now()) }
        }

        async fn read(&self, timeouts: Timeouts) -> Result<()> {
            for _ in 0..6 {
                let served_at = Instant::now().max(*self.busy_until.lock()) + self.a_read;
                *self.busy_until.lock() = served_at;
                if timeout(Duration::from_secs(3), sleep_until(served_at)).await.is_ok() {
                    return Ok(());
                }
                timeouts.tell().await;
            }
            Err(Error::Unavailable { file: "file".into(), cause: "no reply".into() })
        }

        /// How many of a task's reads fail.
        async fn failures_of_task(&self, limit: Arc<ReadLimit>) -> usize {
            let window = ReadWindow::new(limit);
            let reads = (0..128).map(|_| window.read(|timeouts| self.read(timeouts)));
            join_all(reads).await.iter().filter(|it| it.is_err()).count()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn many_processes_get_through_a_slow_store_and_speed_up_after_it() {
        let (store, began) = (SlowStore::new(Duration::from_millis(2)), Instant::now());
        let limits = [(); 200].map(|()| Arc::new(ReadLimit::default()));
        let failures = join_all(limits.clone().map(|limit| store.failures_of_task(limit))).await;
        assert!(failures == [0; 200] && began.elapsed() < Duration::from_secs(100));
        SlowStore::new(Duration::ZERO).failures_of_task(limits[49].clone()).await;
        assert!(limits[49].reads() > 128);
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_doubles_with_each_round_trip_however_distant_the_store_is() {
        for round_trip in [10, 1500, 2500].map(Duration::from_millis) {
            let (window, began) = (ReadWindow::new(Arc::default()), Instant::now());
            let send = |_| async {
                tokio::time::sleep(round_trip).await;
                Ok(())
            };
            join_all((0..16 + 32 + 64 + 128).map(|_| window.read(send))).await;
            assert_eq!(began.elapsed(), 4 * round_trip);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_store_fails_a_task_as_soon_as_one_read() {
        let (store, began) = (SlowStore::new(Duration::from_secs(600)), Instant::now());
        assert_eq!(store.failures_of_task(Arc::default()).await, 128);
        assert!(began.elapsed() < Duration::from_secs(22));
    }
}
