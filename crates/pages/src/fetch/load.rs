//! Loads whole pages and maps of chunks. Concurrent fetches that need the same one share its load,
//! which runs as a task of its own, so that it outlives a query that gives up.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use lakepin_blocks::{ObjectId, go_on};
use parking_lot::Mutex;

use super::Fetcher;
use super::kept::CacheView;
use super::wave::Wave;
use crate::FileSource;
use crate::error::{Fault, Parsed};
use crate::format::{Codec, Dictionary, Encoding, Leaf, PageCursor, StoredPage};
use crate::map::{ChunkPages, PageExtent};
use crate::scan::AHEAD_BYTES;

/// Decoding this much takes less than handing it to another thread.
const INLINE_BYTES: usize = 64 << 10;
/// A page of byte arrays that takes more than this is decompressed a little at a time.
const MOST_HELD_BYTES: u64 = 32 << 20;
/// A narrow page that takes more than this is not cached. DuckDB writes pages of 100 MiB even for short
/// texts.
const MOST_KEPT_BYTES: u64 = 128 << 20;

/// The loads that are under way.
pub struct Flights<T>(Arc<Mutex<HashMap<ObjectId, Flight<T>>>>);

/// The outcome of a load, for all who wait for it.
#[derive(Clone)]
pub struct Flight<T>(Shared<oneshot::Receiver<Parsed<T>>>);

/// The duty to finish a load. Others join the load until it fails or this is dropped.
pub struct Pilot<T> {
    listed_as: Option<ObjectId>,
    outcome: Option<oneshot::Sender<Parsed<T>>>,
    flights: Flights<T>,
}

impl<T> Default for Flights<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone> Flights<T> {
    /// The load of `id`, if it is under way.
    pub fn get(&self, id: ObjectId) -> Option<Flight<T>> {
        self.0.lock().get(&id).cloned()
    }

    /// The load of `id`, and the duty to do it if nobody has that yet.
    pub fn join(&self, id: ObjectId) -> (Flight<T>, Option<Pilot<T>>) {
        let mut flights = self.0.lock();
        if let Some(flight) = flights.get(&id) {
            return (flight.clone(), None);
        }
        let (sender, receiver) = oneshot::channel();
        let flight = Flight(receiver.shared());
        flights.insert(id, flight.clone());
        (
            flight,
            Some(Pilot {
                listed_as: Some(id),
                outcome: Some(sender),
                flights: Self(self.0.clone()),
            }),
        )
    }
}

impl<T: Clone> Flight<T> {
    pub async fn outcome(self, source: &FileSource) -> Parsed<T> {
        self.0.await.map_err(|_| source.abandoned())?
    }
}

impl<T> Pilot<T> {
    pub fn land(&mut self, outcome: Parsed<T>) {
        // A retry must start a new load, and not be handed this failure.
        if outcome.is_err() {
            self.unlist();
        }
        if let Some(sender) = self.outcome.take() {
            // Nobody may be waiting any more.
            let _ = sender.send(outcome);
        }
    }

    fn unlist(&mut self) {
        if let Some(id) = self.listed_as.take() {
            self.flights.0.lock().remove(&id);
        }
    }
}

impl<T> Drop for Pilot<T> {
    fn drop(&mut self) {
        self.unlist();
    }
}

/// One leaf column of one row group, ready to be read.
#[derive(Clone)]
pub struct OpenChunk {
    /// Names what is cached of it.
    pub id: ObjectId,
    pub leaf: Leaf,
    pub codec: Codec,
    /// Whether only its hot rows are cached.
    pub is_wide: bool,
    /// Whether the rows that are read of such a column join those.
    pub keeps_rows: bool,
    /// Whether the indexer's checksums vouch for what is read. Otherwise it may be damaged unnoticed.
    pub is_summed: bool,
    pub rows: u32,
    pub pages: Arc<ChunkPages>,
}

impl OpenChunk {
    /// Names the rows that start in `page`.
    pub fn page_id(&self, page: usize) -> ObjectId {
        ObjectId::derived((self.id, page))
    }

    /// Whether a page that is stored in so many `bytes` is sifted, and never loaded.
    pub fn is_huge(&self, bytes: u64) -> bool {
        let most_bytes = match (self.is_wide, self.codec.streams()) {
            (true, _) => MOST_HELD_BYTES,
            // A sift would hold as much, and only a load can cache the page.
            (false, true) => AHEAD_BYTES,
            (false, false) => MOST_KEPT_BYTES,
        };
        self.leaf.width().is_none() && bytes > most_bytes
    }

    /// The pages in which some row starts.
    pub fn row_pages(&self) -> impl Iterator<Item = usize> {
        (0..self.pages.data.len()).filter(|page| !self.pages.rows_of(*page, self.rows).is_empty())
    }

    /// What to read for the rows that start in `pages`: the dictionary if any needs it, and the rest.
    pub fn extents(
        &self,
        pages: impl Iterator<Item = usize>,
    ) -> (Option<PageExtent>, Vec<PageExtent>) {
        let data: Vec<_> = pages.flat_map(|page| self.pages.spanned_from(page)).collect();
        let needs_dictionary = data.iter().any(|page| page.needs_dictionary);
        let extents = data.iter().map(|page| page.extent).collect();
        (self.pages.dictionary.filter(|_| needs_dictionary), extents)
    }
}

/// A page and those that its last row reaches into.
#[derive(Clone)]
pub enum LoadedPage {
    Pages(Arc<Vec<PageCursor>>),
    /// They are too large to decompress at once, so their rows have to be sifted.
    Huge {
        can_be_kept: bool,
    },
}

/// The pages that were given to the cache, each with its size there.
pub type KeptPages = Vec<(ObjectId, u64)>;

/// Why pages are loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Rows,
    Warming,
}

/// Pages of one column that are loaded together, so that their dictionary is decoded once.
pub struct PageLoad {
    column: OpenChunk,
    pages: Vec<(usize, Pilot<LoadedPage>)>,
}

impl PageLoad {
    /// Adds `page` to the last of `loads`, or to a new one.
    pub fn add(loads: &mut Vec<Self>, column: &OpenChunk, page: usize, pilot: Pilot<LoadedPage>) {
        match loads.last_mut() {
            Some(last) if last.column.id == column.id => last.pages.push((page, pilot)),
            _ => loads.push(Self { column: column.clone(), pages: vec![(page, pilot)] }),
        }
    }

    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let (dictionary, data) = self.extents();
        dictionary.into_iter().chain(data).map(PageExtent::range)
    }

    /// Reads the pages, and decodes them in its turn.
    pub async fn run(self, wave: Arc<Wave>, fetcher: Fetcher, purpose: Purpose) -> KeptPages {
        let stored = match wave.read(self.ranges().collect()).await {
            Ok(stored) => stored,
            Err(error) => return fail(self.pages, &error.into()),
        };
        let bytes: usize = stored.iter().map(Bytes::len).sum();
        if self.column.is_wide && bytes <= INLINE_BYTES {
            return self.deliver(stored, &fetcher.shelf, purpose);
        }
        let _turn = match purpose {
            Purpose::Warming => Some(wave.warming_turn.lock().await),
            Purpose::Rows => None,
        };
        let shelf = fetcher.shelf.clone();
        fetcher
            .limits
            .decode(fetcher.turns.as_deref(), move || self.deliver(stored, &shelf, purpose))
            .await
            .unwrap_or_default()
    }

    fn extents(&self) -> (Option<PageExtent>, Vec<PageExtent>) {
        self.column.extents(self.pages.iter().map(|(page, _)| *page))
    }

    /// Decodes the `stored` bytes of [`Self::ranges`] a page at a time. Each goes to those who wait,
    /// and a narrow one then to the disk.
    fn deliver(self, stored: Vec<Bytes>, shelf: &CacheView, purpose: Purpose) -> KeptPages {
        let dictionary = self.extents().0;
        let Self { column, pages } = self;
        let (mut stored, mut kept) = (stored.into_iter(), Vec::new());
        let mut next =
            |extent: PageExtent| extent.verify(stored.next().ok_or_else(Fault::truncated)?);
        let dictionary = match dictionary.map(&mut next).transpose() {
            Ok(dictionary) => dictionary,
            Err(fault) => return fail(pages, &fault),
        };
        let (mut decoder, mut due) =
            (Decoder { column: &column, dictionary, entries: None }, pages.into_iter());
        while let Some((first, mut pilot)) = due.next() {
            let spanned = column.pages.spanned_from(first).iter().map(|page| next(page.extent));
            let decoded = spanned
                .collect::<Parsed<Vec<_>>>()
                .and_then(|stored| Ok((decoder.decode(&stored)?, stored)));
            let (loaded, stored) = match decoded {
                Ok(decoded) => decoded,
                Err(fault) => return fail(due.chain([(first, pilot)]), &fault),
            };
            pilot.land(Ok(loaded.clone()));
            // A load is never given up, but its thread may have to make way.
            _ = go_on(stored.iter().map(|page| page.bytes.len()).sum());
            if !column.is_wide && (purpose == Purpose::Warming || shelf.admits()) {
                let (id, rows) = (column.page_id(first), column.pages.rows_of(first, column.rows));
                let (OpenChunk { leaf, codec, .. }, rows) = (&column, rows.len() as u32);
                let size = match loaded {
                    LoadedPage::Pages(pages) => shelf.keep_page(id, *leaf, &pages, rows).ok(),
                    LoadedPage::Huge { can_be_kept: true } => {
                        shelf.keep_huge_page(id, (*leaf, *codec), &stored, rows).ok()
                    }
                    LoadedPage::Huge { can_be_kept: false } => None,
                };
                // A page that cannot be cut fails the fetch that needs its bad row.
                kept.push((id, size.unwrap_or_else(|| shelf.keep_no_rows(id))));
            }
        }
        kept
    }
}

/// Decodes the pages of one load, and their dictionary when the first needs it.
struct Decoder<'a> {
    column: &'a OpenChunk,
    dictionary: Option<StoredPage>,
    entries: Option<Arc<Dictionary>>,
}

impl Decoder<'_> {
    fn decode(&mut self, pages: &[StoredPage]) -> Parsed<LoadedPage> {
        let OpenChunk { leaf, codec, is_wide, .. } = *self.column;
        let count = |encoding| pages.iter().filter(|it| it.header.encoding == encoding).count();
        let (plain, indexed) = (count(Encoding::Plain), count(Encoding::Dictionary));
        let dictionary = self.dictionary.as_ref().filter(|_| indexed > 0);
        let sizes = pages.iter().chain(dictionary).map(|page| page.header.uncompressed_bytes);
        let bytes = sizes.sum::<usize>() as u64;
        // A sift holds the pages of other encodings whole, too.
        let most_bytes =
            if plain + indexed == pages.len() { MOST_HELD_BYTES } else { MOST_KEPT_BYTES };
        if bytes > most_bytes && leaf.width().is_none() && codec.streams() {
            let can_be_kept = !is_wide && plain == pages.len() && bytes <= MOST_KEPT_BYTES;
            return Ok(LoadedPage::Huge { can_be_kept });
        }
        if let (Some(stored), None) = (dictionary, &self.entries) {
            self.entries = Some(stored.dictionary(&leaf, stored.decompress(codec)?)?);
        }
        let cursor = |stored: &StoredPage| {
            let page = stored.data(&leaf, &stored.decompress(codec)?)?;
            page.values(&leaf, self.entries.as_ref())
                .map(|values| PageCursor::new(page.runs, values))
        };
        pages
            .iter()
            .map(cursor)
            .collect::<Parsed<_>>()
            .map(|pages| LoadedPage::Pages(Arc::new(pages)))
    }
}

fn fail(pages: impl IntoIterator<Item = (usize, Pilot<LoadedPage>)>, fault: &Fault) -> KeptPages {
    pages.into_iter().for_each(|(_, mut pilot)| pilot.land(Err(fault.clone())));
    KeptPages::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_is_shared_until_it_fails() {
        let (flights, id) = (Flights::<u8>::default(), ObjectId::random());
        let mut first = flights.join(id).1.unwrap();
        assert!(flights.join(id).1.is_none());
        first.land(Err(Fault::truncated()));
        let mut retry = flights.join(id).1.unwrap();
        drop(first);
        retry.land(Ok(7));
        assert!(flights.join(id).1.is_none());
        drop(retry);
        assert!(flights.join(id).1.is_some());
    }
}
