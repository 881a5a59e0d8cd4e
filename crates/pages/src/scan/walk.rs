//! Walks the pages of one column chunk and maps them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::ReadAhead;
use super::stream::PageStream;
use crate::error::{Parsed, ensure};
use crate::excerpt::RecipeWriter;
use crate::format::{Codec, Cursor, Dictionary, Encoding, Leaf, PageHeader, PageKind, StoredPage};
use crate::map::{Chunk, DataPage, Extent, Pages, Stretch};

/// Enough for a page header, unless it holds long statistics.
const USUAL_HEADER_BYTES: u64 = 256;
const MAX_HEADER_BYTES: u64 = 16 << 20;

/// A pass over the pages of one chunk.
pub struct ChunkWalk {
    leaf: Leaf,
    codec: Codec,
    /// Whether the caller reads values. If not, pages are decompressed only as far as the map needs.
    decodes: bool,
    unread: Range<u64>,
    /// Where it goes on once those bytes are read.
    later: Option<Range<u64>>,
    group_rows: u32,
    rows_started: u32,
    dictionary: Option<Arc<Dictionary>>,
    recipes: Option<RecipeWriter>,
    pages: Pages,
}

impl ChunkWalk {
    pub fn new(leaf: Leaf, chunk: &Chunk, group_rows: u32, decodes: bool) -> Self {
        Self {
            leaf,
            codec: chunk.codec,
            decodes,
            unread: chunk.range.clone(),
            later: None,
            group_rows,
            rows_started: 0,
            dictionary: None,
            recipes: None,
            pages: Pages::default(),
        }
    }

    /// Takes only a `stretch` of the chunk. Its map is then of no use, unless that is all of it.
    pub fn over(mut self, Stretch { dictionary, data, first_row }: &Stretch) -> Self {
        self.unread = dictionary.as_ref().unwrap_or(data).clone();
        self.later = dictionary.as_ref().map(|_| data.clone());
        self.rows_started = *first_row;
        self
    }

    /// Also finds out, if `wanted`, how to read single rows from parts of pages.
    pub fn with_recipes(mut self, wanted: bool) -> Self {
        let row_bytes = (self.unread.end - self.unread.start) / u64::from(self.group_rows);
        self.recipes =
            RecipeWriter::new(&self.leaf, self.codec, row_bytes as usize).filter(|_| wanted);
        self
    }

    /// The next data page of a walk that decodes.
    pub fn next_page(&mut self, reads: &mut ReadAhead) -> Parsed<Option<Cursor>> {
        while !self.unread.is_empty() {
            if let Some(cursor) = self.step(reads)? {
                return Ok(Some(cursor));
            }
        }
        Ok(None)
    }

    /// Moves on until `rows` rows have started.
    pub fn pass(&mut self, rows: u32, reads: &mut ReadAhead) -> Parsed<()> {
        while self.rows_started < rows && !self.unread.is_empty() {
            self.step(reads)?;
        }
        Ok(())
    }

    /// Walks the rest of the chunk and returns its map.
    pub fn finish(mut self, reads: &mut ReadAhead) -> Parsed<Pages> {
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
    fn step(&mut self, reads: &mut ReadAhead) -> Parsed<Option<Cursor>> {
        let offset = self.unread.start;
        let (stored, extent) = self.take_stored(reads)?;
        match stored.header.kind {
            PageKind::Dictionary => {
                let is_first = self.pages.dictionary.is_none() && self.pages.data.is_empty();
                ensure!(is_first, "a dictionary follows another page at byte {offset}");
                self.pages.dictionary = Some(extent);
                if self.needs_values() {
                    let body = stored.decompress(self.codec)?;
                    self.pages.dictionary_recipe = self
                        .recipes
                        .as_mut()
                        .and_then(|recipes| recipes.dictionary(&stored, &body));
                    self.dictionary = Some(stored.dictionary(&self.leaf, body)?);
                }
                Ok(None)
            }
            PageKind::Other => Ok(None),
            _ if stored.header.count == 0 => Ok(None),
            _ => self.data_page(&stored, extent),
        }
    }

    fn needs_values(&self) -> bool {
        self.decodes || self.recipes.is_some()
    }

    /// Without lists, a page's header tells its rows.
    fn needs_bodies(&self) -> bool {
        self.needs_values() || self.leaf.max_repetition > 0
    }

    fn data_page(&mut self, stored: &StoredPage, extent: Extent) -> Parsed<Option<Cursor>> {
        if !self.needs_bodies() {
            return self.record(stored, extent, stored.header.count as u32, false).map(|()| None);
        }
        let body = stored.decompress(self.codec)?;
        let page = stored.data(&self.leaf, &body)?;
        self.record(stored, extent, page.rows(), page.continues())?;
        if !self.needs_values() {
            return Ok(None);
        }
        let values = page.values(&self.leaf, self.dictionary.as_ref())?;
        if let Some(recipes) = &self.recipes {
            self.pages.recipes.push(recipes.data(stored, &body, &page, &values));
        }
        Ok(Some(Cursor::new(page.runs, values)))
    }

    /// Adds to the map a page in which `rows` rows start.
    fn record(
        &mut self,
        stored: &StoredPage,
        extent: Extent,
        rows: u32,
        continues: bool,
    ) -> Parsed<()> {
        ensure!(!(continues && self.rows_started == 0), "a column starts within a row");
        ensure!(rows <= self.group_rows - self.rows_started, "a column has too many rows");
        let needs_dictionary = stored.header.encoding == Encoding::Dictionary;
        let first_row = self.rows_started;
        self.pages.data.push(DataPage { extent, first_row, continues, needs_dictionary });
        self.rows_started += rows;
        Ok(())
    }

    /// The next page, without its bytes unless they are needed.
    fn take_stored(&mut self, reads: &mut ReadAhead) -> Parsed<(StoredPage, Extent)> {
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
        if !self.needs_bodies() {
            let extent = PageStream::new(reads, range).finish()?;
            return Ok((StoredPage { header, bytes: Bytes::new() }, extent));
        }
        let bytes = reads.bytes(range.clone())?;
        reads.release(range);
        let extent = Extent::of(start, &bytes);
        Ok((StoredPage { header, bytes }, extent))
    }
}
