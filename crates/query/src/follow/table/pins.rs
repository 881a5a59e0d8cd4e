//! Has the indexers pin the snapshots of this node's cursors and batches.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_blocks::ObjectRef;
use lakepin_version::{IndexStore, Protection, Resolution, WantedSnapshot, request_pin};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::{ErrorCode, QueryError};
use crate::follow::knowledge::state::Served;
use crate::follow::observer::Observer;
use crate::mount::Version;

/// Most of the hold is left to a snapshot that was the head this long ago, so it needs no pin yet.
const RECENT: Duration = Duration::from_secs(10);
/// What protected a snapshot this long ago still does so for a cursor's 70 s, since the hold is 130 s.
const TRUSTED_FOR: Duration = Duration::from_secs(45);
/// How often running work asks for its pin.
pub const ASK_EVERY: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(150);
/// Once a pin has not come in this time, no query waits for one for [`TRUSTED_FOR`].
const PATIENCE: Duration = Duration::from_secs(10);

/// What a node knows of the snapshots that it reads.
pub struct Pins {
    observer: Arc<Observer>,
    store: IndexStore,
    /// When each was last known to be the head.
    heads: Mutex<HashMap<i64, Instant>>,
    /// When the indexers were last asked to keep each version.
    asked_at: Mutex<HashMap<ObjectRef, Instant>>,
    /// One task looks, and all queries on its snapshot wait for it.
    looks: Mutex<HashMap<i64, Arc<SetOnce<Outlook>>>>,
    in_vain_at: Mutex<Option<Instant>>,
}

#[derive(Clone, Copy)]
enum Outlook {
    /// Until then there is nothing to wait for.
    Settled(Instant),
    Expired,
}

impl Pins {
    pub(super) fn new(observer: Arc<Observer>, store: IndexStore) -> Self {
        let (heads, asked_at, looks, in_vain_at) = Default::default();
        Self { observer, store, heads, asked_at, looks, in_vain_at }
    }

    pub(super) fn note_replaced(&self, served: &Served) {
        let mut heads = self.heads.lock();
        heads.retain(|_, at| at.elapsed() < RECENT);
        heads.extend(served.version.snapshot_id().zip(served.head_at()));
    }

    /// Waits for a pin that keeps `version`'s files for as long as a cursor lasts. Named snapshots are
    /// served without indexers or the catalog too, so it gives up in good time for the `deadline`.
    pub async fn await_pin(
        self: &Arc<Self>,
        version: &Arc<Version>,
        deadline: Instant,
    ) -> Result<(), QueryError> {
        let Some(id) = self.unless_recent(version) else { return Ok(()) };
        let begin = || {
            let look = Arc::new(SetOnce::new());
            let (pins, version) = (self.clone(), version.clone());
            let found = look.clone();
            tokio::spawn(async move { found.set(pins.look(&version, id).await).ok() });
            look
        };
        let look = {
            let mut looks = self.looks.lock();
            let holds = |it: &Outlook| matches!(*it, Outlook::Settled(end) if Instant::now() < end);
            looks.retain(|_, look| look.get().is_none_or(holds));
            looks.entry(id).or_insert_with(begin).clone()
        };
        let outlook = tokio::select! {
            biased;
            seen = timeout_at(deadline - (deadline - Instant::now()) / 4, look.wait()) => seen,
            () = self.observer.catalog_silence() => return Ok(()),
        };
        match outlook {
            Ok(Outlook::Expired) => {
                Err(ErrorCode::SnapshotExpired.because(format!("snapshot {id} has expired")))
            }
            _ => Ok(()),
        }
    }

    async fn look(self: &Arc<Self>, version: &Version, id: i64) -> Outlook {
        let look = async {
            let mut is_asked = false;
            loop {
                let trusted = Outlook::Settled(Instant::now() + TRUSTED_FOR);
                match self.observer.resolve(&WantedSnapshot::Protected(id)).await {
                    Ok(Resolution::Expired) => return Some(Outlook::Expired),
                    Ok(Resolution::Protected(Protection::Settled)) => return Some(trusted),
                    Ok(Resolution::Protected(Protection::Coming)) if is_asked => {}
                    Ok(Resolution::Protected(Protection::Coming)) => {
                        self.ask(id, version.name.root).await?;
                        is_asked = true;
                        let is_recent = |at: Instant| at.elapsed() < TRUSTED_FOR;
                        if self.in_vain_at.lock().is_some_and(is_recent)
                            || !self.store.is_tended().await.ok()?
                        {
                            return None;
                        }
                    }
                    Ok(Resolution::Protected(protection)) => {
                        self.renew_pin(version);
                        return (protection == Protection::Pinned).then_some(trusted);
                    }
                    _ => {}
                }
                sleep(LOOK_EVERY).await;
            }
        };
        let found = timeout(PATIENCE, look).await.unwrap_or_else(|_| {
            tracing::warn!(table = %self.observer.name, snapshot_id = id, "the indexers have set no pin");
            *self.in_vain_at.lock() = Some(Instant::now());
            None
        });
        found.unwrap_or(Outlook::Settled(Instant::now() + ASK_EVERY))
    }

    /// Takes in that a cursor or a batch goes on with `version`. Once a merge or an alter has replaced
    /// that, only a request keeps its files, even while its snapshot is the head.
    pub fn note_page(self: &Arc<Self>, version: &Version) {
        let is_replaced = |served: &Arc<Version>| {
            served.snapshot_id() == version.snapshot_id() && served.name.root != version.name.root
        };
        if self.unless_recent(version).is_some()
            || self.observer.state.borrow().fresh().is_some_and(is_replaced)
        {
            self.renew_pin(version);
        }
    }

    /// Asks for a pin on `version`'s snapshot, unless this node has just done so. It does not wait.
    pub fn renew_pin(self: &Arc<Self>, version: &Version) {
        let Some(id) = version.snapshot_id() else { return };
        let mut asked_at = self.asked_at.lock();
        asked_at.retain(|_, at| at.elapsed() < ASK_EVERY);
        asked_at.entry(version.name.root).or_insert_with(|| {
            let (pins, root) = (self.clone(), version.name.root);
            tokio::spawn(async move { pins.ask(id, root).await });
            Instant::now()
        });
    }

    async fn ask(&self, snapshot_id: i64, root: ObjectRef) -> Option<()> {
        if self.observer.state.borrow().gone {
            return None;
        }
        self.asked_at.lock().entry(root).or_insert_with(Instant::now);
        let state = self.observer.index().state;
        let asked = request_pin(&self.store, &state, snapshot_id, root).await;
        asked.map_err(|error| tracing::warn!(snapshot_id, %error, "cannot ask for a pin")).ok()
    }

    /// The snapshot of `version`, unless it is served or was the head a moment ago.
    fn unless_recent(&self, version: &Version) -> Option<i64> {
        let id = version.snapshot_id()?;
        let is_served =
            self.observer.state.borrow().fresh().is_some_and(|it| it.snapshot_id() == Some(id));
        let was_head = || self.heads.lock().get(&id).is_some_and(|it| it.elapsed() < RECENT);
        (!is_served && !was_head()).then_some(id)
    }
}
