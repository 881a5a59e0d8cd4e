//! How a text column is indexed.

use serde::{Deserialize, Serialize};

use super::Analyzer;

/// A column that is searched by words.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TextColumn {
    /// Its Iceberg field id.
    pub field: i32,
    /// How its values, and queries on it, become terms.
    pub analyzer: Analyzer,
}
