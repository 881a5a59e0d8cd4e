//! What a request reads beside the searched snapshot: the tables of subqueries and joins, and an earlier snapshot.

use std::collections::BTreeMap;

use chrono::{DateTime, Utc};
use serde::de::{Error, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::fields::{self, Scalar};
use super::{SnapshotChoice, SnapshotId, SnapshotName};
use crate::limits::{JOIN_COLUMNS, JOINS, SIDE_TABLES};

/// By table. Null stands for a table that had no snapshot yet.
pub type SideSnapshots = BTreeMap<String, Option<SideSnapshot>>;

/// The snapshots that an answer's subqueries read, by table.
pub type SideNames = BTreeMap<String, Option<SnapshotName>>;

/// Null for a table as it was before its first snapshot.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes the field")]
pub(super) struct SideRequest(Option<SideSnapshot>);

/// Null for a table that has no snapshot.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it only describes the field")]
pub(super) struct SideAnswer(Option<SnapshotName>);

/// Which snapshot of a table answers its subqueries.
#[derive(Debug, Clone, PartialEq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum SideSnapshot {
    /// The one that an answer named. The other fields that it had there may be sent too.
    Answered {
        /// Its id.
        id: SnapshotId,
        /// The schema that it was read with. Default: its own.
        #[serde(skip_serializing_if = "Option::is_none")]
        schema_id: Option<i32>,
    },
    /// The one that a request's `snapshot` would choose.
    Chosen(SnapshotChoice),
}

impl SideSnapshot {
    /// The same without its schema.
    pub fn choice(&self) -> SnapshotChoice {
        match self {
            Self::Answered { id, .. } => SnapshotChoice::Exact(*id),
            Self::Chosen(choice) => choice.clone(),
        }
    }

    /// The schema that it asks for.
    pub fn schema_id(&self) -> Option<i32> {
        if let Self::Answered { schema_id, .. } = self { *schema_id } else { None }
    }
}

/// An answer's `sides`, as a request sends them back.
pub fn sides_to_repeat(sides: &SideNames) -> SideSnapshots {
    let answered =
        |it: &SnapshotName| SideSnapshot::Answered { id: it.id, schema_id: Some(it.schema_id) };
    sides.iter().map(|(table, snapshot)| (table.clone(), snapshot.as_ref().map(answered))).collect()
}

/// It also takes a bare id.
impl<'de> Deserialize<'de> for SideSnapshot {
    fn deserialize<D: Deserializer<'de>>(field: D) -> Result<Self, D::Error> {
        #[derive(Default, Deserialize)]
        struct Answered {
            id: Option<Scalar>,
            schema_id: Option<i32>,
            at_least: Option<IgnoredAny>,
            exact: Option<IgnoredAny>,
            r#ref: Option<IgnoredAny>,
            as_of: Option<IgnoredAny>,
        }

        let json = Box::<RawValue>::deserialize(field)?;
        let parsed = match json.get().starts_with('{') {
            true => serde_json::from_str(json.get()),
            false => {
                serde_json::from_str(json.get()).map(|id| Answered { id, ..Default::default() })
            }
        };
        match parsed.map_err(Error::custom)? {
            Answered {
                id: Some(id),
                schema_id,
                at_least: None,
                exact: None,
                r#ref: None,
                as_of: None,
            } => Ok(Self::Answered { id: fields::snapshot_id(id)?, schema_id }),
            Answered { id: Some(_), .. } => {
                Err(Error::custom("give either an answer's `id` or a choice such as `at_least`"))
            }
            _ => {
                let choice = fields::snapshot(&*json).map_err(Error::custom)?;
                choice.map(Self::Chosen).ok_or_else(|| Error::custom("it names no snapshot"))
            }
        }
    }
}

pub(super) fn snapshots<'de, D: Deserializer<'de>>(field: D) -> Result<SideSnapshots, D::Error> {
    fields::named(field, "an answer's `side_snapshots`", SIDE_TABLES)
}

/// By the alias under which each table's columns are named.
pub type Joins = BTreeMap<String, JoinedTable>;

/// A left join with another indexed table, which has each key once at most.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinedTable {
    /// `namespace.table`.
    pub table: String,
    /// One to three filter columns that both tables have. A row with a null in one has no partner.
    #[serde(deserialize_with = "columns")]
    pub on: Vec<String>,
}

fn columns<'de, D: Deserializer<'de>>(field: D) -> Result<Vec<String>, D::Error> {
    fields::some_columns(field, JOIN_COLUMNS)
}

pub(super) fn joins<'de, D: Deserializer<'de>>(field: D) -> Result<Joins, D::Error> {
    let shape = r#"aliases with their tables, such as {"ep": {"table": "robots.episodes", "on": ["episode_id"]}}"#;
    let joins: Joins = fields::named(field, shape, JOINS)?;
    let is_word = |alias: &&String| {
        alias.starts_with(|first: char| first.is_ascii_lowercase())
            && alias.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit() || it == '_')
    };
    match joins.keys().find(|alias| !is_word(alias)) {
        Some(alias) => Err(Error::custom(format!(
            "an alias is a word of small letters, digits and `_`, such as `ep`, not `{alias}`"
        ))),
        None => Ok(joins),
    }
}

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
    /// What `now()` stands for in that snapshot. To go on from an answer, send its `now`. Default: the
    /// same as in the answering snapshot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<DateTime<Utc>>,
}

fn earlier_snapshot<'de, D: Deserializer<'de>>(field: D) -> Result<SnapshotChoice, D::Error> {
    let named = fields::snapshot(field)?.filter(|it| !matches!(it, SnapshotChoice::AtLeast(_)));
    named.ok_or_else(|| Error::custom("name one snapshot, by `exact`, `ref` or `as_of`"))
}
