//! Nearest-neighbour search over cells of quantised vectors.
//!
//! Building: `rotation` turns each vector, `clustering` gathers the `points` into cells of about
//! 128, and `codes` encodes what is left of each after its cell's centroid. `part` is the layout.
//!
//! Searching: `ranking` orders the cells that hold matches roughly, `frontier` picks from them until
//! few better rows can be left, and `scan` scores their rows. `search` ties these together.

mod builder;
mod clustering;
mod codes;
mod floats;
mod frontier;
mod metric;
mod order;
mod part;
mod points;
mod query;
mod ranking;
mod rotation;
mod scan;
mod search;
mod shortlist;
mod simd;
mod spread;

pub use builder::VectorBuilder;
pub use metric::{Metric, values};
pub use part::{Approximate, VectorPart};
pub use search::{Candidate, Found, Scope, Search, search};
pub use shortlist::shortlist;

/// A constant that is being tuned.
macro_rules! tune {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var(concat!("TUNE_", $name)).map_or($default, |value| value.parse().unwrap())
        });
        *VALUE
    }};
}
use tune;
