//! The fields that hold no vector and no binary value, at any depth.

use iceberg::spec::{NestedFieldRef, PrimitiveType, StructType, Type};
use lakepin_segment::VectorColumn;
use lakepin_version::is_vector;

/// Those of `columns`. A struct, or a list of structs, that holds one of those gives its other fields.
pub fn of(columns: &StructType, indexed: &[VectorColumn]) -> Vec<i32> {
    let of_column = |column: &NestedFieldRef| match &*column.field_type {
        _ if !is_heavy(column, indexed) => vec![column.id],
        Type::Struct(fields) => of(fields, indexed),
        Type::List(list) if let Type::Struct(fields) = &*list.element_field.field_type => {
            of(fields, indexed)
        }
        _ => Vec::new(),
    };
    columns.fields().iter().flat_map(of_column).collect()
}

fn is_heavy(field: &NestedFieldRef, indexed: &[VectorColumn]) -> bool {
    match &*field.field_type {
        kind if is_vector(kind) || indexed.iter().any(|vector| vector.field == field.id) => true,
        Type::Primitive(PrimitiveType::Binary | PrimitiveType::Fixed(_)) | Type::Variant(_) => true,
        Type::Primitive(_) => false,
        Type::Struct(inner) => inner.fields().iter().any(|field| is_heavy(field, indexed)),
        Type::List(list) => is_heavy(&list.element_field, indexed),
        Type::Map(map) => is_heavy(&map.key_field, indexed) || is_heavy(&map.value_field, indexed),
    }
}
