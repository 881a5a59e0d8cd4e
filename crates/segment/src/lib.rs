//! Builds and searches one segment, without I/O.
//!
//! A segment is an immutable object with vector, text and filter parts over one dense numbering of
//! its rows. It knows nothing of deletes, or of where its rows lie now: a mask and a row map say that.

mod columns;
mod dictionary;
pub mod filter;
mod inlined;
mod join;
mod joined_rows;
mod mask;
mod nested;
mod packed;
mod prefetch;
mod radix;
mod row_map;
mod rows;
mod segment;
mod sets;
pub mod text;
pub mod vector;

pub use columns::{Columns, VectorColumn};
pub use dictionary::{Dictionary, DictionaryWriter};
pub use join::{CellLot, Join, JoinedRest};
pub use joined_rows::JoinedRows;
pub use mask::Mask;
pub use packed::Packed;
pub use prefetch::{prefetch, prefetch_line};
pub use row_map::{Address, RowFinder, RowMap, Span};
pub use rows::{Partition, RowBits, RowSet};
pub use segment::{BuiltSegment, Segment, SegmentBuilder};
pub use sets::Set;
pub use text::TextColumn;

/// The most rows that one segment may hold.
pub const MAX_SEGMENT_ROWS: u32 = 1 << 24;

/// A segment's numbering of its rows, beside the order in which they arrived.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Numbering {
    /// Each row's number, in order of arrival.
    pub number_of: Vec<u32>,
    /// Each row's place in the order of arrival, by number.
    pub arrival_of: Vec<u32>,
}

impl Numbering {
    /// Numbers the rows in the order of `arrival_of`, a permutation.
    pub fn new(arrival_of: Vec<u32>) -> Self {
        let mut number_of = vec![0; arrival_of.len()];
        for (number, &arrival) in (0..).zip(&arrival_of) {
            number_of[arrival as usize] = number;
        }
        Self { number_of, arrival_of }
    }

    /// Gives each row in turn its number in `number_of`, a permutation.
    pub fn of_numbers(number_of: Vec<u32>) -> Self {
        let inverse = Self::new(number_of);
        Self { number_of: inverse.arrival_of, arrival_of: inverse.number_of }
    }

    /// Numbers `rows` rows as they arrived.
    pub fn by_arrival(rows: u32) -> Self {
        Self::new((0..rows).collect())
    }
}

/// Why a column's values cannot be indexed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub enum BuildError {
    /// The fault is in the values.
    Values(String),
    /// It is in this machine's temporary folder.
    Scratch(String),
}

impl BuildError {
    /// That of a temporary file.
    pub fn of_scratch(error: std::io::Error) -> Self {
        let folder = tempfile::env::temp_dir();
        Self::Scratch(format!("cannot keep vectors in {} (set TMPDIR): {error}", folder.display()))
    }
}
