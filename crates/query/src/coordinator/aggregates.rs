//! `group_by` and `aggregates`: binds them, and writes the groups that the segments' totals add up to.

use std::cmp::Ordering;

use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_segment::filter::{Aggregate, Context, Expression, GroupKey, Grouping, Total, Totals};
use serde_json::value::RawValue;

use crate::api::{AggregateGroup, ErrorCode, QueryError, SearchRequest};
use crate::limits::AGGREGATE_GROUPS;

/// A request's `group_by` and `aggregates`, bound to a schema.
#[derive(Debug)]
pub struct Aggregates {
    pub grouping: Grouping,
    /// The type of each part of a key.
    key_types: Vec<Type>,
    named: Vec<(String, Aggregate)>,
}

impl Aggregates {
    /// Those of `request`, if it has any, over the `indexed` fields of `schema`.
    pub fn new(
        request: &SearchRequest,
        schema: &Schema,
        indexed: &[i32],
        context: &Context,
    ) -> Result<Option<Self>, QueryError> {
        if !request.has_aggregates() {
            return Ok(None);
        }
        let (mut grouping, mut key_types, mut named) =
            (Grouping::default(), Vec::new(), Vec::new());
        for sql in &request.group_by {
            let (expression, kind) = Expression::parse(sql, schema, indexed, context)
                .map_err(|cause| ErrorCode::BadRequest.because(format!("group_by: {cause}")))?;
            grouping.by.push(expression);
            key_types.push(kind);
        }
        for (name, sql) in &request.aggregates {
            let aggregate = grouping.measure(sql, schema, indexed, context);
            named.push((name.clone(), aggregate.map_err(|cause| refused(name, cause))?));
        }
        Ok(Some(Self { grouping, key_types, named }))
    }

    /// Ascending by key, with nulls last. Without `group_by` there is one, even of no rows.
    pub fn groups(&self, mut totals: Totals) -> Result<Vec<AggregateGroup>, QueryError> {
        if totals.count() > AGGREGATE_GROUPS {
            return Err(ErrorCode::TooLarge.because(format!(
                "group_by: the matching rows form more than {AGGREGATE_GROUPS} groups: narrow the \
                 filter, or group more coarsely, as with date_trunc or floor(column / number)"
            )));
        }
        if self.grouping.by.is_empty() {
            totals.add(Vec::new(), self.grouping.zeros());
        }
        let groups = totals.into_groups().sorted_unstable_by(|a, b| nulls_last(&a.0, &b.0));
        groups.map(|(key, totals)| self.group(&key, &totals)).collect()
    }

    /// About the memory of the answer's group, beside its texts.
    pub fn bytes_a_group(&self) -> usize {
        const MAP_BYTES: usize = 512;
        const VALUE_BYTES: usize = 160;
        MAP_BYTES + self.named.iter().map(|(name, _)| 2 * name.len() + VALUE_BYTES).sum::<usize>()
    }

    fn group(&self, key: &GroupKey, totals: &[Total]) -> Result<AggregateGroup, QueryError> {
        let parts = key.iter().zip(&self.key_types);
        let key =
            parts.map(|(part, kind)| part.as_ref().map(|it| it.to_json(kind)).unwrap_or_default());
        let value = |(name, aggregate): &(String, Aggregate)| {
            let json = aggregate.to_json(totals).and_then(|json| RawValue::from_string(json).ok());
            Ok((
                name.clone(),
                json.ok_or_else(|| refused(name, "the sum does not fit in 128 bits"))?,
            ))
        };
        Ok(AggregateGroup {
            key: key.collect(),
            values: self.named.iter().map(value).try_collect()?,
        })
    }
}

fn nulls_last(a: &GroupKey, b: &GroupKey) -> Ordering {
    a.iter().map(|it| (it.is_none(), it)).cmp(b.iter().map(|it| (it.is_none(), it)))
}

fn refused(name: &str, cause: impl std::fmt::Display) -> QueryError {
    ErrorCode::BadRequest.because(format!("aggregates.{name}: {cause}"))
}
