//! Scans Parquet data files, maps their pages and fetches single rows.
//!
//! The indexer runs a [`Scan`] over each data file. From the same bytes the scan builds a
//! [`PageMap`], which says where the rows of every column lie. With that map a [`Fetcher`] reads any
//! rows in one wave of requests, and never the footer. Both return what a [`Projection`] asks for,
//! by Iceberg's rules for field ids, promotion and defaults.
//!
//! Pages are decoded here (`format`) and not by the `parquet` crate, whose readers show neither
//! the stored bytes of a page nor where a row lies in it. A vector is read from part of its page
//! (`excerpt`), and narrow columns from the cache (`fetch`).

mod error;
mod excerpt;
mod fetch;
mod format;
mod map;
mod project;
pub mod racing;
mod scan;
mod source;

pub use error::{Error, Result};
pub use fetch::{
    BackgroundThreads, DecodingTurns, FetchCost, Fetched, Fetcher, MappedFile, Warmed,
};
pub use format::decode_footer;
pub use map::PageMap;
pub use project::{Constant, FileFacts, Projection, Signature, UUID_EXTENSION};
pub use scan::{PlannedScan, Scan, ScanOptions, has_partial_ids};
pub use source::{FileSource, FindStore};
