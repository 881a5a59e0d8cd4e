//! Turns at the cores for the brief searches of light queries, in the order of a [`RunQueue`].

use std::time::{Duration, Instant};

use lakepin_serving::admission::RunQueue;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub struct Turns(Mutex<TurnsState>);

struct TurnsState {
    free: usize,
    line: RunQueue<Waiter>,
}

struct Waiter {
    since: Instant,
    go: oneshot::Sender<()>,
}

/// One core, until this is dropped.
pub struct CoreTurn<'a>(&'a Turns);

impl Turns {
    pub fn new(cores: usize) -> Self {
        Self(Mutex::new(TurnsState { free: cores, line: RunQueue::default() }))
    }

    /// A turn for a query that came at `query_came`, and how long it waited, if it had to.
    pub async fn take(&self, query_came: Instant) -> (CoreTurn<'_>, Option<Duration>) {
        let (since, may_go) = {
            let mut state = self.0.lock();
            if state.free > 0 {
                state.free -= 1;
                return (CoreTurn(self), None);
            }
            let (since, (go, may_go)) = (Instant::now(), oneshot::channel());
            state.line.push(query_came, Waiter { since, go });
            (since, may_go)
        };
        // A call can be cancelled just as it gets its turn.
        let mut may_go = scopeguard::guard(may_go, |mut may_go| {
            may_go.close();
            if may_go.try_recv().is_ok() {
                self.pass_on();
            }
        });
        (&mut *may_go).await.expect("a waiter leaves the line only with a turn");
        (CoreTurn(self), Some(since.elapsed()))
    }

    /// How long the search that is next has waited.
    pub fn wait_of_next(&self) -> Duration {
        self.0.lock().line.peek().map_or(Duration::ZERO, |next| next.since.elapsed())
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

impl Drop for CoreTurn<'_> {
    fn drop(&mut self) {
        self.0.pass_on();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_search_that_is_cancelled_before_or_at_its_turn_loses_no_turn() {
        let turns = Turns::new(1);
        let take = || Box::pin(turns.take(Instant::now()));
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
