//! Reads a page of any size front to back, in bounded memory.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use bytes::{Buf, Bytes};

use super::{ReadAhead, WINDOW_BYTES};
use crate::error::{Fault, Parsed};
use crate::format::{Codec, Leaf, Page, PageHeader, PageKind, StoredPage};
use crate::map::PageExtent;

/// The stored bytes of one page. Reading blocks.
pub struct PageStream<'a> {
    reads: &'a mut ReadAhead,
    start: u64,
    unread: Range<u64>,
    window: Bytes,
    hasher: crc32fast::Hasher,
    /// What stopped it, which no `io::Error` can carry through a decompressor.
    fault: Option<Fault>,
}

impl<'a> PageStream<'a> {
    pub fn new(reads: &'a mut ReadAhead, page: Range<u64>) -> Self {
        let (window, hasher, fault) = Default::default();
        Self { reads, start: page.start, unread: page, window, hasher, fault }
    }

    /// Shows `parse` the page that has this `header` up to its compressed part, and that part as it is
    /// decompressed.
    pub fn parse<T>(
        &mut self,
        header: PageHeader,
        codec: Codec,
        parse: impl FnOnce(&StoredPage, &mut dyn Read) -> Parsed<T>,
    ) -> Parsed<T> {
        let mut stored = StoredPage { header, bytes: Bytes::new() };
        let (start, codec) = stored.body(codec);
        let mut before_body = Vec::new();
        copy(self, start as u64, &mut before_body)?;
        stored.bytes = before_body.into();
        let len = header.uncompressed_bytes.saturating_sub(start - header.header_bytes);
        parse(&stored, &mut codec.decompressing(self, len)?)
    }

    /// Passes over the rest, and tells what the whole page was.
    pub fn finish(mut self) -> Parsed<PageExtent> {
        while self.fault.is_none() && !self.unread.is_empty() {
            self.advance()?;
        }
        let extent = PageExtent::summed(self.start..self.unread.end, self.hasher.finalize());
        self.fault.map_or(Ok(extent), Err)
    }

    fn advance(&mut self) -> Parsed<()> {
        let next = self.unread.start..self.unread.end.min(self.unread.start + WINDOW_BYTES);
        self.window = self.reads.bytes(next.clone())?;
        self.hasher.update(&self.window);
        self.unread.start = next.end;
        self.reads.release(next);
        Ok(())
    }
}

/// A data page without its values, which are next in `body`.
pub fn read_levels(leaf: &Leaf, stored: &StoredPage, body: &mut dyn Read) -> Parsed<Page> {
    let mut levels = Vec::new();
    for most in [leaf.max_repetition, leaf.max_definition] {
        if most > 0 && matches!(stored.header.kind, PageKind::DataV1 { .. }) {
            let len = read_length(body)?;
            levels.extend(len.to_le_bytes());
            copy(body, len.into(), &mut levels)?;
        }
    }
    stored.data(leaf, &levels.into())
}

/// The length that precedes a byte array.
pub fn read_length(input: &mut dyn Read) -> Parsed<u32> {
    let mut prefix = [0; 4];
    input.read_exact(&mut prefix).map_err(Fault::malformed)?;
    Ok(u32::from_le_bytes(prefix))
}

/// Moves exactly `len` bytes.
pub fn copy(input: &mut dyn Read, len: u64, out: &mut impl io::Write) -> Parsed<()> {
    let copied = io::copy(&mut input.take(len), out).map_err(Fault::malformed)?;
    if copied == len { Ok(()) } else { Err(Fault::truncated()) }
}

impl BufRead for PageStream<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.window.is_empty() && !self.unread.is_empty() && self.fault.is_none() {
            self.fault = self.advance().err();
        }
        Ok(&self.window)
    }

    fn consume(&mut self, bytes: usize) {
        self.window.advance(bytes);
    }
}

impl Read for PageStream<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let bytes = self.fill_buf()?.read(out)?;
        self.consume(bytes);
        Ok(bytes)
    }
}
