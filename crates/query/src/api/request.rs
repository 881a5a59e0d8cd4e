//! The body of a search.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use super::mine::{Around, text_or_number};
use super::{Encoded, JoinedTable, Joins, Reading, SideSnapshots, Since, fields, sides};

/// One query. Any of `vector`, `text` and `filter` may be absent.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    /// Ranks by distance to a vector. Text and filter then only restrict.
    #[serde(default, deserialize_with = "fields::vector", skip_serializing_if = "Option::is_none")]
    pub vector: Option<VectorSearch>,
    /// Words that a row must hold. Without a vector, BM25 ranks.
    #[serde(default, deserialize_with = "fields::text", skip_serializing_if = "Option::is_none")]
    pub text: Option<TextSearch>,
    /// A SQL `WHERE` expression over filter columns. It may test them against another indexed table,
    /// as in `episode_id IN (SELECT episode_id FROM robots.labels WHERE grasp = 'slip')`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// Other tables by an alias, such as `ep`. `ep.column` may then stand in `select`, and a filter column
    /// also in `filter`, `facets`, `group_by` and `aggregates`.
    #[serde(
        default,
        deserialize_with = "sides::joins",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    #[schema(value_type = BTreeMap<String, JoinedTable>)]
    pub join: Joins,
    /// Only rows that are new since an earlier snapshot match.
    #[serde(default, deserialize_with = "fields::since", skip_serializing_if = "Option::is_none")]
    pub since: Option<Since>,
    /// What `now()` stands for in filters, as an ISO 8601 time with an offset. Default: the time at
    /// which the first page is asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub now: Option<DateTime<Utc>>,
    /// The columns of each hit. Default: all but vectors, variants and binary columns.
    #[serde(
        default,
        deserialize_with = "fields::selected",
        skip_serializing_if = "Option::is_none"
    )]
    pub select: Option<Vec<String>>,
    /// The most hits to return. Default 10, at most 10,000.
    #[serde(default, deserialize_with = "fields::whole", skip_serializing_if = "Option::is_none")]
    pub limit: Option<u64>,
    /// Which snapshot answers. Default: the newest indexed one.
    #[serde(
        default,
        deserialize_with = "fields::snapshot",
        skip_serializing_if = "Option::is_none"
    )]
    pub snapshot: Option<SnapshotChoice>,
    /// For the tables that subqueries and joins read, an earlier answer's `side_snapshots`, or for each table an
    /// id or what `snapshot` takes. Default: the newest indexed snapshot, or that of `as_of`.
    #[serde(
        default,
        deserialize_with = "sides::snapshots",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    #[schema(value_type = BTreeMap<String, sides::SideRequest>)]
    pub side_snapshots: SideSnapshots,
    /// The snapshot was the head of `main` within this time. Default 60,000, at most a day.
    #[serde(default, deserialize_with = "fields::whole", skip_serializing_if = "Option::is_none")]
    pub max_staleness_ms: Option<u64>,
    /// An earlier answer's `reading`. The query then means what it meant there, or is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reading: Option<Reading>,
    /// How long the query may take. At most 60,000, which is the default for clips by example. For others it is 5,000.
    #[serde(default, deserialize_with = "fields::whole", skip_serializing_if = "Option::is_none")]
    pub deadline_ms: Option<u64>,
    /// Lists what cannot be read in `skipped`, instead of failing.
    #[serde(default, deserialize_with = "fields::flag")]
    pub allow_partial: bool,
    /// A filter column: only the best hit of each of its values is returned. It takes no `group_by` or `aggregates`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub distinct_by: Option<String>,
    /// Adds the exact number of matching rows and, with `distinct_by`, of their groups.
    #[serde(default, deserialize_with = "fields::flag")]
    pub count: bool,
    /// Filter columns whose values are counted over the matching rows. A function of one works too,
    /// such as `date_trunc('day', captured_at)`.
    #[serde(default, deserialize_with = "fields::facets", skip_serializing_if = "Option::is_none")]
    pub facets: Option<Vec<String>>,
    /// Up to four expressions as `facets` takes them, or `floor(column / number)`, by which the rows
    /// that `count` counts are grouped.
    #[serde(default, deserialize_with = "fields::group_by", skip_serializing_if = "Vec::is_empty")]
    pub group_by: Vec<String>,
    /// What to work out for each group, by name: `count(*)`, `count`, `sum`, `avg`, `min` or `max` of a
    /// filter column, `count(DISTINCT column)`, or `sum` or `avg` of a condition.
    #[serde(
        default,
        deserialize_with = "fields::aggregates",
        skip_serializing_if = "BTreeMap::is_empty"
    )]
    pub aggregates: BTreeMap<String, String>,
    /// A filter column and a direction, such as `captured_at DESC`, for a query without a vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order_by: Option<String>,
    /// Ranks the matches in a fair order that the seed fixes, for a query without a vector or `order_by`.
    #[serde(default, deserialize_with = "fields::sample", skip_serializing_if = "Option::is_none")]
    pub sample: Option<Sample>,
    /// Finds runs of rows. The filter and the text restrict all rows of `steps`, or else a clip's first row.
    #[serde(default, deserialize_with = "fields::clips", skip_serializing_if = "Option::is_none")]
    pub clips: Option<ClipSearch>,
    /// How to combine the vector and text rankings.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rank: Option<Rank>,
    /// How much each of the fused rankings counts.
    #[serde(
        default,
        deserialize_with = "fields::weights",
        skip_serializing_if = "Option::is_none"
    )]
    pub weights: Option<Weights>,
    /// The `next_cursor` of the previous page of this same request.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// Searches vectors exhaustively.
    #[serde(default, deserialize_with = "fields::flag")]
    pub exact: bool,
    /// Adds the plan and its costs.
    #[serde(default, deserialize_with = "fields::flag")]
    pub explain: bool,
    /// `bulk` yields to other queries. Default `normal`, which is refused for work that is always bulk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<Priority>,
}

impl SearchRequest {
    /// Whether only the rows within a distance match.
    pub fn has_max_distance(&self) -> bool {
        self.vector.as_ref().is_some_and(|vector| vector.max_distance.is_some())
    }

    /// Whether it asks for clips by example, which take longer for each row of that.
    pub(crate) fn has_clips_by_example(&self) -> bool {
        self.clips.is_some() && self.vector.is_some()
    }

    /// What an encoder has made of its prompt or picture.
    pub(crate) fn encoded(&self) -> Option<&Encoded> {
        self.vector.as_ref()?.encoded.as_ref()
    }

    /// Whether it yields to other queries. Counts and later pages within a distance always do.
    pub fn is_bulk(&self) -> bool {
        self.priority == Some(Priority::Bulk)
            || self.has_max_distance() && (self.has_counts() || self.cursor.is_some())
    }

    /// Whether it asks for anything about all of its matching rows.
    pub fn has_counts(&self) -> bool {
        self.count || self.facets.as_ref().is_some_and(|it| !it.is_empty()) || self.has_aggregates()
    }

    /// Whether it has `group_by` or `aggregates`.
    pub fn has_aggregates(&self) -> bool {
        !self.group_by.is_empty() || !self.aggregates.is_empty()
    }

    /// The same for its hits alone, as a later page asks.
    pub fn without_counts(self) -> Self {
        let (group_by, aggregates) = Default::default();
        Self { count: false, facets: None, group_by, aggregates, ..self }
    }

    /// Its SQL that may hold conditions.
    pub fn conditions(&self) -> impl Iterator<Item = &str> {
        let examples = self.vector.iter().flat_map(|it| it.like.iter().chain(&it.unlike));
        let steps = self.clips.iter().flat_map(|it| &it.steps);
        self.filter
            .iter()
            .chain(examples)
            .chain(steps)
            .chain(self.aggregates.values())
            .map(String::as_str)
    }
}

/// Whether SQL, or the JSON around it, may have a subquery.
pub(crate) fn may_read_a_table(text: &str) -> bool {
    text.to_ascii_lowercase().contains("from")
}

/// Ranks the matches by a hash of the seed and their keys, so that each is equally likely to come first.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Sample {
    /// The same seed draws the same rows again.
    #[serde(deserialize_with = "fields::seed")]
    pub seed: u64,
    /// Up to four filter columns that tell rows apart, such as `frame_id`.
    #[serde(deserialize_with = "fields::key")]
    pub key: Vec<String>,
}

/// Each group's first run of rows that meet the `steps` in turn, or else its run that is most like the 2 to 256
/// rows that `vector.like` picks. The hits are those clips' first rows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClipSearch {
    /// One to four filter columns, whose values together make a group, such as `episode_id`.
    #[serde(deserialize_with = "fields::key")]
    pub by: Vec<String>,
    /// A filter column of numbers or times, such as `captured_at`.
    pub order: String,
    /// Two to four filters, which match rows of one group in strictly rising `order`.
    #[serde(default, deserialize_with = "fields::filters", skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<String>,
    /// How far the last step may lie after the first: a length of time such as `3s`, or a number.
    #[serde(default, deserialize_with = "text_or_number", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Around>)]
    pub within: Option<String>,
    /// With an example: the only rows that may begin a clip, as up to 10,000 positions by data file. The search is
    /// then exact, so a repeat finds an export's own hits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub among: Option<BTreeMap<String, Vec<u64>>>,
}

/// The vector to rank by: one of `values`, `like`, `prompt` and `image`.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VectorSearch {
    /// Default: the index's first vector column.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// The vector itself.
    #[serde(default, deserialize_with = "fields::floats", skip_serializing_if = "Option::is_none")]
    pub values: Option<Vec<f32>>,
    /// Text, which the column's encoder turns into the vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prompt: Option<String>,
    /// A picture in Base64, which the column's encoder turns into the vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Byte)]
    pub image: Option<Arc<str>>,
    /// What the encoder made of either. The coordinator fills it in.
    #[serde(skip)]
    pub encoded: Option<Encoded>,
    /// A filter that picks exactly one row, or a list of up to 100 such filters. The mean of those
    /// rows' vectors is used, and the rows are left out of the hits. Any hit is picked by
    /// `_file = '…' AND _position = 17`, also in a table without a key.
    #[serde(default, deserialize_with = "fields::filters", skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<fields::Filters>)]
    pub like: Vec<String>,
    /// How several `like` rows rank. Default `mean`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub combine: Option<Combine>,
    /// Counter-examples, picked in the same way. The search moves away from their mean.
    #[serde(default, deserialize_with = "fields::filters", skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Option<fields::Filters>)]
    pub unlike: Vec<String>,
    /// Only rows whose score is at most this match. `count`, `facets` and pages then cover all of
    /// them, and the ranking does not end at 10,000 hits.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_distance: Option<f64>,
}

/// How several examples rank the rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Combine {
    /// By the distance from the mean of their vectors.
    Mean,
    /// By the least distance from any of them. It takes no `unlike`.
    Nearest,
}

/// The words to look for.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextSearch {
    /// Default: the index's first text column.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub column: Option<String>,
    /// Several columns, in place of `column`. A word may stand in any of them, and their scores add up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub columns: Option<Vec<String>>,
    /// Words, which are all required, `"phrases"`, `prefix*`, `AND`, `OR`, `NOT` or `-`, and parentheses.
    pub query: String,
    /// How `query` is read. Default `grammar`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mode: Option<TextMode>,
}

/// How a text query is read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TextMode {
    /// All words are required, and quotes, operators and `*` have their meanings.
    Grammar,
    /// Plain text. A row needs any one of its words, and nothing is a syntax error.
    Any,
}

/// What each ranking's share of a fused score is multiplied by.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Weights {
    /// Above 0. Default 1.
    pub vector: Option<f64>,
    /// Above 0. Default 1.
    pub text: Option<f64>,
}

impl Weights {
    /// That of the vector ranking, and that of the text ranking.
    pub fn both(self) -> [f64; 2] {
        [self.vector, self.text].map(|weight| weight.unwrap_or(1.0))
    }
}

/// A way to combine rankings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rank {
    /// Reciprocal rank fusion of the vector ranking and the BM25 ranking, each under the filter.
    Fusion,
}

/// How urgent a query is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    /// Someone waits for the answer.
    Normal,
    /// It takes only the capacity that other queries leave, and waits for that instead of being refused.
    Bulk,
}

/// Which snapshot answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SnapshotChoice {
    /// This snapshot or a descendant.
    AtLeast(SnapshotId),
    /// This snapshot, with its own schema.
    Exact(SnapshotId),
    /// The snapshot that this tag names, with its own schema.
    Ref(String),
    /// The snapshot that was the head of `main` at this time, with its own schema. A time without
    /// a zone is in UTC.
    #[schema(value_type = String, format = DateTime)]
    AsOf(chrono::DateTime<chrono::Utc>),
}

/// A snapshot's id. It travels as a string, since JavaScript rounds 64-bit numbers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, example = "5781947118336215154")]
pub struct SnapshotId(pub i64);

impl fmt::Display for SnapshotId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for SnapshotId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for SnapshotId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = String::deserialize(deserializer)?;
        let not_an_id = |_| de::Error::custom(format!("{id:?} is not a snapshot id"));
        id.trim().parse().map(Self).map_err(not_an_id)
    }
}
