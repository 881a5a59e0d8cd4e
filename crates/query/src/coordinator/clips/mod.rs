//! `clips`: a run of rows from each of some groups, found by `steps` or by an `example`.
//!
//! The rows of a group lie in many segments, so the coordinator lists those of some `groups` and puts them in order.

mod cost;
mod example;
mod groups;
mod lists;
mod page;
mod scoring;
mod steps;
mod sweep;

pub use example::ExampleClips;
pub use groups::GroupLister;
pub use steps::StepClips;
