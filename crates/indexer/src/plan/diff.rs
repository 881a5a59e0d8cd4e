//! What changed between two sets of live files. Neither a snapshot's `operation` nor the snapshots
//! in between are consulted, so any two states can be compared, in either direction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use lakepin_blocks::{ObjectRef, to_bytes};
use lakepin_lake::{DeleteFile, LiveFile};
use lakepin_pages::FileFacts;
use lakepin_version::FileEntry;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{Error, Result};

/// All that decides which rows a data file contributes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct FileState {
    /// Tells a file from another that was later added under the same name.
    identity: u64,
    deletes: u32,
    deletes_digest: u64,
}

fn identity(size: u64, rows: u64, facts: &FileFacts) -> u64 {
    xxh3_64(&to_bytes(&(size, rows, &facts.constants)))
}

fn digest(deletes: &[Arc<DeleteFile>]) -> u64 {
    let mut hasher = Xxh3::new();
    for delete in deletes {
        hasher.update(&to_bytes(delete));
    }
    hasher.digest()
}

/// The entry of a `file` of which `live` rows are indexed.
pub fn entry_of(file: &LiveFile, page_map: ObjectRef, live: u64) -> FileEntry {
    FileEntry {
        location: file.location.clone(),
        size: file.size,
        rows: file.rows,
        page_map,
        facts: file.facts.clone(),
        live,
        deletes_applied: file.deletes.len() as u32,
        deletes_digest: digest(&file.deletes),
    }
}

/// The data files of a snapshot, or those that an index version covers. A file without a state
/// differs from every file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Inventory(BTreeMap<Arc<str>, Option<FileState>>);

impl Inventory {
    /// What a snapshot's manifests list.
    pub fn of_snapshot(files: &[LiveFile]) -> Result<Self> {
        let mut states = BTreeMap::new();
        for file in files {
            let state = FileState {
                identity: identity(file.size, file.rows, &file.facts),
                deletes: file.deletes.len() as u32,
                deletes_digest: digest(&file.deletes),
            };
            if states.insert(file.location.clone(), Some(state)).is_some() {
                let location = &file.location;
                return Err(Error::Refused(format!("the snapshot lists {location} twice")));
            }
        }
        Ok(Self(states))
    }

    /// What a version covers.
    pub fn of_entries<'a>(entries: impl IntoIterator<Item = &'a FileEntry>) -> Self {
        let state = |entry: &FileEntry| FileState {
            identity: identity(entry.size, entry.rows, &entry.facts),
            deletes: entry.deletes_applied,
            deletes_digest: entry.deletes_digest,
        };
        Self(
            entries.into_iter().map(|entry| (entry.location.clone(), Some(state(entry)))).collect(),
        )
    }

    /// Makes the next diff remove this file, and add it again if the snapshot has it.
    pub fn distrust(&mut self, location: Arc<str>) {
        self.0.insert(location, None);
    }

    /// Equal for equal inventories.
    pub fn digest(&self) -> u128 {
        let mut hasher = Xxh3::new();
        std::hash::Hash::hash(&self.0, &mut hasher);
        hasher.digest128()
    }

    /// What turns this into `files`.
    pub fn diff(&self, files: &[LiveFile]) -> Diff {
        let mut diff = Diff { removed: self.0.keys().cloned().collect(), ..Diff::default() };
        for file in files {
            let is_same =
                |old: &FileState| old.identity == identity(file.size, file.rows, &file.facts);
            let Some(old) = self.0.get(&file.location).copied().flatten().filter(is_same) else {
                diff.added.push(file.clone());
                continue;
            };
            diff.removed.remove(&file.location);
            let applied = file.deletes.get(..old.deletes as usize);
            let kept =
                applied.filter(|deletes| digest(deletes) == old.deletes_digest).map(<[_]>::len);
            if kept != Some(file.deletes.len()) {
                diff.changed.push(Changed { file: file.clone(), kept_deletes: kept });
            }
        }
        // Oldest first, so that later commits do not change how earlier files are cut into tasks.
        diff.added.sort_by_cached_key(|file| (file.facts.sequence_number, file.location.clone()));
        diff
    }
}

/// The difference between two inventories.
#[derive(Debug, Default)]
pub struct Diff {
    /// The new files, oldest first.
    pub added: Vec<LiveFile>,
    /// The files that are no longer there.
    pub removed: BTreeSet<Arc<str>>,
    /// The files whose delete files are not the same.
    pub changed: Vec<Changed>,
}

/// A data file with other delete files than before.
#[derive(Debug)]
pub struct Changed {
    /// The file, with all its delete files.
    pub file: LiveFile,
    /// How many of those were applied before, if none has gone. Otherwise rows may have come back.
    pub kept_deletes: Option<usize>,
}

impl Changed {
    /// The file with only the delete files that must be read.
    pub fn unread(&self) -> LiveFile {
        let mut file = self.file.clone();
        file.deletes.drain(..self.kept_deletes.unwrap_or(0));
        file
    }
}

impl Diff {
    /// Whether the added files may hold rows of the removed ones.
    pub fn may_move_rows(&self) -> bool {
        !self.added.is_empty() && !self.removed.is_empty()
    }

    /// Whether files go, and none come that could hold their rows.
    pub fn only_removes_files(&self) -> bool {
        self.added.is_empty() && !self.removed.is_empty()
    }

    /// Whether the version before it is needed for more than to add to.
    pub fn touches_old_rows(&self) -> bool {
        !self.removed.is_empty() || !self.changed.is_empty()
    }

    /// The rows of data files that may have to be read.
    pub fn rows_to_read(&self) -> u64 {
        let doubtful = self.changed.iter().filter(|changed| changed.kept_deletes.is_none());
        doubtful.map(|changed| &changed.file).chain(&self.added).map(|file| file.rows).sum()
    }
}
