//! Gives versions to the snapshots that the pipeline skipped, or whose versions are damaged, and
//! to the tags that need another.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_lake::{Snapshot, Table};
use lakepin_version::{Index, Lacking, Root, VersionEntry, Versions};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::base::VersionTarget;
use super::damage::SpoiledRoots;
use super::left_out::LeftOut;
use super::load::{VersionLoader, sound_header};
use super::publish::Older;
use super::version::{Base, Sealed};
use crate::demand::Urgency;
use crate::plan::history::{age_order, since};
use crate::plan::shape::{AppliedDefinition, is_same_schema};
use crate::site::Site;
use crate::work_folder::WorkFile;
use crate::{Error, Result};

/// The least pause between rounds.
const ROUND_PAUSE: Duration = Duration::from_millis(500);
/// The longest, while the table does not change. A query can ask for another try after as long.
const IDLE_PAUSE: Duration = Duration::from_secs(5);
/// A round hands in what it has once it has taken this long.
const ROUND_TIME: Duration = Duration::from_secs(5);
/// How long a snapshot that could not be indexed is left alone, unless a query asks for it or more
/// damage is found.
const RETRY_PAUSE: Duration = Duration::from_secs(60);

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

    /// Builds missing versions, each from the cheaper of its neighbours. Those that a query has
    /// asked for go first, then those that a tag or branch names, then the newest.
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
        self.note_narrowed(&index, &versions).await?;
        let (spoiled, whole): (Vec<VersionEntry>, Vec<VersionEntry>) = {
            let spoiled = self.spoiled_roots.lock();
            versions.retained(table).into_iter().partition(|it| spoiled.contains(&it.root.id))
        };
        let snapshot_of = |id| table.metadata.snapshot_by_id(id);
        let repair = |old: VersionEntry| {
            let (snapshot_id, schema_id) = (old.snapshot_id?, Some(old.schema_id));
            let snapshot = snapshot_of(snapshot_id)?;
            let definition = index.known(old.definition).unwrap_or_else(|| index.definition());
            Some((snapshot, (Lacking { snapshot_id, definition, schema_id }, Some(old))))
        };
        let lacking = index.lacking(&versions).into_iter();
        let lacking = lacking.filter_map(|it| Some((snapshot_of(it.snapshot_id)?, (it, None))));
        let wanted =
            lacking.chain(spoiled.into_iter().filter(|it| *it != current).filter_map(repair));
        let wanted = wanted.filter(|(snapshot, _)| !left_alone.contains(&snapshot.snapshot_id()));
        let named: HashSet<i64> = table.refs.values().map(|found| found.snapshot_id).collect();
        let priority = |one: &Snapshot| (named.contains(&one.snapshot_id()), age_order(one));
        let mut wanted = wanted.sorted_by_key(|(snapshot, _)| priority(snapshot)).collect_vec();
        // The pipeline may yet skip one that is coming.
        for id in self.asked_for().into_iter().filter(|id| !coming.contains(id)) {
            if !wanted.iter().any(|(snapshot, _)| snapshot.snapshot_id() == id) {
                self.site.folder.delete(WorkFile::Wanted(id)).await?;
                self.site.look_now.notify_one();
            }
        }

        let (mut built, mut last, mut is_awaited) = (Vec::new(), None, false);
        while started.elapsed() < ROUND_TIME {
            let asked_for = self.asked_for();
            let asked = wanted.iter().rposition(|(one, _)| asked_for.contains(&one.snapshot_id()));
            // What a query waits for is handed in at once.
            let next = asked.or(wanted.len().checked_sub(1).filter(|_| !is_awaited));
            let Some((snapshot, (lacking, replaced))) = next.map(|at| wanted.remove(at)) else {
                break;
            };
            is_awaited |= asked.is_some();
            let wanted = (snapshot, lacking, replaced);
            let later = whole.partition_point(|entry| {
                let other = entry.snapshot_id.and_then(|id| table.metadata.snapshot_by_id(id));
                other.is_none_or(|other| age_order(other) < age_order(snapshot))
            });
            let later = whole.get(later).copied().unwrap_or(current);
            let neighbours = (last.clone(), later, &versions);
            match self.backfill_what_fits(table, wanted, neighbours).await {
                Ok(mut base) => {
                    tracing::debug!(snapshot = snapshot.snapshot_id(), "built a skipped snapshot");
                    let sealed = base.version.seal(std::mem::take(&mut base.batches));
                    built.push(Sealed { repairs: replaced.map(|entry| entry.root), ..sealed });
                    last = Some(base);
                }
                Err(error) => {
                    let snapshot = snapshot.snapshot_id();
                    tracing::warn!(snapshot, %error, "cannot index a snapshot");
                    self.failed_at.insert(snapshot, Instant::now());
                }
            }
        }
        if !built.is_empty() {
            let (_waiting, tried) = oneshot::channel();
            self.output.send(Older { versions: built, _waiting }).await.ok();
            tried.await.ok();
        }
        Ok(())
    }

    /// The snapshots whose versions queries have asked for.
    fn asked_for(&self) -> Vec<i64> {
        self.site.listing.borrow().as_ref().map(|it| it.wanted.clone()).unwrap_or_default()
    }

    /// Finds the versions that lack a column of their snapshot, because they were built after it was
    /// dropped or its values changed.
    async fn note_narrowed(&mut self, index: &Index, versions: &Versions) -> Result<()> {
        let table = &index.table;
        for entry in versions.retained(table) {
            let snapshot = entry.snapshot_id.and_then(|id| table.metadata.snapshot_by_id(id));
            let schema = snapshot.and_then(|one| table.metadata.schema_by_id(one.schema_id()?));
            if let Some(schema) = schema.filter(|schema| schema.schema_id() != entry.schema_id)
                && let Some(snapshot) = snapshot
                && let Some(definition) = index.known(entry.definition)
                && !self.checked.contains(&entry.root.id)
            {
                let root = sound_header::<Root>(self.site, entry.root).await?;
                let wanted =
                    definition.as_of(&table.metadata, snapshot).columns_in(&table.metadata, schema);
                if root.is_some_and(|root| root.lacks_any(schema, &wanted)) {
                    self.spoiled_roots.lock().insert(entry.root.id);
                }
                self.checked.insert(entry.root.id);
            }
        }
        Ok(())
    }

    /// Builds a version without just those columns that its own files make it leave out.
    async fn backfill_what_fits(
        &mut self,
        table: &Table,
        (snapshot, lacking, replaced): (&Snapshot, Lacking<'_>, Option<VersionEntry>),
        neighbours: (Option<Base>, VersionEntry, &Versions),
    ) -> Result<Base> {
        let mut are_its_own = false;
        loop {
            let definition = &self.left_out.applied_to(table, lacking.definition);
            let Lacking { snapshot_id, schema_id, .. } = lacking;
            let wanted = (snapshot, Lacking { snapshot_id, definition, schema_id }, replaced);
            match Box::pin(self.backfill_one(table, wanted, neighbours.clone())).await {
                Ok(base) => {
                    if are_its_own || !self.left_out.may_fit(&base.version.contents).await? {
                        return Ok(base);
                    }
                    (self.left_out, are_its_own) = (LeftOut::default(), true);
                }
                Err(error) if self.left_out.learn_from(&error, definition) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn backfill_one(
        &self,
        table: &Table,
        (snapshot, lacking, replaced): (&Snapshot, Lacking<'_>, Option<VersionEntry>),
        (at_hand, later, versions): (Option<Base>, VersionEntry, &Versions),
    ) -> Result<Base> {
        let schema = snapshot.schema_id().and_then(|id| table.metadata.schema_by_id(id));
        let old = match replaced {
            Some(entry) => sound_header::<Root>(self.site, entry.root).await?,
            None => None,
        };
        let definition = &*lacking.definition.as_of(&table.metadata, snapshot);
        let schema = schema.unwrap_or(table.metadata.current_schema());
        let shape_of = |schema| {
            let mut shape = AppliedDefinition::new(table, definition, schema)?;
            // A repair leaves the values of imported files as the version has served them.
            if let Some(old) = &old {
                Arc::make_mut(&mut shape).name_mapping.clone_from(&old.name_mapping);
            }
            Ok::<_, Error>(shape)
        };
        let as_written = shape_of(schema)?;
        let target =
            VersionTarget::new(table, definition, as_written.clone(), Some(snapshot)).await?;
        let build = async |shape, at_hand| {
            let mut target = target.clone();
            target.shape = shape;
            let base = target.choose_base(self.loader, at_hand, Some(later), versions).await?;
            base.derive(&self.loader.dispatcher, &target, Urgency::Background).await
        };

        // Answers were also read with the later schema that the version had, and can be repeated.
        let listed = || table.metadata.schema_by_id(lacking.schema_id?);
        let served = old.as_ref().map(|old| &old.schema).or_else(listed);
        let Some(served) = served.filter(|served| !is_same_schema(served, schema)) else {
            return build(as_written, at_hand).await;
        };
        let served = shape_of(served)?;
        let wide = served.with_dropped(table, &as_written.columns)?;
        let at_hand = if wide.columns == served.columns {
            at_hand
        } else {
            Some(build(wide, at_hand).await?)
        };
        let base = build(served, at_hand).await?;
        // `note_narrowed` does not know what is left out, and would have it built again and again.
        let wanted = definition.without_heirs(Vec::new()).columns_in(&table.metadata, schema);
        if base.version.root.lacks_any(schema, &wanted) {
            return build(as_written, Some(base)).await;
        }
        Ok(base)
    }
}
