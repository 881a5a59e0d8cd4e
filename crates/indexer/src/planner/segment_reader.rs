//! Reads the parts of segments that a planner needs itself, and keeps those that it will need again.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_segment::{RowFinder, RowMap, Segment};
use lakepin_version::{SegmentEntry, SegmentVectors};
use parking_lot::Mutex;

use crate::Result;
use crate::jobs::{SegmentLayout, vectors_of};
use crate::site::Site;

/// The row finders that are kept name about this many files at most.
const KEPT_FILE_NAMES: usize = 1 << 19;

/// What one planner has read.
pub struct SegmentReader {
    site: Arc<Site>,
    /// For the row maps that were used lately, the files that each names and the way to its rows.
    row_finders: Mutex<HashMap<ObjectId, Arc<RowFinder>>>,
    /// The vectors, by column, of the few segments whose headers had to be read.
    vectors: Mutex<HashMap<ObjectId, BTreeMap<i32, SegmentVectors>>>,
    /// The fields that some segments were built with.
    fields: Mutex<HashMap<ObjectId, Vec<i32>>>,
    /// By segment and field, the last count that took a read.
    live_vectors: Mutex<HashMap<(ObjectId, i32), LiveVectors>>,
}

/// How many vectors a `mask` leaves.
struct LiveVectors {
    mask: Option<ObjectRef>,
    count: u32,
}

impl SegmentReader {
    /// One that has read nothing.
    pub fn new(site: Arc<Site>) -> Self {
        let (row_finders, vectors, fields, live_vectors) = Default::default();
        Self { site, row_finders, vectors, fields, live_vectors }
    }

    /// The way from addresses to the rows of a `row_map`.
    pub async fn row_finder(&self, row_map: ObjectRef) -> Result<Arc<RowFinder>> {
        if let Some(finder) = self.row_finders.lock().get(&row_map.id) {
            return Ok(finder.clone());
        }
        let opened = self.site.read(row_map, |reads| RowMap::open(reads, row_map)).await?;
        let finder = Arc::new(RowFinder::from(opened));
        let (mut finders, mut names) = (self.row_finders.lock(), 0);
        finders.retain(|_, kept| {
            names += kept.files().len();
            names <= KEPT_FILE_NAMES
        });
        finders.insert(row_map.id, finder.clone());
        Ok(finder)
    }

    /// Forgets the row maps and the fields of all but these `segments`.
    pub fn keep_only(&self, segments: &[SegmentEntry]) {
        let kept: HashSet<ObjectId> = segments.iter().map(|entry| entry.row_map.id).collect();
        self.row_finders.lock().retain(|row_map, _| kept.contains(row_map));
        let kept: HashSet<ObjectId> = segments.iter().map(|entry| entry.segment.id).collect();
        self.fields.lock().retain(|segment, _| kept.contains(segment));
    }

    /// The fields that a segment was built with, ascending.
    pub async fn fields_of(&self, entry: &SegmentEntry) -> Result<Vec<i32>> {
        let object = entry.segment;
        if let Some(known) = self.fields.lock().get(&object.id) {
            return Ok(known.clone());
        }
        let segment = self.site.read(object, |reads| Segment::open(reads, object)).await?;
        let fields = segment.fields().sorted().dedup().collect_vec();
        self.fields.lock().insert(object.id, fields.clone());
        Ok(fields)
    }

    /// The vectors of a segment by column, read from its header.
    pub async fn vectors_of(&self, entry: &SegmentEntry) -> Result<BTreeMap<i32, SegmentVectors>> {
        let id = entry.segment.id;
        if let Some(known) = self.vectors.lock().get(&id) {
            return Ok(known.clone());
        }
        let read = |reads: &_| vectors_of(reads, entry.segment);
        let vectors = self.site.read(entry.segment, read).await?;
        self.vectors.lock().insert(id, vectors.clone());
        Ok(vectors)
    }

    /// How many of the `vectors` that a segment has in `field` are live.
    pub async fn live_vectors(
        &self,
        entry: &SegmentEntry,
        field: i32,
        vectors: SegmentVectors,
    ) -> Result<u64> {
        let (key, mask) = ((entry.segment.id, field), entry.mask);
        let known = || Some(self.live_vectors.lock().get(&key).filter(|it| it.mask == mask)?.count);
        if let Some(count) = vectors.live_in(entry).or_else(known) {
            return Ok(count.into());
        }
        let objects = Vec::from_iter([entry.segment].into_iter().chain(mask));
        let count =
            self.site.read_among(&objects, |reads| entry.live_vectors(reads, field)).await?;
        self.live_vectors.lock().insert(key, LiveVectors { mask, count });
        Ok(count.into())
    }

    /// Where a segment's live rows lie.
    pub async fn layout_of(&self, entry: &SegmentEntry) -> Result<SegmentLayout> {
        let (entry, mut objects) = (entry.clone(), Vec::new());
        for object in SegmentLayout::objects(&entry) {
            objects.push((object.id, self.site.get_verified(object).await?));
        }
        let read = move || SegmentLayout::read(&Reads::of_objects(objects), &entry);
        Ok(tokio::task::spawn_blocking(read).await??)
    }
}
