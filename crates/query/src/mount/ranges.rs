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
use lakepin_blocks::{Cache, ObjectId, ObjectRef};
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
const COPY_CHUNKS_AT_ONCE: usize = 8;

type Loaded = Result<Option<Bytes>>;
type Load = WeakShared<BoxFuture<'static, Loaded>>;

pub struct Ranges {
    pub store: IndexStore,
    pub cache: Arc<NodeCache>,
    loads: Mutex<HashMap<(ObjectId, Range<u64>), Load>>,
    loading_kib: Semaphore,
    turns_beside_copies: Semaphore,
    copies: Mutex<HashMap<ObjectId, Copied>>,
    copy_turns: Semaphore,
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
            copy_turns: Semaphore::new(COPY_CHUNKS_AT_ONCE),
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
    pub async fn copy(&self, object: ObjectRef, within: Duration) -> Result<()> {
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
                let _turn = self.copy_turns.acquire().await;
                self.cache.warm(object.id, start, self.read(object.id, chunk).await?).await;
            }
            Result::Ok(())
        };
        starts.map(Ok).try_for_each_concurrent(COPY_CHUNKS_AT_ONCE, copy_chunk).await?;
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
