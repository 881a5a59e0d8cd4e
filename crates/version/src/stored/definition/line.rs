//! The columns that have stood for one indexed field, one after another.
//!
//! A line up to a schema depends on no later schema, so no later change alters an old snapshot's columns.

use std::collections::BTreeSet;

use iceberg::spec::Schema;
use itertools::Itertools;
use lakepin_lake::TableMetadata;
use serde::{Deserialize, Serialize};

/// Stands for the schema's id in a line's first steps, and is below all others.
const DECLARED: i32 = i32::MIN;

/// From one schema on, `column` stands for the field, under `name`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LineStep {
    schema_id: i32,
    pub(super) column: i32,
    pub(super) name: String,
    /// The other columns that have had this name beside the line, and so did not take it from it.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    namesakes: BTreeSet<i32>,
}

impl LineStep {
    fn new(schema_id: i32, column: i32, name: &str) -> Self {
        Self { schema_id, column, name: name.to_owned(), namesakes: BTreeSet::new() }
    }
}

/// It begins with the field as it was declared.
pub(super) struct DefinitionLine(Vec<LineStep>);

impl DefinitionLine {
    /// The line of `field` up to `target`: the `noted` steps, and those that later schemas show.
    pub fn up_to(
        target: &Schema,
        table: &TableMetadata,
        (field, name): (i32, &str),
        noted: &[LineStep],
    ) -> Self {
        let earlier = table.schemas_iter().filter(|it| it.schema_id() < target.schema_id());
        let schemas = earlier.map(|schema| &**schema).chain([target]);
        let schemas = schemas.sorted_by_key(|schema| schema.schema_id()).collect_vec();
        // After a restore or an expiry, the id of a schema may be given to another.
        let stands = |step: &&LineStep| {
            let schema = schemas.iter().find(|schema| schema.schema_id() == step.schema_id);
            let agrees = |it: &&Schema| it.name_by_field_id(step.column) == Some(&step.name);
            step.schema_id <= target.schema_id() && schema.is_none_or(agrees)
        };
        let mut line = Self(noted.iter().take_while(stands).cloned().collect());
        if line.0.is_empty() {
            line.0.push(LineStep::new(DECLARED, field, name));
        }
        for (at, schema) in schemas.iter().enumerate().skip(line.start_in(&schemas, name)) {
            let step = line.step_to(schema).filter(|it| it.schema_id > line.last().schema_id);
            let unseen = if step.is_some() { 0 } else { at };
            line.0.extend(step);
            schemas[unseen..=at].iter().for_each(|schema| line.note_namesakes(schema));
        }
        line
    }

    /// The column that stands for the field, or stood for it last.
    pub fn column(&self) -> i32 {
        self.last().column
    }

    /// That column's name.
    pub fn name(&self) -> &str {
        &self.last().name
    }

    /// Counts the name that the declared column has in `current`, which may have an earlier schema's id.
    pub fn note_name_in(&mut self, current: &Schema) {
        let name = current.name_by_field_id(self.0[0].column);
        if let Some(name) = name.filter(|name| self.0.iter().all(|step| step.name != *name)) {
            self.0.insert(0, LineStep::new(DECLARED, self.0[0].column, name));
        }
    }

    /// The schema in which each of its columns joined the line, the latest first.
    pub fn arrivals(&self) -> Vec<i32> {
        let firsts = self.0.iter().dedup_by(|one, next| one.column == next.column);
        firsts.map(|step| step.schema_id).collect_vec().into_iter().rev().collect()
    }

    /// The step by which its last column joined the line.
    pub fn last_arrival(&self) -> LineStep {
        self.0.iter().find(|step| step.column == self.column()).unwrap_or(self.last()).clone()
    }

    pub fn extend(&mut self, step: Option<LineStep>) {
        self.0.extend(step);
    }

    /// What must be noted for the line to outlast the schemas that show it.
    pub fn into_notes(self) -> Vec<LineStep> {
        self.0
    }

    fn last(&self) -> &LineStep {
        &self.0[self.0.len() - 1]
    }

    /// The first of `schemas` that can take the line further. Who had the declared `name` before its
    /// column, and which names that column had before, do not count.
    fn start_in(&self, schemas: &[&Schema], name: &str) -> usize {
        let LineStep { schema_id, column, .. } = *self.last();
        let start = match schema_id {
            DECLARED => (schemas.iter().position(|it| it.name_by_field_id(column) == Some(name)))
                .or(schemas.iter().position(|it| it.field_by_id(column).is_some())),
            noted => schemas.iter().position(|it| it.schema_id() >= noted),
        };
        start.unwrap_or(schemas.len() - 1)
    }

    fn step_to(&self, schema: &Schema) -> Option<LineStep> {
        let last = self.last();
        let (column, name) = match schema.name_by_field_id(last.column) {
            Some(name) if name == last.name && last.schema_id != DECLARED => return None,
            Some(name) => (last.column, name),
            None => self.heir_in(schema)?,
        };
        Some(LineStep::new(schema.schema_id(), column, name))
    }

    /// Iceberg gives an earlier schema's id to an equal one, so the ids do not tell which name was a
    /// column's last. Any name of the line counts.
    fn heir_in(&self, schema: &Schema) -> Option<(i32, &str)> {
        self.0.iter().rev().find_map(|LineStep { name, .. }| {
            let heir = schema.field_id_by_name(name)?;
            let had_it = self.0.iter().any(|it| it.name == *name && it.namesakes.contains(&heir));
            (!had_it).then_some((heir, name.as_str()))
        })
    }

    fn note_namesakes(&mut self, schema: &Schema) {
        let standing = self.0.iter().rfind(|step| step.schema_id <= schema.schema_id());
        let standing = standing.map(|step| step.column);
        if standing.is_some_and(|column| schema.field_by_id(column).is_some()) {
            for step in &mut self.0 {
                let other = schema.field_id_by_name(&step.name).filter(|it| Some(*it) != standing);
                step.namesakes.extend(other);
            }
        }
    }
}
