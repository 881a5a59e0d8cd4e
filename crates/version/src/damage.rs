//! How a reader tells the indexers that an object is lost or corrupt.

use bytes::Bytes;
use lakepin_blocks::ObjectId;

use crate::{IndexStore, Result};

/// A report is an empty file in the indexers' folder, named for the object and with this extension.
pub const DAMAGE_EXTENSION: &str = "damaged";

/// Asks the indexers to check `object`, and to build what it held again if it is indeed damaged.
pub async fn report_damage(store: &IndexStore, object: ObjectId) -> Result<()> {
    let location = format!("{}/{object}.{DAMAGE_EXTENSION}", store.work_location());
    Ok(store.storage().put(&location, Bytes::new()).await?)
}
