//! A root as format 4 stores it. Before a type that it shares with today's root changes, copy it here.

use std::collections::BTreeMap;
use std::sync::Arc;

use iceberg::spec::{NameMapping, SchemaRef};
use lakepin_blocks::{Error, ObjectId, ObjectRef};
use lakepin_segment::{Columns, VectorColumn};
use serde::Deserialize;

use super::{SnapshotInfo, Strays, as_json};

#[derive(Deserialize)]
pub(super) struct Root {
    definition: ObjectId,
    snapshot: Option<SnapshotInfo>,
    ancestors: Vec<i64>,
    #[serde(with = "as_json")]
    schema: SchemaRef,
    #[serde(with = "as_json")]
    snapshot_schema: SchemaRef,
    last_column_id: i32,
    #[serde(with = "as_json")]
    name_mapping: Option<NameMapping>,
    columns: Columns,
    dimensions: BTreeMap<i32, usize>,
    segments: Vec<SegmentEntry>,
    file_lists: Vec<ObjectRef>,
    index_bytes: u64,
    coming: Vec<Coming4>,
    ledger: Vec<ObjectRef>,
    key_runs: Vec<Vec<ObjectRef>>,
    runs: Vec<RunEntry>,
    strays: Strays,
    cells: Vec<CellDirectory>,
    coming_cells: Vec<CellDirectory>,
    is_trusted: bool,
    declared_as_written: Option<Columns>,
}

#[derive(Deserialize)]
struct SegmentEntry {
    segment: ObjectRef,
    row_map: ObjectRef,
    mask: Option<ObjectRef>,
    fingerprints: ObjectRef,
    rows: u32,
    live: u32,
    text_bytes: u64,
    _is_trusted: bool,
}

#[derive(Deserialize)]
struct Coming4 {
    merged: SegmentEntry,
    inputs: Vec<ObjectId>,
}

#[derive(Deserialize)]
struct RunEntry {
    outline: ObjectRef,
    body: ObjectRef,
    segments: Arc<[ObjectId]>,
    posting_bytes: Option<u64>,
}

#[derive(Deserialize)]
struct CellDirectory {
    column: VectorColumn,
    dimensions: usize,
    tree: ObjectRef,
    stripes: u32,
    _rows_until_training: u64,
    levels: Vec<Level4>,
}

#[derive(Deserialize)]
struct Level4 {
    segments: Arc<[ObjectId]>,
    shards: Arc<[ObjectRef]>,
}

impl TryFrom<Root> for super::Root {
    type Error = Error;

    fn try_from(old: Root) -> Result<Self, Error> {
        if !old.is_trusted {
            return Err(Error::corrupt("a root with work of formats 1 to 3 is no longer read"));
        }
        Ok(Self {
            definition: old.definition,
            snapshot: old.snapshot,
            ancestors: old.ancestors,
            schema: old.schema,
            snapshot_schema: old.snapshot_schema,
            last_column_id: old.last_column_id,
            name_mapping: old.name_mapping,
            columns: old.columns,
            dimensions: old.dimensions,
            segments: each(old.segments),
            shared_lists: old.file_lists,
            sums: Default::default(),
            dead_weight: Default::default(),
            folders: Default::default(),
            ledger_runs: Vec::new(),
            index_bytes: old.index_bytes,
            coming: each(old.coming),
            ledger: old.ledger,
            key_runs: old.key_runs,
            runs: each(old.runs),
            strays: old.strays,
            cells: each(old.cells),
            coming_cells: each(old.coming_cells),
            coming_runs: Vec::new(),
            declared_as_written: old.declared_as_written,
            defaults: None,
            segment_slots: Default::default(),
            run_slots: Default::default(),
        })
    }
}

fn each<Old, New: From<Old>>(old: Vec<Old>) -> Vec<New> {
    old.into_iter().map(New::from).collect()
}

impl From<SegmentEntry> for super::SegmentEntry {
    fn from(old: SegmentEntry) -> Self {
        let SegmentEntry { segment, row_map, mask, fingerprints, rows, live, text_bytes, .. } = old;
        Self { mask, live, text_bytes, ..Self::new(segment, row_map, fingerprints, rows) }
    }
}

impl From<Coming4> for super::Coming {
    fn from(Coming4 { merged, inputs }: Coming4) -> Self {
        Self { merged: merged.into(), inputs }
    }
}

impl From<RunEntry> for super::RunEntry {
    fn from(RunEntry { outline, body, segments, posting_bytes }: RunEntry) -> Self {
        let posting_bytes = posting_bytes.unwrap_or_default();
        Self { outline, body, supplements: Vec::new(), segments, posting_bytes }
    }
}

impl From<CellDirectory> for crate::CellDirectory {
    fn from(old: CellDirectory) -> Self {
        let CellDirectory { column, dimensions, tree, stripes, levels, .. } = old;
        let levels = levels.into_iter().map(Into::into).collect();
        // Its levels have no marks, which come with a new tree.
        Self {
            column,
            dimensions,
            tree,
            stripes,
            most_copies: u32::MAX,
            rows_until_training: 0,
            levels,
        }
    }
}

impl From<Level4> for crate::Level {
    fn from(Level4 { segments, shards }: Level4) -> Self {
        Self::new(segments, shards)
    }
}
