//! Measures recall on live traffic: now and then a vector query is run again, exhaustively and on
//! the same version.
//!
//! An exhaustive search reads every cell that holds a match. Where that would crowd the caches or hold
//! a core for long, it searches only some segments, drawn at random, and the hits and misses in those
//! stand for all. The pause after a sample grows with what it cost. The cost falls on the owners, however
//! many nodes coordinate, so all nodes share one budget.
//!
//! Live queries seldom aim at the rows that were added or changed last, so each sample also searches for one.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_segment::RowSet;
use lakepin_segment::vector::values;
use lakepin_version::Root;
use metrics::counter;
use tokio::time::{Instant, sleep};

use super::cursor::PagingProgress;
use super::plan::{Plan, RankBy, context_of};
use super::query::Query;
use crate::admission::cores;
use crate::answer::Answer;
use crate::api::{SearchRequest, VectorSearch};
use crate::failure::Result;
use crate::limits;
use crate::mount::PartKind;
use crate::node::Node;
use crate::sampler::{SampledQuery, count_new_rows, count_recall, smallest_segments};

/// Samples tend to take one part in this many of one core, summed over the cluster.
const PAUSE_PER_SEARCH_TIME: f64 = 500.0;
const STORE_BYTES_PER_SECOND: f64 = 100e3;
/// Rows times dimensions, on all nodes together. An exact search reads most of them from the disk, and
/// so many take it about a second.
const MAX_VALUES: u64 = 1 << 28;
const USUAL_CELL_ROWS: u64 = 128;
/// The codes' first layer passes through the memory caches, and may take this share of them.
const MEMORY_PERCENT: u64 = 25;
/// What a sample may read of an index that the disk caches do not hold.
const MAX_UNCACHED_BYTES: u64 = 16 << 20;

impl Node {
    /// Samples the recall of this node's queries for ever. All nodes together take about one sample
    /// a `period`, or fewer if they are costly.
    pub async fn sample_recall(self: Arc<Self>, period: Duration) {
        let nodes = || self.cluster.members().nodes().len().max(1) as u32;
        let (mut pause, mut misses_owed) = (period, HashMap::default());
        loop {
            sleep(pause).await;
            let (node, sample) = (self.clone(), self.recall.next(period, nodes).await);
            let table = sample.view.name.table.clone();
            let owed = misses_owed.remove(&table).unwrap_or(0);
            let mut rerun = Rerun { node, sample, earned_pause: Duration::ZERO, misses_owed: owed };
            let (outcome, rerun) =
                cores::run_aside(Box::pin(async { (rerun.measure().await, rerun) })).await;
            let outcome = outcome.unwrap_or("failed");
            misses_owed.insert(table.clone(), rerun.misses_owed);
            counter!("lakepin_recall_samples_total", "table" => table, "outcome" => outcome)
                .increment(1);
            pause = period.max(rerun.earned_pause * nodes());
        }
    }
}

struct Rerun {
    node: Arc<Node>,
    sample: SampledQuery,
    earned_pause: Duration,
    /// Some segments may hold more misses than hits, and a counter cannot fall, so the table's next
    /// samples make up for it.
    misses_owed: u64,
}

impl Rerun {
    async fn measure(&mut self) -> Result<&'static str> {
        let SampledQuery { view, request, scores, .. } = self.sample.clone();
        if self.node.admission.is_busy() {
            return Ok("busy");
        }
        let exact = SearchRequest {
            select: Some(Vec::new()),
            allow_partial: false,
            exact: true,
            explain: true,
            ..request.clone().without_counts()
        };
        let mut share = self.affordable_share(u64::MAX)?;
        if share < 1.0 {
            let counting =
                SearchRequest { limit: Some(0), count: true, exact: false, ..exact.clone() };
            let matching_rows = self.run(&counting, None).await?.body.count.unwrap_or(u64::MAX);
            share = self.affordable_share(matching_rows)?;
        }
        let drawn = (share < 1.0).then(|| draw_segments(&view.root, share));
        // The best row of a group in some segments may be beaten by one in the others.
        if drawn.as_ref().is_some_and(|it| it.is_empty() || request.distinct_by.is_some()) {
            return Ok("too_large");
        }
        let best = self.scores(&exact, drawn.as_ref()).await?;
        let limit = request.limit.map_or(limits::DEFAULT_HITS, |limit| limit as usize);
        let RecallComparison { expected, missed } = compare(&scores, &best, limit, drawn.is_some());
        let missed = self.misses_owed + missed;
        self.misses_owed = missed.saturating_sub(expected);
        count_recall(&view.name.table, expected.saturating_sub(missed), expected);
        // The sample itself is counted, whatever becomes of this.
        _ = self.seek_new_row().await;
        Ok("measured")
    }

    /// Searches the table with the vector of a row of a small segment, and counts the hits in that segment.
    /// The row is the one that is nearest to the sample's query.
    async fn seek_new_row(&mut self) -> Result<()> {
        let SampledQuery { view, request, .. } = self.sample.clone();
        let (root, field) = (&view.root, self.field()?);
        let all_rows: f64 = root.segments.iter().map(|entry| f64::from(entry.rows)).sum();
        let most_rows = self.affordable_share(u64::MAX)? * all_rows;
        let mut segments = smallest_segments(root);
        segments.retain(|index| f64::from(root.segments[*index as usize].rows) <= most_rows);
        let column = field.and_then(|field| view.schema().name_by_field_id(field));
        let (Some(segment), Some(column)) = (fastrand::choice(segments), column) else {
            return Ok(());
        };
        let ask = |vector, select, exact| SearchRequest {
            vector,
            select: Some(select),
            now: request.now,
            exact,
            explain: true,
            ..SearchRequest::default()
        };
        let segment = RowSet::from_sorted([segment]);
        let nearest = ask(request.vector.clone(), vec![column.to_owned()], true);
        let nearest =
            self.run(&SearchRequest { limit: Some(1), ..nearest }, Some(&segment)).await?;
        let values = nearest.body.hits.first().and_then(|_| values(nearest.rows.column(0), 0));
        let Some(values) = values else { return Ok(()) };
        let (column, values) = (Some(column.to_owned()), Some(values));
        let own = Some(VectorSearch { column, values, ..VectorSearch::default() });
        let answered = self.scores(&ask(own.clone(), Vec::new(), false), None).await?;
        let best = self.scores(&ask(own, Vec::new(), true), Some(&segment)).await?;
        let merged = answered.iter().merge_join_by(&best, |a, b| a.total_cmp(b));
        let due = merged.take(limits::DEFAULT_HITS).filter(|it| it.has_right()).collect_vec();
        let found = due.iter().filter(|it| it.is_both()).count();
        count_new_rows(&view.name.table, found as u64, due.len() as u64);
        Ok(())
    }

    /// The vector column that the sample's query ranks by.
    fn field(&self) -> Result<Option<i32>> {
        let SampledQuery { view, request, .. } = &self.sample;
        Ok(match Plan::new(request, view, &context_of(request, None))?.ranking {
            RankBy::Nearest(vector) => Some(vector.column.field),
            _ => None,
        })
    }

    /// How much of an exhaustive search of this many rows, each in its own cell, the nodes can bear.
    fn affordable_share(&self, matching_rows: u64) -> Result<f64> {
        let Some(field) = self.field()? else { return Ok(0.0) };
        let (root, cache) = (&self.sample.view.root, &self.node.cache);
        let dimensions = root.dimensions.get(&field).copied().unwrap_or(0) as u64;
        let all_rows: u64 = root.segments.iter().map(|entry| u64::from(entry.rows)).sum();
        let rows = matching_rows.saturating_mul(USUAL_CELL_ROWS).min(all_rows);
        let read_bytes = (root.index_bytes / all_rows.max(1)).saturating_mul(rows);
        let nodes =
            self.sample.view.placement(PartKind::Segment).width().min(root.segments.len()) as u64;
        let disk_share =
            nodes * cache.disk_capacity() / 2 / self.node.tables.all().len().max(1) as u64;
        let budgets = [
            (matching_rows.min(all_rows) * dimensions, MAX_VALUES),
            (rows * dimensions / 8, nodes * cache.memory_capacity() / 100 * MEMORY_PERCENT),
            (if root.index_bytes <= disk_share { 0 } else { read_bytes }, MAX_UNCACHED_BYTES),
        ];
        let exceeded = budgets.into_iter().filter(|(needed, budget)| needed > budget);
        Ok(exceeded.map(|(needed, budget)| budget as f64 / needed as f64).fold(1.0, f64::min))
    }

    async fn scores(
        &mut self,
        request: &SearchRequest,
        sampled: Option<&RowSet>,
    ) -> Result<Vec<f64>> {
        Ok(self.run(request, sampled).await?.body.hits.iter().filter_map(|hit| hit.score).collect())
    }

    async fn run(&mut self, request: &SearchRequest, sampled: Option<&RowSet>) -> Result<Answer> {
        let (SampledQuery { view, .. }, now) = (&self.sample, Instant::now());
        let (time, start) =
            (now..now + Duration::from_millis(limits::DEADLINE_MS), PagingProgress::default());
        let mut query = Query::new(&self.node, view, request, &start, time)?;
        query.sampled = sampled;
        let answer = query.answer().await;
        // What a failed search cost is unknown, so it is charged a core for all of its time.
        let costs = answer.as_ref().ok().and_then(|answer| answer.body.explain.as_ref());
        let (search_seconds, store_bytes) =
            costs.map_or((now.elapsed().as_secs_f64(), 0), |costs| {
                (costs.stages.iter().map(|stage| stage.search_ms / 1e3).sum(), costs.store_bytes)
            });
        let pause_seconds =
            search_seconds * PAUSE_PER_SEARCH_TIME + store_bytes as f64 / STORE_BYTES_PER_SECOND;
        self.earned_pause += Duration::from_secs_f64(pause_seconds);
        answer
    }
}

/// Some segments with at most a `share` of the rows.
fn draw_segments(root: &Root, share: f64) -> RowSet {
    let mut segments = (0..).zip(root.segments.iter().map(|it| f64::from(it.rows))).collect_vec();
    fastrand::shuffle(&mut segments);
    let mut room = share * segments.iter().map(|(_, rows)| rows).sum::<f64>();
    let fits = |(_, rows): &(u32, f64)| {
        room -= rows;
        room >= 0.0
    };
    segments.into_iter().take_while(fits).map(|(segment, _)| segment).collect()
}

#[derive(Debug, PartialEq)]
struct RecallComparison {
    expected: u64,
    missed: u64,
}

/// Compares the scores that were `answered` with the `best` ones, both in rising order. Scores are
/// exact, so they tell the rows apart. Where only a part of the table was searched, as many hits are
/// expected of it as the answer has there.
fn compare(answered: &[f64], best: &[f64], limit: usize, is_part: bool) -> RecallComparison {
    let merged = answered.iter().merge_join_by(best, |a, b| a.total_cmp(b)).collect_vec();
    let missed = merged.iter().take(limit).filter(|score| score.is_right()).count();
    let expected =
        if is_part { merged.iter().filter(|it| it.is_both()).count() } else { best.len() };
    RecallComparison { expected: expected as u64, missed: missed as u64 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_table_together_show_the_recall_of_the_whole() {
        let answered = [1.0, 2.0, 4.0, 5.0];
        let whole = compare(&answered, &[1.0, 2.0, 3.0, 4.0], 4, false);
        assert_eq!(whole, RecallComparison { expected: 4, missed: 1 });
        let parts = [&[1.0, 5.0, 6.0, 7.0][..], &[3.0, 8.0], &[2.0, 4.0, 5.5]];
        let parts = parts.map(|best| compare(&answered, best, 4, true));
        let sum = |of: fn(&RecallComparison) -> u64| parts.iter().map(of).sum::<u64>();
        assert_eq!((sum(|it| it.expected), sum(|it| it.missed)), (4, 1));
    }
}
