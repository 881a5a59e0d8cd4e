//! Keeps observing a table: from the catalog, or from a node that reads it.

mod reader;
mod rollbacks;

use std::time::Duration;

use futures::future::OptionFuture;
use lakepin_blocks::ObjectRef;
use lakepin_version::Progress;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::reader::Reader;
use self::reader::failure_of;
use super::Table;
use super::observation::{Observation, Report};
use super::stand_in::Heard;
use crate::failure::{Failure, Result};
use crate::follow::Tables;

const READ_EVERY: Duration = Duration::from_millis(200);
/// That of an idle table. It is a multiple, so that the reads of all tables fall together.
const READ_IDLE_EVERY: Duration = READ_EVERY.saturating_mul(3);
/// A drop or a bind that the table does not show is noticed within so many reads of the state.
const TURNS_PER_REGISTRY_READ: u32 = 8;
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A watcher holds a peer's call this long, unless a new version comes.
pub(super) const OBSERVATION_HELD: Duration = Duration::from_secs(1);
/// A watcher whose observation is older has lost the catalog, which this node may still reach.
pub(super) const WATCHER_BEHIND: Duration = Duration::from_secs(5);
/// A catalog that was left behind proves versions fresh until then. With [`FRESH_FOR`] and the pause
/// between two checks, that stays within the promised 60 s.
///
/// [`FRESH_FOR`]: super::observation::FRESH_FOR
const CHECK_TRUST_AFTER: Duration = Duration::from_secs(3);
/// Once the newest version is this far behind, refusals say how far the indexers have come.
const PROGRESS_AFTER: Duration = Duration::from_secs(3);

impl Table {
    pub(super) async fn watch(&self, tables: &Tables) {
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
                if turn != 1 && self.read_store(tables, turn == 0).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
                turn = (turn + 1) % TURNS_PER_REGISTRY_READ;
            }
        };
        let observe = self.observe(tables, &state_is_due);
        tokio::join!(observe, read_state, self.follow_progress(), self.check_trust(tables));
    }

    /// Reads the table now and then, while this node takes the word of another catalog address.
    async fn check_trust(&self, tables: &Tables) {
        loop {
            sleep(RETRY_AFTER).await;
            if self.source.age_of_trust().is_some_and(|age| age > CHECK_TRUST_AFTER) {
                let read = self.reader.lock().await.read_table().await;
                // The loss of the catalog is no trouble to a node that hears from its peers.
                if read.as_ref().err().is_none_or(Failure::ends_table) {
                    _ = self.take_read(tables, read, true);
                }
            }
        }
    }

    /// Only a node that reads the index's state itself does so. The others have it in their observation.
    async fn follow_progress(&self) {
        loop {
            sleep(RETRY_AFTER).await;
            let is_behind = {
                let observation = &self.state.borrow().observation;
                !observation.facts.up_to_date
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

    async fn observe(&self, tables: &Tables, state_is_due: &Notify) {
        let mut is_read = false;
        loop {
            let has_read = std::mem::take(&mut is_read)
                && self.state.borrow().observation.read_at.elapsed() < RETRY_AFTER;
            if self.is_asked() || !self.hear_from_watcher(tables, has_read).await {
                state_is_due.notify_one();
                // A read that began while this node was cut off may hang long after it is back.
                let mut members = tables.peers.cluster.watch();
                let changed = async { tokio::join!(sleep(RETRY_AFTER), members.changed()) };
                is_read = tokio::select! {
                    is_read = self.hear_from_catalog(tables) => is_read,
                    _ = changed => false,
                };
                if !is_read && tables.peers.cluster.is_alone() {
                    self.state.send_modify(|state| state.cut_off_at = Some(Instant::now()));
                }
            }
            self.retire_versions();
        }
    }

    async fn hear_from_catalog(&self, tables: &Tables) -> bool {
        let is_resting = self.reader.lock().await.is_resting();
        let is_read = is_resting || self.read_since(tables, Instant::now()).await.is_ok();
        if is_read && !tables.peers.watchers(&self.name).is_empty() {
            let read_at = self.reader.lock().await.table_read_at;
            self.stand_in.lock().note_read(tables.peers.cluster.me(), read_at);
        }
        let is_idle = !self.uses.are_any() && self.reader.lock().await.is_settled();
        let (now, pause) = (Instant::now(), if is_idle { READ_IDLE_EVERY } else { READ_EVERY });
        sleep_until(if is_read { tables.catalog.next_poll(now, pause) } else { now + RETRY_AFTER })
            .await;
        is_read
    }

    /// Returns false if this node has to read the catalog itself. One that just `has_read` it needs no turn.
    async fn hear_from_watcher(&self, tables: &Tables, has_read: bool) -> bool {
        let mut has_rumour = false;
        for watcher in tables.peers.watchers_to_ask(&self.name) {
            let (sent_at, known) = (Instant::now(), self.state.borrow().observation.facts.root);
            match self.hear_from(&tables.peers, watcher, known).await {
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
                || !(has_read || self.may_read(tables)))
            && !tables.peers.watchers(&self.name).is_empty();
        if can_wait {
            sleep(READ_EVERY).await;
        }
        can_wait
    }

    /// Makes sure that a read of the table has begun after `since`.
    pub(super) async fn read_since(&self, tables: &Tables, since: Instant) -> Result<()> {
        let mut reader = self.reader.lock().await;
        if reader.table_read_at >= since {
            return Ok(());
        }
        if let Some(failure) = reader.failure_since(since) {
            return Err(failure);
        }
        let read = reader.read_table().await;
        // The store's trouble is still to be told, if it is what keeps the observation old.
        let has_state = reader.state_known_at.elapsed() < WATCHER_BEHIND;
        self.take_read(tables, read, has_state)
    }

    pub(super) async fn read_state(&self, tables: &Tables) -> Result<()> {
        self.read_store(tables, true).await
    }

    async fn read_store(&self, tables: &Tables, with_registry: bool) -> Result<()> {
        let (follower, began) = (self.reader.lock().await.follower.clone(), Instant::now());
        let read = match with_registry {
            true => follower.refresh_state().await,
            false => follower.refresh_versions().await,
        };
        let read = match read {
            Ok(has_changed) => Ok(self.reader.lock().await.note_state_read(began, has_changed)),
            Err(error) => Err(failure_of(error)),
        };
        self.take_read(tables, read, false)
    }

    fn take_read(
        &self,
        tables: &Tables,
        read: Result<Observation>,
        clears_error: bool,
    ) -> Result<()> {
        let read = read.map(|observation| _ = self.accept(observation));
        let error = read.clone().err().map(|failure| failure.for_client(false));
        let gone = read.as_ref().is_err_and(Failure::ends_table);
        if gone {
            tables.by_name.write().retain(|_, table| !std::ptr::eq(&**table, self));
            tables.spellings.forget(&self.name);
        }
        if error.is_some() || clears_error {
            self.state
                .send_modify(|state| (state.read_error, state.gone) = (error, state.gone || gone));
        }
        read
    }

    /// Takes in `observation`, unless it is about another table or index of this name.
    pub(super) fn accept(&self, observation: Observation) -> bool {
        let same = observation.facts.identity == self.state.borrow().observation.facts.identity;
        self.state.send_if_modified(|state| {
            if !same {
                return false;
            }
            state.observation.merge(observation);
            let observation = &state.observation;
            if let Some(served) = state
                .served
                .as_mut()
                .filter(|served| Some(served.version.name.root) == observation.facts.root)
            {
                served.proved_at = served.proved_at.max(observation.proved_at());
                (served.generation, served.heard_at) =
                    (observation.facts.generation, observation.read_at);
            }
            true
        });
        same
    }

    /// The observation for a peer, once the newest root is not the `known` one or some time has passed.
    pub(super) async fn report_observation(&self, known: Option<ObjectRef>) -> Report {
        let asked_at = Instant::now();
        let mut state = self.subscribe();
        _ = timeout(
            OBSERVATION_HELD,
            state.wait_for(|state| state.observation.facts.root != known),
        )
        .await;
        self.report(asked_at)
    }

    pub(super) fn report(&self, asked_at: Instant) -> Report {
        self.state.borrow().observation.clone().report(asked_at, self.source.describe())
    }

    /// The observation in a peer's reply to a call that left at `sent_at`, if the peer is known to
    /// read this node's catalog.
    pub(super) fn believed(&self, report: Report, sent_at: Instant) -> Option<Observation> {
        self.source.is_shared_with(&report.source).then(|| report.observation(sent_at))?
    }
}
