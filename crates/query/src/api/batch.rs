//! Many queries on one snapshot: the request, and the parts of its response.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::{AnswerBody, QueryError, SearchRequest, SideSnapshots, SnapshotChoice, fields, sides};

/// Queries that run on one snapshot, at bulk priority.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// Up to 100,000 searches, without `snapshot`, `max_staleness_ms` or `cursor`. Each fails or succeeds on its own.
    #[serde(deserialize_with = "fields::queries")]
    #[schema(value_type = Vec<SearchRequest>)]
    pub queries: Vec<Box<RawValue>>,
    /// Which snapshot answers. Default: the newest indexed one. The batch waits for it as long as the longest `deadline_ms` of its queries, and at least 5 s.
    #[serde(
        default,
        deserialize_with = "fields::snapshot",
        skip_serializing_if = "Option::is_none"
    )]
    pub snapshot: Option<SnapshotChoice>,
    /// As in a search. All subqueries of one table read one snapshot of it, unless their query has its own choice.
    #[serde(
        default,
        deserialize_with = "sides::snapshots",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    #[schema(value_type = BTreeMap<String, sides::SideRequest>)]
    pub side_snapshots: SideSnapshots,
    /// The snapshot was the head of `main` within this time. Default 60,000, at most a day.
    #[serde(default, deserialize_with = "fields::whole", skip_serializing_if = "Option::is_none")]
    pub max_staleness_ms: Option<u64>,
    /// What `now()` stands for in the queries that do not say. Default: the time of the request.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<DateTime<Utc>>,
    /// The header `Lakepin-Resume` of an earlier response. The queries then run as part of that
    /// batch, so `snapshot`, `max_staleness_ms` and `now` may only repeat what it had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub resume: Option<String>,
}

/// A line of the response to a batch. Queries are answered in any order.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
pub enum BatchLine {
    /// A query's answer, with its `index`.
    Answer(Box<AnswerBody>),
    /// A query's error.
    Error {
        /// The query's place in the request, from 0.
        index: usize,
        /// Why it failed.
        error: QueryError,
    },
    /// The last line. A response without it was cut off.
    Done {
        /// The number of queries.
        done: usize,
    },
}
