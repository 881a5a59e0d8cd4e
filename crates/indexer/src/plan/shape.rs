//! How rows are read and indexed, and when segments that were built otherwise still serve.

use std::sync::Arc;

use iceberg::spec::{NameMapping, Schema, SchemaRef};
use lakepin_blocks::to_bytes;
use lakepin_lake::Table;
use lakepin_pages::{Projection, Signature};
use lakepin_segment::{Columns, MAX_SEGMENT_ROWS};
use lakepin_version::{Definition, Root, as_json};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::key_run::KeyKind;
use crate::{Error, Result, fingerprint};

/// A definition as it applies to one schema.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AppliedDefinition {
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

impl AppliedDefinition {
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

    /// The shape of tasks that read no rows.
    pub fn without_columns(schema: SchemaRef) -> Arc<Self> {
        let (name_mapping, columns) = Default::default();
        Arc::new(Self { schema, name_mapping, columns, max_segment_rows: MAX_SEGMENT_ROWS })
    }

    /// This shape with those of the `earlier` columns that have been dropped.
    pub fn with_dropped(&self, table: &Table, earlier: &Columns) -> Result<Arc<Self>> {
        let columns = self.columns.with_dropped(earlier, &self.schema);
        let mut shape = Self { columns, ..self.clone() };
        if shape.columns != self.columns {
            shape.schema = Arc::new(table.with_dropped_columns(&self.schema)?);
        }
        Ok(Arc::new(shape))
    }

    /// The kind of the keys that have these ascending `fields`, and the shape that reads them.
    pub fn of_keys(&self, table: &Table, fields: Vec<i32>) -> Result<(KeyKind, Arc<Self>)> {
        #[derive(Serialize)]
        struct Mapping<'a>(#[serde(with = "as_json")] &'a Option<NameMapping>);
        let shape = Self {
            schema: Arc::new(table.with_dropped_columns(&self.schema)?),
            name_mapping: self.name_mapping.clone(),
            columns: Columns { filters: fields.clone(), ..Columns::default() },
            max_segment_rows: self.max_segment_rows,
        };
        let mut defaults = 0u128;
        let mut scales = Vec::new();
        for &field in &fields {
            let signature = Signature::of(&shape.schema, field);
            scales.extend(signature.as_ref().and_then(Signature::scale).map(u32::to_le_bytes));
            for value in signature.iter().flat_map(Signature::defaults) {
                let hash = fingerprint::of_rows(&[field], std::slice::from_ref(value), 1)?[0];
                defaults = defaults.wrapping_add(hash);
            }
        }
        let mut reading = to_bytes(&(Mapping(&self.name_mapping), defaults));
        reading.extend(scales.as_flattened());
        let reading = xxh3_64(&reading);
        Ok((KeyKind { fields, reading }, Arc::new(shape)))
    }

    /// Whether `table` is still read this way.
    pub fn is_current(&self, table: &Table) -> bool {
        is_same_schema(table.metadata.current_schema(), &self.schema)
            && table.name_mapping().is_ok_and(|mapping| mapping == self.name_mapping)
    }

    /// Reads the indexed columns.
    pub fn projection(&self) -> Result<Projection> {
        Ok(Projection::new(&self.schema, &self.columns.fields(), self.name_mapping.as_ref())?)
    }

    /// Whether it reads rows with this `schema` and this `name_mapping`.
    pub fn reads_like(&self, schema: &Schema, name_mapping: &Option<NameMapping>) -> bool {
        is_same_schema(schema, &self.schema) && *name_mapping == self.name_mapping
    }

    /// Whether the segments of `root` hold these columns, as this schema reads them.
    pub fn has_columns_of(&self, root: &Root) -> bool {
        self.lacking_in(root).is_empty()
            && root.segments.iter().all(|entry| entry.rows <= self.max_segment_rows)
    }

    /// Those that they do not hold. A column that a segment lacks counts as null, as one is in the
    /// rows from before it was added.
    pub fn lacking_in(&self, root: &Root) -> Columns {
        let is_null = |field: i32| {
            field.abs() > root.last_column_id
                && Signature::of(&self.schema, field).is_some_and(|it| it.is_null_if_absent())
        };
        self.columns.without(&root.columns_in(&self.schema)).only(|field| !is_null(field))
    }

    /// This shape with only those filter and text columns that `root` has, as it analyses them.
    pub fn narrowed_to(&self, root: &Root) -> Arc<Self> {
        let lacking = Columns { vectors: Vec::new(), ..self.lacking_in(root) };
        let mut columns = self.columns.without(&lacking);
        columns.texts.extend(root.columns_in(&self.schema).like(&lacking).texts);
        Arc::new(Self { columns, ..self.clone() })
    }
}

/// An id alone does not tell: it is given out again once expiry or a restore has removed its schema.
pub fn is_same_schema(one: &Schema, other: &Schema) -> bool {
    (one.schema_id(), one.as_struct().fields()) == (other.schema_id(), other.as_struct().fields())
}
