//! `mine`: up to a million hits of one snapshot, kept apart and widened to clips, as one Arrow stream.
//!
//! It first finds all hits: `nearest` goes down a vector ranking, and `rankings` has the others. `clips`
//! adds the rows around them, once `repeating` has held them to an earlier answer's.
//! Only then does the `harvest` fetch the selected columns and send them to the
//! `outlet`. All that work is cut into `steps`, each of which waits for its turn in the bulk lane.

mod clips;
mod harvest;
mod nearest;
mod outlet;
mod plan;
mod quota;
mod rankings;
mod repeating;
mod steps;
mod unread;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use chrono::Utc;
use futures::{Stream, StreamExt, stream};
use lakepin_blocks::Patience;
use lakepin_segment::Address;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::cursor::PagingProgress;
use super::prompt::Prompts;
use super::repeats::{Doubt, RepeatedTables};
use super::sides::Sides;
use super::source::{Source, Wanted, kept_names};
use super::version_choice::late;
use super::{Arrival, PLAN_SHARE, deadline_of, freshness_of, named_sides, subqueries};
use crate::activity::{Asks, QueryRecord};
use crate::admission::meter::Meter;
use crate::admission::{Lane, Priority, cores};
use crate::api::{self, ErrorCode, MineRequest, Mining, QueryError, SearchRequest, without_panic};
use crate::failure::Result;
use crate::follow::ASK_EVERY;
use crate::limits;
use crate::node::Node;
use crate::protocol::RowId;
use harvest::Harvest;
use outlet::Outlet;
use plan::MinePlan;
use repeating::Repeat;
use steps::Steps;

/// Its calls have no deadline of their own, since the steps watch for progress.
const NO_DEADLINE: Duration = Duration::from_secs(7 * 24 * 3600);

/// A row of the ranking.
#[derive(Clone)]
struct MinedRow {
    row: RowId,
    address: Address,
    score: Option<f64>,
    group: Option<u64>,
}

/// One request under way.
struct MiningJob {
    node: Arc<Node>,
    record: Arc<QueryRecord>,
    /// It is bulk, and has its `now` but no `limit`.
    search: SearchRequest,
    mining: Mining,
    /// Absent if the ranking is exact.
    repeat: Option<Repeat>,
    limit: usize,
    sides: Mutex<Sides>,
    outlet: Arc<Outlet>,
}

impl Node {
    /// Mines one snapshot of the table named `namespace.table`, and gives the pieces of an Arrow stream. It
    /// returns once the first rows are ready, so that most errors come before the stream. After a long wait, or
    /// at once if it `shows_progress`, it returns without them.
    pub async fn mine(
        self: &Arc<Self>,
        table: &str,
        request: MineRequest,
        arrival: Arrival,
        shows_progress: bool,
    ) -> std::result::Result<
        impl Stream<Item = std::result::Result<Bytes, QueryError>> + use<>,
        QueryError,
    > {
        arrival.record.describe(Asks::Mine(Arc::new(request.search.clone())));
        request.check_pairs()?;
        let limit = plan::checked_limit(&request.search)?;
        deadline_of(&request.search, arrival.at)?;
        let (outlet, mut pieces) = Outlet::new(limit, shows_progress, patience_of(&request.search));
        let (node, table, outlet) = (self.clone(), table.to_owned(), Arc::new(outlet));
        let work = async move {
            let record = arrival.record.clone();
            let mut doubt = Doubt::default();
            let job = async {
                let deadline = arrival.at + patience_of(&request.search);
                let repeated = RepeatedTables::of(&table, &request.search);
                doubt = repeated.catch_up(&node, &arrival.rights, deadline).await;
                MiningJob::new(node, &table, request, limit, arrival, outlet.clone()).await
            };
            let job = tokio::select! {
                biased;
                error = record.cancelled() => Err(error),
                job = without_panic(Box::pin(job)) => job,
                never = outlet.keep_alive() => match never {},
            };
            let priority = Priority { client: record.client(), lane: Lane::Bulk };
            let meter = Meter::new(priority, Patience::default());
            let outcome = match job {
                Ok((job, source)) => cores::run(meter, Box::pin(job.run(source))).await,
                Err(error) => Err(error),
            };
            let outcome = outcome.map_err(|error| doubt.cast_on(error));
            if let Err(error) = &outcome {
                record.fail(error);
            }
            outlet.end(outcome).await;
        };
        let work = AbortOnDropHandle::new(tokio::spawn(work.in_current_span()));

        let stopped = || ErrorCode::NodeUnavailable.because("the node is stopping");
        let first = pieces.recv().await.ok_or_else(stopped)??;
        let rest = stream::unfold((pieces, work), async |(mut pieces, work)| {
            Some((pieces.recv().await?, (pieces, work)))
        });
        Ok(stream::iter([Ok(first)]).chain(rest))
    }
}

impl MiningJob {
    /// Takes a version of all that the request reads, and encodes its prompt.
    async fn new(
        node: Arc<Node>,
        table: &str,
        MineRequest { mut search, mut mining }: MineRequest,
        limit: usize,
        Arrival { record, at, rights }: Arrival,
        outlet: Arc<Outlet>,
    ) -> std::result::Result<(Self, Source), QueryError> {
        let (deadline, freshness) =
            (at + patience_of(&search), freshness_of(search.max_staleness_ms, at)?);
        let repeat = Repeat::of(&mut search, &mut mining, limit)?;
        let late = |_| ErrorCode::DeadlineExceeded.because("the table was not found in time");
        let mut table =
            timeout_at(deadline, node.tables.table_named(table)).await.map_err(late)??;
        let (choice, kept) = (search.snapshot.clone(), kept_names(search.reading.as_ref()));
        let wanted = Wanted { choice, freshness, kept };
        let source = wanted.open_first(&node, &mut table, deadline).await?;
        source.keep(deadline).await?;
        source.view.check_confines(deadline).await.map_err(|failure| source.refusal(failure))?;
        let prompts = Prompts { node: &node, source: &source };
        let search = Arc::unwrap_or_clone(prompts.encode(&Arc::new(search), None, deadline).await?);
        let mut sides = Sides::new(rights, &table, wanted);
        sides.begin_query(&node, &[], &search, deadline).await?;
        named_sides::take_for_one(&node, &search, &source, &mut sides, deadline).await?;
        let (priority, now) = (Some(api::Priority::Bulk), search.now.or_else(|| Some(Utc::now())));
        let search = SearchRequest { limit: None, allow_partial: false, priority, now, ..search };
        let sides = sides.into();
        Ok((Self { node, record, search, mining, repeat, limit, sides, outlet }, source))
    }

    async fn run(self, source: Source) -> std::result::Result<(), QueryError> {
        let work = Box::pin(self.on_any_version(source));
        let outcome = tokio::select! {
            biased;
            error = self.record.cancelled() => Err(error),
            outcome = without_panic(work) => outcome,
            never = self.outlet.keep_alive() => match never {},
        };
        super::count_outcome(&outcome);
        outcome
    }

    /// A merge gives the snapshot another version, which holds the same rows at the same addresses.
    async fn on_any_version(&self, mut source: Source) -> std::result::Result<(), QueryError> {
        let mut harvest = None;
        loop {
            let keep_snapshot = async {
                loop {
                    sleep(ASK_EVERY).await;
                    source.renew_pin();
                    self.sides.lock().all().for_each(|side| side.source.renew_pin());
                }
            };
            let outcome = tokio::select! {
                outcome = self.on_version(&source, &mut harvest) => outcome,
                never = keep_snapshot => never,
            };
            let Err(failure) = outcome else { return Ok(()) };
            source.recover(&self.node, failure, Instant::now() + self.patience()).await?;
        }
    }

    /// Goes on with the `harvest`, if an earlier version has left one.
    async fn on_version(&self, source: &Source, harvest: &mut Option<Harvest>) -> Result<()> {
        let searched = &source.read_as(self.search.reading.as_ref())?;
        searched.view.check_confines(Instant::now() + NO_DEADLINE).await?;
        // The reply may have begun under an earlier policy than the one that has judged the files.
        self.sides.lock().check_right(&source.table.name)?;
        let Self { node, search, .. } = self;
        let planning =
            node.admission.reserve_to_plan(search, Instant::now() + self.patience()).await?;
        let (progress, deadline) = (PagingProgress::default(), Instant::now() + self.patience());
        let time = Instant::now()..deadline;
        let mut sides = self.sides.lock().clone();
        let planned = subqueries::planned(node, searched, search, &progress, time, &mut sides);
        let mut query = timeout_at(deadline, planned).await.map_err(late)??;
        query.dispatch.deadline = Instant::now() + NO_DEADLINE;
        *self.sides.lock() = sides;
        (query.plan.limit, query.dispatch.rules.has_origin) = (self.limit, true);
        let plan = MinePlan::new(&self.mining, &query)?;
        self.repeat.iter().try_for_each(|repeat| repeat.check_question(&query.about()))?;
        let left_out = timeout_at(deadline, query.left_out()).await.map_err(late)??;
        self.outlet.describe(&harvest::no_rows(&query, &plan, source.staleness, left_out).await?);
        // Only a query that holds no memory may wait for some.
        let plan_bytes = planning.map_or(0.0, |memory| memory.bytes() as f64 * PLAN_SHARE);
        let peak = plan.peak_bytes(self.limit, &query.plan.ranking);
        let turn = node.admission.await_peak(peak, self.patience()).await?;
        let bytes = plan_bytes as usize + plan.bytes(self.limit);
        let memory = node.admission.await_room(bytes, Instant::now() + self.patience()).await?;
        let steps = Steps::new(&query, &self.record, self.patience(), turn);
        let harvest = match harvest {
            Some(harvest) => {
                steps.run("example", harvest.relocate(&query)).await?;
                harvest
            }
            None => {
                let among = self.repeat.as_ref().and_then(Repeat::among);
                let hits = rankings::hits(&steps, &plan, among, &self.outlet).await?;
                if let Some(repeat) = &self.repeat {
                    self.outlet.note_reading(repeat.check(query.about(), &hits)?);
                }
                self.outlet.note_hits(hits.len());
                harvest.insert(match &plan.window {
                    Some(window) => clips::around(&steps, window, hits).await?,
                    None => Harvest::of_hits(&node.admission, hits)?,
                })
            }
        };
        let share = plan_bytes / memory.bytes().max(1) as f64;
        let _memory = memory.keep_share(share.min(1.0));
        // A slow reader must not keep others waiting.
        steps.end_turn();
        harvest.send(&steps, &plan, &self.outlet).await?;
        if search.explain {
            self.outlet.send_note("explain", &steps.explain()).await;
        }
        Ok(())
    }

    fn patience(&self) -> Duration {
        patience_of(&self.search)
    }
}

/// How long it may go without progress.
fn patience_of(search: &SearchRequest) -> Duration {
    Duration::from_millis(search.deadline_ms.unwrap_or(limits::DEADLINE_MS))
}
