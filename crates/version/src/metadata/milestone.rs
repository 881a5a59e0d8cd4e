//! One state of a table, in a few bytes, and its place among the others.

use lakepin_lake::Table;
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

/// One metadata file of a table: the digest of its name, its time and its [number](number_of).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Milestone(u64, i64, Option<u64>);

impl Milestone {
    /// Its folder does not count, since some catalogs spell that in two ways.
    pub fn new(file: &str, updated_ms: i64) -> Self {
        let name = file.rsplit('/').next().unwrap_or(file);
        Self(xxh3_64(name.as_bytes()), updated_ms, number_of(name))
    }

    pub fn of(table: &Table) -> Self {
        Self::new(&table.metadata_location, table.metadata.last_updated_ms())
    }

    pub fn updated_ms(self) -> i64 {
        self.1
    }

    /// Whether both are one file. A metadata log may give it another time than it has itself.
    pub fn is(self, other: Self) -> bool {
        self.0 == other.0
    }

    /// Whether `other` may be this state or have come from it, as far as their times and numbers show.
    pub fn may_lead_to(self, other: Self) -> bool {
        self.1 <= other.1 && self.2.zip(other.2).is_none_or(|(ours, theirs)| ours <= theirs)
    }
}

/// The metadata file of `table` and those that it logs, newest first.
pub(crate) fn files_of(table: &Table) -> impl Iterator<Item = (&str, Milestone)> {
    let logged = table.metadata.metadata_log().iter().rev();
    let logged =
        logged.map(|it| (&*it.metadata_file, Milestone::new(&it.metadata_file, it.timestamp_ms)));
    [(&*table.metadata_location, Milestone::of(table))].into_iter().chain(logged)
}

/// The count of commits that Java and PyIceberg put at the start of a metadata file's name.
pub(crate) fn number_of(file: &str) -> Option<u64> {
    let (number, id) = file.rsplit('/').next()?.split_once('-')?;
    id.split('.').next()?.parse::<Uuid>().ok().and(number.parse().ok())
}
