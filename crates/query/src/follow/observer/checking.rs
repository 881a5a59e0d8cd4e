//! The reads by which a node that hears of a table from its peers checks their word.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Observer, RETRY_AFTER, WATCHER_BEHIND};
use crate::follow::knowledge::observation::Observation;
use crate::follow::knowledge::source::OWN_READ_EVERY;
use crate::follow::knowledge::state::TableState;

impl Observer {
    /// Reads the table now and then, since the peers' word counts only up to this node's own last read.
    pub(super) async fn renew_trust(&self) {
        loop {
            sleep_until(self.links.catalog.next_poll(Instant::now(), OWN_READ_EVERY)).await;
            let (due_at, mut tried_at) = (Instant::now(), self.source.read_at());
            while self.source.read_at() + RETRY_AFTER < due_at {
                let Observation { read_at, claimed_at, .. } = self.state.borrow().observation;
                // A catalog that answers nobody is left to those whose turn it is.
                if claimed_at.max(Some(read_at)) > Some(tried_at) {
                    tried_at = Instant::now();
                    self.read_beside_peers(tried_at).await;
                }
                self.state.send_if_modified(|state| {
                    let is_shared = state.observation.read_at.elapsed() > WATCHER_BEHIND;
                    state.own_error.take_if(|_| is_shared).is_some()
                });
                sleep(RETRY_AFTER).await;
            }
        }
    }

    /// Reads the table for the versions that this node hears of, as often as a cluster of its size may.
    pub(super) async fn check_versions_in_turn(&self) -> Infallible {
        self.check_versions(|| self.links.until_check()).await
    }

    /// Does so at once, for as long as a query waits.
    pub async fn check_versions_now(&self) -> Infallible {
        self.check_versions(|| Duration::ZERO).await
    }

    async fn check_versions(&self, wait: impl Fn() -> Duration) -> Infallible {
        let (mut state, mut tried_at) = (self.state.subscribe(), None);
        loop {
            // Here too, only a peer's later read calls for another try.
            let is_due = |it: &TableState| {
                it.awaits_own_read() && Some(it.observation.table_read_at) > tried_at
            };
            _ = state.wait_for(is_due).await;
            let heard_at = Instant::now();
            sleep(wait()).await;
            let (began, root) = (Instant::now(), state.borrow().observation.facts.root);
            if state.borrow().awaits_own_read() {
                let since = if self.source.read_at() < heard_at { heard_at } else { began };
                self.read_beside_peers(since).await;
            }
            tried_at = Some(began).filter(|_| state.borrow().own_error.is_some());
            let is_news = |it: &TableState| it.observation.facts.root != root;
            _ = timeout(RETRY_AFTER, state.wait_for(is_news)).await;
        }
    }

    /// Makes sure that a read has begun after `since`. Its failure is this node's own trouble.
    async fn read_beside_peers(&self, since: Instant) {
        let mut reader = self.reader.lock().await;
        if reader.table_read_at >= since || reader.failure_since(since).is_some() {
            return;
        }
        match self.read_table(&mut reader).await {
            Err(failure) if !failure.ends_table() => {
                self.state.send_modify(|state| state.own_error = Some(failure.for_client(false)));
            }
            read => _ = self.take_read(read, true),
        }
        drop(reader);
        if !self.is_asked() && !self.links.peers.watchers(&self.name).is_empty() {
            self.links.hang_up().await;
        }
    }
}
