//! How an index learns of [the writers that mishandle a conflict](lakepin_lake::Risk::OldTrino).

use std::collections::HashSet;

use itertools::Itertools;
use lakepin_lake::Catalog;

use crate::error::Result;
use crate::index::Index;
use crate::stored::registry::Registration;

/// What one process knows of them on one table.
#[derive(Default)]
pub(crate) struct OldWriters {
    /// The snapshots that are known to be of none.
    cleared: HashSet<i64>,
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
        if new.is_empty() {
            return Ok(false);
        }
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
}
