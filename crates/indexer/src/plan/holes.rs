//! The data files whose rows a version lacks, because they could not be read.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Error;

/// Such files, by their locations.
pub type Holes = BTreeMap<Arc<str>, Hole>;

/// Why one could not be read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Hole {
    Missing(Arc<str>),
    Unavailable(Arc<str>),
}

impl Hole {
    /// What keeps the version from being published.
    pub fn error(&self) -> Error {
        match self {
            Self::Missing(cause) => Error::Missing(cause.to_string()),
            Self::Unavailable(cause) => Error::Unavailable(cause.to_string()),
        }
    }
}
