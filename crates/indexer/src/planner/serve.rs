//! Keeps the served definition fresh: starts the pipeline, publishes what comes out of it, and
//! starts it again whenever it ends.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_lake::Table;
use lakepin_version::{Definition, IndexerError, Versions};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::base::{Base, Target};
use super::herald::Herald;
use super::pipeline::Pipeline;
use super::publish::Older;
use super::widener::Widener;
use super::{Backoff, Planner};
use crate::machine::Urgency;
use crate::plan::shape::Shape;
use crate::{Error, Result};

/// After this many failures of the store or the catalog in a row, or of the temporary folder in any
/// kind of work, they are recorded and the planner steps down.
const MOST_FAILURES: u32 = 4;
/// Failures that take long, as when reads hang, must not last until the index is stale.
const LONGEST_FAILING: Duration = Duration::from_secs(15);
const STALL_POLL: Duration = Duration::from_secs(1);

/// A definition that is built anew up to a recent snapshot, and is to be served from now on.
pub struct Handover {
    /// The definition.
    pub definition: Definition,
    /// What has been built of it.
    pub base: Base,
    /// Dropped when the pipeline that took it over ends.
    pub _in_use: oneshot::Sender<()>,
}

impl Planner {
    /// Returns when the store or the catalog keeps failing.
    pub(super) async fn serve(
        self: &Arc<Self>,
        mut handovers: mpsc::Receiver<Handover>,
        mut older: mpsc::Receiver<Older>,
    ) {
        let served = || self.site.state().current;
        let (mut backoff, mut handover) = (Backoff::default(), None);
        let (mut is_first_try, mut failing_since) = (true, None);
        loop {
            let resumes = std::mem::take(&mut is_first_try);
            let (before, mut damaged) = (served(), self.site.damaged.subscribe());
            let result = tokio::select! {
                result = self.serve_once(handover.take(), resumes, &mut older) => result,
                _ = damaged.changed() => continue,
                Some(next) = handovers.recv() => {
                    handover = Some(next);
                    continue;
                }
            };
            if result.is_ok() || served() != before {
                (backoff, failing_since) = (Backoff::default(), None);
            }
            let Err(error) = result else { continue };
            let steps_down = matches!(error, Error::Unavailable(_))
                && (failing_since.get_or_insert_with(Instant::now).elapsed() >= LONGEST_FAILING
                    || backoff.failures >= MOST_FAILURES);
            if let Error::Outdated(reason) = &error {
                tracing::info!(reason, "planning again");
            } else {
                tracing::warn!(%error, "cannot index");
                metrics::counter!("lakepin_indexer_errors_total").increment(1);
            }
            if steps_down || matches!(error, Error::Refused(_) | Error::Bug(_)) {
                self.record(self.site.index().definition().id, &error).await;
            }
            if steps_down {
                return;
            }
            backoff.wait().await;
        }
    }

    /// Returns when this machine's temporary folder keeps failing.
    pub(super) async fn give_up_without_scratch(&self) {
        let error = self.exchange.scratch_fails(MOST_FAILURES as usize).await;
        self.record(self.site.index().latest().id, &error).await;
    }

    /// Keeps telling the lease whether our commits get through.
    pub(super) async fn report_stalls(&self) -> Infallible {
        let flag = scopeguard::guard(&self.site.is_stalled, |flag| flag.store(false, Relaxed));
        loop {
            flag.store(self.publisher.is_stalled(), Relaxed);
            sleep(STALL_POLL).await;
        }
    }

    /// Records why a definition cannot be built.
    pub(super) async fn record(&self, definition: ObjectId, error: &Error) {
        let record = IndexerError { definition, message: error.to_string() };
        if let Err(error) = self.publisher.report_error(Some(record)).await {
            tracing::warn!(%error, "cannot record an error");
        }
    }

    async fn serve_once(
        self: &Arc<Self>,
        handover: Option<Handover>,
        resumes: bool,
        older: &mut mpsc::Receiver<Older>,
    ) -> Result<()> {
        let index = self.site.refresh().await?;
        let definition = handover.as_ref().map_or(index.definition(), |new| &new.definition);
        let (at_hand, definition) =
            (handover.as_ref().map(|new| new.base.clone()), definition.clone());
        let _in_use = handover.map(|new| new._in_use);
        let id = definition.id;
        let mut tables = self.site.table.subscribe();
        let is_replaced = |_: &Table| !self.site.index().is_defined(id);
        let ((output, sealed), herald) = (mpsc::unbounded_channel(), Herald::default());
        let build = async {
            let target = Target::head(&index.table, &definition).await?;
            let base = self.base_for_head(&target, at_hand, Urgency::Fresh).await?;
            let (planner, shape, herald) = (self.clone(), target.shape, herald.clone());
            Pipeline { planner, definition, shape, resumes, output, herald }.run(base).await
        };
        // What was built before an error is still published.
        let build = async { Ok(build.await) };
        tokio::select! {
            ended = futures::future::try_join(build, self.publish(&index, sealed, older, &herald)) => ended?.0,
            _ = async { tables.wait_for(is_replaced).await.map(drop) } => Ok(()),
        }
    }

    /// The best start for a version of the table's `head`.
    pub(super) async fn base_for_head(
        self: &Arc<Self>,
        head: &Target<'_>,
        at_hand: Option<Base>,
        urgency: Urgency,
    ) -> Result<Base> {
        let Target { table, definition, snapshot, .. } = *head;
        let mut state = self.site.state();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store).await?;
        let mut base = self.choose_base(head, at_hand, state.current, &versions).await?;

        // If a column was dropped after the head was written, `exact` still needs it for the head.
        let mut wide = head.clone();
        if let Some(written_with) =
            snapshot.and_then(|one| table.metadata.schema_by_id(one.schema_id()?))
        {
            let as_written = Shape::new(table, definition, written_with)?;
            wide.shape = head.shape.with_dropped(table, &as_written.columns)?;
        }
        // An alter has tried this already, and for as long as the served version moved on.
        if base.version.root.snapshot.is_none() && urgency == Urgency::Fresh {
            let widened = Widener::new(self, definition, urgency).widen(table, &wide.shape).await?;
            base = widened.unwrap_or(base);
        }
        if wide.shape.columns != head.shape.columns
            && (base.version.root.snapshot.is_none()
                || self.can_reuse(&wide.shape, &base.version).await?)
        {
            return self.derive(base, &wide, urgency).await;
        }
        Ok(base)
    }
}
