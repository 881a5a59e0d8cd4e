//! The disk tier: one file, read by the callers' threads and written by one thread of its own.
//!
//! The file holds a header, room for the list of extents, and the extents. The list is kept in memory
//! and is written only on close. Opening voids it, so a process that crashes leaves an empty cache.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakepin_blocks::{ObjectId, from_bytes, to_bytes};
use parking_lot::RwLock;
use rustix::fs::OFlags;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use super::CacheStats;
use super::extents::{Extents, Saved};

const FILE_NAME: &str = "lakepin.cache";
/// The saved list's length and checksum.
const HEADER_BYTES: u64 = 16;
/// The file has at most one extent for this many bytes, which bounds the list's memory to about 1%.
const BYTES_PER_EXTENT: u64 = 16 << 10;
const MAX_SAVED_EXTENT_BYTES: u64 = 52;
/// The bytes that may wait for the writer.
const QUEUE_BYTES: usize = 64 << 20;
/// How long a place that could not be written stays out of use.
const QUARANTINE: Duration = Duration::from_secs(60);

enum Job {
    Write { object: ObjectId, offset: u64, bytes: Bytes, _queued: OwnedSemaphorePermit },
    Close,
}

/// A job, and a channel that closes when it is done.
type Order = (Job, Option<oneshot::Sender<()>>);

pub(super) struct Disk {
    shared: Arc<Shared>,
    orders: mpsc::Sender<Order>,
    queue_room: Arc<Semaphore>,
    capacity: u64,
    hits: AtomicU64,
    misses: AtomicU64,
}

struct Shared {
    file: File,
    extents: RwLock<Extents>,
    dropped_bytes: AtomicU64,
}

impl Disk {
    pub fn open(file: File, file_bytes: u64) -> io::Result<Self> {
        let max_extents = file_bytes.div_ceil(BYTES_PER_EXTENT);
        let space =
            (HEADER_BYTES + max_extents * MAX_SAVED_EXTENT_BYTES).min(file_bytes)..file_bytes;
        let saved = read_saved(&file, space.start);
        let kept_bytes = if saved.is_some() { file.metadata()?.len().min(file_bytes) } else { 0 };
        file.set_len(kept_bytes)?;
        file.write_all_at(&[0; HEADER_BYTES as usize], 0)?;

        let extents = Extents::new(space.clone(), max_extents as usize, saved.unwrap_or_default());
        let shared = Arc::new(Shared { file, extents: extents.into(), dropped_bytes: 0.into() });
        let (orders, queue) = mpsc::channel();
        let writer =
            Writer { shared: shared.clone(), failed: Vec::new(), failed_at: Instant::now() };
        std::thread::Builder::new().name("cache-writer".into()).spawn(|| writer.run(queue))?;
        let queue_room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let capacity = space.end - space.start;
        Ok(Self { shared, orders, queue_room, capacity, hits: 0.into(), misses: 0.into() })
    }

    pub fn capacity(&self) -> u64 {
        self.capacity
    }

    pub fn free_bytes(&self) -> u64 {
        self.shared.extents.read().free_bytes()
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
        self.shared.extents.read().locate(object, range, false).is_some()
    }

    pub fn held_bytes_of(&self, object: ObjectId) -> u64 {
        self.shared.extents.read().held_bytes_of(object)
    }

    pub fn read(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let bytes = self.try_read(object, range);
        if bytes.is_some() { &self.hits } else { &self.misses }.fetch_add(1, Relaxed);
        bytes
    }

    fn try_read(&self, object: ObjectId, range: Range<u64>) -> Option<Bytes> {
        let location = self.shared.extents.read().locate(object, range.clone(), true)?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let mut unread = &mut bytes[..];
        for place in &location.places {
            let part = unread.split_off_mut(..(place.end - place.start) as usize)?;
            if self.shared.file.read_exact_at(part, place.start).is_err() {
                self.forget(object, range);
                return None;
            }
        }
        // No lock is held across the read, so the writer may have reused the place meanwhile.
        (self.shared.extents.read().locate(object, range, false)? == location).then(|| bytes.into())
    }

    pub fn protect(&self, claimant: ObjectId, objects: impl IntoIterator<Item = ObjectId>) {
        let objects = objects.into_iter().collect();
        self.shared.extents.write().protect(claimant, objects);
    }

    pub fn forget(&self, object: ObjectId, range: Range<u64>) {
        self.shared.extents.write().forget(object, range);
    }

    pub fn write_unless_behind(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        match self.queue_room.clone().try_acquire_many_owned(queue_share(&bytes)) {
            Ok(_queued) => {
                drop(self.orders.send((Job::Write { object, offset, bytes, _queued }, None)))
            }
            Err(_) => drop(self.shared.dropped_bytes.fetch_add(bytes.len() as u64, Relaxed)),
        }
    }

    pub async fn write(&self, object: ObjectId, offset: u64, bytes: Bytes) {
        if let Ok(_queued) = self.queue_room.clone().acquire_many_owned(queue_share(&bytes)).await {
            self.finish(Job::Write { object, offset, bytes, _queued }).await;
        }
    }

    pub async fn close(&self) {
        self.finish(Job::Close).await;
    }

    async fn finish(&self, job: Job) {
        let (done, finished) = oneshot::channel();
        drop(self.orders.send((job, Some(done))));
        let _ = finished.await;
    }
}

/// A write larger than the queue takes all of it.
fn queue_share(bytes: &Bytes) -> u32 {
    bytes.len().clamp(size_of::<Order>(), QUEUE_BYTES) as u32
}

/// The directory's cache file, or a nameless one beside it if another process has that.
pub(super) fn file_in(dir: Option<&Path>) -> io::Result<File> {
    let Some(dir) = dir else { return tempfile::tempfile() };
    std::fs::create_dir_all(dir)?;
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .create(true)
        .mode(0o600)
        .custom_flags(OFlags::NOFOLLOW.bits() as i32);
    match options.open(dir.join(FILE_NAME)) {
        Ok(file) if file.try_lock().is_ok() => Ok(file),
        _ => tempfile::tempfile_in(dir),
    }
}

pub(super) fn file_in_memory() -> io::Result<File> {
    #[cfg(target_os = "linux")]
    return Ok(rustix::fs::memfd_create(FILE_NAME, rustix::fs::MemfdFlags::CLOEXEC)?.into());
    #[cfg(not(target_os = "linux"))]
    return Err(io::ErrorKind::Unsupported.into());
}

fn header(list: &[u8]) -> Vec<u8> {
    // What callers derive names from may change between releases, so none reads another's cache.
    let checksum = crate::members::seed((env!("CARGO_PKG_VERSION"), list));
    [(list.len() as u64).to_le_bytes(), checksum.to_le_bytes()].concat()
}

fn read_saved(file: &File, max_bytes: u64) -> Option<Saved> {
    let mut stored = [0; HEADER_BYTES as usize];
    file.read_exact_at(&mut stored, 0).ok()?;
    let len = Some(u64::from_le_bytes(*stored.first_chunk()?)).filter(|len| *len <= max_bytes)?;
    let mut list = vec![0; len as usize];
    file.read_exact_at(&mut list, HEADER_BYTES).ok()?;
    (header(&list) == stored).then(|| from_bytes(&list).ok())?
}

struct Writer {
    shared: Arc<Shared>,
    /// Places that could not be written. Without them a full disk makes a smaller cache, which
    /// evicts and goes on working.
    failed: Vec<Range<u64>>,
    failed_at: Instant,
}

impl Writer {
    fn run(mut self, queue: mpsc::Receiver<Order>) {
        for (job, _done) in queue {
            match job {
                Job::Write { object, offset, ref bytes, .. } => {
                    if self.write(object, offset, bytes).is_none() {
                        self.shared.dropped_bytes.fetch_add(bytes.len() as u64, Relaxed);
                    }
                }
                Job::Close => {
                    if let Err(error) = self.save() {
                        tracing::warn!(%error, "cannot keep the disk cache for the next start");
                    }
                    return;
                }
            }
        }
    }

    fn write(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Option<()> {
        let Shared { file, extents, .. } = &*self.shared;
        if !self.failed.is_empty() && self.failed_at.elapsed() > QUARANTINE {
            self.failed.drain(..).for_each(|place| extents.write().release(place));
        }
        let gaps = extents.read().gaps(object, offset..offset.checked_add(bytes.len() as u64)?);
        for mut gap in gaps {
            while !gap.is_empty() {
                let place = extents.write().allocate(gap.end - gap.start)?;
                let len = place.end - place.start;
                let part = &bytes[(gap.start - offset) as usize..][..len as usize];
                if let Err(error) = file.write_all_at(part, place.start) {
                    if self.failed.is_empty() {
                        tracing::warn!(%error, "cannot write to the disk cache");
                        self.failed_at = Instant::now();
                    }
                    self.failed.push(place);
                    return None;
                }
                extents.write().insert(object, gap.start, place);
                gap.start += len;
            }
        }
        Some(())
    }

    fn save(&self) -> io::Result<()> {
        let list = to_bytes(&self.shared.extents.read().save());
        self.shared.file.write_all_at(&[header(&list), list].concat(), 0)
    }
}
