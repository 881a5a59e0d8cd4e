//! BM25, from statistics over a whole snapshot.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

const K1: f64 = 1.2;
const B: f64 = 0.75;

/// Counts over the live rows in which one column is not null. A snapshot's are the sum of its segments'.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statistics {
    /// How many such rows there are.
    pub rows: u64,
    /// Their tokens in all.
    pub tokens: u64,
    /// For each scored term, how many of them hold it. A missing count is zero.
    pub rows_with: Vec<u64>,
}

impl AddAssign<&Self> for Statistics {
    fn add_assign(&mut self, other: &Self) {
        self.rows += other.rows;
        self.tokens = self.tokens.saturating_add(other.tokens);
        self.rows_with.resize(self.rows_with.len().max(other.rows_with.len()), 0);
        self.rows_with.iter_mut().zip(&other.rows_with).for_each(|(sum, rows)| *sum += rows);
    }
}

impl Statistics {
    /// Adds `more` to `sums`, column by column.
    pub fn add_columns(sums: &mut Vec<Self>, more: &[Self]) {
        sums.resize_with(sums.len().max(more.len()), Self::default);
        sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
    }
}

/// Scores one column for one query.
pub struct Bm25 {
    /// For each scored term.
    pub(super) idf: Vec<f64>,
    average_length: f64,
}

impl Bm25 {
    /// The scorer for a query that scores this many `terms`.
    pub fn new(statistics: &Statistics, terms: usize) -> Self {
        let idf = |term| {
            let rows_with = statistics.rows_with.get(term).copied().unwrap_or(0) as f64;
            (1.0 + (statistics.rows as f64 - rows_with + 0.5) / (rows_with + 0.5)).ln()
        };
        // Where no row has a token, no term is held and the average is of no account.
        let average_length = statistics.tokens.max(1) as f64 / statistics.rows.max(1) as f64;
        Self { idf: (0..terms).map(idf).collect(), average_length }
    }

    /// The score of a row of `length` tokens that holds each scored term `counts` times. Every
    /// score and bound comes from here, so equal rows tie to the last bit, whatever path finds them.
    #[inline]
    pub fn score(&self, counts: impl IntoIterator<Item = u32>, length: u32) -> f64 {
        let (norm, mut score) = (self.norm(length), 0.0);
        for (count, &idf) in counts.into_iter().zip(&self.idf).filter(|&(count, _)| count > 0) {
            score += weight(idf, count, norm);
        }
        score
    }

    /// What a row's `length` adds to the denominator of each [`weight`].
    #[inline]
    pub fn norm(&self, length: u32) -> f64 {
        K1 * (1.0 - B + B * f64::from(length) / self.average_length)
    }
}

/// One term's share of a score.
#[inline]
pub(super) fn weight(idf: f64, count: u32, norm: f64) -> f64 {
    idf * f64::from(count) * (K1 + 1.0) / (f64::from(count) + norm)
}
