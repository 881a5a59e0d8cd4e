//! The independent check: one pass over the Parquet files answers many queries on many snapshots.

mod rows;
mod share;
mod spread;
#[cfg(test)]
mod tests;
mod truth;
mod verdict;

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::{AsArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_lake::Table;
use parking_lot::Mutex;
use rayon::iter::{ParallelBridge, ParallelIterator};
use serde::{Deserialize, Serialize};

use self::rows::TableRows;
use self::share::{ScannedFile, files_of};
pub use self::spread::{Samples, ScanArgs, run};
use self::truth::FilePosition;
pub use self::truth::Truth;
pub use self::verdict::judge;
use crate::mix::MixQuery;
use crate::table::{GeneratedTable, read_columns};
use crate::turn::EveryNth;

/// Each file is held in memory while it is scanned, and small ones mostly wait for the store.
const CONCURRENT_FILES: RangeInclusive<u64> = 6..=256;
const CONCURRENT_BYTES: u64 = 1 << 30;

/// A query, and what the service answered.
#[derive(Clone)]
pub struct Case {
    pub query: MixQuery,
    pub snapshot_id: i64,
    pub hits: Vec<CheckedHit>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckedHit {
    pub score: Option<f64>,
    pub row: serde_json::Value,
    pub file: String,
    pub position: u64,
}

struct CheckScan {
    cases: Vec<(Case, Mutex<Truth>)>,
    words: HashSet<&'static str>,
}

/// Finds the truth for each case, in order. `table` must still have their snapshots.
pub async fn scan(generated: &GeneratedTable, table: &Table, cases: &[Case]) -> Result<Vec<Truth>> {
    scan_share(generated, table, cases, EveryNth::ALONE).await
}

/// The same for a share of the files. The truths of all shares merge into the whole.
async fn scan_share(
    generated: &GeneratedTable,
    table: &Table,
    cases: &[Case],
    turn: EveryNth,
) -> Result<Vec<Truth>> {
    let alternatives = cases.iter().flat_map(|case| &case.query.text);
    let words =
        alternatives.flat_map(|words| words.required.iter().flatten().chain(&words.excluded));
    let scan = Arc::new(CheckScan {
        words: words.copied().collect(),
        cases: cases.iter().map(|case| (case.clone(), Mutex::default())).collect(),
    });
    let scan_file = |file: ScannedFile| {
        let scan = scan.clone();
        async move {
            let batches = read_columns(table, &file.data, |column| column != "thumbnail").await?;
            let numbered = batches.scan(0, |position, batch| {
                let start = *position;
                *position += batch.as_ref().map_or(0, RecordBatch::num_rows) as u64;
                Some(batch.map(|batch| (start, batch)))
            });
            let each = move |(start, batch)| scan.add_batch(&file, start, &batch);
            let all = move || numbered.par_bridge().try_for_each(|batch| batch.map(&each));
            anyhow::Ok(tokio::task::spawn_blocking(all).await??)
        }
    };
    let snapshot_ids = cases.iter().map(|case| case.snapshot_id).unique().collect();
    let files = files_of(generated, table, snapshot_ids, turn).await?;
    let largest = files.iter().map(|file| file.data.file_size_in_bytes()).max().unwrap_or(1);
    let at_once =
        (CONCURRENT_BYTES / largest).clamp(*CONCURRENT_FILES.start(), *CONCURRENT_FILES.end());
    // In any other order, all of these would come to wait for the slowest store behind a gateway.
    stream::iter(files).map(scan_file).buffered(at_once as usize).try_collect::<()>().await?;
    Ok(scan.cases.iter().map(|(_, truth)| std::mem::take(&mut *truth.lock())).collect())
}

impl CheckScan {
    fn add_batch(&self, file: &ScannedFile, position: u64, batch: &RecordBatch) {
        let notes = batch["notes"].as_string::<i32>().iter();
        let notes: Vec<_> = notes.map(|text| text.unwrap_or_default().to_lowercase()).collect();
        let tokens: Vec<_> = notes.iter().map(|text| rows::tokens(text)).collect();
        let mut rows = TableRows::new(batch, &tokens, &self.words);
        let start: FilePosition = (file.data.file_path().into(), position);
        let mut live_in = HashMap::default();
        for (case, truth) in &self.cases {
            if !file.is_in(case.snapshot_id) {
                continue;
            }
            let deleted = file.deleted.get(&case.snapshot_id);
            let live = live_in.entry(deleted.map(|_| case.snapshot_id)).or_insert_with(|| {
                let is_live = |row| !deleted.is_some_and(|it| it.contains(position + row as u64));
                BooleanBuffer::collect_bool(batch.num_rows(), is_live)
            });
            let farthest = truth.lock().farthest();
            let found = Truth::of_batch(case, &mut rows, &start, live, farthest);
            truth.lock().merge(found);
        }
    }
}
