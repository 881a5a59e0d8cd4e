//! Keeps observing a table: from the catalog, or from a node that reads it.

mod reader;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{OptionFuture, join_all};
use lakepin_blocks::ObjectRef;
use lakepin_version::{Progress, Resolution, Wanted, request_version};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

pub use self::reader::Reader;
use self::reader::failure_of;
use super::Table;
use super::observation::{Observation, Report};
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::follow::Tables;
use crate::protocol::Call;

const READ_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A watcher holds a peer's call this long, unless a new version comes.
const OBSERVATION_HELD: Duration = Duration::from_secs(1);
/// A watcher whose observation is older has lost the catalog, which this node may still reach.
const WATCHER_BEHIND: Duration = Duration::from_secs(5);
/// Once the newest version is this far behind, refusals say how far the indexers have come.
const PROGRESS_AFTER: Duration = Duration::from_secs(3);

impl Table {
    pub(super) async fn watch(&self, tables: &Tables) {
        // The store is read beside the catalog, so that neither can hold the other up.
        let state_is_due = Notify::new();
        let read_state = async {
            loop {
                state_is_due.notified().await;
                if self.read_state(tables).await.is_err() {
                    sleep(RETRY_AFTER).await;
                }
            }
        };
        tokio::join!(self.observe(tables, &state_is_due), read_state, self.follow_progress());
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
        loop {
            if !self.hear_from_watcher(tables).await {
                state_is_due.notify_one();
                // A read that began while this node was cut off may hang long after it is back.
                let mut members = tables.peers.cluster.watch();
                let changed = async { tokio::join!(sleep(RETRY_AFTER), members.changed()) };
                let is_read = tokio::select! {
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
        let (is_resting, has_state) = {
            let reader = self.reader.lock().await;
            (reader.is_resting(), reader.state_read_at.elapsed() < RETRY_AFTER * 2)
        };
        let is_read = is_resting || self.read_since(tables, Instant::now()).await.is_ok();
        let pause = if is_read { READ_EVERY } else { RETRY_AFTER };
        tokio::join!(sleep(pause), self.hear_from_other_watchers(tables, is_read && has_state));
        is_read
    }

    /// Returns false if this node has to read the catalog itself.
    async fn hear_from_watcher(&self, tables: &Tables) -> bool {
        for watcher in tables.peers.watchers_to_ask(&self.name) {
            let (sent_at, known) = (Instant::now(), self.state.borrow().observation.facts.root);
            let call = Call::Observe { table: self.name.clone(), known };
            let report =
                timeout(OBSERVATION_HELD * 2, tables.peers.call::<Report>(watcher, &call)).await;
            let observation =
                report.ok().and_then(Result::ok).and_then(|report| report.observation(sent_at));
            if observation.is_some_and(|observation| {
                observation.read_at.elapsed() < WATCHER_BEHIND && self.accept(observation)
            }) {
                if self.state.borrow().observation.facts.root == known {
                    sleep_until(sent_at + READ_EVERY).await;
                }
                return true;
            }
        }
        // Silent watchers may only be busy, and every node would turn to the catalog at once.
        let can_wait = self.state.borrow().observation.read_at.elapsed() < WATCHER_BEHIND
            && !tables.peers.watchers(&self.name).is_empty();
        if can_wait {
            sleep(READ_EVERY).await;
        }
        can_wait
    }

    /// They may know more than a watcher that has lost the catalog or the store, or that started while the index
    /// was behind and so has seen nothing that proves it fresh.
    async fn hear_from_other_watchers(&self, tables: &Tables, reads_catalog: bool) {
        let lacks_proof = |observation: &Observation| {
            observation.facts.root.is_some() && observation.proof.is_none()
        };
        if reads_catalog && !lacks_proof(&self.state.borrow().observation) {
            return;
        }
        let call = Call::Observe { table: self.name.clone(), known: None };
        let others = tables.peers.other_watchers(&self.name).into_iter();
        join_all(others.map(async |watcher| {
            let sent_at = Instant::now();
            if let Ok(Ok(report)) =
                timeout(OBSERVATION_HELD, tables.peers.call::<Report>(watcher, &call)).await
                && let Some(observation) = report.observation(sent_at)
            {
                self.accept(observation);
            }
        }))
        .await;
    }

    /// Makes sure that a read of the table has begun after `since`.
    async fn read_since(&self, tables: &Tables, since: Instant) -> Result<()> {
        let mut reader = self.reader.lock().await;
        if reader.table_read_at >= since {
            return Ok(());
        }
        let read = reader.read_table().await;
        // The store's trouble is still to be told, if it is what keeps the observation old.
        let has_state = reader.state_read_at.elapsed() < WATCHER_BEHIND;
        self.take_read(tables, read, has_state)
    }

    async fn read_state(&self, tables: &Tables) -> Result<()> {
        let (follower, began) = (self.reader.lock().await.follower.clone(), Instant::now());
        let read = match follower.refresh_state().await {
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
        let gone = error.as_ref().is_some_and(|error| error.code == ErrorCode::NotFound);
        if gone {
            tables.by_name.write().retain(|_, table| !std::ptr::eq(&**table, self));
        }
        if error.is_some() || clears_error {
            self.state
                .send_modify(|state| (state.read_error, state.gone) = (error, state.gone || gone));
        }
        read
    }

    /// Takes in `observation`, unless it is about another table or index of this name.
    fn accept(&self, observation: Observation) -> bool {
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
    pub async fn report_observation(&self, known: Option<ObjectRef>) -> Report {
        let asked_at = Instant::now();
        let mut state = self.subscribe();
        _ = timeout(
            OBSERVATION_HELD,
            state.wait_for(|state| state.observation.facts.root != known),
        )
        .await;
        state.borrow().observation.clone().report(asked_at)
    }

    /// What the catalog now says of a snapshot, and the generation of the index at that time.
    pub async fn resolve(
        self: &Arc<Self>,
        tables: &Tables,
        wanted: &Wanted,
    ) -> Result<(Resolution, u64)> {
        let call = Call::Resolve { table: self.name.clone(), wanted: wanted.clone() };
        for watcher in tables.peers.watchers_to_ask(&self.name) {
            let sent_at = Instant::now();
            if let Ok((resolution, report)) =
                tables.peers.call::<(Resolution, Report)>(watcher, &call).await
                && let Some(observation) = report.observation(sent_at)
                && let generation = observation.facts.generation
                && self.accept(observation)
            {
                return Ok((resolution, generation));
            }
        }
        let (resolution, _) = self.resolve_here(tables, wanted).await?;
        Ok((resolution, self.state.borrow().observation.facts.generation))
    }

    pub async fn resolve_here(
        &self,
        tables: &Tables,
        wanted: &Wanted,
    ) -> Result<(Resolution, Report)> {
        let asked_at = Instant::now();
        self.read_since(tables, asked_at).await?;
        let follower = self.reader.lock().await.follower.clone();
        let resolve = async || {
            lakepin_version::resolve(&follower.latest(), wanted).await.map_err(Failure::from)
        };
        // A known version stays right, unless its snapshot is about to get one of another definition.
        let mut resolution = resolve().await;
        let is_settled = matches!(resolution, Ok(Resolution::Root(_)))
            && follower.latest().state.pending.is_none();
        let is_polled = matches!(wanted, Wanted::AtLeast(_)) && resolution.is_ok();
        if !is_settled && !is_polled {
            self.read_state(tables).await?;
            resolution = resolve().await;
        }
        if let (Ok(Resolution::NotIndexedYet(id)), false) = (&resolution, is_polled) {
            self.ask_for_version(*id).await;
        }
        Ok((resolution?, self.state.borrow().observation.clone().report(asked_at)))
    }

    async fn ask_for_version(&self, snapshot_id: i64) {
        let mut reader = self.reader.lock().await;
        if !reader.is_time_to_ask_for(snapshot_id) {
            return;
        }
        let store = reader.store.clone();
        tokio::spawn(async move {
            if let Err(error) = request_version(&store, snapshot_id).await {
                tracing::warn!(snapshot_id, %error, "cannot ask the indexers for a version");
            }
        });
    }
}
