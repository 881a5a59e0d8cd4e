//! Keeps a connection's wakes of itself from the runtime.
//!
//! hyper hands each request's body to its own task through a channel. The runtime takes a task that wakes itself
//! for spare work, and wakes another thread, which wakes a third.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::FutureExt;
use parking_lot::Mutex;

/// The wakes of one task.
pub struct SelfWakes(Mutex<WakeState>);

struct WakeState {
    task: Waker,
    /// Present while wakes are held back, and true once there was one.
    held: Option<bool>,
}

impl SelfWakes {
    pub fn new() -> Arc<Self> {
        Arc::new(Self(Mutex::new(WakeState { task: Waker::noop().clone(), held: None })))
    }

    /// Polls `work` once more if it was woken meanwhile. Further wakes reach the runtime, so others get their turns.
    pub async fn absorb<T>(self: &Arc<Self>, work: impl Future<Output = T>) -> T {
        let (mut work, own) = (pin!(work), Waker::from(self.clone()));
        let mut poll = || work.as_mut().poll(&mut Context::from_waker(&own));
        poll_fn(|context| {
            *self.0.lock() = WakeState { task: context.waker().clone(), held: Some(false) };
            let outcome = poll();
            let was_woken = self.0.lock().held.take() == Some(true);
            if was_woken && outcome.is_pending() { poll() } else { outcome }
        })
        .await
    }

    /// Lets a `part` of that work wake the task as usual. A query does so to call another thread.
    pub fn exempt<F: Future + Unpin>(&self, mut part: F) -> impl Future<Output = F::Output> {
        poll_fn(move |_| {
            let task = self.0.lock().task.clone();
            part.poll_unpin(&mut Context::from_waker(&task))
        })
    }
}

impl Wake for SelfWakes {
    fn wake(self: Arc<Self>) {
        let WakeState { task, held } = &mut *self.0.lock();
        match held {
            Some(was_woken) => *was_woken = true,
            None => task.wake_by_ref(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;
    use std::task::Poll;

    use super::*;

    #[derive(Default)]
    struct Counter(AtomicUsize);

    impl Wake for Counter {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    fn yielding(times: usize) -> impl Future<Output = ()> + Unpin {
        let mut turns = 0..times;
        poll_fn(move |context| match turns.next() {
            Some(_) => {
                context.waker().wake_by_ref();
                Poll::Pending
            }
            None => Poll::Ready(()),
        })
    }

    /// Whether one poll ends `work`, and how often that wakes its task.
    fn polled(work: impl Future<Output = ()>) -> (bool, usize) {
        let counter = Arc::new(Counter::default());
        let outcome = pin!(work).poll(&mut Context::from_waker(&counter.clone().into()));
        (outcome.is_ready(), counter.0.load(Relaxed))
    }

    #[test]
    fn only_the_first_wake_is_absorbed_and_none_of_an_exempt_part() {
        let wakes = SelfWakes::new();
        assert_eq!(polled(wakes.absorb(yielding(1))), (true, 0));
        assert_eq!(polled(wakes.absorb(yielding(2))), (false, 1));
        assert_eq!(polled(wakes.absorb(wakes.exempt(yielding(1)))), (false, 1));
    }
}
