//! The data files of one list that a node owns. They are planned together, so that a plan takes time
//! for each list and not for each file.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_cluster::{Members, NodeCache};
use lakepin_pages::{Fetcher, Projection};
use lakepin_serving::placement::OWNERS;
use lakepin_serving::residency::{Lane, Urgency};
use lakepin_version::FileEntry;
use parking_lot::Mutex;

use super::sources::Sources;
use crate::failure::Result;
use crate::mount::{Files, Objects, OpenFile, Pin};

/// Pages reach the disk a little after they are read.
const WRITE_WAIT: Duration = Duration::from_secs(1);

/// The files of a list for which this node is the first owner, or those for which it is the second.
pub struct OwnedFiles {
    /// Differs whenever the files may.
    pub id: ObjectId,
    objects: Arc<Objects>,
    list: Arc<Files>,
    /// Newest first. A part of them is always the start of this.
    indexes: Vec<u32>,
    pub rows: u64,
    pub page_map_bytes: u64,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    pins: Vec<Pin>,
    /// How many of the pins are known to be mounted.
    mounted: usize,
    /// The pages of each file's narrow columns, for the files that have been read.
    pages: Vec<Option<Vec<ObjectId>>>,
    /// How many of the first files have all been read.
    copied: usize,
    /// The files whose pages have yet to be seen on the disk, and when they were read.
    unconfirmed: Vec<(usize, Instant)>,
    /// What each file's pages take on the disk or would take there, once it has been read.
    sizes: Vec<Option<u64>>,
    /// Of the files that have a size.
    measured: Measured,
    /// How many files' pages the disk evicts last, or none if that is out of date.
    protected: Option<usize>,
}

impl Held {
    /// Learns that the pages of a `file` with so many `rows` take at least so many `bytes`.
    fn note_size(&mut self, file: usize, rows: u64, bytes: u64) {
        let size = self.sizes[file].get_or_insert_with(|| {
            self.measured.rows += rows;
            0
        });
        self.measured.bytes += bytes.saturating_sub(*size);
        *size = bytes.max(*size);
    }
}

/// What the narrow columns of some rows take on the disk, or would if it had room.
#[derive(Clone, Copy, Default)]
pub struct Measured {
    pub bytes: u64,
    pub rows: u64,
    /// Whether a full disk has dropped those of some other rows.
    pub has_overflowed: bool,
}

impl OwnedFiles {
    /// The files that this node owns first, and those that it owns second.
    pub fn of(objects: &Arc<Objects>, list: &Arc<Files>, members: &Members) -> [Arc<Self>; OWNERS] {
        let mut by_rank = <[Vec<u32>; OWNERS]>::default();
        let me = members.index_of(objects.peers.cluster.me());
        for (index, (file, _)) in list.entries.iter().enumerate().rev() {
            if let Some(rank) = me.and_then(|me| members.rank_within(*file, me, OWNERS)) {
                by_rank[rank].push(index as u32);
            }
        }
        by_rank.map(|indexes| {
            let entries = indexes.iter().map(|index| &list.entries[*index as usize].1);
            Arc::new(Self {
                id: ObjectId::random(),
                rows: entries.clone().map(|entry| entry.rows).sum(),
                page_map_bytes: entries.map(page_map_bytes).sum(),
                objects: objects.clone(),
                list: list.clone(),
                indexes,
                held: Mutex::default(),
            })
        })
    }

    pub fn count(&self) -> usize {
        self.indexes.len()
    }

    /// Looks on the disk for the columns that were read since the last call, and tells what all that
    /// have been read take. Those that the disk has dropped are to be read again, if they fit.
    pub fn measure(&self) -> Measured {
        let held = &mut *self.held.lock();
        for (file, read_at) in std::mem::take(&mut held.unconfirmed) {
            let sizes = held.pages[file]
                .iter()
                .flatten()
                .map(|page| self.objects.ranges.cache.disk_room_of(*page));
            match sizes.map(|bytes| (bytes > 0).then_some(bytes)).sum::<Option<u64>>() {
                Some(bytes) => held.note_size(file, self.entry(file).rows, bytes),
                None if read_at.elapsed() < WRITE_WAIT => held.unconfirmed.push((file, read_at)),
                None => {
                    (held.pages[file], held.copied) = (None, file.min(held.copied));
                    held.measured.has_overflowed |= self.objects.ranges.cache.is_full();
                }
            }
        }
        held.measured
    }

    /// What all their narrow columns take, if those that were never read take `bytes_per_row`.
    pub fn column_bytes(&self, bytes_per_row: f64) -> u64 {
        let Measured { bytes, rows, .. } = self.held.lock().measured;
        bytes + (self.rows.saturating_sub(rows) as f64 * bytes_per_row) as u64
    }

    /// Pins the page maps that fit in `bytes`, and no others. Returns how many may be unmounted.
    pub fn pin_page_maps(&self, bytes: u64) -> usize {
        let count =
            self.fitting(bytes, self.page_map_bytes, |file| page_map_bytes(self.entry(file)));
        let Held { pins, mounted, .. } = &mut *self.held.lock();
        pins.truncate(count);
        let unpinned = self.entries().take(count).skip(pins.len());
        pins.extend(unpinned.map(|entry| self.objects.mounts.pin(OpenFile::mount_key(entry))));
        *mounted = count.min(*mounted);
        *mounted += pins[*mounted..].iter().take_while(|pin| pin.is_mounted()).count();
        count - *mounted
    }

    /// Mounts the page maps that are pinned.
    pub async fn mount_page_maps(
        self: Arc<Self>,
        sources: Arc<Sources>,
        urgency: Urgency,
    ) -> Result<()> {
        let missing = self.held.lock().pins.iter().positions(|pin| !pin.is_mounted()).collect_vec();
        let mount = async |file: usize| {
            sources.turn_to_open(&self.objects, self.entry(file).page_map, urgency).await;
            OpenFile::mount(&self.objects, self.entry(file)).await.map(drop)
        };
        let mounts = stream::iter(missing).map(mount).buffer_unordered(Lane::Headers.width());
        mounts.fold(Ok(()), async |all, one| all.and(one)).await
    }

    /// Keeps on the disk the narrow columns that fit in the `granted` part of the `wanted` bytes.
    /// Returns the number of files that have room, unless all of them are copied.
    pub fn protect_columns(&self, granted: u64, wanted: u64, bytes_per_row: f64) -> Option<usize> {
        let mut held = self.held.lock();
        let guess = |file| (self.entry(file).rows as f64 * bytes_per_row) as u64;
        let size = |file| held.sizes.get(file).copied().flatten().unwrap_or_else(|| guess(file));
        let count = self.fitting(granted, wanted, size).min(held.pins.len());
        if held.protected.replace(count) != Some(count) {
            let pages = held.pages.iter().take(count).flatten().flatten();
            self.objects.ranges.cache.protect(self.id, pages.copied());
        }
        (held.copied < count).then_some(count)
    }

    /// Copies the narrow columns of the first `count` files to the disk.
    pub async fn copy_columns(
        self: Arc<Self>,
        fetcher: Fetcher,
        projection: Projection,
        count: usize,
        sources: Arc<Sources>,
        urgency: Urgency,
    ) -> Result<()> {
        let missing = {
            let Held { pages, sizes, .. } = &mut *self.held.lock();
            sizes.resize(sizes.len().max(count), None);
            pages.resize(pages.len().max(count), None);
            pages.iter().take(count).positions(Option::is_none).collect_vec()
        };
        let copy =
            |file| self.copy_file(&fetcher, &projection, file, sources.turn_at_store(urgency));
        let copies = stream::iter(missing).map(copy).buffer_unordered(Lane::Columns.width());
        copies.fold(Ok(()), async |all, one| all.and(one)).await
    }

    async fn copy_file(
        &self,
        fetcher: &Fetcher,
        projection: &Projection,
        file: usize,
        turn_at_store: impl Future<Output = ()>,
    ) -> Result<()> {
        let open = OpenFile::mount(&self.objects, self.entry(file)).await?;
        let pages = fetcher.narrow_pages(open.mapped(), projection);
        if pages.iter().any(|page| self.objects.ranges.cache.disk_room_of(*page) == 0) {
            turn_at_store.await;
        }
        let written = HashMap::from_iter(fetcher.warm(open.mapped(), projection).await?.pages);
        let room = |page: &ObjectId| match written.get(page) {
            Some(&bytes) => NodeCache::room_for(bytes),
            None => self.objects.ranges.cache.disk_room_of(*page),
        };
        let bytes = pages.iter().map(room).sum();
        let held = &mut *self.held.lock();
        held.note_size(file, self.entry(file).rows, bytes);
        if held.pages[file].replace(pages).is_none() {
            held.unconfirmed.push((file, Instant::now()));
        }
        held.copied += held.pages[held.copied..].iter().take_while(|pages| pages.is_some()).count();
        held.protected = None;
        Ok(())
    }

    fn entry(&self, file: usize) -> &FileEntry {
        &self.list.entries[self.indexes[file] as usize].1
    }

    fn entries(&self) -> impl Iterator<Item = &FileEntry> {
        (0..self.count()).map(|file| self.entry(file))
    }

    /// How many of the first files fit in `room`, given their `total` size.
    fn fitting(&self, mut room: u64, total: u64, size: impl Fn(usize) -> u64) -> usize {
        if room >= total {
            return self.count();
        }
        let fits = |file: &usize| room.checked_sub(size(*file)).map(|left| room = left).is_some();
        (0..self.count()).take_while(fits).count()
    }
}

impl Drop for OwnedFiles {
    fn drop(&mut self) {
        self.objects.ranges.cache.protect(self.id, []);
    }
}

/// About what a file takes in memory while it is mounted.
fn page_map_bytes(entry: &FileEntry) -> u64 {
    1024 + 6 * entry.page_map.size()
}
