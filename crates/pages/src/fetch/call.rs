//! The steps of one fetch: find each cell's page, look in the cache, read what is missing.

use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use lakepin_blocks::{ObjectId, Weight};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinHandle;

use super::kept::read_rows;
use super::load::{Column, Flight, Load, Loaded};
use super::wave::Wave;
use super::{Cost, Fetched, Fetcher, MappedFile};
use crate::Projection;
use crate::error::Parsed;
use crate::format::{Cells, RowReader};
use crate::map::{Group, Pages};
use crate::scan::map_chunk;

/// A fetch that must read more than this takes several waves.
const WAVE_BYTES: u64 = 32 << 20;
/// Decoding more cells than this takes too long for an async thread.
const INLINE_CELLS: usize = 256;

/// The wanted rows of one leaf that start in one page.
struct Want {
    slot: usize,
    column: Column,
    page: usize,
    /// Counted from the page's first row.
    rows: Vec<u32>,
    found: Option<Cells>,
}

impl Want {
    fn first_row(&self) -> u32 {
        self.column.pages.data[self.page].first_row
    }

    /// The name of a row of a wide column in the cache's memory.
    fn hot_key(&self, row: u32) -> lakepin_blocks::CacheKey {
        (self.column.id, 1 + u64::from(self.first_row() + row))
    }

    fn stored_bytes(&self) -> u64 {
        let (dictionary, data) = self.column.extents([self.page].into_iter());
        dictionary.iter().chain(&data).map(|extent| u64::from(extent.len)).sum()
    }
}

pub struct Call<'a> {
    fetcher: &'a Fetcher,
    file: MappedFile<'a>,
    cost: Cost,
}

impl<'a> Call<'a> {
    pub fn new(fetcher: &'a Fetcher, file: MappedFile<'a>) -> Self {
        Self { fetcher, file, cost: Cost::default() }
    }

    pub async fn fetch(mut self, projection: &Projection, positions: &[u64]) -> Parsed<Fetched> {
        let plan = projection.plan(&self.file.map.layout.schema, self.file.map.schema_id)?;
        let mut wants = self.locate(&plan.leaves, positions).await?;
        let cells = positions.len() * plan.leaves.len();
        compute(cells, || wants.iter_mut().for_each(|want| want.found = self.cached(want)));

        let mut missing: Vec<_> = wants.iter_mut().filter(|want| want.found.is_none()).collect();
        let mut rest = &mut missing[..];
        while !rest.is_empty() {
            let (batch, later) = rest.split_at_mut(wave_len(rest));
            let (flights, _) = self.start_wave(batch).await;
            let source = self.file.source;
            let loaded = try_join_all(flights.into_iter().map(|load| load.outcome(source))).await?;
            let mut pairs = batch.iter_mut().zip(loaded);
            compute(cells, || pairs.try_for_each(|(want, pages)| self.pick(want, &pages)))?;
            rest = later;
        }

        let mut slots = vec![Cells::default(); plan.leaves.len()];
        for want in wants {
            slots[want.slot].append(&want.found.unwrap_or_default());
        }
        let columns = plan.assemble(slots, self.file.facts, positions.iter().copied())?;
        Ok(Fetched { columns, cost: self.cost })
    }

    pub async fn warm(mut self, projection: &Projection) -> Parsed<Cost> {
        let layout = &self.file.map.layout;
        let plan = projection.plan(&layout.schema, self.file.map.schema_id)?;
        // One column at a time, so that warming takes at most one core from the queries.
        for group in &layout.groups {
            for &leaf in &plan.leaves {
                let chunk = &group.chunks[leaf];
                let Some(pages) = chunk.pages.clone().filter(|_| !chunk.is_wide) else { continue };
                let column = self.column(group, leaf, pages);
                let is_missing = |&page: &usize| {
                    !column.pages.rows_of(page, column.rows).is_empty()
                        && !self.fetcher.shelf.has_page(column.page_id(page))
                };
                let want = |page| Want {
                    slot: 0,
                    column: column.clone(),
                    page,
                    rows: Vec::new(),
                    found: None,
                };
                let mut wants: Vec<_> =
                    (0..column.pages.data.len()).filter(is_missing).map(want).collect();
                let mut rest: Vec<_> = wants.iter_mut().collect();
                while !rest.is_empty() {
                    let batch: Vec<_> = rest.drain(..wave_len(&rest)).collect();
                    let (flights, tasks) = self.start_wave(&batch).await;
                    for flight in flights {
                        flight.outcome(self.file.source).await?;
                    }
                    join_all(tasks).await;
                }
            }
        }
        Ok(self.cost)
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
                    wants.push(Want { slot, column: column.clone(), page, rows, found: None });
                }
            }
        }
        Ok(wants)
    }

    fn column(&self, group: &Group, leaf: usize, pages: Arc<Pages>) -> Column {
        let chunk = &group.chunks[leaf];
        Column {
            id: self.chunk_id(group, leaf),
            leaf: self.file.map.layout.schema.leaves[leaf],
            codec: chunk.codec,
            is_wide: chunk.is_wide,
            rows: group.rows,
            pages,
        }
    }

    fn chunk_id(&self, group: &Group, leaf: usize) -> ObjectId {
        ObjectId::derived((self.file.map.id, group.first_row, leaf))
    }

    /// The pages of a chunk that the indexer did not read. The first fetch from it streams it once.
    async fn unmapped_pages(&mut self, group: &Group, leaf: usize) -> Parsed<Arc<Pages>> {
        let id = self.chunk_id(group, leaf);
        if let Some(pages) = self.fetcher.shelf.chunk_map(id) {
            return Ok(pages);
        }
        let (flight, pilot) = self.fetcher.chunk_maps.join(id);
        self.cost.waves += 1;
        if let Some(mut pilot) = pilot {
            let (chunk, fetcher) = (group.chunks[leaf].clone(), self.fetcher.clone());
            let bytes = chunk.range.end - chunk.range.start;
            self.cost +=
                Cost { requests: bytes.div_ceil(crate::scan::WINDOW_BYTES), bytes, waves: 0 };
            let leaf = self.file.map.layout.schema.leaves[leaf];
            let mapping = map_chunk(self.file.source.clone(), leaf, chunk, group.rows);
            tokio::spawn(async move {
                let _reserved = fetcher.limits.reserve(bytes.min(crate::scan::AHEAD_BYTES)).await;
                let pages = mapping.await.map(Arc::new);
                pages.iter().for_each(|pages| fetcher.shelf.keep_chunk_map(id, pages));
                pilot.land(pages);
            });
        }
        flight.outcome(self.file.source).await
    }

    fn cached(&self, want: &Want) -> Option<Cells> {
        let (shelf, column) = (&self.fetcher.shelf, &want.column);
        if !column.is_wide {
            return shelf.rows(column.page_id(want.page), column.leaf, &want.rows);
        }
        let mut cells = Cells::default();
        for &row in &want.rows {
            cells.append(shelf.0.value(want.hot_key(row))?.downcast_ref()?);
        }
        Some(cells)
    }

    /// Starts or joins the load of the page of each of `wants`. Also returns the tasks it started.
    async fn start_wave(
        &mut self,
        wants: &[&mut Want],
    ) -> (Vec<Flight<Loaded>>, Vec<JoinHandle<()>>) {
        let Fetcher { limits, shelf, page_loads, .. } = self.fetcher;
        // Nothing may wait between taking on a load and spawning it, or a cancelled fetch would fail
        // the others that joined.
        let reserved = limits.reserve(wants.iter().map(|want| want.stored_bytes()).sum()).await;
        let (mut flights, mut loads) = (Vec::new(), Vec::new());
        for Want { column, page, .. } in wants.iter().map(|want| &**want) {
            let (flight, pilot) = page_loads.join(column.page_id(*page));
            pilot.into_iter().for_each(|pilot| Load::add(&mut loads, column, *page, pilot));
            flights.push(flight);
        }
        let ranges = loads.iter().flat_map(Load::ranges).collect();
        let wave = Arc::new(Wave::new(self.file.source, limits, ranges, reserved));
        self.cost += wave.cost();
        let spawn = |load: Load| tokio::spawn(load.run(wave.clone(), shelf.clone()));
        (flights, loads.into_iter().map(spawn).collect())
    }

    /// Takes the rows of `want` from its loaded `pages`.
    fn pick(&self, want: &mut Want, pages: &Loaded) -> Parsed<()> {
        let mut found = Cells::default();
        if want.column.is_wide {
            let (mut reader, mut pages) = (RowReader::new(want.column.leaf), pages.iter().cloned());
            for &row in &want.rows {
                let mut cell = Cells::default();
                reader.read(row..row + 1, &mut cell, || Ok(pages.next()))?;
                found.append(&cell);
                let weight = size_of::<Cells>() + cell.weight();
                self.fetcher.shelf.0.keep_value(want.hot_key(row), Arc::new(cell), weight);
            }
        } else {
            read_rows(want.column.leaf, pages, want.rows.iter().copied(), &mut found)?;
        }
        want.found = Some(found);
        Ok(())
    }
}

/// How many of `wants` go into the next wave.
fn wave_len(wants: &[&mut Want]) -> usize {
    let mut bytes = 0;
    let fits = |want: &&&mut Want| {
        bytes += want.stored_bytes();
        bytes <= WAVE_BYTES
    };
    wants.iter().take_while(fits).count().max(1)
}

/// Runs `work` on `cells` cells, and if they are many hands this thread's other tasks to another.
fn compute<T>(cells: usize, work: impl FnOnce() -> T) -> T {
    if cells > INLINE_CELLS && Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread {
        tokio::task::block_in_place(work)
    } else {
        work()
    }
}
