//! Pins the tables of all subqueries before a stream begins. So the access policy has judged them by
//! then, and a batch's `resume` names them.

use std::time::Duration;

use foldhash::HashSet;
use itertools::Itertools;
use lakepin_segment::filter::tables_of_subqueries;
use serde_json::value::RawValue;
use tokio::task::block_in_place;
use tokio::time::Instant;

use super::DEFAULT_DEADLINE_MS;
use super::sides::{Searched, Sides};
use crate::api::{QueryError, SearchRequest, parse_body};
use crate::limits::SIDE_TABLES;
use crate::node::Node;

/// Adds what `requests` name to `sides`. A table that cannot be pinned fails only the queries that read it.
pub async fn pin_all(
    node: &Node,
    requests: impl Iterator<Item = SearchRequest>,
    searched: Searched<'_>,
    sides: &mut Sides,
) -> Result<(), QueryError> {
    let deadline = || Instant::now() + Duration::from_millis(DEFAULT_DEADLINE_MS);
    let (mut tables, mut read) = (Vec::new(), HashSet::default());
    for request in requests {
        for (table, choice) in &request.side_snapshots {
            sides.choose(node, table, choice, deadline()).await;
        }
        let unread =
            request.conditions().filter(|sql| may_read_a_table(sql) && !read.contains(*sql));
        for sql in unread.collect_vec() {
            let _memory = node.admission.reserve_to_plan(&request).await;
            tables.extend(block_in_place(|| tables_of_subqueries(sql)));
            tables = tables.into_iter().unique().take(2 * SIDE_TABLES).collect();
            read.insert(sql.to_owned());
        }
    }
    for table in tables {
        _ = sides.of(node, &table, searched, deadline()).await;
    }
    for side in sides.all().cloned().collect_vec() {
        side.keep(deadline()).await?;
    }
    Ok(())
}

/// Those of a batch's `queries` that may name another table. The others are not parsed twice.
pub fn among(queries: &[Box<RawValue>]) -> impl Iterator<Item = SearchRequest> + Send {
    let may_name_one = |json: &&str| {
        may_read_a_table(json) || json.contains("side_snapshots") || json.contains("\\u")
    };
    let found =
        block_in_place(|| queries.iter().map(|it| it.get()).filter(may_name_one).collect_vec());
    found.into_iter().filter_map(|json| block_in_place(|| parse_body(json.as_bytes())).ok())
}

fn may_read_a_table(text: &str) -> bool {
    text.to_ascii_lowercase().contains("from")
}
