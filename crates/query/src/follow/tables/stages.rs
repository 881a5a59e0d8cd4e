//! Takes a node through the stages of its life, and says when it should be sent queries.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use lakepin_cluster::LifeStage;
use tokio::time::sleep;

use super::FollowedTables;
use crate::api::{ErrorCode, QueryError};
use crate::follow::table::FollowedTable;

const CHECK_EVERY: Duration = Duration::from_millis(50);
const PROBE_EVERY: Duration = Duration::from_secs(1);
const STARTING: &str = "the node has yet to take up its share of the indexed tables";
const SHUT_OUT: &str = "the nodes of --join have another cluster key or release, or cannot be \
    reached on UDP, and this node's --cache-disk is too small for it to serve alone";
const OTHER_CATALOG: &str = "this node's catalog has none of the tables that its peers serve: give it \
    their --catalog and --catalog-name";

/// Why a starting node is not ready.
pub(super) struct Hindrance(Option<&'static str>);

impl Default for Hindrance {
    fn default() -> Self {
        Self(Some(STARTING))
    }
}

impl FollowedTables {
    /// Why another node would serve better than this one, if it would. What all nodes meet together,
    /// such as a new index or a catalog that is down, is no such reason.
    pub fn handicap(&self) -> Option<QueryError> {
        if let Hindrance(Some(cause)) = *self.hindrance.lock() {
            return Some(ErrorCode::IndexBehind.because(cause));
        }
        if self.is_left_out() {
            let cause = "other nodes hear each other, and this one hears none of them";
            return Some(ErrorCode::NodeUnavailable.because(cause));
        }
        self.all().iter().find_map(|it| it.handicap().or_else(|| it.share.overtaxed()))
    }

    /// Takes in whether the catalog of a node that has yet to list its tables lacks all those of its peers.
    pub(super) fn note_other_catalog(&self, is_other: bool) {
        if !self.listed.load(Relaxed) {
            *self.hindrance.lock() =
                Hindrance(Some(if is_other { OTHER_CATALOG } else { STARTING }));
        }
    }

    /// Makes the node ready once it holds its share. Where no others serve, it does not wait long.
    pub(super) async fn join(self: Arc<Self>) {
        let cluster = &self.links.peers.cluster;
        let mut broken = HashSet::default();
        while cluster.stage() == LifeStage::Joining {
            sleep(CHECK_EVERY).await;
            let (is_listed, tables) = (self.listed.load(Relaxed), self.all());
            if !is_listed || !tables.iter().all(|table| table.is_proved()) {
                continue;
            }
            let is_shut_out = cluster.is_shut_out().await;
            broken = broken_among(&tables, &broken).await;
            let cold = tables.iter().filter(|it| !it.is_taken_up() && !broken.contains(&it.name));
            let cold = Vec::from_iter(cold);
            if is_shut_out && tables.iter().any(|table| table.share.lacks_disk()) {
                self.hindrance.lock().0.iter_mut().for_each(|cause| *cause = SHUT_OUT);
            } else if cold.is_empty() {
                cluster.reach(LifeStage::Serving);
                *self.hindrance.lock() = Hindrance(None);
            } else if !is_shut_out
                && !cluster.members().is_serving()
                && cold.iter().all(|table| table.share.can_start())
            {
                *self.hindrance.lock() = Hindrance(None);
            }
            if !cluster.joined() {
                sleep(PROBE_EVERY).await;
            }
        }
    }

    /// Gives up the node's share, and waits until queries do without it, or no node is left to take it.
    pub async fn hand_over(&self) {
        self.links.peers.cluster.reach(LifeStage::Leaving);
        let has_heirs = || {
            self.links.peers.cluster.members().iter().any(|(_, it)| it.stage != LifeStage::Leaving)
        };
        while has_heirs() && self.all().iter().any(|table| table.share.is_relied_on()) {
            sleep(CHECK_EVERY).await;
        }
    }
}

/// The names of the `tables` that no other node would mount either. Some are `known` to be so.
async fn broken_among(
    tables: &[Arc<FollowedTable>],
    known: &HashSet<Arc<str>>,
) -> HashSet<Arc<str>> {
    let mut verdicts = Vec::new();
    for table in tables.iter().filter(|table| table.has_failed_to_mount()) {
        verdicts.push(async move {
            let is_broken = known.contains(&table.name) || table.fails_to_mount_anywhere().await;
            is_broken.then(|| table.name.clone())
        });
    }
    join_all(verdicts).await.into_iter().flatten().collect()
}
