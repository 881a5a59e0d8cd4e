//! The policies of a query node. Nothing here does I/O or reads a clock: events and the time go in,
//! and decisions come out. The query crate carries them out, and so does a seeded simulation.
//!
//! - [`admission`] says which queries run, which wait and which are refused.
//! - [`spread`] says which nodes a table lies on.
//! - [`placement`] says which of them own each part of an index.
//! - [`routing`] says which of them to ask, and when to ask another.
//! - [`residency`] says what a node holds in memory and on its disk.

pub mod admission;

mod fading;
mod owners;
pub mod placement;
pub mod residency;
pub mod routing;
mod sides;
pub mod spread;
