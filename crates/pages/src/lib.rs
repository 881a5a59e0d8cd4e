//! Scans Parquet data files, maps their pages and fetches single rows.
#![allow(unused)]

mod error;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
pub use error::{Error, Result};
use iceberg::spec::{NameMapping, PrimitiveLiteral, Schema};
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Reads};
use serde::{Deserialize, Serialize};

/// Where a Parquet file lies.
#[derive(Debug, Clone)]
pub struct FileSource {
    /// The store that holds it.
    pub store: Arc<dyn object_store::ObjectStore>,
    /// Its key in that store.
    pub path: object_store::path::Path,
    /// The manifest's spelling, for messages.
    pub location: Arc<str>,
    /// Its length in bytes.
    pub size: u64,
}

/// What a file's manifest entry says about its rows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileFacts {
    /// Identity partition values by source field id. `None` is null.
    pub constants: Vec<(i32, Option<Constant>)>,
    /// The `_row_id` that position 0 inherits, in a v3 table.
    pub first_row_id: Option<i64>,
    /// The `_last_updated_sequence_number` that rows inherit, if `first_row_id` is set.
    pub sequence_number: i64,
}

/// A primitive value. The type of its field gives it meaning.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Constant(());

impl From<&PrimitiveLiteral> for Constant {
    fn from(_: &PrimitiveLiteral) -> Self {
        Self(())
    }
}

/// The fields to read. Build it once and share it.
#[derive(Debug, Clone)]
pub struct Projection(SchemaRef);

impl Projection {
    /// Projects `fields`, which are top-level, nested in structs, or reserved.
    pub fn new(schema: &Schema, fields: &[i32], mapping: Option<&NameMapping>) -> Result<Self> {
        todo!()
    }

    /// One column a field, named by its full dotted name.
    pub fn schema(&self) -> &SchemaRef {
        &self.0
    }
}

/// What a scan covers.
#[derive(Debug, Clone, Default)]
pub struct ScanOptions {
    /// The positions to return. `None` is all.
    pub rows: Option<Range<u64>>,
    /// Whether to build the page map, which reads the whole file whatever `rows` is.
    pub map_pages: bool,
}

/// A stream of a file's rows.
pub struct Scan(());

impl Scan {
    /// Reads the footer and starts to read ahead.
    pub async fn open(
        source: &FileSource,
        projection: &Projection,
        facts: &FileFacts,
        options: ScanOptions,
    ) -> Result<Self> {
        todo!()
    }

    /// The rows of the whole file.
    pub fn file_rows(&self) -> u64 {
        todo!()
    }

    /// The next rows, in position order.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        todo!()
    }

    /// Finishes the scan and returns the page map as an object.
    pub async fn page_map(self) -> Result<(ObjectRef, Bytes)> {
        todo!()
    }
}

/// Where the rows of one file lie.
#[derive(Debug, Clone)]
pub struct PageMap(Arc<()>);

impl PageMap {
    /// Loads the object's header, which is all of it.
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        todo!()
    }

    /// The rows of the file.
    pub fn rows(&self) -> u64 {
        todo!()
    }
}

impl lakepin_blocks::Weight for PageMap {
    fn weight(&self) -> usize {
        0
    }
}

/// A data file with all that is needed to fetch its rows.
#[derive(Debug, Clone, Copy)]
pub struct MappedFile<'a> {
    /// Where it lies.
    pub source: &'a FileSource,
    /// Where its rows lie.
    pub map: &'a PageMap,
    /// What its manifest entry says.
    pub facts: &'a FileFacts,
}

/// What a fetch asked of the store.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Cost {
    /// Requests sent.
    pub requests: u64,
    /// Bytes asked for.
    pub bytes: u64,
    /// Dependent waves of reads.
    pub waves: u32,
}

/// Fetched rows.
#[derive(Debug)]
pub struct Fetched {
    /// One array a projected field, with one value a position.
    pub columns: Vec<ArrayRef>,
    /// What it took.
    pub cost: Cost,
}

/// Fetches rows through a node's cache. A node has one.
#[derive(Clone)]
pub struct Fetcher(());

impl Fetcher {
    /// A fetcher that keeps narrow columns and hot vectors in `cache`.
    pub fn new(cache: Arc<dyn Cache>) -> Self {
        Self(())
    }

    /// Reads the rows at `positions`, which are sorted and distinct.
    pub async fn fetch(
        &self,
        file: MappedFile<'_>,
        projection: &Projection,
        positions: &[u64],
    ) -> Result<Fetched> {
        todo!()
    }

    /// Loads the narrow columns of `projection` into the cache.
    pub async fn warm(&self, file: MappedFile<'_>, projection: &Projection) -> Result<Cost> {
        todo!()
    }
}
