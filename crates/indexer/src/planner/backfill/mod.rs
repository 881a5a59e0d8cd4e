//! Gives versions to the snapshots that the pipeline skipped, or whose versions are damaged, and
//! to the tags that need another.

mod round;

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_version::{Index, Root, VersionEntry, Versions};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use self::round::Round;
use super::damage::SpoiledRoots;
use super::left_out::LeftOut;
use super::load::{VersionLoader, sound_root};
use super::publish::Older;
use super::version::Sealed;
use crate::Result;
use crate::plan::gaps::Step;
use crate::plan::history::since;
use crate::site::Site;
use crate::work_folder::WorkFile;

/// The least pause between rounds.
const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// The longest, while the table does not change. A query can ask for another try after as long.
const IDLE_PAUSE: Duration = Duration::from_secs(5);
/// A round hands in what it has once it has taken this long.
const ROUND_TIME: Duration = Duration::from_secs(5);
/// How long a snapshot that could not be indexed is left alone, unless a query asks for it or more
/// damage is found.
const RETRY_PAUSE: Duration = Duration::from_secs(60);
/// A version takes several round trips to the store, so those of so many gaps are built at once.
const PARALLEL_GAPS: usize = 8;

/// Builds the versions of snapshots before the head.
pub struct Backfiller<'a> {
    site: &'a Site,
    loader: &'a VersionLoader,
    spoiled_roots: &'a SpoiledRoots,
    output: mpsc::Sender<Older>,
    /// The snapshots that could not be indexed lately.
    failed_at: HashMap<i64, Instant>,
    /// The roots whose columns have been compared with their snapshots'.
    checked: HashSet<ObjectId>,
    left_out: LeftOut,
}

impl<'a> Backfiller<'a> {
    /// One that sends its versions to `output`.
    pub fn new(
        loader: &'a VersionLoader,
        spoiled_roots: &'a SpoiledRoots,
        output: mpsc::Sender<Older>,
    ) -> Self {
        let (failed_at, checked, left_out) = Default::default();
        Self { site: loader.site(), loader, spoiled_roots, output, failed_at, checked, left_out }
    }

    /// Builds missing versions, each from the cheapest of its neighbours. Those that a query has
    /// asked for go first, then those that a tag or branch names, then those of the newest gaps.
    pub async fn run(mut self) -> Infallible {
        let mut tables = self.site.table.subscribe();
        tables.mark_changed();
        let mut damaged = self.site.damaged.subscribe();
        loop {
            sleep(ROUND_PAUSE).await;
            let mut listings = self.site.listing.subscribe();
            tokio::select! {
                _ = timeout(IDLE_PAUSE, tables.changed()) => {}
                _ = async { listings.wait_for(|it| it.as_ref().is_some_and(|it| !it.wanted.is_empty())).await.map(drop) } => {}
            }
            let asked_for = self.asked_for();
            let pause = |id: &i64| if asked_for.contains(id) { IDLE_PAUSE } else { RETRY_PAUSE };
            self.failed_at.retain(|id, at| at.elapsed() < pause(id));
            // A try may have failed on an object that the next one knows to avoid, whoever has found it.
            if damaged.has_changed().unwrap_or(false) {
                damaged.mark_unchanged();
                self.failed_at.clear();
            }
            if let Err(error) = self.backfill_round().await {
                tracing::warn!(%error, "cannot look for snapshots that lack a version");
            }
        }
    }

    async fn backfill_round(&mut self) -> Result<()> {
        let (index, started) = (self.site.index(), Instant::now());
        let (table, mut state) = (&index.table, index.state.clone());
        let Some(current) = state.current else { return Ok(()) };
        let coming = match since(&table.metadata, current.snapshot_id) {
            Some(coming) => coming.iter().map(|snapshot| snapshot.snapshot_id()).collect(),
            None if self.asked_for().is_empty() => return Ok(()),
            // The pipeline may be on its way through any snapshot, so only those asked for are built.
            None => {
                let (asked_for, head) = (self.asked_for(), table.metadata.current_snapshot_id());
                let all = table.metadata.snapshots().map(|snapshot| snapshot.snapshot_id());
                all.filter(|id| !asked_for.contains(id) || Some(*id) == head).collect_vec()
            }
        };
        let left_alone: HashSet<i64> =
            coming.iter().chain(self.failed_at.keys()).copied().collect();
        let versions = Versions::load_what_is_left(&mut state, &self.site.store).await?;
        let retained = versions.retained(table);
        self.note_narrowed(&index, &retained).await?;
        let spoiled = self.spoiled_roots.lock().clone();
        let mut round = Round::new(&index, &versions, retained, &spoiled, &left_alone);
        // The pipeline may yet skip one that is coming.
        for id in self.asked_for() {
            if !coming.contains(&id) && !round.has_yet_to_build(id) {
                self.site.folder.delete(WorkFile::Wanted(id)).await?;
                self.site.look_now.notify_one();
            }
        }

        let (mut built, mut publications) = (Vec::new(), Vec::new());
        while started.elapsed() < ROUND_TIME {
            let asked = round.step_to_any(&self.asked_for());
            let steps = asked.map_or_else(|| round.next_steps(PARALLEL_GAPS), |step| vec![step]);
            if steps.is_empty() {
                break;
            }
            let builds =
                steps.iter().map(|step| round.build(self.loader, *step, self.left_out.clone()));
            let outcomes = join_all(builds.collect_vec()).await;
            for (Step { snapshot, .. }, outcome) in steps.into_iter().zip(outcomes) {
                match outcome.and_then(|(base, it)| Ok((round.seal(snapshot, base)?, it))) {
                    Ok((sealed, left_out)) => {
                        tracing::debug!(snapshot, "built a skipped snapshot");
                        built.push(sealed);
                        self.left_out = left_out;
                    }
                    Err(error) => {
                        tracing::warn!(snapshot, %error, "cannot index a snapshot");
                        self.failed_at.insert(snapshot, Instant::now());
                    }
                }
            }
            // What a query waits for is handed in at once.
            if asked.is_some() && !self.asked_for().iter().any(|id| round.has_yet_to_build(*id)) {
                publications.extend(self.hand_in(std::mem::take(&mut built)).await);
            }
        }
        publications.extend(self.hand_in(built).await);
        join_all(publications).await;
        Ok(())
    }

    /// What it returns ends once the publication of any `versions` has been tried.
    async fn hand_in(&self, versions: Vec<Sealed>) -> Option<oneshot::Receiver<()>> {
        if versions.is_empty() {
            return None;
        }
        let (_waiting, tried) = oneshot::channel();
        self.output.send(Older { versions, _waiting }).await.ok().map(|()| tried)
    }

    /// The snapshots whose versions queries have asked for.
    fn asked_for(&self) -> Vec<i64> {
        self.site.listing.borrow().as_ref().map(|it| it.wanted.clone()).unwrap_or_default()
    }

    /// Finds the versions that lack a column of their snapshot, because they were built after it was
    /// dropped or its values changed.
    async fn note_narrowed(&mut self, index: &Index, retained: &[VersionEntry]) -> Result<()> {
        let table = &index.table;
        for entry in retained {
            let snapshot = entry.snapshot_id.and_then(|id| table.metadata.snapshot_by_id(id));
            let schema = snapshot.and_then(|one| table.metadata.schema_by_id(one.schema_id()?));
            if let Some(schema) = schema.filter(|schema| schema.schema_id() != entry.schema_id)
                && let Some(snapshot) = snapshot
                && let Some(definition) = index.known(entry.definition)
                && !self.checked.contains(&entry.root.id)
            {
                let root = sound_root(self.site, entry.root).await?;
                let wanted =
                    definition.as_of(&table.metadata, snapshot).columns_in(&table.metadata, schema);
                // One that stands for a dropped column may have been left out, since it cannot be read.
                let is_due = |root: &Root, field| {
                    let declared = [Some(&definition.columns), root.declared_as_written.as_ref()];
                    declared.iter().any(|it| it.is_none_or(|it| it.fields().contains(&field)))
                };
                if root.is_some_and(|root| {
                    root.lacks_any(schema, &wanted.only(|it| is_due(&root, it)))
                }) {
                    self.spoiled_roots.lock().insert(entry.root.id);
                }
                self.checked.insert(entry.root.id);
            }
        }
        Ok(())
    }
}
