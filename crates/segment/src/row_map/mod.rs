//! Where a segment's rows lie in the table's data files.
//!
//! The files are sorted and laid end to end, so that an address becomes one integer, its *ordinal*,
//! and ordinals sort as addresses do. A block covers 1,024 row numbers. It holds the rows at which a
//! run of consecutive ordinals starts, and one bit-packed value for each run.

mod inverse;
mod runs;
mod span;

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::{Either, Itertools};
use lakepin_blocks::{
    Block, Error, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, all,
};
use serde::{Deserialize, Serialize};

use crate::inlined::Inlined;
use crate::{MAX_SEGMENT_ROWS, RowSet};
pub use inverse::RowFinder;
use inverse::SortedSpans;
use runs::{AddressRuns, BLOCK_ROWS};
pub use span::Span;

/// A row's place in the table. Addresses sort by file, then position.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// The data file, as the manifest spells it.
    pub file: Arc<str>,
    /// The row's position in that file.
    pub position: u64,
}

/// Maps a segment's row numbers to addresses.
#[derive(Debug)]
pub struct RowMap {
    id: ObjectId,
    header: RowMapHeader,
    /// Indexes of the blocks, by their lowest ordinal.
    by_lowest: Vec<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
struct RowMapHeader {
    rows: u32,
    files: Vec<Arc<str>>,
    /// The ordinal at which each file starts, then the one at which the last ends.
    file_starts: Vec<u64>,
    blocks: Vec<BlockEntry>,
    inlined: Inlined,
    sorted: SortedSpans,
}

impl ObjectKind for RowMapHeader {
    const NAME: &str = "row map";
    const FORMAT: u32 = 4;
}

#[derive(Debug, Serialize, Deserialize)]
struct BlockEntry {
    block: Block,
    /// From its lowest ordinal to just past its highest.
    ordinals: Range<u64>,
}

impl RowMap {
    /// Lays out a row map as a new object. `addresses` gives each row number an index into `files`
    /// and a position; only a dead row may have none.
    pub fn write(files: &[Arc<str>], addresses: &[Option<(u32, u64)>]) -> (ObjectRef, Bytes) {
        let mut spans = Vec::new();
        for (row, address) in (0..).zip(addresses) {
            address.inspect(|address| Span::push(&mut spans, row, *address));
        }
        Self::write_spans(files, addresses.len() as u32, &spans)
    }

    /// The same for a segment of `rows` rows, whose live ones are all in the ascending `spans`.
    pub fn write_spans(files: &[Arc<str>], rows: u32, spans: &[Span]) -> (ObjectRef, Bytes) {
        let mut lengths = vec![0; files.len()];
        for span in spans {
            let length = &mut lengths[span.file as usize];
            *length = span.positions().end.max(*length);
        }
        let used = files.iter().zip(lengths).filter(|&(_, length)| length > 0);
        let (mut sorted, mut file_starts) = (Vec::new(), vec![0]);
        for (file, length) in used.into_grouping_map().max().into_iter().sorted() {
            file_starts.push(file_starts[sorted.len()] + length);
            sorted.push(file.clone());
        }
        let start_of = |file| file_starts[sorted.partition_point(|other| other < file)];
        let starts = files.iter().map(start_of).collect_vec();

        let mut out = ObjectWriter::default();
        let write_block = |first_row: u32| {
            let end = rows.min(first_row + BLOCK_ROWS);
            let later = &spans[spans.partition_point(|span| span.rows().end <= first_row)..];
            let run = |span: &Span| {
                let part = span.part(span.row.max(first_row)..end);
                (part.rows(), starts[part.file as usize] + part.position)
            };
            let runs = later.iter().take_while(|span| span.row < end).map(run).collect_vec();
            let lowest = runs.iter().map(|(_, ordinal)| *ordinal).min();
            let beyond = runs.iter().map(|(rows, ordinal)| ordinal + rows.len() as u64).max();
            let block = out.block(&AddressRuns::encode(first_row..end, &runs));
            BlockEntry { block, ordinals: lowest.unwrap_or(0)..beyond.unwrap_or(0) }
        };
        let blocks = (0..rows).step_by(BLOCK_ROWS as usize).map(write_block).collect();
        let inlined = Inlined::since(0, &out, rows);
        let by_ordinal =
            |span: &Span| (starts[span.file as usize] + span.position, span.len, span.row);
        let (files, sorted) = (sorted, SortedSpans::write(spans.iter().map(by_ordinal), &mut out));
        out.finish(&RowMapHeader { rows, files, file_starts, blocks, inlined, sorted })
    }

    /// Reads a row map's header, in one wave.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Self> {
        let header: RowMapHeader = reads.header(object)?;
        let consistent = header.rows <= MAX_SEGMENT_ROWS
            && header.blocks.len() == header.rows.div_ceil(BLOCK_ROWS) as usize
            && header.file_starts.len() == header.files.len() + 1
            && header.file_starts[0] == 0
            && header.file_starts.is_sorted()
            && header.files.is_sorted();
        if !consistent {
            return Err(Error::Corrupt(format!("the row map {} contradicts itself", object.id)));
        }
        let lowest = |&index: &u32| header.blocks[index as usize].ordinals.start;
        let by_lowest = (0..header.blocks.len() as u32).sorted_by_key(lowest).collect();
        Ok(Self { id: object.id, header, by_lowest })
    }

    /// The object's name.
    pub fn id(&self) -> ObjectId {
        self.id
    }

    /// How many row numbers it covers, dead ones included.
    pub fn rows(&self) -> u32 {
        self.header.rows
    }

    /// The files that hold at least one of its rows, sorted.
    pub fn files(&self) -> &[Arc<str>] {
        &self.header.files
    }

    /// An address that none of its rows lies before, unless it maps no row.
    pub fn lowest(&self) -> Option<Address> {
        let first = &self.header.blocks[*self.by_lowest.first()? as usize];
        self.address(first.ordinals.start).ok()
    }

    /// Puts the addresses of `rows` into the next wave, should there be one.
    pub fn hint(&self, reads: &Reads, rows: Range<u32>) {
        let indexes = rows.start / BLOCK_ROWS..rows.end.min(self.rows()).div_ceil(BLOCK_ROWS);
        let RowMapHeader { blocks, inlined, .. } = &self.header;
        indexes.for_each(|index| inlined.hint(reads, self.id, blocks[index as usize].block));
    }

    /// The address of each of the live `rows`, which may come in any order. Takes one wave.
    pub fn addresses(&self, reads: &Reads, rows: &[u32]) -> Result<Vec<Address>> {
        let mut addresses = vec![None; rows.len()];
        let by_row = rows.iter().copied().zip(0..).sorted_unstable().collect_vec();
        let by_block = by_row.chunk_by(|a, b| a.0 / BLOCK_ROWS == b.0 / BLOCK_ROWS);
        all(by_block.map(|rows: &[(u32, usize)]| {
            let runs = self.runs(reads, rows[0].0 / BLOCK_ROWS)?;
            let mut cursor = runs.cursor();
            for &(row, place) in rows {
                let ordinal = cursor.ordinal(row).filter(|_| row < self.rows());
                addresses[place] = Some(self.address(ordinal.ok_or_else(|| self.lacks(row))?)?);
            }
            Ok(())
        }))?;
        Ok(addresses.into_iter().flatten().collect())
    }

    /// Visits the `rows`, each with a number that orders it as its address does. Takes one wave.
    pub fn for_each_ordinal(
        &self,
        reads: &Reads,
        rows: &RowSet,
        mut visit: impl FnMut(u32, u64),
    ) -> Result<()> {
        let visited = all(self.blocks_in_order(rows).map(|index| {
            let runs = self.runs(reads, index)?;
            let mut cursor = runs.cursor();
            for row in rows.iter_range(self.rows_of(index)) {
                visit(row, cursor.ordinal(row).ok_or_else(|| self.lacks(row))?);
            }
            Ok(())
        }));
        visited.map(drop)
    }

    /// Visits the `rows`, each with its index into [`Self::files`] and its position. Takes one wave.
    pub fn for_each_place(
        &self,
        reads: &Reads,
        rows: &RowSet,
        mut visit: impl FnMut(u32, (u32, u64)),
    ) -> Result<()> {
        let mut located = Ok(());
        self.for_each_ordinal(reads, rows, |row, ordinal| match self.locate(ordinal) {
            Ok(place) => visit(row, place),
            Err(error) => located = Err(error),
        })?;
        located
    }

    /// The `count` rows of `among` with the lowest addresses beyond `after`, in address order.
    /// Takes one wave, and reads only the blocks that could hold one of them.
    pub fn first(
        &self,
        reads: &Reads,
        among: &RowSet,
        after: Option<&Address>,
        count: usize,
    ) -> Result<Vec<(u32, Address)>> {
        if among.end() > self.rows() {
            return Err(self.lacks(among.end() - 1));
        }
        let from = after.map_or(0, |after| self.ordinal_beyond(after));
        let mut lowest = Lowest { count, kept: BinaryHeap::new() };
        let mut pending = false;
        for index in self.blocks_in_order(among) {
            let ordinals = &self.header.blocks[index as usize].ordinals;
            if !lowest.wants(ordinals.start) {
                break;
            }
            let mut rows = among.iter_range(self.rows_of(index)).peekable();
            if ordinals.end <= from && after.is_some() || rows.peek().is_none() {
                continue;
            }
            match self.runs(reads, index) {
                Ok(runs) => {
                    let mut cursor = runs.cursor();
                    for row in rows {
                        let ordinal = cursor.ordinal(row).ok_or_else(|| self.lacks(row))?;
                        if ordinal >= from {
                            lowest.offer(ordinal, row);
                        }
                    }
                }
                Err(Error::Pending) => {
                    pending = true;
                    // The block's end bounds its rows, which may keep later blocks out of the wave.
                    if ordinals.start >= from {
                        rows.take(count).for_each(|row| lowest.offer(ordinals.end, row));
                    }
                }
                Err(error) => return Err(error),
            }
        }
        if pending {
            return Err(Error::Pending);
        }
        let found = lowest.kept.into_sorted_vec().into_iter();
        found.map(|(ordinal, row)| Ok((row, self.address(ordinal)?))).collect()
    }

    /// The one of `among` that lies at `address`. Takes one wave, and none if another segment has the file.
    pub fn row_at(&self, reads: &Reads, among: &RowSet, address: &Address) -> Result<Option<u32>> {
        let Address { file, position } = address;
        if self.files().binary_search(file).is_err() {
            return Ok(None);
        }
        let before = match position.checked_sub(1) {
            Some(position) => Some(Address { file: file.clone(), position }),
            None => (self.files().iter().rfind(|other| *other < file))
                .map(|file| Address { file: file.clone(), position: u64::MAX }),
        };
        let next = self.first(reads, among, before.as_ref(), 1)?.pop();
        Ok(next.filter(|(_, found)| found == address).map(|(row, _)| row))
    }

    /// All rows that have an address, in order, with indexes into [`RowMap::files`]. Takes one wave.
    pub fn spans(&self, reads: &Reads) -> Result<Vec<Span>> {
        let blocks =
            all((0..self.header.blocks.len() as u32).map(|index| self.runs(reads, index)))?;
        let mut spans = Vec::new();
        for (index, runs) in (0..).zip(blocks) {
            for (mut rows, mut ordinal) in runs.iter(self.rows_of(index)) {
                // A run goes on from the end of one file into the next.
                while !rows.is_empty() {
                    let (file, position) = self.locate(ordinal)?;
                    let left_in_file = self.header.file_starts[file as usize + 1] - ordinal;
                    let len = left_in_file.min(rows.len() as u64) as u32;
                    spans.push(Span { row: rows.start, len, file, position });
                    (rows.start, ordinal) = (rows.start + len, ordinal + u64::from(len));
                }
            }
        }
        Ok(spans)
    }

    /// Blocks by their lowest ordinal, among them all that hold a row of `among`.
    fn blocks_in_order(&self, among: &RowSet) -> impl Iterator<Item = u32> {
        if among.len() as usize >= self.by_lowest.len() {
            return Either::Left(self.by_lowest.iter().copied());
        }
        let lowest = |&index: &u32| self.header.blocks[index as usize].ordinals.start;
        let occupied = among.iter().map(|row| row / BLOCK_ROWS).dedup();
        Either::Right(occupied.sorted_unstable_by_key(lowest))
    }

    fn rows_of(&self, index: u32) -> Range<u32> {
        index * BLOCK_ROWS..self.rows().min((index + 1) * BLOCK_ROWS)
    }

    fn runs(&self, reads: &Reads, index: u32) -> Result<Arc<AddressRuns>> {
        let entry = self.header.blocks.get(index as usize);
        let block = entry.ok_or_else(|| self.lacks(index * BLOCK_ROWS))?.block;
        self.header.inlined.decoded(reads, self.id, block, AddressRuns::decode)
    }

    /// The lowest ordinal whose address is above `address`, whose file may not be one of this map's.
    fn ordinal_beyond(&self, address: &Address) -> u64 {
        let starts = &self.header.file_starts;
        match self.files().binary_search(&address.file) {
            Ok(file) => starts[file + 1]
                .min(starts[file].saturating_add(address.position).saturating_add(1)),
            Err(next_file) => starts[next_file],
        }
    }

    fn locate(&self, ordinal: u64) -> Result<(u32, u64)> {
        let starts = &self.header.file_starts;
        let file = starts.partition_point(|&start| start <= ordinal) - 1;
        if file == self.files().len() {
            return Err(Error::Corrupt(format!("the row map {} points past its files", self.id)));
        }
        Ok((file as u32, ordinal - starts[file]))
    }

    fn address(&self, ordinal: u64) -> Result<Address> {
        let (file, position) = self.locate(ordinal)?;
        Ok(Address { file: self.files()[file as usize].clone(), position })
    }

    #[cold]
    fn lacks(&self, row: u32) -> Error {
        Error::Corrupt(format!("the row map {} has no address for row {row}", self.id))
    }
}

/// The `count` lowest ordinals that were offered, each with its row.
struct Lowest {
    count: usize,
    kept: BinaryHeap<(u64, u32)>,
}

impl Lowest {
    #[inline]
    fn wants(&self, ordinal: u64) -> bool {
        self.kept.len() < self.count || self.kept.peek().is_some_and(|worst| ordinal < worst.0)
    }

    #[inline]
    fn offer(&mut self, ordinal: u64, row: u32) {
        if self.wants(ordinal) {
            if self.kept.len() == self.count {
                self.kept.pop();
            }
            self.kept.push((ordinal, row));
        }
    }
}
