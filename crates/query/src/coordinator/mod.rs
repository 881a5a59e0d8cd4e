//! The life of a query on the node that received it.
//!
//! It pins one index version, plans against it, ranks on the segments' owners and fetches the hits
//! from the data files' owners. Every call names that version, so no other can enter the answer.

mod aggregates;
mod aim;
mod any_example;
mod batch;
mod cells;
mod cursor;
mod describe;
mod directory;
mod dispatch;
mod examples;
mod facets;
mod fetched;
mod fusion;
mod held;
mod kept;
mod lateness;
mod left_out;
mod listing;
mod lots;
mod mine;
mod named_sides;
mod nearest;
mod operating;
mod ordered;
mod origin;
mod page;
mod pin;
mod plan;
mod prompt;
mod query;
mod reading;
mod recall;
mod repeats;
mod resume;
mod rounds;
mod rows;
mod runs;
mod scatter;
mod shared;
mod sides;
mod statistics;
mod stripe_routes;
mod subqueries;
mod tallies;
mod together;
mod trace;
mod within;
mod words;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::activity::outcomes::count_outcome;
use crate::activity::{Asks, QueryRecord};
use crate::admission::Ticket;
use crate::answer::Answer;
use crate::api::{ErrorCode, QueryError, SearchRequest, SnapshotChoice};
use crate::failure::Failure;
use crate::follow::{Freshness, Staleness};
use crate::limits;
use crate::mount::Version;
use crate::node::Node;
use cursor::{Cursor, PagingProgress};
pub use held::HeldVersion;
use kept::KeptNames;
use origin::{Origin, Searched, tag_of};
use prompt::Prompts;
use repeats::RepeatedTables;
pub use sides::Rights;
use sides::{Side, Sides};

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
        let (has_max_distance, request) = (request.has_max_distance(), Arc::new(request));
        arrival.record.describe(Asks::Search(request.clone()));
        let answer = async {
            request.check_pairs()?;
            let deadline = deadline_of(&request, arrival.at)?;
            let coordinate = |encode| self.coordinate(table, &request, &arrival, deadline, encode);
            let refusal = match coordinate(encode.clone()).await {
                Err(error) if error.code == ErrorCode::BadRequest && request.cursor.is_none() => {
                    error
                }
                outcome => return outcome,
            };
            let repeated = RepeatedTables::of(table, &request);
            if repeated.is_empty() {
                return Err(refusal);
            }
            let doubt = Box::pin(repeated.catch_up(self, &arrival.rights, deadline)).await;
            Box::pin(coordinate(encode)).await.map_err(|error| doubt.cast_on(error))
        };
        let outcome = tokio::select! {
            biased;
            outcome = answer => outcome,
            error = arrival.record.cancelled() => Err(error),
        };
        let outcome = outcome.map_err(|error| within::with_remedy(error, has_max_distance));
        count_outcome(&outcome);
        metrics::histogram!("lakepin_query_seconds").record(arrival.at.elapsed());
        outcome
    }

    async fn coordinate<T: Send + 'static>(
        self: &Arc<Self>,
        name: &str,
        request: &Arc<SearchRequest>,
        &Arrival { ref record, at: arrived, ref rights }: &Arrival,
        deadline: Instant,
        encode: impl FnOnce(Answer) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<T, QueryError> {
        let freshness = freshness_of(request.max_staleness_ms, arrived)?;
        let deadline_ms = (deadline - arrived).as_millis();
        let late =
            || ErrorCode::DeadlineExceeded.because(format!("no answer within {deadline_ms} ms"));
        let table =
            timeout_at(deadline, self.tables.table_named(name)).await.map_err(|_| late())??;
        let decode = |text| Cursor::decode(text, self.cluster.key(), &table.name, request);
        let cursor = request.cursor.as_deref().map(decode).transpose()?;
        let names_snapshot = cursor.is_some() || names_one_snapshot(&request.snapshot);
        let encoded = &cursor.as_ref().and_then(|it| it.encoded.clone());
        let mut sides = Sides::new(rights.clone(), &request.snapshot, freshness);
        sides.repeat(request.reading.as_ref());
        let earlier = cursor.as_ref().map_or(&[][..], |it| &it.sides);
        sides.begin(self, earlier, &request.side_snapshots, deadline).await?;
        let (mut origin, progress) = cursor.map(|it| (it.origin, it.progress)).unzip();
        let for_client = |failure: Failure| failure.for_client(names_snapshot);
        let (table, progress, sides) = (&table, &progress, &sides);
        let run = |version: Arc<Version>, staleness, origin: Option<Origin>, tag, encode| async move {
            version.check_confines(deadline).await?;
            let as_written = origin.as_ref().map_or(names_snapshot, |it| it.as_written);
            let prompts = Prompts { node: self, table, version: &version, as_written };
            let request = &prompts.encode(request, encoded.as_ref(), deadline).await?;
            let attempt = Attempt {
                node: self.clone(),
                version,
                staleness,
                request: request.clone(),
                as_written,
                tag,
                progress: progress.clone().unwrap_or_default(),
                sides: sides.clone(),
                time: arrived..deadline,
            };
            let answer = attempt.run(record, name, encode);
            let (encoded, continued) = timeout_at(deadline, answer).await.map_err(|_| late())??;
            if Instant::now() > deadline {
                return Err(late().into());
            }
            for side in continued.iter().flatten() {
                Box::pin(side.keep(deadline)).await?;
            }
            Ok((encoded, continued.is_some()))
        };
        while let Some(last) = origin {
            let outcome = match timeout_at(deadline, table.version(last.root)).await {
                Ok(Ok(version)) => {
                    let page = run(
                        version.clone(),
                        Staleness::default(),
                        Some(last.clone()),
                        last.tag.clone(),
                        encode.clone(),
                    )
                    .await;
                    page.map(|(encoded, has_cursor)| {
                        has_cursor.then(|| table.pins.note_page(&version));
                        encoded
                    })
                }
                Ok(Err(failure)) => Err(failure),
                Err(_) => return Err(late()),
            };
            let ended = |failure| table.refusal(failure, last.snapshot_id, true);
            let Err(Failure::IndexLost(lost)) = outcome else { return outcome.map_err(ended) };
            let successor = Box::pin(last.successor(self, table, &lost, deadline)).await;
            origin = Some(successor.map_err(ended)?.1);
        }
        let (mut lost, mut kept, mut set_back) = (None, KeptNames::default(), None);
        loop {
            let pinned =
                kept.pin_after(self, table, request.snapshot.clone(), freshness, lost, deadline);
            let ((version, staleness), choice) = pinned.await.map_err(for_client)?;
            match run(version.clone(), staleness, None, tag_of(&choice), encode.clone()).await {
                // After an alter, a name may still have the definition that the query was read with.
                Err(Failure::Query(QueryError { code: ErrorCode::BadRequest, .. }))
                    if kept.0.is_empty() && KeptNames::may_stand_in(request) =>
                {
                    kept = KeptNames::of(request.reading.as_ref());
                }
                Err(
                    gone @ (Failure::Vanished(_) | Failure::IndexLost(_) | Failure::Corrupt(_)),
                ) if !names_snapshot && table.moves_on_from(&version, deadline).await => {
                    set_back = Some(table.refusal(gone, version.snapshot_id(), false));
                }
                Err(failure)
                    if failure.is_late()
                        && let Some(QueryError { message, .. }) = set_back =>
                {
                    let cause = format!(
                        "{}, since the query had to start again: {message}",
                        late().message
                    );
                    return Err(ErrorCode::DeadlineExceeded.because(cause));
                }
                Err(Failure::IndexLost(_)) if names_snapshot && lost != Some(version.name.root) => {
                    lost = Some(version.name.root);
                }
                outcome => {
                    // No pin keeps the files of a stale snapshot.
                    let may_expire = names_snapshot || staleness.ms().is_some();
                    let (encoded, has_cursor) = outcome
                        .map_err(|it| table.refusal(it, version.snapshot_id(), may_expire))?;
                    if names_snapshot && has_cursor {
                        Box::pin(table.pins.await_pin(&version, deadline)).await?;
                    }
                    return Ok(encoded);
                }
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

fn names_one_snapshot(choice: &Option<SnapshotChoice>) -> bool {
    !matches!(choice, None | Some(SnapshotChoice::AtLeast(_)))
}

fn deadline_of(request: &SearchRequest, arrived: Instant) -> Result<Instant, QueryError> {
    let deadline_ms = request.deadline_ms.unwrap_or(DEFAULT_DEADLINE_MS);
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
    version: Arc<Version>,
    staleness: Staleness,
    request: Arc<SearchRequest>,
    as_written: bool,
    tag: Option<String>,
    progress: PagingProgress,
    sides: Sides,
    time: Range<Instant>,
}

impl Attempt {
    /// Waits for its turn, and gives its [answer](Self::answer). If it outgrows the light lane, it does both again.
    async fn run<T: Send + 'static>(
        self,
        record: &QueryRecord,
        table: &str,
        encode: impl FnOnce(Answer) -> Result<T, QueryError> + Clone + Send + 'static,
    ) -> Result<(T, Option<Vec<Side>>), Failure> {
        let (Self { node, request, time, .. }, client) = (&self, record.client());
        let (watch, mut has_outgrown) = (|meter: &_| record.attach(meter), false);
        loop {
            let turn = node.admission.admit(client, table, request, has_outgrown, time.end, watch);
            let ticket = turn.await?;
            let answer = Box::pin(self.clone().answer(encode.clone()));
            match ticket.run(answer).await {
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
        let Self { node, version, staleness, request, as_written, tag, progress, mut sides, time } =
            self;
        let (earlier_ms, head_age_ms) = (progress.staleness_ms(), staleness.ms_at(time.start));
        let progress = progress.with_staleness(staleness.ms());
        let memory = node.admission.reserve_to_plan(&request).await;
        let searched = Searched { version: &version, as_written, tag: tag.as_deref() };
        let mut query =
            subqueries::planned(&node, searched, &request, &progress, time, &mut sides).await?;
        query.subqueried.held = sides.all().cloned().collect();
        let sides = query.subqueried.for_next_page().cloned().collect();
        let _memory = memory.map(|memory| memory.keep_share(PLAN_SHARE));
        let mut answer = query.answer().await?;
        answer.body.staleness_ms = answer.body.staleness_ms.max(staleness.ms()).max(earlier_ms);
        answer.body.head_age_ms = head_age_ms;
        node.recall.offer(&version, &request, as_written, &answer.body);
        let has_cursor = answer.body.next_cursor.is_some() && !answer.body.hits.is_empty();
        let encoded = node.compute(answer.body.hits.len() <= BRIEF_HITS, || encode(answer)).await?;
        Ok((encoded, has_cursor.then_some(sides)))
    }
}
