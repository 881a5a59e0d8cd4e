//! The cells that *surround* a query: those of which it might as well be a row.
//!
//! A cell's key takes its rows to lie about their centroid in directions that have little to do with the
//! query. That fails for a row that is the query's own kin, such as the next frame, in a cell of unrelated
//! rows. Its residual points straight at the query, and no other cell's rows show any sign of it. What does
//! show is that the query lies about as near to the centroid as the cell's rows do.
//!
//! So such a cell also has a *kin key*, the best score that a row which is kin to the query would have. No
//! search ends before it has scanned every cell whose kin key beats its last hit.

use itertools::Itertools;

use super::rounds::CellId;

/// A cell surrounds the queries within this many times its squared radius. Further out, more of a hit's
/// distance lies outside the cell than within it, and the cell's key stands for it.
const SQUARED_REACH: f32 = 2.0;

/// A cell's kin key, and the cell.
pub type Surrounding = (f64, CellId);

/// The kin key of a cell of this `radius` at this `squared_distance` from the query, or infinity unless it
/// surrounds that. The query is taken to be an outermost row that was moved at right angles to its residual.
#[inline(always)]
pub fn kin_key(squared_distance: f32, radius: f32) -> f32 {
    let beyond = squared_distance - radius * radius;
    let key = beyond.abs().sqrt().copysign(beyond);
    if squared_distance <= SQUARED_REACH * radius * radius { key } else { f32::INFINITY }
}

/// The same under dot, where a query is only a direction. The centroid has this `length`, and lies so far
/// `along` the query. The key is that of the point at which the query's line leaves the cell's reach.
#[inline(always)]
pub fn kin_key_of_direction(along: f32, length: f32, radius: f32) -> f32 {
    let room = SQUARED_REACH * radius * radius - (length - along) * (length + along);
    let half_chord = room.abs().sqrt();
    let key = -along - if half_chord < radius { half_chord } else { radius };
    if room >= 0.0 { key } else { f32::INFINITY }
}

/// The surrounding cells that a search has not scanned.
#[derive(Default)]
pub(super) struct Unscanned(Vec<Surrounding>);

impl Unscanned {
    pub fn new(cells: impl Iterator<Item = Surrounding>) -> Self {
        Self(cells.sorted_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1))).collect())
    }

    /// How many may hold a row that beats the key `cut`.
    pub fn due(&self, cut: f64) -> usize {
        self.0.partition_point(|(key, _)| *key <= cut)
    }

    /// Hands out the best `count`, or as many as there are.
    pub fn take(&mut self, count: usize) -> Vec<CellId> {
        self.0.drain(..count.min(self.0.len())).map(|(_, cell)| cell).collect()
    }

    pub fn retain(&mut self, keep: impl Fn(&CellId) -> bool) {
        self.0.retain(|(_, cell)| keep(cell));
    }
}
