//! The exact answers to some queries, from every live row and with no use of the index.

use std::sync::Arc;

use arrow::array::{Array, BooleanArray, RecordBatch, Scalar};
use arrow::compute::kernels::cmp::eq;
use futures::{StreamExt, TryStreamExt, stream};
use lakepin_lake::{LiveFile, Table};
use lakepin_pages::{Scan, ScanOptions};
use lakepin_segment::Address;
use lakepin_segment::vector::values;

use super::probes::{Equality, Probe, Probes};

pub const HITS: usize = 10;
const MAX_PARALLEL_FILES: usize = 16;

/// The nearest rows so far with their distances, best first.
#[derive(Clone, Default)]
pub struct Nearest(pub Vec<(f64, Address)>);

impl Nearest {
    fn offer(&mut self, distance: f64, address: impl FnOnce() -> Address) {
        let place = self.0.partition_point(|(better, _)| *better <= distance);
        if place < HITS {
            self.0.insert(place, (distance, address()));
            self.0.truncate(HITS);
        }
    }
}

/// Each query's nearest rows in a snapshot.
pub async fn nearest(
    table: &Table,
    snapshot_id: i64,
    probes: &Arc<Probes>,
) -> anyhow::Result<Vec<Nearest>> {
    let scan = |file| tokio::spawn(scan_file(table.clone(), file, probes.clone()));
    let mut scans = stream::iter(table.live_files(snapshot_id).await?)
        .map(scan)
        .buffer_unordered(crate::process::cores().min(MAX_PARALLEL_FILES));
    let mut overall = vec![Nearest::default(); probes.queries.len()];
    while let Some(of_file) = scans.try_next().await? {
        for (overall, found) in overall.iter_mut().zip(of_file?) {
            found.0.into_iter().for_each(|(distance, address)| overall.offer(distance, || address));
        }
    }
    Ok(overall)
}

async fn scan_file(
    table: Table,
    file: LiveFile,
    probes: Arc<Probes>,
) -> anyhow::Result<Vec<Nearest>> {
    let deleted = table.deleted_positions(&file).await?;
    let source = table.storage.source(&file.location, file.size)?;
    let options = ScanOptions::default();
    let mut scan = Scan::open(&source, &probes.projection, &file.facts, options).await?;
    let mut found = vec![Nearest::default(); probes.queries.len()];
    let (metric, mut positions) = (probes.column.metric, 0..);
    while let Some(batch) = scan.next().await? {
        let live =
            (0..batch.num_rows()).zip(&mut positions).filter(|(_, at)| !deleted.contains(*at));
        let rows: Vec<_> = live
            .filter_map(|(row, position)| Some((row, position, values(batch.column(0), row)?)))
            .filter(|(_, _, vector)| metric.can_rank(vector))
            .collect();
        tokio::task::block_in_place(|| {
            for (Probe { vector: query, filter, .. }, nearest) in
                probes.queries.iter().zip(&mut found)
            {
                let passing = filter.as_ref().map(|filter| passing(filter, &batch)).transpose()?;
                let passes =
                    |row| passing.as_ref().is_none_or(|it| it.is_valid(row) && it.value(row));
                for (_, position, vector) in rows.iter().filter(|(row, ..)| passes(*row)) {
                    let address = || Address { file: file.location.clone(), position: *position };
                    nearest.offer(metric.distance(query, vector), address);
                }
            }
            anyhow::Ok(())
        })?;
    }
    Ok(found)
}

fn passing(filter: &Equality, batch: &RecordBatch) -> anyhow::Result<BooleanArray> {
    Ok(eq(batch.column(filter.column), &Scalar::new(&filter.value))?)
}
