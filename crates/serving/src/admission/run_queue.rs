//! The order in which the calls of light queries get a node's cores.

use std::collections::BTreeMap;
use std::time::Instant;

/// Work that waits for a core. That of the query which came first goes first.
///
/// A query makes several rounds of calls. If each went to the back, it would wait for the same
/// backlog in every round, and those that a burst catches would take several times as long as it lasts.
pub struct RunQueue<T> {
    waiting: BTreeMap<(Instant, u64), T>,
    pushed: u64,
}

impl<T> Default for RunQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), pushed: 0 }
    }
}

impl<T> RunQueue<T> {
    /// Adds `work` of a query that came to its coordinator at `query_came`.
    pub fn push(&mut self, query_came: Instant, work: T) {
        self.pushed += 1;
        self.waiting.insert((query_came, self.pushed), work);
    }

    /// Puts the work that is `chosen` behind all other, in the order that it had.
    pub fn send_back(&mut self, chosen: impl Fn(&T) -> bool) {
        let Some((&last, _)) = self.waiting.iter().rfind(|(_, work)| !chosen(work)) else { return };
        let ahead: Vec<_> = self.waiting.extract_if(..last, |_, work| chosen(work)).collect();
        ahead.into_iter().for_each(|(_, work)| self.push(last.0, work));
    }

    /// Takes out the work that is to run next.
    pub fn pop(&mut self) -> Option<T> {
        self.waiting.pop_first().map(|(_, work)| work)
    }

    /// All work, in the order in which it is to run.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.waiting.values()
    }
}
