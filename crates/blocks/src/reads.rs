//! One query's view of the blocks: those at hand, and those to fetch in its next wave.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::future::ready;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};

use crate::format::{ObjectKind, parse_header_payload};
use crate::patience::{ITEM_STEPS, go_on};
use crate::{
    Block, Cache, CacheKey, Error, Joining, NoCache, ObjectId, ObjectRef, Result, Wave, Weight,
};

/// A read from the page cache costs as much as copying this much more.
const READ_COST_BYTES: u64 = 8 << 10;
/// No more hints wait to be weighed, which bounds their memory.
const MOST_HINTS: usize = 4096;
/// A read of the disk costs more than asking the page cache so many times in vain.
const TRIES_A_READ: usize = 4;

/// Hands out the blocks that need no wait, and remembers the others for the next wave.
///
/// What a wave fetched stays at hand for as long as this value lives, whatever the cache does, so
/// every wave makes progress.
pub struct Reads {
    cache: Arc<dyn Cache>,
    fetched: RwLock<BTreeMap<CacheKey, Bytes>>,
    wanted: Mutex<Vec<(ObjectId, Block)>>,
    /// The disk mostly has all that is missed, and then nobody need ask whether it has these.
    hinted: Mutex<Vec<(ObjectId, Block)>>,
    /// The missed blocks that the disk holds.
    on_disk: Mutex<Vec<(ObjectId, Block)>>,
    /// Those that waves of the disk have brought.
    bytes_from_disk: AtomicUsize,
    /// How many more hints for the disk may be sought in the page cache in vain. Each that is found there earns more.
    tries_left: AtomicUsize,
    damaged: OnceLock<ObjectId>,
}

impl Reads {
    /// Starts with only what `cache` holds.
    pub fn new(cache: Arc<dyn Cache>) -> Self {
        Self {
            cache,
            fetched: RwLock::default(),
            wanted: Mutex::default(),
            hinted: Mutex::default(),
            on_disk: Mutex::default(),
            bytes_from_disk: AtomicUsize::new(0),
            tries_left: AtomicUsize::new(TRIES_A_READ),
            damaged: OnceLock::new(),
        }
    }

    /// Starts with whole `objects` at hand, and no cache.
    pub fn of_objects(objects: impl IntoIterator<Item = (ObjectId, Bytes)>) -> Self {
        let reads = Self::new(Arc::new(NoCache));
        for (object, bytes) in objects {
            reads.supply(object, 0, bytes);
        }
        reads
    }

    /// A block's verified payload, from a wave or the disk. It is not kept in memory, and has no
    /// particular alignment.
    pub fn bytes(&self, object: ObjectId, block: Block) -> Result<Bytes> {
        let mut stored = self.stored(object, block)?;
        stored.truncate(stored.len() - Block::OVERHEAD as usize);
        Ok(stored)
    }

    /// The same with its checksum, as another node's [`Reads::supply`] takes it.
    pub fn stored(&self, object: ObjectId, block: Block) -> Result<Bytes> {
        go_on(ITEM_STEPS)?;
        let verified = |stored: Bytes| block.check(object, &stored).map(|()| stored);
        if let Some(stored) = self.fetched(object, block.range()) {
            return verified(stored).inspect_err(|_| self.blame(object));
        }
        if let Some(stored) = self.ready(object, block) {
            return Ok(stored);
        }
        let is_held = self.cache.holds(object, block.range());
        if is_held { &self.on_disk } else { &self.wanted }.lock().push((object, block));
        Err(Error::Pending)
    }

    /// A block with its checksum, if the disk has it ready and sound.
    fn ready(&self, object: ObjectId, block: Block) -> Option<Bytes> {
        let stored = self.cache.stored(object, block.range())?;
        let checked = block.check(object, &stored);
        checked.inspect_err(|_| self.cache.forget_stored(object, block.range())).ok()?;
        Some(stored)
    }

    /// [`Reads::bytes`] of each of some ascending `blocks`. If they lie close, one read gets them all.
    pub fn each(&self, object: ObjectId, blocks: &[Block]) -> impl Iterator<Item = Result<Bytes>> {
        let start = blocks.first().map_or(0, |first| first.offset);
        let end = blocks.last().map_or(0, |last| last.range().end);
        let worthwhile = blocks.iter().map(|block| u64::from(block.len) + READ_COST_BYTES).sum();
        let is_close = blocks.len() > 1 && end - start + READ_COST_BYTES <= worthwhile;
        let is_joined = is_close && self.fetched(object, blocks[0].range()).is_none();
        let joined = is_joined.then(|| self.cache.stored(object, start..end)).flatten();
        blocks.iter().map(move |&block| {
            let within = (block.offset - start) as usize..(block.range().end - start) as usize;
            let read = joined.as_ref().and_then(|all| block.verify(object, all.slice(within)).ok());
            read.map_or_else(|| self.bytes(object, block), Ok)
        })
    }

    /// A block as `decode` makes it, kept in memory for later queries.
    pub fn decoded<T: Weight>(
        &self,
        object: ObjectId,
        block: Block,
        decode: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<Arc<T>> {
        self.kept((object, block.offset), || decode(&self.bytes(object, block)?))
    }

    /// What `compute` makes of `inputs`, kept in memory for later queries. No input can be left out
    /// of the key, because a `compute` that captures anything does not compile.
    pub fn memo<I: Hash, T: Weight, F>(&self, inputs: I, compute: F) -> Result<Arc<T>>
    where
        F: FnOnce(&Self, I) -> Result<T> + 'static,
    {
        const { assert!(size_of::<F>() == 0, "pass all that `compute` needs as its inputs") };
        self.kept((ObjectId::derived((TypeId::of::<F>(), &inputs)), 0), || compute(self, inputs))
    }

    /// The value that memory has under `key`, or else what `make` gives, which is then kept there.
    pub fn kept<T: Weight>(
        &self,
        key: CacheKey,
        make: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        go_on(ITEM_STEPS)?;
        if let Some(value) = self.cache.value(key).and_then(|value| value.downcast().ok()) {
            return Ok(value);
        }
        let value = Arc::new(make()?);
        self.cache.keep_value(key, value.clone(), size_of::<T>() + value.weight());
        Ok(value)
    }

    /// The cache, for values that change their weight while they are kept.
    pub fn cache(&self) -> &dyn Cache {
        &*self.cache
    }

    /// Notes that what the store has of an `object` is damaged.
    pub fn blame(&self, object: ObjectId) {
        _ = self.damaged.set(object);
    }

    /// An object's header.
    pub fn header<T: ObjectKind>(&self, object: ObjectRef) -> Result<T> {
        parse_header_payload(&self.bytes(object.id, object.header)?)
    }

    /// Adds a block to the next wave, should there be one, because a later step may need it. A hint
    /// may span several adjacent blocks.
    pub fn hint(&self, object: ObjectId, block: Block) {
        let mut hinted = self.hinted.lock();
        hinted.push((object, block));
        if hinted.len() >= MOST_HINTS {
            drop(hinted);
            self.weigh_hints();
        }
    }

    /// Keeps those of the hints that the disk lacks.
    fn weigh_hints(&self) {
        let mut hinted = std::mem::take(&mut *self.hinted.lock());
        hinted.retain(|(object, block)| !self.cache.holds(*object, block.range()));
        self.wanted.lock().append(&mut hinted);
    }

    /// Has a block at hand after the disk's next wave, if one is due, and tells whether it took that on.
    ///
    /// Most waves pass the page cache by, so what that has is read at once.
    pub fn hint_disk(&self, object: ObjectId, block: Block) -> bool {
        if !self.awaits_disk() || self.fetched(object, block.range()).is_some() {
            return false;
        }
        if self.tries_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
            && let Some(stored) = self.ready(object, block)
        {
            self.tries_left.fetch_add(TRIES_A_READ, Relaxed);
            self.bytes_from_disk.fetch_add(stored.len(), Relaxed);
            self.supply(object, block.offset, stored);
            return true;
        }
        let is_held = self.cache.holds(object, block.range());
        self.on_disk.lock().extend(is_held.then_some((object, block)));
        is_held
    }

    /// The ranges to fetch after a computation returned [`Error::Pending`]: what was missed or
    /// hinted and is not at hand, with near ranges joined.
    pub fn take_wave(&self) -> Wave {
        self.take_wave_beside(&[])
    }

    /// The same without the blocks that a wave which is `under_way` will bring.
    pub fn take_wave_beside(&self, under_way: &[(ObjectId, Range<u64>)]) -> Wave {
        let mut wanted = self.take_wanted();
        wanted.retain(|&(object, block)| {
            let after =
                under_way.partition_point(|it| (it.0, it.1.start) <= (object, block.offset));
            under_way[..after]
                .last()
                .is_none_or(|it| it.0 != object || it.1.end < block.range().end)
        });
        let requests = |blocks: &[(ObjectId, Block)]| {
            let (object, ranges) = (blocks[0].0, blocks.iter().map(|(_, block)| block.range()));
            Joining::PROMPT.join(ranges.collect()).into_iter().map(move |range| (object, range))
        };
        wanted.chunk_by(|a, b| a.0 == b.0).flat_map(requests).collect()
    }

    /// The same as single blocks, each once and in order.
    pub fn take_wanted(&self) -> Vec<(ObjectId, Block)> {
        self.weigh_hints();
        let mut wanted = std::mem::take(&mut *self.wanted.lock());
        wanted.append(&mut self.on_disk.lock());
        wanted.retain(|(object, block)| self.fetched(*object, block.range()).is_none());
        each_once(&mut wanted);
        wanted
    }

    /// Whether the disk holds any of the missed blocks.
    pub fn awaits_disk(&self) -> bool {
        !self.on_disk.lock().is_empty()
    }

    /// What it will hold from the disk after the next [`Self::read_disk`].
    pub fn disk_bytes(&self) -> usize {
        self.bytes_from_disk.load(Relaxed) + each_once(&mut self.on_disk.lock())
    }

    /// Has the disk read the missed blocks that it holds, and tells whether there were any.
    pub async fn read_disk(&self) -> bool {
        let mut blocks = std::mem::take(&mut *self.on_disk.lock());
        if blocks.is_empty() {
            return false;
        }
        self.bytes_from_disk.fetch_add(each_once(&mut blocks), Relaxed);
        let wave = blocks.iter().map(|(object, block)| (*object, block.range())).collect();
        let read = self.cache.read_stored(wave).await;
        for ((object, block), stored) in blocks.into_iter().zip(read) {
            match stored.filter(|stored| block.check(object, stored).is_ok()) {
                Some(stored) => self.supply(object, block.offset, stored),
                None => self.cache.forget_stored(object, block.range()),
            }
        }
        true
    }

    /// Alternates between `compute` and `fetch`, which supplies a wave, until nothing is missed. The
    /// disk goes first, so `fetch` gets the same waves however much of it the page cache has.
    pub async fn run<T, E, C, F>(
        &self,
        mut compute: impl FnMut() -> C,
        mut fetch: impl FnMut(Wave) -> F,
    ) -> std::result::Result<T, E>
    where
        C: Future<Output = Result<T>>,
        F: Future<Output = std::result::Result<(), E>>,
        E: From<Error>,
    {
        loop {
            match compute().await {
                Err(Error::Pending) => {}
                done => return Ok(done?),
            }
            if !self.read_disk().await {
                fetch(self.take_wave()).await?;
            }
        }
    }

    /// Hands over the `bytes` that were fetched from `offset` of `object`.
    pub fn supply(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        let end = offset + bytes.len() as u64;
        if self.fetched(object, offset..end).is_some() {
            return;
        }
        // With no range inside another, only the nearest start can cover a wanted range.
        let mut fetched = self.fetched.write();
        let covered = |(_, start): &CacheKey, old: &mut Bytes| start + old.len() as u64 <= end;
        fetched.extract_if((object, offset)..(object, end), covered).for_each(drop);
        fetched.insert((object, offset), bytes);
    }

    /// Takes over all that `other` has fetched.
    pub fn absorb(&self, other: Self) {
        self.bytes_from_disk.fetch_add(other.bytes_from_disk.into_inner(), Relaxed);
        for ((object, offset), bytes) in other.fetched.into_inner() {
            self.supply(object, offset, bytes);
        }
    }

    /// An object whose fetched bytes failed their checksum.
    pub fn damaged(&self) -> Option<ObjectId> {
        self.damaged.get().copied()
    }

    fn fetched(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let fetched = self.fetched.read();
        let nearest = fetched.range(..=(object, range.start)).next_back();
        let (&(_, start), bytes) = nearest.filter(|((of, _), _)| *of == object)?;
        let within = (range.start - start) as usize..(range.end - start) as usize;
        (within.end <= bytes.len()).then(|| bytes.slice(within))
    }
}

/// Puts `blocks` in order without repeats, and gives their length.
fn each_once(blocks: &mut Vec<(ObjectId, Block)>) -> usize {
    blocks.sort_unstable_by_key(|(object, block)| (*object, block.offset));
    blocks.dedup();
    blocks.iter().map(|(_, block)| block.len as usize).sum()
}

/// An input of [`Reads::memo`] that was read from an immutable object: where it is stored, and the
/// value. Only the place is hashed.
#[derive(Clone, Copy)]
pub struct StoredInput<P, T>(pub P, pub T);

impl<P: Hash, T> Hash for StoredInput<P, T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

/// Collects `steps` like `collect` does, but runs them all even when one is pending, so that all
/// their misses share a wave.
pub fn all<T>(steps: impl IntoIterator<Item = Result<T>>) -> Result<Vec<T>> {
    let steps = steps.into_iter();
    let mut values = Vec::with_capacity(steps.size_hint().0);
    let mut pending = false;
    for step in steps {
        match step {
            Ok(value) => values.push(value),
            Err(Error::Pending) => pending = true,
            Err(error) => return Err(error),
        }
    }
    if pending { Err(Error::Pending) } else { Ok(values) }
}

/// Runs `compute` with nothing cached, against a store that holds `objects`. Returns its result and
/// the number of dependent waves that it took.
pub fn run_in_memory<T>(
    objects: &[(ObjectId, Bytes)],
    mut compute: impl FnMut(&Reads) -> Result<T>,
) -> Result<(T, usize)> {
    let (reads, mut waves) = (Reads::new(Arc::new(NoCache)), 0);
    let supply = |(object, range): (ObjectId, Range<u64>)| {
        let (_, bytes) = objects
            .iter()
            .find(|(id, bytes)| *id == object && range.end <= bytes.len() as u64)
            .ok_or_else(|| Error::Corrupt(format!("{object} has no bytes {range:?}")))?;
        reads.supply(object, range.start, bytes.slice(range.start as usize..range.end as usize));
        Result::Ok(())
    };
    let fetch = |wave: Wave| {
        waves += 1;
        ready(wave.into_iter().try_for_each(supply))
    };
    let value = reads.run(|| ready(compute(&reads)), fetch).now_or_never();
    Ok((value.expect("nothing here waits")?, waves))
}
