//! One table's index objects on a node. Their parsed headers are shared between versions.

use std::any::Any;
use std::cmp::Reverse;
use std::future::ready;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use lakepin_blocks::{ObjectId, ObjectRef, Reads, Wave};
use lakepin_cluster::NodeCache;
use lakepin_lake::Storage;
use lakepin_segment::vector::Hubs;
use lakepin_version::IndexStore;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::placement::PastOwners;
use super::ranges::Ranges;
use super::standing::Standing;
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::node::Node;
use crate::protocol::Call;

/// An object that was relayed is kept this long, for the nodes that ask later.
const RELAYED_KEPT: Duration = Duration::from_secs(30);
const RELAY_WAIT: Duration = Duration::from_secs(2);
const LARGEST_RELAYED_BYTES: u64 = 64 << 20;

type Parse<T> = fn(&Reads, ObjectRef) -> lakepin_blocks::Result<T>;
type Relayed = (Instant, Arc<OnceCell<Bytes>>);

pub struct Objects {
    table: Arc<str>,
    data_files: Storage,
    pub ranges: Arc<Ranges>,
    pub standing: Standing,
    /// By the field of their vector column.
    pub hubs: Mutex<HashMap<i32, Hubs>>,
    pub(super) past_owners: Mutex<PastOwners>,
    opened: Mutex<HashMap<ObjectId, Weak<dyn Any + Send + Sync>>>,
    relayed: Mutex<HashMap<ObjectRef, Relayed>>,
    /// The objects that were found lost or corrupt, and that the indexers have yet to be told of.
    pub damaged: watch::Sender<HashSet<ObjectId>>,
}

impl Objects {
    pub fn new(
        table: Arc<str>,
        store: IndexStore,
        data_files: Storage,
        cache: Arc<NodeCache>,
    ) -> Arc<Self> {
        Arc::new(Self {
            table,
            data_files,
            ranges: Ranges::new(store, cache),
            standing: Standing::default(),
            hubs: Mutex::default(),
            past_owners: Mutex::default(),
            opened: Mutex::default(),
            relayed: Mutex::default(),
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
        mut wave: Wave,
        arrived: impl Fn(ObjectId),
    ) -> Result<()> {
        // Long reads go first, so that they end with the others.
        wave.sort_by_key(|(_, range)| Reverse(range.end - range.start));
        // Thousands of requests take too long to send and to receive on one thread.
        let (mut loads, mut awaited) = (JoinSet::new(), HashMap::<_, usize>::default());
        for (object, range) in wave {
            let ranges = self.ranges.clone();
            loads.spawn(async move { (object, range.start, ranges.load(object, range).await) });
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
        self.open_with(Reads::new(self.ranges.cache.clone()), object, parse).await
    }

    /// Opens a small object that every node needs. Only the table's watchers read it from the store.
    pub async fn open_relayed<T: Any + Send + Sync>(
        self: &Arc<Self>,
        node: &Node,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        if let Some(opened) = self.opened(object.id) {
            return Ok(opened);
        }
        let call = Call::Relay { table: self.table.clone(), object };
        // If all are silent they may only be busy, and every node would turn to the store at once.
        let watchers = node.watchers(&self.table);
        for &watcher in &watchers {
            let relayed = tokio::select! {
                biased;
                () = node.cluster.suspected(watcher), if watchers.last() != Some(&watcher) => continue,
                relayed = timeout(RELAY_WAIT, node.call(watcher, &call)) => relayed,
            };
            if let Ok(Ok(bytes)) = relayed
                && let Ok(opened) =
                    self.open_with(Reads::of_objects([(object.id, bytes)]), object, parse).await
            {
                return Ok(opened);
            }
        }
        self.open_with(Reads::of_objects([(object.id, self.whole(object).await?)]), object, parse)
            .await
    }

    /// All of a small object.
    pub async fn whole(self: &Arc<Self>, object: ObjectRef) -> Result<Bytes> {
        if object.size() > LARGEST_RELAYED_BYTES {
            return Err(ErrorCode::BadRequest
                .because(format!("{} is too large for a root or a file list", object.id))
                .into());
        }
        let bytes = {
            let mut relayed = self.relayed.lock();
            relayed.retain(|_, (since, _)| since.elapsed() < RELAYED_KEPT);
            relayed.entry(object).or_insert_with(|| (Instant::now(), Arc::default())).1.clone()
        };
        let read = bytes.get_or_try_init(|| self.ranges.read(object.id, 0..object.size())).await;
        read.inspect_err(|failure| self.note_loss(object.id, failure)).cloned()
    }

    /// Names the objects of this table that the disk cache is to evict last.
    pub fn protect(&self, objects: impl IntoIterator<Item = ObjectId>) {
        self.ranges.cache.protect(ObjectId::derived(self.store().location()), objects);
    }

    /// Lets go of the objects that are not `needed`.
    pub fn retire(&self, needed: &HashSet<ObjectId>, after: Duration) {
        self.ranges.retire(needed, after);
        self.opened.lock().retain(|_, opened| opened.strong_count() > 0);
    }

    /// Notes the objects for whose stored bytes a computation over `reads` failed.
    pub fn note_damage(&self, reads: &Reads) {
        reads.damaged().into_iter().for_each(|object| self.note_damaged(object));
    }

    fn note_loss(&self, object: ObjectId, failure: &Failure) {
        if let Failure::IndexLost(_) = failure {
            self.note_damaged(object);
        }
    }

    fn note_damaged(&self, object: ObjectId) {
        self.damaged.send_if_modified(|damaged| damaged.insert(object));
    }

    fn opened<T: Any + Send + Sync>(&self, object: ObjectId) -> Option<Arc<T>> {
        self.opened.lock().get(&object)?.upgrade()?.downcast().ok()
    }

    async fn open_with<T: Any + Send + Sync>(
        self: &Arc<Self>,
        reads: Reads,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        let open = || {
            if let Some(opened) = self.opened(object.id) {
                return Ok(opened);
            }
            let opened = Arc::new(parse(&reads, object)?);
            self.opened.lock().insert(object.id, Arc::downgrade(&opened) as _);
            Ok(opened)
        };
        let opened = reads.run(|| ready(open()), |wave| self.fetch_wave(&reads, wave, drop)).await;
        opened.inspect_err(|_| self.note_damage(&reads))
    }
}
