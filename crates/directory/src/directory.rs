//! The runs of one index version, in that version's numbering of its segments.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};
use lakepin_segment::filter::{Extent, Predicate};
use lakepin_segment::text::{Bm25, Peak, ScoredColumn, Statistics, Term, TextQuery};
use lakepin_segment::{RowBits, RowSet};

use crate::terms::TermSegments;
use crate::{Effort, Run};

/// Tells which of a version's segments a query needs. A segment is known by its index in the version.
pub struct Directory {
    runs: Vec<NumberedRun>,
    /// By segment: the index of its run, and its number there.
    covered_by: Vec<Option<(usize, u32)>>,
    uncovered: RowSet,
    with_postings: RowSet,
}

struct NumberedRun {
    run: Arc<Run>,
    /// By the run's number for a segment: its index in the version, if the version still has it.
    indexes: Vec<Option<u32>>,
}

/// One of BM25's statistics, as far as the runs know it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct KnownCount {
    /// The rows that hold the term, or without a term those that are not null.
    pub rows: u64,
    /// Without a term, those rows' tokens.
    pub tokens: u64,
    /// The segments that are left out of both, and that must be asked.
    pub missing: RowSet,
}

impl Directory {
    /// The directory of a version that has these `segments`. Any of its `runs` may be left out.
    pub fn new(
        segments: impl IntoIterator<Item = ObjectId>,
        runs: impl IntoIterator<Item = Arc<Run>>,
    ) -> Self {
        let mut uncovered: HashMap<ObjectId, u32> = segments.into_iter().zip(0..).collect();
        let mut covered_by = vec![None; uncovered.len()];
        let mount = |(run_index, run): (usize, Arc<Run>)| {
            let indexes = run.segments().iter().map(|id| uncovered.remove(id)).collect_vec();
            for (number, index) in (0..).zip(&indexes) {
                index.inspect(|&index| covered_by[index as usize] = Some((run_index, number)));
            }
            NumberedRun { run, indexes }
        };
        let runs = runs.into_iter().enumerate().map(mount).collect_vec();
        let with_postings =
            runs.iter().flat_map(|it| it.indexes.iter().flatten().copied()).collect();
        Self { runs, covered_by, uncovered: uncovered.into_values().collect(), with_postings }
    }

    /// How many runs it has.
    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    /// The segments whose runs hold the postings of their rows.
    pub fn with_postings(&self) -> &RowSet {
        &self.with_postings
    }

    /// The run that covers a segment, and its number for it.
    pub fn run_of(&self, segment: u32) -> Option<(&Run, usize)> {
        let (run, number) = (*self.covered_by.get(segment as usize)?)?;
        Some((&self.runs[run].run, number as usize))
    }

    /// The segments whose postings are in the run with this `body`.
    pub fn segments_posted_in(&self, body: ObjectId) -> impl Iterator<Item = u32> {
        let runs = self.runs.iter().filter(move |it| it.run.body().id == body);
        runs.flat_map(|it| it.indexes.iter().flatten().copied())
    }

    /// The segments that no run covers.
    pub fn uncovered(&self) -> &RowSet {
        &self.uncovered
    }

    /// The segments in which a row may pass `filter` and match `text`. Takes one wave at most, and
    /// none with [`Effort::Bounds`].
    pub fn may_match(
        &self,
        reads: &Reads,
        filter: Option<&Predicate>,
        text: Option<&TextQuery>,
        effort: Effort,
    ) -> Result<RowSet> {
        let mut found = self.no_segments();
        all(self.runs.iter().map(|NumberedRun { run, indexes }| {
            let mut numbers = run.may_match(reads, filter, None, Effort::Bounds)?;
            if effort > Effort::Bounds && !numbers.is_empty() {
                numbers = run.may_match(reads, filter, text, effort)?;
            }
            numbers.iter().filter_map(|it| indexes[it as usize]).for_each(|it| found.insert(it));
            Ok(())
        }))?;
        Ok(found.finish().or(&self.uncovered))
    }

    /// The bounds of a filter column in a segment, if a run covers it.
    pub fn extent(&self, field: i32, segment: u32) -> Option<&Extent> {
        let (run, number) = self.covered_by[segment as usize]?;
        let column = self.runs[run].run.column(field);
        Some(column.map_or(&Extent::NULL, |(_, column)| &column.segments[number as usize].0))
    }

    /// How many live rows hold `term` in a text column, or without a term how many have a text. The
    /// runs cannot tell that for a segment that is `masked`, unless it has no such row at all.
    /// Takes one wave at most, and none without a term.
    pub fn count(
        &self,
        reads: &Reads,
        field: i32,
        term: Option<&Term>,
        masked: &RowSet,
    ) -> Result<KnownCount> {
        let (mut sums, mut missing) = ([0, 0], self.no_segments());
        all(self.runs.iter().map(|NumberedRun { run, indexes }| {
            let Some((body, terms)) = run.terms(field) else { return Ok(()) };
            // A row may hold several of a prefix's words, so their counts do not add up.
            let is_prefix = matches!(term, Some(Term::Prefix { .. }));
            let mut add = |number: u32, [rows, tokens]: [u64; 2]| match indexes[number as usize] {
                Some(index) if rows > 0 && (is_prefix || masked.contains(index)) => {
                    missing.insert(index);
                }
                Some(_) => sums = [sums[0] + rows, sums[1] + tokens],
                None => {}
            };
            if let Some(term) = term {
                let postings = terms.postings(reads, body, term)?;
                postings.iter().for_each(|(number, rows, _)| add(number, [rows.into(), 0]));
            } else {
                (0..).zip(&terms.totals).for_each(|(number, totals)| add(number, *totals));
            }
            Ok(())
        }))?;
        Ok(KnownCount {
            rows: sums[0],
            tokens: sums[1],
            missing: missing.finish().or(&self.uncovered),
        })
    }

    /// For each of `segments`, a score that none of its rows exceeds. Where one word is scored, it is
    /// the score of a row, dead or live, to the last bit. Takes one wave at most.
    pub fn best_scores(
        &self,
        reads: &Reads,
        query: &TextQuery,
        statistics: &[Statistics],
        segments: &RowSet,
    ) -> Result<Vec<f64>> {
        let unknown = |index| if self.uncovered.contains(index) { f64::INFINITY } else { 0.0 };
        let mut scores = segments.iter().map(unknown).collect_vec();
        all(query.columns().iter().zip(statistics).map(|(column, statistics)| {
            let bm25 = Bm25::new(statistics, column.terms.len());
            let by_run = all(self.runs.iter().map(|it| postings_of(reads, &it.run, column)))?;
            let mut peaks = Vec::new();
            for (score, index) in scores.iter_mut().zip(segments.iter()) {
                let Some((run, number)) = self.covered_by[index as usize] else { continue };
                peaks.clear();
                peaks.extend(by_run[run].iter().map(|postings| postings.peaks(number)));
                *score += best_score(&bm25, &peaks);
            }
            Ok(())
        }))?;
        Ok(scores)
    }

    fn no_segments(&self) -> RowBits {
        RowBits::new(self.covered_by.len() as u32)
    }
}

/// The postings of each of the column's terms.
fn postings_of(
    reads: &Reads,
    run: &Run,
    ScoredColumn { field, terms }: &ScoredColumn,
) -> Result<Vec<Arc<TermSegments>>> {
    let Some((body, index)) = run.terms(*field) else { return Ok(Vec::new()) };
    all(terms.iter().map(|term| index.postings(reads, body, term)))
}

/// A row has one length for all terms. Between the peaks' lengths no count can rise, and scores fall.
fn best_score(bm25: &Bm25, peaks_by_term: &[&[Peak]]) -> f64 {
    let score_at = |length: u32| {
        let most_often = |peaks: &&[Peak]| {
            peaks.iter().take_while(|peak| peak.length <= length).last().map_or(0, |it| it.count)
        };
        bm25.score(peaks_by_term.iter().map(most_often), length)
    };
    let lengths = peaks_by_term.iter().flat_map(|peaks| peaks.iter().map(|peak| peak.length));
    lengths.map(score_at).fold(0.0, f64::max)
}
