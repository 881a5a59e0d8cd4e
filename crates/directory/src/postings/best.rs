//! Gathers the best scores, and turns them into rows and addresses.
//!
//! Rows stay in their bands' numbering until the search ends. Of the last tie, only the segments whose
//! files come first are then looked at.

use std::collections::BTreeMap;

use itertools::Itertools;
use lakepin_blocks::{Error, Result, all};
use lakepin_segment::{Address, RowSet};

use super::spans::RowSpan;
use super::{LiveRows, PostingsReader, TextWindow};

/// A row of a ranking by BM25.
#[derive(Debug, Clone, PartialEq)]
pub struct ScoredRow {
    /// Its score.
    pub score: f64,
    /// Where it lies.
    pub address: Address,
    /// The run's number for its segment.
    pub segment: usize,
    /// Its number there.
    pub row: u32,
}

/// A larger tie is left to the segments, which find its first rows without listing the others.
const MOST_TIED_SPANS: usize = 1 << 16;
/// A wave reads ahead for this many more of a tie's segments than it needs rows.
const SPARE_MISSES: usize = 128;

/// The best rows of a search, and all that tie with the last. They have no addresses yet.
#[derive(Default)]
pub struct Ties(BTreeMap<u64, TiedRows>);

/// The best live rows so far.
pub(super) struct BestRows<'a> {
    reader: PostingsReader<'a>,
    segments: &'a [Option<&'a LiveRows>],
    wanted: TextWindow<'a>,
    /// By the bits of their scores.
    ties: BTreeMap<u64, TiedRows>,
    /// The sum of the ties' sure rows.
    sure: usize,
    cut: f64,
    /// Whether a tie has grown too large.
    pub is_swamped: bool,
}

#[derive(Default)]
struct TiedRows {
    /// How many of its rows are known to be live and beyond `after`. Counting stops at the depth.
    sure: usize,
    /// Each after its segment and its band.
    rows: Vec<(usize, usize, RowSpan)>,
}

impl<'a> BestRows<'a> {
    pub fn new(
        reader: PostingsReader<'a>,
        segments: &'a [Option<&'a LiveRows>],
        wanted: TextWindow<'a>,
    ) -> Self {
        Self {
            reader,
            segments,
            wanted,
            ties: BTreeMap::new(),
            sure: 0,
            cut: 0.0,
            is_swamped: false,
        }
    }

    /// No lower score is wanted.
    pub fn cut(&self) -> f64 {
        self.cut
    }

    /// Adds some `rows` of a `band`.
    pub fn add(&mut self, score: f64, band: usize, rows: &[RowSpan]) -> Result<()> {
        let TextWindow { after, depth, .. } = self.wanted;
        let ceiling = after.map_or(f64::INFINITY, |(score, _)| score);
        if rows.is_empty() || score < self.cut || score > ceiling {
            return Ok(());
        }
        let tie = self.ties.entry(score.to_bits()).or_default();
        let (of_band, known) = (&self.reader.postings.bands[band], tie.rows.len());
        for &span in rows {
            of_band.by_segment(span, |segment, span| tie.rows.push((segment, band, span)));
        }
        self.is_swamped |= tie.rows.len() > MOST_TIED_SPANS;
        for &(segment, _, span) in &tie.rows[known..] {
            if score == ceiling || tie.sure >= depth {
                break;
            }
            let mask = self.segments[segment].and_then(|rows| rows.mask.as_deref());
            let dead = mask.map(|mask| self.reader.dead(segment, mask)).transpose()?;
            let dead = dead.map_or(0, |dead| dead.count(band, of_band.starts[segment], span));
            tie.sure += span.rows().len() - dead as usize;
            self.sure += span.rows().len() - dead as usize;
        }
        while let Some(worst) = self.ties.first_entry().filter(|_| self.sure >= depth) {
            self.cut = f64::from_bits(*worst.key());
            if self.sure - worst.get().sure < depth {
                break;
            }
            self.sure -= worst.remove().sure;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Ties {
        for tie in self.ties.values_mut() {
            tie.rows.sort_unstable_by_key(|&(segment, band, span)| (segment, band, span.start));
        }
        Ties(self.ties)
    }
}

impl PostingsReader<'_> {
    /// The `wanted` rows of `ties`, in order.
    pub fn locate(
        self,
        segments: &[Option<&LiveRows>],
        wanted: TextWindow,
        ties: &Ties,
    ) -> Result<Vec<ScoredRow>> {
        let mut left = wanted.depth;
        let found = all(ties.0.iter().rev().map(|(score, tie)| {
            let score = f64::from_bits(*score);
            let after = wanted.after.filter(|after| after.0 == score).map(|after| after.1);
            let found = self.lowest(segments, (score, tie), after, left);
            left -= found.as_ref().map_or(tie.sure.min(left), Vec::len);
            found
        }))?;
        Ok(found.concat())
    }

    /// The first `count` rows of a `tie` beyond `after`.
    fn lowest(
        self,
        segments: &[Option<&LiveRows>],
        (score, tie): (f64, &TiedRows),
        after: Option<&Address>,
        count: usize,
    ) -> Result<Vec<ScoredRow>> {
        let by_segment = tie.rows.chunk_by(|a, b| a.0 == b.0);
        let by_segment = by_segment.filter_map(|rows| Some((segments[rows[0].0]?, rows)));
        let (mut found, mut missed) = (Vec::<ScoredRow>::new(), 0);
        for (live, spans) in by_segment.sorted_by_key(|(live, _)| live.row_map.files().first()) {
            let (segment, first_file) = (spans[0].0, live.row_map.files().first());
            let is_beaten = found.last().map(|it| &it.address.file) < first_file;
            if found.len() == count && is_beaten || missed > count + SPARE_MISSES {
                break;
            }
            let rows = self.rows(live, spans);
            match rows.and_then(|rows| live.row_map.first(self.reads, &rows, after, count)) {
                Err(Error::Pending) => missed += 1,
                first => {
                    let scored = |(row, address)| ScoredRow { score, address, segment, row };
                    found.extend(first?.into_iter().map(scored));
                    found.sort_by(|a, b| a.address.cmp(&b.address));
                    found.truncate(count);
                }
            }
        }
        if missed > 0 { Err(Error::Pending) } else { Ok(found) }
    }

    /// The live rows in some `spans` of one segment, by their numbers there.
    fn rows(self, live: &LiveRows, spans: &[(usize, usize, RowSpan)]) -> Result<RowSet> {
        let (postings, mut rows) = (self.postings, Vec::new());
        for spans in spans.chunk_by(|a, b| a.1 == b.1) {
            let (segment, band, _) = spans[0];
            let mut numbers = self.cursor(&postings.bands[band].rows);
            all(spans.iter().map(|(_, _, span)| {
                let add = |row: u32| rows.push(row.wrapping_sub(postings.starts[segment]));
                numbers.for_each(span.rows(), add)
            }))?;
        }
        if rows.iter().any(|row| *row >= live.row_map.rows()) {
            return Err(Error::corrupt("a run's postings name a row that its segment lacks"));
        }
        rows.retain(|row| live.mask.as_ref().is_none_or(|mask| !mask.dead().contains(*row)));
        Ok(rows.into_iter().collect())
    }
}
