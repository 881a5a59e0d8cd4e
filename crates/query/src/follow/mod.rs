//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too.

mod damage;
mod discover;
mod heads;
mod observation;
mod serve;
mod sleep;
mod status;
mod storage_settings;
mod store;
mod table;
mod watch;

pub use table::{State, Table};

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lakepin_cluster::NodeCache;
use lakepin_lake::Catalog;
use parking_lot::RwLock;

use crate::calls::Peers;
use crate::residency::Residency;

/// The indexed tables that a node follows, and what it needs to follow them.
pub struct Tables {
    catalog: Catalog,
    peers: Peers,
    cache: Arc<NodeCache>,
    residency: Residency,
    by_name: RwLock<BTreeMap<Arc<str>, Arc<Table>>>,
    /// Whether `by_name` has been filled from a listing of the catalog.
    listed: AtomicBool,
}

impl Tables {
    pub fn start(
        catalog: Catalog,
        peers: Peers,
        cache: Arc<NodeCache>,
        residency: Residency,
    ) -> Arc<Self> {
        let (by_name, listed) = Default::default();
        let tables = Arc::new(Self { catalog, peers, cache, residency, by_name, listed });
        tokio::spawn(tables.clone().discover_tables());
        tokio::spawn(tables.clone().follow_storage_settings());
        tables
    }

    pub fn all(&self) -> Vec<Arc<Table>> {
        self.by_name.read().values().cloned().collect()
    }

    pub fn are_ready(&self) -> bool {
        self.listed.load(Relaxed) && self.by_name.read().values().all(|table| table.is_ready())
    }
}
