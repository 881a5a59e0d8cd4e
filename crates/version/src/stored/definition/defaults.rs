//! The columns of a query that names none. Each is the first of its kind in the definition, and no
//! other takes its place unless the operator names it.

use std::sync::Arc;

use iceberg::spec::Schema;
use itertools::iproduct;
use lakepin_lake::{Snapshot, TableMetadata};
use lakepin_segment::Columns;
use serde::{Deserialize, Serialize};

use crate::stored::definition::{Definition, IndexSpec};

/// A fact about each kind of column that has a default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kinds {
    /// Whether it holds for vectors.
    pub vector: bool,
    /// Whether it holds for text.
    pub text: bool,
}

impl Kinds {
    pub(crate) fn is_empty(&self) -> bool {
        !self.vector && !self.text
    }
}

impl Definition {
    /// The default columns in one of the table's schemas: at most one of each kind.
    pub fn defaults_in(&self, table: &TableMetadata, schema: &Schema) -> Columns {
        self.of_defaults_alone().columns_in(table, schema)
    }

    /// Those of a snapshot of `schema`, and those of the `served` schema that its version is made under.
    pub fn defaults_served(
        &self,
        table: &TableMetadata,
        schema: &Schema,
        served: &Schema,
    ) -> Defaults {
        let alone = self.of_defaults_alone();
        Defaults {
            as_served: alone.columns_in(table, served),
            as_written: alone.columns_served(table, schema, served),
        }
    }

    /// Whether each query on `snapshot` that both take gets one answer from them. It does unless they
    /// give a column other words or another metric, or have different default columns.
    pub fn answers_like(&self, other: &Self, table: &TableMetadata, snapshot: &Snapshot) -> bool {
        let written_with = snapshot.schema_id().and_then(|id| table.schema_by_id(id));
        written_with.into_iter().chain([table.current_schema()]).all(|schema| {
            let [ours, theirs] = [self, other].map(|it| it.columns_in(table, schema));
            let [our, their] = [self, other].map(|it| it.defaults_in(table, schema));
            iproduct!(&ours.vectors, &theirs.vectors).all(|(a, b)| a.field != b.field || a == b)
                && iproduct!(&ours.texts, &theirs.texts).all(|(a, b)| a.field != b.field || a == b)
                && iproduct!(&our.vectors, &their.vectors).all(|(a, b)| a == b)
                && iproduct!(&our.texts, &their.texts).all(|(a, b)| a == b)
        })
    }

    fn of_defaults_alone(&self) -> Self {
        let (Columns { vectors, texts, .. }, lacks) = (&self.columns, self.without_default);
        let columns = Columns {
            vectors: vectors.first().filter(|_| !lacks.vector).into_iter().copied().collect(),
            texts: texts.first().filter(|_| !lacks.text).into_iter().copied().collect(),
            filters: Vec::new(),
        };
        let mut alone = self.clone();
        alone.columns = columns;
        alone
    }

    /// This as the successor of the `served` definition and of the `latest`, of which `spec` was an edit.
    pub(crate) fn succeeding(
        mut self,
        [served, latest]: [&Self; 2],
        spec: &IndexSpec,
        table: &TableMetadata,
    ) -> Self {
        let earlier = [served, latest].map(|it| it.defaults_in(table, table.current_schema()));
        let Columns { vectors, texts, .. } = &mut self.columns;
        let has_vector =
            put_first(vectors, earlier.iter().flat_map(|it| &it.vectors), |it| it.field);
        let has_text = put_first(texts, earlier.iter().flat_map(|it| &it.texts), |it| it.field);
        let mut new = self.inheriting(latest, &spec.dropped, table);

        // A default that only the table has dropped stays first, in case it is added again.
        let [(old_vector, old_text), (vector, text)] = [&*latest.voided(table), &new].map(|it| {
            let Columns { vectors, texts, .. } = &it.columns;
            (vectors.first().map(|it| it.field), texts.first().map(|it| it.field))
        });
        let (named, lacked) = (spec.names_default, latest.without_default);
        let is_removed = |old: Option<i32>, new| old.is_some() && old != new;
        new.without_default = Kinds {
            vector: !has_vector
                && !named.vector
                && (lacked.vector || is_removed(old_vector, vector)),
            text: !has_text && !named.text && (lacked.text || is_removed(old_text, text)),
        };
        new
    }

    /// Gives a kind that lacks a default the last one that it had among the `earlier` definitions, if
    /// that column is indexed again. So adding a column undoes its removal.
    pub(crate) fn regaining_defaults(
        mut self,
        earlier: &[Arc<Self>],
        table: &TableMetadata,
    ) -> Self {
        let last_with = |has_one: fn(&Columns) -> bool| {
            let mut former = earlier.iter().rev().map(|it| it.of_defaults_alone());
            let last = former.find(|it| has_one(&it.columns));
            last.map(|it| it.columns_in(table, table.current_schema())).unwrap_or_default()
        };
        let (Columns { vectors, texts, .. }, lacks) =
            (&mut self.columns, &mut self.without_default);
        let vector = last_with(|it| !it.vectors.is_empty()).vectors;
        let text = last_with(|it| !it.texts.is_empty()).texts;
        lacks.vector = lacks.vector && !put_first(vectors, vector.iter(), |it| it.field);
        lacks.text = lacks.text && !put_first(texts, text.iter(), |it| it.field);
        self
    }
}

/// The default columns of a version, in each of the two schemas that it can be read with.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Defaults {
    /// In the schema that it was made under.
    pub as_served: Columns,
    /// In its snapshot's own.
    pub as_written: Columns,
}

/// Moves the first of `wanted` that is among `columns` to their front. Returns whether there is one.
fn put_first<'a, T: 'a>(
    columns: &mut [T],
    mut wanted: impl Iterator<Item = &'a T>,
    field: fn(&T) -> i32,
) -> bool {
    let place = wanted.find_map(|old| columns.iter().position(|it| field(it) == field(old)));
    place.inspect(|&place| columns[..=place].rotate_right(1)).is_some()
}
