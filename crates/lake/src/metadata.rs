//! Parses a table's metadata, also where it is valid but the `iceberg` crate refuses it.

use std::collections::BTreeMap;

use iceberg::spec::{SnapshotReference, TableMetadata, Transform};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::abridge::abridged;
use crate::defaults::has_unwritable_write_default;
use crate::{Error, Result};

/// All that the crate says of any field that is missing or has the wrong shape.
const SHAPELESS: &str = "untagged enum";

/// Branches and tags by name.
pub(crate) type Refs = BTreeMap<String, SnapshotReference>;
type JsonObject = Map<String, Value>;

/// A table's metadata and its refs, to read from and never to write back: it may be a simpler form
/// of the file's.
pub(crate) fn parse(location: &str, json: &[u8]) -> Result<(TableMetadata, Refs)> {
    let abridged = abridged(json);
    let json = abridged.as_deref().unwrap_or(json);
    Ok((parse_metadata(location, json)?, parse_refs(location, json)?))
}

fn parse_metadata(location: &str, json: &[u8]) -> Result<TableMetadata> {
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

/// The branches and tags. The `iceberg` crate cannot list them, and forgets those of version 1.
fn parse_refs(location: &str, json: &[u8]) -> Result<Refs> {
    #[derive(Deserialize)]
    struct WithRefs {
        refs: Option<Refs>,
    }
    let WithRefs { refs } =
        serde_json::from_slice(json).map_err(|cause| Error::unreadable(location, cause))?;
    Ok(refs.unwrap_or_default())
}

/// Leaves out what only writers need, and puts the rest in terms that the crate knows.
fn simplified(json: &[u8]) -> Option<JsonObject> {
    let mut table: JsonObject = serde_json::from_slice(json).ok()?;
    lift_to_version_3(&mut table);
    sort_logs(&mut table);
    objects(&mut table, "schemas").for_each(simplify_type);
    objects(&mut table, "snapshots").for_each(complete_snapshot);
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
    table.retain(|key, _| !key.ends_with("statistics"));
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

/// The times of a log run backwards after a slow transaction, or by a writer's slow clock. No entry
/// is left later than the next, which changes for no time which entry is the last to have begun.
fn sort_logs(table: &mut JsonObject) {
    for log in ["snapshot-log", "metadata-log"] {
        let entries = objects(table, log).filter_map(|entry| entry.get_mut("timestamp-ms"));
        let mut times: Vec<_> = entries.collect();
        let last_ms = times.last().and_then(|time| time.as_i64());
        let mut next_ms = i64::MAX;
        for time in times.iter_mut().rev() {
            next_ms = next_ms.min(time.as_i64().unwrap_or(next_ms));
            **time = next_ms.into();
        }
        if let Some(updated) = table.get_mut("last-updated-ms")
            && updated.as_i64().is_some_and(|updated_ms| Some(updated_ms) < last_ms)
        {
            *updated = last_ms.into();
        }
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
        serde_json::from_value::<TableMetadata>(trial)
            .is_err_and(|e| e.to_string().contains(SHAPELESS))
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

/// The manifests of a version 1 snapshot that names them itself, given its `manifest_list`.
pub(crate) fn manifests_without_list(manifest_list: &str) -> Option<Vec<String>> {
    serde_json::from_str(manifest_list).ok()
}

/// One from before an upgrade has no sequence number, and may have no summary. It may name its
/// manifests itself, and their JSON then takes the place of the list's location.
fn complete_snapshot(snapshot: &mut JsonObject) {
    if let Some(manifests) = snapshot.remove("manifests") {
        snapshot.entry("manifest-list").or_insert_with(|| manifests.to_string().into());
    }
    snapshot.entry("sequence-number").or_insert(0.into());
    if let Value::Object(summary) = snapshot.entry("summary").or_insert(json!({})) {
        summary.entry("operation").or_insert("overwrite".into());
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
pub(crate) fn property_is(table: &TableMetadata, name: &str, value: &str) -> bool {
    table.properties().get(name).is_some_and(|found| found.eq_ignore_ascii_case(value))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn table(version: u8) -> Value {
        json!({
            "format-version": version,
            "table-uuid": "9c12d441-03fe-4693-9a96-a0705ddf69c1",
            "location": "s3://lake/t",
            "last-sequence-number": 0,
            "last-updated-ms": 5,
            "last-column-id": 9,
            "next-row-id": 0,
            "current-schema-id": 0,
            "schemas": [{"type": "struct", "schema-id": 0, "fields": [
                {"id": 1, "name": "unknown", "required": false, "type": "long"},
                {"id": 2, "name": "other", "required": false, "type": "long"},
            ]}],
            "default-spec-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "last-partition-id": 1000,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
            "snapshots": [],
            "snapshot-log": [],
            "metadata-log": [],
        })
    }

    #[test]
    fn what_the_spec_allows_and_the_crate_refuses_is_read() {
        let kind = "/schemas/0/fields/1/type";
        let spec = "/partition-specs/0/fields";
        let partition = |source: &str, id: Value, transform: &str| json!([{source: id, "field-id": 1000, "name": "p", "transform": transform}]);
        let shapes = json!({
            "type": "list", "element-id": 3, "element-required": false, "element": "geometry",
        });
        let order = json!([{"order-id": 1, "fields": [{
            "source-ids": [1, 2], "transform": "zorder",
            "direction": "asc", "null-order": "nulls-first",
        }]}]);
        let upgraded = json!([{"snapshot-id": 7, "timestamp-ms": 5, "manifest-list": "s3://l/m"}]);
        let mut with_default = table(1)["schemas"][0]["fields"][1].clone();
        with_default["initial-default"] = 7.into();
        let files = |times: [i64; 2]| {
            json!(times.map(|ms| json!({"metadata-file": "m", "timestamp-ms": ms})))
        };
        let heads =
            |times: [i64; 2]| json!(times.map(|ms| json!({"snapshot-id": 7, "timestamp-ms": ms})));
        let cases = [
            (1, "/schemas/0/fields/1", with_default),
            (1, "/metadata-log", files([70_000, 0])),
            (2, "/metadata-log", files([0, 70_000])),
            (2, "/snapshot-log", heads([70_000, 0])),
            (3, "/snapshot-log", heads([0, 70_000])),
            (3, kind, json!("unknown")),
            (3, kind, json!("geometry(srid:4326)")),
            (3, kind, json!("geography(srid:4326, spherical)")),
            (3, kind, shapes),
            (2, spec, partition("source-id", json!(1), "hilbert")),
            (3, spec, partition("source-ids", json!([1, 2]), "bucket[4]")),
            (1, spec, partition("source-id", json!(9), "void")),
            (3, "/sort-orders", order),
            (3, "/snapshots", upgraded),
        ];
        for (version, place, value) in cases {
            let mut table = table(version);
            *table.pointer_mut(place).unwrap() = value.clone();
            let json = table.to_string();
            assert!(serde_json::from_str::<TableMetadata>(&json).is_err(), "{value}");
            let metadata = parse_metadata("t", json.as_bytes()).expect(&json);
            assert_eq!(metadata.current_schema().field_id_by_name("unknown"), Some(1));
            let is_partitioned = !metadata.partition_spec_by_id(0).unwrap().is_unpartitioned();
            assert_eq!(is_partitioned, place == spec && version > 1, "{value}");
        }
    }

    #[test]
    fn metadata_that_is_invalid_or_too_new_is_refused_with_its_flaw() {
        for (place, value, flaw) in [
            ("/format-version", json!(4), "format-version is 4"),
            ("/schemas/0/fields/1/type", json!("tensor"), r#"column "other" of type "tensor""#),
            ("/last-updated-ms", json!("soon"), "field last-updated-ms is not valid"),
            ("/snapshots", json!([{"snapshot-id": "seven"}]), "snapshots[0] is not valid"),
            ("/current-schema-id", json!(7), "schema id 7"),
            ("/last-column-id", Value::Null, "lacks the field last-column-id"),
        ] {
            for version in [2, 3] {
                let mut table = table(version);
                *table.pointer_mut(place).unwrap() = value.clone();
                table.as_object_mut().unwrap().retain(|_, value| !value.is_null());
                let error = parse_metadata("t", table.to_string().as_bytes()).unwrap_err();
                assert!(error.to_string().contains(flaw), "{error}");
            }
        }
    }
}
