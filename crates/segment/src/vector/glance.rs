//! Which rows are worth their second layer, judged by the signs of a first scan.
//!
//! That layer lies on the disk. Left alone, each holder would read it for its own best rows, of which
//! nearly none is among the best of the table. So a scan has a *bar*, and refines no row whose floor
//! lies above that. The first bar is a guess, and the best rows by their signs show a better one.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::rounds::CellId;

/// The best estimates are the lucky ones. So the last hit is taken to be worse than the last of them,
/// by this share of the way from an estimate to its floor.
const LUCK: f64 = 0.4;
/// A bar may lie this share of that way below the last hit, since so few hits are beyond it.
const SLACK: f64 = 0.4;

/// What its signs say of a row.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Glimpse {
    pub cell: CellId,
    pub group: Option<u64>,
    pub score: f64,
    /// How far its floor lies below that.
    pub margin: f64,
}

/// Keeps the best `limit` rows or groups, and returns the last one's score if there are as many.
pub(super) fn keep_best(glimpses: &mut Vec<Glimpse>, limit: usize) -> f64 {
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

/// What a glance has shown of the whole table.
pub(super) struct Glance {
    /// The cell of each of the best rows, in no order.
    pub cells: Vec<CellId>,
    /// The likely score of the last hit.
    pub bar: f64,
    slack: f64,
}

impl Glance {
    /// From each holder's best `glimpses`.
    pub fn of(mut glimpses: Vec<Glimpse>, limit: usize) -> Self {
        let last = keep_best(&mut glimpses, limit);
        let bar = glimpses.iter().map(|row| row.score + LUCK * row.margin).fold(last, f64::max);
        let margin = glimpses.iter().map(|row| row.margin).reduce(f64::min).unwrap_or(0.0);
        let cells = glimpses.iter().map(|row| row.cell).collect();
        Self { cells, bar, slack: SLACK * margin }
    }

    /// Whether `bar` is high enough, given that the last hit is no worse than `ceiling`.
    pub fn lets_stand(&self, bar: f64, ceiling: f64) -> bool {
        ceiling <= bar + self.slack
    }
}
