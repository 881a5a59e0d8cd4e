//! One wave of parallel reads from a file, with near ranges joined.

use std::ops::Range;
use std::sync::Arc;
use std::thread::available_parallelism;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{BoxFuture, try_join_all};
use tokio::runtime::Handle;
use tokio::sync::{Mutex, OnceCell, OwnedSemaphorePermit, Semaphore};

use super::FetchCost;
use crate::error::{Fault, Parsed, Result};
use crate::scan::AHEAD_BYTES;
use crate::{FileSource, racing};

/// What a node's usual waves may hold at once, and as much again its large ones, behind which the
/// usual ones then never wait.
const IN_FLIGHT_KIB: u32 = 128 << 10;
const USUAL_WAVE_BYTES: u64 = 4 << 20;
/// A wave of more requests than this shares [`BULK_REQUESTS`] with the node's other such waves.
const USUAL_WAVE_REQUESTS: usize = 128;
const BULK_REQUESTS: usize = 512;
/// A stream holds a thread while it waits, and its lane needs the rest of those for other work.
const STREAMS: usize = 24;

/// The threads of less urgent work.
pub trait BackgroundThreads: Sync {
    /// Has them run a `task`, which may compute for long.
    fn spawn(&self, task: BoxFuture<'static, ()>);

    /// The runtime whose blocking threads they are.
    fn blocking_threads(&self) -> &Handle;
}

/// A queue for the cores that a fetch shares with other work.
pub trait DecodingTurns: Send + Sync {
    /// Waits for a core, which is the caller's until it drops the outcome.
    fn take(&self) -> BoxFuture<'_, Box<dyn Send>>;
}

/// What a node's waves share.
pub struct WaveLimits {
    usual_kibibytes: Arc<Semaphore>,
    large_kibibytes: Arc<Semaphore>,
    bulk_requests: Semaphore,
    /// A stream of a whole chunk or a huge page lasts long, so one at a time leaves room for waves.
    streaming_turn: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    /// One for each core. More would only hold more decoded pages and threads.
    decoding_turns: Semaphore,
    /// Where pages are loaded, if not in the current runtime.
    background: Option<&'static dyn BackgroundThreads>,
    most_kibibytes: u32,
}

impl WaveLimits {
    /// Work in the `background` may hold half as much.
    pub fn new(background: Option<&'static dyn BackgroundThreads>) -> Self {
        let most_kibibytes = if background.is_some() { IN_FLIGHT_KIB / 2 } else { IN_FLIGHT_KIB };
        Self {
            usual_kibibytes: Arc::new(Semaphore::new(most_kibibytes as usize)),
            large_kibibytes: Arc::new(Semaphore::new(most_kibibytes as usize)),
            bulk_requests: Semaphore::new(BULK_REQUESTS),
            streaming_turn: Arc::new(Semaphore::new(1)),
            streams: Arc::new(Semaphore::new(STREAMS)),
            decoding_turns: Semaphore::new(available_parallelism().map_or(1, usize::from)),
            background,
            most_kibibytes,
        }
    }

    /// Waits until the node may hold `bytes` more.
    pub async fn reserve(&self, bytes: u64) -> OwnedSemaphorePermit {
        let kibibytes = bytes.div_ceil(1024).min(self.most_kibibytes.into()) as u32;
        let lane =
            if bytes <= USUAL_WAVE_BYTES { &self.usual_kibibytes } else { &self.large_kibibytes };
        let permit = lane.clone().acquire_many_owned(kibibytes).await;
        permit.expect("the semaphore is never closed")
    }

    /// Runs `stream`, which blocks while it reads so many `bytes` in bounded memory, in its turn.
    pub async fn stream<T: Send + 'static>(
        &self,
        bytes: u64,
        stream: impl FnOnce() -> Parsed<T> + Send + 'static,
    ) -> Parsed<T> {
        let turn = self.streaming_turn.clone().acquire_owned();
        let turn = if bytes > AHEAD_BYTES { turn.await.ok() } else { None };
        let thread = self.streams.clone().acquire_owned().await;
        let held = (turn, thread, self.reserve(bytes.min(AHEAD_BYTES)).await);
        let readers = Handle::current();
        let threads = self.background.map_or(&readers, |it| it.blocking_threads()).clone();
        let streamed = threads.spawn_blocking(move || {
            let _held = (held, readers.enter());
            stream()
        });
        streamed.await.map_err(Fault::malformed)?
    }

    /// Starts a `load`, which goes on whether or not its outcome is awaited.
    pub fn spawn<T: Send + 'static>(
        &self,
        load: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, outcome) = oneshot::channel();
        let task = load.map(|loaded| _ = sender.send(loaded));
        match self.background {
            Some(background) => background.spawn(task.boxed()),
            None => drop(tokio::spawn(task)),
        }
        outcome
    }

    /// Has such a load `decode` on a thread that may block, once one of the cores is free for it.
    /// The fetch's own `turns` say when that is, if it has any.
    pub async fn decode<T: Send + 'static>(
        &self,
        turns: Option<&dyn DecodingTurns>,
        decode: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let _turn = match turns {
            Some(turns) => turns.take().await,
            None => Box::new(self.decoding_turns.acquire().await),
        };
        if self.background.is_some() {
            return Some(decode());
        }
        // Should it not finish, what it drops tells those who wait.
        tokio::task::spawn_blocking(decode).await.ok()
    }
}

/// Requests that cover some ranges. Each goes out when one of its ranges is first awaited.
pub struct Wave {
    source: FileSource,
    limits: Arc<WaveLimits>,
    /// A shared future would wake the very task that finishes it, and another thread for that.
    requests: Vec<(Range<u64>, OnceCell<Result<Bytes>>)>,
    /// How often each is sent at once.
    tries: u64,
    /// Its loads that only warm take turns, so that a file takes at most one core from the queries.
    pub warming_turn: Mutex<()>,
    _reserved: OwnedSemaphorePermit,
}

impl Wave {
    /// The `joined` ranges ascend and do not overlap.
    pub fn new(
        source: &FileSource,
        limits: &Arc<WaveLimits>,
        joined: Vec<Range<u64>>,
        races: bool,
        reserved: OwnedSemaphorePermit,
    ) -> Self {
        let tries = if races { racing::tries_for(joined.iter()) } else { 1 };
        let requests = joined.into_iter().map(|range| (range, OnceCell::new())).collect();
        Self {
            source: source.clone(),
            limits: limits.clone(),
            requests,
            tries,
            warming_turn: Mutex::default(),
            _reserved: reserved,
        }
    }

    pub fn cost(&self) -> FetchCost {
        let bytes = self.requests.iter().map(|(range, _)| range.end - range.start).sum();
        FetchCost { requests: self.requests.len() as u64, bytes, waves: 1 }
    }

    /// The bytes of `ranges`, all of which the wave was made for.
    pub async fn read(&self, ranges: Vec<Range<u64>>) -> Result<Vec<Bytes>> {
        let request_of = |range: &Range<u64>| {
            self.requests.partition_point(|(joined, _)| joined.start <= range.start) - 1
        };
        let mut needed: Vec<_> = ranges.iter().map(request_of).collect();
        needed.sort_unstable();
        needed.dedup();
        let replies = try_join_all(needed.iter().map(|&request| self.reply(request))).await?;
        let cut = |range: &Range<u64>| {
            let request = request_of(range);
            let start = self.requests[request].0.start;
            let reply = &replies[needed.partition_point(|other| *other < request)];
            reply.slice((range.start - start) as usize..(range.end - start) as usize)
        };
        Ok(ranges.iter().map(cut).collect())
    }

    async fn reply(&self, request: usize) -> Result<Bytes> {
        let (range, reply) = &self.requests[request];
        let read = async {
            let is_bulk = self.requests.len() > USUAL_WAVE_REQUESTS;
            let _turn = if is_bulk { self.limits.bulk_requests.acquire().await.ok() } else { None };
            if self.tries == 1 {
                return self.source.read(range.clone()).await;
            }
            let send = || {
                let (source, range) = (self.source.clone(), range.clone());
                async move { source.read(range).await }.boxed()
            };
            racing::quickest(self.tries, send).await
        };
        reply.get_or_init(|| read).await.clone()
    }
}
