//! Reads a request's fields as clients write them: null for an absent one, `2.0` for `2`, and a
//! snapshot's id as a string or an integer.

use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::{
    ClipSearch, ClipWindow, Sample, Since, SnapshotChoice, SnapshotId, TextSearch, VectorSearch,
    Weights, parse_time,
};
use crate::limits::{AGGREGATES, BATCH_QUERIES, EXAMPLES, FACETS, GROUP_BY, KEY_COLUMNS, SELECTED};

pub(super) fn flag<'de, D: Deserializer<'de>>(field: D) -> Result<bool, D::Error> {
    Ok(Option::deserialize(field)?.unwrap_or_default())
}

pub(super) fn whole<'de, D: Deserializer<'de>>(field: D) -> Result<Option<u64>, D::Error> {
    let Some(Scalar(value)) = Option::deserialize(field)? else { return Ok(None) };
    match value.as_f64() {
        Some(number) if number >= 0.0 && number.fract() == 0.0 => Ok(Some(number as u64)),
        _ => Err(Error::custom(format!("expected a whole number from 0 up, not {value}"))),
    }
}

/// A number or a string. A list or an object is refused unread, since it would take many times the
/// memory of its text.
pub(super) struct Scalar(Value);

impl<'de> Deserialize<'de> for Scalar {
    fn deserialize<D: Deserializer<'de>>(field: D) -> Result<Self, D::Error> {
        let json = Box::<RawValue>::deserialize(field)?;
        if json.get().starts_with(['[', '{']) {
            return Err(Error::custom("expected a whole number, not a list or an object"));
        }
        serde_json::from_str(json.get()).map(Self).map_err(Error::custom)
    }
}

/// One filter, or a list of filters.
#[derive(Serialize, utoipa::ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes the field")]
pub(super) enum Filters {
    One(String),
    Several(Vec<String>),
}

pub(super) fn filters<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<String>, D::Error> {
    let expecting = "a filter, or a list of filters, as strings";
    let list =
        BoundedList { expecting, most: EXAMPLES, items: "filters", of_text: Some(String::from) };
    Ok(field.deserialize_any(list)?.unwrap_or_default())
}

pub(super) fn selected<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<Vec<String>>, D::Error> {
    field.deserialize_any(BoundedList {
        expecting: "a list of columns",
        most: SELECTED,
        items: "names",
        of_text: None,
    })
}

pub(super) fn facets<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Vec<String>>, D::Error> {
    field.deserialize_any(BoundedList {
        expecting: "a list of columns",
        most: FACETS,
        items: "columns",
        of_text: None,
    })
}

pub(super) fn group_by<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<String>, D::Error> {
    let expecting = "a list of columns";
    let list =
        BoundedList { expecting, most: GROUP_BY, items: "columns", of_text: Some(String::from) };
    Ok(field.deserialize_any(list)?.unwrap_or_default())
}

pub(super) fn key<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<String>, D::Error> {
    some_columns(field, KEY_COLUMNS)
}

/// One to `most` of them.
pub(super) fn some_columns<'de, D: Deserializer<'de>>(
    field: D,
    most: usize,
) -> Result<Vec<String>, D::Error> {
    let expecting = "a list of columns";
    let list = BoundedList { expecting, most, items: "columns", of_text: Some(String::from) };
    let columns = field.deserialize_any(list)?.filter(|columns| !columns.is_empty());
    columns.ok_or_else(|| Error::custom("name at least one column"))
}

pub(super) fn since<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Since>, D::Error> {
    object(field, r#"{"snapshot": {"exact": "ID"}, "key": ["frame_id"]}"#)
}

pub(super) fn aggregates<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<BTreeMap<String, String>, D::Error> {
    named(field, r#"names with their aggregates, such as {"rows": "count(*)"}"#, AGGREGATES)
}

/// Null, or an object with at `most` so many entries.
pub(super) fn named<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    field: D,
    expecting: &'static str,
    most: usize,
) -> Result<BTreeMap<String, T>, D::Error> {
    const NAME_BYTES: usize = 1024;
    struct Named<T>(&'static str, usize, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Named<T> {
        type Value = BTreeMap<String, T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(self.0)
        }

        fn visit_unit<E>(self) -> Result<Self::Value, E> {
            Ok(BTreeMap::new())
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut entries = BTreeMap::new();
            while let Some(name) = map.next_key::<String>()? {
                let fault = match name {
                    _ if entries.len() == self.1 => format!("at most {} entries", self.1),
                    _ if name.len() > NAME_BYTES => {
                        format!("a name has at most {NAME_BYTES} bytes")
                    }
                    _ if entries.contains_key(&name) => format!("`{name}` is there twice"),
                    _ => {
                        entries.insert(name, map.next_value()?);
                        continue;
                    }
                };
                return Err(Error::custom(fault));
            }
            Ok(entries)
        }
    }

    field.deserialize_any(Named(expecting, most, PhantomData))
}

pub(super) fn queries<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<Box<RawValue>>, D::Error> {
    let list = BoundedList {
        expecting: "a list of queries",
        most: BATCH_QUERIES,
        items: "queries",
        of_text: None,
    };
    Ok(field.deserialize_seq(list)?.unwrap_or_default())
}

/// Null or a list. It stops at its limit, since many tiny items take far more memory than their text.
struct BoundedList<T> {
    expecting: &'static str,
    most: usize,
    items: &'static str,
    /// Present if a string may stand for a list of one.
    of_text: Option<fn(String) -> T>,
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for BoundedList<T> {
    type Value = Option<Vec<T>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.expecting)
    }

    fn visit_unit<E>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Self::Value, E> {
        let of_text = self.of_text.ok_or_else(|| E::invalid_type(Unexpected::Str(text), &self))?;
        Ok(Some(vec![of_text(text.to_owned())]))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Self::Value, A::Error> {
        let mut items = Vec::new();
        let misshapen =
            |cause: A::Error| Error::custom(format!("expected {}: {cause}", self.expecting));
        while let Some(item) = list.next_element().map_err(misshapen)? {
            if items.len() == self.most {
                return Err(Error::custom(format!("at most {} {}", self.most, self.items)));
            }
            items.push(item);
        }
        Ok(Some(items))
    }
}

pub(super) fn vector<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<VectorSearch>, D::Error> {
    object(field, r#"{"values": […]} or {"like": "…"}"#)
}

pub(super) fn text<'de, D: Deserializer<'de>>(field: D) -> Result<Option<TextSearch>, D::Error> {
    object(field, r#"{"query": "…"}"#)
}

pub(super) fn window<'de, D: Deserializer<'de>>(field: D) -> Result<Option<ClipWindow>, D::Error> {
    object(field, r#"{"by": "episode_id", "order": "captured_at", "around": "2s"}"#)
}

pub(super) fn clips<'de, D: Deserializer<'de>>(field: D) -> Result<Option<ClipSearch>, D::Error> {
    object(
        field,
        r#"{"by": ["episode_id"], "order": "captured_at", "steps": ["…", "…"], "within": "3s"}"#,
    )
}

pub(super) fn sample<'de, D: Deserializer<'de>>(field: D) -> Result<Option<Sample>, D::Error> {
    object(field, r#"{"seed": 7, "key": ["frame_id"]}"#)
}

/// A float is refused once it may have lost digits.
pub(super) fn seed<'de, D: Deserializer<'de>>(field: D) -> Result<u64, D::Error> {
    let Scalar(value) = Scalar::deserialize(field)?;
    let is_exact = |it: &f64| it.fract() == 0.0 && (0.0..2f64.powi(53)).contains(it);
    let seed = value.as_u64().or(value.as_f64().filter(is_exact).map(|it| it as u64));
    seed.ok_or_else(|| Error::custom(format!("expected a whole number from 0 up, not {value}")))
}

pub(super) fn per<'de, D: Deserializer<'de>>(field: D) -> Result<BTreeMap<String, u64>, D::Error> {
    #[derive(Deserialize)]
    struct Hits(#[serde(deserialize_with = "whole")] Option<u64>);

    let most = |(column, Hits(hits))| match hits {
        Some(hits @ 1..) => Ok((column, hits)),
        _ => Err(Error::custom("each value keeps 1 hit or more")),
    };
    named(field, r#"one column with its most hits, such as {"episode_id": 20}"#, 1)?
        .into_iter()
        .map(most)
        .collect()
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
        at_least: Option<Scalar>,
        exact: Option<Scalar>,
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

/// A float is refused, since it has lost digits.
pub(super) fn snapshot_id<E: Error>(Scalar(value): Scalar) -> Result<SnapshotId, E> {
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
