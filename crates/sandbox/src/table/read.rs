//! Whole columns of a Parquet file, through the stock reader.

use std::io::Cursor;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use iceberg::spec::DataFile;
use lakepin_lake::{Storage, Table};
use parquet::arrow::arrow_reader::ArrowReaderOptions;
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};

use super::insist;

const BATCH_ROWS: usize = 512;
/// A file of up to this size is read with one request, and not with one for each column.
const SMALL_FILE_BYTES: u64 = 2 << 20;
const FOOTER_BYTES: usize = 64 << 10;
/// The store caps the speed of each request, so a long column is read in several.
const REQUEST_BYTES: u64 = 16 << 20;
const CONCURRENT_REQUESTS: usize = 8;

/// Downloads the wanted top-level columns. The iterator decodes them, in position order.
pub async fn read_columns(
    table: &Table,
    file: &DataFile,
    is_wanted: fn(&str) -> bool,
) -> Result<impl Iterator<Item = Result<RecordBatch, ArrowError>> + Send + use<>> {
    let (storage, location) = (table.storage.clone(), file.file_path().to_owned());
    let source: Box<dyn AsyncFileReader> = match file.file_size_in_bytes() {
        ..=SMALL_FILE_BYTES => Box::new(Cursor::new(insist(|| storage.get(&location)).await?)),
        size => Box::new(StoredParquet { storage, location, size }),
    };
    let builder = ParquetRecordBatchStreamBuilder::new(source).await?;
    let fields = builder.schema().fields();
    let wanted = (0..fields.len()).filter(|&index| is_wanted(fields[index].name()));
    let mask = ProjectionMask::roots(builder.parquet_schema(), wanted);
    let mut stream = builder.with_projection(mask).with_batch_size(BATCH_ROWS).build()?;
    let mut row_groups = Vec::new();
    while let Some(row_group) = stream.next_row_group().await? {
        row_groups.push(row_group);
    }
    Ok(row_groups.into_iter().flatten())
}

struct StoredParquet {
    storage: Storage,
    location: String,
    size: u64,
}

impl AsyncFileReader for StoredParquet {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, Result<Bytes, ParquetError>> {
        let Self { storage, location, .. } = &*self;
        let end = range.end;
        let mut bytes = Vec::with_capacity((end - range.start) as usize);
        let mut pieces = stream::iter(range.step_by(REQUEST_BYTES as usize))
            .map(move |start| {
                insist(move || storage.get_range(location, start..end.min(start + REQUEST_BYTES)))
            })
            .buffered(CONCURRENT_REQUESTS);
        async move {
            while let Some(piece) = pieces.next().await {
                bytes.extend_from_slice(&piece.map_err(|e| ParquetError::External(e.into()))?);
            }
            Ok(bytes.into())
        }
        .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, Result<Arc<ParquetMetaData>, ParquetError>> {
        let size = self.size;
        let reader = ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_BYTES));
        async move { Ok(Arc::new(reader.load_and_finish(self, size).await?)) }.boxed()
    }
}
