//! Builds an altered definition in the background, while the old one is served and kept fresh.
//!
//! Filter and text columns are added to the served version. Only other vectors, or smaller segments,
//! take a new index.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use lakepin_lake::Table;
use lakepin_version::{Definition, Index};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::base::{Base, Target};
use super::serve::Handover;
use super::supplementer::{Gain, Supplementer};
use super::version::PlannedVersion;
use super::{Backoff, Planner};
use crate::machine::Urgency;
use crate::plan::shape::Shape;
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
        let mut alteration =
            Alteration { planner: self, definition, supplementer: None, built: None };
        loop {
            if damaged.has_changed().unwrap_or(true) {
                damaged.mark_unchanged();
                alteration.built = None;
            }
            match alteration.catch_up().await {
                Ok(base) => {
                    let (_in_use, ended) = oneshot::channel();
                    let handover = Handover { definition: definition.clone(), base, _in_use };
                    handovers.send(handover).await.ok();
                    ended.await.ok();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot build the altered index");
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
}

/// The work for one definition. It may have taken hours, so it outlasts a failed step or handover.
struct Alteration<'a> {
    planner: &'a Arc<Planner>,
    definition: &'a Definition,
    supplementer: Option<Supplementer>,
    /// The latest version that has all columns.
    built: Option<Base>,
}

impl Alteration<'_> {
    /// A version of the definition that is about as new as the head.
    async fn catch_up(&mut self) -> Result<Base> {
        let (planner, mut rounds) = (self.planner, Rounds::new());
        while self.built.is_none() {
            let Some(supplemented) = self.supplement_served().await? else { break };
            self.built = rounds.is_last().then_some(supplemented);
        }
        let mut rounds = Rounds::new();
        loop {
            let table = planner.site.table();
            let target = Target::head(&table, self.definition).await?;
            let base =
                planner.base_for_head(&target, self.built.clone(), Urgency::Background).await?;
            let base = planner.derive(base, &target, Urgency::Background).await?;
            self.built = Some(base.clone());
            if rounds.is_last() {
                return Ok(base);
            }
        }
    }

    /// The served version with the columns that it lacks, if there are any and it can take them.
    async fn supplement_served(&mut self) -> Result<Option<Base>> {
        let (planner, Index { table, state, .. }) = (self.planner, self.planner.site.index());
        let Some(served) = state.current else { return Ok(None) };
        let Some(mut base) = planner.load(served.root).await? else { return Ok(None) };
        let shape = Shape::new(&table, self.definition, table.metadata.current_schema())?;
        let (root, narrow) = (&base.version.root, shape.narrowed_to(&base.version.root));
        if shape.lacking_in(root).is_empty() || !planner.can_reuse(&narrow, &base.version).await? {
            return Ok(None);
        }
        // An alter that only undoes the last one may find the version that it asks for.
        for entry in state.altered_away().filter(|it| it.snapshot_id == served.snapshot_id) {
            if let Some(earlier) = planner.load(entry.root).await?
                && planner.can_reuse(&shape, &earlier.version).await?
            {
                return Ok(Some(earlier));
            }
        }
        // The old definition may be stuck far behind, at files that are gone or that it reads otherwise.
        let is_retained = |id| table.metadata.snapshot_by_id(id).is_some();
        if !(root.snapshot_id().is_none_or(is_retained)
            && shape.reads_like(&root.schema, &root.name_mapping)
            && root.segments.iter().all(|entry| entry.files.is_some()))
        {
            let head = table.metadata.current_snapshot();
            let target = Target::new(&table, self.definition, narrow, head).await?;
            base = planner.derive(base, &target, Urgency::Background).await?;
        }
        let PlannedVersion { root, contents, .. } = &base.version;
        let (columns, indexed) = (shape.lacking_in(root), root.columns_in(&shape.schema).fields());
        let new_fields = columns.only(|field| !indexed.contains(&field)).fields();
        let gain = Gain { columns, new_fields };
        self.supplementer.take_if(|it| !it.is_for(&gain, &shape));
        let tasks = || planner.tasks(&shape, Urgency::Background, root, contents);
        let supplementer =
            self.supplementer.get_or_insert_with(|| Supplementer::new(gain, tasks()));
        supplementer.supplement(base).await
    }
}

/// Times the rounds in which something catches up with the head.
struct Rounds {
    started: Instant,
    /// How long the one before took.
    before: Duration,
    futile: u32,
}

impl Rounds {
    fn new() -> Self {
        Self { started: Instant::now(), before: Duration::MAX, futile: 0 }
    }

    /// Ends a round, and tells whether another would come no closer.
    fn is_last(&mut self) -> bool {
        let took = std::mem::replace(&mut self.started, Instant::now()).elapsed();
        self.futile += u32::from(took > self.before - self.before / 10);
        self.before = took;
        took <= HANDOVER_LAG || self.futile == FUTILE_ROUNDS
    }
}
