//! Keeps observing a table: from the catalog, or from a node that reads it.

mod checking;
mod cuts;
mod folders;
mod reader;
mod resolving;
mod stand_in;

use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_lake::TableName;
use lakepin_version::{Index, Progress, request_generation};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::reader::{CatalogReader, failure_of};
use self::stand_in::{Heard, StandIn};
use super::knowledge::heads::Heads;
use super::knowledge::observation::{Observation, SharedObservation};
use super::knowledge::rollbacks::Rollbacks;
use super::knowledge::sleep::slept_since;
use super::knowledge::source::KnowledgeSource;
use super::knowledge::state::{CATALOG_SILENT_AFTER, TableState};
use super::knowledge::uses::Uses;
use super::links::Links;
use crate::failure::{Failure, Result};

const READ_EVERY: Duration = Duration::from_millis(200);
/// That of an idle table. It is a multiple, so that the reads of all tables fall together.
const READ_IDLE_EVERY: Duration = READ_EVERY.saturating_mul(3);
/// A drop or a bind that the table does not show is noticed within so many reads of the state.
const TURNS_PER_REGISTRY_READ: u32 = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A watcher holds a peer's call this long, unless a new version comes.
const OBSERVATION_HELD: Duration = Duration::from_secs(1);
/// A watcher whose observation is older has lost the catalog, which this node may still reach.
const WATCHER_BEHIND: Duration = Duration::from_secs(5);
/// Once the newest version is this far behind, refusals say how far the indexers have come.
const PROGRESS_AFTER: Duration = Duration::from_secs(3);

pub struct Observer {
    pub name: Arc<str>,
    /// Differs for another table or index of this name.
    pub identity: ObjectId,
    pub uses: Uses,
    pub(super) state: watch::Sender<TableState>,
    links: Arc<Links>,
    reader: tokio::sync::Mutex<CatalogReader>,
    /// The reader's, for those who must not wait for the catalog.
    follower: lakepin_version::Follower,
    /// Held by the query that reads an outdated state again.
    catching_up: tokio::sync::Mutex<()>,
    /// Tells that a read has shown an earlier generation than one that is known.
    setback: Notify,
    stand_in: Mutex<StandIn>,
    source: Arc<KnowledgeSource>,
    heads: Arc<Mutex<Heads>>,
    rollbacks: Arc<Mutex<Rollbacks>>,
}

impl Observer {
    /// Reads the table for the first time.
    pub(super) async fn open(links: &Arc<Links>, name: &TableName) -> Result<Self> {
        slept_since(Instant::now());
        let (reader, observation) = CatalogReader::open(links, name).await?;
        let (uses, catching_up, setback, stand_in) = Default::default();
        let mut state = TableState::new(observation);
        state.note_reads(&reader.source, &reader.rollbacks.lock());
        Ok(Self {
            name: reader.table.name.to_string().into(),
            identity: state.observation.facts.identity,
            uses,
            state: watch::Sender::new(state),
            links: links.clone(),
            source: reader.source.clone(),
            heads: reader.heads.clone(),
            rollbacks: reader.rollbacks.clone(),
            follower: reader.follower.clone(),
            reader: reader.into(),
            catching_up,
            setback,
            stand_in,
        })
    }

    /// The index as this node itself last read it.
    pub(super) fn index(&self) -> Index {
        self.follower.latest()
    }

    /// Returns once this node has heard nothing from the catalog for a while.
    pub async fn catalog_silence(&self) {
        let silent_at = || self.state.borrow().observation.read_at + CATALOG_SILENT_AFTER;
        while Instant::now() < silent_at() {
            sleep_until(silent_at()).await;
        }
    }

    /// Goes on observing. It calls `doubt_store` while this node's own reads are behind.
    pub(super) async fn watch(&self, doubt_store: impl Fn()) {
        // The store is read beside the catalog, so that neither can hold the other up.
        let state_is_due = Notify::new();
        let read_state = async {
            let mut turn = 0;
            loop {
                state_is_due.notified().await;
                if !self.uses.are_any()
                    && let Some(observation) = self.reader.lock().await.waive_state_read()
                {
                    self.accept(observation);
                    turn = 0;
                    continue;
                }
                // The first turn makes two requests, so the second makes none.
                if turn != 1 && self.read_store(turn == 0).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
                turn = (turn + 1) % TURNS_PER_REGISTRY_READ;
            }
        };
        let observe = self.observe(&state_is_due);
        let hear = self.hear_from_other_readers(doubt_store);
        let (renew, trace) = (self.renew_trust(), Box::pin(self.trace_cuts()));
        let check = Box::pin(self.check_versions_in_turn());
        let folders = Box::pin(self.follow_folders());
        tokio::join!(
            observe,
            hear,
            read_state,
            self.follow_progress(),
            renew,
            check,
            trace,
            folders,
            Box::pin(self.report_setbacks())
        );
    }

    /// Has the planner pass the generation that this node knows, since it takes no state until then.
    async fn report_setbacks(&self) {
        loop {
            self.setback.notified().await;
            let known = self.state.borrow().observation.facts.generation;
            if let Err(error) = request_generation(&self.index().store, known).await {
                tracing::warn!(table = %self.name, %error, "cannot report an outdated state");
            }
            sleep(WATCHER_BEHIND).await;
        }
    }

    async fn read_table(&self, reader: &mut CatalogReader) -> Result<Observation> {
        let in_use = self.state.borrow().snapshots_in_use();
        reader.read_table(in_use).await
    }

    /// Only a node that reads the index's state itself does so. The others have it in their observation.
    async fn follow_progress(&self) {
        loop {
            sleep(RETRY_AFTER).await;
            let is_behind = {
                let observation = &self.state.borrow().observation;
                !observation.facts.is_up_to_date()
                    && observation.proved_at().is_none_or(|at| at.elapsed() > PROGRESS_AFTER)
            };
            let store = {
                let reader = self.reader.lock().await;
                (is_behind && reader.state_read_at.elapsed() < WATCHER_BEHIND)
                    .then(|| reader.store.clone())
            };
            let progress = OptionFuture::from(store.as_ref().map(Progress::read)).await.flatten();
            self.reader.lock().await.progress = progress;
        }
    }

    async fn observe(&self, state_is_due: &Notify) {
        let mut is_read = false;
        loop {
            let has_read = std::mem::take(&mut is_read)
                && self.state.borrow().observation.read_at.elapsed() < RETRY_AFTER;
            if self.is_asked() || !self.hear_from_watcher(has_read).await {
                state_is_due.notify_one();
                // A read that began while this node was cut off may hang long after it is back.
                let mut members = self.links.peers.cluster.watch();
                let changed = async { tokio::join!(sleep(RETRY_AFTER), members.changed()) };
                is_read = tokio::select! {
                    is_read = self.hear_from_catalog() => is_read,
                    _ = changed => false,
                };
                if !is_read && self.links.peers.cluster.is_alone() {
                    self.state.send_modify(|state| state.cut_off_at = Some(Instant::now()));
                }
            } else if has_read {
                self.links.hang_up().await;
            }
        }
    }

    async fn hear_from_catalog(&self) -> bool {
        let is_resting = self.reader.lock().await.is_resting();
        let is_read = is_resting || self.read_since(Instant::now()).await.is_ok();
        if is_read && !self.links.peers.watchers(&self.name).is_empty() {
            let read_at = self.reader.lock().await.table_read_at;
            self.stand_in.lock().note_read(self.links.peers.cluster.me(), read_at);
        }
        let is_idle = !self.uses.are_any() && self.reader.lock().await.is_settled();
        let (now, pause) = (Instant::now(), if is_idle { READ_IDLE_EVERY } else { READ_EVERY });
        sleep_until(if is_read {
            self.links.catalog.next_poll(now, pause)
        } else {
            now + RETRY_AFTER
        })
        .await;
        is_read
    }

    /// Returns false if this node has to read the catalog itself. One that just `has_read` it needs no turn.
    async fn hear_from_watcher(&self, has_read: bool) -> bool {
        let mut has_rumour = false;
        for watcher in self.links.peers.watchers_to_ask(&self.name) {
            let (sent_at, known) = (Instant::now(), self.state.borrow().observation.facts.root);
            match self.hear_from(watcher, known).await {
                Heard::ReadAt(at) if at.elapsed() < WATCHER_BEHIND => {
                    if self.state.borrow().observation.facts.root == known {
                        sleep_until(sent_at + READ_EVERY).await;
                    }
                    return true;
                }
                Heard::Rumour => has_rumour = true,
                Heard::Echo => break,
                _ => {}
            }
        }
        // Silent watchers may only be busy, and every node would turn to the catalog at once.
        let can_wait = !has_rumour
            && (self.state.borrow().observation.read_at.elapsed() < WATCHER_BEHIND
                || !(has_read || self.may_read()))
            && !self.links.peers.watchers(&self.name).is_empty();
        if can_wait {
            sleep(READ_EVERY).await;
        }
        can_wait
    }

    /// Makes sure that a read of the table has begun after `since`.
    async fn read_since(&self, since: Instant) -> Result<()> {
        let mut reader = self.reader.lock().await;
        if reader.table_read_at >= since {
            return Ok(());
        }
        if let Some(failure) = reader.failure_since(since) {
            return Err(failure);
        }
        let read = self.read_table(&mut reader).await;
        // The store's trouble is still to be told, if it is what keeps the observation old.
        let has_state = reader.state_known_at.elapsed() < WATCHER_BEHIND;
        self.take_read(read, has_state)
    }

    async fn read_state(&self) -> Result<()> {
        self.read_store(true).await
    }

    async fn read_store(&self, with_registry: bool) -> Result<()> {
        let (follower, began) = (self.reader.lock().await.follower.clone(), Instant::now());
        let read = match with_registry {
            true => follower.refresh_state().await,
            false => follower.refresh_versions().await,
        };
        if read.is_ok() && follower.ignores_its_file() {
            self.setback.notify_one();
        }
        let read = match read {
            Ok(has_changed) => Ok(self.reader.lock().await.note_state_read(began, has_changed)),
            Err(error) => Err(failure_of(error)),
        };
        self.take_read(read, false)
    }

    fn take_read(&self, read: Result<Observation>, clears_error: bool) -> Result<()> {
        let read = read.map(|observation| _ = self.accept(observation));
        let error = read.clone().err().map(|failure| failure.for_client(false));
        let gone = read.as_ref().is_err_and(Failure::ends_table);
        if error.is_some() || clears_error {
            self.state
                .send_modify(|state| (state.read_error, state.gone) = (error, state.gone || gone));
        }
        read
    }

    /// Takes in `observation`, unless it is about another table or index of this name.
    fn accept(&self, observation: Observation) -> bool {
        let same = observation.facts.identity == self.identity;
        if same {
            self.state.send_modify(|state| {
                let known = &state.observation;
                if observation.facts.generation < known.facts.generation
                    && observation.read_at > known.read_at + WATCHER_BEHIND
                {
                    self.setback.notify_one();
                }
                state.merge(observation, &mut self.heads.lock());
                let mut rollbacks = self.rollbacks.lock();
                if state.observation.snapshot_id().is_some_and(|id| !rollbacks.watches(id)) {
                    rollbacks.note(&self.index(), false, state.snapshots_in_use());
                }
                state.note_reads(&self.source, &rollbacks);
            });
        }
        same
    }

    /// The observation for a peer, once the newest root is not the `known` one or some time has passed.
    async fn report_observation(&self, known: Option<ObjectRef>) -> SharedObservation {
        let asked_at = Instant::now();
        let mut state = self.state.subscribe();
        _ = timeout(
            OBSERVATION_HELD,
            state.wait_for(|state| state.observation.facts.root != known),
        )
        .await;
        self.report(asked_at)
    }

    fn report(&self, asked_at: Instant) -> SharedObservation {
        self.state.borrow().observation.clone().report(asked_at, self.source.describe())
    }
}
