//! What a node remembers of the calls that passed over a warm node to reach it.
//!
//! Such calls add nothing to its plan, unless the owners keep stalling or one is away. But they show that
//! one node cannot do all of a part's work, so the second copy must not be slow to come or quick to go.

use std::hash::Hash;
use std::time::Instant;

use foldhash::HashMap;

use super::{Asked, Demand};
use crate::routing::Detour;

/// Those about one table, whose parts have names of type `K`.
#[derive(Clone)]
pub struct Detours<K> {
    declined: HashMap<(K, Detour), Demand>,
    answered: HashMap<K, Asked>,
}

impl<K> Default for Detours<K> {
    fn default() -> Self {
        Self { declined: HashMap::default(), answered: HashMap::default() }
    }
}

impl<K: Copy + Eq + Hash> Detours<K> {
    /// Takes in one about a `part` that the node lacks. Returns whether it should now plan again.
    pub fn note_declined(&mut self, part: K, detour: Detour, now: Instant) -> bool {
        let is_new_loss = detour == Detour::Loss && !self.tell_of_loss(part, now);
        self.declined.entry((part, detour)).or_default().note_call(now) || is_new_loss
    }

    /// Takes in one that the node answers from its copy of a `part`.
    pub fn note_answered(&mut self, part: K, now: Instant) {
        self.answered.insert(part, Asked::again(None, 1, now, false));
    }

    /// Whether the node should hold a `part` as a second owner does, even if it is none.
    pub fn need(&self, part: K, now: Instant) -> bool {
        self.answered.get(&part).is_some_and(|calls| calls.is_relied_on(now))
            || self.have_sought(part, Detour::Stalls, now)
            || self.tell_of_loss(part, now)
    }

    /// Whether the node has kept declining calls about a `part` that others have no time for.
    pub fn miss(&self, part: K, now: Instant) -> bool {
        self.have_sought(part, Detour::Queue, now) || self.tell_of_loss(part, now)
    }

    /// Whether any are being answered from the node's copies.
    pub fn are_answered(&self, now: Instant) -> bool {
        self.answered.values().any(|calls| calls.is_relied_on(now))
    }

    /// Forgets what no longer matters.
    pub fn sweep(&mut self, now: Instant) {
        self.declined.retain(|_, demand| demand.matters(now));
        self.answered.retain(|_, calls| calls.is_recent(now));
    }

    /// Queries are being refused meanwhile, so the first such call counts. They stop if the owner returns.
    fn tell_of_loss(&self, part: K, now: Instant) -> bool {
        self.declined.get(&(part, Detour::Loss)).is_some_and(|demand| demand.is_recent(now))
    }

    fn have_sought(&self, part: K, detour: Detour, now: Instant) -> bool {
        self.declined.get(&(part, detour)).is_some_and(|demand| demand.is_needed(now))
    }
}
