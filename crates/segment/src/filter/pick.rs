//! How a query names an example row.

use iceberg::spec::Schema;
use serde::{Deserialize, Serialize};

use super::{Context, FilterError, Predicate, sql};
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
    /// Binds a filter, or else `_file = '…' AND _position = 17`.
    pub fn parse(
        sql: &str,
        schema: &Schema,
        indexed: &[i32],
        context: &Context,
    ) -> Result<Self, FilterError> {
        let condition = sql::condition(sql, schema, indexed, context, sql::Purpose::Picking);
        match condition.and_then(Predicate::within_limit) {
            Ok(filter) => Ok(Self::Filter(filter)),
            Err(refusal) => sql::address(sql, schema).map(Self::Row).ok_or(refusal),
        }
    }

    /// Its filter, if it is one.
    pub fn filter(&self) -> Option<&Predicate> {
        match self {
            Self::Filter(filter) => Some(filter),
            Self::Row(_) => None,
        }
    }
}
