//! What the difference between two inventories means for the rows of each data file.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use super::inventory::wide_delete;
use super::scope::applying;
use super::{Delete, DeleteFile, DeleteKind, Inventory, Item, LiveFile, Scope, Slot};
use crate::Result;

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
    /// The manifests and wide delete files that are no longer there.
    pub gone_items: Vec<Item>,
    /// The new ones. One that is also among the gone ones stays.
    pub new_items: Vec<Item>,
}

/// What leads from one inventory to another.
#[derive(Default)]
pub(super) struct Change {
    /// Before and after, all that differ, and those whose files may be affected otherwise.
    pub slots: HashMap<u128, [Slot; 2]>,
    /// The keys of the files whose deletes must all be read again.
    pub suspects: HashSet<u128>,
    pub gone_items: Vec<Item>,
    pub new_items: Vec<Item>,
}

impl Change {
    /// Takes in the wide delete files that are in only one of `gone` and `new`.
    pub fn exchange_wide(
        &mut self,
        mut gone: HashMap<u128, Arc<Delete>>,
        mut new: HashMap<u128, Arc<Delete>>,
    ) {
        new.retain(|digest, _| gone.remove(digest).is_none());
        self.gone_items.extend(gone.into_values().map(Item::Delete));
        self.new_items.extend(new.into_values().map(Item::Delete));
    }
}

impl Diff {
    /// What the `change` from `last` to `next` means.
    pub(super) fn new(change: Change, last: &Inventory, next: &Inventory) -> Result<Self> {
        let Change { mut slots, suspects, gone_items, new_items } = change;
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
            let deletes = applying(candidates.filter(|it| it.key_fields().is_none()), file)?;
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
        let age = |file: &LiveFile| (file.facts.sequence_number, file.location.clone());
        diff.added.sort_by_cached_key(age);
        diff.doubtful.sort_by(|a, b| a.location.cmp(&b.location));
        diff.shrunk.sort_by(|a, b| a.location.cmp(&b.location));
        diff.new_equalities = new_wide().filter(|it| it.key_fields().is_some()).cloned().collect();
        diff.old_equalities = equalities_since(diff.added.iter().chain(&diff.doubtful), next);
        diff.old_equalities.retain(|delete| !new_files.contains(&delete.file));
        let is_removed = |file: &Arc<LiveFile>| diff.removed.contains(&file.location);
        slots.retain(|_, [before, after]| {
            before != after || after.file.as_ref().is_some_and(is_removed)
        });
        Ok(Self { slots, gone_items, new_items, ..diff })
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
fn equalities_since<'a>(
    files: impl Iterator<Item = &'a LiveFile>,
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
        |(scope, written): (Scope, i64)| inventory.wide.since(&scope, written.saturating_add(1));
    oldest.into_iter().flat_map(newer).filter(|one| one.key_fields().is_some()).cloned().collect()
}
