//! `--repeat`: the rows of an export or a mined set again, or a refusal that names what changed.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::Path;

use anyhow::{Context, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::{DataType, Float64Type, Int64Type, Schema};
use iceberg::spec::MAIN_BRANCH;
use itertools::izip;
use lakepin_lake::TableName;
use lakepin_query::api::{
    ErrorCode, Reading, SearchRequest, SideSnapshots, SnapshotChoice, SnapshotId,
};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};

use super::ApiClient;
use super::places::Source;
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

/// What `source` records, unless it was written by the other one of `search` and `mine`.
pub fn record_of(source: &Source, is_mined: bool) -> anyhow::Result<ExportRecord> {
    let record = ExportRecord::read(&source.path).with_context(|| source.unreadable())?;
    if record.mining.is_some() != is_mined {
        let writer = if is_mined { "search" } else { "mine" };
        let cause =
            anyhow::anyhow!("`{writer}` wrote it, so give it to `lakepin {writer} --repeat`");
        return Err(cause.context(source.unreadable()));
    }
    Ok(record)
}

/// The query of the `record` of `source`, with the `flags` applied. Unless they ask for another snapshot,
/// it comes with what it must agree with. Last come the tables whose snapshots a user has chosen.
pub async fn repeated(
    source: &Source,
    record: ExportRecord,
    flags: &QueryArgs,
    table: &TableName,
    client: &mut ApiClient,
) -> anyhow::Result<(SearchRequest, Option<Recorded>, Vec<String>)> {
    let (mut unfixed, ExportRecord { mut query, snapshot, page_rows, .. }) =
        (record.unfixed(), record);
    let mut request = flags.applied_to(query.clone(), table)?;
    if request.snapshot != query.snapshot {
        let named = named_by(request.snapshot.clone(), client).await?;
        // A time also chooses the snapshots that subqueries read.
        let chooses_sides = matches!(request.snapshot, Some(SnapshotChoice::AsOf(_)))
            && !query.side_snapshots.is_empty();
        let mut answered = query.side_snapshots.clone();
        answered.retain(|table, _| !unfixed.side_snapshots.contains_key(table));
        if chooses_sides
            || named.is_none()
            || named != snapshot.as_ref().map(|it| it.id)
            || names_other_sides(&request.snapshot, answered, table, client).await?
        {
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
    let is_same = has_the_rows_of(&request, &query, table);
    let is_fused = request.rank.is_some();
    let rows = is_same.then(|| Digest::of_file(&source.path, is_fused));
    let rows = rows.transpose().with_context(|| source.unreadable())?;

    if let Some(recorded) = &snapshot {
        request.reading.get_or_insert(Reading::of_schema(recorded.schema_id));
        leave_moved_ref(&mut request, recorded.id, client).await?;
    }
    let page_rows = page_rows.filter(|_| is_same);
    let chosen_sides = flags.applied_to(unfixed, table)?.side_snapshots.into_keys().collect();
    let recorded = Recorded { snapshot: snapshot.map(|it| it.id), rows, page_rows };
    Ok((request, Some(recorded), chosen_sides))
}

/// Whether a `request` for the `searched` table differs from the `recorded` one only in what has no say in its rows.
fn has_the_rows_of(
    request: &SearchRequest,
    recorded: &SearchRequest,
    searched: &TableName,
) -> bool {
    // A join keeps every row, so it counts only if the filter names it.
    let filter = recorded.filter.as_deref().unwrap_or_default().to_lowercase();
    let chooses_rows = |alias: &String| {
        recorded.join.contains_key(alias) && filter.contains(&alias.to_lowercase())
    };
    let was_read = |table: &String| {
        let mut read = recorded.side_snapshots.keys().cloned().chain([searched.to_string()]);
        read.any(|it| it.eq_ignore_ascii_case(table))
    };
    let [asked, recorded] = [request, recorded].map(|request| {
        let mut request = request.clone().without_counts();
        request.join.retain(|alias, _| chooses_rows(alias));
        request.side_snapshots.retain(|table, _| was_read(table));
        (request.select, request.explain) = (None, false);
        SearchRequest { deadline_ms: None, max_staleness_ms: None, ..request }
    });
    asked == recorded
}

/// Whether `choice` is a ref that has another snapshot in one of the tables whose `sides` answered.
async fn names_other_sides(
    choice: &Option<SnapshotChoice>,
    sides: SideSnapshots,
    searched: &TableName,
    client: &ApiClient,
) -> anyhow::Result<bool> {
    if !matches!(choice, Some(SnapshotChoice::Ref(name)) if name != MAIN_BRANCH) {
        return Ok(false);
    }
    let searched = searched.to_string();
    for (table, side) in sides.into_iter().filter(|it| !it.0.eq_ignore_ascii_case(&searched)) {
        let named = named_by(choice.clone(), &mut client.for_table(&table)).await?;
        if named.is_some() && named.map(SnapshotChoice::Exact) != side.map(|it| it.choice()) {
            return Ok(true);
        }
    }
    Ok(false)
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

/// Holds the rows of a repeat to those of its file.
pub struct Comparison {
    expected: Digest,
    written: Digest,
    scores: Scores,
}

impl Comparison {
    /// With the file of `source`, which has the `expected` rows.
    pub fn new(source: &Source, expected: Digest) -> anyhow::Result<Self> {
        let (written, scores) = (Digest::new(expected.has_scores), Scores::of_file(&source.path)?);
        Ok(Self { expected, written, scores })
    }

    pub fn add(&mut self, file: &str, position: u64, score: Option<f64>) -> anyhow::Result<()> {
        self.written.add(file, position, score);
        self.scores.compare(file, position, score)
    }

    pub fn add_all(&mut self, hits: &RecordBatch) -> anyhow::Result<()> {
        about(hits)?.try_for_each(|(score, file, position)| self.add(file, position, score))
    }

    pub fn check(self) -> anyhow::Result<()> {
        self.expected.check(self.written)?;
        self.scores.check()
    }
}

/// Stands for a set of a snapshot's rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Digest {
    /// Only fused scores are the same to the last bit. [`Scores`] compares the others.
    has_scores: bool,
    rows: u64,
    sum: u64,
}

impl Digest {
    fn new(has_scores: bool) -> Self {
        Self { has_scores, rows: 0, sum: 0 }
    }

    fn add(&mut self, file: &str, position: u64, score: Option<f64>) {
        let score = score.filter(|_| self.has_scores).map(f64::to_bits);
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one((file, position, score));
        (self.rows, self.sum) = (self.rows + 1, self.sum.wrapping_add(hash));
    }

    fn of_file(path: &Path, has_scores: bool) -> anyhow::Result<Self> {
        let mut digest = Self::new(has_scores);
        for hits in last_columns(path)? {
            about(&hits?)?.for_each(|(score, file, position)| digest.add(file, position, score));
        }
        Ok(digest)
    }

    /// Fails unless the `repeat` has the rows of this export.
    fn check(self, repeat: Self) -> anyhow::Result<()> {
        let cause = format!(
            "the repeat's {} rows are not the export's {}: the index was rebuilt since, the file \
             was edited, or an earlier release drew the edges of its windows or clips otherwise. A fused \
             ranking outlasts a rebuild only if it was first made with --exact",
            repeat.rows, self.rows
        );
        ensure!(self == repeat, exit::usage(cause));
        Ok(())
    }
}

/// Compares the score of each hit of a repeat with that in its export. Both have nearly the same order,
/// so it reads the file as the hits come.
struct Scores {
    unread: ParquetRecordBatchReader,
    unmatched: HashMap<(String, u64), f64>,
    differing: u64,
}

impl Scores {
    fn of_file(path: &Path) -> anyhow::Result<Self> {
        Ok(Self { unread: last_columns(path)?, unmatched: HashMap::new(), differing: 0 })
    }

    fn compare(&mut self, file: &str, position: u64, score: Option<f64>) -> anyhow::Result<()> {
        let Some(score) = score else { return Ok(()) };
        let address = (file.to_owned(), position);
        while !self.unmatched.contains_key(&address) {
            let Some(hits) = self.unread.next().transpose()? else { break };
            let entry = |(score, file, position): (Option<_>, &str, _)| {
                score.map(|score| ((file.into(), position), score))
            };
            self.unmatched.extend(about(&hits)?.filter_map(entry));
        }
        let is_near =
            |old: f64| old == score || (old - score).abs() <= ROUNDING * score.abs().max(1.0);
        self.differing += u64::from(!self.unmatched.remove(&address).is_some_and(is_near));
        Ok(())
    }

    fn check(&self) -> anyhow::Result<()> {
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
pub struct Chosen(HashMap<String, HashSet<u64>>);

impl Chosen {
    pub fn holds(&self, file: &str, position: u64) -> bool {
        self.0.get(file).is_some_and(|positions| positions.contains(&position))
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
    let (hits, farthest) = hits_of(file)?;
    let mut wide = SearchRequest { distinct_by: None, ..request.clone() };
    match &mut wide.clips {
        Some(clips) => clips.among = Some(hits.clone()),
        None => {
            vector.max_distance = Some(farthest + farthest.abs() * ROUNDING);
            wide.vector = Some(vector);
        }
    }
    let chosen =
        Chosen(hits.into_iter().map(|(file, it)| (file, it.into_iter().collect())).collect());
    Ok(Some((wide, chosen)))
}

/// The positions of the rows of a file that have a score, by data file, and the greatest score.
pub fn hits_of(file: &Path) -> anyhow::Result<(BTreeMap<String, Vec<u64>>, f64)> {
    let (mut rows, mut farthest) = (BTreeMap::<_, Vec<_>>::new(), f64::MIN);
    for batch in last_columns(file)? {
        for (score, file, position) in about(&batch?)? {
            let Some(score) = score else { continue };
            rows.entry(file.to_owned()).or_default().push(position);
            farthest = farthest.max(score);
        }
    }
    Ok((rows, farthest))
}

/// The place of `_score`, which `_file`, `_position` and perhaps `_clip` follow. Their names get more
/// underscores where the table has such columns.
fn place_of_score(schema: &Schema) -> anyhow::Result<usize> {
    let kinds: Vec<_> = schema.fields().iter().map(|field| field.data_type().clone()).collect();
    let about = [DataType::Float64, DataType::Utf8, DataType::Int64];
    let place = kinds.windows(about.len()).rposition(|it| it == about);
    let place = place.filter(|place| kinds.len() - place <= about.len() + 1);
    place.context("its last columns are not `_score`, `_file` and `_position`")
}

/// The score, file and position of each of `hits`.
fn about(hits: &RecordBatch) -> anyhow::Result<impl Iterator<Item = (Option<f64>, &str, u64)>> {
    let columns = &hits.columns()[place_of_score(hits.schema_ref())?..];
    let scores = columns[0].as_primitive::<Float64Type>();
    let files = columns[1].as_string::<i32>().iter().map(Option::unwrap_or_default);
    let positions = columns[2].as_primitive::<Int64Type>().values();
    Ok(izip!(scores, files, positions.iter().map(|position| *position as u64)))
}

/// Reads those three columns of a file.
fn last_columns(path: &Path) -> anyhow::Result<ParquetRecordBatchReader> {
    let file = std::fs::File::open(path)?;
    let metadata = ArrowReaderMetadata::try_new(footer_of(&file)?.into(), Default::default())?;
    let file = ParquetRecordBatchReaderBuilder::new_with_metadata(file, metadata);
    let first = place_of_score(file.schema())?;
    let about = ProjectionMask::roots(file.parquet_schema(), first..first + 3);
    Ok(file.with_projection(about).build()?)
}
