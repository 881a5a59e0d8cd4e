//! Which snapshot was the head of `main` at a time, by the table's own log of heads.
//!
//! Java's expiry cuts that log before the last entry that it removes. PyIceberg's leaves holes, and
//! the entry before a hole says nothing of the time in it. So an entry answers for the time until
//! the next one only if something shows that the two were always neighbours. Otherwise the index's log
//! may tell, or a metadata file from before the expiry.

use lakepin_lake::{Table, TableMetadata};

use crate::error::Result;
use crate::index::Index;
use crate::index::resolution::Resolution;
use crate::metadata::heads::{are_neighbours, first_state_after, is_first_commit};
use crate::rules::lineage::Lineage;
use crate::stored::log::versions::Versions;

/// A snapshot's id, or why it cannot be told.
type HeadOrRefusal = std::result::Result<i64, Resolution>;

pub(crate) async fn head_at(index: &Index, at_ms: i64) -> Result<HeadOrRefusal> {
    let Index { table, state, store, .. } = index;
    let metadata = &table.metadata;
    let refusal = match head_in(table, metadata, at_ms).await? {
        Ok(id) => return Ok(Ok(id)),
        Err(refusal) => refusal,
    };
    let log = Versions::load(state, store).await?;
    let mut head = Lineage { table: metadata, log: &log }.head_at(at_ms);
    // Expiry has taken an entry that an earlier file still has. That matters if its head may be retained.
    if head.is_none()
        && metadata.snapshots().any(|snapshot| snapshot.timestamp_ms() <= at_ms)
        && let Some(earlier) = first_state_after(table, at_ms).await?
    {
        head = head_in(table, &earlier, at_ms).await?.ok();
    }
    let Some(id) = head else { return Ok(Err(refusal)) };
    Ok(metadata.snapshot_by_id(id).map(|_| id).ok_or(Resolution::Expired))
}

/// The head by one state of the table, which is later than `at_ms`.
async fn head_in(table: &Table, metadata: &TableMetadata, at_ms: i64) -> Result<HeadOrRefusal> {
    let heads = metadata.history();
    let found = heads.iter().rposition(|entry| entry.timestamp_ms <= at_ms);
    let Some(found) = found else {
        let was_empty = heads.first().is_none_or(|first| is_first_commit(metadata, first));
        return Ok(Err(if was_empty { Resolution::Unknown } else { Resolution::Expired }));
    };
    let before = &heads[found];
    let is_certain = match heads.get(found + 1) {
        Some(after) if before.timestamp_ms < at_ms => {
            are_neighbours(table, metadata, before, after).await?
        }
        Some(_) => true,
        None => metadata.current_snapshot_id() == Some(before.snapshot_id),
    };
    Ok(if is_certain { Ok(before.snapshot_id) } else { Err(Resolution::Expired) })
}
