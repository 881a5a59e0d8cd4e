//! Nearest-neighbour search over cells of quantised vectors.
#![allow(dead_code, unused_variables)]

mod metric;
mod shortlist;

use std::ops::Range;

use arrow::array::Array;
use lakepin_blocks::{ObjectId, ObjectWriter, Reads, Result};
use serde::{Deserialize, Serialize};

pub use metric::{Metric, values};
pub use shortlist::shortlist;

use crate::{BuildError, Numbering, RowSet};

/// Builds the vector part of a segment from one column.
pub struct VectorBuilder(Metric);

impl VectorBuilder {
    /// A builder with no rows.
    pub fn new(metric: Metric) -> Self {
        Self(metric)
    }
    /// Adds the next rows.
    pub fn push(&mut self, array: &dyn Array) -> std::result::Result<(), BuildError> {
        todo!()
    }
    /// Writes the part, and numbers the segment's rows in its cell order.
    pub fn finish_first(
        self,
        out: &mut ObjectWriter,
    ) -> std::result::Result<(VectorPart, Numbering), BuildError> {
        todo!()
    }
    /// Writes the part of a segment whose rows are already numbered.
    pub fn finish(
        self,
        numbering: &Numbering,
        out: &mut ObjectWriter,
    ) -> std::result::Result<VectorPart, BuildError> {
        todo!()
    }
}

/// The vector part's share of a segment's header.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct VectorPart {}

impl VectorPart {
    /// The length of its vectors, unless it has none.
    pub fn dimensions(&self) -> Option<usize> {
        todo!()
    }
    /// The rows that have a score.
    pub fn rankable(&self, reads: &Reads, object: ObjectId) -> Result<RowSet> {
        todo!()
    }
    /// A row's vector as its code gives it, unless it has no score.
    pub fn approximate(
        &self,
        reads: &Reads,
        object: ObjectId,
        row: u32,
    ) -> Result<Option<Approximate>> {
        todo!()
    }
    /// Adds to the next wave what a search needs before it can choose cells.
    pub fn hint(&self, reads: &Reads, object: ObjectId) {}
}

/// A vector that was decoded from the index.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Approximate {
    /// Its values.
    pub values: Vec<f32>,
    /// Its greatest distance from the true vector.
    pub error: f32,
}

/// What to look for.
pub struct Search<'a> {
    /// A rankable vector.
    pub query: &'a [f32],
    /// How far the true query may lie from `query`.
    pub query_error: f32,
    /// The metric that the parts were built for.
    pub metric: Metric,
    /// How many rows are wanted.
    pub limit: usize,
    /// Whether the candidates must provably hold the best rows.
    pub exhaustive: bool,
    /// The group of a scope's row.
    pub group_of: Option<&'a dyn Fn(usize, u32) -> u64>,
    /// Hears of the rows of each cell that goes into a wave.
    pub will_need: &'a dyn Fn(usize, Range<u32>),
}

/// Where to look.
pub struct Scope<'a> {
    /// The segment.
    pub object: ObjectId,
    /// Its vector part.
    pub part: &'a VectorPart,
    /// The rows that may hit.
    pub rows: &'a RowSet,
}

/// A row that may be among the best.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Candidate {
    /// The index of its scope.
    pub scope: usize,
    /// Its number.
    pub row: u32,
    /// Its likely score.
    pub estimate: f64,
    /// Its least score.
    pub lower: f64,
    /// Its greatest score.
    pub upper: f64,
    /// Its group.
    pub group: Option<u64>,
}

/// The outcome of a search.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Found {
    /// By ascending estimate.
    pub candidates: Vec<Candidate>,
    /// The cells that were scanned.
    pub cells: u32,
    /// The rows that were scanned.
    pub rows_scanned: u64,
}

/// Finds the rows of `scopes` that may be nearest to the query.
pub fn search(reads: &Reads, search: &Search, scopes: &[Scope]) -> Result<Found> {
    todo!()
}
