//! Which of its clients' queries a node runs and in what order, and which calls it takes.

mod bill;
mod gate;
mod intake;
mod priority;
mod run_queue;
#[cfg(test)]
mod tests;
mod window;

pub use bill::{Bill, Timing};
pub use gate::{Gate, Occupancy, QueryId, Refused};
pub use intake::{Intake, Offer};
pub use priority::{ClientId, Lane, Priority};
pub use run_queue::RunQueue;
