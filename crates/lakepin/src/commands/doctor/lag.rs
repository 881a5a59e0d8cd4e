//! How long the table has waited for its index.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lakepin_lake::{Catalog, Table};
use lakepin_version::{ColumnsDigest, Index, VersionEntry};
use tokio::time::{Instant, sleep};

pub const SLOW_LAG: Duration = Duration::from_secs(15);
const POLL_PAUSE: Duration = Duration::from_millis(500);

/// How long ago, at least, the table moved on from the current version. `None` if it has not.
///
/// The table keeps no time for a change of its columns, nor for a commit that has expired. In those
/// cases this watches the index until it moves, or has proved slow.
pub async fn measure(catalog: &Catalog, index: &Index) -> Option<Duration> {
    let Index { table, state, .. } = index;
    let current = index.current().filter(|_| !state.is_caught_up(table))?;
    let (shown, is_exact) = shown_by(table, current);
    let (began, head_of) =
        (Instant::now(), |it: VersionEntry| (it.snapshot_id, it.schema_id, it.columns));
    while !is_exact && shown + began.elapsed() <= SLOW_LAG {
        sleep(POLL_PAUSE).await;
        if let Ok(now) = Index::load(catalog, &table.name).await
            && let Some(later) = now.current().filter(|it| head_of(*it) != head_of(current))
        {
            return (!now.state.is_caught_up(&now.table)).then(|| shown_by(&now.table, later).0);
        }
    }
    Some(shown + began.elapsed())
}

/// The lag that the table itself shows, by its writers' clocks and this one, and whether that is all.
fn shown_by(table: &Table, current: VersionEntry) -> (Duration, bool) {
    let metadata = &table.metadata;
    let history = metadata.history().iter().rev();
    let next = history.take_while(|entry| Some(entry.snapshot_id) != current.snapshot_id).last();
    let snapshot = next.and_then(|entry| metadata.snapshot_by_id(entry.snapshot_id));
    let is_exact = snapshot.is_some_and(|it| it.parent_snapshot_id() == current.snapshot_id)
        && current.columns == ColumnsDigest::current(table);
    let moved_at_ms = next.map_or(metadata.last_updated_ms(), |entry| entry.timestamp_ms);
    let moved_at = UNIX_EPOCH + Duration::from_millis(moved_at_ms.max(0) as u64);
    (SystemTime::now().duration_since(moved_at).unwrap_or_default(), is_exact)
}
