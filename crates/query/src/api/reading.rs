//! What a request's names and words stood for, so that it can be asked again with the same meaning.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How a query was read. A snapshot does not fix this, since columns are renamed and indexes are
/// altered without a new one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    /// The schema that named the columns.
    pub schema_id: i32,
    /// A digest of that schema's columns, since its id may be given out again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub columns: Option<String>,
    /// A digest of the names by which those columns were found in files without field ids, if the
    /// table had a name mapping.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name_mapping: Option<String>,
    /// The vector column that was searched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vector: Vec<SearchedColumn>,
    /// The text columns that were searched.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub text: Vec<SearchedColumn>,
    /// Under fusion, how many ranks of each ranking were summed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub window: Option<usize>,
}

/// A column that was searched.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchedColumn {
    /// Its Iceberg field id.
    pub field: i32,
    /// Its metric, or its kind of words.
    pub by: String,
}

impl Reading {
    /// Asks only for this schema.
    pub fn of_schema(schema_id: i32) -> Self {
        Self { schema_id, ..Self::default() }
    }
}
