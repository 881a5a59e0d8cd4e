//! Reads one table's index objects. Loads of the same bytes merge, and parsed headers are shared.

use std::any::Any;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lakepin_blocks::{Cache, ObjectId, ObjectRef, Reads};
use lakepin_cluster::NodeCache;
use lakepin_lake::Storage;
use lakepin_version::IndexStore;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{sleep, timeout};

use super::share::OWNERS;
use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::node::Node;
use crate::protocol::Call;

/// Each read under way takes a connection.
const READS_AT_ONCE: usize = 4096;
const COPY_CHUNK_BYTES: u64 = 4 << 20;
const COPY_CHUNKS_AT_ONCE: usize = 12;
/// An object that was relayed is kept this long, for the nodes that ask later.
const RELAYED_KEPT: Duration = Duration::from_secs(30);
const RELAY_WAIT: Duration = Duration::from_secs(2);
const LARGEST_RELAYED_BYTES: u64 = 64 << 20;

type Load = Shared<BoxFuture<'static, Result<Bytes>>>;
type Parse<T> = fn(&Reads, ObjectRef) -> lakepin_blocks::Result<T>;

pub struct Objects {
    table: Arc<str>,
    store: IndexStore,
    data_files: Storage,
    cache: Arc<NodeCache>,
    loads: Mutex<HashMap<(ObjectId, Range<u64>), Load>>,
    read_turns: Semaphore,
    copy_turns: Semaphore,
    opened: Mutex<HashMap<ObjectId, Weak<dyn Any + Send + Sync>>>,
    copied: Mutex<HashMap<ObjectId, Arc<OnceCell<()>>>>,
    reported: Mutex<HashSet<ObjectId>>,
    /// How much of the disk cache this table's share asks for.
    pub(super) claimed_bytes: AtomicU64,
    pub(super) mounted_a_share: AtomicBool,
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
            store,
            data_files,
            cache,
            loads: Mutex::default(),
            read_turns: Semaphore::new(READS_AT_ONCE),
            copy_turns: Semaphore::new(COPY_CHUNKS_AT_ONCE),
            opened: Mutex::default(),
            copied: Mutex::default(),
            reported: Mutex::default(),
            claimed_bytes: AtomicU64::new(0),
            mounted_a_share: AtomicBool::new(false),
        })
    }

    pub fn store(&self) -> &IndexStore {
        &self.store
    }

    pub fn data_files(&self) -> &Storage {
        &self.data_files
    }

    pub fn has_mounted_a_share(&self) -> bool {
        self.mounted_a_share.load(Relaxed)
    }

    /// Fetches the ranges of `wave` side by side, for `reads` and for the disk cache.
    pub async fn fetch_wave(
        self: &Arc<Self>,
        reads: &Reads,
        wave: Vec<(ObjectId, Range<u64>)>,
    ) -> Result<()> {
        try_join_all(wave.into_iter().map(async |(object, range)| {
            let bytes = self.load(object, range.clone(), Duration::ZERO).await;
            if let Err(Failure::Vanished(_)) = bytes {
                self.report_damage(object);
            }
            reads.supply(object, range.start, bytes?);
            Ok(())
        }))
        .await
        .map(drop)
    }

    /// An object as `parse` makes it, shared with whoever else holds it.
    pub async fn open<T: Any + Send + Sync>(
        self: &Arc<Self>,
        object: ObjectRef,
        parse: Parse<T>,
    ) -> Result<Arc<T>> {
        self.open_with(Reads::new(self.cache.clone()), object, parse).await
    }

    /// Opens a small object that every node needs. Only its owners read it from the store.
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
        for owner in node.cluster.members().ranked(object.id, OWNERS) {
            let relayed = tokio::select! {
                biased;
                () = node.cluster.suspected(owner) => continue,
                relayed = timeout(RELAY_WAIT, node.call(owner, &call)) => relayed,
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
        self.load(object.id, 0..object.size(), RELAYED_KEPT).await
    }

    /// Copies an object's blocks to the disk cache, once.
    pub async fn copy_to_disk(self: &Arc<Self>, object: ObjectRef) -> Result<()> {
        let end = object.header.offset;
        let chunks = (0..end)
            .step_by(COPY_CHUNK_BYTES as usize)
            .map(|start| start..end.min(start + COPY_CHUNK_BYTES));
        let copy = stream::iter(chunks).map(Ok).try_for_each_concurrent(
            COPY_CHUNKS_AT_ONCE,
            |chunk| async move {
                if !self.cache.holds(object.id, chunk.clone()) {
                    let _turn = self.copy_turns.acquire().await;
                    self.cache
                        .warm(object.id, chunk.start, self.read(object.id, chunk).await?)
                        .await;
                }
                Ok(())
            },
        );
        let copied = self.copied.lock().entry(object.id).or_default().clone();
        copied.get_or_try_init(|| copy).await.copied()
    }

    /// Frees the disk of the copied objects that are not `needed`.
    pub fn retire(&self, needed: &HashSet<ObjectId>) {
        let retired: Vec<_> =
            self.copied.lock().extract_if(|id, _| !needed.contains(id)).map(|(id, _)| id).collect();
        self.cache.forget_objects(retired);
        self.opened.lock().retain(|_, opened| opened.strong_count() > 0);
        self.reported.lock().clear();
    }

    /// The failure of a computation over `reads`. If the store's bytes are at fault, the indexer is told.
    pub fn note_damage(self: &Arc<Self>, reads: &Reads, error: lakepin_blocks::Error) -> Failure {
        reads.damaged().into_iter().for_each(|object| self.report_damage(object));
        error.into()
    }

    fn report_damage(self: &Arc<Self>, object: ObjectId) {
        if self.reported.lock().insert(object) {
            let objects = self.clone();
            tokio::spawn(async move {
                if let Err(error) = lakepin_version::report_damage(&objects.store, object).await {
                    tracing::warn!(%object, %error, "cannot report a damaged index file");
                }
            });
        }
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
        loop {
            if let Some(opened) = self.opened(object.id) {
                return Ok(opened);
            }
            match parse(&reads, object).map(Arc::new) {
                Ok(opened) => {
                    self.opened.lock().insert(object.id, Arc::downgrade(&opened) as _);
                    return Ok(opened);
                }
                Err(lakepin_blocks::Error::Pending) => {
                    self.fetch_wave(&reads, reads.take_wave()).await?
                }
                Err(error) => return Err(self.note_damage(&reads, error)),
            }
        }
    }

    /// Joins or starts the read of a range, whose bytes are then `kept` for others. It finishes even
    /// if its query does not, so that the next one finds it cached.
    fn load(self: &Arc<Self>, object: ObjectId, range: Range<u64>, kept: Duration) -> Load {
        let start = || {
            let (objects, range) = (self.clone(), range.clone());
            let (send, loaded) = tokio::sync::oneshot::channel();
            tokio::spawn(async move {
                let read = objects.read(object, range.clone()).await;
                _ = send.send(read.clone());
                if let Ok(bytes) = read {
                    objects.cache.keep_stored(object, range.start, bytes);
                    if !kept.is_zero() {
                        sleep(kept).await;
                    }
                }
                objects.loads.lock().remove(&(object, range));
            });
            let stopped =
                |_| Err(ErrorCode::StoreUnavailable.because("the node is stopping").into());
            loaded.map(move |read| read.unwrap_or_else(stopped)).boxed().shared()
        };
        self.loads.lock().entry((object, range.clone())).or_insert_with(start).clone()
    }

    async fn read(&self, object: ObjectId, range: Range<u64>) -> Result<Bytes> {
        let _turn = self.read_turns.acquire().await;
        let length = range.end - range.start;
        metrics::counter!("lakepin_index_reads_total").increment(1);
        metrics::counter!("lakepin_index_read_bytes_total").increment(length);
        let bytes = self.store.get(object, range).await?;
        if bytes.len() as u64 != length {
            return Err(Failure::Vanished(format!("index file {object} is cut short")));
        }
        Ok(bytes)
    }
}
