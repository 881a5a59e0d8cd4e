//! `lakepin search`: a query from the shell.

mod batch;
mod client;
mod csv;
mod output;
mod query;
mod record;
mod vector_file;

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use lakepin_lake::TableName;
use lakepin_query::api::{AnswerBody, Priority, SearchRequest, SnapshotChoice};
use lakepin_query::limits::DEFAULT_HITS;
use tokio::task::spawn_blocking;

use crate::exit;
use crate::settings::Settings;
pub use client::Client;
use output::{Format, Output};
use record::Record;

const EXPORT_PAGE_HITS: u64 = 10_000;
const EXPORT_DEADLINE_MS: u64 = 60_000;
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
    /// or a filter for --like, and the other flags apply to each
    #[arg(long, value_name = "FILE", conflicts_with_all = ["all", "cursor", "request", "ranking"])]
    batch: Option<PathBuf>,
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
    query: query::Query,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let mut client = Client::new(&args.url, &args.table, args.retries, settings)?;
    if let Some(file) = &args.batch {
        let mut queries = batch::read(file, &args.query)?;
        let output = Output::create(args.format, args.output)?;
        if let (Some(name), Some(first)) = (args.keep, queries.values().next()) {
            let trial = SearchRequest { snapshot: first.snapshot.clone(), ..Default::default() };
            let kept = keep_snapshot(&trial, &mut client, &args.table, name, settings).await?;
            queries.values_mut().for_each(|query| query.snapshot = Some(kept.clone()));
        }
        return batch::run(queries, client, output).await;
    }
    let (mut request, extent) = match &args.repeat {
        Some(file) => repeated(file, &args.query, &mut client).await?,
        None => (args.query.request()?, if args.all { Extent::All } else { Extent::Page }),
    };
    let mut output = Output::create(args.format, args.output)?;
    ensure!(!args.all || request.limit != Some(0), exit::usage("--all needs a --limit above 0"));
    if let Some(name) = args.keep {
        let kept = keep_snapshot(&request, &mut client, &args.table, name, settings).await?;
        request.snapshot = Some(kept);
    }
    let limit = match extent {
        Extent::Page => request.limit.or(Some(DEFAULT_HITS as u64)),
        Extent::Best(hits) => Some(hits),
        Extent::All => None,
    };
    output.record(SearchRequest { limit, ..request.clone() });
    if extent != Extent::Page {
        request.limit.get_or_insert(EXPORT_PAGE_HITS);
        request.deadline_ms.get_or_insert(EXPORT_DEADLINE_MS);
        request.priority.get_or_insert(Priority::Bulk);
    }
    write_answer(request, client, output, extent).await
}

/// How much of a ranking is written.
#[derive(Clone, Copy, PartialEq)]
enum Extent {
    Page,
    Best(u64),
    All,
}

/// The query that an export records, with the `flags` applied.
async fn repeated(
    file: &Path,
    flags: &query::Query,
    client: &mut Client,
) -> anyhow::Result<(SearchRequest, Extent)> {
    let unreadable = exit::usage(format!("cannot repeat {}", file.display()));
    let Record { query, snapshot } = Record::read(file).context(unreadable)?;
    let request = flags.applied_to(query.clone())?;
    // A branch moves on, and a name that was released may be given again.
    if let (Some(recorded), true) = (snapshot, request.snapshot == query.snapshot) {
        let trial =
            SearchRequest { limit: Some(0), snapshot: query.snapshot, ..Default::default() };
        let is_same =
            client.answer(&trial).await?.snapshot.is_some_and(|now| now.id == recorded.id);
        let moved = format!("the recorded query no longer leads to snapshot {}", recorded.id);
        ensure!(is_same, exit::not_found(moved));
    }
    let extent = request.limit.map_or(Extent::All, Extent::Best);
    Ok((
        SearchRequest { limit: request.limit.map(|hits| hits.min(EXPORT_PAGE_HITS)), ..request },
        extent,
    ))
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

/// Tags the snapshot that would answer `request`, before an export can outlast it. A request that is
/// refused leaves no tag.
async fn keep_snapshot(
    request: &SearchRequest,
    client: &mut Client,
    table: &TableName,
    name: String,
    settings: &Settings,
) -> anyhow::Result<SnapshotChoice> {
    let catalog = settings.connect().await?;
    let trial = SearchRequest { limit: Some(0), count: false, facets: None, ..request.clone() };
    let snapshot = client.answer(&trial).await?.snapshot;
    let id = snapshot.context(exit::not_found("the table has no snapshot to keep"))?.id.0;
    lakepin_version::keep(&catalog, &catalog.load(table).await?, &name, Some(id)).await?;
    eprintln!("{}", super::keep::confirmation(id, &name));
    Ok(SnapshotChoice::Ref(name))
}

/// Prints one page as a table.
pub async fn print_table(request: SearchRequest, client: Client) -> anyhow::Result<()> {
    write_answer(request, client, Output::create(None, None)?, Extent::Page).await
}

async fn write_answer(
    mut request: SearchRequest,
    mut client: Client,
    mut output: Output,
    extent: Extent,
) -> anyhow::Result<()> {
    let progress = if extent != Extent::Page && !output.is_terminal() {
        super::spinner("{spinner} {human_pos} rows in {elapsed}")
    } else {
        ProgressBar::hidden()
    };

    let mut whole = AnswerBody::default();
    let mut hit_count = 0;
    let mut upcoming = Some(client.search(&request, output.media_type()).await?);
    while let Some(body) = upcoming.take() {
        let page_hits = request.limit.unwrap_or_default();
        let left = match extent {
            Extent::Page => 0,
            Extent::Best(hits) => hits.saturating_sub(hit_count + page_hits),
            Extent::All => u64::MAX,
        };
        request.cursor = if left > 0 { output.next_cursor(&body)? } else { None };
        request.limit = Some(page_hits.min(left));
        // The next page is fetched while this one is written.
        let media_type = output.media_type();
        let writing =
            spawn_blocking(move || output.write_page(body, None).map(|page| (page, output)));
        let fetched = match request.cursor {
            Some(_) => Some(client.search(&request, media_type).await),
            None => None,
        };
        let ((hits, mut page), written) = writing.await??;
        (output, upcoming) = (written, fetched.transpose()?);
        ensure!(!(left > 0 && page.truncated), exit::usage(CUT_OFF));
        hit_count += hits;
        progress.set_position(hit_count);
        whole.skipped.append(&mut page.skipped);
        whole = AnswerBody { skipped: whole.skipped, ..page };
    }
    output.finish()?;
    progress.finish_and_clear();
    eprint!("{}", summary(hit_count, &whole)?);
    ensure!(whole.skipped.is_empty(), exit::partial("the answer is partial"));
    Ok(())
}

/// All of an answer but its hits. It goes to standard error, so that pipes get only hits.
fn summary(hit_count: u64, answer: &AnswerBody) -> anyhow::Result<String> {
    let rows = |count: u64, groups: Option<u64>| match groups {
        Some(groups) => format!("{count} rows in {groups} groups"),
        None => count.to_string(),
    };
    let of_all = answer.count.map(|count| format!(" of {}", rows(count, answer.groups)));
    let of_all = of_all.unwrap_or_default();
    let mut lines = vec![match &answer.snapshot {
        Some(snapshot) => format!(
            "hits: {hit_count}{of_all}, from snapshot {} of {}",
            snapshot.id, snapshot.committed_at
        ),
        None => "hits: 0, since the table has no snapshot".to_owned(),
    }];
    for (column, facets) in answer.facets.iter().flatten() {
        let counts: Vec<_> = facets
            .iter()
            .map(|facet| format!("{} ({})", facet.value, rows(facet.count, facet.groups)))
            .collect();
        lines.push(format!("{column}: {}", counts.join(", ")));
    }
    for skipped in &answer.skipped {
        let name = skipped.segment.as_deref().or(skipped.file.as_deref()).unwrap_or_default();
        lines.push(format!("skipped {name}: {}", skipped.reason));
    }
    if let Some(explain) = &answer.explain {
        lines.push(serde_json::to_string_pretty(explain)?);
    }
    if answer.next_cursor.is_some() {
        lines.push("more remain: raise --limit, or use --all".to_owned());
    }
    if answer.truncated {
        lines.push("more rows match, but this ranking ends at 10,000 hits".to_owned());
    }
    Ok(lines.join("\n") + "\n")
}
