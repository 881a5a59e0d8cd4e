//! A version's root.

mod format4;
mod format5;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::{NameMapping, Schema, SchemaRef};
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, all, from_bytes};
use lakepin_lake::{FileSums, Snapshot, Table, Weight};
use lakepin_pages::Signature;
use lakepin_segment::{Columns, Segment};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::stored::cells::CellDirectory;
use crate::stored::definition::Definition;
use crate::stored::definition::defaults::Defaults;
use crate::stored::entry::{ColumnsDigest, VersionEntry};
use crate::stored::file_list::{FileEntry, FileList, FileListRef};
use crate::stored::folders::Folders;
use crate::stored::slots::Slots;
use crate::stored::supplement::{self, Supplement};

const MAX_ANCESTORS: usize = 128;

/// All that a query needs to know of one version of an index.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Root {
    /// The id of the definition that it was built for.
    pub definition: ObjectId,
    /// The snapshot that it covers, or none if the table had none.
    pub snapshot: Option<SnapshotInfo>,
    /// That snapshot's latest ancestors, its parent first.
    pub ancestors: Vec<i64>,
    /// The table's current schema when the version was made.
    #[serde(with = "as_json")]
    pub schema: SchemaRef,
    /// The schema that the snapshot was written with, which `exact` and `ref` use.
    #[serde(with = "as_json")]
    pub snapshot_schema: SchemaRef,
    /// The highest field id that the table had given out.
    pub last_column_id: i32,
    /// Field ids for data files that carry none.
    #[serde(with = "as_json")]
    pub name_mapping: Option<NameMapping>,
    /// The indexed columns.
    pub columns: Columns,
    /// The length of most vectors in each vector column, once one has been seen.
    pub dimensions: BTreeMap<i32, usize>,
    /// Oldest first.
    pub segments: Vec<SegmentEntry>,
    /// In format 4, whose segments have no lists, [`FileList`]s that together hold each data file.
    pub shared_lists: Vec<ObjectRef>,
    /// Sums over the data files that the snapshot's manifests list.
    pub sums: FileSums,
    /// The weight of those files' deleted rows.
    pub dead_weight: Weight,
    /// Where those files lie.
    pub folders: Folders,
    /// The size of all objects that the version names, but for its ledger.
    pub index_bytes: u64,
    /// Segments that a later version will probably have, so that query nodes can copy them
    /// first. They are no part of this version, and clean-up does not keep them for it.
    pub coming: Vec<Coming>,
    /// The chunks of what only the indexers must know to go on from this version, oldest first.
    pub ledger: Vec<ObjectRef>,
    /// The ledger's records of all but the latest data files, oldest first.
    pub ledger_runs: Vec<LedgerRun>,
    /// The objects of each run of the indexers' index of the keys that equality deletes name.
    pub key_runs: Vec<Vec<ObjectRef>>,
    /// The runs of the directory. No segment is in two of them, and some segments may be in none.
    pub runs: Vec<RunEntry>,
    /// The segments whose vectors have other lengths than `dimensions`.
    pub strays: Strays,
    /// The directories of cells, at most one for each vector column.
    pub cells: Vec<CellDirectory>,
    /// Large levels that later versions' directories will probably have. They are announced as
    /// `coming` merges are.
    pub coming_cells: Vec<CellDirectory>,
    /// The same for large runs. Each replaces those with which it shares a segment.
    pub coming_runs: Vec<RunEntry>,
    /// The columns of `snapshot_schema` that it should be searched by, in their order. Its segments
    /// may lack one that was dropped or changed since.
    pub declared_as_written: Option<Columns>,
    /// The columns of queries that name none. In an earlier format they are the first that it has.
    pub defaults: Option<Defaults>,
    /// The slots of its segments, the announced ones included. An earlier format has none.
    pub segment_slots: Slots,
    /// The same for its runs.
    pub run_slots: Slots,
}

impl ObjectKind for Root {
    const NAME: &str = "root";
    const FORMAT: u32 = 7;

    fn from_earlier(format: u32, header: &[u8]) -> lakepin_blocks::Result<Self> {
        match format {
            4 => from_bytes::<format4::Root>(header)?.try_into(),
            _ => from_bytes::<format5::Root>(header).map(Self::from),
        }
    }
}

/// A new segment, and the ids of any segments that it replaces.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coming {
    /// The new segment.
    pub merged: SegmentEntry,
    /// The old ones.
    pub inputs: Vec<ObjectId>,
}

impl Coming {
    /// Removes the inputs from `segments`, and puts the merged segment where the first one was.
    /// One without inputs goes last.
    pub fn replace_inputs(&self, segments: &mut Vec<SegmentEntry>) {
        let is_input = |entry: &SegmentEntry| self.inputs.contains(&entry.segment.id);
        if let Some(first) = segments.iter().position(is_input) {
            segments.retain(|entry| !is_input(entry));
            segments.insert(first, self.merged.clone());
        } else if self.inputs.is_empty() {
            segments.push(self.merged.clone());
        }
    }
}

/// A snapshot, as an answer names it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotInfo {
    /// Its id.
    pub id: i64,
    /// Its sequence number, which is 0 in a v1 table.
    pub sequence_number: i64,
    /// When it was committed, by its writer's clock.
    pub committed_at_ms: i64,
}

impl SnapshotInfo {
    /// That of one of a table's snapshots.
    pub fn of(snapshot: &Snapshot) -> Self {
        let (id, sequence_number) = (snapshot.snapshot_id(), snapshot.sequence_number());
        Self { id, sequence_number, committed_at_ms: snapshot.timestamp_ms() }
    }
}

/// A segment, with what one version knows of its rows.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SegmentEntry {
    /// The segment.
    pub segment: ObjectRef,
    /// The columns that it has gained since, oldest first.
    pub supplements: Vec<Supplement<ObjectRef>>,
    /// Where its rows lie.
    pub row_map: ObjectRef,
    /// The data files that hold its live rows, all of which the snapshot has. None in format 4.
    pub files: Option<FileListRef>,
    /// The weight of its live rows, if it has that list.
    pub weight: Weight,
    /// Which of its rows are dead, if any is.
    pub mask: Option<ObjectRef>,
    /// What the indexer recognises its rows by after a compaction.
    pub fingerprints: ObjectRef,
    /// What each field that only supplements index adds to those.
    pub added_fingerprints: BTreeMap<i32, ObjectRef>,
    /// Its rows, dead ones included.
    pub rows: u32,
    /// Its live rows.
    pub live: u32,
    /// An estimate of the memory that its texts and long filter values took to build. A merge takes it again.
    pub text_bytes: u64,
}

/// The vectors that a segment has in one column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentVectors {
    /// The length of each.
    pub dimensions: usize,
    /// How many there are, those of dead rows included.
    pub count: u32,
}

/// The segments that have vectors of another length than their version's, with all their vectors by
/// column.
pub type Strays = BTreeMap<ObjectId, BTreeMap<i32, SegmentVectors>>;

/// A run of the directory, which tells which of its segments a query may need.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunEntry {
    /// The small object that every node mounts.
    pub outline: ObjectRef,
    /// The object that holds its blocks.
    pub body: ObjectRef,
    /// Those that hold the blocks of the columns that it has gained since.
    pub supplements: Vec<ObjectRef>,
    /// The segments that it covers. The version may no longer have all of them.
    pub segments: Arc<[ObjectId]>,
    /// How much of the body holds the postings of rows.
    pub posting_bytes: u64,
}

impl RunEntry {
    /// Every object that it names.
    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> + use<> {
        [self.outline].into_iter().chain(self.bodies())
    }

    /// Its body, and then its supplements.
    pub fn bodies(&self) -> impl Iterator<Item = ObjectRef> + use<> {
        [self.body].into_iter().chain(self.supplements.clone())
    }
}

/// Records of data files, by the hashes of their locations.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerRun {
    /// How many it has.
    pub records: u64,
    /// Each holds an equal range of the hashes.
    pub shards: Arc<[ObjectRef]>,
}

impl Root {
    /// A root for `snapshot_id` of `table` that has no segments or files yet.
    pub fn new(table: &Table, definition: &Definition, snapshot_id: Option<i64>) -> Result<Self> {
        let metadata = &table.metadata;
        let retained =
            |id| metadata.snapshot_by_id(id).ok_or(Error::Outdated("its snapshot expired"));
        let snapshot = snapshot_id.map(retained).transpose()?;
        let parent_of = |id: &i64| metadata.snapshot_by_id(*id)?.parent_snapshot_id();
        let written_with =
            snapshot.and_then(|snapshot| metadata.schema_by_id(snapshot.schema_id()?));
        let written_with = written_with.unwrap_or(metadata.current_schema());
        let then = snapshot.map(|snapshot| definition.as_of(metadata, snapshot));
        let definition = then.as_deref().unwrap_or(definition);
        Ok(Self {
            definition: definition.id,
            snapshot: snapshot.map(SnapshotInfo::of),
            ancestors: std::iter::successors(snapshot_id, parent_of)
                .skip(1)
                .take(MAX_ANCESTORS)
                .collect(),
            schema: metadata.current_schema().clone(),
            snapshot_schema: written_with.clone(),
            last_column_id: metadata.last_column_id(),
            name_mapping: table.name_mapping()?,
            columns: definition.columns.clone(),
            dimensions: BTreeMap::new(),
            segments: Vec::new(),
            shared_lists: Vec::new(),
            sums: FileSums::default(),
            dead_weight: Weight::default(),
            folders: Folders::default(),
            ledger_runs: Vec::new(),
            index_bytes: 0,
            coming: Vec::new(),
            ledger: Vec::new(),
            key_runs: Vec::new(),
            strays: Strays::new(),
            runs: Vec::new(),
            cells: Vec::new(),
            coming_cells: Vec::new(),
            coming_runs: Vec::new(),
            segment_slots: Slots::default(),
            run_slots: Slots::default(),
            defaults: Some(definition.defaults_served(
                metadata,
                written_with,
                metadata.current_schema(),
            )),
            declared_as_written: Some(definition.columns_served(
                metadata,
                written_with,
                metadata.current_schema(),
            )),
        })
    }

    /// Gives its segments and runs their slots, so that those of the `served` version keep their owners.
    pub fn take_slots_after(&mut self, served: Option<&Self>) {
        let segments = self.segments.iter().chain(self.coming.iter().map(|it| &it.merged));
        let segments = segments.map(|it| (it.segment.id, it.rows.into())).collect_vec();
        let runs = self.runs.iter().chain(&self.coming_runs);
        let runs = runs.map(|it| (it.body.id, it.body.size())).collect_vec();
        let none = Slots::default();
        self.segment_slots = served.map_or(&none, |it| &it.segment_slots).after(&segments);
        self.run_slots = served.map_or(&none, |it| &it.run_slots).after(&runs);
    }

    /// The root as a new object.
    pub fn write(&self) -> (ObjectRef, Bytes) {
        ObjectWriter::default().finish(self)
    }

    /// Reads a root, in one wave. One that has a segment or a run of keys twice counts as damaged.
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        let root: Self = reads.header(object)?;
        root.check_distinct().inspect_err(|_| reads.blame(object.id))?;
        Ok(root)
    }

    /// The segments and runs of keys that it has more than once. What is known of each goes by its id,
    /// so such a version would answer wrongly.
    pub fn repeated(&self) -> impl Iterator<Item = ObjectId> {
        let segments = self.segments.iter().map(|entry| &entry.segment);
        let key_runs = self.key_runs.iter().filter_map(|run| run.first());
        segments.chain(key_runs).map(|object| object.id).duplicates()
    }

    /// Fails if it has any such.
    pub fn check_distinct(&self) -> lakepin_blocks::Result<()> {
        let Some(id) = self.repeated().next() else { return Ok(()) };
        let fault = format!("the version has the segment or run of keys {id} twice");
        Err(lakepin_blocks::Error::Corrupt(fault))
    }

    /// The id of the snapshot that it covers.
    pub fn snapshot_id(&self) -> Option<i64> {
        self.snapshot.map(|snapshot| snapshot.id)
    }

    /// What the segments took one of `columns` to be. That may be a column that was dropped after
    /// the snapshot.
    pub fn signature(&self, field: i32) -> Option<Signature> {
        Signature::of(&self.schema, field).or_else(|| Signature::of(&self.snapshot_schema, field))
    }

    /// Those of `columns` whose indexed values are the ones that `schema` reads.
    pub fn columns_in(&self, schema: &Schema) -> Columns {
        let is_alike = |field| {
            Signature::of(schema, field).is_some_and(|it| Some(it) == self.signature(field))
        };
        self.columns.only(is_alike)
    }

    /// Whether it lacks one of the `columns` as `schema` reads them.
    pub fn lacks_any(&self, schema: &Schema, columns: &Columns) -> bool {
        let held = self.columns_in(schema).fields();
        columns.fields().iter().any(|field| !held.contains(field))
    }

    /// Whether a later change of the schema has it search its snapshot by fewer or other columns.
    pub(crate) fn has_other_columns(&self, definition: Option<&Definition>, table: &Table) -> bool {
        let schema = &self.snapshot_schema;
        let snapshot = self.snapshot_id().and_then(|id| table.metadata.snapshot_by_id(id));
        let definition = definition.zip(snapshot).map(|(it, at)| it.as_of(&table.metadata, at));
        self.declared_as_written.as_ref().is_some_and(|declared| {
            self.lacks_any(schema, declared)
                || definition.is_some_and(|it| it.columns_in(&table.metadata, schema) != *declared)
        })
    }

    /// The columns by which `exact` and `ref` search it.
    pub fn columns_as_written(&self) -> Columns {
        let held = self.columns_in(&self.snapshot_schema);
        self.declared_as_written.as_ref().map(|declared| held.like(declared)).unwrap_or(held)
    }

    /// The rows that it serves.
    pub fn live_rows(&self) -> u64 {
        self.segments.iter().map(|entry| u64::from(entry.live)).sum()
    }

    /// Every list of data files that it names.
    pub fn file_lists(&self) -> impl Iterator<Item = ObjectRef> {
        let own = self.segments.iter().filter_map(|entry| Some(entry.files?.object));
        own.chain(self.shared_lists.iter().copied())
    }

    /// The objects that only the indexers read.
    pub fn indexers_objects(&self) -> impl Iterator<Item = ObjectRef> {
        let shards = self.ledger_runs.iter().flat_map(|run| run.shards.iter());
        self.ledger.iter().chain(shards).chain(self.key_runs.iter().flatten()).copied()
    }

    /// Every object that it names. Clean-up keeps only these, and the packs that its file lists name.
    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> {
        let runs = self.runs.iter().flat_map(RunEntry::objects);
        let cells = self.cells.iter().flat_map(CellDirectory::objects);
        self.segments
            .iter()
            .flat_map(SegmentEntry::objects)
            .chain(runs)
            .chain(cells)
            .chain(self.shared_lists.iter().copied())
            .chain(self.indexers_objects())
    }

    /// The entry for this root, once it is stored as `root`.
    pub fn entry(&self, root: ObjectRef) -> VersionEntry {
        let (snapshot_id, schema_id) = (self.snapshot_id(), self.schema.schema_id());
        let columns = Some(ColumnsDigest::of(&self.schema, self.name_mapping.as_ref()));
        VersionEntry { snapshot_id, schema_id, definition: self.definition, root, columns }
    }
}

impl SegmentEntry {
    /// That of a new `segment`, whose `rows` are all live. It has yet to list its files.
    pub fn new(segment: ObjectRef, row_map: ObjectRef, fingerprints: ObjectRef, rows: u32) -> Self {
        Self {
            segment,
            supplements: Vec::new(),
            row_map,
            files: None,
            weight: Weight::default(),
            mask: None,
            fingerprints,
            added_fingerprints: BTreeMap::new(),
            rows,
            live: rows,
            text_bytes: 0,
        }
    }

    /// Names its live rows with their index. It stays the same while rows only move, and changes when
    /// one dies or a column is indexed anew.
    pub fn live_rows_id(&self) -> ObjectId {
        let rows = self.mask.unwrap_or(self.segment).id;
        self.supplements.iter().fold(rows, |id, it| ObjectId::derived((id, it.stored.id)))
    }

    /// The [`Segment::parts_id`] that it has once it is mounted.
    pub fn parts_id(&self) -> ObjectId {
        Segment::id_of_parts(self.column_objects().map(|it| it.id))
    }

    /// The objects that hold its columns: the segment, and then its supplements.
    pub fn column_objects(&self) -> impl Iterator<Item = ObjectRef> {
        [self.segment].into_iter().chain(self.supplements.iter().map(|it| it.stored))
    }

    /// Reads the headers of those, in one wave.
    pub fn open(&self, reads: &Reads) -> lakepin_blocks::Result<Segment> {
        let opened = all(self.column_objects().map(|object| Segment::open(reads, object)))?;
        opened[1..].iter().try_fold(opened[0].clone(), |all, more| all.supplemented(more))
    }

    /// Every object that it names. Clean-up keeps only these.
    pub fn objects(&self) -> impl Iterator<Item = ObjectRef> {
        let Self {
            segment: _,
            supplements: _,
            row_map,
            files,
            mask,
            fingerprints,
            added_fingerprints,
            weight: _,
            rows: _,
            live: _,
            text_bytes: _,
        } = self;
        let others = [row_map, fingerprints].into_iter().chain(added_fingerprints.values());
        self.column_objects().chain(others.chain(mask).copied()).chain(files.map(|it| it.object))
    }

    /// Lets go of what it has gained for other columns than these.
    pub fn keep_only(&mut self, columns: &Columns) {
        supplement::keep_only(&mut self.supplements, columns);
        self.added_fingerprints.retain(|field, _| columns.fields().contains(field));
    }

    /// Takes a new list of `files`, in each of which it has so many live rows. Returns that object.
    pub fn list_files(&mut self, mut files: Vec<(FileEntry, u64)>) -> (ObjectRef, Bytes) {
        files.sort_by_key(|(entry, _)| entry.file.facts.sequence_number);
        self.weight = files.iter().map(|(entry, live)| entry.file.weight(*live)).sum();
        let (list, bytes) = FileList::write(files);
        self.files = Some(list);
        (list.object, bytes)
    }
}

/// Stores Iceberg's types in Iceberg's own encoding, which outlasts the `iceberg` crate's structs.
pub mod as_json {
    use serde::de::{DeserializeOwned, Error as _};
    use serde::ser::Error as _;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    /// Writes `value` as a string of JSON.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        serde_json::to_string(value).map_err(S::Error::custom)?.serialize(to)
    }

    /// Reads what [`serialize`] wrote.
    pub fn deserialize<'a, T: DeserializeOwned, D: Deserializer<'a>>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
    }
}
