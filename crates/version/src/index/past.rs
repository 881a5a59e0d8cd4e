//! Reads what a table no longer shows, but its metadata log still leads to.

use futures::{StreamExt, stream};
use lakepin_blocks::ObjectId;
use lakepin_lake::Table;

use crate::error::Result;
use crate::rules::properties;

const PARALLEL_READS: usize = 4;

/// The stamp of `table`, or else the one that a `CREATE OR REPLACE` has removed.
pub(crate) async fn last_stamp(table: &Table) -> Result<Option<ObjectId>> {
    last_shown(table, properties::stamp).await
}

/// What `look` finds in `table`, or else in the newest of its earlier metadata files where it finds anything.
async fn last_shown<T>(table: &Table, look: fn(&Table) -> Option<T>) -> Result<Option<T>> {
    let files = table.metadata.metadata_log().iter().rev();
    let reads: Vec<_> = files.map(|file| table.earlier_metadata(&file.metadata_file)).collect();
    let mut earlier = stream::iter(reads).buffered(PARALLEL_READS);
    let mut found = look(table);
    while found.is_none() {
        match earlier.next().await {
            Some(Ok(metadata)) => {
                let mut then = table.clone();
                then.metadata = metadata.into();
                found = look(&then);
            }
            Some(Err(error)) if error.is_transient() && !error.is_out_of_reach() => {
                return Err(error.into());
            }
            Some(Err(error)) => tracing::debug!(%error, "cannot read earlier metadata"),
            None => break,
        }
    }
    Ok(found)
}
