//! Takes a few values from a huge page, such as PyIceberg writes for 20,000 pictures.
//!
//! The page is decompressed as it arrives, and every value that is not wanted is left empty. What
//! remains is a small page that reads like any other.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Read};
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tokio::sync::mpsc;

use super::ReadAhead;
use super::stream::{PageStream, copy, read_length, read_levels};
use crate::FileSource;
use crate::error::{Fault, Parsed};
use crate::format::{
    Codec, Dictionary, Encoding, Leaf, Page, PageCursor, PageHeader, StoredPage, Values,
};
use crate::map::PageExtent;

/// The places of some values or rows, each with the takers that want it.
type WantedPlaces<'a> = HashMap<usize, Vec<&'a Taker>>;

/// One page of a column of byte arrays.
pub struct Sift {
    pub source: FileSource,
    pub leaf: Leaf,
    pub codec: Codec,
    /// Given if the pages need it.
    pub dictionary: Option<PageExtent>,
    /// That page, and those that its last row reaches into.
    pub pages: Vec<PageExtent>,
}

/// A fetch that wants some rows of the page.
pub struct Taker {
    /// Counted from the first that starts in that page.
    pub rows: Vec<u32>,
    /// Hears the length of each of its values that is about to be kept. When it stops listening, the
    /// values that no other taker wants are dropped.
    pub lengths: mpsc::Sender<u32>,
}

impl Taker {
    pub fn has_left(&self) -> bool {
        self.lengths.is_closed()
    }
}

impl Sift {
    /// What it reads.
    pub fn bytes(&self) -> u64 {
        self.dictionary.iter().chain(&self.pages).map(|extent| u64::from(extent.len)).sum()
    }

    /// The pages, in which only the rows of `takers` have their values. Blocks.
    pub fn run(&self, takers: &[Taker]) -> Parsed<Vec<PageCursor>> {
        let empty = Arc::new(Dictionary::new(&self.leaf, Bytes::new(), 0)?);
        let (mut rows, mut entries) = (WantedPlaces::default(), WantedPlaces::default());
        for taker in takers {
            taker.rows.iter().for_each(|&row| rows.entry(row as usize).or_default().push(taker));
        }
        let (mut pages, mut started_rows) = (Vec::new(), 0);
        for &extent in &self.pages {
            let (page, wanted) = self.read(extent, takers, |stored, body| {
                let mut page = read_levels(&self.leaf, stored, body)?;
                let wanted = self.wanted(&page, started_rows, &rows);
                page.encoded = match page.encoding {
                    Encoding::Plain => self.thinned(body, page.count, &wanted, takers)?,
                    _ => whole(body)?,
                };
                Ok((page, wanted))
            })?;
            if page.encoding == Encoding::Dictionary
                && let Values::Indexed { indices, .. } = page.values(&self.leaf, Some(&empty))?
            {
                for (value, takers) in wanted {
                    entries.entry(indices[value] as usize).or_default().extend(takers);
                }
            }
            started_rows += page.rows();
            pages.push(page);
        }
        let dictionary = self.dictionary.map(|extent| {
            self.read(extent, takers, |stored, body| {
                let plain = self.thinned(body, stored.header.count, &entries, takers)?;
                stored.dictionary(&self.leaf, plain)
            })
        });
        let dictionary = dictionary.transpose()?;
        let cursor = |page: Page| {
            let values = page.values(&self.leaf, dictionary.as_ref())?;
            Ok(PageCursor::new(page.runs, values))
        };
        pages.into_iter().map(cursor).collect()
    }

    /// See [`PageStream::parse`].
    fn read<T>(
        &self,
        extent: PageExtent,
        takers: &[Taker],
        parse: impl FnOnce(&StoredPage, &mut dyn Read) -> Parsed<T>,
    ) -> Parsed<T> {
        let mut reads = ReadAhead::start(self.source.clone(), vec![(0, extent.range())], None)?;
        let mut stream = PageStream::new(&mut reads, extent.range());
        let header = stream.fill_buf().map_err(Fault::malformed).and_then(PageHeader::parse);
        let parsed = header.clone().and_then(|header| stream.parse(header, self.codec, parse));
        if !takers.iter().all(Taker::has_left) {
            extent.check(stream.finish()?, header.ok().as_ref())?;
        }
        parsed
    }

    /// The values of the wanted `rows` in a `page` that follows so many `started_rows`.
    fn wanted<'a>(
        &self,
        page: &Page,
        mut started_rows: u32,
        rows: &WantedPlaces<'a>,
    ) -> WantedPlaces<'a> {
        let (mut wanted, mut values) = (WantedPlaces::default(), 0);
        for run in page.runs.iter().flat_map(|run| std::iter::repeat_n(run, run.count as usize)) {
            started_rows += u32::from(run.repetition == 0);
            if run.definition == self.leaf.max_definition {
                let takers = started_rows.checked_sub(1).and_then(|row| rows.get(&(row as usize)));
                wanted.extend(takers.map(|takers| (values, takers.clone())));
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
        wanted: &WantedPlaces,
        takers: &[Taker],
    ) -> Parsed<Bytes> {
        let (mut kept, mut staying) = (BTreeMap::new(), Vec::from_iter(takers));
        for index in 0..count {
            let (len, listeners) = (read_length(input)?, wanted.get(&index));
            let hears = |taker: &&&Taker| taker.lengths.blocking_send(len).is_ok();
            if listeners.is_some_and(|takers| takers.iter().filter(hears).count() > 0) {
                let mut value = Vec::new();
                copy(input, len.into(), &mut value)?;
                value.shrink_to_fit();
                kept.insert(index, value);
            } else {
                copy(input, len.into(), &mut io::sink())?;
            }
            if listeners.is_some() && staying.extract_if(.., |it| it.has_left()).count() > 0 {
                kept.retain(|index, _| !wanted[index].iter().all(|taker| taker.has_left()));
            }
            if staying.iter().all(|taker| taker.has_left()) {
                return Err(self.source.abandoned().into());
            }
        }
        let mut plain = Vec::with_capacity(4 * count + kept.values().map(Vec::len).sum::<usize>());
        for value in (0..count).map(|index| kept.remove(&index).unwrap_or_default()) {
            plain.extend((value.len() as u32).to_le_bytes());
            plain.extend(value);
        }
        Ok(plain.into())
    }
}

fn whole(body: &mut dyn Read) -> Parsed<Bytes> {
    let mut bytes = Vec::new();
    body.read_to_end(&mut bytes).map_err(Fault::malformed)?;
    Ok(bytes.into())
}
