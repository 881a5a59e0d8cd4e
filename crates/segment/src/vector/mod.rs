//! Nearest-neighbour search over cells of quantised vectors.
//!
//! Building: `rotation` turns each vector, `clustering` gathers the `points` into cells by their
//! `streams`, `tours` orders each cell's rows, `outliers` gives the rows that stick out cells of their
//! own, and `codes` encodes what is left of each row after its cell's centroid. `part` is the layout.
//!
//! Searching: the crate `lakepin-nearest` decides for the whole table which cells are scanned, in `rounds`.
//! In a round, each holder of segments gives a `ranking` of their cells, or does a `scan` of some. What
//! a holder returns never depends on which other segments it has, so neither do the hits. The
//! directory of cells ranks many segments at once, from their `summary`.

mod builder;
mod candidate;
mod clustering;
mod codes;
mod encoder;
mod entries;
mod excursions;
mod floats;
mod gaps;
mod glance;
mod group_gaps;
mod hadamard;
mod join;
mod metric;
mod moments;
mod order;
mod outliers;
mod overlaps;
pub mod packed;
mod panel;
mod part;
mod points;
mod query;
mod ranking;
mod resident;
mod rotation;
mod rounds;
mod scan;
mod segments;
mod shelf;
mod shortlist;
mod signs;
mod simd;
mod strays;
mod streams;
mod stretches;
mod summary;
mod surrounding;
#[cfg(test)]
mod tests;
mod tours;
mod waiting;
mod within;

/// The inner loops, which the directory of cells shares.
pub mod kernels {
    pub use super::floats::{Quantised, add_bytes, quantise, quantise_to};
    pub use super::hadamard::{hadamard, hadamard_of_products};
    pub use super::metric::dot;
    pub use super::ranking::indexes_between;
    pub use super::simd::{FlatRows, byte_products, masked_sums, sign_bits};
}

pub use builder::VectorBuilder;
pub use candidate::Candidate;
pub use gaps::{GapFinder, GapSearch, Gaps};
pub use glance::Glimpse;
pub use group_gaps::{BoundedGroup, GroupGaps};
pub use metric::{Metric, values};
pub use moments::{Moments, Spread};
pub use part::{Approximate, VectorPart};
pub use query::hoped_cosine;
pub use ranking::{Effort, Ends, KeyedCell, by_key, keep_best};
pub use resident::FirstLayer;
pub use rounds::{CellId, Open, Request, RoundFindings, ScanRound, Yield};
pub use scan::Pass;
pub use segments::{Segments, VectorScope};
pub use stretches::{CellOutline, MarkedPiece, Stretch, residual};
pub use surrounding::Move;
pub use waiting::{HELD_BYTES, HELD_ROWS};
pub use within::{Sweep, Swept};
