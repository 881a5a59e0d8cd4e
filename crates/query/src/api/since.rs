//! Asks only for what is new.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{SnapshotChoice, fields};

/// A row is new if it matches now, and no row with its key matched in an earlier snapshot.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Since {
    /// That snapshot, by `exact`, `ref` or `as_of`. It must be the answering one or an ancestor.
    #[serde(deserialize_with = "earlier_snapshot")]
    pub snapshot: SnapshotChoice,
    /// One to four filter columns, whose values together tell which rows are the same. Nulls are equal.
    #[serde(deserialize_with = "fields::key")]
    pub key: Vec<String>,
}

fn earlier_snapshot<'de, D: Deserializer<'de>>(field: D) -> Result<SnapshotChoice, D::Error> {
    let named = fields::snapshot(field)?.filter(|it| !matches!(it, SnapshotChoice::AtLeast(_)));
    named.ok_or_else(|| Error::custom("name one snapshot, by `exact`, `ref` or `as_of`"))
}
