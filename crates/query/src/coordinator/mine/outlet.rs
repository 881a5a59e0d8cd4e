//! Writes the Arrow stream.
//!
//! Arrow's readers take an end of input between two messages for the end of a stream. So each piece ends
//! with the first four bytes of the next message, and a stream that lacks its last piece is malformed.
//! *Notes* are empty batches whose custom metadata holds JSON: `progress`, `reading`, `explain` or `error`.
//!
//! The schema names the snapshots, so no note can come while those are awaited or subqueries run. The
//! stream is then kept alive with its first four bytes, one at a time.

use std::convert::Infallible;
use std::sync::OnceLock;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use arrow::ipc::writer::{DictionaryTracker, EncodedData, IpcDataGenerator, write_message};
use arrow::ipc::{self, KeyValueArgs, MessageArgs, RecordBatchArgs, root_as_message};
use bytes::Bytes;
use flatbuffers::FlatBufferBuilder;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::admission::{Charged, Reservation};
use crate::api::{MineProgress, QueryError, Reading};

/// Starts every message, and the bytes that end the stream.
const CONTINUATION: [u8; 4] = [0xFF; 4];
const REST_OF_END: [u8; 4] = [0; 4];
/// Proxies commonly give up after a minute of silence.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);
/// A stream that shows progress begins after this, even without its schema. Most refusals come sooner.
const WAIT_FOR_REFUSAL: Duration = Duration::from_secs(2);
const PROGRESS_EVERY: Duration = Duration::from_millis(250);

type OutletPiece = Result<Bytes, QueryError>;

pub struct Outlet {
    pieces: mpsc::Sender<OutletPiece>,
    /// It has the stream's schema.
    no_rows: OnceLock<RecordBatch>,
    sent: Mutex<Sent>,
    /// How long it may be silent before it has a schema.
    first_silence: Duration,
    progress: Mutex<MineProgress>,
    shows_progress: bool,
    /// It takes the place of the schema's, and waits for the first rows.
    reading: Mutex<Option<Reading>>,
}

/// How far the stream has got.
#[derive(Clone, Copy)]
struct Sent {
    /// How many of its first bytes went ahead of the schema.
    ahead: usize,
    has_schema: bool,
    at: Instant,
}

impl Outlet {
    /// A request that fails at the end of a short `patience` still gets its error as the response's status.
    pub fn new(
        limit: usize,
        shows_progress: bool,
        patience: Duration,
    ) -> (Self, mpsc::Receiver<OutletPiece>) {
        let (pieces, reader) = mpsc::channel(1);
        let progress = Mutex::new(MineProgress { limit, ..MineProgress::default() });
        let sent = Mutex::new(Sent { ahead: 0, has_schema: false, at: Instant::now() });
        let first_silence = LONGEST_SILENCE.min(patience + Duration::from_secs(1));
        let (no_rows, reading) = Default::default();
        (Self { pieces, no_rows, sent, first_silence, progress, shows_progress, reading }, reader)
    }

    /// Gives the stream its schema, unless it has one.
    pub fn describe(&self, no_rows: &RecordBatch) {
        self.no_rows.get_or_init(|| no_rows.clone());
    }

    pub fn note_hits(&self, hits: usize) {
        self.progress.lock().hits = hits;
    }

    pub fn note_rows(&self, rows: usize) {
        self.progress.lock().rows = Some(rows);
    }

    pub fn note_reading(&self, reading: Reading) {
        *self.reading.lock() = Some(reading);
    }

    /// Sends a piece of rows. The stream must not begin sooner for the sake of its reading, since a
    /// failure would then lose its status.
    pub async fn send_rows(&self, piece: Bytes) {
        self.send_reading().await;
        self.send(piece).await;
    }

    async fn send_reading(&self) {
        let reading = self.reading.lock().take();
        if let Some(reading) = reading {
            self.send_note("reading", &reading).await;
        }
    }

    pub async fn keep_alive(&self) -> Infallible {
        loop {
            sleep(PROGRESS_EVERY).await;
            let Sent { ahead, at, .. } = *self.sent.lock();
            let silence = at.elapsed() + PROGRESS_EVERY;
            let should_begin = self.shows_progress && ahead == 0 && silence >= WAIT_FOR_REFUSAL;
            match self.no_rows.get() {
                Some(_) if self.shows_progress || silence >= LONGEST_SILENCE => {
                    self.send_progress().await;
                }
                None if should_begin || silence >= self.first_silence => {
                    self.send_byte_ahead().await
                }
                _ => {}
            }
        }
    }

    async fn send_byte_ahead(&self) {
        let Ok(room) = self.pieces.reserve().await else { return };
        let mut sent = self.sent.lock();
        if let Some(byte) = CONTINUATION.get(sent.ahead).filter(|_| !sent.has_schema) {
            (sent.ahead, sent.at) = (sent.ahead + 1, Instant::now());
            room.send(Ok(vec![*byte].into()));
        }
    }

    async fn send_progress(&self) {
        let progress = *self.progress.lock();
        self.send_note("progress", &progress).await;
    }

    pub async fn send_note(&self, key: &str, value: &impl Serialize) {
        let json = serde_json::to_string(value).expect("a note is JSON");
        if let Some(no_rows) = self.no_rows.get() {
            let note = encode(no_rows).map(|batch| with_metadata(batch, key, &json));
            self.send(piece(note.expect("a batch of no rows can be written"), Vec::new())).await;
        }
    }

    /// Waits for the reader. The first piece brings the schema.
    async fn send(&self, piece: Bytes) {
        let Ok(room) = self.pieces.reserve().await else { return };
        let now = Sent { ahead: 0, has_schema: true, at: Instant::now() };
        let before = std::mem::replace(&mut *self.sent.lock(), now);
        let Some(no_rows) = self.no_rows.get().filter(|_| !before.has_schema) else {
            return room.send(Ok(piece));
        };
        let (dictionaries, options) = (&mut DictionaryTracker::new(false), &Default::default());
        let schema = IpcDataGenerator::default().schema_to_bytes_with_dictionary_tracker(
            no_rows.schema_ref(),
            dictionaries,
            options,
        );
        room.send(Ok([&CONTINUATION[before.ahead..], &self::piece(schema, Vec::new()), &piece]
            .concat()
            .into()));
    }

    pub async fn end(&self, outcome: Result<(), QueryError>) {
        let Err(error) = outcome else {
            self.send_reading().await;
            if self.shows_progress {
                self.send_progress().await;
            }
            return self.send(Bytes::from_static(&REST_OF_END)).await;
        };
        let Sent { ahead, has_schema, .. } = *self.sent.lock();
        if has_schema || ahead > 0 {
            self.describe(&no_answer());
            self.send_note("error", &error).await;
        }
        _ = self.pieces.send(Err(error)).await;
    }
}

/// Has the schema of a stream that fails before it knows its own.
fn no_answer() -> RecordBatch {
    let about =
        [("snapshot", "null"), ("skipped", "[]")].map(|(key, json)| (key.into(), json.into()));
    let columns = [Field::new("_score", DataType::Float64, true)];
    RecordBatch::new_empty(Schema::new_with_metadata(columns.to_vec(), about.into()).into())
}

/// The piece that holds some `rows`, and keeps their `memory` until it has been sent.
pub fn rows_piece(rows: RecordBatch, memory: Vec<Reservation>) -> Result<Bytes, ArrowError> {
    let encoded = encode(&rows)?;
    drop(rows);
    Ok(piece(encoded, memory))
}

/// No Iceberg type is an Arrow dictionary, so `rows` has none.
fn encode(rows: &RecordBatch) -> Result<EncodedData, ArrowError> {
    let (dictionaries, options) = (&mut DictionaryTracker::new(false), &Default::default());
    Ok(IpcDataGenerator::default().encode(rows, dictionaries, options, &mut Default::default())?.1)
}

fn piece(message: EncodedData, memory: Vec<Reservation>) -> Bytes {
    const FRAMING_BYTES: usize = 256;
    let mut bytes =
        Vec::with_capacity(message.ipc_message.len() + message.arrow_data.len() + FRAMING_BYTES);
    write_message(&mut bytes, message, &Default::default()).expect("memory takes every write");
    bytes.extend(CONTINUATION);
    Bytes::from_owner(Charged { bytes, _memory: memory }).slice(CONTINUATION.len()..)
}

/// The format lets a message have metadata, but the crate's writer gives it none.
fn with_metadata(batch: EncodedData, key: &str, value: &str) -> EncodedData {
    let plain = root_as_message(&batch.ipc_message).expect("it was just written");
    let layout = plain.header_as_record_batch().expect("it is a batch");
    let out = &mut FlatBufferBuilder::new();
    let nodes = layout.nodes().map(|nodes| out.create_vector_from_iter(nodes.iter()));
    let buffers = layout.buffers().map(|buffers| out.create_vector_from_iter(buffers.iter()));
    let header =
        ipc::RecordBatch::create(out, &RecordBatchArgs { nodes, buffers, ..Default::default() });
    let (key, value) = (Some(out.create_string(key)), Some(out.create_string(value)));
    let pair = ipc::KeyValue::create(out, &KeyValueArgs { key, value });
    let message = MessageArgs {
        version: plain.version(),
        header_type: plain.header_type(),
        header: Some(header.as_union_value()),
        bodyLength: plain.bodyLength(),
        custom_metadata: Some(out.create_vector(&[pair])),
    };
    let message = ipc::Message::create(out, &message);
    out.finish(message, None);
    EncodedData { ipc_message: out.finished_data().to_vec(), arrow_data: batch.arrow_data }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringArray};
    use arrow::ipc::reader::StreamReader;

    use super::*;

    #[tokio::test]
    async fn a_stream_that_lacks_its_last_pieces_fails_in_its_reader() {
        let texts: ArrayRef = Arc::new(StringArray::from(vec!["a", "b"]));
        let rows = RecordBatch::try_from_iter([("text", texts)]).unwrap();
        let ((outlet, mut reader), mut pieces) =
            (Outlet::new(2, false, LONGEST_SILENCE), Vec::new());
        let write = async move {
            outlet.describe(&rows.slice(0, 0));
            outlet.send_note("progress", &MineProgress::default()).await;
            outlet.send(rows_piece(rows, Vec::new()).unwrap()).await;
            outlet.end(Ok(())).await;
        };
        let read = async {
            while let Some(piece) = reader.recv().await {
                pieces.push(piece.unwrap());
            }
        };
        tokio::join!(write, read);
        let rows_in = |pieces: &[Bytes]| {
            let batches =
                StreamReader::try_new(std::io::Cursor::new(pieces.concat()), None).ok()?;
            batches.map(|batch| Some(batch.ok()?.num_rows())).sum::<Option<usize>>()
        };
        assert_eq!([0, 1, 2, 3].map(|sent| rows_in(&pieces[..sent])), [None, None, None, Some(2)]);
    }
}
