//! How rows are read and indexed, and when segments that were built otherwise still serve.

use std::sync::Arc;

use iceberg::spec::{MappedField, NameMapping, Schema, SchemaRef};
use lakepin_blocks::to_bytes;
use lakepin_lake::Table;
use lakepin_pages::Projection;
use lakepin_segment::{Columns, MAX_SEGMENT_ROWS};
use lakepin_version::{Definition, Root, as_json};
use serde::{Deserialize, Serialize};

use xxhash_rust::xxh3::xxh3_64;

use crate::key_run::KeyKind;
use crate::{Error, Result};

/// A definition as it applies to one schema.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shape {
    /// The schema that rows are read with.
    #[serde(with = "as_json")]
    pub schema: SchemaRef,
    /// Field ids for data files that carry none.
    #[serde(with = "as_json")]
    pub name_mapping: Option<NameMapping>,
    /// The indexed columns that the schema has.
    pub columns: Columns,
    /// The most rows of a segment.
    pub max_segment_rows: u32,
}

impl Shape {
    /// The shape of `definition` under one of the table's schemas.
    pub fn new(table: &Table, definition: &Definition, schema: &SchemaRef) -> Result<Arc<Self>> {
        // Without the identifier fields, whose order varies and would change the names of tasks.
        let fields = schema.as_struct().fields().iter().cloned();
        let plain =
            Schema::builder().with_schema_id(schema.schema_id()).with_fields(fields).build();
        Ok(Arc::new(Self {
            schema: Arc::new(plain.map_err(|error| Error::Refused(error.to_string()))?),
            name_mapping: table.name_mapping()?,
            columns: definition.columns_in(&table.metadata, schema),
            max_segment_rows: definition.max_segment_rows.unwrap_or(MAX_SEGMENT_ROWS),
        }))
    }

    /// The kind of the keys that have these ascending `fields`, and the shape that reads them.
    pub fn of_keys(&self, table: &Table, fields: Vec<i32>) -> Result<(KeyKind, Arc<Self>)> {
        #[derive(Serialize)]
        struct Mapping<'a>(#[serde(with = "as_json")] &'a Option<NameMapping>);
        let shape = Self {
            schema: Arc::new(table.every_column_ever()?),
            name_mapping: self.name_mapping.clone(),
            columns: Columns { filters: fields.clone(), ..Columns::default() },
            max_segment_rows: self.max_segment_rows,
        };
        let name_mapping = xxh3_64(&to_bytes(&Mapping(&self.name_mapping)));
        Ok((KeyKind { fields, name_mapping }, Arc::new(shape)))
    }

    /// Whether `table` is still read this way.
    pub fn is_current(&self, table: &Table) -> bool {
        table.metadata.current_schema_id() == self.schema.schema_id()
            && table.name_mapping().is_ok_and(|mapping| mapping == self.name_mapping)
    }

    /// Reads the indexed columns.
    pub fn projection(&self) -> Result<Projection> {
        Ok(Projection::new(&self.schema, &self.columns.fields(), self.name_mapping.as_ref())?)
    }

    /// Whether the segments of `root` answer for these columns as new ones would. Renames and
    /// promotions change nothing in a segment, and a column that a segment lacks counts as null.
    pub fn can_reuse(&self, root: &Root) -> bool {
        let (old, new) = (&root.columns, &self.columns);
        let is_null = |field| self.is_null_in(root, field);
        new.vectors.iter().all(|column| old.vectors.contains(column) || is_null(column.field))
            && new.texts.iter().all(|column| old.texts.contains(column) || is_null(column.field))
            && new.filters.iter().all(|field| old.filters.contains(field) || is_null(*field))
            && new.fields().into_iter().all(|field| self.maps_alike(root, field))
            && root.segments.iter().all(|entry| entry.rows <= self.max_segment_rows)
    }

    /// Whether `field` was added after `root` was made, with no value for the rows before it.
    fn is_null_in(&self, root: &Root, field: i32) -> bool {
        let added = root.last_column_id + 1..=self.schema.highest_field_id();
        let mut defaults = added.clone().filter_map(|id| self.schema.field_by_id(id));
        added.contains(&field)
            && !defaults.any(|one| {
                one.initial_default.is_some() && (one.id == field || one.field_type.is_struct())
            })
    }

    /// Whether the files of `root` that carry no field ids still give `field` the same column.
    fn maps_alike(&self, root: &Root, field: i32) -> bool {
        // Without a mapping, no such file could have been indexed.
        let Some(old) = &root.name_mapping else { return true };
        let new = self.name_mapping.iter().flat_map(NameMapping::fields);
        let (old, new) = (names_of(old.fields().iter(), field), names_of(new, field));
        let renamed_to = self.schema.field_by_id(field).map(|field| &field.name);
        old.iter().all(|name| new.contains(name))
            && new
                .iter()
                .all(|name| old.contains(name) || (Some(name) == renamed_to && !old.is_empty()))
    }
}

fn names_of<'a>(fields: impl Iterator<Item = &'a MappedField>, wanted: i32) -> &'a [String] {
    let mut open: Vec<&MappedField> = fields.collect();
    while let Some(field) = open.pop() {
        if field.field_id() == Some(wanted) {
            return field.names();
        }
        open.extend(field.fields().iter().map(|child| &**child));
    }
    &[]
}
