//! `lakepin search --repeat`: the rows of an export again, or a refusal that names what changed.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use anyhow::{Context, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{Float64Type, Int64Type};
use itertools::izip;
use lakepin_lake::TableName;
use lakepin_query::api::{ErrorCode, Reading, SearchRequest, SnapshotChoice, SnapshotId};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};

use super::ApiClient;
use super::query::QueryArgs;
use super::record::{ExportRecord, footer_of, is_approximate};
use crate::exit;

/// By how much of itself a score may differ on another machine.
const ROUNDING: f64 = 1e-6;

/// What a repeat must agree with.
#[derive(Clone, Copy)]
pub struct Recorded {
    /// Absent if the table had none.
    pub snapshot: Option<SnapshotId>,
    /// Absent if flags ask for other rows.
    pub rows: Option<Digest>,
    /// The size of pages that gives those rows, if it matters.
    pub page_rows: Option<u64>,
}

/// The query that an export records, with the `flags` applied. Unless they ask for another snapshot,
/// it comes with what it must agree with. Last come the tables whose snapshots a user has chosen.
pub async fn repeated(
    file: &Path,
    flags: &QueryArgs,
    table: &TableName,
    client: &mut ApiClient,
) -> anyhow::Result<(SearchRequest, Option<Recorded>, Vec<String>)> {
    let unreadable = || exit::usage(format!("cannot repeat {}", file.display()));
    let record = ExportRecord::read(file).with_context(unreadable)?;
    let (mut unfixed, ExportRecord { mut query, snapshot, page_rows, .. }) =
        (record.unfixed(), record);
    let mut request = flags.applied_to(query.clone(), table)?;
    if request.snapshot != query.snapshot {
        let named = named_by(request.snapshot.clone(), client).await?;
        // A time also chooses the snapshots that subqueries read.
        let chooses_sides = matches!(request.snapshot, Some(SnapshotChoice::AsOf(_)))
            && !query.side_snapshots.is_empty();
        if chooses_sides || named.is_none() || named != snapshot.as_ref().map(|it| it.id) {
            unfixed.side_snapshots.retain(|_, _| !chooses_sides);
            let request = flags.applied_to(unfixed, table)?;
            let chosen_sides = request.side_snapshots.keys().cloned().collect();
            return Ok((request, None, chosen_sides));
        }
        // The flags name the export's own snapshot. Of those names, the file's is the one that
        // surely stays on it, and only another ref is worth recording.
        match &request.snapshot {
            Some(SnapshotChoice::Ref(_)) if query.cursor.is_none() => {
                query.snapshot = request.snapshot.clone();
            }
            _ => request.snapshot = query.snapshot.clone(),
        }
    }
    let (select, deadline_ms) = (request.select.clone(), request.deadline_ms);
    let (max_staleness_ms, explain) = (request.max_staleness_ms, request.explain);
    let is_same = request.clone().without_counts()
        == SearchRequest {
            select,
            deadline_ms,
            max_staleness_ms,
            explain,
            ..query.without_counts()
        };
    let is_fused = request.rank.is_some();
    let rows = is_same.then(|| Digest::of_file(file, is_fused));
    let rows = rows.transpose().with_context(unreadable)?;

    if let Some(recorded) = &snapshot {
        request.reading.get_or_insert(Reading::of_schema(recorded.schema_id));
        leave_moved_ref(&mut request, recorded.id, client).await?;
    }
    let page_rows = page_rows.filter(|_| is_same);
    let chosen_sides = flags.applied_to(unfixed, table)?.side_snapshots.into_keys().collect();
    let recorded = Recorded { snapshot: snapshot.map(|it| it.id), rows, page_rows };
    Ok((request, Some(recorded), chosen_sides))
}

/// The snapshot that answers for `snapshot`, if there is one.
async fn named_by(
    snapshot: Option<SnapshotChoice>,
    client: &mut ApiClient,
) -> anyhow::Result<Option<SnapshotId>> {
    if let Some(SnapshotChoice::Exact(id)) = snapshot {
        return Ok(Some(id));
    }
    let trial = SearchRequest { limit: Some(0), snapshot, ..Default::default() };
    match client.answer(&trial).await {
        Err(error) if super::has_code(&error, ErrorCode::NotFound) => Ok(None),
        answer => Ok(answer?.snapshot.map(|it| it.id)),
    }
}

/// Makes `request` name the `recorded` snapshot itself if its ref no longer does, and tells whether it
/// did so. A branch moves on, and a name that was released may be given again.
pub async fn leave_moved_ref(
    request: &mut SearchRequest,
    recorded: SnapshotId,
    client: &mut ApiClient,
) -> anyhow::Result<bool> {
    let snapshot @ Some(SnapshotChoice::Ref(_)) = request.snapshot.clone() else {
        return Ok(false);
    };
    let has_moved = named_by(snapshot, client).await? != Some(recorded);
    if has_moved {
        request.snapshot = Some(SnapshotChoice::Exact(recorded));
    }
    Ok(has_moved)
}

/// Stands for a set of a snapshot's rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Digest {
    /// Only fused scores are the same to the last bit. [`Scores`] compares the others.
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
        about(hits)?.for_each(|(score, file, position)| self.add(file, position, score));
        Ok(())
    }

    fn of_file(path: &Path, has_scores: bool) -> anyhow::Result<Self> {
        let mut digest = Self::new(has_scores);
        for hits in last_columns(path)? {
            digest.add_all(&hits?)?;
        }
        Ok(digest)
    }

    /// Fails unless the `repeat` has the rows of this export.
    pub fn check(self, repeat: Self) -> anyhow::Result<()> {
        let cause = format!(
            "the repeat's {} rows are not the export's {}: the index was rebuilt since, or the file \
             was edited. A fused ranking outlasts a rebuild only with --exact",
            repeat.rows, self.rows
        );
        ensure!(self == repeat, exit::usage(cause));
        Ok(())
    }
}

/// Compares the score of each hit of a repeat with that in its export. Both have nearly the same order,
/// so it reads the file as the hits come.
pub struct Scores {
    unread: ParquetRecordBatchReader,
    unmatched: HashMap<(String, u64), Option<f64>>,
    differing: u64,
}

impl Scores {
    pub fn of_file(path: &Path) -> anyhow::Result<Self> {
        Ok(Self { unread: last_columns(path)?, unmatched: HashMap::new(), differing: 0 })
    }

    pub fn compare(&mut self, file: &str, position: u64, score: Option<f64>) -> anyhow::Result<()> {
        let Some(score) = score else { return Ok(()) };
        let address = (file.to_owned(), position);
        while !self.unmatched.contains_key(&address) {
            let Some(hits) = self.unread.next().transpose()? else { break };
            let entry = |(score, file, position): (_, &str, _)| ((file.into(), position), score);
            self.unmatched.extend(about(&hits)?.map(entry));
        }
        let is_near =
            |old: f64| old == score || (old - score).abs() <= ROUNDING * score.abs().max(1.0);
        self.differing +=
            u64::from(!self.unmatched.remove(&address).flatten().is_some_and(is_near));
        Ok(())
    }

    pub fn compare_all(&mut self, hits: &RecordBatch) -> anyhow::Result<()> {
        about(hits)?.try_for_each(|(score, file, position)| self.compare(file, position, score))
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let cause = format!(
            "{} of the repeat's scores are not the export's: the index was rebuilt since, or the file \
             was edited",
            self.differing
        );
        ensure!(self.differing == 0, exit::usage(cause));
        Ok(())
    }
}

/// The addresses of an export's hits.
#[derive(Default)]
pub struct Chosen(HashSet<(String, u64)>);

impl Chosen {
    pub fn holds(&self, file: &str, position: u64) -> bool {
        self.0.contains(&(file.to_owned(), position))
    }

    pub fn among(&self, hits: &RecordBatch) -> anyhow::Result<RecordBatch> {
        let is_chosen = about(hits)?.map(|(_, file, position)| Some(self.holds(file, position)));
        Ok(filter_record_batch(hits, &is_chosen.collect())?)
    }
}

/// An approximate ranking changes with the index's segments. If the best `limit` hits of `request` are
/// not the `rows` of the export `file`, this gives an exact search that holds them all, and which they are.
pub async fn widened(
    request: &SearchRequest,
    limit: Option<u64>,
    file: &Path,
    rows: Digest,
    client: &mut ApiClient,
) -> anyhow::Result<Option<(SearchRequest, Chosen)>> {
    let is_nearest = is_approximate(request) && request.rank.is_none();
    // Counts would be those of the other search, and a cursor does not serve it.
    let is_bound = request.has_counts() || request.cursor.is_some();
    let Some(mut vector) = request.vector.clone().filter(|_| is_nearest && !is_bound) else {
        return Ok(None);
    };
    let mut trial = SearchRequest { select: Some(Vec::new()), ..request.clone() };
    let mut found = Digest::new(false);
    loop {
        // If it fails, the repeat itself will say why.
        let Ok(answer) = client.answer(&trial).await else { return Ok(None) };
        answer.hits.iter().for_each(|hit| found.add(&hit.file, hit.position, None));
        let left = limit.unwrap_or(u64::MAX).saturating_sub(found.rows);
        if left == 0 || answer.next_cursor.is_none() {
            break;
        }
        (trial.cursor, trial.limit) = (answer.next_cursor, trial.limit.min(Some(left)));
    }
    if found == rows || found.rows != rows.rows {
        return Ok(None);
    }
    let (mut chosen, mut farthest) = (Chosen::default(), f64::MIN);
    for hits in last_columns(file)? {
        for (score, file, position) in about(&hits?)? {
            chosen.0.insert((file.to_owned(), position));
            farthest = farthest.max(score.unwrap_or(farthest));
        }
    }
    vector.max_distance = Some(farthest + farthest.abs() * ROUNDING);
    let request = SearchRequest { vector: Some(vector), distinct_by: None, ..request.clone() };
    Ok(Some((request, chosen)))
}

/// The score, file and position of each of `hits`, which are its last three columns.
fn about(hits: &RecordBatch) -> anyhow::Result<impl Iterator<Item = (Option<f64>, &str, u64)>> {
    let about = hits.columns().last_chunk().and_then(|[scores, files, positions]| {
        let scores = scores.as_primitive_opt::<Float64Type>()?;
        Some((scores, files.as_string_opt::<i32>()?, positions.as_primitive_opt::<Int64Type>()?))
    });
    let (scores, files, positions) =
        about.context("its last columns are not `_score`, `_file` and `_position`")?;
    let files = files.iter().map(Option::unwrap_or_default);
    Ok(izip!(scores, files, positions.values().iter().map(|position| *position as u64)))
}

/// Reads those three columns of an export.
fn last_columns(path: &Path) -> anyhow::Result<ParquetRecordBatchReader> {
    let file = std::fs::File::open(path)?;
    let metadata = ArrowReaderMetadata::try_new(footer_of(&file)?.into(), Default::default())?;
    let file = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
    let last_three = (0..file.schema().fields().len()).rev().take(3);
    let about = ProjectionMask::roots(file.parquet_schema(), last_three);
    Ok(file.with_projection(about).build()?)
}
