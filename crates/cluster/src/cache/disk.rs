//! The disk tier: one file, with a list in memory of what lies where.
//!
//! No caller's thread waits for the disk. It reads what the page cache has, and hands the rest to
//! the readers' threads, and its writes to the writer's.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Wave};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::extents::{DiskHolding, Extents, Location};
use super::reading;
use super::watchdog::Watchdog;
use super::writer::{DiskJob, DiskOrder, DiskWriter, Write};
use super::{CacheStats, DirectFile, PageCache, file};

/// The bytes that may wait for the writer.
const QUEUE_BYTES: usize = 64 << 20;
/// A sound disk takes a write, and all that wait before it, in less time.
const LATE_AFTER: Duration = Duration::from_secs(1);
/// A node that stops gives its disk this long.
const CLOSE_WAIT: Duration = Duration::from_secs(5);
/// One wave in so many leaves its short reads in the page cache. So what is often read soon gets
/// there, and a large index does not churn it.
const KEPT_ONE_IN: u32 = 8;

pub(super) struct Disk {
    shared: Arc<DiskState>,
    page_cache: PageCache,
    watchdog: Watchdog,
    orders: mpsc::Sender<DiskOrder>,
    queue_room: Arc<Semaphore>,
    /// Each write that is late holds a share of it.
    late_writes: Arc<()>,
    /// The objects that are never evicted, by who asked for that.
    claims: Mutex<HashMap<ObjectId, Vec<ObjectId>>>,
    hits: AtomicU64,
    misses: AtomicU64,
}

pub(super) struct DiskState {
    pub file: File,
    direct: Option<DirectFile>,
    pub extents: RwLock<Extents>,
    pub capacity: AtomicU64,
    pub dropped_bytes: AtomicU64,
}

impl Disk {
    pub fn open(file: File, file_bytes: u64) -> io::Result<Self> {
        let (list, space, saved) = file::take_up(&file, file_bytes)?;
        let (page_cache, capacity) = (PageCache::of(&file, file_bytes), space.end - space.start);
        let extents = Extents::new(space, saved).into();
        let direct = DirectFile::of(&file);
        let shared =
            DiskState { file, direct, extents, capacity: capacity.into(), dropped_bytes: 0.into() };
        let (shared, (orders, queue)) = (Arc::new(shared), mpsc::channel());
        let (writer, thread) = (shared.clone(), std::thread::Builder::new());
        thread.name("cache-writer".into()).spawn(|| DiskWriter::run(writer, list, queue))?;
        let (queue_room, claims) = (Arc::new(Semaphore::new(QUEUE_BYTES)), Mutex::default());
        Ok(Self {
            shared,
            page_cache,
            watchdog: Watchdog::default(),
            orders,
            queue_room,
            late_writes: Arc::default(),
            claims,
            hits: 0.into(),
            misses: 0.into(),
        })
    }

    pub fn capacity(&self) -> u64 {
        self.shared.capacity.load(Relaxed)
    }

    pub fn free_bytes(&self) -> u64 {
        self.shared.extents.read().holes.total_bytes()
    }

    pub fn losses(&self) -> u64 {
        self.shared.extents.read().losses
    }

    pub fn stats(&self) -> CacheStats {
        CacheStats {
            disk_bytes: self.shared.extents.read().held_bytes(),
            disk_hits: self.hits.load(Relaxed),
            disk_misses: self.misses.load(Relaxed),
            disk_dropped_bytes: self.shared.dropped_bytes.load(Relaxed),
            ..CacheStats::default()
        }
    }

    pub fn holds(&self, object: ObjectId, range: Range<u64>) -> bool {
        !self.watchdog.is_stuck()
            && self.shared.extents.read().locate(object, range, false).is_some()
    }

    pub fn held(&self, object: ObjectId) -> DiskHolding {
        self.shared.extents.read().held(object)
    }

    /// A range, if the page cache has all of it.
    pub fn read_at_once(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let Some(location) = self.shared.extents.read().locate(object, range.clone(), true) else {
            self.misses.fetch_add(1, Relaxed);
            return None;
        };
        let bytes = reading::read_at_once(&self.shared.file, &self.page_cache, &location.places)?;
        self.confirmed(object, range, &location, bytes.into())
    }

    /// Each range of `wave`, if the disk holds it and can read it in time.
    pub async fn read_together(&self, wave: Wave) -> Vec<Option<Bytes>> {
        let locate = |(object, range): &(ObjectId, Range<u64>)| {
            self.shared.extents.read().locate(*object, range.clone(), false)
        };
        let locations = wave.iter().map(locate).collect_vec();
        let places = locations.iter().flatten().flat_map(|it| it.places.clone()).collect_vec();
        let shared = self.shared.clone();
        let read = self.watchdog.run(move |is_abandoned| {
            let direct = shared.direct.as_ref().filter(|_| !rand::random_ratio(1, KEPT_ONE_IN));
            reading::read_together(&shared.file, direct, &places, is_abandoned)
        });
        let Some((bytes, are_read)) = read.await else { return vec![None; wave.len()] };
        let (mut bytes, mut are_read) = (Bytes::from(bytes), &are_read[..]);
        let take = |((object, range), location): ((_, Range<u64>), Option<Location>)| {
            let location = location?;
            let own = bytes.split_to(reading::bytes_at(&location.places));
            are_read.split_off(..location.places.len()).filter(|own| !own.contains(&false))?;
            self.confirmed(object, range, &location, own)
        };
        wave.into_iter().zip(locations).map(take).collect()
    }

    /// No lock is held across a read, so the writer may have reused its place meanwhile.
    fn confirmed(
        &self,
        object: ObjectId,
        range: Range<u64>,
        read_at: &Location,
        bytes: Bytes,
    ) -> Option<Bytes> {
        self.shared.extents.read().locate(object, range, false).filter(|now| now == read_at)?;
        self.hits.fetch_add(1, Relaxed);
        Some(bytes)
    }

    pub fn protect(&self, claimant: ObjectId, objects: Vec<ObjectId>) {
        let (mut claims, extents) = (self.claims.lock(), &self.shared.extents);
        let earlier = claims.remove(&claimant).unwrap_or_default();
        if earlier != objects {
            objects.iter().for_each(|object| extents.write().protect(*object));
            earlier.into_iter().for_each(|object| extents.write().release(object));
        }
        claims.extend((!objects.is_empty()).then_some((claimant, objects)));
    }

    pub fn forget(&self, object: ObjectId, range: Range<u64>) {
        self.shared.extents.write().forget(object, range);
    }

    pub fn forget_within(&self, object: ObjectId, range: Range<u64>) {
        self.shared.extents.write().forget_within(object, range);
    }

    pub fn write_unless_behind(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        match self.queue_room.clone().try_acquire_many_owned(queue_share(&bytes)) {
            Ok(_queued) => {
                let write = Write { object, offset, bytes, replaces: false, _queued };
                drop(self.orders.send((DiskJob::Write(write), None)));
            }
            Err(_) => drop(self.shared.dropped_bytes.fetch_add(bytes.len() as u64, Relaxed)),
        }
    }

    pub async fn write(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        let room = self.queue_room.clone().acquire_many_owned(queue_share(&bytes));
        let mut written = pin!(async {
            if let Ok(_queued) = room.await {
                self.finish(DiskJob::Write(Write {
                    object,
                    offset,
                    bytes,
                    replaces: true,
                    _queued,
                }))
                .await;
            }
        });
        if timeout(LATE_AFTER, &mut written).await.is_err() {
            let _late = self.late_writes.clone();
            written.await;
        }
    }

    pub fn is_late(&self) -> bool {
        Arc::strong_count(&self.late_writes) > 1
    }

    pub async fn close(&self) {
        if timeout(CLOSE_WAIT, self.finish(DiskJob::Close)).await.is_err() {
            tracing::warn!("the cache disk does not answer, so its last writes are lost");
        }
    }

    async fn finish(&self, job: DiskJob) {
        let (done, finished) = oneshot::channel();
        drop(self.orders.send((job, Some(done))));
        let _ = finished.await;
    }
}

/// A write larger than the queue takes all of it.
fn queue_share(bytes: &Bytes) -> u32 {
    bytes.len().clamp(size_of::<DiskOrder>(), QUEUE_BYTES) as u32
}
