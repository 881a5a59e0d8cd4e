//! Has the indexers pin the snapshots of this node's cursors and batches.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use lakepin_version::{Protection, Resolution, Wanted};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Table, Tables};
use crate::api::{ErrorCode, QueryError};

/// What protected a snapshot this long ago still does so for a cursor's 70 s, since the hold is 130 s.
const TRUSTED_FOR: Duration = Duration::from_secs(45);
const LOOK_EVERY: Duration = Duration::from_millis(200);
const ASK_EVERY: Duration = Duration::from_secs(5);

/// Until when a snapshot is known to leave nothing to wait for. One query looks, and others wait for it.
type Settled = Arc<tokio::sync::Mutex<Option<Instant>>>;

/// What a node has asked for, by snapshot.
#[derive(Default)]
pub struct Keeping {
    settled: Mutex<HashMap<i64, Settled>>,
    holds: Mutex<HashMap<i64, Hold>>,
}

/// The node goes on asking for a snapshot's pin while any clone of this lives.
#[derive(Clone, Default)]
pub struct Hold(Arc<()>);

impl Table {
    /// Waits for tags to keep the files of snapshot `id` for as long as a cursor lasts. Named snapshots
    /// are served without indexers too, so it waits only for half the time until the `deadline`.
    pub async fn await_pin(
        self: &Arc<Self>,
        tables: &Tables,
        id: i64,
        deadline: Instant,
    ) -> Result<(), QueryError> {
        if self.state.borrow().fresh().is_some_and(|served| served.snapshot_id() == Some(id)) {
            return Ok(());
        }
        let is_known = |until: &Option<Instant>| Some(Instant::now()) < *until;
        let settled = {
            let mut all = self.keeping.settled.lock();
            all.retain(|_, it| {
                Arc::strong_count(it) > 1 || it.try_lock().is_ok_and(|until| is_known(&until))
            });
            all.entry(id).or_default().clone()
        };
        let settle = async {
            let mut settled = settled.lock().await;
            if !is_known(&settled) {
                *settled = Some(self.get_pin(tables, id).await?);
            }
            Ok(())
        };
        timeout((deadline - Instant::now()) / 2, settle).await.unwrap_or_else(|_| {
            self.hold(id);
            Ok(())
        })
    }

    /// Returns until when the snapshot counts as safe, or as one that nobody will pin.
    async fn get_pin(self: &Arc<Self>, tables: &Tables, id: i64) -> Result<Instant, QueryError> {
        let mut is_asked = false;
        loop {
            let looked_at = Instant::now();
            match self.resolve(tables, &Wanted::Protected(id)).await {
                Ok(Resolution::Protected(Protection::Lacking)) if !is_asked => {
                    match self.objects().store().request_first_pin(id).await {
                        Ok(false) => return Ok(Instant::now() + ASK_EVERY),
                        outcome => is_asked = outcome.is_ok(),
                    }
                }
                Ok(Resolution::Protected(Protection::Pinned)) => {
                    // This renews it, so that the next queries need not wait.
                    self.hold(id);
                    return Ok(looked_at + TRUSTED_FOR);
                }
                Ok(Resolution::Protected(Protection::Served | Protection::Impossible)) => {
                    return Ok(looked_at + TRUSTED_FOR);
                }
                Ok(Resolution::Expired) => {
                    let cause = format!("snapshot {id} has expired");
                    return Err(ErrorCode::SnapshotExpired.because(cause));
                }
                _ => {}
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Asks for a pin on snapshot `id`, and renews it until the result is dropped.
    pub fn hold(self: &Arc<Self>, id: i64) -> Hold {
        let begin = || {
            tokio::spawn(self.clone().ask_while_held(id));
            Hold::default()
        };
        self.keeping.holds.lock().entry(id).or_insert_with(begin).clone()
    }

    async fn ask_while_held(self: Arc<Self>, id: i64) {
        loop {
            let request = timeout(ASK_EVERY, self.objects().store().request_pin(id));
            if let (Ok(Err(error)), ()) = tokio::join!(request, sleep(ASK_EVERY)) {
                tracing::warn!(snapshot_id = id, %error, "cannot ask the indexers for a pin");
            }
            let mut holds = self.keeping.holds.lock();
            let is_held = holds.get(&id).is_some_and(|Hold(users)| Arc::strong_count(users) > 1);
            if !is_held || self.state.borrow().gone {
                holds.remove(&id);
                return;
            }
        }
    }
}
