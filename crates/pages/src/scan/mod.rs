//! Streams the rows of a file, and maps its pages on the way.

mod footer;
mod read_ahead;
mod sift;
mod slices;
mod stream;
mod walk;

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use crate::error::{Error, Fault, Parsed, Result};
use crate::format::{Cells, Leaf, RowReader};
use crate::map::{ChunkPages, ColumnChunk, FileLayout, ScannedRange};
use crate::project::ProjectionPlan;
use crate::{FileFacts, FileSource, PageMap, Projection};
pub use footer::has_partial_ids;
use footer::{Footer, is_large_binary};
use read_ahead::ReadAhead;
pub(crate) use read_ahead::{AHEAD_BYTES, WINDOW_BYTES};
pub(crate) use sift::{Sift, Taker};
pub(crate) use slices::SlicedPages;
use walk::ChunkWalk;

/// A batch has about this many bytes, so that it stays in a core's cache.
const BATCH_BYTES: usize = 1 << 20;
const FIRST_BATCH_ROWS: u32 = 256;
const MAX_BATCH_ROWS: u32 = 8192;
/// A batch ends early with this many bytes, as its rows may be much longer than the last one's.
const MAX_BATCH_BYTES: usize = 8 * BATCH_BYTES;
/// Rows of strings or lists are decoded at most this many at a time, between looks at the batch's size.
const STEP_ROWS: u32 = 16;
/// Decoded batches that may wait for the caller.
const QUEUED_BATCHES: usize = 4;
/// So many rows of a file that is read in one request nearly always fit in those.
const QUEUED_SMALL_ROWS: u64 = 1024;

/// What a scan covers.
#[derive(Debug, Clone, Default)]
pub struct ScanOptions {
    /// The positions to return. `None` is all.
    pub rows: Option<Range<u64>>,
    /// Whether to build the page map, which reads the whole file whatever `rows` is.
    pub map_pages: bool,
    /// The file's page map, if it has been built. Without it, a row group is read from its start.
    pub page_map: Option<PageMap>,
}

/// A stream of a file's rows. A thread of its own decodes them, and ends when this is dropped.
pub struct Scan {
    source: FileSource,
    file_rows: u64,
    maps_pages: bool,
    batches: mpsc::Receiver<RecordBatch>,
    decoder: Option<JoinHandle<Parsed<FileLayout>>>,
    outcome: Option<Result<FileLayout>>,
}

/// A scan that knows what it will read, and has read only the footer.
pub struct PlannedScan {
    source: FileSource,
    work: ScanPlan,
    /// The chunks to read, each with its row group.
    ranges: Vec<(usize, Range<u64>)>,
}

impl PlannedScan {
    /// Reads the footer.
    pub async fn new(
        source: &FileSource,
        projection: &Projection,
        facts: &FileFacts,
        options: ScanOptions,
    ) -> Result<Self> {
        let planned = ScanPlan::plan(source, projection, facts, &options).await;
        let (work, ranges) = planned.map_err(|fault| fault.in_file(&source.location))?;
        Ok(Self { source: source.clone(), work, ranges })
    }

    /// The most bytes of the file that it will hold at once.
    pub fn bytes_ahead(&self) -> u64 {
        self.ranges.iter().map(|(_, range)| range.end - range.start).sum::<u64>().min(AHEAD_BYTES)
    }

    /// An estimate of what its pages of strings and binary values will take beside that.
    pub fn string_page_bytes(&self) -> u64 {
        self.work.string_page_bytes
    }

    /// Starts to read ahead.
    pub fn start(self) -> Result<Scan> {
        let Self { source, mut work, ranges } = self;
        let reads = ReadAhead::start(source.clone(), ranges, work.whole_file.take());
        let reads = reads.map_err(|fault| fault.in_file(&source.location))?;
        let (file_rows, maps_pages) = (work.layout.rows(), work.maps_pages);
        let (sender, batches) = mpsc::channel(QUEUED_BATCHES);
        let decoder = Decoder { work, reads, batch_rows: FIRST_BATCH_ROWS, batches: sender };
        let decoder = Some(tokio::spawn(decoder.run_apart()));
        Ok(Scan { source, file_rows, maps_pages, batches, decoder, outcome: None })
    }
}

impl Scan {
    /// Reads the footer and starts to read ahead.
    pub async fn open(
        source: &FileSource,
        projection: &Projection,
        facts: &FileFacts,
        options: ScanOptions,
    ) -> Result<Self> {
        PlannedScan::new(source, projection, facts, options).await?.start()
    }

    /// The rows of the whole file.
    pub fn file_rows(&self) -> u64 {
        self.file_rows
    }

    /// The next rows, in position order.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        if let Some(batch) = self.batches.recv().await {
            return Ok(Some(batch));
        }
        if let Some(decoder) = &mut self.decoder {
            let layout = decoder.await.map_err(Fault::malformed).flatten();
            self.outcome = Some(layout.map_err(|fault| fault.in_file(&self.source.location)));
            self.decoder = None;
        }
        match &self.outcome {
            Some(Err(error)) => Err(error.clone()),
            _ => Ok(None),
        }
    }

    /// Finishes the scan and returns the page map as an object.
    pub async fn page_map(mut self) -> Result<(ObjectRef, Bytes)> {
        while self.next().await?.is_some() {}
        match self.outcome {
            Some(Ok(layout)) if self.maps_pages => Ok(layout.write()),
            _ => Err(Error::Invalid("the scan was not opened to map pages".into())),
        }
    }
}

/// Downloads a chunk of `rows` rows to map its pages, in bounded memory. Blocks.
pub(crate) fn map_chunk(
    source: FileSource,
    leaf: Leaf,
    chunk: &ColumnChunk,
    rows: u32,
) -> Parsed<ChunkPages> {
    let mut reads = ReadAhead::start(source, vec![(0, chunk.range.clone())], None)?;
    ChunkWalk::new(leaf, chunk, rows, false).checking_writers_sums().finish(&mut reads)
}

/// What a scan is to do.
struct ScanPlan {
    layout: FileLayout,
    /// For each row group the leaves to walk. Those of the plan come first, if any rows are wanted.
    walked: Vec<Vec<(usize, ScannedRange)>>,
    wanted: Range<u64>,
    maps_pages: bool,
    string_page_bytes: u64,
    plan: Arc<ProjectionPlan>,
    schema: SchemaRef,
    facts: FileFacts,
    whole_file: Option<Bytes>,
}

impl ScanPlan {
    /// Also gives the chunks to read.
    async fn plan(
        source: &FileSource,
        projection: &Projection,
        facts: &FileFacts,
        options: &ScanOptions,
    ) -> Parsed<(Self, Vec<(usize, Range<u64>)>)> {
        let mut footer = Footer::read(source, options.map_pages).await?;
        let FileLayout { schema, groups } = &footer.layout;
        let plan = projection.plan(schema, ObjectId::derived(schema))?;
        let wanted = options.rows.clone().unwrap_or(0..u64::MAX);
        let (mut walked, mut unread, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        for (index, group) in groups.iter().enumerate() {
            let is_wanted = !within(&wanted, group.positions()).is_empty();
            let mut leaves = if is_wanted { plan.leaves.clone() } else { Vec::new() };
            for (leaf, chunk) in group.chunks.iter().enumerate().filter(|_| options.map_pages) {
                if is_wanted && plan.leaves.contains(&leaf) {
                    continue;
                }
                if is_large_binary(&schema.leaves[leaf], chunk, group.rows) {
                    unread.push((index, leaf));
                } else {
                    leaves.push(leaf);
                }
            }
            let known = options.page_map.as_ref().filter(|_| !options.map_pages);
            let known = known.and_then(|map| map.layout.groups.get(index));
            let stretch = |leaf: usize| {
                let (chunk, known) = (&group.chunks[leaf], known?.chunks.get(leaf)?);
                let pages = known.pages.as_ref().filter(|_| known.range == chunk.range)?;
                Some(pages.stretch(&within(&wanted, group.positions())))
            };
            let whole = |leaf: usize| ScannedRange::whole(&group.chunks[leaf]);
            let leaves =
                leaves.into_iter().map(|leaf| (leaf, stretch(leaf).unwrap_or(whole(leaf))));
            let leaves: Vec<_> = leaves.collect();
            ranges
                .extend(leaves.iter().flat_map(|(_, it)| it.ranges()).map(|range| (index, range)));
            walked.push(leaves);
        }
        footer.map_from_offset_index(source, &unread).await?;
        let work = Self {
            string_page_bytes: footer.string_page_bytes(&plan.leaves),
            whole_file: footer.whole_file(source),
            layout: footer.layout,
            walked,
            wanted,
            maps_pages: options.map_pages,
            plan,
            schema: projection.schema().clone(),
            facts: facts.clone(),
        };
        Ok((work, ranges))
    }
}

/// The blocking side of a scan.
struct Decoder {
    work: ScanPlan,
    reads: ReadAhead,
    batch_rows: u32,
    batches: mpsc::Sender<RecordBatch>,
}

impl Decoder {
    /// Runs on a new thread, once there is something to decode. It waits for reads and for the caller,
    /// and both need the runtime's blocking threads, so it must not keep one of those. A small file has no
    /// more reads and seldom fills the queue, and it takes less time to decode than a thread does to start.
    async fn run_apart(mut self) -> Parsed<FileLayout> {
        if self.reads.whole_file.is_some() && self.work.layout.rows() <= QUEUED_SMALL_ROWS {
            return tokio::task::spawn_blocking(|| self.run()).await.map_err(Fault::malformed)?;
        }
        self.reads.await_first().await?;
        let (source, (sender, outcome)) = (self.reads.source.clone(), oneshot::channel());
        let run = move || _ = sender.send(self.run());
        // A thread gets the priority of the one that starts it.
        let started = tokio::task::spawn_blocking(|| std::thread::Builder::new().spawn(run)).await;
        let started = started.map_err(|_| source.abandoned())?;
        started.map_err(|cause| source.unavailable(format!("cannot start a thread: {cause}")))?;
        outcome.await.map_err(|_| Fault::malformed("its decoder panicked"))?
    }

    fn run(mut self) -> Parsed<FileLayout> {
        for index in 0..self.work.layout.groups.len() {
            self.row_group(index)?;
        }
        Ok(self.work.layout)
    }

    fn row_group(&mut self, index: usize) -> Parsed<()> {
        let group = &self.work.layout.groups[index];
        let (first_row, group_rows) = (group.first_row, group.rows);
        let wanted = within(&self.work.wanted, group.positions());
        let decoded = if wanted.is_empty() { 0 } else { self.work.plan.leaves.len() };
        let (mut walks, mut readers, mut step) = (Vec::new(), Vec::new(), Some(MAX_BATCH_ROWS));
        for (slot, &(leaf, ref stretch)) in self.work.walked[index].iter().enumerate() {
            let (chunk, leaf) = (&group.chunks[leaf], self.work.layout.schema.leaves[leaf]);
            if slot < decoded && (leaf.width().is_none() || leaf.max_repetition > 0) {
                step = None;
            }
            walks.push(
                ChunkWalk::new(leaf, chunk, group_rows, slot < decoded)
                    .with_recipes(self.work.maps_pages && (chunk.is_wide || leaf.is_vector()))
                    .over(stretch),
            );
            readers.extend(
                (slot < decoded).then(|| RowReader::new(leaf).starting_at(stretch.first_row)),
            );
        }
        // All chunks move on together, in the order in which they are read ahead.
        let is_walked_whole = self.work.maps_pages || wanted.end == group_rows;
        let last = if is_walked_whole { group_rows } else { wanted.end };
        let starts = self.work.walked[index].iter().map(|(_, stretch)| stretch.first_row);
        let (mut start, mut room) = (starts.max().unwrap_or(0), vec![0; decoded]);
        while start < last && !(walks.is_empty() && start >= wanted.end) {
            let stop = [wanted.start, wanted.end].into_iter().find(|&stop| stop > start);
            let mut end = stop.unwrap_or(last).min(start.saturating_add(self.batch_rows));
            let first = if wanted.contains(&start) { start } else { end };
            let mut cells: Vec<_> = room.iter().map(|&bytes| Cells::with_capacity(bytes)).collect();
            let mut rows = first..first;
            loop {
                let next = rows.end..end.min(rows.end.saturating_add(step.unwrap_or(1)));
                for ((walk, reader), out) in walks.iter_mut().zip(&mut readers).zip(&mut cells) {
                    reader.read(next.clone(), out, || walk.next_page(&mut self.reads))?;
                }
                rows.end = next.end;
                if step.is_none() && !rows.is_empty() {
                    step = Some(step_rows(&walks[..decoded]));
                }
                if rows.end == end || value_bytes(&cells) >= MAX_BATCH_BYTES {
                    break;
                }
            }
            end = rows.end;
            walks[decoded..].iter_mut().try_for_each(|walk| walk.pass(end, &mut self.reads))?;
            // The next batch is much like this one, and growing it would copy it.
            room = cells.iter().map(|cells| cells.values.len()).collect();
            self.emit(cells, first_row, rows)?;
            start = end;
        }
        if is_walked_whole {
            for (walk, &(leaf, _)) in walks.into_iter().zip(&self.work.walked[index]) {
                let pages = walk.finish(&mut self.reads)?;
                let chunk = &mut self.work.layout.groups[index].chunks[leaf];
                // However short a vector is, reading it alone costs a hundredth of caching its page.
                chunk.is_wide |= 2 * pages.recipes.iter().flatten().count() > pages.data.len();
                chunk.pages = Some(Arc::new(pages));
            }
        }
        Ok(())
    }

    fn emit(&mut self, cells: Vec<Cells>, first_row: u64, rows: Range<u32>) -> Parsed<()> {
        let dropped = || Fault::Read(Error::Invalid("the scan was dropped".into()));
        if rows.is_empty() {
            return if self.batches.is_closed() { Err(dropped()) } else { Ok(()) };
        }
        let row_bytes = value_bytes(&cells) / rows.len();
        self.batch_rows = ((BATCH_BYTES / row_bytes.max(1)) as u32).clamp(1, MAX_BATCH_ROWS);
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        let positions = rows.map(|row| first_row + u64::from(row));
        let columns = self.work.plan.assemble(cells, &self.work.facts, positions)?;
        let batch = RecordBatch::try_new_with_options(self.work.schema.clone(), columns, &options)?;
        self.batches.blocking_send(batch).map_err(|_| dropped())
    }
}

/// How many rows to decode at a time. The first row has brought the dictionaries, which tell how long
/// the others may be.
fn step_rows(walks: &[ChunkWalk]) -> u32 {
    let row_bytes: usize = walks.iter().map(ChunkWalk::longest_entry).sum();
    ((MAX_BATCH_BYTES / row_bytes.max(1)) as u32).clamp(1, STEP_ROWS)
}

fn value_bytes(cells: &[Cells]) -> usize {
    cells.iter().map(|cells| cells.values.len()).sum()
}

/// The `wanted` positions that lie in a `group`, counted from its start.
fn within(wanted: &Range<u64>, group: Range<u64>) -> Range<u32> {
    let clamp = |position: u64| (position.clamp(group.start, group.end) - group.start) as u32;
    let rows = clamp(wanted.start)..clamp(wanted.end);
    if rows.is_empty() { 0..0 } else { rows }
}
