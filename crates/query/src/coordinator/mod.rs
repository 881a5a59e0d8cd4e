//! The life of a query on the node that received it.
//!
//! It takes one index version, plans against it, ranks on the segments' owners and fetches the hits
//! from the data files' owners. Every call names that version, so no other can enter the answer.

mod aggregates;
mod aim;
mod any_example;
mod aside;
mod batch;
mod cells;
mod clips;
mod cursor;
mod describe;
mod directory;
mod dispatch;
mod examples;
mod facets;
mod fetched;
mod fusion;
mod held;
mod join;
mod keys;
mod lateness;
mod left_out;
mod listing;
mod lots;
mod mine;
mod named_sides;
mod nearest;
mod operating;
mod ordered;
mod page;
mod plan;
mod prompt;
mod query;
mod reading;
mod recall;
mod remedy;
mod repeats;
mod resume;
mod rounds;
mod rows;
mod runs;
mod scatter;
mod shared;
mod sides;
mod since;
mod source;
mod statistics;
mod stripe_routes;
mod subqueries;
mod tallies;
mod together;
mod trace;
mod version_choice;
mod wide_schema;
mod within;
mod words;
mod written;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::activity::outcomes::count_outcome;
use crate::activity::{Asks, QueryRecord};
use crate::admission::Ticket;
use crate::answer::Answer;
use crate::api::{Encoded, ErrorCode, QueryError, SearchRequest};
use crate::failure::Failure;
use crate::follow::{FollowedTable, Freshness};
use crate::limits;
use crate::node::Node;
use cursor::{Cursor, PagingProgress};
pub use held::HeldVersion;
use prompt::Prompts;
use repeats::RepeatedTables;
pub use sides::Rights;
use sides::{Side, Sides};
use source::{Source, Wanted, kept_names};

const DEFAULT_DEADLINE_MS: u64 = 5_000;
/// A plan and the calls that carry it take at most this share of the memory that parsing it did.
const PLAN_SHARE: f64 = 0.5;
/// An answer with more hits is not brief to encode.
const BRIEF_HITS: usize = 200;

/// Who sent a query, and when it had arrived. Its deadline counts from then.
pub struct Arrival {
    /// It names the client, and is told what the query takes.
    pub record: Arc<QueryRecord>,
    /// When the node had all of the request.
    pub at: Instant,
    /// Which other tables its subqueries may read.
    pub rights: Rights,
}

impl Arrival {
    /// A query of the operator's own that arrives now.
    pub fn now(record: Arc<QueryRecord>) -> Self {
        Self { record, at: Instant::now(), rights: Rights::All }
    }
}

impl Node {
    /// Answers one query on the table named `namespace.table`. `encode` is part of the query: it runs
    /// at the query's priority and within its deadline.
    pub async fn search<T: Send + 'static>(
        self: &Arc<Self>,
        table: &str,
        request: SearchRequest,
        arrival: Arrival,
        encode: impl FnOnce(Answer) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<T, QueryError> {
        let request = Arc::new(request);
        arrival.record.describe(Asks::Search(request.clone()));
        let answer = async {
            request.check_pairs()?;
            let deadline = deadline_of(&request, arrival.at)?;
            let coordinate =
                |kept, encode| self.coordinate(table, &request, kept, &arrival, deadline, encode);
            let refusal = match coordinate(Vec::new(), encode.clone()).await {
                Err(it) if it.code == ErrorCode::BadRequest && request.cursor.is_none() => it,
                outcome => return outcome,
            };
            let repeated = RepeatedTables::of(table, &request);
            if repeated.is_empty() {
                return Err(refusal);
            }
            let doubt = Box::pin(repeated.catch_up(self, &arrival.rights, deadline)).await;
            // After an alter, a name may still have the definition that the query was read with.
            let again = coordinate(kept_names(request.reading.as_ref()), encode);
            Box::pin(again).await.map_err(|error| doubt.cast_on(error))
        };
        let outcome = tokio::select! {
            biased;
            outcome = answer => outcome,
            error = arrival.record.cancelled() => Err(error),
        };
        let outcome = outcome.map_err(|error| remedy::with_slowest_stage(error, &arrival.record));
        let outcome = outcome.map_err(|error| remedy::with_remedy(error, &request));
        count_outcome(&outcome);
        metrics::histogram!("lakepin_query_seconds").record(arrival.at.elapsed());
        outcome
    }

    async fn coordinate<T: Send + 'static>(
        self: &Arc<Self>,
        name: &str,
        request: &Arc<SearchRequest>,
        kept: Vec<String>,
        &Arrival { ref record, at: arrived, ref rights }: &Arrival,
        deadline: Instant,
        encode: impl FnOnce(Answer) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<T, QueryError> {
        let freshness = freshness_of(request.max_staleness_ms, arrived)?;
        let late = || late(arrived..deadline);
        let mut table =
            timeout_at(deadline, self.tables.table_named(name)).await.map_err(|_| late())??;
        let decode = |text| Cursor::decode(text, self.cluster.key(), &table.name, request);
        let cursor = request.cursor.as_deref().map(decode).transpose()?;
        let wanted = Wanted { choice: request.snapshot.clone(), freshness, kept };
        let begin = |table: Arc<FollowedTable>| async {
            let table = table;
            let mut sides = Sides::new(rights.clone(), &table, wanted.clone());
            sides.repeat(request.reading.as_ref());
            sides.is_bound = cursor.is_some();
            let earlier = cursor.as_ref().map_or(&[][..], |it| &it.sides);
            sides.begin_query(self, earlier, request, deadline).await?;
            let source = match &cursor {
                Some(it) => Box::pin(it.origin.resume(self, &table, false, deadline)).await?,
                None => wanted.open(self, &table, deadline).await?,
            };
            Ok::<_, QueryError>((sides, source))
        };
        let (mut sides, mut source) = loop {
            match begin(table.clone()).await {
                Err(error) if cursor.is_none() => {
                    table = self.tables.table_after(&table, error, deadline).await?;
                }
                begun => break begun?,
            }
        };
        let mut set_back = None;
        loop {
            let attempt = Attempt {
                node: self.clone(),
                source: source.clone(),
                request: request.clone(),
                progress: cursor.as_ref().map(|it| it.progress.clone()).unwrap_or_default(),
                sides: sides.clone(),
                time: arrived..deadline,
            };
            let encoded = cursor.as_ref().and_then(|it| it.encoded.as_ref());
            let failure = match attempt.run(record, name, encoded, encode.clone()).await {
                Ok(_) if Instant::now() > deadline => late().into(),
                Ok((answer, None)) => return Ok(answer),
                Ok((answer, Some(sides))) => {
                    for side in &sides {
                        Box::pin(side.keep(deadline)).await?;
                    }
                    return Box::pin(source.keep(deadline)).await.map(|()| answer);
                }
                Err(failure) => failure,
            };
            if let Some(QueryError { message, .. }) = set_back.filter(|_| failure.is_late()) {
                let cause =
                    format!("{}, since the query had to start again: {message}", late().message);
                return Err(ErrorCode::DeadlineExceeded.because(cause));
            }
            set_back = (!source.is_bound).then(|| source.refusal(failure.clone()));
            match cursor {
                _ if let Failure::JoinLost(version, cause) = failure => {
                    let joined = timeout_at(deadline, self.tables.table_named(&version.table));
                    let joined = Box::pin(joined).await.map_err(|_| late())??;
                    if !Box::pin(joined.moves_on_from(version.root, deadline)).await {
                        return Err(cause);
                    }
                    set_back = Some(cause);
                    (sides, source) = Box::pin(begin(table.clone())).await?;
                }
                Some(_) => Box::pin(source.recover(self, failure, deadline)).await?,
                None => source = Box::pin(wanted.reopen(self, &source, failure, deadline)).await?,
            }
        }
    }

    /// Waits for the turn of a part of a batch, or of a step of `mine`.
    async fn admit(
        &self,
        record: &QueryRecord,
        table: &str,
        request: &SearchRequest,
        deadline: Instant,
    ) -> Result<Ticket, QueryError> {
        let watch = |meter: &_| record.attach(meter);
        self.admission.admit(record.client(), table, request, false, deadline, watch).await
    }
}

fn late(time: Range<Instant>) -> QueryError {
    let deadline_ms = (time.end - time.start).as_millis();
    ErrorCode::DeadlineExceeded.because(format!("no answer within {deadline_ms} ms"))
}

fn deadline_of(request: &SearchRequest, arrived: Instant) -> Result<Instant, QueryError> {
    let usual =
        if request.has_clips_by_example() { limits::DEADLINE_MS } else { DEFAULT_DEADLINE_MS };
    let deadline_ms = request.deadline_ms.unwrap_or(usual);
    if !(1..=limits::DEADLINE_MS).contains(&deadline_ms) {
        return Err(plan::bad(
            "deadline_ms",
            format!("from 1 to {}, not {deadline_ms}", limits::DEADLINE_MS),
        ));
    }
    Ok(arrived + Duration::from_millis(deadline_ms))
}

fn freshness_of(max_staleness_ms: Option<u64>, arrived: Instant) -> Result<Freshness, QueryError> {
    match max_staleness_ms.map(Duration::from_millis) {
        None => Ok(Freshness::default()),
        Some(bound) if bound <= limits::STALENESS => Ok(Freshness::within(bound, arrived)),
        Some(bound) => Err(plan::bad(
            "max_staleness_ms",
            format!("at most {}, not {}", limits::STALENESS.as_millis(), bound.as_millis()),
        )),
    }
}

/// All that a query needs to run on one version, on whichever thread its lane gives it.
#[derive(Clone)]
struct Attempt {
    node: Arc<Node>,
    source: Source,
    request: Arc<SearchRequest>,
    progress: PagingProgress,
    sides: Sides,
    time: Range<Instant>,
}

impl Attempt {
    /// Encodes its prompt unless an `earlier` page has, waits for its turn, and gives its
    /// [answer](Self::answer). If it outgrows the light lane, it waits and answers again.
    async fn run<T: Send + 'static>(
        mut self,
        record: &QueryRecord,
        table: &str,
        earlier: Option<&Encoded>,
        encode: impl FnOnce(Answer) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<(T, Option<Vec<Side>>), Failure> {
        self.source.view.check_confines(self.time.end).await?;
        let prompts = Prompts { node: &self.node, source: &self.source };
        self.request = prompts.encode(&self.request, earlier, self.time.end).await?;
        let (Self { node, request, time, .. }, client) = (&self, record.client());
        let (watch, mut has_outgrown) = (|meter: &_| record.attach(meter), false);
        loop {
            let encode = encode.clone();
            let answer = async {
                let turn =
                    node.admission.admit(client, table, request, has_outgrown, time.end, watch);
                turn.await?.run(Box::pin(self.clone().answer(encode))).await
            };
            match timeout_at(time.end, answer).await.map_err(|_| late(time.clone()))? {
                Err(Failure::Outgrown) if !has_outgrown => has_outgrown = true,
                outcome => return outcome,
            }
        }
    }

    /// If the answer has hits and a cursor, it comes with the sides that the next page will read.
    async fn answer<T>(
        self,
        encode: impl FnOnce(Answer) -> Result<T, QueryError>,
    ) -> Result<(T, Option<Vec<Side>>), Failure> {
        let Self { node, source, request, progress, mut sides, time } = self;
        let staleness = source.staleness;
        let (earlier_ms, head_age_ms) = (progress.staleness_ms(), staleness.ms_at(time.start));
        let progress = progress.with_staleness(staleness.ms());
        let memory = node.admission.reserve_to_plan(&request, time.end).await?;
        let searched = &source.read_as(request.reading.as_ref())?;
        let mut query =
            subqueries::planned(&node, searched, &request, &progress, time, &mut sides).await?;
        query.subqueried.held = sides.all().cloned().collect();
        let sides = query.subqueried.for_next_page().cloned().collect();
        let _memory = memory.map(|memory| memory.keep_share(PLAN_SHARE));
        let mut answer = query.answer().await?;
        answer.body.staleness_ms = answer.body.staleness_ms.max(staleness.ms()).max(earlier_ms);
        answer.body.head_age_ms = head_age_ms;
        node.recall.offer(&searched.view, &request, &answer.body);
        let has_cursor = answer.body.next_cursor.is_some() && !answer.body.hits.is_empty();
        let encoded = node.compute(answer.body.hits.len() <= BRIEF_HITS, || encode(answer)).await?;
        Ok((encoded, has_cursor.then_some(sides)))
    }
}
