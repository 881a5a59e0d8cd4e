//! Iceberg catalogs, snapshots and deletes.
//!
//! A [`Catalog`] loads and commits to a [`Table`]. A table lists the [`LiveFile`]s of a snapshot and
//! the rows that are deleted from each. Its [`Storage`] reaches the files.
//!
//! From the bottom up, the layers are the crate for storage, `table` and `snapshot`, each kind of
//! catalog's `backend`, the `relay` of metadata files, the `loader`, the `discovery` of indexed tables, and `catalog`.

mod backend;
mod catalog;
mod defaults;
mod discovery;
mod loader;
mod metadata;
mod parsed;
mod relay;
mod risks;
mod snapshot;
mod table;

pub use backend::{
    Backend, CatalogConfig, HOLD_LOCK, Instance, ListedTable, Namespaces, OwnLocks, RUN_STATEMENTS,
    Review, UNLOCK_PATIENCE, hold_lock, run_statements, verify_pinned_certificate,
};
pub use catalog::{Catalog, Replan};
pub use lakepin_storage::settings::is_ignored_in_tables;
pub use lakepin_storage::{
    Confines, Error, FileLook, Habits, LoadedTable, Properties, Readers, ReadingPolicy, Result,
    Revision, Storage, StoredFile, TableFolders, TableName, Windows, is_within, longest_store_wait,
    store_throttles,
};
pub use metadata::{Patch, Snapshot, Summary, TableMetadata};
pub use relay::{MetadataPeers, PatchRequest};
pub use risks::Risk;
pub use snapshot::{
    Bounds, Delete, DeleteFile, DeleteIndex, DeleteKind, Deletes, Diff, Differing, FileScope,
    FileSums, FilesOutline, Inventory, InventoryItem, KeyRanges, LiveFile, Manifest,
    ManifestEntries, ManifestListing, ManifestOutline, Moment, Slot, SlotSums, Slots, StoredSlots,
    Weight, key_of,
};
pub use table::{Table, home_of_file};
