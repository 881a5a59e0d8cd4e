//! A slow object store, generated tables and load.
