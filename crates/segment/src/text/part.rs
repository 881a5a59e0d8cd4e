//! One text column of one segment, and the decoding of its postings.

use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, StoredInput, Weight, all};
use serde::{Deserialize, Serialize};

use super::lengths::{Class, Lengths};
use super::postings::{Positions, Repeats, rows_with_phrase};
use super::prefix::Prefix;
use super::{Statistics, Term};
use crate::dictionary::Dictionary;
use crate::rows::{Among, Postings};
use crate::{Mask, RowSet};

/// The text part's share of a segment's header.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TextPart {
    /// The object that holds its blocks, which is known once that is opened.
    #[serde(skip, default = "ObjectId::random")]
    pub(crate) object: ObjectId,
    pub(super) rows: u32,
    pub(super) not_null: u32,
    pub(super) tokens: u64,
    /// Together they hold one [`Lengths`].
    pub(super) lengths: Vec<Block>,
    /// By [`PostingKind::key`].
    pub(super) postings: Dictionary,
    /// By term.
    pub(super) positions: Dictionary,
}

/// A term's entries in the postings. They are adjacent, so one request reads both.
#[derive(Clone, Copy)]
pub(super) enum PostingKind {
    Rows,
    Repeats,
}

impl PostingKind {
    pub fn key(self, term: impl AsRef<[u8]>) -> Vec<u8> {
        [term.as_ref(), &[self as u8]].concat()
    }
}

impl TextPart {
    /// How many rows it covers, null ones included.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// How many of its rows are not null, and their tokens. Dead rows count too.
    pub fn totals(&self) -> [u64; 2] {
        [self.not_null.into(), self.tokens]
    }
}

/// Decodes the pieces of a part, or finds them in memory.
#[derive(Clone, Copy)]
pub(super) struct TextReader<'a> {
    pub reads: &'a Reads,
    pub object: ObjectId,
    pub part: &'a TextPart,
}

/// What a mask takes from a part's totals.
#[derive(Default)]
struct DeadTotals {
    rows: u32,
    tokens: u64,
}

impl Weight for DeadTotals {
    fn weight(&self) -> usize {
        0
    }
}

impl TextReader<'_> {
    /// What the live rows add to the statistics of `terms`.
    pub fn statistics(&self, terms: &[Term], mask: Option<&Mask>) -> Result<Statistics> {
        let dead = mask.map(|mask| self.dead_totals(mask)).transpose();
        let live_rows_with = |term: &Term| {
            let rows = self.rows(term)?;
            Ok(u64::from(rows.len() - mask.map_or(0, |mask| rows.and_len(mask.dead()))))
        };
        let rows_with = all(terms.iter().map(live_rows_with))?;
        let dead = dead?.unwrap_or_default();
        Ok(Statistics {
            rows: self.part.not_null.saturating_sub(dead.rows).into(),
            tokens: self.part.tokens.saturating_sub(dead.tokens),
            rows_with,
        })
    }

    /// Like [`Reads::memo`], with this part as a further input.
    pub fn memo<I: Hash, T: Weight>(
        &self,
        inputs: I,
        compute: impl FnOnce(TextReader, I) -> Result<T> + 'static,
    ) -> Result<Arc<T>> {
        let part = StoredInput(self.part.lengths.first(), self.part);
        self.reads.memo((self.object, part, inputs), move |reads, (object, part, inputs)| {
            compute(TextReader { reads, object, part: part.1 }, inputs)
        })
    }

    pub fn lengths(&self) -> Result<Arc<Lengths>> {
        self.memo((), |TextReader { reads, object, part }, ()| {
            if !part.lengths.is_sorted_by(|block, next| block.range().end <= next.offset) {
                return Err(Error::corrupt("the blocks of a text column's lengths overlap"));
            }
            let pieces = all(part.lengths.iter().map(|&block| reads.bytes(object, block)))?;
            Lengths::decode(&pieces.concat(), part.rows)
        })
    }

    /// `lengths` are those of this part.
    pub fn class_rows(&self, lengths: &Lengths, class: Class) -> Result<RowSet> {
        self.memo((StoredInput((), lengths), class), |_, (lengths, class)| {
            Ok(lengths.1.rows_of(class))
        })
        .map(Arc::unwrap_or_clone)
    }

    pub fn rows(&self, term: &Term) -> Result<RowSet> {
        self.memo(term, |it, term| match term {
            Term::Word(word) => RowSet::decode(
                &it.entry(PostingKind::Rows, word)?.unwrap_or_default(),
                it.part.rows,
            ),
            Term::Prefix { start, stem } => it.prefix(start, stem).rows(),
        })
        .map(Arc::unwrap_or_clone)
    }

    pub fn repeats(&self, term: &Term) -> Result<Arc<Repeats>> {
        self.memo(term, |it, term| match term {
            Term::Word(word) => {
                Repeats::decode(it.entry(PostingKind::Repeats, word)?.as_deref(), it.part.rows)
            }
            Term::Prefix { start, stem } => it.prefix(start, stem).repeats(),
        })
    }

    fn positions(&self, term: &Term) -> Result<Arc<Positions>> {
        self.memo(term, |it, term| match term {
            Term::Word(word) => {
                let (rows, repeats) = (it.rows(term), it.repeats(term));
                let entry = it.part.positions.get(it.reads, it.object, word.as_bytes())?;
                Positions::decode(&entry.unwrap_or_default(), rows?, repeats?)
            }
            Term::Prefix { start, stem } => it.prefix(start, stem).positions(),
        })
    }

    fn entry(&self, entry: PostingKind, word: &str) -> Result<Option<Bytes>> {
        self.part.postings.get(self.reads, self.object, &entry.key(word))
    }

    fn prefix<'b>(&'b self, start: &'b str, stem: &'b Option<String>) -> Prefix<'b> {
        Prefix { reader: *self, start, stem: stem.as_deref() }
    }

    /// The rows in which `terms` follow one another.
    pub fn phrase_rows(&self, terms: &[Term]) -> Result<RowSet> {
        if let [term] = terms {
            return self.rows(term);
        }
        self.memo(terms, |it, terms| {
            rows_with_phrase(&all(terms.iter().map(|term| it.positions(term)))?, None)
        })
        .map(Arc::unwrap_or_clone)
    }

    /// The same of the `few` rows alone. A word's rows are not decoded for it.
    pub fn phrase_rows_among(&self, terms: &[Term], few: &RowSet) -> Result<RowSet> {
        match terms {
            [Term::Word(word)] => {
                let postings = self.memo(word, |it, word| {
                    Postings::new(
                        &it.entry(PostingKind::Rows, word)?.unwrap_or_default(),
                        it.part.rows,
                    )
                });
                Ok(postings?.among(few))
            }
            [prefix] => Ok(few.and(&self.rows(prefix)?)),
            _ => {
                let positions = all(terms.iter().map(|term| self.positions(term)))?;
                rows_with_phrase(&positions, Some(few))
            }
        }
    }

    /// The rows that have a text, of the `few` or else of all.
    pub fn not_null(&self, few: Option<&RowSet>) -> Result<RowSet> {
        let among = few.map_or(Among::All(self.part.rows), Among::Few);
        if self.part.not_null == self.part.rows {
            return Ok(among.rows());
        }
        let rows = self.memo((), |it, ()| Ok(it.lengths()?.not_null()))?;
        Ok(among.narrow(Arc::unwrap_or_clone(rows)))
    }

    fn dead_totals(&self, mask: &Mask) -> Result<Arc<DeadTotals>> {
        self.memo(mask, |it, mask| {
            let (lengths, mut totals) = (it.lengths()?, DeadTotals::default());
            for length in mask.dead().iter_range(0..it.part.rows).flat_map(|row| lengths.of(row)) {
                totals.rows += 1;
                totals.tokens += u64::from(length);
            }
            Ok(totals)
        })
    }
}
