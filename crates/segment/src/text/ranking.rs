//! Ranks matching rows by BM25, best first, without scoring most of them.
//!
//! A score depends only on a row's length and on its count of each term. So rows are split into
//! *regions*: first by length class, then by the count of one term after another, the rarest first.
//! A region's bound takes its class's shortest length and, for the terms not yet split by, their
//! highest counts in that class. It is computed from the query's own statistics, so it holds however
//! the snapshot differs from the segment. One queue holds the regions of all segments, and a region's
//! rows are found only when it reaches the front. A fully split region is a whole set of tied rows.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Error, ObjectId, Reads, Result, all};

use super::bm25::Bm25;
use super::lengths::{Class, Lengths};
use super::part::Reader;
use super::query::required_terms;
use super::term::Term;
use super::{Statistics, TextPart, TextQuery};
use crate::RowSet;

/// A segment with no more matching rows is scored row by row.
const FEW_IN_SEGMENT: u32 = 64;
/// A region with no more rows is not split further.
const FEW_IN_REGION: u32 = 16;
/// Lifts bounds clear of rounding, which could otherwise put a score just above its bound.
const BOUND_MARGIN: f64 = 1.0 + 1e-12;

/// Where to rank.
pub struct Scope<'a> {
    /// The segment.
    pub object: ObjectId,
    /// Its text part.
    pub part: &'a TextPart,
    /// The rows to rank. All must match the query.
    pub rows: &'a RowSet,
}

/// All the rows that have one score.
#[derive(Debug, Clone, PartialEq)]
pub struct Tie {
    /// Their BM25 score.
    pub score: f64,
    /// By ascending index of their scope. No set is empty.
    pub rows: Vec<(usize, RowSet)>,
}

/// The rows of several segments as [`Tie`]s, by descending score. The work grows with how far it is
/// read. It never returns [`Error::Pending`].
pub struct Ranking<'a> {
    bm25: Bm25,
    /// Indexes of the scored terms, in the order that regions are split by them.
    split_order: Vec<usize>,
    /// For each side of the query, the indexes of the terms that it requires.
    sides: Vec<Vec<usize>>,
    ceiling: f64,
    sources: Vec<Source<'a>>,
    queue: BinaryHeap<Queued>,
}

/// A segment that has rows to rank.
struct Source<'a> {
    scope: usize,
    reader: Reader<'a>,
    lengths: Arc<Lengths>,
    terms: Vec<Term<'a>>,
}

struct Queued {
    /// The exact score of the best of these rows, or for a region a bound on it.
    score: f64,
    source: usize,
    rows: Rows,
}

enum Rows {
    Region(Region),
    Tied(RowSet),
    /// By ascending score.
    Scored(Vec<(f64, u32)>),
}

#[derive(Clone)]
struct Region {
    class: Class,
    /// By scored term: exact for those up to `depth` in the split order, and a bound for the rest.
    counts: Vec<u32>,
    depth: usize,
    /// Holds the region's rows. It was last narrowed at the nearest smaller depth with a count.
    within: RowSet,
}

impl<'a> Ranking<'a> {
    /// Starts ranking `scopes` with a whole snapshot's `statistics`, leaving out scores above
    /// `ceiling`. Takes one wave, which [`TextPart::hint`] can join to an earlier one.
    pub fn new(
        reads: &'a Reads,
        query: &'a TextQuery,
        statistics: &Statistics,
        scopes: &[Scope<'a>],
        ceiling: Option<f64>,
    ) -> Result<Self> {
        let terms = query.scored_terms();
        let occupied = scopes.iter().enumerate().filter(|(_, scope)| !scope.rows.is_empty());
        let sources = all(occupied.map(|(index, scope)| Source::load(reads, terms, index, scope)))?;
        let bm25 = Bm25::new(statistics, terms.len());
        let rarest_first = |&a: &usize, &b: &usize| bm25.idf[b].total_cmp(&bm25.idf[a]);
        let index_of = |term: &String| terms.binary_search(term).ok();
        let required = |side: &Vec<_>| required_terms(side).filter_map(index_of).collect();
        let mut ranking = Self {
            split_order: (0..terms.len()).sorted_by(rarest_first).collect(),
            sides: query.sides.iter().map(required).collect(),
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            bm25,
            sources,
            queue: BinaryHeap::new(),
        };
        for source in 0..ranking.sources.len() {
            ranking.push_source(source, scopes[ranking.sources[source].scope].rows);
        }
        Ok(ranking)
    }

    fn push_source(&mut self, source: usize, rows: &RowSet) {
        if self.split_order.is_empty() {
            return self.push_tied(source, 0.0, rows.clone());
        }
        if rows.len() <= FEW_IN_SEGMENT {
            return self.push_scored(source, rows);
        }
        for &class in self.sources[source].lengths.clone().classes() {
            let counts = self.sources[source].terms.iter().map(|term| term.peak(class)).collect();
            self.push_region(source, Region { class, counts, depth: 0, within: rows.clone() });
        }
    }

    fn push_region(&mut self, source: usize, region: Region) {
        let possible = |side: &Vec<usize>| side.iter().all(|&term| region.counts[term] > 0);
        if self.sides.iter().any(possible) {
            let best = self.bm25.score(region.counts.iter().copied(), region.class.shortest());
            let rows = Rows::Region(region);
            self.queue.push(Queued { score: best * BOUND_MARGIN, source, rows });
        }
    }

    fn push_tied(&mut self, source: usize, score: f64, rows: RowSet) {
        if score <= self.ceiling {
            self.queue.push(Queued { score, source, rows: Rows::Tied(rows) });
        }
    }

    fn push_scored(&mut self, source: usize, rows: &RowSet) {
        let mut scored = self.sources[source].scores(&self.bm25, rows);
        scored.retain(|&(score, _)| score <= self.ceiling);
        scored.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        self.push_sorted(source, scored);
    }

    fn push_sorted(&mut self, source: usize, scored: Vec<(f64, u32)>) {
        if let Some(&(score, _)) = scored.last() {
            self.queue.push(Queued { score, source, rows: Rows::Scored(scored) });
        }
    }

    /// Queues what `region` splits into, and the region with the next lower count.
    fn split(&mut self, source: usize, region: Region) -> Result<()> {
        let Region { class, depth, .. } = region;
        let Source { reader, lengths, terms, .. } = &self.sources[source];
        let term = self.split_order[depth];
        let is_last = depth + 1 == self.split_order.len();
        let (mut rows, lower_count) = match region.counts[term] {
            // Taking one term's rows from a whole segment costs much and leaves much, so it waits.
            0 if !is_last => {
                self.push_region(source, Region { depth: depth + 1, ..region });
                return Ok(());
            }
            0 => {
                let in_class = region.within.and(&reader.class_rows(lengths, class)?);
                (in_class.and_not(&terms[term].rows), None)
            }
            count => {
                let (level, lower_count) = terms[term].level(*reader, lengths, class, count)?;
                (region.within.and(&level), Some(lower_count))
            }
        };
        let earlier = self.split_order[..depth].iter().rev();
        for &absent in earlier.take_while(|&&term| region.counts[term] == 0) {
            rows = rows.and_not(&terms[absent].rows);
        }
        if let Some(lower_count) = lower_count {
            let mut lower = region.clone();
            lower.counts[term] = lower_count;
            self.push_region(source, lower);
        }
        if rows.is_empty() {
        } else if is_last && class.is_exact() {
            self.push_tied(source, self.bm25.score(region.counts, class.shortest()), rows);
        } else if is_last || rows.len() <= FEW_IN_REGION {
            self.push_scored(source, &rows);
        } else {
            self.push_region(source, Region { depth: depth + 1, within: rows, ..region });
        }
        Ok(())
    }

    fn next_tie(&mut self) -> Result<Option<Tie>> {
        let (mut tied_at, mut found) = (None, Vec::new());
        // The tie is whole once nothing in the queue can reach its score.
        while self.queue.peek().is_some_and(|next| tied_at.is_none_or(|tie| next.score >= tie))
            && let Some(Queued { score, source, rows }) = self.queue.pop()
        {
            let rows = match rows {
                Rows::Region(region) => {
                    self.split(source, region)?;
                    continue;
                }
                Rows::Tied(rows) => rows,
                Rows::Scored(mut scored) => {
                    let best = scored.drain(scored.partition_point(|row| row.0 < score)..);
                    let rows = best.map(|(_, row)| row).collect();
                    self.push_sorted(source, scored);
                    rows
                }
            };
            tied_at = Some(score);
            found.push((self.sources[source].scope, rows));
        }
        found.sort_unstable_by_key(|&(scope, _)| scope);
        let joined = |a: (usize, RowSet), b: (usize, RowSet)| {
            if a.0 == b.0 { Ok((a.0, a.1.or(&b.1))) } else { Err((a, b)) }
        };
        Ok(tied_at.map(|score| Tie { score, rows: found.into_iter().coalesce(joined).collect() }))
    }
}

impl Iterator for Ranking<'_> {
    type Item = Result<Tie>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_tie().transpose()
    }
}

impl<'a> Source<'a> {
    fn load(
        reads: &'a Reads,
        terms: &'a [String],
        index: usize,
        scope: &Scope<'a>,
    ) -> Result<Self> {
        if scope.rows.end() > scope.part.rows {
            return Err(Error::Corrupt(format!(
                "{} lacks a row that is to be ranked",
                scope.object
            )));
        }
        let reader = Reader { reads, object: scope.object, part: scope.part };
        let lengths = reader.lengths();
        let terms = all(terms.iter().map(|term| Term::load(reader, term, &lengths)))?;
        Ok(Self { scope: index, reader, lengths: lengths?, terms })
    }

    fn scores(&self, bm25: &Bm25, rows: &RowSet) -> Vec<(f64, u32)> {
        let mut counters = self.terms.iter().map(Term::counter).collect_vec();
        let scored = |row| {
            let counts = counters.iter_mut().map(|count_in| count_in(row));
            (bm25.score(counts, self.lengths.of(row).unwrap_or(0)), row)
        };
        rows.iter().map(scored).collect()
    }
}

impl Ord for Queued {
    fn cmp(&self, other: &Self) -> Ordering {
        self.score.total_cmp(&other.score)
    }
}

impl PartialOrd for Queued {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Queued {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Queued {}
