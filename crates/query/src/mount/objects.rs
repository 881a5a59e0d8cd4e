//! One table's index objects on a node. Their parsed headers are shared between versions.

use std::any::Any;
use std::cmp::Reverse;
use std::future::ready;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Reads, Wave};
use lakepin_cluster::NodeCache;
use lakepin_lake::Storage;
use lakepin_pages::racing::tries_for;
use lakepin_serving::spread::Spread;
use lakepin_version::{IndexStore, Root};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::LowestAddresses;
use super::cleared::Cleared;
use super::differences::RecentRoots;
use super::first_blocks::FirstBlocks;
use super::kind::LatestPlacements;
use super::mounts::Mounts;
use super::ranges::{Ranges, ReadPurpose};
use super::store_health::StoreHealth;
use crate::api::ErrorCode;
use crate::calls::Peers;
use crate::failure::{Failure, Result};
use crate::protocol::{Call, Relayed};

/// An object that was relayed is kept this long, for the nodes that ask later.
const RELAYED_KEPT: Duration = Duration::from_secs(30);
const RELAY_WAIT: Duration = Duration::from_secs(2);
const LARGEST_RELAYED_BYTES: u64 = 64 << 20;

type ParsedObject<T> = lakepin_blocks::Result<T>;
type Parse<T> = fn(&Reads, ObjectRef) -> ParsedObject<T>;
type CachedObject = (Instant, Arc<OnceCell<Bytes>>);

pub struct Objects {
    pub table: Arc<str>,
    data_files: Storage,
    pub ranges: Arc<Ranges>,
    pub peers: Peers,
    pub mounts: Arc<Mounts>,
    pub first_blocks: FirstBlocks,
    pub store_health: StoreHealth,
    pub(super) cleared: Cleared,
    pub(super) latest_placements: LatestPlacements,
    /// That of the version that needed one last.
    pub(super) spread: Mutex<Option<Arc<Spread>>>,
    /// Those of the version that needed them last.
    pub(super) lowest_addresses: Mutex<Arc<LowestAddresses>>,
    /// The headers that are held elsewhere, and that others may share.
    opened: Mutex<HashMap<ObjectId, Weak<dyn Any + Send + Sync>>>,
    relayed: Mutex<HashMap<ObjectRef, CachedObject>>,
    roots: RecentRoots,
    /// The objects that were found lost or corrupt, and that the indexers have yet to be told of.
    pub damaged: watch::Sender<HashSet<ObjectId>>,
}

impl Objects {
    pub fn new(
        table: Arc<str>,
        store: IndexStore,
        data_files: Storage,
        cache: Arc<NodeCache>,
        peers: Peers,
    ) -> Arc<Self> {
        Arc::new(Self {
            table,
            data_files,
            ranges: Ranges::new(store, cache),
            peers,
            mounts: Arc::default(),
            first_blocks: FirstBlocks::default(),
            store_health: StoreHealth::default(),
            cleared: Cleared::default(),
            latest_placements: LatestPlacements::default(),
            spread: Mutex::default(),
            lowest_addresses: Mutex::default(),
            opened: Mutex::default(),
            relayed: Mutex::default(),
            roots: RecentRoots::default(),
            damaged: watch::Sender::default(),
        })
    }

    pub fn store(&self) -> &IndexStore {
        &self.ranges.store
    }

    pub fn data_files(&self) -> &Storage {
        &self.data_files
    }

    /// Fetches the ranges of `wave` side by side, for `reads` and for the disk cache. Tells `arrived`
    /// of each object as soon as it has all of its ranges.
    pub async fn fetch_wave(
        self: &Arc<Self>,
        reads: &Reads,
        wave: Wave,
        arrived: impl Fn(ObjectId),
    ) -> Result<()> {
        let reader = match tries_for(wave.iter().map(|(_, range)| range)) {
            tries @ 2.. if self.ranges.is_at_ease() => ReadPurpose::Race(tries),
            _ => ReadPurpose::Search,
        };
        self.fetch(reader, reads, wave, arrived).await
    }

    /// The same for a `wave` that nobody waits for yet.
    pub async fn fetch_ahead(self: &Arc<Self>, reads: &Reads, wave: Wave) -> Result<()> {
        self.fetch(ReadPurpose::Ahead, reads, wave, drop).await
    }

    /// A range of an object that stays in memory, and so need not be on the disk.
    pub(super) async fn read_to_mount(&self, object: ObjectId, range: Range<u64>) -> Result<Bytes> {
        let read = self.store_health.observe(self.ranges.read(object, range)).await;
        read.inspect_err(|failure| self.note_loss(object, failure))
    }

    async fn fetch(
        self: &Arc<Self>,
        reader: ReadPurpose,
        reads: &Reads,
        mut wave: Wave,
        arrived: impl Fn(ObjectId),
    ) -> Result<()> {
        // Long reads go first, so that they end with the others.
        wave.sort_by_key(|(_, range)| Reverse(range.end - range.start));
        // Thousands of requests take too long to send and to receive on one thread.
        let (mut loads, mut awaited) = (JoinSet::new(), HashMap::<_, usize>::default());
        for (object, range) in wave {
            let ranges = self.ranges.clone();
            loads.spawn(
                async move { (object, range.start, ranges.load(reader, object, range).await) },
            );
            *awaited.entry(object).or_default() += 1;
        }
        while let Some(loaded) = loads.join_next().await {
            let (object, offset, bytes) =
                loaded.map_err(|error| ErrorCode::Internal.because(error))?;
            let bytes = bytes.inspect_err(|failure| self.note_loss(object, failure))?;
            bytes.into_iter().for_each(|bytes| reads.supply(object, offset, bytes));
            let left = awaited.entry(object).or_default();
            *left -= 1;
            if *left == 0 {
                arrived(object);
            }
        }
        Ok(())
    }

    /// An object as `parse` makes it, shared with whoever else holds it.
    pub async fn open<T: Any + Send + Sync>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        self.shared(object, self.parse(object, parse)).await
    }

    /// The same for one that is read nearly whole, so that its blocks count as a search's do.
    pub async fn open_large<T: Any + Send + Sync>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        let reads = Reads::new(self.ranges.cache.clone());
        self.shared(object, self.parse_from(ReadPurpose::Search, reads, object, parse)).await
    }

    /// An object as `parse` makes it.
    pub async fn parse<T>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: impl Fn(&Reads, ObjectRef) -> ParsedObject<T>,
    ) -> Result<T> {
        self.parse_from(ReadPurpose::Mount, Reads::new(self.ranges.cache.clone()), object, parse)
            .await
    }

    /// Opens a small object that every node needs. Only the table's watchers read it from the store.
    pub async fn open_relayed<T: Any + Send + Sync>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        match self.opened(object.id) {
            Some(opened) => Ok(opened),
            None => self.shared(object, Box::pin(self.parse_relayed(object, parse, None))).await,
        }
    }

    /// The same for a root, which comes as its difference from the last one.
    pub async fn open_root(self: &Arc<Self>, object: ObjectRef) -> Result<Arc<Root>> {
        self.shared(object, Box::pin(self.parse_relayed(object, Root::open, Some(&self.roots))))
            .await
    }

    async fn parse_relayed<T>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: Parse<T>,
        roots: Option<&RecentRoots>,
    ) -> Result<T> {
        let (base, base_bytes) = roots.and_then(RecentRoots::latest).unzip();
        let (cluster, call) =
            (&self.peers.cluster, Call::Relay { table: self.table.clone(), object, base });
        let parse = |bytes: Bytes| async move {
            let reads = Reads::of_objects([(object.id, bytes.clone())]);
            let parsed = self.parse_from(ReadPurpose::Mount, reads, object, parse).await?;
            roots.inspect(|roots| roots.keep(object, bytes));
            Ok(parsed)
        };
        let watchers = match self.store_health.is_cut_off() {
            true => self.peers.other_watchers(&self.table),
            false => self.peers.watchers(&self.table),
        };
        // If all are silent they may only be busy, and every node would turn to the store at once.
        for &watcher in &watchers {
            let relayed = tokio::select! {
                biased;
                () = cluster.suspected(watcher), if watchers.last() != Some(&watcher) => continue,
                relayed = timeout(RELAY_WAIT, self.peers.call(watcher, &call)) => relayed,
            };
            if let Ok(Ok(relayed)) = relayed
                && let Some(bytes) =
                    Relayed::restore(relayed, object, base_bytes.as_deref().unwrap_or_default())
                && let Ok(parsed) = parse(bytes).await
            {
                return Ok(parsed);
            }
        }
        parse(self.whole(object).await?).await
    }

    /// A small object for a peer. If it is a root, the peer may have another as its `base`.
    pub async fn relay(
        self: &Arc<Self>,
        object: ObjectRef,
        base: Option<ObjectRef>,
    ) -> Result<Relayed> {
        let bytes = self.whole(object).await?;
        Ok(match base {
            Some(base) => self.roots.send(object, bytes, base),
            None => Relayed::Whole(bytes),
        })
    }

    async fn whole(self: &Arc<Self>, object: ObjectRef) -> Result<Bytes> {
        if object.size() > LARGEST_RELAYED_BYTES {
            return Err(ErrorCode::BadRequest
                .because(format!("{} is too large for a root or a file list", object.id))
                .into());
        }
        if self.store_health.is_cut_off() {
            return Err(Failure::NoStore);
        }
        let bytes = {
            let mut relayed = self.relayed.lock();
            relayed.entry(object).or_insert_with(|| (Instant::now(), Arc::default())).1.clone()
        };
        let read = || self.store_health.observe(self.ranges.read(object.id, 0..object.size()));
        let read = bytes.get_or_try_init(read).await;
        read.inspect_err(|failure| self.note_loss(object.id, failure)).cloned()
    }

    /// Names the objects of this table that the disk cache is to evict last.
    pub fn protect(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.ranges.cache.protect(ObjectId::derived(self.store().location()), objects);
    }

    /// Unmounts what has been neither retained nor used since the last call. Returns the objects whose
    /// headers nobody holds any longer.
    pub fn unmount_unused(&self) -> Vec<ObjectId> {
        self.mounts.sweep();
        self.relayed.lock().retain(|_, (since, _)| since.elapsed() < RELAYED_KEPT);
        let mut opened = self.opened.lock();
        self.cleared.keep_for(&opened);
        opened.extract_if(|_, opened| opened.strong_count() == 0).map(|(id, _)| id).collect()
    }

    /// Whether somebody holds the object's header, or did until lately.
    pub fn is_open(&self, object: ObjectId) -> bool {
        self.opened.lock().contains_key(&object)
    }

    /// Whether the object can be opened without the store.
    pub fn has_header(&self, object: ObjectRef) -> bool {
        self.is_open(object.id)
            || self.ranges.cache.holds(object.id, object.header.offset..object.size())
    }

    /// Notes the objects for whose stored bytes a computation over `reads` failed.
    pub fn note_damage(&self, reads: &Reads) {
        reads.damaged().into_iter().for_each(|object| self.note_damaged(object));
    }

    pub(super) fn note_loss(&self, object: ObjectId, failure: &Failure) {
        if let Failure::IndexLost(_) = failure {
            self.note_damaged(object);
        }
    }

    fn note_damaged(&self, object: ObjectId) {
        self.first_blocks.retain(|other| *other != object);
        self.damaged.send_if_modified(|damaged| damaged.insert(object));
    }

    pub(super) fn opened<T: Any + Send + Sync>(&self, object: ObjectId) -> Option<Arc<T>> {
        self.opened.lock().get(&object)?.upgrade()?.downcast().ok()
    }

    /// The object as others hold it, or else as `parse` gives it.
    async fn shared<T: Any + Send + Sync>(
        &self,
        object: ObjectRef,
        parse: impl Future<Output = Result<T>>,
    ) -> Result<Arc<T>> {
        if let Some(opened) = self.opened(object.id) {
            return Ok(opened);
        }
        let parsed = Arc::new(parse.await?);
        Ok(self.opened(object.id).unwrap_or_else(|| {
            self.opened.lock().insert(object.id, Arc::downgrade(&parsed) as _);
            parsed
        }))
    }

    async fn parse_from<T>(
        self: &Arc<Self>,
        of_blocks: ReadPurpose,
        reads: Reads,
        object: ObjectRef,
        parse: impl Fn(&Reads, ObjectRef) -> ParsedObject<T>,
    ) -> Result<T> {
        let fetch = |wave: Wave| {
            let is_header = wave.iter().all(|(_, range)| range.start >= object.header.offset);
            let reader = if is_header { ReadPurpose::Mount } else { of_blocks };
            self.store_health.observe(self.fetch(reader, &reads, wave, drop))
        };
        let parsed = reads.run(|| ready(parse(&reads, object)), fetch).await;
        parsed.inspect_err(|_| self.note_damage(&reads))
    }
}
