//! What the difference between two inventories means for the rows of each data file.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use futures::TryStreamExt;

use super::inventory::wide_delete;
use super::scope::applying;
use super::{
    Delete, DeleteFile, DeleteKind, FileScope, Inventory, InventoryItem, LiveFile, ManifestOutline,
    Slot,
};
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
    /// The files, removed or restated, whose digests no file has any longer.
    pub replaced: Vec<Arc<LiveFile>>,
    /// The files that have new position deletes, each with only those.
    pub shrunk: Vec<LiveFile>,
    /// The files in which rows may have come back, each with all its deletes.
    pub doubtful: Vec<LiveFile>,
    /// The new equality deletes, which apply to every file that they reach.
    pub new_equalities: Vec<Arc<Delete>>,
    /// The earlier equality deletes that may reach an added or a doubtful file.
    pub old_equalities: Vec<Arc<Delete>>,
    /// The slots that differ or that an added file takes, by their keys, before and after.
    pub slots: HashMap<u128, [Slot; 2]>,
    /// The manifests and wide files of positions that are no longer there.
    pub gone_items: Vec<InventoryItem>,
    /// The new ones. One that is also among the gone ones stays.
    pub new_items: Vec<InventoryItem>,
}

/// What leads from one inventory to another.
#[derive(Default)]
pub(super) struct InventoryChange {
    /// Before and after, all that differ, and those whose files may be affected otherwise.
    pub slots: HashMap<u128, [Slot; 2]>,
    /// The keys of the files whose deletes must all be read again.
    pub suspects: HashSet<u128>,
    pub gone_items: Vec<InventoryItem>,
    pub new_items: Vec<InventoryItem>,
}

impl InventoryChange {
    /// Takes in the wide delete files that are in only one of `gone` and `new`.
    pub fn exchange_wide(
        &mut self,
        mut gone: HashMap<u128, Arc<Delete>>,
        mut new: HashMap<u128, Arc<Delete>>,
    ) {
        new.retain(|digest, _| gone.remove(digest).is_none());
        self.gone_items.extend(gone.into_values().map(InventoryItem::Delete));
        self.new_items.extend(new.into_values().map(InventoryItem::Delete));
    }
}

impl Diff {
    /// What the `change` from `last` to `next` means.
    pub(super) async fn new(
        table: &Table,
        change: InventoryChange,
        last: &Inventory,
        next: &Inventory,
    ) -> Result<Self> {
        let InventoryChange { mut slots, suspects, gone_items, new_items } = change;
        let new_wide = || new_items.iter().filter_map(wide_delete);
        let new_files: HashSet<&Arc<DeleteFile>> = new_wide().map(|delete| &delete.file).collect();
        let mut diff = Self::default();
        for (key, [before, after]) in &slots {
            diff.replaced.extend(before.file.clone().filter(|_| before.file != after.file));
            // A file keeps its rows when only its first row id or its partition is stated anew.
            let keeps_rows =
                before.file.as_ref().zip(after.file.as_ref()).is_some_and(|(old, new)| {
                    old.has_rows_of(new) && !last.distrusts(&new.location)
                });
            let removed = before.file.iter().filter(|_| !keeps_rows);
            diff.removed.extend(removed.map(|file| file.location.clone()));
            let Some(file) = &after.file else { continue };
            let candidates = after.deletes.iter().chain(next.wide.around(file));
            let deletes = applying(candidates, file)?;
            let mut file = LiveFile { deletes, ..LiveFile::clone(file) };
            if !keeps_rows {
                diff.added.push(file);
            } else if suspects.contains(key) || may_revive_rows(before, after, &file) {
                diff.doubtful.push(file);
            } else {
                let has = |slot: &Slot, one| slot.deletes.iter().any(|it| it.file == one);
                file.deletes.retain(|one| {
                    new_files.contains(one) || has(after, one.clone()) && !has(before, one.clone())
                });
                diff.shrunk.extend((!file.deletes.is_empty()).then_some(file));
            }
        }
        // Oldest first, so that later commits do not change how earlier files are cut into tasks.
        diff.added.sort_by(|a, b| a.by_age(b));
        diff.doubtful.sort_by(|a, b| a.location.cmp(&b.location));
        diff.shrunk.sort_by(|a, b| a.location.cmp(&b.location));
        diff.new_equalities = new_wide().filter(|it| it.key_fields().is_some()).cloned().collect();
        diff.old_equalities = equalities_since(table, [&diff.added, &diff.doubtful], next).await?;
        diff.old_equalities.retain(|delete| !new_files.contains(&delete.file));
        let is_removed = |file: &Arc<LiveFile>| diff.removed.contains(&file.location);
        slots.retain(|_, [before, after]| {
            before != after || after.file.as_ref().is_some_and(is_removed)
        });
        Ok(Self { slots, ..diff }.with_items(gone_items, new_items))
    }

    /// The same with those of some items that an inventory keeps.
    pub(super) fn with_items(
        self,
        mut gone_items: Vec<InventoryItem>,
        mut new_items: Vec<InventoryItem>,
    ) -> Self {
        gone_items.retain(|item| !item.is_equality());
        new_items.retain(|item| !item.is_equality());
        Self { gone_items, new_items, ..self }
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

/// Whether a `file` that stays in its slot is restated, loses a delete file, or gets a deletion vector,
/// which takes the place of the position deletes before it.
fn may_revive_rows(before: &Slot, after: &Slot, file: &LiveFile) -> bool {
    let gone = before.deletes.iter().filter(|one| !after.deletes.contains(one));
    let new = after.deletes.iter().filter(|one| !before.deletes.contains(one));
    let vectors = new.filter(|one| matches!(one.file.kind, DeleteKind::Vector { .. }));
    before.file != after.file || gone.chain(vectors).any(|delete| delete.reaches(file))
}

/// The equality deletes of `inventory` that are newer than one of `files` in their scope.
async fn equalities_since(
    table: &Table,
    files: [&[LiveFile]; 2],
    inventory: &Inventory,
) -> Result<Vec<Arc<Delete>>> {
    let mut oldest = HashMap::new();
    for file in files.into_iter().flatten() {
        let written = oldest.entry(file.partition).or_insert(i64::MAX);
        *written = file.facts.sequence_number.min(*written);
    }
    let Some(oldest_of_all) = oldest.values().min() else { return Ok(Vec::new()) };
    let may_have_any = |outline: &ManifestOutline| {
        let equalities = outline.equalities.as_ref();
        equalities
            .is_some_and(|all| oldest.iter().any(|(at, written)| all.may_reach(*at, *written)))
    };
    let is_newer = |delete: &&Arc<Delete>| {
        let written = match &delete.scope {
            FileScope::Partition(partition) => oldest.get(partition),
            _ => Some(oldest_of_all),
        };
        written.is_some_and(|written| delete.file.sequence_number > *written)
    };
    let manifests = inventory.manifests().filter(|(_, outline)| may_have_any(outline));
    let manifests: Vec<_> = manifests.map(|(manifest, _)| manifest.clone()).collect();
    let (mut pass, mut found) = (table.pass(&manifests), Vec::new());
    while let Some(entries) = pass.try_next().await? {
        found.extend(entries.equalities().filter(is_newer).cloned());
    }
    Ok(found)
}
