//! The time from a commit until a query sees it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use lakepin_lake::Snapshot;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::LoadRun;
use super::client::NoAnswer;

const POLL_PAUSE: Duration = Duration::from_millis(100);
const FRESHNESS_BOUND: Duration = Duration::from_secs(60);

impl LoadRun {
    /// Asks a node for `snapshot` or a later one, and returns its refusal, if any. An answer from
    /// an older snapshot is an error.
    pub(super) async fn ask_for(&self, turn: u64, snapshot: &Snapshot) -> Result<Option<NoAnswer>> {
        let at_least = snapshot.snapshot_id().to_string();
        let request = json!({"filter": "frame_id < 0", "snapshot": {"at_least": at_least}});
        let served = match self.search(turn, request, FRESHNESS_BOUND).await.1 {
            Ok(answer) => answer.snapshot,
            Err(failure) => return Ok(Some(failure)),
        };
        let is_fresh = served.sequence_number >= snapshot.sequence_number();
        ensure!(is_fresh, "asked for at least snapshot {at_least}, and got {}", served.id);
        Ok(None)
    }

    /// For each snapshot that is committed until `end`, the milliseconds from its timestamp, which
    /// precedes the commit, until some node answered from it. Past a minute it is infinite.
    pub(super) async fn watch_commits(self: &Arc<Self>, end: Instant) -> Result<Vec<f64>> {
        let mut seen = self.generated.load().await?.metadata.last_sequence_number();
        let mut probes = JoinSet::new();
        while Instant::now() < end {
            sleep(POLL_PAUSE).await;
            let Ok(table) = self.generated.load().await else { continue };
            for snapshot in table.metadata.snapshots().filter(|new| new.sequence_number() > seen) {
                probes.spawn(self.clone().probe(snapshot.clone()));
            }
            seen = table.metadata.last_sequence_number();
        }
        probes.join_all().await.into_iter().collect()
    }

    /// Asks one node after another, since any may be down or shedding load.
    async fn probe(self: Arc<Self>, snapshot: Snapshot) -> Result<f64> {
        let age_ms = || (chrono::Utc::now().timestamp_millis() - snapshot.timestamp_ms()) as f64;
        let mut turn = snapshot.sequence_number() as u64;
        while age_ms() < FRESHNESS_BOUND.as_millis() as f64 {
            if self.ask_for(turn, &snapshot).await?.is_none() {
                return Ok(age_ms());
            }
            turn += 1;
            sleep(POLL_PAUSE).await;
        }
        Ok(f64::INFINITY)
    }
}
