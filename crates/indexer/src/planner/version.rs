//! A version in the planner's memory, and how it becomes a root.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::Table;
use lakepin_segment::Columns;
use lakepin_version::{Definition, FileEntry, FileList, Root, SegmentEntry};
use tokio_util::task::AbortOnDropHandle;

use crate::Result;
use crate::plan::contents::Contents;
use crate::plan::shape::Shape;
use crate::work::Batch;

/// The most files in one list, which is written again whenever one of them changes.
const LIST_FILES: usize = 1024;

/// A stored list of files.
pub struct StoredList {
    /// Where it is stored.
    pub object: ObjectRef,
    /// What it holds.
    pub entries: Vec<Arc<FileEntry>>,
}

/// A version, published or not.
#[derive(Clone)]
pub struct Version {
    /// Its snapshot, schemas and columns. What follows from `contents` is filled in by sealing.
    pub root: Root,
    /// Its segments and files.
    pub contents: Arc<Contents>,
    /// The lists of the last sealed version, which the next shares where it can.
    pub lists: Vec<Arc<StoredList>>,
}

/// A version that is ready to publish.
pub struct Sealed {
    /// Its root.
    pub root: Root,
    /// The work that it, and no earlier version, is made of.
    pub batches: Vec<Arc<Batch>>,
    /// Ends when its new file lists are stored.
    pub stored: AbortOnDropHandle<Result<()>>,
}

impl Version {
    /// The version of a table with no snapshot.
    pub fn empty(table: &Table, definition: &Definition) -> Result<Self> {
        let root = Root { columns: Columns::default(), ..Root::new(table, definition, None)? };
        Ok(Self { root, contents: Arc::default(), lists: Vec::new() })
    }

    /// Becomes the version of the snapshot that `root` was begun for.
    pub fn advance(&mut self, mut root: Root, shape: &Shape, contents: Contents) {
        root.columns = shape.columns.clone();
        if root.schema.schema_id() != shape.schema.schema_id() {
            root.schema = shape.schema.clone();
        }
        // A column that was dropped after the snapshot still serves `exact`, if all segments have
        // it.
        let ids =
            |contents: &Contents| contents.segments.iter().map(|s| s.segment.id).collect_vec();
        let old_segments: HashSet<_> = ids(&self.contents).into_iter().collect();
        if ids(&contents).iter().all(|id| old_segments.contains(id)) {
            let is_dropped = |field| {
                root.snapshot_schema.field_by_id(field).is_some()
                    && root.schema.field_by_id(field).is_none()
            };
            let old = &self.root.columns;
            root.columns
                .vectors
                .extend(old.vectors.iter().filter(|column| is_dropped(column.field)));
            root.columns.texts.extend(old.texts.iter().filter(|column| is_dropped(column.field)));
            root.columns.filters.extend(old.filters.iter().filter(|field| is_dropped(**field)));
        }
        (self.root, self.contents) = (root, Arc::new(contents));
    }

    /// Lays out the root, and starts to store the new file lists as part of the last of `batches`.
    pub fn seal(&mut self, batches: Vec<Arc<Batch>>) -> Sealed {
        let objects = self.list_files();
        let batch = batches.last().expect("every version has a batch").clone();
        let stored = AbortOnDropHandle::new(tokio::spawn(async move { batch.put(objects).await }));
        let Contents { segments, files, dimensions } = &*self.contents;
        let file_lists = self.lists.iter().map(|list| list.object).collect_vec();
        let objects = segments.iter().flat_map(SegmentEntry::objects);
        let objects =
            objects.chain(files.values().map(|file| file.page_map)).chain(file_lists.clone());
        let root = Root {
            dimensions: dimensions.0.clone(),
            segments: segments.clone(),
            index_bytes: objects.map(ObjectRef::size).sum(),
            file_lists,
            ..self.root.clone()
        };
        Sealed { root, batches, stored }
    }

    /// Keeps the lists whose files are all unchanged and returns new ones for the other files.
    /// These swallow the last lists while those are no larger, so that there are few small ones.
    fn list_files(&mut self) -> Vec<(ObjectRef, bytes::Bytes)> {
        let files = &self.contents.files;
        let is_unchanged = |entry: &Arc<FileEntry>| files.get(&entry.location) == Some(entry);
        self.lists.retain(|list| list.entries.iter().all(is_unchanged));
        let listed = self.lists.iter().flat_map(|list| &list.entries);
        let listed: HashSet<&str> = listed.map(|entry| &*entry.location).collect();
        let loose = files.values().filter(|entry| !listed.contains(&*entry.location));
        let mut loose = loose.cloned().collect_vec();
        while let Some(last) =
            self.lists.pop_if(|last| last.entries.len() <= loose.len().min(LIST_FILES / 2))
        {
            loose.extend(last.entries.iter().cloned());
        }
        loose.sort_by_key(|entry| entry.facts.sequence_number);
        let write = |entries: &[Arc<FileEntry>]| {
            let (object, bytes) =
                FileList::write(&entries.iter().map(|e| (**e).clone()).collect_vec());
            self.lists.push(Arc::new(StoredList { object, entries: entries.to_vec() }));
            (object, bytes)
        };
        loose.chunks(LIST_FILES).map(write).collect()
    }
}
