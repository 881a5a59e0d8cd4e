//! The ways by which a node learns of tables. Turns keep those that are no watchers from going to the
//! catalog all at once.
//!
//! Each has to open every table itself, and queues for that at a watcher. While the watchers have
//! lost the catalog, the others try it by the clock, since the watchers may be out of reach too.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_cluster::NodeId;
use lakepin_lake::Catalog;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::knowledge::source::Addresses;
use crate::calls::Peers;
use crate::failure::{Failure, Result};
use crate::protocol::Call;
use crate::watchers::WATCHERS;

/// What the watchers of the list of tables are chosen by. No table has this name.
pub const LISTING: &str = "";
/// So many nodes may open tables at once by one watcher's leave.
const OPENERS: usize = 4;
/// The turn of a node that never ends it.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// About so many nodes may try the catalog in the watchers' place in each [`SHIFT`].
const TRIERS: usize = 3;
const SHIFT: Duration = Duration::from_secs(2);
/// All nodes together read a table at most so often a second to check the versions that they hear of.
const CHECKS_A_SECOND: u32 = 50;

pub struct Links {
    pub catalog: Catalog,
    pub peers: Peers,
    pub addresses: Addresses,
    turns: Turns,
    hanging_up: tokio::sync::Mutex<()>,
}

struct Turns {
    places: Arc<Semaphore>,
    /// Each task holds one of the places.
    given: Mutex<HashMap<NodeId, AbortOnDropHandle<()>>>,
    /// When this node began to count shifts, and from which, at random.
    first_shift: (Instant, u32),
}

impl Default for Turns {
    fn default() -> Self {
        Self {
            places: Semaphore::new(OPENERS).into(),
            given: Mutex::default(),
            first_shift: (Instant::now(), fastrand::u32(..)),
        }
    }
}

impl Turns {
    /// The time until this node may next check a version. Each has times of its own, and waits for no other.
    fn until_check(&self, nodes: usize) -> Duration {
        let (began, first) = self.first_shift;
        let period = Duration::from_secs(nodes.max(1) as u64) / CHECKS_A_SECOND;
        let since = began.elapsed() + period.mul_f64(f64::from(first) / f64::from(u32::MAX));
        period - Duration::from_nanos((since.as_nanos() % period.as_nanos()) as u64)
    }

    fn is_on_shift(&self, nodes: usize) -> bool {
        let (began, first) = self.first_shift;
        let shift = u64::from(first) + began.elapsed().as_secs() / SHIFT.as_secs();
        shift.is_multiple_of(nodes.saturating_sub(WATCHERS).div_ceil(TRIERS).max(1) as u64)
    }
}

impl Links {
    pub fn new(catalog: Catalog, peers: Peers) -> Self {
        let (addresses, turns, hanging_up) = Default::default();
        catalog.read_through(peers.clone());
        Self { catalog, peers, addresses, turns, hanging_up }
    }

    /// Closes the connection to the catalog. A second call at the same time would open it again.
    pub async fn hang_up(&self) {
        if let Ok(_only) = self.hanging_up.try_lock() {
            self.catalog.hang_up().await;
        }
    }

    /// Whether this node may now ask the catalog about `subject`, without queueing.
    pub fn may_try(&self, subject: &str) -> bool {
        self.turns.is_on_shift(self.peers.cluster.members().nodes().len())
            || self.peers.watchers(subject).is_empty()
    }

    /// The time until this node may read the catalog for a version that it has heard of.
    pub fn until_check(&self) -> Duration {
        self.turns.until_check(self.peers.cluster.members().nodes().len())
    }

    /// Runs `open` in this node's turn.
    pub async fn in_turn<T>(&self, open: impl Future<Output = T>) -> Result<T> {
        let (peers, node) = (&self.peers, self.peers.cluster.me());
        let Some(&watcher) = peers.watchers_to_ask(LISTING).first() else { return Ok(open.await) };
        let call = Call::BeginTurn { node };
        tokio::select! {
            begun = peers.call::<()>(watcher, &call) => begun?,
            () = peers.cluster.suspected(watcher) => {
                return Err(Failure::Unanswered(format!("node {watcher} is silent")));
            }
        }
        let opened = open.await;
        self.hang_up().await;
        let peers = peers.clone();
        tokio::spawn(async move { peers.call::<()>(watcher, &Call::EndTurn { node }).await });
        Ok(opened)
    }

    /// Returns when it is the turn of `node`. A growing cluster has ever new watchers, so a former one
    /// gives no more.
    pub async fn begin_turn(&self, node: NodeId) -> Result<()> {
        self.end_turn(node);
        let place = self.turns.places.clone().acquire_owned().await;
        if !self.peers.watchers(LISTING).is_empty() {
            return Err(Failure::Unanswered("the node no longer watches the catalog".into()));
        }
        let hold = tokio::spawn(async move {
            sleep(LONGEST_TURN).await;
            drop(place);
        });
        self.turns.given.lock().insert(node, AbortOnDropHandle::new(hold));
        Ok(())
    }

    pub fn end_turn(&self, node: NodeId) {
        self.turns.given.lock().retain(|holder, hold| *holder != node && !hold.is_finished());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn nodes_that_hear_of_a_version_at_once_check_it_at_a_bounded_rate() {
        fastrand::seed(1);
        for (nodes, longest_s) in [(5, 0.1), (100, 2.0), (1000, 20.0)] {
            let mut reads = [0; 21];
            for turns in (0..nodes).map(|_| Turns::default()).collect::<Vec<_>>() {
                let wait = turns.until_check(nodes);
                assert!(wait.as_secs_f64() <= longest_s);
                reads[wait.as_secs() as usize] += 1;
            }
            assert!(reads.iter().all(|&it| it <= CHECKS_A_SECOND * 3 / 2), "{reads:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn every_node_has_shifts_and_few_have_one_at_a_time() {
        fastrand::seed(1);
        for nodes in [6, 39, 999] {
            let others = Vec::from_iter((WATCHERS..nodes).map(|_| Turns::default()));
            let mut shifts = vec![0; others.len()];
            for _ in 0..others.len() / TRIERS {
                let on_shift = (0..others.len()).filter(|at| others[*at].is_on_shift(nodes));
                assert!(on_shift.inspect(|at| shifts[*at] += 1).count() <= 4 * TRIERS);
                tokio::time::advance(SHIFT).await;
            }
            assert!(shifts.iter().all(|count| *count == 1));
        }
    }
}
