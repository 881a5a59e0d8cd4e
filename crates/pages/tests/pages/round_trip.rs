//! Random schemas, rows and writer settings.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field};
use fastrand::Rng;
use iceberg::spec::{ListType, MapType, NestedField, PrimitiveType, Schema, StructType, Type};
use lakepin_pages::{Fetcher, PlannedScan, Projection, Scan, ScanOptions};
use parquet::arrow::ArrowSchemaConverter;
use parquet::basic::{Compression, Encoding, Type as Physical};
use parquet::file::properties::{WriterProperties, WriterVersion};

use crate::support::*;

fn random_field(rng: &mut Rng, next_id: &mut i32, name: &str, depth: u32) -> NestedField {
    use PrimitiveType::*;
    *next_id += 1;
    let id = *next_id;
    let mut child = |rng: &mut Rng, name: &str| random_field(rng, next_id, name, depth + 1);
    let field_type = match if depth < 3 { rng.u8(..7) } else { 7 } {
        0 | 1 => Type::List(ListType::new(child(rng, "element").into())),
        2 => Type::Struct(StructType::new(vec![child(rng, "a").into(), child(rng, "b").into()])),
        3 => {
            let value = child(rng, "value");
            let key = NestedField::map_key_element(id + 10_000, Type::Primitive(String));
            Type::Map(MapType::new(key.into(), value.into()))
        }
        _ => {
            let decimal = Decimal { precision: [5, 15, 30][rng.usize(..3)], scale: 2 };
            let numbers = [Boolean, Int, Long, Float, Double, decimal];
            let times = [Date, Time, Timestamp, Timestamptz, TimestampNs, TimestamptzNs];
            let all = [&numbers[..], &times, &[String, String, Uuid, Fixed(3), Binary]].concat();
            Type::Primitive(rng.choice(all).unwrap())
        }
    };
    NestedField::new(id, name, field_type, rng.u8(..4) == 0)
}

pub fn random_table(rng: &mut Rng, rows: usize) -> (Schema, RecordBatch) {
    let mut next_id = 0;
    let fields: Vec<_> =
        (0..4).map(|i| random_field(rng, &mut next_id, &format!("c{i}"), 0).into()).collect();
    let schema = Schema::builder().with_fields(fields).build().unwrap();
    let unmarked = iceberg::arrow::schema_to_arrow_schema(&schema).unwrap();
    let fields: Vec<_> = unmarked.fields().iter().map(|field| with_uuids(field, &schema)).collect();
    let arrow = Arc::new(arrow::datatypes::Schema::new(fields));
    let columns = arrow.fields().iter().map(|field| random_array(rng, field, rows)).collect();
    (schema, RecordBatch::try_new(arrow, columns).unwrap())
}

/// `field` with Arrow's extension type on each UUID.
fn with_uuids(field: &Field, schema: &Schema) -> Arc<Field> {
    let child = |field: &Arc<Field>| with_uuids(field, schema);
    let mut marked = field.clone().with_data_type(match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(child).collect()),
        DataType::List(element) => DataType::List(child(element)),
        DataType::Map(entries, sorted) => DataType::Map(child(entries), *sorted),
        scalar => scalar.clone(),
    });
    let id = field.metadata().get(parquet::arrow::PARQUET_FIELD_ID_META_KEY);
    let declared = id.and_then(|id| schema.field_by_id(id.parse().unwrap()));
    if declared.is_some_and(|it| it.field_type.to_string() == "uuid") {
        marked.metadata_mut().insert("ARROW:extension:name".into(), "arrow.uuid".into());
    }
    Arc::new(marked)
}

pub fn random_properties(rng: &mut Rng, batch: &RecordBatch) -> WriterProperties {
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::ZSTD(Default::default()),
    ];
    let mut properties = WriterProperties::builder()
        .set_writer_version(
            rng.choice([WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0]).unwrap(),
        )
        .set_compression(rng.choice(codecs).unwrap())
        .set_dictionary_enabled(rng.bool())
        .set_dictionary_page_size_limit(rng.usize(50..5000))
        .set_write_page_header_statistics(rng.bool())
        .set_write_batch_size(rng.usize(1..100))
        .set_data_page_size_limit(rng.usize(50..5000))
        .set_max_row_group_row_count(Some(
            rng.usize(batch.num_rows() / 4 + 1..batch.num_rows() * 2 + 2),
        ));
    for column in ArrowSchemaConverter::new().convert(&batch.schema()).unwrap().columns() {
        use Encoding::*;
        let encodings: &[Encoding] = match column.physical_type() {
            Physical::BOOLEAN => &[PLAIN, RLE],
            Physical::INT32 | Physical::INT64 => &[PLAIN, DELTA_BINARY_PACKED, BYTE_STREAM_SPLIT],
            Physical::BYTE_ARRAY => &[PLAIN, DELTA_BYTE_ARRAY, DELTA_LENGTH_BYTE_ARRAY],
            Physical::FIXED_LEN_BYTE_ARRAY => &[PLAIN, DELTA_BYTE_ARRAY, BYTE_STREAM_SPLIT],
            _ => &[PLAIN, BYTE_STREAM_SPLIT],
        };
        properties =
            properties.set_column_encoding(column.path().clone(), *rng.choice(encodings).unwrap());
    }
    properties.build()
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_and_fetches_give_what_was_written() {
    for seed in 0..300 {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let rows = rng.usize(1..700);
        let (schema, batch) = random_table(rng, rows);
        let file = TestFile::write(&batch, random_properties(rng, &batch)).await;
        let projection = every_field(&schema);
        file.check(&projection, batch.columns()).await;

        // A map from a scan of part of one column serves all rows of all columns.
        let (start, len) = (rng.usize(..rows), rng.usize(..rows));
        let part = Some(start as u64..(start + len) as u64);
        let expected = without_ids(batch.slice(start, len.min(rows - start)).columns());
        let first = Projection::new(&schema, &[1], None).unwrap();
        let (scanned, map) = file.scan(&first, part.clone()).await.unwrap();
        assert_eq!(scanned.column(0), &expected[0]);
        let fetcher = Fetcher::new(Arc::<UnboundedCache>::default());
        for count in [1, 5, 40, 5, 0] {
            let positions = random_positions(rng, rows, count);
            let cost =
                file.check_fetch(&fetcher, &map, (&projection, batch.columns()), &positions).await;
            assert!(cost.waves <= 1);
        }

        for page_map in [None, Some(map)] {
            let options = ScanOptions { rows: part.clone(), map_pages: false, page_map };
            let mut scan =
                Scan::open(&file.source, &projection, &file.facts, options).await.unwrap();
            assert_eq!(drain(&mut scan, &projection).await.unwrap().columns(), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_with_a_page_map_reads_only_its_own_part_of_a_row_group() {
    let rng = &mut Rng::with_seed(1);
    let rows: Vec<_> = (0..10_000).map(|_| Some(random_vector(rng, 16))).collect();
    let (schema, batch) = table(vec![vectors(&rows)]);
    let properties = WriterProperties::builder().set_dictionary_enabled(false);
    let properties = properties.set_write_batch_size(100).set_data_page_row_count_limit(100);
    let (file, projection) =
        (TestFile::write(&batch, properties.build()).await, every_field(&schema));
    let (_, map) = file.scan(&projection, None).await.unwrap();
    let options = ScanOptions { rows: Some(8_050..9_050), map_pages: false, page_map: Some(map) };
    let planned = PlannedScan::new(&file.source, &projection, &file.facts, options).await.unwrap();
    assert!(planned.bytes_ahead() < file.source.size / 8);
    let scanned = drain(&mut planned.start().unwrap(), &projection).await.unwrap();
    assert_eq!(scanned.columns(), without_ids(batch.slice(8_050, 1_000).columns()));
}

#[tokio::test]
async fn a_file_without_rows_has_an_empty_map() {
    let (schema, batch) = random_table(&mut Rng::with_seed(1), 0);
    let file = TestFile::write(&batch, WriterProperties::default()).await;
    assert_eq!(file.check(&every_field(&schema), batch.columns()).await.rows(), 0);
}
