//! Reads the indexes of formats 1 to 4, and gives them as format 5.
//!
//! [`gather`] reads what an earlier release has left, and the pure function [`migrate`] turns that into
//! the JSON of a registration and of a state. Nothing here writes, and no stored type here follows a
//! change to today's. The tests are in `tests/formats`, on archives that the releases themselves wrote.

mod convert;
mod dropped;
mod folder;
mod gather;
mod history;
mod lines;
mod objects;
mod old;
mod record;

pub use convert::{Migrated, migrate, migrate_record};
pub use gather::{Depth, OldIndex, OldRegistry, gather};
pub use objects::migrate_log_chunk;
