//! Follows the indexed columns as the schema changes.

use iceberg::spec::{Schema, TableMetadata};
use itertools::Itertools;
use lakepin_segment::{Columns, SegmentBuilder, TextColumn, VectorColumn};

use crate::Definition;

impl Definition {
    /// The indexed columns in one of the table's schemas. A column is followed by its field id.
    /// Once it is dropped, a column that takes its last name takes its place, if its type allows.
    pub fn columns_in(&self, table: &TableMetadata, schema: &Schema) -> Columns {
        let follow = |field| self.follow(table, schema, field);
        let fits = |columns: Columns| SegmentBuilder::new(&columns, schema).is_ok();
        let Columns { vectors, texts, filters } = &self.columns;
        let vectors =
            vectors.iter().filter_map(|v| Some(VectorColumn { field: follow(v.field)?, ..*v }));
        let texts = texts.iter().filter_map(|t| Some(TextColumn { field: follow(t.field)?, ..*t }));
        let filters = filters.iter().filter_map(|field| follow(*field));
        Columns {
            vectors: vectors
                .filter(|&column| fits(Columns { vectors: vec![column], ..Columns::default() }))
                .unique_by(|column| column.field)
                .collect(),
            texts: texts
                .filter(|&column| fits(Columns { texts: vec![column], ..Columns::default() }))
                .unique_by(|column| column.field)
                .collect(),
            filters: filters
                .filter(|&field| fits(Columns { filters: vec![field], ..Columns::default() }))
                .unique()
                .collect(),
        }
    }

    fn follow(&self, table: &TableMetadata, target: &Schema, mut field: i32) -> Option<i32> {
        if target.field_by_id(field).is_some() {
            return Some(field);
        }
        let mut name = self.names.get(&field)?.as_str();
        let earlier = table.schemas_iter().filter(|schema| schema.schema_id() < target.schema_id());
        let earlier = earlier.map(|schema| &**schema).sorted_by_key(|schema| schema.schema_id());
        let since_added =
            earlier.skip_while(|schema| schema.field_by_id(field).is_none()).collect_vec();
        for schema in since_added.into_iter().chain([target]) {
            match schema.name_by_field_id(field) {
                Some(latest) => name = latest,
                None => field = schema.field_id_by_name(name).unwrap_or(field),
            }
        }
        target.field_by_id(field).map(|_| field)
    }
}
