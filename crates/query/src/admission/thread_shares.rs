//! Keeps one client's long computations from taking all the threads of a lane.
//!
//! A computation keeps its thread until it ends, and a node computes for the queries of every coordinator.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::Priority;

pub struct ThreadShares {
    /// The threads that one client may compute on, in one lane.
    share: usize,
    /// Those of the clients that compute now.
    shares: Mutex<HashMap<Priority, Weak<Semaphore>>>,
}

impl ThreadShares {
    /// For lanes of so many `threads`.
    pub fn new(threads: usize) -> Self {
        Self { share: threads - threads / 4, shares: Mutex::default() }
    }

    /// Waits, without a thread, until the client may compute on one more.
    pub async fn take(&self, priority: Priority) -> OwnedSemaphorePermit {
        self.share_of(priority).acquire_owned().await.expect("no share is ever closed")
    }

    fn share_of(&self, priority: Priority) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.get(&priority).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.share));
            shares.retain(|_, share| share.strong_count() > 0);
            shares.insert(priority, Arc::downgrade(&share));
            share
        })
    }
}
