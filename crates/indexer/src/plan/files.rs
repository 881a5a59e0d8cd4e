//! A version's data files, and the stored lists that hold them.
//!
//! Versions share both the map's nodes and the lists, so a change costs what it touches.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_version::{FileEntry, FileList};

/// The most files in one list, which is written again whenever one of them goes.
const LIST_FILES: usize = 1024;

/// A stored list of files.
pub struct StoredList {
    /// Where it is stored.
    pub object: ObjectRef,
    /// What it holds.
    pub entries: Vec<Arc<FileEntry>>,
}

/// Data files by location. It is cheap to clone.
#[derive(Clone, Default)]
pub struct Files {
    /// Each with the list that holds it, once one does.
    entries: imbl::HashMap<Arc<str>, (Arc<FileEntry>, Option<ObjectId>)>,
    lists: Vec<Arc<StoredList>>,
    /// The lists that hold an entry which has gone since.
    stale_lists: HashSet<ObjectId>,
    /// The locations that were set since the lists were written.
    unlisted: Vec<Arc<str>>,
    totals: Totals,
}

/// Sums over the entries.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    /// Of the files' digests.
    pub digest: u128,
    /// Of the rows that were live when their files were indexed.
    pub indexed_rows: u64,
    /// Of the sizes of the page maps.
    pub page_map_bytes: u64,
}

impl Files {
    /// The entry of the file at `location`.
    pub fn get(&self, location: &str) -> Option<&Arc<FileEntry>> {
        self.entries.get(location).map(|(entry, _)| entry)
    }

    /// All entries, in no order.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<FileEntry>> {
        self.entries.values().map(|(entry, _)| entry)
    }

    /// Sums over all entries.
    pub fn totals(&self) -> Totals {
        self.totals
    }

    /// The lists as they were last read or written.
    pub fn lists(&self) -> &[Arc<StoredList>] {
        &self.lists
    }

    /// Adds an entry, in place of any earlier one.
    pub fn set(&mut self, entry: FileEntry) {
        self.unlisted.push(entry.location.clone());
        self.insert(Arc::new(entry), None);
    }

    fn insert(&mut self, entry: Arc<FileEntry>, list: Option<ObjectId>) {
        self.remove(&entry.location);
        self.totals.digest = self.totals.digest.wrapping_add(entry.listed().digest());
        self.totals.indexed_rows += entry.indexed_rows;
        self.totals.page_map_bytes += entry.page_map.size();
        self.entries.insert(entry.location.clone(), (entry, list));
    }

    /// Removes the file at `location`, if there is one.
    pub fn remove(&mut self, location: &str) {
        let Some((entry, list)) = self.entries.remove(location) else { return };
        self.stale_lists.extend(list);
        self.totals.digest = self.totals.digest.wrapping_sub(entry.listed().digest());
        self.totals.indexed_rows -= entry.indexed_rows;
        self.totals.page_map_bytes -= entry.page_map.size();
    }

    /// Becomes the files of `lists`, at the cost of the lists that differ. Nothing may have changed
    /// since the present lists were read or written. Returns the lists that went and that came.
    pub fn switch_to(&mut self, lists: Vec<Arc<StoredList>>) -> [Vec<Arc<StoredList>>; 2] {
        let only_in = |these: &[Arc<StoredList>], others: &[Arc<StoredList>]| {
            let others: HashSet<_> = others.iter().map(|list| list.object).collect();
            these.iter().filter(|list| !others.contains(&list.object)).cloned().collect_vec()
        };
        let (went, came) = (only_in(&self.lists, &lists), only_in(&lists, &self.lists));
        went.iter().flat_map(|list| &list.entries).for_each(|entry| self.remove(&entry.location));
        for list in &came {
            list.entries.iter().for_each(|entry| self.insert(entry.clone(), Some(list.object.id)));
        }
        self.stale_lists.clear();
        self.lists = lists;
        [went, came]
    }

    /// Brings the lists up to date, and returns the new ones to be stored. These swallow the last
    /// lists while those are no larger, so that there are few small ones.
    pub fn write(&mut self) -> Vec<(ObjectRef, Bytes)> {
        let stale = std::mem::take(&mut self.stale_lists);
        let mut loose = std::mem::take(&mut self.unlisted);
        let locations = |list: Arc<StoredList>| {
            list.entries.iter().map(|entry| entry.location.clone()).collect_vec()
        };
        loose.extend(
            self.lists.extract_if(.., |list| stale.contains(&list.object.id)).flat_map(locations),
        );
        let is_loose = |list: Option<ObjectId>| list.is_none_or(|list| stale.contains(&list));
        let loose = loose.iter().unique().filter_map(|location| self.entries.get(location));
        let mut loose =
            loose.filter(|(_, list)| is_loose(*list)).map(|(entry, _)| entry.clone()).collect_vec();
        while let Some(last) =
            self.lists.pop_if(|last| last.entries.len() <= loose.len().min(LIST_FILES / 2))
        {
            loose.extend(last.entries.iter().cloned());
        }
        // Compaction tends to take files of like age, which then share few lists.
        loose.sort_by(|a, b| {
            (a.facts.sequence_number, &a.location).cmp(&(b.facts.sequence_number, &b.location))
        });
        loose.chunks(LIST_FILES).map(|entries| self.write_list(entries)).collect()
    }

    fn write_list(&mut self, entries: &[Arc<FileEntry>]) -> (ObjectRef, Bytes) {
        let (object, bytes) = FileList::write(entries.iter().map(|e| (**e).clone()).collect_vec());
        for entry in entries {
            self.entries.insert(entry.location.clone(), (entry.clone(), Some(object.id)));
        }
        self.lists.push(Arc::new(StoredList { object, entries: entries.to_vec() }));
        (object, bytes)
    }
}
