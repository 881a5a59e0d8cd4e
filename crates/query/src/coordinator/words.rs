//! Ranks by BM25 through the runs, each of which searches all of its segments at once.
//!
//! Runs know the words, the masks and the addresses, which settles most queries in one round. For a
//! phrase, a filter or groups, their rows are candidates that the segments then test. Whatever the
//! runs leave is ranked by the segments.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::from_bytes;
use lakepin_directory::Wanted;
use lakepin_segment::RowSet;
use lakepin_segment::text::{Statistics, TextQuery};
use lakepin_version::RunEntry;
use serde::de::DeserializeOwned;

use super::directory::{FEW_SEGMENTS, note_failure};
use super::query::Query;
use crate::api::Skipped;
use crate::failure::Result;
use crate::mount::Kind;
use crate::protocol::{
    Call, GroupChoice, Matching, Order, Place, Ranked, RowId, RunStep, RunTask, Task, Window,
};

/// Ranking a segment costs about as much as finding and testing this many candidates.
const CANDIDATES_A_SEGMENT: usize = 8;
/// A later round asks for this many times the candidates that should be enough.
const SPARE: usize = 2;
/// A run is asked for this many standard deviations more than its share of the best rows.
const DEVIATIONS: f64 = 2.0;

impl Query<'_> {
    /// The `matching` rows in a `window` of the ranking by BM25.
    pub async fn first_by_words(
        &self,
        session: u64,
        matching: Matching,
        window: Window,
    ) -> Result<Vec<Ranked>> {
        let statistics = self.statistics(session, &matching).await?;
        let order = Order::Bm25(statistics.clone());
        let in_rounds =
            |segments| self.first_in_rounds(session, segments, &matching, &order, &window);
        let in_runs = self.segments_for_runs(&matching, &window).await;
        let others = RowSet::all(self.version.root.segments.len() as u32).and_not(&in_runs);
        let ((mut ranked, left), of_others) = tokio::try_join!(
            self.first_in_runs(in_runs, &matching, &statistics, &window),
            in_rounds(others)
        )?;
        ranked.extend(of_others.into_iter().chain(in_rounds(left).await?));
        order.keep_first(&mut ranked, window.depth);
        Ok(ranked)
    }

    /// The segments whose runs are to be searched in their stead.
    async fn segments_for_runs(&self, matching: &Matching, window: &Window) -> RowSet {
        let Matching { filter, text, among, .. } = matching;
        let seeks_few = among.is_some() || matches!(window.groups, GroupChoice::Only(_));
        if seeks_few || !text.as_ref().is_some_and(Wanted::is_supported) {
            return RowSet::empty();
        }
        let posted = self.version.directory.with_postings();
        let Some(filter) = filter else { return posted.clone() };
        let possible = self.segments_with(Some(filter), None).await.and(posted);
        if possible.len() > FEW_SEGMENTS { possible } else { RowSet::empty() }
    }

    /// What the runs find in `segments`, and the segments that they leave.
    async fn first_in_runs(
        &self,
        segments: RowSet,
        matching: &Matching,
        statistics: &[Statistics],
        window: &Window,
    ) -> Result<(Vec<Ranked>, RowSet)> {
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
        &self,
        candidates: Vec<Ranked>,
        matching: &Matching,
        window: &Window,
    ) -> Result<Vec<Ranked>> {
        let rows = candidates.iter().map(|it| it.row).sorted().collect_vec();
        let segments = RowSet::from_sorted(rows.iter().map(|row| row.segment).dedup());
        let text = matching.text.clone().filter(TextQuery::has_phrase);
        let matching = Matching { text, among: Some(rows), ..matching.clone() };
        let task = Task::Test { distinct_by: window.distinct_by };
        let replies = self.ask::<Vec<_>>(fastrand::u64(..), &segments, matching, task).await?;
        let groups: HashMap<RowId, Option<u64>> = replies.into_iter().flat_map(|it| it.1).collect();
        let grouped = |it: Ranked| Some(Ranked { group: *groups.get(&it.row)?, ..it });
        let is_wanted = |it: &Ranked| it.group.is_none_or(|group| window.groups.allows(group));
        Ok(candidates.into_iter().filter_map(grouped).filter(is_wanted).collect())
    }

    /// The first `depth` rows beyond `after` that the runs find in `segments`, and the segments that
    /// they did search.
    ///
    /// The deeper a run looks, the lower its cut and the more it must read. So each is first asked for
    /// little more than its share, and only one whose rows all made it is asked for the rest. A cold run
    /// answers only if the rows `are_final`, and then for the whole depth.
    async fn leading(
        &self,
        segments: &RowSet,
        (query, statistics): (&TextQuery, &Statistics),
        after: Option<Place>,
        depth: usize,
        are_final: bool,
    ) -> Result<(Vec<Ranked>, RowSet)> {
        let order = Order::Bm25(Vec::new());
        let cold_depth = are_final.then_some(depth);
        let task = |after, depth| RunTask::First {
            statistics: statistics.clone(),
            after,
            depth,
            cold_depth,
        };
        let entries = &self.version.root.segments;
        let rows = |segment: u32| f64::from(entries[segment as usize].live);
        let all_rows = segments.iter().map(rows).sum::<f64>().max(1.0);
        let mut steps = self.run_steps(segments, |own| {
            let share = depth as f64 * own.iter().copied().map(rows).sum::<f64>() / all_rows;
            task(after.clone(), depth.min(1 + (share + DEVIATIONS * share.sqrt()) as usize))
        });
        let (mut ranked, mut left) = (Vec::new(), segments.clone());
        while !steps.is_empty() {
            let mut unfinished = Vec::new();
            for (step, rows) in self.ask_runs::<Vec<Ranked>>(query, steps).await? {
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

    /// A step for each run that has the postings of some of `segments`. `task` is told which.
    pub fn run_steps(&self, segments: &RowSet, task: impl Fn(&[u32]) -> RunTask) -> Vec<RunStep> {
        let step = |(run, entry): (u32, &RunEntry)| {
            let own = self.version.directory.segments_posted_in(entry.body.id);
            let segments: Arc<[u32]> = own.filter(|segment| segments.contains(*segment)).collect();
            (!segments.is_empty()).then(|| RunStep { run, task: task(&segments), segments })
        };
        (0..).zip(&self.version.root.runs).filter_map(step).collect()
    }

    /// Those of `steps` that their runs have carried out, with the outcomes. All have one kind of task.
    pub async fn ask_runs<T: DeserializeOwned>(
        &self,
        query: &TextQuery,
        steps: Vec<RunStep>,
    ) -> Result<Vec<(RunStep, T)>> {
        let Some(name) = steps.first().map(|step| step.task.name()) else { return Ok(Vec::new()) };
        let runs = steps.iter().map(|step| step.run).collect_vec();
        let steps: HashMap<_, _> = runs.iter().copied().zip(steps).collect();
        let call = |runs: &[u32], may_decline| Call::SearchRuns {
            version: self.version.name.clone(),
            runs: runs.iter().map(|run| steps[run].clone()).collect(),
            query: query.clone(),
            may_decline,
        };
        let (stage, routes) = (self.optional_stage(name), self.version.placement(Kind::Run));
        let never_skipped = |_, reason| Skipped { segment: None, file: None, reason };
        let replies =
            self.gather::<Vec<Option<Bytes>>>(stage, &*routes, &runs, call, never_skipped);
        let replies = match replies.await {
            // Asking all the segments instead would only add to the load.
            Err(failure) if failure.is_overload() => return Err(failure),
            replies => replies.inspect_err(note_failure).unwrap_or_default(),
        };
        let outcomes = replies.into_iter().flat_map(|(runs, found)| runs.into_iter().zip(found));
        let decode = |(run, found): (u32, Option<Bytes>)| {
            Some(from_bytes(&found?).map(|found| (steps[&run].clone(), found)))
        };
        Ok(outcomes.filter_map(decode).try_collect()?)
    }
}
