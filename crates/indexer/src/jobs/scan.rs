//! Reads the indexed columns of chosen rows from data files.

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::filter_record_batch;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use lakepin_blocks::ObjectRef;
use lakepin_lake::{LiveFile, Table};
use lakepin_pages::{Projection, Scan, ScanOptions};
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::Context;
use crate::{Error, Result, fingerprint};

/// How many files are open at once, at most.
const FILES_AHEAD: u64 = 32;
/// Fewer are, where they hold more than this between them. The next is always open, or each would
/// begin with a wait for two reads.
const BYTES_AHEAD: u64 = 128 << 20;

/// Some rows of one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    /// The file. Rows that its delete files name are left out.
    pub file: LiveFile,
    /// Which rows.
    pub positions: RoaringTreemap,
    /// Whether to write the file's page map too.
    pub map_pages: bool,
}

impl Piece {
    /// All the live rows of a new file.
    pub fn whole(file: LiveFile) -> Self {
        let mut positions = RoaringTreemap::new();
        positions.insert_range(0..file.rows);
        Self { file, positions, map_pages: true }
    }

    /// The same without the `dead` positions.
    pub fn without(mut self, dead: Option<&RoaringTreemap>) -> Self {
        dead.inspect(|dead| self.positions -= *dead);
        self
    }
}

/// A piece that is being read.
pub struct Reader {
    /// The rows that it yields.
    pub live: RoaringTreemap,
    scan: Scan,
    next_position: u64,
    map_pages: bool,
}

/// Opens `pieces` in order, a few ahead of their use.
pub fn open_all<'a>(
    context: &'a Context<'_>,
    pieces: &'a [Piece],
) -> impl Stream<Item = Result<Reader>> + 'a {
    let largest = pieces.iter().map(|piece| piece.file.size).max().unwrap_or(0);
    let ahead = (BYTES_AHEAD / largest.max(1)).clamp(2, FILES_AHEAD) as usize;
    // Spawned, since this stream is not polled while a file is being read.
    let open = |piece: &Piece| {
        let (table, projection) = (context.table.clone(), context.projection.clone());
        AbortOnDropHandle::new(tokio::spawn(Reader::open(table, projection, piece.clone())))
    };
    stream::iter(pieces).map(open).buffered(ahead).map(|opened| opened?)
}

impl Reader {
    async fn open(table: Table, projection: Projection, piece: Piece) -> Result<Self> {
        let Piece { file, positions, map_pages } = &piece;
        let rows = positions.min().unwrap_or(0)..positions.max().map_or(0, |last| last + 1);
        let options = ScanOptions { rows: Some(rows.clone()), map_pages: *map_pages };
        let source = table.storage.source(&file.location, file.size)?;
        let (scan, deleted) = tokio::join!(
            Scan::open(&source, &projection, &file.facts, options),
            table.deleted_positions(file),
        );
        let scan = scan?;
        if scan.file_rows() != file.rows {
            let (location, found, listed) = (&file.location, scan.file_rows(), file.rows);
            return Err(Error::Refused(format!(
                "data file {location} has {found} rows, but its manifest says {listed}"
            )));
        }
        let live = positions - deleted?;
        Ok(Self { live, scan, next_position: rows.start, map_pages: *map_pages })
    }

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

    /// Stores the page map, if the piece asks for it.
    pub async fn finish(self, context: &Context<'_>) -> Result<Option<ObjectRef>> {
        if !self.map_pages {
            return Ok(None);
        }
        Ok(Some(context.put(self.scan.page_map().await?).await?))
    }
}

/// A new file whose rows are known by their fingerprints but are not indexed yet.
#[derive(Clone, Serialize, Deserialize)]
pub struct Surveyed {
    /// The file's location.
    pub location: std::sync::Arc<str>,
    /// Its page map.
    pub page_map: ObjectRef,
    /// The positions of its live rows.
    pub live: RoaringTreemap,
    /// The fingerprints of those rows, in order.
    pub fingerprints: ObjectRef,
}

/// Maps the pages of the files of `pieces`, and takes the fingerprints of their live rows.
pub async fn survey(context: &Context<'_>, pieces: Vec<Piece>) -> Result<Vec<Surveyed>> {
    let fields = context.shape.columns.fields();
    let mut readers = std::pin::pin!(open_all(context, &pieces));
    let mut surveyed = Vec::new();
    while let Some(mut reader) = readers.try_next().await? {
        let mut fingerprints = Vec::new();
        while let Some((positions, columns)) = reader.next().await? {
            fingerprints.extend(fingerprint::of_rows(&fields, &columns, positions.len())?);
        }
        surveyed.push(Surveyed {
            location: pieces[surveyed.len()].file.location.clone(),
            live: std::mem::take(&mut reader.live),
            fingerprints: context.put(fingerprint::write(&fingerprints)).await?,
            page_map: reader.finish(context).await?.expect("a whole piece maps its pages"),
        });
    }
    Ok(surveyed)
}

/// The positions that the delete files of each of `files` name.
pub async fn deletes(context: &Context<'_>, files: Vec<LiveFile>) -> Result<Vec<RoaringTreemap>> {
    let deleted = async |file: LiveFile| {
        let mut positions = context.table.deleted_positions(&file).await?;
        positions.remove_range(file.rows..);
        Ok(positions)
    };
    stream::iter(files).map(deleted).buffered(FILES_AHEAD as usize).try_collect().await
}
