//! Keeps the served definition fresh: starts the pipeline, publishes what comes out of it, and
//! starts it again whenever it ends.

use std::sync::Arc;

use lakepin_blocks::ObjectId;
use lakepin_lake::Table;
use lakepin_version::{Definition, Index, IndexerError, Versions};
use tokio::sync::{mpsc, oneshot};

use super::base::{Base, Target};
use super::pipeline::Pipeline;
use super::publish::Older;
use super::{Backoff, Planner};
use crate::machine::Urgency;
use crate::plan::shape::Shape;
use crate::{Error, Result};

/// After this many failures of the store or the catalog in a row, they are recorded
/// and the planner steps down.
const MOST_FAILURES: u32 = 4;

/// An altered definition that is built up to a recent snapshot, and is to be served from now on.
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
        let mut is_first_try = true;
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
                backoff = Backoff::default();
            }
            let Err(error) = result else { continue };
            let steps_down =
                matches!(error, Error::Unavailable(_)) && backoff.failures >= MOST_FAILURES;
            if let Error::Outdated(reason) = &error {
                tracing::info!(reason, "planning again");
            } else {
                tracing::warn!(%error, "cannot index");
                metrics::counter!("lakepin_indexer_errors_total").increment(1);
            }
            if steps_down || matches!(error, Error::Refused(_) | Error::Bug(_)) {
                self.record(self.site.state().definition.id, &error).await;
            }
            if steps_down {
                return;
            }
            backoff.wait().await;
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
        let Index { table, state, .. } = self.site.refresh().await?;
        let definition = handover.as_ref().map_or(&state.definition, |new| &new.definition);
        let (at_hand, definition) =
            (handover.as_ref().map(|new| new.base.clone()), definition.clone());
        let _in_use = handover.map(|new| new._in_use);
        let id = definition.id;
        let mut tables = self.site.table.subscribe();
        let is_replaced = |_: &Table| !self.site.state().is_defined(id);
        let (output, sealed) = mpsc::unbounded_channel();
        let build = async {
            let shape = Shape::new(&table, &definition, table.metadata.current_schema())?;
            let base = self.base_for_head(&table, &definition, &shape, at_hand).await?;
            Pipeline { planner: self.clone(), definition, shape, resumes, output }.run(base).await
        };
        // What was built before an error is still published.
        let build = async { Ok(build.await) };
        tokio::select! {
            ended = futures::future::try_join(build, self.publish(&state, sealed, older)) => ended?.0,
            _ = async { tables.wait_for(is_replaced).await.map(drop) } => Ok(()),
        }
    }

    /// The best start for a version of the table's head.
    pub(super) async fn base_for_head(
        self: &Arc<Self>,
        table: &Table,
        definition: &Definition,
        shape: &Arc<Shape>,
        at_hand: Option<Base>,
    ) -> Result<Base> {
        let mut state = self.site.state();
        let snapshot = table.metadata.current_snapshot();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store);
        let target = Target::new(table, definition, shape.clone(), snapshot);
        let (versions, target) = tokio::join!(versions, target);
        let (versions, mut target) = (versions?, target?);
        let base = self.choose_base(&target, at_hand, state.current, &versions).await?;

        // If a column was dropped after the head was written, `exact` still needs it for the head.
        let Some(written_with) =
            snapshot.and_then(|one| table.metadata.schema_by_id(one.schema_id()?))
        else {
            return Ok(base);
        };
        target.shape = Shape::new(table, definition, written_with)?;
        let is_dropped = |field: i32| shape.schema.field_by_id(field.abs()).is_none();
        let root = &base.version.root;
        if target.shape.columns.fields().into_iter().any(is_dropped)
            && root.snapshot_id() != table.metadata.current_snapshot_id()
            && root.snapshot.is_some()
            && self.can_reuse(&target.shape, &base.version).await?
        {
            let last_column_id = root.last_column_id;
            let mut derived = self.derive(base.clone(), &target, Urgency::Fresh).await?;
            // The head's files lack any later column, unless a name mapping finds it in them.
            if shape.name_mapping.is_none() {
                derived.version.root.last_column_id =
                    last_column_id.max(written_with.highest_field_id());
            }
            if self.can_reuse(shape, &derived.version).await? {
                return Ok(derived);
            }
        }
        Ok(base)
    }
}
