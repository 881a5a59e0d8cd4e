//! Which columns an index covers, and how.

use std::collections::HashSet;

use iceberg::spec::Schema;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::text::TextColumn;
use crate::vector::Metric;

/// The indexed columns, by Iceberg field id. One column may be in several lists.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Columns {
    /// Columns that are searched by distance. The first decides the numbering of a segment's rows.
    pub vectors: Vec<VectorColumn>,
    /// Columns that are searched by words.
    pub texts: Vec<TextColumn>,
    /// Columns that filters may name.
    pub filters: Vec<i32>,
}

/// A column that is searched by distance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VectorColumn {
    /// Its Iceberg field id.
    pub field: i32,
    /// How its distances are measured.
    pub metric: Metric,
}

impl Columns {
    /// Those whose fields are `wanted`.
    pub fn only(&self, wanted: impl Fn(i32) -> bool) -> Self {
        Self {
            vectors: self.vectors.iter().copied().filter(|column| wanted(column.field)).collect(),
            texts: self.texts.iter().copied().filter(|column| wanted(column.field)).collect(),
            filters: self.filters.iter().copied().filter(|field| wanted(*field)).collect(),
        }
    }

    /// Those that `other` indexes in the same way.
    pub fn shared_with(&self, other: &Self) -> Self {
        self.sifted(other, true)
    }

    /// Those that `other` lacks, or indexes in another way.
    pub fn without(&self, other: &Self) -> Self {
        self.sifted(other, false)
    }

    fn sifted(&self, other: &Self, is_shared: bool) -> Self {
        fn sift<T: Copy + PartialEq>(own: &[T], other: &[T], is_shared: bool) -> Vec<T> {
            own.iter().copied().filter(|column| other.contains(column) == is_shared).collect()
        }
        Self {
            vectors: sift(&self.vectors, &other.vectors, is_shared),
            texts: sift(&self.texts, &other.texts, is_shared),
            filters: sift(&self.filters, &other.filters, is_shared),
        }
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.vectors.is_empty() && self.texts.is_empty() && self.filters.is_empty()
    }

    /// These, with those of `earlier` whose fields `schema` lacks. Both keep their order, since a query
    /// that names no column searches the first that its schema has.
    pub fn with_dropped(&self, earlier: &Self, schema: &Schema) -> Self {
        Self {
            vectors: interleaved(&self.vectors, &earlier.vectors, schema, |column| column.field),
            texts: interleaved(&self.texts, &earlier.texts, schema, |column| column.field),
            filters: interleaved(&self.filters, &earlier.filters, schema, |field| *field),
        }
    }

    /// Those of these whose fields `other` has as the same kind, in its order.
    pub fn like(&self, other: &Self) -> Self {
        let vector = |it: &VectorColumn| self.vectors.iter().find(|own| own.field == it.field);
        let text = |it: &TextColumn| self.texts.iter().find(|own| own.field == it.field);
        let filters: HashSet<_> = self.filters.iter().collect();
        Self {
            vectors: other.vectors.iter().filter_map(vector).copied().collect(),
            texts: other.texts.iter().filter_map(text).copied().collect(),
            filters: other.filters.iter().filter(|it| filters.contains(it)).copied().collect(),
        }
    }

    /// Each indexed field once: vectors, then texts, then filters.
    pub fn fields(&self) -> Vec<i32> {
        let vectors = self.vectors.iter().map(|column| column.field);
        let texts = self.texts.iter().map(|column| column.field);
        vectors.chain(texts).chain(self.filters.iter().copied()).unique().collect()
    }
}

/// Puts each `earlier` column that `schema` lacks in front of those that followed it.
fn interleaved<T: Copy>(
    present: &[T],
    earlier: &[T],
    schema: &Schema,
    field: fn(&T) -> i32,
) -> Vec<T> {
    let (mut all, mut at) = (present.to_vec(), present.len());
    for column in earlier.iter().rev() {
        match all.iter().position(|other| field(other) == field(column)) {
            Some(found) => at = at.min(found),
            None if schema.field_by_id(field(column).abs()).is_none() => all.insert(at, *column),
            None => {}
        }
    }
    all
}
