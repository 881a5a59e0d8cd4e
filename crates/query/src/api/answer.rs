//! The answer to a search, as JSON or as Arrow.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{Field, FieldRef, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use chrono::{DateTime, SecondsFormat, Utc};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::{
    ErrorCode, JsonRows, QueryError, Reading, SideNames, SideSnapshot, SideSnapshots, SnapshotId,
};
use crate::admission::{Allowance, Charged, Reservation};
use crate::limits::ROW_COPIES;

/// An answer before it is encoded.
#[derive(Debug)]
pub struct Answer {
    /// All but the rows' fields.
    pub body: AnswerBody,
    /// The selected columns, a row for each hit.
    pub rows: RecordBatch,
    /// The share of the node's memory that large rows take.
    pub(crate) memory: Vec<Reservation>,
    /// For JSON that outgrows that share. Names and digits can take many times the room of the rows.
    pub(crate) for_json: Allowance,
}

/// An answer as JSON.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AnswerBody {
    /// In a batch, the query's place in the request, from 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<usize>,
    /// The snapshot that everything in this answer reflects. Null for a table that has none.
    pub snapshot: Option<SnapshotName>,
    /// The snapshot of each table that a subquery read. Send it back to read those snapshots again.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, super::sides::SideAnswer>)]
    pub side_snapshots: SideNames,
    /// The snapshot was the head at most this long ago. Present if that may be over 60 s, which only
    /// `max_staleness_ms` allows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub staleness_ms: Option<u64>,
    /// Differs after every `index create`, so it tells when another table has taken the name.
    #[serde(default)]
    pub index_id: String,
    /// Best first.
    pub hits: Vec<Hit>,
    /// What `allow_partial` left out.
    pub skipped: Vec<Skipped>,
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
    /// Its `side_snapshots`, as a request sends them back.
    pub fn sides_to_repeat(&self) -> SideSnapshots {
        let answered =
            |it: &SnapshotName| SideSnapshot::Answered { id: it.id, schema_id: Some(it.schema_id) };
        let sides = self.side_snapshots.iter();
        sides.map(|(table, snapshot)| (table.clone(), snapshot.as_ref().map(answered))).collect()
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
}

/// A segment or a data file that a partial answer left out.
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
    /// `subquery`, `directory`, `cells`, `marks`, `example`, `prefetch`, `statistics`, `words`, `test`, `addresses`, `rank`, `scan`, `within`, `tally` or `rows`.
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

impl Answer {
    /// The answer as an [`AnswerBody`].
    pub fn to_json(self) -> Result<Bytes, QueryError> {
        let Self { body, rows, mut memory, for_json } = self;
        let reserved_bytes = memory.iter().map(Reservation::bytes).sum::<u64>() as usize;
        let paid_bytes = reserved_bytes - reserved_bytes / ROW_COPIES;
        // To grow into that room, it would have to be copied.
        let bytes = Vec::with_capacity(paid_bytes);
        let mut out = ChargedText { bytes, paid_bytes, allowance: for_json };
        let rows = JsonRows::new(&rows).map_err(unwritable)?;
        let written = body.serialize(&mut serde_json::Serializer::with_formatter(&mut out, rows));
        memory.extend(out.allowance.finish()?);
        written.map_err(unwritable)?;
        // It may wait long for its reader, and up to half of its room is unused.
        out.bytes.shrink_to_fit();
        Ok(Bytes::from_owner(Charged { bytes: out.bytes, _memory: memory }))
    }

    /// The hits as an Arrow stream of one batch.
    pub fn to_arrow(self) -> Result<Bytes, QueryError> {
        let bytes = arrow_stream(&hits_as_arrow(self.body, self.rows)?).map_err(unwritable)?;
        Ok(Bytes::from_owner(Charged { bytes, _memory: self.memory }))
    }
}

/// The selected `rows`, then `_score`, `_file` and `_position`. The schema's metadata holds each other
/// field of the answer, as JSON.
pub(crate) fn hits_as_arrow(
    mut body: AnswerBody,
    rows: RecordBatch,
) -> Result<RecordBatch, QueryError> {
    let hits = std::mem::take(&mut body.hits);
    let about: [(&str, ArrayRef); 3] = [
        ("_score", Arc::new(Float64Array::from_iter(hits.iter().map(|hit| hit.score)))),
        ("_file", Arc::new(StringArray::from_iter_values(hits.iter().map(|hit| &hit.file)))),
        (
            "_position",
            Arc::new(Int64Array::from_iter_values(hits.iter().map(|hit| hit.position as i64))),
        ),
    ];
    let (schema, mut columns, _) = rows.into_parts();
    let mut fields = schema.fields().to_vec();
    for (name, column) in about {
        fields
            .push(Field::new(unique_name(name, &fields), column.data_type().clone(), true).into());
        columns.push(column);
    }
    // The fields stay text, as a tree of JSON values takes 600 bytes for each value of a facet.
    let body = serde_json::to_string(&body).map_err(unwritable)?;
    let body: BTreeMap<String, &RawValue> = serde_json::from_str(&body).map_err(unwritable)?;
    let others = body.into_iter().filter(|(name, _)| name != "hits");
    let metadata = others.map(|(name, value)| (name, value.get().to_owned())).collect();
    let schema = Arc::new(Schema::new_with_metadata(fields, metadata));
    RecordBatch::try_new(schema, columns).map_err(unwritable)
}

/// `name`, with more underscores if one of `fields` has it.
pub(crate) fn unique_name(name: &str, fields: &[FieldRef]) -> String {
    let mut name = name.to_owned();
    while fields.iter().any(|field| *field.name() == name) {
        name.insert(0, '_');
    }
    name
}

/// Text that stops growing when it is refused memory.
struct ChargedText {
    bytes: Vec<u8>,
    /// What needs no `allowance`.
    paid_bytes: usize,
    allowance: Allowance,
}

impl Write for ChargedText {
    fn write(&mut self, more: &[u8]) -> io::Result<usize> {
        let unpaid_bytes = (self.bytes.len() + more.len()).saturating_sub(self.paid_bytes);
        match self.allowance.covers_growing(unpaid_bytes) {
            true => self.bytes.write(more),
            false => Err(io::ErrorKind::OutOfMemory.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// One batch in Arrow's streaming format.
pub(crate) fn arrow_stream(batch: &RecordBatch) -> Result<Vec<u8>, ArrowError> {
    const FRAMING_BYTES_PER_COLUMN: usize = 512;
    let bytes = batch.get_array_memory_size() + FRAMING_BYTES_PER_COLUMN * batch.num_columns();
    let mut writer = StreamWriter::try_new(Vec::with_capacity(bytes), batch.schema_ref())?;
    writer.write(batch)?;
    writer.into_inner()
}

fn unwritable(cause: impl std::fmt::Display) -> QueryError {
    ErrorCode::BadRequest.because(format!("cannot write the selected columns: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::{Memory, Priority, Use};

    #[test]
    fn an_encoded_answer_keeps_its_memory_until_it_is_dropped() {
        for encode in [Answer::to_json, Answer::to_arrow] {
            let (pool, rows) = (Memory::new(1000), RecordBatch::new_empty(Schema::empty().into()));
            let reserve = || pool.reserve(Priority::default(), Use::Rows, 600);
            let memory = vec![reserve().unwrap()];
            let (body, for_json) =
                (AnswerBody::default(), pool.allowance(Priority::default(), Use::Json));
            let bytes = encode(Answer { body, rows, memory, for_json }).unwrap();
            assert!(reserve().is_err());
            drop(bytes);
            assert!(reserve().is_ok());
        }
    }
}
