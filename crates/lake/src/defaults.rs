//! Column defaults that the `iceberg` crate reads but panics on writing, which an index must do with
//! each schema: a timestamp with a zone that lies before 1970 and has a fraction of a second.

use iceberg::spec::{
    Literal, NestedField, PrimitiveLiteral, PrimitiveType, Schema, TableMetadata, Type,
};

use crate::{Error, Result};

/// Whether any schema has such a default for new rows, which only writers need.
pub(crate) fn has_unwritable_write_default(table: &TableMetadata) -> bool {
    let mut fields = table.schemas_iter().flat_map(|schema| schema.field_id_to_fields().values());
    fields.any(|field| is_unwritable(field.write_default.as_ref(), field))
}

/// Refuses a table if a query could need such a default for old rows. `has_snapshot` takes a schema's id.
pub(crate) fn check_initial_defaults(
    table: &TableMetadata,
    has_snapshot: impl Fn(i32) -> bool,
) -> Result<()> {
    let is_in_use = |schema: &Schema| {
        let id = schema.schema_id();
        id == table.current_schema_id() || has_snapshot(id)
    };
    for schema in table.schemas_iter() {
        let mut fields = schema.field_id_to_fields().values();
        if let Some(field) = fields.find(|it| is_unwritable(it.initial_default.as_ref(), it))
            && is_in_use(schema)
        {
            return Err(Error::Unreadable(format!(
                "the initial default of `{}` lies before 1970 and has a fraction of a second, which is \
                 not supported: drop the column, and expire any snapshots that were written with it",
                schema.name_by_field_id(field.id).unwrap_or(&field.name)
            )));
        }
    }
    Ok(())
}

fn is_unwritable(value: Option<&Literal>, field: &NestedField) -> bool {
    match (value, &*field.field_type) {
        (Some(Literal::Primitive(PrimitiveLiteral::Long(ticks))), Type::Primitive(kind)) => {
            match kind {
                PrimitiveType::Timestamptz => ticks % 1_000_000 < 0,
                PrimitiveType::TimestamptzNs => ticks % 1_000_000_000 < 0,
                _ => false,
            }
        }
        (Some(Literal::Struct(values)), Type::Struct(of)) => {
            values.iter().zip(of.fields()).any(|(value, field)| is_unwritable(value, field))
        }
        (Some(Literal::List(items)), Type::List(of)) => {
            items.iter().any(|item| is_unwritable(item.as_ref(), &of.element_field))
        }
        (Some(Literal::Map(map)), Type::Map(of)) => map.clone().into_iter().any(|(key, value)| {
            is_unwritable(Some(&key), &of.key_field)
                || is_unwritable(value.as_ref(), &of.value_field)
        }),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// It fails once the crate can write them all, and this module can go.
    #[test]
    fn exactly_the_defaults_that_the_crate_cannot_write_are_found() {
        for kind in ["timestamptz", "timestamptz_ns"] {
            for time in ["1969-12-31T23:59:59.5", "1969-12-31T23:59:59", "1970-01-01T00:00:00.5"] {
                let time = format!("{time}+00:00");
                let list = json!({"type": "list", "element-id": 2, "element-required": true, "element": kind});
                let map = json!({
                    "type": "map", "key-id": 2, "key": "int",
                    "value-id": 3, "value-required": true, "value": kind,
                });
                let child = json!({"id": 2, "name": "at", "required": true, "type": kind});
                for (kind, default) in [
                    (json!(kind), json!(time)),
                    (list, json!([time])),
                    (map, json!({"keys": [1], "values": [time]})),
                    (json!({"type": "struct", "fields": [child]}), json!({"2": time})),
                ] {
                    let field = json!({"id": 1, "name": "a", "required": true, "type": kind, "initial-default": default});
                    let field: NestedField = serde_json::from_str(&field.to_string()).unwrap();
                    let write = std::panic::AssertUnwindSafe(|| serde_json::to_string(&field));
                    let panics = std::panic::catch_unwind(write).is_err();
                    assert_eq!(
                        is_unwritable(field.initial_default.as_ref(), &field),
                        panics,
                        "{default}"
                    );
                }
            }
        }
    }
}
