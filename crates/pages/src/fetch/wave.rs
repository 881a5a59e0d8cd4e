//! One wave of parallel reads from a file, with near ranges joined and stalled reads hedged.

use std::ops::Range;
use std::sync::Arc;
use std::thread::available_parallelism;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use lakepin_blocks::join;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use super::Cost;
use crate::error::Result;
use crate::{FileSource, Hedges};

/// What a node's usual waves may hold at once, and as much again its large ones, behind which the
/// usual ones then never wait.
const IN_FLIGHT_KIB: u32 = 128 << 10;
const USUAL_WAVE_BYTES: u64 = 4 << 20;
/// A wave of more requests than this shares [`BULK_REQUESTS`] with the node's other such waves.
const USUAL_WAVE_REQUESTS: usize = 128;
const BULK_REQUESTS: usize = 512;

/// What a node's waves share.
pub struct Limits {
    usual_kibibytes: Arc<Semaphore>,
    large_kibibytes: Arc<Semaphore>,
    bulk_requests: Semaphore,
    /// One for each core. More would only hold more decoded pages and threads.
    decoding_turns: Semaphore,
    hedges: Hedges,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            usual_kibibytes: Arc::new(Semaphore::new(IN_FLIGHT_KIB as usize)),
            large_kibibytes: Arc::new(Semaphore::new(IN_FLIGHT_KIB as usize)),
            bulk_requests: Semaphore::new(BULK_REQUESTS),
            decoding_turns: Semaphore::new(available_parallelism().map_or(1, usize::from)),
            hedges: Hedges::default(),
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
                limits.hedges.read(wanted, |range| source.read(range)).await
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
