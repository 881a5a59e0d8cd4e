//! Parses a table's metadata, also where it is valid but the `iceberg` crate refuses it.

use std::collections::BTreeMap;

use iceberg::spec::{SnapshotReference, TableMetadata, Transform};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::defaults::has_unwritable_write_default;
use crate::{Error, Result};

type Object = Map<String, Value>;

/// Metadata to read from, and never to write back: it may be a simpler form of the file's.
pub(crate) fn parse_metadata(location: &str, json: &[u8]) -> Result<TableMetadata> {
    let cause = match serde_json::from_slice(json) {
        Ok(table) if !has_unwritable_write_default(&table) => return Ok(table),
        Ok(_) => "a column's write default is not supported".to_owned(),
        Err(cause) => cause.to_string(),
    };
    parse_simplified(json).ok_or_else(|| Error::unreadable(location, cause))
}

/// The branches and tags. The `iceberg` crate cannot list them, and forgets those of version 1.
pub(crate) fn parse_refs(
    location: &str,
    json: &[u8],
) -> Result<BTreeMap<String, SnapshotReference>> {
    #[derive(Deserialize)]
    struct Refs {
        refs: Option<BTreeMap<String, SnapshotReference>>,
    }
    let Refs { refs } =
        serde_json::from_slice(json).map_err(|cause| Error::unreadable(location, cause))?;
    Ok(refs.unwrap_or_default())
}

/// Leaves out what only writers need, and puts the rest in terms that the crate knows.
fn parse_simplified(json: &[u8]) -> Option<TableMetadata> {
    let mut table: Object = serde_json::from_slice(json).ok()?;
    // PyIceberg gives columns initial defaults in version 2 as well, and version 3 holds all of 2.
    if table.get("format-version")? == 2 {
        table.insert("format-version".into(), 3.into());
        table.insert("next-row-id".into(), 0.into());
    }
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
    serde_json::from_value(table.into()).ok()
}

fn objects<'a>(parent: &'a mut Object, key: &str) -> impl Iterator<Item = &'a mut Object> {
    let items = parent.get_mut(key).and_then(Value::as_array_mut).into_iter().flatten();
    items.filter_map(Value::as_object_mut)
}

/// Takes a nested type or a field. Shapes are stored as WKB, and no file stores an `unknown`.
fn simplify_type(parent: &mut Object) {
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
fn complete_snapshot(snapshot: &mut Object) {
    if let Some(manifests) = snapshot.remove("manifests") {
        snapshot.entry("manifest-list").or_insert_with(|| manifests.to_string().into());
    }
    snapshot.entry("sequence-number").or_insert(0.into());
    if let Value::Object(summary) = snapshot.entry("summary").or_insert(json!({})) {
        summary.entry("operation").or_insert("overwrite".into());
    }
}

/// Readers must ignore transforms that they do not know, such as those of several columns.
fn simplify_partition_field(field: &mut Object) {
    let sources = field.remove("source-ids").unwrap_or_default();
    field.entry("source-id").or_insert_with(|| sources[0].clone());
    let transform = field.get("transform").and_then(Value::as_str).unwrap_or_default();
    if transform.parse::<Transform>().is_err() || !sources[1].is_null() {
        field.insert("transform".into(), "unknown".into());
    }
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
        let cases = [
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
    fn a_later_format_or_type_is_refused() {
        let mut later_type = table(3);
        later_type["schemas"][0]["fields"][1]["type"] = "tensor".into();
        for table in [table(4), later_type] {
            assert!(parse_metadata("t", table.to_string().as_bytes()).is_err());
        }
    }
}
