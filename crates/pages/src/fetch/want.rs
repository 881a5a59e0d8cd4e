//! The rows that a fetch wants from one page, and the ways to get them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lakepin_blocks::{CacheKey, Joining, Reads, Weight};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::kept::CacheView;
use super::load::OpenChunk;
use super::tab::Tab;
use crate::FileSource;
use crate::error::Parsed;
use crate::excerpt::Excerpt;
use crate::format::{Cells, PageCursor, RowReader};
use crate::scan::{Sift, Taker};

/// libzstd decodes a whole page about this many times faster, a byte, than pieces are decoded.
const WHOLE_PAGE_SPEED: u64 = 3;
/// A cached row that may be damaged unnoticed is read again after this long.
const UNSUMMED_LIFE: Duration = Duration::from_secs(60);

/// Such a row, in the cache's memory.
struct Unsummed {
    cell: Arc<Cells>,
    read_at: Instant,
}

/// The wanted rows of one leaf that start in one page.
pub struct Want {
    /// Where the leaf stands in the plan.
    pub slot: usize,
    pub column: OpenChunk,
    pub page: usize,
    /// Counted from the page's first row.
    rows: Vec<u32>,
    /// Whether each row may come from the cache's memory or from an excerpt.
    is_by_row: bool,
    /// One for each row then, and otherwise one for all.
    found: Vec<Option<Arc<Cells>>>,
    /// How to read the missing rows without the rest of the page.
    excerpt: Option<Excerpt>,
    /// Whether the page has proved too large to decompress at once.
    is_huge: bool,
}

impl Want {
    pub fn new(slot: usize, column: OpenChunk, page: usize, rows: Vec<u32>) -> Self {
        let page_rows = column.pages.rows_of(page, column.rows).len();
        let is_swept = !column.keeps_rows && rows.len() * WHOLE_PAGE_SPEED as usize > page_rows;
        let is_by_row = column.is_wide && !is_swept;
        let found = vec![None; if is_by_row { rows.len() } else { 1 }];
        Self { slot, column, page, rows, is_by_row, found, excerpt: None, is_huge: false }
    }

    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    pub fn is_met(&self) -> bool {
        self.found.iter().all(Option::is_some)
    }

    pub fn found_bytes(&self) -> usize {
        self.found.iter().flatten().map(|found| found.values.len()).sum()
    }

    pub fn append_to(&self, cells: &mut Cells) {
        self.found.iter().flatten().for_each(|found| cells.append(found));
    }

    /// Takes what the cache has, and chooses how to read the rest.
    pub fn prepare(&mut self, shelf: &CacheView, reads: &Reads) {
        self.take_cached(shelf, reads);
        let may_be_huge = self.column.leaf.width().is_none() && !self.is_met();
        self.is_huge = may_be_huge && shelf.cache.value(self.huge_key()).is_some();
    }

    fn take_cached(&mut self, shelf: &CacheView, reads: &Reads) {
        let OpenChunk { leaf, ref pages, is_wide, .. } = self.column;
        if !is_wide {
            self.found[0] =
                shelf.rows(reads, self.column.page_id(self.page), leaf, &self.rows).map(Arc::new);
        }
        if !self.is_by_row {
            return;
        }
        self.found = self.rows.iter().map(|&row| self.hot_row(shelf, row)).collect();
        if !self.is_met() {
            let excerpt = Excerpt::plan(&leaf, pages, self.page, &self.missing_rows());
            let limit = self.page_bytes() / WHOLE_PAGE_SPEED;
            self.excerpt = excerpt.filter(|excerpt| excerpt.decoded_bytes() as u64 <= limit);
        }
    }

    /// The ranges to read, unless the whole page is needed.
    pub fn excerpt_ranges(&self) -> Option<Vec<Range<u64>>> {
        self.excerpt.as_ref().map(|excerpt| excerpt.ranges().collect())
    }

    /// About how many bytes this adds to a wave in which `before` comes just before it.
    pub fn wave_bytes(&self, before: Option<&Self>, joining: Joining) -> u64 {
        let bytes = |ranges| joining.join(ranges).iter().map(|it| it.end - it.start).sum::<u64>();
        let earlier = before.map(Self::ranges).unwrap_or_default();
        bytes([&earlier[..], &self.ranges()].concat()).saturating_sub(bytes(earlier))
    }

    fn ranges(&self) -> Vec<Range<u64>> {
        self.excerpt_ranges().unwrap_or_else(|| {
            let (dictionary, data) = self.column.extents([self.page].into_iter());
            dictionary.into_iter().chain(data).map(|extent| extent.range()).collect()
        })
    }

    /// Takes the rows from the `stored` bytes of the excerpt. If those fail a checksum, the rows stay
    /// missing, and the read of the whole page will tell whether the file has changed.
    pub fn take_excerpt(
        &mut self,
        stored: &[Bytes],
        shelf: &CacheView,
        tab: &mut Tab,
    ) -> Parsed<()> {
        let OpenChunk { leaf, codec, .. } = self.column;
        if let Some(rows) =
            self.excerpt.take().and_then(|excerpt| excerpt.decode(&leaf, codec, stored))
        {
            tab.add(rows.iter().map(|row| row.values.len()).sum())?;
            self.fill(rows, shelf);
        }
        Ok(())
    }

    /// Takes the rows from the whole page.
    pub fn take_page(
        &mut self,
        pages: &[PageCursor],
        shelf: &CacheView,
        tab: &mut Tab,
    ) -> Parsed<()> {
        let (mut reader, mut pages) = (RowReader::new(self.column.leaf), pages.iter().cloned());
        let mut read = |row, out: &mut Cells| {
            let bytes_before = out.values.len();
            reader.read(row..row + 1, out, || Ok(pages.next()))?;
            tab.add(out.values.len() - bytes_before)
        };
        if !self.is_by_row {
            let mut found = Cells::default();
            self.rows.iter().try_for_each(|&row| read(row, &mut found))?;
            self.found[0] = Some(Arc::new(found));
            return Ok(());
        }
        let cell_of = |row| {
            let mut cell = Cells::default();
            read(row, &mut cell).map(|()| cell)
        };
        let rows = self.missing_rows().into_iter().map(cell_of).collect::<Parsed<_>>()?;
        self.fill(rows, shelf);
        Ok(())
    }

    /// Puts `cells` in the places of the missing rows of a wide column, and in the cache.
    fn fill(&mut self, cells: Vec<Cells>, shelf: &CacheView) {
        let missing: Vec<usize> = self.missing().collect();
        for (index, cell) in missing.into_iter().zip(cells) {
            let cell = Arc::new(cell);
            if self.column.keeps_rows {
                self.keep_hot_row(shelf, self.rows[index], cell.clone());
            }
            self.found[index] = Some(cell);
        }
    }

    fn missing(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|&index| self.found[index].is_none())
    }

    fn missing_rows(&self) -> Vec<u32> {
        match self.is_by_row {
            true => self.missing().map(|index| self.rows[index]).collect(),
            false => self.rows.clone(),
        }
    }

    fn hot_row(&self, shelf: &CacheView, row: u32) -> Option<Arc<Cells>> {
        let kept = shelf.cache.value(self.hot_key(row))?;
        if self.column.is_summed {
            return kept.downcast().ok();
        }
        let Unsummed { cell, read_at } = kept.downcast_ref()?;
        (read_at.elapsed() < UNSUMMED_LIFE).then(|| cell.clone())
    }

    fn keep_hot_row(&self, shelf: &CacheView, row: u32, cell: Arc<Cells>) {
        let (key, weight) = (self.hot_key(row), size_of::<Cells>() + cell.weight());
        if self.column.is_summed {
            return shelf.cache.keep_value(key, cell, weight);
        }
        let kept = Arc::new(Unsummed { cell, read_at: Instant::now() });
        shelf.cache.keep_value(key, kept, size_of::<Unsummed>() + weight);
    }

    /// The name of a row of a wide column in the cache's memory. Place 0 is the map of its chunk.
    fn hot_key(&self, row: u32) -> CacheKey {
        (self.column.id, 1 + u64::from(self.column.pages.data[self.page].first_row + row))
    }

    /// What a read of the whole page takes, with its dictionary.
    fn page_bytes(&self) -> u64 {
        let (dictionary, data) = self.column.extents([self.page].into_iter());
        dictionary.into_iter().chain(data).map(|extent| u64::from(extent.len)).sum()
    }

    /// Whether it lacks pictures or the like from a page that is too large to hold.
    pub fn lacks_huge_page(&self) -> bool {
        !self.is_met() && (self.is_huge || self.column.is_huge(self.page_bytes()))
    }

    /// Learns what only the page's header tells. Later fetches are spared its load, unless that
    /// `can_be_kept` on the disk.
    pub fn note_huge(&mut self, shelf: &CacheView, can_be_kept: bool) {
        self.is_huge = true;
        if !can_be_kept {
            shelf.cache.keep_value(self.huge_key(), Arc::new(()), 0);
        }
    }

    /// Place 0 of a page is the directory of its pieces.
    fn huge_key(&self) -> CacheKey {
        (self.column.page_id(self.page), 1)
    }

    /// How to get the missing rows of such a page.
    pub fn sift(&self, source: &FileSource, lengths: mpsc::Sender<u32>) -> (Sift, Taker) {
        let OpenChunk { leaf, codec, .. } = self.column;
        let (dictionary, pages) = self.column.extents([self.page].into_iter());
        let sift = Sift { source: source.clone(), leaf, codec, dictionary, pages };
        (sift, Taker { rows: self.missing_rows(), lengths })
    }
}
