//! A run's index of one text column: for each term, the segments that hold it.
//!
//! A term's entry has a posting for each such segment. A posting is the distance from the segment
//! before, the number of rows, and the peaks. The lowest bit of the distance is set in the usual case
//! of one peak with a count of one, which then takes only its length.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, ObjectWriter, Reads, Result, StoredInput, Weight, varint};
use lakepin_segment::text::{Peak, Term, TextOutline};
use lakepin_segment::{Dictionary, DictionaryWriter, RowSet};
use serde::{Deserialize, Serialize};

/// A prefix whose words fill more blocks than this is taken to be in every segment.
const MOST_PREFIX_BLOCKS: usize = 64;
/// What a builder holds for a term, and for each of its postings as it comes and in the new run.
const TERM_BYTES: u64 = 160;
const POSTING_BYTES: u64 = 24;

/// The column's share of a run's outline.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunTerms {
    /// By segment: its rows that are not null, and their tokens.
    pub totals: Vec<[u64; 2]>,
    dictionary: Dictionary,
}

impl RunTerms {
    /// Takes one wave, and is kept in memory.
    pub fn postings(
        &self,
        reads: &Reads,
        body: ObjectId,
        term: &Term,
    ) -> Result<Arc<TermSegments>> {
        let terms = StoredInput(self.dictionary.locate_start(&[]).next(), self);
        reads.memo((body, terms, term), |reads, (body, StoredInput(_, terms), term)| {
            let of_word = |word: &String| {
                let entry = terms.dictionary.get(reads, body, word.as_bytes())?;
                TermSegments::decode(&entry.unwrap_or_default(), terms.totals.len() as u32)
            };
            match term {
                Term::Word(word) => of_word(word),
                Term::Prefix { start, stem } => {
                    let of_stem = stem.as_ref().map(of_word).transpose();
                    let mut any = terms.starting_with(reads, body, start.as_bytes())?;
                    of_stem?.inspect(|stem| stem.add_to(&mut any));
                    Ok(TermSegments::of_prefix(&any))
                }
            }
        })
    }

    /// For each segment, a peak that covers all of its words that begin with `start` together.
    fn starting_with(&self, reads: &Reads, body: ObjectId, start: &[u8]) -> Result<Vec<Peak>> {
        let segments = self.totals.len();
        if self.dictionary.locate_start(start).nth(MOST_PREFIX_BLOCKS).is_some() {
            return Ok(vec![Peak { length: 0, count: u32::MAX }; segments]);
        }
        let mut any = vec![Peak { length: u32::MAX, count: 0 }; segments];
        for (_, entry) in self.dictionary.starting_with(reads, body, start)? {
            TermSegments::decode(&entry, segments as u32)?.add_to(&mut any);
        }
        Ok(any)
    }
}

/// The segments that hold one term.
#[derive(Default)]
pub(crate) struct TermSegments {
    segments: RowSet,
    /// By ascending segment.
    postings: Vec<Posting>,
    peaks: Vec<Peak>,
}

#[derive(Clone, Copy)]
struct Posting {
    segment: u32,
    rows: u32,
    peaks_start: u32,
    peaks_end: u32,
}

impl TermSegments {
    fn decode(mut bytes: &[u8], segments: u32) -> Result<Self> {
        let (mut postings, mut peaks, mut next) = (Vec::new(), Vec::new(), 0u32);
        while !bytes.is_empty() {
            let mut take = || u32::try_from(varint::take(&mut bytes)?).map_err(Error::corrupt);
            let (head, rows, peaks_start) = (take()?, take()?, peaks.len() as u32);
            let is_usual = head & 1 == 1;
            for _ in 0..if is_usual { 1 } else { take()? } {
                peaks.push(Peak { length: take()?, count: if is_usual { 1 } else { take()? } });
            }
            let segment = next.saturating_add(head >> 1);
            if segment >= segments {
                return Err(Error::Corrupt(format!(
                    "a term names segment {segment} of {segments}"
                )));
            }
            postings.push(Posting { segment, rows, peaks_start, peaks_end: peaks.len() as u32 });
            next = segment + 1;
        }
        let segments = RowSet::from_sorted(postings.iter().map(|posting| posting.segment));
        Ok(Self { segments, postings, peaks })
    }

    /// Raises each segment's peak in `any`, so that it allows for this word too.
    fn add_to(&self, any: &mut [Peak]) {
        for (segment, _, peaks) in self.iter() {
            let Some((shortest, most)) = peaks.first().zip(peaks.last()) else { continue };
            let Peak { length, count } = &mut any[segment as usize];
            (*length, *count) = (shortest.length.min(*length), count.saturating_add(most.count));
        }
    }

    /// Those of a prefix, from one peak for each segment. They do not know the number of rows.
    fn of_prefix(any: &[Peak]) -> Self {
        let (segments, peaks): (Vec<u32>, Vec<Peak>) =
            (0..).zip(any.iter().copied()).filter(|(_, peak)| peak.count > 0).unzip();
        let posting =
            |(at, &segment)| Posting { segment, rows: 1, peaks_start: at, peaks_end: at + 1 };
        let postings = (0..).zip(&segments).map(posting).collect();
        Self { segments: RowSet::from_sorted(segments), postings, peaks }
    }

    pub fn segments(&self) -> &RowSet {
        &self.segments
    }

    /// Each segment, with how many of its rows hold the term and with their peaks.
    pub fn iter(&self) -> impl Iterator<Item = (u32, u32, &[Peak])> {
        self.postings.iter().map(|posting| (posting.segment, posting.rows, self.peaks_of(posting)))
    }

    /// The term's peaks in `segment`, which are none if it lacks the term.
    pub fn peaks(&self, segment: u32) -> &[Peak] {
        let found = self.postings.binary_search_by_key(&segment, |posting| posting.segment);
        found.map_or(&[], |index| self.peaks_of(&self.postings[index]))
    }

    fn peaks_of(&self, posting: &Posting) -> &[Peak] {
        &self.peaks[posting.peaks_start as usize..posting.peaks_end as usize]
    }
}

impl Weight for TermSegments {
    fn weight(&self) -> usize {
        self.segments.weight() + self.postings.weight() + self.peaks.weight()
    }
}

/// Takes segments in ascending order of their numbers.
#[derive(Default)]
pub(crate) struct TermsBuilder {
    totals: Vec<[u64; 2]>,
    entries: HashMap<Vec<u8>, TermEntry>,
    /// How many postings the segments that were added alone have brought.
    postings: u64,
}

#[derive(Default)]
struct TermEntry {
    /// One more than the last segment.
    next: u32,
    bytes: Vec<u8>,
}

impl TermEntry {
    fn push(&mut self, segment: u32, rows: u32, peaks: &[Peak]) {
        let is_usual = matches!(peaks, [Peak { count: 1, .. }]);
        let mut put = |value: u32| varint::put(&mut self.bytes, value.into());
        put((segment - self.next) << 1 | u32::from(is_usual));
        put(rows);
        if is_usual {
            put(peaks[0].length);
        } else {
            put(peaks.len() as u32);
            peaks.iter().flat_map(|peak| [peak.length, peak.count]).for_each(put);
        }
        self.next = segment + 1;
    }
}

impl TermsBuilder {
    pub fn add_segment(&mut self, segment: u32, text: TextOutline) {
        self.add_totals(segment, text.totals);
        self.postings += text.terms.len() as u64;
        for (term, outline) in text.terms {
            self.entries.entry(term).or_default().push(segment, outline.rows, &outline.peaks);
        }
    }

    /// An estimate of the memory that those take.
    pub fn memory_bytes(&self) -> u64 {
        self.entries.len() as u64 * TERM_BYTES + self.postings * POSTING_BYTES
    }

    /// Adds those segments of another run that have new `numbers`.
    pub fn add_run(
        &mut self,
        reads: &Reads,
        body: ObjectId,
        terms: &RunTerms,
        numbers: &[Option<u32>],
    ) -> Result<()> {
        for (number, totals) in numbers.iter().zip(&terms.totals) {
            number.inspect(|&segment| self.add_totals(segment, *totals));
        }
        for (term, bytes) in terms.dictionary.starting_with(reads, body, &[])? {
            let entry = self.entries.entry(term).or_default();
            for (old, rows, peaks) in TermSegments::decode(&bytes, numbers.len() as u32)?.iter() {
                numbers[old as usize].inspect(|&segment| entry.push(segment, rows, peaks));
            }
        }
        Ok(())
    }

    fn add_totals(&mut self, segment: u32, totals: [u64; 2]) {
        self.totals.resize(segment as usize, [0; 2]);
        self.totals.push(totals);
    }

    pub fn finish(mut self, segments: u32, out: &mut ObjectWriter) -> RunTerms {
        let mut dictionary = DictionaryWriter::default();
        let held = self.entries.into_iter().filter(|(_, entry)| !entry.bytes.is_empty());
        for (term, entry) in held.sorted_unstable_by(|a, b| a.0.cmp(&b.0)) {
            dictionary.push(&term, &entry.bytes, out);
        }
        self.totals.resize(segments as usize, [0; 2]);
        RunTerms { totals: self.totals, dictionary: dictionary.finish(out) }
    }
}
