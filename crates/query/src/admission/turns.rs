//! Turns at the cores for the computations of light queries, in the order of a [`RunQueue`].
//!
//! A turn that was long sends its client's other computations behind those of the other clients. So
//! those wait for one long turn, however many are in line.

use std::sync::Arc;
use std::time::{Duration, Instant};

use lakepin_serving::admission::RunQueue;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::ClientId;
use super::lanes::LONGEST_LIGHT_PIECE;

/// The pace is the mean of about so many turns.
const PACED_BY: u32 = 32;

#[derive(Clone)]
pub struct Turns(Arc<Mutex<TurnsState>>);

struct TurnsState {
    free: usize,
    line: RunQueue<Waiter>,
    /// Those in line that have not been cancelled.
    waiting: u32,
    /// How far apart recent turns end while all cores are taken.
    pace: Duration,
    cores: u32,
}

struct Waiter {
    client: ClientId,
    since: Instant,
    go: oneshot::Sender<()>,
}

/// One core, until this is dropped.
pub struct CoreTurn {
    of: Turns,
    client: ClientId,
    began: Instant,
}

impl Turns {
    pub fn new(cores: usize) -> Self {
        let (line, waiting, pace) = Default::default();
        let state = TurnsState { free: cores, line, waiting, pace, cores: cores as u32 };
        Self(Arc::new(Mutex::new(state)))
    }

    /// A turn for work that `came` then, and how long it waited, if it had to.
    pub async fn take(&self, client: ClientId, came: Instant) -> (CoreTurn, Option<Duration>) {
        let turn = || CoreTurn { of: self.clone(), client, began: Instant::now() };
        let (since, may_go) = {
            let mut state = self.0.lock();
            if state.free > 0 {
                state.free -= 1;
                return (turn(), None);
            }
            let (since, (go, may_go)) = (Instant::now(), oneshot::channel());
            state.line.push(came, Waiter { client, since, go });
            state.waiting += 1;
            (since, may_go)
        };
        // A call can be cancelled just as it gets its turn.
        let mut may_go = scopeguard::guard(may_go, |mut may_go| {
            self.0.lock().waiting -= 1;
            may_go.close();
            if may_go.try_recv().is_ok() {
                self.pass_on();
            }
        });
        (&mut *may_go).await.expect("a waiter leaves the line only with a turn");
        (turn(), Some(since.elapsed()))
    }

    /// How many nobody has.
    pub fn free(&self) -> usize {
        self.0.lock().free
    }

    /// How long the search that is next has waited.
    pub fn wait_of_next(&self) -> Duration {
        self.0.lock().line.iter().next().map_or(Duration::ZERO, |next| next.since.elapsed())
    }

    /// How long it will take until all that wait have had their turns.
    pub fn backlog(&self) -> Duration {
        let state = self.0.lock();
        state.pace * state.waiting
    }

    fn pass_on(&self) {
        let mut state = self.0.lock();
        while let Some(next) = state.line.pop() {
            if next.go.send(()).is_ok() {
                return;
            }
        }
        state.free += 1;
    }
}

impl Drop for CoreTurn {
    fn drop(&mut self) {
        let (took, mut state) = (self.began.elapsed(), self.of.0.lock());
        state.pace = (state.pace * (PACED_BY - 1) + took / state.cores) / PACED_BY;
        if took > LONGEST_LIGHT_PIECE {
            state.line.send_back(|waiter| waiter.client == self.client);
        }
        drop(state);
        self.of.pass_on();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn another_client_is_next_after_a_long_turn() {
        let turns = Turns::new(1);
        let take = |client| Box::pin(turns.take(ClientId(client), Instant::now()));
        let running = take(1).await;
        let mut line = [take(1), take(1), take(2), take(1)];
        for waiter in &mut line {
            assert!(poll!(waiter).is_pending());
        }
        std::thread::sleep(2 * LONGEST_LIGHT_PIECE);
        drop(running);
        for next in [2, 0, 1, 3] {
            assert!(poll!(&mut line[next]).is_ready());
        }
    }

    #[tokio::test]
    async fn a_search_that_is_cancelled_before_or_at_its_turn_loses_no_turn() {
        let turns = Turns::new(1);
        let take = || Box::pin(turns.take(ClientId(1), Instant::now()));
        let running = take().await;
        let mut line = [take(), take(), take()];
        for waiter in &mut line {
            assert!(poll!(waiter).is_pending());
        }
        let [first, second, third] = line;
        drop((first, running, second));
        drop(third.now_or_never().unwrap());
        let only = take().now_or_never();
        assert!(only.is_some() && take().now_or_never().is_none());
    }
}
