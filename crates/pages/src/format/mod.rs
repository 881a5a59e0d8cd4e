//! The Parquet format, from a page's stored bytes to the [`Cells`] of its rows. No I/O.

pub mod bits;
mod cells;
mod codec;
mod delta;
mod header;
mod odd_footer;
mod page;
mod schema;
mod values;

pub use cells::{Cells, LevelRun, PageCursor, RowReader};
pub use codec::Codec;
pub use header::{Encoding, PageHeader, PageKind};
pub use odd_footer::decode_footer;
pub use page::{Page, StoredPage};
pub use schema::{FileSchema, Leaf, Meaning, NodeShape, Physical, SchemaNode};
pub use values::{Dictionary, Values, byte_arrays};

/// The most that one page may take in memory, so that a corrupt size cannot exhaust it.
const MAX_PAGE_BYTES: usize = 1 << 30;
/// The most values that one page may hold.
pub const MAX_PAGE_VALUES: usize = 1 << 27;
