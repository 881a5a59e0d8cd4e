//! `lakepin search`: a query from the shell.

mod batch;
mod batch_file;
mod client;
mod csv_rows;
mod draft;
mod follow;
mod groups;
mod keeping;
pub mod mine;
mod output;
mod places;
mod query;
mod record;
mod repeat;
mod snapshot_text;
mod summary;
mod sweeper;
mod trust;
mod vector_file;

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use bytes::Bytes;
use indicatif::ProgressBar;
use lakepin_lake::TableName;
use lakepin_query::api::{AnswerBody, ErrorCode, Priority, QueryError, SearchRequest};
use lakepin_query::limits::DEFAULT_HITS;
use tokio::task::spawn_blocking;

use crate::commands::column_list::{ColumnList, names};
use crate::exit;
use crate::settings::Settings;
pub use client::ApiClient;
use groups::GroupRows;
use output::{Format, Output};
use places::{Places, Source};

const EXPORT_PAGE_HITS: u64 = 10_000;
const EXPORT_DEADLINE_MS: u64 = 60_000;
const KEEP_NEEDS_EXACT: &str = "--keep needs --exact for a fused ranking, whose scores would \
    otherwise change when the index merges";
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
    /// How often to try again after a failure that may pass. With --follow the default is 15, which takes a minute
    #[arg(long, value_name = "N", default_value_t = 3, default_value_if("follow", "true", "15"))]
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
    /// Write to this file, on disk or at a location such as s3://bucket/hits.parquet. It appears only when it is whole
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Keep the snapshot that answers, and those that its subqueries read, under this name, for --ref. It needs --catalog
    #[arg(long, value_name = "NAME", conflicts_with = "cursor")]
    keep: Option<String>,
    /// Print all matches that are new --since a snapshot, and go on with each later commit until stopped.
    /// --limit is then the size of a page
    #[arg(long, conflicts_with_all = ["batch", "repeat", "output", "keep"])]
    follow: bool,
    #[command(flatten)]
    query: query::QueryArgs,
}

pub async fn run(mut args: Args, settings: &Settings) -> anyhow::Result<()> {
    let mut client = ApiClient::new(&args.url, &args.table, args.retries, settings)?;
    args.query.find_tags(&client).await?;
    let places = Places { settings, table: &args.table };
    if args.follow {
        let output = Output::create(args.format, None, args.retries, places)?;
        return follow::run(args.query.request(&args.table)?, client, output).await;
    }
    if let Some(file) = &args.batch {
        let mut queries = batch_file::read(file, names(&args.batch_key), &args.query, &args.table)?;
        let output = Output::create(args.format, args.output, args.retries, places)?;
        let extent = batch::extent_of(&queries, args.all, &output)?;
        if let Some(name) = args.keep.as_ref().filter(|_| !queries.is_empty()) {
            batch::snapshot_of(&queries, args.all)?;
            let (queries, catalog) = (queries.values_mut().collect(), settings.connect().await?);
            keeping::keep(queries, &args.table, name, &mut client, &catalog).await?;
        }
        let (columns, is_kept) = (args.query.columns(), args.keep.is_some());
        return batch::run(queries, extent, is_kept, columns, client, output).await;
    }
    let source = match &args.repeat {
        Some(file) => Some(Source::open(file, places).await?),
        None => None,
    };
    let (mut request, recorded, chosen_sides) = match &source {
        Some(source) => {
            let record = repeat::record_of(source, false)?;
            repeat::repeated(source, record, &args.query, &args.table, &mut client).await?
        }
        None => {
            let request = args.query.request(&args.table)?;
            let chosen_sides = request.side_snapshots.keys().cloned().collect();
            (request, None, chosen_sides)
        }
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
    let mut output = Output::create(args.format, args.output, args.retries, places)?;
    let export = source.zip(recorded.and_then(|it| it.rows));
    if let Some((source, rows)) = &export {
        output.expect_rows(repeat::Comparison::new(source, *rows)?);
    }
    ensure!(!args.all || request.limit != Some(0), exit::usage(ALL_NEEDS_HITS));
    if extent != OutputExtent::Page {
        request.deadline_ms.get_or_insert(EXPORT_DEADLINE_MS);
    }
    let writes_groups = extent == OutputExtent::Page
        && !output.has_whole_answers()
        && groups::are_the_output(&request)?;
    if let Some(name) = &args.keep {
        ensure!(!output.is_repeatable() || may_be_kept(&request), exit::usage(KEEP_NEEDS_EXACT));
        let catalog = settings.connect().await?;
        keeping::keep(vec![&mut request], &args.table, name, &mut client, &catalog).await?;
    }
    if writes_groups {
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
    let query = SearchRequest { limit, ..request.clone() };
    output.record(args.table, query, request.limit.or(limit), chosen_sides);
    // Only a bulk query within a distance is sure to find what its repeat will.
    if extent != OutputExtent::Page || (output.is_repeatable() && request.has_max_distance()) {
        request.deadline_ms.get_or_insert(EXPORT_DEADLINE_MS);
        request.priority.get_or_insert(Priority::Bulk);
    }
    if let Some((source, rows)) = &export
        && let Some((wide, chosen)) =
            repeat::widened(&request, limit, &source.path, *rows, &mut client).await?
    {
        (request, extent) =
            (SearchRequest { limit: Some(EXPORT_PAGE_HITS), ..wide }, OutputExtent::All);
        output.write_only(chosen);
    }
    write_answer(request, client, output, extent, recorded).await
}

/// Whether a kept snapshot is enough to repeat `request`.
fn may_be_kept(request: &SearchRequest) -> bool {
    request.rank.is_none() || !record::is_approximate(request)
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

/// Prints one page as a table.
pub async fn print_table(request: SearchRequest, client: ApiClient) -> anyhow::Result<()> {
    write_answer(request, client, Output::standard(Format::Table), OutputExtent::Page, None).await
}

/// A page whose size no flag has set `may_shrink` until it fits.
async fn page(
    request: &mut SearchRequest,
    client: &mut ApiClient,
    media_type: &str,
    may_shrink: bool,
) -> anyhow::Result<Bytes> {
    loop {
        match client.search(request, media_type).await {
            Err(error)
                if may_shrink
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
) -> anyhow::Result<()> {
    let mut answer = client.answer(&request).await?;
    let groups = GroupRows::new(&request, &answer)?;
    let count = groups.count();
    output.write_groups(&groups, &answer)?;
    output.finish()?;
    answer.aggregates = None;
    eprint!("{}", summary::describe_groups(count, &answer)?);
    Ok(())
}

async fn write_answer(
    mut request: SearchRequest,
    mut client: ApiClient,
    mut output: Output,
    extent: OutputExtent,
    recorded: Option<repeat::Recorded>,
) -> anyhow::Result<()> {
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
    Ok(())
}
