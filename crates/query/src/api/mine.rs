//! The body of a request to mine a table, and the notes in its stream.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{DeserializeSeed, Error, IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{PartialSchema, ToSchema};

use super::{SearchRequest, fields};

/// The fields of a search that have no meaning here.
const NOT_MINED: [&str; 6] = ["cursor", "clips", "count", "facets", "group_by", "aggregates"];

/// A search for up to a million hits, which come as one Arrow stream.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct MineRequest {
    /// It has no cursor and no counts.
    #[serde(flatten)]
    pub search: SearchRequest,
    /// What becomes of its ranking.
    #[serde(flatten)]
    pub mining: Mining,
}

/// The fields that a search lacks.
#[derive(Debug, Clone, Default, PartialEq, Serialize, ToSchema)]
pub struct Mining {
    /// Going down the ranking, a row is passed over if its vector lies nearer than this to that of a hit
    /// that was kept, in the units of `score`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_separation: Option<f64>,
    /// One filter column with a number, such as `{"episode_id": 20}`. Going down the ranking, a row is passed
    /// over once so many hits with its value were kept.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(required = false)]
    pub per: BTreeMap<String, u64>,
    /// Gives the rows around each hit too.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub window: Option<ClipWindow>,
    /// The hits that this same request gave with this `reading`, as their positions by data file. They are
    /// then found by an exact search, even if an approximate one would now find others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub among: Option<BTreeMap<String, Vec<u64>>>,
}

/// The rows that share a hit's `by`, and whose `order` lies near its own.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClipWindow {
    /// A filter column, such as `episode_id`.
    pub by: String,
    /// A filter column of numbers or times, such as `captured_at`.
    pub order: String,
    /// How far it reaches both ways: a length of time such as `2s`, or a number for a numeric column.
    #[serde(default, deserialize_with = "text_or_number", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Around>)]
    pub around: Option<String>,
    /// How far it reaches back, in place of `around`. Default 0.
    #[serde(default, deserialize_with = "text_or_number", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Around>)]
    pub before: Option<String>,
    /// How far it reaches ahead, in place of `around`. Default 0.
    #[serde(default, deserialize_with = "text_or_number", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Around>)]
    pub after: Option<String>,
    /// Whether windows that overlap make one clip. Otherwise each hit has its own, and rows may repeat. Default true.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub merge: Option<bool>,
}

/// A length of time, or a number.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code, reason = "it only describes the field")]
pub(super) enum Around {
    Time(String),
    Number(f64),
}

/// How far a stream has come. An empty batch carries it as JSON, under the key `progress`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MineProgress {
    /// The hits that were found so far.
    pub hits: usize,
    /// The most hits that there will be.
    pub limit: usize,
    /// The rows that the stream has in all, once that is known.
    pub rows: Option<usize>,
}

/// A number keeps its digits, which a double might round.
pub(super) fn text_or_number<'de, D: Deserializer<'de>>(
    field: D,
) -> Result<Option<String>, D::Error> {
    let json = Box::<RawValue>::deserialize(field)?;
    match json.get().as_bytes().first() {
        Some(b'"' | b'n') => serde_json::from_str(json.get()).map_err(Error::custom),
        Some(b'-' | b'0'..=b'9') => Ok(Some(json.get().to_owned())),
        _ => Err(Error::custom(r#"expected a length of time such as "2s", or a number"#)),
    }
}

/// `flatten` would let unknown fields pass, so a search reads the body and its own fields are taken out on the way.
impl<'de> Deserialize<'de> for MineRequest {
    fn deserialize<D: Deserializer<'de>>(body: D) -> Result<Self, D::Error> {
        struct Body;

        impl<'de> Visitor<'de> for Body {
            type Value = MineRequest;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("an object")
            }

            fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<MineRequest, A::Error> {
                let mut mining = Mining::default();
                let others = Others { fields, mining: &mut mining, taken: Vec::new() };
                let search = SearchRequest::deserialize(MapAccessDeserializer::new(others))?;
                Ok(MineRequest { search, mining })
            }
        }

        body.deserialize_map(Body)
    }
}

/// The `fields` that are not those of `mining`.
struct Others<'a, A> {
    fields: A,
    mining: &'a mut Mining,
    /// Those of its fields that have come.
    taken: Vec<String>,
}

#[derive(Deserialize)]
struct PerField(#[serde(deserialize_with = "fields::per")] BTreeMap<String, u64>);

#[derive(Deserialize)]
struct WindowField(#[serde(deserialize_with = "fields::window")] Option<ClipWindow>);

impl<'de, A: MapAccess<'de>> MapAccess<'de> for Others<'_, A> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        while let Some(name) = self.fields.next_key::<String>()? {
            match name.as_str() {
                _ if self.taken.contains(&name) => {
                    return Err(Error::custom(format!("duplicate field `{name}`")));
                }
                "min_separation" => self.mining.min_separation = self.fields.next_value()?,
                "window" => self.mining.window = self.fields.next_value::<WindowField>()?.0,
                "per" => self.mining.per = self.fields.next_value::<PerField>()?.0,
                "among" => self.mining.among = self.fields.next_value()?,
                _ => return seed.deserialize(name.into_deserializer()).map(Some),
            }
            self.taken.push(name);
        }
        Ok(None)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, A::Error> {
        self.fields.next_value_seed(seed)
    }
}

impl PartialSchema for MineRequest {
    fn schema() -> RefOr<Schema> {
        let mut schema = SearchRequest::schema();
        if let (RefOr::T(Schema::Object(search)), RefOr::T(Schema::Object(mining))) =
            (&mut schema, Mining::schema())
        {
            search.description = Some(
                "A search without cursors or counts. Its `limit` is at most 1,000,000, and its `deadline_ms` \
                 is the longest that it may go without progress: 60,000 by default. It is always whole and \
                 bulk."
                    .into(),
            );
            search.properties.retain(|name, _| !NOT_MINED.contains(&name.as_str()));
            search.properties.extend(mining.properties);
        }
        schema
    }
}

impl ToSchema for MineRequest {
    fn name() -> Cow<'static, str> {
        "MineRequest".into()
    }

    fn schemas(schemas: &mut Vec<(String, RefOr<Schema>)>) {
        SearchRequest::schemas(schemas);
        Mining::schemas(schemas);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::parse_body;

    #[test]
    fn a_body_has_the_fields_of_a_search_and_its_own() {
        let parse = |body: &str| parse_body::<MineRequest>(body.as_bytes());
        let request = parse(
            r#"{"window": {"by": "a", "order": "b", "around": 2.50}, "limit": 7, "min_separation": 0.5}"#,
        );
        let request = request.unwrap();
        assert_eq!((request.search.limit, request.mining.min_separation), (Some(7), Some(0.5)));
        assert_eq!(request.mining.window.as_ref().unwrap().around.as_deref(), Some("2.50"));
        assert_eq!(parse(&serde_json::to_string(&request).unwrap()).unwrap(), request);
        for (body, cause) in [
            (r#"{"separation": 1}"#, "unknown field `separation`"),
            (r#"{"min_separation": "far"}"#, "min_separation"),
            (r#"{"min_separation": 1, "min_separation": 2}"#, "duplicate field"),
            (r#"{"per": {"a": 0}}"#, "per: each value keeps 1"),
            (r#"{"sample": {"key": ["a"]}}"#, "missing field `seed`"),
            (r#"{"sample": {"seed": 1e19, "key": ["a"]}}"#, "sample.seed"),
            (r#"{"sample": {"seed": 1, "key": []}}"#, "sample.key"),
            (r#"{"window": "2s"}"#, r#""by""#),
            (r#"{"window": {"by": "a", "order": "b", "around": []}}"#, "window.around"),
            (r#"{"vector": {"values": [1, "2"]}}"#, "vector.values[1]"),
        ] {
            assert!(parse(body).unwrap_err().message.contains(cause), "{body}");
        }
    }
}
