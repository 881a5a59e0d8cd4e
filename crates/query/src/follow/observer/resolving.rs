//! Finds the version of a snapshot that a query names, by a read of the catalog that begins after it.
//!
//! A node's own copy of the index's state may be of any age. It answers only if it is as new as what the
//! asking node has heard of, and never again once it has named a version that is gone.

use std::time::Duration;

use futures::FutureExt;
use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use lakepin_version::{Index, Resolution, WantedSnapshot, request_version};
use tokio::time::{Instant, timeout};

use super::Observer;
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::follow::knowledge::observation::SharedObservation;
use crate::follow::knowledge::source::Trust;
use crate::protocol::Call;

/// A node that is up may have lost the catalog. The next one is asked beside it after this time.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(500);

impl Observer {
    /// What the catalog now says of a snapshot.
    pub async fn resolve(&self, wanted: &WantedSnapshot) -> Result<Resolution> {
        let generation = self.state.borrow().observation.facts.generation;
        let resolution = self.resolve_by(wanted, generation).await?;
        if let (WantedSnapshot::AtLeast(id), true) = (wanted, resolution.is_off_main()) {
            self.state.send_modify(|state| state.note_abandoned(*id));
        }
        Ok(resolution)
    }

    /// The same by a new read of the state, since a file of the version that it named is gone.
    pub async fn resolve_anew(&self, wanted: &WantedSnapshot) -> Result<Resolution> {
        self.resolve_by(wanted, u64::MAX).await
    }

    /// The watchers are asked first, then this node's own catalog if it may read that, and then any
    /// other node that reads it.
    async fn resolve_by(&self, wanted: &WantedSnapshot, generation: u64) -> Result<Resolution> {
        let (peers, me) = (&self.links.peers, self.links.peers.cluster.me());
        let others = self.other_readers().into_iter();
        let others = others.filter(|node| !peers.cluster.is_suspect(*node));
        let myself = self.may_read().then_some(me);
        let nodes = peers.watchers_to_ask(&self.name).into_iter().chain(myself).chain(others);
        let mut unasked = nodes.unique().collect_vec().into_iter();
        let own = async { Ok(self.resolve_here(wanted, generation).await?.0) }.boxed().shared();
        let asked_at = Instant::now();
        let ask = async |node| {
            if node == me {
                return own.clone().await.map_err(Some);
            }
            let call =
                Call::Resolve { table: self.name.clone(), wanted: wanted.clone(), generation };
            let sent_at = Instant::now();
            let (resolution, report) =
                peers.call::<(_, SharedObservation)>(node, &call).await.or(Err(None))?;
            // The peer's address may have just come to lead to another catalog, where a name or a time
            // stands for another snapshot, and which has snapshots that ours has lost. This node reads
            // only now, so that a stalled catalog is spared.
            let needs_own_read = || match (wanted, &resolution) {
                (WantedSnapshot::Ref(_) | WantedSnapshot::AsOf(_), _) => true,
                (WantedSnapshot::Exact(id), Resolution::Root(_)) => {
                    self.index().table.metadata.snapshot_by_id(*id).is_none()
                }
                _ => false,
            };
            if needs_own_read() {
                self.read_since(asked_at).await.map_err(Some)?;
            }
            let observation = match self.source.trust_in(&report.source) {
                Trust::Believed
                    if !needs_own_read() || self.source.is_level_with(&report.source) =>
                {
                    report.observation(sent_at, &self.source).ok_or(None)?
                }
                _ => return own.clone().await.map_err(Some),
            };
            self.accept(observation).then_some(resolution).ok_or(None)
        };
        let (mut asked, mut own_failure) = (FuturesUnordered::new(), None);
        loop {
            asked.extend(unasked.next().map(ask));
            match timeout(ASK_NEXT_AFTER, asked.next()).await {
                Ok(Some(Ok(resolution))) => return Ok(resolution),
                Ok(Some(Err(failure))) => own_failure = own_failure.or(failure),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(own_failure
            .unwrap_or_else(|| ErrorCode::CatalogUnavailable.because("no answer").into()))
    }

    /// It reads the state first if its own is older than `generation`.
    pub async fn resolve_here(
        &self,
        wanted: &WantedSnapshot,
        generation: u64,
    ) -> Result<(Resolution, SharedObservation)> {
        let asked_at = Instant::now();
        self.read_since(asked_at).await?;
        let follower = self.reader.lock().await.follower.clone();
        let is_outdated = || follower.latest().state.generation < generation;
        if is_outdated() {
            // The queries that wait here share one read, since each would also load the table.
            let _turn = self.catching_up.lock().await;
            if is_outdated() && self.reader.lock().await.state_read_at < asked_at {
                self.read_state().await?;
            }
        }
        let resolve = async || {
            lakepin_version::resolve(&follower.latest(), wanted).await.map_err(Failure::from)
        };
        let has_state =
            !matches!(wanted, WantedSnapshot::Ref(name) if !follower.has_state_for(name));
        // A known version has the right rows, and will do unless its snapshot is about to get one of another definition.
        let mut resolution = resolve().await;
        let is_settled = matches!(resolution, Ok(Resolution::Root(_)))
            && follower.latest().pending().is_none()
            && has_state;
        let is_polled = matches!(wanted, WantedSnapshot::AtLeast(_) | WantedSnapshot::Line { .. })
            && resolution.is_ok();
        if !is_settled && !is_polled {
            self.read_state().await?;
            resolution = resolve().await;
        }
        if let (Ok(Resolution::NotIndexedYet(id)), false) = (&resolution, is_polled) {
            self.ask_for_version(*id).await;
        }
        Ok((resolution?, self.report(asked_at)))
    }

    async fn ask_for_version(&self, snapshot_id: i64) {
        let mut reader = self.reader.lock().await;
        if !reader.is_time_to_ask_for(snapshot_id) {
            return;
        }
        let Index { store, state, .. } = reader.follower.latest();
        tokio::spawn(async move {
            if let Err(error) = request_version(&store, &state, snapshot_id).await {
                tracing::warn!(snapshot_id, %error, "cannot ask the indexers for a version");
            }
        });
    }
}
