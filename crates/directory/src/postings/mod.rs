//! A run's postings of rows, which rank all of its segments by BM25 at once.
//!
//! A score follows from a row's length and its count of each word. So the rows of a column are dealt
//! into *bands* by length class, and a word has one *list* of rows for each band and count. Each band
//! numbers its own rows, segment after segment. That keeps the lists dense, and runs merge by appending.

mod best;
mod cursor;
mod dead;
mod merge;
mod run;
mod search;
mod segment;
mod sequence;
mod spans;
#[cfg(test)]
mod tests;
mod words;

use std::sync::Arc;

use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, StoredInput, Weight, from_bytes};
use lakepin_segment::text::Class;
use lakepin_segment::{Dictionary, Mask, RowMap};
use serde::{Deserialize, Serialize};

pub use best::{ScoredRow, Ties};
use cursor::PostingCursor;
pub(crate) use merge::PostingsBuilder;
pub use search::TextWindow;
pub use segment::SegmentPostings;
use sequence::{Sequence, take_u32};
use spans::RowSpan;

/// The most rows that a run may cover, so that twice their numbers fit 32 bits.
pub const MOST_RUN_ROWS: u32 = 1 << 30;

/// A search seeks all over a list, but takes only a few of a band's rows and lengths.
const LIST_VOLUME_PAGES: usize = 16;
/// Reading this much takes about half as long as another wave.
const MOST_HINTED_BYTES: u64 = 3 << 20;

/// What a version knows of the rows of one of a run's segments.
#[derive(Clone)]
pub struct LiveRows {
    /// Where they lie.
    pub row_map: Arc<RowMap>,
    /// Which of them are dead, if any is.
    pub mask: Option<Arc<Mask>>,
}

/// The block that locates all the postings of one column.
#[derive(Default, Serialize, Deserialize)]
struct PostingsHead {
    /// The number of each segment's first row among all rows of the run, and then the end.
    starts: Vec<u32>,
    /// Each band's class and starts, and the heads of its two sequences.
    bands: Vec<(Class, Vec<u32>, Vec<u8>)>,
    /// For each word, the index of each list's band, its count, and the head of its sequence.
    words: Dictionary,
}

/// The postings of one column.
pub(crate) struct ColumnPostings {
    object: ObjectId,
    head: Block,
    starts: Vec<u32>,
    /// By ascending class.
    bands: Vec<Band>,
    words: Dictionary,
}

/// The rows of one length class.
struct Band {
    class: Class,
    /// The number in the band of each segment's first row, and then the end.
    starts: Vec<u32>,
    /// Each one's number among all rows of the run.
    rows: Sequence,
    /// Zero, and then the running sum of their lengths beyond the class's shortest. Empty if that is all zero.
    lengths: Sequence,
}

/// A word's lists, by ascending band and then by descending count.
#[derive(Default)]
struct WordLists(Vec<BandList>);

/// The rows of one band that hold a word so many times.
struct BandList {
    band: usize,
    count: u32,
    rows: Sequence,
}

/// Postings, with the reads that their blocks come from.
#[derive(Clone, Copy)]
pub(crate) struct PostingsReader<'a> {
    reads: &'a Reads,
    postings: &'a ColumnPostings,
}

impl ColumnPostings {
    /// Takes one wave, and is kept in memory.
    pub fn open(reads: &Reads, object: ObjectId, head: Block) -> Result<Arc<Self>> {
        reads.decoded(object, head, |bytes| {
            let PostingsHead { starts, bands, words } = from_bytes(bytes)?;
            let is_sound = |it: &[u32]| {
                it.len() == starts.len()
                    && it.is_sorted()
                    && it.last().is_some_and(|end| *end <= MOST_RUN_ROWS)
            };
            if !is_sound(&starts) || !bands.iter().all(|band| is_sound(&band.1)) {
                return Err(Error::Corrupt(format!(
                    "the postings in {object} miscount their rows"
                )));
            }
            let band = |(class, starts, heads): (_, _, Vec<u8>)| {
                let heads = &mut &heads[..];
                let (rows, lengths) = (Sequence::take(heads, 1)?, Sequence::take(heads, 1)?);
                Ok(Band { class, starts, rows, lengths })
            };
            let bands = bands.into_iter().map(band).collect::<Result<_>>()?;
            Ok(Self { object, head, starts, bands, words })
        })
    }

    pub fn segments(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn reader<'a>(&'a self, reads: &'a Reads) -> PostingsReader<'a> {
        PostingsReader { reads, postings: self }
    }
}

impl Weight for ColumnPostings {
    fn weight(&self) -> usize {
        let of_band = |band: &Band| band.rows.weight() + band.lengths.weight();
        2 * self.head.len as usize + self.bands.iter().map(of_band).sum::<usize>()
    }
}

impl Band {
    /// The numbers of a segment's rows.
    fn span(&self, segment: usize) -> RowSpan {
        RowSpan { start: self.starts[segment], end: self.starts[segment + 1] }
    }

    /// Cuts `span` at the segments' ends, and visits each part with its segment.
    #[inline]
    fn by_segment(&self, mut span: RowSpan, mut visit: impl FnMut(usize, RowSpan)) {
        let mut segment = self.starts.partition_point(|&start| start <= span.start) - 1;
        while span.start < span.end {
            let end = span.end.min(self.starts[segment + 1]);
            if span.start < end {
                visit(segment, RowSpan { start: span.start, end });
            }
            (segment, span.start) = (segment + 1, end);
        }
    }

    /// The length of the row with this `number`. `lengths` reads the band's own.
    fn length(&self, lengths: &mut PostingCursor, number: u32) -> Result<u32> {
        if self.class.is_exact() {
            return Ok(self.class.shortest());
        }
        let before = lengths.from(number)?[0];
        Ok(self.class.shortest().wrapping_add(lengths.from(number + 1)?[0].wrapping_sub(before)))
    }
}

impl WordLists {
    fn decode(mut bytes: &[u8], bands: usize) -> Result<Self> {
        let (bytes, mut lists) = (&mut bytes, Vec::new());
        while !bytes.is_empty() {
            let (band, count) = take_band_and_count(bytes, bands)?;
            lists.push(BandList { band, count, rows: Sequence::take(bytes, LIST_VOLUME_PAGES)? });
        }
        Ok(Self(lists))
    }

    fn of_band(&self, band: usize) -> &[BandList] {
        let from = &self.0[self.0.partition_point(|list| list.band < band)..];
        &from[..from.partition_point(|list| list.band == band)]
    }
}

/// Removes what precedes a list in a word's entry, in a column of so many `bands`.
fn take_band_and_count(bytes: &mut &[u8], bands: usize) -> Result<(usize, u32)> {
    let (band, count) = (take_u32(bytes)? as usize, take_u32(bytes)?);
    let unknown = || Error::corrupt("a word's postings name a band that the run lacks");
    (band < bands).then_some((band, count)).ok_or_else(unknown)
}

impl Weight for WordLists {
    fn weight(&self) -> usize {
        self.0.iter().map(|list| size_of::<BandList>() + list.rows.weight()).sum()
    }
}

impl<'a> PostingsReader<'a> {
    /// Takes one wave, and is kept in memory. From the store, the lists' pages come in the same wave.
    fn lists(self, word: &str) -> Result<Arc<WordLists>> {
        self.reads.memo((self.stored(), word), |reads, (StoredInput(_, postings), word)| {
            let entry = postings.words.get(reads, postings.object, word.as_bytes());
            let entry = entry.inspect_err(|_| {
                let lists = postings.words.written_before(word.as_bytes());
                if let Some(it) = lists.filter(|it| it.end - it.start <= MOST_HINTED_BYTES) {
                    let block = Block { offset: it.start, len: (it.end - it.start) as u32 };
                    reads.hint(postings.object, block);
                }
            });
            WordLists::decode(&entry?.unwrap_or_default(), postings.bands.len())
        })
    }

    /// Puts what is not at hand of `sequence` into the next wave.
    fn want(self, sequence: &Sequence) {
        sequence.want(self.reads, self.postings.object, 0..sequence.len());
    }

    fn stored(self) -> StoredInput<(ObjectId, Block), &'a ColumnPostings> {
        StoredInput((self.postings.object, self.postings.head), self.postings)
    }

    fn cursor(self, sequence: &'a Sequence) -> PostingCursor<'a> {
        PostingCursor::new(sequence, self.reads, self.postings.object)
    }
}
