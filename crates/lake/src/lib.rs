//! Iceberg catalogs, storage, snapshots and deletes.
