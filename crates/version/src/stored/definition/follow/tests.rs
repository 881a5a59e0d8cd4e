use std::collections::BTreeMap;

use iceberg::spec::{
    FormatVersion, ListType, NestedField, PrimitiveType, SortOrder, TableMetadataBuilder,
    UnboundPartitionSpec,
};
use lakepin_lake::Snapshot;
use lakepin_segment::vector::Metric;

use super::*;

const NAMES: [&str; 4] = ["a", "b", "c", "d"];
const METRICS: [Metric; 3] = [Metric::Cosine, Metric::L2, Metric::Dot];
/// A list's element has the id of the list and this much more.
const TO_ELEMENT: i32 = 3;

/// A table as a writer has built it, and as it is read.
#[derive(Clone)]
struct Built(iceberg::spec::TableMetadata, TableMetadata);

impl Built {
    fn new(table: iceberg::spec::TableMetadata) -> Self {
        let read = TableMetadata::parse("table", &serde_json::to_vec(&table).unwrap(), None);
        Self(table, read.unwrap())
    }
}

impl std::ops::Deref for Built {
    type Target = TableMetadata;

    fn deref(&self) -> &TableMetadata {
        &self.1
    }
}

fn schema_of(columns: &BTreeMap<i32, &str>) -> Schema {
    let vector = |(&id, name): (&i32, &&str)| {
        let element = NestedField::list_element(id + TO_ELEMENT, PrimitiveType::Float.into(), true);
        NestedField::optional(id, *name, Type::List(ListType::new(element.into()))).into()
    };
    Schema::builder().with_fields(columns.iter().map(vector)).build().unwrap()
}

fn table_of(schema: Schema) -> Built {
    let (spec, order) = (UnboundPartitionSpec::default(), SortOrder::unsorted_order());
    let (location, format) = ("s3://lake/table".into(), FormatVersion::V2);
    let builder = TableMetadataBuilder::new(schema, spec, order, location, format, [].into());
    Built::new(builder.unwrap().build().unwrap().metadata)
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

/// These tables have no snapshots, so time 0 is before all notes, and any other is after them.
fn snapshot_at(timestamp_ms: i64) -> Snapshot {
    let mut json = serde_json::to_value(table_of(schema_of(&OLD.into())).0).unwrap();
    json["snapshots"] =
        serde_json::json!([{"snapshot-id": 1, "timestamp-ms": timestamp_ms, "manifest-list": ""}]);
    let table = TableMetadata::parse("table", json.to_string().as_bytes(), None).unwrap();
    table.snapshot_by_id(1).unwrap().clone()
}

/// The table as an expiry leaves it that keeps a snapshot of the schema `kept`.
fn expired(table: &Built, kept: &Schema) -> Built {
    let schemas = [kept, table.current_schema()].into_iter().unique_by(|it| it.schema_id());
    let mut json = serde_json::to_value(&table.0).unwrap();
    json["schemas"] = serde_json::json!(schemas.collect_vec());
    Built::new(serde_json::from_value(json).unwrap())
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
        let mut kept =
            (table.current_schema().clone(), indexed.clone(), definition.stand_ins.clone());
        let mut seen = indexed.fields();
        for step in 0..10 {
            let column = random.choice(columns.keys().copied().collect_vec());
            let free = NAMES.into_iter().filter(|name| !columns.values().contains(name));
            match (random.u8(..3), column, random.choice(free.collect_vec())) {
                (0, Some(column), _) if columns.len() > 1 => columns.remove(&column),
                (1, Some(column), Some(name)) => columns.insert(column, name),
                (_, _, Some(name)) => columns.insert(table.last_column_id() + 1, name),
                _ => continue,
            };
            let builder = table.0.into_builder(None).add_current_schema(schema_of(&columns));
            table = Built::new(builder.unwrap().build().unwrap().metadata);
            let now = definition.columns_in(&table, table.current_schema());
            for (old, new) in indexed.vectors.iter().cartesian_product(&now.vectors) {
                assert!(old.field != new.field || old == new, "seed {seed}, step {step}: {new:?}");
            }
            let mut then = definition.clone();
            then.stand_ins.clone_from(&kept.2);
            assert_eq!(then.columns_in(&table, &kept.0), kept.1, "seed {seed}, step {step}");
            let has_left = |it: &i32| columns.contains_key(it) && !now.fields().contains(it);
            assert!(!seen.iter().any(has_left), "seed {seed}, step {step}");
            indexed = now;
            if random.u8(..4) == 0 {
                kept =
                    (table.current_schema().clone(), indexed.clone(), definition.stand_ins.clone());
            }
            if random.bool() {
                definition.note_columns(&table);
                seen = indexed.fields();
                if random.bool() {
                    table = expired(&table, &kept.0);
                }
            }
        }
    }
}

fn with_columns(table: Built, columns: &[(i32, &str)]) -> Built {
    let schema = schema_of(&columns.iter().copied().collect());
    Built::new(
        table.0.into_builder(None).add_current_schema(schema).unwrap().build().unwrap().metadata,
    )
}

fn indexed(definition: &Definition, table: &TableMetadata) -> Vec<i32> {
    definition.columns_in(table, table.current_schema()).fields()
}

const OLD: [(i32, &str); 3] = [(1, "a"), (2, "b"), (3, "c")];

/// A table of the `OLD` columns that gets each of the sets of `further` ones in turn.
fn grown(further: &[&[(i32, &str)]]) -> Built {
    let grow = |table, more: &&[_]| with_columns(table, &[&OLD[..], more].concat());
    further.iter().fold(table_of(schema_of(&OLD.into())), grow)
}

fn declared_in(table: &TableMetadata, columns: &[(i32, &str)]) -> Definition {
    let mut definition = definition_of(&columns.iter().copied().collect());
    definition.note_births(table);
    definition
}

/// The indexed fields, once a backup from before the indexed `d` has got `other`, and `d` again.
fn indexed_after_a_restore(is_seen: bool, before: &TableMetadata) -> Vec<i32> {
    let mut definition = declared_in(before, &[(7, "d")]);
    if is_seen {
        definition.note_columns(&grown(&[]));
    }
    let table = grown(&[&[(7, "other"), (11, "d")]]);
    let unnoted = indexed(&definition, &table);
    definition.note_columns(&table);
    assert_eq!(indexed(&definition, &table), unnoted);
    unnoted
}

#[test]
fn an_id_that_a_restore_gives_out_again_is_not_taken_for_the_indexed_column() {
    let before = grown(&[&[(7, "d")]]);
    assert_eq!(indexed_after_a_restore(true, &expired(&before, before.current_schema())), [11]);
}

#[test]
fn nor_is_it_if_no_planner_saw_the_restored_table_before_that() {
    assert_eq!(indexed_after_a_restore(false, &grown(&[&[(7, "d")]])), [11]);
    let renamed = with_columns(grown(&[]), &[(1, "z"), OLD[1], OLD[2]]);
    let later = with_columns(renamed, &[(1, "z"), (7, "d")]);
    assert_eq!(indexed_after_a_restore(false, &later), [11]);
}

#[test]
fn nor_if_the_schema_from_before_the_column_had_expired_too() {
    let before = grown(&[&[(7, "d")]]);
    let before = expired(&before, before.current_schema());
    assert_eq!(indexed_after_a_restore(false, &before), [0; 0]);
}

#[test]
fn a_rename_that_left_no_trace_is_in_doubt_unless_the_table_began_with_the_column() {
    let before = grown(&[&[(7, "d")]]);
    let definition = declared_in(&before, &[(1, "a"), (7, "d")]);
    let table = with_columns(before, &[(1, "z"), (7, "e"), (11, "d")]);
    let table = expired(&table, table.current_schema());
    assert_eq!(indexed(&definition, &table), [1]);
    assert_eq!(definition.missing_columns(&table), ["d"]);
    let (wanted, dropped) = ([(1, "z"), (7, "e")], definition.dropped_columns(&table));
    let altered = declared_in(&table, &wanted).inheriting(&definition, &dropped, &table);
    assert_eq!(indexed(&altered, &table), [1, 7]);
}

#[test]
fn no_rename_voids_an_id_although_a_restore_undoes_it_or_its_schema_expires() {
    let (added, renamed) = (&[(7, "x")][..], &[(7, "d")][..]);
    let definition = declared_in(&grown(&[added, renamed]), renamed);
    let again = grown(&[added, renamed, &[(7, "e"), (11, "d")]]);
    let cleaned = expired(&again, again.schema_by_id(1).unwrap());
    for table in [grown(&[added]), grown(&[added, &[(7, "y")]]), again, cleaned] {
        assert_eq!(indexed(&definition, &table), [7]);
    }

    // With only the first schema and the last, a restore and two new columns leave the same table.
    let again = grown(&[added, renamed, &[(7, "e"), (11, "d")]]);
    let bare = expired(&again, again.schema_by_id(0).unwrap());
    assert_eq!(indexed(&definition, &bare), [0; 0]);
    assert_eq!(definition.missing_columns(&bare), ["d"]);
}

#[test]
fn a_column_that_was_added_again_and_has_swapped_its_name_is_followed() {
    let steps: [&[_]; 5] = [
        &[(1, "a")],
        &[(1, "a"), (7, "b")],
        &[(1, "b"), (7, "a")],
        &[(1, "b")],
        &[(1, "b"), (11, "a")],
    ];
    let (definition, table) = evolved(&[], &[(1, "a"), (2, "b")], &steps);
    assert_eq!(indexed(&definition, &table), [1, 11]);
}

/// A table of `a`, `b` and `c` that goes through `before`, gets an index of `declared`, and goes
/// through `after`.
fn evolved(
    before: &[&[(i32, &str)]],
    declared: &[(i32, &str)],
    after: &[&[(i32, &str)]],
) -> (Definition, Built) {
    let table = table_of(schema_of(&[(1, "a"), (2, "b"), (3, "c")].into()));
    let mut table = before.iter().fold(table, |table, columns| with_columns(table, columns));
    let mut definition = definition_of(&declared.iter().copied().collect());
    for columns in after {
        table = with_columns(table, columns);
        definition.note_columns(&table);
    }
    (definition, table)
}

#[test]
fn what_came_before_a_column_was_declared_gives_it_no_heir() {
    let (renamed, both) = (&[(1, "old")][..], &[(1, "old"), (7, "a")][..]);
    let (definition, table) = evolved(&[renamed, both], &[(7, "a")], &[renamed]);
    assert_eq!(indexed(&definition, &table), [0; 0]);

    let after: [&[_]; 3] = [&[(3, "c")], &[(3, "c"), (7, "b")], &[(3, "c"), (7, "b"), (11, "a")]];
    let (definition, table) = evolved(&[&[(2, "a"), (3, "c")]], &[(2, "a")], &after);
    assert_eq!(indexed(&definition, &table), [11]);
}

#[test]
fn a_name_counts_although_its_schema_has_an_earlier_id() {
    let (first, third) = (&[(1, "a"), (2, "b"), (3, "c")][..], (3, "c"));
    let replaced = &[(1, "old"), (2, "b"), third, (7, "a")][..];
    let (definition, table) = evolved(&[replaced], &[(7, "a")], &[first]);
    assert_eq!(indexed(&definition, &table), [1]);

    let after = [first, &[third], &[third, (7, "a")]];
    let (definition, table) = evolved(&[&[(1, "d"), (2, "b"), third]], &[(1, "d")], &after);
    assert_eq!(indexed(&definition, &table), [7]);
}

#[test]
fn an_alter_leaves_an_older_schema_its_default_column() {
    let swapped: &[&[_]] = &[&[(2, "a")]];
    let added_again: &[&[_]] = &[&[(3, "c")], &[(3, "c"), (7, "b")]];
    for (declared, after, present) in [
        (&[(1, "a")][..], swapped, (2, "a")),
        (&[(1, "a"), (2, "b")][..], added_again, (7, "b")),
        (&[(1, "a"), (2, "b")][..], &[&[(1, "b")]], (1, "b")),
    ] {
        let (earlier, table) = evolved(&[], declared, after);
        let dropped = earlier.dropped_columns(&table);
        let altered = definition_of(&[present].into()).inheriting(&earlier, &dropped, &table);
        assert_eq!(indexed(&altered, &table), [present.0]);
        assert_eq!(altered.columns_in(&table, table.schema_by_id(0).unwrap()).fields(), [1, 2]);
    }
}

#[test]
fn a_column_that_has_taken_an_indexed_ones_name_stays_indexed_when_it_is_renamed_back() {
    let after: [&[_]; 3] = [&[(2, "b")], &[(2, "a")], &[(2, "b")]];
    let (definition, table) = evolved(&[], &[(1, "a")], &after);
    assert_eq!(indexed(&definition, &table), [2]);
    let schema = table.current_schema();
    let columns_at =
        |ms| definition.as_of(&table, &snapshot_at(ms)).columns_in(&table, schema).fields();
    assert_eq!((columns_at(0), columns_at(1)), (vec![], vec![2]));
    assert_eq!(indexed(&definition, &with_columns(expired(&table, schema), &[(2, "c")])), [2]);
}

#[test]
fn a_column_is_reported_missing_if_its_last_name_came_and_went_unseen() {
    let (first, third) = (&[(1, "a"), (2, "b"), (3, "c")][..], (3, "c"));
    let unseen = [&[(1, "d"), (2, "b"), third], first, &[third], &[third, (7, "a")]];
    let (definition, table) = evolved(&unseen, &[(1, "d")], &[]);
    assert_eq!(indexed(&definition, &table), [0; 0]);
    assert_eq!(definition.missing_columns(&table), ["d"]);
}

#[test]
fn an_alter_can_add_the_column_that_has_got_a_void_id() {
    let (mut definition, backup) = evolved(&[], &[(7, "d")], &[]);
    definition.note_columns(&backup);
    let table = with_columns(backup, &[(7, "other")]);
    let dropped = definition.dropped_columns(&table);
    let altered = definition_of(&[(7, "other")].into()).inheriting(&definition, &dropped, &table);
    assert!(!definition.is_like(&altered));
    assert_eq!(indexed(&altered, &table), [7]);
}

#[test]
fn an_alter_leaves_a_column_whose_id_is_void() {
    let (mut definition, backup) = evolved(&[], &[(1, "a"), (7, "d")], &[]);
    definition.note_columns(&backup);
    let table = with_columns(backup, &[(1, "a"), (7, "other")]);
    let dropped = definition.dropped_columns(&table);
    let altered = definition_of(&[(1, "a")].into()).inheriting(&definition, &dropped, &table);
    let table = with_columns(table, &[(1, "a"), (7, "other"), (11, "d")]);
    assert_eq!(indexed(&definition, &table), [1, 11]);
    assert_eq!(indexed(&altered, &table), [1, 11]);
}

#[test]
fn a_void_id_may_be_indexed_beside_the_column_that_had_it() {
    let definition = declared_in(&grown(&[&[(7, "d")]]), &[(7, "d")]);
    let table = grown(&[&[(7, "other")]]);
    let dropped = definition.dropped_columns(&table);
    let altered = declared_in(&table, &[(7, "other")]).inheriting(&definition, &dropped, &table);
    assert_eq!(indexed(&altered, &table), [7]);
    let table = grown(&[&[(7, "other")], &[(7, "other"), (11, "d")]]);
    assert_eq!(indexed(&altered, &table), [7, 11]);
    let twice_restored = grown(&[&[(7, "d"), (11, "other")]]);
    assert_eq!(indexed(&altered, &twice_restored), [11, 7]);
}

#[test]
fn a_column_whose_declared_name_is_unknown_is_followed_by_its_id() {
    let table = grown(&[&[(7, "d")]]);
    let mut definition = declared_in(&table, &[(1, "a"), (7, "d")]);
    (definition.names, definition.births) = Default::default();
    assert_eq!(indexed(&definition, &table), [1, 7]);
}
