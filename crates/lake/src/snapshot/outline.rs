//! What is known of a manifest without reading it again.

use serde::{Deserialize, Serialize};

use super::equalities::Equalities;
use super::{Bounds, Delete, DeleteKind, FileScope, LiveFile, Manifest, ManifestEntries};

/// Files in more partitions than this are taken to lie in all.
const MOST_PARTITIONS: usize = 4096;

/// The outline of a manifest's live entries.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ManifestOutline {
    /// The sum of their digests.
    pub digest: u128,
    /// How many are delete files.
    pub deletes: u64,
    /// Those that delete by equality.
    pub equalities: Option<Box<Equalities>>,
    /// The data files.
    pub data: FilesOutline,
}

impl ManifestOutline {
    /// That of `entries`, with the bounds of some `fields`.
    pub fn of(entries: &ManifestEntries, fields: &[i32]) -> Self {
        let data = FilesOutline::of(&entries.files, fields);
        let equalities = Equalities::of(entries).map(Box::new);
        Self { digest: entries.digest, deletes: entries.deletes.len() as u64, equalities, data }
    }

    /// The sum of the digests of the files that an inventory keeps.
    pub(super) fn kept_digest(&self) -> u128 {
        self.digest.wrapping_sub(self.equalities.as_ref().map_or(0, |it| it.digest))
    }

    /// That of a `manifest` of which only the `digest` was kept. Any delete may reach its files.
    pub(super) fn unknown(manifest: &Manifest, digest: u128) -> Self {
        let files = manifest.files_at_a_guess();
        let data = FilesOutline { files, rows: files, oldest: i64::MIN, ..FilesOutline::default() };
        Self { digest, deletes: 0, equalities: None, data }
    }
}

/// Enough of some data files to rule most deletes out.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FilesOutline {
    /// How many they are.
    pub files: u64,
    /// Their rows.
    pub rows: u64,
    /// Their lowest data sequence number.
    oldest: i64,
    /// The low bits of their partitions' hashes, ascending, unless those are too many.
    partitions: Option<Box<[u32]>>,
    /// Those of the fields that were asked for.
    pub bounds: Bounds,
}

impl FilesOutline {
    /// That of `files`, with the bounds of some `fields`.
    pub fn of<'a, File: AsRef<LiveFile> + 'a>(
        files: impl IntoIterator<Item = &'a (File, Bounds)>,
        fields: &[i32],
    ) -> Self {
        let (mut all, mut partitions) = (Self { oldest: i64::MAX, ..Self::default() }, Vec::new());
        for (file, bounds) in files {
            let file = file.as_ref();
            match all.files {
                0 => all.bounds = bounds.of_fields(fields),
                _ => all.bounds.widen(bounds),
            }
            all.files += 1;
            all.rows = all.rows.saturating_add(file.rows);
            all.oldest = all.oldest.min(file.facts.sequence_number);
            partitions.push(file.partition as u32);
        }
        Self { partitions: few_partitions(partitions), ..all }
    }

    /// Whether it is of a manifest from format 4, whose rows are not known.
    pub fn is_guessed(&self) -> bool {
        self.oldest == i64::MIN
    }

    /// False only if `delete` removes no row of these files.
    pub fn may_lose_rows_to(&self, delete: &Delete) -> bool {
        let is_in_scope = match (&delete.scope, &self.partitions) {
            (FileScope::Partition(one), Some(all)) => all.binary_search(&(*one as u32)).is_ok(),
            _ => true,
        };
        let is_late_enough = match delete.file.kind {
            DeleteKind::Equality(_) => delete.file.sequence_number > self.oldest,
            _ => delete.file.sequence_number >= self.oldest,
        };
        self.files > 0 && is_in_scope && is_late_enough && delete.may_match(&self.bounds)
    }
}

/// The distinct `partitions`, ascending, unless they are too many.
pub(super) fn few_partitions(mut partitions: Vec<u32>) -> Option<Box<[u32]>> {
    partitions.sort_unstable();
    partitions.dedup();
    (partitions.len() <= MOST_PARTITIONS).then(|| partitions.into())
}
