//! What a query's parts stand for in the earlier snapshot, and whether its index can answer them.

use iceberg::spec::{ListType, NestedFieldRef, Schema, Type};
use itertools::Itertools;
use lakepin_segment::Columns;
use lakepin_segment::filter::Predicate;
use lakepin_segment::filter::bound::{Condition, Join, up_to_list};
use lakepin_sql::Context;

use super::super::plan::{RankBy, bad};
use super::super::query::Query;
use super::super::written::altered_fields;
use crate::api::{QueryError, Since};
use crate::mount::View;

/// A query, as the earlier snapshot gets it.
pub struct EarlierQuery {
    /// With the `now()` of that time.
    filter: Option<Predicate>,
    /// Whether a row that both snapshots have is the same to it in both, wherever the index holds it.
    pub reads_alike: bool,
    /// Whether that index has the columns by which the examples are picked.
    pub can_pick: bool,
    /// The filter columns that were null then. Its segments may hold another column under such an id, which a
    /// restore of the catalog has undone.
    were_null: Vec<i32>,
}

/// No segment has this column.
const ABSENT_FIELD: i32 = i32::MAX;

impl EarlierQuery {
    /// The earlier version must index each column that decides a match, and with the values that it has now,
    /// unless its snapshot lacked it.
    pub fn new(
        query: &Query,
        (since, key, context): (&Since, &[i32], &Context),
        (now, then): (&View, &View),
    ) -> Result<Self, QueryError> {
        let (plan, schema, earlier) = (&query.plan, now.schema(), &then.root);
        // A field that an older list has gained was a list of nulls, which is not null.
        let was_null = |field: i32| {
            let path = up_to_list(schema, list_of(schema, field.abs()).unwrap_or(field.abs()));
            path.iter().all(|it| it.initial_default.is_none())
                && path
                    .last()
                    .is_some_and(|it| earlier.snapshot_schema.field_by_id(it.id).is_none())
        };
        let has_other_length = |field: i32| {
            let length = earlier.dimensions.get(&field);
            length.is_some() && length != now.root.dimensions.get(&field)
        };
        let mut alike = now.columns().shared_with(&earlier.columns_in(schema));
        alike.vectors.retain(|it| !has_other_length(it.field));

        let searched = plan.matching.text.iter().flat_map(|text| text.columns());
        let searched = searched.map(|it| it.field).collect_vec();
        let vector = match &plan.ranking {
            RankBy::Nearest(vector) => Some(vector.column),
            _ => None,
        };
        let needed = Columns {
            vectors: vector.into_iter().collect(),
            texts: now.columns().only(|field| searched.contains(&field)).texts,
            filters: key.to_vec(),
        };
        let lacking = needed.without(&alike).fields();
        let held = earlier.columns.fields();
        let reads_as_null = |field: &i32| was_null(*field) && !held.contains(field);
        if let Some(field) = lacking.into_iter().find(|field| !reads_as_null(field)) {
            return Err(lacks(&format!("`{}`", schema.name_by_field_id(field).unwrap_or("?"))));
        }

        let sql = query.request.filter.as_ref().filter(|_| plan.matching.filter.is_some());
        let bound = |filters: &[i32], context| {
            sql.map(|sql| lakepin_sql::predicate_at(sql, schema, filters, context)).transpose()
        };
        let all = &now.columns().filters;
        let known = all.iter().copied().filter(|it| alike.filters.contains(it) || was_null(*it));
        let known = known.collect_vec();
        let its_time = since.now.filter(|_| plan.now.is_some()).map(Context::at);
        let filter = match &its_time {
            None if known == *all => plan.matching.filter.clone(),
            _ => bound(&known, its_time.as_ref().unwrap_or(context))
                .map_err(|_| lacks("a column of the filter"))?,
        };

        let altered = altered_fields(&now.root, earlier);
        let steady = alike.only(|field| !altered.contains(&field));
        let reads_alike = needed.without(&steady).is_empty()
            && (steady.filters == *all || bound(&steady.filters, context).is_ok());
        let mut picks = query.request.vector.iter().flat_map(|it| it.like.iter().chain(&it.unlike));
        let were_null =
            known.iter().copied().filter(|it| !alike.filters.contains(it)).collect_vec();
        let true_ones = known.into_iter().filter(|it| !were_null.contains(it) || reads_as_null(it));
        let true_ones = true_ones.collect_vec();
        let can_pick = true_ones == *all
            || picks.all(|it| lakepin_sql::pick(it, schema, &true_ones, context).is_ok());
        Ok(Self { filter, reads_alike, can_pick, were_null })
    }

    /// The filter and a `further` condition, for the earlier version's segments.
    pub fn filter_with(&self, further: Condition) -> Predicate {
        let mut filter = self.filter.clone();
        filter.iter_mut().for_each(|Predicate(condition)| {
            condition.visit_fields(&mut |field| {
                if self.were_null.contains(field) {
                    *field = ABSENT_FIELD * field.signum();
                }
            });
        });
        Predicate::both(filter, further)
    }

    /// Which of the rows that pass the present `filter` did not pass the earlier one. It leaves out the tests
    /// that both make, so that a segment's bounds can decide the rest.
    pub fn passes_only_now(&self, filter: Option<&Predicate>) -> Condition {
        let present = filter.map(Predicate::conjuncts).unwrap_or_default();
        let earlier = self.filter.iter().flat_map(Predicate::conjuncts);
        Condition::joined(Join::All, earlier.filter(|it| !present.contains(it)).cloned()).is(false)
    }
}

/// The list of scalars whose elements have this id.
fn list_of(schema: &Schema, elements: i32) -> Option<i32> {
    let is_its = |it: &&NestedFieldRef| {
        let Type::List(ListType { element_field }) = &*it.field_type else { return false };
        element_field.id == elements && element_field.field_type.is_primitive()
    };
    schema.field_id_to_fields().values().find(is_its).map(|list| list.id)
}

pub fn lacks(what: &str) -> QueryError {
    let cause = format!(
        "the index of that snapshot lacks {what}, or searches it in another way: name a snapshot from \
         after the last `lakepin index alter` or change of that column"
    );
    bad("since.snapshot", cause)
}
