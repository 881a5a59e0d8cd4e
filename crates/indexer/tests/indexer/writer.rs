//! Writes a real Iceberg table, and keeps a plain model of what each snapshot holds.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::datatypes::Float32Type;
use iceberg::arrow::schema_to_arrow_schema;
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, FormatVersion, ListType,
    MAIN_BRANCH, ManifestFile, ManifestListWriter, ManifestWriterBuilder, NestedField,
    NestedFieldRef, Operation, PrimitiveType, Schema, Snapshot, SnapshotReference,
    SnapshotRetention, Summary, Type,
};
use iceberg::{TableCreation, TableUpdate};
use itertools::Itertools;
use lakepin_lake::{Catalog, Table, TableName};
use lakepin_segment::Address;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;

use crate::harness::in_turn;

pub const ID: i32 = 1;
pub const LABEL: i32 = 2;
pub const NOTES: i32 = 3;
pub const EMBEDDING: i32 = 4;
pub const LABELS: [Option<&str>; 3] = [Some("good"), Some("bad"), None];
pub const WORDS: [&str; 3] = ["slipped", "dropped", "grasped"];

#[derive(Debug, Clone, PartialEq)]
pub struct Row {
    pub id: i64,
    pub label: Option<&'static str>,
    pub word: &'static str,
    pub dimensions: usize,
}

impl Row {
    pub fn new(id: i64) -> Self {
        Self { id, label: LABELS[id as usize % 3], word: WORDS[id as usize / 3 % 3], dimensions: 8 }
    }
}

#[derive(Clone)]
pub enum Content {
    Data(Vec<Row>),
    Positions(Vec<Address>),
    Ids(Vec<i64>),
}

#[derive(Clone)]
pub struct File {
    pub content: Content,
    pub listed: DataFile,
    sequence_number: i64,
    added_by: i64,
}

/// The files of one snapshot.
#[derive(Clone, Default)]
pub struct State(pub Vec<File>);

impl State {
    pub fn live(&self) -> BTreeMap<Address, Row> {
        let mut live = BTreeMap::new();
        for file in &self.0 {
            let Content::Data(rows) = &file.content else { continue };
            for (position, row) in (0..).zip(rows) {
                let address = Address { file: file.listed.file_path().into(), position };
                let is_deleted = self.0.iter().any(|other| match &other.content {
                    Content::Data(_) => false,
                    Content::Positions(addresses) => addresses.contains(&address),
                    Content::Ids(ids) => {
                        other.sequence_number > file.sequence_number && ids.contains(&row.id)
                    }
                });
                if !is_deleted {
                    live.insert(address, row.clone());
                }
            }
        }
        live
    }
}

pub struct Writer {
    pub catalog: Catalog,
    pub name: TableName,
    pub head: Option<i64>,
    /// Every snapshot that has not been expired.
    pub states: BTreeMap<i64, State>,
    /// If set, it writes as Spark does: a file of position deletes for each data file, and a manifest
    /// only where its files have changed. These are the manifests of each snapshot, by their files.
    pub manifests: Option<BTreeMap<i64, HashMap<Vec<String>, ManifestFile>>>,
    /// Whether new data files are listed with the bounds of their ids.
    pub has_bounds: bool,
}

impl Writer {
    pub async fn create(catalog: &Catalog, name: &str, folder: &str) -> Self {
        let element = NestedField::list_element(5, PrimitiveType::Float.into(), false);
        let fields = [
            NestedField::optional(ID, "id", PrimitiveType::Int.into()),
            NestedField::optional(LABEL, "label", PrimitiveType::String.into()),
            NestedField::optional(NOTES, "notes", PrimitiveType::String.into()),
            NestedField::optional(
                EMBEDDING,
                "embedding",
                Type::List(ListType::new(element.into())),
            ),
        ];
        let creation = TableCreation::builder()
            .name(name.to_owned())
            .location(format!("{folder}/{name}-{}", fastrand::u32(..)))
            .schema(schema_of(fields.map(Arc::new)))
            .build();
        let name: TableName = format!("robots.{name}").parse().unwrap();
        catalog.create_table(&name, creation).await.unwrap();
        Self {
            catalog: catalog.clone(),
            name,
            head: None,
            states: BTreeMap::new(),
            manifests: None,
            has_bounds: false,
        }
    }

    pub async fn table(&self) -> Table {
        in_turn(async || self.catalog.load(&self.name).await).await
    }

    pub fn state(&self) -> State {
        self.head.map(|head| self.states[&head].clone()).unwrap_or_default()
    }

    pub async fn append(&mut self, ids: impl IntoIterator<Item = i64>) -> i64 {
        self.commit(|_| true, vec![Content::Data(ids.into_iter().map(Row::new).collect())]).await
    }

    /// Commits a snapshot with the files that are to be `kept`, and the `added` ones.
    pub async fn commit(&mut self, kept: impl FnMut(&File) -> bool, added: Vec<Content>) -> i64 {
        let table = self.table().await;
        let sequence_number = table.metadata.next_sequence_number();
        // Ids and names sort by age, so that a seed makes the same choices each time.
        let id = sequence_number << 32 | fastrand::i64(0..1 << 32);
        let mut state = self.state();
        state.0.retain(kept);
        let by_file = self.manifests.is_some();
        let split = |content| match content {
            Content::Positions(addresses) if by_file => {
                let files = addresses.chunk_by(|a, b| a.file == b.file);
                files.map(|some| Content::Positions(some.to_vec())).collect()
            }
            content => vec![content],
        };
        for content in added.into_iter().flat_map(split) {
            let name = format!("{id:020}-{}", state.0.len());
            let listed = write_file(&table, &name, &content, by_file, self.has_bounds).await;
            state.0.push(File { content, listed, sequence_number, added_by: id });
        }
        self.commit_state(&table, id, state, None).await
    }

    /// Commits the files that a snapshot added once more, to the head.
    pub async fn cherry_pick(&mut self, picked: i64) -> i64 {
        let table = self.table().await;
        let (sequence_number, mut state) = (table.metadata.next_sequence_number(), self.state());
        let added = self.states[&picked].0.iter().filter(|file| file.added_by == picked);
        let id = sequence_number << 32;
        state.0.extend(added.map(|file| File { sequence_number, added_by: id, ..file.clone() }));
        self.commit_state(&table, id, state, Some(picked)).await
    }

    async fn commit_state(
        &mut self,
        table: &Table,
        id: i64,
        state: State,
        picked: Option<i64>,
    ) -> i64 {
        let sequence_number = id >> 32;
        let list_location = format!("{}/metadata/snap-{id}.avro", table.metadata.location());
        let output = table.storage.file_io().new_output(&list_location).unwrap();
        let output = output.writer().await.unwrap();
        let mut list = ManifestListWriter::v2(output, id, self.head, sequence_number);
        list.add_manifests(self.write_manifests(table, id, &state).await.into_iter()).unwrap();
        list.close().await.unwrap();
        // Every snapshot claims to be an append, since the indexer must not believe any of them.
        let source = picked.map(|id| ("source-snapshot-id".to_owned(), id.to_string()));
        let additional_properties = HashMap::from_iter(source);
        let summary = Summary { operation: Operation::Append, additional_properties };
        let snapshot = Snapshot::builder()
            .with_snapshot_id(id)
            .with_parent_snapshot_id(self.head)
            .with_sequence_number(sequence_number)
            .with_timestamp_ms(chrono::Utc::now().timestamp_millis())
            .with_manifest_list(list_location)
            .with_summary(summary)
            .with_schema_id(table.metadata.current_schema_id())
            .build();
        self.update(vec![TableUpdate::AddSnapshot { snapshot }, move_main(id)]).await;
        self.states.insert(id, state);
        *self.head.insert(id)
    }

    async fn write_manifests(
        &mut self,
        table: &Table,
        id: i64,
        state: &State,
    ) -> Vec<ManifestFile> {
        let is_data = |file: &File| matches!(file.content, Content::Data(_));
        let Some(known) = &mut self.manifests else {
            let (data, deletes) = state.0.iter().partition(|file| is_data(file));
            let data = write_manifest(table, id, "true", true, data).await;
            return vec![data, write_manifest(table, id, "false", false, deletes).await];
        };
        let mut listed = HashMap::new();
        // The manifests of two commits are merged.
        let group = |file: &&File| (is_data(file), file.sequence_number / 2);
        for ((is_data, age), files) in state.0.iter().into_group_map_by(group) {
            let paths = files.iter().map(|file| file.listed.file_path().to_owned()).collect_vec();
            let manifest = match self.head.and_then(|head| known[&head].get(&paths)) {
                Some(kept) => kept.clone(),
                None => {
                    write_manifest(table, id, &format!("{is_data}-{age}"), is_data, files).await
                }
            };
            let is_new = manifest.added_snapshot_id == id;
            let sequence_number = if is_new { id >> 32 } else { manifest.sequence_number };
            listed.insert(paths, ManifestFile { sequence_number, ..manifest });
        }
        known.entry(id).or_insert(listed).values().cloned().collect()
    }

    pub async fn roll_back(&mut self, snapshot_id: i64) {
        self.update(vec![move_main(snapshot_id)]).await;
        self.head = Some(snapshot_id);
    }

    /// Expires a snapshot that is not the head, whatever tags it has, and deletes the files that
    /// only it had.
    pub async fn expire(&mut self, snapshot_id: i64) {
        self.update(vec![TableUpdate::RemoveSnapshots { snapshot_ids: vec![snapshot_id] }]).await;
        let storage = self.table().await.storage;
        if let Some(known) = &mut self.manifests {
            for manifest in known.remove(&snapshot_id).unwrap().into_values() {
                if !known.values().flat_map(HashMap::values).contains(&manifest) {
                    storage.delete(&manifest.manifest_path).await.unwrap();
                }
            }
        }
        for file in self.states.remove(&snapshot_id).unwrap().0 {
            let mut others = self.states.values().flat_map(|state| &state.0);
            if !others.any(|other| other.listed == file.listed) {
                storage.delete(file.listed.file_path()).await.unwrap();
            }
        }
    }

    /// Replaces the top-level field `id` with `new`, or drops it.
    pub async fn change_field(&self, id: i32, new: Option<NestedField>) {
        let table = self.table().await;
        let fields = table.metadata.current_schema().as_struct().fields();
        let others = fields.iter().filter(|field| field.id != id).cloned();
        let schema = schema_of(others.chain(new.map(Arc::new)));
        let set_current = TableUpdate::SetCurrentSchema { schema_id: -1 };
        self.update(vec![TableUpdate::AddSchema { schema }, set_current]).await;
    }

    pub async fn make_id_the_identifier(&self) {
        let mut fields = self.table().await.metadata.current_schema().as_struct().fields().to_vec();
        Arc::make_mut(&mut fields[0]).required = true;
        let schema = Schema::builder().with_fields(fields).with_identifier_field_ids([ID]);
        let set_current = TableUpdate::SetCurrentSchema { schema_id: -1 };
        self.update(vec![TableUpdate::AddSchema { schema: schema.build().unwrap() }, set_current])
            .await;
    }

    /// No snapshot can be written afterwards.
    pub async fn upgrade_to_v3(&self) {
        self.update(vec![TableUpdate::UpgradeFormatVersion { format_version: FormatVersion::V3 }])
            .await;
    }

    async fn update(&self, updates: Vec<TableUpdate>) {
        update(&self.catalog, &self.name, updates).await;
    }
}

/// Commits, again if the indexer's commit came in between. SQLite gives its one lock to no waiter in turn,
/// so among many writers on a slow disk, one may also have waited in vain.
pub async fn update(catalog: &Catalog, name: &TableName, updates: Vec<TableUpdate>) {
    loop {
        let table = in_turn(async || catalog.load(name).await).await;
        match catalog.for_writer().commit(&table, Vec::new(), updates.clone()).await {
            Err(lakepin_lake::Error::Conflict(_)) => {}
            Err(lakepin_lake::Error::Catalog(why)) if why.contains("did not answer") => {}
            Err(error) if error.to_string().contains("database is locked") => {}
            result => return drop(result.unwrap()),
        }
    }
}

fn schema_of(fields: impl IntoIterator<Item = NestedFieldRef>) -> Schema {
    Schema::builder().with_fields(fields).build().unwrap()
}

pub fn move_main(snapshot_id: i64) -> TableUpdate {
    let reference =
        SnapshotReference::new(snapshot_id, SnapshotRetention::branch(None, None, None));
    TableUpdate::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference }
}

fn column(rows: &[Row], field: &NestedField) -> ArrayRef {
    let vector = |row: &Row| {
        let mut random = fastrand::Rng::with_seed(row.id as u64);
        Some((0..row.dimensions).map(|_| Some(random.f32() - 0.5)).collect::<Vec<_>>())
    };
    match field.id {
        ID => Arc::new(Int64Array::from_iter_values(rows.iter().map(|row| row.id))),
        NOTES => Arc::new(StringArray::from_iter_values(rows.iter().map(|row| row.word))),
        EMBEDDING => {
            Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(rows.iter().map(vector)))
        }
        _ => Arc::new(StringArray::from_iter(rows.iter().map(|row| row.label))),
    }
}

async fn write_file(
    table: &Table,
    name: &str,
    content: &Content,
    by_file: bool,
    has_bounds: bool,
) -> DataFile {
    let schema = table.metadata.current_schema();
    let mut listed = DataFileBuilder::default();
    let (fields, columns): (Vec<NestedFieldRef>, Vec<ArrayRef>) = match content {
        Content::Data(rows) => {
            listed.content(DataContentType::Data);
            if let Some((lower, upper)) = rows.iter().map(|row| row.id).minmax().into_option()
                && has_bounds
            {
                let of_id = |id| HashMap::from([(ID, Datum::int(id as i32))]);
                listed.lower_bounds(of_id(lower)).upper_bounds(of_id(upper));
            }
            schema.as_struct().fields().iter().map(|f| (f.clone(), column(rows, f))).unzip()
        }
        Content::Ids(ids) => {
            listed.content(DataContentType::EqualityDeletes).equality_ids(Some(vec![ID]));
            let field = schema.field_by_id(ID).unwrap().clone();
            (vec![field], vec![Arc::new(Int64Array::from(ids.clone()))])
        }
        Content::Positions(addresses) => {
            listed.content(DataContentType::PositionDeletes);
            listed.referenced_data_file(by_file.then(|| addresses[0].file.to_string()));
            let path =
                NestedField::required(i32::MAX - 101, "file_path", PrimitiveType::String.into());
            let position = NestedField::required(i32::MAX - 102, "pos", PrimitiveType::Long.into());
            let paths = StringArray::from_iter_values(addresses.iter().map(|at| &at.file));
            let positions =
                Int64Array::from_iter_values(addresses.iter().map(|at| at.position as i64));
            (vec![path.into(), position.into()], vec![Arc::new(paths), Arc::new(positions)])
        }
    };
    let schema = Arc::new(schema_to_arrow_schema(&schema_of(fields)).unwrap());
    let typed = columns.iter().zip(schema.fields());
    let typed =
        typed.map(|(column, field)| arrow::compute::cast(column, field.data_type()).unwrap());
    let batch = RecordBatch::try_new(schema.clone(), typed.collect()).unwrap();
    let group_rows = (batch.num_rows() / 3).max(100);
    let layout = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows)).build();
    let mut parquet = ArrowWriter::try_new(Vec::new(), schema, Some(layout)).unwrap();
    parquet.write(&batch).unwrap();
    let bytes = parquet.into_inner().unwrap();
    let location = format!("{}/data/{name}.parquet", table.metadata.location());
    listed.file_path(location.clone()).file_format(DataFileFormat::Parquet);
    listed.record_count(batch.num_rows() as u64).file_size_in_bytes(bytes.len() as u64);
    table.storage.put(&location, bytes.into()).await.unwrap();
    listed.build().unwrap()
}

async fn write_manifest(
    table: &Table,
    snapshot_id: i64,
    name: &str,
    is_data: bool,
    files: Vec<&File>,
) -> ManifestFile {
    let location = format!("{}/metadata/{snapshot_id}-{name}.avro", table.metadata.location());
    let builder = ManifestWriterBuilder::new(
        table.storage.file_io().new_output(location).unwrap(),
        Some(snapshot_id),
        table.metadata.current_schema().clone(),
        table.metadata.default_partition_spec().as_ref().clone(),
    );
    let mut writer = if is_data { builder.build_v2_data() } else { builder.build_v2_deletes() };
    for file in files {
        let File { sequence_number, added_by, .. } = *file;
        let (listed, file_number) = (file.listed.clone(), Some(sequence_number));
        writer.add_existing_file(listed, added_by, sequence_number, file_number).unwrap();
    }
    writer.write_manifest_file().await.unwrap()
}
