//! What a node tells clients about its tables.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::DEFAULT_DEADLINE_MS;
use crate::api::{ErrorCode, QueryError, SnapshotChoice, TableStatus};
use crate::follow::FollowedTable;
use crate::mount::View;
use crate::node::Node;

impl Node {
    /// The indexed tables.
    pub fn tables(&self) -> Vec<TableStatus> {
        self.tables.all().iter().map(|table| self.status_of(table)).collect()
    }

    /// One indexed table.
    pub async fn table(self: &Arc<Self>, name: &str) -> Result<TableStatus, QueryError> {
        let table = self.tables.table_named(name).await?;
        table.observer.uses.note();
        Ok(self.status_of(&table))
    }

    /// The same with the columns and the index that a search of `tag` would use.
    pub async fn table_at(
        self: &Arc<Self>,
        name: &str,
        tag: String,
    ) -> Result<TableStatus, QueryError> {
        let deadline = Instant::now() + Duration::from_millis(DEFAULT_DEADLINE_MS);
        let late = |_| ErrorCode::DeadlineExceeded.because("the table was not found in time");
        let table = timeout_at(deadline, self.tables.table_named(name)).await.map_err(late)??;
        let taken = self.take_version(&table, Some(&SnapshotChoice::Ref(tag)), deadline).await;
        let version = taken.map_err(|failure| failure.for_client(true))?;
        version.check_confines(deadline).await.map_err(|failure| failure.for_client(true))?;
        let mut status = table.status_at(&View::written(&version));
        if let Ok(current) = table.served_version() {
            let schemas = [&*current.root.schema, &version.root.snapshot_schema];
            self.encoders.note_columns(&table.name, schemas, &mut status.index);
        }
        Ok(status)
    }

    fn status_of(&self, table: &FollowedTable) -> TableStatus {
        let mut status = table.status();
        if let Ok(current) = table.served_version() {
            self.encoders.note_columns(&table.name, [&*current.root.schema; 2], &mut status.index);
        }
        status
    }
}
