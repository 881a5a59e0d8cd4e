//! Writes small v2 tables with the kinds of deletes that PyIceberg cannot write.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, StringArray};
use iceberg::arrow::schema_to_arrow_schema;
use iceberg::metadata_columns::{delete_file_path_field, delete_file_pos_field};
use iceberg::spec::*;
use iceberg::{TableCreation, TableUpdate};
use lakepin_lake::{Catalog, CatalogConfig, Result, Table, TableMetadata, TableName};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use tempfile::TempDir;

pub const ID: i32 = 1;
pub const LABEL: i32 = 2;
pub const SITE: i32 = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Row(pub Option<i64>, pub Option<&'static str>);

/// A site, or none for a file of the first spec, which has no partitions.
pub type Partition = Option<&'static str>;

pub fn schema() -> Schema {
    let fields = [
        NestedField::optional(ID, "id", PrimitiveType::Int.into()),
        NestedField::optional(LABEL, "label", PrimitiveType::String.into()),
        NestedField::optional(SITE, "site", PrimitiveType::String.into()),
    ];
    Schema::builder().with_fields(fields.map(Arc::new)).build().unwrap()
}

pub fn creation(location: String) -> TableCreation {
    TableCreation::builder().name(String::new()).location(location).schema(schema()).build()
}

pub async fn sqlite(folder: &TempDir) -> Catalog {
    let uri = format!("sqlite:///{}/catalog.db", folder.path().display());
    Catalog::connect(&CatalogConfig { create: true, ..CatalogConfig::new(uri) })
        .await
        .unwrap()
        .for_writer()
}

pub struct Writer {
    pub table: Table,
    catalog: Catalog,
    pub manifests: Vec<ManifestFile>,
    files: usize,
    pub folder: TempDir,
}

impl Writer {
    pub async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let catalog = sqlite(&folder).await;
        let name: TableName = "robots.frames".parse().unwrap();
        let location = format!("file://{}/frames", folder.path().display());
        let table = catalog.create_table(&name, creation(location)).await.unwrap();
        let spec = PartitionSpec::builder(schema()).add_partition_field(
            "site",
            "site",
            Transform::Identity,
        );
        let spec = spec.unwrap().build().unwrap().into_unbound();
        let table =
            catalog.commit(&table, Vec::new(), vec![TableUpdate::AddSpec { spec }]).await.unwrap();
        Self { table, catalog, manifests: Vec::new(), files: 0, folder }
    }

    pub async fn set_schema(&mut self, fields: Vec<NestedFieldRef>) {
        let schema = Schema::builder().with_fields(fields).build().unwrap();
        let updates = vec![
            TableUpdate::AddSchema { schema },
            TableUpdate::SetCurrentSchema { schema_id: -1 },
        ];
        self.table = self.catalog.commit(&self.table, Vec::new(), updates).await.unwrap();
    }

    pub async fn data(&mut self, partition: Partition, rows: &[Row]) -> DataFileBuilder {
        self.rows(DataContentType::Data, partition, &[ID, LABEL], rows).await
    }

    pub async fn equality(
        &mut self,
        partition: Partition,
        fields: &[i32],
        rows: &[Row],
    ) -> DataFileBuilder {
        let mut file = self.rows(DataContentType::EqualityDeletes, partition, fields, rows).await;
        file.equality_ids(Some(fields.to_vec()));
        file
    }

    pub async fn positions(
        &mut self,
        partition: Partition,
        rows: &[(String, i64)],
    ) -> DataFileBuilder {
        let fields = vec![delete_file_path_field().clone(), delete_file_pos_field().clone()];
        let paths = Arc::new(StringArray::from_iter_values(rows.iter().map(|(path, _)| path)));
        let positions = Arc::new(Int64Array::from_iter_values(rows.iter().map(|&(_, at)| at)));
        self.file(DataContentType::PositionDeletes, partition, fields, vec![paths, positions]).await
    }

    async fn rows(
        &mut self,
        content: DataContentType,
        partition: Partition,
        ids: &[i32],
        rows: &[Row],
    ) -> DataFileBuilder {
        let schema = self.table.metadata.current_schema().clone();
        let fields: Vec<_> = ids.iter().filter_map(|&id| schema.field_by_id(id).cloned()).collect();
        let column = |field: &NestedFieldRef| -> ArrayRef {
            match field.id {
                ID => Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.0))),
                _ => Arc::new(StringArray::from_iter(rows.iter().map(|row| row.1))),
            }
        };
        let columns = fields.iter().map(column).collect();
        let mut file = self.file(content, partition, fields, columns).await;
        let id_type = &schema.field_by_id(ID).unwrap().field_type;
        let bound = |id: i64| match id_type.as_primitive_type() {
            Some(PrimitiveType::Int) => (ID, Datum::int(id as i32)),
            _ => (ID, Datum::long(id)),
        };
        let present = || rows.iter().filter_map(|row| row.0);
        file.lower_bounds(present().min().map(bound).into_iter().collect())
            .upper_bounds(present().max().map(bound).into_iter().collect())
            .null_value_counts([(ID, (rows.len() - present().count()) as u64)].into());
        file
    }

    async fn file(
        &mut self,
        content: DataContentType,
        partition: Partition,
        fields: Vec<NestedFieldRef>,
        columns: Vec<ArrayRef>,
    ) -> DataFileBuilder {
        let schema =
            schema_to_arrow_schema(&Schema::builder().with_fields(fields).build().unwrap())
                .unwrap();
        let typed = columns
            .iter()
            .zip(schema.fields())
            .map(|(c, f)| arrow::compute::cast(c, f.data_type()).unwrap());
        let batch = RecordBatch::try_new(Arc::new(schema.clone()), typed.collect()).unwrap();
        let settings = WriterProperties::builder().set_max_row_group_row_count(Some(100)).build();
        let mut parquet = ArrowWriter::try_new(Vec::new(), batch.schema(), Some(settings)).unwrap();
        parquet.write(&batch).unwrap();
        let bytes = parquet.into_inner().unwrap();
        let location = self.new_location("data/task=pick+up%2Fcup%231", "parquet");
        let mut file = DataFileBuilder::default();
        file.content(content)
            .file_path(location.clone())
            .file_format(DataFileFormat::Parquet)
            .partition(partition.map(|site| Some(Literal::string(site))).into_iter().collect())
            .partition_spec_id(partition.is_some().into())
            .record_count(batch.num_rows() as u64)
            .file_size_in_bytes(bytes.len() as u64);
        self.table.storage.put(&location, bytes.into()).await.unwrap();
        file
    }

    fn new_location(&mut self, folder: &str, extension: &str) -> String {
        self.files += 1;
        format!("{}/{folder}/{:04}.{extension}", self.table.metadata.location(), self.files)
    }

    /// Commits a snapshot that adds `files`, whose sequence numbers are left to be inherited.
    pub async fn commit(&mut self, files: &[&DataFileBuilder]) {
        let (metadata, io) = (self.table.metadata.clone(), self.table.storage.file_io());
        let number = metadata.next_sequence_number();
        for file in files.iter().map(|file| file.build().unwrap()) {
            let spec = metadata.partition_spec_by_id(file.partition().iter().len() as i32).unwrap();
            let output = io.new_output(self.new_location("metadata", "avro")).unwrap();
            let schema = metadata.current_schema().clone();
            let builder = ManifestWriterBuilder::new(
                output,
                Some(number),
                schema,
                PartitionSpec::clone(spec),
            );
            let is_data = file.content_type() == DataContentType::Data;
            let mut manifest =
                if is_data { builder.build_v2_data() } else { builder.build_v2_deletes() };
            manifest.add_file(file, -1).unwrap();
            let written = manifest.write_manifest_file().await.unwrap();
            self.manifests.push(ManifestFile {
                sequence_number: number,
                min_sequence_number: number,
                ..written
            });
        }
        let location = self.new_location("metadata", "list.avro");
        let output = io.new_output(&location).unwrap().writer().await.unwrap();
        let mut list =
            ManifestListWriter::v2(output, number, metadata.current_snapshot_id(), number);
        list.add_manifests(self.manifests.iter().cloned()).unwrap();
        list.close().await.unwrap();
        self.table = self
            .catalog
            .commit(&self.table, Vec::new(), new_head(&metadata, location))
            .await
            .unwrap();
    }

    /// The deleted positions of each data file of the head, in order of writing.
    pub async fn deleted(&self) -> Result<Vec<Vec<u64>>> {
        let mut deleted = Vec::new();
        for file in
            self.table.live_files(self.table.metadata.current_snapshot_id().unwrap()).await?
        {
            deleted.push(self.table.deleted_positions(&file).await?.into_iter().collect());
        }
        Ok(deleted)
    }
}

/// Puts a snapshot on `main` whose id is its sequence number.
pub fn new_head(metadata: &TableMetadata, manifest_list: String) -> Vec<TableUpdate> {
    let number = metadata.next_sequence_number();
    let snapshot = Snapshot::builder()
        .with_snapshot_id(number)
        .with_parent_snapshot_id(metadata.current_snapshot_id())
        .with_sequence_number(number)
        .with_timestamp_ms(metadata.last_updated_ms())
        .with_manifest_list(manifest_list)
        .with_summary(Summary {
            operation: Operation::Append,
            additional_properties: HashMap::new(),
        })
        .build();
    let reference = SnapshotReference::new(number, SnapshotRetention::branch(None, None, None));
    vec![
        TableUpdate::AddSnapshot { snapshot },
        TableUpdate::SetSnapshotRef { ref_name: MAIN_BRANCH.into(), reference },
    ]
}

pub fn path(file: &DataFileBuilder) -> String {
    file.build().unwrap().file_path().to_owned()
}
