//! What the state and the log say of one version.

use std::fmt;

use iceberg::spec::{NameMapping, Schema};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Table, TableMetadata};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::stored::encoding::json;

/// A published version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VersionEntry {
    /// The snapshot that it covers, or none if the table had none.
    pub snapshot_id: Option<i64>,
    /// The table's current schema when it was made.
    pub schema_id: i32,
    /// The id of the definition that it was built for.
    pub definition: ObjectId,
    /// Its root.
    pub root: ObjectRef,
    /// Of that schema and the name mapping.
    pub columns: Option<ColumnsDigest>,
}

impl VersionEntry {
    /// Whether it is that of `table`'s head, current schema and name mapping.
    pub(crate) fn is_of_the_head(&self, table: &Table) -> bool {
        let head = (table.metadata.current_snapshot_id(), table.metadata.current_schema_id());
        (self.snapshot_id, self.schema_id) == head
            && self.columns.is_none_or(|it| Some(it) == ColumnsDigest::current(table))
    }

    /// Its schema, unless that is the one that its snapshot was written with.
    pub(crate) fn later_schema(&self, table: &TableMetadata) -> Option<i32> {
        let written_with = self.snapshot_id.and_then(|id| table.snapshot_by_id(id)?.schema_id());
        (written_with != Some(self.schema_id)).then_some(self.schema_id)
    }
}

/// Tells one way to read a table's columns from another. A schema's id does not: it says nothing of
/// the name mapping, and is given out again once expiry or a restore has removed the schema.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ColumnsDigest(u64);

impl ColumnsDigest {
    /// The digest of a schema's fields and a name mapping.
    pub fn of(schema: &Schema, mapping: Option<&NameMapping>) -> Self {
        Self::of_json(&(schema.as_struct(), mapping))
    }

    /// The digest of any description of columns.
    pub fn of_json(description: &impl Serialize) -> Self {
        Self(xxh3_64(json(description).as_bytes()))
    }

    /// That of `table` as it is now, unless its name mapping does not parse.
    pub fn current(table: &Table) -> Option<Self> {
        Some(Self::of(table.metadata.current_schema(), table.name_mapping().ok()?.as_ref()))
    }
}

impl fmt::Display for ColumnsDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
