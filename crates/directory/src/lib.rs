//! Tells which segments a query needs, without I/O.
//!
//! A [`Run`] is an immutable index over many segments, in which a segment takes the role of a row. It
//! only ever says that a segment *may* match, and the segment then decides each row. It records what
//! the segments were built with, so deletes and compaction leave it true.
//!
//! A run also holds the postings of its segments' rows, from which it ranks them all by BM25.
//!
//! A [`RunBuilder`] makes a run from segments and from other runs. A [`Directory`] joins the runs of
//! one index version, and counts every segment that no run covers as a possible match.

mod builder;
mod column;
mod directory;
mod effort;
mod hashes;
mod postings;
mod run;
mod terms;

pub use builder::{BuiltRun, RunBuilder, SegmentSummary};
pub use directory::{Directory, KnownCount};
pub use effort::Effort;
pub use postings::{LiveRows, MOST_RUN_ROWS, ScoredRow, TextWindow, Ties};
pub use run::Run;
