//! Moves queries over to each new version, once its owners are warm or have had time to be, and this
//! node's own reads of the catalog have borne it out.
//!
//! A node takes up its share of a version on its peers' word alone, since other nodes' queries need it.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep, timeout};

use super::FollowedTable;
use crate::calls::Peers;
use crate::failure::Result;
use crate::follow::knowledge::observation::Observation;
use crate::follow::knowledge::state::{Served, TableState, Waiting};
use crate::mount::Version;
use crate::protocol::Call;

/// No slow owner holds a version back for longer, and a silent one does not at all.
const WARM_UP_WAIT: Duration = Duration::from_secs(5);
/// Each part has two owners, so all parts have a warm one when only one node is not done.
const LAST_OWNER_WAIT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// So many versions can wait for a read or a trace that takes longer than the next one.
const MOST_WAITING: usize = 8;

impl FollowedTable {
    pub(super) async fn serve_newest(&self) {
        let mut state = self.subscribe();
        while state.wait_for(|state| servable(state).is_some()).await.is_ok() {
            self.state.send_if_modified(|state| {
                let next =
                    servable(state).and_then(|last| state.waiting.drain(..=last).next_back());
                next.map(|next| self.move_to(state, next)).is_some()
            });
        }
    }

    fn move_to(&self, state: &mut TableState, Waiting { version, observation, .. }: Waiting) {
        tracing::debug!(table = %self.name, snapshot = ?version.root.snapshot, "serving a new version");
        self.mounted.note_move(state.served.as_ref().map(|it| &*it.version), &version);
        state.served.iter().for_each(|replaced| self.pins.note_replaced(replaced));
        state.served = Some(Served::new(version, &observation));
    }

    /// Mounts each new version, takes up this node's share of it, and has it wait to be served.
    pub(super) async fn hold_newest(&self, peers: &Peers) {
        let mut state = self.subscribe();
        loop {
            let unheld = state.wait_for(|state| {
                let held = state.held().map(|(version, ..)| version.name.root);
                state.observation.facts.root.is_some_and(|root| Some(root) != held)
            });
            let Ok(observation) = unheld.await.map(|state| state.observation.clone()) else {
                return;
            };
            if let Err(failure) = self.hold(peers, observation).await {
                tracing::warn!(table = %self.name, error = %failure, "cannot mount the newest version");
                self.state.send_modify(|state| state.mount_error = Some(failure.for_client(false)));
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn hold(&self, peers: &Peers, observation: Observation) -> Result<()> {
        let (Some(root), generation) = (observation.facts.root, observation.facts.generation)
        else {
            return Ok(());
        };
        let (since, version) = (Instant::now(), self.version(root).await?);
        let previous = self.state.borrow().held().map(|(version, ..)| Arc::clone(version));
        if let Some(previous) = &previous {
            self.share.expect(generation, version.clone());
            let warm = async {
                let warmed = Call::Warmed { table: self.name.clone(), generation };
                // A watcher that has lost the store is late, so the first of them counts.
                let watchers = peers.watchers_to_ask(&self.name).into_iter();
                let moves: FuturesUnordered<_> =
                    watchers.map(|it| peers.call::<()>(it, &warmed)).collect();
                if !moves.any(|moved| std::future::ready(moved.is_ok())).await {
                    await_owners(peers, generation, &version, previous).await;
                }
            };
            _ = timeout(WARM_UP_WAIT, warm).await;
        }
        self.share.serve(generation, version.clone());
        self.state.send_modify(|state| {
            let is_newest = state.observation.facts.root == Some(root);
            let observation = if is_newest { state.observation.clone() } else { observation };
            // Without a proof it answers no query, and only describes the table.
            let unproved =
                || Served { proved_at: None, ..Served::new(version.clone(), &observation) };
            state.served.get_or_insert_with(unproved);
            state.waiting.push_back(Waiting { version, observation, since });
            state.waiting.drain(..state.waiting.len().saturating_sub(MOST_WAITING));
            state.mount_error = None;
        });
        Ok(())
    }

    /// Waits until the owners are warm for a version of at least `generation`, or have had time to be.
    pub async fn holds(&self, generation: u64) {
        let has_moved = |state: &TableState| state.held().is_some_and(|it| it.1 >= generation);
        _ = self.subscribe().wait_for(has_moved).await;
    }
}

/// The newest of the waiting versions that may be served. No read may have shown a snapshot that was
/// the head only briefly. Its version would be refused, so it replaces only one that is refused too.
fn servable(state: &TableState) -> Option<usize> {
    state.waiting.iter().rposition(|Waiting { observation, since, .. }| {
        state.bears_out(observation)
            || (state.has_shown(observation)
                && state.fresh().is_none()
                && state.has_checked(*since))
    })
}

/// Waits for the owners of what `version` adds to `previous`. The watchers do this and the others wait
/// for a watcher, so that the calls do not grow with the square of the cluster.
async fn await_owners(peers: &Peers, generation: u64, version: &Version, previous: &Version) {
    let call = Call::Prepare { version: version.name.clone(), generation };
    let prepare = async |owner| {
        tokio::select! {
            prepared = peers.call::<()>(owner, &call) => prepared.is_ok(),
            () = peers.cluster.suspected(owner) => false,
        }
    };
    await_all_but_a_late_one(version.owners_of_additions(previous).into_iter().map(prepare)).await;
}

/// Waits for some `owners`, each of which tells whether it got warm. If all others did, the last has
/// little time.
async fn await_all_but_a_late_one(owners: impl Iterator<Item = impl Future<Output = bool>>) {
    let (mut owners, mut are_warm) = (owners.collect::<FuturesUnordered<_>>(), true);
    while let Some(is_warm) = owners.next().await {
        are_warm &= is_warm;
        if are_warm && owners.len() == 1 {
            _ = timeout(LAST_OWNER_WAIT, owners.next()).await;
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_late_owner_is_left_behind_if_the_others_are_warm() {
        let cases: [(&[(u64, bool)], u64); 4] = [
            (&[(2, true), (9, true), (0, true)], 3),
            (&[(2, true), (9, true), (0, false)], 9),
            (&[(9, true), (9, true), (0, true)], 9),
            (&[(9, true)], 9),
        ];
        for (owners, expected) in cases {
            let began = tokio::time::Instant::now();
            let prepare = async |&(seconds, is_warm): &(u64, bool)| {
                sleep(Duration::from_secs(seconds)).await;
                is_warm
            };
            await_all_but_a_late_one(owners.iter().map(prepare)).await;
            assert_eq!(began.elapsed().as_secs(), expected, "{owners:?}");
        }
    }
}
