//! Index versions: their roots, publication, pins and clean-up.
//!
//! A version is a [`Root`] in the [`IndexStore`]. The table's own metadata says which versions exist
//! ([`IndexState`]), and is the only source of truth. A [`Publisher`] changes it with guarded
//! commits, [`resolve`] finds the version for a query, and a [`Collector`] removes what no version
//! needs. `docs/versions.md` gives the protocol and why it is safe.

mod admin;
mod collect;
mod commit;
mod damage;
mod definition;
mod error;
mod follow;
mod graph;
mod keep;
mod lineage;
mod log;
mod publish;
mod resolve;
mod root;
mod state;
mod store;
mod tags;

pub use admin::{alter, create, drop_index, indexed_tables};
pub use collect::{Collected, Collector};
pub use commit::Timing;
pub use damage::{DAMAGE_EXTENSION, report_damage};
pub use definition::{Definition, IndexSpec, is_vector};
pub use error::{Error, Result};
pub use keep::{Kept, keep, kept, release};
pub use log::Versions;
pub use publish::{Publication, Publisher};
pub use resolve::{Resolution, Wanted, resolve};
pub use root::{Coming, FileEntry, FileList, Root, SegmentEntry, SnapshotInfo, as_json};
pub use state::{Entry, IndexState, IndexerError};
pub use store::IndexStore;
pub use tags::{Tag, tags};
