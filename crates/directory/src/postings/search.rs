//! Finds the best rows by their words, without scoring most of them.
//!
//! In a band, each word offers the list with its highest count that is left, and those counts bound
//! the score. A step takes the shortest of these lists, splits its rows by the other words' lists in
//! the same way, and drops it. One queue holds all bands, until no bound reaches the cut.

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Result, all};
use lakepin_segment::Address;
use lakepin_segment::text::{Bm25, Statistics, TextQuery};

use super::best::{BestRows, Ties};
use super::sequence::GROUP;
use super::spans::{RowSpan, sift, sifted};
use super::words::{QueryWords, WordRemainder, shortest_free};
use super::{Band, BandList, LiveRows, PostingsReader, WordLists};

/// Lifts bounds clear of rounding.
const BOUND_MARGIN: f64 = 1.0 + 1e-12;
/// A *step* is the look-up of one span in a list, and opening a list costs about this many.
const LIST_STEPS: u64 = 64;
/// Unpacking this many numbers costs a step.
const NUMBERS_A_STEP: u64 = 16;
/// Even the smallest run may take this many steps.
const FREE_STEPS: u64 = if cfg!(test) { 1 << 24 } else { 1 << 18 };
/// A list is read in windows of so many rows, which bounds the memory that splitting them takes.
const WINDOW_ROWS: u32 = if cfg!(test) { 1 << 10 } else { 1 << 20 };
/// Its rows are split as soon as there are this many, while they are in the processor's cache.
const BATCH_ROWS: usize = if cfg!(test) { 1 << 6 } else { 1 << 14 };
/// When a list is not at hand, the wave also takes so much of its word's shortest lists.
const READ_AHEAD_BYTES: u64 = 2 << 20;

/// A stretch of a ranking by BM25, in which ties go by address.
#[derive(Clone, Copy)]
pub struct TextWindow<'a> {
    /// It must be one that [`TextWindow::is_supported`].
    pub query: &'a TextQuery,
    /// Those of the query's column, over the whole snapshot.
    pub statistics: &'a Statistics,
    /// The score and the address after which the stretch begins.
    pub after: Option<(f64, &'a Address)>,
    /// Its number of rows.
    pub depth: usize,
}

impl TextWindow<'_> {
    /// Whether runs can rank by `query`: it has whole words in one column, and needs one of them.
    pub fn is_supported(query: &TextQuery) -> bool {
        QueryWords::of(query).is_some()
    }
}

/// The search in one band.
struct Front<'a> {
    index: usize,
    band: &'a Band,
    /// The rows of the segments that are searched, in windows.
    rows: Vec<RowSpan>,
    /// All lists of each word.
    lists: Vec<&'a [BandList]>,
}

struct PostingsSearch<'a> {
    reader: PostingsReader<'a>,
    words: &'a QueryWords<'a>,
    lists: &'a [Arc<WordLists>],
    bm25: Bm25,
    best: BestRows<'a>,
    steps_left: u64,
}

impl PostingsReader<'_> {
    /// The `wanted` rows of `segments` and their ties, or none if the segments would find them sooner. That is so
    /// for many optional words, whose combinations multiply faster than their bounds fall.
    pub fn search(
        self,
        segments: &[Option<&LiveRows>],
        wanted: TextWindow,
    ) -> Result<Option<Ties>> {
        let Some(words) = QueryWords::of(wanted.query) else { return Ok(None) };
        let lists = all(words.all.iter().map(|word| self.lists(word)))?;
        let searched = segments.iter().positions(Option::is_some).map(|it| it..it + 1);
        let join = |a: Range<usize>, b: Range<_>| {
            if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) }
        };
        let (searched, mut fronts) = (searched.coalesce(join).collect_vec(), Vec::new());
        for (index, band) in self.postings.bands.iter().enumerate() {
            let lists = lists.iter().map(|lists| lists.of_band(index)).collect_vec();
            let offers =
                lists.iter().map(|lists| WordRemainder { lists, is_fixed: false }).collect_vec();
            let windows = |segments: &Range<usize>| {
                let (start, end) = (band.starts[segments.start], band.starts[segments.end]);
                let window = move |start| RowSpan { start, end: end.min(start + WINDOW_ROWS) };
                (start..end).step_by(WINDOW_ROWS as usize).map(window)
            };
            let rows = searched.iter().flat_map(windows).collect();
            fronts.push((Front { index, band, rows, lists }, offers));
        }
        let rows = segments.iter().flatten().map(|it| u64::from(it.row_map.rows())).sum::<u64>();
        let mut search = PostingsSearch {
            reader: self,
            words: &words,
            lists: &lists,
            bm25: Bm25::new(wanted.statistics, wanted.query.columns()[0].terms.len()),
            best: BestRows::new(self, segments, wanted),
            // A sweep of the segments costs about as much.
            steps_left: FREE_STEPS + rows / 2,
        };
        // Scores are not negative, so they sort as their bits do.
        let mut queue = BinaryHeap::new();
        for (front, offers) in &fronts {
            queue.extend(search.bound(front, offers).map(|it| (it.to_bits(), front.index)));
        }
        while let Some((bound, index)) = queue.pop()
            && f64::from_bits(bound) >= search.best.cut()
        {
            let (front, offers) = &mut fronts[index];
            search.advance(front, offers)?;
            if search.has_given_up() {
                return Ok(None);
            }
            queue.extend(search.bound(front, offers).map(|it| (it.to_bits(), index)));
        }
        Ok(Some(search.best.finish()))
    }
}

impl<'a> PostingsSearch<'a> {
    fn score(&self, offers: &[WordRemainder], length: u32) -> f64 {
        let counts = offers.iter().map(|it| it.lists.first().map_or(0, |list| list.count));
        self.bm25.score(counts, length)
    }

    /// A score that no row exceeds with these `offers`, unless none can match and reach the cut.
    fn bound(&self, front: &Front, offers: &[WordRemainder]) -> Option<f64> {
        let bound = self.score(offers, front.band.class.shortest()) * BOUND_MARGIN;
        (bound >= self.best.cut() && self.words.may_match(offers)).then_some(bound)
    }

    fn has_given_up(&self) -> bool {
        self.steps_left == 0 || self.best.is_swamped
    }

    /// Ranks the rows of the band's shortest list, and drops that from `offers`.
    fn advance(&mut self, front: &Front<'a>, offers: &mut [WordRemainder<'a>]) -> Result<()> {
        let (word, list) = shortest_free(offers).expect("only a list gives a bound");
        offers[word].is_fixed = true;
        let (mut set, mut batch, mut rows) = (self.reader.cursor(&list.rows), Vec::new(), 0);
        let mut windows = front.rows.iter().peekable();
        while !self.has_given_up()
            && self.bound(front, offers).is_some()
            && windows.peek().is_some()
        {
            while rows < BATCH_ROWS
                && let Some(window) = windows.next()
            {
                let add = |span: RowSpan| {
                    rows += span.rows().len();
                    batch.push(span);
                };
                sift::<true>(&mut set, &[*window], add)
                    .inspect_err(|_| self.read_ahead(word, list))?;
            }
            self.spend(LIST_STEPS + batch.len() as u64);
            self.split(front, &batch, &mut offers.to_vec())?;
            batch.clear();
            rows = 0;
        }
        offers[word].drop_first();
        Ok(())
    }

    /// Ranks `rows`, which are in the fixed lists of `offers`.
    fn split(
        &mut self,
        front: &Front<'a>,
        rows: &[RowSpan],
        offers: &mut [WordRemainder<'a>],
    ) -> Result<()> {
        while !rows.is_empty() && !self.has_given_up() && self.bound(front, offers).is_some() {
            let Some((word, list)) = shortest_free(offers) else {
                return self.collect(front, rows.to_vec(), offers);
            };
            offers[word].is_fixed = true;
            if self.bound(front, offers).is_some() {
                let part = self.sift::<true>(word, list, rows)?;
                self.split(front, &part, &mut offers.to_vec())?;
            }
            offers[word].drop_first();
        }
        Ok(())
    }

    /// Ranks those of `rows` that hold no word but the fixed ones.
    fn collect(
        &mut self,
        front: &Front<'a>,
        mut rows: Vec<RowSpan>,
        offers: &[WordRemainder],
    ) -> Result<()> {
        for word in offers.iter().positions(|offer| !offer.is_fixed) {
            for list in front.lists[word].iter().rev() {
                rows = self.sift::<false>(word, list, &rows)?;
            }
        }
        let Front { index, band, .. } = *front;
        if band.class.is_exact() {
            return self.best.add(self.score(offers, band.class.shortest()), index, &rows);
        }
        let mut lengths = self.reader.cursor(&band.lengths);
        for row in rows.iter().flat_map(|span| span.rows()) {
            let length = band.length(&mut lengths, row).inspect_err(|_| {
                rows.iter()
                    .flat_map(|it| it.rows())
                    .for_each(|it| _ = band.length(&mut lengths, it));
            });
            let score = self.score(offers, length?);
            self.best.add(score, index, &[RowSpan::of(row)])?;
        }
        Ok(())
    }

    fn sift<const INSIDE: bool>(
        &mut self,
        word: usize,
        list: &'a BandList,
        rows: &[RowSpan],
    ) -> Result<Vec<RowSpan>> {
        let mut set = self.reader.cursor(&list.rows);
        let part = sifted::<INSIDE>(&mut set, list.rows.len(), rows);
        let part = part.inspect_err(|_| self.read_ahead(word, list))?;
        let unpacking = set.unpacked * GROUP as u64 / NUMBERS_A_STEP;
        self.spend(LIST_STEPS + unpacking + rows.len().max(part.len()) as u64);
        Ok(part)
    }

    fn spend(&mut self, steps: u64) {
        self.steps_left = self.steps_left.saturating_sub(steps);
    }

    /// The search starts again after each wave, so a wave takes what it is likely to miss next.
    fn read_ahead(&self, word: usize, missed: &BandList) {
        self.reader.want(&missed.rows);
        let mut bytes = 0;
        for list in self.lists[word].0.iter().sorted_by_key(|list| list.rows.len()) {
            bytes += list.rows.stored_bytes();
            if bytes > READ_AHEAD_BYTES {
                break;
            }
            self.reader.want(&list.rows);
        }
    }
}
