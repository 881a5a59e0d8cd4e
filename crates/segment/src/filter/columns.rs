//! Finds the columns that users name.

use iceberg::spec::{NestedFieldRef, Schema, Type};
use itertools::Itertools;

use super::nesting::{column_path, column_type, fields_in};
use super::refusal::{FilterError, excerpt, go_on};

/// How many names a message lists.
const LISTED_COLUMNS: usize = 12;

/// The field id of the column or struct field that `name` spells. The struct may be a list's element.
///
/// Dots part a struct from its field, or belong to a name such as `observation.state`. Double
/// quotes keep a name in one piece. Case matters only between columns that differ in nothing else.
pub fn resolve_column(name: &str, schema: &Schema) -> Result<i32, FilterError> {
    check_length(name.len())?;
    let plain = name.split('.').map(str::to_owned).collect_vec();
    resolve_path(&plain, schema).or_else(|unknown| match quoted_path(name.trim()) {
        Some(path) => resolve_path(&path, schema),
        None => Err(unknown),
    })
}

/// Like [`resolve_column`], for a column that must be among the `indexed` filter columns.
pub fn resolve_indexed(name: &str, schema: &Schema, indexed: &[i32]) -> Result<i32, FilterError> {
    let field = resolve_column(name, schema)?;
    check_indexed(schema, field, indexed).map(|()| field)
}

/// Checks that `field` can be a filter column: a scalar, or a list or map of scalars.
pub fn check_indexable(schema: &Schema, field: i32) -> Result<(), FilterError> {
    let name = name_of(schema, field);
    let found = match type_of(schema, field)? {
        Type::Primitive(_) => return Ok(()),
        Type::List(list) if list.element_field.field_type.is_primitive() => return Ok(()),
        Type::Map(map)
            if map.key_field.field_type.is_primitive()
                && map.value_field.field_type.is_primitive() =>
        {
            return Ok(());
        }
        Type::Struct(_) => {
            let fields = listed(schema, &leaves(schema, field));
            return Err(FilterError(format!(
                "`{name}` is a struct; name one of its fields: {fields}"
            )));
        }
        Type::List(list) if list.element_field.field_type.is_struct() => {
            let fields = listed(schema, &leaves(schema, field));
            return Err(FilterError(format!(
                "`{name}` is a list of structs; name one of their fields: {fields}"
            )));
        }
        Type::List(_) => "a list of nested values",
        Type::Map(_) => "a map of nested values",
        Type::Variant(_) => "a variant",
    };
    Err(FilterError(format!(
        "`{name}` is {found}, and a filter column is a scalar, or a list or map of scalars; \
         copy the value that you need into a column of its own"
    )))
}

/// Checks that the filter column `field` has one value a row, as sorting and grouping need.
pub fn check_single_valued(schema: &Schema, field: i32) -> Result<(), FilterError> {
    if type_of(schema, field)?.is_primitive() {
        return Ok(());
    }
    let name = name_of(schema, field);
    Err(FilterError(format!("`{name}` is a list or a map; name a column that has one value a row")))
}

/// The fields within the struct or list of structs `field`, at any depth, that can be filter columns.
/// Any other field, or one without such fields, stands for itself.
pub fn leaves(schema: &Schema, field: i32) -> Vec<i32> {
    let fields = schema.field_by_id(field).map_or(&[][..], |it| fields_in(&it.field_type));
    let scalar = |id: &i32| match type_of(schema, *id) {
        Ok(Type::List(list)) => list.element_field.field_type.is_primitive(),
        other => other.is_ok_and(|kind| kind.is_primitive()),
    };
    let leaves = nested_ids(fields).into_iter().filter(scalar).collect_vec();
    if leaves.is_empty() { vec![field] } else { leaves }
}

/// Checks that `field` is among the `indexed` filter columns.
pub fn check_indexed(schema: &Schema, field: i32, indexed: &[i32]) -> Result<(), FilterError> {
    check_indexable(schema, field)?;
    if indexed.contains(&field) {
        return Ok(());
    }
    let name = name_of(schema, field);
    let others = match indexed {
        [] => "the index has none".to_owned(),
        _ => format!("the index has {}", listed(schema, indexed)),
    };
    Err(FilterError(format!(
        "`{name}` is not a filter column ({others}); \
         run `lakepin index alter` with --add-filter to add it"
    )))
}

/// Like [`resolve_column`], for a name that has been split at its dots.
pub fn resolve_path(path: &[String], schema: &Schema) -> Result<i32, FilterError> {
    go_on()?;
    check_length(path.iter().map(String::len).sum())?;
    let fields = schema.as_struct().fields();
    let same_folded = |a: &str, b: &str| a.to_lowercase() == b.to_lowercase();
    if let Some(field) = find(fields, path, &|a, b| a == b).first() {
        return Ok(*field);
    }
    let name = excerpt(path.join("."));
    match find(fields, path, &same_folded)[..] {
        [field] => Ok(field),
        [] => Err(unknown(&name, schema)),
        ref several => Err(FilterError(format!(
            "`{name}` could be any of {}; write it in the column's own case",
            listed(schema, several)
        ))),
    }
}

/// A name is compared with every column's, so a long one would cost much.
fn check_length(name_bytes: usize) -> Result<(), FilterError> {
    const MAX_NAME_BYTES: usize = 4096;
    if name_bytes > MAX_NAME_BYTES {
        return Err(FilterError(format!("a column's name has at most {MAX_NAME_BYTES} bytes")));
    }
    Ok(())
}

/// The fields that `path` may mean. Those whose structs have the shortest names come first.
fn find(fields: &[NestedFieldRef], path: &[String], same: &dyn Fn(&str, &str) -> bool) -> Vec<i32> {
    let most_parts = fields.iter().map(|field| field.name.split('.').count()).max().unwrap_or(0);
    let mut found = Vec::new();
    for parts in 1..=path.len().min(most_parts) {
        let (name, rest) = (path[..parts].join("."), &path[parts..]);
        for field in fields.iter().filter(|field| same(&field.name, &name)) {
            match rest {
                [] => found.push(field.id),
                _ => found.extend(find(fields_in(&field.field_type), rest, same)),
            }
        }
    }
    found
}

/// Splits at the dots outside double quotes, within which two quotes stand for one.
fn quoted_path(name: &str) -> Option<Vec<String>> {
    let (mut path, mut quoted, mut chars) = (vec![String::new()], false, name.chars().peekable());
    while let Some(next) = chars.next() {
        match next {
            '"' if !(quoted && chars.next_if_eq(&'"').is_some()) => quoted = !quoted,
            '.' if !quoted => path.push(String::new()),
            other => path.last_mut()?.push(other),
        }
    }
    (!quoted).then_some(path)
}

fn unknown(name: &str, schema: &Schema) -> FilterError {
    let (fields, wanted) = (nested_ids(schema.as_struct().fields()), name.to_lowercase());
    let distance = |field: &i32| {
        let full = name_of(schema, *field).to_lowercase();
        let last = full.rsplit('.').next().unwrap_or_default();
        let edits = strsim::osa_distance(&wanted, &full).min(strsim::osa_distance(&wanted, last));
        if wanted.len() >= 3 && full.contains(&wanted) { edits.min(1) } else { edits }
    };
    let nearest = fields.iter().map(|field| (distance(field), *field)).min();
    let remedy = match nearest {
        Some((edits, field)) if edits <= wanted.chars().count() / 3 => {
            format!("did you mean `{}`?", name_of(schema, field))
        }
        _ => format!("the table has {}", listed(schema, &fields)),
    };
    FilterError(format!("there is no column `{name}`; {remedy}"))
}

/// The ids of `fields` and of all fields within their structs.
fn nested_ids(fields: &[NestedFieldRef]) -> Vec<i32> {
    let mut ids = Vec::new();
    for field in fields {
        ids.push(field.id);
        if let Type::Struct(inner) = &*field.field_type {
            ids.extend(nested_ids(inner.fields()));
        }
    }
    ids
}

fn listed(schema: &Schema, fields: &[i32]) -> String {
    let fields = fields.iter().filter(|field| schema.field_by_id(**field).is_some()).collect_vec();
    let names = fields.iter().map(|field| name_of(schema, **field));
    let shown = names.take(LISTED_COLUMNS).map(|name| format!("`{name}`")).join(", ");
    match fields.len().saturating_sub(LISTED_COLUMNS) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// The dotted name of `field`.
pub fn name_of(schema: &Schema, field: i32) -> String {
    column_path(schema, field).unwrap_or_default().join(".")
}

/// The type of a row's value of `field`.
pub fn type_of(schema: &Schema, field: i32) -> Result<Type, FilterError> {
    let found = column_type(schema, field);
    found.ok_or_else(|| FilterError(format!("the schema has no field with id {field}")))
}
