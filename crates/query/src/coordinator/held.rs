//! A version that a program with a node of its own goes on searching, as one long query would.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::sides::{Sides, late};
use super::{Arrival, Attempt, deadline_of};
use crate::answer::Answer;
use crate::api::{QueryError, SearchRequest, SnapshotChoice, SnapshotId};
use crate::follow::{Freshness, Staleness};
use crate::limits;
use crate::mount::Version;
use crate::node::Node;

/// It answers for as long as its files last, even if its snapshot has expired.
pub struct HeldVersion {
    node: Arc<Node>,
    table: String,
    version: Arc<Version>,
}

impl Node {
    /// The version of a `snapshot` of the table named `namespace.table`.
    pub async fn hold(
        self: &Arc<Self>,
        table: &str,
        snapshot: SnapshotId,
    ) -> Result<HeldVersion, QueryError> {
        let deadline = Instant::now() + Duration::from_millis(limits::DEADLINE_MS);
        let found = timeout_at(deadline, self.tables.table_named(table)).await.map_err(late)??;
        let pinned = self.pin(&found, Some(&SnapshotChoice::Exact(snapshot)), deadline).await;
        let version = pinned.map_err(|failure| failure.for_client(true))?;
        Ok(HeldVersion { node: self.clone(), table: table.to_owned(), version })
    }
}

impl HeldVersion {
    /// Answers the first page of `request`, with the snapshot's own schema.
    pub async fn search(
        &self,
        request: SearchRequest,
        arrival: Arrival,
    ) -> Result<Answer, QueryError> {
        request.check_pairs()?;
        let deadline = deadline_of(&request, arrival.at)?;
        self.version.check_confines(deadline).await.map_err(|failure| failure.for_client(true))?;
        let mut sides = Sides::new(arrival.rights, &None, Freshness::default());
        sides.begin(&self.node, &[], &request.side_snapshots, deadline).await?;
        let attempt = Attempt {
            staleness: Staleness::default(),
            node: self.node.clone(),
            version: self.version.clone(),
            request: Arc::new(request),
            as_written: true,
            tag: None,
            progress: Default::default(),
            sides,
            time: arrival.at..deadline,
        };
        let answer = timeout_at(deadline, attempt.run(&arrival.record, &self.table, Ok)).await;
        let (answer, _) = answer.map_err(late)?.map_err(|failure| failure.for_client(true))?;
        Ok(answer)
    }
}
