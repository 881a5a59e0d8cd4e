//! The life of a query on the node that received it.
//!
//! It pins one index version, plans against it, ranks on the segments' owners and fetches the hits
//! from the data files' owners. Every call names that version, so no other can enter the answer.

mod aim;
mod cursor;
mod facets;
mod fusion;
mod nearest;
mod ordered;
mod pin;
mod plan;
mod query;
mod recall;
mod relief;
mod rows;
mod scatter;
mod trace;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::api::{Answer, ErrorCode, QueryError, SearchRequest, SnapshotChoice};
use crate::failure::Failure;
use crate::limits;
use crate::node::Node;
use cursor::Cursor;
use query::{Query, is_short};
pub use recall::RecallSampler;

const DEFAULT_DEADLINE_MS: u64 = 5_000;

impl Node {
    /// Answers one query on the table named `namespace.table`.
    pub async fn search(
        self: &Arc<Self>,
        table: &str,
        request: SearchRequest,
    ) -> Result<Answer, QueryError> {
        let arrived = Instant::now();
        let outcome = self.coordinate(table, &request, arrived).await;
        let code: &str = outcome.as_ref().map_or_else(|error| error.code.into(), |_| "ok");
        metrics::counter!("lakepin_queries_total", "outcome" => code).increment(1);
        metrics::histogram!("lakepin_query_seconds").record(arrived.elapsed());
        outcome
    }

    async fn coordinate(
        self: &Arc<Self>,
        name: &str,
        request: &SearchRequest,
        arrived: Instant,
    ) -> Result<Answer, QueryError> {
        let deadline_ms = request.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS);
        if !(1..=limits::DEADLINE_MS).contains(&deadline_ms) {
            return Err(plan::bad(
                "deadline_ms",
                format!("from 1 to {}, not {deadline_ms}", limits::DEADLINE_MS),
            ));
        }
        let deadline = arrived + Duration::from_millis(deadline_ms);
        let late =
            |_| ErrorCode::DeadlineExceeded.because(format!("no answer within {deadline_ms} ms"));
        let decode = |text| Cursor::decode(text, self.cluster.key(), name, request);
        let cursor = request.cursor.as_deref().map(decode).transpose()?;
        let names_snapshot = cursor.is_some()
            || matches!(request.snapshot, Some(SnapshotChoice::Exact(_) | SnapshotChoice::Ref(_)));
        let as_written = cursor.as_ref().map_or(names_snapshot, |cursor| cursor.as_written);
        let progress = cursor.as_ref().map(|cursor| cursor.progress.clone()).unwrap_or_default();
        let table = timeout_at(deadline, self.table_named(name)).await.map_err(late)??;
        let for_client = |failure| match failure {
            // A cursor is bound to its index version, which never comes back.
            Failure::IndexLost(cause) if cursor.is_some() => {
                ErrorCode::SnapshotExpired.because(cause)
            }
            failure => failure.for_client(names_snapshot),
        };
        loop {
            let pinned = match &cursor {
                Some(cursor) => {
                    timeout_at(deadline, table.version(self, cursor.root)).await.map_err(late)?
                }
                None => self.pin(&table, request.snapshot.as_ref(), deadline).await,
            };
            let version = pinned.map_err(for_client)?;
            let _ticket = self.admission.admit(deadline).await?;
            let plan =
                || Query::new(self, &version, request, as_written, &progress, arrived..deadline);
            let query = self.compute(is_short(request), plan).await?;
            match query.answer().await {
                Err(Failure::Vanished(_) | Failure::IndexLost(_))
                    if !names_snapshot && table.moves_on_from(&version, deadline).await => {}
                Err(failure) => return Err(for_client(failure)),
                Ok(answer) => {
                    self.recall.offer(&version, request, as_written, &answer.body);
                    return Ok(answer);
                }
            }
        }
    }
}
