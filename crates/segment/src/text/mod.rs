//! Search by words: exact matching, and exact BM25 over the live rows of a whole snapshot.

mod analyzer;
mod query;

pub use analyzer::{Analyzer, Token};
pub use query::{MAX_QUERY_BYTES, MAX_QUERY_TOKENS, TextError, TextQuery};
