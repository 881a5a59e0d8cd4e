//! Places that are given out in order, and whose number can change while they are taken.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::Semaphore;

pub struct Places {
    free: Semaphore,
    /// How many of those that are taken go away when they are left.
    surplus: AtomicUsize,
    waiting: AtomicUsize,
}

/// A place, until it is dropped.
pub struct Place<'a>(&'a Places);

impl Places {
    pub fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count), surplus: 0.into(), waiting: 0.into() }
    }

    pub async fn take(&self) -> Place<'_> {
        self.waiting.fetch_add(1, Relaxed);
        scopeguard::defer! { self.waiting.fetch_sub(1, Relaxed); }
        self.free.acquire().await.expect("the semaphore is never closed").forget();
        Place(self)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.load(Relaxed)
    }

    pub fn are_all_taken(&self) -> bool {
        self.free.available_permits() == 0
    }

    pub fn resize(&self, from: usize, to: usize) {
        match from.checked_sub(to) {
            Some(fewer) => {
                _ = self.surplus.fetch_add(fewer - self.free.forget_permits(fewer), Relaxed)
            }
            None => self.release(to - from),
        }
    }

    fn release(&self, count: usize) {
        let surplus =
            self.surplus.update(Relaxed, Relaxed, |surplus| surplus.saturating_sub(count));
        self.free.add_permits(count.saturating_sub(surplus));
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.release(1);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_place_is_free_exactly_when_fewer_than_the_latest_number_are_taken() {
        let mut random = fastrand::Rng::with_seed(1);
        let (places, mut count) = (Places::new(3), 3);
        let mut taken = Vec::new();
        for _ in 0..2000 {
            match random.u8(..5) {
                0 => places.resize(std::mem::replace(&mut count, random.usize(..8)), count),
                1 | 2 => drop(taken.pop()),
                _ => taken.extend(places.take().now_or_never()),
            }
            assert_eq!(places.are_all_taken(), taken.len() >= count);
        }
    }
}
