//! How the planner tells readers how far it has come.

use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::storage::store::IndexStore;

/// How far a table's planner has come with the work that it has found.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The rows that have been gone through for snapshots that are not served yet.
    pub rows_done: u64,
    /// All the rows to go through for them.
    pub rows: u64,
    /// Like `rows_done`, for merges, skipped snapshots and an altered definition.
    pub background_rows_done: u64,
    /// Like `rows`, for the same.
    pub background_rows: u64,
    /// The objects that a large clean-up has deleted so far.
    pub objects_deleted: u64,
    /// All that it is to delete.
    pub objects_to_delete: u64,
}

impl Progress {
    /// What the planner last reported. It is only for show, so a report that cannot be read is none.
    pub async fn read(store: &IndexStore) -> Option<Self> {
        serde_json::from_slice(&store.storage().get(&location(store)).await.ok()?).ok()
    }

    /// Reports it.
    pub async fn write(self, store: &IndexStore) -> Result<()> {
        let json = serde_json::to_vec(&self).expect("it holds only integers");
        Ok(store.storage().put(&location(store), json.into()).await?)
    }
}

fn location(store: &IndexStore) -> String {
    format!("{}/progress", store.work_location())
}
