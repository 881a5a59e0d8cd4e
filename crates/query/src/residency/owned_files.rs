//! The data files of one segment that a node holds. They are planned together, so that a plan takes
//! time for each segment and not for each file.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use futures::{StreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_cluster::NodeCache;
use lakepin_pages::{Fetcher, Projection};

use lakepin_serving::residency::{Lane, Urgency};
use lakepin_version::{FileEntry, SegmentEntry};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::claims::{Claim, Released};
use super::sources::{Holders, Route, Sources};
use crate::failure::Result;
use crate::mount::{Files, Objects, OpenFile, Retainer};

/// Pages reach the disk a little after they are read.
const WRITE_WAIT: Duration = Duration::from_secs(1);

/// The page maps that are read at once take about this much.
const MAP_BYTES_A_READ: u32 = 1 << 20;
/// A mounted file takes this much memory, and so many times the stored size of its page map.
const MOUNTED_FILE_BYTES: u64 = 1024;
const MOUNTED_MAP_GROWTH: u64 = 6;
/// Copying takes a read for each file and a block of the disk for each page. So the columns of over so
/// many files stay in the store if those have fewer rows than this, and come in their vectors' wave.
const MOST_COPIED_SMALL_FILES: u64 = 256;
const SMALL_FILE_ROWS: u64 = 1024;

/// The files of a segment. They are numbered from the newest, and a part of them is always the first.
pub struct OwnedFiles {
    /// Differs whenever the files may.
    pub id: ObjectId,
    objects: Arc<Objects>,
    segment: SegmentEntry,
    /// Empty, unless the segment is of format 4.
    shared_lists: Arc<[Arc<Files>]>,
    list: OnceCell<OwnedList>,
    _list_retainer: Option<Retainer>,
    held: Mutex<ListHoldings>,
}

#[derive(Clone)]
struct OwnedList {
    files: Arc<Files>,
    /// Those of other segments included.
    rows: u64,
    page_map_bytes: u64,
    page_maps_id: ObjectId,
}

#[derive(Default)]
struct ListHoldings {
    /// The memory that the last plan has given to the page maps.
    room_for_maps: u64,
    retainers: Vec<Retainer>,
    /// How many of the retainers are known to be mounted.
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
    /// One for each of the files whose columns have room. Absent until it is known how many do.
    claims: Option<Vec<Option<Arc<Claim>>>>,
}

impl ListHoldings {
    /// The place for the claim of a `file`, if its columns have room.
    fn claim_of(&mut self, file: usize) -> Option<&mut Option<Arc<Claim>>> {
        self.claims.as_mut()?.get_mut(file)
    }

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
}

impl OwnedFiles {
    pub fn new(
        objects: &Arc<Objects>,
        segment: SegmentEntry,
        shared_lists: &Arc<[Arc<Files>]>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id: ObjectId::random(),
            objects: objects.clone(),
            shared_lists: if segment.files.is_none() {
                shared_lists.clone()
            } else {
                Arc::default()
            },
            list: OnceCell::new(),
            _list_retainer: segment.files.map(|list| objects.mounts.retain(list.object.id)),
            held: Mutex::default(),
            segment,
        })
    }

    /// The same files, of which other columns are to be copied.
    pub fn anew(&self) -> Arc<Self> {
        let new = Self::new(&self.objects, self.segment.clone(), &self.shared_lists);
        _ = self.list.get().map(|list| new.list.set(list.clone()));
        new
    }

    /// Gives up the claims of all files.
    pub fn release(&self, released: &mut Released) {
        self.keep_claims(&mut self.held.lock(), 0, released);
    }

    /// Has the files that have room, and are yet to be copied, take over the claims that others have `released`.
    pub fn take_over(&self, released: &Released) {
        if released.is_empty() || !self.is_open() {
            return;
        }
        let ListHoldings { claims, copied, .. } = &mut *self.held.lock();
        for (file, claim) in claims.iter_mut().flatten().enumerate().skip(*copied) {
            *claim = claim.take().or_else(|| released.of(self.key(file)));
        }
    }

    /// Leaves a place for the claim of each of the first `count` files.
    fn keep_claims(&self, held: &mut ListHoldings, count: usize, released: &mut Released) {
        let claims = held.claims.get_or_insert_default();
        for (file, claim) in claims.iter_mut().enumerate().skip(count) {
            claim.take().into_iter().for_each(|claim| released.add(self.key(file), claim));
        }
        claims.resize(count, None);
    }

    pub fn is_open(&self) -> bool {
        self.list.initialized()
    }

    /// How many files there are. For a segment of format 4 it says one, until they have been found.
    pub fn count(&self) -> usize {
        let listed = || self.segment.files.map_or(1, |list| list.count as usize);
        self.list.get().map_or_else(listed, |list| list.files.entries.len())
    }

    /// What they all take in memory while they are mounted.
    pub fn page_map_bytes(&self) -> u64 {
        let stored = self.segment.files.map_or(0, |list| list.page_map_bytes);
        self.list.get().map_or(mounted_bytes(self.count() as u64, stored), |it| it.page_map_bytes)
    }

    /// The same for segments that are known to have the same files, as those cut from one large file do.
    pub fn page_maps_id(&self) -> ObjectId {
        self.list.get().map_or(self.id, |list| list.page_maps_id)
    }

    async fn open_list(&self, sources: &Sources, urgency: Urgency) -> Result<()> {
        let open = async || {
            let object = self.segment.files.map_or(self.segment.row_map, |list| list.object);
            sources.turn_to_open(&self.objects, object, urgency).await;
            let files = Files::of(&self.objects, &self.segment, &self.shared_lists).await?;
            let rows = files.entries.iter().map(|it| it.file.rows).sum();
            let page_map_bytes = files.entries.iter().map(page_map_bytes).sum();
            let keys = files.entries.iter().map(OpenFile::mount_key);
            let page_maps_id = ObjectId::derived(keys.collect_vec());
            Result::Ok(OwnedList { files, rows, page_map_bytes, page_maps_id })
        };
        self.list.get_or_try_init(open).await.map(drop)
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
                Some(bytes) => held.note_size(file, self.entry(file).file.rows, bytes),
                None if read_at.elapsed() < WRITE_WAIT => held.unconfirmed.push((file, read_at)),
                None => (held.pages[file], held.copied) = (None, file.min(held.copied)),
            }
        }
        held.measured
    }

    /// What all their narrow columns take, if those that were never read take `bytes_per_row`.
    pub fn column_bytes(&self, bytes_per_row: f64) -> u64 {
        let Measured { bytes, rows, .. } = self.held.lock().measured;
        let unread_rows =
            if self.are_worth_copying() { self.rows().saturating_sub(rows) } else { 0 };
        bytes + (unread_rows as f64 * bytes_per_row) as u64
    }

    fn are_worth_copying(&self) -> bool {
        self.count() as u64 <= MOST_COPIED_SMALL_FILES.max(self.rows() / SMALL_FILE_ROWS)
    }

    fn rows(&self) -> u64 {
        self.list.get().map_or(self.segment.rows.into(), |list| list.rows)
    }

    /// Retains the page maps that fit in `bytes`, and no others. Returns how many may be unmounted.
    pub fn retain_page_maps(&self, bytes: u64) -> usize {
        self.held.lock().room_for_maps = bytes;
        if !self.is_open() {
            return self.count();
        }
        let count =
            self.fitting(bytes, self.page_map_bytes(), |file| page_map_bytes(self.entry(file)));
        let ListHoldings { retainers, mounted, .. } = &mut *self.held.lock();
        retainers.truncate(count);
        let loose = self.entries().take(count).skip(retainers.len());
        retainers.extend(loose.map(|entry| self.objects.mounts.retain(OpenFile::mount_key(entry))));
        *mounted = count.min(*mounted);
        *mounted +=
            retainers[*mounted..].iter().take_while(|retainer| retainer.is_mounted()).count();
        count - *mounted
    }

    /// Whether the page maps of all files were mounted when they were last retained.
    pub fn are_mounted(&self) -> bool {
        self.list.initialized() && self.held.lock().mounted == self.count()
    }

    /// Mounts the list, and the page maps that have room.
    pub async fn mount_page_maps(
        self: Arc<Self>,
        sources: Arc<Sources>,
        urgency: Urgency,
    ) -> Result<()> {
        self.open_list(&sources, urgency).await?;
        let room = self.held.lock().room_for_maps;
        self.retain_page_maps(room);
        let missing = self
            .held
            .lock()
            .retainers
            .iter()
            .positions(|retainer| !retainer.is_mounted())
            .collect_vec();
        let missing = missing.into_iter().map(|file| self.entry(file)).collect_vec();
        let (objects, sources, mut mounts) = (&self.objects, &sources, Vec::new());
        let place = |it: &FileEntry| {
            (it.page_map.pack, it.page_map.block.offset / u64::from(MAP_BYTES_A_READ))
        };
        for entries in missing.chunk_by(|a, b| place(a) == place(b)) {
            mounts.push(async move {
                let map = entries[0].page_map;
                if !objects.ranges.cache.holds(map.pack.id, map.block.range()) {
                    sources.turn_at_store(urgency).await;
                }
                OpenFile::mount_all(objects, entries).await
            });
        }
        let mounts = stream::iter(mounts).buffer_unordered(Lane::Headers.width());
        mounts.fold(Ok(()), async |all, one| all.and(one)).await
    }

    /// Keeps on the disk the narrow columns that fit in the `granted` part of the `wanted` bytes.
    /// Returns the number of files that have room, unless all of them are copied.
    pub fn protect_columns(
        &self,
        (granted, wanted): (u64, u64),
        bytes_per_row: f64,
        released: &mut Released,
    ) -> Option<usize> {
        if !self.are_worth_copying() {
            return None;
        }
        if !self.is_open() {
            let has_room =
                granted >= wanted && self.held.lock().room_for_maps >= self.page_map_bytes();
            return has_room.then(|| self.count());
        }
        let mut held = self.held.lock();
        let guess = |file| (self.entry(file).file.rows as f64 * bytes_per_row) as u64;
        let size = |file| held.sizes.get(file).copied().flatten().unwrap_or_else(|| guess(file));
        let count = self.fitting(granted, wanted, size).min(held.retainers.len());
        if held.claims.as_ref().map(Vec::len) != Some(count) {
            // The others may be evicted from now on, and so are looked for again when they have room.
            held.pages.iter_mut().skip(count).for_each(|pages| *pages = None);
            held.unconfirmed.retain(|(file, _)| *file < count);
            held.copied = held.copied.min(count);
            self.keep_claims(&mut held, count, released);
        }
        (held.copied < count).then_some(count)
    }

    /// Copies the narrow columns of the first `count` files to the disk, from the `holders` if it can.
    pub async fn copy_columns(
        self: Arc<Self>,
        (fetcher, projection): (Fetcher, Projection),
        count: usize,
        (sources, holders): (Arc<Sources>, Route),
        urgency: Urgency,
    ) -> Result<()> {
        self.open_list(&sources, urgency).await?;
        let missing = {
            let ListHoldings { pages, sizes, claims, .. } = &mut *self.held.lock();
            claims.get_or_insert_with(|| vec![None; count]);
            sizes.resize(sizes.len().max(count), None);
            pages.resize(pages.len().max(count), None);
            pages.iter().take(count).positions(Option::is_none).collect_vec()
        };
        let holders = Holders::among(&holders, self.objects.peers.cluster.me());
        let copy =
            |file| self.copy_file((&fetcher, &projection), file, (&sources, &holders), urgency);
        let copies = stream::iter(missing).map(copy).buffer_unordered(Lane::Columns.width());
        copies.fold(Ok(()), async |all, one| all.and(one)).await
    }

    async fn copy_file(
        &self,
        (fetcher, projection): (&Fetcher, &Projection),
        file: usize,
        (sources, holders): (&Sources, &Holders),
        urgency: Urgency,
    ) -> Result<()> {
        let open = OpenFile::mount(&self.objects, self.entry(file)).await?;
        let pages = fetcher.narrow_pages(open.mapped(), projection);
        let claim = Claim::new(&self.objects.ranges.cache, &pages);
        // A later plan may have found that the file has no room, once it knew what the first ones take.
        match self.held.lock().claim_of(file) {
            Some(place) => *place = Some(claim.clone()),
            None => return Ok(()),
        }
        let cache = &self.objects.ranges.cache;
        let lacking = || pages.iter().copied().filter(|page| cache.disk_room_of(*page) == 0);
        sources.copy_pages(cache, holders, &lacking().collect_vec(), urgency).await;
        if lacking().next().is_some() {
            sources.turn_at_store(urgency).await;
        }
        let warmed = fetcher.warm(open.mapped(), projection).await?;
        sources.turn_for(warmed.cost.bytes, urgency, &[]).await;
        let written = HashMap::from_iter(warmed.pages);
        let room = |page: &ObjectId| match written.get(page) {
            Some(&bytes) => NodeCache::room_for(bytes),
            None => cache.disk_room_of(*page),
        };
        let bytes = pages.iter().map(room).sum();
        let held = &mut *self.held.lock();
        held.note_size(file, self.entry(file).file.rows, bytes);
        let Some(place) = held.claim_of(file) else { return Ok(()) };
        *place = Some(claim);
        if held.pages[file].replace(pages).is_none() {
            held.unconfirmed.push((file, Instant::now()));
        }
        held.copied += held.pages[held.copied..].iter().take_while(|pages| pages.is_some()).count();
        Ok(())
    }

    fn entry(&self, file: usize) -> &FileEntry {
        let list = &self.list.get().expect("files are numbered only once the list is open").files;
        &list.entries[list.entries.len() - 1 - file]
    }

    fn key(&self, file: usize) -> ObjectId {
        OpenFile::mount_key(self.entry(file))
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

/// About what a file takes in memory while it is mounted.
fn page_map_bytes(entry: &FileEntry) -> u64 {
    mounted_bytes(1, entry.page_map.block.len.into())
}

fn mounted_bytes(files: u64, stored_bytes: u64) -> u64 {
    MOUNTED_FILE_BYTES * files + MOUNTED_MAP_GROWTH * stored_bytes
}
