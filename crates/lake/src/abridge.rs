//! Takes the snapshots' summaries out of a table's metadata before it is parsed.
//!
//! With thousands of snapshots they are most of the file, which every process parses on every
//! commit. Skipping them is several times as fast as parsing them.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;

/// Declares a struct of JSON's fields that are passed on as they are, if they are there.
macro_rules! passed_on {
    ($name:ident { $($field:ident: $key:literal => $kind:ty),* $(,)? }) => {
        #[derive(Serialize, Deserialize)]
        struct $name<'a> {
            $(#[serde(borrow, rename = $key, skip_serializing_if = "Option::is_none")]
            $field: Option<$kind>,)*
        }
    };
}

passed_on!(Snapshot {
    id: "snapshot-id" => &'a RawValue,
    parent: "parent-snapshot-id" => &'a RawValue,
    sequence_number: "sequence-number" => &'a RawValue,
    timestamp_ms: "timestamp-ms" => &'a RawValue,
    manifest_list: "manifest-list" => &'a RawValue,
    manifests: "manifests" => &'a RawValue,
    schema_id: "schema-id" => &'a RawValue,
    first_row_id: "first-row-id" => &'a RawValue,
    added_rows: "added-rows" => &'a RawValue,
    key_id: "key-id" => &'a RawValue,
    summary: "summary" => Summary<'a>,
});

passed_on!(Summary {
    operation: "operation" => &'a RawValue,
    staged_as: "wap.id" => &'a RawValue,
    picked_from: "source-snapshot-id" => &'a RawValue,
    added_files: "added-data-files" => &'a RawValue,
    deleted_files: "deleted-data-files" => &'a RawValue,
    total_files: "total-data-files" => &'a RawValue,
    trino_query: "trino_query_id" => &'a RawValue,
    library: "iceberg-version" => &'a RawValue,
});

/// The same metadata with only those properties of a summary that this project reads. `None` if it
/// has another shape than the spec's, which the parser can then name.
pub(crate) fn abridged(json: &[u8]) -> Option<Vec<u8>> {
    let mut parser = serde_json::Deserializer::from_str(str::from_utf8(json).ok()?);
    let fields = parser.deserialize_map(Fields).ok()?;
    parser.end().ok()?;
    serde_json::to_vec(&fields).ok()
}

struct Fields;

impl<'a> Visitor<'a> for Fields {
    type Value = BTreeMap<String, Field<'a>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a table's metadata")
    }

    fn visit_map<M: MapAccess<'a>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut fields = BTreeMap::new();
        while let Some(key) = map.next_key::<String>()? {
            let field = match key.as_str() {
                "snapshots" => Field::Snapshots(map.next_value()?),
                _ => Field::Other(map.next_value()?),
            };
            fields.insert(key, field);
        }
        Ok(fields)
    }
}

#[derive(Serialize)]
#[serde(untagged)]
enum Field<'a> {
    Snapshots(Option<Vec<Snapshot<'a>>>),
    Other(&'a RawValue),
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn only_unread_properties_of_summaries_go() {
        let table = |summary: Value| {
            json!({"format-version": 3, "refs": {"a\"b": {}}, "snapshots": [
                {"snapshot-id": 1, "timestamp-ms": 2, "manifests": ["m"]},
                {"snapshot-id": 3, "parent-snapshot-id": 1, "sequence-number": 2, "schema-id": 0,
                 "timestamp-ms": 4, "manifest-list": "l", "first-row-id": 5, "added-rows": 6,
                 "key-id": "k", "summary": summary},
            ]})
        };
        let whole = table(json!({"operation": "append", "total-records": "7", "wap.id": "w"}));
        let short: Value =
            serde_json::from_slice(&abridged(whole.to_string().as_bytes()).unwrap()).unwrap();
        assert_eq!(short, table(json!({"operation": "append", "wap.id": "w"})));
        assert_eq!(abridged(br#"{"snapshots": 1}"#), None);
    }
}
