//! Rows from the data files that a node was asked about.

use arrow::array::{Array, RecordBatch};
use arrow::compute::concat_batches;
use bytes::Bytes;
use futures::future::try_join_all;

use crate::api::arrow_stream;
use crate::failure::Result;
use crate::mount::Version;
use crate::node::Node;
use crate::protocol::{Cost, FileRows, Selection};

impl Node {
    /// Fetches `columns` of the rows of `files` in one wave, and encodes the reply.
    pub(crate) async fn fetch_rows(
        &self,
        version: &Version,
        columns: &Selection,
        files: &[FileRows],
    ) -> Result<Bytes> {
        let projection = version.projection(columns)?;
        let fetched = try_join_all(files.iter().map(async |rows| -> Result<_> {
            let file = version.file(&rows.file).await?;
            Ok(self.fetcher.fetch(file.mapped(), &projection, &rows.positions).await?)
        }))
        .await?;
        let mut cost = Cost::default();
        let mut batches = Vec::new();
        let mut bytes = 0;
        for lakepin_pages::Fetched { columns, cost: read } in fetched {
            cost += Cost {
                waves: read.waves,
                requests: read.requests,
                bytes: read.bytes,
                search_us: 0,
            };
            bytes += columns.iter().map(|column| column.get_buffer_memory_size()).sum::<usize>();
            batches.push(RecordBatch::try_new(projection.schema().clone(), columns)?);
        }
        crate::limits::check_row_bytes(bytes)?;
        let rows = arrow_stream(&concat_batches(projection.schema(), &batches)?)?;
        Ok(self.reply(Bytes::from(rows), cost))
    }
}
