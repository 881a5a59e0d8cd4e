//! Ranks by BM25 through the runs, each of which searches all of its segments at once.
//!
//! Runs know the words, the masks and the addresses, which settles most queries in one round. For a
//! phrase, a filter or groups, their rows are candidates that the segments then test. Whatever the
//! runs leave is ranked by the segments.

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_directory::TextWindow;
use lakepin_segment::RowSet;
use lakepin_segment::text::{Statistics, TextQuery};

use super::directory::{DirectoryLookup, FEW_SEGMENTS};
use super::dispatch::Dispatch;
use super::rounds::SegmentRounds;
use super::runs::{ask_runs, run_steps};
use super::statistics::WordCounter;
use crate::failure::Result;
use crate::protocol::{
    GroupChoice, Matching, Order, Place, RankedRow, RowId, RunStep, RunTask, SegmentTask, Window,
};

/// Ranking a segment costs about as much as finding and testing this many candidates.
const CANDIDATES_A_SEGMENT: usize = 8;
/// A later round asks for this many times the candidates that should be enough.
const SPARE: usize = 2;
/// A run is asked for this many standard deviations more than its share of the best rows.
const DEVIATIONS: f64 = 2.0;

/// Ranks by BM25.
#[derive(Clone, Copy)]
pub struct WordRanking<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
}

impl WordRanking<'_> {
    /// The `matching` rows in a `window` of the ranking by BM25.
    pub async fn first_by_words(
        self,
        session: u64,
        matching: Matching,
        window: Window,
    ) -> Result<Vec<RankedRow>> {
        let Self { dispatch, directory } = self;
        let statistics = WordCounter { dispatch, directory }.statistics(session, &matching).await?;
        let order = Order::Bm25(statistics.clone());
        let rounds = SegmentRounds { dispatch, directory };
        let in_rounds =
            |segments| rounds.first_in_rounds(session, segments, &matching, &order, &window);
        let in_runs = self.segments_for_runs(&matching, &window).await?;
        let others =
            RowSet::all(self.dispatch.version.root.segments.len() as u32).and_not(&in_runs);
        let ((mut ranked, left), of_others) = tokio::try_join!(
            self.first_in_runs(in_runs, &matching, &statistics, &window),
            in_rounds(others)
        )?;
        ranked.extend(of_others.into_iter().chain(in_rounds(left).await?));
        order.keep_first(&mut ranked, window.depth);
        Ok(ranked)
    }

    /// The segments whose runs are to be searched in their stead.
    async fn segments_for_runs(self, matching: &Matching, window: &Window) -> Result<RowSet> {
        let Matching { filter, text, among, .. } = matching;
        let seeks_few = among.is_some() || matches!(window.groups, GroupChoice::Only(_));
        if seeks_few || !text.as_ref().is_some_and(TextWindow::is_supported) {
            return Ok(RowSet::empty());
        }
        let posted = self.dispatch.version.directory.with_postings();
        let Some(filter) = filter else { return Ok(posted.clone()) };
        let possible = self.directory.segments_with(Some(filter), None).await?.and(posted);
        Ok(if possible.len() > FEW_SEGMENTS { possible } else { RowSet::empty() })
    }

    /// What the runs find in `segments`, and the segments that they leave.
    async fn first_in_runs(
        self,
        segments: RowSet,
        matching: &Matching,
        statistics: &[Statistics],
        window: &Window,
    ) -> Result<(Vec<RankedRow>, RowSet)> {
        let (Some(query), [statistics]) = (&matching.text, statistics) else {
            return Ok((Vec::new(), segments));
        };
        let is_tested = query.has_phrase()
            || matching.filter.is_some()
            || !matching.except.is_empty()
            || window.distinct_by.is_some();
        let order = Order::Bm25(Vec::new());
        let mut depth = window.depth + if is_tested { window.depth.div_ceil(4) } else { 0 };
        let affordable = depth.max(CANDIDATES_A_SEGMENT * segments.len() as usize);
        let (mut searched, mut after) = (segments.clone(), window.after.clone());
        let (mut passed, mut tested) = (Vec::new(), 0);
        while tested + depth <= affordable {
            let candidates;
            (candidates, searched) =
                self.leading(&searched, (query, statistics), after, depth, !is_tested).await?;
            let is_exhausted = candidates.len() < depth;
            after = candidates.last().map(|row| row.place.clone());
            passed.extend(match is_tested {
                true => self.passing(candidates, matching, window).await?,
                false => candidates,
            });
            order.keep_first(&mut passed, window.depth);
            if is_exhausted || passed.len() == window.depth {
                return Ok((passed, segments.and_not(&searched)));
            }
            tested += depth;
            let needed = (window.depth - passed.len()) * tested / (passed.len() + 1);
            depth = tested.max(SPARE * needed);
        }
        Ok((Vec::new(), segments))
    }

    /// Those of `candidates` that match, with their groups.
    async fn passing(
        self,
        candidates: Vec<RankedRow>,
        matching: &Matching,
        window: &Window,
    ) -> Result<Vec<RankedRow>> {
        let rows = candidates.iter().map(|it| it.row).sorted().collect_vec();
        let segments = RowSet::from_sorted(rows.iter().map(|row| row.segment).dedup());
        let text = matching.text.clone().filter(TextQuery::has_phrase);
        let matching = Matching { text, among: Some(rows), ..matching.clone() };
        let task = SegmentTask::Test { distinct_by: window.distinct_by };
        let replies =
            self.dispatch.ask::<Vec<_>>(fastrand::u64(..), &segments, matching, task).await?;
        let groups: HashMap<RowId, Option<u64>> = replies.into_iter().flat_map(|it| it.1).collect();
        let grouped = |it: RankedRow| Some(RankedRow { group: *groups.get(&it.row)?, ..it });
        let is_wanted = |it: &RankedRow| it.group.is_none_or(|group| window.groups.allows(group));
        Ok(candidates.into_iter().filter_map(grouped).filter(is_wanted).collect())
    }

    /// The first `depth` rows beyond `after` that the runs find in `segments`, and the segments that
    /// they did search.
    ///
    /// The deeper a run looks, the lower its cut and the more it must read. So each is first asked for
    /// little more than its share, and only one whose rows all made it is asked for the rest. A cold run
    /// answers only if the rows `are_final`, and then for the whole depth.
    async fn leading(
        self,
        segments: &RowSet,
        (query, statistics): (&TextQuery, &Statistics),
        after: Option<Place>,
        depth: usize,
        are_final: bool,
    ) -> Result<(Vec<RankedRow>, RowSet)> {
        let order = Order::Bm25(Vec::new());
        let cold_depth = are_final.then_some(depth);
        let task = |after, depth| RunTask::First {
            statistics: statistics.clone(),
            after,
            depth,
            cold_depth,
        };
        let entries = &self.dispatch.version.root.segments;
        let rows = |segment: u32| f64::from(entries[segment as usize].live);
        let all_rows = segments.iter().map(rows).sum::<f64>().max(1.0);
        let mut steps = run_steps(self.dispatch.version, segments, |own| {
            let share = depth as f64 * own.iter().copied().map(rows).sum::<f64>() / all_rows;
            task(after.clone(), depth.min(1 + (share + DEVIATIONS * share.sqrt()) as usize))
        });
        let (mut ranked, mut left) = (Vec::new(), segments.clone());
        while !steps.is_empty() {
            let mut unfinished = Vec::new();
            for (step, rows) in ask_runs::<Vec<RankedRow>>(self.dispatch, query, steps).await? {
                let is_full =
                    matches!(step.task, RunTask::First { depth, .. } if depth == rows.len());
                left = left.and_not(&step.segments.iter().copied().collect());
                unfinished
                    .extend(rows.last().filter(|_| is_full).map(|last| (step, last.place.clone())));
                ranked.extend(rows);
            }
            order.keep_first(&mut ranked, depth);
            steps = Vec::new();
            for (step, last) in unfinished {
                let rank = ranked.partition_point(|row| order.compare(&row.place, &last).is_le());
                if rank < depth {
                    left = left.or(&step.segments.iter().copied().collect());
                    steps.push(RunStep { task: task(Some(last), depth - rank), ..step });
                }
            }
        }
        Ok((ranked, segments.and_not(&left)))
    }
}
