//! The schema to which a request with joins is bound. Each joined table is a struct of the searched one.

use std::sync::Arc;

use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PrimitiveType, Schema, StructType, Type,
};
use itertools::Itertools;
use lakepin_segment::filter::{check_single_valued, column_type, resolve_indexed};

use crate::api::{ErrorCode, QueryError};
use crate::mount::View;

/// Each table has a range of this many field ids.
const IDS_A_TABLE: i32 = 1 << 24;

pub struct WideSchema {
    pub schema: Schema,
    /// Its filter columns.
    pub filters: Vec<i32>,
    /// For each joined table.
    pub keys: Vec<JoinKey>,
}

/// The fields of a key in the searched table and in the joined one, by each table's own ids.
#[derive(Clone)]
pub struct JoinKey {
    pub own: Vec<i32>,
    pub joined: Vec<i32>,
}

/// The columns of a request that selects joined ones.
#[derive(Debug)]
pub struct JoinedColumns {
    /// Those of its answer, as fields of the wider schema.
    pub selected: Vec<i32>,
    /// Those that are fetched of the searched table: its own selected ones, and the keys.
    pub fetched: Vec<i32>,
}

impl WideSchema {
    /// That of the `searched` table with other `tables`, each with its alias and the columns of its key.
    pub fn new<'a>(
        searched: &View,
        tables: impl Iterator<Item = (&'a str, &'a [String], &'a View)>,
    ) -> Result<Self, QueryError> {
        let mut fields = searched.schema().as_struct().fields().to_vec();
        let (mut filters, mut keys) = (searched.columns().filters.clone(), Vec::new());
        for (first_id, (alias, on, view)) in (1..).map(|it| it * IDS_A_TABLE).zip(tables) {
            let refused = |cause| ErrorCode::BadRequest.because(format!("join.{alias}: {cause}"));
            let starts_with_alias = |column: &&NestedFieldRef| {
                column.name.split('.').next().is_some_and(|it| it.eq_ignore_ascii_case(alias))
            };
            if let Some(column) = fields.iter().find(starts_with_alias) {
                return Err(refused(format!(
                    "the table has a column `{}`: choose another alias",
                    column.name
                )));
            }
            if [searched, view].iter().any(|it| it.schema().highest_field_id() >= IDS_A_TABLE) {
                return Err(refused(format!("a table has field ids beyond {IDS_A_TABLE}")));
            }
            let pairs = on.iter().map(|name| key_pair(name, searched, view));
            let pairs: Vec<_> = pairs.try_collect().map_err(refused)?;
            let (own, joined) = pairs.into_iter().unique().unzip();
            let columns = view.schema().as_struct().fields().iter().map(|it| moved(it, first_id));
            let columns = Type::Struct(StructType::new(columns.collect()));
            fields.push(NestedField::optional(first_id, alias, columns).into());
            filters.extend(view.columns().filters.iter().map(|id| id + id.signum() * first_id));
            keys.push(JoinKey { own, joined });
        }
        let schema = Schema::builder().with_fields(fields).build();
        let schema =
            schema.map_err(|cause| ErrorCode::BadRequest.because(format!("join: {cause}")))?;
        Ok(Self { schema, filters, keys })
    }

    /// The place of the table that has this `field` of the wider schema, unless that is the searched one.
    pub fn table_of(field: i32) -> Option<usize> {
        (field.unsigned_abs() as usize / IDS_A_TABLE as usize).checked_sub(1)
    }

    /// The fields that `select` means by a `field` of the wider schema. An alias stands for all its columns.
    pub fn selected(&self, field: i32) -> Vec<i32> {
        match self.schema.field_by_id(field).map(|it| &*it.field_type) {
            Some(Type::Struct(table)) if Self::table_of(field).is_some() && own_id(field) == 0 => {
                table.fields().iter().map(|column| column.id).collect()
            }
            _ => vec![field],
        }
    }

    /// What it takes to give the `selected` fields of the wider schema, if some are joined ones.
    pub fn columns(&self, selected: &[i32]) -> Option<JoinedColumns> {
        let tables = selected.iter().filter_map(|field| Self::table_of(*field)).collect_vec();
        let own = selected.iter().filter(|field| Self::table_of(**field).is_none());
        let keys = tables.iter().flat_map(|table| &self.keys[*table].own);
        let fetched = own.chain(keys).copied().unique().collect();
        (!tables.is_empty()).then(|| JoinedColumns { selected: selected.to_vec(), fetched })
    }
}

/// The id that a `field` of the wider schema has in its own table.
pub fn own_id(field: i32) -> i32 {
    field % IDS_A_TABLE
}

/// The field that `name` means in the `searched` table and in the `joined` one, if their keys are alike.
fn key_pair(name: &str, searched: &View, joined: &View) -> Result<(i32, i32), String> {
    let column_of = |view: &View| {
        let field = resolve_indexed(name, view.schema(), &view.columns().filters)
            .and_then(|field| check_single_valued(view.schema(), field).map(|()| field))
            .map_err(|cause| format!("in {}, {cause}", view.name.table))?;
        let kind = column_type(view.schema(), field).unwrap_or(PrimitiveType::Binary.into());
        Result::<_, String>::Ok((field, kind))
    };
    let ((own, own_kind), (other, kind)) = (column_of(searched)?, column_of(joined)?);
    let widest = |kind: &Type| match kind.as_primitive_type() {
        Some(PrimitiveType::Int) => Some(PrimitiveType::Long),
        Some(PrimitiveType::Float) => Some(PrimitiveType::Double),
        Some(&PrimitiveType::Decimal { scale, .. }) => {
            Some(PrimitiveType::Decimal { precision: 38, scale })
        }
        kind => kind.cloned(),
    };
    match widest(&own_kind) == widest(&kind) {
        true => Ok((own, other)),
        false => Err(format!("`{name}` is {own_kind} here, and {kind} in {}", joined.name.table)),
    }
}

/// `field` with each id raised `by` so much.
fn moved(field: &NestedField, by: i32) -> NestedFieldRef {
    let field_type = match &*field.field_type {
        Type::Struct(inner) => {
            Type::Struct(StructType::new(inner.fields().iter().map(|it| moved(it, by)).collect()))
        }
        Type::List(list) => Type::List(ListType::new(moved(&list.element_field, by))),
        Type::Map(map) => {
            Type::Map(MapType::new(moved(&map.key_field, by), moved(&map.value_field, by)))
        }
        other => other.clone(),
    };
    Arc::new(NestedField::new(field.id + by, &field.name, field_type, field.required))
}
