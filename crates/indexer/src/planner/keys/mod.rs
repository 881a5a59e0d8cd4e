//! Finds the rows that equality deletes remove, at a cost that follows the deleted keys.
//!
//! The key index is a set of runs, each of which holds the keys of some data files. A file gets into
//! a run in the background, or when a delete first may reach it. A table that has neither identifier
//! fields nor equality deletes has no runs. Data files never change, so a run is true for every version,
//! and one that is lost costs only reading its files again.

mod ahead;
mod keying;
mod merger;
mod run;
mod search;
mod sorter;

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Inventory, LiveFile};
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use self::ahead::ChangesSince;
pub use self::ahead::KeyReader;
pub use self::merger::KeyMerger;
use self::run::OpenKeyRun;
pub use self::search::deleted;
use crate::Result;
use crate::jobs::Holding;
use crate::key_run::KeyKind;
use crate::plan::key_files::FileName;
use crate::plan::key_notes::{Gone, Notes};
use crate::site::Site;

/// The key index of a line of versions.
#[derive(Default)]
pub struct KeyIndex {
    state: Mutex<KeyIndexState>,
    /// Held while files are added or taken for gone, so that none is read twice and no note is wrong.
    turn: tokio::sync::Mutex<()>,
    lookups: search::LookupRoom,
}

#[derive(Default)]
struct KeyIndexState {
    /// The runs of the version that this began with, until they are needed.
    unopened: Vec<Vec<ObjectRef>>,
    runs: Vec<Arc<OpenKeyRun>>,
    notes: Notes,
    /// Set while keys are read in the background. If it is taken away, they are of no use.
    round: Option<ChangesSince>,
}

/// The turn to take files for gone.
pub struct Forgetting<'a> {
    keys: &'a KeyIndex,
    runs: Vec<(Arc<OpenKeyRun>, Arc<Gone>)>,
    _turn: MutexGuard<'a, ()>,
}

impl KeyIndex {
    /// The index that has these stored runs and `notes`.
    pub fn of(unopened: Vec<Vec<ObjectRef>>, notes: Notes) -> Self {
        Self {
            state: Mutex::new(KeyIndexState { unopened, notes, ..KeyIndexState::default() }),
            ..Self::default()
        }
    }

    /// A copy for another line of versions, which shares the runs that are open.
    pub fn fork(&self) -> Self {
        let KeyIndexState { unopened, runs, notes, .. } = &*self.state.lock();
        let fork = Self::of(unopened.clone(), notes.clone());
        fork.state.lock().runs.clone_from(runs);
        fork
    }

    /// The objects of each run, and the notes that go with them.
    pub fn stored(&self) -> (Vec<Vec<ObjectRef>>, Notes) {
        let KeyIndexState { unopened, runs, notes, .. } = &*self.state.lock();
        (
            unopened.iter().cloned().chain(runs.iter().map(|run| run.objects())).collect(),
            notes.clone(),
        )
    }

    /// Notes that `files` have left the table, which then has this `inventory`.
    pub async fn forget(
        &self,
        site: &Site,
        files: &[Arc<LiveFile>],
        inventory: &Inventory,
    ) -> Result<()> {
        if files.is_empty() || self.state.lock().is_empty() {
            return Ok(());
        }
        let forgetting = self.begin_to_forget(site).await?;
        let names = files.iter().map(|file| FileName::of(file)).sorted().collect_vec();
        let searches = forgetting.runs.iter().map(|it| it.0.files.named(site, &names, &it.1.files));
        let found = try_join_all(searches).await?.iter().map(|it| Gone::of(it)).collect_vec();
        forgetting.finish([&found[..]], Some(names), inventory);
        Ok(())
    }

    /// The start of that, for a caller that looks the files up itself.
    pub async fn begin_to_forget(&self, site: &Site) -> Result<Forgetting<'_>> {
        let _turn = self.take_turn(site).await?;
        Ok(Forgetting { keys: self, runs: self.runs(|_| true), _turn })
    }

    /// Waits for the turn to change the index, and opens its runs.
    async fn take_turn(&self, site: &Site) -> Result<MutexGuard<'_, ()>> {
        let turn = self.turn.lock().await;
        let unopened = self.state.lock().unopened.clone();
        let opened =
            try_join_all(unopened.into_iter().map(|objects| OpenKeyRun::open(site, objects)))
                .await?;
        let mut state = self.state.lock();
        state.unopened.clear();
        state.runs.extend(opened);
        Ok(turn)
    }

    /// The open runs whose kinds are `wanted`, each with its files that have gone.
    fn runs(&self, wanted: impl Fn(&KeyKind) -> bool) -> Vec<(Arc<OpenKeyRun>, Arc<Gone>)> {
        let state = self.state.lock();
        let runs = state.runs.iter().filter(|run| wanted(run.kind()));
        runs.map(|run| (run.clone(), state.notes.gone(run.id()))).collect()
    }
}

impl Forgetting<'_> {
    /// The runs that may hold the files.
    pub fn runs(&self) -> Vec<Holding> {
        holdings(&self.runs)
    }

    /// Takes what each search has `found` in each of those, and the files' `names` if they are known.
    pub fn finish<'a>(
        self,
        found: impl IntoIterator<Item = &'a [Gone]>,
        names: Option<Vec<FileName>>,
        inventory: &Inventory,
    ) {
        let mut state = self.keys.state.lock();
        state.keep_notes_of(inventory);
        match (&mut state.round, names) {
            (Some(round), Some(names)) => round.forgotten.extend(names),
            (round, _) => *round = None,
        }
        let found = found.into_iter().flat_map(|by_run| self.runs.iter().zip(by_run));
        for ((run, _), more) in found.filter(|(_, more)| !more.files.is_empty()) {
            let gone = state.notes.gone(run.id()).and(more);
            state.notes.set_gone(run.id(), gone);
        }
    }
}

impl KeyIndexState {
    fn is_empty(&self) -> bool {
        self.unopened.is_empty() && self.runs.is_empty() && self.round.is_none()
    }

    /// Drops some `runs`, of which no note may rely on any.
    fn remove(&mut self, runs: &[Arc<OpenKeyRun>]) {
        let ids: HashSet<_> = runs.iter().map(|run| run.id()).collect();
        self.runs.retain(|run| !ids.contains(&run.id()));
        ids.into_iter().for_each(|run| self.notes.set_gone(run, Gone::default()));
    }

    /// Drops the notes of the manifests that `inventory` lacks.
    fn keep_notes_of(&mut self, inventory: &Inventory) {
        let listed: HashSet<_> = inventory.manifests().map(|(one, _)| one.digest()).collect();
        self.notes.retain_unkeyed(|note| listed.contains(&note.manifest));
        self.round.iter_mut().for_each(|round| round.manifests.retain(|it| listed.contains(it)));
    }

    /// Runs that read the same fields in another way will seldom be of use again.
    fn drop_other_readings(&mut self, kind: &KeyKind) {
        let stays = |other: &KeyKind| other.fields != kind.fields || other == kind;
        let others = self.runs.iter().filter(|run| !stays(run.kind())).cloned().collect_vec();
        if !others.is_empty() {
            self.notes.retain_unkeyed(|note| stays(&note.kind));
            self.remove(&others);
            self.round = None;
        }
    }
}

fn holdings(runs: &[(Arc<OpenKeyRun>, Arc<Gone>)]) -> Vec<Holding> {
    runs.iter().map(|(run, gone)| (run.files.object, gone.files.clone())).collect()
}
