//! `lakepin verify`: the current version against the table itself. No node need be running.

mod full_scan;
mod live_rows;
mod probes;
mod recall;
mod survey;

use std::io::Write;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use indicatif::HumanCount;
use lakepin_blocks::ObjectId;
use lakepin_indexer::CheckShare;
use lakepin_lake::{Catalog, TableName};
use lakepin_query::api::{ErrorCode, SnapshotId};
use lakepin_version::{Index, VersionEntry, Versions};

use super::published::Published;
use super::spinner;
use crate::exit;
use crate::settings::Settings;
use recall::{PROMISED_RECALL, Recall, USUAL_QUERIES};

const MOST_PASSES: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Queries of each kind on each vector column. 0 leaves recall out
    #[arg(long, value_name = "N", default_value_t = USUAL_QUERIES, value_parser = clap::value_parser!(u16).range(..=1000))]
    queries: u16,
    /// Draws the queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Check only this part of the version, such as 3/20, and not its recall
    #[arg(long, value_name = "I/N", requires = "snapshot", conflicts_with_all = ["queries", "seed"])]
    part: Option<CheckShare>,
    /// The snapshot whose version the parts check
    #[arg(long, value_name = "ID", requires = "part", allow_negative_numbers = true)]
    snapshot: Option<i64>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct VerifyReport {
    snapshot: Option<SnapshotId>,
    /// Names the version of which a part was checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<ObjectId>,
    rows: u64,
    files: usize,
    segments: usize,
    objects: usize,
    bytes: u64,
    recall: Vec<Recall>,
    problems: Vec<String>,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let catalog = settings.connect().await?;
    let index = Index::load(&catalog, &args.table).await?;
    let unpublished = || ErrorCode::IndexBehind.because("no version is published yet");
    ensure!(index.state.current.is_some(), unpublished());

    let progress = spinner("{spinner} {msg} ({elapsed})");
    progress.set_message("checking coverage and checksums");
    let show = |done, all| {
        progress.set_message(format!("checking coverage and checksums: {done} of {all} files"))
    };
    let (checked, version) = match args.part.zip(args.snapshot) {
        Some((part, snapshot)) => {
            let version = version_of(&index, snapshot).await?;
            let report = lakepin_indexer::verify_part(&index, version, part, &show).await?;
            let is_trusted = report.lost.is_empty()
                || has_version(&Index::load(&catalog, &args.table).await?, version).await?;
            ensure!(
                is_trusted,
                "the version was replaced and cleaned up meanwhile: run all parts again"
            );
            (report, Some(version.root.id))
        }
        None => {
            let whole = async |index| check(&catalog, index, &show).await;
            (outlasting_expiry(&catalog, &args.table, whole).await?, None)
        }
    };
    let lakepin_indexer::Verification {
        snapshot_id,
        files,
        segments,
        rows,
        objects,
        bytes,
        mut problems,
        ..
    } = checked;
    let mut recall = Vec::new();
    if problems.is_empty() && args.queries > 0 && version.is_none() {
        progress.set_message("comparing searches with a full scan");
        let measure = async |queries: u16| {
            let stage = async |index: Index| {
                let version = Published::open(&index).await?;
                let version = version.with_context(unpublished)?;
                recall::measure(catalog.clone(), &version, queries.into(), args.seed).await
            };
            outlasting_expiry(&catalog, &args.table, stage).await
        };
        recall = recall::of_enough_queries(args.queries, measure).await?;
    }
    progress.finish_and_clear();

    let low = recall.iter().filter(|kind| kind.recall < PROMISED_RECALL);
    problems.extend(low.map(|kind| format!("recall is under {PROMISED_RECALL}: {kind}")));
    let snapshot = snapshot_id.map(SnapshotId);
    let report =
        VerifyReport { snapshot, version, rows, files, segments, objects, bytes, recall, problems };
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_text() };
    std::io::stdout().write_all(text.as_bytes())?;
    ensure!(report.problems.is_empty(), exit::check_failed("the index did not pass"));
    Ok(())
}

async fn version_of(index: &Index, snapshot: i64) -> anyhow::Result<VersionEntry> {
    let is_retained = index.table.metadata.snapshot_by_id(snapshot).is_some();
    ensure!(
        is_retained,
        ErrorCode::NotFound.because(format!("the table has no snapshot {snapshot}"))
    );
    let versions = Versions::load_what_is_left(&mut index.state.clone(), &index.store).await?;
    let lacking =
        || ErrorCode::IndexBehind.because(format!("snapshot {snapshot} has no version yet"));
    versions.entry(snapshot).with_context(lacking)
}

async fn has_version(index: &Index, version: VersionEntry) -> anyhow::Result<bool> {
    let versions = Versions::load_what_is_left(&mut index.state.clone(), &index.store).await?;
    Ok(index.state.current == Some(version) || versions.retained(&index.table).contains(&version))
}

/// Runs a `stage` on the current version, and again if it fails and that snapshot has expired.
async fn outlasting_expiry<T>(
    catalog: &Catalog,
    table: &TableName,
    stage: impl AsyncFn(Index) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut index = Index::load(catalog, table).await?;
    for _ in 0..MOST_PASSES {
        let snapshot_id = index.state.current.and_then(|entry| entry.snapshot_id);
        let error = match stage(index).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        index = Index::load(catalog, table).await?;
        if snapshot_id.is_none_or(|id| index.table.metadata.snapshot_by_id(id).is_some()) {
            return Err(error);
        }
    }
    let cause = "each indexed snapshot expired before it had been read: try at a quieter time";
    Err(ErrorCode::IndexBehind.because(cause).into())
}

/// Nothing keeps a version while it is checked. So a missing file counts as lost only if the index
/// still has the version, or if the next one names that file too.
async fn check(
    catalog: &Catalog,
    mut index: Index,
    show: &(dyn Fn(usize, usize) + Sync),
) -> anyhow::Result<lakepin_indexer::Verification> {
    let mut lost_before = Vec::new();
    for _ in 0..MOST_PASSES {
        let checked = index.state.current.context("no version is published")?;
        let report = lakepin_indexer::verify_part(&index, checked, CheckShare::WHOLE, show).await?;
        if report.lost.is_empty() || report.lost.iter().any(|it| lost_before.contains(it)) {
            return Ok(report);
        }
        index = Index::load(catalog, &index.table.name).await?;
        if has_version(&index, checked).await? {
            return Ok(report);
        }
        lost_before = report.lost;
    }
    bail!("each version was replaced and cleaned up before it had been read: try at a quieter time")
}

impl VerifyReport {
    fn to_text(&self) -> String {
        let Self { files, segments, objects, .. } = self;
        let (rows, bytes) = (HumanCount(self.rows), ByteSize(self.bytes));
        let mut lines = vec![
            ("snapshot", self.snapshot.map_or("none".to_owned(), |id| id.to_string())),
            ("coverage", format!("{rows} live rows of {files} files, in {segments} segments")),
            ("checksums", format!("{objects} index files of {bytes}")),
        ];
        lines.extend(self.version.map(|version| ("version", version.to_string())));
        lines.extend(self.recall.iter().map(|kind| ("recall@10", kind.to_string())));
        lines.extend(self.problems.iter().map(|problem| ("PROBLEM", problem.clone())));
        lines.extend(self.problems.is_empty().then(|| ("passed", String::new())));
        let line = |(label, text)| format!("{label:<9}  {text}").trim_end().to_owned() + "\n";
        lines.into_iter().map(line).collect()
    }
}
