//! Which rows are worth their second layer, judged by the signs of a first scan.
//!
//! That layer lies on the disk. Left alone, each holder would read it for its own best rows, of which
//! nearly none is among the best of the table. So a scan has a *bar*, and refines no row whose floor
//! lies above that. The first bar is a guess, and the best rows by their signs show a better one.
//! A bar stands only once the last hit lies within it, so it loses no row.

use lakepin_segment::vector::{CellId, Glimpse};

/// The best estimates are the lucky ones. So the last hit is taken to be worse than the last of them,
/// by this share of the way from an estimate to its floor.
const LUCK: f64 = 0.5;

/// What a glance has shown of the whole table.
pub(crate) struct Glance {
    /// The cell of each of the best rows, in no order.
    pub cells: Vec<CellId>,
    /// The likely score of the last hit.
    pub bar: f64,
}

impl Glance {
    /// From each holder's best `glimpses`.
    pub fn of(mut glimpses: Vec<Glimpse>, limit: usize) -> Self {
        let last = Glimpse::keep_best(&mut glimpses, limit);
        let bar = glimpses.iter().map(|row| row.score + LUCK * row.margin).fold(last, f64::max);
        let cells = glimpses.iter().map(|row| row.cell).collect();
        Self { cells, bar }
    }
}
