//! Iceberg catalogs, storage, snapshots and deletes.
//!
//! A [`Catalog`] loads and commits to a [`Table`]. A table lists the [`LiveFile`]s of a snapshot and
//! the rows that are deleted from each. Its [`Storage`] reaches the files.

mod abridge;
mod aws;
mod catalog;
mod defaults;
mod error;
mod metadata;
mod name;
mod renewing;
mod retry_after;
mod snapshot;
mod storage;
mod table;

pub use catalog::{
    Backend, Catalog, CatalogConfig, HOLD_LOCK, Listed, Loaded, Namespaces, OwnLocks,
    RUN_STATEMENTS, UNLOCK_PATIENCE, hold_lock, run_statements,
};
pub use error::{Error, Result};
pub use name::TableName;
pub use snapshot::{
    Bounds, Delete, DeleteFile, DeleteIndex, DeleteKind, Deletes, Diff, Differing, Entries, Extent,
    FileSums, Inventory, Item, Listing, LiveFile, Manifest, Outline, Scope, Slot, Slots,
    StoredSlots, Weight, key_of,
};
pub use storage::{
    Confines, Found, Habits, Properties, Readers, ReadingPolicy, Revision, Storage, StoredFile,
    is_ignored_in_tables, is_within, longest_store_wait, store_throttles,
};
pub use table::Table;
