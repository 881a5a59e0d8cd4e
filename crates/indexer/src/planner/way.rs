//! The way from a version to a snapshot: one transition, or a *stepwise change* where that would hold too many files.
//!
//! A stepwise change has tasks find the differences, and remove the files that have gone. It then takes a
//! transition for each few of the others. The states in between are no snapshot's, and are never published.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Delete, Diff, Inventory, Manifest, Table};

use super::burial::bury;
use super::comparison::SnapshotDifference;
use super::first;
use super::keys::KeyIndex;
use super::staged::StagedSegments;
use super::tasks::Tasks;
use super::transition::Transition;
use crate::jobs::Difference;
use crate::machine::Machine;
use crate::plan::contents::Contents;
use crate::plan::sizes::groups;
use crate::{Error, Result};

/// A step takes equality deletes of so many bytes in the place of one data file.
const DELETE_BYTES_A_FILE: u64 = 64;

/// How to get to a snapshot.
pub enum Way {
    /// By one transition.
    Direct(Box<Transition>),
    /// By many.
    Stepwise(Box<StepwiseChange>),
}

/// A change of more files than a planner should hold.
pub struct StepwiseChange {
    table: Table,
    /// Those of the snapshot.
    manifests: Vec<Manifest>,
    /// The files of those that the version lacks.
    files: u64,
    /// A guess at their rows.
    rows: u64,
    /// As in a transition.
    staged: Option<StagedSegments>,
}

impl Way {
    /// The way from `base` to the snapshot of `table` that has these `manifests`.
    pub async fn between(
        base: &Inventory,
        table: &Table,
        manifests: &[Manifest],
        machine: &Machine,
    ) -> Result<Self> {
        let most_files =
            if base.is_empty() { machine.recent_files() } else { machine.files_at_once() };
        let lost_files = Manifest::files_in(base.manifests().map(|it| it.0))
            .saturating_sub(Manifest::files_in(manifests));
        if lost_files <= machine.removals_at_once()
            && let Some((diff, target)) = base.diff(table, manifests, most_files).await?
        {
            let is_first = base.sums().rows == 0;
            let transition = Transition { diff, target, is_first, is_step: false, staged: None };
            return Ok(Self::Direct(Box::new(transition)));
        }
        let files = Manifest::files_in(base.lacking(manifests));
        let rows_a_file = base.sums().rows.div_ceil(base.sums().files.max(1)).max(1);
        let rows = files.saturating_mul(rows_a_file).max(1);
        let (table, manifests) = (table.clone(), manifests.to_vec());
        Ok(Self::Stepwise(Box::new(StepwiseChange { table, manifests, files, rows, staged: None })))
    }

    /// About how many rows of data files may have to be read.
    pub fn rows_to_read(&self) -> u64 {
        match self {
            Self::Direct(transition) => transition.diff.rows_to_read(),
            Self::Stepwise(change) => change.rows,
        }
    }

    /// Whether rows that were there before may die, move or come back.
    pub fn touches_old_rows(&self) -> bool {
        !matches!(self, Self::Direct(transition) if !transition.diff.touches_old_rows())
    }

    /// Whether files are known to go, while none come that could hold their rows.
    pub fn only_removes_files(&self) -> bool {
        match self {
            Self::Direct(transition) => transition.diff.only_removes_files(),
            Self::Stepwise(change) => change.files == 0,
        }
    }

    /// Lets it borrow segments from the sources of some cherry-picks.
    pub fn borrow_from(&mut self, staged: StagedSegments) {
        match self {
            Self::Direct(transition) => transition.staged = Some(staged),
            Self::Stepwise(change) => change.staged = Some(staged),
        }
    }

    /// The version that it leads to from `base`.
    pub async fn follow(
        self,
        base: &Contents,
        keys: &Arc<KeyIndex>,
        tasks: Tasks,
    ) -> Result<Contents> {
        match self {
            Self::Direct(transition) => {
                let tasks = transition.size(tasks).await?;
                transition.take(base, keys, &tasks).await
            }
            Self::Stepwise(change) => change.take(base, keys, tasks).await,
        }
    }
}

impl StepwiseChange {
    /// The version that it leads to from `base`.
    pub async fn take(
        mut self,
        base: &Contents,
        keys: &Arc<KeyIndex>,
        tasks: Tasks,
    ) -> Result<Contents> {
        // An earlier planner may have done tasks that this one will ask for only much later.
        let _inheriting = tasks.batch.exchange().inherit();
        let mut contents = base.clone();
        if !contents.inventory.is_empty() {
            return self.take_steps(contents, keys, tasks).await;
        }
        tasks.page_out_all(&mut contents).await?;
        let of_equalities = first::index(&mut contents, &self.manifests, tasks.clone()).await?;
        let most_files = tasks.site.machine.files_at_once();
        let mut later =
            groups(&of_equalities, Manifest::files_at_a_guess, most_files).collect_vec();
        let of_equalities: HashSet<_> = of_equalities.into_iter().collect();
        self.manifests.retain(|manifest| !of_equalities.contains(manifest));
        loop {
            self.manifests.extend(later.pop().into_iter().flatten());
            contents =
                match contents.inventory.diff(&self.table, &self.manifests, most_files).await? {
                    Some(deletes) => self.step(deletes).take(&contents, keys, &tasks).await?,
                    None => self.take_steps(contents, keys, tasks.clone()).await?,
                };
            if later.is_empty() {
                return contents.check_coverage().map(|()| contents);
            }
        }
    }

    async fn take_steps(
        &self,
        mut contents: Contents,
        keys: &Arc<KeyIndex>,
        mut tasks: Tasks,
    ) -> Result<Contents> {
        let (site, urgency) = (tasks.site.clone(), tasks.batch.urgency());
        tasks.page_out_all(&mut contents).await?;
        let mut comparison = SnapshotDifference::new(&contents, &self.manifests, &tasks).await?;
        let (diff, inventory) = std::mem::take(&mut comparison.start);
        contents.begin(&diff, inventory);
        (tasks.table_rows, tasks.dimensions) = (comparison.sums.rows, contents.dimensions.clone());
        tasks.prefers_large |= comparison.steps.len() > 1;
        if !comparison.burials.is_empty() {
            bury(&mut contents, &comparison, keys, &tasks).await?;
        }
        let mut rows_to_come = comparison.added_rows;
        for (number, turns) in comparison.steps.iter().enumerate() {
            tracing::info!(
                step = number + 1,
                of = comparison.steps.len(),
                "following a large change"
            );
            let (mut slots, mut suspects) = (HashMap::new(), HashSet::new());
            for Difference { key, before, after, is_suspect } in
                Difference::read(&site, &comparison.parts, turns).await?
            {
                slots.insert(key, [before.slot(), after]);
                suspects.extend(is_suspect.then_some(key));
                contents.recall(key, before);
            }
            let step =
                self.step(contents.inventory.with_slots(&self.table, slots, suspects).await?);
            rows_to_come = rows_to_come.saturating_sub(step.diff.rows_to_read());
            let _progress = tasks.batch.exchange().foresee(urgency, rows_to_come);
            contents = step.take(&contents, keys, &tasks).await?;
            if number + 1 < comparison.steps.len()
                && let Some(merged) = tasks.merge_ledger(contents.files().runs()).await?
            {
                merged.adopt(&site, &mut contents);
            }
        }
        let most_bytes = site.machine.files_at_once() * DELETE_BYTES_A_FILE;
        let bytes = |delete: &Arc<Delete>| delete.file.size;
        for new_equalities in groups(&comparison.equalities, bytes, most_bytes).collect_vec() {
            let diff = Diff { new_equalities, ..Diff::default() };
            contents =
                self.step((diff, contents.inventory.clone())).take(&contents, keys, &tasks).await?;
        }
        if contents.inventory.sums() != comparison.sums {
            return Err(Error::Bug("a version's files differ from its snapshot's".into()));
        }
        contents.check_coverage()?;
        Ok(contents)
    }

    fn step(&self, (diff, target): (Diff, Inventory)) -> Transition {
        Transition { diff, target, is_first: false, is_step: true, staged: self.staged.clone() }
    }
}
