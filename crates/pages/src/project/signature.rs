//! What a schema decides of a column's values, beyond the bytes in the files.

use arrow::array::ArrayRef;
use iceberg::arrow::type_to_arrow_type;
use iceberg::spec::{ListType, MapType, NestedField, PrimitiveType, Schema, Type};

use super::constant::literal_array;
use super::convert::cast_exactly;
use super::target::TargetField;

const WIDEST_DECIMAL: u32 = 38;

/// Two schemas that give a field equal signatures read equal values of it from every file. Renames
/// and promotions leave it as it is, unless a default then stands for another value.
#[derive(Debug, PartialEq)]
pub struct Signature {
    widest: Type,
    /// Its value in a file that lacks it, for each struct around it that the file may lack as well,
    /// and then for the field alone. Each has one row.
    defaults: Vec<ArrayRef>,
    is_in_list: bool,
}

impl Signature {
    /// That of a field that can be projected. None if `schema` lacks it or cannot be read.
    pub fn of(schema: &Schema, field: i32) -> Option<Self> {
        let target = TargetField::find(schema.as_struct(), field)?;
        let default = |depth| {
            let declared = target.type_from(depth);
            let (narrow, wide) =
                (type_to_arrow_type(&declared).ok()?, type_to_arrow_type(&widest(&declared)).ok()?);
            let value = literal_array(target.default_from(depth).as_ref(), &declared, &narrow);
            cast_exactly(&value.ok()?, &wide).ok()
        };
        // The shapes of a list and of a struct have one type, and must still differ.
        let widest = match &*target.field().field_type {
            Type::Struct(_) if target.is_shape => PrimitiveType::Boolean.into(),
            _ => widest(&target.type_from(0)),
        };
        let defaults = (0..target.path.len()).map(default).collect::<Option<_>>()?;
        Some(Self { widest, defaults, is_in_list: target.is_in_list() })
    }

    /// Its scale, if it is a decimal. Its digits mean nothing without that.
    pub fn scale(&self) -> Option<u32> {
        match self.widest {
            Type::Primitive(PrimitiveType::Decimal { scale, .. }) => Some(scale),
            _ => None,
        }
    }

    /// Whether it is null in every row of a file that lacks it.
    pub fn is_null_if_absent(&self) -> bool {
        !self.is_in_list && self.defaults().next().is_none()
    }

    /// The values, other than null, that it has in files that lack it.
    pub fn defaults(&self) -> impl Iterator<Item = &ArrayRef> {
        self.defaults.iter().filter(|value| value.logical_null_count() == 0)
    }
}

/// The type that `declared` can be promoted to last. No value depends on the ids of a list's or a
/// map's parts, nor on whether those are required.
fn widest(declared: &Type) -> Type {
    use PrimitiveType::{Date, Decimal, Double, Float, Int, Long, Timestamp};
    match declared {
        Type::Primitive(Int) => Long.into(),
        Type::Primitive(Float) => Double.into(),
        Type::Primitive(Date) => Timestamp.into(),
        &Type::Primitive(Decimal { scale, .. }) => {
            Decimal { precision: WIDEST_DECIMAL, scale }.into()
        }
        Type::List(list) => {
            let element = widest(&list.element_field.field_type);
            Type::List(ListType::new(NestedField::list_element(0, element, false).into()))
        }
        Type::Map(map) => {
            let [key, value] = [&map.key_field, &map.value_field].map(|it| widest(&it.field_type));
            Type::Map(MapType::new(
                NestedField::map_key_element(0, key).into(),
                NestedField::map_value_element(1, value, false).into(),
            ))
        }
        other => other.clone(),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn signature(kind: Value, default: Value) -> Signature {
        let field = json!({"id": 1, "name": "a", "required": false, "type": kind, "initial-default": default});
        let schema = json!({"type": "struct", "schema-id": 0, "fields": [field]});
        Signature::of(&serde_json::from_str(&schema.to_string()).unwrap(), 1).unwrap()
    }

    fn list(id: i32, element: &str) -> Value {
        json!({"type": "list", "element-id": id, "element-required": id == 2, "element": element})
    }

    fn map(value: &str) -> Value {
        json!({"type": "map", "key-id": 2, "key": "string", "value-id": 3, "value-required": false, "value": value})
    }

    #[test]
    fn only_changes_that_keep_every_value_keep_the_signature() {
        let pair = json!({"keys": ["a"], "values": [1]});
        let cases = [
            (json!(["int", null, "long", null]), true),
            (json!(["int", 7, "long", 7]), true),
            (json!(["float", 0.5, "double", 0.5]), true),
            (json!(["decimal(9,2)", "1.50", "decimal(20,2)", "1.50"]), true),
            (json!(["date", "2020-02-02", "timestamp", "2020-02-02T00:00:00"]), true),
            (json!([list(2, "float"), [0.5], list(3, "double"), [0.5]]), true),
            (json!([map("int"), pair, map("long"), pair]), true),
            (json!(["float", 0.1, "double", 0.1]), false),
            (json!(["int", null, "int", 0]), false),
            (json!(["long", null, "time", null]), false),
            (json!(["string", null, "binary", null]), false),
            (json!(["decimal(9,2)", null, "decimal(9,3)", null]), false),
            (json!([list(2, "long"), null, list(2, "double"), null]), false),
        ];
        for (case, is_kept) in cases {
            let [old, new] = [0, 2].map(|at| signature(case[at].clone(), case[at + 1].clone()));
            assert_eq!(old == new, is_kept, "{case}");
        }
    }
}
