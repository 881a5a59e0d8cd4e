//! BM25's statistics over the live rows of a version.
//!
//! Each is a sum over segments. The directory gives it for the segments that have no mask. The others
//! are counted by their runs' owners, or else by their own, and those answers are kept for as long as
//! the masks stay. So after a commit, only the segments that it changed are counted again.

use std::sync::Arc;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::{Cache, CacheKey, ObjectId, all};
use lakepin_directory::{Effort, KnownCount};
use lakepin_segment::RowSet;
use lakepin_segment::text::{Statistics, Term, TextQuery};

use super::directory::{DirectoryLookup, FEW_SEGMENTS};
use super::dispatch::Dispatch;
use super::runs::{ask_runs, run_steps};
use crate::failure::Result;
use crate::protocol::{Matching, RunTask, SegmentTask};

/// A number of rows, and of their tokens.
type Sums = [u64; 2];
/// What each segment answered, by [`lakepin_version::SegmentEntry::live_rows_id`].
type SegmentStatistics = HashMap<ObjectId, Sums>;

/// One statistic of one column: a term's rows, or else the column's rows and tokens.
#[derive(Clone, Copy)]
struct Statistic<'a> {
    /// The column's index in the query.
    column: usize,
    field: i32,
    /// With its index among the column's terms.
    term: Option<(usize, &'a Term)>,
}

impl<'a> Statistic<'a> {
    fn all_of(query: &'a TextQuery) -> Vec<Self> {
        let of_column = |(column, scored): (usize, &'a lakepin_segment::text::ScoredColumn)| {
            let terms = std::iter::once(None).chain(scored.terms.iter().enumerate().map(Some));
            terms.map(move |term| Self { column, field: scored.field, term })
        };
        query.columns().iter().enumerate().flat_map(of_column).collect()
    }

    fn term(self) -> Option<&'a Term> {
        self.term.map(|(_, term)| term)
    }

    /// Its name in the cache, within a `scope`.
    fn key(self, scope: impl std::hash::Hash) -> CacheKey {
        (ObjectId::derived((scope, self.field, self.term())), 0)
    }

    fn read(self, columns: &[Statistics]) -> Sums {
        let Some(column) = columns.get(self.column) else { return [0, 0] };
        match self.term {
            Some((index, _)) => [column.rows_with.get(index).copied().unwrap_or(0), 0],
            None => [column.rows, column.tokens],
        }
    }
}

/// Sums up BM25's statistics.
#[derive(Clone, Copy)]
pub struct WordCounter<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
}

impl WordCounter<'_> {
    /// The statistics of each column of the matching text.
    pub async fn statistics(self, session: u64, matching: &Matching) -> Result<Vec<Statistics>> {
        let query = matching.text.as_ref().expect("BM25 ranks only queries with text");
        let (cache, root) = (&self.dispatch.node.cache, self.dispatch.version.name.root);
        let statistics = Statistic::all_of(query);
        let kept = |it: &Statistic| cache.value(it.key(root))?.downcast_ref::<Sums>().copied();
        let mut sums = statistics.iter().map(kept).collect_vec();
        let unknown = statistics.iter().zip(&sums).filter(|(_, sums)| sums.is_none());
        let unknown = unknown.map(|(statistic, _)| *statistic).collect_vec();
        if !unknown.is_empty() {
            let found = self.sum_up(session, matching, &unknown).await?;
            let gaps = sums.iter_mut().filter(|sums| sums.is_none());
            for (statistic, gap, found) in itertools::izip!(unknown, gaps, found) {
                cache.keep_value(statistic.key(root), Arc::new(found), size_of::<Sums>());
                *gap = Some(found);
            }
        }
        let mut columns = vec![Statistics::default(); query.columns().len()];
        for (statistic, [rows, tokens]) in statistics.iter().zip(sums.into_iter().flatten()) {
            let column = &mut columns[statistic.column];
            match statistic.term {
                Some(_) => column.rows_with.push(rows),
                None => (column.rows, column.tokens) = (rows, tokens),
            }
        }
        Ok(columns)
    }

    async fn sum_up(
        self,
        session: u64,
        matching: &Matching,
        statistics: &[Statistic<'_>],
    ) -> Result<Vec<Sums>> {
        let (cache, segments) = (&self.dispatch.node.cache, &self.dispatch.version.root.segments);
        let id_of = |segment: u32| segments[segment as usize].live_rows_id();
        let key_of = |statistic: &Statistic| {
            statistic.key(("by segment", &self.dispatch.version.name.table))
        };
        let kept = |statistic| cache.value(key_of(statistic))?.downcast::<SegmentStatistics>().ok();
        let kept = statistics.iter().map(|it| kept(it).unwrap_or_default()).collect_vec();
        let counts = self.counts(matching, statistics).await?;
        let unanswered = counts.iter().zip(&kept).flat_map(|(count, kept)| {
            count.missing.iter().filter(|segment| !kept.contains_key(&id_of(*segment)))
        });
        let unanswered: RowSet = unanswered.collect();

        let query = matching.text.as_ref().expect("BM25 ranks only queries with text");
        let steps = run_steps(self.dispatch.version, &unanswered, |_| RunTask::Statistics);
        let of_runs = ask_runs::<Vec<(u32, _)>>(self.dispatch, query, steps).await?;
        let of_runs = of_runs.into_iter().flat_map(|(_, by_segment)| by_segment).collect_vec();
        let unanswered = unanswered.and_not(&of_runs.iter().map(|(segment, _)| *segment).collect());

        // In a small table, the ranking will ask these same segments.
        let task = SegmentTask::Statistics { looks_ahead: segments.len() <= FEW_SEGMENTS as usize };
        let replies = self.dispatch.ask::<Vec<_>>(session, &unanswered, matching.clone(), task);
        let replies = replies.await?.into_iter().flat_map(|(_, by_segment)| by_segment);
        let replies: HashMap<u32, Vec<Statistics>> = replies.chain(of_runs).collect();

        let sum_up =
            |(statistic, count, kept): (&Statistic, KnownCount, Arc<SegmentStatistics>)| {
                let answer = |segment| match replies.get(&segment) {
                    Some(columns) => Ok((id_of(segment), statistic.read(columns))),
                    None => kept
                        .get_key_value(&id_of(segment))
                        .map(|(id, it)| (*id, *it))
                        .ok_or_else(|| {
                            lakepin_blocks::Error::corrupt("a peer left out a segment's statistics")
                        }),
                };
                let answers: SegmentStatistics = count.missing.iter().map(answer).try_collect()?;
                let add = |[rows, tokens]: Sums, more: &Sums| [rows + more[0], tokens + more[1]];
                let sums = answers.values().fold([count.rows, count.tokens], add);
                let bytes = answers.capacity() * size_of::<(ObjectId, Sums)>();
                cache.keep_value(key_of(statistic), Arc::new(answers), bytes);
                Ok(sums)
            };
        itertools::izip!(statistics, counts, kept).map(sum_up).collect()
    }

    /// What the directory knows of each of `statistics`.
    async fn counts(
        self,
        matching: &Matching,
        statistics: &[Statistic<'_>],
    ) -> Result<Vec<KnownCount>> {
        let (version, segments) =
            (self.dispatch.version, self.dispatch.version.root.segments.len() as u32);
        let search = |reads: &_| {
            let count = |it: &Statistic| {
                version.directory.count(reads, it.field, it.term(), &version.masked)
            };
            // The ranking will need these blocks next.
            all(statistics.iter().map(count)).inspect_err(|_| {
                let (filter, text) = (matching.filter.as_ref(), matching.required_text());
                _ = version.directory.may_match(reads, filter, text, Effort::Everything);
            })
        };
        let counts = if segments > FEW_SEGMENTS {
            self.directory.consult(false, search).await?
        } else {
            None
        };
        let nothing = || KnownCount { rows: 0, tokens: 0, missing: RowSet::all(segments) };
        Ok(counts.unwrap_or_else(|| vec![nothing(); statistics.len()]))
    }
}
