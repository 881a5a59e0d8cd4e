//! Finds the rows that equality deletes remove, at a cost that follows the deleted keys.
//!
//! The key index is a set of runs, each of which holds the keys of some data files. A file gets into
//! a run when a delete first may reach it, so its key column is read once, and a table without
//! equality deletes has no runs. Data files never change, so a run is true for every version, and
//! one that is lost costs only reading its files again.

mod keying;
mod merger;
mod run;
mod search;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectRef;
use lakepin_lake::{Inventory, LiveFile};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use tokio::sync::MutexGuard;

pub use self::merger::KeyMerger;
use self::run::Run;
pub use self::search::deleted;
use crate::Result;
use crate::key_run::KeyKind;
use crate::plan::key_files::{FileName, KeyedFile};
use crate::plan::key_notes::{Gone, Notes};
use crate::site::Site;

/// Positions by the location of their data file.
pub type Positions = BTreeMap<Arc<str>, RoaringTreemap>;

/// The key index of a line of versions.
#[derive(Default)]
pub struct Keys {
    state: Mutex<State>,
    /// Held while files are added or taken for gone, so that none is read twice and no note is wrong.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The runs of the version that this began with, until they are needed.
    unopened: Vec<Vec<ObjectRef>>,
    runs: Vec<Arc<Run>>,
    notes: Notes,
}

impl Keys {
    /// The index that has these stored runs and `notes`.
    pub fn of(unopened: Vec<Vec<ObjectRef>>, notes: Notes) -> Self {
        Self { state: Mutex::new(State { unopened, runs: Vec::new(), notes }), ..Self::default() }
    }

    /// The objects of each run, and the notes that go with them.
    pub fn stored(&self) -> (Vec<Vec<ObjectRef>>, Notes) {
        let State { unopened, runs, notes } = &*self.state.lock();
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
        let _turn = self.take_turn(site).await?;
        let names = files.iter().map(|file| FileName::of(file)).sorted().collect_vec();
        let runs = self.runs(|_| true);
        let found =
            try_join_all(runs.iter().map(|it| it.0.files.named(site, &names, &it.1.files))).await?;
        let mut state = self.state.lock();
        state.keep_notes_of(inventory);
        for ((run, gone), files) in runs.iter().zip(found).filter(|(_, files)| !files.is_empty()) {
            state.notes.set_gone(run.id(), with_files(gone, &files));
        }
        Ok(())
    }

    /// Waits for the turn to change the index, and opens its runs.
    async fn take_turn(&self, site: &Site) -> Result<MutexGuard<'_, ()>> {
        let turn = self.turn.lock().await;
        let unopened = self.state.lock().unopened.clone();
        let opened =
            try_join_all(unopened.into_iter().map(|objects| Run::open(site, objects))).await?;
        let mut state = self.state.lock();
        state.unopened.clear();
        state.runs.extend(opened);
        Ok(turn)
    }

    /// The open runs whose kinds are `wanted`, each with its files that have gone.
    fn runs(&self, wanted: impl Fn(&KeyKind) -> bool) -> Vec<(Arc<Run>, Arc<Gone>)> {
        let state = self.state.lock();
        let runs = state.runs.iter().filter(|run| wanted(run.kind()));
        runs.map(|run| (run.clone(), state.notes.gone(run.id()))).collect()
    }
}

impl State {
    fn is_empty(&self) -> bool {
        self.unopened.is_empty() && self.runs.is_empty()
    }

    /// Drops some `runs`, of which no note may rely on any.
    fn remove(&mut self, runs: &[Arc<Run>]) {
        let ids: HashSet<_> = runs.iter().map(|run| run.id()).collect();
        self.runs.retain(|run| !ids.contains(&run.id()));
        ids.into_iter().for_each(|run| self.notes.set_gone(run, Gone::default()));
    }

    /// Drops the notes of the manifests that `inventory` lacks.
    fn keep_notes_of(&mut self, inventory: &Inventory) {
        let listed: HashSet<_> = inventory.manifests().map(|(one, _)| one.digest()).collect();
        self.notes.retain_unkeyed(|note| listed.contains(&note.manifest));
    }

    /// Runs that read the same fields in another way will seldom be of use again.
    fn drop_other_readings(&mut self, kind: &KeyKind) {
        let stays = |other: &KeyKind| other.fields != kind.fields || other == kind;
        let others = self.runs.iter().filter(|run| !stays(run.kind())).cloned().collect_vec();
        if !others.is_empty() {
            self.notes.retain_unkeyed(|note| stays(&note.kind));
            self.remove(&others);
        }
    }
}

/// What has `gone` of a run, with more of its numbered `files`.
fn with_files(gone: &Gone, files: &[(u32, KeyedFile)]) -> Gone {
    let mut gone = gone.clone();
    gone.files.extend(files.iter().map(|(number, _)| *number));
    gone.rows += files.iter().map(|(_, file)| u64::from(file.rows)).sum::<u64>();
    gone
}
