//! Picks the live queries whose recall is measured, by one budget for the whole cluster.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_version::Root;
use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::api::{AnswerBody, SearchRequest};
use crate::mount::View;

const MAX_HITS: usize = 100;
const SMALL_SEGMENTS: usize = 8;

/// The indexes of a version's smallest segments, which hold the rows that were added or changed last. Those
/// rows are too few for any sample of the whole table to meet them, so checks of recall aim at them too.
pub fn smallest_segments(root: &Root) -> Vec<u32> {
    let rows = |index: &u32| (root.segments[*index as usize].rows, *index);
    (0..root.segments.len() as u32).k_smallest_by_key(SMALL_SEGMENTS, rows).collect()
}

/// Holds a sender while the next suitable query is wanted.
#[derive(Default)]
pub struct RecallSampler(Mutex<Option<oneshot::Sender<SampledQuery>>>);

/// A query that was answered, and its hits' scores.
#[derive(Clone)]
pub struct SampledQuery {
    pub view: View,
    pub request: SearchRequest,
    pub scores: Vec<f64>,
}

impl RecallSampler {
    /// The next query of a period that fell to this one of `nodes`. A turn that passes unused is
    /// lost, or all nodes would have one when queries resume.
    pub async fn next(&self, period: Duration, nodes: impl Fn() -> u32) -> SampledQuery {
        loop {
            let end = Instant::now() + period;
            if fastrand::u32(..nodes()) == 0 {
                let (wanted, offered) = oneshot::channel();
                *self.0.lock() = Some(wanted);
                if let Ok(Ok(sample)) = timeout_at(end, offered).await {
                    return sample;
                }
            }
            sleep_until(end).await;
        }
    }

    /// Takes a query that was just answered, if one is wanted and this is an approximate one.
    pub fn offer(&self, view: &View, request: &SearchRequest, answer: &AnswerBody) {
        let is_suitable = request.vector.is_some()
            && !request.exact
            && !request.has_max_distance()
            && request.rank.is_none()
            && request.since.is_none()
            && request.clips.is_none()
            && request.cursor.is_none()
            && answer.skipped.is_empty()
            && answer.side_snapshots.is_empty()
            && (1..=MAX_HITS).contains(&answer.hits.len());
        if is_suitable && let Some(wanted) = self.0.lock().take() {
            let scores = answer.hits.iter().filter_map(|hit| hit.score).collect();
            let (view, request) =
                (view.clone(), SearchRequest { now: answer.now, ..request.clone() });
            _ = wanted.send(SampledQuery { view, request, scores });
        }
    }
}

/// Starts a table's counts at zero.
pub fn start_recall_counts(table: &Arc<str>) {
    count_recall(table, 0, 0);
    count_new_rows(table, 0, 0);
}

pub fn count_new_rows(table: &Arc<str>, found: u64, expected: u64) {
    counter!("lakepin_recall_new_found_total", "table" => table.clone()).increment(found);
    counter!("lakepin_recall_new_expected_total", "table" => table.clone()).increment(expected);
}

pub fn count_recall(table: &Arc<str>, found: u64, expected: u64) {
    counter!("lakepin_recall_found_total", "table" => table.clone()).increment(found);
    counter!("lakepin_recall_expected_total", "table" => table.clone()).increment(expected);
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn about_one_node_wants_a_sample_however_many_there_are_and_however_long_they_idle() {
        const PERIODS: usize = 200;
        let period = Duration::from_secs(30);
        fastrand::seed(1);
        for nodes in [1, 3, 1000] {
            let samplers: Vec<_> = (0..nodes).map(|_| RecallSampler::default()).collect();
            let wants =
                |one: &&RecallSampler| one.0.lock().as_ref().is_some_and(|s| !s.is_closed());
            let count = async {
                let mut turns = 0;
                sleep(period / 2).await;
                for _ in 0..PERIODS {
                    turns += samplers.iter().filter(wants).count();
                    sleep(period).await;
                }
                turns
            };
            tokio::select! {
                _ = join_all(samplers.iter().map(|one| one.next(period, || nodes))) => unreachable!(),
                turns = count => assert!(turns.abs_diff(PERIODS) < PERIODS / 4, "{nodes}: {turns}"),
            }
        }
    }
}
