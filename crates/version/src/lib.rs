//! Index versions: their roots, publication, pins and clean-up.
//!
//! A version is a [`Root`] in the [`IndexStore`]. One small file says which versions exist
//! ([`IndexState`]), and a [`Follower`] keeps up with it and with the table. A [`Publisher`] changes
//! it by conditional writes, and later records it in the table's metadata. [`resolve`] finds the
//! version for a query, and a [`Collector`] removes what no version needs. `docs/architecture.md`
//! gives the protocol and why it is safe.
//!
//! Each of these layers uses only those before it: `metadata`, `stored`, `rules`, `storage`, `index`,
//! and then `planner` and `commands`.

mod commands;
mod commits;
mod error;
mod index;
mod metadata;
mod planner;
mod rules;
mod storage;
mod stored;
mod times;
mod witness;

pub use commands::alter::{alter, alter_with};
pub use commands::bind::{BindOptions, bind};
pub use commands::choosing::{Chosen, CommitChoice, choose_commits, finish_choice};
pub use commands::create::{CreateOptions, create, create_with};
pub use commands::dropping::{DropOptions, Dropped, drop_index};
pub use commands::folders::change_folders;
pub use commands::keep::{keep, keep_with, release, release_with, require_keepable};
pub use commands::orphans::{Orphan, orphans, remove_orphans};
pub use commands::purging::{Remains, tend_drops, withdraw_objections};
pub use error::{Error, Result, Unindexed};
pub use index::Index;
pub use index::find::{Standing, indexed_tables};
pub use index::follower::Follower;
pub use index::protection::Protection;
pub use index::resolution::{Resolution, WantedSnapshot};
pub use index::resolve::resolve;
pub use index::tagged::Lacking;
pub use metadata::gaps::SAFE_REMOVAL;
pub use metadata::tags::{KeptTag, OwnTag, ageing_guard, kept, last_guard, may_tag, tags};
pub use planner::collect::{Collected, Collector, Unpublished};
pub use planner::publish::{Publication, Publisher};
pub use rules::lookup::{IndexLookup, Right, Traces, look_up};
pub use storage::progress::Progress;
pub use storage::registries::registries_of;
pub use storage::registry_file::RegistryFile;
pub use storage::reports::{
    DAMAGE_EXTENSION, Hail, WANTED_EXTENSION, report_damage, request_generation, request_pin,
    request_version,
};
pub use storage::store::IndexStore;
pub use stored::accepted::Accepted;
pub use stored::cells::{CellDirectory, Level};
pub use stored::consent::{Consent, Withheld, is_of_old_engine};
pub use stored::decision::Decision;
pub use stored::definition::defaults::{Defaults, Kinds};
pub use stored::definition::{Definition, IndexSpec, is_vector};
pub use stored::entry::{ColumnsDigest, VersionEntry};
pub use stored::file_list::{FileEntry, FileList, FileListRef, PageMapRef};
pub use stored::folders::Folders;
pub use stored::log::versions::Versions;
pub use stored::notes::{Notes, Takeover};
pub use stored::registry::{Binding, Decisions, Life, Registration, Registry};
pub use stored::root::{
    Coming, LedgerRun, Root, RunEntry, SegmentEntry, SegmentVectors, SnapshotInfo, Strays, as_json,
};
pub use stored::slots::{Slot, Slots};
pub use stored::state::{IndexState, IndexerError};
pub use stored::supplement::Supplement;
pub use stored::tag_notes::TagNote;
pub use times::Timing;
