//! Splits one segment's rows by length class and by the count of each term.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Error, Result, all};

use super::bm25::Bm25;
use super::lengths::{Class, Lengths};
use super::part::TextReader;
use super::term::TermRows;
use super::{Phrase, Term, TextCondition, TextQuery};
use crate::RowSet;

/// A set of more rows is not narrowed by a condition that would leave most of them.
const MANY_ROWS: u32 = if cfg!(test) { 128 } else { 1024 };
/// Each optional term that waits multiplies the regions that may turn out to be empty.
const MAX_WAITING_OPTIONAL: usize = 2;

/// The order in which a query's terms split rows, and which of them a row must hold.
pub struct TermOrder {
    /// Indexes of the scored terms, rarest first.
    pub order: Vec<usize>,
    /// The query's condition, on the indexes of the scored terms.
    needs: Needs,
    /// By scored term: whether a row may match without it.
    optional: Vec<bool>,
}

/// The terms that a matching row must hold.
enum Needs {
    Term(usize),
    All(Vec<Self>),
    Any(Vec<Self>),
}

impl TermOrder {
    /// The plan for a `query` of one column, which scores `terms`.
    pub fn new(query: &TextQuery, terms: &[Term], bm25: &Bm25) -> Self {
        let needs = Needs::of(query.condition(), terms);
        let optional = (0..terms.len()).map(|term| needs.is_met(&|held| held != term)).collect();
        let order = (0..terms.len()).sorted_by(|&a, &b| bm25.idf[b].total_cmp(&bm25.idf[a]));
        Self { order: order.collect(), optional, needs }
    }

    /// Whether a row could match although it lacks the terms whose `counts` are zero.
    pub fn allows(&self, counts: &[u32]) -> bool {
        self.needs.is_met(&|term| counts[term] > 0)
    }
}

impl Needs {
    fn of(condition: &TextCondition, scored: &[Term]) -> Self {
        let each = |parts: &[TextCondition]| parts.iter().map(|it| Self::of(it, scored)).collect();
        match condition {
            TextCondition::Has(phrases) => {
                let terms = phrases.iter().flat_map(|Phrase { terms, .. }| terms);
                Self::All(
                    terms.flat_map(|term| scored.binary_search(term)).map(Self::Term).collect(),
                )
            }
            TextCondition::Lacks(_) => Self::All(Vec::new()),
            TextCondition::All(parts) => Self::All(each(parts)),
            TextCondition::Any(sides) => Self::Any(each(sides)),
        }
    }

    fn is_met(&self, holds: &impl Fn(usize) -> bool) -> bool {
        match self {
            Self::Term(term) => holds(*term),
            Self::All(parts) => parts.iter().all(|part| part.is_met(holds)),
            Self::Any(sides) => sides.iter().any(|side| side.is_met(holds)),
        }
    }
}

/// The rows of a length class that hold the first few terms of a [`TermOrder`] certain numbers of times.
#[derive(Clone)]
pub struct Region {
    pub class: Class,
    /// By scored term: exact for those up to `depth` in the plan, and a bound for the rest.
    pub counts: Vec<u32>,
    depth: usize,
    /// Holds the region's rows. It is narrowed by the first `applied` terms, and with them by class.
    within: RowSet,
    applied: usize,
}

impl Region {
    /// The term that was last split by.
    fn term(&self, plan: &TermOrder) -> usize {
        plan.order[self.depth]
    }

    /// Whether all of its counts are exact.
    pub fn is_final(&self) -> bool {
        self.depth + 1 == self.counts.len()
    }

    /// Its first part by the next term. Its own `rows` may not have been found yet.
    pub fn first_part(self, rows: Option<RowSet>) -> Self {
        let depth = self.depth + 1;
        match rows {
            Some(within) => Self { depth, within, applied: depth, ..self },
            None => Self { depth, ..self },
        }
    }
}

/// One column of a segment that has rows to rank.
pub struct RankedColumn<'a> {
    reader: TextReader<'a>,
    pub lengths: Arc<Lengths>,
    pub terms: Vec<TermRows<'a>>,
}

impl<'a> RankedColumn<'a> {
    /// Takes one wave.
    pub fn load(reader: TextReader<'a>, terms: &'a [Term], rows: &RowSet) -> Result<Self> {
        if rows.end() > reader.part.rows {
            return Err(Error::Corrupt(format!("{} lacks a row to be ranked", reader.object)));
        }
        let lengths = reader.lengths();
        let terms = all(terms.iter().map(|term| TermRows::load(reader, term, &lengths)))?;
        Ok(Self { reader, lengths: lengths?, terms })
    }

    /// For each length class, the region of `rows` with the highest count of the first term.
    pub fn first_regions(&self, rows: &RowSet) -> impl Iterator<Item = Region> {
        self.lengths.classes().iter().map(|&class| {
            let counts = self.terms.iter().map(|term| term.peak(class)).collect();
            Region { class, counts, depth: 0, within: rows.clone(), applied: 0 }
        })
    }

    /// The region that differs from `region` by the next lower count of its last term.
    pub fn next_region(&mut self, plan: &TermOrder, region: &Region) -> Result<Option<Region>> {
        let term = region.term(plan);
        let lower_count = match region.counts[term] {
            0 => return Ok(None),
            1 => 0,
            count => self.terms[term].levels(&self.lengths, region.class)?.count_below(count),
        };
        let mut next = region.clone();
        next.counts[term] = lower_count;
        Ok(Some(next))
    }

    /// Whether to split `region` further before finding its rows. Few rows repeat a term, so it is
    /// cheaper to start from those of a later term than from all that lack this one or hold it once.
    pub fn should_wait(&self, plan: &TermOrder, region: &Region) -> bool {
        let term = region.term(plan);
        let waiting = &plan.order[region.applied..=region.depth];
        let optional =
            waiting.iter().filter(|&&term| plan.optional[term] && region.counts[term] > 0);
        match region.counts[term] {
            _ if region.is_final() => false,
            0 if region.within.len() > MANY_ROWS => true,
            1 if region.within.len().min(self.terms[term].rows.len()) > MANY_ROWS => {
                optional.count() <= MAX_WAITING_OPTIONAL
            }
            _ => false,
        }
    }

    /// The rows of `region`.
    pub fn rows(&mut self, plan: &TermOrder, region: &Region) -> Result<RowSet> {
        let Region { class, ref counts, depth, ref within, applied } = *region;
        let last = region.term(plan);
        let narrowest = if counts[last] > 1 {
            Some(self.terms[last].levels(&self.lengths, class)?.rows(counts[last]))
        } else if applied == 0 {
            Some(self.reader.class_rows(&self.lengths, class)?)
        } else {
            None
        };
        let waiting = &plan.order[applied..=depth];
        let held = waiting.iter().filter(|&&term| counts[term] == 1 && plan.optional[term]);
        let held = held.map(|&term| &self.terms[term].rows);
        let rows = RowSet::intersection(held.chain(&narrowest).chain([within]));
        Ok(waiting.iter().fold(rows, |rows, &term| match counts[term] {
            0 => rows.and_not(&self.terms[term].rows),
            1 => rows.and_not(self.terms[term].repeats.rows()),
            _ => rows,
        }))
    }

    /// The score of each of `rows`.
    pub fn scores(&self, bm25: &Bm25, rows: &RowSet) -> Vec<f64> {
        let mut counters = self.terms.iter().map(TermRows::counter).collect_vec();
        let scored = |row| {
            let counts = counters.iter_mut().map(|count_in| count_in(row));
            bm25.score(counts, self.lengths.of(row).unwrap_or(0))
        };
        rows.iter().map(scored).collect()
    }
}
