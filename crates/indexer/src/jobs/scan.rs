//! Reads the indexed columns of chosen rows from data files.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter_record_batch;
use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::{LiveFile, Table};
use lakepin_pages::{PlannedScan, Projection, Scan, ScanOptions};
use lakepin_version::PageMapRef;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use super::Context;
use crate::site::Site;
use crate::{Error, Result};

/// How many footers are read ahead, and how many files are open at once, at most.
const FILES_AHEAD: usize = 128;
/// Fewer are open where they would hold more than this between them. That is room for two of any
/// size, or each would begin with a wait for the store.
const BYTES_AHEAD: u64 = 128 << 20;
/// Pages that take more than a file's share of that are in no task's estimate.
const HUGE_PAGE_BYTES: u64 = BYTES_AHEAD / 2;
/// However well a file is compressed, its first rows are taken to need this much each, decoded.
const DECODED_ROW_BYTES: u64 = 1 << 10;
const DECODED_ROWS_AHEAD: u64 = 4096;
/// So many rows are mapped in the time in which one is indexed.
const MAPPED_ROWS_A_ROW: u64 = 8;
/// A page map is read if it may save going through this many rows before the first that is wanted.
const LEAST_SKIPPED_ROWS: u64 = 4096;

/// Some rows of one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct FilePiece {
    /// The file. Rows that its delete files name are left out.
    pub file: LiveFile,
    /// Which rows.
    pub positions: RoaringTreemap,
    /// Whether to write the file's page map too.
    pub map_pages: bool,
    /// The page map, if the file has one already.
    pub page_map: Option<PageMapRef>,
}

impl FilePiece {
    /// Some rows of a file, with nothing said of its pages.
    pub fn of(file: LiveFile, positions: RoaringTreemap) -> Self {
        Self { file, positions, map_pages: false, page_map: None }
    }

    /// About as many rows as would take as long to index as it does.
    pub fn cost(&self) -> u64 {
        let only_maps = self.map_pages && self.positions.is_empty();
        if only_maps { self.file.rows / MAPPED_ROWS_A_ROW } else { self.positions.len() }
    }

    /// All the live rows of a new file.
    pub fn whole(file: LiveFile) -> Self {
        let mut positions = RoaringTreemap::new();
        positions.insert_range(0..file.rows);
        Self { map_pages: true, ..Self::of(file, positions) }
    }

    /// The same without the `dead` positions.
    pub fn without(mut self, dead: Option<&RoaringTreemap>) -> Self {
        dead.inspect(|dead| self.positions -= *dead);
        self
    }
}

/// A piece that is being read.
pub struct PieceReader {
    /// The rows that it yields.
    pub live: RoaringTreemap,
    scan: Scan,
    next_position: u64,
    map_pages: bool,
    _room: OwnedSemaphorePermit,
    _huge_pages: Option<OwnedSemaphorePermit>,
}

/// Opens `pieces` in order, ahead of their use. A file counts by the bytes that are read of it, which
/// are few where it is mostly pictures.
pub fn open_all(
    context: &Context<'_>,
    pieces: &[FilePiece],
) -> impl Stream<Item = Result<PieceReader>> + use<> {
    let (table, projection) = (context.table.clone(), context.projection.clone());
    let (site, for_starts) = (context.site.clone(), context.site.clone());
    // All is spawned, since the stream is not polled while a file is being read.
    let plan = move |piece| {
        let planned = Planned::new(site.clone(), table.clone(), projection.clone(), piece);
        AbortOnDropHandle::new(tokio::spawn(planned))
    };
    let room = Arc::new(Semaphore::new(BYTES_AHEAD as usize));
    let start = move |planned: std::result::Result<Result<Planned>, JoinError>| {
        let (room, site) = (room.clone(), for_starts.clone());
        async move { planned??.start(room, &site).await }
    };
    let readers = stream::iter(pieces.to_vec()).map(plan).buffered(FILES_AHEAD).then(start);
    let (sender, opened) = futures::channel::mpsc::channel(FILES_AHEAD);
    let opening = AbortOnDropHandle::new(tokio::spawn(readers.map(Ok).forward(sender)));
    let failure = opening.into_stream().filter_map(async |ended| Some(Err(ended.err()?.into())));
    opened.chain(failure)
}

/// A piece whose footer and deletes have been read.
struct Planned {
    scan: PlannedScan,
    piece: FilePiece,
    first_position: u64,
}

impl Planned {
    async fn new(
        site: Arc<Site>,
        table: Table,
        projection: Projection,
        mut piece: FilePiece,
    ) -> Result<Self> {
        let FilePiece { file, positions, map_pages, page_map } = &piece;
        let rows = positions.min().unwrap_or(0)..positions.max().map_or(0, |last| last + 1);
        let page_map = match page_map.filter(|_| rows.start >= LEAST_SKIPPED_ROWS) {
            Some(map) => Some(site.read(map.pack, |reads| map.open(reads)).await?),
            None => None,
        };
        let options = ScanOptions { rows: Some(rows.clone()), map_pages: *map_pages, page_map };
        let source = table.storage.source(&file.location, file.size)?;
        let (scan, deleted) = tokio::join!(
            PlannedScan::new(&source, &projection, &file.facts, options),
            table.deleted_positions(file),
        );
        let scan = scan?;
        piece.positions -= deleted?;
        Ok(Self { scan, piece, first_position: rows.start })
    }

    /// Starts to read, once the task has `room`, and the machine has room for any huge pages. A task's
    /// pieces start in order, so none holds room that an earlier one waits for.
    async fn start(self, room: Arc<Semaphore>, site: &Site) -> Result<PieceReader> {
        let FilePiece { file, positions: live, map_pages, .. } = self.piece;
        let decoded_bytes = live.len().min(DECODED_ROWS_AHEAD) * DECODED_ROW_BYTES;
        let bytes = self
            .scan
            .bytes_ahead()
            .max(decoded_bytes)
            .max(self.scan.string_page_bytes())
            .min(BYTES_AHEAD / 2);
        let _room = room.acquire_many_owned(bytes as u32).await.expect("it is never closed");
        let _huge_pages = match self.scan.string_page_bytes() {
            bytes @ HUGE_PAGE_BYTES.. => Some(site.machine.hold_huge_pages(bytes).await),
            _ => None,
        };
        let scan = self.scan.start()?;
        if scan.file_rows() != file.rows {
            let (location, found, listed) = (&file.location, scan.file_rows(), file.rows);
            return Err(Error::Refused(format!(
                "data file {location} has {found} rows, but its manifest says {listed}"
            )));
        }
        Ok(PieceReader {
            live,
            scan,
            next_position: self.first_position,
            map_pages,
            _room,
            _huge_pages,
        })
    }
}

impl PieceReader {
    /// The positions of the next rows, and their values in the order of the indexed fields.
    pub async fn next(&mut self) -> Result<Option<(Vec<u64>, Vec<ArrayRef>)>> {
        let Some(mut batch) = self.scan.next().await? else { return Ok(None) };
        let span = self.next_position..self.next_position + batch.num_rows() as u64;
        self.next_position = span.end;
        let mut live = self.live.iter();
        live.advance_to(span.start);
        let positions: Vec<u64> = live.take_while(|position| *position < span.end).collect();
        if positions.len() < batch.num_rows() {
            let keep: Vec<bool> = span.map(|position| self.live.contains(position)).collect();
            batch = filter_record_batch(&batch, &BooleanArray::from(keep))
                .map_err(|error| Error::Bug(error.to_string()))?;
        }
        Ok(Some((positions, batch.columns().to_vec())))
    }

    /// The page map and its id, if the piece asks for one.
    pub async fn page_map(self) -> Result<Option<(ObjectId, Bytes)>> {
        if !self.map_pages {
            return Ok(None);
        }
        let (map, bytes) = self.scan.page_map().await?;
        Ok(Some((map.id, bytes)))
    }
}

/// The positions that the delete files of each of `files` name.
pub async fn deletes(context: &Context<'_>, files: Vec<LiveFile>) -> Result<Vec<RoaringTreemap>> {
    let deleted = async |file: LiveFile| {
        let mut positions = context.table.deleted_positions(&file).await?;
        positions.remove_range(file.rows..);
        Ok(positions)
    };
    stream::iter(files).map(deleted).buffered(FILES_AHEAD).try_collect().await
}
