//! How a reader tells the indexers that an object is damaged, or that it needs a version.

use bytes::Bytes;
use lakepin_blocks::ObjectId;

use crate::{IndexStore, Result};

/// A report is an empty file in the indexers' folder, named for the object and with this extension.
pub const DAMAGE_EXTENSION: &str = "damaged";

/// Likewise, a request for a version is named for its snapshot.
pub const WANTED_EXTENSION: &str = "wanted";

/// Asks the indexers to build the version of a skipped snapshot before all others.
pub async fn request_version(store: &IndexStore, snapshot_id: i64) -> Result<()> {
    let location = format!("{}/{snapshot_id}.{WANTED_EXTENSION}", store.work_location());
    Ok(store.storage().put(&location, Bytes::new()).await?)
}

/// Asks the indexers to check `object`, and to build what it held again if it is indeed damaged.
pub async fn report_damage(store: &IndexStore, object: ObjectId) -> Result<()> {
    let location = format!("{}/{object}.{DAMAGE_EXTENSION}", store.work_location());
    Ok(store.storage().put(&location, Bytes::new()).await?)
}
