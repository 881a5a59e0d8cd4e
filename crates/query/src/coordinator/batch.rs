//! Many queries on one index version, for less work than one by one.
//!
//! The example rows of thousands of queries are looked up in a few calls. The queries are then sorted
//! by where their examples lie, and run in groups. A group fetches its rows together, so neighbours
//! share requests to the store and decoded pages. A group works ahead of the batch's reader only while
//! the node has memory to spare for its lines.

use std::ops::ControlFlow;
use std::panic::resume_unwind;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use foldhash::HashMap;
use futures::channel::mpsc;
use futures::{FutureExt, SinkExt, Stream, StreamExt, stream};
use itertools::Itertools;
use lakepin_segment::Address;
use parking_lot::Mutex;
use serde_json::value::RawValue;
use tokio::sync::{OwnedSemaphorePermit, RwLock, Semaphore};
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::cursor::PagingProgress;
use super::lots::lots;
use super::plan::{Plan, RankBy, context_of, is_short};
use super::prompt::{BatchPrompts, Prompts};
use super::query::Query;
use super::remedy::with_remedy;
use super::repeats::{Doubt, RepeatedTables};
use super::resume::Resume;
use super::shared::{Examples, GroupMember};
use super::sides::Sides;
use super::source::{Source, Wanted};
use super::together::look_up_examples;
use super::{
    Arrival, BRIEF_HITS, DEFAULT_DEADLINE_MS, deadline_of, freshness_of, named_sides, subqueries,
};
use crate::activity::{Asks, QueryRecord};
use crate::admission::Reservation;
use crate::answer::Encoding;
use crate::api::{
    BatchLine, BatchRequest, ErrorCode, Priority, QueryError, QueryRequest, SearchRequest,
    SnapshotChoice, parse_body, without_panic,
};
use crate::failure::Result;
use crate::follow::{ASK_EVERY, Staleness};
use crate::limits::{self, DEFAULT_HITS};
use crate::node::Node;

/// How many queries are sorted together.
const SORTED_QUERIES: usize = 8_192;
/// A group holds queries that fetch about this many rows in all.
const GROUP_ROWS: usize = 8_192;
/// What a query fetches beside its hits, to score them.
const SPARE_ROWS: usize = 22;
/// While one group waits for the store, the others search.
const GROUPS_AT_ONCE: usize = 4;
/// The lines that may wait for the reader. It may ask for a hit's next page before it reads on, and
/// the largest page needs most of what one client may hold.
const AHEAD_BYTES: usize = 32 << 20;
/// A query's time counts from when its group starts it.
const QUERY_DEADLINE_MS: u64 = 30_000;
/// A group may have to wait for the groups before it, however long those take.
const GROUP_PATIENCE: Duration = Duration::from_secs(24 * 3600);

/// What the other queries of a batch can cause.
const CROWDING: [ErrorCode; 2] = [ErrorCode::DeadlineExceeded, ErrorCode::Overloaded];

/// A query's place in the batch, and its request if that could be read.
type Member = (usize, std::result::Result<SearchRequest, QueryError>);

/// How one try of a query, at its place in the batch, has ended.
enum Tried {
    /// With its line, and the room for that to wait in if there was any.
    Line(usize, Bytes, Option<(OwnedSemaphorePermit, Reservation)>),
    Crowded(usize),
}

/// The queries that have no line after a run.
#[derive(Default)]
struct Left {
    /// They lacked time or memory in company.
    crowded: Vec<Arc<Member>>,
    /// The run stopped before their end.
    stopped: Vec<Arc<Member>>,
}

struct QueryBatch {
    node: Arc<Node>,
    /// The first version, on which the queries share their work.
    first: Source,
    /// That one, or the one that has taken its place.
    latest: Mutex<Source>,
    /// Where each query starts. It has the staleness of the batch's earlier requests.
    start: PagingProgress,
    /// All that its queries name.
    sides: Mutex<Sides>,
    now: DateTime<Utc>,
    record: Arc<QueryRecord>,
    encoding: Encoding,
    /// Queries share it for their first try, until their lines are read. A second try has it alone.
    turns: RwLock<()>,
    /// What is left of [`AHEAD_BYTES`].
    ahead: Arc<Semaphore>,
    prompts: BatchPrompts,
    doubt: Doubt,
}

impl Node {
    /// Takes a version of the table named `namespace.table`, and gives each [`BatchLine`] as it comes.
    /// The text beside them is the `resume` of a request that goes on with this batch.
    pub async fn batch(
        self: &Arc<Self>,
        table: &str,
        request: BatchRequest,
        Arrival { record, at, rights }: Arrival,
        encoding: Encoding,
    ) -> std::result::Result<(impl Stream<Item = Bytes> + use<>, String), QueryError> {
        let done = request.queries.len();
        record.describe(Asks::Batch(done));
        block_in_place(|| request.check_pairs())?;
        let resume = Resume::of(&request)?;
        let BatchRequest { queries, snapshot, side_snapshots, max_staleness_ms, now, .. } = request;
        let deadline = at + block_in_place(|| longest_wait(&queries));
        let freshness = freshness_of(max_staleness_ms, at)?;
        let late = |_| ErrorCode::DeadlineExceeded.because("the table was not found in time");
        let mut table =
            timeout_at(deadline, self.tables.table_named(table)).await.map_err(late)??;
        let mut repeated = block_in_place(|| repeated_by(&table.name, &queries));
        repeated.add(&table.name, None, &side_snapshots);
        let doubt = repeated.catch_up(self, &rights, deadline).await;
        let choice = resume.as_ref().map_or(snapshot, |it| it.as_of.map(SnapshotChoice::AsOf));
        let wanted = Wanted { choice, freshness, kept: Vec::new() };
        let mut first = match &resume {
            Some(resume) => resume.take_source(self, &table, &rights, deadline).await?,
            None => wanted.open_first(self, &mut table, deadline).await?,
        };
        first.view.check_confines(deadline).await.map_err(|failure| first.refusal(failure))?;
        first.keep(deadline).await?;
        first.is_bound = true;
        let mut sides = Sides::new(rights, &table, wanted.clone());
        let [earlier, own] = resume.as_ref().map_or(Ok([&[][..]; 2]), |it| it.sides(self))?;
        let begun = sides.begin(self, earlier, &side_snapshots, deadline).await;
        begun.map_err(|error| doubt.cast_on(error))?;
        sides.resume_own(self, own, deadline).await;
        named_sides::take_for_batch(self, &queries, &first, &mut sides, deadline).await?;
        let mut resume = resume.unwrap_or_else(|| {
            let now = now.unwrap_or_else(Utc::now);
            Resume::new(self, &first, (wanted.choice, max_staleness_ms), now)
        });
        resume.set_sides(self, &sides);
        let start = PagingProgress { staleness: resume.staleness, ..PagingProgress::default() };
        let ages = sides.all().map(|side| side.source.staleness).chain([first.staleness]);
        resume.staleness =
            start.clone().with_staleness(ages.filter_map(Staleness::ms).max()).staleness;
        let (node, now) = (self.clone(), resume.now);
        let (turns, ahead) = (RwLock::default(), Arc::new(Semaphore::new(AHEAD_BYTES)));
        let batch = QueryBatch {
            node,
            latest: first.clone().into(),
            first,
            start,
            sides: sides.into(),
            now,
            record,
            encoding,
            turns,
            ahead,
            prompts: BatchPrompts::default(),
            doubt,
        };
        let batch = Arc::new(batch);
        tokio::spawn(QueryBatch::keep_snapshot(Arc::downgrade(&batch)));
        let lines = stream::iter(queries.into_iter().enumerate())
            .chunks(SORTED_QUERIES)
            .flat_map(move |queries| batch.clone().answer_all(queries).flatten_stream());
        Ok((lines.chain(stream::iter([encoding.line(&BatchLine::Done { done })])), resume.encode()))
    }
}

impl QueryBatch {
    /// Has its snapshot pinned for as long as it runs. A short batch asks for nothing.
    async fn keep_snapshot(batch: Weak<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            let Some(batch) = batch.upgrade() else { return };
            batch.latest.lock().renew_pin();
            batch.sides.lock().all().for_each(|side| side.source.renew_pin());
        }
    }

    async fn answer_all(
        self: Arc<Self>,
        queries: Vec<(usize, Box<RawValue>)>,
    ) -> impl Stream<Item = Bytes> {
        let read = |(index, json): (_, Box<RawValue>)| (index, self.read(&json));
        let members = Arc::new(block_in_place(|| queries.into_iter().map(read).collect_vec()));
        // If this fails, each query looks its examples up by itself.
        let (batch, look_up) = (self.clone(), self.clone().look_up(members.clone()));
        let found = unattended(async move { batch.admitted(0, look_up).await }).await;
        let (examples, addresses) = found.unwrap_or_default();
        let members = Arc::unwrap_or_clone(members).into_iter().enumerate();
        let members = members.sorted_by_key(|(at, _)| addresses.get(*at)).map(|(_, member)| member);
        let examples = Arc::new(examples);
        stream::iter(groups(members))
            .map(move |group| self.clone().answer_group(group, examples.clone()).boxed())
            .flatten_unordered(GROUPS_AT_ONCE)
    }

    fn read(&self, json: &RawValue) -> std::result::Result<SearchRequest, QueryError> {
        let mut request = parse_body::<SearchRequest>(json.get().as_bytes())?;
        request.check_pairs_in_batch()?;
        request.now.get_or_insert(self.now);
        request.deadline_ms.get_or_insert(QUERY_DEADLINE_MS);
        Ok(request)
    }

    /// The rows that the queries' `like` and `unlike` pick, and where each query's first example lies.
    async fn look_up(
        self: Arc<Self>,
        members: Arc<Vec<Member>>,
    ) -> Result<(Examples, Vec<Option<Address>>)> {
        let time = self.group_time();
        let filters_of = |(_, request): &Member| {
            let request =
                request.as_ref().ok().filter(|it| is_short(it) && Instant::now() < time.end)?;
            let plan = Plan::new(request, &self.first.view, &context_of(request, None)).ok()?;
            let (RankBy::Nearest(vector) | RankBy::Fusion(vector), None) =
                (plan.ranking, plan.clips)
            else {
                return None;
            };
            let filters = vector.like.into_iter().chain(vector.unlike);
            Some(filters.map(|filter| (vector.column.field, filter)).collect_vec())
        };
        let plan = || members.iter().map(|it| filters_of(it).unwrap_or_default()).collect_vec();
        let filters = self.node.compute(false, plan).await;
        let (request, progress) = (SearchRequest::default(), PagingProgress::default());
        let query = self.query(&request, &progress, time)?;
        let examples = look_up_examples(&query, filters.iter().flatten()).await?;
        let address =
            |filters: &Vec<_>| Some(examples.picked_by(filters.first()?)?.first()?.address.clone());
        let addresses = filters.iter().map(address).collect();
        Ok((examples, addresses))
    }

    /// Gives the members of a `group` in lots, of all that can run by then. One with a prompt or a picture
    /// can once that is encoded, which goes on while the others run.
    fn with_vectors(self: Arc<Self>, group: Vec<Member>) -> impl Stream<Item = Vec<Member>> {
        let ((sender, ready), mut unencoded) = (mpsc::unbounded(), Vec::new());
        let pass_on = move |member| _ = sender.unbounded_send(member);
        for member in group {
            match member {
                (index, Ok(request)) if request.needs_encoder() => unencoded.push((index, request)),
                member => pass_on(member),
            }
        }
        let encoding = unattended(async move {
            let prompts = Prompts { node: &self.node, source: &self.first };
            self.prompts.add_vectors(&prompts, unencoded, pass_on).await;
            stream::empty()
        });
        stream::select(ready, encoding.flatten_stream()).ready_chunks(GROUP_ROWS)
    }

    /// Gives each line as soon as it is ready, since a group of costly queries takes long.
    fn answer_group(
        self: Arc<Self>,
        group: Vec<Member>,
        examples: Arc<Examples>,
    ) -> impl Stream<Item = Bytes> {
        let (mut reader, lines) = mpsc::channel(0);
        let work = async move {
            let mut ready = self.clone().with_vectors(group).boxed();
            let (mut waiting, mut at_once) = (Vec::new(), usize::MAX);
            loop {
                if waiting.is_empty() {
                    let Some(members) = ready.next().await else { break };
                    (waiting, at_once) = (members.into_iter().map(Arc::new).collect(), usize::MAX);
                }
                let members = waiting.drain(..at_once.min(waiting.len())).collect_vec();
                let (started, turn) = (members.len(), self.turns.read().await);
                let Left { crowded, stopped } =
                    self.run(members, Some(&examples), &mut reader).await;
                drop(turn);
                // What was done for the stopped ones is lost, so the next run starts no more than ended.
                at_once =
                    if stopped.is_empty() { 2 * started } else { (started - stopped.len()).max(1) };
                waiting.splice(..0, stopped);
                if !crowded.is_empty() {
                    let _turn = self.turns.write().await;
                    for member in crowded {
                        self.run(vec![member], None, &mut reader).await;
                    }
                }
            }
            stream::empty()
        };
        stream::select(lines, work.flatten_stream())
    }

    /// Runs `members` as one bulk query, in company if they share `examples`, and hands their lines to
    /// the `reader`. It never waits for the reader while it runs, since it has a place in the lane. It
    /// stops instead, at the first line that finds no room to wait in.
    async fn run(
        self: &Arc<Self>,
        members: Vec<Arc<Member>>,
        examples: Option<&Arc<Examples>>,
        reader: &mut mpsc::Sender<Bytes>,
    ) -> Left {
        let mut open: HashMap<_, _> = members.iter().map(|it| (it.0, it.clone())).collect();
        let order = members.iter().map(|member| member.0).collect_vec();
        let (rows, (outcomes, mut ended)) =
            (members.iter().map(|it| rows_of(it)).sum(), mpsc::unbounded());
        let (batch, tries, examples) = (self.clone(), outcomes.clone(), examples.cloned());
        let together = async move {
            let (request, progress) = (SearchRequest::default(), PagingProgress::default());
            let fetcher = || batch.query(&request, &progress, batch.group_time()).ok();
            let has_company = examples.is_some();
            let (shared, wanted) = GroupMember::new(examples.unwrap_or_default());
            let answer = async |member: Arc<Member>| {
                let tried = batch.try_once(&member, has_company.then_some(&shared)).await;
                let lacks_room = matches!(tried, Tried::Line(.., None));
                _ = tries.unbounded_send(Ok(tried));
                if lacks_room { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            wanted.serve(&fetcher, members.into_iter().map(answer)).await;
            Ok(())
        };
        let batch = self.clone();
        let work = unattended(async move {
            if let Err(failure) = batch.admitted(rows, together).await {
                _ = outcomes.unbounded_send(Err(failure.for_client(true)));
            }
        });
        let mut left = Left::default();
        while let Some(outcome) = ended.next().await {
            match outcome {
                Ok(Tried::Crowded(index)) => left.crowded.extend(open.remove(&index)),
                Ok(Tried::Line(index, line, _memory)) => {
                    if open.remove(&index).is_some() {
                        _ = reader.send(line).await;
                    }
                }
                Err(error) => {
                    for (index, _) in open.drain() {
                        _ = reader.send(self.refusal(index, error.clone())).await;
                    }
                }
            }
        }
        work.await;
        left.stopped.extend(order.iter().filter_map(|index| open.remove(index)));
        left
    }

    async fn try_once(&self, (index, request): &Member, shared: Option<&GroupMember>) -> Tried {
        let answer =
            async { self.answer(*index, request.as_ref().map_err(Clone::clone)?, shared).await };
        let outcome = without_panic(answer).await;
        if shared.is_some() && outcome.as_ref().is_err_and(|error| CROWDING.contains(&error.code)) {
            return Tried::Crowded(*index);
        }
        super::count_outcome(&outcome);
        let advised = |error| request.iter().fold(error, with_remedy);
        let line = (outcome.map_err(|error| self.doubt.cast_on(error)))
            .unwrap_or_else(|error| self.refusal(*index, advised(error)));
        let ahead = self.ahead.clone().try_acquire_many_owned(line.len().min(AHEAD_BYTES) as u32);
        let room = ahead.ok().zip(self.node.admission.reserve_spare(line.len()));
        Tried::Line(*index, line, room)
    }

    async fn answer(
        &self,
        index: usize,
        request: &SearchRequest,
        shared: Option<&GroupMember>,
    ) -> std::result::Result<Bytes, QueryError> {
        let (node, start) = (&*self.node, Instant::now());
        let progress = self.start.clone().with_staleness(self.first.staleness.ms());
        let deadline = deadline_of(request, start)?;
        let _memory = node.admission.reserve_to_plan(request, deadline).await?;
        let mut answer = loop {
            let mut latest = self.latest.lock().clone();
            let mut all = self.sides.lock().clone();
            let mut sides = all.of_query(node, request, deadline).await?;
            let (searched, time) = (latest.read_as(request.reading.as_ref())?, start..deadline);
            let answer = async {
                let planned =
                    subqueries::planned(node, &searched, request, &progress, time, &mut sides);
                let mut query = planned.await?;
                query.subqueried.read().for_each(|side| self.sides.lock().replace(side));
                let is_alike = searched.view == self.first.view;
                (query.shared, query.dispatch.rules.has_origin) =
                    (shared.filter(|_| is_alike), true);
                query.answer().await
            };
            match answer.await {
                Ok(answer) => break answer,
                Err(failure) => latest.recover(node, failure, deadline).await?,
            }
            *self.latest.lock() = latest;
        };
        if shared.is_some() && !answer.body.skipped.is_empty() {
            return Err(ErrorCode::Overloaded.because("it may be whole without company"));
        }
        let age = self.first.staleness.ms().max(progress.staleness_ms());
        (answer.body.index, answer.body.staleness_ms) =
            (Some(index), answer.body.staleness_ms.max(age));
        let is_brief = answer.body.hits.len() <= BRIEF_HITS;
        self.node.compute(is_brief, || self.encoding.answer(answer)).await
    }

    fn refusal(&self, index: usize, error: QueryError) -> Bytes {
        self.record.fail(&error);
        self.encoding.line(&BatchLine::Error { index, error })
    }

    fn query<'a>(
        &'a self,
        request: &'a SearchRequest,
        progress: &'a PagingProgress,
        time: std::ops::Range<Instant>,
    ) -> std::result::Result<Query<'a>, QueryError> {
        Query::new(&self.node, &self.first.view, request, progress, time)
    }

    fn group_time(&self) -> std::ops::Range<Instant> {
        Instant::now()..Instant::now() + Duration::from_millis(QUERY_DEADLINE_MS)
    }

    /// Runs `work` as one bulk query that fetches so many `rows`.
    async fn admitted<T: Send + 'static>(
        &self,
        rows: usize,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (limit, priority) = (Some(rows as u64), Some(Priority::Bulk));
        let shape = SearchRequest { limit, priority, ..SearchRequest::default() };
        let (table, deadline) = (&self.first.table.name, Instant::now() + GROUP_PATIENCE);
        let run = async {
            self.node.admit(&self.record, table, &shape, deadline).await?.run(Box::pin(work)).await
        };
        tokio::select! {
            biased;
            error = self.record.cancelled() => Err(error.into()),
            outcome = run => outcome,
        }
    }
}

/// Starts `work` as a task, which ends if the result is dropped. Nothing polls a batch while its reader
/// pauses, and work that has a place in the lane must not wait for that.
fn unattended<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    AbortOnDropHandle::new(tokio::spawn(work.in_current_span())).then(async |ended| {
        match ended.map_err(|error| error.try_into_panic()) {
            Ok(outcome) => outcome,
            Err(Ok(panic)) => resume_unwind(panic),
            // The runtime is shutting down, and is about to drop this too.
            Err(Err(_)) => std::future::pending().await,
        }
    })
}

/// How long a batch waits for its snapshots: as long as its most patient query, and no less than a search.
fn longest_wait(queries: &[Box<RawValue>]) -> Duration {
    let wait = |json: &str| {
        let query = json.contains("deadline_ms").then(|| parse_body(json.as_bytes()).ok());
        query.flatten().and_then(|it: SearchRequest| it.deadline_ms).unwrap_or(QUERY_DEADLINE_MS)
    };
    let longest = queries.iter().map(|query| wait(query.get())).max().unwrap_or_default();
    Duration::from_millis(longest.clamp(DEFAULT_DEADLINE_MS, limits::DEADLINE_MS))
}

fn repeated_by(table: &str, queries: &[Box<RawValue>]) -> RepeatedTables {
    let may_repeat = |json: &&str| ["schema_id", "since", "\\u"].iter().any(|it| json.contains(it));
    let mut tables = RepeatedTables::default();
    for json in queries.iter().map(|it| it.get()).filter(may_repeat) {
        if let Ok(query) = parse_body::<SearchRequest>(json.as_bytes()) {
            tables.add_query(table, &query);
        }
    }
    tables
}

fn groups(members: impl Iterator<Item = Member>) -> Vec<Vec<Member>> {
    lots(members, GROUP_ROWS, rows_of)
}

/// A query that may take much memory beside its rows counts for more of its group.
fn rows_of((_, request): &Member) -> usize {
    let Ok(request) = request else { return 1 };
    let counts_within = request.has_max_distance() && request.has_counts();
    if request.exact || counts_within || !is_short(request) {
        return GROUP_ROWS;
    }
    let for_facets = if request.facets.is_some()
        || request.since.is_some()
        || !request.join.is_empty()
        || request.has_aggregates()
    {
        GROUP_ROWS / 16
    } else {
        0
    };
    request.limit.map_or(DEFAULT_HITS, |limit| limits::HITS.min(limit as usize))
        + SPARE_ROWS
        + for_facets
}
