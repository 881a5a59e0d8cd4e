//! Tells a table that has moved on from one that lags, was restored, or belongs to a clone.

use lakepin_blocks::ObjectRef;
use serde::{Deserialize, Serialize};

/// One state of a table, as far as its place in the table's history goes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// The metadata file.
    file: String,
    /// Its `last-updated-ms`.
    updated_ms: i64,
}

/// The versions of snapshots that left the table without having expired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SetAside {
    /// When the last of them was added.
    pub at_ms: i64,
    /// A chunk like those of the log.
    pub chunk: ObjectRef,
}
