//! The segments and files of one index version, as the planner changes them.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_segment::{Columns, Segment};
use lakepin_version::{FileEntry, SegmentEntry};
use serde::{Deserialize, Serialize};

use super::diff::Inventory;
use super::shape::Shape;
use crate::{Error, Result};

/// Assumed of a vector column before any of it has been read.
const UNKNOWN_DIMENSIONS: usize = 768;

/// The length of the vectors in each column that has any.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dimensions(pub BTreeMap<i32, usize>);

impl Dimensions {
    /// Those of a segment.
    pub fn of(segment: &Segment, columns: &Columns) -> Self {
        let of_field = |field| Some((field, segment.vector(field)?.dimensions()?));
        Self(columns.vectors.iter().filter_map(|column| of_field(column.field)).collect())
    }

    /// Takes in the dimensions of further rows, which must agree. `file` has some of them.
    pub fn add(&mut self, other: &Self, file: &str, shape: &Shape) -> Result<()> {
        for (&field, &new) in &other.0 {
            let known = *self.0.entry(field).or_insert(new);
            if known != new {
                let name = shape.schema.name_by_field_id(field).unwrap_or_default();
                return Err(Error::Refused(format!(
                    "column {name} holds vectors of {known} dimensions, and of {new} in {file}; \
                     delete or rewrite the rows of one kind"
                )));
            }
        }
        Ok(())
    }

    /// The total over the vector `columns`, for estimates of memory.
    pub fn estimate(&self, columns: &Columns) -> u64 {
        let of_field = |field| self.0.get(field).copied().unwrap_or(UNKNOWN_DIMENSIONS) as u64;
        columns.vectors.iter().map(|column| of_field(&column.field)).sum()
    }
}

/// What an index version consists of.
#[derive(Debug, Clone, Default)]
pub struct Contents {
    /// Oldest first. Each has a live row.
    pub segments: Vec<SegmentEntry>,
    /// By location.
    pub files: BTreeMap<Arc<str>, Arc<FileEntry>>,
    /// The lengths of the segments' vectors.
    pub dimensions: Dimensions,
}

impl Contents {
    /// The files that are covered, with the deletes that are applied to them.
    pub fn inventory(&self) -> Inventory {
        Inventory::of_entries(self.files.values().map(|entry| &**entry))
    }

    /// The rows that queries can find.
    pub fn live_rows(&self) -> u64 {
        self.segments.iter().map(|entry| u64::from(entry.live)).sum()
    }

    /// Those of them that lie in `files`.
    pub fn live_rows_in(&self, files: &BTreeSet<Arc<str>>) -> u64 {
        files.iter().filter_map(|file| self.files.get(file)).map(|entry| entry.live).sum()
    }

    /// The files that `later` lacks, or has read anew because another may have taken the name.
    pub fn files_gone_in(&self, later: &Self) -> BTreeSet<Arc<str>> {
        let is_gone = |file: &&Arc<FileEntry>| {
            later.files.get(&file.location).is_none_or(|now| now.page_map != file.page_map)
        };
        self.files.values().filter(is_gone).map(|file| file.location.clone()).collect()
    }

    /// Adds a file's entry, in place of any earlier one.
    pub fn set_file(&mut self, entry: FileEntry) {
        self.files.insert(entry.location.clone(), Arc::new(entry));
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

    /// Checks that exactly the files and deletes of a snapshot are covered, given the digest of its
    /// [`Inventory`], and that the segments map as many rows as those files have left.
    pub fn check_coverage(&self, inventory_digest: u128) -> Result<()> {
        if self.inventory().digest() != inventory_digest {
            return Err(Error::Bug("a version's files differ from its snapshot's".into()));
        }
        let (mapped, live) = (self.live_rows(), self.files.values().map(|f| f.live).sum::<u64>());
        if mapped != live {
            return Err(Error::Bug(format!("a version maps {mapped} rows of {live}")));
        }
        Ok(())
    }
}
