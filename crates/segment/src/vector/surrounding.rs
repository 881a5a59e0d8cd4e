//! The cells that *surround* a query: those of which it might as well be a row.
//!
//! A cell's key takes its rows to lie about their centroid in directions that have little to do with the
//! query. That fails for a row that is the query's own kin, such as the next frame, in a cell of unrelated
//! rows. Its residual points straight at the query, and no other cell's rows show any sign of it. What does
//! show is that the query lies about as near to the centroid as the cell's rows do.
//!
//! So such a cell also has a *kin key*, the best score that a row which is kin to the query would have. No
//! search ends before it has scanned every cell whose kin key beats its last hit.
//!
//! A query may also be a row that was *moved*: away from `unlike` rows, towards other `like` rows, or
//! outwards from the table's centre. Such a move can run along the row's residual, and so leave the cell behind.
//!
//! Cells that *overlap*, as those of shuffled episodes do, have like centroids whatever kin they hold. Nothing
//! shows how far a query lies from its kin in one of them, so any move counts, and only the radius rules it out.

use super::rotation::SHRINK;
use super::rounds::{CellId, Request};

/// A cell's kin key, and the cell.
pub type Surrounding = (f64, CellId);

/// How far a query may have been moved from its kin, in some unit.
#[derive(Debug, Clone, Copy)]
pub struct Move {
    length: f32,
    /// How far rows lie from the centre, or infinity if `length` is known for certain.
    spread: f32,
}

impl Move {
    /// That of a `request` whose query lies so far `from_centre`, where rows `usually` lie so far from it.
    /// These and the `unit` are lengths in the space of the centroids.
    ///
    /// If no example tells, the query was moved by as much as it lies further out than rows do. That is too
    /// little if its kin lies further in than most rows do, as it may in a cell that spans much of the table.
    pub fn of(request: &Request, from_centre: f64, usually: f64, unit: f64) -> Self {
        let (length, spread) = match request.from_examples {
            Some(gap) => (gap * SHRINK, f64::INFINITY),
            None => ((from_centre - usually).max(0.0), usually),
        };
        Self { length: (length / unit) as f32, spread: (spread / unit) as f32 }
    }

    /// This move, and so much `more`.
    #[inline(always)]
    pub fn and(self, more: f32) -> Self {
        Self { length: self.length + more, ..self }
    }

    /// A cell gets more if its squared radius is over half of the squared spread, and a whole radius if it is all.
    #[inline(always)]
    fn for_cell(self, radius: f32) -> f32 {
        self.length + positive(2.0 * radius * (radius / self.spread) - self.spread)
    }

    /// The kin key of a cell of this `radius` at this `squared_distance` from the query, or infinity unless it
    /// surrounds that. The query is taken to be an outermost row that was moved along its residual as far as it
    /// may have been, and then at right angles to it. If that takes over a radius, the cell's key stands for it.
    #[inline(always)]
    pub fn kin_key(self, squared_distance: f32, radius: f32) -> f32 {
        let moved = self.for_cell(radius);
        let outside = positive(positive(squared_distance).sqrt() - radius);
        let along = if outside < moved { outside } else { moved };
        let beyond = squared_distance - radius * (radius + 2.0 * along);
        let key = beyond.abs().sqrt().copysign(beyond);
        if beyond <= radius * radius + moved * moved { key } else { f32::INFINITY }
    }

    /// The same under dot, where a query is only a direction. The centroid has this `length`, and lies so far
    /// `along` the query. The key is that of the point at which the query's line, moved back towards the
    /// centroid, leaves the reach of √2 radii.
    #[inline(always)]
    pub fn kin_key_of_direction(self, along: f32, length: f32, radius: f32) -> f32 {
        let from_line = positive((length - along) * (length + along)).sqrt();
        let aside = positive(from_line - self.for_cell(radius));
        let room = 2.0 * radius * radius - aside * aside;
        let half_chord = room.abs().sqrt();
        let key = -along - if half_chord < radius { half_chord } else { radius };
        if room >= 0.0 { key } else { f32::INFINITY }
    }
}

#[inline(always)]
fn positive(value: f32) -> f32 {
    if value > 0.0 { value } else { 0.0 }
}
