//! The requests that wait for one window, and those that are under way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use object_store::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep};

use super::steering::{Reply, Steering, Way, cost_of};

/// A read fails once it has timed out so often,
const MOST_TIMEOUTS: usize = 5;
/// or once the store has answered no request of its window for this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);

/// In a request's extensions, it hears of a try that times out.
#[derive(Clone, Default)]
pub struct Timeouts(Arc<Notify>);

/// A window on one bucket. Its clones share it.
#[derive(Clone)]
pub struct Window(Arc<Mutex<Line>>);

#[derive(Default)]
struct Line {
    steering: Steering,
    other_users: Arc<AtomicU32>,
    under_way: u64,
    /// By way, each with its cost. One that gets no turn has failed.
    waiting: [VecDeque<(u64, oneshot::Sender<Turn>)>; 2],
    /// When the first read was sent of those that have timed out since the last reply.
    silent_since: Option<Instant>,
}

/// A request's room in a window.
pub struct Turn {
    window: Window,
    way: Way,
    cost: u64,
    began_at: Instant,
}

impl Timeouts {
    /// Tells of one, and lets the reader withdraw before the next try is sent.
    pub async fn tell(&self) {
        self.0.notify_one();
        tokio::task::yield_now().await;
    }
}

impl Window {
    /// One on a store that has about so many `other_users`.
    pub fn new(other_users: Arc<AtomicU32>) -> Self {
        Self(Arc::new(Mutex::new(Line { other_users, ..Line::default() })))
    }

    /// Makes a write in its turn. It must go on whether or not its caller awaits it yet.
    pub async fn write<T, E>(
        &self,
        bytes: u64,
        send: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let turn = self.turn(Way::Write, bytes).await.expect("only reads are turned away");
        let outcome = send.await;
        turn.end(outcome.is_ok().then_some(bytes));
        outcome
    }

    /// The same for a read of about so many `bytes`. `send` also returns how many they were. A read that
    /// times out waits for another turn, so a stalled file keeps none.
    pub async fn read<T, F: Future<Output = Result<(T, u64)>>>(
        &self,
        bytes: u64,
        send: impl Fn(Timeouts) -> F,
    ) -> Result<T> {
        for _ in 0..MOST_TIMEOUTS {
            let Some(turn) = self.turn(Way::Read, bytes).await else { break };
            let turn = match turn.read(&send).await {
                Ok(outcome) => return outcome,
                Err(timed_out) => timed_out,
            };
            if turn.time_out() > LONGEST_SILENCE {
                // Their tasks must not find that out by one read after another.
                self.0.lock().waiting[Way::Read as usize].clear();
                break;
            }
        }
        Err(Error::Generic {
            store: "store",
            source: "reads have timed out again and again".into(),
        })
    }

    /// Waits for room. A read gets none if the store falls silent meanwhile.
    pub async fn turn(&self, way: Way, bytes: u64) -> Option<Turn> {
        let (give, turn) = oneshot::channel();
        self.0.lock().waiting[way as usize].push_back((cost_of(bytes), give));
        self.give_turns();
        turn.await.ok().map(|mut turn| {
            turn.began_at = Instant::now();
            turn
        })
    }

    fn give_turns(&self) {
        loop {
            let Some((way, cost, give)) = self.0.lock().next() else { return };
            _ = give.send(Turn { window: self.clone(), way, cost, began_at: Instant::now() });
        }
    }
}

impl Line {
    fn next(&mut self) -> Option<(Way, u64, oneshot::Sender<Turn>)> {
        for waiting in &mut self.waiting {
            while waiting.pop_front_if(|(_, give)| give.is_closed()).is_some() {}
        }
        let way = if self.waiting[Way::Write as usize].is_empty() { Way::Read } else { Way::Write };
        let fits = |cost| self.under_way == 0 || self.under_way + cost <= self.steering.bytes();
        let (cost, give) = self.waiting[way as usize].pop_front_if(|(cost, _)| fits(*cost))?;
        self.under_way += cost;
        Some((way, cost, give))
    }
}

impl Turn {
    /// Makes one try at a read, and returns itself if that times out.
    pub async fn read<T, F: Future<Output = Result<(T, u64)>>>(
        self,
        send: impl FnOnce(Timeouts) -> F,
    ) -> Result<Result<T>, Self> {
        let timeouts = Timeouts::default();
        let outcome = tokio::select! {
            biased;
            () = timeouts.0.notified() => return Err(self),
            outcome = send(timeouts.clone()) => outcome,
        };
        self.end(outcome.as_ref().ok().map(|(_, bytes)| *bytes));
        Ok(outcome.map(|(reply, _)| reply))
    }

    /// Ends it with a timeout, and returns a new window that knows what this one has seen of the store.
    pub fn leave(self) -> Window {
        let line = &mut *self.window.0.lock();
        line.steering.note_timeout(self.cost, self.began_at.elapsed());
        let (steering, other_users) = (line.steering.offshoot(), line.other_users.clone());
        let silent_since = Some(self.began_at);
        Window(Arc::new(Mutex::new(Line {
            steering,
            other_users,
            silent_since,
            ..Line::default()
        })))
    }

    /// Ends it with a reply of so many `bytes`. A failure says nothing of the store's queue.
    fn end(self, bytes: Option<u64>) {
        let Some(bytes) = bytes else { return };
        let pause = {
            let line = &mut *self.window.0.lock();
            line.silent_since = None;
            let is_full = line.waiting.iter().any(|waiting| !waiting.is_empty());
            let reply =
                Reply { way: self.way, cost: cost_of(bytes), took: self.began_at.elapsed() };
            line.steering.note_reply(reply, is_full, line.other_users.load(Ordering::Relaxed))
        };
        self.keep_for(pause);
    }

    /// Returns for how long the store has been silent.
    fn time_out(self) -> Duration {
        let (pause, silence) = {
            let line = &mut *self.window.0.lock();
            let silence = line.silent_since.get_or_insert(self.began_at).elapsed();
            (line.steering.note_timeout(self.cost, self.began_at.elapsed()), silence)
        };
        self.keep_for(pause);
        silence
    }

    fn keep_for(self, pause: Duration) {
        if !pause.is_zero() {
            tokio::spawn(async move {
                sleep(pause).await;
                drop(self);
            });
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.window.0.lock().under_way -= self.cost;
        self.window.give_turns();
    }
}
