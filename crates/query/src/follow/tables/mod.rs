//! The indexed tables that a node follows.

mod company;
mod discover;
mod followed;
mod opening;
mod spellings;
mod stages;
mod storage_settings;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lakepin_cluster::NodeCache;
use lakepin_lake::Catalog;
use parking_lot::Mutex;

use self::followed::Followed;
use self::opening::Openings;
use self::stages::Hindrance;
use super::links::Links;
use super::table::FollowedTable;
use crate::calls::Peers;
use crate::residency::Residency;

/// Those tables, and what the node needs to follow them.
pub struct FollowedTables {
    pub links: Arc<Links>,
    cache: Arc<NodeCache>,
    residency: Residency,
    followed: Arc<Followed>,
    openings: Openings,
    /// Whether `followed` has been filled from a listing of the catalog.
    listed: AtomicBool,
    started_at: tokio::time::Instant,
    hindrance: Mutex<Hindrance>,
    /// Whether nodes that still hear each other have lately answered it through the store.
    has_heard_of_company: AtomicBool,
}

impl FollowedTables {
    pub fn start(
        catalog: Catalog,
        peers: Peers,
        cache: Arc<NodeCache>,
        residency: Residency,
    ) -> Arc<Self> {
        let links = Arc::new(Links::new(catalog, peers));
        let (followed, openings, listed, hindrance) = Default::default();
        let started_at = tokio::time::Instant::now();
        let tables = Arc::new(Self {
            links,
            cache,
            residency,
            followed,
            openings,
            listed,
            started_at,
            hindrance,
            has_heard_of_company: false.into(),
        });
        tokio::spawn(tables.clone().discover_tables());
        tokio::spawn(storage_settings::follow(tables.links.clone(), tables.followed.clone()));
        tokio::spawn(tables.clone().join());
        tokio::spawn(tables.clone().watch_company());
        tables
    }

    pub fn all(&self) -> Vec<Arc<FollowedTable>> {
        self.followed.all()
    }
}
