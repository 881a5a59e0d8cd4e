//! Finds the rows that equality deletes remove, at a cost that follows the deleted keys.
//!
//! The key index is a set of runs, each of which holds the keys of some data files. A file gets into
//! a run when a delete first may reach it, so its key column is read once, and a table without
//! equality deletes has no runs. Data files never change, so a run is true for every version, and
//! one that is lost costs only reading its files again.

mod filter;
mod merger;
mod run;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use futures::future::{BoxFuture, Shared, WeakShared, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Bounds, Delete, Diff, Inventory, LiveFile, Manifest, Table};
use lakepin_pages::{FileFacts, Projection, Scan, ScanOptions};
use parking_lot::Mutex;
use roaring::RoaringTreemap;

pub use self::merger::{Head, KeyMerger};
use self::run::Run;
use super::tasks::Tasks;
use crate::key_run::{self, KeyKind};
use crate::{Result, fingerprint};

const PARALLEL_DELETE_FILES: usize = 256;

/// Positions by the location of their data file.
pub type Positions = BTreeMap<Arc<str>, RoaringTreemap>;

/// Yields the runs that were built for some files.
type Building = BoxFuture<'static, Result<Vec<Arc<Run>>>>;

/// The key index of a line of versions.
#[derive(Default)]
pub struct Keys(Mutex<State>);

#[derive(Default)]
struct State {
    /// The runs of the version that this began with, until a delete needs them.
    unopened: Vec<Vec<ObjectRef>>,
    runs: Vec<Arc<Run>>,
    /// The runs that some transition is waiting for, with the digests of their files.
    building: Vec<(KeyKind, HashSet<u128>, WeakShared<Building>)>,
    /// For the manifests that have been read, all their files that no run holds, and maybe more.
    unkeyed: HashMap<KeyKind, HashMap<Manifest, Vec<Unkeyed>>>,
}

struct Unkeyed {
    file: Arc<LiveFile>,
    digest: u128,
    bounds: Bounds,
}

/// Equality deletes with one kind of key, and the files that they are to be applied to.
struct Search<'a> {
    kind: KeyKind,
    deletes: Vec<&'a Arc<Delete>>,
    inventory: &'a Inventory,
    /// The digests of the only files that matter, unless all do.
    among: Option<&'a HashSet<u128>>,
    /// Their shape reads the key's columns.
    tasks: Tasks,
}

impl Keys {
    /// The index that has these stored runs.
    pub fn of(unopened: Vec<Vec<ObjectRef>>) -> Self {
        Self(Mutex::new(State { unopened, ..State::default() }))
    }

    /// The objects of each run.
    pub fn stored(&self) -> Vec<Vec<ObjectRef>> {
        let state = self.0.lock();
        state.unopened.iter().chain(state.runs.iter().map(|run| &run.objects)).cloned().collect()
    }

    /// The rows that the equality deletes of a `diff` remove from the files of its `target`.
    pub async fn deleted(
        self: &Arc<Self>,
        diff: &Diff,
        target: &Inventory,
        tasks: &Tasks,
    ) -> Result<Positions> {
        let unread =
            diff.added.iter().chain(&diff.doubtful).filter(|_| !diff.old_equalities.is_empty());
        let unread: HashSet<u128> = unread.map(LiveFile::digest).collect();
        let mut searches = Vec::new();
        for (deletes, among) in
            [(&diff.new_equalities, None), (&diff.old_equalities, Some(&unread))]
        {
            let fields = |delete: &&Arc<Delete>| {
                delete.key_fields().unwrap_or_default().iter().copied().sorted().dedup().collect()
            };
            for (fields, deletes) in deletes.iter().into_group_map_by(fields) {
                let (kind, shape) = tasks.shape.of_keys(&tasks.planner.site.table(), fields)?;
                // A compaction may leave a delete listed for longer than the table knows its key.
                let is_known = kind.fields.iter().all(|it| shape.schema.field_by_id(*it).is_some());
                let is_reached = |file: &LiveFile| deletes.iter().any(|one| one.reaches(file));
                if !is_known
                    && target.files_where(&tasks.planner.site.table(), is_reached).await?.is_empty()
                {
                    continue;
                }
                let tasks = Tasks { shape, ..tasks.clone() };
                searches.push(self.search(Search {
                    kind,
                    deletes,
                    inventory: target,
                    among,
                    tasks,
                }));
            }
        }
        let mut deleted = Positions::new();
        for (location, positions) in try_join_all(searches).await?.into_iter().flatten() {
            *deleted.entry(location).or_default() |= positions;
        }
        Ok(deleted)
    }

    async fn search(self: &Arc<Self>, search: Search<'_>) -> Result<Positions> {
        let site = &search.tasks.planner.site;
        let (table, projection) = (site.table(), search.tasks.shape.projection()?);
        let (keys, runs) =
            tokio::try_join!(search.keys(&table, &projection), self.runs_for(&search))?;
        let ranges =
            keys.iter().map(|(key, _)| *key).dedup().map(key_run::entries_of).collect_vec();
        let is_wanted = |digest: &u128| search.among.is_none_or(|among| among.contains(digest));
        let (mut found, mut rows) = (run::find(site, &runs, &ranges), Vec::new());
        while let Some((run, entries)) = found.try_next().await? {
            let located =
                entries.into_iter().map(|entry| (key_run::entry(entry, 0), run.locate(entry)));
            rows.extend(located.filter(|(_, (keyed, _))| is_wanted(&keyed.digest)));
        }
        let locations =
            rows.iter().map(|(_, (keyed, _))| &keyed.location).unique().cloned().collect();
        let (files, mut deleted) = (search.inventory.files_at(locations).await?, Positions::new());
        let files: HashMap<_, _> = files.into_values().map(|file| (file.digest(), file)).collect();
        for (key, (keyed, position)) in rows {
            let Some(file) = files.get(&keyed.digest) else { continue };
            let of_key = keys[keys.partition_point(|(other, _)| *other < key)..].iter();
            if of_key.take_while(|(other, _)| *other == key).any(|(_, by)| by.reaches(file)) {
                deleted.entry(keyed.location.clone()).or_default().insert(position.into());
            }
        }
        Ok(deleted)
    }

    /// Runs that between them hold every file which the search's deletes may reach.
    async fn runs_for(self: &Arc<Self>, search: &Search<'_>) -> Result<Vec<Arc<Run>>> {
        let site = &search.tasks.planner.site;
        let unopened = self.0.lock().unopened.clone();
        let opened =
            try_join_all(unopened.into_iter().map(|objects| Run::open(site, objects))).await?;
        let mut read = Vec::new();
        let (mut runs, awaited) = loop {
            let unread = {
                let mut state = self.0.lock();
                if !std::mem::take(&mut state.unopened).is_empty() {
                    state.runs.extend(opened.iter().cloned());
                }
                state.drop_other_readings(&search.kind);
                let unkeyed = state.unkeyed.entry(search.kind.clone()).or_default();
                unkeyed.extend(read);
                let unread = search.inventory.manifests().filter(|one| !unkeyed.contains_key(one));
                let unread = unread.collect_vec();
                if unread.is_empty() {
                    // Under the lock, since a merge may drop files from the runs.
                    break self.plan(&mut state, search);
                }
                unread
            };
            read = search.files_of(&unread).await?;
        };
        runs.extend(try_join_all(awaited).await?.into_iter().flatten());
        runs.retain(|run| search.among.is_none_or(|among| among.iter().any(|one| run.holds(one))));
        Ok(runs)
    }

    /// The runs that there are, and those that must be built.
    fn plan(
        self: &Arc<Self>,
        state: &mut State,
        search: &Search<'_>,
    ) -> (Vec<Arc<Run>>, Vec<Shared<Building>>) {
        let runs = state.runs.iter().filter(|run| run.header.kind == search.kind);
        let runs = runs.cloned().collect_vec();
        let unkeyed = state.unkeyed.get_mut(&search.kind).expect("its manifests have been read");
        let mut needed = Vec::new();
        for manifest in search.inventory.manifests() {
            let files = unkeyed.get_mut(manifest).expect("it has been read");
            files.retain(|one| !runs.iter().any(|run| run.holds(&one.digest)));
            let reached = files.iter().filter(|one| search.may_reach(one));
            needed.extend(reached.map(|one| (one.digest, one.file.clone())));
        }
        if unkeyed.len() > 2 * search.inventory.manifests().len() {
            let listed: HashSet<_> = search.inventory.manifests().collect();
            unkeyed.retain(|manifest, _| listed.contains(manifest));
        }

        let mut awaited = Vec::new();
        state.building.retain(|(kind, digests, building)| {
            let Some(building) = building.upgrade() else { return false };
            let is_in_it =
                |(digest, _): &mut (u128, _)| *kind == search.kind && digests.contains(digest);
            awaited.extend((needed.extract_if(.., is_in_it).count() > 0).then_some(building));
            true
        });
        if !needed.is_empty() {
            let (digests, files) = needed.into_iter().unzip();
            let building = self.clone().build(search.kind.clone(), files, search.tasks.clone());
            let building = building.boxed().shared();
            let weak = building.downgrade().expect("it has not been polled");
            state.building.push((search.kind.clone(), digests, weak));
            awaited.push(building);
        }
        (runs, awaited)
    }

    async fn build(
        self: Arc<Self>,
        kind: KeyKind,
        mut files: Vec<Arc<LiveFile>>,
        tasks: Tasks,
    ) -> Result<Vec<Arc<Run>>> {
        files.sort_by_cached_key(|file| (file.facts.sequence_number, file.location.clone()));
        let files = files.into_iter().map(Arc::unwrap_or_clone).collect_vec();
        let built = tasks.build_keys(&kind, &files).await?;
        let runs =
            built.into_iter().map(|(objects, header)| Run::new(objects, header)).collect_vec();
        self.0.lock().runs.extend(runs.iter().cloned());
        Ok(runs)
    }
}

impl State {
    /// Puts a `merged` run, which may lack some of their files, in the place of its `inputs`.
    fn replace(&mut self, inputs: &[Arc<Run>], merged: Option<Arc<Run>>) {
        let files = |run: &Arc<Run>| run.header.files.len();
        if merged.iter().map(files).sum::<usize>() < inputs.iter().map(files).sum() {
            self.unkeyed.clear();
        }
        self.runs.retain(|run| !inputs.iter().any(|input| Arc::ptr_eq(input, run)));
        self.runs.extend(merged);
    }

    /// Runs that read the same fields in another way will seldom be of use again.
    fn drop_other_readings(&mut self, kind: &KeyKind) {
        let stays = |other: &KeyKind| other.fields != kind.fields || other == kind;
        self.runs.retain(|run| stays(&run.header.kind));
        self.unkeyed.retain(|other, _| stays(other));
    }
}

impl<'a> Search<'a> {
    fn may_reach(&self, Unkeyed { file, digest, bounds }: &Unkeyed) -> bool {
        self.among.is_none_or(|among| among.contains(digest))
            && self.deletes.iter().any(|delete| delete.reaches(file) && delete.may_match(bounds))
    }

    async fn files_of(&self, manifests: &[&Manifest]) -> Result<Vec<(Manifest, Vec<Unkeyed>)>> {
        let entries = self.tasks.planner.site.table().entries(manifests).await?;
        let unkeyed = |(file, bounds): &(Arc<LiveFile>, Bounds)| Unkeyed {
            file: file.clone(),
            digest: file.digest(),
            bounds: bounds.of_fields(&self.kind.fields),
        };
        let files = entries.iter().map(|entries| entries.files.iter().map(unkeyed).collect());
        Ok(manifests.iter().copied().cloned().zip(files).collect())
    }

    /// The deleted keys, ascending, each with its delete file. The newest of those comes first.
    async fn keys(
        &self,
        table: &Table,
        projection: &Projection,
    ) -> Result<Vec<(u128, &'a Delete)>> {
        let reads = self.deletes.iter().map(|delete| self.keys_in(delete, table, projection));
        let reads = stream::iter(reads.collect_vec()).buffer_unordered(PARALLEL_DELETE_FILES);
        let mut keys = reads.try_concat().await?;
        keys.sort_unstable_by_key(|(key, by)| (*key, std::cmp::Reverse(by.file.sequence_number)));
        Ok(keys)
    }

    async fn keys_in(
        &self,
        delete: &'a Delete,
        table: &Table,
        projection: &Projection,
    ) -> Result<Vec<(u128, &'a Delete)>> {
        let source = table.storage.source(&delete.file.location, delete.file.size)?;
        let (facts, options) = (FileFacts::default(), ScanOptions::default());
        let mut scan = Box::pin(Scan::open(&source, projection, &facts, options)).await?;
        let mut keys = Vec::new();
        while let Some(batch) = scan.next().await? {
            let hashes =
                fingerprint::of_rows(&self.kind.fields, batch.columns(), batch.num_rows())?;
            keys.extend(hashes.into_iter().map(|hash| (key_run::entry(hash, 0), delete)));
        }
        Ok(keys)
    }
}
