//! Whose file it is, where the folders of tables overlap.
//!
//! Whoever creates a table chooses its folder, and may choose one around, inside or equal to
//! another table's. Where tables have different readers, a folder alone therefore grants nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use uuid::Uuid;

use super::place::Place;
use crate::TableName;

/// Says whether all who may read the first table may also read the second.
pub type Readers = Arc<dyn Fn(&TableName, &TableName) -> bool + Send + Sync>;

/// The folders within its own in which Iceberg puts a table's files.
const STANDARD_FOLDERS: [&str; 2] = ["data", "metadata"];
/// The name that stands for all tables of a namespace that has not been listed.
pub(crate) const ANY_TABLE: &str = "*";

/// Where a table is known to have files.
#[derive(Debug, Clone)]
pub(crate) struct Home {
    pub table: TableName,
    pub uuid: Option<Uuid>,
    folders: BTreeSet<(Place, Layout)>,
}

/// How a table's files lie in one of its folders.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Layout {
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
        self.folders.extend(Place::parse(folder).map(|folder| (folder, Layout::Table)));
    }

    /// Adds a folder into which the table's writers are told to put files.
    pub fn add_write_path(&mut self, folder: &str) {
        self.folders.extend(Place::parse(folder).map(|folder| (folder, Layout::Free)));
    }
}

/// One table, and the folders near its own of tables that some of its readers may not see.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Neighbourhood {
    table: TableName,
    folder: Place,
    rivals: BTreeMap<Place, Vec<(TableName, Layout)>>,
}

impl Neighbourhood {
    /// Of the `table` at `folder`, which reaches the folders in `reach`.
    pub fn new(
        (table, uuid): (&TableName, Uuid),
        folder: Place,
        reach: &[Place],
        homes: &[Home],
        readers: &Readers,
    ) -> Self {
        let mut rivals = BTreeMap::<_, Vec<_>>::new();
        let overlaps = |theirs: &Place| reach.iter().any(|it| it.holds(theirs) || theirs.holds(it));
        let around: Vec<_> = folder.folders().collect();
        for other in homes.iter().filter(|other| other.table != *table) {
            // A copy that was registered from this table names this table's folders too.
            let is_our_copy = other.uuid == Some(uuid)
                && is_named_after(&folder, table)
                && !is_named_after(&folder, &other.table);
            // The name outlasts a move, of which the table's metadata keeps no trace for long.
            let named = around.iter().filter(|it| is_named_after(it, &other.table));
            let known = other.folders.iter().filter(|(theirs, _)| overlaps(theirs)).cloned();
            let mut folders: BTreeSet<_> =
                named.map(|it| (it.clone(), Layout::Table)).chain(known).collect();
            // The name speaks only for this folder. A copy that has moved has no claim elsewhere.
            folders.retain(|(theirs, _)| !(is_our_copy && folder.holds(theirs)));
            if !folders.is_empty() && !readers(table, &other.table) {
                for (folder, layout) in folders {
                    rivals.entry(folder).or_default().push((other.table.clone(), layout));
                }
            }
        }
        Self { table: table.clone(), folder, rivals }
    }

    /// The table that `file` may belong to instead. Of two equal claims neither holds. An `allowed`
    /// folder around the file sets aside the claims of the folders that it lies in, and of no others.
    pub fn rival_for(&self, file: &Place, allowed: &[Place]) -> Option<&TableName> {
        let needed = claim(&self.folder, file).max(Claim::Inside);
        let is_waived = |folder: &Place| allowed.iter().any(|it| folder.holds(it));
        file.folders().filter(|folder| !is_waived(folder)).find_map(|folder| {
            let is_inner = folder != self.folder && self.folder.holds(&folder);
            let holds = |layout: Layout| {
                (layout == Layout::Free && is_inner) || claim(&folder, file) >= needed
            };
            let mut rivals = self.rivals.get(&folder)?.iter();
            rivals.find(|(_, layout)| holds(*layout)).map(|(table, _)| table)
        })
    }

    /// Whether `file` lies as that of a table in a subfolder does, which may be unknown or dropped.
    pub fn is_nested(&self, file: &Place) -> bool {
        claim(&self.folder, file) == Claim::Nested
    }
}

fn claim(folder: &Place, file: &Place) -> Claim {
    let Some(below) = file.below(folder) else { return Claim::Outside };
    let folders = &below[..below.len().saturating_sub(1)];
    match folders.iter().rposition(|folder| STANDARD_FOLDERS.contains(folder)) {
        Some(0) => Claim::Standard,
        Some(_) => Claim::Nested,
        None => Claim::Inside,
    }
}

/// Whether `folder` is one that a catalog would choose for `table`.
fn is_named_after(folder: &Place, TableName { namespace, name }: &TableName) -> bool {
    let mut outwards = folder.parts().rev();
    // Some catalogs add a random suffix.
    let is_suffix =
        |rest: &str| rest.strip_prefix('-').is_some_and(|id| Uuid::try_parse(id).is_ok());
    let has_name = outwards.next().is_some_and(|own| {
        name == ANY_TABLE || own.strip_prefix(name).is_some_and(|it| it.is_empty() || is_suffix(it))
    });
    let is_parent =
        |parent: &str| parent.strip_suffix(".db").unwrap_or(parent) == namespace.join(".");
    has_name
        && (outwards.clone().next().is_some_and(is_parent)
            || outwards.take(namespace.len()).eq(namespace.iter().rev()))
}

/// The folder whose `metadata/` holds `metadata_file`.
pub(crate) fn folder_of(metadata_file: &str) -> &str {
    let holder = metadata_file.rsplit_once('/').map_or(".", |(folder, _)| folder);
    holder.strip_suffix("/metadata").unwrap_or(holder)
}
