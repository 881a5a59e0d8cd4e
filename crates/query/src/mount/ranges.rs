//! Reads ranges of one table's index objects: for queries, and to fill the disk cache.
//!
//! A cold search asks for far more than a warm one reads. Queries therefore share a budget of bytes
//! under way, so that a burst of them cannot starve the copies that would make them warm.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::{BoxFuture, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Wave};
use lakepin_cluster::NodeCache;
use lakepin_pages::Hedges;
use lakepin_version::IndexStore;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::failure::{Failure, Result};

const LOADING_KIB: u32 = 128 << 10;
/// A small read counts for this much, since it still takes a connection.
const LEAST_LOAD_KIB: u32 = 32;
/// Queries read no more than this at once of the objects that are being copied. Thousands of small
/// reads of one object leave its copy no bandwidth, and so never end.
const LOADS_BESIDE_COPIES: usize = 128;
const COPY_CHUNK_BYTES: u64 = 4 << 20;

/// Whether queries are missing an object already.
#[derive(Clone, Copy)]
pub enum Need {
    Later,
    Now,
}

impl Need {
    /// A copy ahead of time leaves the network to queries. One that they miss takes few waves.
    fn chunks_at_once(self) -> usize {
        match self {
            Self::Later => 8,
            Self::Now => 40,
        }
    }
}

type Loaded = Result<Option<Bytes>>;
type Load = WeakShared<BoxFuture<'static, Loaded>>;

pub struct Ranges {
    pub store: IndexStore,
    pub cache: Arc<NodeCache>,
    loads: Mutex<HashMap<(ObjectId, Range<u64>), Load>>,
    loading_kib: Semaphore,
    turns_beside_copies: Semaphore,
    copies: Mutex<HashMap<ObjectId, Copied>>,
    /// By [`Need`].
    copy_turns: [Semaphore; 2],
    hedges: Hedges,
}

/// An object that is on the disk, or on its way there.
#[derive(Default)]
struct Copied {
    /// When the last copy ended. The lock is held while one is under way.
    at: Arc<tokio::sync::Mutex<Option<Instant>>>,
    unneeded_since: Option<Instant>,
}

/// Takes a load off the list when it ends, or when its last query gives up.
struct Listed(Arc<Ranges>, (ObjectId, Range<u64>));

impl Ranges {
    pub fn new(store: IndexStore, cache: Arc<NodeCache>) -> Arc<Self> {
        Arc::new(Self {
            store,
            cache,
            loads: Mutex::default(),
            loading_kib: Semaphore::new(LOADING_KIB as usize),
            turns_beside_copies: Semaphore::new(LOADS_BESIDE_COPIES),
            copies: Mutex::default(),
            copy_turns: [Need::Later, Need::Now].map(|need| Semaphore::new(need.chunks_at_once())),
            hedges: Hedges::default(),
        })
    }

    /// Joins or starts the read of a range. Gives none if the disk holds it by the time its turn comes.
    pub async fn load(self: &Arc<Self>, object: ObjectId, range: Range<u64>) -> Loaded {
        let key = (object, range);
        let load = {
            let mut loads = self.loads.lock();
            loads.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let load = Listed(self.clone(), key.clone()).load().boxed().shared();
                loads.extend(load.downgrade().map(|load| (key, load)));
                load
            })
        };
        load.await
    }

    /// Copies to the disk cache what it lacks of an object's blocks, unless that was done `within`
    /// the given time.
    pub async fn copy(&self, object: ObjectRef, within: Duration, need: Need) -> Result<()> {
        let copy = self.copies.lock().entry(object.id).or_default().at.clone();
        let mut copied_at = copy.lock().await;
        if copied_at.is_some_and(|at| at.elapsed() < within) {
            return Ok(());
        }
        let end = object.header.offset;
        let starts = stream::iter((0..end).step_by(COPY_CHUNK_BYTES as usize));
        let copy_chunk = |start: u64| async move {
            let chunk = start..end.min(start + COPY_CHUNK_BYTES);
            if !self.cache.holds(object.id, chunk.clone()) {
                let _turn = self.copy_turns[need as usize].acquire().await;
                self.cache.warm(object.id, start, self.read(object.id, chunk).await?).await;
            }
            Result::Ok(())
        };
        starts.map(Ok).try_for_each_concurrent(need.chunks_at_once(), copy_chunk).await?;
        *copied_at = Some(Instant::now());
        Ok(())
    }

    /// Whether an object is being copied, or was `within` the given time.
    pub fn has_copied(&self, object: ObjectId, within: Duration) -> bool {
        let is_recent = |at: &Option<Instant>| at.is_some_and(|at| at.elapsed() < within);
        self.copies
            .lock()
            .get(&object)
            .is_some_and(|copy| copy.at.try_lock().map_or(true, |at| is_recent(&at)))
    }

    /// Waits for the end of a copy of one of the objects of `wave`. False if none is under way.
    pub async fn await_copy(&self, wave: &Wave) -> bool {
        let under_way = {
            let copies = self.copies.lock();
            let mut locks = wave.iter().filter_map(|(object, _)| Some(&copies.get(object)?.at));
            locks.find(|at| at.try_lock().is_err()).cloned()
        };
        let Some(copy) = under_way else { return false };
        drop(copy.lock().await);
        true
    }

    /// Frees the disk of the copied objects that have not been `needed` for `after`.
    pub fn retire(&self, needed: &HashSet<ObjectId>, after: Duration) {
        let mut copies = self.copies.lock();
        let unneeded = copies.extract_if(|id, copy| {
            copy.unneeded_since.take_if(|_| needed.contains(id));
            !needed.contains(id)
                && copy.unneeded_since.get_or_insert_with(Instant::now).elapsed() >= after
        });
        self.cache.forget_objects(unneeded.map(|(id, _)| id));
    }

    /// One request to the store.
    pub async fn read(&self, object: ObjectId, range: Range<u64>) -> Result<Bytes> {
        let length = range.end - range.start;
        metrics::counter!("lakepin_index_reads_total").increment(1);
        metrics::counter!("lakepin_index_read_bytes_total").increment(length);
        self.store.get(object, range).await.map_err(|error| match error.is_loss() {
            true => Failure::IndexLost(error.to_string()),
            false => error.into(),
        })
    }
}

impl Listed {
    async fn load(self) -> Loaded {
        let Self(ranges, (object, range)) = &self;
        let kib =
            ((range.end - range.start) >> 10).clamp(LEAST_LOAD_KIB.into(), LOADING_KIB.into());
        let _turn_beside_copy = match ranges.has_copied(*object, Duration::ZERO) {
            true => Some(ranges.turns_beside_copies.acquire().await),
            false => None,
        };
        let _turn = ranges.loading_kib.acquire_many(kib as u32).await;
        if ranges.cache.holds(*object, range.clone()) {
            return Ok(None);
        }
        let bytes = ranges.hedges.read(range.clone(), |range| ranges.read(*object, range)).await?;
        ranges.cache.keep_stored(*object, range.start, bytes.clone());
        Ok(Some(bytes))
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.0.loads.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use lakepin_blocks::Block;
    use lakepin_lake::Storage;
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_wave_waits_only_for_a_copy_that_is_under_way_and_then_finds_its_bytes() {
        let storage = Storage::with_bucket("lake", Arc::new(InMemory::new()));
        let cache = Arc::new(NodeCache::open(None, 0, 1 << 20));
        let ranges = Ranges::new(IndexStore::at(storage, "s3://lake/index"), cache);
        let (id, other) = (ObjectId::derived(1), ObjectId::derived(2));
        ranges.store.put(id, vec![7; 1100].into()).await.unwrap();
        let wave = vec![(other, 0..10), (id, 500..600)];
        assert!(!ranges.await_copy(&wave).await);

        let object = ObjectRef { id, header: Block { offset: 1000, len: 100 } };
        let earlier_copy = ranges.copies.lock().entry(id).or_default().at.clone();
        let turn = earlier_copy.lock().await;
        let mut copy = pin!(ranges.copy(object, Duration::ZERO, Need::Now));
        assert!(futures::poll!(&mut copy).is_pending());
        assert!(!ranges.await_copy(&vec![(other, 0..10)]).await);
        let mut wait = pin!(ranges.await_copy(&wave));
        assert!(futures::poll!(&mut wait).is_pending());
        drop(turn);
        let is_held = async { wait.await && ranges.cache.holds(id, 500..600) };
        assert!(tokio::join!(is_held, copy).0);
        assert!(!ranges.await_copy(&wave).await);
    }
}
