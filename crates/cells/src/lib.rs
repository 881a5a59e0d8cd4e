//! The directory of cells: it tells which cells of a whole table a vector search needs, without I/O.
//!
//! One [`Tree`] divides the space into *regions*, and those into *groups*. A [`Trainer`] finds it in a
//! sample of cells. Every cell of every covered segment is an *entry* of its nearest group, whenever
//! it arrived. A [`Shard`] holds some segments' entries for a range of groups, with the sets of those
//! that hold each term and label. It is written from [`IncomingEntries`]s, which are segments or other shards.
//! It also holds the *marks* of their stretches. The sets of columns that are added later lie in a
//! [`ShardSupplement`].
//!
//! A [`Stripe`] is the tree with the shards that one node searches together. It ranks the groups,
//! scans the entries of the best until further ones add almost nothing, and lists the best cells.
//! It only ever says that a cell *may* match, and the segment then decides each row.

mod arrays;
mod axes;
mod bearings;
mod candidates;
mod census;
mod centres;
mod codes;
mod direction;
mod entries;
mod growth;
mod inquiries;
mod inward;
mod labels;
mod lanes;
mod leans;
mod marks;
mod matching;
mod meter;
mod outliers;
mod picks;
mod ranking;
mod ranks;
mod scan;
mod search;
mod set_store;
mod sets;
mod shard;
mod sieve;
mod source;
mod space;
mod spread;
mod stripe;
mod supplement;
mod supplement_writer;
mod surrounding;
mod training;
mod tree;
mod wide;
mod writer;

pub use growth::{Gatherer, Growth};
pub use marks::Unfiled;
pub use matching::{CellSearch, Matches};
pub use meter::{WorkKind, WorkMeter};
pub use shard::Shard;
pub use source::IncomingEntries;
pub use stripe::{Member, Stripe};
pub use supplement::ShardSupplement;
pub use supplement_writer::{CellSets, SupplementWriter};
pub use training::Trainer;
pub use tree::Tree;
pub use writer::write_shards;
