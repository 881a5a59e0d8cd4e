//! The Avro records of manifests and their lists, read by the schema that they were written with.
//!
//! The `iceberg` crate derives a reader's schema from the table's and matches the two by name. That
//! fails for a partition field whose name Avro cannot spell, and for any type that the crate lacks.

use std::io::{Cursor, Read};

use apache_avro::types::Value;
use apache_avro::{Reader, Schema, from_avro_datum, to_avro_datum};
use iceberg::spec::{PartitionField, PrimitiveLiteral};
use serde_json::Value as Json;

use crate::Error;

const MAGIC: &[u8] = b"Obj\x01";
const FIRST_PARTITION_FIELD_ID: i64 = 1000;

pub(super) type AvroResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// Parses off the async threads, which also turns a panic of the Avro reader into an error.
pub(super) async fn parse<T: Send + 'static>(
    location: &str,
    work: impl FnOnce() -> AvroResult<T> + Send + 'static,
) -> crate::Result<T> {
    let parsed = tokio::task::spawn_blocking(work).await.unwrap_or_else(|lost| Err(lost.into()));
    parsed.map_err(|cause| Error::unreadable(location, cause))
}

/// The header of an Avro file, and the rest.
fn split_header(file: &[u8]) -> AvroResult<(Value, &[u8])> {
    let mut rest = file.strip_prefix(MAGIC).ok_or("it is not an Avro file")?;
    Ok((from_avro_datum(&Schema::map(Schema::Bytes), &mut rest, None)?, rest))
}

/// What the header of an Avro file says under `name`.
pub(super) fn property(file: &[u8], name: &str) -> AvroResult<Option<String>> {
    let (Value::Map(mut header), _) = split_header(file)? else { return Ok(None) };
    let Some(Value::Bytes(text)) = header.remove(name) else { return Ok(None) };
    Ok(Some(String::from_utf8(text)?))
}

/// The records of an Avro file.
pub(super) fn records(file: &[u8]) -> AvroResult<impl Iterator<Item = AvroResult<Value>>> {
    let (mut header, rest) = split_header(file)?;
    if let Value::Map(entries) = &mut header
        && let Some(Value::Bytes(schema)) = entries.get_mut("avro.schema")
    {
        *schema = serde_json::to_vec(&readable_schema(schema)?)?;
    }
    let header = Cursor::new(to_avro_datum(&Schema::map(Schema::Bytes), header)?);
    Ok(Reader::new(MAGIC.chain(header).chain(rest))?.map(|record| Ok(record?)))
}

fn readable_schema(written: &[u8]) -> AvroResult<Json> {
    let mut schema = serde_json::from_slice(written)?;
    make_plain(&mut schema);
    spell_out_fixed_types(&mut schema, &mut Vec::new());
    Ok(schema)
}

/// The fields of a manifest's partitions, as its Avro schema declares them.
pub(super) struct PartitionTypes(Json);

impl PartitionTypes {
    pub fn of(manifest: &[u8]) -> AvroResult<Self> {
        let schema = property(manifest, "avro.schema")?.ok_or("it has no schema")?;
        let schema = readable_schema(schema.as_bytes())?;
        let partition = type_of(&schema, "data_file").and_then(|file| type_of(file, "partition"));
        Ok(Self(partition.cloned().unwrap_or_default()))
    }

    /// The scale at which the values of `field` were written, if they are decimals.
    pub fn scale(&self, field: &PartitionField) -> Option<i32> {
        let by_id = type_of(&self.0, &name_of_partition_field(field.field_id.into()));
        scale_of(by_id.or_else(|| type_of(&self.0, &field.name))?)
    }

    /// That of every field, in order.
    pub fn scales(&self) -> impl Iterator<Item = Option<i32>> {
        let fields = self.0["fields"].as_array().into_iter().flatten();
        fields.map(|field| scale_of(unless_null(&field["type"])?))
    }
}

fn scale_of(declared: &Json) -> Option<i32> {
    let scale = declared["scale"].as_i64().unwrap_or(0).try_into().ok();
    scale.filter(|_| declared["logicalType"] == "decimal")
}

/// The type that a field of a `record` has where it is not null.
fn type_of<'a>(record: &'a Json, name: &str) -> Option<&'a Json> {
    unless_null(&record["fields"].as_array()?.iter().find(|field| field["name"] == name)?["type"])
}

fn unless_null(declared: &Json) -> Option<&Json> {
    match declared {
        Json::Array(union) => union.iter().find(|member| *member != "null"),
        alone => Some(alone),
    }
}

/// Names partition fields by their ids, since the Avro reader refuses some names that writers use.
/// Drops the logical types that do not change a value: it misreads a UUID of fixed length.
fn make_plain(schema: &mut Json) {
    match schema {
        Json::Array(items) => items.iter_mut().for_each(make_plain),
        Json::Object(object) => {
            object.retain(|key, value| key != "logicalType" || value == "decimal");
            let id = object.get("field-id").and_then(Json::as_i64);
            if let Some(id) = id.filter(|id| *id >= FIRST_PARTITION_FIELD_ID) {
                object.insert("name".into(), name_of_partition_field(id).into());
            }
            object.values_mut().for_each(make_plain);
        }
        _ => {}
    }
}

/// Defines a type of fixed length anew, under a name of its own, wherever it is used. The Avro reader
/// cannot look up one that is a decimal, and refuses the second definition that PyIceberg writes.
fn spell_out_fixed_types(schema: &mut Json, defined: &mut Vec<Json>) {
    let last_part = |name: &Json| name.as_str()?.rsplit('.').next().map(str::to_owned);
    if schema.is_string()
        && let Some(meant) = defined.iter().rfind(|it| last_part(&it["name"]) == last_part(schema))
    {
        *schema = meant.clone();
    }
    match schema {
        Json::Object(_) if schema["type"] == "fixed" => {
            defined.push(schema.clone());
            schema["name"] = format!("fixed_{}", defined.len()).into();
        }
        Json::Object(object) => {
            let holds_types = |key: &str| ["type", "fields", "items", "values"].contains(&key);
            for (_, inner) in object.iter_mut().filter(|(key, _)| holds_types(key)) {
                spell_out_fixed_types(inner, defined);
            }
        }
        Json::Array(items) => items.iter_mut().for_each(|it| spell_out_fixed_types(it, defined)),
        _ => {}
    }
}

fn name_of_partition_field(id: i64) -> String {
    format!("field_{id}")
}

/// The fields of a record. One that is absent, null or of another type reads as `None`.
#[derive(Clone, Copy)]
pub(super) struct AvroRecord<'a>(&'a [(String, Value)]);

impl<'a> AvroRecord<'a> {
    pub fn of(value: &'a Value) -> Option<Self> {
        if let Value::Record(fields) = value { Some(Self(fields)) } else { None }
    }

    pub fn record(self, name: &str) -> Option<Self> {
        Self::of(self.get(name)?)
    }

    pub fn integer(self, name: &str) -> Option<i64> {
        integer(self.get(name)?)
    }

    /// An integer that is not negative.
    pub fn size(self, name: &str) -> Option<u64> {
        self.integer(name)?.try_into().ok()
    }

    pub fn text(self, name: &str) -> Option<&'a str> {
        if let Value::String(text) = self.get(name)? { Some(text) } else { None }
    }

    pub fn bytes(self, name: &str) -> Option<&'a [u8]> {
        if let Value::Bytes(bytes) = self.get(name)? { Some(bytes) } else { None }
    }

    pub fn field_ids(self, name: &str) -> Option<Vec<i32>> {
        self.items(name).iter().map(|id| integer(id)?.try_into().ok()).collect()
    }

    /// The entries of a map whose keys are field ids. Each holds a `value`.
    pub fn by_field(self, name: &str) -> impl Iterator<Item = (i32, Self)> + use<'a> {
        let entries = self.items(name).iter().filter_map(Self::of);
        entries.filter_map(|entry| Some((entry.integer("key")?.try_into().ok()?, entry)))
    }

    /// All values of a partition, in order.
    pub fn literals(self) -> impl Iterator<Item = Option<PrimitiveLiteral>> {
        self.0.iter().map(|(_, value)| literal(without_union(value)))
    }

    /// A partition's value for one of its spec's fields.
    pub fn literal(self, field: &PartitionField) -> Option<PrimitiveLiteral> {
        let by_id = self.get(&name_of_partition_field(field.field_id.into()));
        literal(by_id.or_else(|| self.get(&field.name))?)
    }

    fn items(self, name: &str) -> &'a [Value] {
        if let Some(Value::Array(items)) = self.get(name) { items } else { &[] }
    }

    fn get(self, name: &str) -> Option<&'a Value> {
        self.0.iter().find(|(field, _)| field == name).map(|(_, value)| without_union(value))
    }
}

fn without_union(value: &Value) -> &Value {
    if let Value::Union(_, inner) = value { inner } else { value }
}

fn integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(int) => Some(int.into()),
        Value::Long(long) => Some(long),
        _ => None,
    }
}

fn literal(value: &Value) -> Option<PrimitiveLiteral> {
    Some(match value {
        Value::Boolean(value) => PrimitiveLiteral::Boolean(*value),
        Value::Int(value) => PrimitiveLiteral::Int(*value),
        Value::Long(value) => PrimitiveLiteral::Long(*value),
        Value::Float(value) => PrimitiveLiteral::Float((*value).into()),
        Value::Double(value) => PrimitiveLiteral::Double((*value).into()),
        Value::String(text) => PrimitiveLiteral::String(text.clone()),
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => PrimitiveLiteral::Binary(bytes.clone()),
        Value::Decimal(decimal) => {
            let big_endian = Vec::try_from(decimal).ok()?;
            let sign = -i128::from(*big_endian.first()? >> 7);
            let unscaled = big_endian.iter().fold(sign, |high, &byte| high << 8 | i128::from(byte));
            PrimitiveLiteral::Int128(unscaled)
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_type_of_fixed_length_may_be_used_or_defined_twice() {
        let fixed = json!({"type": "fixed", "name": "fixed_2", "size": 2});
        let mut decimal = json!({"type": "fixed", "name": "decimal_4_1", "size": 2});
        decimal["logicalType"] = "decimal".into();
        (decimal["precision"], decimal["scale"]) = (4.into(), 1.into());
        let (bytes, digits) = (PrimitiveLiteral::Binary(vec![1, 2]), PrimitiveLiteral::Int128(258));
        for (first, second, value) in [
            (&fixed, &fixed, &bytes),
            (&fixed, &fixed["name"], &bytes),
            (&decimal, &decimal["name"], &digits),
        ] {
            let fields =
                json!([{"name": "a", "type": first}, {"name": "b", "type": ["null", second]}]);
            let schema = json!({"type": "record", "name": "r", "fields": fields}).to_string();
            let header = Value::Map([("avro.schema".into(), Value::Bytes(schema.into()))].into());
            let header = to_avro_datum(&Schema::map(Schema::Bytes), header).unwrap();
            // One record of five bytes, between two markers.
            let file = [MAGIC, &header, &[0; 16], &[2, 10, 1, 2, 2, 1, 2], &[0; 16]].concat();
            let record = records(&file).unwrap().next().unwrap().unwrap();
            let values: Vec<_> = AvroRecord::of(&record).unwrap().literals().collect();
            assert_eq!(values, [Some(value.clone()), Some(value.clone())]);
        }
    }
}
