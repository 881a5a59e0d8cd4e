//! A first scan that reads only signs, and so tells which rows are worth their second layer.
//!
//! That layer lies on the disk. Without a cut, each holder would read it for its own best rows, of
//! which nearly none is among the best of the table.

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::rounds::CellId;

/// The best estimates are the lucky ones. So the last hit is taken to be worse than the last of them,
/// by this share of the way from an estimate to its floor.
const LUCK: f64 = 0.4;
/// Unless it is worse by over this share, too few hits lie beyond the bar to be worth another round.
const MOST_LUCK: f64 = 0.8;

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
    /// The likely score of the last hit. Rows whose floors lie above it are not refined.
    pub bar: f64,
    /// The bar stands unless the last hit is worse than this.
    pub worst: f64,
}

impl Glance {
    /// From each holder's best `glimpses`.
    pub fn of(mut glimpses: Vec<Glimpse>, limit: usize) -> Self {
        let last = keep_best(&mut glimpses, limit);
        let with =
            |luck: f64| glimpses.iter().map(|it| it.score + luck * it.margin).fold(last, f64::max);
        let cells = glimpses.iter().map(|row| row.cell).collect();
        Self { cells, bar: with(LUCK), worst: with(MOST_LUCK) }
    }
}
