//! Rows on their way between nodes: an Arrow message without its schema, which both sides know.

use std::collections::HashMap;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use arrow::ipc::reader::read_record_batch;
use arrow::ipc::root_as_message;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub struct PackedRows {
    layout: Bytes,
    values: Bytes,
}

impl PackedRows {
    /// No Iceberg type is an Arrow dictionary, so `rows` has none.
    pub fn new(rows: &RecordBatch) -> Result<Self, ArrowError> {
        let (dictionaries, options) = (&mut DictionaryTracker::new(false), Default::default());
        let (_, encoded) = IpcDataGenerator::default().encode(
            rows,
            dictionaries,
            &options,
            &mut Default::default(),
        )?;
        Ok(Self { layout: encoded.ipc_message.into(), values: encoded.arrow_data.into() })
    }

    pub fn bytes(&self) -> usize {
        self.layout.len() + self.values.len()
    }

    pub fn unpack(self, schema: SchemaRef) -> Result<RecordBatch, ArrowError> {
        let malformed = || ArrowError::IpcError("a node sent something other than rows".into());
        let message = root_as_message(&self.layout).map_err(|_| malformed())?;
        let layout = message.header_as_record_batch().ok_or_else(malformed)?;
        read_record_batch(
            &self.values.into(),
            layout,
            schema,
            &HashMap::new(),
            None,
            &message.version(),
        )
    }
}
