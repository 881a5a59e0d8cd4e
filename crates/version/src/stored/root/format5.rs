//! A root as formats 5 and 6 store it. Before a type that it shares with today's root changes, copy it here.

use std::collections::BTreeMap;

use iceberg::spec::{NameMapping, SchemaRef};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::{FileSums, Weight};
use lakepin_segment::Columns;
use serde::Deserialize;

use super::{Coming, LedgerRun, RunEntry, SegmentEntry, SnapshotInfo, Strays, as_json};
use crate::stored::cells::CellDirectory;
use crate::stored::definition::defaults::Defaults;
use crate::stored::folders::Folders;
use crate::stored::slots::Slots;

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
    shared_lists: Vec<ObjectRef>,
    sums: FileSums,
    dead_weight: Weight,
    folders: Folders,
    index_bytes: u64,
    coming: Vec<Coming>,
    ledger: Vec<ObjectRef>,
    ledger_runs: Vec<LedgerRun>,
    key_runs: Vec<Vec<ObjectRef>>,
    runs: Vec<RunEntry>,
    strays: Strays,
    cells: Vec<CellDirectory>,
    coming_cells: Vec<CellDirectory>,
    coming_runs: Vec<RunEntry>,
    declared_as_written: Option<Columns>,
    defaults: Option<Defaults>,
}

impl From<Root> for super::Root {
    fn from(old: Root) -> Self {
        Self {
            definition: old.definition,
            snapshot: old.snapshot,
            ancestors: old.ancestors,
            schema: old.schema,
            snapshot_schema: old.snapshot_schema,
            last_column_id: old.last_column_id,
            name_mapping: old.name_mapping,
            columns: old.columns,
            dimensions: old.dimensions,
            segments: old.segments,
            shared_lists: old.shared_lists,
            sums: old.sums,
            dead_weight: old.dead_weight,
            folders: old.folders,
            index_bytes: old.index_bytes,
            coming: old.coming,
            ledger: old.ledger,
            ledger_runs: old.ledger_runs,
            key_runs: old.key_runs,
            runs: old.runs,
            strays: old.strays,
            cells: old.cells,
            coming_cells: old.coming_cells,
            coming_runs: old.coming_runs,
            declared_as_written: old.declared_as_written,
            defaults: old.defaults,
            segment_slots: Slots::default(),
            run_slots: Slots::default(),
        }
    }
}
