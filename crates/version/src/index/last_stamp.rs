//! Reads a stamp that a `CREATE OR REPLACE` has removed. The table's metadata log still leads to it.

use futures::{StreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::Table;

use crate::error::Result;
use crate::rules::properties;

const PARALLEL_READS: usize = 4;

/// The stamp of `table`, or else that of its newest earlier metadata file that has one.
pub(crate) async fn last_stamp(table: &Table) -> Result<Option<ObjectId>> {
    let files = table.metadata.metadata_log().iter().rev();
    let reads: Vec<_> = files.map(|file| table.earlier_metadata(&file.metadata_file)).collect();
    let mut earlier = stream::iter(reads).buffered(PARALLEL_READS);
    let mut stamp = properties::stamp(table);
    while stamp.is_none() {
        match earlier.next().await {
            Some(Ok(metadata)) => {
                let mut then = table.clone();
                then.metadata = metadata.into();
                stamp = properties::stamp(&then);
            }
            Some(Err(error)) if error.is_transient() => return Err(error.into()),
            Some(Err(error)) => tracing::debug!(%error, "cannot read earlier metadata"),
            None => break,
        }
    }
    Ok(stamp)
}
