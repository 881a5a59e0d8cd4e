//! Nearest-neighbour search over cells of quantised vectors.
//!
//! Building: `rotation` turns each vector, `clustering` gathers the `points` into cells of about
//! 128, and `codes` encodes what is left of each after its cell's centroid. `part` is the layout.
//!
//! Searching: `ranking` roughly orders the cells that hold matches, `frontier` picks from them until
//! the `risk` of a better row in the others is small, and `scan` scores their rows. `search` ties
//! these together, and starts a far query from the `hubs` that earlier ones found.

mod builder;
mod clustering;
mod codes;
mod encoder;
mod floats;
mod frontier;
mod hubs;
mod metric;
mod order;
mod part;
mod points;
mod query;
mod ranking;
mod risk;
mod rotation;
mod scan;
mod search;
mod shelf;
mod shortlist;
mod simd;
mod spread;
#[cfg(test)]
mod tests;
mod waiting;

pub use builder::VectorBuilder;
pub use hubs::{Hub, Hubs};
pub use metric::{Metric, values};
pub use part::{Approximate, VectorPart};
pub use search::{Candidate, Found, Scope, Search, search};
pub use shortlist::shortlist;
