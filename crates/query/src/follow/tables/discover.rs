//! Finds the indexed tables.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use iceberg::spec::MAIN_BRANCH;
use lakepin_lake::TableName;
use lakepin_serving::residency::Settling;
use lakepin_version::WantedSnapshot;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::FollowedTables;
use crate::api::{ErrorCode, QueryError};
use crate::failure::{Failure, Result};
use crate::follow::links::LISTING;
use crate::follow::observer::Observer;
use crate::follow::table::FollowedTable;
use crate::mount::Version;
use crate::protocol::{Call, VersionName};

const LIST_EVERY: Duration = Duration::from_secs(2);
/// How often a starting node looks whether the watchers have a list yet.
const FIRST_LIST_EVERY: Duration = Duration::from_millis(250);
/// The time between the requests with which a catalog that has a quota is searched for new tables.
/// A query finds its own table at once.
const SURVEY_SPACING: Duration = Duration::from_secs(15);
/// How long a peer's call waits for this node to open its table. The look-up goes on after that.
const PEER_WAIT: Duration = Duration::from_millis(500);
/// Nodes that start together wait this long for each other, so that only one reads the store.
const USUAL_START: Duration = Duration::from_secs(2);

struct CatalogListing {
    names: Vec<Arc<str>>,
    /// A peer lists only the tables that it has been able to open.
    is_from_peer: bool,
}

impl FollowedTables {
    pub(super) async fn discover_tables(self: Arc<Self>) {
        self.members_settled().await;
        let mut has_listed = false;
        loop {
            match self.list_tables().await {
                Ok(None) => {
                    sleep(FIRST_LIST_EVERY).await;
                    continue;
                }
                Ok(Some(CatalogListing { names, is_from_peer })) => {
                    if std::mem::replace(&mut has_listed, !is_from_peer) && is_from_peer {
                        self.links.catalog.hang_up().await;
                    }
                    let open = join_all(names.iter().map(|name| self.table_named(name)));
                    let has_new = names.iter().any(|name| self.followed.get(name).is_none());
                    let found =
                        if has_new { self.links.in_turn(open).await } else { Ok(Vec::new()) };
                    let is_missing = |it: &std::result::Result<_, QueryError>| {
                        it.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound)
                    };
                    let has_other_catalog = is_from_peer
                        && has_new
                        && found.as_ref().is_ok_and(|it| it.iter().all(is_missing));
                    self.note_other_catalog(has_other_catalog);
                    let mut unopened = Vec::new();
                    for (name, table) in names.iter().zip(found.iter().flatten()) {
                        // A copy, or a table whose index was dropped, only seems to have one.
                        if let (Err(error), false) = (table, is_missing(table)) {
                            tracing::warn!(%error, "cannot follow a table");
                            unopened.push((name, error.code));
                        }
                    }
                    let is_behind_peer = found.is_err()
                        || has_other_catalog
                        || (is_from_peer
                            && !self.listed.load(Relaxed)
                            && self.must_wait_for(&unopened).await);
                    self.listed.fetch_or(!is_behind_peer, Relaxed);
                }
                Err(error) => tracing::warn!(%error, "cannot list the catalog's tables"),
            }
            sleep(LIST_EVERY).await;
        }
    }

    /// Whether a starting node should not do without these tables of its peers, which it failed to
    /// open. One that no node could open now holds none back, but no node starts without the catalog.
    async fn must_wait_for(&self, unopened: &[(&Arc<str>, ErrorCode)]) -> bool {
        let peers = &self.links.peers;
        for &(table, code) in unopened {
            if code == ErrorCode::CatalogUnavailable && self.followed.all().is_empty() {
                return true;
            }
            let call = Call::Opens { table: table.clone() };
            let ask = async |watcher| {
                tokio::select! {
                    opens = peers.call::<bool>(watcher, &call) => opens.ok(),
                    () = peers.cluster.suspected(watcher) => None,
                }
            };
            let answers = join_all(peers.other_watchers(LISTING).into_iter().map(ask)).await;
            if answers.contains(&Some(true)) || !answers.contains(&Some(false)) {
                return true;
            }
        }
        false
    }

    /// Whether this node could open the table if it started now.
    pub async fn could_open(&self, name: &str) -> bool {
        let Ok(name) = name.parse::<TableName>() else { return false };
        let Ok(observer) = Observer::open(&self.links, &name).await else { return false };
        // The catalog's client does not read a metadata file that it has read before.
        let table = observer.index().table;
        table.storage.get_range(&table.metadata_location, 0..1).await.is_ok()
    }

    /// Waits until the members have been the same for a while. A node that knows only part of a
    /// starting cluster would take itself for a watcher.
    async fn members_settled(&self) {
        let mut members = self.links.peers.cluster.watch();
        let settled = async {
            while timeout(Settling::QUIET, members.changed()).await.is_ok()
                || !self.links.peers.cluster.joined()
            {}
        };
        _ = timeout(Settling::LONGEST, settled).await;
    }

    /// None while the watchers have no list, and this node may not ask the catalog.
    async fn list_tables(&self) -> Result<Option<CatalogListing>> {
        for watcher in self.links.peers.watchers_to_ask(LISTING) {
            if let Ok(names) = self.links.peers.call(watcher, &Call::Tables).await {
                return Ok(Some(CatalogListing { names, is_from_peer: true }));
            }
        }
        if self.listed.load(Relaxed) && !self.links.peers.watchers(LISTING).is_empty() {
            return Ok(Some(CatalogListing { names: self.listed_tables()?, is_from_peer: false }));
        }
        if !self.links.may_try(LISTING) {
            return Ok(None);
        }
        let names = lakepin_version::indexed_tables(&self.links.catalog, SURVEY_SPACING).await?;
        if !self.links.peers.watchers(LISTING).is_empty() {
            self.links.catalog.hang_up().await;
        }
        if names.is_empty()
            && !self.listed.load(Relaxed)
            && let Some(names) = self.tables_of_watchers().await
        {
            return Ok(Some(CatalogListing { names, is_from_peer: true }));
        }
        let names = names.iter().map(|name| name.to_string().into()).collect();
        Ok(Some(CatalogListing { names, is_from_peer: false }))
    }

    /// What another watcher lists, if anything. A mistyped setting can name a catalog that is merely empty.
    async fn tables_of_watchers(&self) -> Option<Vec<Arc<str>>> {
        let peers = &self.links.peers;
        let ask = |watcher| timeout(LIST_EVERY, peers.call::<Vec<_>>(watcher, &Call::Tables));
        let lists = join_all(peers.other_watchers(LISTING).into_iter().map(ask)).await;
        lists.into_iter().flatten().flatten().find(|names| !names.is_empty())
    }

    pub fn listed_tables(&self) -> Result<Vec<Arc<str>>> {
        if !self.listed.load(Relaxed) {
            return Err(ErrorCode::CatalogUnavailable
                .because("the catalog has not been listed yet")
                .into());
        }
        Ok(self.followed.names())
    }

    /// The indexed table of this name. One that is new to this node is looked up in the catalog, so
    /// neither a client nor a peer can tell a node where a table lies.
    pub async fn table_named(
        self: &Arc<Self>,
        name: &str,
    ) -> std::result::Result<Arc<FollowedTable>, QueryError> {
        if let Some(table) = self.followed.get(name) {
            return Ok(table);
        }
        let parsed: TableName = name.parse().map_err(|cause| ErrorCode::NotFound.because(cause))?;
        let table = match self.followed.spelled(&parsed) {
            Some(table) => table,
            None => self.openings.share(name, || self.clone().open_table(parsed.clone())).await?,
        };
        // The caller's right was checked for the name as it was spelled.
        let is_open = |own| self.links.catalog.may_stand_for(&parsed, &own);
        if *table.name != *name && !table.name.parse().is_ok_and(is_open) {
            let cause = format!("the access policy treats {name} unlike the table's own name");
            return Err(ErrorCode::Forbidden.because(cause));
        }
        Ok(table)
    }

    /// The table to begin again on, if a request has met this `error` because its `table` has lost its name.
    pub async fn table_after(
        self: &Arc<Self>,
        table: &FollowedTable,
        error: QueryError,
        deadline: Instant,
    ) -> std::result::Result<Arc<FollowedTable>, QueryError> {
        if !table.is_gone() || error.code == ErrorCode::Forbidden {
            return Err(error);
        }
        timeout_at(deadline, Box::pin(self.table_named(&table.name))).await.unwrap_or(Err(error))
    }

    /// The table for a peer's call, which does not wait for a catalog that only this node may lack.
    pub async fn table_for_peer(self: &Arc<Self>, name: &str) -> Result<Arc<FollowedTable>> {
        let cause = match timeout(PEER_WAIT, self.table_named(name)).await {
            Ok(Err(error)) if error.code != ErrorCode::NotFound => error.message,
            Ok(found) => return Ok(found?),
            Err(_) => "the catalog has not answered".to_owned(),
        };
        let me = self.links.peers.cluster.me();
        Err(Failure::Unanswered(format!("node {me} has yet to open the table: {cause}")))
    }

    /// Whether it cannot get started, so that peers should not count on it for a table that it lacks.
    pub fn is_stuck(&self) -> bool {
        !self.listed.load(Relaxed) && self.started_at.elapsed() > USUAL_START
    }

    async fn open_table(
        self: Arc<Self>,
        name: TableName,
    ) -> std::result::Result<Arc<FollowedTable>, QueryError> {
        let table = FollowedTable::open(&self.links, &self.cache, &self.residency, &name).await;
        Ok(self.followed.add(name, table.map_err(|failure| failure.for_client(false))?))
    }

    /// The table and the version that a peer's call names. If the call `may_decline`, it does not
    /// wait for this node to catch up.
    pub async fn version_named(
        self: &Arc<Self>,
        name: &VersionName,
        may_decline: bool,
    ) -> Result<(Arc<FollowedTable>, Arc<Version>)> {
        if may_decline && !self.listed.load(Relaxed) && self.followed.get(&name.table).is_none() {
            // A node that is only cold may be made to answer, and this one could not.
            return Err(match self.is_stuck() || self.links.peers.cluster.members().is_serving() {
                true => Failure::Unanswered(format!(
                    "node {} is starting",
                    self.links.peers.cluster.me()
                )),
                false => Failure::Cold(Vec::new()),
            });
        }
        let mut table = self.table_for_peer(&name.table).await?;
        if table.observer.identity != name.identity {
            table = Box::pin(self.successor_of(&table, name)).await?;
        }
        if may_decline && table.has_missed(name.root) {
            return Err(Failure::Cold(Vec::new()));
        }
        let version = table.version(name.root).await?;
        Ok((table, version))
    }

    /// The table of a peer's version, whose name we know as that of `other`. One of us is behind the catalog.
    async fn successor_of(
        self: &Arc<Self>,
        other: &FollowedTable,
        name: &VersionName,
    ) -> Result<Arc<FollowedTable>> {
        let head = WantedSnapshot::Ref(MAIN_BRANCH.to_owned());
        _ = timeout(PEER_WAIT, other.observer.resolve(&head)).await;
        let table = self.table_for_peer(&name.table).await?;
        if table.observer.identity != name.identity {
            let me = self.links.peers.cluster.me();
            return Err(Failure::Unanswered(format!("node {me} has another table of this name")));
        }
        Ok(table)
    }
}
