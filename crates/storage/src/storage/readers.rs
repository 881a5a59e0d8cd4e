//! Which tables have the same readers, by a policy that can change at any moment.

use std::fmt::{Debug, Formatter};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::TableName;

/// Says who may read which tables.
pub trait ReadingPolicy: Send + Sync {
    /// Whether all who may read `table` may also read `other`.
    fn opens_to_readers_of(&self, table: &TableName, other: &TableName) -> bool;

    /// A number that changes at the same moment as the policy.
    fn edition(&self) -> u64;
}

/// A policy that never changes.
impl<F: Fn(&TableName, &TableName) -> bool + Send + Sync> ReadingPolicy for F {
    fn opens_to_readers_of(&self, table: &TableName, other: &TableName) -> bool {
        self(table, other)
    }

    fn edition(&self) -> u64 {
        0
    }
}

/// The policy that a process follows.
pub type Readers = Arc<dyn ReadingPolicy>;

/// What follows from the policy. It is worked out anew at its first use after the policy has changed.
pub(super) struct ByPolicy<T> {
    readers: Readers,
    known: Mutex<Option<(u64, Arc<T>)>>,
}

impl<T> ByPolicy<T> {
    pub fn new(readers: &Readers) -> Self {
        Self { readers: readers.clone(), known: Mutex::default() }
    }

    pub fn edition(&self) -> u64 {
        self.readers.edition()
    }

    /// `work_out` must depend on nothing else that changes.
    pub fn get(&self, work_out: impl FnOnce(&dyn ReadingPolicy) -> T) -> Arc<T> {
        let mut known = self.known.lock();
        let edition = self.edition();
        known.take_if(|(of, _)| *of != edition);
        known.get_or_insert_with(|| (edition, work_out(&*self.readers).into())).1.clone()
    }
}

/// A catalog has one policy, so all of these give the same from the same facts.
impl<T> PartialEq for ByPolicy<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl<T> Eq for ByPolicy<T> {}

impl<T> Debug for ByPolicy<T> {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        out.write_str("ByPolicy")
    }
}
