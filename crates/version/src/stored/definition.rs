//! What a user asked to have indexed.

pub(crate) mod defaults;
mod follow;
mod line;
mod stand_in;
mod void;

use std::collections::{BTreeMap, BTreeSet};

use iceberg::spec::{PrimitiveType, Schema, Type};
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Catalog, Snapshot, Table, TableMetadata};
use lakepin_segment::text::Analyzer;
use lakepin_segment::vector::Metric;
use lakepin_segment::{Columns, MAX_SEGMENT_ROWS, TextColumn, VectorColumn, filter};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::metadata::locations::{is_same_place, parent_of};
use crate::metadata::since::Since;
use crate::stored::definition::defaults::Kinds;
use crate::stored::definition::line::LineStep;
use crate::stored::definition::stand_in::ColumnStandIn;
use crate::stored::definition::void::Birth;

/// An index as a user asks for it, with column names as they were typed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct IndexSpec {
    /// Lists of floats, searched by distance.
    pub vectors: Vec<(String, Metric)>,
    /// Strings, searched by words.
    pub texts: Vec<(String, Analyzer)>,
    /// Columns that filters may name.
    pub filters: Vec<String>,
    /// The kinds whose first column becomes the default, unless the present default stays indexed.
    pub names_default: Kinds,
    /// Indexed columns that the table has dropped. A column that takes their name is indexed.
    pub dropped: Columns,
    /// Their last names, by field id.
    pub dropped_names: BTreeMap<i32, BTreeSet<String>>,
    /// The most rows that a segment may have.
    pub max_segment_rows: Option<u32>,
}

/// An index's columns, as the registry holds them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    /// Differs after every `create` and `alter`.
    pub id: ObjectId,
    /// The indexed columns.
    pub columns: Columns,
    /// The kinds whose default was removed, so that their first column is not one.
    #[serde(default, skip_serializing_if = "Kinds::is_empty")]
    without_default: Kinds,
    /// Whether it was declared before there was a choice of words. An alter then gives it the default ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_unchosen_words: bool,
    /// Whether its lists have their elements indexed. One from before gains that by any alter.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_elements: bool,
    /// The columns' names when they were declared, for speaking of those that were dropped since.
    pub names: BTreeMap<i32, String>,
    /// The most rows that a segment may have.
    pub max_segment_rows: Option<u32>,
    /// The folder of the index's files. It differs after every `create`, and stays on `alter`.
    pub location: String,
    since: Since,
    /// By indexed field, the columns and names that have stood for it since. Expiry may remove the
    /// schemas that show this.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    followed: BTreeMap<i32, Vec<LineStep>>,
    /// By indexed field, the columns that were renamed into its place.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    stand_ins: BTreeMap<i32, Vec<ColumnStandIn>>,
    /// How the fields came to be, as far as the table showed that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    births: BTreeMap<i32, Birth>,
    /// The columns that stand for no other, since an indexer has found that it cannot read them.
    #[serde(skip)]
    left_out: Vec<i32>,
}

impl Definition {
    pub(crate) fn new(catalog: &Catalog, table: &Table, spec: &IndexSpec) -> Result<Self> {
        let metadata = &table.metadata;
        let id = ObjectId::random();
        let name = plain(&table.name.name);
        let parent = catalog.index_location_of(metadata.location()).ok_or_else(|| {
            let table = metadata.location();
            Error::Invalid(format!("there is no room beside {table}: give --index-location"))
        })?;
        let location = format!("{parent}/{name}-{}/{id}", metadata.uuid());
        Self::of(metadata, spec, id, location, Since::of(metadata))
    }

    /// What takes this one's place for `spec`, which is an edit of the `latest` definition's.
    pub(crate) fn altered(&self, table: &Table, latest: &Self, spec: &IndexSpec) -> Result<Self> {
        let table = &table.metadata;
        let new = Self::of(table, spec, ObjectId::random(), self.location.clone(), self.since)?;
        Ok(new.succeeding([self, latest], spec, table))
    }

    fn of(
        table: &TableMetadata,
        spec: &IndexSpec,
        id: ObjectId,
        location: String,
        since: Since,
    ) -> Result<Self> {
        let max_segment_rows = spec.max_segment_rows;
        if max_segment_rows.is_some_and(|rows| !(1..=MAX_SEGMENT_ROWS).contains(&rows)) {
            return Err(Error::Invalid(format!("a segment holds 1 to {MAX_SEGMENT_ROWS} rows")));
        }
        let schema = table.current_schema();
        let columns = spec.columns(schema)?;
        let named = |field| Some((field, schema.name_by_field_id(field)?.to_owned()));
        let names = columns.fields().into_iter().filter_map(named).collect();
        let (without_default, followed, stand_ins, births) = Default::default();
        let mut new = Self {
            id,
            columns,
            without_default,
            has_unchosen_words: false,
            has_elements: true,
            names,
            max_segment_rows,
            location,
            since,
            followed,
            stand_ins,
            births,
            left_out: Vec::new(),
        };
        new.note_births(table);
        Ok(new)
    }

    /// Whether `parent` is the `_lakepin` folder or the `--index-location` that holds the index.
    pub fn lies_under(&self, parent: &str) -> bool {
        is_same_place(parent_of(&self.location), parent)
    }

    /// Whether both ask for the same index.
    pub(crate) fn is_like(&self, other: &Self) -> bool {
        (&self.columns, self.max_segment_rows) == (&other.columns, other.max_segment_rows)
            && self.without_default == other.without_default
    }

    /// What its flags gave before lists and structs had their shapes and elements indexed.
    pub(crate) fn without_shapes(&self) -> Self {
        Self { columns: self.columns.only(|field| !filter::is_shape(field)), ..self.clone() }
    }

    /// The same, where just the columns that are `left_out` take no dropped column's place.
    pub fn without_heirs(&self, left_out: Vec<i32>) -> Self {
        Self { left_out, ..self.clone() }
    }

    /// The test of whether a snapshot of `table` gets a version: it was the head when the index was
    /// created, or came later.
    pub fn covers(&self, table: &TableMetadata) -> impl Fn(&Snapshot) -> bool {
        let is_later = self.since.followers(table);
        move |snapshot| self.since.head == Some(snapshot.snapshot_id()) || is_later(snapshot)
    }

    /// The head when the index was created.
    pub(crate) fn first_snapshot(&self) -> Option<i64> {
        self.since.head
    }

    /// The request that an alter starts from.
    pub(crate) fn spec_to_edit(&self, table: &TableMetadata) -> IndexSpec {
        let mut spec = self.spec(table);
        if self.has_unchosen_words {
            spec.texts.iter_mut().for_each(|(_, it)| it.words = Analyzer::default().words);
        }
        spec
    }

    /// The request that gives this definition again, in the table's current schema.
    pub fn spec(&self, table: &TableMetadata) -> IndexSpec {
        let schema = table.current_schema();
        let name = |field| typed_name(schema, field);
        let Columns { vectors, texts, filters } = self.columns_in(table, schema);
        let dropped = self.dropped_columns(table);
        let last_names = |field| (field, self.last_names(table, field));
        IndexSpec {
            vectors: vectors.iter().filter_map(|v| Some((name(v.field)?, v.metric))).collect(),
            texts: texts.iter().filter_map(|t| Some((name(t.field)?, t.analyzer))).collect(),
            filters: filters.iter().filter_map(|&field| name(field)).collect(),
            names_default: Kinds::default(),
            dropped_names: dropped.fields().into_iter().map(last_names).collect(),
            dropped,
            max_segment_rows: self.max_segment_rows,
        }
    }
}

/// A table's name as the folder of its index spells it.
fn plain(name: &str) -> String {
    name.chars().map(|c| if c.is_ascii_alphanumeric() { c } else { '_' }).take(100).collect()
}

fn typed_name(schema: &Schema, field: i32) -> Option<String> {
    let quoted = |name: &&str| format!("\"{}\"", name.replace('"', "\"\""));
    Some(filter::column_path(schema, field)?.iter().map(quoted).join("."))
}

impl IndexSpec {
    fn columns(&self, schema: &Schema) -> Result<Columns> {
        let invalid = |error: filter::FilterError| Error::Invalid(error.to_string());
        let field = |name: &str, fits: fn(&Type) -> bool, needed: &str| {
            let id = filter::resolve_column(name, schema).map_err(invalid)?;
            match filter::column_type(schema, id) {
                Some(found) if !fits(&found) => {
                    let found = filter::type_name(&found);
                    Err(Error::Invalid(format!("column {name} is {found}, but {needed}")))
                }
                _ => Ok(id),
            }
        };
        let mut columns = Columns::default();
        for &(ref name, metric) in &self.vectors {
            let field = field(
                name,
                can_be_vector,
                "a vector column is a list of floats, doubles or integers",
            )?;
            columns.vectors.push(VectorColumn { field, metric });
        }
        for &(ref name, analyzer) in &self.texts {
            let field = field(name, is_text, "a text column is a string or a list of strings")?;
            columns.texts.push(TextColumn { field, analyzer });
        }
        for name in &self.filters {
            let named = filter::resolve_column(name, schema).map_err(invalid)?;
            for field in filter::leaves(schema, named) {
                filter::check_indexable(schema, field).map_err(invalid)?;
                columns.filters.push(field);
            }
        }
        let named = columns.filters.into_iter().unique().collect_vec();
        let elements =
            named.iter().filter_map(|field| filter::elements_of(schema, *field)).collect();
        let shapes = filter::shapes_of(schema, &named);
        columns.filters = [named, shapes, elements].concat();
        let vectors = columns.vectors.iter().map(|column| column.field).duplicates();
        let texts = columns.texts.iter().map(|column| column.field).duplicates();
        if let Some(twice) = vectors.chain(texts).next() {
            let name = schema.name_by_field_id(twice).unwrap_or_default();
            return Err(Error::Invalid(format!("column {name} is named twice")));
        }
        if columns.fields().is_empty() {
            return Err(Error::Invalid("an index needs a vector, text or filter column".into()));
        }
        Ok(columns)
    }
}

/// Whether a column of this type holds vectors, indexed or not.
pub fn is_vector(found: &Type) -> bool {
    use PrimitiveType::{Double, Float};
    matches!(found, Type::List(list) if matches!(*list.element_field.field_type, Type::Primitive(Float | Double)))
}

/// A list of integers holds vectors only if it is indexed as such. Others are ids or labels.
pub(crate) fn can_be_vector(found: &Type) -> bool {
    use PrimitiveType::{Int, Long};
    let is_integer = |element: &Type| matches!(element, Type::Primitive(Int | Long));
    is_vector(found)
        || matches!(found, Type::List(list) if is_integer(&list.element_field.field_type))
}

pub(crate) fn is_text(found: &Type) -> bool {
    let strings =
        if let Type::List(list) = found { &*list.element_field.field_type } else { found };
    *strings == Type::Primitive(PrimitiveType::String)
}
