//! Takes versions of the tables of all subqueries before a stream begins. So the access policy has judged them by
//! then, and a batch's `resume` names them.

use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_sql::tables_of_subqueries;
use serde_json::value::RawValue;
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::DEFAULT_DEADLINE_MS;
use super::query::planned_by;
use super::sides::Sides;
use super::source::Source;
use crate::api::{QueryError, SearchRequest, may_read_a_table, parse_body};
use crate::limits::SIDE_TABLES;
use crate::node::Node;

/// Takes what the queries of a batch choose for themselves, and the batch's version of each other
/// table that they name. A table that cannot be opened fails only the queries that read it.
pub async fn take_for_batch(
    node: &Node,
    queries: &[Box<RawValue>],
    searched: &Source,
    sides: &mut Sides,
    deadline: Instant,
) -> Result<(), QueryError> {
    let mut named = Named::default();
    for query in among(queries) {
        _ = sides.of_query(node, &query, prolonged(deadline)).await;
        named.add(node, &query, deadline).await?;
    }
    named.take(node, searched, sides, deadline).await
}

/// The same for one `request`, whose choices `sides` has begun with.
pub async fn take_for_one(
    node: &Node,
    request: &SearchRequest,
    searched: &Source,
    sides: &mut Sides,
    deadline: Instant,
) -> Result<(), QueryError> {
    let mut named = Named::default();
    named.add(node, request, deadline).await?;
    named.take(node, searched, sides, deadline).await?;
    match &request.since {
        Some(since) => Box::pin(sides.since(node, since, deadline)).await.map(drop),
        None => Ok(()),
    }
}

/// The tables that some queries read without choosing a snapshot.
#[derive(Default)]
struct Named {
    tables: Vec<String>,
    /// Those that each condition so far reads.
    read: HashMap<String, Vec<String>>,
}

impl Named {
    async fn add(
        &mut self,
        node: &Node,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<(), QueryError> {
        for sql in request.conditions().filter(|sql| may_read_a_table(sql)).collect_vec() {
            if !self.read.contains_key(sql) {
                let _memory = node.admission.reserve_to_plan(request, prolonged(deadline)).await?;
                let read = || planned_by(prolonged(deadline), || tables_of_subqueries(sql));
                self.read.insert(sql.to_owned(), block_in_place(read)?);
            }
        }
        let of_subqueries = request.conditions().filter_map(|sql| self.read.get(sql)).flatten();
        for table in request.join.values().map(|it| &it.table).chain(of_subqueries) {
            let is_new = !self.tables.contains(table) && self.tables.len() < 2 * SIDE_TABLES;
            if is_new && !request.side_snapshots.contains_key(table) {
                self.tables.push(table.clone());
            }
        }
        Ok(())
    }

    async fn take(
        self,
        node: &Node,
        searched: &Source,
        sides: &mut Sides,
        deadline: Instant,
    ) -> Result<(), QueryError> {
        for table in self.tables {
            _ = sides.of(node, &table, searched, prolonged(deadline)).await;
        }
        sides.keep(|| prolonged(deadline)).await
    }
}

/// One table whose snapshot never comes must leave time for the others.
fn prolonged(deadline: Instant) -> Instant {
    deadline.max(Instant::now() + Duration::from_millis(DEFAULT_DEADLINE_MS))
}

/// Those of a batch's `queries` that may name another table. The others are not parsed twice.
fn among(queries: &[Box<RawValue>]) -> impl Iterator<Item = SearchRequest> + Send {
    let may_name_one = |json: &&str| {
        may_read_a_table(json)
            || ["side_snapshots", "since", "join", "\\u"].iter().any(|it| json.contains(it))
    };
    let found =
        block_in_place(|| queries.iter().map(|it| it.get()).filter(may_name_one).collect_vec());
    found.into_iter().filter_map(|json| block_in_place(|| parse_body(json.as_bytes())).ok())
}
