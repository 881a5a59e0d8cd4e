//! `group_by` and `aggregates`: binds them, and writes the groups that the segments' totals add up to.

use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_segment::filter::{Aggregate, Grouping, Key, Total, Totals};
use lakepin_sql::Context;
use serde::ser::{Error, SerializeMap};
use serde::{Serialize, Serializer};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use crate::api::{ErrorCode, QueryError, SearchRequest};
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
            let (expression, kind) = lakepin_sql::expression(sql, schema, indexed, context)
                .map_err(|cause| ErrorCode::BadRequest.because(format!("group_by: {cause}")))?;
            grouping.by.push(expression);
            key_types.push(kind);
        }
        for (name, sql) in &request.aggregates {
            let aggregate = lakepin_sql::aggregate(&mut grouping, sql, schema, indexed, context);
            named.push((name.clone(), aggregate.map_err(|cause| refused(name, cause))?));
        }
        Ok(Some(Self { grouping, key_types, named }))
    }

    /// A list of [`AggregateGroup`](crate::api::AggregateGroup), ascending by key with nulls last. Without
    /// `group_by` there is one, even of no rows. As text, it takes a tenth of the time and the memory.
    pub fn to_json(&self, totals: &Totals) -> Result<Box<RawValue>, QueryError> {
        if totals.count() > AGGREGATE_GROUPS {
            return Err(ErrorCode::TooLarge.because(format!(
                "group_by: the matching rows form more than {AGGREGATE_GROUPS} groups: narrow the \
                 filter, or group more coarsely, as with date_trunc or floor(column / number)"
            )));
        }
        let (mut groups, zeros) = (totals.groups().collect_vec(), self.grouping.zeros());
        if self.grouping.by.is_empty() && groups.is_empty() {
            groups.push((&[], &zeros));
        }
        let as_json = |(values, kind): (&[Option<Key>], &Type)| {
            let json =
                |value: &Option<Key>| value.as_ref().map_or(Value::Null, |it| it.to_json(kind));
            values.iter().map(json).collect_vec()
        };
        let key_values = totals.values().zip(&self.key_types).map(as_json).collect_vec();
        let groups = groups
            .into_iter()
            .map(|(key, totals)| Group { key: (&key_values, key), values: (self, totals) });
        to_raw_value(&groups.collect_vec()).map_err(|cause| ErrorCode::BadRequest.because(cause))
    }

    /// The names of the types of a key's parts, and then those of the aggregates.
    pub fn types(&self) -> Vec<String> {
        let name = |kind: &Type| match kind {
            Type::List(list) => list.element_field.field_type.to_string(),
            kind => kind.to_string(),
        };
        let values = self.named.iter().map(|(_, it)| name(&it.kind(&self.grouping)));
        self.key_types.iter().map(name).chain(values).collect()
    }

    /// About the memory of the JSON of some `totals`, which grows by doubling and is then copied.
    pub fn json_bytes(&self, totals: &Totals) -> usize {
        const VALUE_BYTES: usize = 32;
        const ESCAPE_BYTES: usize = r"\u0000".len();
        let names = self.named.iter().map(|(name, _)| name.len()).sum::<usize>();
        let a_group = names + VALUE_BYTES * (1 + self.key_types.len() + self.named.len());
        let as_string_or_base64 = |text: &[u8]| {
            let escaped = text.iter().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count();
            text.len() + (ESCAPE_BYTES * escaped).max(text.len() / 3)
        };
        // Equal aggregates share their total, which is written for each.
        let extremes = self.named.iter().filter_map(|(_, it)| it.place_of_extreme());
        let copies = extremes.counts();
        let written = |(place, text): (Option<usize>, _)| {
            place.and_then(|place| copies.get(&place)).unwrap_or(&1) * as_string_or_base64(text)
        };
        3 * (totals.count() * a_group + totals.texts().map(written).sum::<usize>())
    }
}

#[derive(Serialize)]
struct Group<'a> {
    #[serde(serialize_with = "write_key")]
    key: (&'a [Vec<Value>], &'a [u32]),
    #[serde(serialize_with = "write_values")]
    values: (&'a Aggregates, &'a [Total]),
}

fn write_key<S: Serializer>(
    (values, key): &(&[Vec<Value>], &[u32]),
    to: S,
) -> Result<S::Ok, S::Error> {
    to.collect_seq(values.iter().zip(*key).map(|(values, &index)| &values[index as usize]))
}

fn write_values<S: Serializer>(
    (of, totals): &(&Aggregates, &[Total]),
    to: S,
) -> Result<S::Ok, S::Error> {
    let mut values = to.serialize_map(Some(of.named.len()))?;
    for (name, aggregate) in &of.named {
        let overflow = || S::Error::custom(refused(name, "the sum does not fit in 128 bits"));
        values.serialize_entry(name, &aggregate.value(totals).ok_or_else(overflow)?)?;
    }
    values.end()
}

fn refused(name: &str, cause: impl std::fmt::Display) -> QueryError {
    ErrorCode::BadRequest.because(format!("aggregates.{name}: {cause}"))
}
