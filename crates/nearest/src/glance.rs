//! Which rows are worth their second layer, judged by the signs of a first scan.
//!
//! That layer lies on the disk. Left alone, each holder would read it for its own best rows, of which
//! nearly none is among the best of the table. So a scan has a *bar*, and refines no row whose floor
//! lies above that. The first bar is a guess, and the best rows by their signs show a better one.

use lakepin_segment::vector::{CellId, Glimpse};

use crate::Rule;

/// The best estimates are the lucky ones. So the last hit is taken to be worse than the last of them,
/// by this share of the way from an estimate to its floor.
const LUCK: f64 = 0.4;

/// What a glance has shown of the whole table.
pub(crate) struct Glance {
    /// The cell of each of the best rows, in no order.
    pub cells: Vec<CellId>,
    /// The likely score of the last hit.
    pub bar: f64,
    slack: f64,
}

impl Glance {
    /// From each holder's best `glimpses`.
    pub fn of(mut glimpses: Vec<Glimpse>, limit: usize, rule: &Rule) -> Self {
        let last = Glimpse::keep_best(&mut glimpses, limit);
        let bar = glimpses.iter().map(|row| row.score + LUCK * row.margin).fold(last, f64::max);
        let margin = glimpses.iter().map(|row| row.margin).reduce(f64::min).unwrap_or(0.0);
        let cells = glimpses.iter().map(|row| row.cell).collect();
        Self { cells, bar, slack: rule.bar_slack * margin }
    }

    /// Whether `bar` is high enough, given that the last hit is no worse than `ceiling`.
    pub fn lets_stand(&self, bar: f64, ceiling: f64) -> bool {
        ceiling <= bar + self.slack
    }
}
