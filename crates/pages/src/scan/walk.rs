//! Walks the pages of one column chunk and maps them.

use std::ops::Range;
use std::sync::Arc;

use super::ReadAhead;
use super::stream::{PageStream, read_levels};
use crate::error::{Parsed, ensure};
use crate::excerpt::RecipeWriter;
use crate::format::{
    Codec, Dictionary, Encoding, Leaf, PageCursor, PageHeader, PageKind, StoredPage,
};
use crate::map::{ChunkPages, ColumnChunk, DataPage, PageExtent, ScannedRange};

/// Enough for a page header, unless it holds long statistics.
const USUAL_HEADER_BYTES: u64 = 256;
const MAX_HEADER_BYTES: u64 = 16 << 20;

/// A pass over the pages of one chunk.
pub struct ChunkWalk {
    leaf: Leaf,
    codec: Codec,
    /// Whether the caller reads values. If not, pages are decompressed only as far as the map needs.
    decodes: bool,
    checks_writers_sums: bool,
    unread: Range<u64>,
    /// Where it goes on once those bytes are read.
    later: Option<Range<u64>>,
    group_rows: u32,
    rows_started: u32,
    dictionary: Option<Arc<Dictionary>>,
    recipes: Option<RecipeWriter>,
    pages: ChunkPages,
}

impl ChunkWalk {
    pub fn new(leaf: Leaf, chunk: &ColumnChunk, group_rows: u32, decodes: bool) -> Self {
        Self {
            leaf,
            codec: chunk.codec,
            decodes,
            checks_writers_sums: false,
            unread: chunk.range.clone(),
            later: None,
            group_rows,
            rows_started: 0,
            dictionary: None,
            recipes: None,
            pages: ChunkPages::default(),
        }
    }

    /// Takes only a `stretch` of the chunk. Its map is then of no use, unless that is all of it.
    pub fn over(mut self, ScannedRange { dictionary, data, first_row }: &ScannedRange) -> Self {
        self.unread = dictionary.as_ref().unwrap_or(data).clone();
        self.later = dictionary.as_ref().map(|_| data.clone());
        self.rows_started = *first_row;
        self
    }

    /// Fails at a page that it only maps, if that lacks the checksum which its writer gave it.
    pub fn checking_writers_sums(self) -> Self {
        Self { checks_writers_sums: true, ..self }
    }

    /// Also finds out, if `wanted`, how to read single rows from parts of pages.
    pub fn with_recipes(mut self, wanted: bool) -> Self {
        let row_bytes = (self.unread.end - self.unread.start) / u64::from(self.group_rows);
        self.recipes =
            RecipeWriter::new(&self.leaf, self.codec, row_bytes as usize).filter(|_| wanted);
        self
    }

    /// The next data page of a walk that decodes.
    pub fn next_page(&mut self, reads: &mut ReadAhead) -> Parsed<Option<PageCursor>> {
        while !self.unread.is_empty() {
            if let Some(cursor) = self.step(reads)? {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    /// The length of the longest string in the dictionary, once a row has been read.
    pub fn longest_entry(&self) -> usize {
        self.dictionary.as_ref().map_or(0, |dictionary| dictionary.longest_entry())
    }

    /// Moves on until `rows` rows have started.
    pub fn pass(&mut self, rows: u32, reads: &mut ReadAhead) -> Parsed<()> {
        while self.rows_started < rows && !self.unread.is_empty() {
            self.step(reads)?;
        }
        Ok(())
    }

    /// Walks the rest of the chunk and returns its map.
    pub fn finish(mut self, reads: &mut ReadAhead) -> Parsed<ChunkPages> {
        self.decodes = false;
        self.pass(u32::MAX, reads)?;
        let (found, rows) = (self.rows_started, self.group_rows);
        ensure!(found == rows, "a column has {found} rows in a row group of {rows}");
        if self.pages.recipes.iter().all(Option::is_none) {
            (self.pages.recipes, self.pages.dictionary_recipe) = (Vec::new(), None);
        }
        Ok(self.pages)
    }

    /// Takes one page of any kind.
    fn step(&mut self, reads: &mut ReadAhead) -> Parsed<Option<PageCursor>> {
        let (header, range) = self.take_header(reads)?;
        if !self.decodes && self.recipes.is_none() {
            return self.pass_page(reads, header, range).map(|()| None);
        }
        let bytes = reads.bytes(range.clone())?;
        reads.release(range.clone());
        let (extent, stored) = (PageExtent::of(range.start, &bytes), StoredPage { header, bytes });
        if header.kind == PageKind::Dictionary {
            self.record_dictionary(extent)?;
            let body = stored.decompress(self.codec)?;
            self.pages.dictionary_recipe =
                self.recipes.as_mut().and_then(|recipes| recipes.dictionary(&stored, &body));
            self.dictionary = Some(stored.dictionary(&self.leaf, body)?);
        }
        has_entries(&header).then(|| self.data_page(&stored, extent)).transpose()
    }

    /// Maps a page whose values are not needed, in bounded memory.
    fn pass_page(
        &mut self,
        reads: &mut ReadAhead,
        header: PageHeader,
        range: Range<u64>,
    ) -> Parsed<()> {
        let mut stream = PageStream::new(reads, range);
        // Without lists, a page's header tells its rows.
        let levels = (has_entries(&header) && self.leaf.max_repetition > 0).then(|| {
            stream.parse(header, self.codec, |stored, body| read_levels(&self.leaf, stored, body))
        });
        let extent = stream.finish()?;
        if self.checks_writers_sums {
            extent.check_as_written(&header)?;
        }
        match levels.transpose()? {
            Some(page) => self.record(&header, extent, page.rows(), page.continues()),
            None if has_entries(&header) => {
                self.record(&header, extent, header.count as u32, false)
            }
            None if header.kind == PageKind::Dictionary => self.record_dictionary(extent),
            None => Ok(()),
        }
    }

    fn data_page(&mut self, stored: &StoredPage, extent: PageExtent) -> Parsed<PageCursor> {
        let body = stored.decompress(self.codec)?;
        let page = stored.data(&self.leaf, &body)?;
        self.record(&stored.header, extent, page.rows(), page.continues())?;
        let values = page.values(&self.leaf, self.dictionary.as_ref())?;
        if let Some(recipes) = &self.recipes {
            self.pages.recipes.push(recipes.data(stored, &body, &page, &values));
        }
        Ok(PageCursor::new(page.runs, values))
    }

    fn record_dictionary(&mut self, extent: PageExtent) -> Parsed<()> {
        let is_first = self.pages.dictionary.is_none() && self.pages.data.is_empty();
        ensure!(is_first, "a dictionary follows another page at byte {}", extent.offset);
        self.pages.dictionary = Some(extent);
        Ok(())
    }

    /// Adds to the map a page in which `rows` rows start.
    fn record(
        &mut self,
        header: &PageHeader,
        extent: PageExtent,
        rows: u32,
        continues: bool,
    ) -> Parsed<()> {
        ensure!(!(continues && self.rows_started == 0), "a column starts within a row");
        ensure!(rows <= self.group_rows - self.rows_started, "a column has too many rows");
        let needs_dictionary = header.encoding == Encoding::Dictionary;
        let first_row = self.rows_started;
        self.pages.data.push(DataPage { extent, first_row, continues, needs_dictionary });
        self.rows_started += rows;
        Ok(())
    }

    /// The next page's header, and where the whole page lies.
    fn take_header(&mut self, reads: &mut ReadAhead) -> Parsed<(PageHeader, Range<u64>)> {
        let Range { start, end } = self.unread;
        let mut guess = USUAL_HEADER_BYTES;
        let header = loop {
            match PageHeader::parse(&reads.bytes(start..end.min(start + guess))?) {
                Err(_) if start + guess < end && guess < MAX_HEADER_BYTES => guess *= 16,
                parsed => break parsed?,
            }
        };
        let range = start..start + header.stored_bytes() as u64;
        ensure!(range.end <= end, "the page at byte {start} ends after its column chunk");
        self.unread = self.later.take_if(|_| range.end == end).unwrap_or(range.end..end);
        Ok((header, range))
    }
}

/// Whether it is that of a data page which is not empty.
fn has_entries(header: &PageHeader) -> bool {
    !matches!(header.kind, PageKind::Dictionary | PageKind::Other) && header.count > 0
}
