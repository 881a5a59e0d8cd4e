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

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};

use super::bm25::Bm25;
use super::region::{Plan, Region, Source};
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
/// read. It never returns [`lakepin_blocks::Error::Pending`].
pub struct Ranking<'a> {
    bm25: Bm25,
    plan: Plan,
    ceiling: f64,
    /// Each with the index of its scope.
    sources: Vec<(usize, Source<'a>)>,
    queue: BinaryHeap<Queued>,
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
        let load = |(index, scope)| Ok((index, Source::load(reads, terms, scope)?));
        let bm25 = Bm25::new(statistics, terms.len());
        let mut ranking = Self {
            sources: all(occupied.map(load))?,
            plan: Plan::new(query, &bm25),
            bm25,
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            queue: BinaryHeap::new(),
        };
        for source in 0..ranking.sources.len() {
            ranking.push_source(source, scopes[ranking.sources[source].0].rows);
        }
        Ok(ranking)
    }

    fn push_source(&mut self, source: usize, rows: &RowSet) {
        if self.plan.order.is_empty() {
            self.push_tied(source, 0.0, rows.clone());
        } else if rows.len() <= FEW_IN_SEGMENT {
            self.push_scored(source, rows);
        } else {
            for region in self.sources[source].1.first_regions(rows).collect_vec() {
                self.push_region(source, region);
            }
        }
    }

    fn push_region(&mut self, source: usize, region: Region) {
        if self.plan.allows(&region.counts) {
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
        let mut scored = self.sources[source].1.scores(&self.bm25, rows);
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
        if let Some(next) = self.sources[source].1.next_region(&self.plan, &region)? {
            self.push_region(source, next);
        }
        if self.sources[source].1.should_wait(&self.plan, &region) {
            self.push_region(source, region.first_part(None));
            return Ok(());
        }
        let rows = self.sources[source].1.rows(&self.plan, &region)?;
        if rows.is_empty() {
            return Ok(());
        }
        if region.is_final() && region.class.is_exact() {
            self.push_tied(source, self.bm25.score(region.counts, region.class.shortest()), rows);
        } else if region.is_final() || rows.len() <= FEW_IN_REGION {
            self.push_scored(source, &rows);
        } else {
            self.push_region(source, region.first_part(Some(rows)));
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
            found.push((self.sources[source].0, rows));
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
