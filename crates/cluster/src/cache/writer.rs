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
use super::extents::{Saved, SavedExtent};
use super::list::List;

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
    list: List,
    /// When the list last could not be written.
    unlisted_at: Option<Instant>,
    /// The places that were free when a write failed, and last that write's own. Until that can be
    /// written they are no part of the cache, which so tells its true size to those who fill it.
    closed: Vec<Range<u64>>,
}

impl DiskWriter {
    pub fn run(shared: Arc<DiskState>, list: List, orders: mpsc::Receiver<DiskOrder>) {
        let mut writer = Self { shared, list, unlisted_at: None, closed: Vec::new() };
        let mut tried_at = Instant::now();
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
                    // The log still has what was dropped since it began.
                    let DiskWriter { shared, list, .. } = &mut writer;
                    if let Err(error) = list.begin_with(&shared.file, &all_extents(shared)) {
                        tracing::warn!(%error, "cannot keep the disk cache for the next start");
                    }
                    return;
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    /// Adds an extent that was just written to the file's list. That is only of use to the next process.
    fn note(&mut self, written: SavedExtent) {
        let Self { shared, list, unlisted_at, .. } = self;
        if unlisted_at.is_none_or(|at| at.elapsed() >= RETRY_EVERY) {
            let all = || Saved([all_extents(shared).0, vec![written]].concat());
            let added = list.add(&shared.file, &Saved(vec![written]), all);
            *unlisted_at = added.is_err().then(Instant::now);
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
                // It is listed first, so that all that the disk is known to hold outlasts a kill.
                self.note((place.start, object, gap.start, len as u32));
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

/// It holds the lock for one object at a time, so that no reader waits long. Only its own thread adds extents.
fn all_extents(shared: &DiskState) -> Saved {
    let (objects, mut all) = (shared.extents.read().object_ids(), Vec::new());
    objects.into_iter().for_each(|object| all.extend(shared.extents.read().saved_of(object)));
    Saved(all)
}
