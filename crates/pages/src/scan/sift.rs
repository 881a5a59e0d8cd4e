//! Takes a few values from a huge page, such as PyIceberg writes for 20,000 pictures.
//!
//! The page is decompressed as it arrives, and every value that is not wanted is left empty. What
//! remains is a small page that reads like any other.

use std::collections::HashSet;
use std::io::{self, BufRead, Read};
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;

use super::ReadAhead;
use super::stream::{PageStream, copy, read_length, read_levels};
use crate::FileSource;
use crate::error::{Fault, Parsed};
use crate::format::{
    Codec, Cursor, Dictionary, Encoding, Leaf, Page, PageHeader, StoredPage, Values,
};
use crate::map::Extent;

/// Some rows that start in one page of a column of byte arrays.
pub struct Sift {
    pub source: FileSource,
    pub leaf: Leaf,
    pub codec: Codec,
    /// Given if the pages need it.
    pub dictionary: Option<Extent>,
    /// That page, and those that its last row reaches into.
    pub pages: Vec<Extent>,
    /// Counted from the first that starts in that page.
    pub rows: Vec<u32>,
    /// Hears the length of each value that is about to be kept. The sift ends when nobody listens.
    pub lengths: mpsc::Sender<u32>,
}

impl Sift {
    /// The pages, in which only the wanted rows have their values. Blocks.
    pub fn run(&self) -> Parsed<Vec<Cursor>> {
        let empty = Arc::new(Dictionary::new(&self.leaf, Bytes::new(), 0)?);
        let (mut pages, mut entries, mut started_rows) = (Vec::new(), HashSet::new(), 0);
        for &extent in &self.pages {
            let (page, wanted) =
                self.read(extent, |stored, body| self.data_page(stored, body, started_rows))?;
            if page.encoding == Encoding::Dictionary
                && let Values::Indexed { indices, .. } = page.values(&self.leaf, Some(&empty))?
            {
                entries.extend(wanted.into_iter().map(|value| indices[value] as usize));
            }
            started_rows += page.rows();
            pages.push(page);
        }
        let dictionary = self.dictionary.map(|extent| {
            self.read(extent, |stored, body| {
                stored.dictionary(&self.leaf, self.thinned(body, stored.header.count, &entries)?)
            })
        });
        let dictionary = dictionary.transpose()?;
        let cursor = |page: Page| {
            let values = page.values(&self.leaf, dictionary.as_ref())?;
            Ok(Cursor::new(page.runs, values))
        };
        pages.into_iter().map(cursor).collect()
    }

    /// See [`PageStream::parse`].
    fn read<T>(
        &self,
        extent: Extent,
        parse: impl FnOnce(&StoredPage, &mut dyn Read) -> Parsed<T>,
    ) -> Parsed<T> {
        let mut reads = ReadAhead::start(self.source.clone(), vec![(0, extent.range())])?;
        let mut stream = PageStream::new(&mut reads, extent.range());
        let header = stream.fill_buf().map_err(Fault::malformed).and_then(PageHeader::parse);
        let parsed = header.and_then(|header| stream.parse(header, self.codec, parse));
        if !self.lengths.is_closed() {
            extent.check(stream.finish()?)?;
        }
        parsed
    }

    /// A page that follows so many `started_rows`, and the places of its wanted values.
    fn data_page(
        &self,
        stored: &StoredPage,
        body: &mut dyn Read,
        started_rows: u32,
    ) -> Parsed<(Page, HashSet<usize>)> {
        let mut page = read_levels(&self.leaf, stored, body)?;
        let wanted = self.wanted(&page, started_rows);
        page.encoded = if page.encoding == Encoding::Plain {
            self.thinned(body, page.count, &wanted)?
        } else {
            let mut encoded = Vec::new();
            body.read_to_end(&mut encoded).map_err(Fault::malformed)?;
            encoded.into()
        };
        Ok((page, wanted))
    }

    fn wanted(&self, page: &Page, mut started_rows: u32) -> HashSet<usize> {
        let (mut wanted, mut values) = (HashSet::new(), 0);
        for run in page.runs.iter().flat_map(|run| std::iter::repeat_n(run, run.count as usize)) {
            started_rows += u32::from(run.repetition == 0);
            if run.definition == self.leaf.max_definition {
                let row = started_rows.checked_sub(1);
                if row.is_some_and(|row| self.rows.binary_search(&row).is_ok()) {
                    wanted.insert(values);
                }
                values += 1;
            }
        }
        wanted
    }

    /// The next `count` byte arrays, each after its length. Those that are not `wanted` are emptied.
    fn thinned(
        &self,
        input: &mut dyn Read,
        count: usize,
        wanted: &HashSet<usize>,
    ) -> Parsed<Bytes> {
        let mut plain = Vec::new();
        for index in 0..count {
            let len = read_length(input)?;
            if wanted.contains(&index) {
                self.lengths.blocking_send(len).map_err(|_| self.source.abandoned())?;
                plain.extend(len.to_le_bytes());
                copy(input, len.into(), &mut plain)?;
            } else {
                plain.extend([0; 4]);
                copy(input, len.into(), &mut io::sink())?;
            }
        }
        Ok(plain.into())
    }
}
