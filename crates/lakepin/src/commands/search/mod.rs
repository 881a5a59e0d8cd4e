//! `lakepin search`: a query from the shell.

mod batch;
mod batch_file;
mod client;
mod csv;
mod csv_rows;
mod draft;
mod groups;
pub mod mine;
mod output;
mod query;
mod record;
mod repeat;
mod summary;
mod sweeper;
mod trust;
mod vector_file;

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytes::Bytes;
use indicatif::ProgressBar;
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_query::api::{
    AnswerBody, ErrorCode, Priority, QueryError, Reading, SearchRequest, SideNames, SnapshotChoice,
    SnapshotId, SnapshotName,
};
use lakepin_query::limits::DEFAULT_HITS;
use tokio::task::spawn_blocking;

use crate::commands::column_list::{ColumnList, names};
use crate::exit;
use crate::settings::Settings;
pub use client::ApiClient;
use groups::GroupRows;
use output::{Format, Output};

const EXPORT_PAGE_HITS: u64 = 10_000;
const EXPORT_DEADLINE_MS: u64 = 60_000;
const KEEP_TRIES: usize = 3;
const ALL_NEEDS_HITS: &str = "--all needs a --limit above 0";
const CUT_OFF: &str = "more rows match than the 10,000 at which this ranking ends. \
    Set --max-distance, narrow --filter, or ask for the best 10,000 with --limit and without --all";

#[derive(clap::Args)]
#[group(id = "search")]
pub struct Args {
    /// namespace.table
    table: TableName,
    /// Query nodes. After a failure the next is tried
    #[arg(long, value_name = "URL,…", value_delimiter = ',', default_value = super::DEFAULT_ADDRESS)]
    url: Vec<String>,
    /// How often to try again after a failure that may pass
    #[arg(long, value_name = "N", default_value_t = 3)]
    retries: u32,
    /// Fetch every page of one snapshot. --limit is then the size of a page
    #[arg(long)]
    all: bool,
    /// Run the queries in this file on one snapshot, or - for standard input. A line is a JSON request
    /// or a filter for --like. A .csv file holds the keys of examples, and a .npy file a vector a row.
    /// The other flags apply to each query
    #[arg(long, value_name = "FILE", conflicts_with_all = ["cursor", "request", "ranking"])]
    batch: Option<PathBuf>,
    /// Read --batch as CSV, and pick each example by these columns [default: all in its header]
    #[arg(long, value_name = "COL,…", requires = "batch")]
    batch_key: Option<Vec<ColumnList>>,
    /// Run the query that this exported Parquet file records, on its snapshot. Flags replace its fields
    #[arg(long, value_name = "FILE", conflicts_with_all = ["all", "batch", "request"])]
    repeat: Option<PathBuf>,
    /// [default: by the extension of --output, or else table]
    #[arg(long, value_name = "FORMAT")]
    format: Option<Format>,
    /// Write to this file, which appears only when it is whole
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Keep the snapshot that answers under this name, for --ref. It needs --catalog
    #[arg(long, value_name = "NAME", conflicts_with = "cursor")]
    keep: Option<String>,
    #[command(flatten)]
    query: query::QueryArgs,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let (name, searched) = (args.keep.clone(), args.table.to_string());
    let mut sides = search(args, settings).await?;
    sides.remove(&searched);
    // Only the answers show which tables the subqueries read. Until now, their pages had those pinned.
    for (table, snapshot) in sides {
        let (Some(name), Some(SnapshotName { id, .. })) = (&name, snapshot) else { continue };
        let catalog = settings.connect().await?;
        let loaded = catalog.load(&table.parse().map_err(anyhow::Error::msg)?).await?;
        let kept = lakepin_version::keep(&catalog, &loaded, name, Some(id.0)).await;
        kept.with_context(|| format!("cannot keep snapshot {id} of {table}"))?;
        eprintln!("{table}: kept snapshot {id} as {name}, for --side-snapshot {table}={name}");
    }
    Ok(())
}

async fn search(args: Args, settings: &Settings) -> anyhow::Result<SideNames> {
    let mut client = ApiClient::new(&args.url, &args.table, args.retries, settings)?;
    if let Some(file) = &args.batch {
        let mut queries = batch_file::read(file, names(&args.batch_key), &args.query)?;
        let output = Output::create(args.format, args.output)?;
        if let Some(name) = args.keep.filter(|_| !queries.is_empty()) {
            let snapshot = batch::snapshot_of(&queries, args.all)?;
            let trial = SearchRequest { snapshot, ..Default::default() };
            let kept = keep_snapshot(&trial, &mut client, &args.table, name, settings).await?;
            queries.values_mut().for_each(|query| kept.apply_to(query));
        }
        return batch::run(queries, args.all, args.query.columns(), client, output).await;
    }
    let (mut request, recorded) = match &args.repeat {
        Some(file) => repeat::repeated(file, &args.query, &mut client).await?,
        None => (args.query.request()?, None),
    };
    let mut extent = match args.repeat {
        Some(_) => request.limit.map_or(OutputExtent::All, OutputExtent::Best),
        None if args.all => OutputExtent::All,
        None => OutputExtent::Page,
    };
    let page_hits = recorded.and_then(|it| it.page_rows).unwrap_or(EXPORT_PAGE_HITS);
    if let OutputExtent::Best(hits) = extent {
        request.limit = Some(hits.min(page_hits));
    }
    let mut output = Output::create(args.format, args.output)?;
    let export = args.repeat.zip(recorded.and_then(|it| it.rows));
    if let Some((file, rows)) = &export {
        output.expect_rows(*rows, repeat::Scores::of_file(file)?);
    }
    ensure!(!args.all || request.limit != Some(0), exit::usage(ALL_NEEDS_HITS));
    if let Some(name) = args.keep {
        let kept = keep_snapshot(&request, &mut client, &args.table, name, settings).await?;
        kept.apply_to(&mut request);
    }
    let wants_hits = request.limit.map_or(request.select.is_some(), |hits| hits > 0)
        || extent != OutputExtent::Page;
    if request.has_aggregates() && !wants_hits && !output.has_whole_answers() {
        return write_groups(SearchRequest { limit: Some(0), ..request }, client, output).await;
    }
    let limit = match extent {
        OutputExtent::Page => request.limit.or(Some(DEFAULT_HITS as u64)),
        OutputExtent::Best(hits) => Some(hits),
        OutputExtent::All => None,
    };
    if extent != OutputExtent::Page {
        request.limit.get_or_insert(page_hits);
    }
    output.record(SearchRequest { limit, ..request.clone() }, request.limit.or(limit));
    // Only a bulk query within a distance is sure to find what its repeat will.
    if extent != OutputExtent::Page || (output.is_repeatable() && request.has_max_distance()) {
        request.deadline_ms.get_or_insert(EXPORT_DEADLINE_MS);
        request.priority.get_or_insert(Priority::Bulk);
    }
    if let Some((file, rows)) = export
        && let Some((wide, chosen)) =
            repeat::widened(&request, limit, &file, rows, &mut client).await?
    {
        (request, extent) =
            (SearchRequest { limit: Some(EXPORT_PAGE_HITS), ..wide }, OutputExtent::All);
        output.write_only(chosen);
    }
    write_answer(request, client, output, extent, recorded).await
}

/// How much of a ranking is written.
#[derive(Clone, Copy, PartialEq)]
enum OutputExtent {
    Page,
    Best(u64),
    All,
}

/// A file's bytes, or for `-` those of standard input, without a byte order mark.
fn read_input(file: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if file == "-" {
        io::stdin().read_to_end(&mut bytes)?;
    } else {
        bytes = std::fs::read(file)?;
    }
    Ok(lakepin_query::api::without_byte_order_mark(&bytes).to_vec())
}

/// A snapshot that was just kept, and the schema that a query would have read it with before.
struct JustKept {
    name: String,
    schema_id: i32,
}

impl JustKept {
    fn apply_to(&self, request: &mut SearchRequest) {
        request.snapshot = Some(SnapshotChoice::Ref(self.name.clone()));
        request.reading.get_or_insert(Reading::of_schema(self.schema_id));
    }
}

/// Tags the snapshot that would answer `request`, before an export can outlast it. A request that is
/// refused leaves no tag.
async fn keep_snapshot(
    request: &SearchRequest,
    client: &mut ApiClient,
    table: &TableName,
    name: String,
    settings: &Settings,
) -> anyhow::Result<JustKept> {
    ensure!(request.cursor.is_none(), exit::usage("--keep cannot go with a cursor"));
    let catalog = settings.connect().await?;
    let trial = SearchRequest { limit: Some(0), ..request.clone().without_counts() };
    let (table, snapshot) = tag_served(&trial, client, &catalog, table, &name).await?;
    let (id, schema_id) = (snapshot.id.0, snapshot.schema_id);
    eprintln!("{}", super::keep::confirmation(id, &name));
    let own_schema = table.metadata.snapshot_by_id(id).and_then(|kept| kept.schema_id());
    if own_schema.is_some_and(|own| own != schema_id) {
        eprintln!(
            "the table's columns have changed since that snapshot: --ref names them as they were \
             then, and --repeat as they are now"
        );
    }
    Ok(JustKept { name, schema_id })
}

/// Expiry can take the served snapshot while the next is being indexed. Unless `trial` names that very
/// one, this then waits for the next.
async fn tag_served(
    trial: &SearchRequest,
    client: &mut ApiClient,
    catalog: &Catalog,
    table: &TableName,
    name: &str,
) -> anyhow::Result<(Table, SnapshotName)> {
    let takes_any = matches!(trial.snapshot, None | Some(SnapshotChoice::AtLeast(_)));
    for _ in 0..KEEP_TRIES {
        let served = client.answer(trial).await?.snapshot;
        let served = served.context(exit::not_found("the table has no snapshot to keep"))?;
        let before = catalog.load(table).await?;
        let error = match lakepin_version::keep(catalog, &before, name, Some(served.id.0)).await {
            Ok(_) => return Ok((before, served)),
            Err(error) => error,
        };
        let now = catalog.load(table).await?.metadata;
        let has_expired = now.snapshot_by_id(served.id.0).is_none();
        let head = now.current_snapshot_id().filter(|_| takes_any && has_expired).ok_or(error)?;
        let snapshot = Some(SnapshotChoice::AtLeast(SnapshotId(head)));
        client.answer(&SearchRequest { snapshot, ..trial.clone() }).await?;
    }
    let cause = "each snapshot that was served had expired before it could be kept";
    Err(ErrorCode::IndexBehind.because(cause).into())
}

/// Prints one page as a table.
pub async fn print_table(request: SearchRequest, client: ApiClient) -> anyhow::Result<()> {
    write_answer(request, client, Output::create(None, None)?, OutputExtent::Page, None)
        .await
        .map(drop)
}

/// No flag sets the size of a repeat's pages, so they shrink until they fit.
async fn page(
    request: &mut SearchRequest,
    client: &mut ApiClient,
    media_type: &str,
    is_repeat: bool,
) -> anyhow::Result<Bytes> {
    loop {
        match client.search(request, media_type).await {
            Err(error)
                if is_repeat
                    && request.limit > Some(1)
                    && has_code(&error, ErrorCode::TooLarge) =>
            {
                request.limit = request.limit.map(|hits| hits.div_ceil(4));
            }
            outcome => return outcome,
        }
    }
}

fn has_code(error: &anyhow::Error, code: ErrorCode) -> bool {
    error.downcast_ref::<QueryError>().is_some_and(|it| it.code == code)
}

async fn write_groups(
    request: SearchRequest,
    mut client: ApiClient,
    mut output: Output,
) -> anyhow::Result<SideNames> {
    let mut answer = client.answer(&request).await?;
    let aggregates = answer.aggregates.take().context("the answer has no groups")?;
    let groups = GroupRows::new(&request, &aggregates)?;
    output.write_groups(&groups, &answer)?;
    output.finish()?;
    eprint!("{}", summary::describe_groups(groups.count(), &answer)?);
    Ok(answer.side_snapshots)
}

async fn write_answer(
    mut request: SearchRequest,
    mut client: ApiClient,
    mut output: Output,
    extent: OutputExtent,
    recorded: Option<repeat::Recorded>,
) -> anyhow::Result<SideNames> {
    let is_repeat = recorded.is_some();
    let progress = if extent != OutputExtent::Page && !output.is_terminal() {
        super::spinner("{spinner} {human_pos} rows in {elapsed}")
    } else {
        ProgressBar::hidden()
    };

    let mut whole = AnswerBody::default();
    let mut hit_count = 0;
    let mut first = page(&mut request, &mut client, output.media_type(), is_repeat).await;
    // The ref of a repeat may have moved while the first page was on its way.
    if let Some(snapshot) = recorded.and_then(|it| it.snapshot)
        && repeat::leave_moved_ref(&mut request, snapshot, &mut client).await?
    {
        first = page(&mut request, &mut client, output.media_type(), is_repeat).await;
    }
    let mut upcoming = Some(first?);
    while let Some(body) = upcoming.take() {
        let page_hits = request.limit.unwrap_or_default();
        let left = match extent {
            OutputExtent::Page => 0,
            OutputExtent::Best(hits) => hits.saturating_sub(hit_count + page_hits),
            OutputExtent::All => u64::MAX,
        };
        request.cursor = if left > 0 { output.next_cursor(&body)? } else { None };
        request.limit = Some(page_hits.min(left));
        request = request.without_counts();
        // The next page is fetched while this one is written.
        let media_type = output.media_type();
        let writing =
            spawn_blocking(move || output.write_page(body, None).map(|page| (page, output)));
        let fetched = match request.cursor {
            Some(_) => Some(page(&mut request, &mut client, media_type, is_repeat).await),
            None => None,
        };
        let ((hits, answer), written) = writing.await??;
        (output, upcoming) = (written, fetched.transpose()?);
        ensure!(!(left > 0 && answer.truncated), exit::usage(CUT_OFF));
        hit_count += hits;
        progress.set_position(hit_count);
        whole = summary::followed_by(whole, answer);
    }
    output.finish()?;
    progress.finish_and_clear();
    eprint!("{}", summary::describe(hit_count, &whole)?);
    ensure!(whole.skipped.is_empty(), exit::partial("the answer is partial"));
    Ok(whole.side_snapshots)
}
