//! Writes an answer as JSON or as Arrow, within the memory that it is given.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{Field, FieldRef, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::Serialize;
use serde_json::ser::Formatter;
use serde_json::value::RawValue;

use crate::admission::{Allowance, Charged, Reservation};
use crate::api::{AnswerBody, BatchLine, CsvText, ErrorCode, Hit, JsonRows, QueryError};
use crate::limits::ROW_COPIES;

/// An answer before it is encoded.
#[derive(Debug)]
pub struct Answer {
    /// All but the rows' fields.
    pub body: AnswerBody,
    /// The selected columns, a row for each hit.
    pub rows: RecordBatch,
    /// With `clips`, the bounds of each hit.
    pub(crate) clips: Option<ArrayRef>,
    /// The share of the node's memory that large rows take.
    pub(crate) memory: Vec<Reservation>,
    /// For JSON that outgrows that share. Names and digits can take many times the room of the rows.
    pub(crate) for_json: Allowance,
}

/// How answers are written.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Encoding {
    /// A JSON object each. In a batch, each is a line.
    Json,
    /// An Arrow stream each, whose schema's metadata holds all but the hits.
    Arrow,
}

impl Encoding {
    /// The answer to a search.
    pub fn answer(self, answer: Answer) -> Result<Bytes, QueryError> {
        match self {
            Self::Json => answer.to_json(),
            Self::Arrow => answer.to_arrow(),
        }
    }

    /// A line that has no hits.
    pub(crate) fn line(self, line: &BatchLine) -> Bytes {
        let fields = serde_json::to_value(line).expect("a line is JSON");
        if self == Self::Json {
            return fields.to_string().into();
        }
        let fields = fields.as_object().into_iter().flatten();
        let metadata: HashMap<_, _> =
            fields.map(|(name, value)| (name.clone(), value.to_string())).collect();
        let empty = RecordBatch::new_empty(Schema::empty().with_metadata(metadata).into());
        arrow_stream(&empty).expect("a batch without columns can be written").into()
    }
}

impl Answer {
    /// The answer as an [`AnswerBody`].
    pub fn to_json(self) -> Result<Bytes, QueryError> {
        let rows = JsonRows::new(&self.rows).map_err(unwritable)?;
        charged_json(&self.body, rows, self.memory, self.for_json)
    }

    /// The same for the web page's downloads. Each hit's `row` is a list of the cells of its line of CSV,
    /// and `header` is such a list too.
    pub fn to_cells(self) -> Result<Bytes, QueryError> {
        #[derive(Serialize)]
        struct Headed {
            header: Vec<String>,
            #[serde(flatten)]
            body: AnswerBody,
        }
        let hits = with_clips(with_addresses(self.rows, &self.body.hits)?, self.clips);
        let hits = hits.map_err(unwritable)?;
        let answer = Headed { header: CsvText::Guarded.header(hits.schema_ref()), body: self.body };
        let rows = CsvText::Guarded.rows(&hits).map_err(unwritable)?;
        charged_json(&answer, rows, self.memory, self.for_json)
    }

    /// The hits as an Arrow stream of one batch.
    pub fn to_arrow(self) -> Result<Bytes, QueryError> {
        let hits = with_clips(hits_as_arrow(self.body, self.rows)?, self.clips);
        let bytes = hits.and_then(|hits| arrow_stream(&hits)).map_err(unwritable)?;
        Ok(Bytes::from_owner(Charged { bytes, _memory: self.memory }))
    }
}

/// Writes `body`, whose hits get their `rows`.
fn charged_json(
    body: &impl Serialize,
    rows: impl Formatter,
    mut memory: Vec<Reservation>,
    for_json: Allowance,
) -> Result<Bytes, QueryError> {
    let reserved_bytes = memory.iter().map(Reservation::bytes).sum::<u64>() as usize;
    let paid_bytes = reserved_bytes - reserved_bytes / ROW_COPIES;
    // To grow into that room, it would have to be copied.
    let bytes = Vec::with_capacity(paid_bytes);
    let mut out = ChargedText { bytes, paid_bytes, allowance: for_json };
    let written = body.serialize(&mut serde_json::Serializer::with_formatter(&mut out, rows));
    memory.extend(out.allowance.finish()?);
    written.map_err(unwritable)?;
    // It may wait long for its reader, and up to half of its room is unused.
    out.bytes.shrink_to_fit();
    Ok(Bytes::from_owner(Charged { bytes: out.bytes, _memory: memory }))
}

/// The hits [with their addresses](with_addresses). The schema's metadata holds each other field of the
/// answer, as JSON.
pub(crate) fn hits_as_arrow(
    mut body: AnswerBody,
    rows: RecordBatch,
) -> Result<RecordBatch, QueryError> {
    let hits = with_addresses(rows, &std::mem::take(&mut body.hits))?;
    // The fields stay text, as a tree of JSON values takes 600 bytes for each value of a facet.
    let body = serde_json::to_string(&body).map_err(unwritable)?;
    let body: BTreeMap<String, &RawValue> = serde_json::from_str(&body).map_err(unwritable)?;
    let others = body.into_iter().filter(|(name, _)| name != "hits");
    let metadata = others.map(|(name, value)| (name, value.get().to_owned())).collect();
    let schema = Schema::new_with_metadata(hits.schema_ref().fields().clone(), metadata);
    hits.with_schema(schema.into()).map_err(unwritable)
}

/// The selected `rows` of some `hits`, then `_score`, `_file` and `_position`.
fn with_addresses(rows: RecordBatch, hits: &[Hit]) -> Result<RecordBatch, QueryError> {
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
    RecordBatch::try_new(Schema::new(fields).into(), columns).map_err(unwritable)
}

/// `hits` with a last column `_clip`, if there are `clips`.
pub(crate) fn with_clips(
    hits: RecordBatch,
    clips: Option<ArrayRef>,
) -> Result<RecordBatch, ArrowError> {
    let Some(clips) = clips else { return Ok(hits) };
    let (schema, mut columns, _) = hits.into_parts();
    let mut fields = schema.fields().to_vec();
    fields.push(Field::new(unique_name("_clip", &fields), clips.data_type().clone(), true).into());
    columns.push(clips);
    RecordBatch::try_new(Schema::new_with_metadata(fields, schema.metadata.clone()).into(), columns)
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
        for encode in [Answer::to_json, Answer::to_arrow, Answer::to_cells] {
            let (pool, rows) = (Memory::new(1000), RecordBatch::new_empty(Schema::empty().into()));
            let reserve = || pool.reserve(Priority::default(), Use::Rows, 600);
            let memory = vec![reserve().unwrap()];
            let (body, for_json) =
                (AnswerBody::default(), pool.allowance(Priority::default(), Use::Json));
            let bytes = encode(Answer { body, rows, clips: None, memory, for_json }).unwrap();
            assert!(reserve().is_err());
            drop(bytes);
            assert!(reserve().is_ok());
        }
    }
}
