//! Search by words: exact matching, and exact BM25 over the live rows of a whole snapshot.
//!
//! [`Texts::matches`] gives a segment's matching rows. To rank them, sum
//! [`Texts::statistics`] over all segments of the snapshot, then read a [`Bm25Ranking`].

mod analyzer;
mod bm25;
mod builder;
mod column;
mod join;
mod lengths;
mod outline;
mod part;
mod postings;
mod prefix;
mod query;
mod ranking;
mod region;
mod short_words;
mod sweep;
mod syntax;
mod term;
#[cfg(test)]
mod tests;
mod texts;
mod write;

pub use analyzer::{Analyzer, Words};
pub use bm25::{Bm25, Statistics};
pub use builder::TextBuilder;
pub use column::TextColumn;
pub(crate) use join::StoredText;
pub use lengths::Class;
pub use outline::{ColumnWords, Peak, TermOutline, TextOutline};
pub use part::TextPart;
pub use postings::Repeats;
pub use query::{
    MAX_QUERY_BYTES, MAX_QUERY_TOKENS, Phrase, ScoredColumn, Term, TextCondition, TextError,
    TextQuery,
};
pub use ranking::{Bm25Ranking, ScoreTie, TextScope};
pub use texts::Texts;
