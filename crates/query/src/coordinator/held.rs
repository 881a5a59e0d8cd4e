//! A version that a program with a node of its own goes on searching, as one long query would.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::sides::Sides;
use super::source::{Source, Wanted};
use super::version_choice::late;
use super::{Arrival, Attempt, deadline_of};
use crate::answer::Answer;
use crate::api::{QueryError, SearchRequest, SnapshotChoice, SnapshotId};
use crate::limits;
use crate::node::Node;

/// It answers for as long as its files last, even if its snapshot has expired.
pub struct HeldVersion {
    node: Arc<Node>,
    source: Source,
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
        let wanted = Wanted { choice: Some(SnapshotChoice::Exact(snapshot)), ..Wanted::default() };
        Ok(HeldVersion { node: self.clone(), source: wanted.open(self, &found, deadline).await? })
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
        let mut sides = Sides::new(arrival.rights, &self.source.table, Wanted::default());
        sides.begin_query(&self.node, &[], &request, deadline).await?;
        let attempt = Attempt {
            node: self.node.clone(),
            source: self.source.clone(),
            request: Arc::new(request),
            progress: Default::default(),
            sides,
            time: arrival.at..deadline,
        };
        let answer = attempt.run(&arrival.record, &self.source.table.name, None, Ok);
        let answer = timeout_at(deadline, answer).await.map_err(late)?;
        Ok(answer.map_err(|failure| failure.for_client(true))?.0)
    }
}
