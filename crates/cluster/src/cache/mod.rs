//! A node's caches: decoded values in memory, over ranges of objects on disk.

#[cfg(target_os = "linux")]
mod direct;
mod disk;
#[cfg(not(target_os = "linux"))]
mod elsewhere;
mod extents;
mod file;
mod holes;
mod list;
#[cfg(target_os = "linux")]
mod page_cache;
mod reading;
mod watchdog;
mod writer;

use std::any::Any;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use foldhash::fast::RandomState;
use futures::future::BoxFuture;
use lakepin_blocks::{Cache, CacheKey, ObjectId, Wave, heap};
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{Lifecycle, OptionsBuilder, Weighter};

use disk::Disk;
#[cfg(not(target_os = "linux"))]
use elsewhere::{DirectFile, PageCache};
#[cfg(target_os = "linux")]
use {direct::DirectFile, page_cache::PageCache};

/// A value must fit its shard, so shards are no smaller than this before any is set aside.
const MIN_SHARD_BYTES: u64 = 64 << 20;
const MAX_SHARDS: u64 = 32;
/// An entry's key, links and counts, its share of the table, and the allocator's rounding.
const ENTRY_OVERHEAD_BYTES: u64 = 160;

type CachedAny = Arc<dyn Any + Send + Sync>;
type Kept = (CachedAny, usize);
type Memory = quick_cache::sync::Cache<CacheKey, Kept, ByBytes, RandomState, HandingBack>;

#[derive(Clone)]
struct ByBytes;

impl Weighter<CacheKey, Kept> for ByBytes {
    fn weight(&self, _: &CacheKey, (_, bytes): &Kept) -> u64 {
        *bytes as u64 + ENTRY_OVERHEAD_BYTES
    }
}

/// Hands each value that leaves to the thread that has pushed it out. That frees it, or else pays
/// for it, so a search cannot hold more than the cache by passing it through there.
#[derive(Clone, Default)]
struct HandingBack(DefaultLifecycle<CacheKey, Kept>);

impl Lifecycle<CacheKey, Kept> for HandingBack {
    type RequestState =
        <DefaultLifecycle<CacheKey, Kept> as Lifecycle<CacheKey, Kept>>::RequestState;

    fn on_evict(&self, state: &mut Self::RequestState, key: CacheKey, kept: Kept) {
        heap::note_taken(ByBytes.weight(&key, &kept) as usize);
        self.0.on_evict(state, key, kept);
    }
}

/// What the caches hold, and how often they were of use.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CacheStats {
    /// The weight of the values in memory, and what is set aside.
    pub memory_bytes: u64,
    /// Look-ups that found a value.
    pub memory_hits: u64,
    /// Look-ups that found none.
    pub memory_misses: u64,
    /// The bytes of objects on disk.
    pub disk_bytes: u64,
    /// Ranges that were read from disk.
    pub disk_hits: u64,
    /// Ranges that the disk did not hold.
    pub disk_misses: u64,
    /// Bytes that were not kept because the disk was behind or failed.
    pub disk_dropped_bytes: u64,
}

/// The [`Cache`] of a query node. Trouble with the disk only ever makes it miss.
pub struct NodeCache {
    memory: Memory,
    /// With what is set aside.
    memory_bytes: u64,
    disk: Option<Disk>,
}

impl NodeCache {
    /// Opens caches of these sizes, where 0 turns one off. The disk cache is one file in `dir`, and
    /// starts with what the last process left there. With no `dir` it is a temporary file.
    ///
    /// Some blocks are never kept decoded. So where there is no disk, half of the memory stands in
    /// for it, on systems that can keep a file in memory.
    pub fn open(dir: Option<&Path>, mut memory_bytes: u64, disk_bytes: u64) -> Self {
        let mut disk = None;
        if disk_bytes > 0 {
            let opened = file::in_dir(dir).and_then(|file| Disk::open(file, disk_bytes));
            let warn = |error: &_| tracing::warn!(?dir, %error, "running with no disk cache");
            disk = opened.inspect_err(warn).ok();
        }
        if disk.is_none() && memory_bytes > 0 {
            disk = file::in_memory().and_then(|file| Disk::open(file, memory_bytes / 2)).ok();
            memory_bytes -= disk.as_ref().map_or(0, |_| memory_bytes / 2);
        }
        let shards = 1 << (memory_bytes / MIN_SHARD_BYTES).clamp(1, MAX_SHARDS).ilog2();
        let options = OptionsBuilder::new()
            .shards(shards)
            .weight_capacity(memory_bytes)
            .estimated_items_capacity((memory_bytes >> 14) as usize)
            .build()
            .expect("the capacities are set");
        let memory =
            Memory::with_options(options, ByBytes, RandomState::default(), HandingBack::default());
        Self { memory, memory_bytes, disk }
    }

    /// Like [`Cache::keep_stored`], but waits for the disk instead of dropping `bytes` when it is
    /// behind. Returns once they are written.
    pub async fn warm(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        if let Some(disk) = &self.disk {
            disk.write(object, offset, bytes).await;
        }
    }

    /// Whether some call of [`Self::warm`] is waiting for a disk that hangs or is very slow.
    pub fn is_disk_late(&self) -> bool {
        self.disk.as_ref().is_some_and(Disk::is_late)
    }

    /// Keeps the disk from evicting `objects`, even for another that finds no room. It
    /// replaces what `claimant` asked for before.
    pub fn protect(&self, claimant: ObjectId, objects: impl IntoIterator<Item = ObjectId>) {
        if let Some(disk) = &self.disk {
            disk.protect(claimant, objects.into_iter().collect());
        }
    }

    /// Frees all that is kept under the names of `objects`, which no version needs any more.
    pub fn forget_objects(&self, objects: impl IntoIterator<Item = ObjectId>) {
        let forget = |object: &ObjectId| self.forget_stored(*object, 0..u64::MAX);
        self.forget_values(objects.into_iter().inspect(forget));
    }

    /// Frees the disk of what lies wholly within a `range` of `object`.
    pub fn forget_within(&self, object: ObjectId, range: Range<u64>) {
        if let Some(disk) = &self.disk {
            disk.forget_within(object, range);
        }
    }

    /// Frees the memory that is kept under the names of `objects`, and leaves them on the disk.
    pub fn forget_values(&self, objects: impl IntoIterator<Item = ObjectId>) {
        let objects: HashSet<ObjectId> = objects.into_iter().collect();
        if !objects.is_empty() {
            self.memory.retain(|(object, _), _| !objects.contains(object));
        }
    }

    /// The size of the memory tier.
    pub fn memory_capacity(&self) -> u64 {
        self.memory_bytes
    }

    /// Makes the memory tier do without `bytes`, which the caller holds itself.
    pub fn set_aside(&self, bytes: u64) {
        self.memory.set_capacity(self.memory_bytes.saturating_sub(bytes));
    }

    /// The bytes of objects that the disk can hold. 0 if it is off or unusable, and less while it
    /// refuses writes.
    pub fn disk_capacity(&self) -> u64 {
        self.disk.as_ref().map_or(0, Disk::capacity)
    }

    /// The bytes that the disk can take before it evicts.
    pub fn free_disk_bytes(&self) -> u64 {
        self.disk.as_ref().map_or(0, Disk::free_bytes)
    }

    /// Grows whenever the disk drops anything.
    pub fn disk_losses(&self) -> u64 {
        self.disk.as_ref().map_or(0, Disk::losses)
    }

    /// How much of `object` is on the disk.
    pub fn disk_bytes_of(&self, object: ObjectId) -> u64 {
        self.disk.as_ref().map_or(0, |disk| disk.held(object).bytes)
    }

    /// How much of the disk that takes, which is whole pages.
    pub fn disk_room_of(&self, object: ObjectId) -> u64 {
        self.disk.as_ref().map_or(0, |disk| disk.held(object).room)
    }

    /// How much of the disk so many `bytes` would take.
    pub fn room_for(bytes: u64) -> u64 {
        bytes.next_multiple_of(extents::PAGE_BYTES)
    }

    /// The current figures.
    pub fn stats(&self) -> CacheStats {
        CacheStats {
            memory_bytes: self.memory.weight()
                + self.memory_bytes.saturating_sub(self.memory.capacity()),
            memory_hits: self.memory.hits(),
            memory_misses: self.memory.misses(),
            ..self.disk.as_ref().map(Disk::stats).unwrap_or_default()
        }
    }

    /// Finishes the writes that wait, and stops writing.
    pub async fn close(&self) {
        if let Some(disk) = &self.disk {
            disk.close().await;
        }
    }
}

impl Cache for NodeCache {
    fn holds(&self, object: ObjectId, range: Range<u64>) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.holds(object, range))
    }

    fn is_full(&self) -> bool {
        // An eviction leaves a little free.
        self.free_disk_bytes() <= self.disk_capacity() / 64
    }

    fn value(&self, key: CacheKey) -> Option<CachedAny> {
        self.memory.get(&key).map(|(value, _)| value)
    }

    fn keep_value(&self, key: CacheKey, value: CachedAny, bytes: usize) {
        let kept = (value, bytes);
        heap::note_given(ByBytes.weight(&key, &kept) as usize);
        self.memory.insert(key, kept);
    }

    fn stored(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.disk.as_ref()?.read_at_once(object, range)
    }

    fn read_stored(&self, wave: Wave) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        Box::pin(async move {
            let Some(disk) = &self.disk else { return vec![None; wave.len()] };
            disk.read_together(wave).await
        })
    }

    fn keep_stored(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        if let Some(disk) = &self.disk {
            disk.write_unless_behind(object, offset, bytes);
        }
    }

    fn forget_stored(&self, object: ObjectId, range: Range<u64>) {
        if let Some(disk) = &self.disk {
            disk.forget(object, range);
        }
    }
}
