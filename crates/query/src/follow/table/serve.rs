//! Moves queries over to each new version, once its owners are warm or have had time to be.

use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{sleep, timeout};

use super::FollowedTable;
use crate::calls::Peers;
use crate::failure::Result;
use crate::follow::knowledge::observation::Observation;
use crate::follow::knowledge::state::Served;
use crate::mount::Version;
use crate::protocol::Call;

/// No slow owner holds a version back for longer, and a silent one does not at all.
const WARM_UP_WAIT: Duration = Duration::from_secs(5);
/// Each part has two owners, so all parts have a warm one when only one node is not done.
const LAST_OWNER_WAIT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(1);

impl FollowedTable {
    pub(super) async fn serve_newest(&self, peers: &Peers) {
        let mut state = self.subscribe();
        loop {
            let unserved = state.wait_for(|state| {
                state.observation.facts.root
                    != state.served.as_ref().map(|served| served.version.name.root)
                    && state.observation.facts.root.is_some()
                    // No read may have shown a snapshot that was the head only briefly. Its version
                    // would be refused, so it does not replace one that can still be served.
                    && (state.observation.proof.is_some() || state.fresh().is_none())
            });
            let Ok(observation) = unserved.await.map(|state| state.observation.clone()) else {
                return;
            };
            if let Err(failure) = self.move_to(peers, observation).await {
                tracing::warn!(table = %self.name, error = %failure, "cannot mount the newest version");
                self.state.send_modify(|state| state.mount_error = Some(failure.for_client(false)));
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn move_to(&self, peers: &Peers, observation: Observation) -> Result<()> {
        let (Some(root), generation) = (observation.facts.root, observation.facts.generation)
        else {
            return Ok(());
        };
        let version = self.version(root).await?;
        let previous = self.state.borrow().served.as_ref().map(|served| served.version.clone());
        if let Some(previous) = &previous {
            self.share.expect(generation, version.clone());
            let warm = async {
                let served = Call::Served { table: self.name.clone(), generation };
                // A watcher that has lost the store is late, so the first of them counts.
                let watchers = peers.watchers_to_ask(&self.name).into_iter();
                let moves: FuturesUnordered<_> =
                    watchers.map(|it| peers.call::<()>(it, &served)).collect();
                if !moves.any(|moved| std::future::ready(moved.is_ok())).await {
                    await_owners(peers, generation, &version, previous).await;
                }
            };
            _ = timeout(WARM_UP_WAIT, warm).await;
        }
        tracing::debug!(table = %self.name, snapshot = ?version.root.snapshot, "serving a new version");
        self.mounted.note_move(previous.as_deref(), &version);
        self.share.serve(generation, version.clone());
        self.state.send_modify(|state| {
            let observation = if state.observation.facts.root == Some(root) {
                &state.observation
            } else {
                &observation
            };
            state.served.iter().for_each(|replaced| self.pins.note_replaced(replaced));
            state.served = Some(Served {
                version,
                generation: observation.facts.generation,
                proved_at: observation.proved_at(),
                claimed_at: observation.claimed_at,
                heard_at: observation.read_at,
            });
            state.mount_error = None;
        });
        Ok(())
    }

    /// Waits until this node serves a version of at least `generation`.
    pub async fn serves(&self, generation: u64) {
        let has_moved = |served: &Served| served.generation >= generation;
        _ = self.subscribe().wait_for(|state| state.served.as_ref().is_some_and(has_moved)).await;
    }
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
