//! Tells a client that an expiry has ended its work, and how to prevent that.

use super::FollowedTable;
use crate::api::{ErrorCode, QueryError};
use crate::failure::Failure;

impl FollowedTable {
    /// What the client hears of a `failure` of work on a snapshot. Work that `is_bound` to that snapshot
    /// has ended, and any other can be tried again on a later one.
    pub fn refusal(
        &self,
        failure: Failure,
        snapshot_id: Option<i64>,
        is_bound: bool,
    ) -> QueryError {
        let index = || self.observer.index();
        let has_expired = |id| {
            index().table.metadata.snapshot_by_id(id).is_none()
                || !self.state.borrow().observation.facts.is_on_main(id)
        };
        let Some(id) = snapshot_id else { return failure.for_client(is_bound) };
        let error = match failure {
            Failure::Vanished(cause) if is_bound => {
                let what = format!("an expiry or a deletion has taken a file of snapshot {id}");
                ErrorCode::SnapshotExpired.because(format!("{what}: {cause}"))
            }
            Failure::Vanished(cause) if has_expired(id) => {
                let what = format!("an expiry has taken a file of snapshot {id}");
                ErrorCode::IndexBehind.because(format!("{what}, so a later one is needed: {cause}"))
            }
            // The node may not have heard of an expiry yet, or may have lost the catalog.
            Failure::Vanished(cause) => {
                let what = format!("it was deleted, or snapshot {id} has only just expired");
                ErrorCode::StoreUnavailable.because(format!("{cause}: {what}"))
            }
            Failure::Query(it) if it.code == ErrorCode::SnapshotExpired && has_expired(id) => it,
            failure => return failure.for_client(is_bound),
        };
        error.code.because(index().with_expiry_remedies(error.message))
    }
}
