//! `since`: narrows a query's filter to the rows whose keys did not match in an earlier snapshot.
//!
//! A row that both versions have in one segment matched then if it matches now. So only the other segments,
//! the *changed* ones, can hold new rows. The earlier version is asked only for the keys that those have: first
//! by their bounds, which settles keys that rise with time, and then by their values.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use itertools::{Itertools, izip};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_segment::filter::bound::{Condition, Join, KeyRanges, up_to_list};
use lakepin_segment::filter::{
    Expression, Extent, Predicate, Selected, check_single_valued, resolve_indexed,
};
use lakepin_segment::{Mask, Segment};
use lakepin_sql::{Context, tables_of_subqueries};
use lakepin_version::SegmentEntry;

use super::aim::Aim;
use super::cursor::PagingProgress;
use super::examples::ExampleFinder;
use super::keys::{FoundKeys, KeyFinder};
use super::plan::{Plan, RankBy, bad, is_short};
use super::query::{Query, planned_by};
use super::sides::{Side, of_since};
use super::source::Source;
use crate::api::{ErrorCode, QueryError, SearchRequest, Since};
use crate::failure::{Failure, Result};
use crate::limits::{ROWS_WITHIN, SUBQUERY_KEYS};
use crate::mount::View;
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

/// A failure, by the snapshot whose version has caused it.
enum Failed {
    Now(Failure),
    Then(Failure),
}

/// One query's look at two snapshots.
struct Comparison<'a> {
    query: &'a Query<'a>,
    finder: &'a KeyFinder<'a>,
    now: &'a Source,
    then: &'a Source,
    key: &'a [i32],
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
        let comparison = Comparison { query, finder, now, then: &then.source, key: &key };
        let check = || planned_by(deadline, || comparison.check_columns(context));
        node.compute(is_short(query.request), check).await??;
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
    /// The earlier version must index each column that decides a match, and with the values that it has now,
    /// unless its snapshot lacked it.
    fn check_columns(&self, context: &Context) -> std::result::Result<(), QueryError> {
        let (now, then, plan) = (&self.now.view, &self.then.view.root, &self.query.plan);
        // A field that an older list has gained was a list of nulls, which is not null.
        let was_null = |field: i32| {
            let path = up_to_list(now.schema(), field.abs());
            path.iter().all(|it| it.initial_default.is_none())
                && path.last().is_some_and(|it| then.snapshot_schema.field_by_id(it.id).is_none())
        };
        let alike = then.columns_in(now.schema());
        let is_known = |field: &i32| alike.filters.contains(field) || was_null(*field);
        let searched = plan.matching.text.iter().flat_map(|text| text.columns());
        let texts = now.columns().texts.iter().filter(|it| !alike.texts.contains(it));
        let texts = texts.map(|it| it.field).collect_vec();
        let vector = match &plan.ranking {
            RankBy::Nearest(vector) => Some(vector.column),
            _ => None,
        };
        let has_other_length = |field: &i32| {
            then.dimensions.get(field).is_some_and(|it| Some(it) != now.root.dimensions.get(field))
        };
        let vector = vector.filter(|it| !alike.vectors.contains(it) || has_other_length(&it.field));
        let mut lacking = (self.key.iter().copied().filter(|field| !is_known(field)))
            .chain(searched.map(|it| it.field).filter(|field| texts.contains(field)))
            .chain(vector.map(|it| it.field));
        let refused = |what: &str| {
            let cause = format!(
                "the index of that snapshot lacks {what}, or searches it in another way: name a \
                 snapshot from after the last `lakepin index alter` or change of that column"
            );
            bad("since.snapshot", cause)
        };
        if let Some(field) = lacking.find(|field| !was_null(*field)) {
            return Err(refused(&format!(
                "`{}`",
                now.schema().name_by_field_id(field).unwrap_or("?")
            )));
        }
        let known = now.columns().filters.iter().copied().filter(is_known).collect_vec();
        match &self.query.request.filter {
            Some(sql) if plan.matching.filter.is_some() && known != now.columns().filters => {
                let bound = lakepin_sql::predicate_at(sql, now.schema(), &known, context);
                bound.map(drop).map_err(|_| refused("a column of the filter"))
            }
            _ => Ok(()),
        }
    }

    /// What a matching row must also meet to be new.
    async fn new_rows(&self) -> std::result::Result<Condition, Failed> {
        let Self { finder, now, then, key, .. } = *self;
        let changed = self.changed_segments().await?;
        if changed.is_empty() {
            return Ok(Condition::Constant(false));
        }
        let is_changed = Condition::InSegments(changed);
        let candidates = self.matching(is_changed.clone());
        let (new_rows, bounds) = self.bounds(now, candidates.clone()).await.map_err(Failed::Now)?;
        let of_columns = izip!(key, &bounds).map(|(field, it)| it.condition(*field));
        let mut alike = self.matching(all(of_columns));
        then.view.check_confines(finder.time.end).await.map_err(Failed::Then)?;
        let (old_rows, _) = self.bounds(then, alike.clone()).await.map_err(Failed::Then)?;
        if old_rows == 0 {
            return Ok(is_changed);
        }

        let Plan { ranking, max_distance, matching, .. } = &self.query.plan;
        let mut sought = SoughtKeys::Within(bounds[0].keys.clone());
        if max_distance.is_some() || old_rows > MOST_UNLISTED_ROWS.min(2 * new_rows) {
            let values =
                key.iter().map(|field| finder.keys(now, candidates.clone(), values_of(*field)));
            let values = try_join_all(values).await.map_err(Failed::Now)?;
            sought = SoughtKeys::Listed(values[0].list.clone());
            // One column's keys are sought one by one, which costs less than to find all their rows.
            if max_distance.is_some() || key.len() > 1 {
                alike = self.matching(all(izip!(key, values).map(|(field, it)| among(*field, it))));
            }
        }
        if let (RankBy::Nearest(vector), Some(_)) = (ranking, max_distance) {
            let examples = ExampleFinder { needs_all_within: true, ..self.query.examples() };
            let aim = Box::pin(examples.aim(vector)).await.map_err(Failed::Now)?;
            alike.among =
                Some(Box::pin(self.were_within(&aim, &alike)).await.map_err(Failed::Then)?);
        } else {
            alike.vector = matching.vector.map(|it| UsableVectors::of(&then.view.root, it.field));
        }
        let selecting = match key {
            [field] => Selecting::Sought(*field, sought),
            _ => Selecting::Tuples(key.into()),
        };
        let matched = match (key, finder.keys(then, alike, selecting).await.map_err(Failed::Then)?)
        {
            (_, found) if found.list.count() == 0 && !found.has_null => return Ok(is_changed),
            ([field], found) => among(*field, found),
            (_, found) => Condition::Tuples(key.into(), found.list),
        };
        Ok(all([is_changed, matched.is(false)]))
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
    fn matching(&self, further: Condition) -> Matching {
        let Matching { filter, text, .. } = &self.query.plan.matching;
        let filter = Some(Predicate::both(filter.clone(), further));
        Matching { filter, text: text.clone(), ..Matching::default() }
    }

    /// The segments that may have a live row which the earlier version lacks, by their ascending ids.
    async fn changed_segments(&self) -> std::result::Result<Arc<[ObjectId]>, Failed> {
        let (now, then) = (&self.now.view, &self.then.view);
        let id_of =
            |entry: &SegmentEntry| Segment::id_of_parts(entry.column_objects().map(|it| it.id));
        let masks: HashMap<_, _> =
            then.root.segments.iter().map(|it| (id_of(it), it.mask)).collect();
        let open = async |view: &View, mask: ObjectRef| view.objects.open(mask, Mask::open).await;
        // A version that was built from a later one has masks for the rows that came after its snapshot.
        let if_changed = async |entry: &SegmentEntry| {
            let is_changed = match (masks.get(&id_of(entry)).copied(), entry.mask) {
                (Some(None), _) => false,
                (Some(Some(old)), Some(new)) if old == new => false,
                (Some(Some(old)), Some(new)) => {
                    let (old, new) = tokio::join!(open(then, old), open(now, new));
                    let (old, new) = (old.map_err(Failed::Then)?, new.map_err(Failed::Now)?);
                    old.dead().and_len(new.dead()) < old.dead().len()
                }
                _ => true,
            };
            Ok(is_changed.then(|| id_of(entry)))
        };
        let changed = try_join_all(now.root.segments.iter().map(if_changed).collect_vec()).await?;
        Ok(changed.into_iter().flatten().sorted().collect())
    }

    /// The `matching` rows of the earlier snapshot that lie within the ceiling of `aim`.
    async fn were_within(&self, aim: &Aim, matching: &Matching) -> Result<Vec<RowId>> {
        let (finder, view) = (self.finder, &self.then.view);
        if view.schema().field_by_id(aim.column.field).is_none() {
            return Ok(Vec::new());
        }
        let (request, progress) = (SearchRequest::default(), PagingProgress::default());
        let query = Query::new(finder.node, view, &request, &progress, finder.time.clone())?;
        let rows = query.within_distance().all_rows(aim, matching.clone()).await?;
        finder.traces.lock().push(query.dispatch.finish().0);
        Ok(rows)
    }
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
