//! Fields within structs and lists of structs, and the shapes of those.
//!
//! The values of a field tell neither how long a list around it is, nor whether a struct around it is
//! null. So an index also has a column for the *shape* of each: a list's length, or 0 for a struct,
//! and null where that is null. Its id is the negative of the field's.
//!
//! Nor do they tell where in a list each lies. So a list of values also has a column for its *elements*.
//! Its id is the negative of that of the scalar field that holds them: the list's element, or its struct's field.

use iceberg::spec::{ListType, NestedField, NestedFieldRef, PrimitiveType, Schema, Type};
use itertools::Itertools;

/// Whether the filter column `field` is the shape or the elements of another field.
pub fn is_shape(field: i32) -> bool {
    field < 0
}

/// The shapes of the lists among `fields`, and of the structs and the list around each.
pub fn shapes_of(schema: &Schema, fields: &[i32]) -> Vec<i32> {
    let paths = fields.iter().flat_map(|field| up_to_list(schema, *field));
    let shaped = paths.filter(|it| matches!(*it.field_type, Type::Struct(_) | Type::List(_)));
    shaped.map(|field| -field.id).unique().collect()
}

/// The column of the elements of the filter column `field`, if that is a list.
pub fn elements_of(schema: &Schema, field: i32) -> Option<i32> {
    match (&*schema.field_by_id(field)?.field_type, column_type(schema, field)?) {
        (Type::List(list), _) => Some(-list.element_field.id),
        (_, Type::List(_)) => Some(-field),
        _ => None,
    }
}

/// Whether the filter column `field` is the elements of a list.
pub fn is_elements(schema: &Schema, field: i32) -> bool {
    let scalar = field.checked_neg().and_then(|id| schema.field_by_id(id));
    is_shape(field) && scalar.is_some_and(|it| it.field_type.is_primitive())
}

/// The type of a row's value of `field`. That of a field in a list of structs is a list.
pub fn column_type(schema: &Schema, field: i32) -> Option<Type> {
    if is_shape(field) {
        let own = schema.field_by_id(field.checked_neg()?)?;
        let element = || NestedField::list_element(own.id, Type::clone(&own.field_type), false);
        return Some(match is_elements(schema, field) {
            true => Type::List(ListType::new(element().into())),
            false => PrimitiveType::Int.into(),
        });
    }
    let path = path_to(schema.as_struct().fields(), field)?;
    let (own, around) = path.split_last()?;
    Some(around.iter().rfold(Type::clone(&own.field_type), |inner, outer| {
        let Type::List(list) = &*outer.field_type else { return inner };
        let element = NestedField::list_element(list.element_field.id, inner, false);
        Type::List(ListType::new(element.into()))
    }))
}

/// A type with all that it holds, such as `list<float>`.
pub fn type_name(kind: &Type) -> String {
    match kind {
        Type::Primitive(primitive) => primitive.to_string(),
        Type::List(list) => format!("list<{}>", type_name(&list.element_field.field_type)),
        Type::Map(map) => format!(
            "map<{}, {}>",
            type_name(&map.key_field.field_type),
            type_name(&map.value_field.field_type)
        ),
        Type::Struct(fields) => {
            let mut fields = fields
                .fields()
                .iter()
                .map(|field| format!("{}: {}", field.name, type_name(&field.field_type)));
            format!("struct<{}>", fields.join(", "))
        }
        other => other.to_string(),
    }
}

/// The names of the fields around `field`, and its own. A shape has none.
pub fn column_path(schema: &Schema, field: i32) -> Option<Vec<&str>> {
    let path = path_to(schema.as_struct().fields(), field)?;
    Some(path.into_iter().map(|field| field.name.as_str()).collect())
}

/// The fields of a struct, or of the structs in a list.
pub fn fields_in(kind: &Type) -> &[NestedFieldRef] {
    match kind {
        Type::Struct(inner) => inner.fields(),
        Type::List(list) if let Type::Struct(inner) = &*list.element_field.field_type => {
            inner.fields()
        }
        _ => &[],
    }
}

/// The path to `field`, as far as its first list.
pub fn up_to_list(schema: &Schema, field: i32) -> Vec<&NestedFieldRef> {
    let path = path_to(schema.as_struct().fields(), field).into_iter().flatten();
    path.take_while_inclusive(|field| !matches!(*field.field_type, Type::List(_))).collect()
}

fn path_to(fields: &[NestedFieldRef], id: i32) -> Option<Vec<&NestedFieldRef>> {
    fields.iter().find_map(|field| match field.id == id {
        true => Some(vec![field]),
        false => path_to(fields_in(&field.field_type), id).map(|rest| [vec![field], rest].concat()),
    })
}
