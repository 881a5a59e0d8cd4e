//! `lakepin search --batch`: many queries on one snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, anyhow, ensure};
use arrow::ipc::reader::StreamReader;
use bytes::Bytes;
use indicatif::ProgressBar;
use itertools::Itertools;
use lakepin_query::api::{
    AnswerBody, BatchRequest, ErrorCode, Priority, QueryError, SearchRequest, SideNames,
    SnapshotChoice, SnapshotName,
};
use lakepin_query::limits::BATCH_QUERIES;
use lakepin_query::limits::DEFAULT_STALENESS_MS;
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::task::block_in_place;

use super::client::BlockingBody;
use super::output::{Output, from_metadata};
use super::summary::{self, MORE_REMAIN};
use super::{ApiClient, EXPORT_DEADLINE_MS, EXPORT_PAGE_HITS, groups};
use crate::exit;
use crate::http::{ARROW_STREAM, RESUME_HEADER};

/// What one request holds, which is within a node's limit.
const REQUEST_BYTES: usize = 32 << 20;
/// With `--all`, most queries should end on their first page, and many should still share their reads.
const FIRST_PAGE_HITS: u64 = 500;
const GROUPS_BESIDE_HITS: &str = "some queries ask for groups and others for hits, which only \
    --format json can hold together";

/// The `snapshot` on which the `queries` agree. It fails if they cannot run as one batch.
pub fn snapshot_of(
    queries: &BTreeMap<usize, SearchRequest>,
    all: bool,
) -> anyhow::Result<Option<SnapshotChoice>> {
    let snapshot = queries.values().next().and_then(|query| query.snapshot.clone());
    let is_one = queries.values().all(|query| query.snapshot == snapshot);
    ensure!(is_one, exit::usage("a batch runs on one snapshot: name it with a flag"));
    let is_empty = |query: &SearchRequest| all && query.limit == Some(0);
    ensure!(!queries.values().any(is_empty), exit::usage(super::ALL_NEEDS_HITS));
    Ok(snapshot)
}

/// What is written of each query.
#[derive(Clone, Copy, PartialEq)]
pub enum BatchExtent {
    FirstPage,
    AllPages,
    Groups,
}

/// It fails if some `queries` would write groups, and others hits.
pub fn extent_of(
    queries: &BTreeMap<usize, SearchRequest>,
    all: bool,
    output: &Output,
) -> anyhow::Result<BatchExtent> {
    if all || output.has_whole_answers() {
        return Ok(if all { BatchExtent::AllPages } else { BatchExtent::FirstPage });
    }
    let grouped: BTreeSet<bool> = queries.values().map(groups::are_the_output).try_collect()?;
    ensure!(grouped.len() <= 1, exit::usage(GROUPS_BESIDE_HITS));
    Ok(if grouped.contains(&true) { BatchExtent::Groups } else { BatchExtent::FirstPage })
}

/// Writes each query's hits as they come, or in the end all groups. If none is answered, the output of
/// hits gets the `columns` of that request. If it `is_kept`, its queries name all that they may read.
pub async fn run(
    queries: BTreeMap<usize, SearchRequest>,
    extent: BatchExtent,
    is_kept: bool,
    columns: SearchRequest,
    mut client: ApiClient,
    output: Output,
) -> anyhow::Result<()> {
    let snapshot = snapshot_of(&queries, extent == BatchExtent::AllPages)?;
    // All run on one snapshot, so the strictest bound holds.
    let bounds = queries.values().map(|query| query.max_staleness_ms);
    let max_staleness_ms = bounds.min_by_key(|ms| ms.unwrap_or(DEFAULT_STALENESS_MS)).flatten();
    let encode = |query: &SearchRequest| {
        let limit = match extent {
            BatchExtent::FirstPage => query.limit,
            BatchExtent::AllPages => query.limit.or(Some(FIRST_PAGE_HITS)),
            BatchExtent::Groups => Some(0),
        };
        to_raw_value(&SearchRequest {
            snapshot: None,
            max_staleness_ms: None,
            limit,
            ..query.clone()
        })
    };
    let pending = queries.iter().map(|(index, query)| Ok((*index, encode(query)?)));
    let pending: BTreeMap<_, _> = pending.collect::<serde_json::Result<_>>()?;
    let progress = match output.is_terminal() {
        true => ProgressBar::hidden(),
        false => {
            crate::commands::spinner("{wide_bar} {human_pos} of {human_len} queries, {eta} left")
        }
    };
    progress.set_length(pending.len() as u64);
    let request = BatchRequest {
        queries: Vec::new(),
        snapshot,
        side_snapshots: Default::default(),
        max_staleness_ms,
        now: None,
        resume: None,
    };
    let mut batch = BatchReader {
        queries,
        pending,
        request,
        extent,
        is_kept,
        output,
        progress,
        outcome: BatchOutcome::default(),
    };

    let mut failures = 0;
    while !batch.pending.is_empty() {
        let unsettled = batch.pending.len();
        let sent = batch.send(&mut client).await;
        if batch.pending.len() < unsettled {
            failures = 0;
        }
        let Err(error) = sent else { continue };
        match client.prepare_retry(error, &mut failures).await {
            Err(error) if exit::is_worth_a_retry(&error) && batch.progress.position() > 0 => {
                batch.give_up(&error);
            }
            retried => retried?,
        }
    }
    if batch.outcome.notes.is_empty() && batch.media_type() == ARROW_STREAM {
        match client.search(&columns, ARROW_STREAM).await {
            Ok(body) => _ = batch.output.write_page(body, Some(0))?,
            Err(error) if batch.outcome.faults.is_empty() => return Err(error),
            // Each query's own error says more.
            Err(_) => {}
        }
    }
    batch.finish()
}

struct BatchReader {
    /// By their line in the file, from 0.
    queries: BTreeMap<usize, SearchRequest>,
    /// Those that still lack an answer, as they are sent.
    pending: BTreeMap<usize, Box<RawValue>>,
    request: BatchRequest,
    extent: BatchExtent,
    is_kept: bool,
    output: Output,
    progress: ProgressBar,
    outcome: BatchOutcome,
}

#[derive(Default)]
struct BatchOutcome {
    snapshot: Option<SnapshotName>,
    sides: SideNames,
    /// A line for each vector column that has vectors of several lengths.
    left_out: BTreeSet<String>,
    hits: u64,
    /// They wait for the end, since the type of a column of sums depends on all of them.
    groups: BTreeMap<usize, AnswerBody>,
    /// The counts, facets and plans that queries asked for.
    notes: BTreeMap<usize, Vec<String>>,
    /// The queries that have more hits than were written.
    unfinished: BTreeSet<usize>,
    /// What went wrong with each query that failed or is partial.
    faults: BTreeMap<usize, String>,
}

/// What a part of the response is: a query's answer, its error, or the end.
#[derive(Deserialize)]
struct PartHead {
    index: Option<usize>,
    error: Option<QueryError>,
}

impl BatchReader {
    fn media_type(&self) -> &'static str {
        if self.extent == BatchExtent::Groups {
            "application/json"
        } else {
            self.output.media_type()
        }
    }

    /// Sends as many of the pending queries as one request holds.
    async fn send(&mut self, client: &mut ApiClient) -> anyhow::Result<()> {
        let mut bytes = 0;
        let sent = self.pending.iter().take(BATCH_QUERIES).take_while(|(_, query)| {
            let has_room = bytes < REQUEST_BYTES;
            bytes += query.get().len();
            has_room
        });
        let lines: Vec<usize>;
        (lines, self.request.queries) = sent.map(|(line, query)| (*line, query.clone())).unzip();
        let media_type = self.media_type();
        let response = client.post("batch", &self.request, media_type).await?;
        let resume = response.headers().get(RESUME_HEADER).and_then(|it| it.to_str().ok());
        let mut resume = resume.map(str::to_owned);
        let mut parts = BufReader::new(BlockingBody::new(response));
        let mut outcome = Ok(());
        loop {
            let part = block_in_place(|| next_part(&mut parts, media_type));
            let cut_off =
                |cause| ErrorCode::Overloaded.because(format!("the answer ended early: {cause}"));
            let (PartHead { index, error }, body) = part.map_err(cut_off)?;
            let Some(index) = index else { return outcome };
            let line = *lines.get(index).context("the answer is not lakepin's")?;
            match error.map(|error| anyhow!(error)) {
                Some(error) if exit::is_worth_a_retry(&error) => {
                    self.outcome.faults.insert(line, error.to_string());
                    outcome = Err(error.context(format!("line {}", line + 1)));
                    continue;
                }
                Some(error) => _ = self.outcome.faults.insert(line, error.to_string()),
                None => {
                    self.outcome.faults.remove(&line);
                    self.request.resume = resume.take().or(self.request.resume.take());
                    self.write(line, body, client).await?;
                }
            }
            self.pending.remove(&line);
            self.progress.inc(1);
        }
    }

    /// Lists the pending queries as failed, each with its own last error if it had one.
    fn give_up(&mut self, error: &anyhow::Error) {
        for line in std::mem::take(&mut self.pending).into_keys() {
            self.outcome.faults.entry(line).or_insert_with(|| format!("{error:#}"));
            self.progress.inc(1);
        }
    }

    async fn write(
        &mut self,
        line: usize,
        body: Bytes,
        client: &mut ApiClient,
    ) -> anyhow::Result<()> {
        let (mut hits, mut answer) = match self.extent {
            BatchExtent::Groups => (0, self.take_groups(line, &body)?),
            _ => block_in_place(|| self.output.write_page(body, Some(line)))?,
        };
        let all = self.extent == BatchExtent::AllPages;
        let (mut later, may_shrink) = (None, self.queries[&line].limit.is_none());
        while all && answer.next_cursor.is_some() {
            let request = later.get_or_insert_with(|| self.later_page(line));
            request.cursor = answer.next_cursor.take();
            match super::page(request, client, self.output.media_type(), may_shrink).await {
                Ok(body) => {
                    let (more, page) = block_in_place(|| self.output.write_page(body, Some(line)))?;
                    (hits, answer) = (hits + more, summary::followed_by(answer, page));
                }
                Err(error) => {
                    self.outcome
                        .faults
                        .insert(line, format!("it ends after {hits} hits: {error:#}"));
                }
            }
        }
        if all && answer.truncated {
            self.outcome.faults.insert(line, super::CUT_OFF.to_owned());
        } else if answer.next_cursor.is_some() && hits > 0 || answer.truncated {
            self.outcome.unfinished.insert(line);
        }
        self.outcome.notes.insert(line, summary::describe_in_batch(hits, &answer)?);
        self.outcome.left_out.extend(answer.left_out.as_ref().map(summary::left_out));
        let AnswerBody { snapshot, side_snapshots, skipped, .. } = answer;
        let is_named = |(table, side): (&String, &Option<SnapshotName>)| {
            *side == snapshot || self.queries[&line].side_snapshots.contains_key(table)
        };
        ensure!(
            !self.is_kept || side_snapshots.iter().all(is_named),
            "line {} read a table that could not be searched when the others were kept",
            line + 1
        );
        self.outcome.sides.extend(side_snapshots);
        let is_same = self.outcome.snapshot.is_none() || self.outcome.snapshot == snapshot;
        ensure!(is_same, "the batch's queries were read with different snapshots or schemas");
        self.outcome.snapshot = snapshot;
        self.outcome.hits += hits;
        let partial = skipped.first().map(|skipped| format!("it is partial: {}", skipped.reason));
        self.outcome.faults.extend(partial.map(|fault| (line, fault)));
        Ok(())
    }

    /// Keeps the groups of an answer, and gives the rest of it.
    fn take_groups(&mut self, line: usize, body: &[u8]) -> anyhow::Result<AnswerBody> {
        let mut answer: AnswerBody = serde_json::from_slice(body)?;
        let groups = AnswerBody {
            snapshot: answer.snapshot.clone(),
            aggregates: answer.aggregates.take(),
            aggregate_types: std::mem::take(&mut answer.aggregate_types),
            ..AnswerBody::default()
        };
        self.outcome.groups.insert(line, groups);
        Ok(answer)
    }

    fn later_page(&self, line: usize) -> SearchRequest {
        let first = self.queries[&line].clone();
        SearchRequest {
            snapshot: None,
            limit: first.limit.or(Some(EXPORT_PAGE_HITS)),
            deadline_ms: first.deadline_ms.or(Some(EXPORT_DEADLINE_MS)),
            priority: Some(Priority::Bulk),
            ..first.without_counts()
        }
    }

    fn finish(mut self) -> anyhow::Result<()> {
        let BatchOutcome { snapshot, sides, left_out, hits, groups, notes, unfinished, faults } =
            self.outcome;
        let answers = groups.iter().map(|(line, answer)| (*line, &self.queries[line], answer));
        let amount = match self.extent {
            BatchExtent::Groups => format!("groups: {}", self.output.write_groups_of_all(answers)?),
            _ => format!("hits: {hits}"),
        };
        self.output.finish()?;
        self.progress.finish_and_clear();
        let from = snapshot.map(|it| format!(", from snapshot {} of {}", it.id, it.committed_at));
        eprintln!("{amount} for {} queries{}", self.progress.position(), from.unwrap_or_default());
        summary::sides(&sides).chain(left_out).for_each(|line| eprintln!("{line}"));
        for (line, notes) in &notes {
            notes.iter().for_each(|note| eprintln!("line {}: {note}", line + 1));
        }
        if let Some(first) = unfinished.first() {
            let (queries, line) = (unfinished.len(), first + 1);
            eprintln!("more remain for {queries} queries, first on line {line}: {MORE_REMAIN}");
        }
        for (line, fault) in &faults {
            eprintln!("line {}: {fault}", line + 1);
        }
        ensure!(
            faults.is_empty(),
            exit::partial(format!("queries without a whole answer: {}", faults.len()))
        );
        Ok(())
    }
}

/// The next line of JSON, or the next Arrow stream.
fn next_part(parts: &mut impl BufRead, media_type: &str) -> anyhow::Result<(PartHead, Bytes)> {
    let mut bytes = Vec::new();
    let head = if media_type == ARROW_STREAM {
        let mut batches = StreamReader::try_new(Copying(parts, &mut bytes), None)?;
        batches.try_for_each(|batch| batch.map(drop))?;
        from_metadata(batches.schema().metadata.clone())?
    } else {
        parts.read_until(b'\n', &mut bytes)?;
        serde_json::from_slice(&bytes)?
    };
    Ok((head, bytes.into()))
}

/// Keeps a copy of what is read.
struct Copying<'a, R>(R, &'a mut Vec<u8>);

impl<R: Read> Read for Copying<'_, R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into).inspect(|count| self.1.extend(&into[..*count]))
    }
}
