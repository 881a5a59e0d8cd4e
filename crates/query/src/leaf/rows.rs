//! Rows from the data files that a node was asked about.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Searcher;
use crate::admission::{Use, meter};
use crate::calls::reply_of_size;
use crate::failure::Result;
use crate::limits::{ROW_COPIES, SMALL_ROW_BYTES, check_row_bytes};
use crate::mount::Version;
use crate::packed_rows::PackedRows;
use crate::protocol::{Cost, FileRows, Reply, Selection};

impl Searcher {
    /// Fetches `columns` of the rows of `files` in one wave, and encodes the reply. It gives up as
    /// soon as they take more than `most_bytes`.
    pub async fn fetch_rows(
        &self,
        version: &Version,
        columns: &Selection,
        files: &[FileRows],
        most_bytes: usize,
    ) -> Result<Bytes> {
        let projection = version.projection(columns)?;
        let fetcher = &self.fetchers[meter::priority().lane as usize];
        let held = Mutex::new((0, Vec::new()));
        let meter = |more: usize| -> Result<()> {
            let (bytes, taken) = &mut *held.lock();
            *bytes += more;
            check_row_bytes(*bytes, most_bytes)?;
            if *bytes > SMALL_ROW_BYTES {
                taken.push(self.admission.reserve(Use::Rows, more * ROW_COPIES)?);
            }
            Ok(())
        };
        let fetched = try_join_all(files.iter().map(async |rows| {
            let waves = version.waves_to_file(rows.segment, &rows.file);
            let file = version.file(rows.segment, &rows.file).await?;
            let fetching =
                fetcher.fetch_metered(file.mapped(), &projection, &rows.positions, &meter);
            fetching.await.map(|mut fetched| {
                fetched.cost.waves += waves;
                fetched
            })
        }))
        .await?;
        let mut cost = Cost::default();
        let mut batches = Vec::new();
        for lakepin_pages::Fetched { columns, cost: read } in fetched {
            cost += Cost {
                waves: read.waves,
                requests: read.requests,
                bytes: read.bytes,
                search_us: 0,
            };
            batches.push(RecordBatch::try_new(projection.schema().clone(), columns)?);
        }
        let rows = concat_batches(projection.schema(), &batches)?;
        drop(batches);
        let value = PackedRows::new(&rows)?;
        drop(rows);
        let bytes = value.bytes();
        Ok(reply_of_size(Reply { value, cost }, bytes))
    }
}
