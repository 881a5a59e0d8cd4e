//! What a node keeps between queries.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::RwLock;

use crate::ObjectId;

/// Ranges to fetch side by side, in the order of their objects.
pub type Wave = Vec<(ObjectId, Range<u64>)>;

/// Names a value in memory: an object, or something derived from objects, and a place in it.
pub type CacheKey = (ObjectId, u64);

/// A memory tier of decoded values over a disk tier of stored bytes. Either may forget anything at
/// any time, and no method holds up its thread for the network or the disk.
pub trait Cache: Send + Sync {
    /// The value kept in memory under `key`.
    fn value(&self, key: CacheKey) -> Option<Arc<dyn Any + Send + Sync>>;

    /// Keeps a `value` that takes `bytes` of memory.
    fn keep_value(&self, key: CacheKey, value: Arc<dyn Any + Send + Sync>, bytes: usize);

    /// A range of an object, if the disk holds all of it and has it ready. The caller verifies it.
    fn stored(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes>;

    /// Reads ranges that the disk holds but did not have ready, all together.
    fn read_stored(&self, wave: Wave) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        Box::pin(std::future::ready(vec![None; wave.len()]))
    }

    /// Whether the disk has a range, ready or not. It only saves reads, so it may say no.
    fn holds(&self, _object: ObjectId, _range: Range<u64>) -> bool {
        false
    }

    /// Whether the disk would have to evict, or could not keep anything at all.
    fn is_full(&self) -> bool {
        false
    }

    /// Keeps `bytes` on disk as the part of `object` that starts at `offset`.
    fn keep_stored(&self, object: ObjectId, offset: u64, bytes: Bytes);

    /// Drops what the disk holds of `range`, which failed its checksum.
    fn forget_stored(&self, object: ObjectId, range: Range<u64>);
}

/// The cache that keeps nothing.
pub struct NoCache;

impl Cache for NoCache {
    fn value(&self, _: CacheKey) -> Option<Arc<dyn Any + Send + Sync>> {
        None
    }

    fn keep_value(&self, _: CacheKey, _: Arc<dyn Any + Send + Sync>, _: usize) {}

    fn stored(&self, _: ObjectId, _: Range<u64>) -> Option<Bytes> {
        None
    }

    fn keep_stored(&self, _: ObjectId, _: u64, _: Bytes) {}

    fn forget_stored(&self, _: ObjectId, _: Range<u64>) {}
}

/// Both tiers without a limit, for tests and benchmarks. Its disk is a copy from memory, and holds
/// only objects that were kept from their start, and in order.
#[derive(Default)]
pub struct UnboundedCache {
    /// The values, each with its weight.
    pub memory: RwLock<foldhash::HashMap<CacheKey, (CachedValue, usize)>>,
    /// The objects.
    pub disk: RwLock<foldhash::HashMap<ObjectId, Bytes>>,
    /// What it says of its disk.
    pub is_full: bool,
    /// Whether its disk has nothing ready.
    pub is_slow: bool,
}

type CachedValue = Arc<dyn Any + Send + Sync>;

impl UnboundedCache {
    /// The memory that its values take, in bytes.
    pub fn weight(&self) -> usize {
        self.memory.read().values().map(|(_, bytes)| bytes).sum()
    }

    fn copy(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let range = range.start as usize..range.end as usize;
        self.disk.read().get(&object)?.get(range).map(Bytes::copy_from_slice)
    }
}

impl Cache for UnboundedCache {
    fn value(&self, key: CacheKey) -> Option<CachedValue> {
        self.memory.read().get(&key).map(|(value, _)| value.clone())
    }

    fn keep_value(&self, key: CacheKey, value: CachedValue, bytes: usize) {
        self.memory.write().insert(key, (value, bytes));
    }

    fn stored(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        self.copy(object, range).filter(|_| !self.is_slow)
    }

    fn read_stored(&self, wave: Wave) -> BoxFuture<'_, Vec<Option<Bytes>>> {
        Box::pin(async move { wave.into_iter().map(|(id, range)| self.copy(id, range)).collect() })
    }

    fn holds(&self, object: ObjectId, range: Range<u64>) -> bool {
        self.disk.read().get(&object).is_some_and(|bytes| range.end <= bytes.len() as u64)
    }

    fn is_full(&self) -> bool {
        self.is_full
    }

    fn keep_stored(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        let mut disk = self.disk.write();
        if offset == 0 {
            disk.insert(object, bytes);
        } else if let Some(kept) = disk.get_mut(&object).filter(|it| it.len() as u64 == offset) {
            *kept = [&kept[..], &bytes].concat().into();
        }
    }

    fn forget_stored(&self, object: ObjectId, _: Range<u64>) {
        self.disk.write().remove(&object);
    }
}

/// A value that the memory tier can hold.
pub trait Weight: Any + Send + Sync {
    /// The memory that it keeps alive, in bytes.
    fn weight(&self) -> usize;
}

impl<T: Weight> Weight for Option<T> {
    fn weight(&self) -> usize {
        self.as_ref().map_or(0, T::weight)
    }
}

impl<T: Weight> Weight for Arc<T> {
    fn weight(&self) -> usize {
        size_of::<T>() + T::weight(self)
    }
}

impl<T: Copy + Any + Send + Sync> Weight for Vec<T> {
    fn weight(&self) -> usize {
        self.capacity() * size_of::<T>()
    }
}
