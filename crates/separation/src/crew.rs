//! Shares work among threads.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The threads that a separation may use.
#[derive(Clone, Copy)]
pub struct Crew {
    /// How many there are at most.
    pub threads: usize,
    /// Calls a function on so many threads at once, and waits for all of them.
    pub run: fn(usize, &(dyn Fn() + Sync)),
}

impl Crew {
    /// What `work` gives for each lot of so many `items`, in their order.
    pub(crate) fn map<T: Sync, R: Send + Sync>(
        self,
        items: &[T],
        lot: usize,
        work: impl Fn(&[T]) -> io::Result<Vec<R>> + Sync,
    ) -> io::Result<Vec<R>> {
        let lots: Vec<_> = items.chunks(lot).map(|items| (items, OnceLock::new())).collect();
        let next = AtomicUsize::new(0);
        (self.run)(self.threads.min(lots.len()), &|| {
            while let Some((items, outcome)) = lots.get(next.fetch_add(1, Ordering::Relaxed)) {
                outcome.get_or_init(|| work(items));
            }
        });
        let mut all = Vec::with_capacity(items.len());
        for (_, outcome) in lots {
            all.extend(outcome.into_inner().expect("every lot was taken")?);
        }
        Ok(all)
    }
}
