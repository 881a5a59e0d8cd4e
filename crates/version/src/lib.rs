//! Index versions: their roots, publication, pins and clean-up.
//!
//! A version is a [`Root`] in the [`IndexStore`]. One small file says which versions exist
//! ([`IndexState`]), and a [`Follower`] keeps up with it and with the table. A [`Publisher`] changes
//! it by conditional writes, and later records it in the table's metadata. [`resolve`] finds the
//! version for a query, and a [`Collector`] removes what no version needs. `docs/versions.md` gives
//! the protocol and why it is safe.

mod admin;
mod ages;
mod as_of;
mod bind;
mod cells;
mod census;
mod collect;
mod commits;
mod definition;
mod dropping;
mod error;
mod follow;
mod graph;
mod index;
mod keep;
mod lag;
mod lineage;
mod log;
mod lookup;
mod notes;
mod orphans;
mod pace;
mod parts;
mod pins;
mod progress;
mod properties;
mod publish;
mod readers;
mod record;
mod registry;
mod registry_file;
mod reigns;
mod reports;
mod resolve;
mod root;
mod served;
mod stamping;
mod state;
mod state_file;
mod store;
mod strays;
mod tagged;
mod tags;
mod upgrade;
mod witness;

pub use admin::{alter, create, indexed_tables};
pub use bind::{BindOptions, bind};
pub use cells::{CellDirectory, Level};
pub use collect::{Collected, Collector, Unpublished};
pub use definition::{Definition, IndexSpec, is_vector};
pub use dropping::{Dropped, Remains, drop_index, tend_drops};
pub use error::{Error, Result, Unindexed};
pub use index::{Follower, Index, Standing, registries_of};
pub use keep::{keep, release};
pub use log::Versions;
pub use lookup::{Right, Traces, Verdict, look_up};
pub use notes::{Notes, TagNote, Takeover};
pub use orphans::{Orphan, orphans, remove_orphans};
pub use pace::Timing;
pub use progress::Progress;
pub use publish::{Publication, Publisher};
pub use readers::{Protection, request_pin};
pub use registry::{Binding, Life, Registration, Registry};
pub use registry_file::RegistryFile;
pub use reports::{DAMAGE_EXTENSION, WANTED_EXTENSION, report_damage, request_version};
pub use resolve::{Resolution, Wanted, resolve};
pub use root::{Coming, FileEntry, FileList, Root, RunEntry, SegmentEntry, SnapshotInfo, as_json};
pub use state::{ColumnsDigest, Entry, IndexState, IndexerError};
pub use store::IndexStore;
pub use strays::{Strays, Vectors};
pub use tagged::Lacking;
pub use tags::{Kept, Tag, kept, may_tag, tags};
