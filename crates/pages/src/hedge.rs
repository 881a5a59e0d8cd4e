//! Sends a read again when it is slow. A wave takes as long as its slowest read, and a store's
//! slowest of a thousand takes many times as long as its usual one.

use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::future::select_ok;

/// A read is sent again when it has taken this long, plus its transfer at the rate below.
const HEDGE_AFTER: Duration = Duration::from_millis(180);
const HEDGE_BYTES_A_SECOND: f64 = 45e6;
/// Each read earns one credit and a hedge costs this many, so that hedges add at most 5%.
const HEDGE_CREDITS: u32 = 20;
const MAX_CREDITS: u32 = 50 * HEDGE_CREDITS;

/// A budget of second requests.
pub struct Hedges {
    credits: AtomicU32,
}

impl Default for Hedges {
    fn default() -> Self {
        Self { credits: AtomicU32::new(MAX_CREDITS) }
    }
}

impl Hedges {
    /// The first success of one or two tries to `read` a `range`.
    pub async fn read<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        range: Range<u64>,
        read: impl Fn(Range<u64>) -> F,
    ) -> Result<T, E> {
        let credit = |change: fn(u32) -> Option<u32>| {
            self.credits.fetch_update(Ordering::Relaxed, Ordering::Relaxed, change).is_ok()
        };
        credit(|credits| (credits < MAX_CREDITS).then_some(credits + 1));
        let transfer = (range.end - range.start) as f64 / HEDGE_BYTES_A_SECOND;
        let patience = HEDGE_AFTER + Duration::from_secs_f64(transfer);
        let mut first = pin!(read(range.clone()));
        if let Ok(reply) = tokio::time::timeout(patience, &mut first).await {
            return reply;
        }
        if !credit(|credits| credits.checked_sub(HEDGE_CREDITS)) {
            return first.await;
        }
        let mut second = Box::pin(read(range));
        select_ok([first, second.as_mut()]).await.map(|(reply, _)| reply)
    }
}
