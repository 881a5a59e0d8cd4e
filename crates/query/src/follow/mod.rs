//! Follows the catalog: which tables are indexed, each one's newest version, and how fresh that is.
//!
//! For each table a few nodes, its watchers, read the catalog. The others ask a watcher, so the
//! catalog's load does not grow with the cluster. A node that no watcher answers reads it too.

mod damage;
mod discover;
mod heads;
mod keeping;
mod observation;
mod opening;
mod resolving;
mod serve;
mod sleep;
mod source;
mod spellings;
mod stand_in;
mod status;
mod storage_settings;
mod store;
mod table;
mod watch;

pub use keeping::ASK_EVERY;
pub use table::{State, Table};

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lakepin_cluster::NodeCache;
use lakepin_lake::Catalog;
use parking_lot::RwLock;

use self::opening::Openings;
use self::source::Addresses;
use self::spellings::Spellings;
use crate::api::{ErrorCode, QueryError};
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
    /// Whether `by_name` has been filled from a listing of the catalog.
    listed: AtomicBool,
    /// Whether the node has taken up the tables that others served before it started.
    has_started: AtomicBool,
}

impl Tables {
    pub fn start(
        catalog: Catalog,
        peers: Peers,
        cache: Arc<NodeCache>,
        residency: Residency,
    ) -> Arc<Self> {
        let (addresses, by_name, spellings, openings, listed, has_started) = Default::default();
        let tables = Arc::new(Self {
            catalog,
            addresses,
            peers,
            cache,
            residency,
            by_name,
            spellings,
            openings,
            listed,
            has_started,
        });
        tokio::spawn(tables.clone().discover_tables());
        tokio::spawn(tables.clone().follow_storage_settings());
        tables
    }

    pub fn all(&self) -> Vec<Arc<Table>> {
        self.by_name.read().values().cloned().collect()
    }

    /// Why another node would serve better than this one, if it would. What all nodes meet together,
    /// such as a new index or a catalog that is down, is no such reason.
    pub fn handicap(&self) -> Option<QueryError> {
        if !self.has_started() {
            let cause = "the node has yet to take up its share of the indexed tables";
            return Some(ErrorCode::IndexBehind.because(cause));
        }
        self.by_name.read().values().find_map(|table| table.handicap())
    }

    fn has_started(&self) -> bool {
        let has_started = self.has_started.load(Relaxed)
            || self.listed.load(Relaxed)
                && self.by_name.read().values().all(|table| table.is_taken_up());
        self.has_started.fetch_or(has_started, Relaxed) || has_started
    }
}
