//! Judges the snapshots that have come and gone since a table was last judged.
//!
//! Only the table's earlier metadata files show those. Few are read: none from before a state that was
//! judged, and none once every later sequence number is accounted for.

use std::collections::{BTreeSet, HashSet};
use std::ops::RangeInclusive;

use futures::{StreamExt, stream};
use iceberg::spec::FormatVersion;
use itertools::Itertools;
use lakepin_lake::{Error, Result, Table, TableMetadata};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The walk must outrun the writers, whose commits it has to read while they wait for our lock. It is long
/// only where few snapshots are retained, and then the files are small.
const SNAPSHOTS_AT_ONCE: usize = 1024;
const PARALLEL_READS: RangeInclusive<usize> = 4..=64;

/// A state of a table that needs no more judging, and neither does any before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Judged {
    /// A hash of its metadata file's name. Some catalogs spell the folder in two ways.
    file: u64,
    /// The last that it has given out. Version 1 has none.
    sequence_number: Option<i64>,
}

impl Judged {
    pub fn of(Table { metadata, metadata_location, .. }: &Table) -> Self {
        let is_numbered = metadata.format_version() != FormatVersion::V1;
        let sequence_number = is_numbered.then(|| metadata.last_sequence_number());
        Self { file: hash_of(metadata_location), sequence_number }
    }
}

fn hash_of(location: &str) -> u64 {
    xxh3_64(location.rsplit('/').next().unwrap_or(location).as_bytes())
}

/// A walk from a table's present state back to one that was judged.
pub(crate) struct Walk {
    /// A restored table may not descend from these, so each counts only once a log has named it.
    candidates: Vec<Judged>,
    /// What a state itself says was judged before it.
    recorded_in: fn(&Table) -> Option<Judged>,
    judged_files: HashSet<u64>,
    /// The highest sequence number of those files.
    judged_number: Option<i64>,
    seen_numbers: BTreeSet<i64>,
}

impl Walk {
    pub fn new(candidates: Vec<Judged>, recorded_in: fn(&Table) -> Option<Judged>) -> Self {
        let (judged_files, judged_number, seen_numbers) = Default::default();
        Self { candidates, recorded_in, judged_files, judged_number, seen_numbers }
    }

    /// Whether an earlier state of `table` has a snapshot that makes it sought. Files that were deleted are
    /// passed over, and it fails if it cannot `read` any other.
    pub async fn finds<F: Future<Output = Result<TableMetadata>>>(
        mut self,
        table: &Table,
        read: impl Fn(String) -> F,
        is_sought: impl Fn(&TableMetadata) -> bool,
    ) -> Result<bool> {
        if self.ends_at(table) {
            return Ok(false);
        }
        // A file names only its latest forerunners, so the oldest that was read is asked for more.
        let (mut oldest, mut tried) = (Some(table.clone()), HashSet::new());
        while let Some(later) = oldest.take() {
            let files = later.metadata.metadata_log().iter().rev().map(|it| &it.metadata_file);
            let reads = files
                .take_while(|file| !self.judged_files.contains(&hash_of(file)))
                .filter(|file| tried.insert(hash_of(file)))
                .map(|file| earlier_state(table, file, read(file.clone())))
                .collect_vec();
            let files_at_once = (SNAPSHOTS_AT_ONCE / later.metadata.snapshots().len().max(1))
                .clamp(*PARALLEL_READS.start(), *PARALLEL_READS.end());
            let mut states = stream::iter(reads).buffered(files_at_once);
            while let Some(state) = states.next().await {
                let Some(state) = state? else { continue };
                if is_sought(&state.metadata) {
                    return Ok(true);
                } else if self.ends_at(&state) {
                    return Ok(false);
                }
                oldest = Some(state);
            }
        }
        Ok(false)
    }

    /// Takes in the next older `state`, and says whether none before it can show an unjudged snapshot.
    fn ends_at(&mut self, state: &Table) -> bool {
        let (metadata, own) = (&state.metadata, Judged::of(state));
        let logged = metadata.metadata_log().iter().map(|it| hash_of(&it.metadata_file));
        let files: HashSet<_> = logged.chain([own.file]).collect();
        let named = self.candidates.iter().copied().filter(|it| files.contains(&it.file));
        for judged in named.chain((self.recorded_in)(state)) {
            self.judged_files.insert(judged.file);
            self.judged_number = self.judged_number.max(judged.sequence_number);
        }
        self.seen_numbers.extend(metadata.snapshots().map(|it| it.sequence_number()));
        let has_seen_all_after = |judged: i64| {
            let mut later = (judged..metadata.last_sequence_number()).map(|number| number + 1);
            later.all(|number| self.seen_numbers.contains(&number))
        };
        self.judged_files.contains(&own.file) || self.judged_number.is_some_and(has_seen_all_after)
    }
}

/// `table` with the metadata that is `read` from that `file`, unless it was deleted. Its refs stay.
async fn earlier_state(
    table: &Table,
    file: &str,
    read: impl Future<Output = Result<TableMetadata>>,
) -> Result<Option<Table>> {
    let mut state = table.clone();
    (state.metadata, state.metadata_location) = match read.await {
        Err(Error::Missing(_)) => return Ok(None),
        read => (read?.into(), file.into()),
    };
    Ok(Some(state))
}
