//! The vector that a search aims at: the one given, or one that is made from example rows.

use std::sync::Arc;

use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{self, Approximate, Metric, Sweep};
use lakepin_segment::{Address, VectorColumn};

use super::fetched::FetchedRows;
use crate::failure::Result;
use crate::protocol::{Matching, RowId};

/// What a vector search aims at.
#[derive(Clone)]
pub struct Aim {
    pub session: u64,
    pub column: VectorColumn,
    /// The vector, or what the code of `lone_example` tells of it.
    pub query: Approximate,
    /// If it has any, the nearest of them gives a row its score, and `query` is only the first.
    pub alternatives: Option<Arc<[Alternative]>>,
    /// Its greatest [`Metric::gap`] from the vectors that it is to be like, if it was made of examples.
    pub from_examples: Option<f64>,
    /// The rows that `like` and `unlike` picked. None of them is a hit.
    pub examples: Vec<RowId>,
    /// The row whose vector is the query. It is read along with the candidates, which saves a wave.
    pub lone_example: Option<Address>,
    /// What its cell would be without the things in it, if the query is the code of `lone_example`.
    pub background: Option<Vec<f32>>,
    /// Rows that score above this may be left out.
    pub ceiling: f64,
    /// Whether the candidates must hold the best rows for certain.
    pub exhaustive: bool,
    /// The only rows that are counted, in ascending order.
    pub among: Option<Vec<RowId>>,
}

impl Aim {
    /// An approximate search for the `values` of a row of the table.
    pub fn at_row(column: VectorColumn, values: Vec<f32>) -> Self {
        Self {
            session: fastrand::u64(..),
            column,
            query: Approximate { values, error: 0.0 },
            alternatives: None,
            from_examples: Some(0.0),
            examples: Vec::new(),
            lone_example: None,
            background: None,
            ceiling: f64::INFINITY,
            exhaustive: false,
            among: None,
        }
    }

    /// The query vector itself. `rows` must hold the lone example, if there is one.
    pub fn true_vector(&self, rows: &FetchedRows) -> Result<Vec<f32>> {
        match &self.lone_example {
            Some(address) => example_vector(rows, address, self.column),
            None => Ok(self.query.values.clone()),
        }
    }

    /// The exact score of a `vector`, given the [`Self::true_vector`].
    pub fn distance(&self, query: &[f32], vector: &[f32]) -> f64 {
        let metric = self.column.metric;
        let least =
            self.alternatives.as_ref().and_then(|it| Alternative::least_score(it, metric, vector));
        least.unwrap_or_else(|| metric.distance(query, vector))
    }

    /// Asks for all rows within the ceiling, if it has no lone example. A ceiling is a promise of all of them.
    pub fn sweep(&self) -> Sweep {
        let queries = match &self.alternatives {
            Some(alternatives) => alternatives.iter().map(|it| it.values.clone()).collect(),
            None => vec![self.query.values.clone()],
        };
        let (metric, ceiling) = (self.column.metric, self.ceiling);
        Sweep { queries, metric, ceiling, exhaustive: self.exhaustive || ceiling.is_finite() }
    }
}

impl Matching {
    /// Those of its rows that `aim` allows.
    pub fn for_aim(self, aim: Option<&Aim>) -> Self {
        let Some(aim) = aim else { return self };
        Self { except: aim.examples.clone(), among: aim.among.clone(), ..self }
    }
}

pub fn example_vector(
    rows: &FetchedRows,
    address: &Address,
    column: VectorColumn,
) -> Result<Vec<f32>> {
    let vector =
        rows.value(address, column.field).and_then(|(array, row)| vector::values(array, row));
    Ok(vector.ok_or_else(|| rows.unread(address))?)
}

/// One of the rows that a hit may be like.
pub struct Alternative {
    pub values: Vec<f32>,
    background: Option<Vec<f32>>,
    per_length: f64,
}

impl Alternative {
    pub fn new(values: Vec<f32>, background: Option<Vec<f32>>) -> Self {
        Self { per_length: dot(&values, &values).sqrt().recip(), values, background }
    }

    /// The least score that any of some `alternatives` gives a `vector`.
    pub fn least_score(alternatives: &[Self], metric: Metric, vector: &[f32]) -> Option<f64> {
        let scores = |it: &Self| metric.distance(&it.values, vector);
        if metric != Metric::Cosine {
            return alternatives.iter().map(scores).min_by(f64::total_cmp);
        }
        // A whole score takes three sums, and one tells which is least.
        let products = alternatives.iter().map(|it| (dot(&it.values, vector) * it.per_length, it));
        products.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, nearest)| scores(nearest))
    }

    pub fn aim(&self, whole: &Aim) -> Aim {
        let query = Approximate { values: self.values.clone(), error: 0.0 };
        let (session, background) = (fastrand::u64(..), self.background.clone());
        Aim { session, query, background, alternatives: None, ..whole.clone() }
    }
}
