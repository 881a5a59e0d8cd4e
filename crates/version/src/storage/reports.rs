//! How a reader tells the indexers that an object is damaged, or that it needs a version.

use bytes::Bytes;
use lakepin_blocks::{ObjectId, ObjectRef};

use crate::error::Result;
use crate::storage::store::IndexStore;
use crate::stored::encoding::{STATE_FORMAT, json};
use crate::stored::state::IndexState;

/// A report is an empty file in the indexers' folder, named for the object and with this extension.
pub const DAMAGE_EXTENSION: &str = "damaged";

/// Likewise, a request for a version is named for its snapshot.
pub const WANTED_EXTENSION: &str = "wanted";

/// Follows the snapshot's id in the name of a request for a pin, which holds the root that is being read.
const REQUEST_SUFFIX: &str = ".read.wanted";

/// Asks the indexers of `state` to build the version of a skipped snapshot before all others.
pub async fn request_version(
    store: &IndexStore,
    state: &IndexState,
    snapshot_id: i64,
) -> Result<()> {
    report(store, state, format!("{snapshot_id}.{WANTED_EXTENSION}")).await
}

/// Asks them to check `object`, and to build what it held again if it is indeed damaged.
pub async fn report_damage(store: &IndexStore, state: &IndexState, object: ObjectId) -> Result<()> {
    report(store, state, format!("{object}.{DAMAGE_EXTENSION}")).await
}

/// Query nodes are upgraded first, so a report goes to the folder of the format that `state` has.
async fn report(store: &IndexStore, state: &IndexState, name: String) -> Result<()> {
    let folder = store.work_location_of(state.earlier_format.unwrap_or(STATE_FORMAT));
    Ok(store.storage().put(&format!("{folder}/{name}"), Bytes::new()).await?)
}

/// Asks the planner to keep a snapshot's files, and its version `root`, for at least a hold.
pub async fn request_pin(store: &IndexStore, snapshot_id: i64, root: ObjectRef) -> Result<()> {
    let (storage, folder) = (store.storage(), store.work_location());
    storage.put(&format!("{folder}/{snapshot_id}{REQUEST_SUFFIX}"), json(&root).into()).await?;
    store.ring().await
}

/// The snapshot that a file of the indexers' folder asks a pin for, if it does.
pub(crate) fn requested_in(name: &str) -> Option<i64> {
    name.strip_suffix(REQUEST_SUFFIX)?.parse().ok()
}
