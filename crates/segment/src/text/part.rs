//! The text part of one segment: which rows match, and what they add to the statistics.

use std::hash::Hash;
use std::sync::Arc;

use lakepin_blocks::{Block, Error, ObjectId, Reads, Result, Weight, all};
use serde::{Deserialize, Serialize};

use super::lengths::{Class, Lengths};
use super::postings::{Positions, Repeats, rows_with_phrase};
use super::query::Clause;
use super::{Statistics, TextQuery};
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

    /// The rows that match `query`, dead ones included. Takes one wave.
    pub fn matches(&self, reads: &Reads, object: ObjectId, query: &TextQuery) -> Result<RowSet> {
        let reader = Reader { reads, object, part: self };
        Ok(RowSet::union(&all(query.sides.iter().map(|side| reader.side_rows(side)))?))
    }

    /// What this segment's live rows add to the statistics of `terms`. Takes one wave.
    pub fn statistics(
        &self,
        reads: &Reads,
        object: ObjectId,
        terms: &[String],
        mask: Option<&Mask>,
    ) -> Result<Statistics> {
        let reader = Reader { reads, object, part: self };
        let dead = mask.map(|mask| reader.dead_totals(mask)).transpose();
        let live_rows_with = |term: &String| {
            let rows = reader.rows(term)?;
            Ok(u64::from(rows.len() - mask.map_or(0, |mask| rows.and_len(mask.dead()))))
        };
        let rows_with = all(terms.iter().map(live_rows_with))?;
        let dead = dead?.unwrap_or_default();
        Ok(Statistics {
            rows: self.not_null.saturating_sub(dead.rows).into(),
            tokens: self.tokens.saturating_sub(dead.tokens),
            rows_with,
        })
    }

    /// Puts what matching and ranking by `query` would miss into the next wave, should there be one.
    pub fn hint(&self, reads: &Reads, object: ObjectId, query: &TextQuery) {
        let reader = Reader { reads, object, part: self };
        // An error shows again when the value is needed.
        for clause in query.sides.iter().flatten() {
            _ = reader.clause_sets(clause);
        }
        _ = reader.lengths();
        query.scored_terms().iter().for_each(|term| _ = reader.repeats(term));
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
    Term(&'a str),
    Phrase(&'a [String]),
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

    pub fn rows(&self, term: &str) -> Result<RowSet> {
        self.kept_rows(Kept::Term(term), || {
            let entry = self.part.postings.get(self.reads, self.object, &Entry::Rows.key(term))?;
            RowSet::decode(&entry.unwrap_or_default(), self.part.rows)
        })
    }

    pub fn repeats(&self, term: &str) -> Result<Arc<Repeats>> {
        self.memo(term, || {
            let key = Entry::Repeats.key(term);
            let entry = self.part.postings.get(self.reads, self.object, &key)?;
            Repeats::decode(entry.as_deref(), self.part.rows)
        })
    }

    fn positions(&self, term: &str) -> Result<Arc<Positions>> {
        self.memo(term, || {
            let (rows, repeats) = (self.rows(term), self.repeats(term));
            let entry = self.part.positions.get(self.reads, self.object, term.as_bytes())?;
            Positions::decode(&entry.unwrap_or_default(), rows?, repeats?)
        })
    }

    /// Sets whose intersection is the rows for which `clause` holds.
    fn clause_sets(&self, clause: &Clause) -> Result<Vec<RowSet>> {
        if !clause.phrase {
            return all(clause.terms.iter().map(|term| self.rows(term)));
        }
        let rows = self.kept_rows(Kept::Phrase(&clause.terms), || {
            Ok(rows_with_phrase(&all(clause.terms.iter().map(|term| self.positions(term)))?))
        });
        Ok(vec![rows?])
    }

    fn side_rows(&self, side: &[Clause]) -> Result<RowSet> {
        let sets_of = |excluded| {
            let clauses = side.iter().filter(|clause| clause.excluded == excluded);
            all(clauses.map(|clause| self.clause_sets(clause)))
        };
        let (required, excluded) = (sets_of(false), sets_of(true));
        let rows = match required? {
            required if required.is_empty() => self.not_null()?,
            required => RowSet::intersection(required.iter().flatten()),
        };
        Ok(excluded?.iter().fold(rows, |rows, sets| rows.and_not(&RowSet::intersection(sets))))
    }

    fn not_null(&self) -> Result<RowSet> {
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
