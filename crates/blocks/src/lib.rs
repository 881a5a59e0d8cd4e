//! Checksummed ranges of immutable objects, read in waves.
//!
//! Every index file is an *object*: a run of [`Block`]s, then a header that locates them. Code that
//! searches objects does no I/O. It asks [`Reads`] for blocks, and when one is not at hand it returns
//! [`Error::Pending`]. The caller then fetches everything that was missed, as one wave of parallel
//! reads, and runs the search again. A warm search is thus one synchronous pass, and the dependent
//! reads of a cold one can be counted.

mod cache;
mod encoding;
mod format;
pub mod heap;
mod join;
mod object;
mod patience;
mod reads;
pub mod varint;

pub use cache::{Cache, CacheKey, NoCache, UnboundedCache, Wave, Weight};
pub use encoding::{encoded_len, from_bytes, take_from_bytes, to_bytes, to_bytes_in};
pub use format::{FORMAT_VERSION, ObjectKind};
pub use join::Joining;
pub use object::{Block, ObjectId, ObjectRef, ObjectWriter};
pub use patience::{ITEM_STEPS, Patience, between_steps, go_on};
pub use reads::{Reads, StoredInput, all, run_in_memory};

/// Why a computation over blocks has no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A block is not at hand. Fetch [`Reads::take_wave`] and run the computation again.
    #[error("a block has not been fetched yet")]
    Pending,
    /// The computation's [`Patience`] is over.
    #[error("the search was stopped at its deadline")]
    Late,
    /// The computation may not hold the [memory](heap) that it needs.
    #[error("the search has no room for {bytes} bytes")]
    NoRoom {
        /// What it has come to need.
        bytes: usize,
        /// Whether that is more than it could ever get.
        is_final: bool,
    },
    /// Stored bytes fail their checksum or do not parse.
    #[error("corrupt index data: {0}")]
    Corrupt(String),
    /// The object was written by a later release.
    #[error(
        "a {kind} of index format {found} is newer than this release, which reads format {known}"
    )]
    Format {
        /// Its [`ObjectKind::NAME`].
        kind: &'static str,
        /// Its format.
        found: u32,
        /// The latest format of that kind that this release reads.
        known: u32,
    },
}

impl Error {
    /// An [`Error::Corrupt`] that says what was wrong.
    pub fn corrupt(cause: impl std::fmt::Display) -> Self {
        Self::Corrupt(cause.to_string())
    }
}

/// The result of a computation over blocks.
pub type Result<T> = std::result::Result<T, Error>;
