//! One state of a table, in a few bytes, and which later states came from it.

use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One metadata file of a table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Milestone {
    name_digest: u64,
    updated_ms: i64,
}

impl Milestone {
    pub(crate) fn of(table: &Table) -> Self {
        let updated_ms = table.metadata.last_updated_ms();
        Self { name_digest: name_digest(&table.metadata_location), updated_ms }
    }

    /// Whether `table` is this state, or logs it as an earlier one.
    pub(crate) fn is_logged_by(self, table: &Table) -> bool {
        files_of(table).any(|it| name_digest(it) == self.name_digest)
    }

    /// Likewise, in the newer half of its log.
    pub(crate) fn is_lately_logged_by(self, table: &Table) -> bool {
        let half = table.metadata.metadata_log().len() / 2;
        files_of(table).take(half + 1).any(|it| name_digest(it) == self.name_digest)
    }

    /// Whether `table` has come from this state as far as shows: it logs that, or only later ones.
    pub(crate) fn leads_to(self, table: &Table) -> bool {
        let oldest = table.metadata.metadata_log().first();
        oldest.is_some_and(|it| it.timestamp_ms > self.updated_ms) || self.is_logged_by(table)
    }
}

/// Newest first.
fn files_of(table: &Table) -> impl Iterator<Item = &str> {
    let logged = table.metadata.metadata_log().iter().map(|entry| &*entry.metadata_file);
    logged.chain([&*table.metadata_location]).rev()
}

/// Some catalogs spell a folder in two ways.
fn name_digest(file: &str) -> u64 {
    xxh3_64(file.rsplit('/').next().unwrap_or(file).as_bytes())
}
