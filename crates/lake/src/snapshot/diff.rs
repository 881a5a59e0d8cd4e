//! What the difference between two inventories means for the rows of each data file.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use super::inventory::Surplus;
use super::scope::DeleteIndex;
use super::{Delete, DeleteKind, Inventory, Item, LiveFile, Scope};
use crate::{Result, Table};

/// The difference between two inventories.
///
/// The files in it carry only deletes that name positions. An equality delete may reach every file
/// of the table, so those are listed once, apart.
#[derive(Debug, Default)]
pub struct Diff {
    /// The new files, oldest first.
    pub added: Vec<LiveFile>,
    /// The files that are no longer there.
    pub removed: BTreeSet<Arc<str>>,
    /// The digests that no file has any longer.
    pub gone_digests: HashSet<u128>,
    /// The files that have new position deletes, each with only those.
    pub shrunk: Vec<LiveFile>,
    /// The files in which rows may have come back, each with all its deletes.
    pub doubtful: Vec<LiveFile>,
    /// The new equality deletes, which apply to every file that they reach.
    pub new_equalities: Vec<Arc<Delete>>,
    /// The earlier equality deletes that may reach an added or a doubtful file.
    pub old_equalities: Vec<Arc<Delete>>,
    /// The manifests and delete files that are no longer there.
    pub gone_items: Vec<Item>,
    /// The new ones. One that is also among the gone ones stays.
    pub new_items: Vec<Item>,
}

impl Diff {
    /// The diff that leads to `next`. Unless the earlier inventory `knew_deletes`, every file that
    /// stays is doubtful.
    pub(super) async fn new(
        table: &Table,
        (gone, new): (Surplus, Surplus),
        next: &Inventory,
        distrusted: &imbl::HashSet<Arc<str>>,
        knew_deletes: bool,
    ) -> Result<Self> {
        // A file keeps its rows when only its first row id or its partition is stated anew.
        let keeps_rows = |file: &LiveFile| {
            gone.files.get(&file.location).is_some_and(|old| old.has_rows_of(file))
                && !distrusted.contains(&file.location)
        };
        let (restated, mut added): (Vec<_>, Vec<_>) =
            new.files.values().partition(|file| keeps_rows(file));
        // Oldest first, so that later commits do not change how earlier files are cut into tasks.
        added.sort_by_key(|file| (file.facts.sequence_number, &file.location));
        let is_removed =
            |location: &&Arc<str>| new.files.get(*location).is_none_or(|f| !keeps_rows(f));
        let removed = gone.files.keys().chain(distrusted).filter(is_removed).cloned().collect();
        let stays = |file: &&Arc<LiveFile>| !new.files.contains_key(&file.location);

        let new_deletes = || new.deletes.values();
        // A deletion vector takes the place of the position deletes before it.
        let vectors =
            new_deletes().filter(|one| matches!(one.file.kind, DeleteKind::Vector { .. }));
        let unsettling = gone.deletes.values().chain(vectors).collect();
        let doubtful = match knew_deletes {
            true => reached(table, &unsettling, next).await?,
            false => next.files_where(table, |_| true).await?,
        };
        let doubtful = by_location(doubtful.iter().filter(stays).chain(restated));

        let named = table.files_named_by(new_deletes()).await?;
        let named = next.files_at(named.into_iter().collect()).await?;
        let named = named.values().filter(stays);
        let named = by_location(named.filter(|file| !doubtful.contains_key(&file.location)));
        let new_files: HashSet<_> = new_deletes().map(|delete| &delete.file).collect();
        let mut shrunk = with_positions(named.into_values(), next)?;
        shrunk.iter_mut().for_each(|file| file.deletes.retain(|one| new_files.contains(one)));
        shrunk.retain(|file| !file.deletes.is_empty());

        let mut old_equalities = equalities_since(added.iter().chain(doubtful.values()), next);
        old_equalities.retain(|delete| !new_files.contains(&delete.file));
        let gone_digests = gone.files.values().filter(|it| new.files.get(&it.location) != Some(it));
        Ok(Self {
            gone_digests: gone_digests.map(|file| file.digest()).collect(),
            added: with_positions(added, next)?,
            removed,
            shrunk,
            doubtful: with_positions(doubtful.into_values(), next)?,
            new_equalities: new_deletes().filter(|d| d.key_fields().is_some()).cloned().collect(),
            old_equalities,
            gone_items: gone.items().collect(),
            new_items: new.items().collect(),
        })
    }

    /// Whether files go, and none come that could hold their rows.
    pub fn only_removes_files(&self) -> bool {
        self.added.is_empty() && !self.removed.is_empty()
    }

    /// Whether rows that were there before may die, move or come back.
    pub fn touches_old_rows(&self) -> bool {
        !(self.removed.is_empty()
            && self.shrunk.is_empty()
            && self.doubtful.is_empty()
            && self.new_equalities.is_empty())
    }

    /// The rows of data files that may have to be read.
    pub fn rows_to_read(&self) -> u64 {
        self.added.iter().chain(&self.doubtful).map(|file| file.rows).sum()
    }
}

fn by_location<'a>(
    files: impl Iterator<Item = &'a Arc<LiveFile>>,
) -> BTreeMap<&'a Arc<str>, &'a Arc<LiveFile>> {
    files.map(|file| (&file.location, file)).collect()
}

/// The files of `inventory` that any of `deletes` reaches.
async fn reached(
    table: &Table,
    deletes: &DeleteIndex,
    inventory: &Inventory,
) -> Result<Vec<Arc<LiveFile>>> {
    let target = |delete: &Arc<Delete>| match &delete.scope {
        Scope::File(location) => Some(location.clone()),
        _ => None,
    };
    let is_reached = |file: &LiveFile| deletes.reaching(file).next().is_some();
    let targets: Option<Vec<_>> = deletes.iter().map(target).collect();
    let Some(targets) = targets else { return inventory.files_where(table, is_reached).await };
    Ok(inventory.files_at(targets).await?.into_values().filter(|file| is_reached(file)).collect())
}

/// `files`, each with the deletes of `inventory` that name its positions.
fn with_positions<'a>(
    files: impl IntoIterator<Item = &'a Arc<LiveFile>>,
    inventory: &Inventory,
) -> Result<Vec<LiveFile>> {
    let complete = |file: &Arc<LiveFile>| {
        let deletes = inventory.deletes.applying_to(file, |one| one.key_fields().is_none())?;
        Ok(LiveFile { deletes, ..LiveFile::clone(file) })
    };
    files.into_iter().map(complete).collect()
}

/// The equality deletes of `inventory` that are newer than one of `files` in their scope.
fn equalities_since<'a>(
    files: impl Iterator<Item = &'a &'a Arc<LiveFile>>,
    inventory: &Inventory,
) -> Vec<Arc<Delete>> {
    let mut oldest = HashMap::new();
    for file in files {
        for scope in [Scope::Partition(file.partition), Scope::Table] {
            let written = oldest.entry(scope).or_insert(i64::MAX);
            *written = file.facts.sequence_number.min(*written);
        }
    }
    let newer =
        |(scope, written): (Scope, i64)| inventory.deletes.since(&scope, written.saturating_add(1));
    oldest.into_iter().flat_map(newer).filter(|one| one.key_fields().is_some()).cloned().collect()
}
