//! Reads a request's fields as clients write them: null for an absent one, `2.0` for `2`, and a
//! snapshot's id as a string or an integer.

use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;

use super::{SnapshotChoice, SnapshotId, TextSearch, VectorSearch, Weights, parse_time};
use crate::limits::BATCH_QUERIES;

pub(super) fn flag<'de, D: Deserializer<'de>>(field: D) -> Result<bool, D::Error> {
    Ok(Option::deserialize(field)?.unwrap_or_default())
}

pub(super) fn whole<'de, D: Deserializer<'de>>(field: D) -> Result<Option<u64>, D::Error> {
    let Some(value) = Option::<Value>::deserialize(field)? else { return Ok(None) };
    match value.as_f64() {
        Some(number) if number >= 0.0 && number.fract() == 0.0 => Ok(Some(number as u64)),
        _ => Err(Error::custom(format!("expected a whole number from 0 up, not {value}"))),
    }
}

/// One filter, or a list of filters.
#[derive(Deserialize, utoipa::ToSchema)]
#[serde(untagged, expecting = "expected a filter, or a list of filters, as strings")]
pub(super) enum Filters {
    One(String),
    Several(Vec<String>),
}

pub(super) fn filters<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<String>, D::Error> {
    Ok(match Option::deserialize(field)? {
        None => Vec::new(),
        Some(Filters::One(filter)) => vec![filter],
        Some(Filters::Several(filters)) => filters,
    })
}

pub(super) fn vector<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<VectorSearch>, D::Error> {
    object(field, r#"{"values": […]} or {"like": "…"}"#)
}

pub(super) fn text<'de, D: Deserializer<'de>>(field: D) -> Result<Option<TextSearch>, D::Error> {
    object(field, r#"{"query": "…"}"#)
}

pub(super) fn weights<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Weights>, D::Error> {
    let weights = object::<_, Weights>(field, r#"{"vector": 1, "text": 0.5}"#)?;
    match weights.into_iter().flat_map(Weights::both).find(|weight| *weight <= 0.0) {
        Some(weight) => Err(Error::custom(format!("a weight is above 0, not {weight}"))),
        None => Ok(weights),
    }
}

pub(super) fn snapshot<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<SnapshotChoice>, D::Error> {
    const SHAPE: &str =
        r#"one of {"at_least": "ID"}, {"exact": "ID"}, {"ref": "TAG"} and {"as_of": "TIME"}"#;

    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Choices {
        at_least: Option<Value>,
        exact: Option<Value>,
        r#ref: Option<String>,
        as_of: Option<String>,
    }

    let Some(Choices { at_least, exact, r#ref, as_of }) = object(field, SHAPE)? else {
        return Ok(None);
    };
    Ok(Some(match (at_least, exact, r#ref, as_of) {
        (Some(id), None, None, None) => SnapshotChoice::AtLeast(snapshot_id(id)?),
        (None, Some(id), None, None) => SnapshotChoice::Exact(snapshot_id(id)?),
        (None, None, Some(name), None) => SnapshotChoice::Ref(name),
        (None, None, None, Some(time)) => {
            SnapshotChoice::AsOf(parse_time(&time).map_err(Error::custom)?)
        }
        _ => return Err(Error::custom(format!("give exactly {SHAPE}"))),
    }))
}

/// Stops at the limit, since a long list of tiny items would take far more memory than its text.
pub(super) fn queries<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<Box<RawValue>>, D::Error> {
    struct Queries;

    impl<'de> Visitor<'de> for Queries {
        type Value = Vec<Box<RawValue>>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("a list of queries")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
            let mut queries = Vec::new();
            while let Some(query) = list.next_element()? {
                if queries.len() == BATCH_QUERIES {
                    return Err(Error::custom(format!("at most {BATCH_QUERIES} queries")));
                }
                queries.push(query);
            }
            Ok(queries)
        }
    }

    field.deserialize_seq(Queries)
}

/// A float is refused, since it has lost digits.
fn snapshot_id<E: Error>(value: Value) -> Result<SnapshotId, E> {
    match value.as_i64() {
        Some(id) => Ok(SnapshotId(id)),
        None => SnapshotId::deserialize(value).map_err(E::custom),
    }
}

/// Null or an object. A derived reader would also take an array, and match its items by position.
fn object<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
    shape: &'static str,
) -> Result<Option<T>, D::Error> {
    struct Object<T>(&'static str, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Object<T> {
        type Value = Option<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(self.0)
        }

        fn visit_unit<E>(self) -> Result<Self::Value, E> {
            Ok(None)
        }

        fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
            T::deserialize(MapAccessDeserializer::new(map)).map(Some)
        }
    }

    field.deserialize_any(Object(shape, PhantomData))
}

/// Numbers as floats. One that is too large becomes infinite, so that its refusal can name the field.
pub(super) fn floats<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Vec<f32>>, D::Error> {
    let doubles = Option::<Vec<f64>>::deserialize(field)?;
    Ok(doubles.map(|doubles| doubles.into_iter().map(|value| value as f32).collect()))
}
