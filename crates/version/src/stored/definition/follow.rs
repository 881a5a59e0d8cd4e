//! Follows the indexed columns as the schema changes.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use iceberg::spec::{Schema, Type};
use itertools::Itertools;
use lakepin_lake::TableMetadata;
use lakepin_segment::filter::{check_indexable, column_type, elements_of, is_shape, shapes_of};
use lakepin_segment::{Columns, TextColumn, VectorColumn};

use crate::stored::definition::line::DefinitionLine;
use crate::stored::definition::{Definition, can_be_vector, is_text};

impl Definition {
    /// The indexed columns in one of the table's schemas. A column is followed by its field id.
    /// Once it is dropped, a column that takes its name takes its place, if its type allows.
    pub fn columns_in(&self, table: &TableMetadata, schema: &Schema) -> Columns {
        self.columns_served(table, schema, schema)
    }

    /// The same for a snapshot of `schema` whose version is made under the `served` one. Where the
    /// snapshot lacks an indexed column, one of its own that has taken the name since stands in.
    pub fn columns_served(
        &self,
        table: &TableMetadata,
        schema: &Schema,
        served: &Schema,
    ) -> Columns {
        let this = self.voided(table);
        let later = std::cmp::max_by_key(schema, served, |it| it.schema_id());
        let heir = |field, is_fit: &dyn Fn(i32) -> bool| {
            let mut heirs =
                [schema, later].into_iter().filter_map(|it| this.follow(table, it, field));
            heirs
                .find(|&heir| is_fit(heir))
                .filter(|it| *it == field || !this.left_out.contains(it))
        };
        let typed = |field, fits: fn(&Type) -> bool| {
            heir(field, &|it| column_type(schema, it).is_some_and(|it| fits(&it)))
        };
        let Columns { vectors, texts, filters } = &this.columns;
        let vectors =
            this.heirs(table, later, vectors, |it| it.field, |it| typed(it, can_be_vector));
        let texts = this.heirs(table, later, texts, |it| it.field, |it| typed(it, is_text));
        let (shapes, named): (Vec<i32>, Vec<i32>) = filters.iter().partition(|it| is_shape(**it));
        let is_indexable = |heir| check_indexable(schema, heir).is_ok();
        let heirs = named.into_iter().filter_map(|field| heir(field, &is_indexable));
        let mut filters = heirs.unique().collect_vec();
        if !shapes.is_empty() {
            let elements = filters.iter().filter_map(|field| elements_of(schema, *field));
            let elements = elements.filter(|_| this.has_elements).collect_vec();
            filters.extend(shapes_of(schema, &filters).into_iter().chain(elements));
        }
        Columns {
            vectors: vectors.map(|(field, it)| VectorColumn { field, ..*it }).collect(),
            texts: texts.map(|(field, it)| TextColumn { field, ..*it }).collect(),
            filters,
        }
    }

    /// The columns that stand for the `declared` ones, each with the one whose options it has. Of
    /// several, that is the one that it stood for first up to `schema`, so no rename changes them.
    fn heirs<'a, T>(
        &self,
        table: &TableMetadata,
        schema: &Schema,
        declared: &'a [T],
        field: fn(&T) -> i32,
        heir_of: impl Fn(i32) -> Option<i32>,
    ) -> std::vec::IntoIter<(i32, &'a T)> {
        let with_heir = |it| Some((heir_of(field(it))?, it));
        let mut heirs: Vec<(i32, &T)> = Vec::new();
        for (heir, column) in declared.iter().filter_map(with_heir) {
            let arrivals = |it| self.line(table, schema, field(it)).arrivals();
            match heirs.iter_mut().find(|(other, _)| *other == heir) {
                Some((_, first)) => {
                    *first = std::cmp::min_by_key(*first, column, |it| arrivals(it))
                }
                None => heirs.push((heir, column)),
            }
        }
        heirs.into_iter()
    }

    /// The indexed columns that no column of the table's current schema stands for.
    pub(crate) fn dropped_columns(&self, table: &TableMetadata) -> Columns {
        let (this, schema) = (self.voided(table), table.current_schema());
        let heir = |field| this.follow(table, schema, field);
        let is_a = |field, fits: fn(&Type) -> bool| {
            heir(field).and_then(|it| column_type(schema, it)).is_some_and(|it| fits(&it))
        };
        let mut dropped = this.columns.only(|field| schema.field_by_id(field.abs()).is_none());
        dropped.vectors.retain(|it| !is_a(it.field, can_be_vector));
        dropped.texts.retain(|it| !is_a(it.field, is_text));
        (dropped.filters)
            .retain(|it| heir(it.abs()).is_none_or(|it| check_indexable(schema, it).is_err()));
        dropped
    }

    /// Whether to declare `wanted` in its place would change nothing.
    pub(crate) fn gives_all_of(&self, wanted: &Self, table: &TableMetadata) -> bool {
        self.voided(table).is_like(wanted) && self.doubts(table).is_empty()
    }

    /// The declared names of the columns that cannot be searched in the table's current schema.
    pub fn missing_columns(&self, table: &TableMetadata) -> Vec<String> {
        let this = self.voided(table);
        let dropped = this.dropped_columns(table).fields().into_iter();
        let dropped = dropped.filter_map(|field| this.names.get(&field).cloned());
        dropped.chain(self.columns_in_doubt(table)).unique().collect()
    }

    /// Those of them whose field ids the table has, but perhaps for other columns. An alter removes them.
    pub fn columns_in_doubt(&self, table: &TableMetadata) -> Vec<String> {
        self.doubts(table).iter().filter_map(|field| self.names.get(field).cloned()).collect()
    }

    /// This, with those columns of an `earlier` definition that the table has dropped, in the places
    /// that they had there: the `dropped` ones, and those whose heirs stay indexed. Older snapshots
    /// still have them.
    pub(crate) fn inheriting(
        mut self,
        earlier: &Self,
        dropped: &Columns,
        table: &TableMetadata,
    ) -> Self {
        let (earlier, schema) = (earlier.voided(table), table.current_schema());
        let heir = |field: i32| earlier.follow(table, schema, field);
        let (old, new) = (&earlier.columns, &self.columns);
        let staying = Columns {
            vectors: staying(&old.vectors, &new.vectors, &dropped.vectors, heir, |it| it.field),
            texts: staying(&old.texts, &new.texts, &dropped.texts, heir, |it| it.field),
            filters: staying(&old.filters, &new.filters, &dropped.filters, heir, |it| *it),
        };
        self.columns = self.columns.with_dropped(&staying, schema);
        for field in self.columns.only(|it| schema.field_by_id(it.abs()).is_none()).fields() {
            self.names.extend(earlier.names.get(&field).map(|name| (field, name.clone())));
            self.followed.extend(earlier.followed.get(&field).map(|line| (field, line.clone())));
            self.stand_ins.extend(earlier.stand_ins.get(&field).map(|all| (field, all.clone())));
        }
        for field in self.columns.fields().into_iter().map(i32::abs) {
            self.births.extend(earlier.births.get(&field).map(|birth| (field, birth.clone())));
        }
        self
    }

    /// Writes down the lines of the indexed columns that were renamed or dropped.
    pub(crate) fn note_columns(&mut self, table: &TableMetadata) {
        let Some(newest) = table.schemas_iter().max_by_key(|it| it.schema_id()) else { return };
        let current = table.current_schema();
        *self = self.voided(table).into_owned();
        for field in self.columns.fields().into_iter().filter(|field| !is_shape(*field)) {
            let declared = self.names.get(&field).map(String::as_str);
            if [newest, current].iter().any(|schema| schema.name_by_field_id(field) != declared)
                && !self.is_in_doubt(table, field)
            {
                let mut line = self.line_by_schemas(table, newest, field);
                line.note_name_in(current);
                self.followed.insert(field, line.into_notes());
                self.note_stand_in(table, field);
            }
        }
    }

    /// The column of `target` that stands for `field`.
    fn follow(&self, table: &TableMetadata, target: &Schema, field: i32) -> Option<i32> {
        if self.is_in_doubt(table, field) {
            return None;
        }
        let present = |column: i32| target.field_by_id(column).map(|_| column);
        let unchanged = present(field).filter(|_| !self.followed.contains_key(&field));
        unchanged.or_else(|| present(self.line(table, target, field).column()))
    }

    /// The name that the last column had that stood for `field`. There may be two, since a drop can
    /// bring back the id of an earlier schema.
    pub(crate) fn last_names(&self, table: &TableMetadata, field: i32) -> BTreeSet<String> {
        let this = self.voided(table);
        let newest = table.schemas_iter().max_by_key(|it| it.schema_id());
        let schemas = newest.into_iter().chain([table.current_schema()]);
        schemas.map(|schema| this.line(table, schema, field).name().to_owned()).collect()
    }

    pub(super) fn line(
        &self,
        table: &TableMetadata,
        target: &Schema,
        field: i32,
    ) -> DefinitionLine {
        let mut line = self.line_by_schemas(table, target, field);
        if target.field_by_id(line.column()).is_none() {
            line.extend(self.stand_in(table, target, field));
        }
        line
    }

    fn line_by_schemas(
        &self,
        table: &TableMetadata,
        target: &Schema,
        field: i32,
    ) -> DefinitionLine {
        let name = self.names.get(&field).map_or("", String::as_str);
        let noted = self.followed.get(&field).map_or(&[][..], Vec::as_slice);
        DefinitionLine::up_to(target, table, (field, name), noted)
    }
}

/// Those of the `old` columns that are `dropped` or have their heir among the `new`, each followed by
/// that heir, so that they keep their places in front of it.
fn staying<T: Copy + PartialEq>(
    old: &[T],
    new: &[T],
    dropped: &[T],
    heir_of: impl Fn(i32) -> Option<i32>,
    field: fn(&T) -> i32,
) -> Vec<T> {
    let with_heir = |column: &T| {
        let heir = heir_of(field(column)).and_then(|it| new.iter().find(|new| field(new) == it));
        let stays = heir.is_some() || dropped.contains(column);
        stays.then_some(*column).into_iter().chain(heir.copied())
    };
    old.iter().flat_map(with_heir).unique_by(field).collect()
}
