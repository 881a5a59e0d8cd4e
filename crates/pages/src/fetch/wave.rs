//! One wave of parallel reads from a file, with near ranges joined and stalled reads hedged.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread::available_parallelism;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, select_ok};
use lakepin_blocks::join;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::Cost;
use crate::FileSource;
use crate::error::Result;

/// What a node's usual waves may hold at once, and as much again its large ones, behind which the
/// usual ones then never wait.
const IN_FLIGHT_KIB: u32 = 128 << 10;
const USUAL_WAVE_BYTES: u64 = 4 << 20;
/// A wave of more requests than this shares [`BULK_REQUESTS`] with the node's other such waves.
const USUAL_WAVE_REQUESTS: usize = 128;
const BULK_REQUESTS: usize = 512;
/// A read is sent again when it has taken this long, plus its transfer at the rate below.
const HEDGE_AFTER: Duration = Duration::from_millis(180);
const HEDGE_BYTES_A_SECOND: f64 = 45e6;
/// Each read earns one credit and a hedge costs this many, so that hedges add at most 5%.
const HEDGE_CREDITS: u32 = 20;
const MAX_CREDITS: u32 = 50 * HEDGE_CREDITS;

/// What a node's waves share.
pub struct Limits {
    usual_kibibytes: Arc<Semaphore>,
    large_kibibytes: Arc<Semaphore>,
    bulk_requests: Semaphore,
    /// One for each core. More would only hold more decoded pages and threads.
    decoding_turns: Semaphore,
    credits: AtomicU32,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            usual_kibibytes: Arc::new(Semaphore::new(IN_FLIGHT_KIB as usize)),
            large_kibibytes: Arc::new(Semaphore::new(IN_FLIGHT_KIB as usize)),
            bulk_requests: Semaphore::new(BULK_REQUESTS),
            decoding_turns: Semaphore::new(available_parallelism().map_or(1, usize::from)),
            credits: AtomicU32::new(MAX_CREDITS),
        }
    }
}

impl Limits {
    /// Waits until the node may hold `bytes` more.
    pub async fn reserve(&self, bytes: u64) -> OwnedSemaphorePermit {
        let kibibytes = bytes.div_ceil(1024).min(IN_FLIGHT_KIB.into()) as u32;
        let lane =
            if bytes <= USUAL_WAVE_BYTES { &self.usual_kibibytes } else { &self.large_kibibytes };
        let permit = lane.clone().acquire_many_owned(kibibytes).await;
        permit.expect("the semaphore is never closed")
    }

    /// Waits until the node may decode another column's pages.
    pub async fn decoding_turn(&self) -> SemaphorePermit<'_> {
        self.decoding_turns.acquire().await.expect("the semaphore is never closed")
    }

    async fn hedged_read(&self, source: &FileSource, range: Range<u64>) -> Result<Bytes> {
        let credit = |change: fn(u32) -> Option<u32>| {
            self.credits.fetch_update(Ordering::Relaxed, Ordering::Relaxed, change).is_ok()
        };
        credit(|credits| (credits < MAX_CREDITS).then_some(credits + 1));
        let transfer = (range.end - range.start) as f64 / HEDGE_BYTES_A_SECOND;
        let patience = HEDGE_AFTER + Duration::from_secs_f64(transfer);
        let mut first = pin!(source.read(range.clone()));
        if let Ok(reply) = tokio::time::timeout(patience, &mut first).await {
            return reply;
        }
        if !credit(|credits| credits.checked_sub(HEDGE_CREDITS)) {
            return first.await;
        }
        select_ok([first.boxed(), source.read(range).boxed()]).await.map(|(bytes, _)| bytes)
    }
}

type Request = Shared<BoxFuture<'static, Result<Bytes>>>;

/// Requests that cover some ranges. Each goes out when one of its ranges is first awaited.
pub struct Wave {
    requests: Vec<(Range<u64>, Request)>,
    _reserved: OwnedSemaphorePermit,
}

impl Wave {
    pub fn new(
        source: &FileSource,
        limits: &Arc<Limits>,
        ranges: Vec<Range<u64>>,
        reserved: OwnedSemaphorePermit,
    ) -> Self {
        let joined = join(ranges);
        let is_bulk = joined.len() > USUAL_WAVE_REQUESTS;
        let request = |range: Range<u64>| {
            let (source, limits, wanted) = (source.clone(), limits.clone(), range.clone());
            let read = async move {
                let _turn = if is_bulk { limits.bulk_requests.acquire().await.ok() } else { None };
                limits.hedged_read(&source, wanted).await
            };
            (range, read.boxed().shared())
        };
        Self { requests: joined.into_iter().map(request).collect(), _reserved: reserved }
    }

    pub fn cost(&self) -> Cost {
        let bytes = self.requests.iter().map(|(range, _)| range.end - range.start).sum();
        Cost { requests: self.requests.len() as u64, bytes, waves: 1 }
    }

    /// The bytes of `ranges`, all of which the wave was made for.
    pub async fn read(&self, ranges: impl Iterator<Item = Range<u64>>) -> Result<Vec<Bytes>> {
        let read = |range: Range<u64>| async move {
            let after = self.requests.partition_point(|(joined, _)| joined.start <= range.start);
            let (joined, request) = &self.requests[after - 1];
            let within = (range.start - joined.start) as usize..(range.end - joined.start) as usize;
            Ok(request.clone().await?.slice(within))
        };
        futures::future::try_join_all(ranges.map(read)).await
    }
}
