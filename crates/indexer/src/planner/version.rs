//! A version in the planner's memory, and how it becomes a root.

use std::collections::HashSet;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::Table;
use lakepin_segment::Columns;
use lakepin_version::{CellDirectory, Definition, Root};
use tokio_util::task::AbortOnDropHandle;

use super::keys::KeyIndex;
use crate::Result;
use crate::plan::contents::Contents;
use crate::plan::roster::Roster;
use crate::plan::shape::{AppliedDefinition, is_same_schema};
use crate::work::TaskBatch;

/// A version, published or not.
#[derive(Clone)]
pub struct PlannedVersion {
    /// Its snapshot, schemas and columns. What follows from `contents` is filled in by sealing.
    pub root: Root,
    /// Its segments and files.
    pub contents: Arc<Contents>,
    /// Its key index, which the versions that follow from it share.
    pub keys: Arc<KeyIndex>,
}

/// A version that is ready to publish.
pub struct Sealed {
    /// Its root.
    pub root: Root,
    /// Whether the planner has read its snapshot as the head, so that it may be served as such.
    pub was_head: bool,
    /// The root of the version that it is to replace, if it is a repair.
    pub repairs: Option<ObjectRef>,
    /// The work that it, and no earlier version, is made of.
    pub batches: Vec<Arc<TaskBatch>>,
    /// Ends when its ledger is stored.
    pub stored: AbortOnDropHandle<Result<()>>,
}

/// What a transition starts from.
#[derive(Clone)]
pub struct Base {
    /// The version, without what is damaged. Its inventory distrusts the files that have lost rows
    /// or their page map.
    pub version: PlannedVersion,
    /// The work that it is made of, if it is not published.
    pub batches: Vec<Arc<TaskBatch>>,
}

impl Base {
    /// A copy from which another line of versions can follow.
    pub fn fork(&self) -> Self {
        let mut fork = self.clone();
        fork.version.keys = Arc::new(self.version.keys.fork());
        fork
    }
}

impl PlannedVersion {
    /// The version of a table with no snapshot.
    pub fn empty(table: &Table, definition: &Definition) -> Result<Self> {
        let root = Root { columns: Columns::default(), ..Root::new(table, definition, None)? };
        Ok(Self { root, contents: Arc::default(), keys: Arc::default() })
    }

    /// Becomes the version of the snapshot that `root` was begun for.
    pub fn advance(&mut self, mut root: Root, shape: &AppliedDefinition, mut contents: Contents) {
        root.columns = shape.columns.clone();
        if !is_same_schema(&root.schema, &shape.schema) {
            root.schema = shape.schema.clone();
        }
        root.name_mapping.clone_from(&shape.name_mapping);
        // A restore lowers the table's count, but the segments still hold the fields that it lost.
        if !self.contents.segments.is_empty() {
            root.last_column_id = root.last_column_id.max(self.root.last_column_id);
        }
        // A column that was dropped after the snapshot still serves `exact`, if all segments have
        // it as the snapshot reads it. Rows of another snapshot were matched without that column.
        let ids =
            |contents: &Contents| contents.segments.iter().map(|s| s.segment.id).collect_vec();
        let old_segments: HashSet<_> = ids(&self.contents).into_iter().collect();
        if ids(&contents).iter().all(|id| old_segments.contains(id))
            && root.snapshot == self.root.snapshot
            && root.name_mapping == self.root.name_mapping
        {
            let as_written = self.root.columns_in(&root.snapshot_schema);
            root.columns = root.columns.with_dropped(&as_written, &root.schema);
        }
        if root.columns != self.root.columns {
            contents.keep_only(&root.columns);
        }
        (self.root, self.contents) = (root, Arc::new(contents));
    }

    /// Its roster, which follows `last`. Announced merges are on it, so that they arrive covered.
    pub fn roster(&self, last: &Roster) -> Roster {
        let Contents { segments, runs, cells, .. } = &*self.contents;
        let coming = self.root.coming.iter().map(|coming| &coming.merged);
        let in_runs = runs.iter().flat_map(|run| run.segments.iter().copied());
        let named = in_runs.chain(cells.iter().flat_map(CellDirectory::segments));
        last.next(segments.iter().chain(coming).cloned().collect(), named)
    }

    /// Lays out the root, and starts to store what is new in it as part of the last of `batches`.
    /// It fails if the version has a hole.
    pub fn seal(&mut self, batches: Vec<Arc<TaskBatch>>) -> Result<Sealed> {
        self.contents.check_holes()?;
        let (key_runs, key_notes) = self.keys.stored();
        Arc::make_mut(&mut self.contents).set_key_notes(key_notes);
        let objects = Arc::make_mut(&mut self.contents).write(&self.root.coming);
        let batch = batches.last().expect("every version has a batch").clone();
        let stored = AbortOnDropHandle::new(tokio::spawn(async move { batch.put(objects).await }));
        let contents = &self.contents;
        let mut root = Root {
            strays: contents.strays.clone(),
            dimensions: contents.dimensions.0.clone(),
            segments: contents.segments.clone(),
            runs: contents.runs.clone(),
            cells: contents.cells.clone(),
            shared_lists: Vec::new(),
            sums: contents.inventory.sums(),
            dead_weight: contents.totals.dead_weight,
            folders: contents.totals.folders.clone(),
            ledger_runs: Vec::new(),
            key_runs,
            ledger: Vec::new(),
            ..self.root.clone()
        };
        let page_maps = root.segments.iter().filter_map(|entry| Some(entry.files?.page_map_bytes));
        root.index_bytes = root.objects().map(ObjectRef::size).chain(page_maps).sum();
        root.ledger_runs = contents.files().runs().to_vec();
        root.ledger = contents.ledger().chunks().iter().map(|chunk| chunk.object).collect();
        Ok(Sealed { root, was_head: false, repairs: None, batches, stored })
    }
}
