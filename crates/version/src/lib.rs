//! Index versions: their roots, publication, pins and clean-up.
//!
//! A version is a [`Root`] in the [`IndexStore`]. One small file says which versions exist
//! ([`IndexState`]), and a [`Follower`] keeps up with it and with the table. A [`Publisher`] changes
//! it by conditional writes, and later records it in the table's metadata. [`resolve`] finds the
//! version for a query, and a [`Collector`] removes what no version needs. `docs/versions.md` gives
//! the protocol and why it is safe.

mod admin;
mod ages;
mod altering;
mod as_of;
mod cells;
mod census;
mod collect;
mod copies;
mod defaults;
mod definition;
mod dropping;
mod error;
mod follow;
mod forgotten;
mod given_up;
mod graph;
mod handover;
mod index;
mod keep;
mod lag;
mod lineage;
mod log;
mod lost;
mod orphans;
mod owner;
mod pace;
mod parts;
mod pins;
mod progress;
mod properties;
mod publish;
mod readers;
mod readings;
mod record;
mod reigns;
mod reports;
mod resolve;
mod root;
mod served;
mod state;
mod state_file;
mod store;
mod strays;
mod tagged;
mod tags;

pub use admin::{create, indexed_tables};
pub use altering::alter;
pub use cells::{CellDirectory, Level};
pub use collect::{Collected, Collector, Unpublished};
pub use defaults::{Defaults, Kinds};
pub use definition::{Definition, IndexSpec, is_vector, renewed};
pub use dropping::{drop_index, finish_drop};
pub use error::{Error, Result};
pub use index::{Follower, Index, Standing};
pub use keep::{Kept, keep, kept, release};
pub use log::Versions;
pub use orphans::{Orphan, orphans, remove_orphans};
pub use pace::Timing;
pub use progress::Progress;
pub use publish::{Publication, Publisher};
pub use readers::{Protection, request_pin};
pub use reports::{DAMAGE_EXTENSION, WANTED_EXTENSION, report_damage, request_version};
pub use resolve::{Resolution, Wanted, resolve};
pub use root::{Coming, FileEntry, FileList, Root, RunEntry, SegmentEntry, SnapshotInfo, as_json};
pub use state::{ColumnsDigest, Entry, IndexState, IndexerError};
pub use store::IndexStore;
pub use strays::{Strays, Vectors};
pub use tags::{Tag, may_tag, tags};
