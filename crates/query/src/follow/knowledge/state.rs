//! What a node knows of a table, and whether it may answer from what it serves.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lakepin_version::Progress;
use tokio::time::Instant;

use super::freshness::{Freshness, Staleness};
use super::heads::Heads;
use super::observation::Observation;
use super::rollbacks::{Place, Rollbacks};
use super::source::{KnowledgeSource, OWN_READ_EVERY};
use crate::api::{ErrorCode, QueryError};
use crate::mount::Version;

/// An observation older than this blames the catalog for a stale version, and not the indexer.
pub const CATALOG_SILENT_AFTER: Duration = Duration::from_secs(10);

/// What a node knows of a table, and what it serves.
pub struct TableState {
    pub(in crate::follow) observation: Observation,
    pub(in crate::follow) served: Option<Served>,
    /// The later versions that are ready for queries, oldest first.
    pub(in crate::follow) waiting: VecDeque<Waiting>,
    /// The snapshots that this node's own reads show on `main`, or behind a cut in it.
    shown: Vec<i64>,
    /// Whether the observation is of a metadata file that only peers have seen.
    is_hearsay: bool,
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

/// A version that is mounted and warm, and that this node's own reads have yet to bear out.
pub(in crate::follow) struct Waiting {
    pub version: Arc<Version>,
    /// The last one in which it was the newest.
    pub observation: Observation,
    /// When this node had heard of it.
    pub since: Instant,
}

impl Served {
    /// A `version` as of the last `observation` in which it was the newest.
    pub fn new(version: Arc<Version>, observation: &Observation) -> Self {
        Self {
            version,
            generation: observation.facts.generation,
            proved_at: observation.proved_at(),
            claimed_at: observation.claimed_at,
            heard_at: observation.read_at,
        }
    }

    /// When its snapshot was last the head, by any node's word.
    pub fn head_at(&self) -> Option<Instant> {
        self.proved_at.and(self.proved_at.max(self.claimed_at))
    }
}

/// The version that answers a query, and how old it is.
pub type DatedVersion = (Arc<Version>, Staleness);

impl TableState {
    pub(in crate::follow) fn new(observation: Observation) -> Self {
        let (served, read_error, own_error, mount_error, cut_off_at) = Default::default();
        let own_read_at = observation.read_at;
        Self {
            observation,
            served,
            waiting: VecDeque::new(),
            shown: Vec::new(),
            is_hearsay: false,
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
    pub fn within(&self, freshness: Freshness) -> Option<DatedVersion> {
        let Served { version, proved_at, .. } = self.served.as_ref().filter(|_| !self.gone)?;
        let proved_at = proved_at.filter(|at| freshness.allows(*at))?;
        let is_named = freshness.is_named();
        (!is_named || !(self.is_rolled_back() || self.is_in_doubt()))
            .then(|| (version.clone(), Staleness(is_named.then_some(proved_at))))
    }

    pub(in crate::follow) fn served_snapshot(&self) -> Option<i64> {
        self.served.as_ref()?.version.snapshot_id()
    }

    /// The served snapshot and the newest indexed one.
    pub(in crate::follow) fn snapshots_in_use(&self) -> Vec<i64> {
        self.served_snapshot().into_iter().chain(self.observation.snapshot_id()).collect()
    }

    /// The newest version that this node holds its share of, its generation, and when it was last the newest.
    pub(in crate::follow) fn held(&self) -> Option<(&Arc<Version>, u64, Instant)> {
        match self.waiting.back() {
            Some(Waiting { version, observation, .. }) => {
                Some((version, observation.facts.generation, observation.read_at))
            }
            None => self.served.as_ref().map(|it| (&it.version, it.generation, it.heard_at)),
        }
    }

    /// Takes in an observation, and the proofs of this node's own `heads`. The served snapshot stays
    /// abandoned until `main` has it again.
    pub(in crate::follow) fn merge(&mut self, observation: Observation, heads: &mut Heads) {
        self.abandoned = self.served_snapshot().filter(|_| self.is_rolled_back());
        self.observation.merge(observation);
        self.abandoned.take_if(|id| self.observation.facts.is_on_main(*id));
        let newest = &mut self.observation;
        newest.prove_by(heads);
        heads.note_commit(newest.facts.indexed.and_then(|it| it.sequence_number).unwrap_or(0));
        let is_newest = |version: &Version| Some(version.name.root) == newest.facts.root;
        for Waiting { version, observation, .. } in &mut self.waiting {
            match is_newest(version) {
                true => observation.clone_from(newest),
                false => observation.prove_by(heads),
            }
        }
        if let Some(served) = &mut self.served
            && is_newest(&served.version)
            && self.waiting.is_empty()
        {
            served.proved_at = served.proved_at.max(newest.proved_at());
            (served.claimed_at, served.heard_at) = (newest.claimed_at, newest.read_at);
            served.generation = newest.facts.generation;
        }
        newest.proved_at().into_iter().for_each(|at| heads.forget_before(at));
    }

    /// Whether this node's own reads have shown the snapshot of an `observation`'s version on `main`.
    pub(in crate::follow) fn has_shown(&self, observation: &Observation) -> bool {
        observation.is_sighted()
            || observation.snapshot_id().is_some_and(|id| self.shown.contains(&id))
    }

    /// Whether they have also proved it to be no older than the served one. A rollback that only a peer
    /// has seen leads to a snapshot of `main` too.
    pub(in crate::follow) fn bears_out(&self, observation: &Observation) -> bool {
        let served = self.served.as_ref().and_then(|it| it.proved_at);
        self.has_shown(observation) && observation.proved_at().is_some_and(|at| Some(at) >= served)
    }

    /// Whether another read of this node's own would tell no more of what it has heard of `since` then.
    pub(in crate::follow) fn has_checked(&self, since: Instant) -> bool {
        !self.is_hearsay || since < self.own_read_at
    }

    /// Whether only a read of this node's own can let it move to the newest version.
    pub(in crate::follow) fn awaits_own_read(&self) -> bool {
        let served = self.served.as_ref().filter(|_| self.waiting.is_empty());
        self.is_hearsay
            && self.observation.facts.root != served.map(|it| it.version.name.root)
            && !self.bears_out(&self.observation)
    }

    /// Notes that the catalog has shown snapshot `id` to be off `main`.
    pub(in crate::follow) fn note_abandoned(&mut self, id: i64) {
        if self.served_snapshot() == Some(id) {
            self.abandoned = Some(id);
        }
    }

    /// Takes in what this node's own reads have shown.
    pub(in crate::follow) fn note_reads(
        &mut self,
        source: &KnowledgeSource,
        rollbacks: &Rollbacks,
    ) {
        // What a trace has found comes into the facts only with the next read.
        self.doubted = rollbacks.ids_in(&[Place::Untraced, Place::Untraceable, Place::Abandoned]);
        self.shown = rollbacks.ids_in(&[Place::OnMain, Place::BehindCut]);
        self.is_hearsay = !source.has_shown(self.observation.facts.metadata_file);
        if self.own_read_at < source.read_at() {
            (self.own_read_at, self.own_error) = (source.read_at(), None);
        }
    }

    /// Peers look for a rollback only of the latest versions, so their silence on an older one says nothing.
    fn is_in_doubt(&self) -> bool {
        self.served_snapshot().is_some_and(|id| {
            let is_unwatched = self.is_hearsay && self.observation.snapshot_id() != Some(id);
            (is_unwatched || self.doubted.contains(&id)) && !self.observation.facts.is_on_main(id)
        })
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
                Some(_) if freshness.is_named() && self.is_rolled_back() => self
                    .behind("a rollback has abandoned the indexed snapshot that this node serves"),
                Some(_) if let Some(unshown) = self.unshown() => unshown,
                Some(_) if freshness.is_named() && self.is_in_doubt() => self.behind(
                    "the table's history no longer leads to the indexed snapshot, and its \
                         earlier metadata files have not ruled out a rollback",
                ),
                Some(_) if self.has_fresh_observation(freshness) => {
                    ErrorCode::IndexBehind.because("the newest version is still being mounted")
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

    /// The refusal of a node that has heard of a version which it needs its own catalog to bear out.
    pub fn unshown(&self) -> Option<QueryError> {
        let what = "this node has yet to see the newest indexed snapshot in its own catalog";
        self.awaits_own_read().then(|| match &self.own_error {
            Some(error) => {
                ErrorCode::CatalogUnavailable.because(format!("{what}: {}", error.message))
            }
            None => ErrorCode::IndexBehind.because(what),
        })
    }

    /// An `index_behind` that also gives the indexer's trouble, or else its progress.
    pub fn behind(&self, what: impl std::fmt::Display) -> QueryError {
        let facts = &self.observation.facts;
        ErrorCode::IndexBehind.because(match (&facts.indexer_error, facts.progress) {
            _ if let Some(choice) = &facts.missing_choice => format!("{what}; {choice}"),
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
