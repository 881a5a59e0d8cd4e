//! Where a node gets what its plan lacks, and how fast: from a peer's disk if it can, and from the
//! store only at a pace that leaves that to the queries.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use lakepin_blocks::{ObjectId, ObjectRef};
use lakepin_cluster::{NodeCache, NodeId};
use lakepin_serving::placement::LEAST_OWNERS;
use lakepin_serving::residency::{BUSY_PEER_PAUSE, ReadPace, Urgency};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::sending::PIECE_BYTES;
use super::spare_time::SpareTime;
use crate::calls::Peers;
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
/// A call names no more pages than this.
const PAGES_A_CALL: usize = 256;

/// The nodes that may have something, with its first owner first.
pub type Route = Arc<[NodeId]>;

pub struct Sources {
    peers: Peers,
    /// Its line is that of the reads which wait for their turns.
    pace: tokio::sync::Mutex<ReadPace>,
    peer_turns: [Semaphore; Urgency::COUNT],
    spare_time: Arc<SpareTime>,
}

/// The peers to copy something from, the next one first. One that fails once is not asked again.
pub struct Holders(Mutex<VecDeque<NodeId>>);

impl Holders {
    /// The nodes on a `route` but `me`.
    pub fn among(route: &[NodeId], me: NodeId) -> Self {
        Self(Mutex::new(route.iter().copied().filter(|node| *node != me).collect()))
    }

    fn give_up(&self, peer: NodeId) {
        self.0.lock().retain(|other| *other != peer);
    }

    fn put_last(&self, peer: NodeId) {
        let mut holders = self.0.lock();
        if holders.front() == Some(&peer) {
            holders.rotate_left(1);
        }
    }
}

/// An object to copy.
#[derive(Clone)]
pub struct WantedObject {
    pub object: ObjectRef,
    pub urgency: Urgency,
    /// Whether some version has it already.
    pub is_served: bool,
    /// How many copies its table is to have.
    pub owners: usize,
    pub route: Route,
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
    pub fn new(peers: Peers, spare_time: Arc<SpareTime>) -> Arc<Self> {
        Arc::new(Self {
            peers,
            pace: ReadPace::new(Instant::now().into_std()).into(),
            peer_turns: std::array::from_fn(|_| Semaphore::new(PEER_CHUNKS_AT_ONCE)),
            spare_time,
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
        let holders = if urgency.asks_peers() {
            self.await_holders(objects, wanted).await?
        } else {
            Vec::new()
        };
        tracing::debug!(object = %object.id, bytes = object.size(), ?urgency, ?holders, "copying");
        let at_sender = urgency.at_sender(wanted.is_served, wanted.owners, holders.len());
        let is_in_pieces = at_sender.yields() && !holders.is_empty();
        let chunk_bytes = if is_in_pieces { PIECE_BYTES } else { COPY_CHUNK_BYTES };
        let holders = &Holders(Mutex::new(holders.into()));
        let read = |chunk: Range<u64>| async move {
            self.turn_for(chunk.end - chunk.start, urgency, &wanted.route).await;
            let call = Call::Chunk { object: object.id, range: chunk.clone(), urgency: at_sender };
            if let Some(bytes) =
                self.read_peer(holders, &call, urgency, |it: Option<Bytes>| it).await
            {
                note_from_peer(bytes.len());
                return Ok(bytes);
            }
            if !wanted.may_leave_store(self.peers.cluster.me()) {
                return Err(Failure::Cold(Vec::new()));
            }
            self.turn_at_store(urgency).await;
            objects.store_health.observe(objects.ranges.read(object.id, chunk)).await
        };
        objects
            .ranges
            .copy(object.id, &wanted.ranges(objects), (urgency, chunk_bytes), read)
            .await?;
        // The plan has no room for all of it, so the next one needs what this one frees.
        if !wanted.is_whole {
            mount_shard(objects, object).await?;
            objects.keep_only_searched(object);
        }
        Ok(())
    }

    /// Copies to the disk those of the narrow columns' `pages` that the `holders` have. That takes a small
    /// part of the work of decoding them, and holders answer for those rows meanwhile, so it waits for them.
    pub async fn copy_pages(
        &self,
        cache: &NodeCache,
        holders: &Holders,
        mut pages: &[ObjectId],
        urgency: Urgency,
    ) {
        let urgency = urgency.max(Urgency::Later);
        let of_use = |sent: Vec<Option<Bytes>>| sent.iter().any(Option::is_some).then_some(sent);
        while !pages.is_empty() {
            let call =
                Call::Pages { pages: pages[..pages.len().min(PAGES_A_CALL)].into(), urgency };
            let Some(sent) = self.read_peer(holders, &call, urgency, of_use).await else { return };
            let bytes = sent.iter().flatten().map(Bytes::len).sum();
            note_from_peer(bytes);
            let first = pages.split_off(..sent.len().min(pages.len())).unwrap_or_default();
            let write = |(page, bytes): (&ObjectId, Option<_>)| Some(cache.warm(*page, 0, bytes?));
            join_all(first.iter().zip(sent).filter_map(write)).await;
            self.turn_for(bytes as u64, urgency, &[]).await;
        }
    }

    /// Waits until copies of this `urgency`, of something with this `route`, may take in so many more `bytes`.
    pub async fn turn_for(&self, bytes: u64, urgency: Urgency, route: &[NodeId]) {
        let cluster = &self.peers.cluster;
        let is_first = route.first().is_none_or(|first| *first == cluster.me());
        if bytes > 0 && urgency.is_paced(&cluster.members(), is_first) {
            self.spare_time.turn(bytes, urgency).await;
        }
    }

    /// A version waits for a new part on all its owners, which a shard has dozens of. Two read the store,
    /// and the others give them a little time, and more if they say that they are at it.
    async fn await_holders(&self, objects: &Objects, wanted: &WantedObject) -> Result<Vec<NodeId>> {
        let is_further_owner = !wanted.is_source(self.peers.cluster.me());
        let began = Instant::now();
        loop {
            let patience = match self.holders(objects, wanted).await {
                Ok(peers) => return Ok(peers),
                Err(Stock::Coming) if wanted.urgency.yields() => {
                    return Err(Failure::Cold(Vec::new()));
                }
                Err(Stock::Coming) => PEER_WAIT,
                Err(_) => NEWS_WAIT,
            };
            if !is_further_owner || wanted.urgency.yields() || began.elapsed() > patience {
                return Ok(Vec::new());
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// The peers that have all of the object, the quickest first, or else what its first owner says. What
    /// cannot wait makes do with one.
    async fn holders(
        &self,
        objects: &Objects,
        wanted: &WantedObject,
    ) -> std::result::Result<Vec<NodeId>, Stock> {
        let call = Call::Holds { table: objects.table.clone(), object: wanted.object };
        let mut stocks = FuturesUnordered::new();
        for &peer in wanted.route.iter().filter(|node| **node != self.peers.cluster.me()) {
            let stock = self.ask(peer, &call, wanted.urgency);
            stocks.push(async move { (peer, stock.await) });
        }
        let mut of_first = Stock::Lacking;
        while let Some((peer, stock)) = stocks.next().await {
            match stock {
                Some(Ok(Stock::Whole)) => {
                    let mut holders = vec![peer];
                    let others = stocks.for_each(|(peer, stock)| {
                        holders.extend(matches!(stock, Some(Ok(Stock::Whole))).then_some(peer));
                        std::future::ready(())
                    });
                    if wanted.urgency.yields() {
                        _ = timeout(NEWS_WAIT, others).await;
                    } else {
                        drop(others);
                    }
                    return Ok(holders);
                }
                Some(Ok(stock)) if peer == wanted.route[0] => of_first = stock,
                _ => {}
            }
        }
        Err(of_first)
    }

    /// What is `of_use` in some holder's reply to `call`. What can wait goes on asking those that are busy.
    async fn read_peer<T: DeserializeOwned, U>(
        &self,
        holders: &Holders,
        call: &Call,
        urgency: Urgency,
        of_use: impl Fn(T) -> Option<U>,
    ) -> Option<U> {
        let _turn = self.peer_turns[urgency as usize].acquire().await;
        loop {
            let peer = *holders.0.lock().front()?;
            match self.ask(peer, call, urgency).await.map(|reply| reply.map(&of_use)) {
                Some(Ok(Some(it))) => return Some(it),
                Some(Err(failure)) if failure.is_overload() => {
                    if !urgency.yields() {
                        return None;
                    }
                    holders.put_last(peer);
                    sleep(BUSY_PEER_PAUSE).await;
                }
                _ => holders.give_up(peer),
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

    fn is_serving(&self) -> bool {
        self.peers.cluster.members().is_serving()
    }
}

fn note_from_peer(bytes: usize) {
    metrics::counter!("lakepin_peer_read_bytes_total").increment(bytes as u64);
}
