//! A repeat sends back what an earlier answer was read with, and any node may have given that answer.
//!
//! The node that gets the repeat may not have seen a change of the columns or of the index yet. So it refuses
//! a repeat for good only once it has caught up with each table that the request reads.

use std::collections::BTreeSet;

use futures::future::join_all;
use tokio::time::{Instant, timeout_at};

use super::sides::Rights;
use super::version_choice::unless_outage;
use crate::api::{ErrorCode, Note, QueryError, Reading, SearchRequest, SideSnapshots};
use crate::node::Node;

/// The tables whose columns some requests hold to those of earlier answers.
#[derive(Default)]
pub struct RepeatedTables(BTreeSet<String>);

/// Why a node may still be behind, if it may.
#[derive(Clone, Default)]
pub struct Doubt(Option<QueryError>);

impl RepeatedTables {
    /// For a `request` on `table`.
    pub fn of(table: &str, request: &SearchRequest) -> Self {
        let mut tables = Self::default();
        tables.add_query(table, request);
        tables
    }

    /// The snapshot of `since` is an earlier answer's too, and may be newer than the one that a node serves.
    pub fn add_query(&mut self, table: &str, request: &SearchRequest) {
        self.0.extend(request.since.as_ref().map(|_| table.to_owned()));
        self.add(table, request.reading.as_ref(), &request.side_snapshots);
    }

    /// Adds those of a request on `table` that sends back this `reading`, and has `chosen` these snapshots.
    pub fn add(&mut self, table: &str, reading: Option<&Reading>, chosen: &SideSnapshots) {
        let noted = reading.into_iter().flat_map(|it| it.notes(Note::Side));
        let noted = noted.filter_map(|note| Some(note.rsplit_once(": ")?.0));
        let answered = chosen.iter().filter(|(_, it)| it.iter().any(|it| it.schema_id().is_some()));
        let names = reading.map(|_| table).into_iter().chain(noted);
        for name in names.chain(answered.map(|(name, _)| name.as_str())) {
            if self.0.len() <= crate::limits::SIDE_TABLES {
                self.0.insert(name.to_owned());
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Has `node` take in each change of them until now. It leaves half of the time to the request, which
    /// may need no catalog, and which reports any table that is forbidden or unknown.
    pub async fn catch_up(&self, node: &Node, rights: &Rights, deadline: Instant) -> Doubt {
        let catch_up = async |name: &String| {
            rights.check(name).ok()?;
            let table = timeout_at(deadline, node.tables.table_named(name)).await.ok()?.ok()?;
            match unless_outage(&table, table.catch_up(), deadline).await {
                Some(outcome) => Some(outcome.err()?.for_client(false)),
                None => Some(
                    ErrorCode::IndexBehind.because(format!("it could not read {name} in time")),
                ),
            }
        };
        Doubt(join_all(self.0.iter().map(catch_up)).await.into_iter().flatten().next())
    }
}

impl Doubt {
    /// What the client hears of a repeat's `error`.
    pub fn cast_on(&self, error: QueryError) -> QueryError {
        match &self.0 {
            Some(doubt) if error.code == ErrorCode::BadRequest => doubt.code.because(format!(
                "this node may be behind an earlier answer ({}), and would refuse it: {}",
                doubt.message, error.message
            )),
            _ => error,
        }
    }
}
