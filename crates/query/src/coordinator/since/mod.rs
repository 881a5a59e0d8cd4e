//! `since`: narrows a query's filter to the rows whose keys did not match in an earlier snapshot.
//!
//! A row that both versions have matched then if it matches now, unless `now()` has moved past it. So only
//! such rows and those that were written since can be new. The earlier version is asked only for the keys that
//! these *candidates* have: first by their bounds, which settles keys that rise with time, and then by their values.

mod earlier;
mod examples;

use futures::future::try_join_all;
use itertools::{Itertools, izip};
use lakepin_segment::filter::bound::{Condition, Join, KeyRanges, NamedRows};
use lakepin_segment::filter::{
    Expression, Extent, Predicate, Selected, check_single_valued, resolve_indexed,
};
use lakepin_sql::{Context, tables_of_subqueries};

use self::earlier::EarlierQuery;
use self::examples::EarlierExamples;
use super::aim::Aim;
use super::aside::Aside;
use super::cursor::PagingProgress;
use super::examples::ExampleFinder;
use super::keys::{FoundKeys, KeyFinder};
use super::plan::{Plan, RankBy, VectorPlan, bad, is_short};
use super::query::{Query, planned_by};
use super::sides::{Side, of_since};
use super::source::Source;
use super::written::{Changes, Failed, Outcome, among_rows};
use crate::api::{ErrorCode, QueryError, SearchRequest, Since};
use crate::failure::{Failure, Result};
use crate::limits::{ROWS_WITHIN, SUBQUERY_KEYS};
use crate::protocol::{Matching, RowId, SegmentTask, Selecting, SoughtKeys, UsableVectors};

pub const NO_OTHER_TABLE: &str = "the filter reads another table, whose rows at that time are unknown: ask \
                              that table what is new, and filter by the keys that it gives";

/// The earlier version may list the keys of all its matches within the bounds, if they are about as few as the
/// changed segments' matches and no more than this. That spares listing the latter first.
const MOST_UNLISTED_ROWS: usize = SUBQUERY_KEYS / 8;

/// Where the values of one column lie in some segments.
struct Bounds {
    keys: KeyRanges,
    has_null: bool,
}

/// How much there is to compare.
struct Survey {
    candidates: Condition,
    /// How many of them match.
    new_rows: usize,
    /// Those of each column of the key, in their segments.
    bounds: Vec<Bounds>,
    /// How many rows within those matched in the earlier snapshot.
    old_rows: usize,
}

/// One query's look at two snapshots.
struct Comparison<'a> {
    query: &'a Query<'a>,
    finder: &'a KeyFinder<'a>,
    now: &'a Source,
    then: &'a Source,
    key: &'a [i32],
    earlier: EarlierQuery,
}

/// Refuses what `since` cannot go with, before any of it is read.
pub fn check_filter(request: &SearchRequest) -> std::result::Result<(), QueryError> {
    match request.filter.as_deref().map(tables_of_subqueries) {
        Some(tables) if !tables.is_empty() => Err(bad("since", NO_OTHER_TABLE)),
        _ => Ok(()),
    }
}

/// Leaves `query`, which reads `now`, only the rows that are new `since` the snapshot of `then`.
pub async fn narrow(
    query: &mut Query<'_>,
    (since, context): (&Since, &Context),
    (now, then): (&Source, &mut Side),
    finder: &KeyFinder<'_>,
) -> Result<()> {
    let (node, deadline, view) = (finder.node, finder.time.end, &now.view);
    let scalar = |name: &String| {
        resolve_indexed(name, view.schema(), &view.columns().filters)
            .and_then(|field| check_single_valued(view.schema(), field).map(|()| field))
            .map_err(|cause| bad("since.key", cause))
    };
    let key: Vec<_> = since.key.iter().map(scalar).try_collect()?;
    let key = key.into_iter().unique().collect_vec();
    // The first page has shown it, and the history between them may have expired since.
    if query.request.cursor.is_none() {
        check_ancestry(now, &then.source).await?;
    }
    let are_new = loop {
        let bind = || EarlierQuery::new(query, (since, &key, context), (view, &then.source.view));
        let earlier =
            node.compute(is_short(query.request), || planned_by(deadline, bind)).await??;
        let comparison = Comparison { query, finder, now, then: &then.source, key: &key, earlier };
        match comparison.new_rows().await {
            Ok(condition) => break condition,
            Err(Failed::Now(it) | Failed::Then(it)) if it.is_too_large() => {
                return Err(too_large(query.request).into());
            }
            Err(Failed::Now(failure)) => return Err(failure),
            Err(Failed::Then(failure)) => {
                then.source.recover(node, failure, deadline).await.map_err(of_since)?;
            }
        }
    };
    query.plan.matching.filter = Some(Predicate::both(query.plan.matching.filter.take(), are_new));
    Ok(())
}

async fn check_ancestry(now: &Source, then: &Source) -> Result<()> {
    let ids = then.view.snapshot_id().zip(now.view.snapshot_id());
    let Some((from, to)) = ids else {
        return Err(bad("since", "the table has no snapshot").into());
    };
    if now.view.descends_from(from) {
        return Ok(());
    }
    let has_line = now.table.has_line(from, to).await.map_err(|failure| match failure {
        Failure::Query(error) => of_since(error).into(),
        failure => failure,
    });
    if has_line? {
        now.view.note_ancestor(from);
        return Ok(());
    }
    let cause = format!("snapshot {from} is no ancestor of snapshot {to}, which answers");
    Err(bad("since.snapshot", cause).into())
}

fn too_large(request: &SearchRequest) -> QueryError {
    let within = match request.has_max_distance() {
        true => format!(", or more than {ROWS_WITHIN} of their rows lay within `max_distance`"),
        false => String::new(),
    };
    ErrorCode::TooLarge.because(format!(
        "since: more than {SUBQUERY_KEYS} keys would have to be compared with that snapshot{within}: \
         narrow the filter, or name a later snapshot"
    ))
}

impl Comparison<'_> {
    /// What a matching row must also meet to be new.
    async fn new_rows(&self) -> Outcome<Condition> {
        self.then.view.check_confines(self.finder.time.end).await.map_err(Failed::Then)?;
        let examples = match &self.query.plan.ranking {
            RankBy::Nearest(vector) => Box::pin(self.earlier_examples(vector)).await?,
            _ => EarlierExamples::default(),
        };
        if examples.may_differ
            && let Some(are_new) = Box::pin(self.after_a_new_aim(&examples)).await?
        {
            return Ok(are_new);
        }
        let changes =
            Changes::between(&self.now.view, &self.then.view, self.earlier.reads_alike).await?;
        let survey = self.survey(changes.by_segments()).await?;
        let Some(cost) = changes.cost_of_places() else {
            return self.compared(survey, &examples).await;
        };
        if survey.new_rows.min(survey.old_rows) <= cost {
            match self.compared(survey, &examples).await {
                Err(Failed::Now(it) | Failed::Then(it)) if it.is_too_large() => {}
                outcome => return outcome,
            }
        }
        let written = Box::pin(changes.by_places(self.finder.node)).await?;
        self.compared(self.survey(written).await?, &examples).await
    }

    /// If the examples' vectors have changed, any row may have come within `max_distance`. So all the earlier
    /// matches are listed, by the vectors of that time.
    async fn after_a_new_aim(&self, examples: &EarlierExamples) -> Outcome<Option<Condition>> {
        let Plan { ranking: RankBy::Nearest(vector), max_distance: Some(_), .. } = &self.query.plan
        else {
            return Ok(None);
        };
        let aim = self.aim(vector).await?;
        let earlier = self.earlier_aim(vector, &aim).await.map_err(Failed::Then)?;
        let Some(earlier) = earlier.filter(|it| it.sweep().queries != aim.sweep().queries) else {
            return Ok(None);
        };
        let mut matching = self.matching_then(self.all_but(examples));
        matching.among = Some(self.were_within(&earlier, &matching).await.map_err(Failed::Then)?);
        let any_key = SoughtKeys::Within(KeyRanges::default().complement());
        self.unmatched(matching, any_key).await.map(Some)
    }

    /// Which rows may be new: those that were `written`, and those that have come to match with time.
    async fn candidates(&self, written: NamedRows) -> Result<Condition> {
        let aged = self.earlier.passes_only_now(self.query.plan.matching.filter.as_ref());
        if aged == Condition::Constant(false) {
            return Ok(among_rows(written));
        }
        let (entries, matching) = (&self.now.view.root.segments, self.matching_now(aged.clone()));
        // To name the segments spares the others a call.
        let aside = Aside::new(self.finder.node, &self.now.view, self.finder.time.clone());
        let holders = aside.directory().steady_segments(matching.filter.as_ref(), None).await?;
        self.finder.traces.lock().push(aside.dispatch.finish().0);
        let holders = holders.iter().map(|index| entries[index as usize].parts_id());
        let segments = holders.chain(written.segments().iter().copied()).unique();
        let in_those = among_rows(NamedRows::new(segments.map(|id| (id, None))));
        Ok(all([in_those, Condition::joined(Join::Any, [among_rows(written), aged])]))
    }

    /// Counts the candidates, and the earlier matches within their keys' bounds.
    async fn survey(&self, written: NamedRows) -> Outcome<Survey> {
        let Self { now, then, key, .. } = *self;
        let candidates = self.candidates(written).await.map_err(Failed::Now)?;
        if candidates == Condition::Constant(false) {
            return Ok(Survey { candidates, new_rows: 0, old_rows: 0, bounds: Vec::new() });
        }
        let matching = self.matching_now(candidates.clone());
        let (new_rows, bounds) = self.bounds(now, matching).await.map_err(Failed::Now)?;
        let alike = self.matching_then(within(key, &bounds));
        let (old_rows, _) = self.bounds(then, alike).await.map_err(Failed::Then)?;
        Ok(Survey { candidates, new_rows, old_rows, bounds })
    }

    /// The candidates whose keys no earlier match has.
    async fn compared(&self, survey: Survey, examples: &EarlierExamples) -> Outcome<Condition> {
        let Survey { candidates, new_rows, old_rows, bounds } = survey;
        if old_rows == 0 {
            return Ok(candidates);
        }
        let Self { finder, now, then, key, .. } = *self;
        let Plan { ranking, max_distance, matching, .. } = &self.query.plan;
        let (mut sought, mut has_key) =
            (SoughtKeys::Within(bounds[0].keys.clone()), within(key, &bounds));
        if max_distance.is_some() || old_rows > MOST_UNLISTED_ROWS.min(2 * new_rows) {
            let rows = self.matching_now(candidates.clone());
            let values = key.iter().map(|field| finder.keys(now, rows.clone(), values_of(*field)));
            let values = try_join_all(values).await.map_err(Failed::Now)?;
            sought = SoughtKeys::Listed(values[0].list.clone());
            // One column's keys are sought one by one, which costs less than to find all their rows.
            if max_distance.is_some() || key.len() > 1 {
                has_key = all(izip!(key, values).map(|(field, it)| among(*field, it)));
            }
        }
        let mut alike = self.matching_then(all([has_key, self.all_but(examples)]));
        if let (RankBy::Nearest(vector), Some(_)) = (ranking, max_distance) {
            let aim = self.aim(vector).await?;
            alike.among =
                Some(Box::pin(self.were_within(&aim, &alike)).await.map_err(Failed::Then)?);
        } else {
            alike.vector = matching.vector.map(|it| UsableVectors::of(&then.view.root, it.field));
        }
        Ok(all([candidates, self.unmatched(alike, sought).await?]))
    }

    /// Holds for a row unless one of the earlier snapshot's `matching` rows has its key, which is `sought`.
    async fn unmatched(&self, matching: Matching, sought: SoughtKeys) -> Outcome<Condition> {
        let selecting = match self.key {
            [field] => Selecting::Sought(*field, sought),
            key => Selecting::Tuples(key.into()),
        };
        let found = self.finder.keys(self.then, matching, selecting).await.map_err(Failed::Then)?;
        let matched = match self.key {
            _ if found.list.count() == 0 && !found.has_null => Condition::Constant(false),
            [field] => among(*field, found),
            key => Condition::Tuples(key.into(), found.list),
        };
        Ok(matched.is(false))
    }

    /// What the query aims at now.
    async fn aim(&self, vector: &VectorPlan) -> Outcome<Aim> {
        let examples = ExampleFinder { needs_all_within: true, ..self.query.examples() };
        Box::pin(examples.aim(vector)).await.map_err(Failed::Now)
    }

    /// How many rows of a `source` are `matching`, and the bounds of each column of the key in their segments.
    async fn bounds(&self, source: &Source, matching: Matching) -> Result<(usize, Vec<Bounds>)> {
        let task = SegmentTask::Extents(self.key.into());
        let replies = self.finder.ask::<Vec<(u32, Vec<Extent>)>>(source, matching, task).await?;
        let segments = || replies.iter().flatten();
        let of_column = |at: usize| Bounds::of(segments().map(|(_, extents)| &extents[at]));
        let rows = segments().map(|(rows, _)| *rows as usize).sum();
        Ok((rows, (0..self.key.len()).map(of_column).collect()))
    }

    /// The rows that pass the query's filter and text, and a `further` condition.
    fn matching_now(&self, further: Condition) -> Matching {
        let Matching { filter, text, .. } = &self.query.plan.matching;
        let filter = Some(Predicate::both(filter.clone(), further));
        Matching { filter, text: text.clone(), ..Matching::default() }
    }

    /// The same in the earlier snapshot.
    fn matching_then(&self, further: Condition) -> Matching {
        let filter = Some(self.earlier.filter_with(further));
        Matching { filter, text: self.query.plan.matching.text.clone(), ..Matching::default() }
    }

    /// The `matching` rows of the earlier snapshot that lie within the ceiling of `aim`.
    async fn were_within(&self, aim: &Aim, matching: &Matching) -> Result<Vec<RowId>> {
        if self.then.view.schema().field_by_id(aim.column.field).is_none() {
            return Ok(Vec::new());
        }
        let list =
            async |query: &Query<'_>| query.within_distance().all_rows(aim, matching.clone()).await;
        self.asked_of(self.then, list).await
    }

    /// What one `stage` of a query finds in a `source`.
    async fn asked_of<T>(
        &self,
        source: &Source,
        stage: impl AsyncFnOnce(&Query) -> Result<T>,
    ) -> Result<T> {
        let (finder, view) = (self.finder, &source.view);
        let (request, progress) = (SearchRequest::default(), PagingProgress::default());
        let query = Query::new(finder.node, view, &request, &progress, finder.time.clone())?;
        let found = stage(&query).await?;
        finder.traces.lock().push(query.dispatch.finish().0);
        Ok(found)
    }
}

fn within(key: &[i32], bounds: &[Bounds]) -> Condition {
    all(izip!(key, bounds).map(|(field, it)| it.condition(*field)))
}

fn all(conditions: impl IntoIterator<Item = Condition>) -> Condition {
    Condition::joined(Join::All, conditions)
}

fn values_of(field: i32) -> Selecting {
    Selecting::Values(Selected::column(field))
}

fn among(field: i32, FoundKeys { list, has_null, .. }: FoundKeys) -> Condition {
    or_null(field, Expression::column(field).listed(list), has_null)
}

impl Bounds {
    fn of<'a>(mut extents: impl Iterator<Item = &'a Extent> + Clone) -> Self {
        let ends = extents.clone().filter_map(|it| it.keys.clone());
        let keys =
            KeyRanges::new(ends.map(|(least, greatest)| (least, Some(greatest.successor()))));
        Self { keys, has_null: extents.any(|it| it.has_nulls) }
    }

    fn condition(&self, field: i32) -> Condition {
        or_null(field, Condition::within(field, false, self.keys.clone()), self.has_null)
    }
}

fn or_null(field: i32, condition: Condition, has_null: bool) -> Condition {
    let is_null = has_null.then_some(Condition::Null(field));
    Condition::joined(Join::Any, [condition].into_iter().chain(is_null))
}
