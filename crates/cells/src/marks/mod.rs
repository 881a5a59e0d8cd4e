//! The index over residuals. It finds the rows that share a thing with a query, whatever their scenes.
//!
//! A *residual* is what a vector has beside its background, such as a stretch's mean beside its cell's
//! centroid. A *mark* records one, as the signs of its whitened values and a few numbers. Each shard files
//! its entries' marks in [`MarkLists`]: by length into [`Tier`]s, and then by a *key* that like directions tend
//! to share. A *probe* reads the best lists for an `aim`, and returns the marks that agree with it.
//!
//! The tree's [`Marking`] is all that is trained. This module makes no choice of how much to read.

mod aim;
mod filing;
mod gains;
mod inward;
mod joining;
mod keys;
mod leaning;
mod lines;
mod lists;
mod mark;
mod marker;
mod marking;
mod sample;
#[cfg(test)]
mod tests;
mod whitening;

pub(crate) use aim::StripeProbe;
pub use filing::Unfiled;
pub(crate) use filing::{Home, Loose, file};
pub use gains::Gains;
pub(crate) use inward::InwardMarks;
pub(crate) use joining::{ShardMarks, join};
pub(crate) use leaning::{Gauge, Lean};
pub use lists::MarkLists;
pub(crate) use lists::{EntryMark, StoredLists};
pub(crate) use marker::MarkMaker;
pub use marking::Marking;
pub(crate) use sample::Outlines;
