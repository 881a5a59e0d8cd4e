//! One state of a table, in a few bytes, and which later states came from it.

use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One metadata file of a table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Milestone {
    name_digest: u64,
    updated_ms: i64,
}

impl Milestone {
    pub(crate) fn of(table: &Table) -> Self {
        let updated_ms = table.metadata.last_updated_ms();
        Self { name_digest: name_digest(&table.metadata_location), updated_ms }
    }

    /// Whether `table` is this state or has come from it, so that it logs the file, or only later ones.
    pub(crate) fn leads_to(self, table: &Table) -> bool {
        let log = table.metadata.metadata_log();
        name_digest(&table.metadata_location) == self.name_digest
            || log.first().is_some_and(|oldest| oldest.timestamp_ms > self.updated_ms)
            || log.iter().rev().any(|entry| name_digest(&entry.metadata_file) == self.name_digest)
    }
}

/// Some catalogs spell a folder in two ways.
fn name_digest(file: &str) -> u64 {
    xxh3_64(file.rsplit('/').next().unwrap_or(file).as_bytes())
}
