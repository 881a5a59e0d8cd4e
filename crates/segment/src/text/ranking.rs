//! Ranks matching rows by BM25, best first, without scoring most of them.
//!
//! A score depends only on a row's length and on its count of each term. So rows are split into
//! *regions*: first by length class, then by the count of one term after another, the rarest first.
//! A region's bound takes its class's shortest length and, for the terms not yet split by, their
//! highest counts in that class. It is computed from the query's own statistics, so it holds however
//! the snapshot differs from the segment. One queue holds the regions of all segments, and a region's
//! rows are found only when it reaches the front. A fully split region is a whole set of tied rows.
//!
//! Splitting has a budget: once a segment's regions have cost what a sweep over all its rows would,
//! it is swept instead. So no query costs much more than twice a sweep. A query of several
//! columns has no regions, since a row has a length in each, so it is always swept.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use itertools::Itertools;
use lakepin_blocks::{ITEM_STEPS, Reads, Result, all, go_on};

use super::bm25::Bm25;
use super::region::{RankedColumn, Region, TermOrder};
use super::{ScoredColumn, Statistics, TextQuery, Texts, sweep};
use crate::RowSet;

/// A segment with no more matching rows is scored row by row.
const FEW_IN_SEGMENT: u32 = 64;
/// A region with no more rows is not split further.
const FEW_IN_REGION: u32 = 16;
/// About how many of a sweep's steps one split costs, and one look-up of a term's count in a row.
const SPLIT_STEPS: u64 = if cfg!(test) { 64 } else { 2_000 };
const LOOK_UP_STEPS: u64 = if cfg!(test) { 3 } else { 10 };
/// Even the smallest segment may split this often.
const FREE_SPLITS: u64 = 32;
/// The first sweep of a segment scores this many rows, and each further one this many times more.
const SWEPT_ROWS: usize = if cfg!(test) { 4 } else { 64 };
/// Lifts bounds clear of rounding, which could otherwise put a score just above its bound.
const BOUND_MARGIN: f64 = 1.0 + 1e-12;

/// Where to rank.
pub struct TextScope<'a> {
    /// The segment's text columns.
    pub texts: Texts<'a>,
    /// The rows to rank. All must match the query.
    pub rows: &'a RowSet,
}

/// All the rows that have one score.
#[derive(Debug, Clone, PartialEq)]
pub struct ScoreTie {
    /// Their BM25 score.
    pub score: f64,
    /// By ascending index of their scope. No set is empty.
    pub rows: Vec<(usize, RowSet)>,
}

/// The rows of several segments as [`ScoreTie`]s, by descending score. The work grows with how far it is
/// read. It never returns [`lakepin_blocks::Error::Pending`].
pub struct Bm25Ranking<'a> {
    /// For each of the query's columns.
    bm25: Vec<Bm25>,
    /// The number of scored terms, in all columns.
    terms: u64,
    /// Present if the query has one column.
    plan: Option<TermOrder>,
    /// Scores above this are left out, or have been returned.
    ceiling: f64,
    segments: Vec<RankedScope<'a>>,
    queue: BinaryHeap<Queued>,
}

struct RankedScope<'a> {
    scope: usize,
    rows: &'a RowSet,
    /// Those of the query's columns that the segment has, each after its index.
    sources: Vec<(usize, RankedColumn<'a>)>,
    /// What splitting may still cost, in a sweep's steps. Absent once the segment has been swept.
    budget: Option<u64>,
}

struct Queued {
    /// The exact score of the best of these rows, or while they are unscored a bound on it.
    score: f64,
    segment: usize,
    rows: RegionRows,
}

enum RegionRows {
    Region(Region),
    /// What a sweep left over, and how many rows the next is to score.
    Unswept(RowSet, usize),
    Tied(RowSet),
    /// By ascending score.
    Scored(Vec<(f64, u32)>),
}

impl<'a> Bm25Ranking<'a> {
    /// Starts ranking `scopes` with a whole snapshot's `statistics` for each column, leaving out scores above
    /// `ceiling`. Takes one wave, which [`Texts::hint`] can join to an earlier one.
    pub fn new(
        reads: &'a Reads,
        query: &'a TextQuery,
        statistics: &[Statistics],
        scopes: &[TextScope<'a>],
        ceiling: Option<f64>,
    ) -> Result<Self> {
        let columns = query.columns();
        let occupied = scopes.iter().enumerate().filter(|(_, scope)| !scope.rows.is_empty());
        let load = |(index, &TextScope { texts, rows }): (usize, &TextScope<'a>)| {
            let sources =
                all((0..).zip(columns).filter_map(|(column, ScoredColumn { field, terms })| {
                    Some(
                        RankedColumn::load(texts.reader(reads, *field)?, terms, rows)
                            .map(|it| (column, it)),
                    )
                }))?;
            let steps: u64 = sources.iter().map(|(_, source)| sweep::steps(source, rows)).sum();
            let budget = Some(steps + FREE_SPLITS * SPLIT_STEPS);
            Ok(RankedScope { scope: index, rows, sources, budget })
        };
        let none = Statistics::default();
        let bm25_of = |(index, column): (usize, &ScoredColumn)| {
            Bm25::new(statistics.get(index).unwrap_or(&none), column.terms.len())
        };
        let bm25 = columns.iter().enumerate().map(bm25_of).collect_vec();
        let mut ranking = Self {
            segments: all(occupied.map(load))?,
            terms: columns.iter().map(|column| column.terms.len() as u64).sum(),
            plan: (columns.len() == 1).then(|| TermOrder::new(query, &columns[0].terms, &bm25[0])),
            bm25,
            ceiling: ceiling.unwrap_or(f64::INFINITY),
            queue: BinaryHeap::new(),
        };
        (0..ranking.segments.len()).for_each(|segment| ranking.push_segment(segment));
        Ok(ranking)
    }

    fn push_segment(&mut self, segment: usize) {
        let RankedScope { rows, ref sources, budget, .. } = self.segments[segment];
        if self.terms == 0 || sources.is_empty() {
            self.push_tied(segment, 0.0, rows.clone());
        } else if rows.len() <= FEW_IN_SEGMENT {
            self.push_scored(segment, rows);
        } else if self.plan.is_some() {
            for region in sources[0].1.first_regions(rows).collect_vec() {
                self.push_region(segment, region);
            }
        } else if budget > Some(self.scoring_steps(rows)) {
            self.push_scored(segment, rows);
        } else {
            self.sweep(segment, rows, SWEPT_ROWS);
        }
    }

    fn scoring_steps(&self, rows: &RowSet) -> u64 {
        u64::from(rows.len()) * self.terms * LOOK_UP_STEPS
    }

    fn columns(&self, segment: usize) -> impl Iterator<Item = (&RankedColumn<'a>, &Bm25)> {
        self.segments[segment].sources.iter().map(|(column, source)| (source, &self.bm25[*column]))
    }

    fn push_region(&mut self, segment: usize, region: Region) {
        if self.plan.as_ref().is_some_and(|plan| plan.allows(&region.counts)) {
            let best = self.bm25[0].score(region.counts.iter().copied(), region.class.shortest());
            let rows = RegionRows::Region(region);
            self.queue.push(Queued { score: best * BOUND_MARGIN, segment, rows });
        }
    }

    fn push_tied(&mut self, segment: usize, score: f64, rows: RowSet) {
        if score <= self.ceiling {
            self.queue.push(Queued { score, segment, rows: RegionRows::Tied(rows) });
        }
    }

    fn push_scored(&mut self, segment: usize, rows: &RowSet) {
        self.spend(segment, self.scoring_steps(rows));
        let mut scored = rows.iter().map(|row| (0.0, row)).collect_vec();
        for (source, bm25) in self.columns(segment) {
            scored.iter_mut().zip(source.scores(bm25, rows)).for_each(|(sum, more)| sum.0 += more);
        }
        scored.retain(|&(score, _)| score <= self.ceiling);
        scored.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        self.push_sorted(segment, scored);
    }

    fn push_sorted(&mut self, segment: usize, scored: Vec<(f64, u32)>) {
        if let Some(&(score, _)) = scored.last() {
            self.queue.push(Queued { score, segment, rows: RegionRows::Scored(scored) });
        }
    }

    fn spend(&mut self, segment: usize, steps: u64) {
        let budget = &mut self.segments[segment].budget;
        *budget = budget.map(|budget| budget.saturating_sub(steps));
    }

    /// Splits `region` while its segment's budget lasts. The sweep that then takes over may find
    /// rows again that are already queued, but with the same scores, so they join the same ties.
    fn refine(&mut self, segment: usize, region: Region) -> Result<()> {
        match self.segments[segment].budget {
            None => {}
            Some(0) => {
                self.segments[segment].budget = None;
                self.sweep(segment, self.segments[segment].rows, SWEPT_ROWS);
            }
            Some(_) => {
                self.spend(segment, SPLIT_STEPS);
                self.split(segment, region)?;
            }
        }
        Ok(())
    }

    fn sweep(&mut self, segment: usize, rows: &RowSet, count: usize) {
        let (best, score) = sweep::most_promising(self.columns(segment), rows, count);
        self.push_scored(segment, &best);
        if best.len() < rows.len() {
            let rows = RegionRows::Unswept(rows.and_not(&best), count.saturating_mul(SWEPT_ROWS));
            self.queue.push(Queued { score, segment, rows });
        }
    }

    /// Queues what `region` splits into, and the region with the next lower count.
    fn split(&mut self, segment: usize, region: Region) -> Result<()> {
        let plan = self.plan.as_ref().expect("regions come from a plan");
        let (_, source) = &mut self.segments[segment].sources[0];
        let next = source.next_region(plan, &region)?;
        let waits = source.should_wait(plan, &region);
        let rows = (!waits).then(|| source.rows(plan, &region)).transpose()?;
        next.into_iter().for_each(|next| self.push_region(segment, next));
        let Some(rows) = rows else {
            self.push_region(segment, region.first_part(None));
            return Ok(());
        };
        if rows.is_empty() {
            return Ok(());
        }
        if region.is_final() && region.class.is_exact() {
            self.push_tied(
                segment,
                self.bm25[0].score(region.counts, region.class.shortest()),
                rows,
            );
        } else if region.is_final() || rows.len() <= FEW_IN_REGION {
            self.push_scored(segment, &rows);
        } else {
            self.push_region(segment, region.first_part(Some(rows)));
        }
        Ok(())
    }

    fn next_tie(&mut self) -> Result<Option<ScoreTie>> {
        let (mut tied_at, mut found) = (None, Vec::new());
        // The tie is whole once nothing in the queue can reach its score.
        while self.queue.peek().is_some_and(|next| tied_at.is_none_or(|tie| next.score >= tie))
            && let Some(Queued { score, segment, rows }) = self.queue.pop()
        {
            go_on(ITEM_STEPS)?;
            let rows = match rows {
                RegionRows::Region(region) => {
                    self.refine(segment, region)?;
                    continue;
                }
                RegionRows::Unswept(rows, count) => {
                    self.sweep(segment, &rows, count);
                    continue;
                }
                RegionRows::Tied(rows) => rows,
                RegionRows::Scored(mut scored) => {
                    let best = scored.drain(scored.partition_point(|row| row.0 < score)..);
                    let rows = best.map(|(_, row)| row).collect();
                    self.push_sorted(segment, scored);
                    rows
                }
            };
            tied_at = Some(score);
            found.push((self.segments[segment].scope, rows));
        }
        self.ceiling = tied_at.map_or(self.ceiling, f64::next_down);
        found.sort_unstable_by_key(|&(scope, _)| scope);
        let joined = |a: (usize, RowSet), b: (usize, RowSet)| {
            if a.0 == b.0 { Ok((a.0, a.1.or(&b.1))) } else { Err((a, b)) }
        };
        Ok(tied_at
            .map(|score| ScoreTie { score, rows: found.into_iter().coalesce(joined).collect() }))
    }
}

impl Iterator for Bm25Ranking<'_> {
    type Item = Result<ScoreTie>;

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
