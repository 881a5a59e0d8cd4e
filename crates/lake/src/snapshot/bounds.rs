//! Column statistics, which show that a delete file cannot touch a data file.

use std::collections::HashMap;
use std::mem::discriminant;

use iceberg::metadata_columns::RESERVED_FIELD_ID_DELETE_FILE_PATH as FILE_PATH;
use iceberg::spec::PrimitiveType;
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;

use super::avro::AvroRecord;

use crate::TableMetadata;
/// The ranges of a file's integer and string columns, which is what keys are.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bounds(Box<[BoundedColumn]>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct BoundedColumn {
    field: i32,
    lower: BoundValue,
    upper: BoundValue,
    may_hold_null: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum BoundValue {
    Integer(i64),
    Text(Box<str>),
}

/// How a bound is stored.
#[derive(Clone, Copy, PartialEq)]
enum BoundType {
    Integer,
    Text,
}

/// Reads the bounds in one manifest, by the types in the schema that it was written with. A table
/// that is replaced may give a field's id to a column of any other type.
pub(super) struct BoundsReader(HashMap<i32, BoundType>);

impl BoundsReader {
    /// Without a `schema`, it goes by the types on which all those of the `table` agree. Each snapshot
    /// that lists the manifest reads its files by one of them.
    pub fn new(schema: Option<&Json>, table: &TableMetadata) -> Self {
        let mut reader = Self([(FILE_PATH, BoundType::Text)].into());
        match schema {
            Some(schema) => reader.add_fields(schema),
            None => reader.add_undisputed_fields(table),
        }
        reader
    }

    fn add_undisputed_fields(&mut self, table: &TableMetadata) {
        let mut types = HashMap::new();
        for (id, field) in table.schemas_iter().flat_map(|schema| schema.field_id_to_fields()) {
            let own = match field.field_type.as_primitive_type() {
                Some(PrimitiveType::Int | PrimitiveType::Long) => Some(BoundType::Integer),
                Some(PrimitiveType::String) => Some(BoundType::Text),
                _ => None,
            };
            types.entry(*id).or_insert(own).take_if(|other| Some(*other) != own);
        }
        self.0.extend(types.into_iter().filter_map(|(id, kind)| Some((id, kind?))));
    }

    /// Times are left out, since a date may be promoted to a timestamp, which changes its unit.
    fn add_fields(&mut self, of_struct: &Json) {
        for field in of_struct["fields"].as_array().into_iter().flatten() {
            let Some(id) = field["id"].as_i64().and_then(|id| id.try_into().ok()) else { continue };
            match field["type"].as_str() {
                Some("int" | "long") => _ = self.0.insert(id, BoundType::Integer),
                Some("string") => _ = self.0.insert(id, BoundType::Text),
                _ => self.add_fields(&field["type"]),
            }
        }
    }

    pub fn read(&self, file: AvroRecord) -> Bounds {
        let uppers: HashMap<_, _> = file.by_field("upper_bounds").collect();
        let nulls: HashMap<_, _> = file.by_field("null_value_counts").collect();
        let column = |(field, lower)| {
            let null_count = nulls.get(&field).and_then(|count| count.integer("value"));
            Some(BoundedColumn {
                field,
                lower: self.bound(field, lower)?,
                upper: self.bound(field, *uppers.get(&field)?)?,
                may_hold_null: null_count != Some(0),
            })
        };
        Bounds(file.by_field("lower_bounds").filter_map(column).collect())
    }

    fn bound(&self, field: i32, entry: AvroRecord) -> Option<BoundValue> {
        match self.0.get(&field)? {
            BoundType::Integer => integer(entry.bytes("value")?),
            BoundType::Text => text(entry.bytes("value")?),
        }
    }
}

/// A file from before a promotion has the shorter form.
fn integer(bytes: &[u8]) -> Option<BoundValue> {
    let int = bytes.try_into().map(|bytes| i32::from_le_bytes(bytes).into());
    int.or(bytes.try_into().map(i64::from_le_bytes)).ok().map(BoundValue::Integer)
}

fn text(bytes: &[u8]) -> Option<BoundValue> {
    Some(BoundValue::Text(str::from_utf8(bytes).ok()?.into()))
}

impl Bounds {
    /// Those of some `fields` alone.
    pub fn of_fields(&self, fields: &[i32]) -> Self {
        Self(self.0.iter().filter(|column| fields.contains(&column.field)).cloned().collect())
    }

    /// The least and the greatest value that a `field` may have.
    pub(super) fn of_field(&self, field: i32) -> Option<[&BoundValue; 2]> {
        self.column(field).map(|column| [&column.lower, &column.upper])
    }

    #[cfg(test)]
    pub(super) fn of_one(field: i32, [lower, upper]: [BoundValue; 2]) -> Self {
        Self([BoundedColumn { field, lower, upper, may_hold_null: false }].into())
    }

    /// Takes in the rows of another file. A column that it has no bounds of then has none.
    pub(super) fn widen(&mut self, other: &Self) {
        let mut columns = std::mem::take(&mut self.0).into_vec();
        columns.retain_mut(|own| {
            let is_alike =
                |it: &&BoundedColumn| discriminant(&it.lower) == discriminant(&own.lower);
            let Some(other) = other.column(own.field).filter(is_alike) else { return false };
            if other.lower < own.lower {
                own.lower = other.lower.clone();
            }
            if other.upper > own.upper {
                own.upper = other.upper.clone();
            }
            own.may_hold_null |= other.may_hold_null;
            true
        });
        self.0 = columns.into();
    }

    /// The data file that a file of position deletes names, if its bounds leave only one.
    pub(super) fn only_path(&self) -> Option<&str> {
        match self.column(FILE_PATH)? {
            BoundedColumn { lower: lower @ BoundValue::Text(path), upper, .. }
                if lower == upper =>
            {
                Some(path)
            }
            _ => None,
        }
    }

    /// About the memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        2 * size_of_val(&*self.0)
    }

    /// False only if no row of one file equals a row of the other in `field`. Null equals null.
    pub(super) fn may_meet(&self, other: &Self, field: i32) -> bool {
        let (Some(a), Some(b)) = (self.column(field), other.column(field)) else { return true };
        discriminant(&a.lower) != discriminant(&b.lower)
            || (a.may_hold_null && b.may_hold_null)
            || (a.lower <= b.upper && b.lower <= a.upper)
    }

    /// False only if a file of position deletes does not name `location`.
    pub(super) fn may_name(&self, location: &str) -> bool {
        match self.column(FILE_PATH) {
            Some(BoundedColumn {
                lower: BoundValue::Text(lower),
                upper: BoundValue::Text(upper),
                ..
            }) => **lower <= *location && *location <= **upper,
            _ => true,
        }
    }

    fn column(&self, field: i32) -> Option<&BoundedColumn> {
        self.0.iter().find(|column| column.field == field)
    }
}
