//! Notices that this indexer's uploads hang, while its small writes may still keep its lease and its
//! claims alive.
//!
//! A slow upload alone says little: it may be large, or have met one bad connection. So it only calls
//! for a probe of a known size, and the probe decides.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::ObjectId;
use lakepin_version::IndexStore;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// How often an upload that goes on calls for a probe, and a probe that has failed is repeated.
const PROBE_PAUSE: Duration = Duration::from_secs(2);
/// It takes some packets of the full size, which a faulty path may drop while small ones pass. It must pass
/// the windows, whose turns the hung uploads hold, so it is too small to add to a crowded store's queue.
const PROBE_BYTES: usize = 16 << 10;
/// No queue at the store explains that, since the windows keep it well below a second.
const HUNG_AFTER: Duration = Duration::from_secs(5);

/// The health of the uploads to one index.
#[derive(Default)]
pub struct Uploads {
    doubt: Notify,
    /// Since when probes have not got through.
    probed_since: Mutex<Option<Instant>>,
}

impl Uploads {
    /// Whether no probe has got through for long.
    pub fn hang(&self) -> bool {
        self.probed_since.lock().is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }

    /// Awaits an `upload`.
    pub async fn watch<T>(&self, upload: impl Future<Output = T>) -> T {
        let doubt = async {
            loop {
                sleep(PROBE_PAUSE).await;
                self.doubt.notify_one();
            }
        };
        tokio::select! {
            ended = upload => ended,
            never = doubt => never,
        }
    }

    /// Makes the probes that slow uploads call for. One that is late does not count, or the indexers
    /// of a store that is slow for all would take the planning from each other without end.
    pub async fn probe(&self, store: &IndexStore) -> Infallible {
        loop {
            self.doubt.notified().await;
            *self.probed_since.lock() = Some(Instant::now());
            while !is_prompt(store).await {
                sleep(PROBE_PAUSE).await;
            }
            *self.probed_since.lock() = None;
        }
    }
}

/// Whether an upload gets through in time. Clean-up removes one that is left behind.
async fn is_prompt(store: &IndexStore) -> bool {
    let probe = ObjectId::random();
    let put = timeout(HUNG_AFTER, store.put(probe, Bytes::from(vec![0; PROBE_BYTES]))).await;
    let is_prompt = matches!(put, Ok(Ok(())));
    if is_prompt {
        store.storage().delete(&store.location_of(probe)).await.ok();
    } else {
        tracing::warn!("uploads hang or fail, so this indexer leaves its work to any other");
    }
    is_prompt
}
