//! One text column of one segment, and the decoding of its postings.

use std::hash::Hash;
use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, Weight, all};
use serde::{Deserialize, Serialize};

use super::lengths::{Class, Lengths};
use super::postings::{Positions, Repeats, rows_with_phrase};
use super::prefix::Prefix;
use super::{Statistics, Term};
use crate::dictionary::Dictionary;
use crate::{Mask, RowSet};

/// The text part's share of a segment's header.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TextPart {
    pub(super) rows: u32,
    pub(super) not_null: u32,
    pub(super) tokens: u64,
    /// Together they hold one [`Lengths`].
    pub(super) lengths: Vec<Block>,
    /// By [`Entry::key`].
    pub(super) postings: Dictionary,
    /// By term.
    pub(super) positions: Dictionary,
}

/// A term's entries in the postings. They are adjacent, so one request reads both.
#[derive(Clone, Copy)]
pub(super) enum Entry {
    Rows,
    Repeats,
}

impl Entry {
    pub fn key(self, term: &str) -> Vec<u8> {
        [term.as_bytes(), &[self as u8]].concat()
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
pub(super) struct Reader<'a> {
    pub reads: &'a Reads,
    pub object: ObjectId,
    pub part: &'a TextPart,
}

/// Tells apart the sets of rows that are kept for one part.
#[derive(Hash)]
enum Kept<'a> {
    Term(&'a Term),
    Phrase(&'a [Term]),
    Class(Class),
    NotNull,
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

impl Reader<'_> {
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

    /// Keeps a value under its type, this part and `name`.
    pub fn memo<T: Weight>(
        &self,
        name: impl Hash,
        compute: impl FnOnce() -> Result<T>,
    ) -> Result<Arc<T>> {
        self.reads.memo((self.object, self.part.lengths.first(), name), compute)
    }

    fn kept_rows(&self, name: Kept, compute: impl FnOnce() -> Result<RowSet>) -> Result<RowSet> {
        self.memo(name, compute).map(Arc::unwrap_or_clone)
    }

    pub fn lengths(&self) -> Result<Arc<Lengths>> {
        self.memo((), || {
            let blocks = &self.part.lengths;
            if !blocks.is_sorted_by(|block, next| block.range().end <= next.offset) {
                return Err(Error::corrupt("the blocks of a text column's lengths overlap"));
            }
            let pieces = all(blocks.iter().map(|&block| self.reads.bytes(self.object, block)))?;
            Lengths::decode(&pieces.concat(), self.part.rows)
        })
    }

    pub fn class_rows(&self, lengths: &Lengths, class: Class) -> Result<RowSet> {
        self.kept_rows(Kept::Class(class), || Ok(lengths.rows_of(class)))
    }

    pub fn rows(&self, term: &Term) -> Result<RowSet> {
        self.kept_rows(Kept::Term(term), || match term {
            Term::Word(word) => {
                RowSet::decode(&self.entry(Entry::Rows, word)?.unwrap_or_default(), self.part.rows)
            }
            Term::Prefix { start, stem } => self.prefix(start, stem).rows(),
        })
    }

    pub fn repeats(&self, term: &Term) -> Result<Arc<Repeats>> {
        self.memo(term, || match term {
            Term::Word(word) => {
                Repeats::decode(self.entry(Entry::Repeats, word)?.as_deref(), self.part.rows)
            }
            Term::Prefix { start, stem } => self.prefix(start, stem).repeats(),
        })
    }

    fn positions(&self, term: &Term) -> Result<Arc<Positions>> {
        self.memo(term, || match term {
            Term::Word(word) => {
                let (rows, repeats) = (self.rows(term), self.repeats(term));
                let entry = self.part.positions.get(self.reads, self.object, word.as_bytes())?;
                Positions::decode(&entry.unwrap_or_default(), rows?, repeats?)
            }
            Term::Prefix { start, stem } => self.prefix(start, stem).positions(),
        })
    }

    fn entry(&self, entry: Entry, word: &str) -> Result<Option<Bytes>> {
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
        self.kept_rows(Kept::Phrase(terms), || {
            Ok(rows_with_phrase(&all(terms.iter().map(|term| self.positions(term)))?))
        })
    }

    pub fn not_null(&self) -> Result<RowSet> {
        if self.part.not_null == self.part.rows {
            return Ok(RowSet::all(self.part.rows));
        }
        self.kept_rows(Kept::NotNull, || Ok(self.lengths()?.not_null()))
    }

    fn dead_totals(&self, mask: &Mask) -> Result<Arc<DeadTotals>> {
        self.memo(mask.id(), || {
            let (lengths, mut totals) = (self.lengths()?, DeadTotals::default());
            for length in mask.dead().iter_range(0..self.part.rows).flat_map(|row| lengths.of(row))
            {
                totals.rows += 1;
                totals.tokens += u64::from(length);
            }
            Ok(totals)
        })
    }
}
