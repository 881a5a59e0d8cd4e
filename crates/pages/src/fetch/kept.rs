//! What fetches keep on the cache's disk: pages of narrow columns, cut into pieces that are cheap to
//! read alone, and the maps of chunks that the indexer did not read.
//!
//! A kept object is a block with the length of its directory, the directory, and then the pieces. Its bytes
//! follow from its page alone, since the disk may mend one copy with parts of another.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use lakepin_blocks::{Block, Cache, ObjectId, ObjectWriter, Reads, Weight, from_bytes, to_bytes};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::cutter::Cutter;
use super::piece::unpack;
use super::symbols::Symbols;
use crate::error::{Fault, Parsed};
use crate::format::{Cells, Codec, Leaf, PageCursor, RowReader, StoredPage};
use crate::map::ChunkPages;
use crate::scan::SlicedPages;

/// A page that a dictionary makes longer than this is not cut, but read from its file each time.
const MAX_COPIED_BYTES: u64 = 16 << 20;
/// Keeping a page costs about twice what decoding it does, and on a full disk it also pushes out
/// another. So that takes one missed page in so many, and most likely one that is often missed.
const KEPT_ONE_IN: u32 = 16;
/// A longer copy goes to the disk in parts of this size.
const WRITE_BYTES: u64 = 4 << 20;
const LENGTH_BLOCK: Block = Block { offset: 0, len: 4 + Block::OVERHEAD };

/// A directory, and where the pieces after it start.
struct CachedDirectory<T> {
    directory: T,
    pieces_offset: u64,
}

#[derive(Serialize, Deserialize)]
struct Pieces {
    rows_each: u32,
    /// Where each piece starts and the last one ends.
    bounds: Vec<u32>,
    symbols: Symbols,
}

impl Pieces {
    fn new(cutter: &Cutter, lengths: impl IntoIterator<Item = usize>) -> Parsed<Self> {
        let (mut bounds, mut end) = (vec![0], 0);
        for len in lengths {
            end += len + Block::OVERHEAD as usize;
            bounds.push(end.try_into().map_err(Fault::malformed)?);
        }
        Ok(Self { rows_each: cutter.rows_each, bounds, symbols: cutter.packer.symbols() })
    }
}

impl Weight for Pieces {
    fn weight(&self) -> usize {
        self.bounds.weight() + self.symbols.weight()
    }
}

/// The fetches' view of a node's cache.
pub struct CacheView {
    pub cache: Arc<dyn Cache>,
    misses: AtomicU32,
}

impl CacheView {
    pub fn new(cache: Arc<dyn Cache>) -> Self {
        Self { cache, misses: AtomicU32::new(0) }
    }

    /// Whether to keep a page that a fetch had to load.
    pub fn admits(&self) -> bool {
        !self.cache.is_full() || self.misses.fetch_add(1, Relaxed) % KEPT_ONE_IN == KEPT_ONE_IN - 1
    }

    /// Keeps the `rows` rows that start in the first of `pages`. Returns the size of the copy.
    pub fn keep_page(
        &self,
        id: ObjectId,
        leaf: Leaf,
        pages: &[PageCursor],
        rows: u32,
    ) -> Parsed<u64> {
        if pages.iter().map(PageCursor::copied_bytes).sum::<u64>() > MAX_COPIED_BYTES {
            return Ok(self.keep_no_rows(id));
        }
        let from_start = || {
            let mut pages = pages.iter().cloned();
            move || Ok(pages.next())
        };
        let mut cutter = Cutter::new(leaf, rows, from_start)?;
        let pieces: Vec<_> = cutter.cut(from_start()).collect::<Parsed<_>>()?;
        let directory = Pieces::new(&cutter, pieces.iter().map(Vec::len))?;
        Ok(self.keep(id, &directory, pieces).end)
    }

    /// The same in bounded memory, for plain byte arrays. The directory comes first, so they are cut twice.
    pub fn keep_huge_page(
        &self,
        id: ObjectId,
        (leaf, codec): (Leaf, Codec),
        pages: &[StoredPage],
        rows: u32,
    ) -> Parsed<u64> {
        let from_start = || {
            let mut slices = SlicedPages::new(leaf, codec, pages);
            move || slices.next_slice()
        };
        let mut cutter = Cutter::new(leaf, rows, from_start)?;
        let lengths = cutter.cut(from_start()).map(|piece| Ok(piece?.len()));
        let lengths: Vec<_> = lengths.collect::<Parsed<_>>()?;
        let directory = Pieces::new(&cutter, lengths)?;
        Ok(self.keep(id, &directory, cutter.cut(from_start()).map_while(Result::ok)).end)
    }

    /// Keeps a directory with no pieces, which misses every row and keeps warming from trying again.
    /// Returns its size.
    pub fn keep_no_rows(&self, id: ObjectId) -> u64 {
        let (bounds, symbols) = Default::default();
        self.keep(id, &Pieces { rows_each: u32::MAX, bounds, symbols }, []).end
    }

    /// Whether the disk holds the page `id`.
    pub fn has_page(&self, id: ObjectId) -> bool {
        self.cache.holds(id, LENGTH_BLOCK.range())
    }

    /// The ascending `rows` of the page `id`, if it is kept and `reads` has it at hand.
    pub fn rows(&self, reads: &Reads, id: ObjectId, leaf: Leaf, rows: &[u32]) -> Option<Cells> {
        let kept = self.directory::<Pieces>(reads, id)?;
        let Pieces { rows_each, bounds, symbols } = &kept.directory;
        let by_piece = rows.chunk_by(|a, b| a / rows_each == b / rows_each).map(|rows| {
            let index = (rows[0] / rows_each) as usize;
            let &[start, end] = bounds.get(index..index + 2)? else { return None };
            let block = Block { offset: kept.pieces_offset + u64::from(start), len: end - start };
            Some((rows, reads.bytes(id, block).ok()?))
        });
        // All pieces are asked for, so that the disk reads them together.
        let (by_piece, mut cells): (Vec<_>, _) = (by_piece.collect(), Cells::default());
        for (rows, packed) in by_piece.into_iter().collect::<Option<Vec<_>>>()? {
            let piece = unpack(leaf, symbols, &packed).ok()?;
            read_rows(leaf, &[piece], rows.iter().map(|row| row % rows_each), &mut cells).ok()?;
        }
        Some(cells)
    }

    /// Replaces any earlier map.
    pub fn keep_chunk_map(&self, id: ObjectId, pages: &Arc<ChunkPages>) {
        self.cache.forget_stored(id, 0..u64::MAX);
        let pieces_offset = self.keep(id, pages, []).start;
        let kept = CachedDirectory { directory: ChunkMap(pages.clone()), pieces_offset };
        self.cache.keep_value((id, 0), Arc::new(kept), pages.weight());
    }

    pub async fn chunk_map(&self, id: ObjectId) -> Option<Arc<ChunkPages>> {
        let reads = Reads::new(self.cache.clone());
        loop {
            let kept = self.directory::<ChunkMap>(&reads, id);
            if !reads.read_disk().await {
                return kept.map(|kept| kept.directory.0.clone());
            }
        }
    }

    /// Returns where the pieces start, and where the object ends.
    fn keep(
        &self,
        id: ObjectId,
        directory: &impl Serialize,
        pieces: impl IntoIterator<Item = Vec<u8>>,
    ) -> Range<u64> {
        let directory = to_bytes(directory);
        let mut object = ObjectWriter::named(id);
        object.block(&(directory.len() as u32).to_le_bytes());
        object.block(&directory);
        let pieces_offset = object.position();
        let write = |(offset, bytes)| self.cache.keep_stored(id, offset, bytes);
        let mut written = 0;
        for piece in pieces {
            if object.position() - written >= WRITE_BYTES {
                written = object.position();
                write(object.take_written());
            }
            object.block(&piece);
        }
        write(object.take_written());
        pieces_offset..object.position()
    }

    fn directory<T: DeserializeOwned + Weight>(
        &self,
        reads: &Reads,
        id: ObjectId,
    ) -> Option<Arc<CachedDirectory<T>>> {
        if let Some(kept) = self.cache.value((id, 0)).and_then(|value| value.downcast().ok()) {
            return Some(kept);
        }
        let len = u32::from_le_bytes(*reads.bytes(id, LENGTH_BLOCK).ok()?.first_chunk()?);
        let block = Block { offset: LENGTH_BLOCK.len.into(), len: len + Block::OVERHEAD };
        let directory: T = from_bytes(&reads.bytes(id, block).ok()?).ok()?;
        let weight = size_of::<CachedDirectory<T>>() + directory.weight();
        let kept = Arc::new(CachedDirectory { directory, pieces_offset: block.range().end });
        self.cache.keep_value((id, 0), kept.clone(), weight);
        Some(kept)
    }
}

#[derive(Deserialize)]
struct ChunkMap(Arc<ChunkPages>);

impl Weight for ChunkMap {
    fn weight(&self) -> usize {
        self.0.weight()
    }
}

/// Appends the ascending `rows`, counted from the first that starts in `pages`, to `out`.
fn read_rows(
    leaf: Leaf,
    pages: &[PageCursor],
    rows: impl IntoIterator<Item = u32>,
    out: &mut Cells,
) -> Parsed<()> {
    let (mut reader, mut pages) = (RowReader::new(leaf), pages.iter().cloned());
    rows.into_iter().try_for_each(|row| reader.read(row..row + 1, out, || Ok(pages.next())))
}
