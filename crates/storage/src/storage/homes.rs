//! Whose file it is, where the folders of tables overlap.
//!
//! Whoever creates a table chooses its folder, and may choose one around, inside or equal to
//! another table's. Where tables have different readers, a folder alone therefore grants nothing.
//! Nor does its name, or a shared UUID: a table that was renamed looks just like a copy of the one
//! that has taken its old name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use uuid::Uuid;

use super::own_folder::{DATA, is_named_after};
use super::place::CanonicalPath;
use super::readers::{ByPolicy, Readers};
use crate::TableName;

/// The folders within its own in which Iceberg puts a table's files.
const STANDARD_FOLDERS: [&str; 2] = [DATA, "metadata"];

/// Where a catalog's tables lie, as far as that is known.
#[derive(Default)]
pub struct Neighbours {
    /// Those that are known.
    pub homes: Vec<Home>,
    /// The folders in which a table was found to have no files.
    pub vacant: BTreeSet<Doubt>,
    /// The tables that could lie anywhere.
    pub unknown: Vec<TableName>,
    /// Until when no other table need be reckoned with.
    pub valid_until: Option<Instant>,
}

/// A folder that counts as a table's only until its manifests show that it has no files there.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt {
    /// The table.
    pub table: TableName,
    /// Its UUID.
    pub uuid: Uuid,
    folder: CanonicalPath,
}

impl Doubt {
    /// Whether the file at `location` lies in the folder.
    pub fn is_about(&self, location: &str) -> bool {
        CanonicalPath::parse(location).is_some_and(|file| self.folder.holds(&file))
    }
}

/// Where a table is known to have files.
#[derive(Debug, Clone)]
pub struct Home {
    /// The table.
    pub table: TableName,
    /// Its UUID, once it has been loaded.
    pub uuid: Option<Uuid>,
    folders: BTreeSet<(CanonicalPath, FolderLayout)>,
}

/// How a table's files lie in one of its folders.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FolderLayout {
    /// In its standard folders.
    Table,
    /// Anywhere, as in a `write.data.path`.
    Free,
}

/// How well a file's place shows that it is a table's, from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// It lies outside the table's folder.
    Outside,
    /// It lies in a standard folder further down, as the file of a table in a subfolder does.
    Nested,
    /// It lies somewhere in the table's folder, as an imported file may.
    Inside,
    /// It lies in one of the table's standard folders.
    Standard,
}

impl Home {
    /// The home of a table of which only the name is known.
    pub fn new(table: TableName) -> Self {
        Self { table, uuid: None, folders: BTreeSet::new() }
    }

    /// Adds a folder that is or was the table's location.
    pub fn add_location(&mut self, folder: &str) {
        self.folders
            .extend(CanonicalPath::parse(folder).map(|folder| (folder, FolderLayout::Table)));
    }

    /// Adds a folder into which the table's writers are told to put files.
    pub fn add_write_path(&mut self, folder: &str) {
        self.folders
            .extend(CanonicalPath::parse(folder).map(|folder| (folder, FolderLayout::Free)));
    }

    /// Those of `folders` that only their name ties to this table. The name outlasts a move, of
    /// which the table's metadata keeps no trace for long.
    fn namesakes(
        &self,
        folders: &[CanonicalPath],
    ) -> impl Iterator<Item = (CanonicalPath, FolderLayout)> {
        let named = folders.iter().filter(|it| is_named_after(it, &self.table));
        named.map(|it| (it.clone(), FolderLayout::Table)).filter(|it| !self.folders.contains(it))
    }

    /// The folders in which this table is unlikely to have files, and which would shut the `other`,
    /// whose own folder is the last of those `around` it.
    fn doubts(
        &self,
        other: &TableName,
        around: &[CanonicalPath],
    ) -> Vec<((CanonicalPath, FolderLayout), Doubt)> {
        let (Some(uuid), Some(theirs)) = (self.uuid, around.last()) else { return Vec::new() };
        let is_astray = |(path, layout): &&(CanonicalPath, FolderLayout)| {
            *layout == FolderLayout::Free && theirs.holds(path) && is_named_after(theirs, other)
        };
        let folders = self.namesakes(around).chain(self.folders.iter().filter(is_astray).cloned());
        let doubt = |folder| Doubt { table: self.table.clone(), uuid, folder };
        folders.map(|it| (it.clone(), doubt(it.0))).collect()
    }
}

type Tenants = BTreeMap<CanonicalPath, Vec<(TableName, FolderLayout)>>;

/// One table, and the folders near its own of other tables, whoever may read those.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Neighbourhood {
    table: TableName,
    folder: CanonicalPath,
    near: Tenants,
    /// The other tables that could lie anywhere.
    unknown: Vec<TableName>,
    rivals: ByPolicy<Rivals>,
}

/// Those of a table's neighbours that some of its readers may not see.
struct Rivals {
    near: Tenants,
    are_all_known: bool,
}

impl Neighbourhood {
    /// Of the `table` at `folder`, which reaches the folders in `reach`.
    pub fn new(
        table: &TableName,
        folder: CanonicalPath,
        reach: &[CanonicalPath],
        Neighbours { homes, vacant, unknown, .. }: &Neighbours,
        readers: &Readers,
    ) -> Self {
        let mut near = Tenants::new();
        let overlaps =
            |theirs: &CanonicalPath| reach.iter().any(|it| it.holds(theirs) || theirs.holds(it));
        let around: Vec<_> = folder.folders().collect();
        for other in homes.iter().filter(|other| other.table != *table) {
            let mut folders: BTreeSet<_> = other.namesakes(&around).collect();
            for (theirs, layout) in &other.folders {
                let aliases = reach.iter().filter_map(|ours| theirs.through_bucket_of(ours));
                let spellings = overlaps(theirs).then(|| theirs.clone()).into_iter();
                folders.extend(spellings.chain(aliases.filter(overlaps)).map(|it| (it, *layout)));
            }
            for (theirs, doubt) in other.doubts(table, &around) {
                if vacant.contains(&doubt) {
                    folders.remove(&theirs);
                }
            }
            for (folder, layout) in folders {
                near.entry(folder).or_default().push((other.table.clone(), layout));
            }
        }
        let unknown = unknown.iter().filter(|other| *other != table).cloned().collect();
        Self { table: table.clone(), folder, near, unknown, rivals: ByPolicy::new(readers) }
    }

    fn rivals(&self) -> Arc<Rivals> {
        self.rivals.get(|policy| {
            let is_open = |other: &TableName| policy.opens_to_readers_of(&self.table, other);
            let mut near = self.near.clone();
            near.retain(|_, tables| {
                tables.retain(|(other, _)| !is_open(other));
                !tables.is_empty()
            });
            Rivals { near, are_all_known: self.unknown.iter().all(is_open) }
        })
    }

    /// Whether it is known where all tables lie that some of this one's readers may not see.
    pub fn knows_all_rivals(&self) -> bool {
        self.rivals().are_all_known
    }

    /// The folders of other tables that overlap with those that this one reaches.
    pub fn near(&self) -> &Tenants {
        &self.near
    }

    /// That of the policy.
    pub fn edition(&self) -> u64 {
        self.rivals.edition()
    }

    /// What would have to be settled for the `table` at `folder`.
    pub fn doubts(
        table: &TableName,
        folder: &CanonicalPath,
        homes: &[Home],
        readers: &Readers,
    ) -> Vec<Doubt> {
        let around: Vec<_> = folder.folders().collect();
        let others = homes.iter().filter(|other| other.table != *table);
        let doubts = others.flat_map(|other| other.doubts(table, &around)).map(|(_, doubt)| doubt);
        doubts.filter(|doubt| !readers.opens_to_readers_of(table, &doubt.table)).collect()
    }

    /// The table that `file` may belong to instead. Of two equal claims neither holds. An `allowed`
    /// folder around the file sets aside the claims of the folders that it lies in, and of no others.
    pub fn rival_for(&self, file: &CanonicalPath, allowed: &[CanonicalPath]) -> Option<TableName> {
        let (rivals, needed) = (self.rivals(), claim(&self.folder, file).max(Claim::Inside));
        let is_waived = |folder: &CanonicalPath| allowed.iter().any(|it| folder.holds(it));
        file.folders().filter(|folder| !is_waived(folder)).find_map(|folder| {
            let is_inner = folder != self.folder && self.folder.holds(&folder);
            let holds = |layout: FolderLayout| {
                (layout == FolderLayout::Free && is_inner) || claim(&folder, file) >= needed
            };
            let mut rivals = rivals.near.get(&folder)?.iter();
            rivals.find(|(_, layout)| holds(*layout)).map(|(table, _)| table.clone())
        })
    }

    /// Whether `file` lies as that of a table in a subfolder does, which may be unknown or dropped.
    pub fn is_nested(&self, file: &CanonicalPath) -> bool {
        claim(&self.folder, file) == Claim::Nested
    }
}

fn claim(folder: &CanonicalPath, file: &CanonicalPath) -> Claim {
    let Some(below) = file.below(folder) else { return Claim::Outside };
    let folders = &below[..below.len().saturating_sub(1)];
    match folders.iter().rposition(|folder| STANDARD_FOLDERS.contains(folder)) {
        Some(0) => Claim::Standard,
        Some(_) => Claim::Nested,
        None => Claim::Inside,
    }
}
