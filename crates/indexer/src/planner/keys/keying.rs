//! Brings into runs the files that some equality deletes may reach.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Delete, FilesOutline, Inventory, KeyRanges, LiveFile, Manifest};
use roaring::RoaringBitmap;

use super::run::OpenKeyRun;
use super::{KeyIndex, holdings};
use crate::Result;
use crate::jobs::{BuildKeys, Job, KeyedBy};
use crate::key_run::KeyKind;
use crate::plan::key_files::{FileName, RunFiles};
use crate::plan::ranges::FileRange;
use crate::plan::sizes::groups;
use crate::planner::tasks::Tasks;

/// The most rows whose keys one task reads, unless one file has more.
pub const TASK_ROWS: u64 = 2_000_000;
/// It also reads only this many files, since each takes round trips to the store,
const TASK_FILES: u64 = 128;
/// unless there would then be more tasks than this.
const MOST_TASKS: u64 = 64;
/// The most files of a task that finds them in their manifests.
const RANGE_FILES: u64 = 1 << 14;
/// An upsert can read the keys of so many rows itself in a few seconds.
const MOST_UNKEYED_ROWS: u64 = 32_000_000;

/// Equality deletes with one kind of key.
pub struct Keying<'a> {
    pub keys: &'a KeyIndex,
    pub kind: KeyKind,
    pub deletes: Vec<&'a Arc<Delete>>,
    /// Their shape reads the key's columns.
    pub tasks: Tasks,
}

impl Keying<'_> {
    /// Runs that between them hold every file of `inventory` from which the deletes may remove a row.
    /// Only where their bounds leave too much to read does it wait for the `ranges` of their keys.
    pub async fn runs_for_all(
        &self,
        inventory: &Inventory,
        ranges: impl Future<Output = Result<KeyRanges>>,
    ) -> Result<Vec<Arc<OpenKeyRun>>> {
        let site = &self.tasks.site;
        let _turn = self.keys.take_turn(site).await?;
        self.keys.state.lock().drop_other_readings(&self.kind);
        let are_many = |reached: &[(&Manifest, FilesOutline)]| {
            Manifest::files_in(reached.iter().map(|it| it.0)) > site.machine.files_at_once()
        };
        let is_too_much = |reached: &[(&Manifest, FilesOutline)]| {
            reached.iter().map(|(_, extent)| self.backlogs_in(extent)).sum::<f64>() > 1.0
        };
        let mut reached = self.reached(inventory);
        if are_many(&reached) || is_too_much(&reached) {
            self.note_bounds(reached.iter().map(|it| it.0).collect()).await?;
            reached = self.reached(inventory);
        }
        if is_too_much(&reached) {
            // The other files are left to the background, which also brings the notes up to date.
            let ranges = ranges.await?;
            reached.retain(|(_, extent)| ranges.may_lie_within(&extent.bounds));
            self.build(self.lots(&reached, 2 * TASK_ROWS, &ranges)).await?;
        } else if are_many(&reached) {
            self.key_whole(&reached).await?;
        } else {
            self.key_reached(reached.iter().map(|it| it.0).collect()).await?;
        }
        let mut state = self.keys.state.lock();
        if state.notes.0.len() > 2 * (inventory.manifests().len() + state.runs.len()) {
            state.keep_notes_of(inventory);
        }
        Ok(state.runs.iter().filter(|run| *run.kind() == self.kind).cloned().collect())
    }

    /// Runs that between them hold all of some `files`.
    pub async fn runs_for(&self, files: Vec<&LiveFile>) -> Result<Vec<Arc<OpenKeyRun>>> {
        let _turn = self.keys.take_turn(&self.tasks.site).await?;
        self.keys.state.lock().drop_other_readings(&self.kind);
        self.key_files(files).await
    }

    /// How many times as much an `extent` has as an upsert should wait for.
    pub fn backlogs_in(&self, &FilesOutline { files, rows, .. }: &FilesOutline) -> f64 {
        let by_files = files as f64 / self.tasks.site.machine.recent_files() as f64;
        by_files.max(rows as f64 / MOST_UNKEYED_ROWS as f64)
    }

    /// The manifests that may have a file which a delete reaches and no run holds.
    fn reached<'m>(&self, inventory: &'m Inventory) -> Vec<(&'m Manifest, FilesOutline)> {
        self.unkeyed(inventory, |extent| {
            self.deletes.iter().any(|one| extent.may_lose_rows_to(one))
        })
    }

    /// The manifests that may have files which no run holds, if those are `wanted`. The oldest comes first.
    pub fn unkeyed<'m>(
        &self,
        inventory: &'m Inventory,
        wanted: impl Fn(&FilesOutline) -> bool,
    ) -> Vec<(&'m Manifest, FilesOutline)> {
        let notes = self.keys.state.lock().notes.clone();
        let mut reached = Vec::new();
        for (manifest, outline) in inventory.manifests() {
            let extent = notes.unkeyed(&self.kind, manifest).map_or(&outline.data, |it| &it.extent);
            if extent.files > 0 && wanted(extent) {
                reached.push((manifest, extent.clone()));
            }
        }
        reached.sort_by_key(|(manifest, _)| manifest.order());
        reached
    }

    /// Has tasks find the bounds of the keys in those of `manifests` that have no note.
    pub async fn note_bounds(&self, mut manifests: Vec<&Manifest>) -> Result<()> {
        let notes = self.keys.state.lock().notes.clone();
        manifests.retain(|manifest| notes.unkeyed(&self.kind, manifest).is_none());
        let listed = self.tasks.outline(&manifests, &self.kind.fields).await?;
        let notes = &mut self.keys.state.lock().notes;
        for (manifest, (outline, _)) in manifests.into_iter().zip(listed.outlines) {
            let mut all = RoaringBitmap::new();
            all.insert_range(0..outline.data.files as u32);
            notes.set_unkeyed(&self.kind, manifest, all, outline.data.clone());
        }
        Ok(())
    }

    /// Has tasks read all files of some `manifests` that no run holds.
    async fn key_whole(&self, manifests: &[(&Manifest, FilesOutline)]) -> Result<()> {
        self.build(self.lots(manifests, 2 * TASK_ROWS, &KeyRanges::ANY)).await?;
        let notes = &mut self.keys.state.lock().notes;
        for (manifest, _) in manifests {
            notes.set_unkeyed(&self.kind, manifest, RoaringBitmap::new(), FilesOutline::default());
        }
        Ok(())
    }

    /// Cuts those files into tasks of up to `most_rows`, which skip the ones that lack all of some `keys`.
    pub fn lots(
        &self,
        manifests: &[(&Manifest, FilesOutline)],
        most_rows: u64,
        keys: &KeyRanges,
    ) -> Vec<KeyedBy> {
        let held = holdings(&self.keys.runs(|kind| *kind == self.kind));
        self.tasks.batch.spare(held.iter().map(|(object, _)| *object));
        let most_files = self.tasks.site.machine.files_at_once().min(RANGE_FILES);
        let extents = manifests.iter().map(|(manifest, extent)| (*manifest, extent)).collect_vec();
        let ranges = FileRange::cut(&extents, most_rows, most_files).into_iter();
        ranges.map(|range| KeyedBy::Range(range, held.clone(), keys.clone())).collect()
    }

    /// Has just those files of `manifests` read that a delete may reach.
    async fn key_reached(&self, manifests: Vec<&Manifest>) -> Result<()> {
        let listed = self.tasks.site.table().entries(&manifests).await?;
        let notes = self.keys.state.lock().notes.clone();
        let (mut needed, mut left) = (Vec::new(), Vec::new());
        for (manifest, entries) in manifests.iter().zip(&listed) {
            let (note, mut others) = (notes.unkeyed(&self.kind, manifest), RoaringBitmap::new());
            let files = (0..).zip(&entries.files);
            for (at, (file, bounds)) in
                files.filter(|it| note.is_none_or(|note| note.files.contains(it.0)))
            {
                match self.deletes.iter().any(|one| one.reaches(file) && one.may_match(bounds)) {
                    true => needed.push(&**file),
                    false => _ = others.insert(at),
                }
            }
            if note.is_none_or(|note| note.files != others) {
                let files = others.iter().map(|at| &entries.files[at as usize]);
                left.push((manifest, FilesOutline::of(files, &self.kind.fields), others));
            }
        }
        self.key_files(needed).await?;
        let notes = &mut self.keys.state.lock().notes;
        for (manifest, extent, files) in left {
            notes.set_unkeyed(&self.kind, manifest, files, extent);
        }
        Ok(())
    }

    /// Has those of `files` read that no run holds. Returns the runs that then hold any.
    async fn key_files(&self, files: Vec<&LiveFile>) -> Result<Vec<Arc<OpenKeyRun>>> {
        let files = files.into_iter().map(|file| (FileName::of(file), file));
        let (names, files): (Vec<_>, Vec<_>) = files.sorted_by_key(|it| it.0).unzip();
        let (site, runs) = (&self.tasks.site, self.keys.runs(|kind| *kind == self.kind));
        let found =
            try_join_all(runs.iter().map(|it| it.0.files.named(site, &names, &it.1.files))).await?;
        let held: HashSet<_> = found.iter().flatten().map(|(_, file)| file.name).collect();
        let lacking = names.iter().zip(files).filter(|(name, _)| !held.contains(name));
        let lacking = lacking.map(|(_, file)| file.without_deletes()).collect_vec();
        let least_rows = TASK_ROWS / TASK_FILES.max(lacking.len() as u64 / MOST_TASKS);
        let lists = groups(&lacking, |file| file.rows.max(least_rows), TASK_ROWS);
        let built = self.build(lists.map(KeyedBy::List).collect()).await?;
        let holding = runs.into_iter().zip(found).filter(|(_, files)| !files.is_empty());
        Ok(holding.map(|((run, _), _)| run).chain(built).collect())
    }

    async fn build(&self, lots: Vec<KeyedBy>) -> Result<Vec<Arc<OpenKeyRun>>> {
        let runs = self.read(lots).await?;
        self.keys.state.lock().runs.extend(runs.iter().cloned());
        Ok(runs)
    }

    /// Has a run made of each of the `lots` that has rows.
    pub async fn read(&self, lots: Vec<KeyedBy>) -> Result<Vec<Arc<OpenKeyRun>>> {
        let job = |files| Job::BuildKeys(BuildKeys { kind: self.kind.clone(), files });
        let jobs = lots.into_iter().map(job).collect_vec();
        let built = self.tasks.run_all::<Option<(RunFiles, ObjectRef)>>(jobs).await?.into_iter();
        Ok(built.flatten().map(|(files, shard)| OpenKeyRun::new(files, vec![shard])).collect())
    }
}
