//! When each retained snapshot was the head of `main`.
//!
//! Expiry and the deletion of old metadata files take the table's own proof of that away. So the
//! planner writes it into the index's log while the table still shows it.

use futures::future::join_all;
use itertools::Itertools;
use lakepin_blocks::since_format_4;
use lakepin_lake::Table;
use serde::{Deserialize, Serialize};

use crate::Versions;
use crate::as_of::{are_neighbours, are_plainly_neighbours};

/// How many moves of `main` one publication looks up in earlier metadata files.
const MOST_LOOK_UPS: usize = 4;

/// A time for which a snapshot was the head, by the writers' clocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reign {
    pub snapshot_id: i64,
    pub from_ms: i64,
    /// When the next one began.
    pub until_ms: i64,
}

/// Oldest first. Formats 1 to 3 recorded none.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reigns(#[serde(deserialize_with = "since_format_4")] pub Vec<Reign>);

/// The reigns that `table` shows to have ended since the last one in `log`, oldest first. One that
/// cannot be shown is left out, so no version waits for a file that cannot be read.
pub(crate) async fn new_reigns(table: &Table, log: &Versions) -> Vec<Reign> {
    let metadata = &table.metadata;
    let ended = metadata.history().iter().rev().tuple_windows().map(|(after, before)| {
        let (snapshot_id, from_ms) = (before.snapshot_id, before.timestamp_ms);
        (Reign { snapshot_id, from_ms, until_ms: after.timestamp_ms }, before, after)
    });
    let is_known = |reign: &Reign| {
        log.reigns().any(|it| (it.snapshot_id, it.from_ms) == (reign.snapshot_id, reign.from_ms))
    };
    let new = ended.take_while(|(reign, ..)| !is_known(reign));
    let new = new.filter(|(reign, ..)| metadata.snapshot_by_id(reign.snapshot_id).is_some());
    let (plain, moves): (Vec<_>, Vec<_>) =
        new.partition(|(_, before, after)| are_plainly_neighbours(metadata, before, after));
    let mut look_ups = Vec::new();
    for (reign, before, after) in moves.into_iter().take(MOST_LOOK_UPS) {
        look_ups.push(async move {
            let is_shown = are_neighbours(table, metadata, before, after).await;
            is_shown.unwrap_or_default().then_some(reign)
        });
    }
    let looked_up = join_all(look_ups).await.into_iter().flatten();
    let shown = plain.into_iter().map(|(reign, ..)| reign).chain(looked_up);
    shown.sorted_by_key(|reign| reign.from_ms).collect()
}
