//! Files read under later schemas, and files that other writers spell differently.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{DataType, Float32Type};
use iceberg::metadata_columns::{
    RESERVED_FIELD_ID_LAST_UPDATED_SEQUENCE_NUMBER as LAST_UPDATED,
    RESERVED_FIELD_ID_ROW_ID as ROW_ID,
};
use iceberg::spec::{NameMapping, PrimitiveLiteral};
use lakepin_pages::{Error, Fetcher, Projection};
use parquet::data_type::Int32Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::support::*;

async fn write(fields: &str, lines: &str) -> TestFile {
    TestFile::write(&rows(&schema(fields), lines), Default::default()).await
}

async fn check(file: &TestFile, fields: &str, lines: &str) {
    let schema = schema(fields);
    file.check(&every_field(&schema), rows(&schema, lines).columns()).await;
}

#[tokio::test]
async fn columns_are_found_by_id_and_promoted() {
    let file = write(
        r#"{"id": 1, "name": "notes", "required": false, "type": "string"},
           {"id": 2, "name": "label", "required": false, "type": "string"},
           {"id": 3, "name": "n", "required": true, "type": "int"},
           {"id": 4, "name": "x", "required": false, "type": "float"},
           {"id": 5, "name": "price", "required": false, "type": "decimal(5, 2)"},
           {"id": 6, "name": "day", "required": false, "type": "date"}"#,
        r#"{"notes": "a", "label": "old", "n": -7, "x": 0.5, "price": "-1.25", "day": "1969-12-31"} {"n": 8}"#,
    )
    .await;
    let later = r#"{"id": 7, "name": "label", "required": false, "type": "string"},
        {"id": 1, "name": "remarks", "required": false, "type": "string"},
        {"id": 3, "name": "n", "required": false, "type": "long"},
        {"id": 4, "name": "x", "required": false, "type": "double"},
        {"id": 5, "name": "price", "required": false, "type": "decimal(30, 2)"},
        {"id": 6, "name": "day", "required": false, "type": "timestamp"},
        {"id": 8, "name": "site", "required": true, "type": "string", "initial-default": "lab"}"#;
    let expected = r#"{"remarks": "a", "n": -7, "x": 0.5, "price": "-1.25", "day": "1969-12-31T00:00:00", "site": "lab"}
        {"n": 8, "site": "lab"}"#;
    check(&file, later, expected).await;
}

#[tokio::test]
async fn defaults_of_every_type_fill_old_files() {
    let file =
        write(r#"{"id": 1, "name": "n", "required": true, "type": "int"}"#, r#"{"n": 1} {"n": 2}"#)
            .await;
    let list = r#"{"type": "list", "element-id": 3, "element": "int", "element-required": false}"#;
    for (data_type, default) in [
        (r#""boolean""#, "true"),
        (r#""int""#, "-3"),
        (r#""long""#, "5000000000"),
        (r#""float""#, "0.1"),
        (r#""double""#, "0.1"),
        (r#""decimal(9, 2)""#, r#""-14.20""#),
        (r#""date""#, r#""2017-11-16""#),
        (r#""time""#, r#""22:31:08.123456""#),
        (r#""timestamp""#, r#""2017-11-16T22:31:08.123456""#),
        (r#""timestamptz""#, r#""2017-11-16T22:31:08.123456+00:00""#),
        (list, "[1, 2]"),
    ] {
        let field = format!(
            r#"{{"id": 2, "name": "v", "required": false, "type": {data_type}, "initial-default": {default}}}"#
        );
        check(&file, &field, &format!(r#"{{"v": {default}}}"#).repeat(2)).await;
    }
}

#[tokio::test]
async fn nested_fields_evolve() {
    let file = write(
        r#"{"id": 1, "name": "s", "required": false, "type": {"type": "struct", "fields": [
              {"id": 2, "name": "gone", "required": false, "type": "int"}]}},
           {"id": 3, "name": "l", "required": false, "type": {"type": "list", "element-id": 4,
              "element-required": false, "element": {"type": "struct", "fields": [
                {"id": 5, "name": "a", "required": false, "type": "int"},
                {"id": 6, "name": "b", "required": false, "type": "string"}]}}},
           {"id": 7, "name": "m", "required": false, "type": {"type": "map", "key-id": 8,
              "key": "string", "value-id": 9, "value-required": false, "value": "float"}}"#,
        r#"{"s": {"gone": 1}, "l": [{"a": 1, "b": "x"}, null, {}], "m": {"k": 1.5}} {"l": []}"#,
    )
    .await;
    let later = r#"{"id": 1, "name": "s", "required": false, "type": {"type": "struct", "fields": [
           {"id": 10, "name": "new", "required": false, "type": "int", "initial-default": 4}]}},
        {"id": 3, "name": "l", "required": false, "type": {"type": "list", "element-id": 4,
           "element-required": false, "element": {"type": "struct", "fields": [
             {"id": 11, "name": "a", "required": false, "type": "int"},
             {"id": 6, "name": "c", "required": false, "type": "string"}]}}},
        {"id": 7, "name": "m", "required": false, "type": {"type": "map", "key-id": 8,
           "key": "string", "value-id": 9, "value-required": false, "value": "double"}},
        {"id": 12, "name": "t", "required": false, "type": {"type": "struct", "fields": [
           {"id": 13, "name": "x", "required": false, "type": "int", "initial-default": 5}]}}"#;
    check(
        &file,
        later,
        r#"{"s": {"new": 4}, "l": [{"c": "x"}, null, {}], "m": {"k": 1.5}} {"l": []}"#,
    )
    .await;

    // A default applies only where the struct around it is there.
    let nested = Projection::new(&schema(later), &[10, 13], None).unwrap();
    assert_eq!(nested.schema().field(0).name(), "s.new");
    let expected = [vec![Some(4), None], vec![None, None]];
    file.check(&nested, &expected.map(|values| Arc::new(Int32Array::from(values)) as _)).await;

    let shapes = Projection::new(&schema(later), &[-1, -3, -12], None).unwrap();
    let expected = [vec![Some(0), None], vec![Some(3), Some(0)], vec![None, None]];
    file.check(&shapes, &expected.map(|values| Arc::new(Int32Array::from(values)) as _)).await;

    let with_default =
        later.replace(r#""type": "int"},"#, r#""type": "int", "initial-default": 2},"#);
    let in_list = Projection::new(&schema(&with_default), &[11], None).unwrap();
    let DataType::List(element) = in_list.schema().field(0).data_type() else { panic!() };
    let values = Arc::new(Int32Array::from(vec![Some(2), None, Some(2)]));
    let offsets = arrow::buffer::OffsetBuffer::from_lengths([3, 0]);
    let expected = [Arc::new(ListArray::new(element.clone(), offsets, values, None)) as _];
    file.check(&in_list, &expected).await;
    let elements = Projection::new(&schema(&with_default), &[-11], None).unwrap();
    file.check(&elements, &expected).await;

    for id in [4, 9, -4, -7, -9, -10] {
        assert!(matches!(Projection::new(&schema(later), &[id], None), Err(Error::Invalid(_))));
    }
}

#[tokio::test]
async fn partition_values_stand_in_for_missing_columns() {
    let stored = r#"{"id": 1, "name": "n", "required": true, "type": "int"}"#;
    let mut file = write(stored, r#"{"n": 1}"#).await;
    let site = PrimitiveLiteral::String("plant".into());
    let shift = PrimitiveLiteral::Int(3);
    file.facts.constants = vec![(2, Some((&site).into())), (3, Some((&shift).into())), (4, None)];
    let later = r#"{"id": 2, "name": "site", "required": false, "type": "string", "initial-default": "lab"},
        {"id": 3, "name": "shift", "required": false, "type": "long"},
        {"id": 4, "name": "arm", "required": false, "type": "int", "initial-default": 1}"#;
    check(&file, later, r#"{"site": "plant", "shift": 3}"#).await;
}

#[tokio::test]
async fn a_partition_value_goes_before_a_column_that_is_found_by_its_name() {
    let stored = Arc::new(StringArray::from(vec![Some("plant"), None])) as ArrayRef;
    let batch = RecordBatch::try_from_iter([("site", stored.clone())]).unwrap();
    let mut file = TestFile::write(&batch, Default::default()).await;
    let table = schema(r#"{"id": 1, "name": "site", "required": false, "type": "string"}"#);
    let mapping = serde_json::from_str(r#"[{"field-id": 1, "names": ["site"]}]"#).unwrap();
    let projection = Projection::new(&table, &[1], Some(&mapping)).unwrap();
    file.facts.constants = vec![(1, Some((&PrimitiveLiteral::String("lab".into())).into()))];
    file.check(&projection, &[Arc::new(StringArray::from(vec!["lab"; 2]))]).await;
    // PyIceberg records null for an imported file that has no statistics.
    file.facts.constants = vec![(1, None)];
    file.check(&projection, &[stored]).await;
}

#[tokio::test]
async fn rows_inherit_the_lineage_that_they_lack() {
    let stored = Arc::new(Int64Array::from(vec![Some(7), None])) as ArrayRef;
    let arrow =
        arrow::datatypes::Schema::new(vec![field(ROW_ID, "_row_id", DataType::Int64, true)]);
    let batch = RecordBatch::try_new(arrow.into(), vec![stored.clone()]).unwrap();
    let mut file = TestFile::write(&batch, Default::default()).await;
    let projection = Projection::new(&schema(""), &[ROW_ID, LAST_UPDATED], None).unwrap();
    file.check(&projection, &[stored, new_null_array(&DataType::Int64, 2)]).await;
    (file.facts.first_row_id, file.facts.sequence_number) = (Some(100), 9);
    file.check(
        &projection,
        &[[7, 101], [9, 9]].map(|ids| Arc::new(Int64Array::from_iter_values(ids)) as _),
    )
    .await;
}

#[tokio::test]
async fn imported_files_need_a_name_mapping() {
    let floats = [Some([Some(1.0), Some(2.0)]), None];
    let point = StructArray::try_from(vec![(
        "x",
        Arc::new(UInt32Array::from(vec![u32::MAX, 1])) as ArrayRef,
    )]);
    let batch = RecordBatch::try_from_iter([
        (
            "fixed",
            Arc::new(FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(floats, 2))
                as ArrayRef,
        ),
        ("large", Arc::new(LargeListArray::from_iter_primitive::<Float32Type, _, _>(floats))),
        ("point", Arc::new(point.unwrap())),
        ("at", Arc::new(TimestampNanosecondArray::from(vec![-1, 1500]))),
        ("ms", Arc::new(TimestampMillisecondArray::from(vec![-1, 2]))),
    ]);
    let file = TestFile::write(&batch.unwrap(), Default::default()).await;
    let list = |id| {
        format!(
            r#"{{"type": "list", "element-id": {id}, "element": "float", "element-required": false}}"#
        )
    };
    let table = schema(&format!(
        r#"{{"id": 1, "name": "a", "required": false, "type": {}}},
           {{"id": 2, "name": "b", "required": false, "type": {}}},
           {{"id": 3, "name": "p", "required": false, "type": {{"type": "struct", "fields": [
               {{"id": 4, "name": "y", "required": false, "type": "long"}}]}}}},
           {{"id": 5, "name": "at", "required": false, "type": "timestamp"}},
           {{"id": 6, "name": "ms", "required": false, "type": "timestamp"}}"#,
        list(10),
        list(11)
    ));
    let refusal = file.scan(&every_field(&table), None).await.unwrap_err();
    assert!(refusal.to_string().contains("name-mapping"), "{refusal}");
    assert!(matches!(refusal, lakepin_pages::Error::Unsupported { .. }), "{refusal}");

    let mapping: NameMapping = serde_json::from_str(
        r#"[{"field-id": 1, "names": ["a", "fixed"]}, {"field-id": 2, "names": ["large"]},
            {"field-id": 3, "names": ["point"], "fields": [{"field-id": 4, "names": ["x"]}]},
            {"field-id": 5, "names": ["at"]}, {"field-id": 6, "names": ["ms"]}]"#,
    )
    .unwrap();
    let expected = r#"{"a": [1, 2], "b": [1, 2], "p": {"y": 4294967295}, "at": -1, "ms": -1000}
        {"p": {"y": 1}, "at": 1, "ms": 2000}"#;
    let projection = Projection::new(&table, &[1, 2, 3, 5, 6], Some(&mapping)).unwrap();
    file.check(&projection, rows(&table, expected).columns()).await;
}

#[tokio::test]
async fn older_spellings_of_lists_are_lists() {
    for spelling in [
        "required group l (LIST) = 1 { repeated int32 array = 2; }",
        "required group l (LIST) = 1 { repeated group bag { required int32 item = 2; } }",
        "repeated int32 l = 1;",
    ] {
        let message = parse_message_type(&format!("message m {{ {spelling} }}")).unwrap();
        let mut writer =
            SerializedFileWriter::new(Vec::new(), message.into(), Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        column
            .typed::<Int32Type>()
            .write_batch(&[1, 2, 3], Some(&[1, 1, 0, 1]), Some(&[0, 1, 0, 0]))
            .unwrap();
        column.close().unwrap();
        group.close().unwrap();
        let file = TestFile::new(writer.into_inner().unwrap()).await;
        let list = r#"{"id": 1, "name": "l", "required": true, "type":
            {"type": "list", "element-id": 2, "element": "int", "element-required": true}}"#;
        check(&file, list, r#"{"l": [1, 2]} {"l": []} {"l": [3]}"#).await;
    }
}

#[tokio::test]
async fn a_column_of_another_type_is_refused() {
    let file =
        write(r#"{"id": 1, "name": "n", "required": true, "type": "int"}"#, r#"{"n": 1}"#).await;
    let text = schema(r#"{"id": 1, "name": "n", "required": true, "type": "string"}"#);
    let error = file.scan(&every_field(&text), None).await.unwrap_err().to_string();
    assert!(error.contains("s3://lake/a.parquet") && error.contains("column n"), "{error}");
}

/// tests/fixtures/write.py made the file, and has the same formulas.
#[tokio::test]
async fn rows_that_span_pages_and_int96_timestamps_are_right() {
    let file = TestFile::new(&include_bytes!("../fixtures/pyarrow-21.parquet")[..]).await;
    let lists = |lengths: fn(usize) -> usize| -> Vec<_> {
        let values = |row| (0..lengths(row)).map(|i| ((row * 31 + i * 7) % 509) as f32).collect();
        (0..60).map(|row| (row % 13 != 5).then(|| values(row))).collect()
    };
    // Years from 1,000 to 9,850 are beyond 64 bits of nanoseconds.
    let micros = (0..60).map(|row| (row * 150 - 970) * 31_556_952_000_000 + row);
    let (schema, batch) = table(vec![
        vectors(&lists(|_| 100)),
        Arc::new(TimestampMicrosecondArray::from_iter_values(micros)),
    ]);
    let (ragged, _) = table(vec![vectors(&[])]);
    let ragged = serde_json::to_string(&ragged).unwrap().replace(r#""id":1,"#, r#""id":3,"#);
    let ragged = (
        every_field(&serde_json::from_str(&ragged).unwrap()),
        vec![vectors(&lists(|row| row * row % 7 * (row % 10) * 3))],
    );
    for (projection, expected) in [(every_field(&schema), batch.columns().to_vec()), ragged] {
        let map = file.check(&projection, &expected).await;
        let cached = Fetcher::new(Arc::<UnboundedCache>::default());
        cached.warm(file.mapped(&map), &projection).await.unwrap();
        for position in 0..60 {
            file.check_fetch(&uncached(), &map, (&projection, &expected), &[position]).await;
            file.check_fetch(&cached, &map, (&projection, &expected), &[position]).await;
        }
    }
}
