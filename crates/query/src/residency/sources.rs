//! Where a node gets what its plan lacks, and how fast: from a peer's disk if it can, and from the
//! store only at a pace that leaves that to the queries.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use lakepin_blocks::{Cache, ObjectId, ObjectRef};
use lakepin_cluster::{NodeCache, NodeId};
use lakepin_serving::placement::LEAST_OWNERS;
use lakepin_serving::residency::{BUSY_PEER_PAUSE, ReadPace, Urgency};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};

use super::cpu_usage::CpuUsage;
use crate::calls::{Peers, reply_of_size};
use crate::failure::{Failure, Result};
use crate::mount::{COPY_CHUNK_BYTES, Objects, mount_shard};
use crate::protocol::{Call, Stock};

/// A peer that takes longer over a question or a chunk is passed over.
const PEER_WAIT: Duration = Duration::from_secs(2);
/// Peers take up a new version within about this time of each other.
const NEWS_WAIT: Duration = Duration::from_millis(250);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// A peer is near, so these fill the link to it.
const PEER_CHUNKS_AT_ONCE: usize = 3;
/// Until a shard is mounted, it is taken to be this many times what searches read of it.
const SHARD_PER_SEARCHED: u64 = 3;
const URGENCIES: usize = Urgency::Spare as usize + 1;

pub struct Sources {
    peers: Peers,
    /// Its line is that of the reads which wait for their turns.
    pace: tokio::sync::Mutex<ReadPace>,
    peer_turns: [Semaphore; URGENCIES],
    /// When the copies of each urgency may go on. Its line is that of their chunks.
    resume_at: [tokio::sync::Mutex<Instant>; URGENCIES],
    usage: CpuUsage,
}

/// An object to copy.
#[derive(Clone)]
pub struct WantedObject {
    pub object: ObjectRef,
    pub urgency: Urgency,
    /// The nodes that may have it, with its first owner first.
    pub route: Arc<[NodeId]>,
    /// Whether it is a shard of a stripe, most of which stays in memory once it is mounted.
    pub is_shard: bool,
    /// Whether the node keeps all of it, for its peers too, and not only what searches read.
    pub is_whole: bool,
}

impl WantedObject {
    /// Whether `node` is one of the two owners that read it from the store while it is new.
    pub fn is_source(&self, node: NodeId) -> bool {
        self.route.iter().take(LEAST_OWNERS).any(|owner| *owner == node)
    }

    /// Whether `node` may read the store for it. A replica only saves work, so it copies only from peers.
    /// They may have kept just a part of a shard.
    fn may_leave_store(&self, node: NodeId) -> bool {
        self.is_shard || !self.urgency.yields() || self.route.contains(&node)
    }

    /// What the disk is to have of its blocks.
    fn ranges(&self, objects: &Objects) -> Vec<Range<u64>> {
        let searched = objects.searched_ranges(self.object).filter(|_| !self.is_whole);
        // Many nodes mount a shard, so its header comes from the peer too.
        let end = if self.is_shard { self.object.size() } else { self.object.header.offset };
        searched.unwrap_or_else(|| Vec::from_iter(std::iter::once(0..end)))
    }

    /// The bytes that the disk needs of it, if the node does not keep it whole.
    pub fn searched_bytes(&self, objects: &Objects) -> u64 {
        let blocks = match objects.searched_ranges(self.object) {
            Some(ranges) => ranges.iter().map(|it| it.end - it.start).sum(),
            None if self.is_shard => self.object.header.offset / SHARD_PER_SEARCHED,
            None => self.object.header.offset,
        };
        blocks + self.object.size() - self.object.header.offset
    }

    pub fn is_held(&self, objects: &Objects) -> bool {
        match self.is_whole {
            true => objects.ranges.has_copy(self.object),
            false => objects.has_searched(self.object),
        }
    }
}

impl Sources {
    pub fn new(peers: Peers) -> Arc<Self> {
        Arc::new(Self {
            peers,
            pace: ReadPace::new(Instant::now().into_std()).into(),
            peer_turns: std::array::from_fn(|_| Semaphore::new(PEER_CHUNKS_AT_ONCE)),
            resume_at: std::array::from_fn(|_| Instant::now().into()),
            usage: CpuUsage::default(),
        })
    }

    /// Waits until work of this `urgency` may read the store once more.
    pub async fn turn_at_store(&self, urgency: Urgency) {
        if urgency.yields() {
            let (mut pace, refusals) = (self.pace.lock().await, lakepin_lake::store_throttles);
            while let Err(at) = pace.take(refusals(), self.is_serving(), Instant::now().into_std())
            {
                sleep_until(at.into()).await;
            }
        }
    }

    /// The same for reading the header of `object`, unless the node has that.
    pub async fn turn_to_open(&self, objects: &Objects, object: ObjectRef, urgency: Urgency) {
        if !objects.has_header(object) {
            self.turn_at_store(urgency).await;
        }
    }

    /// Copies to the disk what it lacks of an object. It fails as [`Failure::Cold`] if the copy can
    /// wait for the first owner's, so that the bytes leave the store only once.
    pub async fn copy(&self, objects: &Arc<Objects>, wanted: &WantedObject) -> Result<()> {
        let WantedObject { object, urgency, .. } = *wanted;
        let holder =
            if urgency.asks_peers() { self.await_holder(objects, wanted).await? } else { None };
        tracing::debug!(object = %object.id, bytes = object.size(), ?urgency, ?holder, "copying");
        let holder = &Mutex::new(holder);
        let read = |chunk: Range<u64>| async move {
            self.turn_for(chunk.end - chunk.start, wanted).await;
            if let Some(bytes) = self.read_peer(holder, wanted, chunk.clone()).await {
                return Ok(bytes);
            }
            if !wanted.may_leave_store(self.peers.cluster.me()) {
                return Err(Failure::Cold(Vec::new()));
            }
            self.turn_at_store(urgency).await;
            objects.store_health.observe(objects.ranges.read(object.id, chunk)).await
        };
        objects.ranges.copy(object.id, &wanted.ranges(objects), urgency, read).await?;
        // The plan has no room for all of it, so the next one needs what this one frees.
        if !wanted.is_whole {
            mount_shard(objects, object).await?;
            objects.keep_only_searched(object);
        }
        Ok(())
    }

    /// A version waits for a new part on all its owners, which a shard has dozens of. Two read the store,
    /// and the others give them a little time, and more if they say that they are at it.
    async fn await_holder(
        &self,
        objects: &Objects,
        wanted: &WantedObject,
    ) -> Result<Option<NodeId>> {
        let is_further_owner = !wanted.is_source(self.peers.cluster.me());
        let began = Instant::now();
        loop {
            let patience = match self.holder(objects, wanted).await {
                Ok(peer) => return Ok(Some(peer)),
                Err(Stock::Coming) if wanted.urgency.yields() => {
                    return Err(Failure::Cold(Vec::new()));
                }
                Err(Stock::Coming) => PEER_WAIT,
                Err(_) => NEWS_WAIT,
            };
            if !is_further_owner || wanted.urgency.yields() || began.elapsed() > patience {
                return Ok(None);
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// The first peer to say that it has all of the object, or else what its first owner says.
    async fn holder(
        &self,
        objects: &Objects,
        wanted: &WantedObject,
    ) -> std::result::Result<NodeId, Stock> {
        let call = Call::Holds { table: objects.table.clone(), object: wanted.object };
        let mut stocks = FuturesUnordered::new();
        for &peer in wanted.route.iter().filter(|node| **node != self.peers.cluster.me()) {
            let stock = self.ask(peer, &call, wanted.urgency);
            stocks.push(async move { (peer, stock.await) });
        }
        let mut of_first = Stock::Lacking;
        while let Some((peer, stock)) = stocks.next().await {
            match stock {
                Some(Ok(Stock::Whole)) => return Ok(peer),
                Some(Ok(stock)) if peer == wanted.route[0] => of_first = stock,
                _ => {}
            }
        }
        Err(of_first)
    }

    /// A `holder` that fails once is not asked again, unless it is only busy.
    async fn read_peer(
        &self,
        holder: &Mutex<Option<NodeId>>,
        &WantedObject { object, urgency, .. }: &WantedObject,
        range: Range<u64>,
    ) -> Option<Bytes> {
        let _turn = self.peer_turns[urgency as usize].acquire().await;
        let call = Call::Chunk { object: object.id, range };
        loop {
            let peer = (*holder.lock())?;
            match self.ask::<Option<Bytes>>(peer, &call, urgency).await {
                Some(Ok(Some(it))) => {
                    metrics::counter!("lakepin_peer_read_bytes_total").increment(it.len() as u64);
                    return Some(it);
                }
                Some(Err(failure)) if failure.is_overload() => {
                    if !urgency.yields() {
                        return None;
                    }
                    sleep(BUSY_PEER_PAUSE).await;
                }
                _ => *holder.lock() = None,
            }
        }
    }

    /// A peer that gives many nodes their copies may seem silent, so what can wait gives it time.
    async fn ask<T: DeserializeOwned>(
        &self,
        peer: NodeId,
        call: &Call,
        urgency: Urgency,
    ) -> Option<Result<T>> {
        tokio::select! {
            biased;
            () = self.peers.cluster.suspected(peer), if !urgency.yields() => None,
            reply = self.peers.call(peer, call) => Some(reply),
            () = sleep(PEER_WAIT) => None,
        }
    }

    /// Waits until such copies may move so many more `bytes`.
    async fn turn_for(&self, bytes: u64, &WantedObject { urgency, ref route, .. }: &WantedObject) {
        let cluster = &self.peers.cluster;
        if urgency.is_paced(&cluster.members(), route[0] == cluster.me()) {
            let mut resume_at = self.resume_at[urgency as usize].lock().await;
            sleep_until(*resume_at).await;
            let (cores, busy_cores) = (cluster.size().cores, self.usage.busy_cores());
            *resume_at = Instant::now() + urgency.least_time(bytes, cores, busy_cores);
        }
    }

    fn is_serving(&self) -> bool {
        self.peers.cluster.members().is_serving()
    }
}

/// The reply to a peer's [`Call::Chunk`].
pub async fn chunk_for_peer(cache: &NodeCache, object: ObjectId, range: Range<u64>) -> Bytes {
    let bytes = match range.end.checked_sub(range.start) {
        Some(1..=COPY_CHUNK_BYTES) => {
            cache.read_stored(vec![(object, range)]).await.pop().flatten()
        }
        _ => None,
    };
    reply_of_size(&bytes, bytes.as_ref().map_or(0, Bytes::len))
}
