//! Every table on which recall has failed, searched in one process by the product's own code.
//!
//! A [`Case`] names one of the `tables` and how it is stored. Each episode of a `table` follows from
//! its number, so rows need no memory. The `layout` cuts the rows into segments, and the `index` builds
//! those with their `labels` and their `directory`. Each query of each of the `kinds` then gets a
//! `search`, whose hits are compared with the `truth` of a full scan.

mod case;
mod directory;
mod index;
mod kept;
mod kinds;
mod labels;
mod layout;
mod math;
mod measure;
mod query;
mod random;
mod search;
mod table;
mod tables;
mod truth;
mod work;

pub use case::{CASES, Case};
pub use measure::{CaseReport, Measured, PROMISED_RECALL, Settings, measure};
pub use work::MeasuredWork;
