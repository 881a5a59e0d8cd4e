//! The name of a table in a catalog.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A text that is no table's name.
#[derive(Debug, thiserror::Error)]
#[error("a table is named namespace.table, not {0:?}")]
pub struct NotAName(String);

/// `namespace.table`, where the namespace may have several levels.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableName {
    /// The levels of the namespace, outermost first.
    pub namespace: Vec<String>,
    /// The name within the namespace.
    pub name: String,
}

impl TableName {
    /// The name with each of its parts [folded](fold).
    pub fn folded(&self) -> String {
        let parts = self.namespace.iter().chain([&self.name]);
        parts.map(|part| fold(part)).collect::<Vec<_>>().join(".")
    }

    /// Whether the two differ at most in ways that some catalogs ignore.
    pub fn resembles(&self, other: &Self) -> bool {
        self.folded() == other.folded()
    }

    /// This name, and then those that are written the same because the table's own part holds dots.
    pub fn readings(&self) -> impl Iterator<Item = Self> {
        (self.namespace.len().min(1)..=self.namespace.len()).rev().map(|levels| {
            let (namespace, inner) = self.namespace.split_at(levels);
            let parts: Vec<_> = inner.iter().chain([&self.name]).map(String::as_str).collect();
            Self { namespace: namespace.to_vec(), name: parts.join(".") }
        })
    }
}

/// A part of a name without what Hive ignores: case, and what Java takes for white space around it.
pub fn fold(part: &str) -> String {
    part.trim_matches(|it| it <= ' ').to_lowercase()
}

impl FromStr for TableName {
    type Err = NotAName;

    fn from_str(dotted: &str) -> Result<Self, NotAName> {
        match dotted.rsplit_once('.') {
            Some((namespace, name)) if !dotted.split('.').any(str::is_empty) => Ok(Self {
                namespace: namespace.split('.').map(str::to_owned).collect(),
                name: name.to_owned(),
            }),
            _ => Err(NotAName(dotted.to_owned())),
        }
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.namespace.join("."), self.name)
    }
}
