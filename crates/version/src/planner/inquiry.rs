//! Judges the table's past before each of a planner's commits, and tells when versions must stop waiting for that.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lakepin_lake::{Error as LakeError, Table, TableMetadata};
use tokio::time::timeout;

use crate::error::Result;
use crate::index::Index;
use crate::index::consenting::Cleared;
use crate::index::follower::Follower;
use crate::stored::consent::Consent;
use crate::stored::registry::Registration;

/// The seconds that each try to read one file may take while versions wait. Together they are a quarter of the
/// bound on staleness.
const TRY_SECONDS: [u64; 4] = [1, 2, 4, 8];
/// The same once they no longer wait.
const LAST_TRY: Duration = Duration::from_secs(60);

/// One planner's search for an old engine among the snapshots that have expired.
#[derive(Default)]
pub(super) struct Inquiry {
    pub cleared: Cleared,
    is_stuck: AtomicBool,
}

impl Inquiry {
    /// Whether the store withholds a file that is needed, so that no commit is worth waiting for.
    pub fn is_stuck(&self) -> bool {
        self.is_stuck.load(Relaxed)
    }

    /// Whether the table's past allows a commit. If not, it suspends the consent.
    pub async fn clears(&self, follower: &Follower, index: &Index) -> Result<bool> {
        let Index { table, registration, .. } = index;
        let read = |file| self.read(follower, table, file);
        let is_found = registration.finds_an_old_engine(table, &self.cleared, read).await?;
        self.is_stuck.store(false, Relaxed);
        let suspend = |stored: &mut Registration| {
            if stored.binding.commits == registration.binding.commits {
                stored.choose(Consent::Suspended, stored.binding.expects_a_stamp);
            }
            Ok(())
        };
        if is_found {
            index.amend(&follower.catalog, suspend).await?;
            follower.refresh().await?;
        }
        Ok(!is_found)
    }

    /// A lost request, a pause of the process and an outage of the whole store must cost no version its tags.
    /// So a file counts as withheld only if it fails again and again, while the index's state can be read.
    async fn read(
        &self,
        follower: &Follower,
        table: &Table,
        file: String,
    ) -> lakepin_lake::Result<TableMetadata> {
        for limit in TRY_SECONDS.map(Duration::from_secs).into_iter().filter(|_| !self.is_stuck()) {
            if let Ok(read @ (Ok(_) | Err(LakeError::Missing(_)))) =
                timeout(limit, table.earlier_metadata(&file)).await
            {
                return read;
            }
            let state = Box::pin(follower.refresh_versions()).await;
            state.map_err(|cause| LakeError::Store(cause.to_string()))?;
        }
        self.is_stuck.store(true, Relaxed);
        let read = timeout(LAST_TRY, table.earlier_metadata(&file)).await;
        read.map_err(|_| LakeError::Store(format!("one file has taken over {LAST_TRY:?}")))?
    }
}
