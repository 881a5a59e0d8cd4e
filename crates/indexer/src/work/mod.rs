//! How the indexers of a table share work through its index location.
//!
//! Nothing here is needed for correctness. A task's outcome depends only on the task, so running it
//! twice wastes only time, and of two planners only one can publish.

mod cohort;
mod crowd;
mod exchange;
mod lease;
mod pace;
mod worker;

pub use cohort::Cohort;
pub use exchange::{Exchange, TaskBatch};
pub use lease::Lease;
pub use worker::serve;
