//! Tells a table that has moved on from one that lags, was restored, or belongs to a clone.
//!
//! A snapshot has expired only if it is missing from a table that descends from one that had it. So
//! the state names the table for which it was written. When the index goes on with a table that does
//! not descend from that, the versions of the missing snapshots are *set aside*, and clean-up spares
//! them in case the catalog shows them again.

use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// One state of a table, as far as its place in the table's history goes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SeenTable {
    /// The metadata file.
    file: String,
    /// Its `last-updated-ms`.
    updated_ms: i64,
}

impl SeenTable {
    pub fn of(table: &Table) -> Self {
        let (file, updated_ms) = (&table.metadata_location, table.metadata.last_updated_ms());
        Self { file: file.to_string(), updated_ms }
    }

    /// Whether `table` is this very file or logs it, which no commit of another catalog can feign.
    pub fn is_logged_by(&self, table: &Table) -> bool {
        *table.metadata_location == *self.file
            || table.metadata.metadata_log().iter().any(|entry| entry.metadata_file == self.file)
    }

    /// Whether `table` is this state, or logs it as an earlier one. Some catalogs spell a file in two
    /// ways, so its time counts if the folder differs. Otherwise it does not: all our commits on top of
    /// one state have the same.
    fn is_known_to(&self, table: &Table) -> bool {
        let log = table.metadata.metadata_log().iter();
        let mut states = (log.map(|entry| (&*entry.metadata_file, entry.timestamp_ms)))
            .chain([(&*table.metadata_location, table.metadata.last_updated_ms())]);
        let folder = |file| str::rsplit_once(file, '/').map(|(folder, _)| folder);
        let is_spelled_alike = |file| folder(file).is_some_and(|it| Some(it) == folder(&self.file));
        states.any(|(file, updated_ms)| {
            file == self.file || (updated_ms == self.updated_ms && !is_spelled_alike(file))
        })
    }

    /// Whether `table` lacks this state, although it remembers an earlier time.
    pub fn is_passed_by(&self, table: &Table) -> bool {
        let mut log = table.metadata.metadata_log().iter();
        !self.is_known_to(table) && log.any(|entry| entry.timestamp_ms < self.updated_ms)
    }
}

/// Writers' clocks differ, so a time counts only where sequence numbers, the log and the files' numbers
/// do not tell. A lower number alone counts only without sequence numbers, as in version 1: with equal
/// ones no snapshot is lacking, and a restored table that has been written to need not wait.
pub(crate) fn is_older(table: &Table, sequence_number: i64, seen: Option<&SeenTable>) -> bool {
    let found = table.metadata.last_sequence_number();
    let is_earlier = |seen: &SeenTable| {
        let seems_so = match number_of(&table.metadata_location).zip(number_of(&seen.file)) {
            Some((ours, theirs)) if ours > theirs => false,
            Some((ours, theirs)) if ours < theirs && found == 0 => true,
            _ => table.metadata.last_updated_ms() < seen.updated_ms,
        };
        seems_so && !seen.is_known_to(table)
    };
    found < sequence_number || (found == sequence_number && seen.is_some_and(is_earlier))
}

/// The count of commits that Java and PyIceberg put at the start of a metadata file's name.
fn number_of(file: &str) -> Option<u64> {
    let (number, id) = file.rsplit('/').next()?.split_once('-')?;
    id.split('.').next()?.parse::<Uuid>().ok().and(number.parse().ok())
}

/// Whether `table` is an earlier state than `other`.
pub(crate) fn precedes(table: &Table, other: &Table) -> bool {
    is_older(table, other.metadata.last_sequence_number(), Some(&SeenTable::of(other)))
}
