//! One pass over the live rows of a snapshot, with no use of the index.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use lakepin_lake::{LiveFile, Manifest, Table};
use lakepin_pages::{Projection, Scan, ScanOptions};
use lakepin_segment::vector::{Metric, values};

const MAX_PARALLEL_FILES: usize = 16;

/// The part of a table that is read: one vector column of one snapshot, and some other columns.
pub struct LiveRows {
    pub table: Table,
    /// Those of the snapshot.
    pub manifests: Vec<Manifest>,
    /// The vector column comes first.
    pub projection: Projection,
    pub metric: Metric,
}

/// A live row whose vector can be a hit.
pub struct VectorRow {
    /// Its number in the batch.
    pub index: usize,
    /// Its number in the file.
    pub position: u64,
    pub vector: Vec<f32>,
}

/// What is gathered from one file, and then from all of them.
pub trait Findings: Send + 'static {
    /// Takes in the file's next rows.
    fn add(&mut self, batch: &RecordBatch, rows: Vec<VectorRow>) -> anyhow::Result<()>;

    /// Takes in all that another file gave.
    fn merge(&mut self, other: Self);
}

impl LiveRows {
    /// Reads every file. `start` makes empty findings for a file's location.
    pub async fn gather<F: Findings>(
        self: &Arc<Self>,
        start: impl Fn(&str) -> F,
    ) -> anyhow::Result<F> {
        let scan = |file: LiveFile| {
            let findings = start(&file.location);
            tokio::spawn(self.clone().scan_file(file, findings)).err_into()
        };
        let files = self.table.scan_files(&self.manifests).await?.err_into::<anyhow::Error>();
        let files = files.map_ok(|some| stream::iter(some).map(anyhow::Ok)).try_flatten();
        let mut scans = files
            .map_ok(scan)
            .try_buffer_unordered(crate::process::cores().min(MAX_PARALLEL_FILES));
        let mut overall = start("");
        while let Some(of_file) = scans.try_next().await? {
            overall.merge(of_file?);
        }
        Ok(overall)
    }

    async fn scan_file<F: Findings>(
        self: Arc<Self>,
        file: LiveFile,
        mut findings: F,
    ) -> anyhow::Result<F> {
        let deleted = self.table.deleted_positions(&file).await?;
        let source = self.table.storage.source(&file.location, file.size)?;
        let options = ScanOptions::default();
        let mut scan = Scan::open(&source, &self.projection, &file.facts, options).await?;
        let mut positions = 0..;
        while let Some(batch) = scan.next().await? {
            let row = |(index, position)| {
                Some(VectorRow { index, position, vector: values(batch.column(0), index)? })
            };
            let rows = (0..batch.num_rows())
                .zip(&mut positions)
                .filter(|(_, position)| !deleted.contains(*position))
                .filter_map(row)
                .filter(|row| self.metric.can_rank(&row.vector))
                .collect();
            tokio::task::block_in_place(|| findings.add(&batch, rows))?;
        }
        Ok(findings)
    }
}
