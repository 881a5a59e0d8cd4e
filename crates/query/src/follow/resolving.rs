//! Finds the version of a snapshot that a query names, by a read of the catalog that begins after it.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use lakepin_cluster::NodeId;
use lakepin_version::{Resolution, Wanted, request_version};
use tokio::time::{Instant, timeout};

use super::observation::Report;
use super::{Table, Tables};
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::protocol::Call;

/// A node that is up may have lost the catalog. The next one is asked beside it after this time.
const ASK_NEXT_AFTER: Duration = Duration::from_millis(500);

impl Table {
    /// What the catalog now says of a snapshot. The watchers are asked first, then this node's own
    /// catalog, and then any other node that reads it.
    pub async fn resolve(self: &Arc<Self>, tables: &Tables, wanted: &Wanted) -> Result<Resolution> {
        let (peers, me) = (&tables.peers, tables.peers.cluster.me());
        let others = self.other_readers(peers).into_iter();
        let others = others.filter(|node| !peers.cluster.is_suspect(*node));
        let nodes = peers.watchers_to_ask(&self.name).into_iter().chain([me]).chain(others);
        let mut unasked = nodes.unique().collect_vec().into_iter();
        let ask = async |node| match node == me {
            true => self.resolve_here(tables, wanted).await.map(|(it, _)| it).map_err(Some),
            false => self.resolve_at(tables, node, wanted).await.ok_or(None),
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

    async fn resolve_at(
        &self,
        tables: &Tables,
        peer: NodeId,
        wanted: &Wanted,
    ) -> Option<Resolution> {
        let call = Call::Resolve { table: self.name.clone(), wanted: wanted.clone() };
        let sent_at = Instant::now();
        let (resolution, report) = tables.peers.call::<(_, Report)>(peer, &call).await.ok()?;
        let observation = self.believed(report, sent_at)?;
        self.accept(observation).then_some(resolution)
    }

    pub async fn resolve_here(
        &self,
        tables: &Tables,
        wanted: &Wanted,
    ) -> Result<(Resolution, Report)> {
        let asked_at = Instant::now();
        self.read_since(tables, asked_at).await?;
        let follower = self.reader.lock().await.follower.clone();
        let resolve = async || {
            lakepin_version::resolve(&follower.latest(), wanted).await.map_err(Failure::from)
        };
        let has_state = !matches!(wanted, Wanted::Ref(name) if !follower.has_state_for(name));
        // A known version stays right, unless its snapshot is about to get one of another definition.
        let mut resolution = resolve().await;
        let is_settled = matches!(resolution, Ok(Resolution::Root(_)))
            && follower.latest().state.pending.is_none()
            && has_state;
        let is_polled =
            matches!(wanted, Wanted::AtLeast(_) | Wanted::Line { .. }) && resolution.is_ok();
        if !is_settled && !is_polled {
            self.read_state(tables).await?;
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
        let store = reader.store.clone();
        tokio::spawn(async move {
            if let Err(error) = request_version(&store, snapshot_id).await {
                tracing::warn!(snapshot_id, %error, "cannot ask the indexers for a version");
            }
        });
    }
}
