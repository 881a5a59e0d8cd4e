//! The segments and files of one index version, as the planner changes them.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{Diff, Inventory};
use lakepin_segment::Columns;
use lakepin_version::{CellDirectory, Coming, FileEntry, RunEntry, SegmentEntry, Strays};
use serde::{Deserialize, Serialize};

use super::files::{Files, StoredList};
use super::ledger::{Ledger, Record};
use super::sizes::Widths;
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
    files: Files,
    /// By location, how many rows have died since a file's entry was made.
    deaths: imbl::HashMap<Arc<str>, u64>,
    total_deaths: u64,
    ledger: Ledger,
}

impl Contents {
    /// The contents that these `lists` and this `ledger` hold, as yet without segments. It costs the
    /// lists that differ from those of `self`, which must be as it was last read or written.
    pub fn switched_to(&self, lists: Vec<Arc<StoredList>>, ledger: Ledger) -> Self {
        let (mut items, mut deaths) = (Vec::new(), imbl::HashMap::new());
        for record in ledger.records().cloned() {
            match record {
                Record::Listed(item) => items.push(item),
                Record::Deaths(location, rows) => _ = deaths.insert(location, rows),
            }
        }
        let (mut files, mut inventory) = (self.files.clone(), self.inventory.with_items(items));
        let [went, came] = files.switch_to(lists);
        for entry in went.iter().flat_map(|list| &list.entries) {
            inventory.remove_file(&entry.location);
        }
        for entry in came.iter().flat_map(|list| &list.entries) {
            inventory.insert_file(Arc::new(entry.listed()));
        }
        let unlisted = deaths.keys().filter(|location| files.get(location).is_none());
        let unlisted: Vec<_> = unlisted.cloned().collect();
        let total_deaths = deaths.values().sum();
        let mut next = Self { inventory, files, deaths, total_deaths, ledger, ..Self::default() };
        unlisted.iter().for_each(|location| next.remove_file(location));
        next
    }

    /// The data files.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// What its root says to the indexers alone.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Brings the directories, the file lists and the ledger up to date, and returns their new objects.
    /// The directories keep what they have of the `coming` merges.
    pub fn write(&mut self, coming: &[Coming]) -> Vec<(ObjectRef, Bytes)> {
        let segments = self.segments.iter().chain(coming.iter().map(|coming| &coming.merged));
        let segments: HashSet<_> = segments.map(|entry| entry.segment.id).collect();
        self.runs.retain(|run| run.segments.iter().any(|segment| segments.contains(segment)));
        for directory in &mut self.cells {
            directory.levels.retain(|level| level.segments.iter().any(|it| segments.contains(it)));
        }
        self.cells.retain(|directory| !directory.levels.is_empty());
        self.files.write().into_iter().chain(self.ledger.write()).collect()
    }

    /// The rows that queries can find.
    pub fn live_rows(&self) -> u64 {
        self.segments.iter().map(|entry| u64::from(entry.live)).sum()
    }

    /// Those of them that lie in the file at `location`.
    pub fn live_rows_of(&self, location: &str) -> u64 {
        let indexed_rows = self.files.get(location).map_or(0, |entry| entry.indexed_rows);
        indexed_rows.saturating_sub(self.deaths.get(location).copied().unwrap_or(0))
    }

    /// Those of them that lie in `files`.
    pub fn live_rows_in(&self, files: &BTreeSet<Arc<str>>) -> u64 {
        files.iter().map(|location| self.live_rows_of(location)).sum()
    }

    /// Those of its `files` that `later` lacks, or has read anew because another may have taken the
    /// name.
    pub fn files_gone_in(&self, later: &Self, files: &[Arc<str>]) -> BTreeSet<Arc<str>> {
        let page_map = |contents: &Self, file: &str| Some(contents.files.get(file)?.page_map);
        let is_gone = |file: &&Arc<str>| page_map(self, file) != page_map(later, file);
        files.iter().filter(is_gone).cloned().collect()
    }

    /// Adds a file's entry, in place of any earlier one.
    pub fn set_file(&mut self, entry: FileEntry) {
        self.remove_file(&entry.location);
        self.files.set(entry);
    }

    fn remove_file(&mut self, location: &Arc<str>) {
        self.files.remove(location);
        if let Some(rows) = self.deaths.remove(location) {
            self.total_deaths -= rows;
            self.ledger.withdraw(&Record::Deaths(location.clone(), rows));
        }
    }

    /// Notes that so many more `rows` of a file have died.
    pub fn add_deaths(&mut self, location: Arc<str>, rows: u64) {
        let deaths = self.deaths.entry(location.clone()).or_default();
        *deaths += rows;
        self.total_deaths += rows;
        self.ledger.add(Record::Deaths(location, *deaths));
    }

    /// Takes the `target` of a diff for its inventory, and drops the files that the diff removes.
    pub fn begin(&mut self, diff: &Diff, target: Inventory) {
        self.inventory = target;
        diff.removed.iter().for_each(|location| self.remove_file(location));
        let record = |item| Record::Listed(Clone::clone(item));
        diff.gone_items.iter().for_each(|item| self.ledger.withdraw(&record(item)));
        diff.new_items.iter().for_each(|item| self.ledger.add(record(item)));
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

    /// Checks that it has entries for exactly the files of its inventory, and that the segments map
    /// as many rows as those files have left.
    pub fn check_coverage(&self) -> Result<()> {
        let totals = self.files.totals();
        if totals.digest != self.inventory.files_digest() {
            return Err(Error::Bug("a version's files differ from its snapshot's".into()));
        }
        let (mapped, live) =
            (self.live_rows(), totals.indexed_rows.wrapping_sub(self.total_deaths));
        if mapped != live {
            return Err(Error::Bug(format!("a version maps {mapped} rows of {live}")));
        }
        Ok(())
    }
}
