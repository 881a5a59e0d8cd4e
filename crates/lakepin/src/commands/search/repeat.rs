//! `lakepin search --repeat`: the rows of an export again, or a refusal that names what changed.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use anyhow::{Context, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int64Type};
use itertools::izip;
use lakepin_query::api::{ErrorCode, Reading, SearchRequest, SnapshotChoice, SnapshotId};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::Client;
use super::query::Query;
use super::record::Record;
use crate::exit;

/// What a repeat must agree with.
#[derive(Clone, Copy)]
pub struct Recorded {
    /// Absent if the table had none.
    pub snapshot: Option<SnapshotId>,
    /// Absent if flags ask for other rows.
    pub rows: Option<Digest>,
}

/// The query that an export records, with the `flags` applied. Unless they ask for another snapshot,
/// it comes with what it must agree with.
pub async fn repeated(
    file: &Path,
    flags: &Query,
    client: &mut Client,
) -> anyhow::Result<(SearchRequest, Option<Recorded>)> {
    let unreadable = || exit::usage(format!("cannot repeat {}", file.display()));
    let Record { query, snapshot } = Record::read(file).with_context(unreadable)?;
    let mut request = flags.applied_to(query.clone())?;
    if request.snapshot != query.snapshot {
        return Ok((SearchRequest { reading: None, ..request }, None));
    }
    let (select, deadline_ms) = (request.select.clone(), request.deadline_ms);
    let (count, facets, explain) = (request.count, request.facets.clone(), request.explain);
    let is_same = request == SearchRequest { select, deadline_ms, count, facets, explain, ..query };
    let is_fused = request.rank.is_some();
    let rows = is_same.then(|| Digest::of_file(file, is_fused));
    let rows = rows.transpose().with_context(unreadable)?;

    if let Some(recorded) = &snapshot {
        request.reading.get_or_insert(Reading::of_schema(recorded.schema_id));
        leave_moved_ref(&mut request, recorded.id, client).await?;
    }
    Ok((request, Some(Recorded { snapshot: snapshot.map(|it| it.id), rows })))
}

/// Makes `request` name the `recorded` snapshot itself if its ref no longer does, and tells whether it
/// did so. A branch moves on, and a name that was released may be given again.
pub async fn leave_moved_ref(
    request: &mut SearchRequest,
    recorded: SnapshotId,
    client: &mut Client,
) -> anyhow::Result<bool> {
    let snapshot @ Some(SnapshotChoice::Ref(_)) = request.snapshot.clone() else {
        return Ok(false);
    };
    let trial = SearchRequest { limit: Some(0), snapshot, ..Default::default() };
    let named = match client.answer(&trial).await {
        Err(error) if super::has_code(&error, ErrorCode::NotFound) => None,
        answer => answer?.snapshot,
    };
    let has_moved = named.is_none_or(|named| named.id != recorded);
    if has_moved {
        request.snapshot = Some(SnapshotChoice::Exact(recorded));
    }
    Ok(has_moved)
}

/// Stands for a set of a snapshot's rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Digest {
    /// A fused score can change while the rows stay. Any other follows from its row.
    pub has_scores: bool,
    rows: u64,
    sum: u64,
}

impl Digest {
    pub fn new(has_scores: bool) -> Self {
        Self { has_scores, rows: 0, sum: 0 }
    }

    pub fn add(&mut self, file: &str, position: u64, score: Option<f64>) {
        let score = score.filter(|_| self.has_scores).map(f64::to_bits);
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((file, position, score));
        (self.rows, self.sum) = (self.rows + 1, self.sum.wrapping_add(hash));
    }

    /// Adds `hits` whose last three columns are their scores, files and positions.
    pub fn add_all(&mut self, hits: &RecordBatch) -> anyhow::Result<()> {
        let about = hits.columns().last_chunk().and_then(|[scores, files, positions]| {
            let scores = scores.as_primitive_opt::<Float64Type>()?;
            Some((
                scores,
                files.as_string_opt::<i32>()?,
                positions.as_primitive_opt::<Int64Type>()?,
            ))
        });
        let (scores, files, positions) =
            about.context("its last columns are not `_score`, `_file` and `_position`")?;
        for (score, file, position) in izip!(scores, files, positions.values()) {
            self.add(file.unwrap_or_default(), *position as u64, score);
        }
        Ok(())
    }

    fn of_file(path: &Path, has_scores: bool) -> anyhow::Result<Self> {
        let file = ParquetRecordBatchReaderBuilder::try_new(std::fs::File::open(path)?)?;
        let last_three = (0..file.schema().fields().len()).rev().take(3);
        let about = ProjectionMask::roots(file.parquet_schema(), last_three);
        let mut digest = Self::new(has_scores);
        for hits in file.with_projection(about).build()? {
            digest.add_all(&hits?)?;
        }
        Ok(digest)
    }

    /// Fails unless the `repeat` has the rows of this export.
    pub fn check(self, repeat: Self) -> anyhow::Result<()> {
        let cause = format!(
            "the repeat's {} rows are not the export's {}: the index was rebuilt since, or the file \
             was edited. The best hits of a vector search outlast a rebuild only with --exact",
            repeat.rows, self.rows
        );
        ensure!(self == repeat, exit::usage(cause));
        Ok(())
    }
}
