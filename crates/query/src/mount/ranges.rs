//! Reads ranges of one table's index objects: for queries, and to fill the disk cache.
//!
//! A cold search asks for far more than a warm one reads. Queries therefore share a budget of bytes
//! under way and a [`Ration`], so that a burst of them cannot starve the copies that would make them warm.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::{BoxFuture, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Wave};
use lakepin_cluster::NodeCache;
use lakepin_pages::racing;
use lakepin_serving::residency::{READING_BYTES, Ration, Urgency};
use lakepin_version::IndexStore;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep};

use crate::failure::{Failure, Result};

const LOADING_KIB: u32 = (READING_BYTES >> 10) as u32;
/// A small read counts for this much, since it still takes a connection.
const LEAST_LOAD_KIB: u32 = 32;
/// How often the first read in line looks for its ration, and each of the others for a copy.
const RATION_CHECK_EVERY: Duration = Duration::from_millis(5);
const COPY_CHECK_EVERY: Duration = Duration::from_millis(50);
/// Queries read no more than this at once of the objects that are being copied. Thousands of small
/// reads of one object leave its copy no bandwidth, and so never end.
const LOADS_BESIDE_COPIES: usize = 128;
pub const COPY_CHUNK_BYTES: u64 = 4 << 20;
/// A copy ahead of time leaves the network to queries.
const CHUNKS_AT_ONCE: usize = 8;
const SPARE_CHUNKS_AT_ONCE: usize = 4;
/// A copy that queries are missing takes few waves.
const MISSED_CHUNKS_AT_ONCE: usize = 40;
/// One object may lie on one machine of the store, whose other reads wait behind these.
const CHUNKS_OF_ONE_OBJECT: usize = 16;
/// A store that has asked to slow down gets no needless reads for this long.
const SPARED_FOR: Duration = Duration::from_secs(10);

type LoadedRange = Result<Option<Bytes>>;
type RangeLoad = WeakShared<BoxFuture<'static, LoadedRange>>;

/// What a range is read for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ReadPurpose {
    Search,
    /// The same, with so many tries at once.
    Race(u64),
    /// A search may come to need it. It is begun only while the node is at ease, and so waits for nothing.
    Ahead,
    /// It is read once, and so needs no ration.
    Mount,
}

pub struct Ranges {
    pub store: IndexStore,
    pub cache: Arc<NodeCache>,
    loads: Mutex<HashMap<(ObjectId, Range<u64>), RangeLoad>>,
    loading_kib: Semaphore,
    /// Whether all nodes are making their first copies, and this one has yet to finish.
    pub are_all_copying: AtomicBool,
    ration: Mutex<Ration>,
    /// Of the reads that wait for their ration.
    line: tokio::sync::Mutex<()>,
    turns_beside_copies: Semaphore,
    /// The copies under way. Each channel closes when its copy ends.
    copies: Mutex<HashMap<ObjectId, watch::Receiver<()>>>,
    copy_turns: Semaphore,
    missed_copy_turns: Semaphore,
    yielding_copy_turns: Semaphore,
    spare_copy_turns: Semaphore,
    /// How often the store has asked to slow down, and until when it is spared for that.
    throttles: Mutex<(u64, Instant)>,
}

/// Takes a load off the list when it ends, or when its last query gives up.
struct LoadGuard(Arc<Ranges>, (ObjectId, Range<u64>));

impl Ranges {
    pub fn new(store: IndexStore, cache: Arc<NodeCache>) -> Arc<Self> {
        Arc::new(Self {
            store,
            cache,
            loads: Mutex::default(),
            loading_kib: Semaphore::new(LOADING_KIB as usize),
            are_all_copying: AtomicBool::new(false),
            ration: Mutex::default(),
            line: tokio::sync::Mutex::default(),
            turns_beside_copies: Semaphore::new(LOADS_BESIDE_COPIES),
            copies: Mutex::default(),
            copy_turns: Semaphore::new(CHUNKS_AT_ONCE),
            missed_copy_turns: Semaphore::new(MISSED_CHUNKS_AT_ONCE),
            yielding_copy_turns: Semaphore::new(CHUNKS_AT_ONCE),
            spare_copy_turns: Semaphore::new(SPARE_CHUNKS_AT_ONCE),
            throttles: Mutex::new((0, Instant::now())),
        })
    }

    /// Whether reads that only save time would take nothing from copies, other queries or a busy store.
    pub fn is_at_ease(&self) -> bool {
        let (count, now) = (lakepin_lake::store_throttles(), Instant::now());
        let (known, spared_until) = &mut *self.throttles.lock();
        if std::mem::replace(known, count) != count {
            *spared_until = now + SPARED_FOR;
        }
        *spared_until <= now
            && self.loading_kib.available_permits() >= LOADING_KIB as usize / 4
            && self.copies.lock().is_empty()
    }

    /// Joins or starts the read of a range. Gives none if the disk holds it by the time its turn comes.
    pub async fn load(
        self: &Arc<Self>,
        reader: ReadPurpose,
        object: ObjectId,
        range: Range<u64>,
    ) -> LoadedRange {
        let key = (object, range);
        let load = {
            let mut loads = self.loads.lock();
            loads.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let load = LoadGuard(self.clone(), key.clone()).load(reader).boxed().shared();
                loads.extend(load.downgrade().map(|load| (key, load)));
                load
            })
        };
        load.await
    }

    /// Whether the disk has all of an object's blocks.
    pub fn has_copy(&self, object: ObjectRef) -> bool {
        self.cache.disk_bytes_of(object.id) >= object.header.offset
    }

    /// Copies to the disk cache what it lacks of some `ranges` of an object, in chunks that `read` gives.
    pub async fn copy<F: Future<Output = Result<Bytes>>>(
        &self,
        object: ObjectId,
        ranges: &[Range<u64>],
        (urgency, chunk_bytes): (Urgency, u64),
        read: impl Fn(Range<u64>) -> F + Copy,
    ) -> Result<()> {
        let (_under_way, copy) = watch::channel(());
        // A second copy of one object waits for the first, and then finds little to do.
        loop {
            let mut first =
                self.copies.lock().entry(object).or_insert_with(|| copy.clone()).clone();
            if first.same_channel(&copy) {
                break;
            }
            _ = first.changed().await;
        }
        scopeguard::defer! {
            self.copies.lock().retain(|_, other| !other.same_channel(&copy));
        }
        let turns = match urgency {
            Urgency::Missed => &self.missed_copy_turns,
            Urgency::Awaited => &self.copy_turns,
            Urgency::Later => &self.yielding_copy_turns,
            Urgency::Spare => &self.spare_copy_turns,
        };
        let chunks_of = |&Range { start, end }: &Range<u64>| {
            let starts = (start..end).step_by(chunk_bytes as usize);
            starts.map(move |start| start..end.min(start + chunk_bytes))
        };
        let chunks = stream::iter(Vec::from_iter(ranges.iter().flat_map(chunks_of)));
        let copy_chunk = |chunk: Range<u64>| async move {
            if !self.cache.holds(object, chunk.clone()) {
                let _turn = turns.acquire().await;
                let with_all = self.are_all_copying.load(Relaxed);
                if with_all || urgency == Urgency::Missed {
                    self.ration.lock().earn(chunk.end - chunk.start, with_all);
                }
                self.cache.warm(object, chunk.start, read(chunk).await?).await;
            }
            Result::Ok(())
        };
        chunks.map(Ok).try_for_each_concurrent(CHUNKS_OF_ONE_OBJECT, copy_chunk).await
    }

    /// Waits for the end of a copy of one of the objects of `wave`. False if none is under way.
    pub async fn await_copy(&self, wave: &Wave) -> bool {
        let under_way = {
            let copies = self.copies.lock();
            wave.iter().find_map(|(object, _)| copies.get(object)).cloned()
        };
        let Some(mut copy) = under_way else { return false };
        _ = copy.changed().await;
        true
    }

    /// Waits until a search may read a `range`, which counts for so many `bytes`, or need not. Only a copy that is
    /// under way earns a ration, so without one nothing waits.
    async fn await_ration(&self, object: ObjectId, range: &Range<u64>, bytes: u64) {
        let is_rationed = || {
            let is_missing = self.missed_copy_turns.available_permits() < MISSED_CHUNKS_AT_ONCE;
            let is_starting = self.are_all_copying.load(Relaxed) && !self.copies.lock().is_empty();
            (is_missing || is_starting) && !self.cache.is_disk_late()
        };
        let paid = async {
            let _first_in_line = self.line.lock().await;
            while is_rationed() && !self.ration.lock().take(bytes) {
                sleep(RATION_CHECK_EVERY).await;
            }
        };
        let copied = async {
            while !self.cache.holds(object, range.clone()) {
                sleep(COPY_CHECK_EVERY).await;
            }
        };
        if is_rationed() {
            tokio::select! {
                () = paid => {}
                () = copied => {}
            }
        }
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

impl LoadGuard {
    async fn load(self, reader: ReadPurpose) -> LoadedRange {
        let Self(ranges, (object, range)) = &self;
        let kib =
            ((range.end - range.start) >> 10).clamp(LEAST_LOAD_KIB.into(), LOADING_KIB.into());
        if matches!(reader, ReadPurpose::Search | ReadPurpose::Race(_)) {
            ranges.await_ration(*object, range, kib << 10).await;
        }
        let is_being_copied = ranges.copies.lock().contains_key(object);
        let _turn_beside_copy = match is_being_copied {
            true => Some(ranges.turns_beside_copies.acquire().await),
            false => None,
        };
        let _turn = match reader {
            ReadPurpose::Ahead => None,
            _ => Some(ranges.loading_kib.acquire_many(kib as u32).await),
        };
        if ranges.cache.holds(*object, range.clone()) {
            return Ok(None);
        }
        let send = || {
            let (ranges, object, range) = (ranges.clone(), *object, range.clone());
            async move { ranges.read(object, range).await }.boxed()
        };
        let bytes = match reader {
            ReadPurpose::Race(tries) => racing::quickest(tries, send).await?,
            _ => send().await?,
        };
        ranges.cache.keep_stored(*object, range.start, bytes.clone());
        Ok(Some(bytes))
    }
}

impl Drop for LoadGuard {
    fn drop(&mut self) {
        self.0.loads.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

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

        let blocks = 0..1000;
        let turn = ranges.missed_copy_turns.acquire_many(MISSED_CHUNKS_AT_ONCE as u32).await;
        let mut copy = pin!(ranges.copy(
            id,
            std::slice::from_ref(&blocks),
            (Urgency::Missed, 1000),
            |chunk| { ranges.read(id, chunk) }
        ));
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
