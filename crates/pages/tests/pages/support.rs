//! A store that counts and misbehaves, and random tables.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::*;
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{cast, concat_batches, take};
use arrow::datatypes::{DataType, Field, Schema as ArrowSchema};
use bytes::Bytes;
use fastrand::Rng;
use futures::stream::BoxStream;
use iceberg::arrow::{arrow_schema_to_schema, schema_to_arrow_schema};
use iceberg::spec::Schema;
pub use lakepin_blocks::UnboundedCache;
use lakepin_blocks::{NoCache, Reads};
use lakepin_pages::*;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult,
};
use parking_lot::Mutex;
use parquet::arrow::{ArrowWriter, PARQUET_FIELD_ID_META_KEY};
use parquet::file::properties::WriterProperties;

type StoreResult<T> = object_store::Result<T>;

#[derive(Debug, Clone, Copy)]
pub enum Mishap {
    Deny,
    Stall(Duration),
}

#[derive(Debug, Default)]
pub struct TestStore {
    objects: InMemory,
    pub reads: Mutex<Vec<Range<u64>>>,
    /// What happens to the next reads, one each.
    pub mishaps: Mutex<Vec<Mishap>>,
}

impl std::fmt::Display for TestStore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("test store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for TestStore {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> StoreResult<GetResult> {
        if let Some(GetRange::Bounded(range)) = &options.range {
            self.reads.lock().push(range.clone());
        }
        let mishap = self.mishaps.lock().pop();
        match mishap {
            Some(Mishap::Deny) => {
                let (path, source) = (path.to_string(), "403".into());
                return Err(object_store::Error::PermissionDenied { path, source });
            }
            Some(Mishap::Stall(time)) => tokio::time::sleep(time).await,
            None => {}
        }
        self.objects.get_opts(path, options).await
    }

    async fn put_opts(
        &self,
        to: &Path,
        body: PutPayload,
        how: PutOptions,
    ) -> StoreResult<PutResult> {
        self.objects.put_opts(to, body, how).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> StoreResult<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, StoreResult<Path>>,
    ) -> BoxStream<'static, StoreResult<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, StoreResult<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> StoreResult<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> StoreResult<()> {
        self.objects.copy_opts(from, to, options).await
    }
}

pub fn uncached() -> Fetcher {
    Fetcher::new(Arc::new(NoCache))
}

pub struct TestFile {
    pub store: Arc<TestStore>,
    pub source: FileSource,
    pub facts: FileFacts,
    pub bytes: Bytes,
}

impl TestFile {
    pub async fn new(bytes: impl Into<Bytes>) -> Self {
        let (store, bytes) = (Arc::<TestStore>::default(), bytes.into());
        let (path, location) = (Path::from("a.parquet"), "s3://lake/a.parquet".into());
        store.put(&path, bytes.clone().into()).await.unwrap();
        let found = store.clone();
        let find: FindStore = Arc::new(move || Ok(found.clone()));
        let source = FileSource { store: find, path, location, size: bytes.len() as u64 };
        Self { store, source, facts: FileFacts::default(), bytes }
    }

    pub async fn write(batch: &RecordBatch, properties: WriterProperties) -> Self {
        let mut writer =
            ArrowWriter::try_new(Vec::new(), batch.schema(), Some(properties)).unwrap();
        writer.write(batch).unwrap();
        Self::new(writer.into_inner().unwrap()).await
    }

    /// Scans the `rows` of `projection` and maps the file.
    pub async fn scan(
        &self,
        projection: &Projection,
        rows: Option<Range<u64>>,
    ) -> Result<(RecordBatch, PageMap)> {
        let options = ScanOptions { rows, map_pages: true, page_map: None };
        let mut scan = Scan::open(&self.source, projection, &self.facts, options).await?;
        let batch = drain(&mut scan, projection).await?;
        let (object, bytes) = scan.page_map().await?;
        Ok((batch, PageMap::open(&Reads::of_objects([(object.id, bytes)]), object).unwrap()))
    }

    pub fn mapped<'a>(&'a self, map: &'a PageMap) -> MappedFile<'a> {
        MappedFile { source: &self.source, map, facts: &self.facts }
    }

    /// Fetches `positions`, and checks them against `expected`, which has the whole file.
    pub async fn check_fetch(
        &self,
        fetcher: &Fetcher,
        map: &PageMap,
        (projection, expected): (&Projection, &[ArrayRef]),
        positions: &[u64],
    ) -> FetchCost {
        let fetched = fetcher.fetch(self.mapped(map), projection, positions).await.unwrap();
        let indices = UInt64Array::from(positions.to_vec());
        assert_eq!(fetched.columns.len(), expected.len());
        for (found, expected) in fetched.columns.iter().zip(&without_ids(expected)) {
            assert_eq!(found, &take(expected, &indices, None).unwrap(), "at {positions:?}");
        }
        fetched.cost
    }

    /// Checks that a scan, and a fetch of all rows, give `expected`.
    pub async fn check(&self, projection: &Projection, expected: &[ArrayRef]) -> PageMap {
        let (batch, map) = self.scan(projection, None).await.unwrap();
        assert_eq!(batch.columns(), without_ids(expected));
        let all: Vec<u64> = (0..map.rows()).collect();
        for fetcher in [uncached(), uncached().reading_once()] {
            self.check_fetch(&fetcher, &map, (projection, expected), &all).await;
        }
        map
    }
}

/// `columns` as they are read: without the field ids that they were written with.
pub fn without_ids(columns: &[ArrayRef]) -> Vec<ArrayRef> {
    fn bare(data_type: &DataType) -> DataType {
        let child = |field: &Arc<Field>| {
            let mut field = Field::clone(field).with_data_type(bare(field.data_type()));
            field.metadata_mut().remove(PARQUET_FIELD_ID_META_KEY);
            Arc::new(field)
        };
        match data_type {
            DataType::Struct(fields) => DataType::Struct(fields.iter().map(child).collect()),
            DataType::List(element) => DataType::List(child(element)),
            DataType::Map(entries, sorted) => DataType::Map(child(entries), *sorted),
            scalar => scalar.clone(),
        }
    }
    columns.iter().map(|column| cast(column, &bare(column.data_type())).unwrap()).collect()
}

pub async fn drain(scan: &mut Scan, projection: &Projection) -> Result<RecordBatch> {
    let mut batches = Vec::new();
    while let Some(batch) = scan.next().await? {
        batches.push(batch);
    }
    Ok(concat_batches(projection.schema(), &batches).unwrap())
}

/// A schema from the JSON of its fields.
pub fn schema(fields: &str) -> Schema {
    serde_json::from_str(&format!(r#"{{"type": "struct", "schema-id": 0, "fields": [{fields}]}}"#))
        .unwrap()
}

/// Rows of `schema` from JSON Lines.
pub fn rows(schema: &Schema, lines: &str) -> RecordBatch {
    let arrow = Arc::new(schema_to_arrow_schema(schema).unwrap());
    let mut reader = arrow::json::ReaderBuilder::new(arrow).build(lines.as_bytes()).unwrap();
    reader.next().unwrap().unwrap()
}

pub fn every_field(schema: &Schema) -> Projection {
    let ids: Vec<i32> = schema.as_struct().fields().iter().map(|field| field.id).collect();
    Projection::new(schema, &ids, None).unwrap()
}

pub fn field(id: i32, name: &str, data_type: DataType, nullable: bool) -> Field {
    let metadata = HashMap::from([(PARQUET_FIELD_ID_META_KEY.to_string(), id.to_string())]);
    Field::new(name, data_type, nullable).with_metadata(metadata)
}

/// A table of `columns`, whose ids count from 1.
pub fn table(columns: Vec<ArrayRef>) -> (Schema, RecordBatch) {
    let named = |(id, column): (i32, &ArrayRef)| {
        field(id, &format!("c{id}"), column.data_type().clone(), true)
    };
    let arrow = ArrowSchema::new((1..).zip(&columns).map(named).collect::<Vec<_>>());
    (arrow_schema_to_schema(&arrow).unwrap(), RecordBatch::try_new(arrow.into(), columns).unwrap())
}

/// Rows of `None` are null.
pub fn vectors(rows: &[Option<Vec<f32>>]) -> ArrayRef {
    let element = field(100, "element", DataType::Float32, true);
    let mut builder = ListBuilder::new(Float32Builder::new()).with_field(element);
    rows.iter().for_each(|row| {
        builder.append_option(row.as_ref().map(|row| row.iter().map(|&x| Some(x))))
    });
    Arc::new(builder.finish())
}

pub fn random_vector(rng: &mut Rng, dimensions: usize) -> Vec<f32> {
    let bell = |_| ((0..4).map(|_| rng.f64() - 0.5).sum::<f64>() / 9.0) as f32;
    (0..dimensions).map(bell).collect()
}

pub fn random_positions(rng: &mut Rng, rows: usize, count: usize) -> Vec<u64> {
    let mut positions: Vec<u64> = (0..count).map(|_| rng.u64(..rows as u64)).collect();
    positions.sort_unstable();
    positions.dedup();
    positions
}

/// `len` random values of any type.
pub fn random_array(rng: &mut Rng, field: &Field, len: usize) -> ArrayRef {
    let null_share = if field.is_nullable() { [0.0, 0.02, 0.5, 1.0][rng.usize(..4)] } else { 0.0 };
    let nulls = NullBuffer::from_iter((0..len).map(|_| rng.f64() >= null_share));
    let mut lengths = || {
        let longest = [1, 3, 20][rng.usize(..3)];
        OffsetBuffer::<i32>::from_lengths(
            nulls.iter().map(|valid| if valid { rng.usize(..=longest) } else { 0 }),
        )
    };
    match field.data_type() {
        DataType::Struct(fields) => {
            let children = fields.iter().map(|field| random_array(rng, field, len)).collect();
            Arc::new(StructArray::new(fields.clone(), children, Some(nulls)))
        }
        DataType::List(element) => {
            let offsets = lengths();
            let values = random_array(rng, element, offsets[len] as usize);
            Arc::new(ListArray::new(element.clone(), offsets, values, Some(nulls)))
        }
        DataType::Map(entry, _) => {
            let offsets = lengths();
            let entries = random_array(rng, entry, offsets[len] as usize).as_struct().clone();
            Arc::new(MapArray::new(entry.clone(), offsets, entries, Some(nulls), false))
        }
        primitive => {
            let values = random_values(rng, primitive, len).to_data().into_builder();
            make_array(values.nulls(Some(nulls)).build().unwrap())
        }
    }
}

fn random_values(rng: &mut Rng, data_type: &DataType, len: usize) -> ArrayRef {
    let bits = [2, 9, 31, 64][rng.usize(..4)];
    let numbers: Vec<i64> = (0..len).map(|_| rng.i64(..) >> (64 - bits)).collect();
    let each = numbers.iter();
    let natural: ArrayRef = match data_type {
        DataType::Boolean => Arc::new(BooleanArray::from_iter(each.map(|n| Some(n % 2 == 0)))),
        DataType::Int32 | DataType::Date32 => {
            Arc::new(Int32Array::from_iter_values(each.map(|&n| n as i32)))
        }
        DataType::Utf8 | DataType::LargeBinary => {
            let text = |n: &i64| format!("é{n}").repeat(n.rem_euclid(3) as usize);
            Arc::new(StringArray::from_iter_values(each.map(text)))
        }
        &DataType::FixedSizeBinary(width) => {
            let bytes = each.flat_map(|n| n.to_le_bytes().into_iter().cycle().take(width as usize));
            Arc::new(FixedSizeBinaryArray::new(width, bytes.collect::<Vec<u8>>().into(), None))
        }
        &DataType::Decimal128(precision, _) => {
            let unscaled = each.map(|&n| i128::from(n) * 977 % 10i128.pow(precision.into()));
            Arc::new(Decimal128Array::from_iter_values(unscaled).with_data_type(data_type.clone()))
        }
        _ => Arc::new(Int64Array::from(numbers)),
    };
    cast(&natural, data_type).unwrap()
}
