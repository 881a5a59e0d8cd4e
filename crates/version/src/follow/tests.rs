use std::collections::BTreeMap;

use iceberg::spec::{
    FormatVersion, ListType, NestedField, PrimitiveType, SortOrder, TableMetadataBuilder,
    UnboundPartitionSpec,
};
use lakepin_segment::vector::Metric;

use super::*;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];
/// A list's element has the id of the list and this much more.
const TO_ELEMENT: i32 = 3;

fn schema_of(columns: &BTreeMap<i32, &str>) -> Schema {
    let vector = |(&id, name): (&i32, &&str)| {
        let element = NestedField::list_element(id + TO_ELEMENT, PrimitiveType::Float.into(), true);
        NestedField::optional(id, *name, Type::List(ListType::new(element.into()))).into()
    };
    Schema::builder().with_fields(columns.iter().map(vector)).build().unwrap()
}

fn table_of(schema: Schema) -> TableMetadata {
    let (spec, order) = (UnboundPartitionSpec::default(), SortOrder::unsorted_order());
    let (location, format) = ("s3://lake/table".into(), FormatVersion::V2);
    let builder = TableMetadataBuilder::new(schema, spec, order, location, format, [].into());
    builder.unwrap().build().unwrap().metadata
}

fn definition_of(columns: &BTreeMap<i32, &str>) -> Definition {
    let vectors =
        columns.keys().zip(METRICS).map(|(&field, metric)| VectorColumn { field, metric });
    serde_json::from_value(serde_json::json!({
        "id": lakepin_blocks::ObjectId::random(),
        "columns": Columns { vectors: vectors.collect(), ..Columns::default() },
        "names": columns,
        "location": "s3://lake/_lakepin/table/index",
        "since": {"last_sequence_number": 0, "last_commit_ms": 0},
    }))
    .unwrap()
}

/// The table as an expiry leaves it that keeps a snapshot of the schema `kept`.
fn expired(table: &TableMetadata, kept: &Schema) -> TableMetadata {
    let schemas = [kept, table.current_schema()].into_iter().unique_by(|it| it.schema_id());
    let mut json = serde_json::to_value(table).unwrap();
    json["schemas"] = serde_json::json!(schemas.collect_vec());
    serde_json::from_value(json).unwrap()
}

/// Columns are dropped, added and renamed at random. A planner sees only some of those schemas, and
/// expiry removes some that it has seen.
#[test]
fn no_change_of_the_schema_changes_a_metric_or_the_columns_of_a_kept_snapshot() {
    for seed in 0..2000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut columns: BTreeMap<i32, &str> = (1..=3).zip(NAMES).collect();
        let mut definition = definition_of(&columns);
        let mut table = table_of(schema_of(&columns));
        let mut indexed = definition.columns.clone();
        let mut kept = (table.current_schema().clone(), indexed.clone());
        for step in 0..10 {
            let column = random.choice(columns.keys().copied().collect_vec());
            let free = NAMES.into_iter().filter(|name| !columns.values().contains(name));
            match (random.u8(..3), column, random.choice(free.collect_vec())) {
                (0, Some(column), _) if columns.len() > 1 => columns.remove(&column),
                (1, Some(column), Some(name)) => columns.insert(column, name),
                (_, _, Some(name)) => columns.insert(table.last_column_id() + 1, name),
                _ => continue,
            };
            let builder = table.into_builder(None).add_current_schema(schema_of(&columns));
            table = builder.unwrap().build().unwrap().metadata;
            let now = definition.columns_in(&table, table.current_schema());
            for (old, new) in indexed.vectors.iter().cartesian_product(&now.vectors) {
                assert!(old.field != new.field || old == new, "seed {seed}, step {step}: {new:?}");
            }
            assert_eq!(definition.columns_in(&table, &kept.0), kept.1, "seed {seed}, step {step}");
            indexed = now;
            if random.u8(..4) == 0 {
                kept = (table.current_schema().clone(), indexed.clone());
            }
            if random.bool() {
                definition.note_columns(&table);
                if random.bool() {
                    table = expired(&table, &kept.0);
                }
            }
        }
    }
}
