//! Rows from the data files that a node was asked about.

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Searcher;
use crate::admission::{Use, meter, overtime};
use crate::calls::reply_of_size;
use crate::failure::{Result, check_row_bytes};
use crate::limits::{ROW_COPIES, SMALL_ROW_BYTES};
use crate::mount::Version;
use crate::packed_rows::PackedRows;
use crate::protocol::{Cost, FileRows, RankedRow, Reply, Selection};

/// A row that takes more is left to a call of its own, which reserves memory for it.
const LONE_ROW_BYTES: usize = 64 << 10;

impl Searcher {
    /// The `columns` of one row, if the caches have them. Any failure shows again when the row is fetched.
    pub(super) async fn cached_row(
        &self,
        version: &Version,
        columns: &Selection,
        RankedRow { row, place, .. }: &RankedRow,
    ) -> Option<Box<PackedRows>> {
        let (location, positions) = (&place.address.file, [place.address.position]);
        if version.waves_to_file(row.segment, location) > 0 {
            return None;
        }
        let file = version.file(row.segment, location).await.ok()?;
        let projection = version.projection(columns).ok()?;
        let fetcher = self.fetchers[meter::priority().lane as usize].clone().without_store();
        let bytes = Mutex::new(0);
        let meter = |more: usize| -> Result<()> {
            let mut bytes = bytes.lock();
            *bytes += more;
            check_row_bytes(*bytes, LONE_ROW_BYTES)?;
            Ok(())
        };
        let fetched = fetcher.fetch_metered(file.mapped(), &projection, &positions, meter).await;
        let rows = RecordBatch::try_new(projection.schema().clone(), fetched.ok()?.columns);
        rows.and_then(|rows| PackedRows::new(&rows)).ok().map(Box::new)
    }

    /// Fetches `columns` of the rows of `files` in one wave, and encodes the reply. It gives up as
    /// soon as they take more than `most_bytes`. A query that `is_late` has its reads raced.
    pub async fn fetch_rows(
        &self,
        version: &Version,
        columns: &Selection,
        files: &[FileRows],
        most_bytes: usize,
        is_read_once: bool,
        is_late: bool,
    ) -> Result<Bytes> {
        let projection = version.projection(columns)?;
        let fetcher = self.fetchers[meter::priority().lane as usize].clone();
        let fetcher = self.admission.cores.sharing_with(fetcher);
        let fetcher = if is_read_once { fetcher.reading_once() } else { fetcher };
        let races = is_late && version.objects.ranges.is_at_ease();
        let fetcher = &if races { fetcher.racing() } else { fetcher };
        let held = Mutex::new((0, Vec::new()));
        let meter = |more: usize| -> Result<()> {
            let (bytes, taken) = &mut *held.lock();
            *bytes += more;
            check_row_bytes(*bytes, most_bytes)?;
            overtime::check_rows(*bytes)?;
            if *bytes > SMALL_ROW_BYTES {
                taken.push(self.admission.reserve(Use::Rows, more * ROW_COPIES)?);
            }
            Ok(())
        };
        let opened = try_join_all(files.iter().map(async |rows| {
            let waves = version.waves_to_file(rows.segment, &rows.file);
            version.file(rows.segment, &rows.file).await.map(|file| (rows, file, waves))
        }))
        .await?;
        // A query that must change its lane does so before it reads.
        let mut stored_bytes = 0;
        for (rows, file, _) in &opened {
            stored_bytes += file.mapped().stored_bytes(&projection, &rows.positions);
        }
        overtime::check_rows(stored_bytes as usize)?;
        let fetched = try_join_all(opened.iter().map(async |(rows, file, waves)| {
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
