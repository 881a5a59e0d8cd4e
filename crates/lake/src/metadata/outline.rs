//! Parses a table's outline, also where it is valid but the `iceberg` crate refuses it.

pub(crate) use iceberg::spec::TableMetadata as Outline;
use iceberg::spec::Transform;
use serde_json::{Map, Value, json};

use crate::defaults::has_unwritable_write_default;
use crate::{Error, Result};

/// All that the crate says of any field that is missing or has the wrong shape.
const SHAPELESS: &str = "untagged enum";

type JsonObject = Map<String, Value>;

pub(super) fn parse(location: &str, json: &[u8]) -> Result<Outline> {
    let cause = match serde_json::from_slice(json) {
        Ok(table) if !has_unwritable_write_default(&table) => return Ok(table),
        Ok(_) => "a column's write default is not supported".to_owned(),
        Err(cause) => cause.to_string(),
    };
    let simplified = simplified(json);
    let parsed =
        simplified.as_ref().and_then(|table| serde_json::from_value(table.clone().into()).ok());
    parsed.ok_or_else(|| {
        let flaw = simplified.filter(|_| cause.contains(SHAPELESS)).and_then(|table| flaw(&table));
        Error::unreadable(location, flaw.unwrap_or(cause))
    })
}

/// Leaves out what only writers need, and puts the rest in terms that the crate knows.
fn simplified(json: &[u8]) -> Option<JsonObject> {
    let mut table: JsonObject = serde_json::from_slice(json).ok()?;
    lift_to_version_3(&mut table);
    sort_logs(&mut table);
    objects(&mut table, "schemas").for_each(simplify_type);
    for spec in objects(&mut table, "partition-specs") {
        objects(spec, "fields").for_each(simplify_partition_field);
    }
    // The crate binds the default spec to the schema, which may have lost a void field's source.
    if let Some(Value::Array(specs)) = table.get_mut("partition-specs") {
        specs.push(json!({"spec-id": i32::MAX, "fields": []}));
        table.insert("default-spec-id".into(), i32::MAX.into());
    }
    table.insert("sort-orders".into(), json!([]));
    table.insert("default-sort-order-id".into(), 0.into());
    Some(table)
}

/// PyIceberg gives columns initial defaults in earlier versions as well. Version 3 holds all of
/// those, but for the fields that only the first writers of version 1 had.
fn lift_to_version_3(table: &mut JsonObject) {
    let has_lists = ["schemas", "current-schema-id", "partition-specs"];
    match table.get("format-version").and_then(Value::as_u64) {
        Some(1) if has_lists.iter().all(|key| table.contains_key(*key)) => {
            table.entry("table-uuid").or_insert(json!(uuid::Uuid::nil()));
            table.entry("last-partition-id").or_insert(0.into());
            table.insert("last-sequence-number".into(), 0.into());
        }
        Some(2) => {}
        _ => return,
    }
    table.insert("format-version".into(), 3.into());
    table.insert("next-row-id".into(), 0.into());
}

/// The times of a log run backwards after a slow transaction, or by a writer's slow clock.
fn sort_logs(table: &mut JsonObject) {
    for log in ["snapshot-log", "metadata-log"] {
        let entries = objects(table, log).filter_map(|entry| entry.get_mut("timestamp-ms"));
        let (places, mut times): (Vec<_>, Vec<_>) =
            entries.filter_map(|time| time.as_i64().map(|ms| (time, ms))).unzip();
        level(times.iter_mut());
        places.into_iter().zip(&times).for_each(|(time, ms)| *time = (*ms).into());
        let last_ms = times.last().copied();
        if let Some(updated) = table.get_mut("last-updated-ms")
            && updated.as_i64().is_some_and(|updated_ms| Some(updated_ms) < last_ms)
        {
            *updated = last_ms.into();
        }
    }
}

/// Leaves none of some `times` later than the next.
pub(super) fn level<'a>(times: impl DoubleEndedIterator<Item = &'a mut i64>) {
    let mut next = i64::MAX;
    for time in times.rev() {
        next = next.min(*time);
        *time = next;
    }
}

/// Which part of `table` has the wrong shape. The crate does not say, so this tries each part in an
/// otherwise sound table.
fn flaw(table: &JsonObject) -> Option<String> {
    let sound = json!({
        "format-version": 3, "table-uuid": uuid::Uuid::nil(), "location": "/",
        "last-sequence-number": 0, "last-updated-ms": 0, "last-column-id": 0, "next-row-id": 0,
        "current-schema-id": 0, "schemas": [], "default-spec-id": 0, "partition-specs": [],
        "last-partition-id": 0, "default-sort-order-id": 0, "sort-orders": [],
    });
    let is_flawed = |key: &str, part: &Value| {
        let mut trial = sound.clone();
        trial[key] = part.clone();
        serde_json::from_value::<Outline>(trial).is_err_and(|e| e.to_string().contains(SHAPELESS))
    };
    let version = table.get("format-version").unwrap_or(&Value::Null);
    if !matches!(version.as_u64(), Some(1..=3)) {
        return Some(format!("its format-version is {version}, and only 1 to 3 are supported"));
    }
    let flawed = table.iter().find(|(key, part)| *key != "format-version" && is_flawed(key, part));
    let Some((key, part)) = flawed else {
        let missing = sound.as_object()?.keys().find(|key| !table.contains_key(*key))?;
        return Some(format!("it lacks the field {missing}"));
    };
    let mut items = part.as_array().into_iter().flatten().enumerate();
    let Some((position, item)) = items.find(|(_, item)| is_flawed(key, &json!([item]))) else {
        return Some(format!("its field {key} is not valid"));
    };
    let mut columns = item["fields"].as_array().into_iter().flatten().filter(|_| key == "schemas");
    let alone = |column| json!([{"type": "struct", "schema-id": 0, "fields": [column]}]);
    Some(match columns.find(|column| is_flawed(key, &alone(*column))) {
        Some(column) => {
            format!("column {} of type {} is not supported", column["name"], column["type"])
        }
        None => format!("{key}[{position}] is not valid"),
    })
}

fn objects<'a>(parent: &'a mut JsonObject, key: &str) -> impl Iterator<Item = &'a mut JsonObject> {
    let items = parent.get_mut(key).and_then(Value::as_array_mut).into_iter().flatten();
    items.filter_map(Value::as_object_mut)
}

/// Takes a nested type or a field. Shapes are stored as WKB, and no file stores an `unknown`.
fn simplify_type(parent: &mut JsonObject) {
    parent.remove("write-default");
    objects(parent, "fields").for_each(simplify_type);
    for key in ["type", "element", "key", "value"] {
        match parent.get_mut(key) {
            Some(Value::Object(nested)) => simplify_type(nested),
            Some(Value::String(name))
                if matches!(name.split('(').next(), Some("geometry" | "geography" | "unknown")) =>
            {
                *name = "binary".into();
            }
            _ => {}
        }
    }
}

/// Readers must ignore transforms that they do not know, such as those of several columns.
fn simplify_partition_field(field: &mut JsonObject) {
    let sources = field.remove("source-ids").unwrap_or_default();
    field.entry("source-id").or_insert_with(|| sources[0].clone());
    let transform = field.get("transform").and_then(Value::as_str).unwrap_or_default();
    if transform.parse::<Transform>().is_err() || !sources[1].is_null() {
        field.insert("transform".into(), "unknown".into());
    }
}

/// Whether the table's property of this `name` has this `value`, in any case.
pub(crate) fn property_is(table: &Outline, name: &str, value: &str) -> bool {
    table.properties().get(name).is_some_and(|found| found.eq_ignore_ascii_case(value))
}
