//! Builds the text part of a segment.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::{Array, ArrayAccessor, AsArray};
use arrow::datatypes::DataType;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectWriter;

use super::analyzer::Splitter;
use super::postings::{Occurrence, PostingsEncoder};
use super::short_words::ShortWords;
use super::write::TextWriter;
use super::{Analyzer, TextPart};
use crate::{BuildError, Numbering, prefetch_line};

/// Terms are inverted in this many batches, at eight bytes for each occurrence of a batch...
const BATCHES: usize = 4;
/// ...unless that would make the batches smaller than this.
const LEAST_BATCH_OCCURRENCES: usize = if cfg!(test) { 1 << 12 } else { 1 << 22 };
/// Words are looked up so many at a time, after their memory has been asked for.
const WORDS_AT_ONCE: usize = 256;
/// A row's tokens are asked for so many rows before its turn.
const ROWS_AHEAD: usize = 16;
/// Keeps every count within `u32`, and every entry within a block.
pub(super) const MAX_TOKENS: u64 = 1 << 30;
/// Stands between the tokens of two strings of a list. It takes a position, so no phrase spans it.
const GAP: u32 = u32::MAX;

/// Builds the text part of a segment from one column. It holds four bytes for each token, and none
/// for a text that repeats the one before it.
#[derive(Default)]
pub struct TextBuilder {
    vocabulary: Vocabulary,
    splitter: Splitter,
    /// The term ids of the texts' tokens, end to end.
    tokens: Vec<u32>,
    /// Each row's share of `tokens`, unless it is null.
    rows: Vec<Option<Range<u32>>>,
    token_count: u64,
    has_gaps: bool,
}

impl TextBuilder {
    /// A builder with no rows.
    pub fn new(analyzer: Analyzer) -> Self {
        Self { vocabulary: Vocabulary { analyzer, ..Vocabulary::default() }, ..Self::default() }
    }

    /// An estimate of the memory that it takes at the peak of [`TextBuilder::finish`].
    pub fn memory_bytes(&self) -> u64 {
        // A token's share of a batch, and its encoded row and position, which are copied once.
        const OCCURRENCE_BYTES: u64 = 7;
        // Two hash tables, the term itself and its encoded positions.
        const TERM_BYTES: u64 = 200;
        size_of_val(&self.tokens[..]) as u64
            + self.token_count * OCCURRENCE_BYTES
            + self.vocabulary.terms.len() as u64 * TERM_BYTES
    }

    /// Adds the next rows, which are strings or lists of those.
    pub fn push(&mut self, array: &dyn Array) -> Result<(), BuildError> {
        let strings = array.as_list_opt::<i32>().map_or(array, |lists| lists.values());
        match strings.data_type() {
            DataType::Utf8 => self.push_texts(array, strings.as_string::<i32>()),
            DataType::LargeUtf8 => self.push_texts(array, strings.as_string::<i64>()),
            DataType::Utf8View => self.push_texts(array, strings.as_string_view()),
            other => {
                Err(BuildError::Values(format!("a text column must hold strings, not {other}")))
            }
        }
    }

    /// `strings` are the rows of `array`, or the elements of its lists.
    fn push_texts<'a>(
        &mut self,
        array: &dyn Array,
        strings: impl ArrayAccessor<Item = &'a str>,
    ) -> Result<(), BuildError> {
        let Self { vocabulary, splitter, tokens, rows, token_count, has_gaps } = self;
        let (lists, nulls) = (array.as_list_opt::<i32>(), array.nulls());
        let of_row = |row: usize| {
            let start = |row| lists.map_or(row, |lists| lists.value_offsets()[row] as usize);
            (start(row)..start(row + 1))
                .filter(|at| strings.is_valid(*at))
                .map(|at| strings.value(at))
        };
        let (mut previous, mut share, mut length) = (None, 0..0, 0);
        for row in 0..array.len() {
            if nulls.is_some_and(|nulls| nulls.is_null(row)) {
                rows.push(None);
                continue;
            }
            if previous.is_none_or(|previous| of_row(previous).ne(of_row(row))) {
                let (start, words, mut gaps) = (tokens.len(), vocabulary.analyzer.words, 0);
                for text in of_row(row) {
                    if tokens[start..].last().is_some_and(|last| *last != GAP) {
                        tokens.push(GAP);
                        (gaps, *has_gaps) = (gaps + 1, true);
                    }
                    splitter.split(words, text, |word, key| vocabulary.push(word, key, tokens));
                }
                (previous, share) = (Some(row), start as u32..tokens.len() as u32);
                length = share.len() - gaps;
            }
            *token_count += length as u64;
            if *token_count > MAX_TOKENS {
                return Err(BuildError::Values(format!(
                    "one segment may hold {MAX_TOKENS} words of a column; lower --max-segment-rows"
                )));
            }
            rows.push(Some(share.clone()));
        }
        vocabulary.settle(tokens);
        Ok(())
    }

    /// Writes the part.
    pub fn finish(self, numbering: &Numbering, out: &mut ObjectWriter) -> TextPart {
        let Self { vocabulary, mut tokens, rows, has_gaps, .. } = self;
        let terms = vocabulary.sort(&mut tokens);
        let share_of = |&arrival: &u32| rows[arrival as usize].clone();
        let shares = numbering.arrival_of.iter().map(share_of).collect_vec();
        let length = |share: &Range<u32>| match &tokens[share.start as usize..share.end as usize] {
            ids if has_gaps => ids.iter().filter(|id| **id != GAP).count() as u32,
            ids => ids.len() as u32,
        };
        let mut writer =
            TextWriter::new(shares.iter().map(|share| share.as_ref().map(length)), out);
        let mut encoder = PostingsEncoder::default();
        let counts = TermIds { tokens: &tokens, shares: &rows }.count(terms.len());
        TermIds { tokens: &tokens, shares: &shares }
            .invert(&counts, |id, found| writer.push(terms[id].as_bytes(), encoder.encode(found)));
        writer.finish()
    }
}

/// Gives each term an id.
#[derive(Default)]
struct Vocabulary {
    analyzer: Analyzer,
    terms: HashMap<Box<str>, u32>,
    /// Spares stemming a word twice. A key of up to 16 bytes is compared without a pointer.
    short_words: ShortWords,
    /// The short words that have no ids yet, each with its place among the tokens.
    unsettled: Vec<(u128, u32)>,
}

impl Vocabulary {
    /// Adds a `word` to `tokens`. If it is short it has a `key`, and gets its id only when they are settled.
    #[inline(always)]
    fn push(&mut self, word: &str, key: Option<u128>, tokens: &mut Vec<u32>) {
        let Some(key) = key else { return tokens.push(self.look_up(word, None)) };
        self.short_words.prefetch(key);
        self.unsettled.push((key, tokens.len() as u32));
        tokens.push(0);
        if self.unsettled.len() == WORDS_AT_ONCE {
            self.settle(tokens);
        }
    }

    #[inline(never)]
    fn settle(&mut self, tokens: &mut [u32]) {
        let mut unsettled = std::mem::take(&mut self.unsettled);
        for (key, place) in unsettled.drain(..) {
            tokens[place as usize] = self.short_words.get(key).unwrap_or_else(|| {
                let bytes = key.to_le_bytes();
                let padded = str::from_utf8(&bytes).expect("a key is a whole word");
                self.look_up(padded.trim_end_matches('\0'), Some(key))
            });
        }
        self.unsettled = unsettled;
    }

    #[inline(never)]
    fn look_up(&mut self, word: &str, key: Option<u128>) -> u32 {
        let (term, next_id) = (self.analyzer.term(word), self.terms.len() as u32);
        let id = self.terms.get(&*term).copied().unwrap_or_else(|| {
            self.terms.insert(term.into(), next_id);
            next_id
        });
        key.into_iter().for_each(|key| self.short_words.insert(key, id));
        id
    }

    /// The terms in order. Each of `ids` becomes an index into them.
    fn sort(self, ids: &mut [u32]) -> Vec<Box<str>> {
        let (terms, old_ids): (_, Vec<u32>) = self.terms.into_iter().sorted_unstable().unzip();
        let new_ids = Numbering::new(old_ids).number_of;
        ids.iter_mut().filter(|id| **id != GAP).for_each(|id| *id = new_ids[*id as usize]);
        terms
    }
}

/// Rows as lists of term ids.
struct TermIds<'a> {
    tokens: &'a [u32],
    shares: &'a [Option<Range<u32>>],
}

impl TermIds<'_> {
    fn rows(&self) -> impl Iterator<Item = &[u32]> {
        let ids = |share: &Option<Range<u32>>| {
            share.as_ref().map_or(&[][..], |it| &self.tokens[it.start as usize..it.end as usize])
        };
        self.shares.iter().enumerate().map(move |(row, share)| {
            let coming = self.shares.get(row + ROWS_AHEAD).map_or(&[][..], ids);
            prefetch_line(coming.as_ptr());
            prefetch_line(coming.as_ptr().wrapping_add(coming.len().min(16)));
            ids(share)
        })
    }

    /// How often each of `terms` ids occurs.
    fn count(&self, terms: usize) -> Vec<u32> {
        let mut counts = vec![0; terms];
        self.rows().flatten().filter(|id| **id != GAP).for_each(|&id| counts[id as usize] += 1);
        counts
    }

    /// Visits each term id in order, with its occurrences. This is a counting sort.
    fn invert(&self, counts: &[u32], mut visit: impl FnMut(usize, &[Occurrence])) {
        let (mut first_id, mut occurrences) = (0, Vec::new());
        let all_occurrences: usize = counts.iter().map(|count| *count as usize).sum();
        let batch = all_occurrences.div_ceil(BATCHES).max(LEAST_BATCH_OCCURRENCES);
        while first_id < counts.len() {
            let (mut next_slots, mut total) = (Vec::new(), 0);
            while total < batch
                && let Some(&count) = counts.get(first_id + next_slots.len())
            {
                next_slots.push(total as u32);
                total += count as usize;
            }
            // Other batches' terms all go to a last place, so that no branch depends on a token.
            let terms = next_slots.len();
            next_slots.push(total as u32);
            occurrences.resize(total + 1, Occurrence::default());
            for (row, ids) in (0..).zip(self.rows()) {
                for (position, &id) in ids.iter().enumerate() {
                    let index = (id as usize).wrapping_sub(first_id).min(terms);
                    let slot = next_slots[index];
                    occurrences[slot as usize] = Occurrence { row, position: position as u32 };
                    next_slots[index] = select_unpredictable(index < terms, slot + 1, total as u32);
                }
            }
            next_slots.pop();
            for (id, &end) in (first_id..).zip(&next_slots) {
                visit(id, &occurrences[(end - counts[id]) as usize..end as usize]);
            }
            first_id += next_slots.len();
        }
    }
}
