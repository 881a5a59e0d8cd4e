//! Search by words: exact matching, and exact BM25 over the live rows of a whole snapshot.
//!
//! [`TextPart::matches`] gives a segment's matching rows. To rank them, sum
//! [`TextPart::statistics`] over all segments of the snapshot, then read a [`Ranking`].

mod analyzer;
mod bm25;
mod builder;
mod lengths;
mod part;
mod postings;
mod query;
mod ranking;
mod region;
mod sweep;
mod term;
#[cfg(test)]
mod tests;

pub use analyzer::{Analyzer, Token};
pub use bm25::Statistics;
pub use builder::TextBuilder;
pub use part::TextPart;
pub use query::{MAX_QUERY_BYTES, MAX_QUERY_TOKENS, TextError, TextQuery};
pub use ranking::{Ranking, Scope, Tie};
