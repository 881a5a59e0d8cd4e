//! Which delete files apply to which data file, by the Iceberg spec's rules of scan planning.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Bounds, DeleteFile, DeleteKind, LiveFile, stored_digest};
use crate::{Error, Result};

/// A delete file, with what its manifest says of the data that it can reach.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Delete {
    /// The file.
    pub file: Arc<DeleteFile>,
    /// The data files that it is confined to.
    pub scope: FileScope,
    /// The ranges of its keys, or of the paths that it names.
    pub(super) bounds: Bounds,
}

/// A set of data files.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileScope {
    /// The file at this location.
    File(Arc<str>),
    /// The files whose [`LiveFile::partition`] is this.
    Partition(u64),
    /// All files.
    Table,
}

impl FileScope {
    /// The scopes that hold `file`.
    pub fn around(file: &LiveFile) -> [Self; 3] {
        [Self::File(file.location.clone()), Self::Partition(file.partition), Self::Table]
    }
}

impl Delete {
    /// Tells it from every other delete file.
    pub fn digest(&self) -> u128 {
        let DeleteFile { sequence_number, location, kind, size, added_by } = &*self.file;
        stored_digest(&(sequence_number, location, kind, size, &self.scope), *added_by)
    }

    /// The fields of its keys, if it deletes by equality.
    pub fn key_fields(&self) -> Option<&[i32]> {
        if let DeleteKind::Equality(fields) = &self.file.kind { Some(fields) } else { None }
    }

    /// Whether it applies to `data`, going by scope and age.
    pub fn reaches(&self, data: &LiveFile) -> bool {
        let (deleted, written) = (self.file.sequence_number, data.facts.sequence_number);
        let is_in_scope = match &self.scope {
            FileScope::File(location) => *location == data.location,
            FileScope::Partition(partition) => *partition == data.partition,
            FileScope::Table => true,
        };
        is_in_scope
            && match self.file.kind {
                DeleteKind::Vector { .. } => deleted >= written,
                DeleteKind::Positions => deleted >= written && self.bounds.may_name(&data.location),
                DeleteKind::Equality(_) => deleted > written,
            }
    }

    /// False only if none of its keys lies within a data file's `bounds`.
    pub fn may_match(&self, bounds: &Bounds) -> bool {
        let fields = self.key_fields().unwrap_or_default();
        fields.iter().all(|&field| self.bounds.may_meet(bounds, field))
    }
}

/// The delete files of one scope, by sequence number and digest.
type ByAge = imbl::OrdMap<(i64, u128), Arc<Delete>>;

/// Delete files by the data that they can reach. It is cheap to clone.
#[derive(Clone, Default)]
pub struct DeleteIndex(imbl::HashMap<FileScope, ByAge>);

impl DeleteIndex {
    /// Adds `delete`, and says whether it is new.
    pub fn insert(&mut self, delete: &Arc<Delete>) -> bool {
        self.0
            .entry(delete.scope.clone())
            .or_default()
            .insert(age(delete), delete.clone())
            .is_none()
    }

    /// Removes `delete`, and says whether it was there.
    pub fn remove(&mut self, delete: &Delete) -> bool {
        let Some(peers) = self.0.get_mut(&delete.scope) else { return false };
        let was_there = peers.remove(&age(delete)).is_some();
        if peers.is_empty() {
            self.0.remove(&delete.scope);
        }
        was_there
    }

    /// All of them, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<Delete>> {
        self.0.values().flat_map(ByAge::values)
    }

    /// Those of one scope whose sequence numbers are at least `first`.
    pub fn since(
        &self,
        scope: &FileScope,
        first: i64,
    ) -> impl Iterator<Item = &Arc<Delete>> + use<'_> {
        let peers = self.0.get(scope).into_iter();
        peers.flat_map(move |peers| peers.range((first, 0)..)).map(|(_, delete)| delete)
    }

    /// Those in whose scope `data` lies, and that are not older.
    pub fn around<'a>(&'a self, data: &'a LiveFile) -> impl Iterator<Item = &'a Arc<Delete>> {
        let scopes = FileScope::around(data).into_iter();
        scopes.flat_map(|scope| self.since(&scope, data.facts.sequence_number))
    }

    /// Whether any of them [`Delete::reaches`] `data`.
    pub fn reaches(&self, data: &LiveFile) -> bool {
        self.around(data).any(|delete| delete.reaches(data))
    }
}

/// The files among some `deletes` that a scan applies to `data`, in their order.
pub(super) fn applying<'a>(
    deletes: impl Iterator<Item = &'a Arc<Delete>>,
    data: &LiveFile,
) -> Result<Vec<Arc<DeleteFile>>> {
    let applying = deletes.filter(|delete| delete.reaches(data));
    let mut files: Vec<_> = applying.map(|delete| delete.file.clone()).collect();
    files.sort_unstable();
    files.dedup();
    match files.iter().filter(|file| matches!(file.kind, DeleteKind::Vector { .. })).count() {
        0 => {}
        // A deletion vector holds all of the file's earlier position deletes.
        1 => files.retain(|file| file.kind != DeleteKind::Positions),
        _ => return Err(Error::unreadable(&data.location, "it has several deletion vectors")),
    }
    Ok(files)
}

impl<'a> FromIterator<&'a Arc<Delete>> for DeleteIndex {
    fn from_iter<I: IntoIterator<Item = &'a Arc<Delete>>>(deletes: I) -> Self {
        let mut index = Self::default();
        deletes.into_iter().for_each(|delete| _ = index.insert(delete));
        index
    }
}

fn age(delete: &Delete) -> (i64, u128) {
    (delete.file.sequence_number, delete.digest())
}
