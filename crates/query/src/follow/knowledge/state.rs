//! What a node knows of a table, and whether it may answer from what it serves.

use std::sync::Arc;
use std::time::Duration;

use lakepin_version::Progress;
use tokio::time::Instant;

use super::freshness::{Freshness, Staleness};
use super::observation::Observation;
use super::rollbacks::{Place, Rollbacks};
use super::source::OWN_READ_EVERY;
use crate::api::{ErrorCode, QueryError};
use crate::mount::Version;

/// An observation older than this blames the catalog for a stale version, and not the indexer.
pub const CATALOG_SILENT_AFTER: Duration = Duration::from_secs(10);

/// What a node knows of a table, and what it serves.
pub struct TableState {
    pub(in crate::follow) observation: Observation,
    pub(in crate::follow) served: Option<Served>,
    /// The served snapshot, if a rollback has abandoned it. Observations tell that only for a while.
    abandoned: Option<i64>,
    /// The snapshots of which this node's own reads do not rule out a rollback.
    doubted: Vec<i64>,
    /// Why the last catalog read failed.
    pub(in crate::follow) read_error: Option<QueryError>,
    /// When this node's own last good read of the table began.
    pub(in crate::follow) own_read_at: Instant,
    /// Why it cannot read the table, while its peers can.
    pub(in crate::follow) own_error: Option<QueryError>,
    /// Why the newest version is not mounted.
    pub(in crate::follow) mount_error: Option<QueryError>,
    /// When this node last found that it had neither the catalog nor any of its peers.
    pub(in crate::follow) cut_off_at: Option<Instant>,
    /// Whether the table or its index was dropped, so that this value will never change again.
    pub(in crate::follow) gone: bool,
}

/// The version that queries get when they name no snapshot.
pub(in crate::follow) struct Served {
    pub version: Arc<Version>,
    pub generation: u64,
    pub proved_at: Option<Instant>,
    pub claimed_at: Option<Instant>,
    /// When it was last known to be the newest.
    pub heard_at: Instant,
}

impl Served {
    /// When its snapshot was last the head, by any node's word.
    pub fn head_at(&self) -> Option<Instant> {
        self.proved_at.and(self.proved_at.max(self.claimed_at))
    }
}

/// The version that answers a query, and how old it is.
pub type Pinned = (Arc<Version>, Staleness);

impl TableState {
    pub(in crate::follow) fn new(observation: Observation) -> Self {
        let (served, read_error, own_error, mount_error, cut_off_at) = Default::default();
        let own_read_at = observation.read_at;
        Self {
            observation,
            served,
            abandoned: None,
            doubted: Vec::new(),
            read_error,
            own_read_at,
            own_error,
            mount_error,
            cut_off_at,
            gone: false,
        }
    }

    /// The served version, if it was the head recently enough.
    pub fn fresh(&self) -> Option<&Arc<Version>> {
        let served = self.served.as_ref().filter(|_| !self.gone)?;
        is_fresh(served.proved_at).then_some(&served.version)
    }

    /// The served version, if it is as fresh as a request asks.
    pub fn within(&self, freshness: Freshness) -> Option<Pinned> {
        let Served { version, proved_at, .. } = self.served.as_ref().filter(|_| !self.gone)?;
        let proved_at = proved_at.filter(|at| freshness.allows(*at))?;
        let is_named = freshness.is_named();
        (!is_named || !(self.is_rolled_back() || self.is_in_doubt()))
            .then(|| (version.clone(), Staleness(is_named.then_some(proved_at))))
    }

    pub(in crate::follow) fn served_snapshot(&self) -> Option<i64> {
        self.served.as_ref()?.version.snapshot_id()
    }

    /// Takes in an observation. The served snapshot stays abandoned until `main` has it again.
    pub(in crate::follow) fn merge(&mut self, observation: Observation) {
        self.abandoned = self.served_snapshot().filter(|_| self.is_rolled_back());
        self.observation.merge(observation);
        self.abandoned.take_if(|id| self.observation.facts.is_on_main(*id));
    }

    /// Notes that the catalog has shown snapshot `id` to be off `main`.
    pub(in crate::follow) fn note_abandoned(&mut self, id: i64) {
        if self.served_snapshot() == Some(id) {
            self.abandoned = Some(id);
        }
    }

    pub(in crate::follow) fn note_doubts(&mut self, rollbacks: &Rollbacks) {
        // What a trace has found comes into the facts only with the next read.
        self.doubted = rollbacks.ids_in(&[Place::Untraced, Place::Untraceable, Place::Abandoned]);
    }

    fn is_in_doubt(&self) -> bool {
        let is_doubted = |id| self.doubted.contains(&id) && !self.observation.facts.is_on_main(id);
        self.served_snapshot().is_some_and(is_doubted)
    }

    fn is_rolled_back(&self) -> bool {
        let is_abandoned =
            |id| self.abandoned == Some(id) || self.observation.facts.abandoned.contains(&id);
        self.served_snapshot().is_some_and(is_abandoned)
    }

    fn is_newest_rolled_back(&self) -> bool {
        let facts = &self.observation.facts;
        let newest = facts.indexed.and_then(|it| it.head.snapshot_id);
        facts.is_rolled_back() || (newest.is_some() && newest == self.abandoned)
    }

    /// Whether the latest observation shows that no rollback has abandoned `version`.
    pub fn is_on_main(&self, version: &Version) -> bool {
        version.snapshot_id().is_some_and(|id| self.observation.facts.is_on_main(id))
    }

    /// When the table last changed, by its writers' clocks.
    pub fn last_commit(&self) -> Option<chrono::DateTime<chrono::Utc>> {
        chrono::DateTime::from_timestamp_millis(self.observation.facts.last_commit_ms)
    }

    /// Whether the newest version, once mounted, can be served.
    pub fn has_fresh_observation(&self, freshness: Freshness) -> bool {
        self.observation.proved_at().is_some_and(|at| freshness.allows(at))
            && !(freshness.is_named() && self.is_newest_rolled_back())
            && self.mount_error.is_none()
            && !self.gone
    }

    /// Whether this node has yet to see the table's index up to date.
    pub fn is_starting(&self) -> bool {
        !self.gone && self.served.as_ref().is_none_or(|served| served.proved_at.is_none())
    }

    /// The refusal of a node whose own reads of the catalog are overdue.
    pub(in crate::follow) fn lack_of_own_reads(&self) -> Option<QueryError> {
        let age = Some(self.own_read_at.elapsed()).filter(|age| *age > 2 * OWN_READ_EVERY)?;
        let cause = self.own_error.as_ref().map_or("no answer", |error| &error.message);
        let message = format!("this node last read the catalog {} s ago: {cause}", age.as_secs());
        Some(ErrorCode::CatalogUnavailable.because(message))
    }

    /// Why no version is fresh.
    pub fn staleness(&self, freshness: Freshness) -> QueryError {
        let silent_for = self.observation.read_at.elapsed();
        if self.gone {
            return ErrorCode::IndexBehind
                .because("the table or its index was just dropped or replaced");
        }
        if silent_for > CATALOG_SILENT_AFTER {
            let cause = self.read_error.as_ref().map_or("no answer", |error| &error.message);
            let message =
                format!("the catalog was last read {} s ago: {cause}", silent_for.as_secs());
            return ErrorCode::CatalogUnavailable.because(message);
        }
        let lack = self.lack_of_own_reads().filter(|_| !freshness.allows(self.own_read_at));
        lack.or_else(|| self.mount_error.clone()).unwrap_or_else(|| {
            match self.observation.facts.root {
                Some(_) if freshness.is_named() && self.is_in_doubt() && !self.is_rolled_back() => {
                    self.behind(
                        "the table's history no longer leads to the indexed snapshot, and its \
                         earlier metadata files have not ruled out a rollback",
                    )
                }
                Some(_) if self.has_fresh_observation(freshness) => {
                    ErrorCode::IndexBehind.because("the newest version is still being mounted")
                }
                Some(_) if freshness.is_named() && self.is_rolled_back() => {
                    self.behind("a rollback has abandoned the newest indexed snapshot")
                }
                Some(_) if freshness.is_named() => self.behind(
                    "no indexed snapshot is known to have been the head within `max_staleness_ms`",
                ),
                Some(_) => self
                    .behind("no indexed snapshot is known to have been the head in the last 60 s"),
                None => self.behind("the index has no version yet"),
            }
        })
    }

    /// An `index_behind` that also gives the indexer's trouble, or else its progress.
    pub fn behind(&self, what: impl std::fmt::Display) -> QueryError {
        let facts = &self.observation.facts;
        ErrorCode::IndexBehind.because(match (&facts.indexer_error, facts.progress) {
            (Some(error), _) => format!("{what}; the indexer reports: {error}"),
            (None, Some(Progress { rows_done, rows: rows @ 1.., .. })) => format!(
                "{what}; the indexers have gone through {rows_done} of {rows} rows ({}%)",
                100 * rows_done / rows
            ),
            _ => format!("{what}; `lakepin index status` shows the indexers' progress"),
        })
    }
}

fn is_fresh(proved_at: Option<Instant>) -> bool {
    proved_at.is_some_and(|at| Freshness::default().allows(at))
}
