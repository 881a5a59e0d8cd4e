//! One query on one index version: its rounds of calls, and the answer that they add up to.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Patience, Reads};
use lakepin_cluster::NodeId;
use lakepin_segment::filter::{Context, Predicate};
use lakepin_segment::text::TextQuery;
use lakepin_segment::{Address, RowSet};
use lakepin_serving::routing::Routes;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use tokio::time::Instant;

use super::aim::Aim;
use super::cursor::{Cursor, Progress};
use super::origin::Origin;
use super::plan::{Plan, Ranking, context_of};
use super::reading::{is_as_written, reading_of};
use super::scatter::{Outcome, Resuming, Stage, scatter};
use super::shared::Shared;
use super::sides::{Side, names_of};
use super::subqueries::Subqueried;
use super::trace::Trace;
use crate::admission::{Reservation, Use, meter};
use crate::api::{
    Answer, AnswerBody, ErrorCode, Hit, Note, QueryError, Reading, SearchRequest, Skipped,
};
use crate::failure::{Failure, Result};
use crate::limits;
use crate::mount::{Kind, Version};
use crate::node::Node;
use crate::protocol::{Call, Matching, Step, Task};

/// What a partial answer keeps back to be encoded and still be on time.
const ENCODING_RESERVE: Duration = Duration::from_millis(50);
/// What a partial answer keeps back from its deadline to fetch the rows that it did find.
const ROW_FETCH_RESERVE: Duration = Duration::from_millis(300);

pub struct Query<'a> {
    pub node: &'a Node,
    pub version: &'a Version,
    pub request: &'a SearchRequest,
    pub as_written: bool,
    pub plan: Plan,
    reading: Reading,
    pub progress: &'a Progress,
    pub deadline: Instant,
    /// When a stage that may skip has to end. The others have until the deadline.
    pub partial_until: Instant,
    /// The example rows, which not even a partial answer can do without.
    pub examples: OnceLock<Vec<Address>>,
    /// The blocks of the directory that it has fetched.
    pub directory_reads: Reads,
    /// The tag or branch that the first page asked for.
    pub tag: Option<String>,
    /// Whether it is a later page or in a batch, and so moves on from a version that is gone.
    pub has_origin: bool,
    /// Present in a batch.
    pub shared: Option<&'a Shared>,
    pub subqueried: Subqueried,
    /// The only segments in which vectors are ranked, for a sample of recall.
    pub sampled: Option<&'a RowSet>,
    /// By stage seed and item, the nodes that have read the store for it.
    pub(super) readers: Mutex<HashMap<u64, HashMap<u32, NodeId>>>,
    pub(super) trace: Mutex<Trace>,
    pub(super) skipped: Mutex<Vec<Skipped>>,
}

/// The hits of one page, best first, with their selected columns.
pub struct Page {
    pub hits: Vec<Hit>,
    pub rows: RecordBatch,
    pub memory: Vec<Reservation>,
    pub rest: Rest,
}

/// What follows a page.
pub enum Rest {
    None,
    Next(Progress),
    /// More rows match, but the ranking has reached its limit.
    Truncated,
}

impl Rest {
    /// For a ranking that ends at [`limits::HITS`], and has made this `progress`.
    pub fn up_to_limit(more: bool, progress: Progress) -> Self {
        match more {
            false => Self::None,
            true if progress.hits < limits::HITS => Self::Next(progress),
            true => Self::Truncated,
        }
    }
}

impl<'a> Query<'a> {
    /// It refuses a request that has a subquery.
    pub fn new(
        node: &'a Node,
        version: &'a Version,
        request: &'a SearchRequest,
        as_written: bool,
        progress: &'a Progress,
        time: Range<Instant>,
    ) -> std::result::Result<Self, QueryError> {
        let context = context_of(request, progress.now);
        Self::within(&context, node, version, request, as_written, progress, time)
    }

    /// The same with the results of subqueries that a `context` has.
    pub fn within(
        context: &Context,
        node: &'a Node,
        version: &'a Version,
        request: &'a SearchRequest,
        as_written: bool,
        progress: &'a Progress,
        time: Range<Instant>,
    ) -> std::result::Result<Self, QueryError> {
        let as_written = is_as_written(request, version, as_written)?;
        let patience = Patience::current().until(Some(time.end.into_std()));
        let plan = patience.watch(|| Plan::new(request, version, as_written, context));
        if patience.is_over() {
            return Err(ErrorCode::DeadlineExceeded
                .because("the deadline passed before the query was planned"));
        }
        let plan = plan?;
        let reading = reading_of(&plan, request, version, as_written)?;
        let (trace, skipped) =
            (Mutex::new(Trace::new(time.start, request.explain)), Mutex::default());
        Ok(Self {
            node,
            version,
            request,
            as_written,
            plan,
            reading,
            progress,
            deadline: time.end,
            partial_until: time.end - ENCODING_RESERVE.min((time.end - time.start) / 10),
            examples: OnceLock::new(),
            directory_reads: Reads::new(node.cache.clone()),
            tag: None,
            has_origin: request.cursor.is_some(),
            shared: None,
            subqueried: Subqueried::default(),
            sampled: None,
            readers: Mutex::default(),
            trace,
            skipped,
        })
    }

    pub async fn answer(self) -> Result<Answer> {
        let aim = match &self.plan.ranking {
            Ranking::Nearest(vector) | Ranking::Fusion(vector) => {
                Some(Box::pin(self.aim(vector)).await?)
            }
            _ => None,
        };
        let (Page { hits, rows, mut memory, rest }, counted) = match &aim {
            Some(aim) if self.plan.max_distance.is_some() => {
                Box::pin(self.answer_within(aim)).await?
            }
            _ => tokio::try_join!(self.page(aim.as_ref()), self.count_and_facets(aim.as_ref()))?,
        };
        memory.extend(counted.memory);
        let about = self.about();
        let Self { version, request, as_written, .. } = self;
        let sides = &self.subqueried.sides;
        let cursor = |progress| {
            let snapshot = lakepin_blocks::to_bytes(&request.snapshot);
            let progress = Progress { now: self.plan.now, ..progress };
            let origin = Origin::new(version, as_written, self.tag.clone());
            let sides = sides.iter().map(|side| side.origin.clone()).collect();
            let cursor =
                Cursor { origin, sides, snapshot, progress, encoded: request.encoded().cloned() };
            cursor.encode(self.node.cluster.key(), &version.name.table, request)
        };
        let skipped = self.skipped.into_inner().into_iter();
        let body = AnswerBody {
            hits,
            skipped: skipped.unique_by(|it| (it.segment.clone(), it.file.clone())).collect(),
            count: counted.rows,
            groups: counted.groups,
            facets: counted.facets,
            aggregates: counted.aggregates,
            truncated: matches!(rest, Rest::Truncated),
            next_cursor: if let Rest::Next(progress) = rest {
                Some(cursor(progress))
            } else {
                None
            },
            explain: request.explain.then(|| self.trace.into_inner().explain(&self.plan, version)),
            ..about
        };
        Ok(Answer { body, rows, memory, for_json: self.node.admission.allowance(Use::Json) })
    }

    /// The parts of an answer that tell how the query was read, and on which snapshot.
    pub fn about(&self) -> AnswerBody {
        let Self { version, request, as_written, .. } = *self;
        let window = matches!(self.plan.ranking, Ranking::Fusion(_)).then(|| self.fusion_window());
        let (reading, sides) = (self.reading.clone(), &self.subqueried.sides);
        let reading = reading
            .with_note(Note::Window, window)
            .with_note(Note::Side, sides.iter().map(Side::note));
        AnswerBody {
            side_snapshots: names_of(sides),
            staleness_ms: sides.iter().filter_map(|side| side.staleness.ms()).max(),
            snapshot: version.snapshot_name(as_written),
            index_id: version.index_id(),
            model: request.encoded().map(|it| it.model.clone()),
            now: self.plan.now,
            reading: Some(reading.with_note(Note::Encoded, request.encoded())),
            ..AnswerBody::default()
        }
    }

    /// Each way is boxed, or every query would copy a future that has room for the largest.
    async fn page(&self, aim: Option<&Aim>) -> Result<Page> {
        match (&self.plan.ranking, aim) {
            (Ranking::Fusion(_), Some(aim)) => Box::pin(self.fused_page(aim)).await,
            (_, Some(aim)) => self.of_readable_rows(|| Box::pin(self.nearest_page(aim))).await,
            (Ranking::Sorted(order), _) => {
                self.of_readable_rows(|| Box::pin(self.ordered_page(Some(order)))).await
            }
            _ => self.of_readable_rows(|| Box::pin(self.ordered_page(None))).await,
        }
    }

    /// Whether any of its calls so far has waited for the store.
    pub fn has_read_store(&self) -> bool {
        self.trace.lock().waves() > 0
    }

    /// Runs a step on `segments`, and gives each reply with the segments that it is for.
    pub async fn ask<T: DeserializeOwned + Send>(
        &self,
        session: u64,
        segments: &RowSet,
        matching: Matching,
        task: Task,
    ) -> Result<Vec<(Vec<u32>, T)>> {
        if segments.is_empty() {
            return Ok(Vec::new());
        }
        self.trace.lock().visit(segments);
        let partial = self.may_skip() && task.may_be_partial();
        let reserve = ROW_FETCH_RESERVE.min((self.partial_until - Instant::now()) / 2);
        let light = is_short(self.request)
            && matching.text.as_ref().is_none_or(TextQuery::is_cheap)
            && !matching.filter.as_ref().is_some_and(Predicate::scans_keys);
        let grouped = self.plan.distinct_by;
        let unread = if partial { self.unranked_files() } else { Vec::new() };
        let matching = Matching { unread, ..matching };
        let step = Arc::new(Step { session, matching, task, grouped, light });
        let stage = Stage {
            name: step.task.name(),
            cells: step.task.cells(),
            light: step.is_light(),
            partial,
            until: if partial { self.partial_until - reserve } else { self.deadline },
            seed: session,
        };
        let call = |segments: &[u32], may_decline| Call::Search {
            version: self.version.name.clone(),
            segments: segments.to_vec(),
            step: step.for_segments(segments),
            may_decline,
        };
        let name =
            |segment: u32| self.version.root.segments[segment as usize].segment.id.to_string();
        let skip = |segment, reason| Skipped { segment: Some(name(segment)), file: None, reason };
        let routes = self.version.placement(Kind::Segment);
        self.gather(stage, &*routes, &segments.iter().collect_vec(), call, skip).await
    }

    /// Asks the nodes on the `routes` of `items`, and gives each reply with the items that it is for.
    /// `call` makes the call for one node's items. A partial stage lists the items that fail, as
    /// `skip` describes them, and goes on. In any other, one that fails ends the query.
    pub async fn gather<T: DeserializeOwned + Send>(
        &self,
        stage: Stage,
        routes: impl Routes,
        items: &[u32],
        call: impl Fn(&[u32], bool) -> Call,
        skip: impl Fn(u32, String) -> Skipped,
    ) -> Result<Vec<(Vec<u32>, T)>> {
        let (started, Node { peers, router, .. }) = (Instant::now(), self.node);
        let readers = self.readers.lock().get(&stage.seed).cloned().unwrap_or_default();
        let (routes, _stage) = (Resuming { routes, readers }, meter::enter(stage.name));
        let memory = self.node.admission.allowance(Use::Replies);
        let (outcomes, traffic) =
            scatter((peers, router), memory, stage, routes, items, call).await;
        if outcomes.iter().any(|it| matches!(it.reply, Err(Failure::NotWarm))) {
            return Err(Failure::NotWarm);
        }
        self.trace.lock().record(stage, started, &outcomes, traffic);
        let mut found = Vec::new();
        for Outcome { items, node, reply } in outcomes {
            if reply.as_ref().is_ok_and(|reply| reply.cost.waves > 0 || reply.cost.requests > 0) {
                reply.iter().for_each(|reply| meter::charge_read(reply.cost.bytes));
                let readers = items.iter().map(|item| (*item, node));
                self.readers.lock().entry(stage.seed).or_default().extend(readers);
            }
            match reply {
                Ok(reply) => found.push((items, reply.value)),
                Err(failure) if stage.partial && self.may_go_on_after(&failure) => {
                    self.skipped
                        .lock()
                        .extend(items.into_iter().map(|item| skip(item, failure.to_string())));
                }
                Err(failure) => return Err(failure),
            }
        }
        Ok(found)
    }
}

/// Whether the request's columns, filters, facets and words are few enough to be quick to parse.
pub fn is_short(request: &SearchRequest) -> bool {
    const FILTER_BYTES: usize = 1024;
    const NAMES: usize = 100;
    const TEXT_BYTES: usize = 256;
    let values = request.facets.iter().flatten().chain(&request.group_by);
    let expressions = request.conditions().chain(values.map(String::as_str));
    request.select.as_ref().is_none_or(|names| names.len() <= NAMES)
        && expressions.map(str::len).sum::<usize>() <= FILTER_BYTES
        && request.text.as_ref().is_none_or(|text| text.query.len() <= TEXT_BYTES)
}

/// A hit whose row is still to be written.
pub fn hit(Address { file, position }: Address, score: Option<f64>) -> Hit {
    Hit {
        score,
        row: RawValue::NULL.to_owned(),
        file,
        position,
        vector_score: None,
        text_score: None,
    }
}
