//! The time from a commit until a query sees it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use iceberg::spec::SnapshotRef;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Load;
use super::client::Failure;

const POLL_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_DEADLINE: Duration = Duration::from_secs(60);

impl Load {
    /// Waits until a node answers from `snapshot` or a later one.
    pub(super) async fn wait_for(
        &self,
        node: usize,
        snapshot: &SnapshotRef,
    ) -> Result<(), Failure> {
        let at_least = snapshot.snapshot_id().to_string();
        let request = json!({"filter": "frame_id < 0", "snapshot": {"at_least": at_least}});
        let answer = self.client.search(node, request, LONGEST_DEADLINE).await?;
        if answer.snapshot.sequence_number < snapshot.sequence_number() {
            let message = format!("asked for at least {at_least}, got {}", answer.snapshot.id);
            return Err(Failure { code: "stale".into(), message });
        }
        Ok(())
    }

    /// For each snapshot that is committed until `end`, the milliseconds from its timestamp, which
    /// precedes the commit, until some node answered from it. A refusal counts as infinite.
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
        Ok(probes.join_all().await)
    }

    async fn probe(self: Arc<Self>, snapshot: SnapshotRef) -> f64 {
        let nodes = self.client.nodes();
        for node in (0..nodes).cycle().skip(snapshot.sequence_number() as usize % nodes).take(nodes)
        {
            match self.wait_for(node, &snapshot).await {
                Ok(()) => {
                    return (chrono::Utc::now().timestamp_millis() - snapshot.timestamp_ms())
                        as f64;
                }
                Err(failure) if failure.code == "connection" => continue,
                Err(failure) => {
                    eprintln!("snapshot {} is not searchable: {failure}", snapshot.snapshot_id());
                    break;
                }
            }
        }
        f64::INFINITY
    }
}
