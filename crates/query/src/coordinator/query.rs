//! One query on one index version. It hands each stage what that needs, and adds their results up to an answer.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, RecordBatch};
use itertools::Itertools;
use lakepin_blocks::{Patience, Reads};
use lakepin_segment::{Address, RowSet};
use lakepin_sql::Context;
use tokio::time::Instant;

use super::aggregates::Aggregates;
use super::aim::Aim;
use super::cells::CellSearcher;
use super::clips::{ExampleClips, GroupLister, StepClips};
use super::cursor::{Cursor, PagingProgress};
use super::directory::DirectoryLookup;
use super::dispatch::{Dispatch, DispatchRules};
use super::examples::ExampleFinder;
use super::facets::{Counted, MatchCounter};
use super::fusion::{FusedRanking, fusion_window};
use super::join::Joins;
use super::left_out::left_out;
use super::nearest::NearestRanking;
use super::ordered::ExactRanking;
use super::page::{HitPage, Rest};
use super::plan::{ClipPlan, Plan, RankBy, bad, context_of, is_short};
use super::reading::reading_of;
use super::rows::RowFetcher;
use super::shared::GroupMember;
use super::sides::{Side, names_of};
use super::source::{Origin, kept_names};
use super::tallies::TallyCollector;
use super::within::{WithinDistance, needs_all_within};
use crate::admission::{Reservation, Use};
use crate::answer::Answer;
use crate::api::{AnswerBody, ErrorCode, LeftOut, Note, QueryError, Reading, SearchRequest};
use crate::failure::Result;
use crate::key_lists::HeldList;
use crate::mount::View;
use crate::node::Node;

pub struct Query<'a> {
    pub dispatch: Dispatch<'a>,
    pub request: &'a SearchRequest,
    pub plan: Plan,
    /// The tag or branch that the first page asked for.
    pub tag: Option<String>,
    /// Present in a batch.
    pub shared: Option<&'a GroupMember>,
    pub subqueried: Subqueried,
    /// The only segments in which vectors are ranked, for a sample of recall.
    pub sampled: Option<&'a RowSet>,
    reading: Reading,
    progress: &'a PagingProgress,
    examples: OnceLock<Vec<Address>>,
    directory_reads: Reads,
}

/// What a query's subqueries have read and found.
#[derive(Default)]
pub struct Subqueried {
    /// One for each table.
    pub sides: Vec<Side>,
    /// The earlier snapshot, if the query asks what is new.
    pub since: Option<Side>,
    /// Those that a request has chosen, or an earlier page has read. A later page may read them.
    pub held: Vec<Side>,
    pub joins: Option<Joins>,
    /// Peers fetch them from here while the query runs.
    pub _lists: Vec<Arc<HeldList>>,
}

impl Subqueried {
    /// The sides that the query has read.
    pub fn read(&self) -> impl Iterator<Item = &Side> {
        self.sides.iter().chain(&self.since)
    }

    /// The sides that the next page must have.
    pub fn for_next_page(&self) -> impl Iterator<Item = &Side> {
        self.read().chain(&self.held).unique_by(|side| side.identity())
    }
}

/// What `plan` gives, unless the `deadline` stops it.
pub fn planned_by<T>(
    deadline: Instant,
    plan: impl FnOnce() -> T,
) -> std::result::Result<T, QueryError> {
    let patience = Patience::current().until(Some(deadline.into_std()));
    let planned = patience.watch(plan);
    if patience.is_over() {
        return Err(
            ErrorCode::DeadlineExceeded.because("the deadline passed before the query was planned")
        );
    }
    Ok(planned)
}

impl<'a> Query<'a> {
    /// It refuses a request that has a subquery. The `view` is the one for the request's `reading`.
    pub fn new(
        node: &'a Node,
        view: &'a View,
        request: &'a SearchRequest,
        progress: &'a PagingProgress,
        time: Range<Instant>,
    ) -> std::result::Result<Self, QueryError> {
        let context = context_of(request, progress.now);
        Self::within((&context, None), node, view, request, progress, time)
    }

    /// The same with the results of subqueries that a `context` has, and the tables that it `joins`.
    pub fn within(
        (context, joins): (&Context, Option<&Joins>),
        node: &'a Node,
        view: &'a View,
        request: &'a SearchRequest,
        progress: &'a PagingProgress,
        time: Range<Instant>,
    ) -> std::result::Result<Self, QueryError> {
        let plan = planned_by(time.end, || {
            Plan::with_joins(request, view, joins.map(|it| &it.wide), context)
        })??;
        let reading = reading_of(&plan, request, view)?;
        let rules = DispatchRules {
            is_short: is_short(request),
            is_explained: request.explain,
            may_skip: may_skip(request, &plan, progress),
            distinct_by: plan.distinct_by,
            has_origin: request.cursor.is_some(),
        };
        Ok(Self {
            dispatch: Dispatch::new(node, view, rules, time),
            request,
            plan,
            tag: None,
            shared: None,
            subqueried: Subqueried::default(),
            sampled: None,
            reading,
            progress,
            examples: OnceLock::new(),
            directory_reads: Reads::new(node.cache.clone()),
        })
    }

    pub async fn answer(self) -> Result<Answer> {
        let aim = match &self.plan.ranking {
            RankBy::Nearest(vector) | RankBy::Fusion(vector) if self.plan.clips.is_none() => {
                Some(Box::pin(self.examples().aim(vector)).await?)
            }
            _ => None,
        };
        let mut clips = None;
        let found = async {
            match &aim {
                _ if let Some(plan) = &self.plan.clips => {
                    let ((page, bounds), counted) = Box::pin(self.clips(plan)).await?;
                    clips = Some(bounds);
                    Ok((page, counted))
                }
                Some(aim) if self.plan.max_distance.is_some() => {
                    Box::pin(self.within_distance().answer_within(aim)).await
                }
                // Side by side, both would find the rows of a costly filter, which the first now leaves in memory.
                _ if self.plan.limit == 0
                    && self.plan.matching.filter.as_ref().is_some_and(|it| it.scans_keys()) =>
                {
                    let counted = Box::pin(self.counter().count_and_facets(aim.as_ref())).await?;
                    Ok((Box::pin(self.page(aim.as_ref())).await?, counted))
                }
                _ => tokio::try_join!(
                    self.page(aim.as_ref()),
                    self.counter().count_and_facets(aim.as_ref())
                ),
            }
        };
        let ((HitPage { hits, rows, mut memory, rest }, counted), left_out) =
            tokio::try_join!(found, self.left_out())?;
        let rows = self.with_joined_columns(rows, &mut memory).await?;
        memory.extend(counted.memory);
        let about = self.about();
        let Self { dispatch: Dispatch { node, version, view, .. }, request, .. } = self;
        let of_sides = about.staleness_ms.map(|ms| (ms, chrono::Utc::now()));
        let cursor = |progress: PagingProgress| {
            let snapshot = lakepin_blocks::to_bytes(&request.snapshot);
            let staleness = progress.staleness.into_iter().chain(of_sides).max();
            let now = self.plan.now.or(self.progress.now);
            let progress = PagingProgress { now, staleness, ..progress };
            let origin = Origin::new(view, self.tag.clone());
            let sides = self.subqueried.for_next_page().map(|side| side.origin()).collect();
            let cursor =
                Cursor { origin, sides, snapshot, progress, encoded: request.encoded().cloned() };
            cursor.encode(node.cluster.key(), &version.name.table, request)
        };
        let (trace, skipped) = self.dispatch.finish();
        let body = AnswerBody {
            hits,
            skipped,
            left_out,
            count: counted.rows,
            groups: counted.groups,
            facets: counted.facets,
            aggregate_types: self.plan.aggregates.iter().flat_map(Aggregates::types).collect(),
            aggregates: counted.aggregates,
            truncated: matches!(rest, Rest::Truncated),
            next_cursor: if let Rest::Next(progress) = rest {
                Some(cursor(*progress))
            } else {
                None
            },
            explain: request.explain.then(|| trace.explain(&self.plan, version)),
            ..about
        };
        Ok(Answer { body, rows, clips, memory, for_json: node.admission.allowance(Use::Json) })
    }

    /// The selected columns of some `rows` that were fetched. It adds what those take to `memory`.
    pub async fn with_joined_columns(
        &self,
        rows: RecordBatch,
        memory: &mut Vec<Reservation>,
    ) -> Result<RecordBatch> {
        match self.subqueried.joins.as_ref().zip(self.plan.joined.as_ref()) {
            Some((joins, columns)) => {
                Box::pin(joins.complete(&self.dispatch, columns, rows, memory)).await
            }
            None => Ok(rows),
        }
    }

    /// The parts of an answer that tell how the query was read, and on which snapshot.
    pub fn about(&self) -> AnswerBody {
        let Self { dispatch: Dispatch { view, .. }, request, .. } = *self;
        let window = matches!(self.plan.ranking, RankBy::Fusion(_)).then(|| self.fusion_window());
        let (reading, sides) = (self.reading.clone(), &self.subqueried.sides);
        let refs = self
            .tag
            .clone()
            .into_iter()
            .chain(sides.iter().filter_map(|side| side.source.tag.clone()));
        let reading = reading
            .with_note(Note::Ref, refs.chain(kept_names(request.reading.as_ref())).unique())
            .with_note(Note::Window, window)
            .with_note(Note::Side, sides.iter().map(Side::note));
        AnswerBody {
            side_snapshots: names_of(sides),
            since: self.subqueried.since.as_ref().and_then(Side::name),
            staleness_ms: sides.iter().filter_map(|side| side.source.staleness.ms()).max(),
            snapshot: view.snapshot_name(),
            index_id: view.index_id(),
            model: request.encoded().map(|it| it.model.clone()),
            now: self.plan.now,
            reading: Some(reading.with_note(Note::Encoded, request.encoded())),
            ..AnswerBody::default()
        }
    }

    /// The rows that its vector cannot rank, since theirs have another length.
    pub async fn left_out(&self) -> Result<Option<LeftOut>> {
        let Some(vectors) = self.plan.matching.vector else { return Ok(None) };
        left_out(&self.dispatch, vectors.field).await
    }

    /// Each way is boxed, or every query would copy a future that has room for the largest.
    async fn page(&self, aim: Option<&Aim>) -> Result<HitPage> {
        let order = match (&self.plan.ranking, aim) {
            (RankBy::Fusion(_), Some(aim)) => return Box::pin(self.fusion().fused_page(aim)).await,
            (_, Some(aim)) => {
                let page = || Box::pin(self.nearest().nearest_page(aim));
                return self.dispatch.of_readable_rows(page).await;
            }
            (RankBy::Sorted(order), _) => Some(order),
            _ => None,
        };
        let Self { plan, progress, .. } = self;
        let page = || Box::pin(self.exact().ordered_page(self.fetcher(), plan, progress, order));
        self.dispatch.of_readable_rows(page).await
    }

    async fn clips(&self, clips: &ClipPlan) -> Result<((HitPage, ArrayRef), Counted)> {
        let (Self { dispatch, plan, progress, .. }, fetcher) = (self, self.fetcher());
        let lister = GroupLister { dispatch, directory: self.directory(), clips };
        match (&clips.steps, &plan.ranking) {
            (Some(steps), _) => {
                let counts = self.request.count;
                StepClips { lister, fetcher, plan, steps, progress, counts }.answer().await
            }
            (None, RankBy::Nearest(vector)) => {
                let among = match self.request.clips.as_ref().and_then(|it| it.among.as_ref()) {
                    Some(among) => Some(self.examples().rows_at(among, vector.column).await?),
                    None => None,
                };
                let (cells, among) = (self.cells(), among.as_deref());
                let by_example =
                    ExampleClips { lister, cells, fetcher, plan, vector, progress, among };
                Ok((by_example.answer().await?, Counted::default()))
            }
            (None, _) => Err(bad("clips", "give `steps` or a `vector.like`").into()),
        }
    }

    pub fn fusion_window(&self) -> usize {
        fusion_window(self.request, &self.plan, self.progress)
    }
}

/// The stages.
impl Query<'_> {
    pub fn directory(&self) -> DirectoryLookup<'_> {
        DirectoryLookup { dispatch: &self.dispatch, reads: &self.directory_reads }
    }

    pub fn fetcher(&self) -> RowFetcher<'_> {
        RowFetcher {
            dispatch: &self.dispatch,
            shared: self.shared,
            examples: &self.examples,
            limit: self.plan.limit,
            is_bulk: self.request.is_bulk(),
        }
    }

    pub fn exact(&self) -> ExactRanking<'_> {
        ExactRanking { dispatch: &self.dispatch, directory: self.directory() }
    }

    pub fn examples(&self) -> ExampleFinder<'_> {
        ExampleFinder {
            dispatch: &self.dispatch,
            directory: self.directory(),
            cells: self.cells(),
            fetcher: self.fetcher(),
            plan: &self.plan,
            known: self.shared.map(|shared| &*shared.examples),
            needs_all_within: needs_all_within(self.request, &self.plan, self.progress),
        }
    }

    fn cells(&self) -> CellSearcher<'_> {
        CellSearcher {
            dispatch: &self.dispatch,
            directory: self.directory(),
            sampled: self.sampled,
            is_exact: self.request.exact,
            is_bulk: self.request.is_bulk(),
        }
    }

    fn nearest(&self) -> NearestRanking<'_> {
        let Self { plan, progress, .. } = self;
        NearestRanking { cells: self.cells(), fetcher: self.fetcher(), plan, progress }
    }

    fn fusion(&self) -> FusedRanking<'_> {
        FusedRanking {
            nearest: self.nearest(),
            exact: self.exact(),
            fetcher: self.fetcher(),
            plan: &self.plan,
            progress: self.progress,
            window: self.fusion_window(),
            weights: self.request.weights.unwrap_or_default().both(),
        }
    }

    fn counter(&self) -> MatchCounter<'_> {
        let Self { dispatch, request, plan, .. } = self;
        let tallies = TallyCollector { dispatch, directory: self.directory() };
        MatchCounter {
            tallies,
            admission: &dispatch.node.admission,
            request,
            plan,
            joins: self.subqueried.joins.as_ref(),
        }
    }

    pub fn within_distance(&self) -> WithinDistance<'_> {
        WithinDistance {
            dispatch: &self.dispatch,
            directory: self.directory(),
            nearest: self.nearest(),
            counter: self.counter(),
            fetcher: self.fetcher(),
            plan: &self.plan,
            progress: self.progress,
            needs_all: needs_all_within(self.request, &self.plan, self.progress),
        }
    }
}

/// A fused score follows from the ranks of all rows, so leaving any out would falsify it. The same
/// holds for what is worked out from all the rows within `max_distance`, and for clips. And where the cursor does
/// not list a page's groups, later pages take it to have returned all that it passed.
fn may_skip(request: &SearchRequest, plan: &Plan, progress: &PagingProgress) -> bool {
    request.allow_partial
        && plan.clips.is_none()
        && match plan.ranking {
            RankBy::Fusion(_) => false,
            RankBy::Nearest(_) => !needs_all_within(request, plan, progress),
            _ => plan.distinct_by.is_none() || progress.will_list(plan.limit),
        }
}
