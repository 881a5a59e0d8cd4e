//! Reports of index files that a reader found lost or corrupt, for the planner to rebuild.

use bytes::Bytes;
use lakepin_blocks::ObjectId;

use crate::{IndexStore, Result};

/// Leaves a report about `object`. It is only a hint: the planner checks the object itself.
pub async fn report_damage(store: &IndexStore, object: ObjectId) -> Result<()> {
    let report = format!("{}/work/{object}.damaged", store.location());
    Ok(store.storage().put(&report, Bytes::new()).await?)
}
