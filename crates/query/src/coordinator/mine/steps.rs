//! Cuts long work into steps, so that other clients' bulk queries get their turns between them.

use std::time::Duration;

use lakepin_segment::RowSet;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::NO_DEADLINE;
use crate::activity::QueryRecord;
use crate::admission::PeakTurn;
use crate::admission::progress::LastProgress;
use crate::api::{ErrorCode, Explain, Stage};
use crate::coordinator::dispatch::Dispatch;
use crate::coordinator::query::Query;
use crate::coordinator::trace::{Trace, ms};
use crate::failure::{Failure, Result};
use crate::protocol::mining::MineTask;
use crate::protocol::{Matching, SegmentTask};

/// One call names about so many hits or clips.
pub const NAMED_AT_ONCE: usize = 1 << 16;
/// So many bytes of a key count as one of those.
pub const BYTES_A_NAME: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub struct Steps<'a> {
    pub query: &'a Query<'a>,
    record: &'a QueryRecord,
    /// How long a step may go without progress.
    patience: Duration,
    began: Instant,
    progress: LastProgress,
    /// Its place among the node's long work, while it has one.
    turn: Mutex<Option<PeakTurn>>,
    explain: Mutex<Explain>,
}

impl<'a> Steps<'a> {
    pub fn new(
        query: &'a Query<'a>,
        record: &'a QueryRecord,
        patience: Duration,
        turn: Option<PeakTurn>,
    ) -> Self {
        let (began, (progress, explain)) = (Instant::now(), Default::default());
        Self { query, record, patience, began, progress, turn: turn.into(), explain }
    }

    /// Lets the long work behind it start.
    pub fn end_turn(&self) {
        self.turn.lock().take();
    }

    /// Runs `work` as one bulk query, once it has its turn.
    pub async fn run<T>(&self, name: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
        let Query { dispatch: Dispatch { node, version, .. }, request, .. } = self.query;
        let ticket = node
            .admit(self.record, &version.name.table, request, Instant::now() + NO_DEADLINE)
            .await?;
        let began = Instant::now();
        self.note_progress();
        let watched = async {
            let outcome = tokio::select! {
                biased;
                outcome = work => outcome,
                () = self.progress.stalled(self.patience) => Err(ErrorCode::DeadlineExceeded
                    .because(format!("the stage `{name}` made no progress for {} ms", self.patience.as_millis()))
                    .into()),
            };
            self.account_for(name, began);
            outcome
        };
        ticket.run_here(Box::pin(watched)).await
    }

    /// What some `segments` answer in one step, or else all that may have a `matching` row.
    pub async fn ask<T: DeserializeOwned + Send>(
        &self,
        name: &str,
        segments: Option<RowSet>,
        matching: Matching,
        task: MineTask,
    ) -> Result<Vec<T>> {
        let (query, task) = (self.query, SegmentTask::Mine(task.into()));
        let step = async {
            let segments = match segments {
                Some(segments) => segments,
                None => self.patiently(|| query.directory().segments_matching(&matching)).await?,
            };
            let ask = || {
                query.dispatch.ask::<Vec<T>>(
                    fastrand::u64(..),
                    &segments,
                    matching.clone(),
                    task.clone(),
                )
            };
            self.patiently(ask).await
        };
        Ok(self.run(name, step).await?.into_iter().flat_map(|(_, items)| items).collect())
    }

    /// Tries a part of a step again after a failure that may pass, since so much work depends on it.
    pub async fn patiently<T, F: Future<Output = Result<T>>>(
        &self,
        part: impl Fn() -> F,
    ) -> Result<T> {
        let began = Instant::now();
        loop {
            match part().await {
                Err(failure) if may_pass(&failure) && began.elapsed() < self.patience / 2 => {
                    sleep(RETRY_PAUSE.min(self.patience / 4)).await;
                }
                outcome => return outcome.inspect(|_| self.note_progress()),
            }
        }
    }

    /// Follows a long computation. It lets the stream be kept alive, and the work be given up.
    pub async fn pause(&self) {
        self.note_progress();
        tokio::task::yield_now().await;
    }

    /// What the steps so far took, with a stage for each.
    pub fn explain(&self) -> Explain {
        Explain { elapsed_ms: ms(self.began.elapsed()), ..self.explain.lock().clone() }
    }

    fn note_progress(&self) {
        self.progress.note();
        self.turn.lock().iter().for_each(|turn| turn.progress.note());
    }

    /// Also lets go of what the query has noted of each call.
    fn account_for(&self, name: &str, began: Instant) {
        let Query { plan, dispatch, request, .. } = self.query;
        let trace = dispatch.take_trace(Trace::new(self.began, false));
        if !request.explain {
            return;
        }
        let (step, all) = (trace.explain(plan, dispatch.version), &mut *self.explain.lock());
        all.stages.push(Stage {
            name: name.to_owned(),
            start_ms: ms(began - self.began),
            elapsed_ms: ms(began.elapsed()),
            nodes: step.nodes,
            parts: step.stages.iter().map(|stage| stage.parts).sum(),
            waves: step.waves,
            store_requests: step.store_requests,
            store_bytes: step.store_bytes,
            search_ms: step.stages.iter().map(|stage| stage.search_ms).sum(),
            cells: 0,
            calls: step.calls,
            call_bytes: step.call_bytes,
            cpu_ms: step.cpu_ms - step.coordinator_cpu_ms,
            coordinator_cpu_ms: step.coordinator_cpu_ms,
        });
        (all.plan, all.segments) = ("find all hits, then fetch their rows".into(), step.segments);
        (all.nodes, all.segments_visited) =
            (all.nodes.max(step.nodes), all.segments_visited.max(step.segments_visited));
        (all.waves, all.calls) = (all.waves + step.waves, all.calls + step.calls);
        all.store_requests += step.store_requests;
        all.store_bytes += step.store_bytes;
        all.call_bytes += step.call_bytes;
        all.cpu_ms += step.cpu_ms;
        all.coordinator_cpu_ms += step.coordinator_cpu_ms;
    }
}

fn may_pass(failure: &Failure) -> bool {
    match failure {
        Failure::Query(error) => matches!(error.status(), 429 | 503),
        Failure::Unanswered(_)
        | Failure::Cold(_)
        | Failure::NoRoom(_)
        | Failure::NotWarm
        | Failure::Busy
        | Failure::NoStore => true,
        Failure::Vanished(_)
        | Failure::IndexLost(_)
        | Failure::Corrupt(_)
        | Failure::Outgrown
        | Failure::JoinLost(..) => false,
    }
}
