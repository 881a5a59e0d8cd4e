//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too, in turn.

mod damage;
mod discover;
mod freshness;
mod heads;
mod keeping;
mod observation;
mod opening;
mod resolving;
mod serve;
mod sleep;
mod source;
mod spellings;
mod stages;
mod stand_in;
mod status;
mod storage_settings;
mod store;
mod table;
mod turns;
mod uses;
mod watch;

pub use freshness::{Freshness, Staleness};
pub use keeping::ASK_EVERY;
pub use table::{Pinned, State, Table};

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakepin_cluster::NodeCache;
use lakepin_lake::Catalog;
use parking_lot::{Mutex, RwLock};

use self::opening::Openings;
use self::source::Addresses;
use self::spellings::Spellings;
use self::stages::Hindrance;
use self::turns::Turns;
use crate::calls::Peers;
use crate::residency::Residency;

/// The indexed tables that a node follows, and what it needs to follow them.
pub struct Tables {
    catalog: Catalog,
    addresses: Addresses,
    peers: Peers,
    cache: Arc<NodeCache>,
    residency: Residency,
    by_name: RwLock<BTreeMap<Arc<str>, Arc<Table>>>,
    spellings: Spellings,
    openings: Openings,
    turns: Turns,
    /// Whether `by_name` has been filled from a listing of the catalog.
    listed: AtomicBool,
    hindrance: Mutex<Hindrance>,
}

impl Tables {
    pub fn start(
        catalog: Catalog,
        peers: Peers,
        cache: Arc<NodeCache>,
        residency: Residency,
    ) -> Arc<Self> {
        let (addresses, by_name, spellings, openings, listed, hindrance) = Default::default();
        let tables = Arc::new(Self {
            catalog,
            addresses,
            peers,
            cache,
            residency,
            by_name,
            spellings,
            openings,
            turns: Turns::default(),
            listed,
            hindrance,
        });
        tokio::spawn(tables.clone().discover_tables());
        tokio::spawn(tables.clone().follow_storage_settings());
        tokio::spawn(tables.clone().join());
        tables
    }

    pub fn all(&self) -> Vec<Arc<Table>> {
        self.by_name.read().values().cloned().collect()
    }
}
