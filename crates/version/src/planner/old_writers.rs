//! How a planner keeps its commits from [the writers that mishandle a conflict](Risk::OldTrino).

use std::collections::HashSet;
use std::time::Duration;

use iceberg::spec::MAIN_BRANCH;
use itertools::Itertools;
use lakepin_lake::{Catalog, Risk, Table};
use tokio::time::Instant;

use crate::commits::unmoved;
use crate::error::Result;
use crate::index::Index;
use crate::metadata::tags::{new_guard, tags};
use crate::stored::registry::Registration;

const RESCUE_PAUSE: Duration = Duration::from_secs(20);

/// What one process knows of them on one table.
#[derive(Default)]
pub(super) struct OldWriters {
    /// The snapshots that are known to be of none.
    cleared: HashSet<i64>,
    /// When a guard's rescue was last tried.
    tried_at: Option<Instant>,
}

impl OldWriters {
    /// Whether the manifest list of a snapshot shows such a writer. The registry then gets a note of it.
    pub async fn show(&mut self, catalog: &Catalog, index: &Index) -> Result<bool> {
        let (table, snapshots) = (&index.table, || index.table.metadata.snapshots());
        if !table.fears_old_trino {
            return Ok(false);
        }
        let new = snapshots().filter(|it| !self.cleared.contains(&it.snapshot_id()));
        let new = new.cloned().collect_vec();
        if !table.shows_old_java(new).await? {
            self.cleared = snapshots().map(|it| it.snapshot_id()).collect();
            return Ok(false);
        }
        let note = |stored: &mut Registration| {
            stored.notes.has_had_old_trino |= index.has_the_originals_writers(&stored.notes);
            Ok(true)
        };
        Ok(index.amend(catalog, note).await?.0)
    }

    /// Replaces an earlier release's guard, whose [age can cost the table rows](crate::metadata::gaps), if
    /// only such writers stop our commits. It does so while the commit can harm none of their transactions.
    pub async fn rescue_guard(&mut self, catalog: &Catalog, index: &Index) -> Result<()> {
        let table = &index.table;
        if index.registration.risk_of_commits(table) != Some(Risk::OldTrino)
            || self.tried_at.is_some_and(|at| at.elapsed() < RESCUE_PAUSE)
        {
            return Ok(());
        }
        let ageing = tags(table).into_iter().find(|it| it.is_guard && it.expires_at_ms.is_some());
        let Some(guard) = ageing else { return Ok(()) };
        self.tried_at = Some(Instant::now());
        if index.may_commit_but_for_risks()
            && !catalog.commits_delete_files(table)
            && table.is_far_from_a_merge().await?
        {
            let endless =
                new_guard(index.registration.id, index.state.generation, guard.snapshot_id);
            let requirements = vec![guard.assertion(), unmoved(table, MAIN_BRANCH)];
            let mut harmless = Table::clone(table);
            harmless.risk_of_commits = None;
            catalog.commit(&harmless, requirements, vec![endless, guard.removal()]).await?;
        }
        Ok(())
    }
}
