//! Which of its clients' queries a node runs, and in what order.

mod gate;
mod priority;

pub use gate::{Gate, QueryId, Refused, Verdict};
pub use priority::{ClientId, Lane, Priority};
