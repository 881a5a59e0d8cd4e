//! What a node reports about a table.

use iceberg::spec::Schema;
use lakepin_segment::Columns;
use lakepin_segment::filter::column_path;
use lakepin_version::Root;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::SnapshotName;

/// An indexed table, as this node serves it.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct TableStatus {
    /// `namespace.table`.
    pub name: String,
    /// The served version's columns. Empty until a version is served.
    pub schema: Vec<ColumnStatus>,
    /// The filter columns that lie within others. One in a list of structs is itself a list.
    #[serde(default)]
    pub nested: Vec<ColumnStatus>,
    /// The columns that the schema declares to identify a row, if any.
    #[serde(default)]
    pub key: Vec<String>,
    /// What the served version indexes.
    pub index: IndexStatus,
    /// As in the served version's answers.
    pub index_id: Option<String>,
    /// The served snapshot.
    pub snapshot: Option<SnapshotName>,
    /// The table's newest snapshots that can be searched, newest first.
    pub snapshots: Vec<SnapshotName>,
    /// The table's tags and other branches than `main`, newest first and at most 100.
    pub tags: Vec<TagStatus>,
    /// How long ago the served snapshot was last known to be the head. Zero while it still is.
    pub lag_ms: Option<u64>,
    /// The served snapshot's live rows.
    pub rows: u64,
    /// The served version's segments.
    pub segments: usize,
    /// The segments that the directories do not cover yet, so that every query asks them.
    pub uncovered_segments: usize,
    /// The size of all of the served version's index files.
    pub index_bytes: u64,
    /// How much more `--cache-disk` this node needs for all that it owns of the table.
    #[serde(default)]
    pub lacking_disk_bytes: u64,
    /// How many nodes own each part of the index.
    #[serde(default)]
    pub copies: usize,
    /// How much more `--cache-disk` three zones need together, so that each can hold a copy.
    #[serde(default)]
    pub third_copy_lacks_bytes: u64,
    /// The query nodes that this node knows.
    pub nodes: usize,
    /// Why the table is not being indexed or served, if so.
    pub error: Option<String>,
}

/// A name that a query can give as `ref`.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct TagStatus {
    /// The name.
    pub name: String,
    /// The snapshot that it points at.
    pub snapshot: SnapshotName,
}

/// A column of the table.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ColumnStatus {
    /// Its name.
    pub name: String,
    /// Its Iceberg type.
    pub r#type: String,
}

/// The indexed columns.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct IndexStatus {
    /// Vector columns.
    pub vector: Vec<VectorColumnStatus>,
    /// Text columns.
    pub text: Vec<TextColumnStatus>,
    /// Filter columns.
    pub filter: Vec<String>,
}

impl IndexStatus {
    /// Those of `columns` that `schema` still has. Only a `root` knows the vectors' dimensions.
    pub fn new(columns: &Columns, schema: &Schema, root: Option<&Root>) -> Self {
        let name = |field| Some(column_path(schema, field)?.join("."));
        let vector = columns.vectors.iter().filter_map(|column| {
            Some(VectorColumnStatus {
                column: name(column.field)?,
                metric: column.metric.to_string(),
                dimensions: root.and_then(|root| root.dimensions.get(&column.field).copied()),
                encoder: false,
            })
        });
        let text = columns.texts.iter().filter_map(|column| {
            let (stem, plain) = (column.analyzer.stem, column.analyzer.is_plain());
            Some(TextColumnStatus { column: name(column.field)?, stem, plain })
        });
        let filter = columns.filters.iter().copied().filter_map(name);
        Self { vector: vector.collect(), text: text.collect(), filter: filter.collect() }
    }
}

/// An indexed vector column.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct VectorColumnStatus {
    /// Its name.
    pub column: String,
    /// `cosine`, `l2` or `dot`.
    pub metric: String,
    /// Unknown until the table holds a vector.
    pub dimensions: Option<usize>,
    /// Present and true if this node has an encoder for it, so that it takes `prompt` or `image`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub encoder: bool,
}

/// An indexed text column.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct TextColumnStatus {
    /// Its name.
    pub column: String,
    /// Whether English words are stemmed.
    pub stem: bool,
    /// Whether its words tell accents apart.
    pub plain: bool,
}
