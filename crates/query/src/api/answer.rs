//! The fields of the answer to a search.

use std::collections::BTreeMap;
use std::sync::Arc;

use chrono::{DateTime, SecondsFormat, Utc};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::{Reading, SideNames, SnapshotId};

/// An answer as JSON.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AnswerBody {
    /// In a batch, the query's place in the request, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<usize>,
    /// The snapshot that everything in this answer reflects. Null for a table that has none.
    pub snapshot: Option<SnapshotName>,
    /// The snapshot of each table that a subquery or a join read. Send it back to read those snapshots again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, super::sides::SideAnswer>)]
    pub side_snapshots: SideNames,
    /// With `since`, the snapshot that the rows are new to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<SnapshotName>,
    /// The snapshot was the head at most this long ago. Present if that may be over 60 s, which only
    /// `max_staleness_ms` allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staleness_ms: Option<u64>,
    /// The snapshot was the head at most this long before the request arrived, however short that is.
    /// Present on the first page of a search of the head that has `max_staleness_ms`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub head_age_ms: Option<u64>,
    /// Differs after every `index create`, so it tells when another table has taken the name.
    #[serde(default)]
    pub index_id: String,
    /// Best first.
    pub hits: Vec<Hit>,
    /// What `allow_partial` left out.
    pub skipped: Vec<Skipped>,
    /// Present if the searched vector column has vectors of several lengths in this snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub left_out: Option<LeftOut>,
    /// The number of matching rows, if asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    /// With `count` and `distinct_by`, the number of that column's values among the matching rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<u64>,
    /// For each column asked for, its values among the matching rows, most frequent first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facets: Option<BTreeMap<String, Vec<Facet>>>,
    /// With `group_by` or `aggregates`, each group of the matching rows, ascending by key with nulls last.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<AggregateGroup>>)]
    pub aggregates: Option<Box<RawValue>>,
    /// With `aggregates`, the Iceberg type of each part of a key, and then of each aggregate in the order
    /// of their names. A sum of integers is a `long`, although it may have more than 64 bits.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aggregate_types: Vec<String>,
    /// The model that made the vector of `prompt` or `image`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// What `now()` stood for, if a filter used it. Send it as `now` to repeat the query.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<DateTime<Utc>>,
    /// What the query's names and words stood for. Send it as `reading` to repeat the query.
    #[serde(default, deserialize_with = "Reading::of_answer")]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
    /// Present whenever more hits remain.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
    /// Present and true when a vector or fused ranking ends here, at its 10,000th hit, although more
    /// rows match.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub truncated: bool,
    /// The plan and its costs, if asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub explain: Option<Explain>,
}

impl AnswerBody {
    /// Its `side_snapshots` without the `searched` table, if that had the answer's own snapshot. Subqueries
    /// read this one unasked, and must follow if the request gets another.
    pub fn other_sides(&self, searched: &str) -> SideNames {
        let mut sides = self.side_snapshots.clone();
        sides.retain(|table, it| !(table.eq_ignore_ascii_case(searched) && *it == self.snapshot));
        sides
    }
}

/// A committed snapshot, and the schema that it is read with.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotName {
    /// Its id.
    pub id: SnapshotId,
    /// Its sequence number.
    pub sequence_number: i64,
    /// The schema that names and types the columns.
    pub schema_id: i32,
    /// ISO 8601, in UTC.
    pub committed_at: String,
}

impl SnapshotName {
    pub(crate) fn new(id: i64, sequence_number: i64, schema_id: i32, committed_at_ms: i64) -> Self {
        let committed_at = DateTime::from_timestamp_millis(committed_at_ms).unwrap_or_default();
        let committed_at = committed_at.to_rfc3339_opts(SecondsFormat::Millis, true);
        Self { id: SnapshotId(id), sequence_number, schema_id, committed_at }
    }
}

/// One row of the answer.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    /// The exact distance, BM25 or fused score. Null where the query has no such ranking.
    pub score: Option<f64>,
    /// The selected columns.
    #[schema(value_type = BTreeMap<String, serde_json::Value>)]
    pub row: Box<RawValue>,
    /// The data file that holds the row.
    #[schema(value_type = String)]
    pub file: Arc<str>,
    /// The row's place in that file, from 0.
    pub position: u64,
    /// Under fusion, the row's distance, if the vector ranking reached it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_score: Option<f64>,
    /// Under fusion, the row's BM25, if the text ranking reached it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text_score: Option<f64>,
    /// With `clips`, where the clip lies whose first row this is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub clip: Option<Box<ClipBounds>>,
}

/// The values of `order` at a clip's two ends.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ClipBounds {
    /// That of its first step.
    pub start: serde_json::Value,
    /// That of its last step.
    pub end: serde_json::Value,
}

/// A segment or a data file that a partial answer left out. With neither, a vector search did without the index's directory.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Skipped {
    /// The segment's name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub segment: Option<String>,
    /// The data file's location.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// Why it could not be read.
    pub reason: String,
}

/// The rows whose vectors have another length than most. No vector ranks or counts them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LeftOut {
    /// Their exact number in the whole snapshot, whatever the filter and the text.
    pub rows: u64,
    /// The same in words, with the column and the length that is searched.
    pub reason: String,
}

/// A value and the matching rows that hold it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Facet {
    /// The value, written as in a row.
    pub value: serde_json::Value,
    /// The number of rows.
    pub count: u64,
    /// With `distinct_by`, the number of that column's values among those rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub groups: Option<u64>,
}

/// The matching rows that have one key.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct AggregateGroup {
    /// The value of each expression of `group_by`, written as in a row.
    pub key: Vec<serde_json::Value>,
    /// Each of the request's `aggregates`, by its name.
    #[schema(value_type = BTreeMap<String, serde_json::Value>)]
    pub values: BTreeMap<String, Box<RawValue>>,
}

/// How a query ran.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct Explain {
    /// The plan, in words.
    pub plan: String,
    /// The segments of the index version.
    pub segments: usize,
    /// Those of them that were searched. The directory ruled out the others.
    pub segments_visited: usize,
    /// The entries that the directory of cells scanned to rank a vector search's cells.
    pub entries_scanned: u64,
    /// The marks that a vector search read in the directory of cells.
    pub marks_scanned: u64,
    /// The cells that a vector search scanned.
    pub cells_scanned: u64,
    /// The nodes that worked on it.
    pub nodes: usize,
    /// Rounds of store reads that each waited for the one before.
    pub waves: u32,
    /// Requests to the object store.
    pub store_requests: u64,
    /// Bytes from the object store.
    pub store_bytes: u64,
    /// Calls to other nodes.
    pub calls: usize,
    /// The bytes of calls to other nodes and their replies.
    pub call_bytes: usize,
    /// CPU time on all nodes, but for reading sockets and writing replies and the answer.
    pub cpu_ms: f64,
    /// The part of `cpu_ms` that went to coordinating.
    pub coordinator_cpu_ms: f64,
    /// Time from arrival to answer.
    pub elapsed_ms: f64,
    /// The costs of each stage.
    pub stages: Vec<Stage>,
}

/// One step of a query: a round of calls to the nodes.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Stage {
    /// `subquery`, `since`, `directory`, `cells`, `marks`, `example`, `prefetch`, `statistics`, `words`, `test`, `addresses`, `rank`, `scan`, `within`, `tally`, `list`, `locate`, `sweep`, `align` or `rows`.
    pub name: String,
    /// When it began, from the query's arrival.
    pub start_ms: f64,
    /// How long it took.
    pub elapsed_ms: f64,
    /// The nodes that answered.
    pub nodes: usize,
    /// The segments, runs or data files that the nodes were asked about.
    pub parts: usize,
    /// The most waves that any node needed.
    pub waves: u32,
    /// Requests to the object store.
    pub store_requests: u64,
    /// Bytes from the object store.
    pub store_bytes: u64,
    /// Time that the nodes spent searching, summed.
    pub search_ms: f64,
    /// The listed cells that the nodes scanned.
    pub cells: usize,
    /// Calls to other nodes, with those that were declined or repeated.
    pub calls: usize,
    /// The bytes of calls to other nodes and their replies.
    pub call_bytes: usize,
    /// The CPU time of the nodes that answered, summed.
    pub cpu_ms: f64,
    /// The coordinator's own CPU time from the end of the stage before to the end of this one.
    pub coordinator_cpu_ms: f64,
}
