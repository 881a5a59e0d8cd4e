//! Iceberg's rules for reading a file under a later schema: fields are found by id. One whose id
//! the file lacks takes its partition value, or else its column by the name mapping, its default or null.

mod assemble;
mod bind;
mod constant;
mod convert;
mod signature;
mod target;

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use foldhash::HashMap;
use iceberg::arrow::schema_to_arrow_schema;
use iceberg::metadata_columns::get_metadata_field;
use iceberg::spec::{MappedField, NameMapping, NestedField, PrimitiveType, Schema};
use lakepin_blocks::ObjectId;
use parking_lot::RwLock;
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

pub(crate) use bind::ProjectionPlan;
pub use constant::{Constant, FileFacts};
pub use signature::Signature;
use target::TargetField;

use crate::PageMap;
use crate::error::{Error, Parsed, Result};
use crate::format::{Codec, FileSchema};

/// The name of Arrow's extension type for UUIDs.
pub const UUID_EXTENSION: &str = "arrow.uuid";
const EXTENSION_TYPE_NAME_KEY: &str = "ARROW:extension:name";

/// The fields to read. Build it once and share it: it remembers how it fits each file schema.
#[derive(Debug, Clone)]
pub struct Projection(Arc<ProjectedFields>);

#[derive(Debug)]
struct ProjectedFields {
    targets: Vec<TargetField>,
    schema: SchemaRef,
    /// The names that a field has in files without ids.
    mapped_names: Option<HashMap<i32, Vec<String>>>,
    plans: RwLock<HashMap<ObjectId, Arc<ProjectionPlan>>>,
}

impl ProjectedFields {
    fn names_of(&self, field: i32) -> &[String] {
        self.mapped_names.as_ref().and_then(|names| names.get(&field)).map_or(&[], Vec::as_slice)
    }
}

impl Projection {
    /// Projects `fields`, which are top-level, nested in structs, or reserved: `_row_id`,
    /// `_last_updated_sequence_number`, and a position delete file's `file_path` and `pos`.
    ///
    /// A field in a list of structs is read as the list of its values. The negative of a list's or a
    /// struct's id reads its shape: the list's length or 0, and null where the field is null.
    /// That of a scalar in a list reads the list of those once more.
    pub fn new(schema: &Schema, fields: &[i32], mapping: Option<&NameMapping>) -> Result<Self> {
        let mut targets = Vec::new();
        let mut columns = Vec::new();
        for &id in fields {
            let reserved = || {
                Some(TargetField {
                    path: vec![get_metadata_field(id).ok()?.clone()],
                    is_shape: false,
                })
            };
            let target =
                TargetField::find(schema.as_struct(), id).or_else(reserved).ok_or_else(|| {
                    Error::Invalid(format!("field {id} is not a column or a field of a struct"))
                })?;
            columns.push(column(&target).map_err(|error| Error::Invalid(error.to_string()))?);
            targets.push(target);
        }
        let mapped_names = mapping.map(|mapping| {
            let mut names = HashMap::default();
            mapping.fields().iter().for_each(|field| collect_names(field, &mut names));
            names
        });
        let schema = Arc::new(arrow::datatypes::Schema::new(columns));
        Ok(Self(Arc::new(ProjectedFields {
            targets,
            schema,
            mapped_names,
            plans: RwLock::default(),
        })))
    }

    /// One nullable column a field, named by its full dotted name. It holds no field ids.
    pub fn schema(&self) -> &SchemaRef {
        &self.0.schema
    }

    /// Whether `other`, which projects the same fields, looks for them by the same names in files
    /// without ids.
    pub fn has_names_of(&self, other: &Self) -> bool {
        let mut fields = self.0.targets.iter().flat_map(|target| &target.path);
        fields.all(|field| self.0.names_of(field.id) == other.0.names_of(field.id))
    }

    /// Whether `other`, which projects the same fields, finds them in the same columns of a file.
    pub fn reads_like(&self, other: &Self, file: &PageMap) -> bool {
        match [self, other].map(|one| one.plan(&file.layout.schema, file.schema_id)) {
            [Ok(own), Ok(other)] => own.origins().eq(other.origins()),
            _ => false,
        }
    }

    /// Whether a file is known to store none of these columns.
    pub fn finds_none_in(&self, file: &PageMap) -> bool {
        let plan = self.plan(&file.layout.schema, file.schema_id);
        plan.is_ok_and(|plan| plan.origins().all(|(is_stored, _)| !is_stored))
    }

    /// Whether a file stores these columns with a codec whose pages can be read in part.
    pub fn has_seekable_codec(&self, file: &PageMap) -> bool {
        let Ok(plan) = self.plan(&file.layout.schema, file.schema_id) else { return false };
        let mut groups = file.layout.groups.iter();
        let is_seekable = |codec| matches!(codec, Codec::None | Codec::Snappy | Codec::Zstd);
        groups.all(|group| plan.leaves.iter().all(|&leaf| is_seekable(group.chunks[leaf].codec)))
    }

    /// How to read this projection from files with `schema`, which `schema_id` names.
    pub(crate) fn plan(
        &self,
        schema: &FileSchema,
        schema_id: ObjectId,
    ) -> Parsed<Arc<ProjectionPlan>> {
        if let Some(plan) = self.0.plans.read().get(&schema_id) {
            return Ok(plan.clone());
        }
        let plan = Arc::new(ProjectionPlan::new(&self.0, schema)?);
        self.0.plans.write().insert(schema_id, plan.clone());
        Ok(plan)
    }
}

fn column(target: &TargetField) -> iceberg::Result<Field> {
    let field = NestedField::optional(target.field().id, target.name(), target.type_from(0));
    let alone = Schema::builder().with_fields([field.into()]).build()?;
    Ok(for_any_table(schema_to_arrow_schema(&alone)?.field(0), &alone))
}

/// `field` without its ids, which name other columns in any table that its rows are saved to. Its UUIDs
/// get Arrow's extension type, which tells them from other 16 bytes.
fn for_any_table(field: &Field, schema: &Schema) -> Field {
    let child = |field: &FieldRef| Arc::new(for_any_table(field, schema));
    let mut marked = field.clone().with_data_type(match field.data_type() {
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(child).collect()),
        DataType::List(element) => DataType::List(child(element)),
        DataType::Map(entries, sorted) => DataType::Map(child(entries), *sorted),
        scalar => scalar.clone(),
    });
    let id = marked.metadata_mut().remove(PARQUET_FIELD_ID_META_KEY).and_then(|id| id.parse().ok());
    let declared = id.and_then(|id| schema.field_by_id(id));
    if declared.is_some_and(|declared| *declared.field_type == PrimitiveType::Uuid.into()) {
        marked.metadata_mut().insert(EXTENSION_TYPE_NAME_KEY.into(), UUID_EXTENSION.into());
    }
    marked
}

fn collect_names(field: &MappedField, names: &mut HashMap<i32, Vec<String>>) {
    if let Some(id) = field.field_id() {
        names.insert(id, field.names().to_vec());
    }
    field.fields().iter().for_each(|child| collect_names(child, names));
}
