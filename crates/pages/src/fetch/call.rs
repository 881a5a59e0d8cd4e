//! The steps of one fetch: find each cell's page, look in the cache, read what is missing.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{join_all, try_join, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use lakepin_blocks::{Joining, ObjectId, Reads};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::mpsc;

use super::load::{Flight, KeptPages, LoadedPage, OpenChunk, PageLoad, Purpose};
use super::tab::Tab;
use super::want::Want;
use super::wave::Wave;
use super::{FetchCost, Fetched, Fetcher, MappedFile, Warmed, piece};
use crate::error::{Fault, Parsed};
use crate::format::Cells;
use crate::map::{ChunkPages, ColumnChunk, Group};
use crate::scan::{WINDOW_BYTES, map_chunk};
use crate::{FileSource, Projection};

/// A fetch that must read more than this takes several waves.
const WAVE_BYTES: u64 = 32 << 20;
/// Decoding more rows than this takes too long for an async thread.
const INLINE_ROWS: usize = 32;
const ARRIVALS_AT_ONCE: usize = 16;

/// How the rows of a [`Want`] are coming.
enum Delivery {
    Page(Flight<LoadedPage>),
    Excerpt(Vec<Range<u64>>),
}

enum Arrived {
    Page(LoadedPage),
    Excerpt(Vec<Bytes>),
}

pub struct FetchCall<'a> {
    fetcher: &'a Fetcher,
    file: MappedFile<'a>,
    cost: FetchCost,
    /// Whether it relies on checksums that this node took earlier, and not the indexer.
    uses_own_map: bool,
}

impl<'a> FetchCall<'a> {
    pub fn new(fetcher: &'a Fetcher, file: MappedFile<'a>) -> Self {
        Self { fetcher, file, cost: FetchCost::default(), uses_own_map: false }
    }

    pub async fn fetch(
        mut self,
        projection: &Projection,
        positions: &[u64],
        mut tab: Tab<'_>,
    ) -> Parsed<Fetched> {
        let mut outcome = self.fetch_rows(projection, positions, &mut tab).await;
        if let Err(Fault::Malformed(_)) = outcome {
            // The damage may have been in a reply.
            tab.start_again();
            outcome = self.fetch_rows(projection, positions, &mut tab).await;
        }
        match outcome {
            // Nothing tells which of two readings is the sound one, so a new map could bless rot.
            Err(Fault::Malformed(cause)) if self.uses_own_map => Err(Fault::malformed(format!(
                "{cause} (if the file is sound, a node's first read of it was not: restart the \
                nodes with empty cache folders)"
            ))),
            outcome => outcome,
        }
    }

    async fn fetch_rows(
        &mut self,
        projection: &Projection,
        positions: &[u64],
        tab: &mut Tab<'_>,
    ) -> Parsed<Fetched> {
        let (shelf, rows) = (&self.fetcher.shelf, positions.len());
        let plan = projection.plan(&self.file.map.layout.schema, self.file.map.schema_id)?;
        let mut wants = self.locate(&plan.leaves, positions).await?;
        let reads = Reads::new(shelf.cache.clone());
        let mut prepare = |want: &mut Want| {
            want.prepare(shelf, &reads);
            tab.add(want.found_bytes())
        };
        compute(rows, || wants.iter_mut().try_for_each(&mut prepare))?;
        while reads.read_disk().await {
            let mut narrow = wants.iter_mut().filter(|want| !want.column.is_wide && !want.is_met());
            compute(rows, || narrow.try_for_each(&mut prepare))?;
        }
        if !wants.iter().all(Want::is_met) {
            self.check_reads_store()?;
        }
        loop {
            tab.settle()?;
            if let Some(want) = wants.iter_mut().find(|want| want.lacks_huge_page()) {
                self.sift(want, tab).await?;
                continue;
            }
            let (mut batch, bytes) =
                next_wave(wants.iter_mut().filter(|want| !want.is_met()), self.fetcher.joining);
            if batch.is_empty() {
                break;
            }
            self.read(&mut batch, bytes, Purpose::Rows, tab).await?;
        }
        let mut sizes = vec![0; plan.leaves.len()];
        wants.iter().for_each(|want| sizes[want.slot] += want.found_bytes());
        let mut slots: Vec<_> = sizes.into_iter().map(Cells::with_capacity).collect();
        wants.into_iter().for_each(|want| want.append_to(&mut slots[want.slot]));
        let positions = positions.iter().copied();
        let columns = compute(rows, || plan.assemble(slots, self.file.facts, positions))?;
        Ok(Fetched { columns, cost: self.cost })
    }

    fn check_reads_store(&self) -> Parsed<()> {
        if self.fetcher.reads_store { Ok(()) } else { Err(self.file.source.abandoned().into()) }
    }

    /// All columns share their waves, so that a new file's are kept by the time that queries come.
    pub async fn warm(mut self, projection: &Projection) -> Parsed<Warmed> {
        let (shelf, mut wants, mut pages) = (&self.fetcher.shelf, Vec::new(), KeptPages::new());
        for column in self.narrow_columns(projection)? {
            for page in column.row_pages().filter(|page| !shelf.has_page(column.page_id(*page))) {
                let (id, want) =
                    (column.page_id(page), Want::new(0, column.clone(), page, Vec::new()));
                match want.lacks_huge_page() {
                    true => pages.push((id, shelf.keep_no_rows(id))),
                    false => wants.push(want),
                }
            }
        }
        while !wants.is_empty() {
            let (mut batch, bytes) = next_wave(wants.iter_mut(), self.fetcher.joining);
            let mut tab = Tab::new(&|_| Ok(()));
            let loads = self.read(&mut batch, bytes, Purpose::Warming, &mut tab).await?;
            pages.extend(join_all(loads).await.into_iter().flatten().flatten());
            let done = batch.len();
            wants.drain(..done);
        }
        Ok(Warmed { cost: self.cost, pages })
    }

    pub fn narrow_columns(&self, projection: &Projection) -> Parsed<Vec<OpenChunk>> {
        let layout = &self.file.map.layout;
        let plan = projection.plan(&layout.schema, self.file.map.schema_id)?;
        let chunks = layout.groups.iter().flat_map(|group| {
            let narrow = plan.leaves.iter().filter(|&&leaf| {
                let chunk @ ColumnChunk { range, is_wide, .. } = &group.chunks[leaf];
                !is_wide
                    && chunk.is_summed()
                    && (range.end - range.start) / u64::from(group.rows)
                        <= self.fetcher.warmed_row_bytes
            });
            narrow.filter_map(|&leaf| {
                Some(self.column(group, leaf, group.chunks[leaf].pages.clone()?))
            })
        });
        Ok(chunks.collect())
    }

    /// Finds the page of each of `positions` in each of `leaves`.
    async fn locate(&mut self, leaves: &[usize], mut positions: &[u64]) -> Parsed<Vec<Want>> {
        let groups = &self.file.map.layout.groups;
        let mut wants = Vec::with_capacity(leaves.len());
        while let Some(&first) = positions.first() {
            let group = &groups[groups.partition_point(|group| group.first_row <= first) - 1];
            let within = positions.partition_point(|&position| position < group.positions().end);
            let rows = positions.split_off(..within).unwrap_or_default();
            for (slot, &leaf) in leaves.iter().enumerate() {
                let pages = match &group.chunks[leaf].pages {
                    Some(pages) => pages.clone(),
                    None => self.unmapped_pages(group, leaf).await?,
                };
                let column = self.column(group, leaf, pages);
                let mut rows = rows.iter().map(|row| (row - group.first_row) as u32).peekable();
                while let Some(&row) = rows.peek() {
                    let page = column.pages.page_of(row);
                    let held = column.pages.rows_of(page, column.rows);
                    let rows = std::iter::from_fn(|| rows.next_if(|&row| row < held.end));
                    let rows = rows.map(|row| row - held.start).collect();
                    wants.push(Want::new(slot, column.clone(), page, rows));
                }
            }
        }
        Ok(wants)
    }

    fn column(&self, group: &Group, leaf: usize, pages: Arc<ChunkPages>) -> OpenChunk {
        let chunk = &group.chunks[leaf];
        let mut id = self.chunk_id(group, leaf);
        if chunk.pages.is_none() {
            // Nothing that was read under another map of this node's is used again.
            let sums: Vec<_> = pages.extents().map(|extent| extent.checksum).collect();
            id = ObjectId::derived((id, sums));
        }
        OpenChunk {
            id,
            leaf: self.file.map.layout.schema.leaves[leaf],
            codec: chunk.codec,
            is_wide: chunk.is_wide || !chunk.is_summed(),
            keeps_rows: self.fetcher.keeps_rows,
            is_summed: chunk.is_summed(),
            rows: group.rows,
            pages,
        }
    }

    fn chunk_id(&self, group: &Group, leaf: usize) -> ObjectId {
        ObjectId::derived((piece::LAYOUT, self.file.map.id, group.first_row, leaf))
    }

    /// The pages of a chunk that the indexer did not read. The first fetch from it streams it once.
    async fn unmapped_pages(&mut self, group: &Group, leaf: usize) -> Parsed<Arc<ChunkPages>> {
        let id = self.chunk_id(group, leaf);
        if let Some(pages) = self.fetcher.shelf.chunk_map(id).await {
            self.uses_own_map = true;
            return Ok(pages);
        }
        self.check_reads_store()?;
        let (flight, pilot) = self.fetcher.chunk_maps.join(id);
        self.cost.waves += 1;
        if let Some(mut pilot) = pilot {
            let (chunk, fetcher) = (group.chunks[leaf].clone(), self.fetcher.clone());
            let bytes = chunk.range.end - chunk.range.start;
            self.cost += FetchCost { requests: bytes.div_ceil(WINDOW_BYTES), bytes, waves: 0 };
            let leaf = self.file.map.layout.schema.leaves[leaf];
            let (source, rows) = (self.file.source.clone(), group.rows);
            tokio::spawn(async move {
                let mapping = move || map_chunk(source, leaf, &chunk, rows).map(Arc::new);
                let pages = fetcher.limits.stream(bytes, mapping).await;
                pages.iter().for_each(|pages| fetcher.shelf.keep_chunk_map(id, pages));
                pilot.land(pages);
            });
        }
        flight.outcome(self.file.source).await
    }

    /// Takes the rows of a page that is too large to hold.
    async fn sift(&mut self, want: &mut Want, tab: &mut Tab<'_>) -> Parsed<()> {
        let (lengths, mut kept_lengths) = mpsc::channel(1);
        let (Fetcher { sifts, limits, shelf, .. }, source) = (self.fetcher, self.file.source);
        let (sift, taker) = want.sift(source, lengths);
        let (page, page_bytes) = (want.column.page_id(want.page), sift.bytes());
        let (sifted, is_first) = sifts.join(page, sift, taker, limits);
        let bytes = if is_first { page_bytes } else { 0 };
        self.cost += FetchCost { requests: bytes.div_ceil(WINDOW_BYTES), bytes, waves: 1 };
        let metering = async {
            let mut kept_bytes = 0;
            while let Some(len) = kept_lengths.recv().await {
                kept_bytes += len as usize;
                tab.foresee(kept_bytes)?;
            }
            Ok(())
        };
        let sifted = async { sifted.await.map_err(|_| source.abandoned())? };
        let (pages, ()) = try_join(sifted, metering).await?;
        compute(want.row_count(), || want.take_page(&pages, shelf, tab))
    }

    /// Reads the `bytes` that `wants` lack, in one wave. Each takes its rows as they arrive, so that
    /// few decoded pages are held at once. Returns the tasks that go on to cache whole pages.
    async fn read(
        &mut self,
        wants: &mut [&mut Want],
        bytes: u64,
        purpose: Purpose,
        tab: &mut Tab<'_>,
    ) -> Parsed<Vec<oneshot::Receiver<KeptPages>>> {
        let Fetcher { limits, shelf, page_loads, urgent_loads, joining, races, .. } = self.fetcher;
        let reserved = limits.reserve(bytes).await;
        // Nothing may wait between taking on a load and spawning it, or a cancelled fetch would fail
        // the others that joined.
        let (mut coming, mut loads, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        for want in &*wants {
            if let Some(excerpt) = want.excerpt_ranges() {
                ranges.extend(excerpt.iter().cloned());
                coming.push(Delivery::Excerpt(excerpt));
                continue;
            }
            let id = want.column.page_id(want.page);
            let urgent = urgent_loads.as_ref().and_then(|loads| loads.get(id));
            let (flight, pilot) = urgent.map_or_else(|| page_loads.join(id), |it| (it, None));
            pilot
                .into_iter()
                .for_each(|pilot| PageLoad::add(&mut loads, &want.column, want.page, pilot));
            coming.push(Delivery::Page(flight));
        }
        ranges.extend(loads.iter().flat_map(PageLoad::ranges));
        let source = self.file.source;
        let wave = Arc::new(Wave::new(source, limits, joining.join(ranges), *races, reserved));
        let spawn =
            |load: PageLoad| limits.spawn(load.run(wave.clone(), self.fetcher.clone(), purpose));
        let tasks = loads.into_iter().map(spawn).collect();
        self.cost += wave.cost();
        let coming = (wants.iter_mut().zip(coming))
            .map(|(want, coming)| coming.arrive(&wave, source).map_ok(|arrived| (want, arrived)))
            .collect::<Vec<_>>();
        // A set of futures wakes another thread whenever all of them wait, which a few rows cannot repay.
        let mut arrivals = if coming.len() <= ARRIVALS_AT_ONCE {
            try_join_all(coming).into_stream().left_stream()
        } else {
            let chunks = FuturesUnordered::from_iter(coming).ready_chunks(ARRIVALS_AT_ONCE);
            chunks.map(Parsed::<Vec<_>>::from_iter).right_stream()
        };
        while let Some(arrivals) = arrivals.next().await {
            let arrivals = arrivals?;
            let rows = arrivals.iter().map(|(want, _)| want.row_count()).sum();
            let take = |(want, arrived): (&mut &mut Want, Arrived)| match arrived {
                Arrived::Page(LoadedPage::Pages(pages)) => want.take_page(&pages, shelf, tab),
                Arrived::Page(LoadedPage::Huge { can_be_kept }) => {
                    want.note_huge(shelf, can_be_kept);
                    Ok(())
                }
                Arrived::Excerpt(stored) => want.take_excerpt(&stored, shelf, tab),
            };
            compute(rows, || arrivals.into_iter().try_for_each(take))?;
        }
        Ok(tasks)
    }
}

impl Delivery {
    async fn arrive(self, wave: &Wave, source: &FileSource) -> Parsed<Arrived> {
        match self {
            Self::Page(flight) => flight.outcome(source).await.map(Arrived::Page),
            Self::Excerpt(ranges) => Ok(Arrived::Excerpt(wave.read(ranges).await?)),
        }
    }
}

/// The first of `wants` and as many more as fit in a wave, and the bytes that they take.
fn next_wave<'a>(
    mut wants: impl Iterator<Item = &'a mut Want>,
    joining: Joining,
) -> (Vec<&'a mut Want>, u64) {
    let (mut wave, mut bytes) = (Vec::<&mut Want>::new(), 0);
    while let Some(want) = wants.next().filter(|_| bytes < WAVE_BYTES) {
        bytes += want.wave_bytes(wave.last().map(|before| &**before), joining);
        wave.push(want);
    }
    (wave, bytes)
}

/// Runs `work` on `rows` rows, and if they are many hands this thread's other tasks to another.
fn compute<T>(rows: usize, work: impl FnOnce() -> T) -> T {
    if rows > INLINE_ROWS && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        tokio::task::block_in_place(work)
    } else {
        work()
    }
}
