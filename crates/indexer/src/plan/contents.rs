//! The segments and files of one index version, as the planner changes them.
//!
//! A new segment gets a number, its *lot*, and a merged one holds the lots of all its inputs. A file's
//! record names lots instead of segments, so that no merge changes it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Diff, FileSums, Inventory, InventoryItem, Slot, Weight, key_of};
use lakepin_segment::Columns;
use lakepin_version::{
    CellDirectory, Coming, FileEntry, LedgerRun, Root, RunEntry, SegmentEntry, Strays,
};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

use super::files::{Files, Records, records_in};
use super::holes::Hole;
use super::key_notes::Notes;
use super::ledger::{Ledger, LedgerRecord};
use super::sizes::Widths;
use crate::ledger_run::{FileRecord, Filed, Filing, Totals, lot_of};
use crate::site::Site;
use crate::{Error, Result};

/// Assumed of a vector column before any of it has been read.
const UNKNOWN_DIMENSIONS: usize = 768;

/// The length of most vectors in each column that has any.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimensions(pub BTreeMap<i32, usize>);

impl Dimensions {
    /// Those of the vector `columns`, for estimates of memory.
    pub fn estimate(&self, columns: &Columns) -> Widths {
        let of_field = |field| self.0.get(field).copied().unwrap_or(UNKNOWN_DIMENSIONS) as u64;
        let mut widths = columns.vectors.iter().map(|column| of_field(&column.field));
        Widths { first: widths.next().unwrap_or(0), others: widths.sum() }
    }
}

/// What an index version consists of. A clone shares all but the lists of segments and runs.
#[derive(Clone, Default)]
pub struct Contents {
    /// Oldest first. Each has a live row.
    pub segments: Vec<SegmentEntry>,
    /// The runs of the directory.
    pub runs: Vec<RunEntry>,
    /// The directories of cells.
    pub cells: Vec<CellDirectory>,
    /// The lengths of the segments' vectors.
    pub dimensions: Dimensions,
    /// The segments whose vectors have other lengths.
    pub strays: Strays,
    /// The files of its snapshot. The segments' masks reflect all the deletes among them.
    pub inventory: Inventory,
    /// Over the records of those files.
    pub totals: Totals,
    /// The live rows of all files that have gone since the version was read.
    pub gone_rows: u64,
    /// The files that could not be read. Their records take the rows that no segment has for dead.
    pub holes: imbl::OrdMap<Arc<str>, Hole>,
    /// Those of the key index, as the ledger has them.
    key_notes: Notes,
    files: Files,
    lots: imbl::HashMap<ObjectId, Arc<RoaringTreemap>>,
    next_lot: u64,
    ledger: Ledger,
}

/// Data files, each with the number of a segment's live rows that lie in it.
pub type Holdings = Vec<(FileEntry, u64)>;

/// A segment, and those of some files in which it may have rows, by location.
pub type Holder<'a> = (SegmentEntry, Vec<&'a FileRecord>);

impl Contents {
    /// The files of `root`, whose `ledger` this is, as yet without segments. They share what `self`
    /// has read.
    pub fn switched_to(&self, site: &Arc<Site>, root: &Root, mut ledger: Ledger) -> Self {
        let mut items = ledger.items().collect_vec();
        // Without its manifests, the next transition reads all deletes again.
        if ledger.may_have_missed_deletes() {
            let manifests = items.extract_if(.., |it| matches!(it, InventoryItem::Manifest(..)));
            manifests.for_each(|item| ledger.withdraw(item.key()));
        }
        if !ledger.is_proven() {
            let notes = ledger.records().filter(|it| it.vouches_for_keys()).map(LedgerRecord::key);
            notes.collect_vec().into_iter().for_each(|key| ledger.withdraw(key));
        }
        let (mut recent, mut lots) = (imbl::HashMap::new(), imbl::HashMap::new());
        let mut key_notes = Notes::default();
        for record in ledger.records() {
            match record {
                LedgerRecord::File(key, filed) => _ = recent.insert(*key, filed.clone()),
                LedgerRecord::Lots(segment, held) => _ = lots.insert(*segment, held.clone()),
                LedgerRecord::Keys(key, note) => _ = key_notes.0.insert(*key, note.clone()),
                LedgerRecord::Listed(_) | LedgerRecord::Deaths(..) | LedgerRecord::Proven => {}
            }
        }
        let files = self.files.switched_to(site, recent, root.ledger_runs.clone());
        let last_lot = lots.values().filter_map(|held| RoaringTreemap::max(held)).max();
        Self {
            inventory: Inventory::new(Arc::new(files.clone()), root.sums, items),
            totals: Totals {
                sums: root.sums,
                dead_weight: root.dead_weight,
                folders: root.folders.clone(),
            },
            key_notes,
            next_lot: last_lot.map_or(0, |last| last + 1),
            files,
            lots,
            ledger,
            ..Self::default()
        }
    }

    /// Takes the `items` of format 4, in the place of an empty inventory.
    pub async fn restore(&mut self, mut items: Vec<InventoryItem>) -> Result<()> {
        let slots = InventoryItem::take_slots(&mut items);
        let filed = self.files.filed(slots.keys().copied().collect()).await?;
        let slots = slots.into_iter().map(|(key, slot)| (key, [Slot::default(), slot])).collect();
        self.refile(filed.clone(), records_in(&filed), &slots);
        self.list(self.totals.sums, items);
        Ok(())
    }

    /// Takes `segments` in the place of none, with the `runs` of the ledger that tasks made for them.
    pub fn fill(
        &mut self,
        site: &Arc<Site>,
        segments: Vec<SegmentEntry>,
        runs: Vec<LedgerRun>,
        totals: Totals,
    ) {
        for segment in segments.iter().map(|entry| entry.segment.id) {
            self.next_lot = self.next_lot.max(lot_of(segment) + 1);
            self.set_lots(segment, RoaringTreemap::from_iter([lot_of(segment)]));
        }
        (self.segments, self.totals) = (segments, totals);
        self.files.set_runs(site, runs);
    }

    /// Takes the inventory of these `items`, in the place of an empty one. They list files of these `sums`.
    pub fn list(&mut self, sums: FileSums, items: Vec<InventoryItem>) {
        items.iter().for_each(|item| self.ledger.add(LedgerRecord::Listed(item.clone())));
        self.inventory = Inventory::new(Arc::new(self.files.clone()), sums, items);
    }

    /// Keeps in memory what is `filed` under a `key`, so that it need not be looked up.
    pub fn recall(&mut self, key: u128, filed: Filed) {
        self.files.set(key, filed);
    }

    /// The notes of the key index, as they were last read or written.
    pub fn key_notes(&self) -> &Notes {
        &self.key_notes
    }

    /// Takes newer ones.
    pub fn set_key_notes(&mut self, new: Notes) {
        let old = std::mem::replace(&mut self.key_notes, new.clone());
        if old.0.ptr_eq(&new.0) {
            return;
        }
        old.0
            .keys()
            .filter(|key| !new.0.contains_key(*key))
            .for_each(|key| self.ledger.withdraw(*key));
        for (key, note) in new.0.iter().filter(|(key, note)| old.0.get(*key) != Some(note)) {
            self.ledger.add(LedgerRecord::Keys(*key, note.clone()));
        }
    }

    /// The data files.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// What its root says to the indexers alone.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Brings the directories and the ledger up to date, and returns their new objects.
    /// The directories keep what they have of the `coming` merges.
    pub fn write(&mut self, coming: &[Coming]) -> Vec<(ObjectRef, Bytes)> {
        let segments = self.segments.iter().chain(coming.iter().map(|coming| &coming.merged));
        let segments: HashSet<_> = segments.map(|entry| entry.segment.id).collect();
        self.runs.retain(|run| run.segments.iter().any(|segment| segments.contains(segment)));
        for directory in &mut self.cells {
            directory.levels.retain(|level| level.segments.iter().any(|it| segments.contains(it)));
        }
        self.cells.retain(|directory| !directory.levels.is_empty());
        let gone: Vec<_> = self.lots.keys().filter(|id| !segments.contains(id)).copied().collect();
        for segment in gone {
            self.lots.remove(&segment);
            self.ledger.withdraw(u128::from_le_bytes(segment.0));
        }
        self.files.write(&mut self.ledger);
        self.ledger.write().into_iter().collect()
    }

    /// Lets go of what its segments and levels have gained for other columns than these.
    pub fn keep_only(&mut self, columns: &Columns) {
        self.segments.iter_mut().for_each(|entry| entry.keep_only(columns));
        let levels = self.cells.iter_mut().flat_map(|directory| &mut directory.levels);
        levels.for_each(|level| level.keep_only(columns));
    }

    /// The rows that queries can find.
    pub fn live_rows(&self) -> u64 {
        self.segments.iter().map(|entry| u64::from(entry.live)).sum()
    }

    /// Its segments, those that its directories still cover, and the objects of those and of the ledger's runs.
    pub fn parts(&self) -> impl Iterator<Item = ObjectId> {
        let runs = self.runs.iter().flat_map(RunEntry::objects);
        let cells = self.cells.iter().flat_map(CellDirectory::objects);
        let shards = self.files.runs().iter().flat_map(|run| run.shards.iter().copied());
        let own = self.segments.iter().flat_map(SegmentEntry::objects);
        let in_runs = self.runs.iter().flat_map(|run| run.segments.iter().copied());
        let covered = in_runs.chain(self.cells.iter().flat_map(CellDirectory::segments));
        own.chain(runs).chain(cells).chain(shards).map(|object| object.id).chain(covered)
    }

    /// The lots that any of `segments` holds.
    pub fn lots_of(&self, segments: &[ObjectId]) -> RoaringTreemap {
        let held = segments.iter().filter_map(|segment| self.lots.get(segment));
        held.fold(RoaringTreemap::new(), |all, some| all | &**some)
    }

    /// The segments that may have rows in the files of `records`.
    pub fn holders<'a>(
        &self,
        records: impl IntoIterator<Item = &'a FileRecord>,
    ) -> Vec<Holder<'a>> {
        let mut by_lot = HashMap::<u64, Vec<_>>::new();
        for record in records {
            record.lots.iter().for_each(|lot| by_lot.entry(*lot).or_default().push(record));
        }
        if by_lot.is_empty() {
            return Vec::new();
        }
        let wanted: RoaringTreemap = by_lot.keys().collect();
        let holder = |entry: &SegmentEntry| {
            let lots = &**self.lots.get(&entry.segment.id)? & &wanted;
            let mut files: Vec<_> = lots.iter().flat_map(|lot| &by_lot[&lot]).copied().collect();
            files.sort_by_key(|record| &record.file.location);
            files.dedup();
            (!files.is_empty()).then(|| (entry.clone(), files))
        };
        self.segments.iter().filter_map(holder).collect()
    }

    /// A lot that a segment holds. A new segment gets its own.
    pub fn lot_for(&mut self, segment: ObjectId) -> u64 {
        if let Some(lot) = self.lots.get(&segment).and_then(|held| RoaringTreemap::min(held)) {
            return lot;
        }
        let lot = self.next_lot;
        self.next_lot += 1;
        self.set_lots(segment, RoaringTreemap::from_iter([lot]));
        lot
    }

    fn set_lots(&mut self, segment: ObjectId, lots: RoaringTreemap) {
        let lots = Arc::new(lots);
        self.ledger.add(LedgerRecord::Lots(segment, lots.clone()));
        self.lots.insert(segment, lots);
    }

    /// Puts a merged segment in the place of its inputs.
    pub fn merge(&mut self, coming: &Coming) {
        let mut lots = self.lots_of(&coming.inputs);
        lots.optimize();
        self.set_lots(coming.merged.segment.id, lots);
        coming.replace_inputs(&mut self.segments);
    }

    /// Takes away the records that it had `before`, and adds those `after`, with the deletes of the
    /// `slots` that have changed. It must then have the files of its inventory.
    pub fn refile(&mut self, mut before: Filing, after: Records, slots: &HashMap<u128, [Slot; 2]>) {
        let mut after: HashMap<_, _> =
            after.into_iter().map(|(at, it)| (key_of(&at), it)).collect();
        let keys = before.keys().chain(after.keys()).chain(slots.keys());
        for key in keys.copied().collect::<BTreeSet<_>>() {
            let (old, slot) = (before.remove(&key), slots.get(&key).map(|[_, after]| after));
            let deletes = slot.map(|it| &it.deletes).or(old.as_ref().map(|it| &it.deletes));
            let new =
                Filed { record: after.remove(&key), deletes: deletes.cloned().unwrap_or_default() };
            self.totals
                .replace(old.as_ref().and_then(|it| it.record.as_ref()), new.record.as_ref());
            if old.as_ref() != Some(&new) {
                self.files.set(key, new);
            }
        }
        self.inventory.settle(Arc::new(self.files.clone()));
    }

    /// Takes `files` that have the same records in other stored `runs`.
    pub fn repage(&mut self, site: &Arc<Site>, files: Files, runs: Vec<LedgerRun>) {
        self.files = files;
        self.files.set_runs(site, runs);
        self.inventory.settle(Arc::new(self.files.clone()));
    }

    /// Takes the `target` of a diff for its inventory.
    pub fn begin(&mut self, diff: &Diff, target: Inventory) {
        self.inventory = target;
        diff.removed.iter().for_each(|location| _ = self.holes.remove(location));
        diff.gone_items.iter().for_each(|item| self.ledger.withdraw(item.key()));
        diff.new_items.iter().for_each(|item| self.ledger.add(LedgerRecord::Listed(item.clone())));
    }

    /// Takes new row maps and masks for segments that it has, and drops those with no live row.
    pub fn update_segments(&mut self, updates: impl IntoIterator<Item = SegmentEntry>) {
        let mut updates: HashMap<ObjectId, SegmentEntry> =
            updates.into_iter().map(|entry| (entry.segment.id, entry)).collect();
        for entry in &mut self.segments {
            if let Some(update) = updates.remove(&entry.segment.id) {
                *entry = update;
            }
        }
        self.segments.retain(|entry| entry.live > 0);
    }

    /// Has the next transition read the files of its holes again.
    pub fn reopen_holes(&mut self) {
        std::mem::take(&mut self.holes).keys().for_each(|file| self.inventory.distrust(file));
    }

    /// Fails with the cause of a hole, if it has any.
    pub fn check_holes(&self) -> Result<()> {
        self.holes.values().next().map_or(Ok(()), |hole| Err(hole.error()))
    }

    /// Checks that it has records for exactly the files that the manifests list, that it has no segment
    /// twice, and that each file's rows in the segments and its dead rows add up to all its rows.
    pub fn check_coverage(&self) -> Result<()> {
        self.check_files()?;
        let mapped: Weight = self.segments.iter().map(|entry| entry.weight).sum();
        if mapped + self.totals.dead_weight != self.inventory.sums().weight {
            return Err(Error::Bug("a version's segments lack or repeat rows of its files".into()));
        }
        Ok(())
    }

    /// The same within a stepwise change. The rows of a lost segment are missing until steps have read all
    /// distrusted files again, so the weights are left to its last check.
    pub fn check_coverage_so_far(&self) -> Result<()> {
        match self.inventory.distrusted().next() {
            Some(_) => self.check_files(),
            None => self.check_coverage(),
        }
    }

    fn check_files(&self) -> Result<()> {
        if !self.segments.iter().map(|entry| entry.segment.id).all_unique() {
            return Err(Error::Bug("a version has one segment twice".into()));
        }
        if self.totals.sums != self.inventory.sums() {
            return Err(Error::Bug("a version's files differ from its snapshot's".into()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use lakepin_lake::LiveFile;
    use lakepin_version::PageMapRef;

    use super::*;
    use crate::plan::roster::tests::segment;

    fn file(location: char) -> LiveFile {
        let (facts, partition, added_by, deletes, moment) = Default::default();
        LiveFile {
            location: location.to_string().into(),
            size: 99,
            rows: 10,
            facts,
            partition,
            added_by,
            deletes,
            moment,
        }
    }

    fn covers(segments: &[&[(char, u64)]]) -> bool {
        contents_of(segments).check_coverage().is_ok()
    }

    /// `segments` for the files a, b and c, each of which has 8 live rows and 2 dead ones.
    fn contents_of(segments: &[&[(char, u64)]]) -> Contents {
        let records =
            "abc".chars().map(file).map(|it| (it.location.clone(), FileRecord::new(&it, 8)));
        let mut contents = Contents::default();
        contents.refile(Filing::new(), records.collect(), &HashMap::new());
        contents.list(contents.totals.sums, Vec::new());
        let (maps, _) = PageMapRef::pack(&[(ObjectId::random(), Bytes::new())]);
        for files in segments {
            let mut entry = segment(files.iter().map(|(_, live)| *live as u32).sum());
            let held =
                files.iter().map(|&(name, live)| (FileEntry::new(&file(name), maps[0]), live));
            entry.list_files(held.collect());
            contents.segments.push(entry);
        }
        contents
    }

    #[test]
    fn the_proof_of_coverage_catches_files_and_rows_that_are_lost_or_doubled() {
        assert!(covers(&[&[('a', 8), ('b', 3)], &[('b', 5), ('c', 8)]]));
        assert!(!covers(&[&[('a', 8), ('b', 8)]]), "a lost file");
        assert!(!covers(&[&[('a', 8), ('b', 8)], &[('b', 8), ('c', 8)]]), "a doubled file");
        assert!(!covers(&[&[('a', 8), ('b', 8)], &[('b', 8)]]), "one of each");
        assert!(!covers(&[&[('a', 7), ('b', 9), ('c', 8)]]), "a lost row and a dead one");
    }

    #[test]
    fn the_proof_of_coverage_catches_one_segment_at_two_places() {
        let mut contents = contents_of(&[&[('a', 8)], &[('b', 8)], &[('c', 8)]]);
        assert!(contents.check_coverage().is_ok());
        contents.segments[2].segment = contents.segments[0].segment;
        assert!(contents.check_coverage().is_err());
    }
}
