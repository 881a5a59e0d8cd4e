//! The one thread that writes the cache file.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use lakepin_blocks::ObjectId;
use parking_lot::RwLockWriteGuard;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::disk::DiskState;
use super::file;

/// How often a disk that refused a write is tried again.
const RETRY_EVERY: Duration = Duration::from_secs(10);

pub(super) struct Write {
    pub object: ObjectId,
    pub offset: u64,
    pub bytes: Bytes,
    /// Whether it takes the place of smaller pieces, and does not only fill the gaps between them.
    pub replaces: bool,
    pub _queued: OwnedSemaphorePermit,
}

pub(super) enum DiskJob {
    Write(Write),
    Close,
}

/// A job, and a channel that closes when it is done.
pub(super) type DiskOrder = (DiskJob, Option<oneshot::Sender<()>>);

pub(super) struct DiskWriter {
    shared: Arc<DiskState>,
    /// The places that were free when a write failed, and last that write's own. Until that can be
    /// written they are no part of the cache, which so tells its true size to those who fill it.
    closed: Vec<Range<u64>>,
}

impl DiskWriter {
    pub fn run(shared: Arc<DiskState>, orders: mpsc::Receiver<DiskOrder>) {
        let (mut writer, mut tried_at) = (Self { shared, closed: Vec::new() }, Instant::now());
        loop {
            if tried_at.elapsed() >= RETRY_EVERY {
                writer.try_to_reopen();
                tried_at = Instant::now();
            }
            match orders.recv_timeout(RETRY_EVERY) {
                Ok((DiskJob::Write(write), _done)) => {
                    if writer.write(&write).is_none() {
                        writer.shared.dropped_bytes.fetch_add(write.bytes.len() as u64, Relaxed);
                    }
                }
                Ok((DiskJob::Close, _done)) => {
                    let saved = writer.shared.extents.read().save();
                    if let Err(error) = file::save(&writer.shared.file, &saved) {
                        tracing::warn!(%error, "cannot keep the disk cache for the next start");
                    }
                    return;
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn write(&mut self, &Write { object, offset, ref bytes, replaces, .. }: &Write) -> Option<()> {
        let range = offset..offset.checked_add(bytes.len() as u64)?;
        if replaces {
            self.shared.extents.write().forget_within(object, range.clone());
        }
        let gaps = self.shared.extents.read().gaps(object, range);
        for mut gap in gaps {
            while !gap.is_empty() {
                let place = self.allocate(gap.end - gap.start)?;
                let len = (place.end - place.start).min(gap.end - gap.start);
                let part = &bytes[(gap.start - offset) as usize..][..len as usize];
                if let Err(error) = self.shared.file.write_all_at(part, place.start) {
                    self.close(place, &error);
                    return None;
                }
                self.shared.extents.write().insert(object, gap.start, place.start, len as u32);
                gap.start += len;
            }
        }
        Some(())
    }

    /// Evicts until there is a place for the first of `wanted` bytes. Readers go first at each step.
    fn allocate(&self, wanted: u64) -> Option<Range<u64>> {
        let mut extents = self.shared.extents.write();
        loop {
            if let Some(place) = extents.allocate(wanted) {
                return Some(place);
            }
            extents.advance_hand()?;
            RwLockWriteGuard::bump(&mut extents);
        }
    }

    fn close(&mut self, failed: Range<u64>, error: &std::io::Error) {
        let (was_open, holes) =
            (self.closed.is_empty(), std::mem::take(&mut self.shared.extents.write().holes));
        let bytes = holes.total_bytes() + (failed.end - failed.start);
        let capacity_bytes = self.shared.capacity.fetch_sub(bytes, Relaxed) - bytes;
        self.closed.extend(holes.into_ranges().chain([failed]));
        if was_open {
            tracing::warn!(%error, capacity_bytes, "the disk cache shrinks until its disk takes writes again");
        }
    }

    fn try_to_reopen(&mut self) {
        let Some(failed) = self.closed.last() else { return };
        let zeros = vec![0; (failed.end - failed.start) as usize];
        if self.shared.file.write_all_at(&zeros, failed.start).is_err() {
            return;
        }
        tracing::info!("the disk cache has its full size again");
        for place in self.closed.drain(..) {
            self.shared.capacity.fetch_add(place.end - place.start, Relaxed);
            self.shared.extents.write().holes.free(place);
        }
    }
}
