//! A root as format 4 stores it. Before a type that it shares with today's root changes, copy it here.

use std::collections::BTreeMap;
use std::sync::Arc;

use iceberg::spec::{NameMapping, SchemaRef};
use lakepin_blocks::{ObjectId, ObjectRef, since_format_2, since_format_3, since_format_4};
use lakepin_segment::{Columns, VectorColumn};
use serde::Deserialize;

use super::{Coming, RunEntry, SegmentEntry, SnapshotInfo, as_json};
use crate::Strays;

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
    coming: Vec<Coming>,
    #[serde(deserialize_with = "since_format_2")]
    ledger: Vec<ObjectRef>,
    #[serde(deserialize_with = "since_format_2")]
    key_runs: Vec<Vec<ObjectRef>>,
    #[serde(deserialize_with = "since_format_2")]
    runs: Vec<RunEntry>,
    #[serde(deserialize_with = "since_format_2")]
    strays: Strays,
    #[serde(deserialize_with = "since_format_3")]
    cells: Vec<CellDirectory>,
    #[serde(deserialize_with = "since_format_3")]
    coming_cells: Vec<CellDirectory>,
    #[serde(deserialize_with = "since_format_4")]
    is_trusted: bool,
    #[serde(deserialize_with = "since_format_4")]
    declared_as_written: Option<Columns>,
}

#[derive(Deserialize)]
struct CellDirectory {
    column: VectorColumn,
    dimensions: usize,
    tree: ObjectRef,
    stripes: u32,
    _rows_until_training: u64,
    levels: Vec<Level>,
}

#[derive(Deserialize)]
struct Level {
    segments: Arc<[ObjectId]>,
    shards: Arc<[ObjectRef]>,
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
            file_lists: old.file_lists,
            index_bytes: old.index_bytes,
            coming: old.coming,
            ledger: old.ledger,
            key_runs: old.key_runs,
            runs: old.runs,
            strays: old.strays,
            cells: old.cells.into_iter().map(Into::into).collect(),
            coming_cells: old.coming_cells.into_iter().map(Into::into).collect(),
            is_trusted: old.is_trusted,
            declared_as_written: old.declared_as_written,
            defaults: None,
        }
    }
}

impl From<CellDirectory> for crate::CellDirectory {
    fn from(old: CellDirectory) -> Self {
        let CellDirectory { column, dimensions, tree, stripes, levels, .. } = old;
        let levels = levels.into_iter().map(Into::into).collect();
        // Its levels have no marks, which come with a new tree.
        Self { column, dimensions, tree, stripes, rows_until_training: 0, levels }
    }
}

impl From<Level> for crate::Level {
    fn from(Level { segments, shards }: Level) -> Self {
        Self { segments, shards }
    }
}
