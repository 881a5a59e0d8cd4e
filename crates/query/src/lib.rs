//! Answers a query from one index version, across the cluster.
//!
//! Every [`Node`] plays three parts:
//!
//! - It *follows* each indexed table, to learn of new versions and to prove them fresh, and *mounts*
//!   its share of each version.
//! - As the *coordinator* of the queries that it receives, it pins a version and asks the owners.
//! - As a *leaf*, it searches the segments and fetches the rows that a coordinator asks it about.
//!
//! A node holds only caches of immutable objects, so any node can stand in for any other.

mod admission;
pub mod api;
mod calls;
mod coordinator;
mod failure;
mod follow;
#[cfg(test)]
mod fuzz;
mod leaf;
pub mod limits;
mod mount;
mod node;
mod protocol;
mod residency;
mod storage_settings;
mod watchers;

pub use admission::{ClientId, Lane, Memory, Priority, Reservation, SMALL_REQUEST_BYTES, Use};
pub use coordinator::Arrival;
pub use node::Node;
