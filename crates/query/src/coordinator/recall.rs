//! Measures recall on live traffic: now and then a vector query is run again, exhaustively and on
//! the same version.
//!
//! An exhaustive search reads every cell that holds a match. So a sample is left out if that would
//! crowd the caches or hold a core for long, and the pause after one grows with what it cost. The
//! cost falls on the owners, however many nodes coordinate, so all nodes share one budget.

use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use tokio::time::{Instant, sleep};

use super::cursor::Progress;
use super::plan::{Plan, Ranking};
use super::query::Query;
use crate::api::{AnswerBody, SearchRequest};
use crate::failure::Result;
use crate::limits;
use crate::node::Node;
use crate::sampler::Sample;

/// Samples tend to take one part in this many of one core, summed over the cluster.
const PAUSE_PER_SEARCH_TIME: f64 = 500.0;
const STORE_BYTES_PER_SECOND: f64 = 100e3;
/// Rows times dimensions. Scanning this many holds a core for a few tenths of a second.
const MAX_VALUES_PER_NODE: u64 = 1 << 28;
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
        let mut pause = period;
        loop {
            sleep(pause).await;
            let sample = self.recall.next(period, nodes).await;
            let mut rerun = Rerun { node: &self, sample: &sample, earned_pause: Duration::ZERO };
            let outcome = rerun.measure().await.unwrap_or("failed");
            let table = sample.version.name.table.clone();
            counter!("lakepin_recall_samples_total", "table" => table, "outcome" => outcome)
                .increment(1);
            pause = period.max(rerun.earned_pause * nodes());
        }
    }
}

struct Rerun<'a> {
    node: &'a Node,
    sample: &'a Sample,
    earned_pause: Duration,
}

impl Rerun<'_> {
    async fn measure(&mut self) -> Result<&'static str> {
        let Sample { version, request, scores, .. } = self.sample;
        if self.node.admission.is_busy() {
            return Ok("busy");
        }
        let exact = SearchRequest {
            select: Some(Vec::new()),
            facets: None,
            count: false,
            allow_partial: false,
            exact: true,
            explain: true,
            ..request.clone()
        };
        if !self.is_affordable(u64::MAX)? {
            let counting =
                SearchRequest { limit: Some(0), count: true, exact: false, ..exact.clone() };
            let matching_rows = self.run(&counting).await?.count.unwrap_or(u64::MAX);
            if !self.is_affordable(matching_rows)? {
                return Ok("too_large");
            }
        }
        let best = self.run(&exact).await?.hits;
        // Scores are exact, so a hit that is no worse than the last of the best is one of them.
        let last = best.last().and_then(|hit| hit.score).unwrap_or(f64::INFINITY);
        let found = scores.iter().filter(|score| **score <= last).count();
        let table = || version.name.table.clone();
        counter!("lakepin_recall_found_total", "table" => table()).increment(found as u64);
        counter!("lakepin_recall_expected_total", "table" => table()).increment(best.len() as u64);
        Ok("measured")
    }

    /// Whether the nodes can bear an exhaustive search of this many rows, each in its own cell.
    fn is_affordable(&self, matching_rows: u64) -> Result<bool> {
        let Sample { version, request, as_written, .. } = self.sample;
        let Ranking::Nearest(vector) = Plan::new(request, version, *as_written, None)?.ranking
        else {
            return Ok(false);
        };
        let (root, cache) = (&version.root, &self.node.cache);
        let dimensions = root.dimensions.get(&vector.column.field).copied().unwrap_or(0) as u64;
        let all_rows: u64 = root.segments.iter().map(|entry| u64::from(entry.rows)).sum();
        let rows = matching_rows.saturating_mul(USUAL_CELL_ROWS).min(all_rows);
        let read_bytes = (root.index_bytes / all_rows.max(1)).saturating_mul(rows);
        let nodes = self.node.cluster.members().nodes().len().min(root.segments.len()) as u64;
        let disk_share =
            nodes * cache.disk_capacity() / 2 / self.node.tables.all().len().max(1) as u64;
        Ok(matching_rows.min(all_rows) * dimensions <= nodes * MAX_VALUES_PER_NODE
            && rows * dimensions / 8 <= nodes * cache.memory_capacity() / 100 * MEMORY_PERCENT
            && (root.index_bytes <= disk_share || read_bytes <= MAX_UNCACHED_BYTES))
    }

    async fn run(&mut self, request: &SearchRequest) -> Result<AnswerBody> {
        let (Sample { version, as_written, .. }, now) = (self.sample, Instant::now());
        let (time, start) =
            (now..now + Duration::from_millis(limits::DEADLINE_MS), Progress::default());
        let query = Query::new(self.node, version, request, *as_written, &start, time)?;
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
        Ok(answer?.body)
    }
}
