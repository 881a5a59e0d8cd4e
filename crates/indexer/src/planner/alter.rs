//! Builds an altered definition in the background, while the old one is served and kept fresh.
//!
//! Filter and text columns are added to the served version. Only other vectors, or smaller segments,
//! take a new index.

use std::convert::Infallible;
use std::time::Duration;

use lakepin_lake::Table;
use lakepin_version::{Definition, Publisher};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::base::VersionTarget;
use super::load::{VersionLoader, sound_root};
use super::serve::{Handover, record};
use super::version::Base;
use super::widener::{Widener, base_for_head};
use crate::Result;
use crate::backoff::Backoff;
use crate::demand::Urgency;
use crate::plan::shape::AppliedDefinition;

/// The new definition takes over once catching up with the head took no longer than this, which is
/// then about the most that freshness suffers.
const HANDOVER_LAG: Duration = Duration::from_secs(5);
/// Beside a writer whose commits are slow to index, catching up never gets that quick. So it also
/// takes over after this many rounds that were hardly quicker than the one before.
const FUTILE_ROUNDS: u32 = 3;

/// Builds each pending definition.
pub struct Alterer<'a> {
    pub loader: &'a VersionLoader,
    /// Records why one cannot be built.
    pub publisher: &'a Publisher,
    pub handovers: mpsc::Sender<Handover>,
}

impl Alterer<'_> {
    /// Hands each to the pipeline once it is built.
    pub async fn run(self) -> Infallible {
        let pending = || self.loader.site().index().pending().cloned();
        let mut tables = self.loader.site().table.subscribe();
        loop {
            tables.wait_for(|_| pending().is_some()).await.ok();
            let Some(definition) = pending() else { continue };
            let is_settled = |_: &Table| pending().is_none_or(|now| now.id != definition.id);
            tokio::select! {
                never = self.build_and_hand_over(&definition) => match never {},
                _ = async { tables.wait_for(is_settled).await.map(drop) } => {}
            }
        }
    }

    async fn build_and_hand_over(&self, definition: &Definition) -> Infallible {
        let (mut backoff, mut damaged) =
            (Backoff::default(), self.loader.site().damaged.subscribe());
        let widener = Widener::new(self.loader, definition, Urgency::Background);
        let mut alteration = Alteration { loader: self.loader, definition, widener, built: None };
        loop {
            if damaged.has_changed().unwrap_or(true) {
                damaged.mark_unchanged();
                alteration.built = None;
            }
            match alteration.catch_up().await {
                Ok(base) => {
                    let (_in_use, ended) = oneshot::channel();
                    let handover = Handover { definition: definition.clone(), base, _in_use };
                    self.handovers.send(handover).await.ok();
                    ended.await.ok();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot build the altered index");
                    // An error of the served definition matters more, and there is room for one.
                    if error.is_lasting() && self.loader.site().state().error.is_none() {
                        record(self.publisher, definition.id, &error).await;
                    }
                }
            }
            backoff.wait().await;
        }
    }
}

/// The work for one definition. It may have taken hours, so it outlasts a failed step or handover.
struct Alteration<'a> {
    loader: &'a VersionLoader,
    definition: &'a Definition,
    widener: Widener<'a>,
    /// The latest version that has all columns.
    built: Option<Base>,
}

impl Alteration<'_> {
    /// Whether the served version is of format 4, and is about to give a segment a list of files, or one with
    /// packed page maps. That would void what was made for the segments. If it cannot go on, this alter
    /// may be the remedy.
    async fn awaits_upgrade(&self) -> Result<bool> {
        let (site, state) = (self.loader.site(), self.loader.site().state());
        let Some(served) = state.current.filter(|_| state.error.is_none()) else {
            return Ok(false);
        };
        let Some(root) = sound_root(site, served.root).await? else { return Ok(false) };
        let mut lists = root.segments.iter().filter_map(|entry| entry.files);
        Ok(!root.shared_lists.is_empty() || lists.any(|list| list.has_loose_maps))
    }

    /// A version of the definition that is about as new as the head.
    async fn catch_up(&mut self) -> Result<Base> {
        let mut backoff = Backoff::default();
        while self.built.is_none() && self.awaits_upgrade().await? {
            backoff.wait().await;
        }
        let (loader, mut rounds) = (self.loader, Rounds::new());
        while self.built.is_none() {
            let table = loader.site().table();
            let shape =
                AppliedDefinition::new(&table, self.definition, table.metadata.current_schema())?;
            let Some(widened) = self.widener.widen(&table, &shape).await? else { break };
            self.built = rounds.is_last().then_some(widened);
        }
        let mut rounds = Rounds::new();
        loop {
            let table = loader.site().table();
            let target = VersionTarget::head(&table, self.definition).await?;
            let at_hand = Vec::from_iter(self.built.clone());
            let base = base_for_head(loader, &target, at_hand, Urgency::Background).await?;
            let base = base.derive(&loader.dispatcher, &target, Urgency::Background).await?;
            self.built = Some(base.clone());
            base.version.contents.check_holes()?;
            if rounds.is_last() {
                return Ok(base);
            }
        }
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
