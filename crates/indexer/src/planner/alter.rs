//! Builds an altered definition in the background, while the old one is served and kept fresh.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lakepin_lake::Table;
use lakepin_version::Definition;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::base::{Base, Target};
use super::serve::Handover;
use super::{Backoff, Planner};
use crate::machine::Urgency;
use crate::{Error, Result};

/// The new definition takes over once catching up with the head took no longer than this, which is
/// then about the most that freshness suffers.
const HANDOVER_LAG: Duration = Duration::from_secs(5);
/// Beside a writer whose commits are slow to index, catching up never gets that quick. So it also
/// takes over after this many rounds that were hardly quicker than the one before.
const FUTILE_ROUNDS: u32 = 3;

impl Planner {
    /// Builds each pending definition, and hands it to the pipeline.
    pub(super) async fn alter(self: &Arc<Self>, handovers: mpsc::Sender<Handover>) -> Infallible {
        let pending = || self.site.index().pending().cloned();
        let mut tables = self.site.table.subscribe();
        loop {
            tables.wait_for(|_| pending().is_some()).await.ok();
            let Some(definition) = pending() else { continue };
            let is_settled = |_: &Table| pending().is_none_or(|now| now.id != definition.id);
            tokio::select! {
                never = self.build_and_hand_over(&definition, &handovers) => match never {},
                _ = async { tables.wait_for(is_settled).await.map(drop) } => {}
            }
        }
    }

    async fn build_and_hand_over(
        self: &Arc<Self>,
        definition: &Definition,
        handovers: &mpsc::Sender<Handover>,
    ) -> Infallible {
        let (mut backoff, mut damaged) = (Backoff::default(), self.site.damaged.subscribe());
        // It may have taken hours, so it outlasts a failed step or handover, unless it may be damaged.
        let mut built = None;
        loop {
            if damaged.has_changed().unwrap_or(true) {
                damaged.mark_unchanged();
                built = None;
            }
            match self.catch_up(definition, &mut built).await {
                Ok(base) => {
                    let (_in_use, ended) = oneshot::channel();
                    let handover = Handover { definition: definition.clone(), base, _in_use };
                    handovers.send(handover).await.ok();
                    ended.await.ok();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot build the index anew");
                    // An error of the served definition matters more, and there is room for one.
                    if matches!(error, Error::Refused(_) | Error::Bug(_))
                        && self.site.state().error.is_none()
                    {
                        self.record(definition.id, &error).await;
                    }
                }
            }
            backoff.wait().await;
        }
    }

    async fn catch_up(
        self: &Arc<Self>,
        definition: &Definition,
        built: &mut Option<Base>,
    ) -> Result<Base> {
        let (mut before, mut futile_rounds) = (Duration::MAX, 0);
        loop {
            let (table, started) = (self.site.table(), Instant::now());
            let target = Target::head(&table, definition).await?;
            let base = self.base_for_head(&target, built.clone(), Urgency::Background).await?;
            let base = self.derive(base, &target, Urgency::Background).await?;
            *built = Some(base.clone());
            let took = started.elapsed();
            futile_rounds += u32::from(took > before - before / 10);
            if took <= HANDOVER_LAG || futile_rounds == FUTILE_ROUNDS {
                return Ok(base);
            }
            before = took;
        }
    }
}
