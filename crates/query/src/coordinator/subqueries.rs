//! Plans a query whose filters may hold subqueries, and runs those first.
//!
//! A result is kept under the side's live rows and the bound subquery, in which names, types and `now()`
//! are settled. So one that is asked again costs a look-up, also in a later version with the same segments.

use std::ops::Range;
use std::sync::Arc;

use futures::future::BoxFuture;
use iceberg::spec::Schema;
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_segment::filter::{
    FilterError, KeyList, KeyUnion, ListName, NamedList, resolve_column,
};
use lakepin_sql::{BoundSubquery, Context, Subquery, SubqueryResult};
use tokio::time::{Instant, timeout_at};

use super::cursor::PagingProgress;
use super::pin::late;
use super::plan::{bad, context_of, is_short};
use super::query::{Query, Subqueried, planned_by};
use super::sides::{Sides, of_side};
use super::source::Source;
use super::trace::Trace;
use crate::admission::Use;
use crate::api::{QueryError, SearchRequest};
use crate::failure::{Result, check_subquery_keys};
use crate::key_lists::HeldList;
use crate::node::Node;
use crate::protocol::{Matching, SegmentTask, SelectedKeys};

/// Replies of this size are brief to merge.
const BRIEF_BYTES: usize = 32 << 10;

/// The same as [`Query::new`], with the subqueries answered by `sides`.
pub async fn planned<'a>(
    node: &'a Node,
    searched: &'a Source,
    request: &'a SearchRequest,
    progress: &'a PagingProgress,
    time: Range<Instant>,
    sides: &mut Sides,
) -> std::result::Result<Query<'a>, QueryError> {
    let context = &context_of(request, progress.now);
    let (found, traces) = Default::default();
    let mut runner =
        Runner { node, searched, request, context, sides, time: time.clone(), found, traces };
    for (table, choice) in &request.side_snapshots {
        let side = Box::pin(runner.sides.of(node, table, searched, time.end)).await?;
        side.check(choice)?;
        runner.found.held.push(side);
    }
    loop {
        let plan = || Query::within(context, node, &searched.view, request, progress, time.clone());
        let open = match (node.compute(is_short(request), plan).await, context.take_open()) {
            (Ok(mut query), _) => {
                runner.traces.into_iter().for_each(|it| query.dispatch.absorb(it));
                (query.subqueried, query.tag) = (runner.found, searched.tag.clone());
                return Ok(query);
            }
            (Err(error), open) if open.is_empty() => return Err(error),
            (Err(_), open) => open,
        };
        timeout_at(time.end, runner.answer_all(open)).await.map_err(late)??;
    }
}

/// A subquery's result, as the cache keeps it.
#[derive(Clone, Copy)]
struct CachedSubquery {
    has_rows: bool,
    has_null: bool,
    list: ListName,
}

struct Runner<'a> {
    node: &'a Node,
    searched: &'a Source,
    request: &'a SearchRequest,
    context: &'a Context,
    sides: &'a mut Sides,
    time: Range<Instant>,
    found: Subqueried,
    traces: Vec<Trace>,
}

impl Runner<'_> {
    fn answer_all(
        &mut self,
        open: Vec<Subquery>,
    ) -> BoxFuture<'_, std::result::Result<(), QueryError>> {
        Box::pin(async move {
            for subquery in open {
                self.answer(subquery).await?;
            }
            Ok(())
        })
    }

    async fn answer(&mut self, subquery: Subquery) -> std::result::Result<(), QueryError> {
        let (node, context, deadline) = (self.node, self.context, self.time.end);
        let is_brief = is_short(self.request);
        let table = node.compute(is_brief, || subquery.table()).await;
        let table = table.map_err(|cause| bad("filter", cause))?;
        let mut side = self.sides.of(node, &table, self.searched, deadline).await?;
        self.request.reading.as_ref().map_or(Ok(()), |earlier| side.check_reading(earlier))?;
        let bound = loop {
            let (schema, indexed) =
                (side.source.view.schema(), &side.source.view.columns().filters);
            let bind = || planned_by(deadline, || subquery.bind(schema, indexed, context));
            match (node.compute(is_brief, bind).await?, context.take_open()) {
                (Ok(bound), _) => break bound,
                (Err(FilterError(cause)), open) if open.is_empty() => {
                    let outer = self.searched.view.schema();
                    let cause = of_outer_column(&cause, outer).unwrap_or(cause);
                    return Err(bad(&format!("subquery of {table}"), cause));
                }
                (Err(_), open) => self.answer_all(open).await?,
            }
        };
        let (CachedSubquery { has_rows, has_null, list }, held) = loop {
            let failure = match self.result_of(&side.source, &bound).await {
                Ok(result) => break result,
                Err(failure) => failure,
            };
            let recovered = side.source.recover(node, failure, deadline).await;
            recovered.map_err(|error| of_side(&table, error))?;
            self.sides.replace(&side);
        };
        // Its files may have been judged by a later policy than the one that let it be pinned.
        self.sides.check_right(&table)?;
        let list = NamedList::new(list, held.keys.clone());
        context.answer(bound, SubqueryResult { has_rows, has_null, list });
        self.found.lists.push(held);
        self.found.sides.retain(|known| known.table() != side.table());
        self.found.sides.push(side);
        Ok(())
    }

    async fn result_of(
        &mut self,
        side: &Source,
        bound: &BoundSubquery,
    ) -> Result<(CachedSubquery, Arc<HeldList>)> {
        let (Node { cache, key_lists, .. }, name) = (self.node, &side.view.name);
        side.view.check_confines(self.time.end).await?;
        let rows = side.view.root.segments.iter().map(|it| it.live_rows_id()).collect_vec();
        let question = (&name.table, rows, side.is_empty, &bound.selected, &bound.filter);
        let key = (ObjectId::derived(("subquery", question)), 0);
        let kept = || {
            let Some(summary) =
                cache.value(key).and_then(|it| it.downcast::<CachedSubquery>().ok())
            else {
                return Ok(None);
            };
            Result::Ok(key_lists.find(summary.list)?.map(|held| (*summary, held)))
        };
        if let Some(result) = kept()? {
            return Ok(result);
        }
        let _turn = key_lists.turn(key.0).await;
        if let Some(result) = kept()? {
            return Ok(result);
        }
        let replies =
            if side.is_empty { Vec::new() } else { Box::pin(self.ask(side, bound)).await? };
        let has_rows = replies.iter().any(|reply| reply.has_rows);
        let has_null = replies.iter().any(|reply| reply.has_null);
        let bytes: usize = replies.iter().map(|reply| reply.keys.bytes()).sum();
        let publish = || {
            let memory = self.node.admission.reserve(Use::Subquery, bytes)?;
            let keys = union_of(replies)?;
            drop(memory);
            key_lists.publish(keys)
        };
        let (list, held) = self.node.compute(bytes <= BRIEF_BYTES, publish).await?;
        let summary = CachedSubquery { has_rows, has_null, list };
        cache.keep_value(key, Arc::new(summary), size_of::<CachedSubquery>());
        Ok((summary, held))
    }

    /// What each node finds in its segments. It is whole or it fails, also for a partial answer.
    async fn ask(&mut self, side: &Source, bound: &BoundSubquery) -> Result<Vec<SelectedKeys>> {
        let (request, progress) = (SearchRequest::default(), PagingProgress::default());
        let query = Query::new(self.node, &side.view, &request, &progress, self.time.clone())?;
        let matching = Matching { filter: bound.filter.clone(), ..Matching::default() };
        let (segments, task) = (
            query.directory().segments_matching(&matching).await,
            SegmentTask::Select(bound.selected.clone()),
        );
        let replies = query.dispatch.ask(fastrand::u64(..), &segments, matching, task).await?;
        self.traces.push(query.dispatch.finish().0);
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }
}

/// What to say instead of a `cause` that misses a column of the `outer` table in the subquery's own.
fn of_outer_column(cause: &str, outer: &Schema) -> Option<String> {
    let (name, _) = cause.strip_prefix("there is no column `")?.split_once("`; the table has")?;
    resolve_column(name, outer).ok()?;
    Some(format!(
        "there is no column `{name}` in it, and a subquery cannot name one of the searched table: \
         put that test outside the parentheses"
    ))
}

fn union_of(replies: Vec<SelectedKeys>) -> Result<KeyList> {
    let mut union = KeyUnion::default();
    for reply in replies {
        union.add(reply.keys)?;
        union.known_parts().try_for_each(check_subquery_keys)?;
    }
    let keys = union.finish()?;
    check_subquery_keys(&keys)?;
    Ok(keys)
}
