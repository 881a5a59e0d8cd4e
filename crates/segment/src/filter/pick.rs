//! How a query names an example row.

use serde::{Deserialize, Serialize};

use super::Predicate;
use crate::Address;

/// What should pick exactly one row.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pick {
    /// A filter, usually on a key.
    Filter(Predicate),
    /// The row's place in the table, which needs no key.
    Row(Address),
}

impl Pick {
    /// Its filter, if it is one.
    pub fn filter(&self) -> Option<&Predicate> {
        match self {
            Self::Filter(filter) => Some(filter),
            Self::Row(_) => None,
        }
    }
}
