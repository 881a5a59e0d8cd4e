//! The files of a snapshot, in a form that moves to another snapshot at the cost of what differs.
//!
//! Manifests never change, so two snapshots differ only in the manifests that one of them lists.
//! Neither a snapshot's `operation` nor the snapshots in between are consulted, so any two can be
//! compared, in either direction.
//!
//! Every file has a digest, and the digest of a set of files is their sum. An inventory is trusted
//! only while the digests of its files add up to those of its manifests. Otherwise, and when a
//! manifest that it had is gone, it is compared with all of the snapshot's files.
//!
//! It holds only the slots that have changed lately, and looks the others up where they are stored. Equality
//! deletes stay in their manifests, and do not count in the digests.
//! A difference that is too large to hold must be found elsewhere, and is then taken in parts.

use std::collections::{HashMap, HashSet};
use std::ops::{AddAssign, SubAssign};
use std::sync::Arc;

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::diff::InventoryChange;
use super::equalities::Equalities;
use super::passes::MANIFESTS_AT_ONCE;
use super::scope::DeleteIndex;
use super::{
    Delete, Diff, LiveFile, Manifest, ManifestListing, ManifestOutline, Slot, Slots, Weight, key_of,
};
use crate::{Error, Result, Table};

/// The slots of some snapshot that are not empty.
#[async_trait]
pub trait StoredSlots: Send + Sync {
    /// Those that have any of `keys`.
    async fn at(&self, keys: Vec<u128>) -> Result<Slots>;
    /// All of them.
    async fn all(&self) -> Result<Slots>;
}

/// Sums over some data files.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSums {
    /// How many they are.
    pub files: u64,
    /// Of their rows, deleted ones included.
    pub rows: u64,
    /// Of their digests.
    pub digest: u128,
    /// The weight of those rows.
    pub weight: Weight,
}

impl FileSums {
    /// Those of one file.
    pub fn of(file: &LiveFile) -> Self {
        Self { files: 1, rows: file.rows, digest: file.digest(), weight: file.weight(file.rows) }
    }
}

impl AddAssign for FileSums {
    fn add_assign(&mut self, more: Self) {
        self.files = self.files.wrapping_add(more.files);
        self.rows = self.rows.wrapping_add(more.rows);
        self.digest = self.digest.wrapping_add(more.digest);
        self.weight += more.weight;
    }
}

impl SubAssign for FileSums {
    fn sub_assign(&mut self, gone: Self) {
        self.files = self.files.wrapping_sub(gone.files);
        self.rows = self.rows.wrapping_sub(gone.rows);
        self.digest = self.digest.wrapping_sub(gone.digest);
        self.weight -= gone.weight;
    }
}

/// The data files, delete files and manifests of one snapshot. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Inventory {
    stored: Option<Arc<dyn StoredSlots>>,
    /// The slots that each diff has changed since, oldest first.
    changes: Vec<Arc<Slots>>,
    /// How many diffs have led to it.
    diffs: usize,
    /// The wide delete files that name positions.
    pub(super) wide: DeleteIndex,
    manifests: imbl::HashMap<Manifest, Arc<ManifestOutline>>,
    sums: FileSums,
    slotted: SlottedDeletes,
    wide_digest: u128,
    manifests_digest: u128,
    /// The keys of the files that the next diff removes, and adds again if its snapshot has them.
    distrusted: imbl::HashSet<u128>,
}

/// The number of delete files in all slots, and the sum of their digests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct SlottedDeletes(u64, u128);

/// What some changes of slots add to an inventory's sums. Losses wrap around.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct SlotSums(FileSums, SlottedDeletes);

impl SlotSums {
    /// Counts one more change.
    pub fn replace(&mut self, before: &Slot, after: &Slot) {
        before.file.iter().for_each(|file| self.0 -= FileSums::of(file));
        after.file.iter().for_each(|file| self.0 += FileSums::of(file));
        self.1.replace(before, after);
    }
}

/// A part of an inventory other than a slot.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum InventoryItem {
    /// A manifest as format 4 has it, with the digest of its live entries.
    Digested(Manifest, u128),
    /// A wide delete file. In format 4 it may be any.
    Delete(Arc<Delete>),
    /// A manifest.
    Manifest(Manifest, Arc<ManifestOutline>),
    /// Sums over the other delete files.
    Slotted(SlottedDeletes),
}

impl InventoryItem {
    /// Equal for two items of which the later replaces the earlier.
    pub fn key(&self) -> u128 {
        match self {
            Self::Digested(manifest, _) | Self::Manifest(manifest, _) => manifest.digest(),
            Self::Delete(delete) => delete.digest(),
            Self::Slotted(_) => 0,
        }
    }

    pub(super) fn is_equality(&self) -> bool {
        wide_delete(self).is_some_and(|delete| delete.key_fields().is_some())
    }

    /// The `items` of format 4, with outlines in the place of any equality deletes. If a manifest that has
    /// those is gone, their inventory is not whole.
    pub async fn with_outlined_equalities(
        mut items: Vec<Self>,
        table: &Table,
    ) -> Result<Vec<Self>> {
        if items.extract_if(.., |item| item.is_equality()).count() == 0 {
            return Ok(items);
        }
        let outlined = |item: Self| async move {
            let Self::Digested(manifest, digest) = &item else { return Ok(item) };
            match table.entries_once(manifest).await {
                Ok(entries) if entries.digest == *digest => Ok(Self::Manifest(
                    manifest.clone(),
                    Arc::new(ManifestOutline::of(&entries, &[])),
                )),
                Ok(_) | Err(Error::Missing(_) | Error::Unreadable(_)) => Ok(item),
                Err(error) => Err(error),
            }
        };
        stream::iter(items).map(outlined).buffered(MANIFESTS_AT_ONCE).try_collect().await
    }

    /// Takes the delete files that belong in slots out of the `items` of format 4.
    pub fn take_slots(items: &mut Vec<Self>) -> Slots {
        let (mut listing, mut slotted) = (ManifestListing::default(), SlottedDeletes::default());
        for item in items.extract_if(.., |item| matches!(item, Self::Delete(_))) {
            if let Self::Delete(delete) = item {
                listing.add_delete(&delete);
            }
        }
        listing.slots.values().for_each(|slot| slotted.replace(&Slot::default(), slot));
        items.extend(listing.wide.into_values().map(Self::Delete).chain([Self::Slotted(slotted)]));
        listing.slots
    }
}

impl SlottedDeletes {
    fn replace(&mut self, before: &Slot, after: &Slot) {
        for delete in &before.deletes {
            *self = Self(self.0.wrapping_sub(1), self.1.wrapping_sub(delete.digest()));
        }
        for delete in &after.deletes {
            *self = Self(self.0.wrapping_add(1), self.1.wrapping_add(delete.digest()));
        }
    }
}

/// The manifests that only an inventory has, and those that only a snapshot has.
pub struct Differing<'a> {
    /// The inventory's.
    pub gone: Vec<&'a Manifest>,
    /// The snapshot's.
    pub new: Vec<&'a Manifest>,
}

impl Inventory {
    /// The inventory of the `stored` slots, whose data files have these `sums`, and of other `items`.
    pub fn new(
        stored: Arc<dyn StoredSlots>,
        sums: FileSums,
        items: impl IntoIterator<Item = InventoryItem>,
    ) -> Self {
        let mut new = Self { stored: Some(stored), sums, ..Self::default() };
        items.into_iter().for_each(|item| new.insert(item));
        new
    }

    /// Lets go of its slots, which are now `stored`.
    pub fn settle(&mut self, stored: Arc<dyn StoredSlots>) {
        (self.stored, self.changes) = (Some(stored), Vec::new());
    }

    /// Lets go of what an `earlier` inventory, from which diffs have led to this one, has settled.
    pub fn settle_like(&mut self, earlier: &Self) {
        let since = &self.changes[self.changes.len() - (self.diffs - earlier.diffs)..];
        self.changes = [&earlier.changes, since].concat();
        self.stored.clone_from(&earlier.stored);
    }

    /// The slots that have any of `keys` and are not empty.
    pub async fn slots_at(&self, keys: impl IntoIterator<Item = u128>) -> Result<Slots> {
        let (mut found, mut unchanged) = (Slots::new(), Vec::new());
        for key in keys {
            match self.changes.iter().rev().find_map(|changes| changes.get(&key)) {
                Some(slot) => found.extend((!slot.is_empty()).then(|| (key, slot.clone()))),
                None => unchanged.push(key),
            }
        }
        if let Some(stored) = &self.stored {
            found.extend(stored.at(unchanged).await?);
        }
        Ok(found)
    }

    async fn all_slots(&self) -> Result<Slots> {
        let mut slots = match &self.stored {
            Some(stored) => stored.all().await?,
            None => Slots::new(),
        };
        slots.extend(self.changes.iter().flat_map(|changes| Slots::clone(changes)));
        Ok(slots)
    }

    /// The manifests with their outlines, in no order.
    pub fn manifests(&self) -> impl ExactSizeIterator<Item = (&Manifest, &Arc<ManifestOutline>)> {
        self.manifests.iter()
    }

    /// The files of positions that name no single data file.
    pub fn wide_deletes(&self) -> impl Iterator<Item = &Arc<Delete>> {
        self.wide.iter()
    }

    /// Sums over the data files, as their manifests list them.
    pub fn sums(&self) -> FileSums {
        self.sums
    }

    /// Whether it has no manifest and no file.
    pub fn is_empty(&self) -> bool {
        self.manifests.is_empty() && self.slotted_files() == 0 && self.wide.iter().next().is_none()
    }

    fn slotted_files(&self) -> u64 {
        self.sums.files + self.slotted.0
    }

    fn insert(&mut self, item: InventoryItem) {
        match item {
            InventoryItem::Digested(manifest, digest) => {
                let outline = Arc::new(ManifestOutline::unknown(&manifest, digest));
                self.insert(InventoryItem::Manifest(manifest, outline));
            }
            InventoryItem::Manifest(manifest, outline) => {
                let digest = outline.kept_digest();
                if self.manifests.insert(manifest, outline).is_none() {
                    self.manifests_digest = self.manifests_digest.wrapping_add(digest);
                }
            }
            InventoryItem::Delete(delete) => {
                if delete.key_fields().is_none() && self.wide.insert(&delete) {
                    self.wide_digest = self.wide_digest.wrapping_add(delete.digest());
                }
            }
            InventoryItem::Slotted(slotted) => self.slotted = slotted,
        }
    }

    fn remove(&mut self, item: &InventoryItem) {
        match item {
            InventoryItem::Digested(manifest, _) | InventoryItem::Manifest(manifest, _) => {
                let digest = self.manifests.remove(manifest).map_or(0, |it| it.kept_digest());
                self.manifests_digest = self.manifests_digest.wrapping_sub(digest);
            }
            InventoryItem::Delete(delete) => {
                if self.wide.remove(delete) {
                    self.wide_digest = self.wide_digest.wrapping_sub(delete.digest());
                }
            }
            InventoryItem::Slotted(_) => {}
        }
    }

    /// Makes the next diff remove this file, and add it again if the snapshot has it.
    pub fn distrust(&mut self, location: &str) {
        self.distrusted.insert(key_of(location));
    }

    /// Whether the next diff will do so.
    pub fn distrusts(&self, location: &str) -> bool {
        self.distrusted.contains(&key_of(location))
    }

    /// The keys of all such files.
    pub fn distrusted(&self) -> impl Iterator<Item = u128> {
        self.distrusted.iter().copied()
    }

    /// Whether it holds exactly what its manifests list.
    pub fn is_whole(&self) -> bool {
        let digests = [self.sums.digest, self.slotted.1, self.wide_digest];
        digests.into_iter().fold(0, u128::wrapping_add) == self.manifests_digest
    }

    /// The manifests among `listed` that it lacks.
    pub fn lacking<'a>(&self, listed: &'a [Manifest]) -> Vec<&'a Manifest> {
        listed.iter().filter(|manifest| !self.manifests.contains_key(*manifest)).collect()
    }

    /// Whether it has equality deletes in any manifest but those `listed`.
    pub fn loses_equalities_to(&self, listed: &[Manifest]) -> bool {
        !self.equalities_outside(listed.iter().collect()).is_empty()
    }

    /// The fields that its equality deletes name, ascending. A manifest that is gone is in no snapshot
    /// that it could lead to, and its deletes are undone on the way.
    pub async fn key_fields(&self, table: &Table) -> Result<Vec<i32>> {
        let of_manifest = |manifest| async move {
            let entries = match table.entries_once(manifest).await {
                Err(Error::Missing(_)) => return Ok(HashSet::new()),
                entries => entries?,
            };
            Ok::<_, Error>(
                entries.equalities().filter_map(|it| it.key_fields()).flatten().copied().collect(),
            )
        };
        let manifests = self.manifests().filter(|(_, outline)| outline.equalities.is_some());
        let reads = manifests.map(|(manifest, _)| of_manifest(manifest)).collect_vec();
        let fields: Vec<HashSet<i32>> =
            stream::iter(reads).buffered(MANIFESTS_AT_ONCE).try_collect().await?;
        Ok(fields.into_iter().flatten().sorted().dedup().collect())
    }

    fn equalities_outside(&self, listed: HashSet<&Manifest>) -> Vec<&Equalities> {
        let others = self.manifests().filter(|(manifest, _)| !listed.contains(manifest));
        others.filter_map(|(_, outline)| outline.equalities.as_deref()).collect()
    }

    /// The manifests in which it differs from the snapshot that has those `listed`, if their files
    /// tell all that differs.
    pub fn differing<'a>(&'a self, listed: &'a [Manifest]) -> Option<Differing<'a>> {
        let distinct: HashSet<&Manifest, foldhash::fast::RandomState> = listed.iter().collect();
        if !self.is_whole() || distinct.len() < listed.len() {
            return None;
        }
        let new = self.lacking(listed);
        let gone_count = self.manifests.len() + new.len() - listed.len();
        let gone = self.manifests.keys().filter(|manifest| !distinct.contains(manifest));
        Some(Differing { gone: gone.take(gone_count).collect(), new })
    }

    /// What turns this into the snapshot of `table` that has these `manifests`, and the inventory
    /// of that snapshot. Gives `None` rather than hold over `most_files` of either side.
    pub async fn diff(
        &self,
        table: &Table,
        manifests: &[Manifest],
        most_files: u64,
    ) -> Result<Option<(Diff, Self)>> {
        let are_few = |some: &[&Manifest]| Manifest::files_in(some.iter().copied()) <= most_files;
        let mut found = None;
        if let Some(differing) = self.differing(manifests) {
            let distrusted = self.distrusted.len() as u64;
            if !are_few(&differing.gone) || !are_few(&differing.new) || distrusted > most_files {
                return Ok(None);
            }
            found = self.compare_manifests(table, differing).await?;
        }
        let all = Vec::from_iter(manifests);
        let (mut change, next) = match found {
            Some(found) => found,
            None if self.slotted_files() > most_files || !are_few(&all) => return Ok(None),
            None => self.compare_files(table, &all).await?,
        };
        let gone_wide = change.gone_items.iter().filter_map(wide_delete).collect();
        let Some(reached) = next.keys_reached_by(table, &gone_wide, most_files).await? else {
            return Ok(None);
        };
        let named = table.files_named_by(change.new_items.iter().filter_map(wide_delete)).await?;
        change.suspects.extend(reached);
        let others = named.iter().map(|location| key_of(location)).chain(change.suspects.clone());
        let others: HashSet<_> = others.filter(|key| !change.slots.contains_key(key)).collect();
        let others = next.slots_at(others).await?.into_iter();
        change.slots.extend(others.map(|(key, slot)| (key, [slot.clone(), slot])));
        Ok(Some((Diff::new(table, change, self, &next).await?, next)))
    }

    /// The first part of a difference that was found elsewhere: the manifests and wide delete files.
    /// It says nothing of rows, so the files that those may reach must follow as suspects.
    pub fn with_items(
        &self,
        gone_items: Vec<InventoryItem>,
        new_items: Vec<InventoryItem>,
    ) -> (Diff, Self) {
        let mut change = InventoryChange { gone_items, new_items, ..InventoryChange::default() };
        let next = self.after(&mut change);
        let InventoryChange { gone_items, new_items, .. } = change;
        (Diff::default().with_items(gone_items, new_items), next)
    }

    /// A part of it that the stored slots are about to reflect, and of which only the `sums` are known.
    pub fn with_sums(&self, sums: SlotSums) -> (Diff, Self) {
        let mut next = self.clone();
        let new_items = Vec::from_iter(next.add(sums));
        (Diff { new_items, ..Diff::default() }, next)
    }

    /// A further part of it: some slots, before and after. Rows may have died or come back in the files
    /// of the `suspects` among them, whatever their own delete files say.
    pub async fn with_slots(
        &self,
        table: &Table,
        slots: HashMap<u128, [Slot; 2]>,
        suspects: HashSet<u128>,
    ) -> Result<(Diff, Self)> {
        let mut change = InventoryChange { slots, suspects, ..InventoryChange::default() };
        let next = self.after(&mut change);
        Ok((Diff::new(table, change, self, &next).await?, next))
    }

    /// The manifests in which `deletes` may reach a data file.
    pub fn manifests_reached_by<'a>(
        &self,
        deletes: impl Iterator<Item = &'a Arc<Delete>> + Clone,
    ) -> Vec<&Manifest> {
        if deletes.clone().next().is_none() {
            return Vec::new();
        }
        let is_reached =
            |outline: &ManifestOutline| deletes.clone().any(|it| outline.data.may_lose_rows_to(it));
        self.manifests().filter(|(_, outline)| is_reached(outline)).map(|it| it.0).collect()
    }

    /// The keys of the data files that `deletes` reach, unless over `most_files` must be gone through.
    async fn keys_reached_by(
        &self,
        table: &Table,
        deletes: &DeleteIndex,
        most_files: u64,
    ) -> Result<Option<Vec<u128>>> {
        let manifests = self.manifests_reached_by(Vec::from_iter(deletes.iter()).iter().copied());
        if Manifest::files_in(manifests.iter().copied()) > most_files {
            return Ok(None);
        }
        let entries = table.entries(&manifests).await?;
        let files = entries.iter().flat_map(|entries| &entries.files).map(|(file, _)| file);
        let reached = files.filter(|file| deletes.reaches(file));
        Ok(Some(reached.map(|file| key_of(&file.location)).collect()))
    }

    /// Reads only the manifests that one side lacks. Gives `None` if that is not enough.
    async fn compare_manifests(
        &self,
        table: &Table,
        Differing { gone, new }: Differing<'_>,
    ) -> Result<Option<(InventoryChange, Self)>> {
        let ((mut gone, gone_items), (mut new, new_items)) =
            match tokio::join!(read(table, &gone), read(table, &new)) {
                (Err(Error::Missing(_) | Error::Unreadable(_)), _) => return Ok(None),
                (gone, new) => (gone?, new?),
            };
        let has_changed = |item: &InventoryItem| matches!(item, InventoryItem::Manifest(one, now) if self.manifests[one].digest != now.digest);
        if gone_items.iter().any(has_changed) {
            return Ok(None);
        }
        new.slots.retain(|key, slot| {
            gone.slots.get(key) != Some(slot) || gone.slots.remove(key).is_none()
        });
        let keys = gone.slots.keys().chain(new.slots.keys()).chain(&self.distrusted);
        let keys: HashSet<u128> = keys.copied().collect();
        let mut stored = self.slots_at(keys.clone()).await?;
        let mut change = InventoryChange { gone_items, new_items, ..InventoryChange::default() };
        for key in keys {
            let before = stored.remove(&key).unwrap_or_default();
            let mut after = before.clone();
            after.remove(&gone.slots.remove(&key).unwrap_or_default());
            after.add(new.slots.remove(&key).unwrap_or_default())?;
            change.slots.insert(key, [before, after]);
        }
        change.exchange_wide(gone.wide, new.wide);
        let next = self.after(&mut change);
        Ok(next.is_whole().then_some((change, next)))
    }

    async fn compare_files(
        &self,
        table: &Table,
        listed: &[&Manifest],
    ) -> Result<(InventoryChange, Self)> {
        let ((mut new, new_items), mut stored) =
            tokio::try_join!(read(table, listed), self.all_slots())?;
        let item = |(manifest, outline): (&Manifest, &Arc<_>)| {
            InventoryItem::Manifest(manifest.clone(), Arc::clone(outline))
        };
        let gone_items = self.manifests().map(item).collect();
        let mut change = InventoryChange { gone_items, new_items, ..InventoryChange::default() };
        let keys: HashSet<u128> = stored.keys().chain(new.slots.keys()).copied().collect();
        // It cannot tell which deletes it has lost.
        if !self.is_whole() {
            change.suspects.clone_from(&keys);
        }
        let unread = self.equalities_outside(listed.iter().copied().collect());
        let was_reached = |file: &Arc<LiveFile>| {
            unread.iter().any(|gone| gone.may_reach(file.partition, file.facts.sequence_number))
        };
        for key in keys {
            let slots =
                [stored.remove(&key), new.slots.remove(&key)].map(Option::unwrap_or_default);
            change.suspects.extend(slots[0].file.iter().any(was_reached).then_some(key));
            if slots[0] != slots[1] || self.distrusted.contains(&key) || !self.is_whole() {
                change.slots.insert(key, slots);
            }
        }
        let has_equalities =
            |one: &&Manifest| self.manifests.get(*one).is_some_and(|it| it.equalities.is_some());
        let known = Vec::from_iter(listed.iter().copied().filter(has_equalities));
        let known = table.entries(&known).await?;
        let applied = self.wide.iter().chain(known.iter().flat_map(|it| it.equalities()));
        change.exchange_wide(applied.map(|it| (it.digest(), it.clone())).collect(), new.wide);
        let next = self.after(&mut change);
        Ok((change, next))
    }

    /// Applies a `change` to a copy, and adds to it the new sums.
    fn after(&self, change: &mut InventoryChange) -> Self {
        let (mut next, mut changed) = (self.clone(), Slots::new());
        change.gone_items.iter().for_each(|item| next.remove(item));
        change.new_items.iter().for_each(|item| next.insert(item.clone()));
        let mut sums = SlotSums::default();
        for (key, [before, after]) in &change.slots {
            next.distrusted.remove(key);
            sums.replace(before, after);
            changed.insert(*key, after.clone());
        }
        change.new_items.extend(next.add(sums));
        next.changes.push(Arc::new(changed));
        next.diffs += 1;
        next
    }

    /// Takes in more sums, and returns any item that this changes.
    fn add(
        &mut self,
        SlotSums(files, SlottedDeletes(count, digest)): SlotSums,
    ) -> Option<InventoryItem> {
        let before = self.slotted;
        self.sums += files;
        self.slotted = SlottedDeletes(before.0.wrapping_add(count), before.1.wrapping_add(digest));
        (self.slotted != before).then_some(InventoryItem::Slotted(self.slotted))
    }
}

pub(super) fn wide_delete(item: &InventoryItem) -> Option<&Arc<Delete>> {
    if let InventoryItem::Delete(delete) = item { Some(delete) } else { None }
}

/// What `manifests` list, and their items.
async fn read(
    table: &Table,
    manifests: &[&Manifest],
) -> Result<(ManifestListing, Vec<InventoryItem>)> {
    let (mut listing, mut items) = (ManifestListing::default(), Vec::new());
    for (&manifest, entries) in manifests.iter().zip(table.entries(manifests).await?) {
        listing.add(&entries)?;
        items.push(InventoryItem::Manifest(
            manifest.clone(),
            Arc::new(ManifestOutline::of(&entries, &[])),
        ));
    }
    Ok((listing, items))
}
