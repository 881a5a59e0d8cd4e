//! Decompresses large pages of plain byte arrays a little at a time.

use std::io::{self, Read};

use super::stream::{copy, read_length, read_levels};
use crate::error::{Fault, Parsed};
use crate::format::{Codec, Leaf, LevelRun, PageCursor, StoredPage, Values};

const SLICE_BYTES: usize = 256 << 10;

/// Some consecutive pages, as if they had been written as many small ones.
pub struct SlicedPages<'a> {
    leaf: Leaf,
    codec: Codec,
    unopened: &'a [StoredPage],
    /// What is left of the open page, with its next run last.
    runs: Vec<LevelRun>,
    values: Box<dyn Read + 'a>,
}

impl<'a> SlicedPages<'a> {
    pub fn new(leaf: Leaf, codec: Codec, pages: &'a [StoredPage]) -> Self {
        Self { leaf, codec, unopened: pages, runs: Vec::new(), values: Box::new(io::empty()) }
    }

    pub fn next_slice(&mut self) -> Parsed<Option<PageCursor>> {
        if self.runs.is_empty() {
            let Some(stored) = self.unopened.split_off_first() else { return Ok(None) };
            self.open(stored)?;
        }
        let (mut runs, mut plain) = (Vec::new(), Vec::new());
        while plain.len() < SLICE_BYTES
            && let Some(run) = self.runs.pop()
        {
            let mut count = if run.definition == self.leaf.max_definition { 0 } else { run.count };
            while count < run.count && plain.len() < SLICE_BYTES {
                let len = read_length(&mut self.values)?;
                plain.extend(len.to_le_bytes());
                copy(&mut self.values, len.into(), &mut plain)?;
                count += 1;
            }
            runs.push(LevelRun { count, ..run });
            self.runs
                .extend((count < run.count).then(|| LevelRun { count: run.count - count, ..run }));
        }
        Ok(Some(PageCursor::new(runs, Values::Plain(plain.into()))))
    }

    fn open(&mut self, stored: &'a StoredPage) -> Parsed<()> {
        let (start, codec) = stored.body(self.codec);
        let body = stored.bytes.get(start..).ok_or_else(Fault::truncated)?;
        let levels_bytes = start - stored.header.header_bytes;
        let len = stored.header.uncompressed_bytes.saturating_sub(levels_bytes);
        self.values = Box::new(codec.decompressing(body, len)?);
        self.runs = read_levels(&self.leaf, stored, &mut self.values)?.runs;
        self.runs.reverse();
        Ok(())
    }
}
