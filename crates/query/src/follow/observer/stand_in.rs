//! How a node hears of a table when its usual source has failed.
//!
//! A node whose watchers are behind tries the catalog in its turn. The last to have read it so is the
//! stand-in, and every call for news and every reply names it. Nodes that are behind ask it, and it goes
//! on reading for as long as it is asked. So few nodes poll the catalog, even if the watchers have lost it.

use std::time::Duration;

use futures::future::join_all;
use lakepin_blocks::ObjectRef;
use lakepin_cluster::NodeId;
use tokio::time::{Instant, sleep, timeout};

use super::{OBSERVATION_HELD, Observer, WATCHER_BEHIND};
use crate::follow::knowledge::observation::SharedObservation;
use crate::follow::knowledge::source::Trust;
use crate::protocol::{Call, Hint};

/// A watcher whose own reads are older than this asks other nodes.
const READS_BEHIND: Duration = Duration::from_secs(1);

/// What a node knows of those that stand in for a table's watchers.
#[derive(Default)]
pub(super) struct StandIn {
    /// The last to have read the table in their place, and about when.
    latest: Option<(Instant, NodeId)>,
    /// When a peer last asked this node.
    asked_at: Option<Instant>,
    /// Whether the last peer to answer may read another catalog than this node.
    is_on_its_own: bool,
}

impl StandIn {
    /// Notes that `node` read the table `at` that time in the watchers' place.
    pub(super) fn note_read(&mut self, node: NodeId, at: Instant) {
        self.latest = self.latest.max(Some((at, node)));
    }

    fn hint(&self) -> Hint {
        Hint(self.latest.map(|(at, node)| (at.elapsed(), node)))
    }

    fn take(&mut self, Hint(hint): Hint) {
        let read = hint.and_then(|(age, node)| Some((Instant::now().checked_sub(age)?, node)));
        self.latest = self.latest.max(read);
    }
}

/// What came of asking a peer for its observation.
pub(super) enum Heard {
    /// It was taken in. The peer last read the table at this time.
    ReadAt(Instant),
    /// The peer may read another catalog, and shows something else than this node knows.
    Rumour,
    /// The peer may read another catalog, and shows the same.
    Echo,
    Nothing,
}

impl Observer {
    /// Whether peers rely on this node, which then has to read the catalog.
    pub(super) fn is_asked(&self) -> bool {
        self.stand_in.lock().asked_at.is_some_and(|at| at.elapsed() < WATCHER_BEHIND)
    }

    /// Whether this node may now read the catalog when the watchers give no answer.
    pub(super) fn may_read(&self) -> bool {
        self.is_asked() || self.stand_in.lock().is_on_its_own || self.links.may_try(&self.name)
    }

    /// The other nodes that read the catalog.
    pub(super) fn other_readers(&self) -> Vec<NodeId> {
        let peers = &self.links.peers;
        let (mut readers, cluster) = (peers.other_watchers(&self.name), &peers.cluster);
        let is_other = |node: &NodeId| {
            *node != cluster.me() && cluster.members().contains(*node) && !readers.contains(node)
        };
        let stand_in = self.stand_in.lock().latest.map(|(_, node)| node).filter(is_other);
        readers.extend(stand_in);
        readers
    }

    /// Asks `peer` for its observation, which it holds back for a while if its newest root is `known`.
    pub(super) async fn hear_from(&self, peer: NodeId, known: Option<ObjectRef>) -> Heard {
        let (sent_at, stand_in) = (Instant::now(), self.stand_in.lock().hint());
        let call = Call::Observe {
            table: self.name.clone(),
            known,
            stand_in,
            is_used: self.uses.are_own(),
        };
        let reply = timeout(OBSERVATION_HELD * 2, self.links.peers.call(peer, &call)).await;
        let Ok(Ok::<(SharedObservation, Hint), _>((report, stand_in))) = reply else {
            return Heard::Nothing;
        };
        let is_news = report.is_news_to(&self.state.borrow().observation);
        self.stand_in.lock().take(stand_in);
        let trust = self.source.trust_in(&report.source);
        self.stand_in.lock().is_on_its_own = trust == Trust::None;
        let believed = match trust {
            Trust::Believed => report.observation(sent_at, &self.source),
            Trust::Behind => None,
            Trust::None => return if is_news { Heard::Rumour } else { Heard::Echo },
        };
        let Some(observation) = believed else { return Heard::Nothing };
        let read_at = observation.read_at;
        if self.accept(observation) { Heard::ReadAt(read_at) } else { Heard::Nothing }
    }

    /// Answers [`Self::hear_from`].
    pub async fn report_to_peer(
        &self,
        known: Option<ObjectRef>,
        hint: Hint,
    ) -> (SharedObservation, Hint) {
        self.stand_in.lock().take(hint);
        self.stand_in.lock().asked_at = Some(Instant::now());
        let report = self.report_observation(known).await;
        (report, self.stand_in.lock().hint())
    }

    /// Asks all other readers while this node's observation is old, which no read of its own that hangs
    /// can hold up. A node that started while the index was behind asks too, since it has seen nothing
    /// that proves the index fresh.
    pub(super) async fn hear_from_other_readers(&self, doubt_store: impl Fn()) {
        let peers = &self.links.peers;
        loop {
            let is_watcher = peers.watchers(&self.name).is_empty();
            let patience = if is_watcher { READS_BEHIND } else { WATCHER_BEHIND };
            sleep(patience / 5).await;
            let (is_old, lacks_proof) = {
                let observation = &self.state.borrow().observation;
                let lacks_proof = observation.facts.root.is_some() && observation.proof.is_none();
                (observation.read_at.elapsed() > patience, lacks_proof)
            };
            if is_watcher && is_old {
                doubt_store();
            }
            if is_old || (is_watcher && lacks_proof) {
                let readers = self.other_readers().into_iter();
                let to_ask = readers.filter(|reader| !peers.cluster.is_suspect(*reader));
                join_all(to_ask.map(|reader| self.hear_from(reader, None))).await;
            }
        }
    }
}
