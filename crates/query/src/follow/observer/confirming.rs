//! Has a node's own catalog bear out each new version that a peer tells of.
//!
//! A peer whose address turns back to the server that a failover has left behind sees a lost commit
//! just as it sees a new one. Only a later read of this node's catalog tells the two apart. A node
//! that gets no such read has the version by hearsay, and counts its age as that of a lost commit.

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Observer, READ_EVERY, RETRY_AFTER, WATCHER_BEHIND};
use crate::follow::knowledge::observation::{Facts, Observation};
use crate::follow::knowledge::state::TableState;

/// The reads that the peers' news call for.
#[derive(Default)]
pub(super) struct Confirmations {
    is_due: Notify,
    /// When the first was called for that no good read has followed.
    due_since: Mutex<Option<Instant>>,
}

impl Observer {
    /// What counts of an observation that was `heard`. Nothing does if this node's catalog lacks it.
    pub(super) async fn confirmed(&self, heard: Observation) -> Option<Observation> {
        let is_borne_out = |state: &TableState| self.bears_out(state, &heard.facts);
        if is_borne_out(&self.state.borrow()) {
            return Some(heard);
        }
        let (heard_at, read_at) = (Instant::now(), self.source.read_at());
        let due_since = {
            let mut due_since = self.confirmations.due_since.lock();
            due_since.take_if(|at| *at <= read_at);
            *due_since.get_or_insert(heard_at)
        };
        // A catalog that answers nobody is left to those whose turn it is.
        if due_since == heard_at || heard.read_at.elapsed() < WATCHER_BEHIND {
            self.confirmations.is_due.notify_one();
        }
        let is_decided = |state: &TableState| {
            is_borne_out(state) || state.own_read_at >= heard_at || state.own_error.is_some()
        };
        let mut state = self.state.subscribe();
        _ = timeout_at(due_since + WATCHER_BEHIND, state.wait_for(is_decided)).await;
        let has_read = self.source.read_at() >= heard_at;
        if is_borne_out(&state.borrow()) {
            return Some(heard);
        }
        (!has_read).then(|| heard.into_hearsay(self.source.read_before_last_commit()))
    }

    /// Whether this node's own reads leave no doubt about the newest version in a peer's `facts`.
    pub(super) fn bears_out(&self, state: &TableState, facts: &Facts) -> bool {
        let Some(indexed) = facts.indexed else { return true };
        let known = state.observation.facts.indexed.filter(|it| it.sequence_number.is_some());
        // Commits that have no version yet make nothing fresh.
        let is_old = !facts.is_up_to_date() && known.is_some_and(|it| it.head == indexed.head);
        is_old || self.source.has_shown(facts.metadata_file, indexed.head)
    }

    /// Makes those reads. None is given up when nobody waits for it any more.
    pub(super) async fn read_to_confirm(&self) {
        loop {
            self.confirmations.is_due.notified().await;
            while self.links.without_crowding(self.read_beside_peers()).await.is_err() {
                sleep(READ_EVERY).await;
            }
            if self.state.borrow().own_error.is_some() {
                sleep(RETRY_AFTER).await;
            }
        }
    }
}
