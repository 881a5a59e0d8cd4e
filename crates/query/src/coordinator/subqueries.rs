//! Plans a query whose filters may hold subqueries, and runs those first.

use std::ops::Range;

use futures::future::BoxFuture;
use iceberg::spec::Schema;
use lakepin_segment::filter::{FilterError, resolve_column};
use lakepin_sql::{Context, Subquery, SubqueryResult};
use tokio::time::{Instant, timeout_at};

use super::cursor::PagingProgress;
use super::join::{Joins, of_join};
use super::keys::{FoundKeys, KeyFinder};
use super::plan::{Plan, bad, context_of, is_short};
use super::query::{Query, Subqueried, planned_by};
use super::sides::{Side, Sides, of_side};
use super::since;
use super::source::Source;
use super::version_choice::late;
use crate::api::{JoinedTable, QueryError, SearchRequest};
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::{Matching, Selecting};

/// The same as [`Query::new`], with its joins, its subqueries and its `since` answered by `sides`.
pub async fn planned<'a>(
    node: &'a Node,
    searched: &'a Source,
    request: &'a SearchRequest,
    progress: &'a PagingProgress,
    time: Range<Instant>,
    sides: &mut Sides,
) -> Result<Query<'a>> {
    let context = &context_of(request, progress.now);
    if request.since.is_some() {
        let check = || planned_by(time.end, || since::check_filter(request));
        node.compute(is_short(request), check).await??;
    }
    let (finder, found) = (KeyFinder::new(node, time.clone()), Subqueried::default());
    let mut runner = Runner { searched, request, context, sides, finder, found };
    for (table, choice) in &request.side_snapshots {
        let side = Box::pin(runner.sides.of(node, table, searched, time.end)).await?;
        side.check(choice)?;
        runner.found.held.push(side);
    }
    let joins = if request.join.is_empty() { None } else { Some(Box::pin(runner.join()).await?) };
    let mut query = loop {
        let plan = || {
            Query::within(
                (context, joins.as_ref()),
                node,
                &searched.view,
                request,
                progress,
                time.clone(),
            )
        };
        let open = match (node.compute(is_short(request), plan).await, context.take_open()) {
            (Ok(query), _) => break query,
            (Err(error), open) if open.is_empty() => {
                return Err(joins.iter().fold(error, |error, it| it.explain(error)).into());
            }
            (Err(_), open) => open,
        };
        timeout_at(time.end, runner.answer_all(open)).await.map_err(late)??;
    };
    let Runner { sides, finder, mut found, .. } = runner;
    if let Some(joins) = &joins {
        let Plan { matching: Matching { filter, .. }, aggregates, .. } = &mut query.plan;
        if request.since.is_some() && filter.as_mut().is_some_and(Joins::is_tested_by) {
            return Err(bad("since", since::NO_OTHER_TABLE).into());
        }
        let counted = aggregates.iter_mut().flat_map(|it| it.grouping.predicates_mut());
        let predicates = filter.iter_mut().chain(counted).collect();
        let answered = async {
            joins.check_keys(&finder).await?;
            joins.answer_tests(predicates, &finder).await
        };
        timeout_at(time.end, Box::pin(answered)).await.map_err(late)??;
        // Their files may have been judged by a later policy than the one that let them be opened.
        request.join.values().try_for_each(|joined| sides.check_right(&joined.table))?;
    }
    if let Some(since) = &request.since {
        let then = found.since.insert(Box::pin(sides.since(node, since, time.end)).await?);
        let narrowed = since::narrow(&mut query, (since, context), (searched, then), &finder);
        timeout_at(time.end, Box::pin(narrowed)).await.map_err(late)??;
        sides.replace(then);
    }
    finder.traces.into_inner().into_iter().for_each(|it| query.dispatch.absorb(it));
    query.subqueried = Subqueried { _lists: finder.lists.into_inner(), joins, ..found };
    query.tag = searched.tag.clone();
    Ok(query)
}

struct Runner<'a> {
    searched: &'a Source,
    request: &'a SearchRequest,
    context: &'a Context,
    sides: &'a mut Sides,
    finder: KeyFinder<'a>,
    found: Subqueried,
}

impl Runner<'_> {
    async fn join(&mut self) -> std::result::Result<Joins, QueryError> {
        let (request, mut sides) = (self.request, Vec::new());
        for (alias, JoinedTable { table, .. }) in &request.join {
            let side = self.side(table).await.map_err(|error| of_join(alias, table, error))?;
            self.note(side.clone());
            sides.push(side);
        }
        let tables =
            request.join.iter().zip(&sides).map(|((alias, asked), side)| (alias, asked, side));
        Joins::new(&self.searched.view, tables.collect())
    }

    async fn side(&mut self, table: &str) -> std::result::Result<Side, QueryError> {
        let side =
            self.sides.of(self.finder.node, table, self.searched, self.finder.time.end).await?;
        self.request.reading.as_ref().map_or(Ok(()), |earlier| side.check_reading(earlier))?;
        Ok(side)
    }

    /// Has the answer name `side`.
    fn note(&mut self, side: Side) {
        self.found.sides.retain(|known| known.table() != side.table());
        self.found.sides.push(side);
    }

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
        let (node, context, deadline) = (self.finder.node, self.context, self.finder.time.end);
        let is_brief = is_short(self.request);
        let table = node.compute(is_brief, || subquery.table()).await;
        let table = table.map_err(|cause| bad("filter", cause))?;
        let mut side = self.side(&table).await?;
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
        let FoundKeys { rows, has_null, list } = loop {
            let matching = Matching { filter: bound.filter.clone(), ..Matching::default() };
            let selecting = Selecting::Values(bound.selected.clone());
            let failure = match self.finder.keys(&side.source, matching, selecting).await {
                Ok(result) => break result,
                Err(failure) => failure,
            };
            let recovered = side.source.recover(node, failure, deadline).await;
            recovered.map_err(|error| of_side(&table, error))?;
            self.sides.replace(&side);
        };
        // Its files may have been judged by a later policy than the one that let it be opened.
        self.sides.check_right(&table)?;
        context.answer(bound, SubqueryResult { has_rows: rows > 0, has_null, list });
        self.note(side);
        Ok(())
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
