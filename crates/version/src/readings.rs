//! Keeps in the table's record what only the entry of a kept snapshot's version can tell.
//!
//! A version that was made after a change of the schema can be read with that schema too, and a snapshot
//! from before the index has a version only if `main` has returned to it. The record holds only the
//! entries that are not in the log. So those of such tagged snapshots stay in the state, and outlast the
//! index's folder.

use std::collections::BTreeMap;

use lakepin_lake::Table;

use crate::{Entry, IndexState, Publisher, Result, Versions, kept};

impl IndexState {
    /// Of the versions that `entry_of` gives for the tagged snapshots and `one_more`, those that the
    /// table and the definition alone would not bring back.
    pub(crate) fn irreplaceable(
        &self,
        table: &Table,
        one_more: Option<i64>,
        entry_of: impl Fn(i64) -> Option<Entry>,
    ) -> BTreeMap<i64, Entry> {
        let is_covered = self.definition.covers(&table.metadata);
        let unless_usual = |id| {
            let (snapshot, entry) = (table.metadata.snapshot_by_id(id)?, entry_of(id)?);
            let is_usual = Some(entry.schema_id) == snapshot.schema_id() && is_covered(snapshot);
            (!is_usual).then_some((id, entry))
        };
        let tagged = kept(table).into_iter().map(|tag| tag.snapshot_id);
        tagged.chain(one_more).filter_map(unless_usual).collect()
    }

    /// Those that it holds itself.
    pub(crate) fn kept_readings(&self, table: &Table) -> BTreeMap<i64, Entry> {
        self.irreplaceable(table, None, |id| self.recent.get(&id).copied())
    }
}

impl Publisher {
    /// Takes such versions back into the state, if they were tagged after they had gone to the log.
    pub async fn list_kept_readings(&self) -> Result<()> {
        loop {
            let base = self.follower.latest();
            let mut next = base.state.clone();
            let log = Versions::load_what_is_left(&mut next, &base.store).await?;
            next.recent.extend(base.state.irreplaceable(&base.table, None, |id| log.entry(id)));
            if next.recent == base.state.recent {
                return Ok(());
            }
            let _turn = self.fence.lock().await;
            if self.follower.replace(&base, next).await? {
                return Ok(());
            }
        }
    }
}
