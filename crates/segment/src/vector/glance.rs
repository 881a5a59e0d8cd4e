//! The best rows of a scan by their signs alone, from which a search tells which are worth their second layer.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::rounds::CellId;

/// What its signs say of a row.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Glimpse {
    /// Its cell.
    pub cell: CellId,
    pub(super) group: Option<u64>,
    /// Its likely score.
    pub score: f64,
    /// How far its floor lies below that.
    pub margin: f64,
}

impl Glimpse {
    /// Keeps the best `limit` rows or groups, and returns the last one's score if there are as many.
    pub fn keep_best(glimpses: &mut Vec<Glimpse>, limit: usize) -> f64 {
        let by_score = |a: &Glimpse, b: &Glimpse| {
            let by_margin = || a.margin.total_cmp(&b.margin).then(a.cell.cmp(&b.cell));
            a.score.total_cmp(&b.score).then_with(by_margin)
        };
        if glimpses.iter().any(|row| row.group.is_some()) {
            *glimpses = glimpses.drain(..).sorted_by(by_score).unique_by(|row| row.group).collect();
        }
        if glimpses.len() < limit {
            return f64::INFINITY;
        }
        let last = glimpses.select_nth_unstable_by(limit - 1, by_score).1.score;
        glimpses.truncate(limit);
        last
    }
}
